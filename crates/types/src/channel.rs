//! The two streams that one region sends to another, and their counters.
//!
//! Each stream is an RFC 6962 tree whose leaves are *channel batches*: runs of consecutive holds or
//! outcomes. A channel batch closes at a signing point or when it is full, so every replica forms
//! the same channel batches. From protocol version 2 on, a signing point leaves a batch of holds
//! open while its link may not send it, so an outage stores large channel batches.

mod compressed;
pub(crate) mod layout;

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::encoding::{Format, Tag, deliveries};
use crate::head::can_extend;
use crate::{
    CancellationMask, Currency, Head, MAX_CHANNEL_BATCH_DETAILS_BYTES, ProtocolVersion, Reason,
    RegionId, Tally, Transfer, TreeHead,
};

/// The largest number of holds or outcomes in one channel batch.
pub const MAX_CHANNEL_BATCH_SIZE: usize = 256;

/// One of the two streams from a region to a peer region.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Stream {
    /// The transfers that this region holds for the peer.
    Holds,
    /// This region's decisions on the peer's holds.
    Outcomes,
}

/// Consecutive holds for one destination.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct HoldBatch {
    /// The sequence number of the first transfer.
    pub first_sequence: u64,
    /// The block time of the first transfer.
    pub time_ms: u64,
    /// From 1 to [`MAX_CHANNEL_BATCH_SIZE`] transfers.
    pub transfers: Vec<Transfer>,
    /// Each transfer whose block time differs from its predecessor's, in increasing order of index.
    /// Before protocol version 3, none is recorded.
    pub time_changes: Vec<TimeChange>,
    /// The holds that the source has refunded. Only a delivery has it here: the outbox stores the
    /// channel batch before its mask is known, and the stream has the mask in front of the channel
    /// batch.
    pub mask: Option<Box<CancellationMask>>,
}

/// The block time of a parcel's transfers from `index` up to the next change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimeChange {
    /// An index in the parcel's `transfers`.
    pub index: u8,
    /// The distance from the parcel's `time_ms`. It can be negative after a time reset.
    pub offset_ms: i64,
}

impl HoldBatch {
    /// Appends a hold of a block at `time_ms`, by the rules of `version`.
    ///
    /// # Panics
    /// If the parcel is full.
    pub fn push_hold(&mut self, transfer: &Transfer, time_ms: u64, version: ProtocolVersion) {
        let index = u8::try_from(self.transfers.len()).expect("a full parcel is closed");
        if index == 0 {
            self.time_ms = time_ms;
        } else if version >= ProtocolVersion::V3 && time_ms != self.get_time_ms(index.into()) {
            let offset_ms = time_ms.wrapping_sub(self.time_ms) as i64;
            self.time_changes.push(TimeChange { index, offset_ms });
        }
        self.transfers.push(transfer.clone());
    }

    /// Returns whether the batch closes after its last hold, by its count or by its details.
    #[inline]
    pub fn is_full(&self) -> bool {
        // Only a hold with details can reach their limit, so no other pays for the sum.
        self.transfers.len() == MAX_CHANNEL_BATCH_SIZE
            || self.transfers.last().and_then(Transfer::get_details).is_some()
                && self.count_details_bytes() >= MAX_CHANNEL_BATCH_DETAILS_BYTES
    }

    /// Returns the total length of the transfers' details.
    pub fn count_details_bytes(&self) -> usize {
        self.transfers.iter().map(Transfer::count_details_bytes).sum()
    }

    /// Turns the parcel into its empty successor.
    pub fn start_next(&mut self) {
        self.first_sequence += self.transfers.len() as u64;
        self.transfers.clear();
        self.time_changes.clear();
    }

    /// Returns the recorded time of the transfer at `index`.
    pub fn get_time_ms(&self, index: usize) -> u64 {
        let count = self.time_changes.partition_point(|it| usize::from(it.index) <= index);
        let offset_ms = self.time_changes[..count].last().map_or(0, |it| it.offset_ms);
        self.time_ms.saturating_add_signed(offset_ms)
    }

