//! An exact on-disk multimap from uniformly distributed keys to values.
//!
//! It is a log-structured merge tree without a log of its own: the caller inserts again whatever
//! is above the durable height. Inserts go to a [memtable](memtable). The [maintainer](maintainer)
//! writes full memtables as sorted immutable [runs](run), merges runs of similar size, and records
//! the current runs in the [manifest](manifest).
//!
//! A missing entry is not an error, so a valid file of another index would give wrong answers.
//! The manifest therefore has a fingerprint of each run, and one of all durable entries, which the
//! caller supplies and must compare with its own data after [`Index::open`].
//!
//! # Invariant
//!
//! Each entry is in exactly one memtable or run of the current [`Version`]. A version is replaced
//! atomically and a lookup uses a single one, so it sees each entry once and takes no lock.

mod data_page;
mod filter_page;
mod maintainer;
mod manifest;
mod memtable;
mod merge;
mod run;
mod run_writer;
mod version;

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use arc_swap::ArcSwap;
use parking_lot::Mutex;

pub use maintainer::IndexMaintainer;
pub use manifest::is_index_file_name;

use crate::error::{FailureLatch, create_input_error};
use crate::{Disk, ScrubCursor};
use maintainer::Jobs;
use manifest::Manifest;
use memtable::Memtable;
use run::Run;
use version::Version;

/// A key and a value.
type Pair = (u64, u64);

const PAGE_SIZE: usize = 4096;
const SCRUB_PAGE_COUNT: u64 = 16;
/// The pairs that one call of [`Index::scan_pairs`] reports, on average.
const SCAN_PAIR_COUNT: u64 = 16 << 10;
const MAX_MEMTABLE_ENTRIES: usize = 1 << 28;
/// [`Index::is_backlogged`] holds from this many pending flushes.
const BACKLOG_FLUSH_COUNT: usize = 3;
/// With this many runs, each of which a lookup probes, a merge is urgent.
const URGENT_RUN_COUNT: usize = 48;
/// [`Index::is_backlogged`] also holds from this multiple of `merge_fanout` runs in one tier. An
/// outage and its replay leave many flushed runs. Merged ones may be too large for the filter
/// cache, and then cost every lookup a read.
const BACKLOG_FLUSHED_RUN_FACTOR: usize = 8;
const BACKLOG_MERGED_RUN_FACTOR: usize = 2;
/// [`Index::is_full`] holds from this many pending flushes.
const FULL_FLUSH_COUNT: usize = 16;

/// Tuning parameters of an [`Index`]. They may change between runs.
#[derive(Clone, Copy, Debug)]
pub struct IndexOptions {
    /// Capacity of a memtable, which takes 32 bytes per entry. Two to five exist at a time.
    pub memtable_entries: usize,
    /// Number of runs of similar size that are merged into one, at least 2.
    pub merge_fanout: usize,
    /// Limit of the cached Bloom filters, which take 1.5 bytes per entry. A lookup in a part of a
    /// run whose filter is not cached reads one page.
    pub filter_cache_bytes: u64,
    /// Entries that one maintenance step writes, at about 13 bytes each.
    pub step_entries: usize,
}

impl Default for IndexOptions {
    fn default() -> Self {
        Self {
            memtable_entries: 1 << 18,
            merge_fanout: 8,
            filter_cache_bytes: 128 << 20,
            step_entries: 1 << 14,
        }
    }
}

impl IndexOptions {
    fn validate(&self) -> io::Result<()> {
        let is_valid = (1..=MAX_MEMTABLE_ENTRIES).contains(&self.memtable_entries)
            && self.merge_fanout >= 2
            && self.step_entries >= 1;
        if !is_valid {
            return Err(create_input_error(format!(
                "{self:?} violates 1 <= memtable_entries <= {MAX_MEMTABLE_ENTRIES}, \
                 merge_fanout >= 2 or step_entries >= 1"
            )));
        }
        Ok(())
    }
}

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
    /// All entries up to this height were inserted.
    inserted_height: u64,
    durable_height: u64,
    durable_fingerprint: u64,
}

/// An immutable memtable, and the durable height after it is written.
#[derive(Clone)]
struct Flush {
    memtable: Option<Arc<Memtable>>,
    height: u64,
}

impl Index {
    /// Opens the index whose file names start with `name`, or an empty one if there is none.
    pub fn open(disk: Arc<dyn Disk>, name: &str, options: IndexOptions) -> io::Result<Self> {
        options.validate()?;
        let manifest = Manifest::recover(&*disk, name)?;
        let runs = manifest.runs.iter().map(|&run| Run::open(&*disk, name, run).map(Arc::new));
        let runs = runs.collect::<io::Result<Vec<_>>>()?;
        let runs = Version::default().allocate_filter_cache(runs, options.filter_cache_bytes);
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
            version: ArcSwap::from_pointee(Version { memtables: Vec::new(), runs }),
            ingest: Mutex::new(ingest),
            jobs: Mutex::new(Jobs::new(manifest.next_run_id)),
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
        self.shared.version.load().lookup_keys(keys, limit, &mut on_match)
    }

