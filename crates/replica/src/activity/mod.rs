//! The index behind feeds and statements.
//!
//! Entries are not stored: readers derive them from the blocks. The index only says which blocks to
//! read, at the granularity of a *segment*, which is a run of blocks with about 1,000 events.
//!
//! - Each segment has a [`Boundary`] with running counts. A binary search over them finds a time, a
//!   bank's sequence number or a hold.
//! - The [tree](tree) finds the segments of an account, and sums its balance changes before one.
//!
//! The [indexer](indexer) reads executed blocks in the background, so execution does no work for
//! it. A reader first advances the index as far as its answer needs, and scans the blocks after the
//! last segment, so no answer is incomplete. `journal/activity-index.md` has the alternatives.
//!
//! # Invariants
//!
//! - Segments are a function of the chain, so all replicas return the same pages.
//! - All files are append-only. A snapshot stores the node counts, a restart truncates to them, and
//!   the indexer repeats the rest.

mod entries;
mod epochs;
mod feed;
mod flows;
mod holds;
mod indexer;
mod length_file;
mod maintainer;
mod node;
mod outbox_cursor;
mod reader;
mod search;
mod section_scan;
mod statement;
mod tail_check;
#[cfg(test)]
mod tests;
mod tree;
mod verifier;

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use zledger_merkle::NodeSource;
use zledger_storage::{Disk, RecordFile, TreeFile};
use zledger_types::encoding::{Format, Tag};
use zledger_types::{AccountId, BankId, Hash, MAX_REGION_COUNT};

use self::flows::FlowIndex;
pub(crate) use self::flows::{FlowReader, FlowVerifier, list_batch_seconds};
use self::indexer::Indexer;
pub(crate) use self::maintainer::ActivityMaintainer;
use self::node::Level;
pub(crate) use self::node::TreeKind;
pub(crate) use self::reader::{ActivityReader, MAX_FOREGROUND_ITEM_COUNT};
use self::search::SearchIndex;
pub(crate) use self::search::{Match, SearchReader};
use self::tree::{FANOUT, Tree};
pub(crate) use self::verifier::ActivityVerifier;

/// Starts the name of every file of the index.
const NAME_PREFIX: &str = "derived-activity";

/// One counter for the channel to each region.
type ChannelCounts = [u64; MAX_REGION_COUNT];

/// An account and a change of its `available`, in two's complement.
type BalanceChange = (AccountId, i64);

/// The counts from the start of the chain to the end of a segment.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Boundary {
    /// The height of the segment's last block.
    pub height: u64,
    /// The time of that block.
    pub time_ms: u64,
    sent_counts: ChannelCounts,
    resolved_counts: ChannelCounts,
    /// The length of each feed that is not empty, ordered by bank.
    entry_counts: Vec<(BankId, u64)>,
}

impl Format for Boundary {
    const TAG: Tag = Tag::SegmentBoundary;
}

impl Boundary {
    /// Returns the length of `bank`'s feed.
    pub fn get_entry_count(&self, bank: BankId) -> u64 {
        self.find_bank(bank).map_or(0, |index| self.entry_counts[index].1)
    }

    fn count_entry(&mut self, bank: BankId) {
        match self.find_bank(bank) {
            Ok(index) => self.entry_counts[index].1 += 1,
            Err(index) => self.entry_counts.insert(index, (bank, 1)),
        }
    }

    fn find_bank(&self, bank: BankId) -> Result<usize, usize> {
        self.entry_counts.binary_search_by_key(&bank, |&(bank, _)| bank)
    }
}

/// An immutable, consistent state of the index.
#[derive(Clone)]
struct Version {
    last_boundary: Boundary,
    tree: Tree,
    /// The changes in each segment after the tree's last leaf: fewer than [`FANOUT`] segments.
    recent_segments: Vec<Arc<[BalanceChange]>>,
}

impl Version {
    fn get_segment_count(&self) -> u64 {
        self.tree.get_leaf_count() * FANOUT + self.recent_segments.len() as u64
    }
}

pub(crate) struct ActivityIndex {
    disk: Arc<dyn Disk>,
    owner: u64,
    boundaries: RecordFile,
    /// Never locked during I/O.
    version: Mutex<Arc<Version>>,
    /// `None` before the first step and after a failed one.
    indexer: Mutex<Option<Indexer>>,
    flows: FlowIndex,
    search: SearchIndex,
    unsynced_byte_count: AtomicU64,
}

