//! The wire format between the leaders of two regions.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zledger_types::encoding::{Format, Tag};
use zledger_types::{
    Alarm, CertifiedHead, EndorsedMemberSet, GlobalBase, Hash, Head, PrefixProof, PriorityClass,
    ProtocolVersion, RegionId, ReplicaSignature, Stream, Tree, TreeHead,
};

use crate::closure::{ClosureAnswer, ClosureQuery};
use crate::members::MemberCursor;
use crate::rollback::{LossDeclaration, RollbackAdmission};

/// Names one pass of a sender over a sequence. The receiver changes it to make the sender restart
/// from the reported cursor. Data echoes it, so that one gap causes one restart.
pub(crate) type Epoch = u32;

/// The sizes of the trees that [`list_trees`] names. The first is the height.
pub(crate) type TreeSizes = [u64; 3];

/// Returns the trees of a region's heads that `recipient` follows.
pub(crate) fn list_trees(recipient: RegionId) -> [Tree; 3] {
    let get_tree = |stream| Tree::Stream(recipient, stream);
    [Tree::Blocks, get_tree(Stream::Holds), get_tree(Stream::Outcomes)]
}

pub(crate) fn get_tree_sizes(head: &Head, recipient: RegionId) -> TreeSizes {
    list_trees(recipient).map(|tree| head.get_tree(tree).unwrap_or_default().size)
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Message {
    Status(Status),
    Head(HeadUpdate),
    Consistency(ConsistencyProof),
    Range(ChannelBatchRange),
    /// An envelope from the sender to the recipient.
    Direct(Content),
    /// An envelope that passes through other regions.
    Relayed(SignedEnvelope),
    /// Evidence against any region, which can be the recipient.
    Alarm(Arc<Alarm>),
    /// How far the sender knows each region's member sets.
    MemberCursors(Vec<MemberCursor>),
    /// A member set of any region.
    MemberSet(Arc<EndorsedMemberSet>),
    /// The highest head of the recipient that the sender knows, or a third region's head whose
    /// channel totals contradict the recipient's.
    KnownHead(Arc<CertifiedHead>),
    /// The admission of any region.
    RollbackAdmission(RollbackAdmission),
    /// A question about a stopped channel.
    ClosureQuery(ClosureQuery),
    /// The answer to it.
    ClosureAnswer(Box<ClosureAnswer>),
    /// The block tree of the recipient's head that the sender's committed state has recorded.
    RecordedHead(TreeHead),
    /// The sender's operator has declared the recipient lost.
    LossDeclaration(LossDeclaration),
}

impl Format for Message {
    const TAG: Tag = Tag::WanMessage;

    fn get_version(&self) -> ProtocolVersion {
        match self {
            // The recipient would take a channel batch that it cannot decode for an invalid head.
            Self::Range(range) => range.get_version(),
            Self::Direct(content) => content.get_version(),
            Self::Relayed(signed) => signed.envelope.get_version(),
            Self::Head(update) => {
                CertifiedHead::find_version(update.dependencies.iter().chain([&update.head]))
            }
            Self::Alarm(alarm) => alarm.get_version(),
            Self::Status(_)
            | Self::Consistency(_)
            | Self::MemberCursors(_)
            | Self::MemberSet(_) => ProtocolVersion::V1,
            Self::KnownHead(certified) => certified.head.get_version().max(ProtocolVersion::V2),
            Self::RollbackAdmission(_) => ProtocolVersion::V2,
            Self::ClosureQuery(_) => ProtocolVersion::V3,
            Self::ClosureAnswer(response) => response.get_version(),
            Self::RecordedHead(_) | Self::LossDeclaration(_) => ProtocolVersion::V4,
        }
    }
}

/// A report, with the fields that order it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Status {
    /// Identifies the sending gateway.
    pub incarnation: u64,
    /// Increases within an incarnation.
    pub number: u64,
    pub report: Report,
}

/// All that a region tells a peer about itself. Each report replaces the previous one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Report {
    pub heads: HeadCursor,
    pub holds: StreamCursor,
    pub outcomes: StreamCursor,
    pub routes: Advertisement,
}

/// What the sender knows of the recipient's chain.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct HeadCursor {
    pub epoch: Epoch,
    /// The sizes in the highest head that was verified consistent, or zeros.
    pub verified_sizes: TreeSizes,
    /// Heads that came without a valid proof, and that the recipient must prove consistent.
    pub unverified_heights: Vec<u64>,
}

/// What the sender has received of one of the recipient's streams.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct StreamCursor {
    pub epoch: Epoch,
    /// The first channel batch that was not received.
    pub next_index: u64,
    /// The free buffer space for the ranges from `next_index` on.
    pub window_bytes: u64,
}

/// The sender's distance vector.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Advertisement {
    /// Whether the recipient's statuses reach the sender.
    pub is_receiving: bool,
    /// The hop count to each region, by routes that avoid the recipient.
    pub distances: Vec<Option<u8>>,
}

/// The sender's newest head.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct HeadUpdate {
    pub epoch: Epoch,
    pub head: Arc<CertifiedHead>,
    /// The height that the recipient is expected to have verified.
    pub base_height: u64,
    /// For each of [`list_trees`], the proof from the head at `base_height`. It is absent unless
    /// the tree has grown from a size above 0.
    pub proofs: [Option<PrefixProof>; 3],
    /// The heads of third regions that `head` depends on, less those sent earlier in the epoch.
    pub dependencies: Vec<Arc<CertifiedHead>>,
}

