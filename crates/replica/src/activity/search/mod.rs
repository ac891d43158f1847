//! The index behind listings, searches and the audit trail.
//!
//! It is a second [tree](super::tree) over the same segments, which maps [keys](keys) to the
//! segments that have them. A reader decodes only those segments, and checks each event itself.
//!
//! The activity indexer passes on each block that it reads. If this index is behind it, as on a
//! ledger of release 0.1 or after a drain, it advances by a scan of its own. No snapshot describes
//! it: each level has a file with its synced node count and a fingerprint.
//! `journal/search-index.md` has the
//! alternatives.

mod keys;
mod reader;

use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use zledger_storage::{ArrayFile, Disk, RecordFile, read_length_file};
use zledger_types::Hash;
use zledger_types::encoding::Format;

use self::keys::Key;
pub(crate) use self::reader::{Match, SearchReader};
use super::indexer::{Progress, SEGMENT_WEIGHT, STEP_WEIGHT, list_leaf_postings};
use super::length_file::{open_at_length, store_length, verify_length};
use super::node::{Level, TreeKind};
use super::reader::Segment;
use super::tree::{FANOUT, Tree, get_width};
use super::{BalanceChange, read_boundary_before};
use crate::history::{ExecutedBlock, History};

const HEADERS_NAME: &str = "derived-activity-search-headers";

/// An immutable, consistent state of the index.
#[derive(Clone)]
struct Version {
    tree: Tree,
    /// The sorted keys of each segment after the tree's last leaf.
    recent_segments: Vec<Arc<[Key]>>,
}

/// The segment that is being built.
#[derive(Default)]
struct OpenSegment {
    /// The last indexed block.
    height: u64,
    weight: usize,
    keys: keys::KeyCollector,
}

pub(super) struct SearchIndex {
    disk: Arc<dyn Disk>,
    /// The hash of the last header of each leaf, which ties the index to one chain.
    headers: ArrayFile<32>,
    /// Never locked during I/O.
    version: Mutex<Arc<Version>>,
    open_segment: Mutex<OpenSegment>,
    /// The contents of each level's length file. A level without a file has 0.
    synced_counts: Mutex<Vec<u64>>,
}

impl SearchIndex {
    /// Opens the synced nodes whose segments are all in `boundaries`.
    pub fn open(disk: &Arc<dyn Disk>, boundaries: &RecordFile, owner: u64) -> io::Result<Self> {
        let open_headers = |count| ArrayFile::open(disk.clone(), HEADERS_NAME, count, owner);
        let open_level = |level, count| Level::open(disk, TreeKind::Search, level, count, owner);
        let headers = open_headers(read_length_file(&**disk, &format_length_name(0))?.0)?;
        let (mut synced_levels, mut max_count) = (Vec::new(), u64::MAX);
        while let name = format_length_name(synced_levels.len())
            && let (count, _) = read_length_file(&**disk, &name)?
            && (synced_levels.is_empty() || count > 0)
        {
            let number = synced_levels.len();
            if count > max_count {
                let message = format!("{name} has {count} nodes; expected at most {max_count}");
                return Err(io::Error::new(io::ErrorKind::InvalidData, message));
            }
            synced_levels.push(open_at_length(&**disk, &name, |count| {
                let level = open_level(number, count)?;
                hash_tails(&level, number, &headers).map(|tails| (level, tails))
            })?);
            max_count = count / FANOUT;
        }
        // From the top down, so that a crash leaves no node without its children.
        let leaf_count = boundaries.len() / FANOUT;
        for (number, level) in synced_levels.iter_mut().enumerate().rev() {
            if level.node_count > leaf_count / get_width(number) {
                level.node_count = leaf_count / get_width(number);
                store_level_length(&**disk, level, number, &headers)?;
            }
        }
        let counts = synced_levels.iter().map(|level| level.node_count).enumerate();
        let levels = counts.take_while(|&(number, count)| number == 0 || count > 0);
        let levels: Vec<_> =
            levels.map(|(number, count)| open_level(number, count)).collect::<io::Result<_>>()?;
        let headers = open_headers(levels[0].node_count)?;
        Level::remove_from(&**disk, TreeKind::Search, levels.len())?;
        let height = read_boundary_before(boundaries, levels[0].node_count * FANOUT)?.height;
        let synced_counts = Mutex::new(levels.iter().map(|level| level.node_count).collect());
        let version = Version { tree: Tree { levels }, recent_segments: Vec::new() };
        Ok(Self {
            disk: disk.clone(),
            headers,
            version: Mutex::new(Arc::new(version)),
            open_segment: Mutex::new(OpenSegment { height, ..OpenSegment::default() }),
            synced_counts,
        })
    }

    pub fn get_height(&self) -> u64 {
        self.open_segment.lock().height
    }

    /// Returns the height and the header hash of the last leaf. No block may have been added.
    pub fn read_last_header(&self) -> io::Result<(u64, Hash)> {
        let hash = self.headers.len().checked_sub(1).map(|index| self.headers.read(index));
        Ok((self.get_height(), Hash(hash.transpose()?.unwrap_or_default())))
    }

    /// Verifies the checksum of the header hash of the leaf `index`, if there is one.
    pub fn verify_header_item(&self, index: u64) -> io::Result<()> {
        (index < self.headers.len()).then(|| self.headers.read(index)).transpose().map(drop)
    }

    pub fn get_tree(&self) -> Tree {
        self.version.lock().tree.clone()
    }

