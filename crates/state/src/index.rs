//! The map from an account id's hash to its row: linear probing over 64-bit slots.
//!
//! A library hash table would serve single lookups as well. This one exists because it can touch
//! the slots of many ids before any is needed, so that their cache misses overlap.

use std::convert::Infallible;
use std::hash::BuildHasher;
use std::ops::Range;

use zledger_types::AccountId;

use crate::parallel::{choose_thread_count, map_in_parallel};

/// The index grows one shard at a time, so that a rehash stalls execution only briefly.
const SHARD_COUNT: usize = 1024;
const MIN_SHARD_SLOTS: usize = 8;
/// The number of slots that a batch lookup compares at once.
const WINDOW_SIZE: usize = MIN_SHARD_SLOTS;
const EMPTY: u64 = u64::MAX;
/// The number of inserts whose cache misses overlap while an index is built.
const BUILD_BATCH_SIZE: usize = 256;

/// The position of an account in opening order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct RowIndex(pub u32);

/// The low bits select the shard. The high half, the fingerprint, selects the slot.
#[derive(Clone, Copy, Default)]
pub(crate) struct IdHash(u64);

impl IdHash {
    fn fingerprint(self) -> u32 {
        (self.0 >> 32) as u32
    }

    fn shard_index(self) -> usize {
        self.0 as usize % SHARD_COUNT
    }

    fn to_slot(self, row: RowIndex) -> u64 {
        assert!(row.0 < u32::MAX, "a region has fewer than 2^32 - 1 accounts");
        u64::from(self.fingerprint()) << 32 | u64::from(row.0)
    }
}

/// A used slot holds a fingerprint above a row index. At most 80% are used.
#[derive(Clone)]
struct Shard {
    slots: Box<[u64]>,
    used_count: usize,
}

impl Shard {
    /// Returns a shard that `entry_count` entries fill to about two thirds.
    fn new(entry_count: usize) -> Self {
        Self { slots: vec![EMPTY; entry_count * 3 / 2 + MIN_SHARD_SLOTS].into(), used_count: 0 }
    }

    fn get_home(&self, fingerprint: u32) -> usize {
        ((u64::from(fingerprint) * self.slots.len() as u64) >> 32) as usize
    }

    /// Returns the slots from the home of `hash` on, or else the last ones.
    #[inline]
    fn get_window(&self, hash: IdHash) -> &[u64; WINDOW_SIZE] {
        let start = self.get_home(hash.fingerprint()).min(self.slots.len() - WINDOW_SIZE);
        self.slots[start..].first_chunk().expect("a shard has MIN_SHARD_SLOTS slots")
    }

    #[inline]
    fn prefetch_window(&self, hash: IdHash) {
        let window = self.get_window(hash);
        prefetch_word(&window[0]);
        prefetch_word(&window[WINDOW_SIZE - 1]);
    }

    /// Returns the position of the first slot from the home on that is empty or `is_match`.
    #[inline]
    fn probe(&self, fingerprint: u32, mut is_match: impl FnMut(u64) -> bool) -> usize {
        let mut position = self.get_home(fingerprint);
        while self.slots[position] != EMPTY && !is_match(self.slots[position]) {
            position = if position + 1 == self.slots.len() { 0 } else { position + 1 };
        }
        position
    }

    fn insert(&mut self, slot: u64) {
        if self.used_count * 5 >= self.slots.len() * 4 {
            let old = std::mem::replace(self, Self::new(self.used_count * 5 / 4));
            old.slots.iter().filter(|&&slot| slot != EMPTY).for_each(|&slot| self.insert(slot));
        }
        self.slots[self.probe((slot >> 32) as u32, |_| false)] = slot;
        self.used_count += 1;
    }
}

pub(crate) struct AccountIndex {
    shards: Vec<Shard>,
    /// Randomly seeded, because banks choose the ids. No output depends on it.
    hasher: foldhash::quality::RandomState,
}

impl AccountIndex {
    /// Returns the index of the `row_count` distinct `ids`, which are in opening order. Each thread
    /// reads all of them, and fills its own shards.
    pub fn build(row_count: usize, ids: impl Iterator<Item = AccountId> + Clone + Sync) -> Self {
        let empty = Self { shards: Vec::new(), hasher: Default::default() };
        let thread_count = choose_thread_count(row_count as u64);
        let get_bound = |part| part * SHARD_COUNT / thread_count;
        let Ok(parts) = map_in_parallel(0..thread_count, thread_count, |part| {
            let hashes = ids.clone().map(|id| empty.hash_id(id));
            Ok::<_, Infallible>(build_shards(
                get_bound(part)..get_bound(part + 1),
                row_count,
                hashes,
            ))
        });
        Self { shards: parts.into_iter().flatten().collect(), ..empty }
    }

