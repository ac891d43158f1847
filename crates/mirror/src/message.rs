//! The messages between mirrors. Any of them may be lost or repeated.

use serde::{Deserialize, Serialize};
use zledger_types::encoding::{Format, Tag};
use zledger_types::{AccountId, PriorityClass, ProtocolVersion, RegionId};

use crate::MirrorOutput;
use crate::change_buffer::Delta;
use crate::chunk::Chunk;
use crate::store::PinnedHead;
use crate::target::Target;

/// The wire format.
#[derive(Debug, Serialize, Deserialize)]
pub enum Message {
    Status(MirrorReplicaStatus),
    MirrorReplica(MirrorReplicaMessage),
    Region(RegionMessage),
    /// From a replica that holds no mirror to its leader, periodically.
    Standby,
    Assignment(Assignment),
    CopyRequest(CopyRequest),
    CopyReply(CopyReply),
}

impl Format for Message {
    const TAG: Tag = Tag::MirrorMessage;

    fn get_version(&self) -> ProtocolVersion {
        match self {
            Self::CopyRequest(_) | Self::CopyReply(_) => ProtocolVersion::V2,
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

/// From a leader to its replicas. A replica that neither list names keeps its role.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Assignment {
    pub term: u64,
    /// Increases within a term.
    pub sequence: u64,
    /// The responsive replicas that hold mirrors, or are to begin.
    pub mirror_replicas: Vec<u8>,
    /// The replicas that are to delete theirs.
    pub removed: Vec<u8>,
}

/// A mirror replica's progress on one origin.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OriginStatus {
    /// The highest height whose accounts the mirror replica has exactly.
    pub height: u64,
    /// The scan in progress, and the number of its chunks that are written.
    pub scan: Option<(SessionId, u64)>,
}

/// From a leader to a mirror replica.
#[derive(Debug, Serialize, Deserialize)]
pub enum MirrorReplicaMessage {
    Target(Target),
    Delta { origin: RegionId, delta: Delta },
    ScanChunk { origin: RegionId, chunk: ScanChunk },
}

/// Asks another mirror replica for the next accounts of `origin` at `checkpoint`, in the order of
/// ids.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct CopyRequest {
    pub origin: RegionId,
    pub checkpoint: u64,
    pub after_id: Option<AccountId>,
}

/// A mirror replica that lacks the checkpoint sends none.
#[derive(Debug, Serialize, Deserialize)]
pub struct CopyReply {
    pub request: CopyRequest,
    pub head: PinnedHead,
    pub accounts: Chunk,
    pub is_last: bool,
}

/// From one region's leader to another's.
#[derive(Debug, Serialize, Deserialize)]
pub enum RegionMessage {
    /// The sender's changes at one signing point.
    Push(Delta),
    /// Asks for the buffered changes of `origin`, which need not be the receiver.
    Pull { origin: RegionId, since_height: u64, max_height: u64 },
    /// Without deltas if the sender's buffer does not have the one after `since_height`.
    PullReply { origin: RegionId, since_height: u64, deltas: Vec<Delta> },
    /// Starts a scan of the receiver's accounts, or acknowledges its chunks.
    ScanRequest(ScanRequest),
    /// Part of a scan of the sender's accounts.
    ScanChunk(ScanChunk),
    /// The requester needs no more chunks of the scan.
    ScanCancel(SessionId),
    /// The origin cannot continue the scan.
    ScanAbort(SessionId),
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
    /// Chosen by the origin. Two of its leaders may answer one request, with different chunks.
    pub source: SessionId,
    pub since_height: u64,
    pub height: u64,
    pub index: u64,
    pub is_last: bool,
    pub accounts: Chunk,
}

/// Collects outputs until the next poll.
#[derive(Default)]
pub struct MirrorOutputs(pub Vec<MirrorOutput>);

impl MirrorOutputs {
    pub fn send_to_replica(&mut self, replica: u8, message: &Message) {
        self.0.push(MirrorOutput::SendToReplica(replica, message.encode().into()));
    }

    pub fn send_to_mirror_replica(&mut self, mirror_replica: u8, message: MirrorReplicaMessage) {
        self.send_to_replica(mirror_replica, &Message::MirrorReplica(message));
    }

    pub fn send_to_leader(&mut self, leader: u8, status: MirrorReplicaStatus) {
        self.send_to_replica(leader, &Message::Status(status));
    }

    pub fn send_standby(&mut self, leader: u8) {
        self.send_to_replica(leader, &Message::Standby);
    }

    pub fn send_assignment(&mut self, replica: u8, assignment: Assignment) {
        self.send_to_replica(replica, &Message::Assignment(assignment));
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