    /// Returns the holds with `sequences`, which the parcels at `indexes` must contain.
    pub fn read_holds<B: AsRef<[u8]>>(
        sequences: Range<u64>,
        mut indexes: Range<u64>,
        read_channel_batch: impl Fn(u64) -> io::Result<B>,
    ) -> io::Result<Vec<Transfer>> {
        let read = |index| io::Result::Ok(Self::decode(read_channel_batch(index)?.as_ref())?);
        while indexes.start + 1 < indexes.end {
            let middle = indexes.start.midpoint(indexes.end);
            match read(middle)?.first_sequence <= sequences.start {
                true => indexes.start = middle,
                false => indexes.end = middle,
            }
        }
        let (mut holds, mut index) = (Vec::new(), indexes.start);
        while sequences.start + (holds.len() as u64) < sequences.end {
            let channel_batch = read(index)?;
            let numbered = (channel_batch.first_sequence..).zip(channel_batch.transfers);
            holds.extend(numbered.filter(|it| sequences.contains(&it.0)).map(|it| it.1));
            index += 1;
        }
        Ok(holds)
    }

    /// Returns the `first_sequence` of an encoded channel batch, without decoding its transfers.
    pub fn decode_first_sequence(bytes: &[u8]) -> Option<u64> {
        let mut body = bytes.get(2..)?;
        compressed::read_first_sequence(&mut { body })
            .or_else(|| layout::read_start(&mut body).map(|(_, first_sequence)| first_sequence))
    }

    /// Decodes an item of [`Stream::Holds`], which is never compressed.
    fn decode_item(item: &[u8]) -> Option<Self> {
        let (mask, channel_batch) = CancellationMask::split_item(item);
        layout::read_start(&mut channel_batch.get(2..)?)?;
        let mask = mask.map(CancellationMask::decode).transpose().ok()?.map(Box::new);
        Self::decode(channel_batch)
            .ok()
            .filter(|batch| batch.mask.is_none())
            .map(|batch| Self { mask, ..batch })
    }

    /// Returns whether the channel batch has a valid size and mask, time changes that are ordered
    /// and in range, and only transfers between these regions.
    pub fn is_valid(&self, source: RegionId, destination: RegionId) -> bool {
        (1..=MAX_CHANNEL_BATCH_SIZE).contains(&self.transfers.len())
            && self.time_changes.is_sorted_by(|a, b| a.index < b.index)
            && self
                .time_changes
                .last()
                .is_none_or(|it| usize::from(it.index) < self.transfers.len())
            && self.mask.as_ref().is_none_or(|mask| mask.is_valid(self.transfers.len()))
            && self.transfers.iter().all(|transfer| {
                transfer.debit_account.region() == source
                    && transfer.credit_account.region() == destination
            })
    }
}

impl Format for HoldBatch {
    const TAG: Tag = Tag::HoldParcel;

    fn write_body(&self, buffer: &mut Vec<u8>) {
        deliveries::write_channel_batch(self, buffer);
    }

    fn read_body(input: &mut &[u8]) -> Option<Self> {
        if compressed::read_first_sequence(&mut { *input }).is_none() {
            return deliveries::read_channel_batch(input);
        }
        Self::decode(&compressed::read_body(input)?).ok()
    }

    fn get_version(&self) -> ProtocolVersion {
        let transfers = self.transfers.iter().map(Transfer::get_version);
        ProtocolVersion::find_highest(transfers).max(self.get_layout())
    }
}

/// Decisions on consecutive holds. Every hold that `refusals` does not list was credited.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OutcomeBatch {
    /// The sequence number of the first hold.
    pub first_sequence: u64,
    /// From 1 to [`MAX_CHANNEL_BATCH_SIZE`].
    pub count: u32,
    /// The refused holds, in increasing order of offset.
    pub refusals: Vec<Refusal>,
}

