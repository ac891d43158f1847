//! The process actions, and the choice of the replicas that they apply to.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures_util::future::try_join_all;
use tokio::task::JoinSet;
use zledger_client::api::ReplicaRole;
use zledger_testbed::{Isolation, ProcessState, ReplicaName, ReplicaStatus, Tampering, Throttle};

use super::Runner;
use super::waiting::wait_until;
use crate::progress::Stage;
use crate::scenario::{ReplicaSelection, Tamper, Target};

const ELECTION_TIMEOUT: Duration = Duration::from_secs(10);
const RESTART_TIMEOUT: Duration = Duration::from_mins(10);

/// A process action.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fault {
    Kill,
    Pause,
    Isolate,
    Restart,
    Resume,
    Rejoin,
    Wipe,
    SaveDisk,
    RestoreDisk,
    CorruptDisk,
    Throttle(Throttle),
}

impl Fault {
    /// Returns the action that this one undoes.
    fn get_undone(self) -> Option<Self> {
        match self {
            Self::Restart => Some(Self::Kill),
            Self::Resume => Some(Self::Pause),
            Self::Rejoin => Some(Self::Isolate),
            Self::RestoreDisk => Some(Self::SaveDisk),
            Self::Kill
            | Self::Pause
            | Self::Isolate
            | Self::Wipe
            | Self::CorruptDisk
            | Self::Throttle(_)
            | Self::SaveDisk => None,
        }
    }
}

#[derive(Default)]
pub struct Replicas {
    /// For each action that was applied to a replica, whether the replica was the leader then.
    was_leader: BTreeMap<(Fault, ReplicaName), bool>,
    /// The time that each restart took; absent if the replica was killed again first.
    pub restarts: JoinSet<Option<Duration>>,
}

/// A replica that an action can apply to.
#[derive(Clone, Copy)]
struct Candidate {
    index: u8,
    /// For an action that undoes another, the role at the time of that other action.
    is_leader: bool,
    is_healthy: bool,
}

impl Runner {
    pub(super) async fn apply_fault(
        &mut self,
        fault: Fault,
        selection: &ReplicaSelection,
        stage: &Stage,
    ) -> Result<()> {
        let candidates = self.list_candidates(fault, selection).await?;
        let selected = select_replicas(candidates, selection, fault.get_undone().is_some());
        let ReplicaSelection { region, target, .. } = selection;
        let may_be_empty = matches!(fault, Fault::Restart | Fault::Resume | Fault::Rejoin)
            || *target == Target::All;
        ensure!(
            may_be_empty || !selected.is_empty(),
            "no replica of {region} fits target {target:?}"
        );
        let names: Vec<_> =
            selected.iter().map(|candidate| ReplicaName::new(region, candidate.index)).collect();
        let started_at = Instant::now();
        if fault == Fault::RestoreDisk
            && names.len() == usize::from(self.context.scenario.replica_count)
        {
            self.get_controller().restore_region(region).await?;
            self.audit.rewritten_regions.insert(self.context.scenario.find_region(region)?);
        } else {
            try_join_all(names.iter().map(|name| self.apply_to_replica(fault, name))).await?;
        }
        stage.print_result(&format!(
            "replicas: {}",
            Vec::from_iter(names.iter().map(ReplicaName::to_string)).join(", ")
        ));
        for (name, candidate) in names.into_iter().zip(selected) {
            self.replicas.was_leader.insert((fault, name.clone()), candidate.is_leader);
            if fault == Fault::Restart {
                let controller = self.get_controller().clone();
                self.replicas.restarts.spawn(async move {
                    controller
                        .wait_until_ready(&name, RESTART_TIMEOUT)
                        .await
                        .ok()
                        .map(|()| started_at.elapsed())
                });
            }
        }
        Ok(())
    }

    /// Selects replicas whatever their state is, as a wipe does.
    async fn select_in_any_state(&self, selection: &ReplicaSelection) -> Result<Vec<ReplicaName>> {
        let ReplicaSelection { region, target, .. } = selection;
        let candidates = self.list_candidates(Fault::Wipe, selection).await?;
        let selected = select_replicas(candidates, selection, false);
        ensure!(!selected.is_empty(), "no replica of {region} fits target {target:?}");
        Ok(selected.iter().map(|candidate| ReplicaName::new(region, candidate.index)).collect())
    }

    pub(super) async fn wait_for_readiness(&self, selection: &ReplicaSelection) -> Result<()> {
        for name in self.select_in_any_state(selection).await? {
            self.get_controller().wait_until_ready(&name, RESTART_TIMEOUT).await?;
        }
        Ok(())
    }

    pub(super) async fn tamper_with_replicas(
        &mut self,
        tamper: &Tamper,
        stage: &Stage,
    ) -> Result<()> {
        let selection = tamper.get_selection();
        let (region, names) = (&selection.region, self.select_in_any_state(&selection).await?);
        let Tamper { alteration, rehash, .. } = *tamper;
        let tampering = Tampering { alteration, transfer: None, rehash };
        let rewrite = self.get_controller().tamper(&names, tampering).await?;
        self.audit.rewritten_regions.insert(self.context.scenario.find_region(region)?);
        stage.print_result(&rewrite.to_string());
        Ok(())
    }

    /// Ends the throttles, and rejoins, resumes and restarts every replica that needs it.
    pub(super) async fn repair_replicas(&self) -> Result<()> {
        for replica in self.get_controller().get_status().await?.replicas {
            let is_throttled = |(fault, name): &(Fault, ReplicaName)| {
                matches!(fault, Fault::Throttle(_)) && *name == replica.name
            };
            if self.replicas.was_leader.keys().any(is_throttled) {
                self.apply_to_replica(Fault::Throttle(Throttle::NONE), &replica.name).await?;
            }
            for fault in [Fault::Rejoin, Fault::Resume, Fault::Restart] {
                if self.can_apply(fault, &replica) {
                    self.apply_to_replica(fault, &replica.name).await?;
                }
            }
        }
        Ok(())
    }