    #[inline]
    pub fn hash_id(&self, id: AccountId) -> IdHash {
        IdHash(self.hasher.hash_one(id.to_bits()))
    }

    /// Starts to load what [`Self::find_candidate`] reads.
    #[inline]
    pub fn prefetch_slots(&self, hash: IdHash) {
        self.shards[hash.shard_index()].prefetch_window(hash);
    }

    /// Returns a row with the fingerprint of `hash`.
    #[inline]
    pub fn find_candidate(&self, hash: IdHash) -> Option<RowIndex> {
        // The length of a probe is unpredictable, whereas a minimum has no branch. It is a row index
        // only for a used slot with the fingerprint.
        let mask = u64::from(hash.fingerprint()) << 32;
        let window = self.shards[hash.shard_index()].get_window(hash);
        let minimum = window.iter().fold(EMPTY, |minimum, &slot| minimum.min(slot ^ mask));
        match minimum < u64::from(u32::MAX) {
            true => Some(RowIndex(minimum as u32)),
            false => self.find(hash, |_| true),
        }
    }

    /// Returns the first row with the fingerprint of `hash` that `is_match`.
    #[inline]
    pub fn find(&self, hash: IdHash, is_match: impl Fn(RowIndex) -> bool) -> Option<RowIndex> {
        let (shard, fingerprint) = (&self.shards[hash.shard_index()], hash.fingerprint());
        let position = shard.probe(fingerprint, |slot| {
            (slot >> 32) as u32 == fingerprint && is_match(RowIndex(slot as u32))
        });
        Some(shard.slots[position]).filter(|&slot| slot != EMPTY).map(|slot| RowIndex(slot as u32))
    }

    pub fn insert(&mut self, hash: IdHash, row: RowIndex) {
        self.shards[hash.shard_index()].insert(hash.to_slot(row));
    }
}

/// Starts to load `word` into the CPU cache, without waiting for it.
#[inline]
pub(crate) fn prefetch_word(word: &u64) {
    #[cfg(target_arch = "x86_64")]
    #[allow(unsafe_code, reason = "the standard library has no safe prefetch")]
    // SAFETY: every x86-64 CPU has SSE, and the instruction changes no memory.
    unsafe {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        _mm_prefetch::<_MM_HINT_T0>(std::ptr::from_ref(word).cast());
    }
    #[cfg(not(target_arch = "x86_64"))]
    std::hint::black_box(*word);
}

/// Returns the shards in `range` of an index whose `row_count` rows have `hashes`.
fn build_shards(
    range: Range<usize>,
    row_count: usize,
    hashes: impl Iterator<Item = IdHash>,
) -> Vec<Shard> {
    let mut shards = vec![Shard::new(row_count / SHARD_COUNT); range.len()];
    let mut insert_batch = |batch: &[(IdHash, RowIndex)]| {
        let get_offset = |hash: IdHash| hash.shard_index() - range.start;
        batch.iter().for_each(|&(hash, _)| shards[get_offset(hash)].prefetch_window(hash));
        batch.iter().for_each(|&(hash, row)| shards[get_offset(hash)].insert(hash.to_slot(row)));
    };
    let (mut batch, mut length) = ([(IdHash(0), RowIndex(0)); BUILD_BATCH_SIZE], 0);
    hashes.enumerate().for_each(|(position, hash)| {
        // A branch on the shard would be mispredicted.
        batch[length] = (hash, RowIndex(position as u32));
        length += usize::from(hash.shard_index().wrapping_sub(range.start) < range.len());
        if length == BUILD_BATCH_SIZE {
            insert_batch(&batch);
            length = 0;
        }
    });
    insert_batch(&batch[..length]);
    shards
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn equal_hashes_at_the_end_of_a_shard_stay_distinct_through_growth() {
        let (mut index, hash) = (AccountIndex::build(0, std::iter::empty()), IdHash(u64::MAX));
        for row in (0..200).map(RowIndex) {
            assert_eq!(index.find(hash, |found| found == row), None);
            index.insert(hash, row);
        }
        for row in (0..200).map(RowIndex) {
            assert_eq!(index.find(hash, |found| found == row), Some(row));
        }
    }

    #[test]
    fn every_id_has_a_candidate_with_its_fingerprint() {
        let mut index = AccountIndex::build(0, std::iter::empty());
        let ids = (0..100_000).map(AccountId::from_bits);
        (0..).zip(ids.clone()).for_each(|(row, id)| index.insert(index.hash_id(id), RowIndex(row)));
        let get_fingerprint = |id| index.hash_id(id).fingerprint();
        for id in ids {
            let row = index.find_candidate(index.hash_id(id));
            let candidate = AccountId::from_bits(row.unwrap().0.into());
            assert_eq!(get_fingerprint(candidate), get_fingerprint(id));
        }
    }
}
