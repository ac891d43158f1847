//! The Bloom filters that stay in memory.
//!
//! Every lookup probes one random filter page of every run that the summary does not cover, so a
//! page of a small run is used more often than a page of a large one, and recency predicts nothing.
//! The optimal cache is therefore static: the budget goes to the smallest runs first. It is loaded
//! before a run set is published, so a lookup never fills it and takes no lock.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use super::Lookup;
use super::filter_page::{FilterPage, PARTITIONS_PER_PAGE, Probe, get_partition};
use super::run::Run;
use super::summary::Summary;

/// The unit of caching. With its reference counts, it just fits the allocator's 64 KiB class.
const CHUNK_PAGE_COUNT: u64 = 15;

/// A run that some shard of the summary does not cover.
pub(super) struct FilteredRun {
    pub run: Arc<Run>,
    /// Its number in the summary.
    pub number: Option<u32>,
    chunks: Vec<Option<Arc<[FilterPage]>>>,
}

/// Divides a number of pages among runs.
pub(super) struct FilterCacheBuilder<'a> {
    summary: &'a Summary,
    previous: &'a [FilteredRun],
    max_page_count: u64,
    /// The pages that lookups probe, whether they fit or not.
    pub needed_page_count: u64,
}

impl<'a> FilterCacheBuilder<'a> {
    /// Chunks that `previous` has are not read again.
    pub fn new(summary: &'a Summary, previous: &'a [FilteredRun], max_page_count: u64) -> Self {
        Self { summary, previous, max_page_count, needed_page_count: 0 }
    }

    /// Caches as much as still fits of the filter of `run`, which has `number` in the summary.
    pub fn add_run(&mut self, run: Arc<Run>, number: Option<u32>) -> io::Result<FilteredRun> {
        let previous =
            self.previous.iter().find(|filtered| filtered.run.descriptor.id == run.descriptor.id);
        let (page_count, mut chunks) = (run.get_filter_page_count(), Vec::new());
        for start in (0..page_count).step_by(CHUNK_PAGE_COUNT as usize) {
            let pages = start..page_count.min(start + CHUNK_PAGE_COUNT);
            let is_needed =
                number.is_none_or(|number| !self.is_covered(number, &pages, page_count));
            self.needed_page_count += if is_needed { pages.end - pages.start } else { 0 };
            let chunk = (is_needed && self.needed_page_count <= self.max_page_count).then(|| {
                let loaded = previous.and_then(|filtered| filtered.chunks[chunks.len()].clone());
                loaded.map_or_else(|| run.read_filter_pages(pages), Ok)
            });
            chunks.push(chunk.transpose()?);
        }
        Ok(FilteredRun { run, number, chunks })
    }

    /// Returns whether the summary covers run `number` for all keys of its filter's `pages`.
    fn is_covered(&self, number: u32, pages: &Range<u64>, page_count: u64) -> bool {
        let shard_count = self.summary.shards.len() as u64;
        let start = pages.start * shard_count / page_count;
        let end = (pages.end * shard_count).div_ceil(page_count);
        let shards = &self.summary.shards[start as usize..end as usize];
        shards.iter().all(|shard| number < shard.get_run_count())
    }
}

impl FilteredRun {
    /// Reports the values of `key`, whose probe is `probe`.
    #[inline]
    pub fn lookup_key(&self, key: u64, probe: &Probe, lookup: &mut Lookup) -> io::Result<()> {
        let partition = get_partition(key, self.run.get_filter_page_count());
        let page_index = partition / PARTITIONS_PER_PAGE;
        let Some(chunk) = &self.chunks[(page_index / CHUNK_PAGE_COUNT) as usize] else {
            return self.run.lookup_key(key, lookup);
        };
        match chunk[(page_index % CHUNK_PAGE_COUNT) as usize].find_data_page(partition, probe) {
            Some(first_data_page) => self.run.search_data_pages(key, first_data_page, lookup),
            None => Ok(()),
        }
    }
}
