//! The life of each hold, seen from both of its regions at once.

use std::borrow::Cow;
use std::collections::VecDeque;

use zledger_types::{
    ChannelVerdict, Event, Head, HoldBatch, MAX_CHANNEL_BATCH_SIZE, Outcome, OutcomeBatch,
    Position, Reason, RegionId, Request, Transfer,
};

use super::cancellations::Unsent;
use super::chain::{Events, Record};
use super::closure::FinalOutcome;
use super::{Checker, Verdict, fail, require};
use crate::coverage::Counter;

#[derive(Clone)]
pub(super) struct Hold {
    pub transfer: Transfer,
    pub position: Position,
    /// The credit or the refusal, in the destination's chain.
    pub decision: Option<Position>,
    pub refusal: Option<Reason>,
    /// The release, refund or skip, in the source's chain.
    pub resolution: Option<Position>,
    /// The cancellation or expiry, in the source's chain.
    pub cancellation: Option<(Position, Reason)>,
    pub final_outcome: Option<FinalOutcome>,
    /// Whether a rolled-back chain of the source has refunded it.
    pub has_lost_refund: bool,
}

/// The holds from one region for another, by sequence number.
#[derive(Clone, Default)]
pub(super) struct Channel {
    pub holds: Vec<Hold>,
    pub unsent: Unsent,
    /// `unsent` as of the source's last signing point.
    pub signed_unsent: Unsent,
    /// The holds after `holds` that the source has lost, and the destination has decided.
    pub awaiting_rebuild: VecDeque<Hold>,
    /// Whether a hold may have ended before an earlier one.
    pub may_have_gaps: bool,
    /// The destination refuses the holds below this.
    pub abandoned_count: u64,
    /// The number of the destination's outcome batches that the source has applied.
    pub outcome_batch_count: u64,
    pub verdict: Option<ChannelVerdict>,
}

impl Channel {
    /// Returns the hold's sequence number.
    pub fn push(&mut self, transfer: &Transfer, position: Position) -> u64 {
        let transfer = transfer.clone();
        let lost = self.awaiting_rebuild.pop_front();
        let (decision, refusal) = lost.map_or((None, None), |hold| (hold.decision, hold.refusal));
        self.holds.push(Hold {
            transfer,
            position,
            decision,
            refusal,
            resolution: None,
            cancellation: None,
            final_outcome: None,
            has_lost_refund: false,
        });
        self.holds.len() as u64 - 1
    }

    pub fn count_sent(&self, source_height: u64) -> u64 {
        self.count_events(source_height, |hold| Some(hold.position))
    }

    pub fn count_decided(&self, destination_height: u64) -> u64 {
        self.count_events(destination_height, |hold| hold.decision)
    }

    pub fn count_resolved(&self, source_height: u64) -> u64 {
        self.count_events(source_height, |hold| hold.resolution)
    }

    fn count_events(&self, height: u64, get_position: impl Fn(&Hold) -> Option<Position>) -> u64 {
        let is_covered = |hold: &Hold| get_position(hold).is_some_and(|at| at.height <= height);
        match self.may_have_gaps {
            true => self.holds.iter().take_while(|hold| is_covered(hold)).count() as u64,
            false => self.holds.partition_point(is_covered) as u64,
        }
    }
}

impl Checker {
    /// Counts the holds whose outcome has not arrived, between the selected regions.
    pub fn count_open_holds(&self, is_selected: impl Fn(RegionId, RegionId) -> bool) -> u64 {
        let regions = || self.genesis.region_ids();
        let channels = regions()
            .flat_map(|from| regions().map(move |to| (from, to)))
            .filter(|&(from, to)| is_selected(from, to))
            .map(|(from, to)| &self.channels[from.index()][to.index()]);
        channels.map(|channel| channel.holds.len() as u64 - channel.count_resolved(u64::MAX)).sum()
    }

