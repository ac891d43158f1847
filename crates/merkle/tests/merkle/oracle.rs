//! Byte-for-byte comparison with an independent RFC 6962 implementation.

use ct_merkle::mem_backed_tree::MemoryBackedTree;
use sha2::Sha256;
use zledger_merkle::{Hash, prove_consistency, prove_inclusion};

use crate::fixtures::create_tree;

fn encode_proof(proof: &[Hash]) -> Vec<u8> {
    proof.iter().flat_map(|hash| hash.0).collect()
}

#[test]
fn roots_and_proofs_match_ct_merkle() {
    let mut oracle = MemoryBackedTree::<Sha256, [u8; 8]>::new();
    for size in 1..=260_u64 {
        oracle.push((size - 1).to_be_bytes());
        let tree = create_tree(size);
        assert_eq!(tree.head().root.0[..], oracle.root().as_bytes()[..], "size {size}");
        for index in 0..size {
            let Ok(proof) = prove_inclusion(&tree, index, size);
            let expected = oracle.prove_inclusion(index as usize);
            assert_eq!(encode_proof(&proof), expected.as_bytes(), "index {index}, size {size}");
        }
        for old_size in 1..=size {
            let Ok(proof) = prove_consistency(&tree, old_size, size);
            let expected = oracle.prove_consistency((size - old_size) as usize);
            assert_eq!(encode_proof(&proof), expected.as_bytes(), "sizes {old_size} and {size}");
        }
    }
}
