//! The messages about state roots and snapshots between the replicas of one region.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zledger_types::{
    CertifiedStateRoot, EndorsedMemberSet, Hash, RegionId, ReplicaSignature, StateRoot,
};

/// A message of protocol version 4. Each may be lost, and is then repeated.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum SnapshotMessage {
    /// The sender's root, for the leader.
    Signature(StateRoot, ReplicaSignature),
    /// Asks the leader to retain a state for an auditor. There is no answer.
    CaptureRequest,
    /// Asks for a state to install.
    OfferRequest,
    /// The answer: the region has no root yet.
    NoRoot,
    /// The answer: the region is about to capture or certify a state.
    OfferPending,
    /// The answer: the replicas retain the state of this root.
    Offer(Offer),
    /// Asks for leaves of a tree.
    PartRequest(PartRequest),
    /// The answer.
    PartReply {
        /// The request.
        request: PartRequest,
        /// `None` if the sender lacks the part.
        part: Option<Part>,
        /// The region's leader, which should serve only if no follower can.
        leader: Option<u8>,
    },
}

impl SnapshotMessage {
    /// Returns whether the message answers a request of its recipient.
    pub(crate) fn is_reply(&self) -> bool {
        !matches!(
            self,
            Self::Signature(..) | Self::CaptureRequest | Self::OfferRequest | Self::PartRequest(_)
        )
    }
}

/// A root, and what verifies it from the trust root on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Offer {
    pub(crate) certified: Arc<CertifiedStateRoot>,
    /// The region's sets, from number 1.
    pub(crate) member_sets: Vec<Arc<EndorsedMemberSet>>,
    pub(crate) leader: Option<u8>,
    /// Where the sender's block files change their layout. Any value is valid, and with this one the
    /// replicas store the same bytes.
    pub(crate) compact_start: u64,
    /// The end of the last archived object of which the sender has removed any block, or 0.
    pub(crate) archived_height: u64,
}

/// A tree that a root commits to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum PartTree {
    /// The pages of the summary at the height.
    Summary(u64),
    /// The pages of the accounts at the height.
    Accounts(u64),
    /// The open channel batches for the region, at the height.
    OpenChannelBatches(u64, RegionId),
    /// The leaf hashes of the hold batches for the region. The height's state stays retained.
    HoldLeaves(u64, RegionId),
    Outcomes(RegionId),
    Checkpoints,
    /// Each section comes with its records, and with its entries unless they all precede the index.
    Sections(u64),
}

impl PartTree {
    /// Returns the height of the capture whose state a request for the tree keeps retained.
    pub fn get_retained_height(self) -> Option<u64> {
        match self {
            Self::Summary(height)
            | Self::Accounts(height)
            | Self::OpenChannelBatches(height, _)
            | Self::HoldLeaves(height, _) => Some(height),
            Self::Outcomes(_) | Self::Checkpoints | Self::Sections(_) => None,
        }
    }

    /// Returns the most leaves in one part, which then has a few hundred KiB.
    pub fn get_max_count(self) -> u64 {
        match self {
            Self::Summary(_) | Self::Accounts(_) | Self::Sections(_) => 1,
            Self::OpenChannelBatches(..) => zledger_types::CHANNEL_BATCHES_PER_PAGE,
            Self::HoldLeaves(..) => 4096,
            Self::Outcomes(_) => 1024,
            Self::Checkpoints => 64,
        }
    }
}

/// Names consecutive leaves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartRequest {
    pub(crate) tree: PartTree,
    /// The size of the tree in which the leaves are proven.
    pub(crate) tree_size: u64,
    pub(crate) first_index: u64,
    pub(crate) count: u64,
}

/// Consecutive leaves.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Part {
    /// The data of each leaf.
    pub items: Vec<Bytes>,
    /// Their range proof.
    pub proof: Vec<Hash>,
    /// For a section, the encoded records of its blocks.
    pub records: Bytes,
    /// For a section, the encoded log entries, or nothing if they were not requested.
    pub entries: Bytes,
}

impl std::fmt::Display for PartRequest {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let name = match self.tree {
            PartTree::Summary(_) => "summary page",
            PartTree::Accounts(_) => "account page",
            PartTree::OpenChannelBatches(..) => "open channel batch",
            PartTree::HoldLeaves(..) => "hold batch",
            PartTree::Outcomes(_) => "outcome batch",
            PartTree::Checkpoints => "checkpoint",
            PartTree::Sections(_) => "section",
        };
        write!(formatter, "{name} {} of {}", self.first_index.saturating_add(1), self.tree_size)
    }
}
