//! The alarm about a rolled-back region, and the holds that end under it.
//!
//! The model does not execute the rolled-back chain, which exchanges no hold, and which the
//! readmission discards. It only notes that chain's refunds, none of which may be credited later.

use std::borrow::Cow;
use std::sync::Arc;

use zledger_consensus::Entry;
use zledger_replica::decode_block;
use zledger_types::{
    Alarm, CertifiedHead, ChannelVerdict, Command, Control, Cut, Event, Head, HoldEnding,
    MAX_CHANNEL_BATCH_SIZE, OutcomeBatch, ProtocolVersion, Reason, Refusal, RegionId,
};

use super::chain::Events;
use super::channels::Hold;
use super::{Checker, RegionBackup, Verdict, Violation, require};
use crate::coverage::Counter;

/// A region that runs from its backup without a readmission.
#[derive(Clone, Copy)]
pub(super) struct RolledBackChain {
    region: RegionId,
    base_height: u64,
}

/// The ending of a hold by a final head or a verdict.
#[derive(Clone, Copy)]
pub(super) struct FinalOutcome {
    pub refusal: Option<Reason>,
    /// The destination's epoch at that time.
    epoch: u32,
}

impl Checker {
    /// Returns whether every other region would refuse the heads of a chain that continues `backup`.
    pub fn can_roll_back(&self, backup: &RegionBackup) -> bool {
        let (region, base_height) = (backup.region, backup.get_entries().len() as u64);
        let mut peers = self.genesis.region_ids().filter(|&peer| peer != region);
        peers.all(|peer| self.chains[peer.index()].recorded_heights[region.index()] > base_height)
    }

    /// Starts or ends the rolled-back chain.
    pub fn set_rolled_back(&mut self, backup: Option<&RegionBackup>) {
        let get_epoch =
            |backup: &RegionBackup| (backup.region, self.get_approved_epoch(backup.region));
        let epoch = backup.map(get_epoch);
        self.rolled_back_epochs.extend(epoch);
        self.set_unmodelled_chain(backup);
    }

    /// Like [`Self::set_rolled_back`], for a chain that gets no leader, and so justifies no alarm.
    pub fn set_unmodelled_chain(&mut self, backup: Option<&RegionBackup>) {
        self.rolled_back = backup.map(|backup| RolledBackChain {
            region: backup.region,
            base_height: backup.get_entries().len() as u64,
        });
    }

    /// Returns whether the leader of `region` may be ending the holds of a stopped channel.
    pub fn may_close_channel(&self, region: RegionId) -> bool {
        let chain = &self.chains[region.index()];
        // A leader can have yet to execute an approval.
        let is_pending = |peer| chain.closed_regions.contains(&peer);
        self.is_rolled_back(region)
            || !chain.stopped_regions.is_empty()
            || self.list_accused_regions().any(is_pending)
    }

    pub fn is_rolled_back(&self, region: RegionId) -> bool {
        self.rolled_back.is_some_and(|chain| chain.region == region)
    }

    /// Returns a verdict that releases the backup's credits, and some of the lost ones.
    pub fn create_verdict(&self, source: RegionId, backup: &RegionBackup) -> ChannelVerdict {
        let (region, base_height) = (backup.region, backup.get_entries().len() as u64);
        let holds = &self.channels[source.index()][region.index()].holds;
        let decided = || holds.iter().filter(|it| it.resolution.is_none() && it.decision.is_some());
        let is_in_base = |hold: &Hold| hold.decision.is_some_and(|at| at.height <= base_height);
        let credited = decided().filter(|hold| hold.refusal.is_none());
        let exceptions = credited.filter(|hold| is_in_base(hold) || hold.transfer.id.0[0] % 2 == 0);
        ChannelVerdict {
            destination: region,
            ending: HoldEnding::Refund,
            exceptions: exceptions.map(|hold| hold.transfer.get_key()).collect(),
            justification: "chosen by the simulator".into(),
        }
    }

    /// Notes the refunds in an entry of the rolled-back chain.
    pub(super) fn observe_rolled_back_entry(&mut self, region: RegionId, entry: &Entry) {
        let is_new = self.rolled_back.is_some_and(|chain| entry.index > chain.base_height);
        let block = decode_block(entry).ok().filter(|_| is_new);
        for command in block.into_iter().flat_map(|block| block.commands) {
            let Command::DeliverFinalOutcomes(certified, outcomes, _) = command else { continue };
            let holds = &mut self.channels[region.index()][certified.head.region.index()].holds;
            for Refusal { offset, .. } in outcomes.refusals {
                holds[outcomes.first_sequence as usize + offset as usize].has_lost_refund = true;
            }
        }
    }

