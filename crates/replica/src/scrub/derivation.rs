//! Compares the id index and the files of ended holds with what the verified blocks imply.
//!
//! Looking each key up would cost a random read for each event. So the pass adds up a hash of each
//! pair that a block implies, and later of each pair that a scan of the index finds.

use std::io;

use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher13;
use zledger_types::MAX_REGION_COUNT;

use super::Coverage;
use crate::context::Context;
use crate::history::{ExecutedBlock, History, INDEX_NAME, find_partition_point, unpack_position};

/// Replaces a count after a block that the pass omits.
const UNKNOWN_COUNT: u64 = u64::MAX;

/// What the blocks that the pass has verified imply.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Derivation {
    keys: KeyDigest,
    /// By region.
    resolution_counts: [u64; MAX_REGION_COUNT],
    received_counts: [u64; MAX_REGION_COUNT],
}

/// A digest of the pairs of the id index, in any order.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct KeyDigest {
    /// It is drawn after the start, so that an edit of the stopped directory cannot keep the sum.
    seed: u64,
    /// The pairs of later blocks are left out, because they may be only in memory.
    max_height: u64,
    sum: u64,
}

/// The comparison of the id index with a [`KeyDigest`].
#[derive(Serialize, Deserialize)]
pub(super) struct KeyScan {
    /// The digest of the blocks' pairs, minus that of the scanned ones.
    remainder: KeyDigest,
    /// `None` after the last key.
    next_key: Option<u64>,
}

impl Derivation {
    pub fn new(context: &Context) -> Self {
        let max_height = context.history.index.get_durable_height();
        Self {
            keys: KeyDigest { seed: context.incarnation, max_height, sum: 0 },
            resolution_counts: Default::default(),
            received_counts: Default::default(),
        }
    }

    /// Returns the result after the next `block`, unless a file has other items for it.
    pub fn add_block(mut self, history: &History, block: &ExecutedBlock) -> io::Result<Self> {
        if block.height() <= self.keys.max_height {
            let hashes = history.list_pairs(block).into_iter().map(|it| self.keys.hash_pair(it));
            self.keys.sum = hashes.fold(self.keys.sum, u64::wrapping_add);
        }
        for (peer, end_sequence, resolution) in block.list_resolutions() {
            let count = &mut self.resolution_counts[peer.index()];
            if *count == UNKNOWN_COUNT {
                let file = &history.files.peers[peer.index()].resolutions;
                let is_earlier = |index| Ok(file.read(index)?.1.position.height < block.height());
                *count = find_partition_point(0..file.len(), is_earlier)?;
            }
            history.files.verify_resolution(peer, *count, (end_sequence, resolution))?;
            *count += 1;
        }
        for (peer, channel_batch) in block.list_received_outcomes() {
            let count = &mut self.received_counts[peer.index()];
            if *count == UNKNOWN_COUNT {
                let length = history.files.peers[peer.index()].received_outcomes.records.len();
                let is_earlier = |index| {
                    Ok(history.read_outcomes(peer, index)?.first_sequence
                        < channel_batch.first_sequence)
                };
                *count = find_partition_point(0..length, is_earlier)?;
            }
            history.files.verify_received_outcomes(peer, *count, channel_batch)?;
            *count += 1;
        }
        Ok(self)
    }

    /// Records that the pass omits the next block.
    pub fn skip_block(&mut self) {
        self.resolution_counts.fill(UNKNOWN_COUNT);
        self.received_counts.fill(UNKNOWN_COUNT);
    }

    /// Records that the [`Coverage`] no longer has any block that was added.
    pub fn discard_keys(&mut self) {
        self.keys.sum = 0;
    }

    /// `height` is that of the last block that was added.
    pub fn start_key_scan(self, height: u64) -> KeyScan {
        let remainder = KeyDigest { max_height: self.keys.max_height.min(height), ..self.keys };
        KeyScan { remainder, next_key: Some(0) }
    }
}

impl KeyDigest {
    fn hash_pair(&self, (key, value): (u64, u64)) -> u64 {
        SipHasher13::new_with_keys(self.seed, 0)
            .hash([key, value].map(u64::to_le_bytes).as_flattened())
    }
}

impl KeyScan {
    /// Returns the number of bytes read, or `None` at the end. A failed call changes nothing.
    pub fn verify_next(
        &mut self,
        history: &History,
        coverage: &Coverage,
    ) -> io::Result<Option<u64>> {
        let KeyDigest { max_height, mut sum, .. } = self.remainder;
        // Since the pass began, a start may have discarded the index to fill it again.
        if history.index.get_durable_height() < max_height {
            return Ok(None);
        }
        let Some(first_key) = self.next_key else {
            let message =
                format!("{INDEX_NAME} has other keys than the blocks up to height {max_height}");
            let error = io::Error::new(io::ErrorKind::InvalidData, message);
            return if sum == 0 { Ok(None) } else { Err(error) };
        };
        let (byte_count, next_key) = history.index.scan_pairs(first_key, |key, value| {
            let height = unpack_position(value).height;
            if height <= max_height && coverage.has_height(height) {
                sum = sum.wrapping_sub(self.remainder.hash_pair((key, value)));
            }
        })?;
        (self.remainder.sum, self.next_key) = (sum, next_key);
        Ok(Some(byte_count))
    }
}