/// The answer to one of [`HeadCursor::unverified_heights`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ConsistencyProof {
    pub old_height: u64,
    /// The height of a head that was sent before.
    pub new_height: u64,
    pub proof: PrefixProof,
}

/// Consecutive channel batches of one stream. A range without channel batches only shows the
/// sender's position, which reveals the loss of the last range before a pause.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ChannelBatchRange {
    pub stream: Stream,
    pub epoch: Epoch,
    pub first_index: u64,
    /// The size of the stream's tree in the head that `proof` refers to.
    pub tree_size: u64,
    pub proof: Vec<Hash>,
    /// The length of each channel batch in `data`.
    pub lengths: Vec<u32>,
    /// The concatenated encodings.
    pub data: Bytes,
}

impl ChannelBatchRange {
    /// The charge for each channel batch's length, leaf hash and read, which limits ranges of tiny
    /// ones.
    pub const CHANNEL_BATCH_OVERHEAD_BYTES: usize = 32;

    /// Returns the share of the window that the range occupies.
    pub fn get_window_cost(&self) -> u64 {
        let overhead_bytes = self.lengths.len() * Self::CHANNEL_BATCH_OVERHEAD_BYTES;
        (size_of::<Self>() + size_of_val(&*self.proof) + overhead_bytes + self.data.len()) as u64
    }

    /// Returns the highest version of the channel batches.
    fn get_version(&self) -> ProtocolVersion {
        let offsets = self
            .lengths
            .iter()
            .scan(0, |end, &length| Some(std::mem::replace(end, *end + length as usize)));
        let channel_batches = offsets.filter_map(|offset| self.data.get(offset..));
        ProtocolVersion::find_highest(channel_batches.map(ProtocolVersion::of_encoding))
            .min(ProtocolVersion::LATEST)
    }

    pub fn get_end_index(&self) -> u64 {
        self.first_index.saturating_add(self.lengths.len() as u64)
    }

    /// Returns each channel batch's encoding, or `None` if `lengths` does not partition `data`.
    pub fn split_channel_batches(&self) -> Option<Vec<Bytes>> {
        let mut rest = self.data.clone();
        let channel_batches = (self.lengths.iter().map(|&length| length as usize))
            .map(|length| (length <= rest.len()).then(|| rest.split_to(length)))
            .collect::<Option<_>>()?;
        rest.is_empty().then_some(channel_batches)
    }
}

/// Enough of the sender's global log to show that it contradicts the recipient's checkpoints.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LogSummary {
    pub base: GlobalBase,
    /// The sender's current global term.
    pub term: u64,
    /// The number of its latest checkpoint, or 0.
    pub checkpoint_number: u64,
    /// That checkpoint's term and hash.
    pub checkpoint_id: Option<(u64, Hash)>,
    /// The terms of the stored entries after that checkpoint, if the sender leads.
    pub leader_terms: Option<Vec<u64>>,
}

/// A payload that can be routed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Content {
    Consensus(LogSummary, zledger_consensus::Message),
    Application(Bytes),
    /// A restored region's vote or acknowledgement, which counts only in a unanimous quorum.
    ProvisionalPromise(LogSummary, zledger_consensus::Message),
    /// Like `ProvisionalPromise`, from a region that has accepted a loss of blocks.
    PromiseAfterLoss(LogSummary, zledger_consensus::Message),
}

impl Content {
    /// An application's payload has its own version, and a destination drops one that it cannot
    /// decode.
    fn get_version(&self) -> ProtocolVersion {
        match self {
            // The global group has no recovery quorum, but shares the encoding.
            Self::Consensus(_, message) | Self::ProvisionalPromise(_, message)
                if message.is_recovery_consent() =>
            {
                ProtocolVersion::V4
            }
            Self::Consensus(_, message) => ProtocolVersion::find_highest(
                message
                    .get_entries()
                    .iter()
                    .map(|entry| ProtocolVersion::of_encoding(&entry.payload)),
            ),
            Self::Application(_) => ProtocolVersion::V1,
            Self::ProvisionalPromise(..) => ProtocolVersion::V2,
            Self::PromiseAfterLoss(..) => ProtocolVersion::V5,
        }
    }
}

/// What the origin of a relayed message signs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Envelope {
    pub origin: RegionId,
    pub destination: RegionId,
    pub priority_class: PriorityClass,
    pub content: Content,
}

impl Format for Envelope {
    const TAG: Tag = Tag::RelayedEnvelope;

    fn get_version(&self) -> ProtocolVersion {
        self.content.get_version()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SignedEnvelope {
    pub envelope: Envelope,
    /// By a replica of the origin.
    pub signature: ReplicaSignature,
    /// The number of the origin's member set that lists the key.
    pub member_set: u32,
    /// The number of regions that may still forward it.
    pub hop_limit: u8,
}

#[cfg(test)]
mod tests {
    use zledger_types::encoding::FormatSamples;

    use super::*;

    #[test]
    fn released_variants_are_unchanged() {
        FormatSamples::default()
            .add_shared::<Message>()
            .add_shared::<Envelope>()
            .assert_compatible("geo.txt");
    }
}
