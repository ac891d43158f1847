//! The domain-separated SHA-256 functions of RFC 6962, section 2.1.
//!
//! Interior nodes and most leaves fit in two SHA-256 blocks. They are padded on the stack and
//! passed to the compression function in one call, which avoids the streaming hasher's buffering.

use sha2::block_api::compress256;
use sha2::{Digest, Sha256};

use crate::Hash;

const LEAF_PREFIX: u8 = 0;
const INTERIOR_PREFIX: u8 = 1;

const BLOCK_BYTES: usize = 64;
/// The prefix byte, the padding's `0x80` terminator and its 64-bit message length.
const OVERHEAD_BYTES: usize = 1 + 1 + 8;
const MAX_ONE_BLOCK_BYTES: usize = BLOCK_BYTES - OVERHEAD_BYTES;
const MAX_TWO_BLOCK_BYTES: usize = 2 * BLOCK_BYTES - OVERHEAD_BYTES;

/// FIPS 180-4, section 5.3.3.
const INITIAL_STATE: [u32; 8] = [
    0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19,
];

/// Returns the leaf hash `SHA-256(0x00 || data)`. Up to 54 bytes of `data` cost one compression.
#[inline]
pub fn hash_leaf(data: &[u8]) -> Hash {
    if data.len() <= MAX_ONE_BLOCK_BYTES {
        hash_blocks::<1>(LEAF_PREFIX, &[data])
    } else if data.len() <= MAX_TWO_BLOCK_BYTES {
        hash_blocks::<2>(LEAF_PREFIX, &[data])
    } else {
        Hash(Sha256::new_with_prefix([LEAF_PREFIX]).chain_update(data).finalize().into())
    }
}

/// Returns the interior node hash `SHA-256(0x01 || left || right)`.
#[inline]
pub fn hash_children(left: &Hash, right: &Hash) -> Hash {
    hash_blocks::<2>(INTERIOR_PREFIX, &[&left.0, &right.0])
}

/// Returns the root of the empty tree, the SHA-256 digest of the empty string.
pub(crate) fn hash_empty_tree() -> Hash {
    Hash(Sha256::digest([]).into())
}

/// Hashes `prefix` followed by `parts`, whose padded length must be exactly `BLOCK_COUNT` blocks.
#[inline(always)]
fn hash_blocks<const BLOCK_COUNT: usize>(prefix: u8, parts: &[&[u8]]) -> Hash {
    let mut blocks = [[0; BLOCK_BYTES]; BLOCK_COUNT];
    let message = blocks.as_flattened_mut();
    message[0] = prefix;
    let mut length = 1;
    for part in parts {
        message[length..][..part.len()].copy_from_slice(part);
        length += part.len();
    }
    message[length] = 0x80;
    message[BLOCK_COUNT * BLOCK_BYTES - 8..].copy_from_slice(&(length as u64 * 8).to_be_bytes());

    let mut state = INITIAL_STATE;
    compress256(&mut state, &blocks);
    let mut digest = [0; 32];
    digest.copy_from_slice(state.map(u32::to_be_bytes).as_flattened());
    Hash(digest)
}
