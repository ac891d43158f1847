//! Hashes of the stored bytes of the large blocks that this process has executed.
//!
//! Execution derived a block's header from these bytes. If a read returns the same ones, its events
//! match that header, and one pass of SHA-256 over about 30 bytes per transfer replaces the hashes of
//! each event and each node. The digests are only in memory, so no rewrite of a file reaches them.

use std::collections::VecDeque;

use parking_lot::Mutex;
use zledger_merkle::{hash_children, hash_leaf};
use zledger_types::Hash;

/// A smaller block gets no digest, so that live traffic does not evict those of a backlog.
const MIN_LEAF_COUNT: usize = 256;
/// A leaf and its node take three compressions. A digest of more bytes than that, as for a drain's
/// shared leaves, would cost every executor and save no reader anything.
const HASHED_BYTES_PER_LEAF: usize = 3 * 64;
/// They take 2.6 MB, and cover at least 16 million transfers.
const MAX_DIGEST_COUNT: usize = 1 << 16;

/// Ordered by height.
#[derive(Default)]
pub(super) struct BlockDigests(Mutex<VecDeque<(u64, Hash)>>);

impl BlockDigests {
    /// Records the `payload` and the encoded `record` of the block that was just executed, which has
    /// `leaf_count` events with leaves of their own.
    pub fn record_block(&self, height: u64, leaf_count: usize, payload: &[u8], record: &[u8]) {
        if leaf_count < MIN_LEAF_COUNT || leaf_count * HASHED_BYTES_PER_LEAF < payload.len() {
            return;
        }
        let digest = compute_digest(payload, record);
        let mut digests = self.0.lock();
        if digests.len() == MAX_DIGEST_COUNT {
            digests.pop_front();
        }
        digests.push_back((height, digest));
    }

    /// Returns whether the block at `height` is known to have been executed with these bytes.
    pub fn matches_block(&self, height: u64, payload: &[u8], record: &[u8]) -> bool {
        self.get_digest(height).is_some_and(|digest| digest == compute_digest(payload, record))
    }

    fn get_digest(&self, height: u64) -> Option<Hash> {
        let digests = self.0.lock();
        digests.binary_search_by_key(&height, |item| item.0).ok().map(|index| digests[index].1)
    }
}

fn compute_digest(payload: &[u8], record: &[u8]) -> Hash {
    hash_children(&hash_leaf(payload), &hash_leaf(record))
}
