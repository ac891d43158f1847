//! Inclusion proofs from an event up to the root of the global tree.

use serde::{Deserialize, Serialize};

use crate::encoding::{Format, Tag};
use crate::{BlockHeader, Checkpoint, Event, Hash};

/// Proves a transfer's events against the root of the first `checkpoint.number` checkpoints.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TransferProof {
    /// The last leaf of the global tree.
    pub checkpoint: Checkpoint,
    /// The audit path of `checkpoint`.
    pub checkpoint_path: Vec<Hash>,
    /// In this order, as far as the checkpoint covers them: the request, the destination's
    /// decision, and the release or refund.
    pub steps: Vec<EventProof>,
}

impl Format for TransferProof {
    const TAG: Tag = Tag::TransferProof;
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