impl OutcomeBatch {
    /// Returns the outcomes of `count` holds that a stopped channel never delivered.
    pub fn refuse_undecided(first_sequence: u64, count: u32) -> Self {
        let refusals = (0..count).map(|offset| Refusal { offset, reason: Reason::ChannelStopped });
        Self { first_sequence, count, refusals: refusals.collect() }
    }

    /// Returns the sequence number after that of the last hold.
    pub fn get_end(&self) -> u64 {
        self.first_sequence.saturating_add(self.count.into())
    }

    /// Returns the sequence numbers of the holds.
    pub fn get_sequences(&self) -> Range<u64> {
        self.first_sequence..self.get_end()
    }

    /// Returns the outcomes of `sequences`, which must be among the batch's.
    pub fn slice(&self, sequences: Range<u64>) -> Self {
        let [start, end] = [sequences.start, sequences.end]
            .map(|sequence| (sequence - self.first_sequence) as u32);
        let refusals =
            self.refusals.iter().filter(|refusal| (start..end).contains(&refusal.offset));
        let refusals =
            refusals.map(|&refusal| Refusal { offset: refusal.offset - start, ..refusal });
        Self { first_sequence: sequences.start, count: end - start, refusals: refusals.collect() }
    }

    /// Returns the reason why the hold `sequence` was refused, if the channel batch lists one.
    pub fn find_refusal(&self, sequence: u64) -> Option<Reason> {
        let offset = sequence.checked_sub(self.first_sequence)?;
        let refusal = self.refusals.iter().find(|refusal| u64::from(refusal.offset) == offset);
        refusal.map(|refusal| refusal.reason)
    }

    /// Returns whether the channel batch has a valid size, and its refusals are ordered and in
    /// range.
    pub fn is_valid(&self) -> bool {
        (1..=MAX_CHANNEL_BATCH_SIZE).contains(&(self.count as usize))
            && self.refusals.is_sorted_by(|a, b| a.offset < b.offset)
            && self.refusals.last().is_none_or(|last| last.offset < self.count)
    }
}

impl Format for OutcomeBatch {
    const TAG: Tag = Tag::OutcomeParcel;

    fn get_version(&self) -> ProtocolVersion {
        ProtocolVersion::find_highest(
            self.refusals.iter().map(|refusal| refusal.reason.get_version()),
        )
    }
}

/// A leaf of either stream.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ChannelBatch {
    /// A leaf of [`Stream::Holds`].
    Holds(HoldBatch),
    /// A leaf of [`Stream::Outcomes`].
    Outcomes(OutcomeBatch),
}

impl ChannelBatch {
    /// Decodes a leaf of the `stream` to `peer` in `head`. Returns `None` if it is invalid, or
    /// exceeds the head's counter.
    pub fn decode_certified(
        bytes: &[u8],
        head: &Head,
        peer: RegionId,
        stream: Stream,
    ) -> Option<Self> {
        let channel_batch = match stream {
            Stream::Holds => Self::Holds(HoldBatch::decode_item(bytes)?),
            Stream::Outcomes => Self::Outcomes(OutcomeBatch::decode(bytes).ok()?),
        };
        let is_valid = match &channel_batch {
            // The destination's replicas would take a block with such a hold for a rewritten one.
            Self::Holds(holds) => {
                holds.is_valid(head.region, peer)
                    && !holds.transfers.iter().any(Transfer::has_concealed_details)
            }
            Self::Outcomes(outcomes) => outcomes.is_valid(),
        };
        let limit = head.channels.get(peer.index())?.get_count(stream);
        (is_valid && channel_batch.get_sequences().end <= limit).then_some(channel_batch)
    }

    /// Returns the sequence numbers of the channel batch's transfers.
    pub fn get_sequences(&self) -> Range<u64> {
        let (first_sequence, count) = match self {
            Self::Holds(holds) => (holds.first_sequence, holds.transfers.len() as u64),
            Self::Outcomes(outcomes) => (outcomes.first_sequence, outcomes.count.into()),
        };
        first_sequence..first_sequence.saturating_add(count)
    }
}

