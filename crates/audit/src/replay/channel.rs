//! One region's side of both channels with a peer, and the stream trees that its heads commit to.

use std::collections::{BTreeMap, VecDeque};
use std::io;

use serde::{Deserialize, Serialize};
use zledger_merkle::Frontier;
use zledger_types::encoding::Format;
use zledger_types::{
    ChannelSummary, Currency, Flows, Head, HoldBatch, MAX_CHANNEL_BATCH_SIZE, OutcomeBatch,
    ProtocolVersion, Reason, Refusal, RegionId, Transfer,
};

use super::spill::ChannelSpill;
use super::{Fault, require_rule};

#[derive(Default, Serialize, Deserialize)]
pub struct Channel {
    pub sent_count: u64,
    pub resolved_count: u64,
    /// The number of holds that stay open before an ended one, and the first of them.
    skipped: Option<(u64, u64)>,
    pub decided_count: u64,
    pub is_stopped: bool,
    /// While the link is autonomous, the number of holds that it may send.
    pub send_limit: Option<u64>,
    /// The `decided_count` of the peer's final head, if the current block has recorded one.
    #[serde(skip)]
    pub final_count: Option<u64>,
    flows: BTreeMap<Currency, Flows>,
    recorded_head: RecordedHead,
    hold_tree: Frontier,
    outcome_tree: Frontier,
    open_holds: HoldBatch,
    open_decisions: Vec<(Transfer, Option<Reason>)>,
    /// The rest of the parcel that contains the hold at the cursor.
    oldest_holds: VecDeque<Transfer>,
    /// The offset of the next parcel in the file of holds.
    hold_offset: u64,
}

/// What the peer's highest recorded head says about the peer's side.
#[derive(Default, Serialize, Deserialize)]
struct RecordedHead {
    height: u64,
    sent_count: u64,
    decided_count: u64,
}

impl Channel {
    pub fn record_anchor(&mut self, head: &Head, own_region: RegionId) {
        if head.height() > self.recorded_head.height {
            let side = head.channels.get(own_region.index());
            let (sent_count, decided_count) =
                side.map_or((0, 0), |it| (it.sent_count, it.decided_count));
            self.recorded_head = RecordedHead { height: head.height(), sent_count, decided_count };
        }
    }

    /// Returns the hold's sequence number.
    pub fn add_hold(
        &mut self,
        transfer: &Transfer,
        time_ms: u64,
        version: ProtocolVersion,
        spill: &mut ChannelSpill,
    ) -> io::Result<u64> {
        let sequence = self.sent_count;
        if self.open_holds.transfers.is_empty() {
            self.open_holds.first_sequence = sequence;
        }
        self.open_holds.push_hold(transfer, time_ms, version);
        self.flows.entry(transfer.currency).or_default().sent.record(transfer.amount);
        self.sent_count += 1;
        if self.open_holds.transfers.len() == MAX_CHANNEL_BATCH_SIZE {
            self.close_holds(spill)?;
        }
        Ok(sequence)
    }

    pub fn add_decision(
        &mut self,
        sequence: u64,
        transfer: &Transfer,
        refusal: Option<Reason>,
        spill: &mut ChannelSpill,
    ) -> Result<(), Fault> {
        let is_covered = self.is_anchored(sequence, self.recorded_head.sent_count);
        check_delivery("decision", sequence, self.decided_count, is_covered)?;
        let flows = self.flows.entry(transfer.currency).or_default();
        refusal.map_or(&mut flows.credited, |_| &mut flows.refused).record(transfer.amount);
        self.open_decisions.push((transfer.clone(), refusal));
        self.decided_count += 1;
        if self.open_decisions.len() == MAX_CHANNEL_BATCH_SIZE {
            self.close_decisions(spill)?;
        }
        Ok(())
    }

