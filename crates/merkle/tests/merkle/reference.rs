//! A naive transcription of RFC 6962, section 2.1, which shares no logic with the crate.

use sha2::{Digest, Sha256};
use zledger_merkle::Hash;

pub fn hash_parts(parts: &[&[u8]]) -> Hash {
    Hash(Sha256::digest(parts.concat()).into())
}

/// `MTH(D[n])`.
pub fn compute_root(leaves: &[Hash]) -> Hash {
    match leaves {
        [] => hash_parts(&[]),
        [leaf] => *leaf,
        _ => {
            let (left, right) = split_leaves(leaves);
            hash_parts(&[&[1], &compute_root(left).0, &compute_root(right).0])
        }
    }
}

/// `PATH(m, D[n])`.
pub fn compute_path(index: usize, leaves: &[Hash]) -> Vec<Hash> {
    if leaves.len() == 1 {
        return vec![];
    }
    let (left, right) = split_leaves(leaves);
    if index < left.len() {
        [compute_path(index, left), vec![compute_root(right)]].concat()
    } else {
        [compute_path(index - left.len(), right), vec![compute_root(left)]].concat()
    }
}

/// `SUBPROOF(m, D[n], b)`.
pub fn compute_subproof(old_size: usize, leaves: &[Hash], is_root_known: bool) -> Vec<Hash> {
    if old_size == leaves.len() {
        return if is_root_known { vec![] } else { vec![compute_root(leaves)] };
    }
    let (left, right) = split_leaves(leaves);
    if old_size <= left.len() {
        [compute_subproof(old_size, left, is_root_known), vec![compute_root(right)]].concat()
    } else {
        [compute_subproof(old_size - left.len(), right, false), vec![compute_root(left)]].concat()
    }
}

fn split_leaves(leaves: &[Hash]) -> (&[Hash], &[Hash]) {
    leaves.split_at(leaves.len().next_power_of_two() / 2)
}
