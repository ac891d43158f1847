//! A tree with every node in memory.

use std::convert::Infallible;

use crate::{Hash, NodeSource, TreeHead, compute_tree_head, hash_children};

/// An append-only tree that keeps every complete subtree's root, 64 bytes per leaf.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct MemoryTree {
    /// `levels[level][index]` is the root of that complete subtree. No level is empty.
    levels: Vec<Vec<Hash>>,
}

impl MemoryTree {
    /// Builds the tree of `leaves`. Reuses their allocation, and allocates once per other level.
    /// A run of equal leaves takes at most three hashes per level.
    pub fn from_leaves(leaves: Vec<Hash>) -> Self {
        let level_count = usize::BITS - leaves.len().leading_zeros();
        let mut levels = Vec::with_capacity(level_count as usize);
        let mut nodes = leaves;
        while !nodes.is_empty() {
            let pairs = nodes.as_chunks::<2>().0;
            let mut parents = Vec::with_capacity(pairs.len());
            for (index, pair) in pairs.iter().enumerate() {
                parents.push(match index > 0 && pairs[index - 1] == *pair {
                    true => parents[index - 1],
                    false => hash_children(&pair[0], &pair[1]),
                });
            }
            levels.push(nodes);
            nodes = parents;
        }
        Self { levels }
    }

    /// Returns the leaves.
    pub fn get_leaves(&self) -> &[Hash] {
        self.levels.first().map_or(&[], Vec::as_slice)
    }

    /// Appends `leaf`, at an amortized cost of one [`hash_children`] call.
    pub fn push(&mut self, leaf: Hash) {
        let mut node = leaf;
        for nodes in &mut self.levels {
            nodes.push(node);
            let ([.., [left, right]], []) = nodes.as_chunks() else {
                return;
            };
            node = hash_children(left, right);
        }
        self.levels.push(vec![node]);
    }

    /// Computes the current head.
    pub fn head(&self) -> TreeHead {
        let size = self.levels.first().map_or(0, Vec::len);
        let Ok(head) = compute_tree_head(self, size as u64);
        head
    }
}

impl NodeSource for MemoryTree {
    type Error = Infallible;

    /// # Panics
    ///
    /// If the tree has no complete subtree at `level` and `index`.
    fn get_node(&self, level: u8, index: u64) -> Result<Hash, Infallible> {
        let nodes = self.levels.get(usize::from(level));
        let node = nodes.and_then(|nodes| nodes.get(usize::try_from(index).ok()?));
        Ok(*node.unwrap_or_else(|| panic!("no complete subtree at level {level}, index {index}")))
    }
}
