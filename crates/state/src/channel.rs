//! The compensation protocol: a region's side of both channels with one peer region.
//!
//! A delivery takes effect only if it starts exactly at the cursor. A duplicate is below the
//! cursor and a gap is above it, so no retry, old leader or mode change applies anything twice.

mod audit_state;
mod cancellation;
mod credit;
mod invariants;
mod open_holds;
mod plan;

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use zledger_merkle::{Frontier, hash_leaf};
use zledger_types::encoding::Format;
use zledger_types::service::OutgoingCursors;
use zledger_types::view::{ChannelView, ClosureState, PeerView};
use zledger_types::{
    CertifiedHead, ChannelSummary, Currency, Extended, Flows, Hash, HoldBatch, HoldLocation,
    OutcomeBatch, ProtocolVersion, RegionId, ReleasePlan, Stream, Transfer,
};

use crate::balances::Balances;
use crate::bank_counters::BankCounters;
use crate::bank_report::ChannelState;
use crate::unsent::UnsentHolds;
use crate::{CommandResult, Outbox};

/// A signing point adds at most this many channel batches to the tree of holds, in about a
/// millisecond. They last longer than the interval to the next signing point.
const MAX_CHANNEL_BATCHES_PER_SIGNING_POINT: usize = 4096;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub(crate) struct Channel {
    region: RegionId,
    peer: RegionId,
    pub view: PeerView,
    flows: BTreeMap<Currency, Flows>,
    banks: BankCounters,
    hold_tree: Frontier,
    outcome_tree: Frontier,
    open_holds: HoldBatch,
    open_outcomes: OutcomeBatch,
    /// The index of the hold batch that contains the oldest unresolved hold.
    #[serde(skip)]
    resolving_index: u64,
    #[serde(skip)]
    pub unsent: UnsentHolds,
    /// That channel batch, once it is closed and has been read back.
    #[serde(skip)]
    resolving: Option<HoldBatch>,
    /// A snapshot stores it separately, since the layout of earlier releases lacks it.
    #[serde(skip)]
    pub closure: ClosureState,
}

/// The fields of a [`Channel`] before `resolving_index`.
#[derive(Deserialize)]
struct LeadingFields(#[serde(with = "Channel")] Channel);

#[derive(Serialize)]
struct BorrowedLeadingFields<'a>(#[serde(with = "Channel")] &'a Channel);

/// While `unsent` is empty, this is the layout of release 0.1.
impl Serialize for Channel {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let unsent = Some(&self.unsent).filter(|unsent| **unsent != UnsentHolds::default());
        (BorrowedLeadingFields(self), Extended(self.resolving_index, unsent)).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Channel {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (LeadingFields(channel), Extended(resolving_index, unsent)) =
            Deserialize::deserialize(deserializer)?;
        Ok(Self { resolving_index, unsent: unsent.unwrap_or_default(), ..channel })
    }
}

impl Channel {
    pub fn new(region: RegionId, peer: RegionId) -> Self {
        Self {
            region,
            peer,
            view: PeerView::default(),
            flows: BTreeMap::new(),
            banks: BankCounters::default(),
            hold_tree: Frontier::default(),
            outcome_tree: Frontier::default(),
            open_holds: HoldBatch::default(),
            open_outcomes: OutcomeBatch::default(),
            resolving_index: 0,
            unsent: UnsentHolds::default(),
            resolving: None,
            closure: ClosureState::default(),
        }
    }

    /// Returns whether the banks' counters agree with the channel's.
    pub fn has_consistent_counters(&self) -> bool {
        let ended_count = self.view.resolved_count.saturating_add(self.unsent.count_cancelled());
        let open_count = self.view.sent_count.checked_sub(ended_count);
        open_count.is_some_and(|count| self.banks.has_open_count(count))
            && self.closure.skipped.iter().all(|it| !it.is_empty() && it.end < self.view.sent_count)
    }

    pub fn resolving_index(&self) -> u64 {
        self.resolving_index
    }

    /// `can_cancel` is the region's part of the condition, and `time_ms` that of the last block.
    pub fn get_view(&self, can_cancel: bool, time_ms: u64) -> ChannelView {
        let buffered_counts = self.banks.list_open_counts().map(|(bank, open_count)| {
            (bank, open_count + self.unsent.bank_counts.get(&bank).unwrap_or(&0))
        });
        ChannelView {
            flows: self.flows.clone(),
            resolving_index: self.resolving_index,
            closed_count: self.get_sendable_count(),
            closed_parcel_count: self.hold_tree.size(),
            closure: self.closure.clone(),
            cancellations: self.get_cancellation_view(can_cancel, time_ms),
            buffered_counts: buffered_counts.filter(|&(_, count)| count > 0).collect(),
        }
    }

