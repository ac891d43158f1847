//! Corruption in the summary, which the index repairs by itself.

use std::collections::BTreeSet;
use std::io;

use parking_lot::Mutex;

#[derive(Default)]
pub(super) struct SummaryCorruption {
    /// The shards that must be written again from the runs.
    shard_indexes: Mutex<BTreeSet<usize>>,
    /// The latest finding that the caller has not taken.
    finding: Mutex<Option<String>>,
}

impl SummaryCorruption {
    /// Records a corruption error in `result` as a finding, and then returns `None`.
    pub fn absorb_corruption<T>(&self, result: io::Result<T>) -> io::Result<Option<T>> {
        match result {
            Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                *self.finding.lock() = Some(error.to_string());
                Ok(None)
            }
            result => result.map(Some),
        }
    }

    /// Like [`Self::absorb_corruption`], with one finding until the shard is repaired.
    pub fn check_shard<T>(
        &self,
        shard_index: usize,
        result: io::Result<T>,
    ) -> io::Result<Option<T>> {
        let is_corrupted =
            matches!(&result, Err(error) if error.kind() == io::ErrorKind::InvalidData);
        if is_corrupted && !self.shard_indexes.lock().insert(shard_index) {
            return Ok(None);
        }
        self.absorb_corruption(result)
    }

    pub fn get_first_shard(&self) -> Option<usize> {
        self.shard_indexes.lock().first().copied()
    }

    pub fn clear_shard(&self, shard_index: usize) {
        self.shard_indexes.lock().remove(&shard_index);
    }

    pub fn take_finding(&self) -> Option<String> {
        self.finding.lock().take()
    }
}
