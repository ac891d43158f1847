//! An exact on-disk multimap from uniformly distributed keys to values.
//!
//! It is a log-structured merge tree without a log of its own: the caller inserts again whatever
//! is above the durable height. Inserts go to a [memtable](memtable). The [maintainer](maintainer)
//! writes full memtables as sorted immutable [runs](run), merges runs of similar size, and records
//! the current runs in the [manifest](manifest).
//!
//! While flushes are postponed, the maintainer turns full memtables into
//! [compact tables](compact_table) instead. It later writes `merge_fanout` of them as one run.
//!
//! A missing entry is not an error, so a valid file of another index would give wrong answers.
//! The manifest therefore has a fingerprint of each run, and one of all durable entries, which the
//! caller supplies and must compare with its own data after [`Index::open`].
//!
//! The Bloom filters of the newest runs stay [in memory](filter_cache). Older runs are neither
//! merged nor kept open, and the [summary](summary) finds their keys with one page read.
//!
//! # Invariant
//!
//! Each entry is in exactly one table or run of the current [`Version`]. A version is replaced
//! atomically and a lookup uses a single one, so it sees each entry once and takes no lock.

mod compact_table;
mod corruption;
mod data_page;
mod filter_cache;
mod filter_page;
mod maintainer;
mod manifest;
mod memtable;
mod merge;
mod options;
mod paged_file;
mod run;
mod run_writer;
mod scrub;
mod summary;
mod version;

use std::collections::{BTreeSet, VecDeque};
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use arc_swap::ArcSwap;
use parking_lot::Mutex;

pub use maintainer::IndexMaintainer;
pub use manifest::is_index_file_name;
pub use options::IndexOptions;

use crate::Disk;
use crate::error::FailureLatch;
use corruption::SummaryCorruption;
use maintainer::Jobs;
use manifest::Manifest;
use memtable::Memtable;
use run::Run;
use summary::Summary;
use version::{RunSet, Table, Version};

/// A key and a value.
type Pair = (u64, u64);

/// The state of one key's lookup.
struct Lookup {
    values: Vec<u64>,
    /// The most values to find.
    limit: usize,
    read_count: u64,
}

impl Lookup {
    fn is_complete(&self) -> bool {
        self.values.len() >= self.limit
    }

    /// Returns whether further values are needed.
    fn add_value(&mut self, value: u64) -> bool {
        if !self.is_complete() {
            self.values.push(value);
        }
        !self.is_complete()
    }
}

const PAGE_SIZE: usize = 4096;
/// A run stores these low bits of a value apart from the others. So a value that packs two numbers at
/// this bit takes only the bits that each needs.
pub const VALUE_LOW_BITS: u32 = 17;
/// [`Index::is_backlogged`] holds from this many [urgent flushes](Ingest::count_urgent_flushes).
const BACKLOG_FLUSH_COUNT: usize = 3;
/// With this many unmerged runs, each of which a lookup probes, a merge is urgent.
const URGENT_RUN_COUNT: usize = 48;
/// [`Index::is_backlogged`] also holds from this multiple of `merge_fanout` runs in one tier. An
/// outage and its drain leave many flushed runs. Each costs every lookup a filter probe.
const BACKLOG_FLUSHED_RUN_FACTOR: usize = 8;
const BACKLOG_MERGED_RUN_FACTOR: usize = 2;
/// [`Index::is_full`] holds from this many urgent flushes.
const FULL_FLUSH_COUNT: usize = 16;
/// The flushes of this many compact tables can wait. By default, they take 246 MiB for 14.7 million
/// pairs.
const MAX_POSTPONED_TABLE_COUNT: usize = 56;

/// A multimap from `u64` keys to `u64` values. Clones share the index.
///
/// Any keys give exact results, but lookups are fast only if the keys are uniformly distributed.
#[derive(Clone)]
pub struct Index {
    shared: Arc<Shared>,
}

struct Shared {
    disk: Arc<dyn Disk>,
    name: String,
    options: IndexOptions,
    /// Replaced only while `ingest` is locked.
    version: ArcSwap<Version>,
    /// Never locked during I/O.
    ingest: Mutex<Ingest>,
    jobs: Mutex<Jobs>,
    corruption: SummaryCorruption,
    is_summary_deferred: AtomicBool,
    /// The pages that completed lookups have read.
    read_count: AtomicU64,
    failure: FailureLatch,
    discarded_height: u64,
    binds_pages: AtomicBool,
}