    async fn apply_to_replica(&self, fault: Fault, name: &ReplicaName) -> Result<()> {
        let controller = self.get_controller();
        match fault {
            Fault::Kill => controller.kill(name).await,
            Fault::Pause => controller.pause(name).await,
            Fault::Isolate => controller.isolate(name, Isolation::Full).await,
            Fault::Restart => controller.restart(name).await,
            Fault::Resume => controller.resume(name).await,
            Fault::Rejoin => controller.rejoin(name).await,
            Fault::Wipe => controller.wipe(name).await,
            Fault::CorruptDisk => controller.corrupt_disk(name).await,
            Fault::Throttle(throttle) => controller.set_throttle(name, throttle).await,
            Fault::SaveDisk => controller.save_disk(name).await,
            Fault::RestoreDisk => controller.restore_disk(name).await,
        }
    }

    fn can_apply(&self, fault: Fault, replica: &ReplicaStatus) -> bool {
        let has_process = matches!(replica.state, ProcessState::Running | ProcessState::Paused);
        match fault {
            Fault::Kill => has_process,
            Fault::Restart => !has_process,
            Fault::Pause => replica.state == ProcessState::Running,
            Fault::Resume => replica.state == ProcessState::Paused,
            Fault::Isolate => replica.isolation.is_none(),
            Fault::Rejoin => replica.isolation.is_some(),
            Fault::Wipe | Fault::CorruptDisk | Fault::SaveDisk | Fault::Throttle(_) => true,
            Fault::RestoreDisk => {
                self.replicas.was_leader.contains_key(&(Fault::SaveDisk, replica.name.clone()))
            }
        }
    }

    async fn list_candidates(
        &self,
        fault: Fault,
        selection: &ReplicaSelection,
    ) -> Result<Vec<Candidate>> {
        let region = self.context.scenario.find_region(&selection.region)?;
        let mut replicas = self.get_controller().get_status().await?.replicas;
        replicas.retain(|replica| replica.name.region == selection.region);
        let find_leader = async || {
            let leader = self.find_leader(region, &replicas);
            leader.with_context(|| format!("{} has no leader", selection.region))
        };
        let leader = match (selection.target, fault.get_undone()) {
            (Target::Leader, None) => Some(wait_until(ELECTION_TIMEOUT, find_leader).await?),
            _ => find_leader().await.ok(),
        };
        let build_candidate = |replica: &ReplicaStatus| Candidate {
            index: replica.name.index,
            is_leader: match fault.get_undone() {
                Some(undone) => {
                    self.replicas.was_leader.get(&(undone, replica.name.clone())) == Some(&true)
                }
                None => leader == Some(replica.name.index),
            },
            is_healthy: is_healthy(replica),
        };
        Ok(replicas
            .iter()
            .filter(|replica| self.can_apply(fault, replica))
            .map(build_candidate)
            .collect())
    }

    /// Ignores a leader that a fault has just hit, whose last status is out of date.
    fn find_leader(&self, region: usize, replicas: &[ReplicaStatus]) -> Option<u8> {
        let statuses = self.monitor.list_statuses(region).into_iter();
        let leaders = statuses.filter(|status| {
            status.role == ReplicaRole::Leader && is_healthy(&replicas[usize::from(status.replica)])
        });
        leaders.max_by_key(|status| status.term).map(|status| status.replica)
    }
}

fn is_healthy(replica: &ReplicaStatus) -> bool {
    replica.state == ProcessState::Running && replica.isolation.is_none()
}

/// Prefers healthy replicas. Without a `count`, an undo applies to every candidate of a role.
fn select_replicas(
    mut candidates: Vec<Candidate>,
    selection: &ReplicaSelection,
    is_undo: bool,
) -> Vec<Candidate> {
    let ReplicaSelection { target, count, .. } = *selection;
    candidates.retain(|candidate| match target {
        Target::Leader => candidate.is_leader || count.is_some(),
        Target::Follower => !candidate.is_leader,
        Target::All => true,
        Target::Index(first) => {
            (first..first + count.unwrap_or(1)).contains(&candidate.index.into())
        }
    });
    candidates.sort_by_key(|candidate| {
        (!(target == Target::Leader && candidate.is_leader), !candidate.is_healthy)
    });
    candidates.truncate(count.unwrap_or(if is_undo || target == Target::All {
        usize::MAX
    } else {
        1
    }));
    candidates
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn selection_follows_target_and_count() {
        // Replica 2 leads, and replica 0 is isolated.
        let candidates = Vec::from_iter((0..5).map(|index| Candidate {
            index,
            is_leader: index == 2,
            is_healthy: index != 0,
        }));
        for (target, count, is_undo, expected) in [
            (Target::Leader, None, false, &[2][..]),
            (Target::Leader, Some(3), false, &[2, 1, 3]),
            (Target::Follower, None, false, &[1]),
            (Target::Follower, None, true, &[1, 3, 4, 0]),
            (Target::All, None, false, &[1, 2, 3, 4, 0]),
            (Target::Index(0), None, true, &[0]),
            (Target::Index(3), Some(2), false, &[3, 4]),
        ] {
            let selection = ReplicaSelection { region: "sg".into(), target, count };
            let selected = select_replicas(candidates.clone(), &selection, is_undo);
            let indexes: Vec<_> = selected.iter().map(|candidate| candidate.index).collect();
            assert_eq!(indexes, expected, "{selection:?}");
        }
    }
}
