//! The tuning parameters of an index, and the sizes that follow from them.

use std::io;

use super::PAGE_SIZE;
use super::filter_page::KEYS_PER_PAGE;
use super::summary::MAX_SHARD_COUNT;
use crate::error::create_input_error;

const MAX_MEMTABLE_ENTRIES: usize = 1 << 28;
/// The filters of at least this many of the smallest final runs fit in the cache.
const MIN_CACHED_FINAL_RUN_COUNT: u64 = 8;

/// With the default memtables, the reserve holds the 45 million credits after an outage of a day.
const RESERVE_BYTES_PER_MEMTABLE_ENTRY: u64 = 256;

/// Tuning parameters of an [`Index`](super::Index). They may change between runs.
#[derive(Clone, Copy, Debug)]
pub struct IndexOptions {
    /// Capacity of a memtable, which takes 32 bytes per entry. Two to five exist at a time,
    /// and up to 56 compact tables of 17.6 bytes per entry while flushes are postponed.
    pub memtable_entries: usize,
    /// Number of runs of similar size that are merged into one, at least 2.
    pub merge_fanout: usize,
    /// Size of the cached Bloom filters, which take 1.5 bytes per entry. Above it, the maintainer
    /// moves runs into the summary. Meanwhile the cache may exceed it by the filters of 170
    /// memtables, which is 64 MiB by default.
    pub filter_cache_bytes: u64,
    /// Entries that one maintenance step writes to a run, at about 11 bytes each.
    pub step_entries: usize,
    /// The number of files into which a new summary is divided: a power of two, at most 1,024.
    pub summary_shard_count: usize,
    /// The summary has one layer, and a lookup reads one page, up to this multiple of the entries
    /// that the filter cache holds. The bytes written per insert grow to about 3 times this
    /// factor. Beyond it, a second layer costs a second read, and cuts the writes to a tenth. A low
    /// value suits a disk with little write endurance. See `journal/id-index.md`.
    pub max_single_layer_factor: u64,
    /// The version of the caller's derivation of keys, from 1. An index of another one opens empty.
    pub key_version: u64,
}

impl Default for IndexOptions {
    fn default() -> Self {
        Self {
            memtable_entries: 1 << 18,
            merge_fanout: 8,
            filter_cache_bytes: 128 << 20,
            step_entries: 1 << 14,
            summary_shard_count: 64,
            max_single_layer_factor: 500,
            key_version: 1,
        }
    }
}

impl IndexOptions {
    pub(super) fn validate(&self) -> io::Result<()> {
        let is_valid = (1..=MAX_MEMTABLE_ENTRIES).contains(&self.memtable_entries)
            && self.merge_fanout >= 2
            && self.step_entries >= 1
            && self.summary_shard_count.is_power_of_two()
            && self.summary_shard_count <= MAX_SHARD_COUNT;
        if !is_valid {
            return Err(create_input_error(format!(
                "{self:?} violates 1 <= memtable_entries <= {MAX_MEMTABLE_ENTRIES}, \
                 merge_fanout >= 2, step_entries >= 1 or summary_shard_count being a power of two \
                 up to {MAX_SHARD_COUNT}"
            )));
        }
        Ok(())
    }

    /// Returns the limit of the cached filters.
    pub(super) fn get_max_filter_bytes(&self) -> u64 {
        let reserve_bytes = self.memtable_entries as u64 * RESERVE_BYTES_PER_MEMTABLE_ENTRY;
        self.filter_cache_bytes.saturating_add(reserve_bytes)
    }

    /// Returns the number of keys whose filters fill `filter_cache_bytes`.
    pub(super) fn get_filtered_key_count(&self) -> u64 {
        self.filter_cache_bytes / PAGE_SIZE as u64 * KEYS_PER_PAGE
    }

    /// Tier 1 starts at half a memtable, so that nearly full memtables share a tier.
    pub(super) fn get_tier(&self, pair_count: u64) -> u32 {
        let relative_size = pair_count / self.memtable_entries.div_ceil(2) as u64;
        relative_size.checked_ilog(self.merge_fanout as u64).map_or(0, |tier| tier + 1)
    }

    /// Returns whether a run of `pair_count` pairs is never merged again.
    pub(super) fn is_final_size(&self, pair_count: u64) -> bool {
        let final_tier = self.get_tier(self.get_filtered_key_count() / MIN_CACHED_FINAL_RUN_COUNT);
        self.get_tier(pair_count) >= final_tier.max(1)
    }
}
