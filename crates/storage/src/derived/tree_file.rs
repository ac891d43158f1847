//! An append-only RFC 6962 Merkle tree.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use zledger_merkle::{Frontier, Hash, NodeSource, TreeHead, count_nodes, get_post_order_index};

use super::ArrayFile;
use super::low_nodes::{GROUP_SIZE, LeafSource, LowNodes, OMITTED_LEVEL_COUNT};
use crate::Disk;
use crate::error::create_input_error;
use crate::format::{decode_value, encode_value};

/// Proofs share the nodes of the high levels, and those near the newest leaves. A level takes 12 kB.
const CACHED_NODES_PER_LEVEL: usize = 256;

/// The nodes of one level that were read last, each with its index, by that index's remainder.
type LevelCache = Vec<Option<(u64, Hash)>>;

/// A Merkle tree that stores all its complete subtrees' roots in post-order, at 72 bytes per leaf.
///
/// Clones share the file. One thread appends, and any thread reads or syncs.
#[derive(Clone, Debug)]
pub struct TreeFile {
    nodes: ArrayFile<32>,
    low_nodes: Option<Arc<LowNodes>>,
    /// Locked during an append, so every node that it covers is in `nodes`.
    frontier: Arc<Mutex<Frontier>>,
    /// By level. A node never changes, so nothing is invalidated.
    cache: Arc<Mutex<[LevelCache; u64::BITS as usize]>>,
}

impl TreeFile {
    /// Opens the file and truncates it to `length` leaves, which must have been synced. Creates it
    /// if `length` is 0.
    pub fn open(disk: Arc<dyn Disk>, name: &str, length: u64, owner: u64) -> io::Result<Self> {
        Self::open_nodes(disk, name, length, owner, None)
    }

    /// Like [`Self::open`], for a tree that can [omit](Self::start_omitting_low_nodes) the nodes
    /// that it computes from `leaves`.
    pub fn open_with_leaves(
        disk: Arc<dyn Disk>,
        name: &str,
        length: u64,
        owner: u64,
        leaves: Arc<dyn LeafSource>,
    ) -> io::Result<Self> {
        let low_nodes = LowNodes::open(disk.clone(), name, leaves)?;
        Self::open_nodes(disk, name, length, owner, Some(Arc::new(low_nodes)))
    }

    fn open_nodes(
        disk: Arc<dyn Disk>,
        name: &str,
        length: u64,
        owner: u64,
        low_nodes: Option<Arc<LowNodes>>,
    ) -> io::Result<Self> {
        let nodes =
            ArrayFile::open(disk, name, count_stored_nodes(length, get_start(&low_nodes)), owner)?;
        let cache = Arc::new(Mutex::new([const { LevelCache::new() }; _]));
        let tree = Self { nodes, low_nodes, frontier: Arc::default(), cache };
        *tree.frontier.lock() = tree.read_frontier(length)?;
        Ok(tree)
    }

    /// Stores only the nodes above groups of 16 leaves from now on, if the tree was opened with its
    /// leaves. Only the appender may call it, and only its first call ever does I/O.
    pub fn start_omitting_low_nodes(&self) -> io::Result<()> {
        self.low_nodes.as_ref().map_or(Ok(()), |low_nodes| low_nodes.start_omitting(self.len()))
    }

    /// Returns the first leaf whose low nodes are not stored, or `u64::MAX`.
    pub fn get_omission_start(&self) -> u64 {
        get_start(&self.low_nodes)
    }

    /// Returns how many of the lowest levels are not stored for the leaf at `index`.
    pub fn count_omitted_levels(&self, index: u64) -> usize {
        if index < get_start(&self.low_nodes) { 0 } else { OMITTED_LEVEL_COUNT.into() }
    }

    /// Appends the hash of a leaf. Does I/O only if 32 MiB were appended without a sync.
    pub fn append(&self, leaf: Hash) -> io::Result<()> {
        let (mut frontier, mut level, mut result) = (self.frontier.lock(), 0, Ok(()));
        let omitted_count = self.count_omitted_levels(frontier.size());
        frontier.push_with(leaf, |node| {
            if result.is_ok() && level >= omitted_count {
                result = self.nodes.append(&node.0);
            }
            level += 1;
        });
        result
    }

