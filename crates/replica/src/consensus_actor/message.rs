//! The consensus actor's inputs, and the messages between the nodes of one region.

use serde::{Deserialize, Serialize};
use zledger_types::service::LimitRefusal;
use zledger_types::{
    Command, Control, DiskAttestation, Position, ProtocolVersion, ReplicaSignature, Request,
};

use super::clock::ClockMessage;
use super::pending::SubmitReply;
use super::prefetch::PrefetchMessage;
use super::{Delivery, MembershipInput};
use crate::executor::Query;
use crate::message::find_entry_version;

/// An input of [`ConsensusActor`](super::ConsensusActor).
pub enum ConsensusInput {
    /// A message from the replica with the index.
    Message(u8, ConsensusActorMessage),
    /// The connection with the replica closed.
    Disconnected(u8),
    /// The connection to the replica has agreed on the version, or has ended.
    PeerVersion(u8, Option<ProtocolVersion>),
    /// The write batches up to this number are durable.
    Persisted(u64),
    /// Entries that consensus waits for were read from the disk.
    LogLoaded,
    /// The executor has advanced.
    Executed {
        /// The last executed block.
        height: u64,
        /// The monotonic time at which its clients were answered.
        time_us: u64,
    },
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
    Propose(Leadership, Control),
    /// Orders a channel batch at the pacer's rate, unless the leadership has ended.
    Deliver(Leadership, Delivery),
    /// Drops the queued channel batches from the region, unless the leadership has ended.
    DiscardDeliveries(Leadership, zledger_types::RegionId),
    /// Orders a command that depends on no leadership, if this replica leads.
    ProposeControl(Control),
    /// An operator attested the disk.
    AttestDisk,
    /// An operator asks about the members, or for another leader.
    Membership(MembershipInput),
}

impl ConsensusInput {
    /// Returns the input that orders `command`. [`Delivery::new`] describes `min_prefetch_count`.
    pub fn create_proposal(
        leadership: Leadership,
        command: Command,
        min_prefetch_count: usize,
    ) -> Self {
        match command {
            Command::Control(control) => Self::Propose(leadership, control),
            _ => Self::Deliver(leadership, Delivery::new(&command, min_prefetch_count)),
        }
    }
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
    /// The monotonic time at which this replica's service queued it. `None` once it is forwarded.
    #[serde(skip)]
    pub(crate) queued_at_us: Option<u64>,
}

impl Submission {
    pub(crate) fn new(covered_height: u64, requests: Vec<Request>) -> Self {
        Self { covered_height, requests, queued_at_us: None }
    }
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
    /// The leader cannot check all keys above `covered_height`, or cannot decide a deadline yet.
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
    /// Channel batches that travel ahead of their block.
    Prefetch(PrefetchMessage),
    /// The p99 latency without a replay, in microseconds, for the pacer of the next leader.
    NormalLatency(u64),
}

impl ConsensusActorMessage {
    /// Returns whether this is an append that refers to prefetched channel batches.
    pub fn is_compact_append(&self) -> bool {
        matches!(self, Self::Prefetch(PrefetchMessage::Append(..)))
    }

    pub(crate) fn get_version(&self) -> ProtocolVersion {
        match self {
            Self::Consensus(message) => find_entry_version(message.get_entries()),
            Self::Forward { submission, .. } => {
                ProtocolVersion::find_highest(submission.requests.iter().map(Request::get_version))
            }
            Self::Answer(_, Err(SubmitError::Limited(_))) => ProtocolVersion::V2,
            Self::Answer(..) | Self::Attestation(_) | Self::Endorsement(..) => ProtocolVersion::V1,
            Self::Clock(_) | Self::Prefetch(_) | Self::NormalLatency(_) => ProtocolVersion::V2,
        }
    }
}