/// The state of the insert path.
#[derive(Default)]
struct Ingest {
    active_memtable: Option<Arc<Memtable>>,
    /// Allocated by the maintainer, so that an insert takes no page faults.
    preallocated_memtable: Option<Memtable>,
    /// Oldest first. One is removed when it is durable.
    pending_flushes: VecDeque<Flush>,
    are_flushes_postponed: bool,
    /// The flushes up to this height are never postponed.
    requested_height: u64,
    /// All entries up to this height were inserted.
    inserted_height: u64,
    durable_height: u64,
    durable_fingerprint: u64,
}

/// An immutable table, and the durable height after it is written.
#[derive(Clone)]
struct Flush {
    table: Option<Table>,
    height: u64,
}

impl Index {
    /// Opens the index whose file names start with `name`, or an empty one if there is none.
    pub fn open(disk: Arc<dyn Disk>, name: &str, options: IndexOptions) -> io::Result<Self> {
        options.validate()?;
        let manifest = Manifest::recover(&*disk, name, options.key_version)?;
        let corruption = SummaryCorruption::default();
        let summary =
            Summary::recover(&*disk, name, &manifest, options.summary_shard_count, &corruption)?;
        let covered_runs = &summary.runs[..summary.find_oldest_shard().1 as usize];
        let covered_ids: BTreeSet<_> = covered_runs.iter().map(|run| run.descriptor.id).collect();
        let runs = (manifest.runs.iter().filter(|run| !covered_ids.contains(&run.id)))
            .map(|&run| Run::open(&*disk, name, run).map(Arc::new))
            .collect::<io::Result<_>>()?;
        let runs = Arc::new(RunSet::load(runs, Arc::new(summary), &[], &options)?);
        let height = manifest.durable_height;
        let ingest = Ingest {
            preallocated_memtable: Some(Memtable::new(options.memtable_entries)),
            inserted_height: height,
            durable_height: height,
            durable_fingerprint: manifest.fingerprint,
            ..Ingest::default()
        };
        let shared = Shared {
            disk,
            name: name.to_owned(),
            options,
            version: ArcSwap::from_pointee(Version { tables: Vec::new(), runs }),
            ingest: Mutex::new(ingest),
            jobs: Mutex::new(Jobs::new(manifest.next_run_id)),
            corruption,
            is_summary_deferred: AtomicBool::new(false),
            read_count: AtomicU64::new(0),
            failure: FailureLatch::default(),
            discarded_height: manifest.discarded_height,
            binds_pages: false.into(),
        };
        Ok(Self { shared: Arc::new(shared) })
    }

    /// Returns the height up to which all entries survive a crash.
    pub fn get_durable_height(&self) -> u64 {
        self.shared.ingest.lock().durable_height
    }

    /// Returns the fingerprint that the maintainer was given for the durable height, or 0.
    pub fn get_durable_fingerprint(&self) -> u64 {
        self.shared.ingest.lock().durable_fingerprint
    }

    /// Returns the height up to which an index without fingerprints was discarded, or 0.
    pub fn get_discarded_height(&self) -> u64 {
        self.shared.discarded_height
    }

    /// Makes the checksum of each page of later runs cover the run's fingerprint, so that a single
    /// page of another run is detected too. Releases 0.1 and 0.2 cannot read such runs.
    pub fn bind_pages(&self) {
        self.shared.binds_pages.store(true, Ordering::Relaxed);
    }

    /// Inserts all key-value pairs of `height`, unless that height is durable already. Does no I/O.
    ///
    /// # Panics
    ///
    /// Panics if a height that is not durable is at most that of an earlier insert or flush request.
    pub fn insert(&self, height: u64, pairs: &[(u64, u64)]) {
        let mut ingest = self.shared.ingest.lock();
        if height <= ingest.durable_height {
            return;
        }
        let previous_height = ingest.inserted_height;
        assert!(height > previous_height, "index height {height} follows {previous_height}");
        if !pairs.is_empty() {
            self.reserve_memtable(&mut ingest, pairs.len()).insert_pairs(pairs);
        }
        ingest.inserted_height = height;
    }

    /// Returns the values of `key` in no particular order. Allocates only if there is one.
    pub fn lookup(&self, key: u64) -> io::Result<Vec<u64>> {
        let mut values = Vec::new();
        self.lookup_batch(&[key], |_, value| values.push(value))?;
        Ok(values)
    }

