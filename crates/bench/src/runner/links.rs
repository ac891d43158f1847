//! The link actions.
//!
//! Without a supervisor, `cut` and `heal` run the hook or ask the operator to change the network,
//! and wait until the regions' leaders report that.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures_util::future::try_join_all;
use tokio::sync::Mutex;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};
use zledger_testbed::Controller;

use super::Runner;
use crate::deployment::apply_link;
use crate::history::Timestamp;
use crate::monitor::Sample;
use crate::progress::Stage;
use crate::scenario::{Link, LinkSelection, Oscillation, Scenario};

const EXTERNAL_CHANGE_TIMEOUT: Duration = Duration::from_secs(600);
const EXTERNAL_POLL_INTERVAL: Duration = Duration::from_millis(5);

/// A source region and a destination region.
pub type Direction = (usize, usize);

/// The conditions that the steps have given to one link.
struct LinkState {
    configured: Link,
    /// The round trip of a running oscillation, which overrides the configured one.
    oscillating_rtt_ms: Option<f64>,
}

impl LinkState {
    async fn apply_conditions(&self, controller: &Controller) -> Result<()> {
        let rtt_ms = self.oscillating_rtt_ms.unwrap_or(self.configured.rtt_ms);
        apply_link(controller, &Link { rtt_ms, ..self.configured.clone() }).await
    }
}

pub struct Links {
    /// In the order of [`Scenario::list_links`].
    states: Vec<Arc<Mutex<LinkState>>>,
    cut_directions: BTreeSet<Direction>,
    /// The link and the end time of every oscillation so far.
    oscillations: Vec<([String; 2], Instant)>,
    tasks: JoinSet<Result<()>>,
}

impl Links {
    pub fn new(scenario: &Scenario) -> Self {
        let build_state =
            |configured| Arc::new(Mutex::new(LinkState { configured, oscillating_rtt_ms: None }));
        Self {
            states: scenario.list_links().into_iter().map(build_state).collect(),
            cut_directions: BTreeSet::new(),
            oscillations: Vec::new(),
            tasks: JoinSet::new(),
        }
    }

    /// Returns whether either direction between two regions is cut.
    pub fn is_cut(&self, first: usize, second: usize) -> bool {
        self.cut_directions.contains(&(first, second))
            || self.cut_directions.contains(&(second, first))
    }

    pub fn has_cut(&self) -> bool {
        !self.cut_directions.is_empty()
    }

    /// Returns both directions of every link that oscillates now.
    pub fn list_oscillating(&self, scenario: &Scenario) -> BTreeSet<Direction> {
        let running = self.oscillations.iter().filter(|(_, end)| *end > Instant::now());
        running.flat_map(|(between, _)| list_directions(scenario, Some(between), false)).collect()
    }

    /// Stops all oscillations, and returns the error of any that failed.
    pub async fn stop_oscillations(&mut self) -> Result<()> {
        self.tasks.abort_all();
        while let Some(result) = self.tasks.join_next().await {
            result.unwrap_or(Ok(()))?;
        }
        Ok(())
    }

    fn get_state(&self, scenario: &Scenario, between: &[String; 2]) -> &Arc<Mutex<LinkState>> {
        let index = scenario.list_links().iter().position(|link| link.is_between(between));
        &self.states[index.expect("scenario validation checks between")]
    }
}

/// Returns the directions of the link `between` two regions, or of all links.
pub fn list_directions(
    scenario: &Scenario,
    between: Option<&[String; 2]>,
    one_way: bool,
) -> Vec<Direction> {
    let regions = &scenario.regions;
    let pairs =
        (0..regions.len()).flat_map(|source| (0..regions.len()).map(move |other| (source, other)));
    let is_selected = |&(source, destination): &Direction| {
        let names = (&regions[source], &regions[destination]);
        source != destination
            && between.is_none_or(|[first, second]| {
                names == (first, second) || !one_way && names == (second, first)
            })
    };
    pairs.filter(is_selected).collect()
}

impl Runner {
    pub(super) async fn cut_links(
        &mut self,
        selection: &LinkSelection,
        stage: &Stage,
    ) -> Result<()> {
        let LinkSelection { between, one_way } = selection;
        let directions = list_directions(&self.context.scenario, between.as_ref(), *one_way);
        match &self.controller {
            Some(controller) => controller.cut(to_names(between), *one_way).await?,
            None => {
                let is_silent = |sample: &Sample, &direction: &Direction| {
                    get_reception(sample, direction) == Some(false)
                };
                let is_cut = |sample: &Sample| {
                    directions.iter().all(|direction| is_silent(sample, direction))
                };
                self.wait_for_external_change("cut", &directions, is_cut, stage).await?;
            }
        }
        self.links.cut_directions.extend(directions);
        Ok(())
    }

