//! Arithmetic at sizes up to `u64::MAX`.

use std::convert::Infallible;
use std::iter;

use zledger_merkle::*;

use crate::fixtures::assert_exact_proof;

const SIZES: [u64; 8] =
    [1, 3, (1 << 32) + 1, (1 << 63) - 1, 1 << 63, (1 << 63) + 1, u64::MAX - 1, u64::MAX];

/// A tree of `u64::MAX` equal leaves, in which a node depends only on its level.
struct UniformTree {
    nodes_by_level: Vec<Hash>,
}

impl UniformTree {
    fn new(leaf: Hash) -> Self {
        let nodes = iter::successors(Some(leaf), |node| Some(hash_children(node, node)));
        Self { nodes_by_level: nodes.take(64).collect() }
    }
}

impl NodeSource for UniformTree {
    type Error = Infallible;

    fn get_node(&self, level: u8, index: u64) -> Result<Hash, Infallible> {
        assert!(index < u64::MAX >> level, "no complete subtree at level {level}, index {index}");
        Ok(self.nodes_by_level[usize::from(level)])
    }
}

#[test]
fn range_proofs_do_not_overflow() {
    let leaf = hash_leaf(b"leaf");
    let tree = UniformTree::new(leaf);
    for size in SIZES {
        let Ok(head) = compute_tree_head(&tree, size);
        for start in [0, size / 2, size.saturating_sub(3), size - 1] {
            let leaf_count = (size - start).min(3);
            let leaves = vec![leaf; leaf_count as usize];
            let Ok(proof) = prove_range(&tree, start..start + leaf_count, size);
            assert_exact_proof(&proof, |proof| verify_range(&leaves, start, proof, &head));
        }
    }
}

#[test]
fn consistency_proofs_do_not_overflow() {
    let tree = UniformTree::new(hash_leaf(b"leaf"));
    let heads = SIZES.map(|size| compute_tree_head(&tree, size).unwrap());
    for (index, old) in heads.iter().enumerate() {
        for new in &heads[index..] {
            let Ok(proof) = prove_consistency(&tree, old.size, new.size);
            assert_exact_proof(&proof, |proof| verify_consistency(old, new, proof));
        }
    }
}

#[test]
fn post_order_layout_reaches_its_limit() {
    assert_eq!(count_nodes(1 << 63), u64::MAX);
    assert_eq!(get_post_order_index(63, 0), u64::MAX - 1);
    assert_eq!(get_post_order_index(0, (1 << 63) - 1), u64::MAX - 64);
}

#[test]
#[should_panic(expected = "post-order index overflows u64 for level 63, index 1")]
fn post_order_index_beyond_its_limit_panics() {
    get_post_order_index(63, 1);
}
