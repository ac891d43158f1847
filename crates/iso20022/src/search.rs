//! Finds the payments without UETR and `TxId` that were recorded before protocol version 3.
//!
//! Only the transfer id of such a record depends on its `MsgId`, together with an index below
//! [`MAX_BATCH_SIZE`]. The records with one `EndToEndId` share a key. If it has few, their ids are
//! compared with the id of every index. Otherwise all of those ids are looked up, which is a *scan*.
//!
//! The sequences of a message share a budget for each method. If they exceed it, each is searched
//! from index 0 up to an equal *depth*, so that no ordinary message is refused for its size.

use std::collections::BTreeMap;

use zledger_types::{
    MAX_BATCH_SIZE, PaymentAttribute, PaymentKey, PaymentRecords, PaymentType, Transfer, TransferId,
};

use crate::identification::derive_fallback_id;

/// The number of complete scans for one message.
pub(crate) const MAX_SCAN_COUNT: usize = 4;
/// The number of ids that are derived for one message, to compare them with those of records.
const COMPARISON_BUDGET: usize = 256 * MAX_BATCH_SIZE;
/// The number of records to read of each key, if the message has at most `SMALL_KEY_COUNT` keys.
const MIN_RECORD_LIMIT: usize = 4;
const SMALL_KEY_COUNT: usize = 16;
/// Otherwise: the largest number of records to read of one key, and of all keys.
const MAX_RECORD_LIMIT: usize = 256;
const RECORD_BUDGET: usize = 4 * MAX_BATCH_SIZE;

/// What determines the transfer id of a payment without UETR and `TxId`, besides its index.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct IdSequence {
    pub payment_type: PaymentType,
    pub message_id: String,
    pub end_to_end_id: String,
}

impl IdSequence {
    /// Iterates over the transfer ids, from index 0.
    pub fn list_ids(&self) -> impl Iterator<Item = TransferId> {
        let Self { payment_type, message_id, end_to_end_id } = self;
        (0..MAX_BATCH_SIZE)
            .map(|it| derive_fallback_id(*payment_type, message_id, end_to_end_id, it))
    }

    /// Returns the key of the records that can have one of the ids.
    pub fn compute_key(&self, is_received: bool) -> PaymentKey {
        PaymentAttribute::from_end_to_end_id(self.payment_type, &self.end_to_end_id, is_received)
            .compute_key()
    }
}

/// Returns the number of records to read for each of `keys`, which has one item for each payment.
pub(crate) fn compute_record_limits(
    keys: impl Iterator<Item = PaymentKey>,
) -> BTreeMap<PaymentKey, usize> {
    let mut limits = BTreeMap::new();
    keys.for_each(|key| *limits.entry(key).or_insert(0) += 1);
    let extra_count = match limits.len() {
        ..=SMALL_KEY_COUNT => MIN_RECORD_LIMIT,
        key_count => (RECORD_BUDGET / key_count).min(MAX_RECORD_LIMIT),
    };
    limits.values_mut().for_each(|limit| *limit += extra_count);
    limits
}

/// The result of a lookup with the limits of [`compute_record_limits`].
pub(crate) struct Search<'a> {
    records: &'a PaymentRecords,
    limits: BTreeMap<PaymentKey, usize>,
    is_received: bool,
    scan_budget: usize,
    comparison_budget: usize,
}

/// The ids of a sequence to look up. They include that of each needed record below index `depth`.
pub(crate) struct SearchResult {
    pub ids: Vec<TransferId>,
    pub depth: usize,
}

impl<'a> Search<'a> {
    /// All scans together return at most `scan_budget` ids.
    pub fn new(
        records: &'a PaymentRecords,
        limits: BTreeMap<PaymentKey, usize>,
        is_received: bool,
        scan_budget: usize,
    ) -> Self {
        Self { records, limits, is_received, scan_budget, comparison_budget: COMPARISON_BUDGET }
    }

    /// Searches each sequence for the records that its predicate selects, within the budgets that
    /// earlier calls have left.
    pub fn search_sequences(
        &mut self,
        sequences: &[(IdSequence, impl Fn(&Transfer) -> bool)],
    ) -> Vec<SearchResult> {
        let record_ids = Vec::from_iter(
            sequences.iter().map(|(sequence, is_needed)| self.list_record_ids(sequence, is_needed)),
        );
        let scan_count = record_ids.iter().filter(|ids| ids.is_none()).count();
        let comparison_count = record_ids.iter().flatten().filter(|ids| !ids.is_empty()).count();
        let scan_depth = allocate_depth(&mut self.scan_budget, scan_count);
        let comparison_depth = allocate_depth(&mut self.comparison_budget, comparison_count);
        let search_sequence = |((sequence, _), ids): (&(IdSequence, _), Option<Vec<_>>)| match ids {
            None => {
                let ids = sequence.list_ids().take(scan_depth).collect();
                SearchResult { ids, depth: scan_depth }
            }
            Some(ids) if ids.is_empty() => SearchResult { ids, depth: MAX_BATCH_SIZE },
            Some(ids) => {
                let derived = sequence.list_ids().take(comparison_depth);
                let found = derived.filter(|id| ids.binary_search(id).is_ok()).take(ids.len());
                SearchResult { ids: found.collect(), depth: comparison_depth }
            }
        };
        sequences.iter().zip(record_ids).map(search_sequence).collect()
    }

    /// Returns the sorted ids of the needed records, or `None` if the key has more than were read.
    fn list_record_ids(
        &self,
        sequence: &IdSequence,
        is_needed: impl Fn(&Transfer) -> bool,
    ) -> Option<Vec<TransferId>> {
        let key = sequence.compute_key(self.is_received);
        let records = self.records.get_by_key(key);
        let transfers = records.iter().map(|record| &record.transfer);
        let mut ids = Vec::from_iter(transfers.filter(|it| is_needed(it)).map(|it| it.id));
        ids.sort_unstable();
        (records.len() < self.limits[&key]).then_some(ids)
    }
}

/// Returns the number of ids for each of `sequence_count` sequences, and deducts them from `budget`.
fn allocate_depth(budget: &mut usize, sequence_count: usize) -> usize {
    let depth = (*budget / sequence_count.max(1)).min(MAX_BATCH_SIZE);
    *budget -= depth * sequence_count;
    depth
}