    /// Calls `on_match` with the position in `keys` and the value of each match, in no particular
    /// order. Sees every insert that returned before the call.
    pub fn lookup_batch(&self, keys: &[u64], on_match: impl FnMut(usize, u64)) -> io::Result<()> {
        self.lookup_batch_with_limit(keys, usize::MAX, on_match)
    }

    /// Like [`Self::lookup_batch`], but reads and reports only `limit` arbitrary values of a key.
    pub fn lookup_batch_with_limit(
        &self,
        keys: &[u64],
        limit: usize,
        mut on_match: impl FnMut(usize, u64),
    ) -> io::Result<()> {
        self.shared.version.load().lookup_keys(&self.shared, keys, limit, &mut on_match)
    }

    /// Returns the number of pairs in the runs.
    pub fn count_stored_pairs(&self) -> u64 {
        self.shared.version.load().runs.list_runs().map(|run| run.pair_count).sum()
    }

    /// Returns the number of pages that lookups have read from files, whether the page cache or the
    /// device supplied them.
    pub fn get_read_count(&self) -> u64 {
        self.shared.read_count.load(Ordering::Relaxed)
    }

    /// Declares that all entries up to `height` were inserted. The durable height reaches it once
    /// the maintainer has run, even if flushes are postponed.
    pub fn request_flush(&self, height: u64) {
        let mut ingest = self.shared.ingest.lock();
        ingest.requested_height = ingest.requested_height.max(height);
        let last_flush = ingest.pending_flushes.back();
        if height > last_flush.map_or(ingest.durable_height, |flush| flush.height) {
            ingest.inserted_height = ingest.inserted_height.max(height);
            ingest.freeze_memtable();
        }
    }

    /// Sets whether full memtables stay in memory, up to a limit. Their later flushes are not urgent.
    pub fn set_flushes_postponed(&self, are_postponed: bool) {
        self.shared.ingest.lock().are_flushes_postponed = are_postponed;
    }

    /// Returns whether a flush that was postponed is still pending.
    pub fn has_postponed_flushes(&self) -> bool {
        self.shared.ingest.lock().count_compact_tables() > 0
    }

    /// Returns whether a flush is requested, a full memtable waits for the maintainer, or flushes,
    /// merges or the summary were postponed for too long.
    pub fn has_urgent_work(&self) -> bool {
        let Shared { ingest, version, options, .. } = &*self.shared;
        let has_flush = {
            let ingest = ingest.lock();
            ingest.count_urgent_flushes() > 0 || ingest.is_flush_requested()
        };
        has_flush
            || version.load().runs.list_tiers(options).values().flatten().count()
                >= URGENT_RUN_COUNT
            || self.is_summary_behind()
    }

    /// Returns whether memtables or runs are accumulating. Memory and the time of a lookup are
    /// bounded only if the caller then stops pacing the maintainer or slows its inserts.
    pub fn is_backlogged(&self) -> bool {
        let Shared { ingest, version, options, .. } = &*self.shared;
        let flush_count = ingest.lock().count_urgent_flushes();
        flush_count >= BACKLOG_FLUSH_COUNT
            || version.load().runs.list_tiers(options).into_iter().any(|(tier, runs)| {
                let factor =
                    if tier <= 1 { BACKLOG_FLUSHED_RUN_FACTOR } else { BACKLOG_MERGED_RUN_FACTOR };
                runs.len() >= factor * options.merge_fanout
            })
            || self.is_summary_behind()
    }

    /// Returns whether lookups read filters that the summary should have replaced.
    fn is_summary_behind(&self) -> bool {
        self.shared.select_shard(self.shared.options.get_max_filter_bytes()).is_some()
    }

    /// Sets whether the summary is no work for the maintainer. A bulk load without lookups defers
    /// it, so that each shard is written once instead of hundreds of times.
    pub fn set_summary_deferred(&self, is_deferred: bool) {
        self.shared.is_summary_deferred.store(is_deferred, Ordering::Relaxed);
    }

    /// Returns whether the caller must stop inserting until the maintainer has freed a table.
    pub fn is_full(&self) -> bool {
        self.shared.ingest.lock().count_urgent_flushes() >= FULL_FLUSH_COUNT
    }

    /// Returns corruption that was found in the summary since the last call. Lookups stay exact,
    /// and the maintainer repairs it from the runs.
    pub fn take_summary_corruption(&self) -> Option<String> {
        self.shared.corruption.take_finding()
    }

