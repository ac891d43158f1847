//! The steps of a [recovery](crate::epoch), which need no leader.

use std::io;

use futures_channel::oneshot;
use zledger_consensus::LogSource;
use zledger_merkle::compute_tree_head;
use zledger_types::service::ServiceError;
use zledger_types::{CredentialId, Extended, Hash, MemberSet, TreeHead};

use super::Service;
use crate::commit_record::load_commit_index;
use crate::epoch::{EpochNotice, EpochRecord, RecoveryStep, ReplicaReport};
use crate::restore::{find_first_block_time, has_partial_rebuild};
use crate::{ConsensusInput, Ports};

/// Exceeds the heights or trees that a recovery compares.
const MAX_COMPARISON_COUNT: usize = 1024;

impl<P: Ports> Service<P> {
    /// Runs `step`, which the operator's credential `sender` has sent. `recorded_sets` are the member
    /// sets that the host keeps beside the signing key.
    pub async fn run_recovery_step(
        &self,
        step: RecoveryStep,
        sender: CredentialId,
        recorded_sets: Vec<MemberSet>,
    ) -> Result<ReplicaReport, ServiceError> {
        step.check_sender(sender).map_err(ServiceError::Unsupported)?;
        let (heights, block_trees) = match &step {
            RecoveryStep::Report { heights, block_trees } => (heights.clone(), block_trees.clone()),
            _ => Default::default(),
        };
        if heights.len().max(block_trees.len()) > MAX_COMPARISON_COUNT {
            let cause =
                format!("a report compares at most {MAX_COMPARISON_COUNT} heights or trees");
            return Err(ServiceError::Unsupported(cause));
        }
        let (reply, receiver) = oneshot::channel();
        self.ports.send(ConsensusInput::Recovery { step, reply });
        let log = receiver.await.map_err(|_| self.describe_unavailability())?;
        let (context, log) = (&self.context, log.map_err(ServiceError::Unsupported)?);
        let (health, history) = (&context.health, &context.history);
        // One more block shows whether the rebuild of a request follows its base.
        let stored_end = history.log.get_last_index().min(log.last.index);
        let sizes = block_trees.iter().map(|tree| tree.size).filter(|&size| size <= stored_end);
        let tail = match sizes.max().map_or(0, |size| stored_end.min(size + 1)) {
            height if height > history.get_height() => Some(self.execute_log_tail(height).await?),
            _ => None,
        };
        // It is read first, so that the view includes it.
        let executed_height = history.get_height();
        let view = history.get_view();
        let stored_height = history.log.get_last_index();
        let find_term = |&height: &u64| match height {
            _ if height == log.last.index => Ok(log.last.term),
            _ if height > log.last.index => Ok(0),
            // The entries that wait for their sync are known only if all have one term.
            _ if height > stored_height => {
                let term = history.log.get_term(stored_height)?;
                Ok(if term == log.last.term { term } else { 0 })
            }
            _ => history.log.get_term(height),
        };
        let is_contained = |tree: &TreeHead| match tree.size {
            size if size > executed_height => {
                Ok(tail.as_ref().and_then(|tail| tail.trees.get(&size)).map(|own| own == tree))
            }
            size => Ok(Some(compute_tree_head(&history.files.blocks.tree, size)? == *tree)),
        };
        let executed = (executed_height, view.administration.readmissions.is_rebuilding);
        let (terms, are_trees_contained, recorded_height, has_partial_rebuild) = self
            .read_history(usize::MAX, |_| {
                let terms = heights.iter().map(find_term).collect::<io::Result<_>>()?;
                let trees = block_trees.iter().map(is_contained).collect::<io::Result<_>>()?;
                // Only the replica with the selected log is asked for terms.
                let is_partial = !heights.is_empty()
                    && has_partial_rebuild(
                        &history.log,
                        executed,
                        stored_height.min(log.last.index),
                    )?;
                Ok((terms, trees, load_commit_index(&*health.disk), is_partial))
            })?;
        let creation_time_ms = context.cluster_id.find_creation_time();
        // Another host can have recorded a block as committed that this replica has not executed.
        let first_block_time_ms = match creation_time_ms {
            None if !heights.is_empty() => self.read_history(usize::MAX, |_| {
                let first_height = history.log.get_first_index();
                find_first_block_time(
                    &history.log,
                    first_height..=stored_height.min(log.last.index),
                )
            })?,
            time_ms => time_ms,
        };
        let latest = tail.as_ref().map_or(&*view, |tail| &tail.view);
        let epoch_start = latest.administration.readmissions.find_epoch_start(context.region());
        let chain = latest.membership.history.get_chain(context.region()).iter().map(|it| &it.set);
        Ok(ReplicaReport {
            address: (context.region(), context.replica()),
            log,
            suspension: context.participation.get_suspension_reason(),
            has_leader: context.get_leader().is_some(),
            creation_time_ms,
            first_block_time_ms,
            epoch_time_ms: health.get_epoch_record().map_or(0, |record| record.time_ms),
            recorded_commit: health.host_record.get_entry(),
            recorded_height: Extended(recorded_height, epoch_start.filter(|_| !heights.is_empty())),
            recorded_sets,
            keys: context.keys.list_public_keys(),
            executed_height,
            member_sets: chain.chain(&latest.membership.pending).cloned().collect(),
            credentials: (&*view.administration).into(),
            has_history_alarm: context.get_history_alarm_kind().is_some(),
            has_partial_rebuild,
            terms,
            are_trees_contained,
        })
    }

    /// Returns the answer to another replica's probe, unless this one is in epoch 0 or quarantined.
    pub fn get_epoch_notice(&self) -> Option<EpochNotice> {
        let health = &self.context.health;
        let record =
            health.get_epoch_record().filter(|_| health.get_identity().quarantine.is_none())?;
        Some(EpochNotice {
            record: EpochRecord { requests: Vec::new(), ..(*record).clone() },
            is_open: self.context.consensus_actor.get().is_epoch_open,
            has_leader: self.context.get_leader().is_some(),
        })
    }

    /// Returns the hashes of the member sets that the start of the replica's epoch has given up.
    pub fn list_lost_sets(&self) -> Vec<Hash> {
        self.context.health.get_epoch_record().map_or(Vec::new(), |it| it.lost_sets.clone())
    }

    /// Makes the consensus actor fail with `cause`, so that the replica is opened again.
    pub fn request_restart(&self, cause: &str) {
        self.context.health.record_failure(&io::Error::new(io::ErrorKind::Interrupted, cause));
    }
}