    /// Returns the deadlines that the channel's next parcel can have, once every decided hold is resolved.
    pub fn list_next_deadlines_ms(
        &self,
        from: RegionId,
        to: RegionId,
    ) -> impl Iterator<Item = u64> {
        let channel = &self.channels[from.index()][to.index()];
        let open = channel.holds[channel.count_resolved(u64::MAX) as usize..].iter();
        let undecided = open.take_while(|hold| hold.decision.is_none());
        undecided
            .take(zledger_types::MAX_CHANNEL_BATCH_SIZE)
            .filter_map(|hold| hold.transfer.deadline_ms)
    }

    /// Returns the oldest transfer of a channel that was decided, if `source` still holds it.
    pub fn find_undelivered_outcome(&self, source: RegionId) -> Option<&Transfer> {
        let channels = self.channels[source.index()].iter();
        let mut oldest = channels
            .filter_map(|channel| channel.holds.get(channel.count_resolved(u64::MAX) as usize));
        oldest.find(|hold| hold.decision.is_some()).map(|hold| &hold.transfer)
    }

    /// Returns the first transfer of the channel in which `held` is a hold.
    pub fn get_first_hold(&self, held: &Transfer) -> &Transfer {
        let (source, destination) = (held.debit_account.region(), held.credit_account.region());
        &self.channels[source.index()][destination.index()].holds[0].transfer
    }

    pub(super) fn get_hold(&self, record: &Record) -> Option<&Hold> {
        let (Request::Transfer(transfer), Outcome::Held { sequence }) =
            (&record.request, record.outcome)
        else {
            return None;
        };
        let (source, destination) =
            (transfer.debit_account.region(), transfer.credit_account.region());
        Some(&self.channels[source.index()][destination.index()].holds[sequence as usize])
    }

    /// Credits or refuses the holds of `channel_batch`, if it starts at the cursor.
    pub(super) fn deliver_holds(
        &mut self,
        source: RegionId,
        channel_batch: &HoldBatch,
        events: &mut Events,
    ) -> Verdict {
        let channel = &mut self.channels[source.index()][events.region.index()];
        if channel_batch.first_sequence != channel.count_decided(u64::MAX) {
            return Ok(());
        }
        self.coverage.count_if(
            channel_batch.transfers.len() == MAX_CHANNEL_BATCH_SIZE,
            Counter::FullChannelBatch,
        );
        let balances = &mut self.chains[events.region.index()].balances;
        let dictated = self.rebuild.as_mut().and_then(|rebuild| rebuild.dictated_outcomes.take());
        balances.ignores_freezes = dictated.is_some();
        let abandoned_count = if dictated.is_some() { 0 } else { channel.abandoned_count };
        let time_ms = if dictated.is_some() { 0 } else { events.time_ms };
        for (sequence, transfer) in (channel_batch.first_sequence..).zip(&channel_batch.transfers) {
            let hold = channel.holds.get_mut(sequence as usize);
            let Some(hold) = hold.filter(|hold| hold.transfer == *transfer) else {
                let is_decided =
                    |hold: &Hold| hold.transfer == *transfer && hold.decision.is_some();
                let is_repeated = channel.holds.iter().any(is_decided);
                let defect = if is_repeated { "was already decided" } else { "is not that hold" };
                fail!(ExactlyOnce, "{transfer:?}, delivered as hold {sequence}, {defect}");
            };
            let offset = sequence - channel_batch.first_sequence;
            let marked = channel_batch.mask.as_ref().and_then(|mask| mask.get_reason(offset));
            let marked =
                dictated.as_ref().map_or(marked, |dictated| dictated.find_refusal(sequence));
            let cancellation = hold.cancellation.map(|(_, reason)| reason);
            require!(
                marked == cancellation || (dictated.is_some() && cancellation.is_none()),
                ExactlyOnce,
                "{transfer:?} is delivered as {marked:?}, but its cancellation is {:?}",
                hold.cancellation
            );
            let refusal = (marked
                .or((sequence < abandoned_count).then_some(Reason::ChannelStopped)))
            .or_else(|| balances.credit(transfer, time_ms).err());
            require!(
                hold.final_outcome.is_none_or(|outcome| outcome.refusal == refusal)
                    && (refusal.is_some() || !hold.has_lost_refund),
                ExactlyOnce,
                "{transfer:?} gets the refusal {refusal:?}, which contradicts its ending under an alarm"
            );
            self.coverage
                .count_if(hold.has_lost_refund && marked.is_none(), Counter::LostRefundRepeated);
            (hold.decision, hold.refusal) = (Some(events.get_next_position()), refusal);
            events.push(&Event::Decision {
                sequence,
                transfer: Cow::Borrowed(transfer),
                refusal,
                batch_proof: None,
            });
        }
        balances.ignores_freezes = false;
        Ok(())
    }

