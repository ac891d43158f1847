//! The replica's part in a [recovery](crate::epoch): the seal, the start, the first block, and the
//! later joining of the replicas that took no part.

use std::io;

use zledger_consensus::{
    DiskOrigin, Entry, LogReport, MAX_EPOCH_NUMBER, get_epoch_number, has_epoch_boundary,
};
use zledger_merkle::compute_tree_head;
use zledger_types::encoding::Format;
use zledger_types::{
    AdminAction, Block, Command, Control, DiskAttestation, DiskStatement, ProtocolVersion,
    QuarantineKind, RegionId, Request, TreeHead,
};

use super::{ConsensusActor, ConsensusActorMessage};
use crate::Ports;
use crate::epoch::{EpochNotice, EpochRecord, RecoveryStep};
use crate::health::create_quarantine_error;

const NOTICE_INTERVAL_US: u64 = 500_000;

#[derive(Default)]
pub(super) struct EpochState {
    /// The id of the last epoch that this replica has started or joined, or 0.
    started_id: u64,
    /// The term of the last committed entry.
    last_term: u64,
    /// Whether that epoch's first block is committed.
    pub is_open: bool,
    /// The epoch for which this process was sealed. No other may start it, because its disk may be
    /// a copy from before an earlier start.
    sealed_id: Option<u64>,
    next_notice_us: u64,
    /// Whether a probe has found a later epoch, whose first block was not committed yet.
    is_superseded: bool,
}

impl EpochState {
    /// `executed_term` is that of a snapshot, whose signing point follows its epoch's first block.
    pub fn new(started_id: u64, executed_term: u64) -> Self {
        let is_open = executed_term >= started_id;
        Self { started_id, last_term: executed_term, is_open, ..Self::default() }
    }

    /// Takes each committed entry, in order. Returns whether it is the first of the epoch.
    pub fn record_entry(&mut self, entry: &Entry) -> bool {
        let is_in_epoch = entry.term >= self.started_id;
        self.is_open |= is_in_epoch && !entry.payload.is_empty();
        std::mem::replace(&mut self.last_term, entry.term) < self.started_id && is_in_epoch
    }
}

impl ConsensusActor {
    /// Keeps this replica out of elections until its first [`EpochProbe`](super::ConsensusInput),
    /// if its members have changed. A recovery may have given up that change, and a majority of
    /// the lost set shares no voter with the majority that the recovery has sealed.
    pub fn require_epoch_probe(&mut self) {
        self.consensus.set_elections_suspended(self.consensus.get_configuration().number > 0);
    }

    pub(super) fn handle_epoch_probe(&mut self, notices: Vec<EpochNotice>) -> io::Result<()> {
        notices.into_iter().try_for_each(|notice| self.handle_epoch_notice(notice))?;
        self.update_election_suspension();
        Ok(())
    }

    pub(super) fn handle_epoch_notice(&mut self, notice: EpochNotice) -> io::Result<()> {
        // Only clocks order two recoveries that knew nothing of each other. So one host of a
        // forgotten epoch must not end an epoch that runs.
        let is_running =
            self.epoch_state.started_id > 0 && self.consensus.get_status().leader.is_some();
        if (is_running && !notice.has_leader) || !self.is_later_epoch(&notice.record) {
            return Ok(());
        }
        if notice.is_open {
            return self.join_epoch(notice.record);
        }
        self.epoch_state.is_superseded = true;
        Ok(())
    }

    fn update_election_suspension(&mut self) {
        let is_superseded = self.epoch_state.is_superseded;
        self.consensus.set_elections_suspended(is_superseded);
        self.context.consensus_actor.update(|it| it.is_epoch_superseded = is_superseded);
    }

