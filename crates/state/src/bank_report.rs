//! The report of each bank's outgoing transfers, in two steps: the executor copies the counters,
//! and any thread then reads the oldest open holds from the outbox.

use std::collections::BTreeMap;
use std::io;

use zledger_types::encoding::Format;
use zledger_types::service::{BankFlows, BankReport, OldestHold, OutgoingCursors};
use zledger_types::view::ClosureState;
use zledger_types::{BankId, Currency, HoldBatch, MaskTable, RegionId, Stream};

use crate::bank_counters::BankCounters;
use crate::{Ledger, Outbox};

/// A [`BankReport`] that still lacks its oldest holds.
#[derive(Debug)]
pub struct BankReportDraft {
    height: u64,
    time_ms: u64,
    channels: Vec<ChannelDraft>,
}

/// What a report needs from one channel.
pub(crate) struct ChannelState<'a> {
    pub destination: RegionId,
    pub counters: &'a BankCounters,
    pub cursors: OutgoingCursors,
    pub closure: &'a ClosureState,
    /// The index of the channel batch that contains the oldest open hold.
    pub resolving_index: u64,
    /// The channel batch that is not in the outbox yet, and its index.
    pub open_channel_batch: (u64, &'a HoldBatch),
    pub masks: &'a MaskTable,
}

#[derive(Debug)]
struct ChannelDraft {
    destination: RegionId,
    cursors: OutgoingCursors,
    closure: ClosureState,
    rows: BTreeMap<(BankId, Currency), BankFlows>,
    /// For each row with an open hold, the index of a channel batch at or before the oldest.
    searches: Vec<(u64, (BankId, Currency))>,
    open_channel_batch: (u64, HoldBatch),
    masks: MaskTable,
}

impl Ledger {
    /// Starts the report of `bank`, or of all banks. Its cost depends on the number of rows alone.
    pub fn draft_bank_report(&self, bank: Option<BankId>) -> BankReportDraft {
        let channels = self.cross_region.channels.iter();
        BankReportDraft {
            height: self.height(),
            time_ms: self.chain.time_ms,
            channels: channels
                .map(|channel| ChannelDraft::new(&channel.get_report_state(), bank))
                .collect(),
        }
    }
}

impl BankReportDraft {
    /// Returns the number of holds, in all channels, that had ended when the draft was made.
    pub fn count_resolved_holds(&self) -> u64 {
        self.channels.iter().map(|channel| channel.cursors.resolved_count).sum()
    }

    /// Finds the oldest open holds in `outbox`, which must still have the channel batches that were
    /// unresolved when the draft was made.
    pub fn complete(self, outbox: &impl Outbox) -> io::Result<BankReport> {
        let Self { height, time_ms, channels } = self;
        let mut report = BankReport { height, time_ms, ..BankReport::default() };
        for mut channel in channels {
            channel.find_oldest_holds(outbox)?;
            report.cursors.push(channel.cursors);
            report.rows.extend(channel.rows.into_values());
        }
        Ok(report)
    }
}

impl ChannelDraft {
    fn new(state: &ChannelState<'_>, bank: Option<BankId>) -> Self {
        let &ChannelState {
            destination,
            cursors,
            open_channel_batch: (open_index, channel_batch),
            ..
        } = state;
        let (mut rows, mut searches) = (BTreeMap::new(), Vec::new());
        let closure = state.closure.clone();
        let resolved_prefix = closure.get_resolved_prefix(cursors.resolved_count);
        for (bank, row) in state.counters.list_rows(bank) {
            let (currency, sent, released) = (row.currency, row.sent, row.released);
            let (refunds, oldest_hold) = (row.refunds.clone(), None);
            let flows =
                BankFlows { destination, bank, currency, sent, released, refunds, oldest_hold };
            rows.insert((bank, currency), flows);
            if let Some(span) = row.find_open_span(resolved_prefix) {
                searches
                    .push((span.channel_batch_index.max(state.resolving_index), (bank, currency)));
            }
        }
        let (open_channel_batch, masks) =
            ((open_index, channel_batch.clone()), state.masks.clone());
        Self { destination, cursors, closure, rows, searches, open_channel_batch, masks }
    }

    /// Reads each channel batch at most once. Every skipped channel batch precedes the search of
    /// each row that lacks its hold, so the first open hold that is read for a row is its oldest.
    fn find_oldest_holds(&mut self, outbox: &impl Outbox) -> io::Result<()> {
        let mut searches = std::mem::take(&mut self.searches);
        searches.sort_unstable();
        let mut next_index = 0;
        for (first_index, key) in searches {
            next_index = next_index.max(first_index);
            while self.rows[&key].oldest_hold.is_none() {
                let channel_batch = self.read_channel_batch(next_index, outbox)?;
                self.assign_holds(&channel_batch);
                next_index += 1;
            }
        }
        Ok(())
    }

    fn read_channel_batch(&self, index: u64, outbox: &impl Outbox) -> io::Result<HoldBatch> {
        if index == self.open_channel_batch.0 {
            return Ok(self.open_channel_batch.1.clone());
        }
        Ok(HoldBatch::decode(&outbox.read_channel_batch(
            self.destination,
            Stream::Holds,
            index,
        )?)?)
    }

    fn assign_holds(&mut self, channel_batch: &HoldBatch) {
        let mask = self.masks.get_mask(channel_batch.first_sequence).copied().unwrap_or_default();
        for (index, transfer) in channel_batch.transfers.iter().enumerate() {
            let sequence = channel_batch.first_sequence + index as u64;
            let key = (transfer.debit_account.bank(), transfer.currency);
            if !self.closure.is_resolved(sequence, self.cursors.resolved_count)
                && mask.get_reason(index as u64).is_none()
                && let Some(row) = self.rows.get_mut(&key)
            {
                row.oldest_hold.get_or_insert_with(|| OldestHold {
                    transfer: transfer.clone(),
                    time_ms: channel_batch.get_time_ms(index),
                });
            }
        }
    }
}
