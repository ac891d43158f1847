//! One region's side of both channels with a peer, and the stream trees that its heads commit to.

use std::collections::{BTreeMap, VecDeque};
use std::io;

use serde::{Deserialize, Serialize};
use zledger_merkle::Frontier;
use zledger_types::encoding::Format;
use zledger_types::{
    ChannelSummary, Currency, Flows, Head, HoldBatch, MAX_CHANNEL_BATCH_SIZE, OutcomeBatch, Reason,
    Refusal, RegionId, Transfer,
};

use super::spill::ChannelSpill;
use super::{Fault, require_rule};

#[derive(Default, Serialize, Deserialize)]
pub struct Channel {
    pub sent_count: u64,
    pub resolved_count: u64,
    pub decided_count: u64,
    pub is_stopped: bool,
    /// While the link is autonomous, the number of holds that it may send.
    pub send_limit: Option<u64>,
    flows: BTreeMap<Currency, Flows>,
    recorded_head: RecordedHead,
    hold_tree: Frontier,
    outcome_tree: Frontier,
    open_holds: HoldBatch,
    open_decisions: Vec<(Transfer, Option<Reason>)>,
    /// The rest of the parcel that contains the oldest open hold.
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
        spill: &mut ChannelSpill,
    ) -> io::Result<u64> {
        let sequence = self.sent_count;
        if self.open_holds.transfers.is_empty() {
            (self.open_holds.first_sequence, self.open_holds.time_ms) = (sequence, time_ms);
        }
        self.open_holds.transfers.push(transfer.clone());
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
        self.check_delivery(
            "decision",
            sequence,
            self.decided_count,
            self.recorded_head.sent_count,
        )?;
        let flows = self.flows.entry(transfer.currency).or_default();
        refusal.map_or(&mut flows.credited, |_| &mut flows.refused).record(transfer.amount);
        self.open_decisions.push((transfer.clone(), refusal));
        self.decided_count += 1;
        if self.open_decisions.len() == MAX_CHANNEL_BATCH_SIZE {
            self.close_decisions(spill)?;
        }
        Ok(())
    }

    /// Releases the oldest open hold, or refunds it for `refusal`, and returns its transfer.
    pub fn end_hold(
        &mut self,
        sequence: u64,
        refusal: Option<Reason>,
        spill: &mut ChannelSpill,
    ) -> Result<Transfer, Fault> {
        self.check_delivery(
            "ending",
            sequence,
            self.resolved_count,
            self.recorded_head.decided_count,
        )?;
        if self.oldest_holds.is_empty() && self.hold_offset < spill.holds.get_length() {
            self.oldest_holds = spill.holds.read_value(&mut self.hold_offset)?;
        }
        let transfer = (self.oldest_holds.pop_front())
            .ok_or_else(|| Fault::Rule(format!("hold {sequence} ends before it was sent")))?;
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
            resolved_count: self.resolved_count,
            decided_count: self.decided_count,
            flows: self.flows.clone(),
            is_stopped: self.is_stopped,
        }
    }

    /// Consuming each number exactly at the cursor is what gives a hold at most one of each step.
    fn check_delivery(
        &self,
        step: &str,
        sequence: u64,
        cursor: u64,
        limit: u64,
    ) -> Result<(), Fault> {
        require_rule(sequence == cursor, || {
            format!("the {step} is for hold {sequence}; expected {cursor}")
        })?;
        require_rule(sequence < limit && !self.is_stopped, || {
            format!("the {step} of hold {sequence} is not covered by a head of a trusted peer")
        })
    }

    fn close_holds(&mut self, spill: &mut ChannelSpill) -> io::Result<()> {
        self.hold_tree.push(self.open_holds.compute_hash());
        spill.holds.append_value(&self.open_holds.transfers)?;
        self.open_holds.transfers.clear();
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