/// A hold that the destination did not credit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Refusal {
    /// The distance from the channel batch's `first_sequence`.
    pub offset: u32,
    /// The cause.
    pub reason: Reason,
}

/// A region's side of both channels that it shares with one peer region.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ChannelSummary {
    /// The tree of hold batches for the peer.
    pub holds: TreeHead,
    /// The tree of outcome batches for the peer.
    pub outcomes: TreeHead,
    /// The number of holds for the peer, and so the next sequence number.
    pub sent_count: u64,
    /// The number of those before the first that has no outcome.
    pub resolved_count: u64,
    /// The number of the peer's holds that were credited or refused.
    pub decided_count: u64,
    /// The same counters by currency, with amounts.
    pub flows: BTreeMap<Currency, Flows>,
    /// Whether the region has recorded an alarm about the peer.
    pub is_stopped: bool,
    /// The part of [`Flows::refunded`] that is not resolved: holds that were cancelled or expired
    /// here, and whose refusal has not arrived. It has no empty tally.
    pub cancelled: BTreeMap<Currency, Tally>,
}

impl ChannelSummary {
    /// Returns the refunds in `currency` of resolved holds, or `None` if `cancelled` is too large.
    pub fn get_resolved_refunds(&self, currency: Currency) -> Option<Tally> {
        let refunded = self.flows.get(&currency).map(|flows| flows.refunded).unwrap_or_default();
        refunded.checked_sub(self.cancelled.get(&currency).copied().unwrap_or_default())
    }

    /// Returns the tree of `stream`.
    pub fn get_tree(&self, stream: Stream) -> TreeHead {
        match stream {
            Stream::Holds => self.holds,
            Stream::Outcomes => self.outcomes,
        }
    }

    /// Returns the number of transfers in `stream`.
    pub fn get_count(&self, stream: Stream) -> u64 {
        match stream {
            Stream::Holds => self.sent_count,
            Stream::Outcomes => self.decided_count,
        }
    }

    /// Returns the number of releases and refunds, without those in `cancelled`. It exceeds
    /// `resolved_count` only if a stopped channel has [skipped](crate::view::ClosureState::skipped)
    /// holds.
    pub fn count_endings(&self) -> u64 {
        let counts = self.flows.values().flat_map(|it| [it.released.count, it.refunded.count]);
        let cancelled_counts = self.cancelled.values().map(|tally| tally.count);
        cancelled_counts.fold(counts.fold(0, u64::saturating_add), u64::saturating_sub)
    }

    /// Returns whether no tree, counter or tally shrinks from this summary to `later`.
    pub(crate) fn can_precede(&self, later: &Self) -> bool {
        let list_tallies = |flows: &Flows| {
            [flows.sent, flows.released, flows.refunded, flows.credited, flows.refused]
        };
        can_extend(&self.holds, &later.holds)
            && can_extend(&self.outcomes, &later.outcomes)
            && self.sent_count <= later.sent_count
            && self.resolved_count <= later.resolved_count
            && self.decided_count <= later.decided_count
            && self.flows.iter().all(|(currency, old)| {
                let new = later.flows.get(currency).copied().unwrap_or_default();
                let mut pairs = list_tallies(old).into_iter().zip(list_tallies(&new));
                pairs.all(|(old, new)| new.checked_sub(old).is_some())
            })
    }
}

/// Cumulative movements of one currency between a region and one peer region.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Flows {
    /// Held for the peer.
    pub sent: Tally,
    /// Sent, and known to be credited.
    pub released: Tally,
    /// Sent, and returned to the payer.
    pub refunded: Tally,
    /// Received from the peer and credited.
    pub credited: Tally,
    /// Received from the peer and refused.
    pub refused: Tally,
}
