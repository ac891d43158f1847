//! The map from an account id's hash to its row: linear probing over 64-bit slots.
//!
//! A library hash table would serve single lookups as well. This one exists because it can touch
//! the slots of many ids before any is needed, so that their cache misses overlap.

use std::convert::Infallible;
use std::hash::BuildHasher;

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
/// The rows whose hashes are in memory at once meanwhile, at 16 bytes each.
const BUILD_ROUND_SIZE: usize = 1 << 21;
/// A shard with this many entries, as in a table of 33 million, grows by a fifth instead of a half.
/// That saves a fifth of its memory, and takes twice as many rehashes.
const LARGE_SHARD_ENTRY_COUNT: usize = 1 << 15;

/// The position of an account in opening order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct RowIndex(pub u32);

/// The low bits select the shard. The high half, the fingerprint, selects the slot.
#[derive(Clone, Copy)]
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

    /// Starts to load, and returns, the slots from the home of `hash` on, or else the last ones.
    #[inline]
    fn prefetch_window(&self, hash: IdHash) -> &[u64; WINDOW_SIZE] {
        let start = self.get_home(hash.fingerprint()).min(self.slots.len() - WINDOW_SIZE);
        let window = self.slots[start..].first_chunk().expect("a shard has MIN_SHARD_SLOTS slots");
        prefetch_word(&window[0]);
        prefetch_word(&window[WINDOW_SIZE - 1]);
        window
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
            let is_large = self.used_count >= LARGE_SHARD_ENTRY_COUNT;
            let entry_count = if is_large { self.used_count } else { self.used_count * 5 / 4 };
            let old = std::mem::replace(self, Self::new(entry_count));
            old.slots.iter().filter(|&&slot| slot != EMPTY).for_each(|&slot| self.insert(slot));
        }
        self.slots[self.probe((slot >> 32) as u32, |_| false)] = slot;
        self.used_count += 1;
    }
}

#[derive(Clone)]
pub(crate) struct AccountIndex {
    shards: Vec<Shard>,
    /// Randomly seeded, because banks choose the ids. No output depends on it.
    hasher: foldhash::quality::RandomState,
}

impl AccountIndex {
    /// Returns the index of `row_count` rows, whose distinct ids `get_id` returns. In each round, every
    /// thread hashes a range of the rows, and then inserts all those of its own shards.
    pub fn build(row_count: usize, get_id: impl Fn(usize) -> AccountId + Sync) -> Self {
        let empty = Self { shards: Vec::new(), hasher: Default::default() };
        let thread_count = choose_thread_count(row_count as u64);
        let group_size = SHARD_COUNT.div_ceil(thread_count);
        let create_shard = |_| Ok::<_, Infallible>(Shard::new(row_count / SHARD_COUNT));
        let Ok(mut shards) = map_in_parallel(0..SHARD_COUNT, thread_count, create_shard);
        for round_start in (0..row_count).step_by(BUILD_ROUND_SIZE) {
            let round_end = row_count.min(round_start + BUILD_ROUND_SIZE);
            let range_size = (round_end - round_start).div_ceil(thread_count);
            let starts = (round_start..round_end).step_by(range_size);
            let Ok(ranges) = map_in_parallel(starts, thread_count, |start| {
                let create_group = |_| Vec::with_capacity(range_size / thread_count * 9 / 8);
                let mut groups = Vec::from_iter((0..thread_count).map(create_group));
                for position in start..round_end.min(start + range_size) {
                    let hash = empty.hash_id(get_id(position));
                    groups[hash.shard_index() / group_size].push((hash, RowIndex(position as u32)));
                }
                Ok::<_, Infallible>(groups)
            });
            let groups = shards.chunks_mut(group_size).enumerate();
            let Ok(_) = map_in_parallel(groups, thread_count, |(group_index, shards)| {
                for groups in &ranges {
                    insert_entries(shards, group_index * group_size, &groups[group_index]);
                }
                Ok::<_, Infallible>(())
            });
        }
        Self { shards, ..empty }
    }

    #[inline]
    pub fn hash_id(&self, id: AccountId) -> IdHash {
        IdHash(self.hasher.hash_one(id.to_bits()))
    }

    /// Returns a row with the fingerprint of each of `ids`. Their cache misses overlap.
    pub fn find_candidates(&self, ids: impl Iterator<Item = AccountId>) -> Vec<Option<RowIndex>> {
        let probes = Vec::from_iter(ids.map(|id| {
            let hash = self.hash_id(id);
            (hash, self.shards[hash.shard_index()].prefetch_window(hash))
        }));
        let find_candidate = |(hash, window): (IdHash, &[u64; WINDOW_SIZE])| {
            // The length of a probe is unpredictable, whereas a minimum has no branch. It is a row
            // index only for a used slot with the fingerprint.
            let mask = u64::from(hash.fingerprint()) << 32;
            let minimum = window.iter().fold(EMPTY, |minimum, &slot| minimum.min(slot ^ mask));
            match minimum < u64::from(u32::MAX) {
                true => Some(RowIndex(minimum as u32)),
                false => self.find(hash, |_| true),
            }
        };
        probes.into_iter().map(find_candidate).collect()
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

/// Inserts `entries` into `shards`, the first of which has `first_shard_index`.
fn insert_entries(shards: &mut [Shard], first_shard_index: usize, entries: &[(IdHash, RowIndex)]) {
    let get_offset = |hash: IdHash| hash.shard_index() - first_shard_index;
    for batch in entries.chunks(BUILD_BATCH_SIZE) {
        batch.iter().for_each(|&(hash, _)| _ = shards[get_offset(hash)].prefetch_window(hash));
        batch.iter().for_each(|&(hash, row)| shards[get_offset(hash)].insert(hash.to_slot(row)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn get_id(position: usize) -> AccountId {
        AccountId::from_bits(position as u64)
    }

    #[test]
    fn built_index_has_each_row_for_any_number_of_threads_and_rounds() {
        for row_count in [1, 1000, 3 << 16, 7 << 16, BUILD_ROUND_SIZE + 3] {
            let index = AccountIndex::build(row_count, get_id);
            assert_eq!(index.shards.iter().map(|it| it.used_count).sum::<usize>(), row_count);
            for position in 0..row_count {
                let row = RowIndex(position as u32);
                assert_eq!(index.find(index.hash_id(get_id(position)), |it| it == row), Some(row));
            }
        }
    }

    #[test]
    fn equal_hashes_at_the_end_of_a_shard_stay_distinct_through_growth() {
        let (mut index, hash) = (AccountIndex::build(0, get_id), IdHash(u64::MAX));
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
        let mut index = AccountIndex::build(0, get_id);
        let ids = (0..100_000).map(AccountId::from_bits);
        (0..).zip(ids.clone()).for_each(|(row, id)| index.insert(index.hash_id(id), RowIndex(row)));
        let get_fingerprint = |id| index.hash_id(id).fingerprint();
        for (id, row) in ids.clone().zip(index.find_candidates(ids)) {
            let candidate = AccountId::from_bits(row.unwrap().0.into());
            assert_eq!(get_fingerprint(candidate), get_fingerprint(id));
        }
    }
}
