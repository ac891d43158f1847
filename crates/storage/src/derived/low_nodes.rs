//! The low levels of a tree whose leaves can be computed from another file.
//!
//! From some leaf on, the tree's file has only the nodes above groups of [`GROUP_SIZE`] leaves,
//! which take 4.5 bytes per leaf instead of 72. The file `NAME.start` has the index of that leaf
//! plus 1, or 0 while all nodes are stored.

use std::fmt::Debug;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use zledger_merkle::{Hash, compute_root};

use super::{read_length_file, write_length_file};
use crate::Disk;
use crate::error::create_corruption_error;

/// The number of levels that a tree with a [`LeafSource`] can omit.
pub const OMITTED_LEVEL_COUNT: u8 = 4;
pub(super) const GROUP_SIZE: u64 = 1 << OMITTED_LEVEL_COUNT;
/// Each concurrent proof uses the group of its leaf, and that of the end of the tree.
const CACHED_GROUP_COUNT: usize = 32;

/// Computes the leaves of a [`TreeFile`](super::TreeFile).
pub trait LeafSource: Send + Sync + Debug {
    /// Returns the leaves at `indexes`, as far as they exist.
    fn read_leaves(&self, indexes: Range<u64>) -> io::Result<Vec<Hash>>;
}

#[derive(Debug)]
pub(super) struct LowNodes {
    disk: Arc<dyn Disk>,
    name: String,
    source: Arc<dyn LeafSource>,
    /// The first leaf without stored low nodes: a multiple of [`GROUP_SIZE`], or `u64::MAX`. After
    /// a restart it can be beyond the end of the tree.
    start: AtomicU64,
    /// The index of each group's first leaf, and its leaves. Newest last.
    groups: Mutex<Vec<(u64, Vec<Hash>)>>,
}

impl LowNodes {
    pub fn open(
        disk: Arc<dyn Disk>,
        tree_name: &str,
        source: Arc<dyn LeafSource>,
    ) -> io::Result<Self> {
        let name = format!("{tree_name}.start");
        let start = match read_length_file(&*disk, &name)?.0.checked_sub(1) {
            Some(start) if start.is_multiple_of(GROUP_SIZE) => start,
            Some(start) => return Err(create_corruption_error(&name, 0, format!("start {start}"))),
            None => write_length_file(&*disk, &name, 0, 0).map(|()| u64::MAX)?,
        };
        Ok(Self { disk, name, source, start: start.into(), groups: Mutex::default() })
    }

    pub fn get_start(&self) -> u64 {
        self.start.load(Ordering::Acquire)
    }

    /// Starts with the first group that a tree of `leaf_count` leaves has not begun.
    pub fn start_omitting(&self, leaf_count: u64) -> io::Result<()> {
        if self.get_start() == u64::MAX {
            let start = leaf_count.next_multiple_of(GROUP_SIZE);
            write_length_file(&*self.disk, &self.name, start + 1, 0)?;
            self.start.store(start, Ordering::Release);
        }
        Ok(())
    }

    pub fn compute_node(&self, level: u8, index: u64) -> io::Result<Hash> {
        let (offset, count) = ((index << level) % GROUP_SIZE, 1 << level);
        let group_start = (index << level) - offset;
        let get_root =
            |leaves: &[Hash]| leaves.get(offset as usize..)?.get(..count).map(compute_root);
        let groups = self.groups.lock();
        let cached = groups.iter().rfind(|group| group.0 == group_start);
        if let Some(root) = cached.and_then(|group| get_root(&group.1)) {
            return Ok(root);
        }
        drop(groups);
        let leaves = self.source.read_leaves(group_start..group_start + GROUP_SIZE)?;
        let root = get_root(&leaves).ok_or_else(|| {
            create_corruption_error(&self.name, 0, format!("group {group_start} lacks leaves"))
        });
        let mut groups = self.groups.lock();
        groups.retain(|group| group.0 != group_start);
        if groups.len() == CACHED_GROUP_COUNT {
            groups.remove(0);
        }
        groups.push((group_start, leaves));
        root
    }
}
