//! Test trees and proof corruption.

use zledger_merkle::{Hash, MemoryTree, ProofError, TreeHead, hash_leaf};

use crate::reference;

pub fn create_leaves(leaf_count: u64) -> Vec<Hash> {
    (0..leaf_count).map(|index| hash_leaf(&index.to_be_bytes())).collect()
}

pub fn create_tree(leaf_count: u64) -> MemoryTree {
    MemoryTree::from_leaves(create_leaves(leaf_count))
}

/// Returns the reference head of `create_leaves(size)`.
pub fn compute_expected_head(size: u64) -> TreeHead {
    TreeHead { size, root: reference::compute_root(&create_leaves(size)) }
}

pub fn corrupt_hash(mut hash: Hash) -> Hash {
    hash.0[31] ^= 1;
    hash
}

pub fn corrupt_root(head: TreeHead) -> TreeHead {
    TreeHead { root: corrupt_hash(head.root), ..head }
}

#[track_caller]
pub fn assert_root_mismatch(result: Result<(), ProofError>) {
    assert!(matches!(result, Err(ProofError::RootMismatch { .. })), "result is {result:?}");
}

/// Asserts that `verify` accepts `proof`, and rejects every proper prefix (the empty one too), an
/// extra hash, and a bit flip in any one hash.
#[track_caller]
pub fn assert_exact_proof(proof: &[Hash], verify: impl Fn(&[Hash]) -> Result<(), ProofError>) {
    assert_eq!(verify(proof), Ok(()));
    for index in 0..proof.len() {
        assert_eq!(verify(&proof[..index]), Err(ProofError::TooShort { length: index }));
        let mut corrupted_proof = proof.to_vec();
        corrupted_proof[index] = corrupt_hash(proof[index]);
        assert_root_mismatch(verify(&corrupted_proof));
    }
    let expected = ProofError::TooLong { length: proof.len() + 1, expected_length: proof.len() };
    assert_eq!(verify(&[proof, &[Hash::default()]].concat()), Err(expected));
}
