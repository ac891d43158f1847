//! The minimal state needed to extend a tree.

use serde::{Deserialize, Serialize};

use crate::sha256::hash_empty_tree;
use crate::{Hash, TreeHead, hash_children};

/// An append-only tree that keeps only the roots of its maximal complete subtrees, at most 64.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "UncheckedFrontier")]
pub struct Frontier {
    size: u64,
    /// One root for each set bit of `size`, largest subtree first.
    subtree_roots: Vec<Hash>,
}

impl Frontier {
    /// Appends `leaf`, at an amortized cost of one [`hash_children`] call.
    pub fn push(&mut self, leaf: Hash) {
        self.push_with(leaf, |_| {});
    }

    /// Appends `leaf` and calls `on_node` with it, then with each ancestor that it completes.
    ///
    /// [`get_post_order_index`](crate::get_post_order_index) locates a node in this sequence.
    pub fn push_with(&mut self, leaf: Hash, mut on_node: impl FnMut(Hash)) {
        let first_sibling_index = self.subtree_roots.len() - self.size.trailing_ones() as usize;
        let mut node = leaf;
        on_node(node);
        for sibling in self.subtree_roots.drain(first_sibling_index..).rev() {
            node = hash_children(&sibling, &node);
            on_node(node);
        }
        self.subtree_roots.push(node);
        self.size += 1;
    }

    /// Returns the number of leaves.
    pub fn size(&self) -> u64 {
        self.size
    }

    /// Computes the current head, with one [`hash_children`] call per subtree after the first.
    pub fn head(&self) -> TreeHead {
        let subtree_roots = self.subtree_roots.iter().rev().copied();
        let root = subtree_roots.reduce(|right, left| hash_children(&left, &right));
        TreeHead { size: self.size, root: root.unwrap_or_else(hash_empty_tree) }
    }
}

/// A deserialized [`Frontier`] before its invariant is checked.
#[derive(Deserialize)]
struct UncheckedFrontier {
    size: u64,
    subtree_roots: Vec<Hash>,
}

impl TryFrom<UncheckedFrontier> for Frontier {
    type Error = String;

    fn try_from(
        UncheckedFrontier { size, subtree_roots }: UncheckedFrontier,
    ) -> Result<Self, String> {
        let (actual, expected) = (subtree_roots.len(), size.count_ones() as usize);
        if actual != expected {
            return Err(format!(
                "frontier of size {size} has {actual} subtree roots, expected {expected}"
            ));
        }
        Ok(Self { size, subtree_roots })
    }
}
