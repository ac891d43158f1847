//! Compares amounts with the channel totals in a peer's certified heads.
//!
//! Counters alone make a cut consistent only if every region's totals are the sums of its channel
//! batches. One delivery or one recorded head that breaks this would fail every later cut, so both
//! are checked before they are proposed.

use std::collections::BTreeMap;
use std::io;

use zledger_types::encoding::Format;
use zledger_types::view::{ClosureState, RegionView};
use zledger_types::{
    ChannelBatch, ChannelSummary, Currency, Flows, HoldBatch, OutcomeBatch, RegionId, Stream, Tally,
};

use crate::GatewayStore;

type FlowTable = BTreeMap<Currency, Flows>;

/// Returns whether `supplier` has sent all that `consumer` decided, and decided all that `consumer`
/// resolved. They are the two sides of one pair of channels.
pub(crate) fn are_flows_supplied(consumer: &ChannelSummary, supplier: &FlowTable) -> bool {
    consumer.flows.iter().all(|(currency, consumed)| {
        let supplied = supplier.get(currency).copied().unwrap_or_default();
        let undecided = supplied.sent.checked_sub(consumed.credited);
        undecided.and_then(|tally| tally.checked_sub(consumed.refused)).is_some()
            && supplied.credited.checked_sub(consumed.released).is_some()
            && (consumer.get_resolved_refunds(*currency))
                .is_some_and(|refunded| supplied.refused.checked_sub(refunded).is_some())
    })
}

/// The totals that a peer's head must state for the channel batches of one stream so far.
pub(crate) struct StreamTotals {
    peer: RegionId,
    stream: Stream,
    /// See [`select_tallies`].
    tallies: BTreeMap<Currency, [Tally; 2]>,
    /// This region's hold batch that the last outcome decided. Outcomes carry no amounts.
    holds: HoldBatch,
    next_hold_index: u64,
    /// With `resolved_count`, the holds that the initial `tallies` have. After a readmission, the
    /// stream repeats the outcomes of those that ended while the channel was stopped.
    closure: ClosureState,
    resolved_count: u64,
}

impl StreamTotals {
    /// Starts with the channel batches that this region has applied.
    pub fn new(peer: RegionId, stream: Stream, view: &RegionView) -> Self {
        let resolved_count = view.peers[peer.index()].resolved_count;
        let view = &view.channels[peer.index()];
        let tallies = view.flows.iter().map(|(&currency, own)| {
            let count = own.credited.count + own.refused.count;
            let sent = Tally { count, amount: own.credited.amount + own.refused.amount };
            let cancelled = view.cancellations.tallies.get(&currency).copied().unwrap_or_default();
            let refused = own.refunded.checked_sub(cancelled).expect("a cancellation is a refund");
            let credited = own.released;
            let flows = Flows { sent, credited, refused, ..Flows::default() };
            (currency, select_tallies(&flows, stream))
        });
        Self {
            peer,
            stream,
            tallies: tallies.collect(),
            holds: HoldBatch::default(),
            next_hold_index: view.resolving_index,
            closure: view.closure.clone(),
            resolved_count,
        }
    }

    /// Returns whether the initial totals have the hold `sequence` or a later one.
    pub fn is_late(&self, sequence: u64) -> bool {
        sequence < self.closure.get_cursor(self.resolved_count)
    }

    /// Moves past the hold batches before `resolving_index`, which the outbox may discard.
    pub fn skip_resolved_batches(&mut self, resolving_index: u64) {
        if self.next_hold_index < resolving_index {
            (self.holds, self.next_hold_index) = (HoldBatch::default(), resolving_index);
        }
    }

    /// Adds the stream's next channel batch. An outcome's hold must precede a signing point. If it
    /// was discarded, this and every later call fail with [`io::ErrorKind::NotFound`]. After
    /// [`io::ErrorKind::WouldBlock`], the call can be repeated.
    pub fn add_channel_batch(
        &mut self,
        channel_batch: &ChannelBatch,
        store: &impl GatewayStore,
    ) -> io::Result<()> {
        match channel_batch {
            ChannelBatch::Holds(holds) => holds.transfers.iter().for_each(|transfer| {
                self.tallies.entry(transfer.currency).or_default()[0].record(transfer.amount);
            }),
            ChannelBatch::Outcomes(outcomes) => self.add_outcomes(outcomes, store)?,
        }
        Ok(())
    }

    /// Returns whether `summary` can be that of a head that covers the `transfer_count` transfers
    /// so far: its totals are no lower, and equal if it covers no further transfer.
    pub fn matches_summary(&self, summary: &ChannelSummary, transfer_count: u64) -> bool {
        let is_exact = summary.get_count(self.stream) == transfer_count;
        self.tallies.keys().chain(summary.flows.keys()).all(|currency| {
            let actual = self.tallies.get(currency).copied().unwrap_or_default();
            let flows = summary.flows.get(currency).copied().unwrap_or_default();
            let stated = select_tallies(&flows, self.stream);
            match is_exact {
                true => stated == actual,
                false => stated
                    .iter()
                    .zip(actual)
                    .all(|(tally, actual)| tally.checked_sub(actual).is_some()),
            }
        })
    }

    fn add_outcomes(
        &mut self,
        channel_batch: &OutcomeBatch,
        store: &impl GatewayStore,
    ) -> io::Result<()> {
        let get_end = |holds: &HoldBatch| holds.first_sequence + holds.transfers.len() as u64;
        let is_open = |sequence: &u64| !self.closure.is_resolved(*sequence, self.resolved_count);
        let Some(last_sequence) = channel_batch.get_sequences().rfind(is_open) else {
            return Ok(());
        };
        let mut next_holds = Vec::new();
        while get_end(next_holds.last().unwrap_or(&self.holds)) <= last_sequence {
            let index = self.next_hold_index + next_holds.len() as u64;
            let bytes = store.read_channel_batch(self.peer, Stream::Holds, index)?;
            next_holds.push(HoldBatch::decode(&bytes)?);
        }
        let mut next_holds = next_holds.into_iter();
        let mut refusals = channel_batch.refusals.iter().peekable();
        for (offset, sequence) in (0..channel_batch.count).zip(channel_batch.first_sequence..) {
            let is_refused = refusals.next_if(|refusal| refusal.offset == offset).is_some();
            if !is_open(&sequence) {
                continue;
            }
            while sequence >= get_end(&self.holds) {
                self.holds = next_holds.next().ok_or(io::ErrorKind::NotFound)?;
                self.next_hold_index += 1;
            }
            let index = sequence.checked_sub(self.holds.first_sequence);
            let transfer = index.and_then(|index| self.holds.transfers.get(index as usize));
            let transfer = transfer.ok_or(io::ErrorKind::NotFound)?;
            let tallies = self.tallies.entry(transfer.currency).or_default();
            tallies[usize::from(is_refused)].record(transfer.amount);
        }
        Ok(())
    }
}

/// Returns the tallies of the sender's `flows` that `stream` adds up to.
fn select_tallies(flows: &Flows, stream: Stream) -> [Tally; 2] {
    match stream {
        Stream::Holds => [flows.sent, Tally::default()],
        Stream::Outcomes => [flows.credited, flows.refused],
    }
}