    /// Returns the number of leaves.
    pub fn len(&self) -> u64 {
        self.frontier.lock().size()
    }

    /// Returns whether there is no leaf.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Computes the head of the whole tree, without I/O.
    pub fn head(&self) -> TreeHead {
        self.frontier.lock().head()
    }

    /// Returns the nodes that were stored with the leaves at `indexes`, in post-order. It bypasses
    /// the cache, so it verifies their stored checksums.
    pub fn read_nodes(&self, indexes: Range<u64>) -> io::Result<Vec<Hash>> {
        let [start, end] = [indexes.start, indexes.end]
            .map(|leaf_count| count_stored_nodes(leaf_count, get_start(&self.low_nodes)));
        let nodes = self.nodes.read_range(start..end)?;
        Ok(nodes.into_iter().map(Hash).collect())
    }

    /// Returns the leaves at `indexes`, or `None` unless each node that was appended with them is
    /// the hash of its stored children.
    pub fn read_consistent_leaves(&self, indexes: Range<u64>) -> io::Result<Option<Vec<Hash>>> {
        let (stored, mut computed) = (self.read_nodes(indexes.clone())?, Vec::new());
        let mut frontier = self.read_frontier(indexes.start)?;
        let leaves = Vec::from_iter(indexes.map(|_| {
            let leaf = stored[computed.len()];
            frontier.push_with(leaf, |node| computed.push(node));
            leaf
        }));
        Ok((computed == stored).then_some(leaves))
    }

    /// Makes all earlier appends durable, without blocking the appender.
    pub fn sync(&self) -> io::Result<()> {
        self.nodes.sync()
    }

    fn read_node(&self, level: u8, index: u64) -> io::Result<Hash> {
        let start = get_start(&self.low_nodes);
        let position = match &self.low_nodes {
            Some(low_nodes) if (index + 1) << level > start => {
                let Some(upper_level) = level.checked_sub(OMITTED_LEVEL_COUNT) else {
                    return low_nodes.compute_node(level, index);
                };
                let upper_index = get_post_order_index(upper_level, index);
                count_nodes(start) + upper_index - count_nodes(start / GROUP_SIZE)
            }
            _ => get_post_order_index(level, index),
        };
        self.nodes.read(position).map(Hash)
    }

    fn read_frontier(&self, leaf_count: u64) -> io::Result<Frontier> {
        let subtree_roots = (0..u64::BITS as u8)
            .rev()
            .filter(|level| leaf_count >> level & 1 == 1)
            .map(|level| self.read_node(level, (leaf_count >> level) - 1))
            .collect::<io::Result<Vec<_>>>()?;
        let frontier = decode_value(&encode_value(&(leaf_count, subtree_roots)));
        Ok(frontier.expect("a frontier is serialized as its size and one root per set bit"))
    }
}

impl NodeSource for TreeFile {
    type Error = io::Error;

    fn get_node(&self, level: u8, index: u64) -> io::Result<Hash> {
        let leaf_count = self.len();
        if index >= leaf_count.checked_shr(level.into()).unwrap_or(0) {
            return Err(create_input_error(format!(
                "a tree of {leaf_count} leaves has no complete node {index} at level {level}"
            )));
        }
        let (row, column) = (usize::from(level), index as usize % CACHED_NODES_PER_LEVEL);
        let cached = self.cache.lock()[row].get(column).copied().flatten();
        if let Some((_, node)) = cached.filter(|&(cached_index, _)| cached_index == index) {
            return Ok(node);
        }
        let node = self.read_node(level, index)?;
        let cache = &mut self.cache.lock()[row];
        cache.resize(cache.len().max(column + 1), None);
        cache[column] = Some((index, node));
        Ok(node)
    }
}

fn get_start(low_nodes: &Option<Arc<LowNodes>>) -> u64 {
    low_nodes.as_ref().map_or(u64::MAX, |low_nodes| low_nodes.get_start())
}

/// Returns the length of the file, if the leaves from `start` on have no low nodes.
fn count_stored_nodes(leaf_count: u64, start: u64) -> u64 {
    match leaf_count <= start {
        true => count_nodes(leaf_count),
        false => {
            count_nodes(start) + count_nodes(leaf_count / GROUP_SIZE)
                - count_nodes(start / GROUP_SIZE)
        }
    }
}
