//! What a region knows of its channels with a lost region.

use serde::{Deserialize, Serialize};

use crate::encoding::{Format, Tag};
use crate::{
    Cut, Hash, HoldBatch, MemberHistory, NumberedHold, OutcomeBatch, ProtocolVersion, Reason,
    TreeHead,
};

/// An operator's read of that evidence. The [`EvidencePage`] has the variant of the same name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EvidenceQuery {
    /// The frozen cursors.
    Statement,
    /// The present cursors, which no approval has frozen. The answer is an [`EvidencePage::Statement`].
    Preview,
    /// The traffic in some blocks, of which this height is the last.
    Blocks(u64),
    /// The answering region's outcome batches from this index on.
    Outcomes(u64),
}

/// The answer to an [`EvidenceQuery`].
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the query describes the variants")]
pub enum EvidencePage {
    Statement(Box<ChannelStatement>),
    Blocks(ChannelTraffic),
    Outcomes(Vec<OutcomeBatch>),
}

impl Format for EvidencePage {
    const TAG: Tag = Tag::EvidencePage;

    fn get_version(&self) -> ProtocolVersion {
        ProtocolVersion::V4
    }
}

/// The state of both channels after the approval.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChannelStatement {
    /// A head of the answering region that has the approval, with the heads that it depends on.
    pub cut: Cut,
    /// The member sets that the answering region knows.
    pub members: MemberHistory,
    /// The height of the lost region's highest head that it knows.
    pub known_height: u64,
    /// See [`PeerView::delivered_hold_batches`](crate::view::PeerView::delivered_hold_batches).
    pub delivered_hold_batches: u64,
    /// The tree of the outcome batches that it has applied.
    pub received_outcomes: TreeHead,
    /// The number of holds in that head's tree for the lost region.
    pub sendable_count: u64,
    /// The number of holds in the outcome batches that it has applied.
    pub streamed_count: u64,
    /// The number of later holds that a final head or a verdict has ended.
    pub final_count: u64,
    /// See [`Readmissions::find_last_alarm_epoch`](crate::Readmissions::find_last_alarm_epoch).
    pub alarm_epoch: u32,
}

/// What consecutive blocks exchanged with the lost region, in the order of the chain.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ChannelTraffic {
    /// The height of the first block.
    pub first_height: u64,
    /// The holds for the lost region, each with the Unix time that its channel batch records.
    pub sent_holds: Vec<(NumberedHold, u64)>,
    /// Its hold batches that were applied.
    pub received_holds: Vec<HoldBatch>,
    /// Its outcome batches that were applied.
    pub received_outcomes: Vec<OutcomeBatch>,
    /// The height and hash of each of its heads that was recorded.
    pub recorded_heads: Vec<(u64, Hash)>,
    /// The sequence number and the reason of each hold for it that was cancelled or has expired.
    pub cancellations: Vec<(u64, Reason)>,
    /// The endings that a final head or a verdict gave to holds for it.
    pub final_outcomes: Vec<OutcomeBatch>,
    /// The epoch and height of each of its final heads that was recorded.
    pub final_heads: Vec<(u32, u64)>,
}
