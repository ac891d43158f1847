//! The index behind listings, searches and the audit trail.
//!
//! It is a second [tree](super::tree) over the same segments, which maps [keys](keys) to the
//! segments that have them. A reader decodes only those segments, and checks each event itself.
//!
//! The activity indexer passes on each block that it reads. If this index is behind it, as on a
//! ledger of release 0.1 or after a drain, it advances by a scan of its own. No snapshot describes
//! it: each level has a file with its synced node count. `journal/search-index.md` has the
//! alternatives.

mod keys;
mod reader;

use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use zledger_storage::{Disk, RecordFile, read_length_file, verify_header, write_length_file};

use self::keys::Key;
pub(crate) use self::reader::{Match, SearchReader};
use super::indexer::{Progress, SEGMENT_WEIGHT, STEP_WEIGHT};
use super::node::{Level, Posting, TreeKind};
use super::read_boundary_before;
use super::tree::{FANOUT, Tree};
use crate::history::{ExecutedBlock, History};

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
    /// Never locked during I/O.
    version: Mutex<Arc<Version>>,
    open_segment: Mutex<OpenSegment>,
    /// The contents of each level's length file. A level without a file has 0.
    synced_counts: Mutex<Vec<u64>>,
}

impl SearchIndex {
    /// Opens the synced nodes whose segments are all in `boundaries`.
    pub fn open(disk: &Arc<dyn Disk>, boundaries: &RecordFile) -> io::Result<Self> {
        let (mut levels, mut max_count) = (Vec::new(), boundaries.len() / FANOUT);
        while levels.is_empty() || max_count > 0 {
            let name = format_length_name(levels.len());
            let synced_count = read_length_file(&**disk, &name)?;
            if synced_count > max_count {
                write_length_file(&**disk, &name, max_count)?;
            }
            let node_count = synced_count.min(max_count);
            levels.push(Level::open(disk, TreeKind::Search, levels.len(), node_count)?);
            max_count = node_count / FANOUT;
        }
        // A removal need not be durable, so a length file that a crash brings back must have 0.
        for name in (levels.len()..).map(format_length_name) {
            if read_length_file(&**disk, &name)? == 0 {
                break;
            }
            write_length_file(&**disk, &name, 0)?;
        }
        Level::remove_from(&**disk, TreeKind::Search, levels.len())?;
        let height = read_boundary_before(boundaries, levels[0].node_count * FANOUT)?.height;
        let synced_counts = Mutex::new(levels.iter().map(|level| level.node_count).collect());
        let version = Version { tree: Tree { levels }, recent_segments: Vec::new() };
        Ok(Self {
            disk: disk.clone(),
            version: Mutex::new(Arc::new(version)),
            open_segment: Mutex::new(OpenSegment { height, ..OpenSegment::default() }),
            synced_counts,
        })
    }

    pub fn get_height(&self) -> u64 {
        self.open_segment.lock().height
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
        let byte_count = self.append_segment(segment.keys.sort_keys().into())?;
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
        let counts = self.synced_counts.lock();
        let mut levels = (0..counts.len()).filter(|&level| counts[level] > 0);
        levels.try_for_each(|level| verify_header(&*self.disk, &format_length_name(level)))
    }

    pub fn sync(&self) -> io::Result<()> {
        let (mut synced_counts, levels) = (self.synced_counts.lock(), self.get_tree().levels);
        synced_counts.resize(levels.len(), 0);
        for (number, (level, synced_count)) in levels.iter().zip(&mut *synced_counts).enumerate() {
            if level.node_count > *synced_count {
                level.sync()?;
                write_length_file(&*self.disk, &format_length_name(number), level.node_count)?;
                *synced_count = level.node_count;
            } else if number > 0 {
                // A long merge has buffered pages, but no complete node.
                level.sync()?;
            }
        }
        Ok(())
    }

    /// A failed append fails all later ones, so no version ever includes a partial result.
    fn append_segment(&self, keys: Arc<[Key]>) -> io::Result<u64> {
        let Version { tree, recent_segments: mut segments } = Version::clone(&self.version.lock());
        segments.push(keys);
        let (is_leaf_full, mut byte_count) = (segments.len() as u64 == FANOUT, 0);
        if is_leaf_full {
            let mut postings = Vec::with_capacity(segments.iter().map(|keys| keys.len()).sum());
            for (child, keys) in segments.drain(..).enumerate() {
                let create_posting =
                    |&account| Posting { account, children: 1 << child, change: 0 };
                postings.extend(keys.iter().map(create_posting));
            }
            byte_count = tree.append_leaf(postings)?;
        }
        let mut guard = self.version.lock();
        let version = Arc::make_mut(&mut guard);
        version.tree.levels[0].node_count += u64::from(is_leaf_full);
        version.recent_segments = segments;
        Ok(byte_count)
    }
}

fn format_length_name(level: usize) -> String {
    format!("{}{level}.length", TreeKind::Search.get_name_prefix())
}
