//! Compares amounts with the channel totals in a peer's certified heads.
//!
//! Counters alone make a cut consistent only if every region's totals are the sums of its channel
//! batches. One delivery or one recorded head that breaks this would fail every later cut, so both
//! are checked before they are proposed.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;

use zledger_types::view::{ClosureState, RegionView};
use zledger_types::{
    ChannelBatch, ChannelSummary, Currency, CurrencyMap, Flows, HoldWindow, OutcomeBatch, RegionId,
    ReleasePlan, Stream, Tally, Transfer,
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
    /// This region's holds that the last outcomes decided. Outcomes carry no amounts.
    holds: HoldWindow,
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
            holds: HoldWindow::new(view.resolving_index, None),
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
        self.holds.skip_to_index(resolving_index);
    }

    /// Returns the plan of the stream's next `outcomes`, whose next hold must be in the tree. It has
    /// the errors of [`Self::add_channel_batch`], which must follow it and then reads nothing.
    pub fn create_plan(
        &mut self,
        outcomes: &OutcomeBatch,
        store: &impl GatewayStore,
    ) -> io::Result<Option<ReleasePlan>> {
        self.load_holds(outcomes.first_sequence..outcomes.get_end() + 1, store)?;
        Ok(self.holds.create_plan(outcomes))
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
            ChannelBatch::Holds(holds) => {
                record_transfers(&mut self.tallies, holds.transfers.iter().map(|it| (it, 0)));
            }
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
        let mut open = (channel_batch.get_sequences())
            .filter(|&it| !self.closure.is_resolved(it, self.resolved_count));
        let Some(first_sequence) = open.next() else { return Ok(()) };
        let sequences = first_sequence..open.next_back().unwrap_or(first_sequence) + 1;
        self.load_holds(sequences.clone(), store)?;
        self.holds.locate_hold(first_sequence).ok_or(io::ErrorKind::NotFound)?;
        let refusals = channel_batch.refusals.iter();
        let refused = refusals.map(|it| channel_batch.first_sequence + u64::from(it.offset));
        let mut refused = refused.skip_while(|&it| it < first_sequence).peekable();
        let holds = self.holds.list_holds(sequences.clone()).zip(sequences);
        let open_holds = holds.filter_map(|(transfer, sequence)| {
            let is_refused = refused.next_if_eq(&sequence).is_some();
            let is_resolved = self.closure.is_resolved(sequence, self.resolved_count);
            (!is_resolved).then_some((transfer, usize::from(is_refused)))
        });
        record_transfers(&mut self.tallies, open_holds);
        Ok(())
    }

    fn load_holds(&mut self, sequences: Range<u64>, store: &impl GatewayStore) -> io::Result<()> {
        let read_channel_batch = |index| store.read_channel_batch(self.peer, Stream::Holds, index);
        self.holds.load_holds(sequences, read_channel_batch)
    }
}

/// Adds each of `transfers` to the tally of its currency that has the given index.
fn record_transfers<'a>(
    tallies: &mut BTreeMap<Currency, [Tally; 2]>,
    transfers: impl Iterator<Item = (&'a Transfer, usize)>,
) {
    let mut sums = CurrencyMap::default();
    for (&Transfer { currency, amount, .. }, index) in transfers {
        let get_tallies = || tallies.get(&currency).copied().unwrap_or_default();
        sums.get_or_insert_with(currency, get_tallies)[index].record(amount);
    }
    tallies.extend(sums.drain_entries());
}

/// Returns the tallies of the sender's `flows` that `stream` adds up to.
fn select_tallies(flows: &Flows, stream: Stream) -> [Tally; 2] {
    match stream {
        Stream::Holds => [flows.sent, Tally::default()],
        Stream::Outcomes => [flows.credited, flows.refused],
    }
}
