//! Proofs that one tree is a prefix of another (RFC 6962, section 2.1.2).
//!
//! Prover and verifier descend the new tree to the largest subtree that ends at the old size. The
//! proof is that subtree's root, omitted if it is the whole old tree, then the siblings of the path
//! from the bottom up. Left siblings belong to both trees, and right siblings only to the new one.

use std::ops::Range;

use crate::error::{ProofReader, check_root};
use crate::sha256::hash_empty_tree;
use crate::tree::{compute_subtree_root, split_subtree};
use crate::{Hash, NodeSource, ProofError, TreeHead, hash_children};

/// Returns the proof that the first `old_size` leaves of `source` are a prefix of its first
/// `new_size` leaves. The proof is empty if `old_size` is 0 or equals `new_size`.
///
/// # Panics
///
/// If `old_size > new_size`.
pub fn prove_consistency<S: NodeSource + ?Sized>(
    source: &S,
    old_size: u64,
    new_size: u64,
) -> Result<Vec<Hash>, S::Error> {
    assert!(old_size <= new_size, "old tree size {old_size} exceeds new tree size {new_size}");
    let mut proof = Vec::new();
    if old_size > 0 {
        append_proof(source, old_size, 0..new_size, &mut proof)?;
    }
    Ok(proof)
}

/// Verifies that the tree of `old` is a prefix of the tree of `new`.
///
/// If `old.size` is 0, `proof` must be empty and `old.root` must be the empty tree's root. If the
/// sizes are equal, `proof` must be empty and the roots must be equal.
pub fn verify_consistency(
    old: &TreeHead,
    new: &TreeHead,
    proof: &[Hash],
) -> Result<(), ProofError> {
    if old.size > new.size {
        return Err(ProofError::SizeDecreased { old_size: old.size, new_size: new.size });
    }
    let mut reader = ProofReader::new(proof);
    let (old_root, new_root) = match (old.size, new.size) {
        (0, 0) => (hash_empty_tree(), hash_empty_tree()),
        (0, _) => (hash_empty_tree(), new.root),
        _ => reconstruct_roots(old, 0..new.size, &mut reader)?,
    };
    reader.check_exhausted()?;
    check_root(old_root, old.root)?;
    check_root(new_root, new.root)
}

/// Appends the part of the proof that lies in `subtree`, which contains the last old leaf.
fn append_proof<S: NodeSource + ?Sized>(
    source: &S,
    old_size: u64,
    subtree: Range<u64>,
    proof: &mut Vec<Hash>,
) -> Result<(), S::Error> {
    if subtree.end == old_size {
        if subtree.start > 0 {
            proof.push(compute_subtree_root(source, subtree)?);
        }
        return Ok(());
    }
    let (left, right) = split_subtree(subtree);
    let (child, sibling) = if old_size <= left.end { (left, right) } else { (right, left) };
    append_proof(source, old_size, child, proof)?;
    proof.push(compute_subtree_root(source, sibling)?);
    Ok(())
}

/// Returns the roots of the old leaves and of all leaves in `subtree`, which contains the last old
/// leaf.
fn reconstruct_roots(
    old: &TreeHead,
    subtree: Range<u64>,
    reader: &mut ProofReader<'_>,
) -> Result<(Hash, Hash), ProofError> {
    if subtree.end == old.size {
        let root = if subtree.start > 0 { reader.read_hash()? } else { old.root };
        return Ok((root, root));
    }
    let (left, right) = split_subtree(subtree);
    if old.size <= left.end {
        let (old_root, new_root) = reconstruct_roots(old, left, reader)?;
        Ok((old_root, hash_children(&new_root, &reader.read_hash()?)))
    } else {
        let (old_root, new_root) = reconstruct_roots(old, right, reader)?;
        let left_root = reader.read_hash()?;
        Ok((hash_children(&left_root, &old_root), hash_children(&left_root, &new_root)))
    }
}
