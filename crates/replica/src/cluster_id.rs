//! Tells apart two clusters that were created with the same trust root.
//!
//! Their logs have different entries with the same index and term, which Raft and the log repair
//! take for equal. So a cluster is identified by its *creation time*, the time of its first
//! committed block that has one, and a replica ignores messages with another creation time.
//!
//! The time is also kept in a file, for the repair of a log that has lost that block.

use std::collections::BTreeMap;
use std::io;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use zledger_consensus::Entry;
use zledger_storage::Disk;

use crate::decode_block;
use crate::hint_file::{load_hint, store_hint};

const FILE_NAME: &str = "creation-time";

pub(crate) struct ClusterId {
    creation_time_ms: OnceLock<u64>,
    /// The last committed block that was searched for the creation time.
    searched_height: AtomicU64,
    /// The time in the file.
    stored_time_ms: Mutex<Option<u64>>,
    /// The creation time of each replica whose latest message had another one.
    other_times_ms: Mutex<BTreeMap<u8, u64>>,
}

impl ClusterId {
    pub fn load(disk: &dyn Disk) -> Self {
        Self {
            creation_time_ms: OnceLock::new(),
            searched_height: AtomicU64::new(0),
            stored_time_ms: Mutex::new(Self::load_stored_time(disk)),
            other_times_ms: Mutex::default(),
        }
    }

    pub fn load_stored_time(disk: &dyn Disk) -> Option<u64> {
        load_hint(disk, FILE_NAME).and_then(|bytes| bytes.try_into().ok()).map(u64::from_le_bytes)
    }

    /// Writes the creation time to the file, once it is known and unless the file has it.
    pub fn store_creation_time(&self, disk: &dyn Disk) -> io::Result<()> {
        let stored_time_ms = *self.stored_time_ms.lock();
        if let Some(time_ms) = self.get_creation_time_ms().filter(|&it| Some(it) != stored_time_ms)
        {
            store_hint(disk, FILE_NAME, &time_ms.to_le_bytes())?.sync()?;
            disk.sync_directory()?;
            *self.stored_time_ms.lock() = Some(time_ms);
        }
        Ok(())
    }

    /// Takes the time in the file, unless the log has shown one.
    pub fn adopt_stored_time(&self) {
        if let Some(time_ms) = *self.stored_time_ms.lock() {
            self.creation_time_ms.get_or_init(|| time_ms);
        }
    }

    /// Returns `None` until a block with a time is known to be committed.
    pub fn get_creation_time_ms(&self) -> Option<u64> {
        self.creation_time_ms.get().copied()
    }

    /// Returns the last searched block. If [`Self::get_creation_time_ms`] returns `None` afterwards,
    /// no block up to it has a time.
    pub fn get_searched_height(&self) -> u64 {
        self.searched_height.load(Ordering::Acquire)
    }

    /// Call it after the block at `height` was observed.
    pub fn set_searched_height(&self, height: u64) {
        self.searched_height.store(height, Ordering::Release);
    }

    /// Takes committed entries, in order from index 1, until the creation time is known.
    pub fn observe_entries(&self, entries: &[Entry]) -> io::Result<()> {
        for entry in entries.iter().take_while(|_| self.creation_time_ms.get().is_none()) {
            self.observe_time(decode_block(entry)?.time_ms);
        }
        Ok(())
    }

    /// Like [`Self::observe_entries`], for the time of one block, which is 0 if it has none.
    pub fn observe_time(&self, time_ms: u64) {
        if time_ms > 0 {
            self.creation_time_ms.get_or_init(|| time_ms);
        }
    }

    /// Records the creation time in a message of `replica`, and returns whether to handle it.
    pub fn admit_message(&self, replica: u8, creation_time_ms: Option<u64>) -> bool {
        let mut other_times_ms = self.other_times_ms.lock();
        match creation_time_ms.zip(self.get_creation_time_ms()) {
            Some((time_ms, own_time_ms)) if time_ms != own_time_ms => {
                if other_times_ms.insert(replica, time_ms).is_none() {
                    tracing::warn!(
                        replica,
                        time_ms,
                        own_time_ms,
                        "a peer has another cluster's log"
                    );
                }
                false
            }
            _ => {
                other_times_ms.remove(&replica);
                true
            }
        }
    }

    /// Returns whether a peer is of another cluster.
    pub fn has_foreign_peer(&self) -> bool {
        !self.other_times_ms.lock().is_empty()
    }

    /// Names the peers of other clusters, if there are any, to complete "waiting for".
    pub fn describe_wait(&self) -> Option<String> {
        let (own_time_ms, others) = (self.get_creation_time_ms()?, self.other_times_ms.lock());
        (!others.is_empty()).then(|| {
            format!(
                "an operator to replace the data directories of another cluster \
                 (docs/operators/disk-faults.md, Formatting). In Unix milliseconds, this \
                 replica's cluster was created at {own_time_ms}, and that of these replicas \
                 at {:?}",
                *others
            )
        })
    }
}