    /// Returns whether this replica must leave its epoch for that of `record`.
    fn is_later_epoch(&self, record: &EpochRecord) -> bool {
        let (health, log) = (&self.context.health, self.consensus.get_log_report());
        let creation_times =
            record.creation_time_ms.zip(self.context.cluster_id.find_creation_time());
        // A recovery that found no trace of an earlier one can have the same or a lower number.
        !has_epoch_boundary(record.start.id, log.epoch.id.max(log.term))
            && health.get_epoch_record().is_none_or(|own| own.time_ms < record.time_ms)
            && (1..=MAX_EPOCH_NUMBER).contains(&record.get_number())
            && creation_times.is_none_or(|(other, own)| other == own)
    }

    /// The inner error is a refusal, which has changed nothing.
    pub(super) fn run_recovery_step(
        &mut self,
        step: RecoveryStep,
    ) -> io::Result<Result<LogReport, String>> {
        let (context, log) = (self.context.clone(), self.consensus.get_log_report());
        match step {
            RecoveryStep::Report { .. } => {}
            _ if context.participation.is_suspended() => {
                return Ok(Err("the replica takes no part in its region".to_owned()));
            }
            RecoveryStep::Seal(id) if log.epoch.can_seal(id, log.term) => {
                tracing::warn!(epoch = get_epoch_number(id), "an operator sealed the replica");
                context.health.store_epoch_id(id)?;
                context.cluster_id.set_epoch_id(id);
                self.consensus.seal_log(id);
                self.epoch_state.sealed_id = Some(id);
            }
            RecoveryStep::Seal(id) => {
                let [own, number] = [log.epoch.id.max(log.term), id].map(get_epoch_number);
                return Ok(Err(format!(
                    "the replica is in epoch {own}, so it cannot be sealed for epoch {number}"
                )));
            }
            RecoveryStep::Start(record) if self.epoch_state.sealed_id == Some(record.start.id) => {
                if let Err(cause) = record.validate() {
                    return Ok(Err(cause));
                }
                tracing::warn!("{}", record.format_reason());
                let start = record.start;
                context.health.store_epoch_record(*record)?;
                self.consensus.start_epoch(start);
                self.epoch_state = EpochState::new(start.id, self.epoch_state.last_term);
                self.update_election_suspension();
                self.disk.has_stored_proof = false;
                context.participation.end_offer_wait();
            }
            RecoveryStep::Start(_) => {
                return Ok(Err("this process is not sealed for that epoch".to_owned()));
            }
        }
        Ok(Ok(self.get_log_report()))
    }

    fn get_log_report(&self) -> LogReport {
        let mut log = self.consensus.get_log_report();
        // Until its first block is committed, the chain has no declaration of the epoch's loss.
        log.is_behind |= log.epoch.start.may_lack_commits && !self.epoch_state.is_open;
        log
    }

    /// Proposes the epoch's first block if it is due, and returns whether other blocks may be
    /// proposed. This replica must lead, and have dispatched the entries of earlier terms.
    pub(super) fn poll_first_block(&mut self) -> bool {
        if self.epoch_state.is_open {
            return true;
        }
        let executed_height = self.context.history.get_height();
        // An entry that is not executed yet may be that block.
        if executed_height == self.consensus.get_status().last_index
            && let Some(record) = self.context.health.get_epoch_record()
        {
            let tree = compute_tree_head(&self.context.history.files.blocks.tree, executed_height);
            let Ok(tree) = tree.inspect_err(|it| _ = self.context.health.record_failure(it)) else {
                return false;
            };
            self.consensus.propose(self.build_first_block(&record, tree).encode().into());
            if let Some((_, batcher)) = &mut self.leader_state {
                batcher.outdate_lookups(executed_height + 1);
            }
        }
        false
    }

