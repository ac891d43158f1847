//! Executes the operators' commands on a channel: a declared loss, a verdict, and the approval of a
//! readmission with the reopening that follows it.

use std::io;
use std::sync::Arc;

use zledger_types::{
    AdminAction, AdminRequest, Administration, Alarm, AlarmKind, Head, OutcomeBatch,
    ProtocolVersion, Reason, RegionId, VerdictRecord,
};

use crate::cross_region::CrossRegionState;
use crate::{CommandResult, Ledger, Outbox};

impl CrossRegionState {
    /// Executes the part of `request` that depends on a channel. `next` is the result of the rest.
    pub fn apply_channel_action(
        &mut self,
        next: &mut Administration,
        request: &AdminRequest,
        height: u64,
    ) -> Result<(), Reason> {
        match &request.action {
            AdminAction::ApproveReadmission(approved) => self.close_channel(next, approved.region),
            AdminAction::DecideHolds(verdict) => {
                let view = &self.channels[verdict.destination.index()].view;
                let has_open_hold = view.resolved_count < view.sent_count;
                let has_conflict = next.protocol_version >= ProtocolVersion::V5
                    && next.readmissions.find_conflicting_verdict(self.region, verdict).is_some();
                if !has_open_hold || has_conflict || !self.is_channel_final(verdict.destination) {
                    return Err(Reason::InvalidCommand);
                }
                let (verdict, end_sequence) = (verdict.clone(), view.sent_count);
                let record =
                    VerdictRecord { verdict, operator: request.operator, height, end_sequence };
                next.readmissions.verdicts.push(record);
                Ok(())
            }
            &AdminAction::DeclareLoss { region, .. } => {
                let alarm = &mut self.channels[region.index()].view.alarm;
                alarm.get_or_insert_with(|| Alarm::create_unproven(region, AlarmKind::Lost).into());
                Ok(())
            }
            _ => Ok(()),
        }
    }

    /// Ends the deliveries from `peer` until a head of its epoch in `next` becomes the recorded
    /// head, unless that epoch is already recorded. It fails after diverged checkpoints, whose
    /// chains have no common head of the faulty region.
    pub fn close_channel(
        &mut self,
        next: &mut Administration,
        peer: RegionId,
    ) -> Result<(), Reason> {
        let has_diverged = self.global.base.number > 0;
        let is_new =
            next.readmissions.get_epoch(peer) > self.administration.readmissions.get_epoch(peer);
        let channel = self.get_channel(peer).filter(|_| !has_diverged);
        let view = &mut channel.ok_or(Reason::InvalidCommand)?.view;
        if let Some(record) = next.readmissions.records.last_mut().filter(|_| is_new) {
            view.recorded_head = None;
            record.has_resolved_alarm = view.alarm.take().is_some();
        }
        Ok(())
    }

    /// Takes the first `head` of an approved epoch. The skipped holds stay, for its outcomes to end.
    pub fn reopen_channel(&mut self, head: &Head) {
        let closure = &mut self.channels[head.region.index()].closure;
        (closure.has_peer_closed, closure.final_head) = (false, None);
        let settings = Arc::make_mut(&mut self.administration);
        let counts = head.readmissions.as_ref().map(|summary| &summary.abandoned_counts);
        match counts.and_then(|counts| counts.get(&self.region)) {
            Some(&count) => settings.readmissions.refused_counts.insert(head.region, count),
            None => settings.readmissions.refused_counts.remove(&head.region),
        };
        // An alarm records an empty list in place of an answer, so the leader must ask again.
        settings.debited_banks.retain(|&region, banks| region != head.region || !banks.is_empty());
    }
}

impl Ledger {
    pub(crate) fn deliver_late_outcomes(
        &mut self,
        peer: RegionId,
        batch: (u64, &OutcomeBatch),
        outbox: &impl Outbox,
    ) -> io::Result<CommandResult> {
        let is_allowed = self.administration().readmissions.find_last_alarm_epoch(peer) > 0
            && !self.cross_region.is_channel_final(peer);
        let Some(channel) = self.cross_region.get_channel(peer).filter(|_| is_allowed) else {
            return Ok(CommandResult::Ignored);
        };
        let result = channel.deliver_late_outcomes(batch, &mut self.balances, outbox)?;
        Ok(self.record_late_endings(peer, result))
    }

    pub(crate) fn apply_verdict(
        &mut self,
        peer: RegionId,
        end_sequence: u64,
        outbox: &impl Outbox,
    ) -> io::Result<CommandResult> {
        let record = self
            .cross_region
            .administration
            .readmissions
            .find_verdict(self.cross_region.region, peer);
        let Some(record) = record.filter(|_| self.cross_region.is_channel_final(peer)) else {
            return Ok(CommandResult::Ignored);
        };
        let result = self.cross_region.channels[peer.index()].apply_verdict(
            (&record.verdict, record.end_sequence.min(end_sequence)),
            &mut self.balances,
            outbox,
        )?;
        Ok(self.record_late_endings(peer, result))
    }

    fn record_late_endings(&mut self, peer: RegionId, result: CommandResult) -> CommandResult {
        let height = self.height() + 1;
        for run in result.get_runs().iter().filter(|run| run.was_skipped) {
            let readmissions =
                &mut Arc::make_mut(&mut self.cross_region.administration).readmissions;
            readmissions.add_late_ending(peer, run.outcomes.get_sequences(), height);
        }
        result
    }
}
