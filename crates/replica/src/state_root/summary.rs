//! What [`StateRoot::summary`](zledger_types::StateRoot::summary) commits to.

use std::io;
use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zledger_types::encoding::{Format, Tag};
use zledger_types::{CHANNEL_BATCHES_PER_PAGE, HoldBatch, ProtocolVersion, TreeHead};

use crate::history::HashedFile;

pub(crate) const SUMMARY_PAGE_BYTES: usize = 128 << 10;

/// A replica's state at a capture, other than the accounts and the sections.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct ReplicaSummary {
    /// The first chunk of a snapshot, with the lengths of only the files that execution appends to.
    pub layout: Bytes,
    /// See [`Snapshot::encode_summary`](zledger_state::Snapshot::encode_summary).
    pub state: Bytes,
    pub checkpoints: TreeHead,
    /// One per region.
    pub peers: Vec<PeerSummary>,
}

impl Format for ReplicaSummary {
    const TAG: Tag = Tag::ReplicaSummary;

    fn get_version(&self) -> ProtocolVersion {
        ProtocolVersion::V4
    }
}

/// The files of the streams to one region.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct PeerSummary {
    pub holds: TreeHead,
    pub outcomes: TreeHead,
    /// The indexes of the stored channel batches that have an open hold.
    pub open_channel_batches: Range<u64>,
    /// The tree of those channel batches.
    pub open_tree: TreeHead,
}

impl PeerSummary {
    pub fn count_open_channel_batches(&self) -> u64 {
        self.open_channel_batches.end - self.open_channel_batches.start
    }

    /// Returns one page of the open channel batches, from the leaf `first_index` on.
    pub fn read_channel_batches(
        &self,
        outbox: &HashedFile,
        first_index: u64,
    ) -> io::Result<Vec<Bytes>> {
        let start = self.open_channel_batches.start + first_index;
        let end = self.open_channel_batches.end.min(start + CHANNEL_BATCHES_PER_PAGE);
        // The state root must not depend on the compressor.
        let decompress = |record: Bytes| HoldBatch::decompress(&record).map_or(record, Bytes::from);
        Ok(outbox.read_verified_range(start..end)?.into_iter().map(decompress).collect())
    }
}
