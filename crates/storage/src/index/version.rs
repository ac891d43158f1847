//! An immutable set of memtables and runs, with the filter cache.
//!
//! Every lookup probes one random filter page of every run, so a page of a small run is used more
//! often than a page of a large one, and recency predicts nothing. The optimal cache is therefore
//! static: the budget goes to the smallest runs first. That needs no eviction and no lock.

use std::io;
use std::sync::{Arc, OnceLock};

use super::filter_page::{FilterPage, PARTITIONS_PER_PAGE, Probe, get_partition};
use super::memtable::Memtable;
use super::run::Run;
use super::{IndexOptions, PAGE_SIZE};

#[derive(Clone, Default)]
pub(super) struct Version {
    /// Oldest first.
    pub memtables: Vec<Arc<Memtable>>,
    /// Smallest first.
    pub runs: Vec<CachedRun>,
}

#[derive(Clone)]
pub(super) struct CachedRun {
    pub run: Arc<Run>,
    /// A prefix of the run's filter pages, each loaded on its first use.
    filter_pages: Arc<[OnceLock<Arc<FilterPage>>]>,
}

impl Version {
    pub fn lookup_keys(
        &self,
        keys: &[u64],
        limit: usize,
        on_match: &mut impl FnMut(usize, u64),
    ) -> io::Result<()> {
        for (key_index, &key) in keys.iter().enumerate() {
            let mut count = 0;
            let mut on_value = |value| {
                count += 1;
                if count <= limit {
                    on_match(key_index, value);
                }
                count < limit
            };
            for memtable in &self.memtables {
                memtable.lookup_key(key, &mut on_value);
            }
            let probe = Probe::new(key);
            for cached in &self.runs {
                if let Some(first_data_page) = cached.probe_filter(key, &probe)? {
                    cached.run.lookup_key(key, first_data_page, &mut on_value)?;
                }
            }
        }
        Ok(())
    }

    /// Groups the runs by size, smallest first. Tier 1 starts at half a memtable, so that nearly
    /// full memtables share a tier.
    pub fn list_tiers(&self, options: &IndexOptions) -> impl Iterator<Item = (u32, &[CachedRun])> {
        let (unit, fanout) = (options.memtable_entries.div_ceil(2), options.merge_fanout);
        let get_tier = move |cached: &CachedRun| {
            let relative_size = cached.run.pair_count / unit as u64;
            relative_size.checked_ilog(fanout as u64).map_or(0, |tier| tier + 1)
        };
        (self.runs.chunk_by(move |a, b| get_tier(a) == get_tier(b)))
            .map(move |runs| (get_tier(&runs[0]), runs))
    }

    /// Divides `cache_bytes` among `runs`, and keeps the pages that this version has loaded.
    pub fn allocate_filter_cache(
        &self,
        mut runs: Vec<Arc<Run>>,
        cache_bytes: u64,
    ) -> Vec<CachedRun> {
        runs.sort_by_key(|run| (run.pair_count, run.descriptor.id));
        let mut remaining_page_count = cache_bytes / PAGE_SIZE as u64;
        let allocate_pages = |run: Arc<Run>| {
            let page_count = run.get_filter_page_count().min(remaining_page_count);
            remaining_page_count -= page_count;
            let previous =
                self.runs.iter().find(|cached| cached.run.descriptor.id == run.descriptor.id);
            let mut pages = previous.map_or(Vec::new(), |cached| cached.filter_pages.to_vec());
            pages.resize_with(page_count as usize, OnceLock::new);
            CachedRun { run, filter_pages: pages.into() }
        };
        runs.into_iter().map(allocate_pages).collect()
    }
}

impl CachedRun {
    /// Returns the data page at which a search for `key` starts, unless the filter excludes it.
    #[inline]
    fn probe_filter(&self, key: u64, probe: &Probe) -> io::Result<Option<u64>> {
        let partition = get_partition(key, self.run.get_filter_page_count());
        let slot = self.filter_pages.get((partition / PARTITIONS_PER_PAGE) as usize);
        match slot.and_then(OnceLock::get) {
            Some(page) => Ok(probe_page(page, partition, probe)),
            None => self.probe_stored_page(partition, probe),
        }
    }

    #[cold]
    fn probe_stored_page(&self, partition: u64, probe: &Probe) -> io::Result<Option<u64>> {
        let page_index = partition / PARTITIONS_PER_PAGE;
        let page = self.run.read_filter_page(page_index)?;
        let first_data_page = probe_page(&page, partition, probe);
        if let Some(slot) = self.filter_pages.get(page_index as usize) {
            slot.get_or_init(|| Arc::new(page));
        }
        Ok(first_data_page)
    }
}

fn probe_page(page: &FilterPage, partition: u64, probe: &Probe) -> Option<u64> {
    page.may_contain(probe).then(|| page.get_first_data_page(partition))
}
