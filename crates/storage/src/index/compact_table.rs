//! The form in which a frozen memtable waits and is flushed, at 17.6 bytes per pair instead of 32.
//!
//! The pairs are grouped by key range in two passes, and sorted only by the flush. The Bloom filter
//! is that of a run, so the lookup of a new key reads one cache line of each table.

use std::sync::Arc;

use super::filter_page::{FilterPage, KEYS_PER_PAGE, Probe};
use super::memtable::Memtable;
use super::{IndexOptions, Pair, scale_to_range};

/// The mean size of a partition of a full memtable.
const PAIRS_PER_PARTITION: usize = 128;

pub(super) struct CompactTable {
    /// Ordered by partition, and in no order within one.
    pairs: Vec<Pair>,
    /// The index in `pairs` at which each partition starts, and then their length.
    partition_starts: Vec<u32>,
    filter_pages: Vec<FilterPage>,
}

impl CompactTable {
    /// `memtable` is frozen. All tables with the same `options` have the same partitions.
    pub fn new(memtable: &Memtable, options: &IndexOptions) -> Self {
        let partition_count = options.memtable_entries.div_ceil(PAIRS_PER_PARTITION);
        let mut partition_starts = vec![0; partition_count + 1];
        for (key, _) in memtable.list_pairs() {
            partition_starts[scale_to_index(key, partition_count)] += 1;
        }
        // Each item becomes the end of its partition, and the second pass lowers it to the start.
        let mut pair_count = 0;
        for start in &mut partition_starts {
            pair_count += *start;
            *start = pair_count;
        }
        let mut pairs = vec![(0, 0); pair_count as usize];
        for pair in memtable.list_pairs() {
            let start = &mut partition_starts[scale_to_index(pair.0, partition_count)];
            *start -= 1;
            pairs[*start as usize] = pair;
        }
        let page_count = pairs.len() / KEYS_PER_PAGE as usize + 1;
        let mut filter_pages = Vec::from_iter((0..page_count).map(|_| FilterPage::default()));
        for &(key, _) in &pairs {
            filter_pages[scale_to_index(key, page_count)].add_key(&Probe::new(key));
        }
        Self { pairs, partition_starts, filter_pages }
    }

    /// Reports the values of `key`, whose probe is `probe`, while `on_value` returns true.
    pub fn lookup_key(&self, key: u64, probe: &Probe, mut on_value: impl FnMut(u64) -> bool) {
        if self.filter_pages[scale_to_index(key, self.filter_pages.len())].may_contain(probe) {
            let pairs = self.get_partition(scale_to_index(key, self.get_partition_count()));
            pairs.iter().filter(|pair| pair.0 == key).all(|pair| on_value(pair.1));
        }
    }

    /// Returns the number of pairs in `tables`, and those pairs, sorted one partition at a time.
    pub fn merge_tables(tables: Vec<Arc<Self>>) -> (u64, impl Iterator<Item = Pair> + Send) {
        let pair_count = tables.iter().map(|table| table.pairs.len() as u64).sum();
        let partition_count = tables.first().map_or(0, |table| table.get_partition_count());
        let pairs = (0..partition_count).flat_map(move |partition| {
            let slices = Vec::from_iter(tables.iter().map(|table| table.get_partition(partition)));
            let mut pairs = slices.concat();
            pairs.sort_unstable_by_key(|pair| pair.0);
            pairs
        });
        (pair_count, pairs)
    }

    fn get_partition_count(&self) -> usize {
        self.partition_starts.len() - 1
    }

    fn get_partition(&self, partition: usize) -> &[Pair] {
        let [start, end] = [partition, partition + 1].map(|it| self.partition_starts[it] as usize);
        &self.pairs[start..end]
    }
}

fn scale_to_index(key: u64, length: usize) -> usize {
    scale_to_range(key, length as u64) as usize
}
