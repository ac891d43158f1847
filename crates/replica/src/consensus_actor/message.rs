//! The node's inputs, and the messages between the nodes of one region.

use serde::{Deserialize, Serialize};
use zledger_types::{
    Command, DiskAttestation, LimitRefusal, Position, ProtocolVersion, ReplicaSignature, Request,
};

use super::MembershipInput;
use super::clock::ClockMessage;
use super::pending::SubmitReply;
use crate::executor::Query;
use crate::message::find_entry_version;

/// An input of [`Node`](super::Node).
pub enum ConsensusInput {
    /// A message from the replica with the index.
    Message(u8, ConsensusActorMessage),
    /// The connection with the replica closed.
    Disconnected(u8),
    /// The connection to the replica has agreed on the version, or has ended.
    PeerVersion(u8, Option<ProtocolVersion>),
    /// The write batches up to this number are durable.
    Persisted(u64),
    /// The executor has advanced.
    Executed,
    /// Orders a submission. The reply follows its execution on this replica.
    Submit {
        /// The requests.
        submission: Submission,
        /// The monotonic time at which to give up.
        deadline_us: u64,
        /// Receives the position of each request.
        reply: SubmitReply,
    },
    /// Runs a query on a state that includes every block committed so far.
    Read {
        /// The query, which is dropped at the deadline.
        query: Query,
        /// The monotonic time at which to give up.
        deadline_us: u64,
    },
    /// Orders a command, unless the leadership has ended.
    Propose(Leadership, Command),
    /// An operator attested the disk.
    AttestDisk,
    /// An operator asks about the members, or for another leader.
    Membership(MembershipInput),
}

/// One uninterrupted period in which this replica accepts proposals.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Leadership {
    /// The regional term.
    pub term: u64,
    /// The end of the log when the period began.
    pub start_height: u64,
}

/// Requests whose keys are not in the chain up to `covered_height`, and whose sender's credential
/// is not revoked up to there.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Submission {
    pub(crate) covered_height: u64,
    pub(crate) requests: Vec<Request>,
}

/// The positions that the leader assigned to a submission.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AssignedPositions {
    /// A block that was proposed after the submission arrived. No position is above it.
    pub(super) height: u64,
    /// For each request, its position, or that of an earlier request with the same key.
    pub(super) positions: Vec<Position>,
}

/// The reason why a submission has no positions. Only `Unknown` may have changed anything.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SubmitError {
    /// No leader was known by the deadline.
    NoLeader,
    /// The bank's share of the leader's queue is full.
    Overloaded,
    /// The leader cannot check all keys above `covered_height`.
    StaleLookup,
    /// The leader changed, or did not commit by the deadline, or ordered only the first requests.
    Unknown,
    /// The bank has reached one of its limits.
    Limited(LimitRefusal),
}

/// A message between the nodes of one region.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ConsensusActorMessage {
    /// Part of the consensus protocol.
    Consensus(zledger_consensus::Message),
    /// A submission for the leader of `term`.
    Forward {
        /// The sender's term.
        term: u64,
        /// Identifies the submission at the sender.
        submission_id: u64,
        /// The requests.
        submission: Submission,
    },
    /// The leader's answer to a `Forward` with the id.
    Answer(u64, Result<AssignedPositions, SubmitError>),
    /// An attestation for the leader to record.
    Attestation(Box<DiskAttestation>),
    /// A signature, for the leader, of the pending member set with the number.
    Endorsement(u32, Box<ReplicaSignature>),
    /// A sample of a replica's clock.
    Clock(ClockMessage),
}

impl ConsensusActorMessage {
    pub(crate) fn get_version(&self) -> ProtocolVersion {
        match self {
            Self::Consensus(message) => find_entry_version(message.get_entries()),
            Self::Forward { submission, .. } => {
                ProtocolVersion::find_highest(submission.requests.iter().map(Request::get_version))
            }
            Self::Answer(_, Err(SubmitError::Limited(_))) => ProtocolVersion::V2,
            Self::Answer(..) | Self::Attestation(_) | Self::Endorsement(..) => ProtocolVersion::V1,
            Self::Clock(_) => ProtocolVersion::V2,
        }
    }
}
