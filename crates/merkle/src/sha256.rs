//! The domain-separated SHA-256 functions of RFC 6962, section 2.1.
//!
//! Interior nodes and most leaves fit in two SHA-256 blocks. They are padded on the stack and
//! passed to the compression function in one call, which avoids the streaming hasher's buffering.

#[cfg(target_arch = "x86_64")]
mod avx512;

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
/// The number of messages that are hashed at once. That takes as long as a quarter of them singly.
const LANE_COUNT: usize = 16;

/// A padded message.
type Message<const BLOCK_COUNT: usize> = [[u8; BLOCK_BYTES]; BLOCK_COUNT];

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

/// Returns the parent of each of `pairs`. It hashes those for whose index `find_parent` has none.
pub(crate) fn hash_pairs(
    pairs: &[[Hash; 2]],
    find_parent: impl Fn(usize) -> Option<Hash>,
) -> Vec<Hash> {
    let mut parents = vec![Hash::default(); pairs.len()];
    let mut batch = Batch::<2>::default();
    for (index, [left, right]) in pairs.iter().enumerate() {
        match find_parent(index) {
            Some(parent) => parents[index] = parent,
            None => batch.push_message(INTERIOR_PREFIX, &[&left.0, &right.0], index, &mut parents),
        }
    }
    batch.hash_messages(&mut parents);
    parents
}

/// Computes [`hash_leaf`] of many inputs, several at a time where the CPU can.
pub struct LeafHasher {
    /// Those that wait in a batch are placeholders.
    leaves: Vec<Hash>,
    one_block: Batch<1>,
    two_blocks: Batch<2>,
}

impl LeafHasher {
    /// Returns a hasher with room for `leaf_count` leaves.
    pub fn with_capacity(leaf_count: usize) -> Self {
        let (one_block, two_blocks) = Default::default();
        Self { leaves: Vec::with_capacity(leaf_count), one_block, two_blocks }
    }

    /// Appends the leaf of `data`.
    #[inline]
    pub fn push(&mut self, data: &[u8]) {
        let (index, leaves) = (self.leaves.len(), &mut self.leaves);
        leaves.push(Hash::default());
        if data.len() <= MAX_ONE_BLOCK_BYTES {
            self.one_block.push_message(LEAF_PREFIX, &[data], index, leaves);
        } else if data.len() <= MAX_TWO_BLOCK_BYTES {
            self.two_blocks.push_message(LEAF_PREFIX, &[data], index, leaves);
        } else {
            leaves[index] = hash_leaf(data);
        }
    }

    /// Appends a leaf that is already hashed.
    #[inline]
    pub fn push_leaf(&mut self, leaf: Hash) {
        self.leaves.push(leaf);
    }

    /// Returns the number of leaves so far.
    pub fn count_leaves(&self) -> usize {
        self.leaves.len()
    }

    /// Returns the leaves in the order of their inputs.
    pub fn into_leaves(mut self) -> Vec<Hash> {
        self.one_block.hash_messages(&mut self.leaves);
        self.two_blocks.hash_messages(&mut self.leaves);
        self.leaves
    }
}

/// Padded messages of one length, each with the index at which its digest is stored.
struct Batch<const BLOCK_COUNT: usize> {
    messages: [Message<BLOCK_COUNT>; LANE_COUNT],
    output_indexes: [usize; LANE_COUNT],
    length: usize,
}

impl<const BLOCK_COUNT: usize> Default for Batch<BLOCK_COUNT> {
    fn default() -> Self {
        Self { messages: [[[0; _]; _]; _], output_indexes: [0; _], length: 0 }
    }
}

impl<const BLOCK_COUNT: usize> Batch<BLOCK_COUNT> {
    #[inline(always)]
    fn push_message(&mut self, prefix: u8, parts: &[&[u8]], index: usize, output: &mut [Hash]) {
        write_message(prefix, parts, &mut self.messages[self.length]);
        self.output_indexes[self.length] = index;
        self.length += 1;
        if self.length == LANE_COUNT {
            self.hash_messages(output);
        }
    }

    /// Stores the digests in `output`, and empties the batch.
    fn hash_messages(&mut self, output: &mut [Hash]) {
        let indexes = &self.output_indexes[..std::mem::take(&mut self.length)];
        #[cfg(target_arch = "x86_64")]
        if indexes.len() >= LANE_COUNT / 4
            && let Some(digests) = avx512::hash_lanes(&self.messages)
        {
            return indexes
                .iter()
                .zip(digests)
                .for_each(|(&index, digest)| output[index] = Hash(digest));
        }
        indexes
            .iter()
            .zip(&self.messages)
            .for_each(|(&index, message)| output[index] = hash_message(message));
    }
}

#[inline(always)]
fn hash_blocks<const BLOCK_COUNT: usize>(prefix: u8, parts: &[&[u8]]) -> Hash {
    let mut message = [[0; BLOCK_BYTES]; BLOCK_COUNT];
    write_message(prefix, parts, &mut message);
    hash_message(&message)
}

/// Pads `prefix` followed by `parts`, whose padded length must be exactly `BLOCK_COUNT` blocks.
#[inline(always)]
fn write_message<const BLOCK_COUNT: usize>(
    prefix: u8,
    parts: &[&[u8]],
    blocks: &mut Message<BLOCK_COUNT>,
) {
    let message = blocks.as_flattened_mut();
    message.fill(0);
    message[0] = prefix;
    let mut length = 1;
    for part in parts {
        message[length..][..part.len()].copy_from_slice(part);
        length += part.len();
    }
    message[length] = 0x80;
    message[BLOCK_COUNT * BLOCK_BYTES - 8..].copy_from_slice(&(length as u64 * 8).to_be_bytes());
}

#[inline(always)]
fn hash_message(blocks: &[[u8; BLOCK_BYTES]]) -> Hash {
    let mut state = INITIAL_STATE;
    compress256(&mut state, blocks);
    let mut digest = [0; 32];
    digest.copy_from_slice(state.map(u32::to_be_bytes).as_flattened());
    Hash(digest)
}
