//! RFC 6962 Merkle trees and proofs.
//!
//! A tree of `size` leaves splits at the largest power of two below `size`, so appending never
//! changes a *complete* subtree: the one at `(level, index)` covers the leaves
//! `index << level..(index + 1) << level` forever. Complete subtrees are therefore all that needs
//! storing, and a [`NodeSource`] that returns their roots can serve proofs for any earlier size.
//!
//! - [`compute_root`] hashes a slice of leaves without allocating.
//! - [`Frontier`] appends in `O(log size)` memory and reports the nodes for an append-only file.
//! - [`MemoryTree`] keeps every node in memory.
//!
//! Throughout the crate a *leaf* is a leaf hash, the result of [`hash_leaf`]. The `prove_*`
//! functions panic on out-of-range arguments. The `verify_*` functions accept untrusted proofs and
//! never panic. A root does not determine its tree's size, so the caller must authenticate both
//! fields of a [`TreeHead`].
//!
//! ```
//! use zledger_merkle::{MemoryTree, hash_leaf, prove_inclusion, verify_inclusion};
//!
//! let leaves = [b"a", b"b", b"c"].map(|data| hash_leaf(data));
//! let tree = MemoryTree::from_leaves(leaves.to_vec());
//! let Ok(proof) = prove_inclusion(&tree, 1, 3);
//! verify_inclusion(&leaves[1], 1, &proof, &tree.head())?;
//! # Ok::<(), zledger_merkle::ProofError>(())
//! ```

mod consistency;
mod error;
mod frontier;
mod hash;
mod inclusion;
mod memory_tree;
mod post_order;
mod sha256;
mod tree;

pub use consistency::{prove_consistency, verify_consistency};
pub use error::ProofError;
pub use frontier::Frontier;
pub use hash::Hash;
pub use inclusion::{
    compute_range_root, narrow_range_proof, prove_inclusion, prove_range, verify_inclusion,
    verify_range,
};
pub use memory_tree::MemoryTree;
pub use post_order::{count_nodes, get_post_order_index};
pub use sha256::{hash_children, hash_leaf};
pub use tree::{NodeSource, TreeHead, compute_root, compute_tree_head};