    /// Releases the next hold, or refunds it for `refusal`, and returns its transfer. A final head
    /// lets it skip holds. Its count bounds the decided ones if the region `has_unique_numbers`.
    pub fn end_hold(
        &mut self,
        sequence: u64,
        refusal: Option<Reason>,
        has_unique_numbers: bool,
        spill: &mut ChannelSpill,
    ) -> Result<Transfer, Fault> {
        while self.final_count.is_some() && self.get_cursor() < sequence {
            self.take_hold(sequence, spill)?;
            self.skipped.get_or_insert((0, self.resolved_count)).0 += 1;
        }
        let is_covered = self.final_count.is_some()
            || self.is_anchored(sequence, self.recorded_head.decided_count);
        check_delivery("ending", sequence, self.get_cursor(), is_covered)?;
        let is_undecided = self.final_count.is_some_and(|count| sequence >= count);
        let is_consistent = is_undecided == (refusal == Some(Reason::ChannelStopped));
        require_rule(is_consistent || !has_unique_numbers, || {
            format!("the ending of hold {sequence} contradicts the peer's count of decided holds")
        })?;
        let transfer = self.take_hold(sequence, spill)?;
        let flows = self.flows.entry(transfer.currency).or_default();
        refusal.map_or(&mut flows.released, |_| &mut flows.refunded).record(transfer.amount);
        if let Some(reason) = refusal {
            spill.refunds.append_value(&(sequence, reason))?;
        }
        self.resolved_count += 1;
        Ok(transfer)
    }

    /// Closes the open parcels. With `keeps_unsendable`, holds that are all beyond the send limit
    /// stay open.
    pub fn close_channel_batches(
        &mut self,
        keeps_unsendable: bool,
        spill: &mut ChannelSpill,
    ) -> io::Result<()> {
        let is_unsendable = self.send_limit.is_some_and(|it| it <= self.open_holds.first_sequence);
        if !(self.open_holds.transfers.is_empty() || keeps_unsendable && is_unsendable) {
            self.close_holds(spill)?;
        }
        if self.open_decisions.is_empty() { Ok(()) } else { self.close_decisions(spill) }
    }

    pub fn summarize(&self) -> ChannelSummary {
        ChannelSummary {
            holds: self.hold_tree.head(),
            outcomes: self.outcome_tree.head(),
            sent_count: self.sent_count,
            resolved_count: self.skipped.map_or(self.resolved_count, |(_, first)| first),
            decided_count: self.decided_count,
            flows: self.flows.clone(),
            is_stopped: self.is_stopped,
        }
    }

    fn get_cursor(&self) -> u64 {
        self.resolved_count + self.skipped.map_or(0, |(count, _)| count)
    }

    /// Returns the hold at the cursor, for the ending of the hold `sequence`.
    fn take_hold(&mut self, sequence: u64, spill: &mut ChannelSpill) -> Result<Transfer, Fault> {
        if self.oldest_holds.is_empty() && self.hold_offset < spill.holds.get_length() {
            self.oldest_holds = spill.holds.read_value(&mut self.hold_offset)?;
        }
        (self.oldest_holds.pop_front())
            .ok_or_else(|| Fault::Rule(format!("hold {sequence} ends before it was sent")))
    }

    fn is_anchored(&self, sequence: u64, anchor_count: u64) -> bool {
        sequence < anchor_count && !self.is_stopped
    }

    fn close_holds(&mut self, spill: &mut ChannelSpill) -> io::Result<()> {
        self.hold_tree.push(self.open_holds.compute_hash());
        spill.holds.append_value(&self.open_holds.transfers)?;
        self.open_holds.start_next();
        Ok(())
    }

    fn close_decisions(&mut self, spill: &mut ChannelSpill) -> io::Result<()> {
        let count = self.open_decisions.len() as u32;
        let refusals = (0..).zip(&self.open_decisions);
        let refusals = refusals.filter_map(|(offset, it)| Some(Refusal { offset, reason: it.1? }));
        let first_sequence = self.decided_count - u64::from(count);
        let channel_batch = OutcomeBatch { first_sequence, count, refusals: refusals.collect() };
        self.outcome_tree.push(channel_batch.compute_hash());
        spill.decisions.append_value(&self.open_decisions)?;
        self.open_decisions.clear();
        Ok(())
    }
}

/// Consuming each number exactly at the cursor is what gives a hold at most one of each step.
fn check_delivery(step: &str, sequence: u64, cursor: u64, is_covered: bool) -> Result<(), Fault> {
    require_rule(sequence == cursor, || {
        format!("the {step} is for hold {sequence}; expected {cursor}")
    })?;
    require_rule(is_covered, || {
        format!("the {step} of hold {sequence} is not covered by a head of a trusted peer")
    })
}
