//! Finds the payments without UETR and `TxId` that were recorded before protocol version 3.
//!
//! Only the transfer id of such a record depends on its `MsgId`, together with an index below
//! [`MAX_BATCH_SIZE`]. The records with one `EndToEndId` share a key. If it has few, their ids are
//! compared with the id of every index. Otherwise all of those ids are looked up, which is a *scan*.

use std::collections::BTreeMap;

use zledger_types::{
    MAX_BATCH_SIZE, PaymentAttribute, PaymentKey, PaymentRecords, PaymentType, Transfer, TransferId,
};

use crate::identification::derive_fallback_id;

/// The largest number of scans for one message.
pub(crate) const MAX_SCAN_COUNT: usize = 16;
/// The largest number of sequences of one message whose ids are compared with those of records.
const MAX_COMPARISON_COUNT: usize = 1024;
/// The number of records to read of each key, if every key of the message can have a scan.
const MIN_RECORD_LIMIT: usize = 4;
/// Otherwise: the largest number of records to read of one key, and of all keys.
const MAX_RECORD_LIMIT: usize = 256;
const RECORD_BUDGET: usize = 16 * MAX_BATCH_SIZE;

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
        ..=MAX_SCAN_COUNT => MIN_RECORD_LIMIT,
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
    remaining_scan_count: usize,
    remaining_comparison_count: usize,
}

impl<'a> Search<'a> {
    pub fn new(
        records: &'a PaymentRecords,
        limits: BTreeMap<PaymentKey, usize>,
        is_received: bool,
        max_scan_count: usize,
    ) -> Self {
        Self {
            records,
            limits,
            is_received,
            remaining_scan_count: max_scan_count,
            remaining_comparison_count: MAX_COMPARISON_COUNT,
        }
    }

    /// Returns ids of `sequence`, among which is that of every record for which `is_needed` holds,
    /// or `None` if that exceeds the message's number of scans or comparisons.
    pub fn list_ids(
        &mut self,
        sequence: &IdSequence,
        is_needed: impl Fn(&Transfer) -> bool,
    ) -> Option<Vec<TransferId>> {
        let key = sequence.compute_key(self.is_received);
        let records = self.records.get_by_key(key);
        if records.len() >= self.limits[&key] {
            self.remaining_scan_count = self.remaining_scan_count.checked_sub(1)?;
            return Some(sequence.list_ids().collect());
        }
        let transfers = records.iter().map(|record| &record.transfer);
        let mut ids = Vec::from_iter(transfers.filter(|it| is_needed(it)).map(|it| it.id));
        self.remaining_comparison_count =
            self.remaining_comparison_count.checked_sub(usize::from(!ids.is_empty()))?;
        ids.sort_unstable();
        let found = sequence.list_ids().filter(|id| ids.binary_search(id).is_ok());
        Some(found.take(ids.len()).collect())
    }
}