    /// Only a peer's rollback or declared loss justifies these commands, even if execution ignores them.
    pub(super) fn check_closure_command(&self, region: RegionId, command: &Command) -> Verdict {
        let peer = match command {
            Command::DeliverFinalOutcomes(certified, ..)
            | Command::Control(Control::RecordFinalHead(certified)) => certified.head.region,
            Command::DeliverLateOutcomes(peer, ..) | Command::ApplyVerdict(peer, _) => *peer,
            Command::Control(Control::RaiseAlarm(alarm)) if alarm.region != region => alarm.region,
            _ => return Ok(()),
        };
        require!(
            self.list_accused_regions().any(|accused| accused == peer),
            Stability,
            "region {region} committed {command:?}, but region {peer} was never rolled back or declared lost"
        );
        Ok(())
    }

    /// Returns whether `alarm` takes effect. Only a rollback or the simulator may cause one.
    pub(super) fn raise_alarm(
        &mut self,
        region: RegionId,
        alarm: &Alarm,
    ) -> Result<bool, Violation> {
        if alarm.region == region {
            return self.apply_alarm(region, alarm).map(|()| true);
        }
        let chain = &mut self.chains[region.index()];
        let epoch = chain.approved_epochs[alarm.region.index()];
        if chain.closed_regions.contains(&alarm.region) || alarm.precedes_epoch(epoch) {
            return Ok(false);
        }
        let is_expected = self.rolled_back_epochs.contains(&(alarm.region, epoch));
        require!(is_expected, Stability, "region {region} raised {alarm:?}");
        chain.stopped_regions.insert(alarm.region);
        Ok(true)
    }

    /// Returns whether each of `peers` has an alarm about `region`.
    pub fn have_stopped(&self, peers: &[RegionId], region: RegionId) -> bool {
        peers.iter().all(|peer| self.chains[peer.index()].stopped_regions.contains(&region))
    }

    pub(super) fn declare_loss(&mut self, recorder: RegionId, region: RegionId) {
        let chain = &mut self.chains[recorder.index()];
        chain.stopped_regions.insert(region);
        self.coverage.count_if(chain.closed_regions.contains(&region), Counter::ApprovalRetired);
        if !self.declared_regions.contains(&region) {
            self.declared_regions.push(region);
        }
    }

    /// Iterates over the regions that have had an alarm, with repetitions.
    pub fn list_accused_regions(&self) -> impl Iterator<Item = RegionId> {
        self.rolled_back_epochs.iter().map(|it| it.0).chain(self.declared_regions.iter().copied())
    }

    /// Returns whether `source` has a verdict on its channel to `destination`, and has ended the
    /// hold `sequence` without the destination's outcome.
    pub fn is_ended_by_verdict(
        &self,
        source: RegionId,
        destination: RegionId,
        sequence: usize,
    ) -> bool {
        let channel = &self.channels[source.index()][destination.index()];
        channel.verdict.is_some()
            && channel.holds.get(sequence).is_some_and(|hold| hold.final_outcome.is_some())
    }

    pub(super) fn record_verdict(
        &mut self,
        region: RegionId,
        verdict: &ChannelVerdict,
    ) -> Result<(), Reason> {
        let is_final = self.get_version(region) >= ProtocolVersion::V5;
        let channel = &mut self.channels[region.index()][verdict.destination.index()];
        let chain = &mut self.chains[region.index()];
        let has_conflict = chain.decided_regions.contains(&verdict.destination)
            && channel.verdict.as_ref().is_some_and(|it| it.exceptions != verdict.exceptions);
        let is_valid = chain.stopped_regions.contains(&verdict.destination)
            && !(is_final && has_conflict)
            && channel.holds.iter().any(|hold| hold.resolution.is_none());
        is_valid.then_some(()).ok_or(Reason::InvalidCommand)?;
        channel.verdict = Some(verdict.clone());
        chain.decided_regions.insert(verdict.destination);
        Ok(())
    }

