//! The durable state of one group member, and the interface through which it is read back.

use std::io;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// One entry of the replicated log. Indexes start at 1.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Entry {
    /// Position in the log.
    pub index: u64,
    /// Term of the leader that created the entry.
    pub term: u64,
    /// Data that belongs to the consensus layer. Storage keeps it and applications ignore it.
    pub context: Bytes,
    /// Application data. Empty in the entries that the consensus layer creates.
    pub payload: Bytes,
}

/// Identifies an entry. Positions are ordered as the ends of logs are in an election.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct LogPosition {
    /// Term of the entry.
    pub term: u64,
    /// Index of the entry.
    pub index: u64,
}

/// The election state that must be durable before a message depends on it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct HardState {
    /// Latest term seen.
    pub term: u64,
    /// The member that received this member's vote in `term`.
    pub vote: Option<u8>,
    /// A lower bound of the commit index. It never exceeds the last index stored with it.
    pub commit_index: u64,
    /// The last configuration entry up to `commit_index`, or 0. It spares a start the search.
    pub configuration_index: u64,
}

/// Read access to the entries that were reported durable. Every entry stays readable.
pub trait LogSource {
    /// Returns the entries of `first_index..end_index` that fit in `max_bytes`, and at least one.
    fn read_entries(
        &self,
        first_index: u64,
        end_index: u64,
        max_bytes: u64,
    ) -> io::Result<Vec<Entry>>;

    /// Returns the term of the entry at `index`.
    fn get_term(&self, index: u64) -> io::Result<u64>;

    /// Returns whether a read from `first_index`, and the term before it, would not wait for a
    /// disk. If not, the source loads some of `first_index..end_index`, and has its caller poll
    /// again. Such a source may return fewer entries than fit in `max_bytes`.
    fn prepare_entries(&self, _first_index: u64, _end_index: u64) -> bool {
        true
    }

    /// Like [`Self::prepare_entries`], for the term at `index`, which is not the last one.
    fn prepare_term(&self, _index: u64) -> bool {
        true
    }

    /// Forgets what was prepared, because stored entries are being replaced.
    fn discard_prepared(&self) {}
}
