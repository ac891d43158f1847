//! Tells apart the epochs of a region, and two clusters that were created with the same trust root.
//!
//! Their logs have different entries with the same index and term, which Raft and the log repair
//! take for equal. So a cluster is identified by its *creation time*, the time of its first
//! committed block that has one, and a replica ignores messages with another creation time.
//!
//! That time is the *tag* of its messages. From the first recovery on, the tag has the random id of
//! the sender's epoch instead, and a replica handles only messages with its own.
//!
//! The time is also kept in a file, for the repair of a log that has lost that block.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use zledger_consensus::{Entry, get_epoch_number};
use zledger_storage::Disk;

use crate::checksummed_file::{load_checksummed_file, store_checksummed_file};
use crate::decode_block;

const FILE_NAME: &str = "creation-time";
/// Set in the tag of an epoch, which then exceeds every creation time.
const EPOCH_TAG_FLAG: u64 = 1 << 63;

pub(crate) struct ClusterId {
    creation_time_ms: OnceLock<u64>,
    /// The last committed block that was searched for the creation time.
    searched_height: AtomicU64,
    /// The time in the file.
    stored_time_ms: Mutex<Option<u64>>,
    /// The creation time of each replica whose latest message had another one.
    other_times_ms: Mutex<BTreeMap<u8, u64>>,
    /// It is 0 until the first recovery.
    epoch_id: AtomicU64,
    /// The epoch's id of each replica whose latest message had another one.
    other_epoch_ids: Mutex<BTreeMap<u8, u64>>,
}

impl ClusterId {
    pub fn load(disk: &dyn Disk, epoch_id: u64) -> Self {
        Self {
            creation_time_ms: OnceLock::new(),
            searched_height: AtomicU64::new(0),
            stored_time_ms: Mutex::new(Self::load_stored_time(disk)),
            other_times_ms: Mutex::default(),
            epoch_id: epoch_id.into(),
            other_epoch_ids: Mutex::default(),
        }
    }

    pub fn load_stored_time(disk: &dyn Disk) -> Option<u64> {
        load_checksummed_file(disk, FILE_NAME)
            .and_then(|bytes| bytes.try_into().ok())
            .map(u64::from_le_bytes)
    }

    /// Writes the creation time to the file, once it is known and unless the file has it.
    pub fn store_creation_time(&self, disk: &dyn Disk) -> io::Result<()> {
        let stored_time_ms = *self.stored_time_ms.lock();
        if let Some(time_ms) = self.get_creation_time_ms().filter(|&it| Some(it) != stored_time_ms)
        {
            store_checksummed_file(disk, FILE_NAME, &time_ms.to_le_bytes())?.sync()?;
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

    /// Like [`Self::get_creation_time_ms`], but falls back to the time in the file.
    pub fn find_creation_time(&self) -> Option<u64> {
        self.get_creation_time_ms().or(*self.stored_time_ms.lock())
    }

    pub fn get_epoch_id(&self) -> u64 {
        self.epoch_id.load(Ordering::Relaxed)
    }

    pub fn set_epoch_id(&self, id: u64) {
        self.epoch_id.store(id, Ordering::Relaxed);
        self.other_epoch_ids.lock().clear();
    }

    /// Returns the tag of this replica's messages.
    pub fn get_tag(&self) -> Option<u64> {
        match self.get_epoch_id() {
            0 => self.get_creation_time_ms(),
            id => Some(id | EPOCH_TAG_FLAG),
        }
    }

    /// Returns, and forgets, the replicas that were heard from outside this epoch and no later one.
    pub fn take_earlier_peers(&self) -> BTreeSet<u8> {
        let (number, mut ids) =
            (get_epoch_number(self.get_epoch_id()), self.other_epoch_ids.lock());
        ids.extract_if(.., |_, id| get_epoch_number(*id) <= number).map(|it| it.0).collect()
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

    /// Records the `tag` of a message of `replica`, and returns whether to handle the message.
    pub fn admit_message(&self, replica: u8, tag: Option<u64>) -> bool {
        let epoch_id = tag.and_then(|tag| tag.checked_sub(EPOCH_TAG_FLAG)).unwrap_or(0);
        if epoch_id != self.get_epoch_id() {
            self.other_epoch_ids.lock().insert(replica, epoch_id);
            return false;
        }
        self.other_epoch_ids.lock().remove(&replica);
        self.admit_cluster(replica, tag.filter(|_| epoch_id == 0))
    }

    /// Like [`Self::admit_message`], in any epoch. A repair compares the terms of its entries, and
    /// must not wait for a recovery that waits for the repaired replica.
    pub fn admit_cluster(&self, replica: u8, creation_time_ms: Option<u64>) -> bool {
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

    /// Names the peers of other epochs or clusters, if there are any, to complete "waiting for".
    pub fn describe_wait(&self) -> Option<String> {
        self.describe_other_clusters().or_else(|| {
            let (number, ids) =
                (get_epoch_number(self.get_epoch_id()), self.other_epoch_ids.lock());
            let numbers =
                BTreeMap::from_iter(ids.iter().map(|(it, &id)| (it, get_epoch_number(id))));
            (!numbers.is_empty()).then(|| {
                format!(
                    "a leader of one epoch (docs/operators/recovery.md); this replica is in epoch \
                     {number}, and these are in others: {numbers:?}"
                )
            })
        })
    }

    fn describe_other_clusters(&self) -> Option<String> {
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
