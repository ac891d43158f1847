//! Tells apart two clusters that were created with the same trust root.
//!
//! Their logs have different entries with the same index and term, which Raft and the log repair
//! take for equal. So a cluster is identified by its *creation time*, the time of its first
//! committed block that has one, and a replica ignores messages with another creation time.

use std::collections::BTreeMap;
use std::io;
use std::sync::OnceLock;

use parking_lot::Mutex;
use zledger_consensus::Entry;

use crate::decode_block;

#[derive(Default)]
pub(crate) struct ClusterId {
    creation_time_ms: OnceLock<u64>,
    /// The creation time of each replica whose latest message had another one.
    other_times_ms: Mutex<BTreeMap<u8, u64>>,
}

impl ClusterId {
    /// Returns `None` until a block with a time is known to be committed.
    pub fn get_creation_time_ms(&self) -> Option<u64> {
        self.creation_time_ms.get().copied()
    }

    /// Takes committed entries, in order from index 1, until the creation time is known.
    pub fn observe_entries(&self, entries: &[Entry]) -> io::Result<()> {
        for entry in entries.iter().take_while(|_| self.creation_time_ms.get().is_none()) {
            if let time_ms @ 1.. = decode_block(entry)?.time_ms {
                self.creation_time_ms.get_or_init(|| time_ms);
            }
        }
        Ok(())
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

    /// Returns whether a peer is of a cluster that was created later.
    pub fn is_superseded(&self) -> bool {
        self.other_times_ms.lock().values().max().copied() > self.get_creation_time_ms()
    }

    /// Names the peers of other clusters, if there are any, to complete "waiting for".
    pub fn describe_wait(&self) -> Option<String> {
        let (own_time_ms, others) = (self.get_creation_time_ms()?, self.other_times_ms.lock());
        (!others.is_empty()).then(|| {
            format!(
                "an operator to replace the data directories of another cluster (docs/storage.md, \
                 Formatting). In Unix milliseconds, this replica's cluster was created at \
                 {own_time_ms}, and that of these replicas at {:?}",
                *others
            )
        })
    }
}
