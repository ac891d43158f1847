//! Performs the steps of a scenario in order.

use std::time::Duration;

use anyhow::{Context as _, Result};
use futures_util::future::try_join_all;
use indicatif::HumanCount;

use super::Runner;
use super::replicas::Fault;
use crate::backlog::{Backlog, DEFAULT_BATCH_SIZE, submit_backlog};
use crate::history::to_seconds;
use crate::metrics::Phase;
use crate::progress::Stage;
use crate::scenario::{Action, Step};
use crate::usage::UsageInterval;
use zledger_flow_control::trace::{self};

const MESSAGE_INTERVAL: Duration = Duration::from_millis(200);
/// How long the next step, which may stop a replica, waits for the metrics of a phase's end.
const READING_TIMEOUT: Duration = Duration::from_millis(100);

impl Runner {
    pub(super) async fn perform_steps(&mut self) -> Result<()> {
        let context = self.context.clone();
        let steps = &context.scenario.steps;
        let (mut gap_start, mut has_new_backlog) = (None, false);
        for (index, step) in steps.iter().enumerate() {
            let stage = self.progress.start_stage(&describe_step(step, index, steps.len()));
            trace::publish_step(step.label.as_deref().unwrap_or(&step.name));
            if matches!(step.action, Action::Heal(_)) {
                let needs_eviction = std::mem::take(&mut has_new_backlog);
                if needs_eviction {
                    self.skip_feeds_to_present().await?;
                }
                let count = if needs_eviction { self.evict_backlog(&stage).await? } else { 0 };
                // A small backlog can be acknowledged between two polls.
                let sample = self.monitor.fetch_sample(&self.auditor).await;
                self.record_backlog(&sample, count);
            }
            self.read_counters_before(step).await?;
            let drain_count = self.drains.complete.len();
            let first_reading = step.label.is_some().then(|| self.usage.start_reading().0);
            let first_sample = self.monitor.get_sample();
            let gap_origin = *gap_start.get_or_insert(first_sample.time);
            let stops_replica =
                matches!(step.action, Action::Kill(_) | Action::Pause(_) | Action::Isolate(_));
            if stops_replica || matches!(step.action, Action::Cut(_)) {
                for phase in &mut self.record.phases {
                    phase.next_disruption_at.get_or_insert(first_sample.time);
                }
            }
            let mut oscillating_links = self.links.list_oscillating(&context.scenario);
            let result = self.perform_action(&step.action, &stage).await;
            result.with_context(|| format!("step {} ({}) failed", index + 1, step.name))?;
            oscillating_links.extend(self.links.list_oscillating(&context.scenario));
            let (last_sample, mut usage) = (self.monitor.get_sample(), UsageInterval::default());
            if let Some(first) = first_reading {
                let (last, task) = self.usage.start_reading();
                _ = tokio::time::timeout(READING_TIMEOUT, task).await;
                usage = UsageInterval { first, last };
            }
            self.record.phases.push(Phase {
                step_index: index,
                first_sample,
                last_sample,
                usage,
                gap_origin,
                last_heal_at: self.drains.last_heal_at,
                next_disruption_at: None,
                oscillating_links,
                alarms: self.monitor.list_alarms(),
            });
            self.read_counters_after(step, self.drains.complete.len() > drain_count).await?;
            if let Action::Backlog { transfers, .. } = step.action
                && self.links.has_cut()
            {
                self.age_backlog(transfers, &stage).await?;
                has_new_backlog = true;
            }
            // A commit gap that these faults open belongs to the step that follows them.
            if !stops_replica {
                gap_start = None;
            }
        }
        Ok(())
    }