    pub fn get_report_state(&self) -> ChannelState<'_> {
        let PeerView { sent_count, resolved_count, refunded_count, .. } = self.view;
        ChannelState {
            destination: self.peer,
            counters: &self.banks,
            cursors: OutgoingCursors { sent_count, resolved_count, refunded_count },
            closure: &self.closure,
            resolving_index: self.resolving_index,
            open_channel_batch: (self.count_closed_channel_batches(), &self.open_holds),
            masks: &self.unsent.masks,
        }
    }

    pub fn summarize(&self) -> ChannelSummary {
        ChannelSummary {
            holds: self.hold_tree.head(),
            outcomes: self.outcome_tree.head(),
            sent_count: self.view.sent_count,
            resolved_count: self.get_resolved_prefix(),
            decided_count: self.view.decided_count,
            flows: self.flows.clone(),
            is_stopped: self.view.alarm.is_some(),
            cancelled: self.unsent.tallies.clone(),
        }
    }

    /// Numbers a transfer whose money is held, and returns its sequence number.
    pub fn send(
        &mut self,
        transfer: &Transfer,
        time_ms: u64,
        version: ProtocolVersion,
        outbox: &mut impl Outbox,
    ) -> io::Result<u64> {
        let sequence = self.view.sent_count;
        self.view.sent_count += 1;
        self.flows.entry(transfer.currency).or_default().sent.record(transfer.amount);
        let (index, resolved_count) =
            (self.count_closed_channel_batches(), self.get_resolved_prefix());
        self.banks.record_hold(transfer, sequence, index, resolved_count);
        if transfer.deadline_ms.is_some() && version >= ProtocolVersion::V4 {
            self.unsent.last_deadline_sequence = Some(sequence);
        }
        self.view.oldest_held_time_ms.get_or_insert(time_ms);
        self.open_holds.push_hold(transfer, time_ms, version);
        if self.open_holds.is_full() {
            self.close_holds(version, outbox)?;
        }
        Ok(sequence)
    }

    /// Releases or refunds each hold that the peer's `channel_batch` decides, unless it was
    /// cancelled. It reads the outbox only without a `plan` that the state admits.
    pub fn deliver_outcomes(
        &mut self,
        channel_batch: &OutcomeBatch,
        plan: Option<&ReleasePlan>,
        balances: &mut Balances,
        outbox: &impl Outbox,
    ) -> io::Result<CommandResult> {
        let is_next = channel_batch.first_sequence == self.view.resolved_count
            && self.closure.skipped.is_empty()
            && self.is_covered(
                |peer| peer.decided_count,
                channel_batch.first_sequence,
                channel_batch.count as _,
            )
            && channel_batch.first_sequence + u64::from(channel_batch.count)
                <= self.get_sendable_count()
            && channel_batch.is_valid();
        let Some(skips) = is_next.then(|| self.list_skips(channel_batch)).flatten() else {
            return Ok(CommandResult::Ignored);
        };
        let planned = plan
            .and_then(|plan| self.resolve_planned_holds((channel_batch, plan), &skips, balances));
        let result = match planned {
            Some(result) => result,
            None => {
                let result = self.resolve_holds(channel_batch, skips, balances, outbox)?;
                match result.get_resolution().filter(|_| plan.is_some()) {
                    Some((refunded, skips)) => {
                        CommandResult::ResolvedWithoutPlan(refunded.to_vec(), skips.to_vec())
                    }
                    None => result,
                }
            }
        };
        self.view.delivered_outcome_batches += u64::from(result.is_resolution());
        Ok(result)
    }

    /// Like [`Self::deliver_outcomes`], for a stopped channel, after `skipped_count` holds that stay
    /// open. With a `final_count` of the destination's decisions, `channel_batch` has only holds
    /// below it, or refunds only later ones as undecided. Its holds must be in the tree, so that no
    /// cancellation can follow.
    pub fn deliver_final_outcomes(
        &mut self,
        (final_head, channel_batch, skipped_count): (&Arc<CertifiedHead>, &OutcomeBatch, u64),
        final_count: Option<u64>,
        balances: &mut Balances,
        outbox: &impl Outbox,
    ) -> io::Result<CommandResult> {
        let cursor = self.closure.get_cursor(self.view.resolved_count);
        let is_next = Some(channel_batch.first_sequence) == cursor.checked_add(skipped_count)
            && channel_batch.get_end() <= self.get_sendable_count()
            && channel_batch.is_valid()
            && final_count.is_none_or(|count| match channel_batch.first_sequence < count {
                true => channel_batch.get_end() <= count,
                false => {
                    *channel_batch
                        == OutcomeBatch::refuse_undecided(
                            channel_batch.first_sequence,
                            channel_batch.count,
                        )
                }
            });
        let Some(skips) = is_next.then(|| self.list_final_skips(channel_batch)).flatten() else {
            return Ok(CommandResult::Ignored);
        };
        let previous_closure = self.closure.clone();
        self.closure.final_head = Some(final_head.clone());
        self.closure
            .skipped
            .extend((skipped_count > 0).then_some(cursor..channel_batch.first_sequence));
        let result = match self.closure.skipped.is_empty() {
            true => self.resolve_holds(channel_batch, skips, balances, outbox)?,
            false => self.resolve_later_holds(channel_batch, skips, balances, outbox)?,
        };
        if !result.is_resolution() {
            self.closure = previous_closure;
        }
        Ok(result)
    }

    /// Reads unresolved holds of the tree. Returns `None` if a wrong plan has moved
    /// `resolving_index` past the first of `sequences`.
    fn read_unresolved_holds(
        &self,
        sequences: Range<u64>,
        outbox: &impl Outbox,
    ) -> io::Result<Option<Vec<Transfer>>> {
        let read_channel_batch = |index| outbox.read_channel_batch(self.peer, Stream::Holds, index);
        let resolving = HoldBatch::decode(&read_channel_batch(self.resolving_index)?)?;
        let indexes = self.resolving_index..self.hold_tree.size();
        (resolving.first_sequence <= sequences.start)
            .then(|| HoldBatch::read_holds(sequences, indexes, read_channel_batch))
            .transpose()
    }

    /// Ends holds behind the oldest open one, whose channel batch and time stay those of the channel.
    /// The result is `Ignored` as for [`Self::resolve_holds`].
    fn resolve_later_holds(
        &mut self,
        channel_batch: &OutcomeBatch,
        skips: Vec<u32>,
        balances: &mut Balances,
        outbox: &impl Outbox,
    ) -> io::Result<CommandResult> {
        let holds = self.read_unresolved_holds(channel_batch.get_sequences(), outbox)?;
        // The location must be valid, but `end_holds` does not read it.
        let first_sequence = channel_batch.get_end();
        let next_hold = HoldLocation { channel_batch_index: 0, first_sequence, time_ms: 0 };
        let plan = holds.and_then(|holds| ReleasePlan::new(channel_batch, &holds, next_hold));
        let refunded = plan.and_then(|it| self.end_holds((channel_batch, &it), &skips, balances));
        let Some(refunded) = refunded else { return Ok(CommandResult::Ignored) };
        self.view.resolved_count += u64::from(channel_batch.count);
        Ok(self.complete_resolution(refunded, skips))
    }

    /// Takes the time of the oldest unresolved hold from its channel batch, which must be loaded.
    /// Returns the first sequence number of that batch.
    fn update_oldest_hold(&mut self) -> u64 {
        let oldest = self.resolving.as_ref().unwrap_or(&self.open_holds);
        let index = (self.get_resolved_prefix() - oldest.first_sequence) as usize;
        self.view.oldest_held_time_ms =
            (!oldest.transfers.is_empty()).then(|| oldest.get_time_ms(index));
        oldest.first_sequence
    }

    fn complete_resolution(&mut self, refunded: Vec<Transfer>, skips: Vec<u32>) -> CommandResult {
        self.view.refunded_count += refunded.len() as u64;
        if skips.is_empty() {
            return CommandResult::Resolved(refunded);
        }
        self.unsent.remove_resolved(self.get_resolved_prefix());
        CommandResult::ResolvedWithSkips(refunded, skips)
    }

    /// Closes the open channel batches, and adds to the trees what may be sent. With
    /// `keeps_unsendable`, holds that are all beyond the link's send limit stay out of the tree.
    pub fn add_signing_point(
        &mut self,
        version: ProtocolVersion,
        keeps_unsendable: bool,
        outbox: &mut impl Outbox,
    ) -> io::Result<()> {
        let send_limit = self.view.link.get_send_limit().filter(|_| keeps_unsendable);
        let send_limit = send_limit.unwrap_or(u64::MAX);
        if self.open_holds.first_sequence < send_limit && !self.open_holds.transfers.is_empty() {
            self.close_holds(version, outbox)?;
        }
        for _ in 0..MAX_CHANNEL_BATCHES_PER_SIGNING_POINT {
            let Some(leaf) = self.unsent.pop_leaf(send_limit) else { break };
            self.append_leaf(Stream::Holds, leaf, outbox)?;
        }
        let sendable_count = self.get_sendable_count();
        self.unsent.last_deadline_sequence.take_if(|sequence| *sequence < sendable_count);
        if self.open_outcomes.count > 0 {
            self.close_outcomes(outbox)?;
        }
        Ok(())
    }

    /// Closes the open channel batch of `stream`, unless it is empty, by the rules of version 4.
    pub fn close_channel_batch(
        &mut self,
        stream: Stream,
        outbox: &mut impl Outbox,
    ) -> io::Result<()> {
        match stream {
            Stream::Holds if !self.open_holds.transfers.is_empty() => {
                self.close_holds(ProtocolVersion::V4, outbox)
            }
            Stream::Outcomes if self.open_outcomes.count > 0 => self.close_outcomes(outbox),
            _ => Ok(()),
        }
    }

    /// Returns whether the peer's recorded head vouches for `count` records from `first_sequence`.
    /// This is what makes every head, with the heads that it recorded, a consistent cut.
    fn is_covered(
        &self,
        get_counter: impl Fn(&ChannelSummary) -> u64,
        first_sequence: u64,
        count: usize,
    ) -> bool {
        let recorded_head = self.view.recorded_head.as_ref().filter(|_| self.view.alarm.is_none());
        let summary = recorded_head
            .and_then(|recorded_head| recorded_head.head.channels.get(self.region.index()));
        summary.is_some_and(|summary| first_sequence + count as u64 <= get_counter(summary))
    }

    /// Returns the number of holds before the first unresolved one.
    fn get_resolved_prefix(&self) -> u64 {
        self.closure.get_resolved_prefix(self.view.resolved_count)
    }

    fn count_closed_channel_batches(&self) -> u64 {
        self.hold_tree.size() + self.unsent.channel_batches.len() as u64
    }

    #[inline]
    fn load_resolving(&mut self, outbox: &impl Outbox) -> io::Result<()> {
        if self.resolving.is_none() && self.resolving_index < self.count_closed_channel_batches() {
            let bytes =
                outbox.read_channel_batch(self.peer, Stream::Holds, self.resolving_index)?;
            self.resolving = Some(HoldBatch::decode(&bytes)?);
        }
        Ok(())
    }

    fn close_holds(
        &mut self,
        version: ProtocolVersion,
        outbox: &mut impl Outbox,
    ) -> io::Result<()> {
        let (first_sequence, bytes) = (self.open_holds.first_sequence, self.open_holds.encode());
        let stored = self.open_holds.create_stored_form(&bytes);
        self.open_holds.start_next();
        outbox.append_channel_batch(self.peer, Stream::Holds, &stored)?;
        if version < ProtocolVersion::V4 {
            return self.append_leaf(Stream::Holds, hash_leaf(&bytes), outbox);
        }
        self.unsent.channel_batches.push_back((first_sequence, hash_leaf(&bytes)));
        Ok(())
    }

    fn close_outcomes(&mut self, outbox: &mut impl Outbox) -> io::Result<()> {
        let next = OutcomeBatch { first_sequence: self.view.decided_count, ..Default::default() };
        let bytes = std::mem::replace(&mut self.open_outcomes, next).encode();
        outbox.append_channel_batch(self.peer, Stream::Outcomes, &bytes)?;
        self.append_leaf(Stream::Outcomes, hash_leaf(&bytes), outbox)
    }

    fn append_leaf(
        &mut self,
        stream: Stream,
        leaf: Hash,
        outbox: &mut impl Outbox,
    ) -> io::Result<()> {
        match stream {
            Stream::Holds => self.hold_tree.push(leaf),
            Stream::Outcomes => self.outcome_tree.push(leaf),
        }
        outbox.append_leaf(self.peer, stream, leaf)
    }
}
