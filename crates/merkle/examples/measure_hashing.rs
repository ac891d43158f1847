//! Times the hot hashing paths against the streaming SHA-256 API and bare compressions.
//!
//! Run with `cargo run --release -p zledger-merkle --example measure_hashing`.

use std::hint::black_box;
use std::time::Instant;

use sha2::block_api::compress256;
use sha2::{Digest, Sha256};
use zledger_merkle::{Frontier, Hash, MemoryTree, compute_root, hash_children, hash_leaf};

const LEAF_COUNT: usize = 1024;
const ITERATION_COUNT: usize = 1000;
const ROUND_COUNT: usize = 5;

/// Prints the time per leaf of `operation`, which processes `LEAF_COUNT` leaves.
fn measure_batch<T>(name: &str, mut operation: impl FnMut() -> T) {
    let start = Instant::now();
    for _ in 0..ITERATION_COUNT {
        black_box(operation());
    }
    let nanoseconds = start.elapsed().as_secs_f64() * 1e9 / (ITERATION_COUNT * LEAF_COUNT) as f64;
    println!("{name:32} {nanoseconds:6.1} ns");
}

/// Prints the time per call of `operation`.
fn measure_call<T>(name: &str, mut operation: impl FnMut() -> T) {
    measure_batch(name, || (0..LEAF_COUNT).for_each(|_| drop(black_box(operation()))));
}

fn main() {
    let leaves: Vec<Hash> = (0..LEAF_COUNT).map(|index| hash_leaf(&index.to_le_bytes())).collect();
    let (left, right, data) = (&leaves[0], &leaves[1], &[7; 50][..]);
    for _ in 0..ROUND_COUNT {
        let mut state = [0; 8];
        measure_call("chained compression", || compress256(&mut state, black_box(&[[7; 64]])));
        measure_call("streaming leaf", || {
            Sha256::new_with_prefix([0]).chain_update(black_box(data)).finalize()
        });
        measure_call("hash_leaf", || hash_leaf(black_box(data)));
        measure_call("streaming children", || {
            Sha256::new_with_prefix([1])
                .chain_update(black_box(left).0)
                .chain_update(black_box(right).0)
                .finalize()
        });
        measure_call("hash_children", || hash_children(black_box(left), black_box(right)));
        measure_batch("compute_root", || compute_root(black_box(&leaves)));
        measure_batch("MemoryTree::from_leaves", || MemoryTree::from_leaves(leaves.clone()));
        let mut frontier = Frontier::default();
        measure_call("Frontier::push", || frontier.push(*black_box(left)));
    }
}