    async fn perform_action(&mut self, action: &Action, stage: &Stage) -> Result<()> {
        match action {
            Action::Run { seconds } => {
                self.run_load(Duration::from_secs_f64(*seconds), stage).await;
                Ok(())
            }
            Action::External(barrier) => {
                barrier.wait().await;
                barrier.wait().await;
                Ok(())
            }
            Action::SetLoad { region, changes } => self.change_load(region.as_deref(), changes),
            Action::SetLink { between, changes } => self.change_link(between, changes).await,
            Action::Cut(selection) => self.cut_links(selection, stage).await,
            Action::Heal(selection) => self.heal_links(selection, stage).await,
            Action::Oscillate(oscillation) => {
                self.start_oscillation(oscillation);
                Ok(())
            }
            Action::Backlog { transfers, regions, cancel_percent, batch_size } => {
                let backlog = Backlog {
                    transfer_count: *transfers,
                    cancel_percent: cancel_percent.unwrap_or(0.0),
                    max_batch_size: batch_size.unwrap_or(DEFAULT_BATCH_SIZE),
                };
                self.submit_backlogs(backlog, regions.as_deref(), stage).await
            }
            Action::Drain { until_percent, between, timeout_seconds } => {
                self.wait_for_drain(
                    until_percent.unwrap_or(100.0),
                    between.as_ref(),
                    *timeout_seconds,
                    stage,
                )
                .await
            }
            Action::Kill(selection) => self.apply_fault(Fault::Kill, selection, stage).await,
            Action::Pause(selection) => self.apply_fault(Fault::Pause, selection, stage).await,
            Action::Isolate(selection) => self.apply_fault(Fault::Isolate, selection, stage).await,
            Action::Throttle(keys) => {
                let fault = Fault::Throttle(keys.get_throttle());
                self.apply_fault(fault, &keys.get_selection(), stage).await
            }
            Action::Restart(selection) => self.apply_fault(Fault::Restart, selection, stage).await,
            Action::Resume(selection) => self.apply_fault(Fault::Resume, selection, stage).await,
            Action::Rejoin(selection) => self.apply_fault(Fault::Rejoin, selection, stage).await,
            Action::Wipe(selection) => self.apply_fault(Fault::Wipe, selection, stage).await,
            Action::WaitUntilReady(selection) => self.wait_for_readiness(selection).await,
            Action::Tamper(tamper) => self.tamper_with_replicas(tamper, stage).await,
            Action::Audit(_) => {
                for omission in self.run_audit(stage).await? {
                    stage.print_result(&format!("not checked: {omission}"));
                }
                Ok(())
            }
            Action::CorruptDisk(selection) => {
                self.apply_fault(Fault::CorruptDisk, selection, stage).await
            }
            Action::SaveDisk(selection) => {
                self.apply_fault(Fault::SaveDisk, selection, stage).await
            }
            Action::RestoreDisk(selection) => {
                self.apply_fault(Fault::RestoreDisk, selection, stage).await
            }
        }
    }

    async fn run_load(&self, duration: Duration, stage: &Stage) {
        let has_links = self.sessions.len() > 1;
        let show_links = async {
            loop {
                if has_links {
                    stage.set_message(self.monitor.get_sample().describe_links());
                }
                tokio::time::sleep(MESSAGE_INTERVAL).await;
            }
        };
        let _: Result<(), _> = tokio::time::timeout(duration, show_links).await;
        if has_links {
            stage.print_result(&self.monitor.get_sample().describe_links());
        }
    }

    fn change_load(&self, selected: Option<&str>, changes: &toml::Table) -> Result<()> {
        let (scenario, generator) = (&self.context.scenario, self.get_load_generator());
        for (region, name) in scenario.regions.iter().enumerate() {
            if selected.is_none_or(|selected| selected == name) {
                generator.set_load(region, generator.get_load(region).apply_changes(changes)?);
            }
        }
        Ok(())
    }

    /// Without any cut link, a backlog goes to all other regions.
    async fn submit_backlogs(
        &self,
        backlog: Backlog,
        selected: Option<&[String]>,
        stage: &Stage,
    ) -> Result<()> {
        let regions = &self.context.scenario.regions;
        let mut sources = Vec::new();
        for (source, name) in regions.iter().enumerate() {
            let others = (0..regions.len()).filter(|&other| other != source);
            let cut: Vec<_> =
                others.clone().filter(|&other| self.links.is_cut(source, other)).collect();
            if selected.map_or(!cut.is_empty() || !self.links.has_cut(), |selected| {
                selected.contains(name)
            }) {
                let destinations = if cut.is_empty() { others.collect() } else { cut };
                sources.push((
                    &self.sessions[source],
                    self.get_load_generator().get_load(source),
                    destinations,
                ));
            }
        }
        let total_count = backlog.transfer_count * sources.len() as u64;
        stage.set_length(total_count);
        let started_at = self.context.clock.read_time();
        let submissions = sources.iter().map(|(session, load, destinations)| {
            submit_backlog(session, load, destinations, backlog, stage)
        });
        try_join_all(submissions).await?;
        let seconds = to_seconds(self.context.clock.read_time() - started_at);
        stage.print_result(&format!(
            "{} transfers acknowledged in {seconds:.1} s",
            HumanCount(total_count)
        ));
        Ok(())
    }
}

fn describe_step(step: &Step, index: usize, step_count: usize) -> String {
    if let Some(caption) = &step.caption {
        return caption.clone();
    }
    let detail = match &step.action {
        Action::Run { seconds } => format!(" for {seconds} s"),
        Action::Backlog { transfers, .. } => format!(" of {} per region", HumanCount(*transfers)),
        _ => String::new(),
    };
    let label = step.label.as_ref().map(|label| format!(" [{label}]")).unwrap_or_default();
    format!("Step {} of {step_count}: {}{detail}{label}", index + 1, step.name)
}
