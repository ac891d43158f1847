//! Proofs that a contiguous range of leaves is in a tree.
//!
//! A range proof holds the roots of the maximal subtrees outside the range, at most two per level.
//! Prover and verifier descend from the root, left child first, and handle a child outside the
//! range after its sibling. For one leaf this is the audit path of RFC 6962, section 2.1.1.

use std::convert::Infallible;
use std::ops::Range;
use std::slice;

use crate::error::{ProofReader, check_root};
use crate::tree::{compute_subtree_root, split_subtree};
use crate::{Hash, NodeSource, ProofError, TreeHead, compute_root, hash_children};

/// Returns the RFC 6962 audit path of leaf `index` in the first `size` leaves of `source`.
///
/// # Panics
///
/// If `index >= size`.
pub fn prove_inclusion<S: NodeSource + ?Sized>(
    source: &S,
    index: u64,
    size: u64,
) -> Result<Vec<Hash>, S::Error> {
    assert!(index < size, "leaf index {index} is out of range for tree size {size}");
    prove_range(source, index..index + 1, size)
}

/// Returns the proof of the leaves in `range` in the first `size` leaves of `source`.
///
/// # Panics
///
/// If `range` is empty or `range.end > size`.
pub fn prove_range<S: NodeSource + ?Sized>(
    source: &S,
    range: Range<u64>,
    size: u64,
) -> Result<Vec<Hash>, S::Error> {
    assert!(
        !range.is_empty() && range.end <= size,
        "leaf range {range:?} is empty or exceeds tree size {size}"
    );
    collect_proof(&range, size, |subtree| compute_subtree_root(source, subtree))
}

/// Turns the `proof` of `leaves`, which start at `first_index` in a tree of `size` leaves, into the
/// proof of `subrange`.
///
/// # Panics
///
/// If `proof` does not pass [`verify_range`], or `subrange` is empty or not covered by `leaves`.
pub fn narrow_range_proof(
    leaves: &[Hash],
    first_index: u64,
    proof: &[Hash],
    size: u64,
    subrange: Range<u64>,
) -> Vec<Hash> {
    let range = first_index..first_index + leaves.len() as u64;
    assert!(
        !subrange.is_empty() && contains_subtree(&range, &subrange),
        "subrange {subrange:?} is empty or exceeds range {range:?}"
    );
    let Ok(outside) = collect_proof(&range, size, Ok::<_, Infallible>);
    let Ok(narrowed) = collect_proof(&subrange, size, |subtree| {
        let root = match outside.iter().position(|other| *other == subtree) {
            Some(index) => proof[index],
            None => {
                let inside = outside.iter().zip(proof);
                let inside = inside.filter(|(other, _)| contains_subtree(&subtree, other));
                let hashes: Vec<_> = inside.map(|(_, hash)| *hash).collect();
                reconstruct_root(leaves, &range, subtree, &mut ProofReader::new(&hashes))
                    .expect("the proof has one hash for each subtree outside the range")
            }
        };
        Ok::<_, Infallible>(root)
    });
    narrowed
}

/// Verifies that `leaf` is at `index` in the tree of `head`.
pub fn verify_inclusion(
    leaf: &Hash,
    index: u64,
    proof: &[Hash],
    head: &TreeHead,
) -> Result<(), ProofError> {
    verify_range(slice::from_ref(leaf), index, proof, head)
}

/// Verifies that the non-empty `leaves` start at `first_index` in the tree of `head`.
pub fn verify_range(
    leaves: &[Hash],
    first_index: u64,
    proof: &[Hash],
    head: &TreeHead,
) -> Result<(), ProofError> {
    check_root(compute_range_root(leaves, first_index, proof, head.size)?, head.root)
}

/// Returns the root that `proof` implies for a tree of `size` leaves, in which the non-empty `leaves`
/// start at `first_index`.
pub fn compute_range_root(
    leaves: &[Hash],
    first_index: u64,
    proof: &[Hash],
    size: u64,
) -> Result<Hash, ProofError> {
    let leaf_count = leaves.len() as u64;
    if leaf_count == 0 || leaf_count > size.saturating_sub(first_index) {
        return Err(ProofError::InvalidRange { first_index, leaf_count, size });
    }
    let mut reader = ProofReader::new(proof);
    let root =
        reconstruct_root(leaves, &(first_index..first_index + leaf_count), 0..size, &mut reader)?;
    reader.check_exhausted()?;
    Ok(root)
}

/// Maps each subtree in the proof of `range` with `convert`, in the order of the proof.
fn collect_proof<T, E>(
    range: &Range<u64>,
    size: u64,
    convert: impl Fn(Range<u64>) -> Result<T, E>,
) -> Result<Vec<T>, E> {
    let mut proof = Vec::with_capacity(size.ilog2() as usize + 1);
    append_proof(&convert, range, 0..size, &mut proof)?;
    Ok(proof)
}

/// Appends the part of the proof of `range` that lies in `subtree`, which overlaps `range`.
fn append_proof<T, E>(
    convert: &impl Fn(Range<u64>) -> Result<T, E>,
    range: &Range<u64>,
    subtree: Range<u64>,
    proof: &mut Vec<T>,
) -> Result<(), E> {
    if contains_subtree(range, &subtree) {
        return Ok(());
    }
    let (left, right) = split_subtree(subtree);
    if range.end <= left.end {
        append_proof(convert, range, left, proof)?;
        proof.push(convert(right)?);
    } else if range.start >= right.start {
        append_proof(convert, range, right, proof)?;
        proof.push(convert(left)?);
    } else {
        append_proof(convert, range, left, proof)?;
        append_proof(convert, range, right, proof)?;
    }
    Ok(())
}

/// Returns the root of `subtree`, which overlaps `range`, the indexes of `leaves`.
fn reconstruct_root(
    leaves: &[Hash],
    range: &Range<u64>,
    subtree: Range<u64>,
    reader: &mut ProofReader<'_>,
) -> Result<Hash, ProofError> {
    if contains_subtree(range, &subtree) {
        let (start, end) = (subtree.start - range.start, subtree.end - range.start);
        return Ok(compute_root(&leaves[start as usize..end as usize]));
    }
    let (left, right) = split_subtree(subtree);
    let (left_root, right_root);
    if range.end <= left.end {
        left_root = reconstruct_root(leaves, range, left, reader)?;
        right_root = reader.read_hash()?;
    } else if range.start >= right.start {
        right_root = reconstruct_root(leaves, range, right, reader)?;
        left_root = reader.read_hash()?;
    } else {
        left_root = reconstruct_root(leaves, range, left, reader)?;
        right_root = reconstruct_root(leaves, range, right, reader)?;
    }
    Ok(hash_children(&left_root, &right_root))
}

fn contains_subtree(range: &Range<u64>, subtree: &Range<u64>) -> bool {
    range.start <= subtree.start && subtree.end <= range.end
}
