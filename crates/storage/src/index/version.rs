//! An immutable set of tables and runs.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use super::compact_table::CompactTable;
use super::filter_cache::{FilterCacheBuilder, FilteredRun};
use super::filter_page::Probe;
use super::memtable::Memtable;
use super::run::{Run, RunInfo};
use super::summary::Summary;
use super::{IndexOptions, Lookup, PAGE_SIZE, Shared};
use crate::run_without_waiting;

/// The most page reads of one batch that are in flight at once.
const MAX_PREFETCH_COUNT: usize = 128;

#[derive(Clone)]
pub(super) struct Version {
    /// Oldest first: those of the pending flushes, and then the active memtable.
    pub tables: Vec<Table>,
    pub runs: Arc<RunSet>,
}

/// Pairs that are only in memory.
#[derive(Clone)]
pub(super) enum Table {
    Memtable(Arc<Memtable>),
    Compact(Arc<CompactTable>),
}

/// All runs. Those that every shard of the summary covers take neither memory nor a file handle.
pub(super) struct RunSet {
    /// The other runs, smallest first.
    pub filtered: Vec<FilteredRun>,
    pub summary: Arc<Summary>,
    /// The size of the filters that lookups probe, whether they are cached or not.
    pub needed_filter_bytes: u64,
}

impl Version {
    /// Looks up the keys whose pages are cached first, while the device reads the others' pages.
    pub fn lookup_keys(
        &self,
        shared: &Shared,
        keys: &[u64],
        limit: usize,
        on_match: &mut impl FnMut(usize, u64),
    ) -> io::Result<()> {
        let mut postponed = Vec::new();
        let mut look_up = |key_index: usize| {
            let mut lookup = Lookup { values: Vec::new(), limit, read_count: 0 };
            self.lookup_key(shared, keys[key_index], &mut lookup)?;
            if lookup.read_count > 0 {
                shared.read_count.fetch_add(lookup.read_count, Ordering::Relaxed);
            }
            lookup.values.into_iter().for_each(|value| on_match(key_index, value));
            io::Result::Ok(())
        };
        if keys.len() == 1 {
            return look_up(0);
        }
        for (key_index, &key) in keys.iter().enumerate() {
            match run_without_waiting(|| look_up(key_index)) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                    self.runs.summary.prefetch_key(key);
                    postponed.push(key_index);
                }
                result => result?,
            }
            if postponed.len() == MAX_PREFETCH_COUNT {
                postponed.drain(..).try_for_each(&mut look_up)?;
            }
        }
        postponed.into_iter().try_for_each(look_up)
    }

    fn lookup_key(&self, shared: &Shared, key: u64, lookup: &mut Lookup) -> io::Result<()> {
        let (RunSet { filtered, summary, .. }, probe) = (&*self.runs, Probe::new(key));
        for table in &self.tables {
            let on_value = |value| lookup.add_value(value);
            match table {
                Table::Memtable(memtable) => memtable.lookup_key(key, on_value),
                Table::Compact(table) => table.lookup_key(key, &probe, on_value),
            }
        }
        summary.lookup_key(shared, key, lookup)?;
        let covered_count = summary.shards[summary.find_shard_index(key)].get_run_count();
        (filtered.iter().filter(|run| run.number.is_none_or(|number| number >= covered_count)))
            .try_for_each(|run| run.lookup_key(key, &probe, lookup))
    }
}

impl RunSet {
    /// Keeps those of `runs` that `summary` does not cover, and loads their filters unless
    /// `previous` has them.
    pub fn load(
        mut runs: Vec<Arc<Run>>,
        summary: Arc<Summary>,
        previous: &[FilteredRun],
        options: &IndexOptions,
    ) -> io::Result<Self> {
        let numbers: BTreeMap<_, _> =
            summary.runs.iter().map(|run| run.descriptor.id).zip(0..).collect();
        let (_, covered_count) = summary.find_oldest_shard();
        runs.retain(|run| {
            numbers.get(&run.descriptor.id).is_none_or(|&number| number >= covered_count)
        });
        runs.sort_by_key(|run| (run.pair_count, run.descriptor.id));
        let max_page_count = options.get_max_filter_bytes() / PAGE_SIZE as u64;
        let mut cache = FilterCacheBuilder::new(&summary, previous, max_page_count);
        let filtered = runs.into_iter().map(|run| {
            let number = numbers.get(&run.descriptor.id).copied();
            cache.add_run(run, number)
        });
        let filtered = filtered.collect::<io::Result<_>>()?;
        let needed_filter_bytes = cache.needed_page_count * PAGE_SIZE as u64;
        Ok(Self { filtered, summary, needed_filter_bytes })
    }

    pub fn list_open_runs(&self) -> Vec<Arc<Run>> {
        self.filtered.iter().map(|filtered| filtered.run.clone()).collect()
    }

    fn list_unnumbered_runs(&self) -> impl Iterator<Item = &Arc<Run>> {
        self.filtered.iter().filter(|run| run.number.is_none()).map(|filtered| &filtered.run)
    }

    pub fn list_runs(&self) -> impl Iterator<Item = RunInfo> {
        let unnumbered = self.list_unnumbered_runs().map(|run| run.get_info());
        self.summary.runs.iter().copied().chain(unnumbered)
    }

    /// Returns the runs that have their final size, but no number in the summary yet.
    pub fn list_new_final_runs(&self, options: &IndexOptions) -> impl Iterator<Item = RunInfo> {
        let runs = self.list_unnumbered_runs().map(|run| run.get_info());
        runs.filter(|run| options.is_final_size(run.pair_count))
    }

    /// Groups the runs that may still be merged by their tiers.
    pub fn list_tiers(&self, options: &IndexOptions) -> BTreeMap<u32, Vec<&Arc<Run>>> {
        let mut tiers = BTreeMap::<_, Vec<_>>::new();
        for run in self.list_unnumbered_runs().filter(|run| !options.is_final_size(run.pair_count))
        {
            tiers.entry(options.get_tier(run.pair_count)).or_default().push(run);
        }
        tiers
    }

    /// Returns the shard to rewrite next, if the filters exceed `max_bytes` and that would help.
    pub fn find_outdated_shard(&self, max_bytes: u64, options: &IndexOptions) -> Option<usize> {
        if self.needed_filter_bytes <= max_bytes {
            return None;
        }
        let (shard_index, covered_count) = self.summary.find_oldest_shard();
        let final_count = self.summary.runs.len() + self.list_new_final_runs(options).count();
        ((covered_count as usize) < final_count).then_some(shard_index)
    }
}
