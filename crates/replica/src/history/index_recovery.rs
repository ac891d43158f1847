//! Ties the id index to the chain, because a key that the index lacks is paid as a new one.
//!
//! The index stores a fingerprint of its secret and of the header at its durable height. A start
//! compares that with the chain: at once if the snapshot covers the height, and otherwise when it
//! executes that block. An index that ends below the snapshot is completed from the stored blocks.
//! No lookup covers any block until both are done.

use std::io;
use std::sync::atomic::{AtomicU64, Ordering};

use siphasher::sip::SipHasher13;
use zledger_storage::Index;
use zledger_types::Hash;

use super::{Files, History, INDEX_NAME};
use crate::archive::is_archive_error;

/// One step indexes blocks until they have this weight.
const STEP_WEIGHT: usize = 16 << 10;

/// The state of the index at the start, and the progress since.
pub(crate) struct IndexRecovery {
    hasher: SipHasher13,
    stored_height: u64,
    stored_fingerprint: u64,
    snapshot_height: u64,
    /// The index has the keys of the blocks up to at least this height.
    indexed_height: AtomicU64,
}

impl IndexRecovery {
    pub fn new(index: &Index, index_secret: &[u8; 16], snapshot_height: u64) -> Self {
        Self {
            hasher: SipHasher13::new_with_key(index_secret),
            stored_height: index.get_durable_height(),
            stored_fingerprint: index.get_durable_fingerprint(),
            snapshot_height,
            indexed_height: index.get_durable_height().into(),
        }
    }

    /// Fails if the stored index ends within `files`, and was not made from their blocks.
    pub fn check_files(&self, files: &Files) -> io::Result<()> {
        if !(1..=self.snapshot_height).contains(&self.stored_height) {
            return Ok(());
        }
        self.check_block(self.stored_height, files.read_header_hash(self.stored_height)?)
    }

    /// Fails if the stored index ends at `height`, and has another secret or `header_hash`.
    pub(super) fn check_block(&self, height: u64, header_hash: Hash) -> io::Result<()> {
        if height == self.stored_height
            && self.compute_fingerprint(header_hash) != self.stored_fingerprint
        {
            let message = format!(
                "{INDEX_NAME} at height {height} belongs to another history or identity file"
            );
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        Ok(())
    }

    /// Returns whether the index is known to have every key up to the executed `height`.
    pub(super) fn covers_height(&self, height: u64) -> bool {
        height >= self.stored_height && self.count_unindexed_blocks() == 0
    }

    /// Returns the number of blocks that must be indexed before execution can continue.
    pub fn count_unindexed_blocks(&self) -> u64 {
        self.snapshot_height.saturating_sub(self.indexed_height.load(Ordering::Acquire))
    }

    pub fn compute_fingerprint(&self, header_hash: Hash) -> u64 {
        // The suffix makes release 0.3, which has other payment keys, refuse this index.
        self.hasher.hash(&[&header_hash.0[..], &[1]].concat())
    }
}

impl History {
    /// Returns the fingerprint of an index that ends at the executed `height`.
    pub fn compute_index_fingerprint(&self, height: u64) -> io::Result<u64> {
        Ok(self.index_recovery.compute_fingerprint(self.files.read_header_hash(height)?))
    }

    /// Returns whether the index can take the keys of the next block.
    pub fn can_append(&self) -> bool {
        self.index_recovery.count_unindexed_blocks() == 0 && !self.index.is_full()
    }

    /// Indexes some of the stored blocks that the index lacks. Returns whether the next call can
    /// follow at once.
    pub fn index_stored_blocks(&self) -> io::Result<bool> {
        let IndexRecovery { indexed_height, snapshot_height, .. } = &self.index_recovery;
        if self.index_recovery.count_unindexed_blocks() == 0 || self.index.is_full() {
            return Ok(false);
        }
        let mut weight = 0;
        for block in self.scan_blocks(indexed_height.load(Ordering::Acquire) + 1..=*snapshot_height)
        {
            let block = match block {
                Err(error) if is_archive_error(&error) => return Ok(false),
                result => result?,
            };
            self.insert_keys(&block);
            indexed_height.store(block.height(), Ordering::Release);
            weight += block.get_weight();
            if weight >= STEP_WEIGHT {
                break;
            }
        }
        Ok(true)
    }
}
