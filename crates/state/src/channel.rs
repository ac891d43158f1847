//! The compensation protocol: a region's side of both channels with one peer region.
//!
//! A delivery takes effect only if it starts exactly at the cursor. A duplicate is below the
//! cursor and a gap is above it, so no retry, old leader or mode change applies anything twice.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use zledger_merkle::{Frontier, hash_leaf};
use zledger_types::encoding::Format;
use zledger_types::{
    CertifiedHead, ChannelSummary, ChannelView, ClosureState, Currency, Flows, HoldBatch,
    MAX_CHANNEL_BATCH_SIZE, OutcomeBatch, OutgoingCursors, PeerView, ProtocolVersion, Reason,
    Refusal, RegionId, Stream, Transfer,
};

use crate::balances::Balances;
use crate::bank_counters::BankCounters;
use crate::bank_report::ChannelState;
use crate::{CommandResult, Outbox};

#[derive(Clone, Debug, Serialize, Deserialize)]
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
    /// The index of the hold parcel that contains the oldest open hold.
    resolving_index: u64,
    /// That parcel, once it is closed and has been read back.
    #[serde(skip)]
    resolving: Option<HoldBatch>,
    /// A snapshot stores it separately, since the layout of earlier releases lacks it.
    #[serde(skip)]
    pub closure: ClosureState,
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
            resolving: None,
            closure: ClosureState::default(),
        }
    }

    /// Returns whether the banks' counters agree with the channel's.
    pub fn has_consistent_counters(&self) -> bool {
        let open_count = self.view.sent_count.checked_sub(self.view.resolved_count);
        open_count.is_some_and(|count| self.banks.has_open_count(count))
            && self.closure.skipped.iter().all(|it| !it.is_empty() && it.end < self.view.sent_count)
    }

    pub fn resolving_index(&self) -> u64 {
        self.resolving_index
    }

    pub fn get_view(&self) -> ChannelView {
        ChannelView {
            flows: self.flows.clone(),
            resolving_index: self.resolving_index,
            closed_count: self.open_holds.first_sequence,
            closed_parcel_count: self.hold_tree.size(),
            buffered_counts: self.banks.list_open_counts().collect(),
            closure: self.closure.clone(),
        }
    }

    pub fn get_report_state(&self) -> ChannelState<'_> {
        let PeerView { sent_count, resolved_count, .. } = self.view;
        ChannelState {
            destination: self.peer,
            counters: &self.banks,
            cursors: OutgoingCursors { sent_count, resolved_count },
            closure: &self.closure,
            resolving_index: self.resolving_index,
            open_channel_batch: (self.hold_tree.size(), &self.open_holds),
        }
    }

    pub fn summarize(&self) -> ChannelSummary {
        ChannelSummary {
            holds: self.hold_tree.head(),
            outcomes: self.outcome_tree.head(),
            sent_count: self.view.sent_count,
            resolved_count: self.closure.get_resolved_prefix(self.view.resolved_count),
            decided_count: self.view.decided_count,
            flows: self.flows.clone(),
            is_stopped: self.view.alarm.is_some(),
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
        let resolved_count = self.closure.get_resolved_prefix(self.view.resolved_count);
        self.banks.record_hold(transfer, sequence, self.hold_tree.size(), resolved_count);
        self.view.oldest_held_time_ms.get_or_insert(time_ms);
        self.open_holds.push_hold(transfer, time_ms, version);
        if self.open_holds.transfers.len() == MAX_CHANNEL_BATCH_SIZE {
            self.close_holds(outbox)?;
        }
        Ok(sequence)
    }

    /// Credits or refuses each transfer of the peer's `parcel`.
    pub fn deliver_holds(
        &mut self,
        channel_batch: &HoldBatch,
        time_ms: u64,
        balances: &mut Balances,
        outbox: &mut impl Outbox,
    ) -> io::Result<CommandResult> {
        let is_next = channel_batch.first_sequence == self.view.decided_count
            && self.is_covered(
                |peer| peer.sent_count,
                channel_batch.first_sequence,
                channel_batch.transfers.len(),
            )
            && channel_batch.is_valid(self.peer, self.region);
        if !is_next {
            return Ok(CommandResult::Ignored);
        }
        let payees =
            balances.accounts.find_all(channel_batch.transfers.iter().map(|it| it.credit_account));
        let mut refusals = Vec::new();
        for ((offset, transfer), payee) in (0..).zip(&channel_batch.transfers).zip(payees) {
            let flows = self.flows.entry(transfer.currency).or_default();
            match balances.credit(payee, transfer, time_ms) {
                Ok(()) => flows.credited.record(transfer.amount),
                Err(reason) => {
                    flows.refused.record(transfer.amount);
                    refusals.push(Refusal { offset, reason });
                    let offset = self.open_outcomes.count;
                    self.open_outcomes.refusals.push(Refusal { offset, reason });
                }
            }
            self.view.decided_count += 1;
            self.open_outcomes.count += 1;
            if self.open_outcomes.count as usize == MAX_CHANNEL_BATCH_SIZE {
                self.close_outcomes(outbox)?;
            }
        }
        self.view.delivered_hold_batches += 1;
        Ok(CommandResult::Decided(refusals))
    }

    /// Releases or refunds each hold that the peer's `parcel` decides.
    pub fn deliver_outcomes(
        &mut self,
        channel_batch: &OutcomeBatch,
        balances: &mut Balances,
        outbox: &impl Outbox,
    ) -> io::Result<CommandResult> {
        let is_next = channel_batch.first_sequence == self.view.resolved_count
            && self.is_covered(
                |peer| peer.decided_count,
                channel_batch.first_sequence,
                channel_batch.count as _,
            )
            && channel_batch.first_sequence + u64::from(channel_batch.count)
                <= self.open_holds.first_sequence
            && channel_batch.is_valid();
        if !is_next {
            return Ok(CommandResult::Ignored);
        }
        self.view.delivered_outcome_batches += 1;
        self.resolve_holds(channel_batch, balances, outbox)
    }

    /// Like [`Self::deliver_outcomes`], for a stopped channel, after `skipped_count` holds that stay
    /// open. With a `final_count` of the destination's decisions, `parcel` has only holds below
    /// it, or refunds only later ones as undecided.
    pub fn deliver_final_outcomes(
        &mut self,
        (final_head, channel_batch, skipped_count): (&Arc<CertifiedHead>, &OutcomeBatch, u64),
        final_count: Option<u64>,
        balances: &mut Balances,
        outbox: &impl Outbox,
    ) -> io::Result<CommandResult> {
        let cursor = self.closure.get_cursor(self.view.resolved_count);
        let is_next = Some(channel_batch.first_sequence) == cursor.checked_add(skipped_count)
            && channel_batch.get_end() <= self.open_holds.first_sequence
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
        if !is_next {
            return Ok(CommandResult::Ignored);
        }
        self.closure.final_head = Some(final_head.clone());
        self.closure
            .skipped
            .extend((skipped_count > 0).then_some(cursor..channel_batch.first_sequence));
        match self.closure.skipped.is_empty() {
            true => self.resolve_holds(channel_batch, balances, outbox),
            false => self.resolve_later_holds(channel_batch, balances, outbox),
        }
    }

    /// Ends holds behind the oldest open one, whose parcel and time stay those of the channel.
    fn resolve_later_holds(
        &mut self,
        channel_batch: &OutcomeBatch,
        balances: &mut Balances,
        outbox: &impl Outbox,
    ) -> io::Result<CommandResult> {
        let sequences = channel_batch.first_sequence..channel_batch.get_end();
        let indexes = self.resolving_index..self.hold_tree.size();
        let read_channel_batch = |index| outbox.read_channel_batch(self.peer, Stream::Holds, index);
        let holds = HoldBatch::read_holds(sequences.clone(), indexes, read_channel_batch)?;
        let mut refunded = Vec::new();
        for (sequence, transfer) in sequences.zip(&holds) {
            let payer =
                balances.accounts.find(transfer.debit_account).expect("a hold has an account");
            let reason = channel_batch.find_refusal(sequence);
            balances.resolve(payer, transfer, reason.is_some());
            record_ending((&mut self.banks, &mut self.flows), transfer, reason, &mut refunded);
        }
        self.view.resolved_count += u64::from(channel_batch.count);
        self.view.refunded_count += refunded.len() as u64;
        Ok(CommandResult::Resolved(refunded))
    }

    fn resolve_holds(
        &mut self,
        channel_batch: &OutcomeBatch,
        balances: &mut Balances,
        outbox: &impl Outbox,
    ) -> io::Result<CommandResult> {
        let mut refunded = Vec::with_capacity(channel_batch.refusals.len());
        let mut payers = Vec::new().into_iter();
        for offset in 0..channel_batch.count {
            self.load_resolving(outbox)?;
            let holds = self.resolving.as_ref().expect("the hold is in a closed parcel");
            let index = (self.view.resolved_count - holds.first_sequence) as usize;
            if payers.len() == 0 {
                let upcoming =
                    holds.transfers[index..].iter().take((channel_batch.count - offset) as usize);
                payers =
                    balances.accounts.find_all(upcoming.map(|it| it.debit_account)).into_iter();
            }
            let transfer = &holds.transfers[index];
            let refusal =
                channel_batch.refusals.get(refunded.len()).filter(|it| it.offset == offset);
            let reason = refusal.map(|refusal| refusal.reason);
            let payer = payers.next().flatten().expect("a hold has an account");
            balances.resolve(payer, transfer, reason.is_some());
            record_ending((&mut self.banks, &mut self.flows), transfer, reason, &mut refunded);
            self.view.resolved_count += 1;
            if index + 1 == holds.transfers.len() {
                (self.resolving, self.resolving_index) = (None, self.resolving_index + 1);
            }
        }
        self.load_resolving(outbox)?;
        let oldest = self.resolving.as_ref().unwrap_or(&self.open_holds);
        let index = (self.view.resolved_count - oldest.first_sequence) as usize;
        self.view.oldest_held_time_ms =
            (!oldest.transfers.is_empty()).then(|| oldest.get_time_ms(index));
        self.view.refunded_count += refunded.len() as u64;
        Ok(CommandResult::Resolved(refunded))
    }

    /// Closes the open parcels, so that the trees cover everything that may be sent. With
    /// `keeps_unsendable`, holds that are all beyond the link's send limit stay open.
    pub fn signing_point(
        &mut self,
        keeps_unsendable: bool,
        outbox: &mut impl Outbox,
    ) -> io::Result<()> {
        let send_limit = self.view.link.get_send_limit().filter(|_| keeps_unsendable);
        let can_be_sent = send_limit.is_none_or(|limit| self.open_holds.first_sequence < limit);
        if can_be_sent && !self.open_holds.transfers.is_empty() {
            self.close_holds(outbox)?;
        }
        if self.open_outcomes.count > 0 {
            self.close_outcomes(outbox)?;
        }
        Ok(())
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

    #[inline]
    fn load_resolving(&mut self, outbox: &impl Outbox) -> io::Result<()> {
        if self.resolving.is_none() && self.resolving_index < self.hold_tree.size() {
            let bytes =
                outbox.read_channel_batch(self.peer, Stream::Holds, self.resolving_index)?;
            self.resolving = Some(HoldBatch::decode(&bytes)?);
        }
        Ok(())
    }

    fn close_holds(&mut self, outbox: &mut impl Outbox) -> io::Result<()> {
        let bytes = self.open_holds.encode();
        self.open_holds.start_next();
        self.append_channel_batch(Stream::Holds, &bytes, outbox)
    }

    fn close_outcomes(&mut self, outbox: &mut impl Outbox) -> io::Result<()> {
        let next = OutcomeBatch { first_sequence: self.view.decided_count, ..Default::default() };
        let bytes = std::mem::replace(&mut self.open_outcomes, next).encode();
        self.append_channel_batch(Stream::Outcomes, &bytes, outbox)
    }

    fn append_channel_batch(
        &mut self,
        stream: Stream,
        channel_batch: &[u8],
        outbox: &mut impl Outbox,
    ) -> io::Result<()> {
        let leaf = hash_leaf(channel_batch);
        match stream {
            Stream::Holds => self.hold_tree.push(leaf),
            Stream::Outcomes => self.outcome_tree.push(leaf),
        }
        outbox.append_channel_batch(self.peer, stream, channel_batch, leaf)
    }
}

/// Counts the release of `transfer`, or its refund for `reason`, which it also adds to `refunded`.
#[inline]
fn record_ending(
    (banks, flows): (&mut BankCounters, &mut BTreeMap<Currency, Flows>),
    transfer: &Transfer,
    reason: Option<Reason>,
    refunded: &mut Vec<Transfer>,
) {
    banks.record_resolution(transfer, reason);
    let flows = flows.entry(transfer.currency).or_default();
    if reason.is_some() {
        flows.refunded.record(transfer.amount);
        refunded.push(transfer.clone());
    } else {
        flows.released.record(transfer.amount);
    }
}