    pub(super) async fn heal_links(
        &mut self,
        selection: &LinkSelection,
        stage: &Stage,
    ) -> Result<()> {
        let LinkSelection { between, one_way } = selection;
        // A cut in either direction buffers the transfers of both.
        let mut affected = list_directions(&self.context.scenario, between.as_ref(), false);
        affected.retain(|&(source, destination)| self.links.is_cut(source, destination));
        let wan_bytes = self.count_wan_bytes().await?;
        let mut healed = list_directions(&self.context.scenario, between.as_ref(), *one_way);
        healed.retain(|direction| self.links.cut_directions.remove(direction));
        let mut sample = self.monitor.get_sample();
        match &self.controller {
            Some(controller) => controller.heal(to_names(between), *one_way).await?,
            None if healed.is_empty() => {}
            None => {
                let is_healed = |sample: &Sample| {
                    healed.iter().any(|&direction| get_reception(sample, direction) == Some(true))
                };
                sample.time =
                    self.wait_for_external_change("heal", &healed, is_healed, stage).await?;
            }
        }
        self.drains.record_heal(&sample, &affected, wan_bytes);
        Ok(())
    }

    /// Asks for `action` to be performed from outside, and returns when `is_done` first held.
    async fn wait_for_external_change(
        &self,
        action: &str,
        directions: &[Direction],
        is_done: impl Fn(&Sample) -> bool,
        stage: &Stage,
    ) -> Result<Timestamp> {
        let request_change = async {
            let Some(hook) = &self.hook else {
                stage.print_result(&format!("this cluster has no relay: {action} the links now"));
                return Ok(());
            };
            let regions = &self.context.scenario.regions;
            let run_hook = async |&(source, destination): &Direction| {
                hook.run(&[action, &regions[source], &regions[destination]]).await
            };
            try_join_all(directions.iter().map(run_hook)).await.map(drop)
        };
        // A heal counts from the first reception, which may precede the end of the last hook.
        let ((), time) =
            tokio::try_join!(request_change, self.wait_for_report(action, is_done, stage))?;
        Ok(time)
    }

    async fn wait_for_report(
        &self,
        action: &str,
        is_done: impl Fn(&Sample) -> bool,
        stage: &Stage,
    ) -> Result<Timestamp> {
        let deadline = Instant::now() + EXTERNAL_CHANGE_TIMEOUT;
        loop {
            let sample = self.monitor.get_sample();
            if is_done(&sample) {
                let now = jiff::Timestamp::now();
                stage.print_result(&format!("the regions reported the {action} at {now:.3}"));
                return Ok(sample.time);
            }
            ensure!(
                Instant::now() < deadline,
                "the regions reported no {action} within {EXTERNAL_CHANGE_TIMEOUT:?}{}",
                self.describe_down_replicas()
            );
            sleep(EXTERNAL_POLL_INTERVAL).await;
        }
    }

    pub(super) async fn change_link(
        &mut self,
        between: &[String; 2],
        changes: &toml::Table,
    ) -> Result<()> {
        let mut state = self.links.get_state(&self.context.scenario, between).lock().await;
        state.configured = state.configured.apply_changes(changes)?;
        if changes.contains_key("detour") {
            self.detours.apply_link(&self.context, &self.auditor, &state.configured).await?;
        }
        state.apply_conditions(self.get_controller()).await
    }

    pub(super) fn start_oscillation(&mut self, oscillation: &Oscillation) {
        let state = self.links.get_state(&self.context.scenario, &oscillation.between).clone();
        let end = Instant::now() + Duration::from_secs_f64(oscillation.seconds);
        self.links.oscillations.push((oscillation.between.clone(), end));
        self.links.tasks.spawn(oscillate_link(
            self.get_controller().clone(),
            state,
            oscillation.clone(),
            end,
        ));
    }

    /// Returns the bytes that all links have carried, which only a local cluster's relay counts.
    pub(super) async fn count_wan_bytes(&self) -> Result<Option<u64>> {
        let Some(controller) = &self.controller else { return Ok(None) };
        let links = controller.get_status().await?.links;
        Ok(Some(links.iter().map(|link| link.statistics.forwarded_bytes).sum()))
    }
}

/// Returns whether the destination of a direction hears its source, if its leader has said so.
fn get_reception(sample: &Sample, (source, destination): Direction) -> Option<bool> {
    sample.links[destination][source].is_receiving
}

fn to_names(between: &Option<[String; 2]>) -> Option<[&str; 2]> {
    between.as_ref().map(|names| names.each_ref().map(String::as_str))
}

async fn oscillate_link(
    controller: Controller,
    state: Arc<Mutex<LinkState>>,
    oscillation: Oscillation,
    end: Instant,
) -> Result<()> {
    let set_round_trip = async |rtt_ms| {
        let mut state = state.lock().await;
        state.oscillating_rtt_ms = rtt_ms;
        state.apply_conditions(&controller).await
    };
    let (mut edge, mut is_high) = (Instant::now(), false);
    while edge < end {
        set_round_trip(Some(if is_high {
            oscillation.high_rtt_ms
        } else {
            oscillation.low_rtt_ms
        }))
        .await?;
        edge += Duration::from_secs_f64(oscillation.period_seconds / 2.0);
        is_high = !is_high;
        sleep_until(edge.min(end)).await;
    }
    set_round_trip(None).await
}