    /// Each ending must be the decision of the backup, or else a refund.
    pub(super) fn deliver_final_outcomes(
        &mut self,
        (certified, outcomes, skipped_count): (&Arc<CertifiedHead>, &OutcomeBatch, u64),
        events: &mut Events,
    ) -> Verdict {
        let (source, destination) = (events.region, certified.head.region);
        let holds = &self.channels[source.index()][destination.index()].holds;
        let cursor =
            holds.iter().rposition(|hold| hold.resolution.is_some()).map_or(0, |it| it + 1);
        if !self.chains[source.index()].stopped_regions.contains(&destination)
            || outcomes.first_sequence != cursor as u64 + skipped_count
        {
            return Ok(());
        }
        let final_count = certified.head.channels[source.index()].decided_count;
        for (sequence, hold) in (0..).zip(holds).take(outcomes.get_end() as usize).skip(cursor) {
            let is_decided = sequence < final_count;
            let expected = if is_decided { hold.refusal } else { Some(Reason::ChannelStopped) };
            let is_valid = match sequence < outcomes.first_sequence {
                true => !is_decided && hold.decision.is_some(),
                false => outcomes.find_refusal(sequence) == expected,
            };
            require!(is_valid, ExactlyOnce, "{outcomes:?} contradicts or skips hold {sequence}");
        }
        self.coverage.count(Counter::FinalOutcome);
        events.push(&Event::Control(Cow::Owned(Control::RecordFinalHead(certified.clone()))));
        self.end_stopped_holds(destination, outcomes, events);
        Ok(())
    }

    pub(super) fn apply_verdict(&mut self, destination: RegionId, end: u64, events: &mut Events) {
        let channel = &self.channels[events.region.index()][destination.index()];
        let first_sequence = channel.count_resolved(u64::MAX);
        let end = end.min(first_sequence + MAX_CHANNEL_BATCH_SIZE as u64);
        let is_stopped = self.chains[events.region.index()].stopped_regions.contains(&destination);
        let Some(verdict) = channel.verdict.as_ref().filter(|_| is_stopped && first_sequence < end)
        else {
            return;
        };
        let holds = &channel.holds[first_sequence as usize..end as usize];
        let refusals = (0..).zip(holds).filter(|(_, hold)| {
            hold.cancellation.is_some() || !verdict.exceptions.contains(&hold.transfer.get_key())
        });
        let refusals =
            refusals.map(|(offset, _)| Refusal { offset, reason: Reason::ChannelStopped });
        let outcomes = OutcomeBatch {
            first_sequence,
            count: holds.len() as u32,
            refusals: refusals.collect(),
        };
        self.coverage.count(Counter::VerdictApplied);
        events.push(&Event::Control(Cow::Owned(Control::CiteVerdict(destination))));
        self.end_stopped_holds(destination, &outcomes, events);
    }

    /// Each outcome must be the decision of the new epoch, and the ending that the hold may have.
    pub(super) fn deliver_late_outcomes(
        &mut self,
        (destination, index, outcomes): (RegionId, u64, &OutcomeBatch),
        events: &mut Events,
    ) -> Verdict {
        let channel = &mut self.channels[events.region.index()][destination.index()];
        if index != channel.outcome_batch_count {
            return Ok(());
        }
        channel.outcome_batch_count += 1;
        for sequence in outcomes.get_sequences() {
            let (hold, refusal) =
                (&channel.holds[sequence as usize], outcomes.find_refusal(sequence));
            require!(
                hold.decision.is_some() && hold.refusal == refusal,
                ExactlyOnce,
                "{outcomes:?} differs from the decision on hold {sequence}"
            );
            let later = &channel.holds[sequence as usize..];
            self.coverage.count_if(
                hold.resolution.is_none() && later.iter().any(|it| it.resolution.is_some()),
                Counter::SkippedHoldEnded,
            );
        }
        self.end_holds(destination, outcomes, events);
        Ok(())
    }

    /// Returns whether `cut` has endings that its head of their destination precedes.
    pub(super) fn has_undecided_endings(&self, cut: &Cut) -> bool {
        let pairs = self.list_accused_regions().flat_map(|destination| {
            self.genesis.region_ids().map(move |source| (source, destination))
        });
        pairs.into_iter().any(|(source, destination)| {
            let epoch = cut.get_head(destination).map_or(0, Head::get_epoch);
            self.channels[source.index()][destination.index()].holds.iter().any(|hold| {
                hold.final_outcome.is_some_and(|outcome| outcome.epoch >= epoch)
                    && hold.resolution.is_some_and(|at| at.height <= cut.get_height(source))
            })
        })
    }

    fn end_stopped_holds(
        &mut self,
        destination: RegionId,
        outcomes: &OutcomeBatch,
        events: &mut Events,
    ) {
        let epoch = self.chains[events.region.index()].approved_epochs[destination.index()];
        let channel = &mut self.channels[events.region.index()][destination.index()];
        channel.may_have_gaps = true;
        for sequence in outcomes.get_sequences() {
            let hold = &mut channel.holds[sequence as usize];
            if hold.resolution.is_none() {
                let refusal = hold.cancellation.map(|it| it.1).or(outcomes.find_refusal(sequence));
                hold.final_outcome = Some(FinalOutcome { refusal, epoch });
            }
        }
        self.end_holds(destination, outcomes, events);
    }
}
