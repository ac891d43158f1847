//! One region's side of both channels with a peer, and the stream trees that its heads commit to.

mod skipped;
mod state;

use std::collections::{BTreeMap, VecDeque};
use std::io;

use serde::{Deserialize, Serialize};
use zledger_merkle::Frontier;
use zledger_types::encoding::Format;
use zledger_types::view::ClosureState;
use zledger_types::{
    CancellationMask, ChannelSummary, Currency, Flows, Hash, Head, HoldBatch,
    MAX_CHANNEL_BATCH_SIZE, OutcomeBatch, ProtocolVersion, Reason, Refusal, RegionId, Stream,
    Tally, Transfer,
};

use self::skipped::SkippedHolds;
use super::spill::ChannelSpill;
use super::{Fault, require_rule};
use crate::record_file::RecordFile;

/// A signing point adds at most this many channel batches to the tree of holds.
const MAX_CHANNEL_BATCHES_PER_SIGNING_POINT: usize = 4096;

/// [`Self::save_extension`] stores the fields that the derived layout skips.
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
    /// The cause of the next endings in the current block.
    #[serde(skip)]
    pub cause: EndingCause,
    #[serde(skip)]
    pub skipped_holds: SkippedHolds,
    /// Whether the region was restored, and the peer has accepted no head since.
    #[serde(skip)]
    pub needs_confirmation: bool,
    /// Whether a closed channel batch waits for a signing point, as it does from protocol version 4
    /// on.
    #[serde(skip)]
    pub defers_leaves: bool,
    /// The closed channel batches that are not in the tree.
    #[serde(skip)]
    unsent: VecDeque<UnsentChannelBatch>,
    /// The unresolved holds that were cancelled, by the first sequence number of their channel
    /// batch.
    #[serde(skip)]
    masks: BTreeMap<u64, CancellationMask>,
    #[serde(skip)]
    cancelled: BTreeMap<Currency, Tally>,
    /// What the final heads have recorded.
    #[serde(skip)]
    pub closure: ClosureState,
    flows: BTreeMap<Currency, Flows>,
    recorded_head: RecordedHead,
    hold_tree: Frontier,
    outcome_tree: Frontier,
    open_holds: HoldBatch,
    open_decisions: Vec<(Transfer, Option<Reason>)>,
    /// The rest of the channel batch that contains the hold at the cursor.
    oldest_holds: VecDeque<Transfer>,
    /// The offset of the next channel batch in the file of holds.
    hold_offset: u64,
    /// The hashes of the closed channel batches that have an unresolved hold.
    #[serde(skip)]
    open_channel_batches: VecDeque<Hash>,
    /// The sequence numbers at which the files of holds and of decisions start.
    #[serde(skip)]
    pub first_hold: u64,
    #[serde(skip)]
    pub first_decision: u64,
}

#[derive(Serialize, Deserialize)]
struct UnsentChannelBatch {
    first_sequence: u64,
    hash: Hash,
    /// Its offset in the file of holds.
    offset: u64,
}

/// How an event resolves the hold at the cursor.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Ending {
    Release,
    Refund(Reason),
    Skip,
}

/// What ends the holds for a peer.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum EndingCause {
    /// The peer's outcomes.
    #[default]
    Stream,
    /// A final head of the peer with this `decided_count`.
    FinalHead(u64),
    /// An operator's recorded verdict.
    Verdict,
}

/// What the peer's highest recorded head says about the peer's side.
#[derive(Default, Serialize, Deserialize)]
struct RecordedHead {
    height: u64,
    sent_count: u64,
    decided_count: u64,
}

impl Channel {
    pub fn new(version: ProtocolVersion) -> Self {
        Self { defers_leaves: version >= ProtocolVersion::V4, ..Self::default() }
    }

    /// Appends the fields that the derived layout, which is that of release 0.3, skips.
    pub fn save_extension(&self, file: &mut RecordFile) -> io::Result<()> {
        file.append_value(&(self.needs_confirmation, self.defers_leaves, &self.unsent))?;
        file.append_value(&(&self.masks, &self.cancelled, &self.closure, &self.skipped_holds))?;
        file.append_value(&(&self.open_channel_batches, self.first_hold, self.first_decision))
    }