impl ActivityIndex {
    /// Opens the index as of `node_counts`, a synced result of [`Self::get_node_counts`] or empty.
    pub fn open(disk: &Arc<dyn Disk>, node_counts: &[u64], owner: u64) -> io::Result<Self> {
        let node_counts = if node_counts.is_empty() { &[0] } else { node_counts };
        let open_level =
            |(level, &node_count)| Level::open(disk, TreeKind::Balances, level, node_count, owner);
        let levels = node_counts.iter().enumerate().map(open_level).collect::<io::Result<_>>()?;
        Level::remove_from(&**disk, TreeKind::Balances, node_counts.len())?;
        let segment_count = node_counts[0] * FANOUT;
        let name = format!("{NAME_PREFIX}-segments");
        let boundaries = RecordFile::open(disk.clone(), &name, segment_count, owner)?;
        let last_boundary = read_boundary_before(&boundaries, segment_count)?;
        let flows = FlowIndex::open(disk, last_boundary.height, owner)?;
        let search = SearchIndex::open(disk, &boundaries, owner)?;
        let version = Version { last_boundary, tree: Tree { levels }, recent_segments: Vec::new() };
        Ok(Self {
            disk: disk.clone(),
            owner,
            boundaries,
            version: Mutex::new(Arc::new(version)),
            indexer: Mutex::default(),
            flows,
            search,
            unsynced_byte_count: 0.into(),
        })
    }

    /// Fails unless the files that no snapshot describes were derived from the chain of `headers`.
    pub fn verify_headers(&self, headers: &TreeFile) -> io::Result<()> {
        let ends =
            [("search", self.search.read_last_header()?), ("flows", self.flows.get_last_header())];
        for (name, (height, hash)) in ends.into_iter().filter(|(_, (height, _))| *height > 0) {
            if height > headers.len() || headers.get_node(0, height - 1)? != hash {
                let message =
                    format!("{NAME_PREFIX}-{name} at height {height} belongs to another history");
                return Err(io::Error::new(io::ErrorKind::InvalidData, message));
            }
        }
        Ok(())
    }

    /// Returns the number of nodes on each level of the tree.
    pub fn get_node_counts(&self) -> Vec<u64> {
        self.get_version().tree.levels.iter().map(|level| level.node_count).collect()
    }

    /// Returns a hash of the end of each file, as of an earlier [`Self::get_node_counts`].
    pub fn hash_tails(&self, node_counts: &[u64]) -> io::Result<Vec<Hash>> {
        let segment_count = node_counts.first().map_or(0, |count| count * FANOUT);
        let mut hashes = vec![self.boundaries.hash_tail(0..segment_count)?];
        for (level, &node_count) in self.get_version().tree.levels.iter().zip(node_counts) {
            hashes.extend(level.hash_tails(node_count)?);
        }
        Ok(hashes)
    }

    /// Returns a height up to which the index has read the blocks.
    pub fn get_indexed_height(&self) -> u64 {
        self.flows.get_height().min(self.search.get_height())
    }

    /// Makes every earlier result of [`Self::get_node_counts`] durable.
    pub fn sync(&self) -> io::Result<()> {
        self.unsynced_byte_count.store(0, Ordering::Relaxed);
        self.boundaries.sync()?;
        self.flows.sync()?;
        self.search.sync()?;
        self.get_version().tree.levels.iter().try_for_each(Level::sync)
    }

    /// Returns the number of items that [`Self::verify_items`] must read to cover every file.
    pub fn get_max_item_count(&self) -> u64 {
        let version = self.get_version();
        let record_count = self.boundaries.len().max(self.flows.tables.len());
        let search_levels = self.search.get_tree().levels;
        let levels = version.tree.levels.iter().chain(&search_levels);
        levels.map(Level::get_page_count).fold(record_count, u64::max)
    }

    /// Verifies the item `index` of each file that has one, and returns the number of bytes read.
    pub fn verify_items(&self, index: u64) -> io::Result<u64> {
        let mut byte_count = 0;
        if index == 0 {
            self.flows.verify_length()?;
            self.search.verify_lengths().map_err(verifier::classify_range_error)?;
        }
        self.search.verify_header_item(index)?;
        for file in [&self.boundaries, &self.flows.tables].iter().filter(|file| index < file.len())
        {
            byte_count += file.read(index)?.len() as u64;
        }
        for level in self.get_version().tree.levels.iter().chain(&self.search.get_tree().levels) {
            byte_count += level.verify_items(index)?;
        }
        Ok(byte_count)
    }

    fn get_version(&self) -> Arc<Version> {
        self.version.lock().clone()
    }

    fn update_version(&self, change: impl FnOnce(&mut Version)) {
        change(Arc::make_mut(&mut self.version.lock()));
    }

    fn get_tree(&self, kind: TreeKind) -> Tree {
        match kind {
            TreeKind::Balances => self.get_version().tree.clone(),
            TreeKind::Search => self.search.get_tree(),
        }
    }

    fn update_tree(&self, kind: TreeKind, change: impl FnOnce(&mut Tree)) {
        match kind {
            TreeKind::Balances => self.update_version(|version| change(&mut version.tree)),
            TreeKind::Search => self.search.update_tree(change),
        }
    }

    fn count_written_bytes(&self, byte_count: u64) {
        self.unsynced_byte_count.fetch_add(byte_count, Ordering::Relaxed);
    }
}

/// Returns the boundary at which `segment` starts.
fn read_boundary_before(boundaries: &RecordFile, segment: u64) -> io::Result<Boundary> {
    match segment.checked_sub(1) {
        None => Ok(Boundary::default()),
        Some(previous) => Ok(Boundary::decode(&boundaries.read(previous)?)?),
    }
}
