//! Reads the replicas' counters around the steps from which the cost of a drain is computed.

use std::sync::Arc;

use anyhow::Result;
use zledger_client::api::ReplicaRole;

use super::Runner;
use crate::drain_cost::CounterInterval;
use crate::process_counters::{ClusterCounters, ProcessCounters, ReplicaCounters};
use crate::scenario::{Action, Step};

/// The intervals of one drain. Each is absent until its steps have run.
#[derive(Clone, Debug, Default)]
pub struct DrainCounters {
    /// The step `baseline`, if it precedes the drain.
    pub baseline: Option<CounterInterval>,
    /// The last `run` step with a cut link.
    pub outage: Option<CounterInterval>,
    /// From the first heal to the end of the drain.
    pub drain: Option<CounterInterval>,
    /// From there to the end of the `run` and `set_load` steps that follow directly.
    pub deferred: Option<CounterInterval>,
}

#[derive(Default)]
pub struct CounterReadings {
    /// Those of the next complete drain.
    next: DrainCounters,
    at_step_start: Option<Arc<ClusterCounters>>,
    at_heal: Option<Arc<ClusterCounters>>,
    /// Present while only `run` and `set_load` steps have followed a complete drain.
    at_drain_end: Option<Arc<ClusterCounters>>,
}

impl Runner {
    pub(super) async fn read_counters_before(&mut self, step: &Step) -> Result<()> {
        match step.action {
            Action::Run { .. } if self.links.has_cut() || step.is_baseline() => {
                self.counters.at_step_start = self.read_counters().await?;
            }
            Action::Heal(_) if self.counters.at_heal.is_none() => {
                self.counters.at_heal = self.read_counters().await?;
            }
            _ => {}
        }
        if !matches!(step.action, Action::Run { .. } | Action::SetLoad { .. }) {
            self.counters.at_drain_end = None;
        }
        Ok(())
    }

    /// `has_completed_drain` says that `step` has added a complete drain.
    pub(super) async fn read_counters_after(
        &mut self,
        step: &Step,
        has_completed_drain: bool,
    ) -> Result<()> {
        let start = self.counters.at_step_start.take();
        let is_deferring =
            self.counters.at_drain_end.is_some() && matches!(step.action, Action::Run { .. });
        if start.is_none() && !is_deferring && !has_completed_drain {
            return Ok(());
        }
        let Some(end) = self.read_counters().await? else { return Ok(()) };
        let readings = &mut self.counters;
        let extend_to_end = |start: Option<Arc<ClusterCounters>>| Some(start?..end.clone());
        if step.is_baseline() {
            readings.next.baseline = extend_to_end(start);
        } else if start.is_some() {
            readings.next.outage = extend_to_end(start);
        }
        let Some(last) = self.drains.complete.last_mut() else { return Ok(()) };
        if has_completed_drain {
            last.counters = DrainCounters {
                baseline: readings.next.baseline.clone(),
                outage: readings.next.outage.take(),
                drain: extend_to_end(readings.at_heal.take()),
                deferred: None,
            };
            readings.at_drain_end = Some(end);
        } else if is_deferring {
            last.counters.deferred = extend_to_end(readings.at_drain_end.clone());
        }
        Ok(())
    }

    /// Returns `None` without a supervisor, which knows the process ids, or without a `drain` step.
    async fn read_counters(&self) -> Result<Option<Arc<ClusterCounters>>> {
        let scenario = &self.context.scenario;
        let has_drain = scenario.steps.iter().any(|it| matches!(it.action, Action::Drain { .. }));
        let Some(controller) = self.controller.as_ref().filter(|_| has_drain) else {
            return Ok(None);
        };
        let status = controller.get_status().await?;
        let mut wan_bytes = vec![0; scenario.regions.len()];
        for link in &status.links {
            wan_bytes[scenario.find_region(&link.source)?] += link.statistics.forwarded_bytes;
        }
        let mut processes = Vec::new();
        for replica in &status.replicas {
            let region = scenario.find_region(&replica.name.region)?;
            let is_leader = (self.monitor.list_statuses(region).iter())
                .any(|it| it.replica == replica.name.index && it.role == ReplicaRole::Leader);
            processes.extend(replica.pid.map(|id| (id, region, is_leader)));
        }
        let time = self.context.clock.read_time();
        let read_replica = |(id, region, is_leader)| {
            let process = ProcessCounters::read_files(id)?;
            Some((id, ReplicaCounters { region, is_leader, process }))
        };
        let read_replicas = move || processes.into_iter().filter_map(read_replica).collect();
        let replicas = tokio::task::spawn_blocking(read_replicas).await?;
        Ok(Some(Arc::new(ClusterCounters { time, replicas, wan_bytes })))
    }
}