    /// Releases or refunds the holds of `channel_batch`, if it starts at the cursor.
    pub(super) fn deliver_outcomes(
        &mut self,
        destination: RegionId,
        channel_batch: &OutcomeBatch,
        events: &mut Events,
    ) -> Verdict {
        let channel = &mut self.channels[events.region.index()][destination.index()];
        if channel_batch.first_sequence != channel.count_resolved(u64::MAX) {
            return Ok(());
        }
        channel.outcome_batch_count += 1;
        for sequence in channel_batch.get_sequences() {
            let (hold, refusal) =
                (channel.holds.get(sequence as usize), channel_batch.find_refusal(sequence));
            let decision = hold.and_then(|hold| hold.decision.map(|_| hold.refusal));
            require!(
                decision == Some(refusal) && hold.is_some_and(|hold| hold.resolution.is_none()),
                ExactlyOnce,
                "region {} resolved hold {sequence} again or with refusal {refusal:?}, but the \
                 decision of region {destination} is {decision:?}",
                events.region
            );
        }
        self.end_holds(destination, channel_batch, events);
        Ok(())
    }

    /// Releases or refunds each hold of `outcomes` that has no resolution.
    pub(super) fn end_holds(
        &mut self,
        destination: RegionId,
        outcomes: &OutcomeBatch,
        events: &mut Events,
    ) {
        let holds = &mut self.channels[events.region.index()][destination.index()].holds;
        let balances = &mut self.chains[events.region.index()].balances;
        let mut run_length = 0;
        for sequence in outcomes.get_sequences() {
            let (hold, later) =
                holds[sequence as usize..].split_first_mut().expect("the hold exists");
            if hold.resolution.is_some() {
                continue;
            }
            let next = later
                .first()
                .filter(|next| sequence + 1 < outcomes.get_end() && next.resolution.is_none());
            let refusal = outcomes.find_refusal(sequence);
            hold.resolution = Some(events.get_next_position());
            run_length += 1;
            let (first_sequence, count) = (sequence + 1 - u64::from(run_length), run_length);
            let event = if hold.cancellation.is_some() {
                self.coverage.count(Counter::CancelledHoldSkipped);
                let is_last = next.is_none_or(|next| next.cancellation.is_none());
                is_last.then_some(Event::Skip { destination, first_sequence, count })
            } else if let Some(reason) = refusal {
                balances.resolve(&hold.transfer, true);
                self.coverage.count(Counter::Refund);
                self.coverage.count_if(reason == Reason::DeadlineExpired, Counter::DeadlineRefund);
                Some(Event::Refund { sequence, transfer: Cow::Borrowed(&hold.transfer), reason })
            } else {
                balances.resolve(&hold.transfer, false);
                self.coverage.count(Counter::Release);
                let is_last = next.is_none() || outcomes.find_refusal(sequence + 1).is_some();
                is_last.then_some(Event::Release { destination, first_sequence, count })
            };
            if let Some(event) = event {
                events.push(&event);
                run_length = 0;
            }
        }
    }

    pub(super) fn check_channel_summaries(&self, head: &Head) -> Verdict {
        let (region, height) = (head.region.index(), head.height());
        for (peer, summary) in head.channels.iter().enumerate() {
            let (outgoing, incoming) = (&self.channels[region][peer], &self.channels[peer][region]);
            let actual = [summary.sent_count, summary.resolved_count, summary.decided_count];
            let expected = [
                outgoing.count_sent(height),
                outgoing.count_resolved(height),
                incoming.count_decided(height),
            ];
            require!(
                actual == expected,
                ExactlyOnce,
                "region {region} at height {height} counts {actual:?} sent, resolved and decided \
                 holds with region {peer}; expected {expected:?}"
            );
        }
        Ok(())
    }
}
