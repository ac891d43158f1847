//! A channel's closed channel batches that are not in its tree yet, and its cancelled holds.
//!
//! The channel batches are in the outbox, and only their hashes are here: about 40 bytes for each,
//! and 100 more for one with a cancellation.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};
use zledger_types::{BankId, Currency, Hash, MaskTable, Reason, Tally, Transfer};

/// Empty before protocol version 4, and again once an outage has drained.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct UnsentHolds {
    /// The first sequence number and the hash of each channel batch, in order.
    pub channel_batches: VecDeque<(u64, Hash)>,
    /// The last hold that has a deadline, while it is not in the tree.
    pub last_deadline_sequence: Option<u64>,
    pub needs_confirmation: bool,
    pub masks: MaskTable,
    /// The cancelled holds that are not resolved. Neither map has an empty entry.
    pub tallies: BTreeMap<Currency, Tally>,
    pub bank_counts: BTreeMap<BankId, u64>,
}

/// The part of [`UnsentHolds`] in the state digest, which every signing point computes. Its size
/// does not grow with the backlog. A head covers each hash and mask once its leaf is in the tree.
#[derive(Serialize)]
pub(crate) struct UnsentSummary<'a> {
    channel_batch_count: usize,
    first_and_last: [Option<&'a (u64, Hash)>; 2],
    last_deadline_sequence: Option<u64>,
    needs_confirmation: bool,
    bank_counts: &'a BTreeMap<BankId, u64>,
}

impl UnsentHolds {
    pub fn summarize(&self) -> UnsentSummary<'_> {
        UnsentSummary {
            channel_batch_count: self.channel_batches.len(),
            first_and_last: [self.channel_batches.front(), self.channel_batches.back()],
            last_deadline_sequence: self.last_deadline_sequence,
            needs_confirmation: self.needs_confirmation,
            bank_counts: &self.bank_counts,
        }
    }

    /// Returns the first sequence number of the last channel batch that starts at or below
    /// `sequence`.
    pub fn find_channel_batch(&self, sequence: u64) -> Option<u64> {
        let index =
            self.channel_batches.partition_point(|channel_batch| channel_batch.0 <= sequence);
        Some(self.channel_batches[index.checked_sub(1)?].0)
    }

    /// Removes the first channel batch if it starts below `send_limit`, and returns its leaf.
    pub fn pop_leaf(&mut self, send_limit: u64) -> Option<Hash> {
        let (first_sequence, hash) =
            self.channel_batches.pop_front_if(|channel_batch| channel_batch.0 < send_limit)?;
        Some(self.masks.get_mask(first_sequence).map_or(hash, |mask| mask.compute_leaf(hash)))
    }

    pub fn record_cancellation(
        &mut self,
        (first_sequence, offset): (u64, u8),
        transfer: &Transfer,
        reason: Reason,
    ) {
        self.masks.insert(first_sequence, offset, reason);
        self.tallies.entry(transfer.currency).or_default().record(transfer.amount);
        *self.bank_counts.entry(transfer.debit_account.bank()).or_default() += 1;
    }

    /// Returns whether the cancelled holds can include all of `transfers`.
    pub fn has_cancelled_holds(&self, transfers: &[&Transfer]) -> bool {
        let (mut tallies, mut counts) = (BTreeMap::<_, Tally>::new(), BTreeMap::<_, u64>::new());
        for transfer in transfers {
            tallies.entry(transfer.currency).or_default().record(transfer.amount);
            *counts.entry(transfer.debit_account.bank()).or_default() += 1;
        }
        let subtract = |(currency, tally)| self.tallies.get(&currency)?.checked_sub(tally);
        tallies.into_iter().all(|pair| subtract(pair).is_some())
            && counts.iter().all(|(bank, count)| self.bank_counts.get(bank) >= Some(count))
    }

    /// Counts the refusal of a cancelled hold. [`Self::remove_resolved`] must follow.
    pub fn record_skip(&mut self, transfer: &Transfer) {
        let tally = self.tallies.entry(transfer.currency).or_default();
        let skipped = Tally { count: 1, amount: transfer.amount.into() };
        *tally = tally.checked_sub(skipped).expect("a cancellation has the transfer of its hold");
        *self.bank_counts.entry(transfer.debit_account.bank()).or_default() -= 1;
    }

    pub fn remove_resolved(&mut self, resolved_count: u64) {
        self.tallies.retain(|_, tally| tally.count > 0);
        self.bank_counts.retain(|_, count| *count > 0);
        self.masks.remove_resolved(resolved_count);
    }

    /// Empties the masks once all are of channel batches before the one at `first_sequence`. A mask
    /// outlives its holds, because the leaf of a stored channel batch cannot be verified without it.
    pub fn clear_masks_before(&mut self, first_sequence: u64) {
        if self.tallies.is_empty()
            && !self.masks.is_empty()
            && self.masks.list_masks().all(|(&start, _)| start < first_sequence)
        {
            self.masks = MaskTable::default();
        }
    }

    pub fn count_cancelled(&self) -> u64 {
        self.bank_counts.values().fold(0, |sum, &count| sum.saturating_add(count))
    }
}
