//! Inclusion proofs from an event up to the root of the global tree.
//!
//! A region proves its own steps of a transfer by their events. It proves the other region's steps
//! by what that region's head in the checkpoint commits to, so that serving a proof needs no WAN:
//! the source by the destination's outcome stream, and the destination by the source's counters.

use serde::{Deserialize, Serialize};
use zledger_merkle::verify_range;

use crate::encoding::{Format, Tag};
use crate::{
    BlockHeader, Checkpoint, Event, Hash, OutcomeBatch, ProtocolVersion, TreeHead,
    compute_event_leaves,
};

/// Proves a transfer's events against the root of the first `checkpoint.number` checkpoints.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TransferProof {
    /// The last leaf of the global tree.
    pub checkpoint: Checkpoint,
    /// The audit path of `checkpoint`.
    pub checkpoint_path: Vec<Hash>,
    /// In this order, as far as the checkpoint covers them: the request, the destination's
    /// decision unless `outcome` has it, and the release or refund. Or only the decision.
    pub steps: Vec<EventProof>,
    /// The decision on the hold in `steps`.
    pub outcome: Option<OutcomeProof>,
}

impl Format for TransferProof {
    const TAG: Tag = Tag::TransferProof;

    fn get_version(&self) -> ProtocolVersion {
        let events = self.steps.iter().map(|step| step.event.get_version());
        let channel_batch = self.outcome.iter().map(|outcome| outcome.channel_batch.get_version());
        let earlier = self.outcome.iter().filter_map(|outcome| outcome.earlier.as_ref());
        let checkpoints = earlier.map(|earlier| &earlier.checkpoint).chain([&self.checkpoint]);
        ProtocolVersion::find_highest(
            events.chain(channel_batch).chain(checkpoints.map(Format::get_version)),
        )
    }
}

/// Proves one event against a head of the region that `header` names.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EventProof {
    /// The event.
    pub event: Event<'static>,
    /// Its index in the block.
    pub index: u32,
    /// The audit path of `event` in `header.events`.
    pub event_path: Vec<Hash>,
    /// The header of the block.
    pub header: BlockHeader,
    /// The audit path of `header` in the head's `blocks`.
    pub header_path: Vec<Hash>,
}

/// Proves consecutive events of one block against a head of its region.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EventRangeProof {
    /// The events.
    pub events: Vec<Event<'static>>,
    /// The index of `events[0]` in the block.
    pub first_index: u32,
    /// The range proof of `events` in `header.events`.
    pub event_hashes: Vec<Hash>,
    /// The header of the block.
    pub header: BlockHeader,
    /// The range proof of `header` in the head's `blocks`.
    pub header_hashes: Vec<Hash>,
}

impl EventRangeProof {
    /// Returns whether the header tree `blocks` commits to the events.
    pub fn is_included_in(&self, blocks: &TreeHead) -> bool {
        let Self { events, first_index, event_hashes, header, header_hashes } = self;
        let Ok(leaves) = compute_event_leaves(events, *first_index) else { return false };
        verify_range(&leaves, (*first_index).into(), event_hashes, &header.events).is_ok()
            && header.height.checked_sub(1).is_some_and(|index| {
                verify_range(&[header.compute_hash()], index, header_hashes, blocks).is_ok()
            })
    }
}

/// Proves the destination's decision on a hold against its outcome stream for the source.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OutcomeProof {
    /// The channel batch that contains the hold's sequence number. It has no id, account or amount.
    pub channel_batch: OutcomeBatch,
    /// Its index in the stream.
    pub index: u64,
    /// The audit path of `channel_batch` in the stream's tree.
    pub path: Vec<Hash>,
    /// The checkpoint with the head that has this tree, if it is not the proof's own.
    pub earlier: Option<EarlierCheckpoint>,
}

/// A checkpoint before that of a [`TransferProof`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EarlierCheckpoint {
    /// The checkpoint.
    pub checkpoint: Checkpoint,
    /// Its audit path under the proof's root.
    pub path: Vec<Hash>,
}
