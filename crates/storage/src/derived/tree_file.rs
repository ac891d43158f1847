//! An append-only RFC 6962 Merkle tree.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use zledger_merkle::{Frontier, Hash, NodeSource, TreeHead, count_nodes, get_post_order_index};

use super::ArrayFile;
use crate::Disk;
use crate::error::create_input_error;
use crate::format::{decode_value, encode_value};

/// Proofs about the newest leaves read the same last few nodes of each level again and again.
const CACHED_NODES_PER_LEVEL: usize = 4;

/// The nodes of one level that were read last, each with its index, by that index's remainder.
type LevelCache = [Option<(u64, Hash)>; CACHED_NODES_PER_LEVEL];

/// A Merkle tree that stores all its complete subtrees' roots in post-order, at 72 bytes per leaf.
///
/// Clones share the file. One thread appends, and any thread reads or syncs.
#[derive(Clone, Debug)]
pub struct TreeFile {
    nodes: ArrayFile<32>,
    /// Locked during an append, so every node that it covers is in `nodes`.
    frontier: Arc<Mutex<Frontier>>,
    /// By level. A node never changes, so nothing is invalidated.
    cache: Arc<Mutex<[LevelCache; u64::BITS as usize]>>,
}

impl TreeFile {
    /// Opens the file and truncates it to `length` leaves, which must have been synced. Creates it
    /// if `length` is 0.
    pub fn open(disk: Arc<dyn Disk>, name: &str, length: u64, owner: u64) -> io::Result<Self> {
        let nodes = ArrayFile::open(disk, name, count_nodes(length), owner)?;
        let frontier = Arc::new(Mutex::new(read_frontier(&nodes, length)?));
        Ok(Self { nodes, frontier, cache: Arc::new(Mutex::new([LevelCache::default(); _])) })
    }

    /// Appends the hash of a leaf. Does I/O only if 32 MiB were appended without a sync.
    pub fn append(&self, leaf: Hash) -> io::Result<()> {
        let mut result = Ok(());
        self.frontier.lock().push_with(leaf, |node| {
            if result.is_ok() {
                result = self.nodes.append(&node.0);
            }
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

    /// Returns the nodes that were appended with the leaves at `indexes`, in post-order. It bypasses
    /// the cache, so it verifies their stored checksums.
    pub fn read_nodes(&self, indexes: Range<u64>) -> io::Result<Vec<Hash>> {
        let nodes = self.nodes.read_range(count_nodes(indexes.start)..count_nodes(indexes.end))?;
        Ok(nodes.into_iter().map(Hash).collect())
    }

    /// Returns the leaves at `indexes`, or `None` unless each node that was appended with them is
    /// the hash of its stored children.
    pub fn read_consistent_leaves(&self, indexes: Range<u64>) -> io::Result<Option<Vec<Hash>>> {
        let (stored, mut computed) = (self.read_nodes(indexes.clone())?, Vec::new());
        let mut frontier = read_frontier(&self.nodes, indexes.start)?;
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
        let cached = self.cache.lock()[row][column];
        if let Some((_, node)) = cached.filter(|&(cached_index, _)| cached_index == index) {
            return Ok(node);
        }
        let node = read_node(&self.nodes, level, index)?;
        self.cache.lock()[row][column] = Some((index, node));
        Ok(node)
    }
}

fn read_node(nodes: &ArrayFile<32>, level: u8, index: u64) -> io::Result<Hash> {
    nodes.read(get_post_order_index(level, index)).map(Hash)
}

fn read_frontier(nodes: &ArrayFile<32>, leaf_count: u64) -> io::Result<Frontier> {
    let subtree_roots = (0..u64::BITS as u8)
        .rev()
        .filter(|level| leaf_count >> level & 1 == 1)
        .map(|level| read_node(nodes, level, (leaf_count >> level) - 1))
        .collect::<io::Result<Vec<_>>>()?;
    let frontier = decode_value(&encode_value(&(leaf_count, subtree_roots)));
    Ok(frontier.expect("a frontier is serialized as its size and one root per set bit"))
}
