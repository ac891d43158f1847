//! Names what a wait would otherwise time out on: unreachable replicas, quarantines and alarms.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use parking_lot::Mutex;

use super::{Monitor, SAMPLE_INTERVAL, State};
use crate::context::Context;
use crate::history::Timestamp;
use crate::progress::Progress;

/// A replica that fails its polls for this long gets a warning.
pub const DOWNTIME_WARNING_DELAY: Duration = Duration::from_secs(10);

/// An unbroken series of failed polls of one replica.
#[derive(Clone)]
pub(super) struct PollFailure {
    pub started_at: Timestamp,
    pub last_error: String,
}

impl Monitor {
    /// Describes each member that has failed all polls for at least `min_downtime`.
    pub fn list_down_replicas(&self, min_downtime: Duration) -> Vec<String> {
        let replicas = self.state.lock().list_down_replicas(&self.context, min_downtime);
        replicas.into_iter().map(|(_, description)| description).collect()
    }

    /// Fails if an alarm has stopped a region whose index satisfies `is_needed`.
    pub fn check_alarms(&self, is_needed: impl Fn(usize) -> bool) -> Result<()> {
        let state = self.state.lock();
        let alarms = state.statuses.iter().flatten().flatten().flat_map(|status| &status.alarms);
        for alarm in alarms.filter(|alarm| alarm.stops_region()) {
            if self.context.scenario.find_region(&alarm.region).is_ok_and(&is_needed) {
                bail!("the alarm {:?} has stopped region {}", alarm.kind, alarm.region);
            }
        }
        Ok(())
    }

    /// Describes each replica that has reported corruption, even if it has repaired that since.
    pub fn list_damages(&self) -> Vec<String> {
        let describe = |(&(region, replica), damage): (&(usize, usize), &String)| {
            let name = self.context.get_region_name(region);
            format!("replica {name}-{replica} reported corruption: {damage}")
        };
        self.state.lock().damages.iter().map(describe).collect()
    }

    /// Fails if a member is quarantined, which lasts until its data directory is replaced.
    pub fn check_quarantines(&self) -> Result<()> {
        let state = self.state.lock();
        for (region, statuses) in state.statuses.iter().enumerate() {
            for status in
                statuses.iter().flatten().filter(|status| state.is_member(region, status.replica))
            {
                if let Some(finding) = &status.storage.quarantine {
                    bail!("replica {}-{} is quarantined: {finding}", status.region, status.replica);
                }
            }
        }
        Ok(())
    }
}

impl State {
    /// Every replica counts as a member while no replica of `region` reports the members.
    pub(super) fn is_member(&self, region: usize, replica: u8) -> bool {
        let newest = self.statuses[region].iter().flatten().max_by_key(|status| status.height);
        newest.is_none_or(|newest| newest.members.is_empty() || newest.members.contains(&replica))
    }

    /// Returns the region and index, and a description.
    fn list_down_replicas(
        &self,
        context: &Context,
        min_downtime: Duration,
    ) -> Vec<((usize, usize), String)> {
        let now = context.clock.read_time();
        let failures = self.poll_failures.iter().filter(|&(&(region, replica), failure)| {
            Duration::from_micros(now.saturating_sub(failure.started_at)) >= min_downtime
                && self.is_member(region, replica as u8)
        });
        let descriptions = failures.map(|(&(region, replica), failure)| {
            let (name, error) = (context.get_region_name(region), &failure.last_error);
            let url = &context.cluster_file.regions[name].replicas[replica].url;
            (
                (region, replica),
                format!("replica {name}-{replica} at {url} does not answer: {error}"),
            )
        });
        descriptions.collect()
    }
}

/// Prints each alarm once. Without a supervisor no step can stop a replica, so it then also warns,
/// once each, about replicas that are down.
pub(super) async fn announce_faults(
    context: Arc<Context>,
    state: Arc<Mutex<State>>,
    progress: Progress,
    has_supervisor: bool,
) {
    let (mut known_alarms, mut known_replicas) = (BTreeSet::new(), BTreeSet::new());
    loop {
        tokio::time::sleep(SAMPLE_INTERVAL).await;
        let (mut lines, mut state) = (Vec::new(), state.lock());
        for (region, kind) in
            state.alarms.iter().filter(|&alarm| known_alarms.insert(alarm.clone()))
        {
            lines.push(format!("alarm: {kind} about {region}"));
        }
        for (key, description) in state.list_down_replicas(&context, DOWNTIME_WARNING_DELAY) {
            if !has_supervisor && known_replicas.insert(key) {
                lines.push(format!("warning: {description}"));
                state.warnings.push(description);
            }
        }
        drop(state);
        lines.iter().for_each(|line| progress.print_notice(line));
    }
}
