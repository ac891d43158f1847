//! Finds the payments without UETR and `TxId` that were recorded before protocol version 3.
//!
//! Only the transfer id of such a record depends on its `MsgId`, together with an index below
//! [`MAX_BATCH_SIZE`], so the id of every index is derived. The records with one `EndToEndId` share a
//! key. If the history lists their ids, those are compared with the derived ones. Otherwise all
//! derived ids are looked up, which is a *scan*.
//!
//! A message can need 67 million ids, so the work is split into steps of a few milliseconds.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use zledger_types::{
    Amount, MAX_BATCH_SIZE, PaymentAttribute, PaymentKey, PaymentLookup, PaymentRecords,
    PaymentType, TransferId,
};

use crate::identification::list_fallback_ids;

const STEP_SEQUENCE_COUNT: usize = 8;

/// What determines the transfer id of a payment without UETR and `TxId`, besides its index.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct IdSequence {
    pub payment_type: PaymentType,
    pub message_id: String,
    pub end_to_end_id: String,
}

impl IdSequence {
    /// Iterates over the transfer ids, from index 0.
    pub fn list_ids(&self) -> impl Iterator<Item = TransferId> + use<> {
        list_fallback_ids(self.payment_type, &self.message_id, &self.end_to_end_id)
    }

    /// Returns the key of the records that can have one of the ids.
    pub fn compute_key(&self, is_received: bool) -> PaymentKey {
        PaymentAttribute::from_end_to_end_id(self.payment_type, &self.end_to_end_id, is_received)
            .compute_key()
    }
}

/// The records of one sequence that a search must find.
pub(crate) struct SearchTarget {
    pub sequence: IdSequence,
    /// The ids that are looked up anyway.
    pub known_ids: Arc<[TransferId]>,
    /// If present, records with other amounts need not be found.
    pub amounts: Option<HashSet<Amount>>,
}

/// The search for the records of one message.
pub struct Search {
    pub(crate) targets: Vec<SearchTarget>,
    pub(crate) is_received: bool,
}

/// A part of a [`Search`] that is independent of the others.
pub struct SearchStep(Vec<(IdSequence, Method)>);

enum Method {
    /// Compares every id with these, which are sorted.
    Comparison(Vec<TransferId>),
    /// Looks up the ids below this index.
    Scan(usize),
}

/// The ids that a [`Search`] or one of its steps has found for each sequence.
#[derive(Default)]
pub struct SearchResults(pub(crate) HashMap<IdSequence, SearchResult>);

pub(crate) struct SearchResult {
    pub ids: Vec<TransferId>,
    /// The number of ids that were looked up, if the sequence was scanned.
    pub scan_depth: Option<usize>,
}

impl Search {
    /// Returns whether no transfer id depends on a `MsgId`.
    pub fn is_empty(&self) -> bool {
        self.targets.is_empty()
    }

    /// Returns the lookup whose result [`Self::create_steps`] needs.
    pub fn create_lookup(&self) -> PaymentLookup {
        let keys = self.targets.iter().map(|it| it.sequence.compute_key(self.is_received));
        PaymentLookup { listed_keys: keys.collect(), ..PaymentLookup::default() }
    }

    /// The scans share `scan_budget` ids equally, and are incomplete if that is too few.
    pub fn create_steps(self, records: &PaymentRecords, scan_budget: usize) -> Vec<SearchStep> {
        let (mut items, mut scanned) = (Vec::new(), Vec::new());
        for SearchTarget { sequence, known_ids, amounts } in self.targets {
            match records.listings.get(&sequence.compute_key(self.is_received)) {
                None => {}
                Some(None) => scanned.push(sequence),
                Some(Some(listing)) => {
                    let known_ids = HashSet::<_>::from_iter(known_ids.iter());
                    let needed = listing.iter().filter(|(id, amount)| {
                        amounts.as_ref().is_none_or(|it| it.contains(amount))
                            && !known_ids.contains(id)
                    });
                    let mut ids = Vec::from_iter(needed.map(|&(id, _)| id));
                    ids.sort_unstable();
                    items.extend((!ids.is_empty()).then_some((sequence, Method::Comparison(ids))));
                }
            }
        }
        let depth = (scan_budget / scanned.len().max(1)).min(MAX_BATCH_SIZE);
        items.extend(scanned.into_iter().map(|sequence| (sequence, Method::Scan(depth))));
        let step_count = items.len().div_ceil(STEP_SEQUENCE_COUNT);
        let mut items = items.into_iter();
        let create_step = |_| SearchStep(items.by_ref().take(STEP_SEQUENCE_COUNT).collect());
        (0..step_count).map(create_step).collect()
    }
}

impl SearchStep {
    /// Returns the ids that may have a record, and their lookup for [`SearchResults::retain_recorded`].
    pub fn derive_ids(self) -> (SearchResults, PaymentLookup) {
        let derive_ids = |(sequence, method): (IdSequence, Method)| {
            let derived = sequence.list_ids();
            let (ids, scan_depth) = match method {
                Method::Comparison(ids) => (select_ids(derived, &ids), None),
                Method::Scan(depth) => (derived.take(depth).collect(), Some(depth)),
            };
            (sequence, SearchResult { ids, scan_depth })
        };
        let results = SearchResults(self.0.into_iter().map(derive_ids).collect());
        let ids = results.0.values().flat_map(|result| &result.ids).copied().collect();
        (results, PaymentLookup { ids, ..PaymentLookup::default() })
    }
}

impl SearchResults {
    /// Returns whether no sequence needed a step.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Removes the ids that `records` lack.
    pub fn retain_recorded(&mut self, records: &PaymentRecords) {
        for SearchResult { ids, .. } in self.0.values_mut() {
            ids.retain(|&id| !records.get_by_id(id).is_empty());
            ids.shrink_to_fit();
        }
    }
}

impl Extend<Self> for SearchResults {
    fn extend<T: IntoIterator<Item = Self>>(&mut self, results: T) {
        self.0.extend(results.into_iter().flat_map(|it| it.0));
    }
}

/// Returns those of `ids` that `sorted_ids` has. A bit set of 16-bit prefixes excludes most.
fn select_ids(ids: impl Iterator<Item = TransferId>, sorted_ids: &[TransferId]) -> Vec<TransferId> {
    let locate_bit = |id: &TransferId| {
        let prefix = usize::from(u16::from_le_bytes([id.0[0], id.0[1]]));
        (prefix / 64, 1_u64 << (prefix % 64))
    };
    let mut words = [0; 1024];
    sorted_ids.iter().map(locate_bit).for_each(|(index, mask)| words[index] |= mask);
    let is_selected = |id: &TransferId| {
        let (index, mask) = locate_bit(id);
        words[index] & mask != 0 && sorted_ids.binary_search(id).is_ok()
    };
    ids.filter(is_selected).take(sorted_ids.len()).collect()
}