    /// Declares that all entries up to `height` were inserted. The durable height reaches it once
    /// the maintainer has run.
    pub fn request_flush(&self, height: u64) {
        let mut ingest = self.shared.ingest.lock();
        let last_flush = ingest.pending_flushes.back();
        if height > last_flush.map_or(ingest.durable_height, |flush| flush.height) {
            ingest.inserted_height = ingest.inserted_height.max(height);
            ingest.freeze_memtable();
        }
    }

    /// Returns whether a flush is pending, or merges were postponed for too long.
    pub fn has_urgent_work(&self) -> bool {
        !self.shared.ingest.lock().pending_flushes.is_empty()
            || self.shared.version.load().runs.len() >= URGENT_RUN_COUNT
    }

    /// Returns whether memtables or runs are accumulating. Memory and the time of a lookup are
    /// bounded only if the caller then stops pacing the maintainer or slows its inserts.
    pub fn is_backlogged(&self) -> bool {
        let Shared { ingest, version, options, .. } = &*self.shared;
        let flush_count = ingest.lock().pending_flushes.len();
        flush_count >= BACKLOG_FLUSH_COUNT
            || version.load().list_tiers(options).any(|(tier, runs)| {
                let factor =
                    if tier <= 1 { BACKLOG_FLUSHED_RUN_FACTOR } else { BACKLOG_MERGED_RUN_FACTOR };
                runs.len() >= factor * options.merge_fanout
            })
    }

    /// Returns whether the caller must stop inserting until the maintainer has flushed a memtable.
    pub fn is_full(&self) -> bool {
        self.shared.ingest.lock().pending_flushes.len() >= FULL_FLUSH_COUNT
    }

    /// Verifies the next 64 KiB of the runs, and after them the manifest. Returns the number of
    /// bytes read, or `None` at the end.
    pub fn verify_next(&self, cursor: &mut ScrubCursor) -> io::Result<Option<u64>> {
        let Shared { disk, name, version, .. } = &*self.shared;
        let version = version.load_full();
        let runs = version.runs.iter().map(|cached| cached.run.descriptor);
        let Some(run) = runs.filter(|run| run.id >= cursor.file_id).min_by_key(|run| run.id) else {
            if !version.runs.is_empty() {
                Manifest::verify(&**disk, name)?;
            }
            return Ok(None);
        };
        let start = if run.id == cursor.file_id { cursor.block_index.max(1) } else { 1 };
        // After a restart, a stored cursor's id can belong to a shorter run.
        let start = start.min(run.page_count);
        let end = run.page_count.min(start + SCRUB_PAGE_COUNT);
        Run::open(&**disk, name, run)?.verify_pages(start..end)?;
        cursor.advance(run.id, end, run.page_count);
        Ok(Some((end - start) * PAGE_SIZE as u64))
    }

    /// Calls `on_pair` with the durable pairs in a range of keys that starts at `first_key`, and fails
    /// unless a lookup would find each. Merges between two calls change no result. Returns the number
    /// of bytes read, and the first key after the range.
    pub fn scan_pairs(
        &self,
        first_key: u64,
        mut on_pair: impl FnMut(u64, u64),
    ) -> io::Result<(u64, Option<u64>)> {
        let version = self.shared.version.load_full();
        let pair_counts = version.runs.iter().map(|cached| cached.run.pair_count);
        let step_count = pair_counts.sum::<u64>() / SCAN_PAIR_COUNT + 1;
        let last_key = first_key.saturating_add(u64::MAX / step_count);
        let mut page_count = 0;
        for cached in &version.runs {
            page_count += cached.run.scan_pairs(first_key..=last_key, &mut on_pair)?;
        }
        Ok((page_count * PAGE_SIZE as u64, last_key.checked_add(1)))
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
            let spare = ingest.preallocated_memtable.take_if(|spare| spare.has_room(pair_count));
            let capacity = self.shared.options.memtable_entries.max(pair_count);
            let memtable = Arc::new(spare.unwrap_or_else(|| Memtable::new(capacity)));
            let mut version = Version::clone(&self.shared.version.load());
            version.memtables.push(memtable.clone());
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

impl Ingest {
    fn freeze_memtable(&mut self) {
        let flush = Flush { memtable: self.active_memtable.take(), height: self.inserted_height };
        self.pending_flushes.push_back(flush);
    }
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
