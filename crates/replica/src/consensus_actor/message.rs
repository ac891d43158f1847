//! The consensus actor's inputs, and the messages between the nodes of one region.

use std::sync::Arc;

use futures_channel::oneshot;
use serde::{Deserialize, Serialize};
use zledger_consensus::LogReport;
use zledger_types::service::LimitRefusal;
use zledger_types::{
    Command, Control, DiskAttestation, PaymentKey, Position, ProtocolVersion, ReplicaSignature,
    Request,
};

use super::clock::ClockMessage;
use super::leadership_transfer::ReplicaHealth;
use super::pending::SubmitReply;
use super::prefetch::PrefetchMessage;
use super::{Delivery, MembershipInput};
use crate::epoch::{EpochNotice, EpochRecord, RecoveryStep};
use crate::executor::Query;
use crate::message::find_entry_version;

/// An input of [`ConsensusActor`](super::ConsensusActor).
pub enum ConsensusInput {
    /// A message from the replica with the index.
    Message(u8, ConsensusActorMessage),
    /// More bytes of a large message from the replica have arrived.
    PartialMessage(u8),
    /// The connection with the replica closed.
    Disconnected(u8),
    /// The connection to the replica has agreed on the version, or has ended.
    PeerVersion(u8, Option<ProtocolVersion>),
    /// Whether the last handshake with the replica failed because its release supports no version
    /// from [`ProtocolVersion::MIN_PEER`] on.
    PeerOutdated(u8, bool),
    /// Whether the replica's port accepts connections, which it does from the start of its process.
    PeerListening(u8, bool),
    /// The answers of the present and former members that the driver could reach. See
    /// [`ConsensusActor::require_epoch_probe`](super::ConsensusActor::require_epoch_probe).
    EpochProbe(Vec<EpochNotice>),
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
    /// Replies once a majority of the voters has answered a new request for their clocks.
    CheckClock {
        /// The reply, which is dropped after the deadline.
        reply: oneshot::Sender<()>,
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
    /// A step of an operator's recovery.
    Recovery {
        /// The step.
        step: RecoveryStep,
        /// Receives the state of the log after it, or the cause of a refusal.
        reply: oneshot::Sender<Result<LogReport, String>>,
    },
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
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Submission {
    pub(crate) covered_height: u64,
    pub(crate) requests: Vec<Request>,
    /// The sender's secondary keys that no other submission may have above `covered_height`.
    #[serde(skip)]
    pub(crate) guarded_keys: Arc<[PaymentKey]>,
    /// The monotonic time at which this replica's service queued it. `None` once it is forwarded.
    #[serde(skip)]
    pub(crate) queued_at_us: Option<u64>,
    /// If present, only the leader of this term may get it.
    #[serde(skip)]
    pub(crate) required_term: Option<u64>,
}

impl Submission {
    pub(crate) fn new(covered_height: u64, requests: Vec<Request>) -> Self {
        Self { covered_height, requests, ..Self::default() }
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
    /// The leader cannot check all keys above `covered_height`, or has proposed a guarded one.
    StaleLookup,
    /// The leader changed, or did not commit by the deadline, or ordered only the first requests.
    Unknown,
    /// The bank has reached one of its limits.
    Limited(LimitRefusal),
    /// The leader cannot tell whether the deadline of a local transfer has passed.
    UndecidableDeadline,
    /// The command would cut the region off, and the leader has no evidence that it has stopped.
    RegionNotSilent(zledger_types::RegionId),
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
    /// An attestation for the leader to record, which only release 0.3 sends.
    Attestation(Box<DiskAttestation>),
    /// A signature, for the leader, of the pending member set with the number.
    Endorsement(u32, Box<ReplicaSignature>),
    /// A sample of a replica's clock.
    Clock(ClockMessage),
    /// `Consensus`, with the [tag](crate::cluster_id) of the sender's cluster or epoch.
    ClusterConsensus(u64, zledger_consensus::Message),
    /// A `Forward` whose submission has guarded keys.
    GuardedForward {
        /// The sender's term.
        term: u64,
        /// Identifies the submission at the sender.
        submission_id: u64,
        /// The requests.
        submission: Submission,
        /// The guarded keys, which the encoding of `submission` lacks.
        keys: Vec<PaymentKey>,
    },
    /// How well the sender could lead.
    #[serde(rename = "Fitness")]
    ReplicaHealth(ReplicaHealth),
    /// The percentage of the recent time in which the sender did not run.
    Starvation(u8),
    /// Channel batches that travel ahead of their block.
    Prefetch(PrefetchMessage),
    /// The p99 latency without a replay, in microseconds, for the pacer of the next leader.
    NormalLatency(u64),
    /// The record of an epoch that has committed its first block, for a replica outside it.
    Epoch(Box<EpochRecord>),
    /// The sender is receiving a large message from its leader, whose heartbeats wait behind that.
    Receiving,
}

impl ConsensusActorMessage {
    /// Returns whether this is an append that refers to prefetched channel batches.
    pub fn is_compact_append(&self) -> bool {
        matches!(self, Self::Prefetch(PrefetchMessage::Append(..)))
    }

    /// Returns whether this is the record of an epoch.
    pub fn is_epoch_record(&self) -> bool {
        matches!(self, Self::Epoch(_))
    }

    pub(crate) fn get_version(&self) -> ProtocolVersion {
        match self {
            Self::Consensus(message) | Self::ClusterConsensus(_, message)
                if message.is_recovery_consent() =>
            {
                ProtocolVersion::V4
            }
            Self::Consensus(message) if message.is_from_release_0_3() => ProtocolVersion::V3,
            Self::Consensus(message) => find_entry_version(message.get_entries()),
            Self::Forward { submission, .. } => {
                ProtocolVersion::find_highest(submission.requests.iter().map(Request::get_version))
            }
            Self::GuardedForward { submission, .. } => {
                let versions = submission.requests.iter().map(Request::get_version);
                ProtocolVersion::find_highest(versions).max(ProtocolVersion::V3)
            }
            Self::Answer(_, Err(SubmitError::Limited(_))) => ProtocolVersion::V2,
            Self::Answer(_, Err(SubmitError::UndecidableDeadline)) => ProtocolVersion::V3,
            Self::Answer(_, Err(SubmitError::RegionNotSilent(_))) => ProtocolVersion::V5,
            Self::Answer(..) | Self::Attestation(_) | Self::Endorsement(..) => ProtocolVersion::V1,
            Self::ReplicaHealth(_) => ProtocolVersion::V3,
            Self::Receiving => ProtocolVersion::V5,
            Self::Epoch(record) => zledger_types::encoding::Format::get_version(&**record),
            Self::Starvation(_) | Self::Prefetch(_) | Self::NormalLatency(_) => ProtocolVersion::V4,
            Self::ClusterConsensus(_, message) => {
                find_entry_version(message.get_entries()).max(ProtocolVersion::V3)
            }
            Self::Clock(message) => message.get_version(),
        }
    }
}
