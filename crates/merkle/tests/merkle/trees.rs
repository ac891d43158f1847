//! Hash functions, tree builders and the post-order layout.

use zledger_merkle::*;

use crate::fixtures::{compute_expected_head, create_leaves, create_tree};
use crate::reference;

/// Stores nodes in post-order, as an append-only file would.
struct PostOrderNodes(Vec<Hash>);

impl NodeSource for PostOrderNodes {
    type Error = (u8, u64);

    fn get_node(&self, level: u8, index: u64) -> Result<Hash, Self::Error> {
        self.0.get(get_post_order_index(level, index) as usize).copied().ok_or((level, index))
    }
}

#[test]
fn hash_leaf_matches_sha256_at_every_padding_boundary() {
    let data: Vec<u8> = (1..=255).collect();
    for length in 0..=data.len() {
        let expected = reference::hash_parts(&[&[0], &data[..length]]);
        assert_eq!(hash_leaf(&data[..length]), expected, "length {length}");
    }
}

#[test]
fn default_head_is_the_empty_tree() {
    let root = "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855".parse().unwrap();
    assert_eq!(TreeHead::default(), TreeHead { size: 0, root });
}

#[test]
fn all_builders_match_the_reference() {
    let full_tree = create_tree(130);
    let mut tree = MemoryTree::default();
    let mut frontier = Frontier::default();
    for (size, leaf) in (0..).zip(create_leaves(130)) {
        let expected = compute_expected_head(size);
        assert_eq!(compute_root(&create_leaves(size)), expected.root);
        assert_eq!(compute_tree_head(&full_tree, size), Ok(expected));
        assert_eq!((frontier.size(), frontier.head()), (size, expected));
        assert_eq!(tree.head(), expected);
        assert_eq!(tree, create_tree(size));
        tree.push(leaf);
        frontier.push(leaf);
    }
}

#[test]
fn post_order_index_locates_every_reported_node() {
    let leaves = create_leaves(130);
    let mut frontier = Frontier::default();
    let mut nodes = PostOrderNodes(vec![]);
    for &leaf in &leaves {
        assert_eq!(count_nodes(frontier.size()), nodes.0.len() as u64);
        frontier.push_with(leaf, |node| nodes.0.push(node));
    }
    for level in 0..8 {
        for (index, subtree) in (0..).zip(leaves.chunks_exact(1 << level)) {
            assert_eq!(nodes.get_node(level, index), Ok(reference::compute_root(subtree)));
        }
    }
}

#[test]
fn source_errors_propagate() {
    let nodes = PostOrderNodes(vec![]);
    assert_eq!(compute_tree_head(&nodes, 4), Err((2, 0)));
    assert_eq!(prove_inclusion(&nodes, 2, 4), Err((0, 3)));
    assert_eq!(prove_consistency(&nodes, 2, 4), Err((1, 1)));
}

#[test]
#[should_panic(expected = "no complete subtree at level 1, index 1")]
fn reading_an_incomplete_subtree_panics() {
    let _ = create_tree(3).get_node(1, 1);
}

#[test]
fn runs_of_equal_leaves_have_the_root_of_any_other_leaves() {
    for (first_length, run_length) in (0..9).flat_map(|first| (1..40).map(move |run| (first, run)))
    {
        let runs = [(b"a", first_length), (b"b", run_length), (b"a", 5)];
        let leaves =
            runs.map(|(data, length)| vec![zledger_merkle::hash_leaf(data); length]).concat();
        assert_eq!(MemoryTree::from_leaves(leaves.clone()).head().root, compute_root(&leaves));
    }
}
