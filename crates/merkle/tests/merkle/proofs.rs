//! Every proof of every small tree, valid and corrupted. Proofs come from a larger tree, as they do
//! when a server answers for an earlier head.

use zledger_merkle::*;

use crate::fixtures::*;
use crate::reference;

const MAX_SIZE: u64 = 35;

#[test]
fn inclusion_proofs_match_the_reference_and_bind_every_input() {
    let tree = create_tree(MAX_SIZE);
    for size in 1..=MAX_SIZE {
        let (leaves, head) = (create_leaves(size), compute_expected_head(size));
        for (index, leaf) in (0..).zip(&leaves) {
            let Ok(proof) = prove_inclusion(&tree, index, size);
            assert_eq!(proof, reference::compute_path(index as usize, &leaves));
            assert_exact_proof(&proof, |proof| verify_inclusion(leaf, index, proof, &head));
            assert_root_mismatch(verify_inclusion(&corrupt_hash(*leaf), index, &proof, &head));
            assert_root_mismatch(verify_inclusion(leaf, index, &proof, &corrupt_root(head)));
            for other_index in (0..size).filter(|&other_index| other_index != index) {
                assert!(verify_inclusion(leaf, other_index, &proof, &head).is_err());
            }
        }
    }
}

#[test]
fn range_proofs_bind_every_input() {
    let (tree, all_leaves) = (create_tree(MAX_SIZE), create_leaves(MAX_SIZE));
    for size in 1..=MAX_SIZE {
        let head = compute_expected_head(size);
        for (start, end) in (1..=size).flat_map(|end| (0..end).map(move |start| (start, end))) {
            let leaves = &all_leaves[start as usize..end as usize];
            let Ok(proof) = prove_range(&tree, start..end, size);
            assert_exact_proof(&proof, |proof| verify_range(leaves, start, proof, &head));
            assert!(verify_range(leaves, start + 1, &proof, &head).is_err());
            assert!(verify_range(&leaves[1..], start + 1, &proof, &head).is_err());
            assert!(verify_range(&leaves[..leaves.len() - 1], start, &proof, &head).is_err());
            for index in 0..leaves.len() {
                let mut corrupted_leaves = leaves.to_vec();
                corrupted_leaves[index] = corrupt_hash(leaves[index]);
                assert_root_mismatch(verify_range(&corrupted_leaves, start, &proof, &head));
            }
        }
    }
}

/// The order is part of the wire format, and the RFC fixes it only for a single leaf.
#[test]
fn range_proof_order_is_stable() {
    let leaves = create_leaves(15);
    let expected =
        [4..5, 0..4, 9..10, 10..12, 12..15].map(|range| reference::compute_root(&leaves[range]));
    assert_eq!(prove_range(&create_tree(15), 5..9, 15), Ok(expected.to_vec()));
}

#[test]
fn empty_and_out_of_bounds_ranges_are_rejected() {
    let cases = [
        (0, 1, 0),
        (0, 0, 0),
        (2, 0, 4),
        (4, 1, 4),
        (5, 1, 4),
        (3, 2, 4),
        (u64::MAX, 1, u64::MAX),
        (u64::MAX - 1, 3, u64::MAX),
    ];
    for (first_index, leaf_count, size) in cases {
        let head = TreeHead { size, ..TreeHead::default() };
        let result = verify_range(&create_leaves(leaf_count), first_index, &[], &head);
        assert_eq!(result, Err(ProofError::InvalidRange { first_index, leaf_count, size }));
    }
}

#[test]
fn consistency_proofs_match_the_reference_and_bind_both_roots() {
    let tree = create_tree(MAX_SIZE);
    for new_size in 1..=MAX_SIZE {
        let (leaves, new) = (create_leaves(new_size), compute_expected_head(new_size));
        for old_size in 1..=new_size {
            let old = compute_expected_head(old_size);
            let Ok(proof) = prove_consistency(&tree, old_size, new_size);
            assert_eq!(proof, reference::compute_subproof(old_size as usize, &leaves, true));
            assert_exact_proof(&proof, |proof| verify_consistency(&old, &new, proof));
            assert_root_mismatch(verify_consistency(&corrupt_root(old), &new, &proof));
            assert_root_mismatch(verify_consistency(&old, &corrupt_root(new), &proof));
        }
    }
}

#[test]
fn consistency_from_size_zero_requires_an_empty_proof_and_the_empty_root() {
    let old = TreeHead::default();
    for size in 0..5 {
        let new = compute_expected_head(size);
        assert_eq!(prove_consistency(&create_tree(size), 0, size), Ok(vec![]));
        assert_exact_proof(&[], |proof| verify_consistency(&old, &new, proof));
        assert_root_mismatch(verify_consistency(&corrupt_root(old), &new, &[]));
    }
    assert_root_mismatch(verify_consistency(&old, &corrupt_root(old), &[]));
    assert_root_mismatch(verify_consistency(&corrupt_root(old), &corrupt_root(old), &[]));
}

#[test]
fn rewritten_history_is_inconsistent() {
    for old_size in 1..=17 {
        for index in 0..old_size as usize {
            let mut leaves = create_leaves(17);
            leaves[index] = corrupt_hash(leaves[index]);
            let fork = MemoryTree::from_leaves(leaves);
            let Ok(proof) = prove_consistency(&fork, old_size, 17);
            assert_root_mismatch(verify_consistency(
                &compute_expected_head(old_size),
                &fork.head(),
                &proof,
            ));
        }
    }
}

#[test]
fn decreasing_size_is_rejected() {
    let result = verify_consistency(&compute_expected_head(3), &compute_expected_head(2), &[]);
    assert_eq!(result, Err(ProofError::SizeDecreased { old_size: 3, new_size: 2 }));
}

#[test]
#[should_panic(expected = "leaf index 3 is out of range for tree size 3")]
fn proving_an_out_of_range_index_panics() {
    let _ = prove_inclusion(&create_tree(4), 3, 3);
}

#[test]
#[should_panic(expected = "leaf range 2..2 is empty")]
fn proving_an_empty_range_panics() {
    let _ = prove_range(&create_tree(4), 2..2, 4);
}

#[test]
#[should_panic(expected = "old tree size 3 exceeds new tree size 2")]
fn proving_a_decreasing_size_panics() {
    let _ = prove_consistency(&create_tree(4), 3, 2);
}

#[test]
fn narrowed_proof_equals_the_proof_of_the_subrange() {
    let list_ranges = |outer: std::ops::Range<u64>| {
        outer.clone().flat_map(move |start| (start + 1..=outer.end).map(move |end| start..end))
    };
    let leaves: Vec<_> = (0..13).map(|index| zledger_merkle::hash_leaf(&[index])).collect();
    let tree = zledger_merkle::MemoryTree::from_leaves(leaves.clone());
    for size in 1..=13 {
        for range in list_ranges(0..size) {
            let Ok(proof) = prove_range(&tree, range.clone(), size);
            let leaves = &leaves[range.start as usize..range.end as usize];
            for subrange in list_ranges(range.clone()) {
                let Ok(expected) = prove_range(&tree, subrange.clone(), size);
                let actual =
                    zledger_merkle::narrow_range_proof(leaves, range.start, &proof, size, subrange);
                assert_eq!(actual, expected);
            }
        }
    }
}