    pub fn update_tree(&self, change: impl FnOnce(&mut Tree)) {
        change(&mut Arc::make_mut(&mut self.version.lock()).tree);
    }

    /// Indexes `block` if it is the next one. Returns the number of bytes written.
    pub fn add_block(&self, block: &ExecutedBlock) -> io::Result<u64> {
        let segment = &mut *self.open_segment.lock();
        if block.height() != segment.height + 1 {
            return Ok(0);
        }
        // After a failure the block is added again, and its keys are then duplicates.
        segment.keys.add_block(block);
        let (height, weight) = (block.height(), segment.weight + block.get_weight());
        if weight < SEGMENT_WEIGHT {
            (segment.height, segment.weight) = (height, weight);
            return Ok(0);
        }
        let byte_count = self.append_segment(segment.keys.sort_keys().into(), block)?;
        *segment = OpenSegment { height, ..OpenSegment::default() };
        Ok(byte_count)
    }

    /// Indexes some of the blocks up to the executed `height`. Any thread may call it.
    pub fn index_blocks(&self, history: &History, height: u64) -> io::Result<Progress> {
        let (mut blocks, mut weight) = (history.scan_blocks(self.get_height() + 1..=height), 0);
        while weight < STEP_WEIGHT
            && let Some(block) = blocks.next().transpose()?
        {
            weight += block.get_weight();
            history.files.activity.count_written_bytes(self.add_block(&block)?);
        }
        Ok(Progress { weight, is_current: self.get_height() >= height })
    }

    pub fn verify_lengths(&self) -> io::Result<()> {
        let (counts, levels) = (self.synced_counts.lock(), self.get_tree().levels);
        for (number, (mut level, &count)) in levels.into_iter().zip(&*counts).enumerate() {
            if count > 0 {
                level.node_count = count;
                let tails = hash_tails(&level, number, &self.headers)?;
                verify_length(&*self.disk, &format_length_name(number), count, &tails)?;
            }
        }
        Ok(())
    }

    pub fn sync(&self) -> io::Result<()> {
        let (mut synced_counts, levels) = (self.synced_counts.lock(), self.get_tree().levels);
        synced_counts.resize(levels.len(), 0);
        for (number, (level, synced_count)) in levels.iter().zip(&mut *synced_counts).enumerate() {
            if level.node_count > *synced_count {
                level.sync()?;
                self.headers.sync()?;
                store_level_length(&*self.disk, level, number, &self.headers)?;
                *synced_count = level.node_count;
            } else if number > 0 {
                // A long merge has buffered pages, but no complete node.
                level.sync()?;
            }
        }
        Ok(())
    }

    /// A failed append fails all later ones, so no version ever includes a partial result.
    fn append_segment(&self, keys: Arc<[Key]>, last_block: &ExecutedBlock) -> io::Result<u64> {
        let Version { tree, recent_segments: mut segments } = Version::clone(&self.version.lock());
        segments.push(keys);
        let (is_leaf_full, mut byte_count) = (segments.len() as u64 == FANOUT, 0);
        if is_leaf_full {
            let changes = segments.drain(..).map(|keys| keys.iter().map(|&key| (key, 0)).collect());
            byte_count = tree.append_leaf(list_leaf_postings(&Vec::from_iter(changes)))?;
            self.headers.append(&last_block.record.header.compute_hash().0)?;
        }
        let mut guard = self.version.lock();
        let version = Arc::make_mut(&mut guard);
        version.tree.levels[0].node_count += u64::from(is_leaf_full);
        version.recent_segments = segments;
        Ok(byte_count)
    }
}

/// Derives the keys of the complete `segment` again, each with a change of 0, and verifies the header
/// hash of a leaf that ends with it. Also returns its weight.
pub(super) fn derive_keys(
    history: &History,
    Segment { index, start, end }: Segment,
) -> io::Result<(Vec<BalanceChange>, usize)> {
    let last_height = end.map_or(0, |end| end.height).min(history.get_height());
    let (mut keys, mut weight, mut last_header) = (keys::KeyCollector::default(), 0, None);
    for block in history.scan_blocks(start.height + 1..=last_height) {
        let block = block?;
        keys.add_block(&block);
        weight += block.get_weight();
        last_header = Some(block.record.header);
    }
    let (headers, leaf) = (&history.files.activity.search.headers, index / FANOUT);
    if index % FANOUT == FANOUT - 1
        && Some(Hash(headers.read(leaf)?)) != last_header.map(|it| it.compute_hash())
    {
        let message = format!("item {leaf} of {HEADERS_NAME} was not derived from the blocks");
        return Err(io::Error::new(io::ErrorKind::InvalidData, message));
    }
    Ok((keys.sort_keys().iter().map(|&key| (key, 0)).collect(), weight))
}

/// Returns the hashes of the ends of the files of `level`, and that of its last header.
fn hash_tails(level: &Level, number: usize, headers: &ArrayFile<32>) -> io::Result<Vec<Hash>> {
    let header_tail = headers.hash_tail(level.node_count * get_width(number))?;
    Ok(level.hash_tails(level.node_count)?.into_iter().chain([header_tail]).collect())
}

fn store_level_length(
    disk: &dyn Disk,
    level: &Level,
    number: usize,
    headers: &ArrayFile<32>,
) -> io::Result<()> {
    store_length(
        disk,
        &format_length_name(number),
        level.node_count,
        &hash_tails(level, number, headers)?,
    )
}

fn format_length_name(level: usize) -> String {
    format!("{}{level}.length", TreeKind::Search.get_name_prefix())
}
