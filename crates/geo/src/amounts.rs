//! Compares amounts with the channel totals in a peer's certified heads.
//!
//! Counters alone make a cut consistent only if every region's totals are the sums of its parcels.
//! One delivery or one recorded head that breaks this would fail every later cut, so both are
//! checked before they are proposed.

use std::collections::BTreeMap;
use std::io;

use zledger_types::encoding::Format;
use zledger_types::{
    ChannelBatch, ChannelSummary, ChannelView, Currency, Flows, HoldBatch, OutcomeBatch, RegionId,
    Stream, Tally,
};

use crate::GatewayStore;

type FlowTable = BTreeMap<Currency, Flows>;

/// Returns whether `supplier` has sent all that `consumer` decided, and decided all that `consumer`
/// resolved. They are the two sides of one pair of channels.
pub(crate) fn are_flows_supplied(consumer: &FlowTable, supplier: &FlowTable) -> bool {
    consumer.iter().all(|(currency, consumed)| {
        let supplied = supplier.get(currency).copied().unwrap_or_default();
        let undecided = supplied.sent.checked_sub(consumed.credited);
        undecided.and_then(|it| it.checked_sub(consumed.refused)).is_some()
            && supplied.credited.checked_sub(consumed.released).is_some()
            && supplied.refused.checked_sub(consumed.refunded).is_some()
    })
}

/// The totals that a peer's head must state for the parcels of one stream so far.
pub(crate) struct StreamTotals {
    peer: RegionId,
    stream: Stream,
    /// See [`select_tallies`].
    tallies: BTreeMap<Currency, [Tally; 2]>,
    /// This region's hold parcel that the last outcome decided. Outcomes carry no amounts.
    holds: HoldBatch,
    next_hold_index: u64,
}

impl StreamTotals {
    /// Starts with the parcels that this region has applied.
    pub fn new(peer: RegionId, stream: Stream, view: &ChannelView) -> Self {
        let tallies = view.flows.iter().map(|(&currency, own)| {
            let count = own.credited.count + own.refused.count;
            let sent = Tally { count, amount: own.credited.amount + own.refused.amount };
            let (credited, refused) = (own.released, own.refunded);
            let flows = Flows { sent, credited, refused, ..Flows::default() };
            (currency, select_tallies(&flows, stream))
        });
        Self {
            peer,
            stream,
            tallies: tallies.collect(),
            holds: HoldBatch::default(),
            next_hold_index: view.resolving_index,
        }
    }

    /// Adds the stream's next parcel. An outcome's hold must be sealed. If it was discarded, this
    /// and every later call fail with [`io::ErrorKind::NotFound`].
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
                false => {
                    stated.iter().zip(actual).all(|(it, actual)| it.checked_sub(actual).is_some())
                }
            }
        })
    }

    fn add_outcomes(
        &mut self,
        channel_batch: &OutcomeBatch,
        store: &impl GatewayStore,
    ) -> io::Result<()> {
        let mut refusals = channel_batch.refusals.iter().peekable();
        for (offset, sequence) in (0..channel_batch.count).zip(channel_batch.first_sequence..) {
            if sequence >= self.holds.first_sequence + self.holds.transfers.len() as u64 {
                let bytes =
                    store.read_channel_batch(self.peer, Stream::Holds, self.next_hold_index)?;
                self.holds = HoldBatch::decode(&bytes)?;
                self.next_hold_index += 1;
            }
            let index = sequence.checked_sub(self.holds.first_sequence);
            let transfer = index.and_then(|index| self.holds.transfers.get(index as usize));
            let transfer = transfer.ok_or(io::ErrorKind::NotFound)?;
            let is_refused = refusals.next_if(|refusal| refusal.offset == offset).is_some();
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