    /// Returns the handle for the index's background work.
    pub fn get_maintainer(&self) -> IndexMaintainer {
        IndexMaintainer::new(self.shared.clone())
    }

    /// Returns a memtable with room for `pair_count` pairs. The pairs of one height are never
    /// split, so that a flush covers whole heights.
    fn reserve_memtable<'a>(&self, ingest: &'a mut Ingest, pair_count: usize) -> &'a Memtable {
        if ingest.active_memtable.as_ref().is_some_and(|active| !active.has_room(pair_count)) {
            ingest.freeze_memtable();
        }
        ingest.active_memtable.get_or_insert_with(|| {
            let preallocated = ingest
                .preallocated_memtable
                .take_if(|preallocated| preallocated.has_room(pair_count));
            let capacity = self.shared.options.memtable_entries.max(pair_count);
            let memtable = Arc::new(preallocated.unwrap_or_else(|| Memtable::new(capacity)));
            let mut version = Version::clone(&self.shared.version.load());
            version.tables.push(Table::Memtable(memtable.clone()));
            self.shared.version.store(Arc::new(version));
            memtable
        })
    }
}

impl std::fmt::Debug for Index {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_tuple("Index").field(&self.shared.name).finish()
    }
}

impl Shared {
    /// Returns the shard of the summary to rewrite next, and whether it is corrupted, if one is or
    /// the filters exceed `max_filter_bytes`.
    fn select_shard(&self, max_filter_bytes: u64) -> Option<(usize, bool)> {
        if self.is_summary_deferred.load(Ordering::Relaxed) {
            return None;
        }
        self.corruption.get_first_shard().map(|shard_index| (shard_index, true)).or_else(|| {
            let runs = &self.version.load().runs;
            Some((runs.find_outdated_shard(max_filter_bytes, &self.options)?, false))
        })
    }
}

impl Ingest {
    fn freeze_memtable(&mut self) {
        let table = self.active_memtable.take().map(Table::Memtable);
        self.pending_flushes.push_back(Flush { table, height: self.inserted_height });
    }

    fn count_compact_tables(&self) -> usize {
        self.pending_flushes.iter().filter(|flush| flush.is_compact()).count()
    }

    /// Counts the pending flushes other than those of compact tables within their limit.
    fn count_urgent_flushes(&self) -> usize {
        self.pending_flushes.len() - self.count_compact_tables().min(MAX_POSTPONED_TABLE_COUNT)
    }

    fn is_flush_requested(&self) -> bool {
        self.durable_height < self.requested_height
    }

    /// Returns the oldest frozen memtable and its index in `pending_flushes`, if its flush is
    /// postponed or follows one that was.
    fn find_memtable_to_compact(&self) -> Option<(usize, Arc<Memtable>)> {
        if !self.are_flushes_postponed && self.count_compact_tables() == 0 {
            return None;
        }
        self.pending_flushes.iter().enumerate().find_map(|(index, flush)| match &flush.table {
            Some(Table::Memtable(memtable)) => Some((index, memtable.clone())),
            _ => None,
        })
    }

    /// Returns the flushes that the next run completes: the oldest one, or up to `max_count` of
    /// compact tables. It is empty if they can wait.
    fn list_due_flushes(&self, max_count: usize) -> Vec<Flush> {
        if self.are_flushes_postponed
            && !self.is_flush_requested()
            && self.count_compact_tables() <= MAX_POSTPONED_TABLE_COUNT
        {
            return Vec::new();
        }
        let flushes = self.pending_flushes.iter();
        let compact_count = flushes.clone().take_while(|flush| flush.is_compact()).count();
        flushes.take(compact_count.clamp(1, max_count)).cloned().collect()
    }
}

impl Flush {
    fn is_compact(&self) -> bool {
        matches!(self.table, Some(Table::Compact(_)))
    }
}

fn compute_fingerprint(parts: &[u64]) -> u64 {
    parts.iter().fold(parts.len() as u64, |hash, part| mix_key(hash ^ part))
}

/// The finalizer of SplitMix64. It makes all bits depend on the whole key.
fn mix_key(key: u64) -> u64 {
    let key = (key ^ (key >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let key = (key ^ (key >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    key ^ (key >> 31)
}

/// Maps `value` to `0..bucket_count`, and preserves the order.
fn scale_to_range(value: u64, bucket_count: u64) -> u64 {
    ((u128::from(value) * u128::from(bucket_count)) >> 64) as u64
}