    /// The operator's statement may be false, so the block treats every epoch as one with a loss.
    fn build_first_block(&self, record: &EpochRecord, block_tree: TreeHead) -> Block {
        let view = self.context.history.get_view();
        let mut commands = self.list_fence_commands();
        // The gateway lifts these limits once it has refunded what the lost blocks may have cancelled.
        if record.start.may_lack_commits
            && view.administration.protocol_version >= ProtocolVersion::V4
        {
            for (peer, (link, channel)) in
                (0..).map(RegionId).zip(view.peers.iter().zip(&view.channels))
            {
                let sendable_count = channel.cancellations.sendable_count;
                if sendable_count < link.sent_count {
                    let state = link.link.with_send_limit(sendable_count);
                    commands.push(Command::Control(Control::SetLinkState(peer, state)));
                }
            }
        }
        let is_resumption = |request: &Request| {
            Request::find_sole_action(std::slice::from_ref(request))
                == Some(&AdminAction::ResumeLocalWrites)
        };
        if view.administration.protocol_version >= ProtocolVersion::V4
            && view.administration.has_resumed_local_writes
            && !record.requests.iter().any(is_resumption)
        {
            commands.push(Command::Control(Control::StopLocalWrites));
        }
        if let Some(signer) = self.context.keys.find_in_set(view.membership.get_current()) {
            let statement = DiskStatement {
                region: signer.region,
                incarnation: record.start.id,
                time_ms: record.time_ms,
                reason: record.format_reason(),
            };
            let attestation = Box::new(DiskAttestation::new(statement, &signer));
            commands.push(Command::Control(Control::RecordAttestation(attestation)));
        }
        Block { requests: record.assign_request_ids(block_tree), commands, ..Block::default() }
    }

    /// Sends the record to the replicas that may be outside the epoch. Before its first block, a
    /// replica with a given-up log could still be elected.
    pub(super) fn announce_epoch(&mut self, ports: &impl Ports) {
        let (state, now_us) = (&mut self.epoch_state, ports.now().monotonic_us);
        if state.started_id == 0 || !state.is_open || now_us < state.next_notice_us {
            return;
        }
        state.next_notice_us = now_us + NOTICE_INTERVAL_US;
        let Some(record) = self.context.health.get_epoch_record() else { return };
        let mut recipients = self.context.cluster_id.take_earlier_peers();
        // An election without a proven quorum waits for a sealed voter, which sends nothing.
        if self.leader_state.is_some() || self.consensus.get_status().leader.is_none() {
            let (configuration, current) =
                (self.consensus.get_configuration(), self.consensus.list_current());
            let members = (configuration.voters | configuration.learners).iter();
            recipients.extend(members.filter(|&member| !current.contains(member)));
            recipients.remove(&self.context.replica());
        }
        for recipient in recipients {
            let notice = Box::new(EpochRecord { requests: Vec::new(), ..(*record).clone() });
            self.send_message(recipient, ConsensusActorMessage::Epoch(notice), ports);
        }
    }

    /// Fails to restart the replica in the epoch of `record`, which follows its own. It is then
    /// behind, because its disk may have forgotten that epoch.
    fn join_epoch(&mut self, record: EpochRecord) -> io::Result<()> {
        let (health, log) = (&self.context.health, self.consensus.get_log_report());
        let (start, number) = (record.start, record.get_number());
        if health.get_identity().quarantine.is_some() || health.is_identity_unreadable() {
            return Ok(());
        }
        // An unknown epoch with the same number can have higher terms.
        let is_earlier_log = log.last.term < start.id || log.epoch.start.id > start.id;
        if start.may_lack_commits && log.last > start.base && is_earlier_log {
            let cause = format!(
                "epoch {number} has accepted the loss of the blocks above height {}, and this log, \
                 which ends at height {}, may be their only copy",
                start.base.index, log.last.index
            );
            return Err(create_quarantine_error(QuarantineKind::Divergence, cause));
        }
        // The log of a suspended replica is empty, and behind.
        let is_intact = self.get_log_report().is_intact();
        let origin = if is_intact { DiskOrigin::Joined } else { DiskOrigin::RolledBack };
        health.update_identity(|identity| identity.origin = origin)?;
        health.store_epoch_id(start.id)?;
        health.store_epoch_record(record)?;
        Err(io::Error::new(io::ErrorKind::Interrupted, format!("the replica joins epoch {number}")))
    }
}
