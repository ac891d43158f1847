//! The shape of a tree and the computation of its root.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::sha256::hash_empty_tree;
use crate::{Hash, hash_children};

/// A commitment to a sequence of leaves. The default is the head of the empty tree.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TreeHead {
    /// The number of leaves.
    pub size: u64,
    /// The Merkle tree hash of the leaves.
    pub root: Hash,
}

impl Default for TreeHead {
    fn default() -> Self {
        Self { size: 0, root: hash_empty_tree() }
    }
}

/// Read access to the complete subtrees of an append-only tree.
pub trait NodeSource {
    /// The error of a failed read.
    type Error;

    /// Returns the root of the leaves `index << level..(index + 1) << level`, which must exist.
    fn get_node(&self, level: u8, index: u64) -> Result<Hash, Self::Error>;
}

/// Returns the root of the tree of `leaves`, without allocating.
pub fn compute_root(leaves: &[Hash]) -> Hash {
    match leaves {
        [] => hash_empty_tree(),
        [leaf] => *leaf,
        [left, right] => hash_children(left, right),
        _ => {
            let (left, right) = leaves.split_at(count_left_leaves(leaves.len() as u64) as usize);
            hash_children(&compute_root(left), &compute_root(right))
        }
    }
}

/// Returns the head of the first `size` leaves of `source`, which must have at least that many.
pub fn compute_tree_head<S: NodeSource + ?Sized>(
    source: &S,
    size: u64,
) -> Result<TreeHead, S::Error> {
    if size == 0 {
        return Ok(TreeHead::default());
    }
    Ok(TreeHead { size, root: compute_subtree_root(source, 0..size)? })
}

/// Returns the root of `subtree`, a non-empty leaf range produced by [`split_subtree`] or starting
/// at 0. Reads one node for each set bit of its size.
pub(crate) fn compute_subtree_root<S: NodeSource + ?Sized>(
    source: &S,
    subtree: Range<u64>,
) -> Result<Hash, S::Error> {
    let size = subtree.end - subtree.start;
    if size.is_power_of_two() {
        let level = size.ilog2() as u8;
        return source.get_node(level, subtree.start >> level);
    }
    let (left, right) = split_subtree(subtree);
    Ok(hash_children(&compute_subtree_root(source, left)?, &compute_subtree_root(source, right)?))
}

/// Returns the leaf ranges of the two children of `subtree`, which has at least two leaves.
pub(crate) fn split_subtree(subtree: Range<u64>) -> (Range<u64>, Range<u64>) {
    let split_index = subtree.start + count_left_leaves(subtree.end - subtree.start);
    (subtree.start..split_index, split_index..subtree.end)
}

/// Returns the largest power of two below `size`, which is at least 2.
fn count_left_leaves(size: u64) -> u64 {
    1 << (size - 1).ilog2()
}