    /// Reads the records of [`Self::save_extension`] at `offset`, and advances that.
    pub fn load_extension(&mut self, file: &RecordFile, offset: &mut u64) -> io::Result<()> {
        (self.needs_confirmation, self.defers_leaves, self.unsent) = file.read_value(offset)?;
        (self.masks, self.cancelled, self.closure, self.skipped_holds) = file.read_value(offset)?;
        (self.open_channel_batches, self.first_hold, self.first_decision) =
            file.read_value(offset)?;
        Ok(())
    }

    pub fn record_recorded_head(&mut self, head: &Head, own_region: RegionId) {
        if head.height() > self.recorded_head.height {
            let side = head.channels.get(own_region.index());
            let (sent_count, decided_count) =
                side.map_or((0, 0), |summary| (summary.sent_count, summary.decided_count));
            self.recorded_head = RecordedHead { height: head.height(), sent_count, decided_count };
        }
    }

    pub fn has_recorded_head(&self) -> bool {
        self.recorded_head.height > 0
    }

    /// Ends the deliveries until the next recorded head, and resolves the alarm about the peer.
    pub fn remove_recorded_head(&mut self) {
        (self.recorded_head, self.is_stopped) = Default::default();
    }

    /// Closes the open channel batch of `stream`, unless it is empty.
    pub fn close_channel_batch(
        &mut self,
        stream: Stream,
        spill: &mut ChannelSpill,
    ) -> io::Result<()> {
        match stream {
            Stream::Holds if !self.open_holds.transfers.is_empty() => self.close_holds(spill),
            Stream::Outcomes if !self.open_decisions.is_empty() => self.close_decisions(spill),
            _ => Ok(()),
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
        if self.open_holds.is_full() {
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

    /// Returns whether the hold `sequence` was not in the tree when the export ended.
    pub fn is_unsent(&self, sequence: u64) -> bool {
        sequence >= self.get_sendable_count()
    }

    /// Returns whether the hold `sequence` is open and not in the tree.
    pub fn can_cancel(&self, sequence: u64) -> bool {
        (self.get_sendable_count()..self.sent_count).contains(&sequence)
            && self.find_cancellation(sequence).is_none()
            && !self.needs_confirmation
    }

    /// Refunds the hold `sequence`, for which [`Self::can_cancel`] holds, if it is of `transfer`.
    pub fn cancel_hold(
        &mut self,
        sequence: u64,
        transfer: &Transfer,
        reason: Reason,
        spill: &mut ChannelSpill,
    ) -> Result<(), Fault> {
        let (first_sequence, transfers) = match self.get_open_sequence() {
            open_sequence if open_sequence <= sequence => {
                (open_sequence, &self.open_holds.transfers[..])
            }
            _ => {
                let index =
                    self.unsent.partition_point(|batch| batch.first_sequence <= sequence) - 1;
                (self.unsent[index].first_sequence, spill.read_holds(self.unsent[index].offset)?)
            }
        };
        let offset = (sequence - first_sequence) as u8;
        require_rule(transfers[usize::from(offset)] == *transfer, || {
            format!("the cancellation differs from hold {sequence}")
        })?;
        self.masks.entry(first_sequence).or_default().insert(offset, reason);
        self.flows.entry(transfer.currency).or_default().refunded.record(transfer.amount);
        self.cancelled.entry(transfer.currency).or_default().record(transfer.amount);
        Ok(())
    }

    /// Returns the reason of the cancellation of the unresolved hold `sequence`, if it has one.
    pub fn find_cancellation(&self, sequence: u64) -> Option<Reason> {
        let (first_sequence, mask) = self.masks.range(..=sequence).next_back()?;
        mask.get_reason(sequence - first_sequence)
    }

    /// Resolves the next hold, and returns its transfer. A final head
    /// lets it skip holds. Its count bounds the decided ones if the region `has_unique_numbers`. If it
    /// `has_readmission`, a decision can be a refusal with `channel_stopped`.
    pub fn end_hold(
        &mut self,
        sequence: u64,
        ending: Ending,
        (has_unique_numbers, has_readmission): (bool, bool),
        spill: &mut ChannelSpill,
    ) -> Result<Transfer, Fault> {
        let has_final_head = matches!(self.cause, EndingCause::FinalHead(_));
        if has_final_head && self.get_cursor() < sequence {
            self.closure.skipped.push(self.get_cursor()..sequence);
        }
        while has_final_head && self.get_cursor() < sequence {
            let transfer = self.take_hold(sequence, spill)?;
            self.skipped_holds.transfers.push_back(transfer);
            self.skipped.get_or_insert((0, self.resolved_count)).0 += 1;
        }
        let is_covered = self.cause != EndingCause::Stream
            || self.is_anchored(sequence, self.recorded_head.decided_count);
        let cursor = if has_final_head { self.get_cursor() } else { self.get_resolved_prefix() };
        check_delivery("ending", sequence, cursor, is_covered)?;
        let is_undecided = matches!(self.cause, EndingCause::FinalHead(count) if sequence >= count);
        let is_refund_by_alarm = ending == Ending::Refund(Reason::ChannelStopped);
        let is_consistent = ending == Ending::Skip
            || self.cause == EndingCause::Verdict
            || is_undecided == is_refund_by_alarm
            || is_refund_by_alarm && has_readmission;
        require_rule(is_consistent || !has_unique_numbers, || {
            format!("the ending of hold {sequence} contradicts the peer's count of decided holds")
        })?;
        let was_skipped = sequence < self.get_cursor();
        let transfer = match was_skipped {
            true => self.take_skipped_hold()?,
            false => self.take_hold(sequence, spill)?,
        };
        let cancellation = self.find_cancellation(sequence);
        let mut record_refund = |reason, is_cancelled| match was_skipped {
            true => {
                self.skipped_holds.refunds.insert(sequence, (reason, is_cancelled));
                Ok(())
            }
            false => spill.refunds.append_value(&(sequence, reason, is_cancelled)),
        };
        let flows = self.flows.entry(transfer.currency).or_default();
        match (ending, cancellation) {
            (Ending::Release, None) => flows.released.record(transfer.amount),
            (Ending::Refund(reason), None) => {
                flows.refunded.record(transfer.amount);
                record_refund(reason, false)?;
            }
            (Ending::Skip, Some(reason)) => {
                let tally = self.cancelled.entry(transfer.currency).or_default();
                (tally.count, tally.amount) =
                    (tally.count - 1, tally.amount - u128::from(transfer.amount));
                self.cancelled.retain(|_, tally| tally.count > 0);
                record_refund(reason, true)?;
            }
            (Ending::Skip, None) => {
                return Err(Fault::Rule(format!(
                    "hold {sequence} is skipped, but was not cancelled"
                )));
            }
            (_, Some(_)) => {
                return Err(Fault::Rule(format!(
                    "hold {sequence} ends again after its cancellation"
                )));
            }
        }
        self.resolved_count += 1;
        let prefix = self.get_resolved_prefix();
        while let Some(end) = self.skipped_holds.batch_ends.pop_front_if(|end| *end <= prefix) {
            self.open_channel_batches.pop_front();
            self.masks.first_entry().filter(|entry| *entry.key() < end).map(|entry| entry.remove());
        }
        Ok(transfer)
    }

    /// Closes the open channel batches, and extends the tree of holds. With `keeps_unsendable`,
    /// holds that are all beyond the send limit stay open.
    pub fn close_channel_batches(
        &mut self,
        keeps_unsendable: bool,
        spill: &mut ChannelSpill,
    ) -> io::Result<()> {
        let is_unsendable =
            self.send_limit.is_some_and(|send_limit| send_limit <= self.open_holds.first_sequence);
        if !(self.open_holds.transfers.is_empty() || keeps_unsendable && is_unsendable) {
            self.close_holds(spill)?;
        }
        let send_limit = self.send_limit.filter(|_| keeps_unsendable).unwrap_or(u64::MAX);
        for _ in 0..MAX_CHANNEL_BATCHES_PER_SIGNING_POINT {
            let Some(channel_batch) =
                self.unsent.pop_front_if(|batch| batch.first_sequence < send_limit)
            else {
                break;
            };
            let mask = self.masks.get(&channel_batch.first_sequence);
            self.hold_tree.push(
                mask.map_or(channel_batch.hash, |mask| mask.compute_leaf(channel_batch.hash)),
            );
        }
        if self.open_decisions.is_empty() { Ok(()) } else { self.close_decisions(spill) }
    }

    pub fn summarize(&self) -> ChannelSummary {
        ChannelSummary {
            holds: self.hold_tree.head(),
            outcomes: self.outcome_tree.head(),
            sent_count: self.sent_count,
            resolved_count: self.get_resolved_prefix(),
            decided_count: self.decided_count,
            flows: self.flows.clone(),
            is_stopped: self.is_stopped,
            cancelled: self.cancelled.clone(),
        }
    }

    /// Returns the number of holds in closed channel batches.
    fn get_open_sequence(&self) -> u64 {
        self.sent_count - self.open_holds.transfers.len() as u64
    }

    /// Returns the number of holds in the tree.
    fn get_sendable_count(&self) -> u64 {
        self.unsent
            .front()
            .map_or(self.get_open_sequence(), |channel_batch| channel_batch.first_sequence)
    }

    fn get_cursor(&self) -> u64 {
        self.resolved_count + self.skipped.map_or(0, |(count, _)| count)
    }

    /// Returns the number of holds before the first open one.
    fn get_resolved_prefix(&self) -> u64 {
        self.skipped.map_or(self.resolved_count, |(_, first)| first)
    }

    /// Removes the first skipped hold. Its ending must add to `resolved_count`.
    fn take_skipped_hold(&mut self) -> Result<Transfer, Fault> {
        let state = self.skipped_holds.transfers.pop_front().zip(self.skipped);
        let (transfer, (count, _)) = state.ok_or_else(|| {
            io::Error::other("the saved state lacks the skipped holds; replay from the start")
        })?;
        self.closure.skipped[0].start += 1;
        self.closure.skipped.retain(|range| !range.is_empty());
        self.skipped = self.closure.skipped.first().map(|range| (count - 1, range.start));
        Ok(transfer)
    }

    /// Returns the hold at the cursor, for the ending of the hold `sequence`.
    fn take_hold(&mut self, sequence: u64, spill: &mut ChannelSpill) -> Result<Transfer, Fault> {
        if self.oldest_holds.is_empty() && self.hold_offset < spill.holds.get_length() {
            self.oldest_holds = spill.holds.read_value(&mut self.hold_offset)?;
        }
        if self.oldest_holds.len() == 1 {
            self.skipped_holds.batch_ends.push_back(self.get_cursor() + 1);
        }
        (self.oldest_holds.pop_front().filter(|_| sequence < self.get_sendable_count()))
            .ok_or_else(|| Fault::Rule(format!("hold {sequence} ends before it was sent")))
    }

    fn is_anchored(&self, sequence: u64, anchor_count: u64) -> bool {
        sequence < anchor_count && !self.is_stopped
    }

    fn close_holds(&mut self, spill: &mut ChannelSpill) -> io::Result<()> {
        let (first_sequence, hash) =
            (self.open_holds.first_sequence, self.open_holds.compute_hash());
        self.open_channel_batches.push_back(hash);
        if self.defers_leaves {
            self.unsent.push_back(UnsentChannelBatch {
                first_sequence,
                hash,
                offset: spill.holds.get_length(),
            });
        } else {
            self.hold_tree.push(hash);
        }
        spill.holds.append_value(&self.open_holds.transfers)?;
        self.open_holds.start_next();
        Ok(())
    }

    fn close_decisions(&mut self, spill: &mut ChannelSpill) -> io::Result<()> {
        let count = self.open_decisions.len() as u32;
        let refusals = (0..).zip(&self.open_decisions);
        let refusals =
            refusals.filter_map(|(offset, decision)| Some(Refusal { offset, reason: decision.1? }));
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
