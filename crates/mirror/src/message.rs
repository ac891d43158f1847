//! The messages between mirrors. Any of them may be lost or repeated.

use serde::{Deserialize, Serialize};
use zledger_types::encoding::{Format, Tag};
use zledger_types::{AccountId, Hash, PriorityClass, ProtocolVersion, RegionId};

use crate::MirrorOutput;
use crate::change_buffer::Delta;
use crate::chunk::Chunk;
use crate::store::PinnedHead;
use crate::target::Target;

/// The wire format.
#[derive(Debug, Serialize, Deserialize)]
pub enum Message {
    Status(MirrorReplicaStatus),
    #[serde(rename = "Holder")]
    MirrorReplica(MirrorReplicaMessage),
    Region(RegionMessage),
    /// Only releases 0.1 and 0.2 use it.
    Standby,
    /// Likewise.
    Assignment(u64, u64, Vec<u8>, Vec<u8>),
    /// From one mirror replica to another, which answers only if it can.
    CopyRequest(CopyRequest),
    /// From a leader to the other voters: pushes of the region that no checkpoint has confirmed.
    SharedPushes(RegionId, Vec<LinkedDelta>),
    /// From a mirror replica to the other members, periodically, until it has the readable checkpoint after
    /// its start or its rebuild. Only in a ledger that was upgraded to protocol version 3.
    Fetching,
}

impl Format for Message {
    const TAG: Tag = Tag::MirrorMessage;

    fn get_version(&self) -> ProtocolVersion {
        match self {
            Self::Region(
                RegionMessage::LinkedPush(_)
                | RegionMessage::RelayedScanRequest(..)
                | RegionMessage::RelayedScanChunk(..),
            )
            | Self::CopyRequest(_)
            | Self::SharedPushes(..)
            | Self::Fetching
            | Self::MirrorReplica(MirrorReplicaMessage::CopyReply(_)) => ProtocolVersion::V3,
            _ => ProtocolVersion::V1,
        }
    }
}

/// An id that increases within one region, across leaders.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SessionId {
    pub term: u64,
    pub sequence: u64,
}

impl SessionId {
    /// Advances to the next id and returns it.
    pub fn allocate_next(&mut self) -> Self {
        self.sequence += 1;
        *self
    }
}

/// From a mirror replica to its leader, periodically and after each change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MirrorReplicaStatus {
    /// The number of the last target received, or 0.
    pub target_number: u64,
    /// The checkpoints that the mirror replica has durably.
    pub checkpoints: Vec<u64>,
    /// Indexed by region.
    pub origins: Vec<OriginStatus>,
}

/// A mirror replica's progress on one origin.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OriginStatus {
    /// The highest height whose accounts the mirror replica has exactly.
    pub height: u64,
    /// The scan in progress, and the number of its chunks that are written.
    pub scan: Option<(SessionId, u64)>,
}

/// From a leader to a mirror replica, except that any mirror replica can send a [`CopyReply`].
#[derive(Debug, Serialize, Deserialize)]
pub enum MirrorReplicaMessage {
    Target(Target),
    Delta { origin: RegionId, delta: Delta },
    ScanChunk { origin: RegionId, chunk: ScanChunk },
    CopyReply(CopyReply),
}

/// Asks for the accounts of `origin` at `checkpoint`, from `first_id` on.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct CopyRequest {
    pub origin: RegionId,
    pub checkpoint: u64,
    pub first_id: AccountId,
}

/// The requested accounts below `next_id`, or all the rest without one.
#[derive(Debug, Serialize, Deserialize)]
pub struct CopyReply {
    pub request: CopyRequest,
    pub head: PinnedHead,
    pub accounts: Chunk,
    pub next_id: Option<AccountId>,
    /// See [`Contents::is_legacy`](crate::store::Contents::is_legacy).
    pub is_legacy: bool,
}

/// From one region's leader to another's.
#[derive(Debug, Serialize, Deserialize)]
pub enum RegionMessage {
    /// The sender's changes at one seal, before protocol version 3. They cannot be confirmed, so
    /// only releases 0.1 and 0.2 use them.
    Push(Delta),
    /// Asks for the buffered changes of `origin`, which need not be the receiver. A checkpoint
    /// covers `max_height`.
    Pull { origin: RegionId, since_height: u64, max_height: u64 },
    /// Without deltas if the sender's buffer does not have the one after `since_height`.
    PullReply { origin: RegionId, since_height: u64, deltas: Vec<Delta> },
    /// Starts a scan of the receiver's accounts, or acknowledges its chunks.
    ScanRequest(ScanRequest),
    /// Part of a scan of the sender's accounts.
    ScanChunk(ScanChunk),
    /// The requester needs no more chunks of the scan.
    ScanCancel(SessionId),
    /// The sender cannot continue the scan.
    ScanAbort(SessionId),
    /// The sender's changes at one seal.
    LinkedPush(LinkedDelta),
    /// Like [`Self::ScanRequest`], for the receiver's mirror of a third region.
    RelayedScanRequest(RelayScope, ScanRequest),
    /// Part of a scan of the sender's mirror of this region.
    RelayedScanChunk(RegionId, ScanChunk),
}

/// What a scan of another region's mirror may contain.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct RelayScope {
    pub origin: RegionId,
    /// The height of a checkpointed head of `origin`.
    pub max_height: u64,
}

/// One seal's changes, with the roots of the origin's block tree that identify their chain.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LinkedDelta {
    pub delta: Delta,
    /// The root at `delta.since_height`, unless the sender's mirror missed that seal.
    pub since_root: Option<Hash>,
    /// The root at `delta.height`.
    pub root: Hash,
}

/// The requester's state of one scan.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScanRequest {
    pub scan: SessionId,
    pub since_height: u64,
    /// The [`ScanChunk::source`] of the chunks so far.
    pub source: Option<SessionId>,
    /// The number of consecutive chunks that need no retransmission.
    pub received_count: u64,
    /// The number of chunks that the mirror replicas have written, which advances the window.
    pub written_count: u64,
}

/// One part of the accounts that changed in `(since_height, height]`. Parts are disjoint.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ScanChunk {
    /// Chosen by the requester.
    pub scan: SessionId,
    /// Chosen by the sender. Two of its leaders may answer one request, with different chunks.
    pub source: SessionId,
    pub since_height: u64,
    pub height: u64,
    pub index: u64,
    pub is_last: bool,
    pub accounts: Chunk,
}

/// Collects outputs until the next poll.
#[derive(Default)]
pub struct Outbox(pub Vec<MirrorOutput>);

impl Outbox {
    pub fn send_to_replica(&mut self, replica: u8, message: &Message) {
        self.0.push(MirrorOutput::SendToReplica(replica, message.encode().into()));
    }

    pub fn send_to_mirror_replica(&mut self, mirror_replica: u8, message: MirrorReplicaMessage) {
        self.send_to_replica(mirror_replica, &Message::MirrorReplica(message));
    }

    pub fn send_to_region(
        &mut self,
        region: RegionId,
        priority_class: PriorityClass,
        message: RegionMessage,
    ) {
        let payload = Message::Region(message).encode().into();
        self.0.push(MirrorOutput::SendToRegion(region, priority_class, payload));
    }
}

#[cfg(test)]
mod tests {
    use zledger_types::encoding::FormatSamples;

    use super::*;

    #[test]
    fn released_variants_are_unchanged() {
        FormatSamples::default().add_shared::<Message>().assert_compatible("mirror.txt");
    }
}
