//! The layout of the nodes that [`Frontier::push_with`](crate::Frontier::push_with) reports.
//!
//! In post-order every node follows its children, so appending a leaf only appends nodes.

/// Returns the number of complete subtrees, leaves included, in a tree of `leaf_count` leaves.
///
/// # Panics
///
/// If `leaf_count` exceeds 2^63, where the result does not fit in a `u64`.
pub fn count_nodes(leaf_count: u64) -> u64 {
    assert!(leaf_count <= 1 << 63, "node count overflows u64 for leaf_count {leaf_count}");
    leaf_count + (leaf_count - u64::from(leaf_count.count_ones()))
}

/// Returns the post-order index of the complete subtree at `level` and `index`.
///
/// # Panics
///
/// If the subtree extends beyond the first 2^63 leaves.
pub fn get_post_order_index(level: u8, index: u64) -> u64 {
    assert!(
        level <= 63 && index < 1 << (63 - level),
        "post-order index overflows u64 for level {level}, index {index}"
    );
    // The subtree's last leaf is directly followed by the ancestors that it completes.
    let last_leaf_index = ((index + 1) << level) - 1;
    count_nodes(last_leaf_index) + u64::from(level)
}
