//! The messages between mirrors. Any of them may be lost or repeated.

use serde::{Deserialize, Serialize};
use zledger_types::encoding::{Format, Tag};
use zledger_types::{PriorityClass, RegionId};

use crate::MirrorOutput;
use crate::change_buffer::Delta;
use crate::chunk::Chunk;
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
}

impl Format for Message {
    const TAG: Tag = Tag::MirrorMessage;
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

/// From a holder to its leader, periodically and after each change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MirrorReplicaStatus {
    /// The number of the last target received, or 0.
    pub target_number: u64,
    /// The checkpoints that the holder has durably.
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

/// A holder's progress on one origin.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OriginStatus {
    /// The highest height whose accounts the holder has exactly.
    pub height: u64,
    /// The scan in progress, and the number of its chunks that are written.
    pub scan: Option<(SessionId, u64)>,
}

/// From a leader to a holder.
#[derive(Debug, Serialize, Deserialize)]
pub enum MirrorReplicaMessage {
    Target(Target),
    Delta { origin: RegionId, delta: Delta },
    ScanChunk { origin: RegionId, chunk: ScanChunk },
}

/// From one region's leader to another's.
#[derive(Debug, Serialize, Deserialize)]
pub enum RegionMessage {
    /// The sender's changes at one seal.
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
    /// The number of chunks that the holders have written, which advances the window.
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
pub struct Outbox(pub Vec<MirrorOutput>);

impl Outbox {
    pub fn send_to_mirror_replica(&mut self, mirror_replica: u8, message: MirrorReplicaMessage) {
        self.0.push(MirrorOutput::SendToReplica(
            mirror_replica,
            Message::MirrorReplica(message).encode().into(),
        ));
    }

    pub fn send_to_leader(&mut self, leader: u8, status: MirrorReplicaStatus) {
        self.0.push(MirrorOutput::SendToReplica(leader, Message::Status(status).encode().into()));
    }

    pub fn send_standby(&mut self, leader: u8) {
        self.0.push(MirrorOutput::SendToReplica(leader, Message::Standby.encode().into()));
    }

    pub fn send_assignment(&mut self, replica: u8, assignment: Assignment) {
        self.0.push(MirrorOutput::SendToReplica(
            replica,
            Message::Assignment(assignment).encode().into(),
        ));
    }

    pub fn send_to_region(
        &mut self,
        region: RegionId,
        lane: PriorityClass,
        message: RegionMessage,
    ) {
        let payload = Message::Region(message).encode().into();
        self.0.push(MirrorOutput::SendToRegion(region, lane, payload));
    }
}
