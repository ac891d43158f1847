//! What a replica answers to the API layer.

use serde::{Deserialize, Serialize};

use crate::{
    Account, Checkpoint, Hash, Position, Reason, Receipt, RegionId, Transfer, TransferProof,
};

/// The current status of a recorded request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Status {
    /// It took effect and is final.
    Settled,
    /// The money is held. This ends as `Settled` or `Refunded`.
    Held,
    /// It was refused or cancelled, or expired, and the payer has the money again.
    Refunded(Reason),
    /// It changed nothing.
    Rejected(Reason),
}

/// The form of the receipts for a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReceiptMode {
    /// One receipt for each recorded request.
    Individual,
    /// One receipt for each run of consecutive events.
    Shared,
}

/// The answer to a batch of requests.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Acknowledgement {
    /// One result per request, in order.
    pub results: Vec<RequestResult>,
    /// The receipts that `results` refer to.
    pub receipts: Vec<Receipt>,
    /// Whether the lookup found the key of any request in the history.
    pub has_resends: bool,
}

/// The answer to one request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RequestResult {
    /// The request is in the chain, from this submission or an earlier one.
    Recorded {
        /// Its current status.
        status: Status,
        /// Its first event, or in the answer to a cancellation the event that refunded the hold.
        position: Position,
        /// The index of its receipt in [`Acknowledgement::receipts`].
        receipt_index: usize,
    },
    /// Another request with the same key is in the chain.
    Conflict,
    /// The transfer to cancel may have been sent, or has ended otherwise. This is its current status.
    TooLate(Status),
    /// The region has not ordered the transfer to cancel.
    NotFound,
}

/// A transfer that a region sent or received.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TransferRecord {
    /// What the bank sent.
    pub transfer: Transfer,
    /// Its current status, as far as the answering region knows.
    pub status: Status,
    /// Its first event in the answering region.
    pub position: Position,
    /// The [`BlockHeader::time_ms`](crate::BlockHeader::time_ms) of that event.
    pub time_ms: u64,
}

/// An account of another region, as of a checkpoint.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RemoteAccount {
    /// `None` if the account did not exist at that checkpoint.
    pub account: Option<Account>,
    /// The checkpoint's number.
    pub checkpoint: u64,
    /// The Unix time of the account's region's head in that checkpoint.
    pub as_of_ms: u64,
}

/// A checkpoint with the root of the global tree that ends at it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PublishedCheckpoint {
    /// The checkpoint.
    pub checkpoint: Checkpoint,
    /// The root of the first `checkpoint.number` checkpoints.
    pub root: Hash,
    /// See [`sign_checkpoint_note`](crate::sign_checkpoint_note).
    pub note: String,
}

/// A proof with the root that it verifies against.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PublishedProof {
    /// The proof. Its first step is the transfer's request or the decision on it.
    pub proof: TransferProof,
    /// The root of the global tree at the proof's checkpoint.
    pub root: Hash,
    /// Regions that have a covered step but could not be reached, so that the step is missing.
    pub unavailable_regions: Vec<RegionId>,
}

<<<<<<< HEAD
/// One replica's own view, which may be stale.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ReplicaStatus {
    /// The replica's region.
    pub region: RegionId,
    /// The replica's index.
    pub replica: u8,
    /// The region's leader.
    pub leader: Option<u8>,
    /// The regional term.
    pub term: u64,
    /// The height of the last executed block.
    pub height: u64,
    /// The indexes of the region's voters and learners.
    pub members: Vec<u8>,
    /// The number of replicas that the region needs to commit.
    pub quorum_size: u8,
    /// The age of the last executed seal.
    pub head_age_ms: Option<u64>,
    /// The age of the latest checkpoint.
    pub checkpoint_age_ms: Option<u64>,
    /// What the replica waits for before it is ready, or `None` if it is ready.
    pub waiting_for: Option<String>,
    /// Whether a snapshot, index merge or mirror catch-up is in progress.
    pub has_background_work: bool,
    /// On the leader, the holds and outcomes per second that the pacer allows.
    pub pacer_rate: Option<u64>,
    /// The number of the latest checkpoint.
    pub checkpoint: u64,
    /// The checkpoint at which remote accounts are read.
    pub readable_checkpoint: u64,
    /// The region's active version.
    pub protocol_version: crate::ProtocolVersion,
    /// One row for each other region.
    pub links: Vec<LinkStatus>,
    /// At most one for each region, which can be this region.
    pub alarms: Vec<Arc<Alarm>>,
    /// The condition of the data directory.
    pub storage: crate::StorageStatus,
    /// The comparison of the clocks.
    pub clock: crate::ClockStatus,
    /// The banks' usage of their limits.
    pub limits: crate::LimitStatus,
    /// The syncs of the log.
    pub log_syncs: crate::SyncStatus,
    /// The writes of the replica's own clients.
    pub writes: crate::WriteStatus,
}

/// What a replica's process knows about its certificates and sockets.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct HostStatus {
    /// On the leader, the regions from which datagrams arrive.
    pub receiving_regions: Vec<RegionId>,
    /// The name of each certificate or client role, and its earliest expiry in Unix milliseconds.
    pub certificate_expiries: Vec<(&'static str, u64)>,
    /// See [`Administration::is_listing_enforced`](crate::Administration::is_listing_enforced).
    pub is_listing_enforced: bool,
}

/// The state of the link to one other region.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LinkStatus {
    /// The other region.
    pub region: RegionId,
    /// The replicated mode.
    pub state: LinkState,
    /// The leader's recent median round trip, or `None` without probe replies.
    pub rtt_ms: Option<u32>,
    /// The number of holds for the region.
    pub sent_count: u64,
    /// The number of those that were released or refunded.
    pub resolved_count: u64,
    /// The number of those that were refunded.
    pub refunded_count: u64,
    /// The number of the region's holds that were credited or refused.
    pub received_count: u64,
    /// The number of closed parcels that contain an unresolved hold.
    pub buffered_parcel_count: u64,
    /// The age of the oldest unresolved hold.
    pub oldest_held_age_ms: Option<u64>,
    /// The sums of the unresolved holds at the last executed seal, in minor units.
    pub buffered_amounts: BTreeMap<Currency, u128>,
    /// See [`LinkSettings::max_buffered_count`](crate::LinkSettings::max_buffered_count).
    pub max_buffered_count: u64,
    /// The operator's limit on the transfers from the region.
    pub drain_limit: Option<crate::DrainLimit>,
}

||||||| 8c602e51
/// One replica's own view, which may be stale.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ReplicaStatus {
    /// The replica's region.
    pub region: RegionId,
    /// The replica's index.
    pub replica: u8,
    /// The region's leader.
    pub leader: Option<u8>,
    /// The regional term.
    pub term: u64,
    /// The height of the last executed block.
    pub height: u64,
    /// The indexes of the region's voters and learners.
    pub members: Vec<u8>,
    /// The number of replicas that the region needs to commit.
    pub quorum_size: u8,
    /// The age of the last executed seal.
    pub head_age_ms: Option<u64>,
    /// The age of the latest checkpoint.
    pub checkpoint_age_ms: Option<u64>,
    /// What the replica waits for before it is ready, or `None` if it is ready.
    pub waiting_for: Option<String>,
    /// Whether a snapshot, index merge or mirror catch-up is in progress.
    pub has_background_work: bool,
    /// On the leader, the holds and outcomes per second that the pacer allows.
    pub pacer_rate: Option<u64>,
    /// The number of the latest checkpoint.
    pub checkpoint: u64,
    /// The checkpoint at which remote accounts are read.
    pub readable_checkpoint: u64,
    /// The region's active version.
    pub protocol_version: crate::ProtocolVersion,
    /// One row for each other region.
    pub links: Vec<LinkStatus>,
    /// At most one for each region, which can be this region.
    pub alarms: Vec<Arc<Alarm>>,
    /// The condition of the data directory.
    pub storage: crate::StorageStatus,
    /// The comparison of the clocks.
    pub clock: crate::ClockStatus,
    /// The banks' usage of their limits.
    pub limits: crate::LimitStatus,
}

/// What a replica's process knows about its certificates and sockets.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct HostStatus {
    /// On the leader, the regions from which datagrams arrive.
    pub receiving_regions: Vec<RegionId>,
    /// The name of each certificate or client role, and its earliest expiry in Unix milliseconds.
    pub certificate_expiries: Vec<(&'static str, u64)>,
    /// See [`Administration::is_listing_enforced`](crate::Administration::is_listing_enforced).
    pub is_listing_enforced: bool,
}

/// The state of the link to one other region.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LinkStatus {
    /// The other region.
    pub region: RegionId,
    /// The replicated mode.
    pub state: LinkState,
    /// The leader's recent median round trip, or `None` without probe replies.
    pub rtt_ms: Option<u32>,
    /// The number of holds for the region.
    pub sent_count: u64,
    /// The number of those that were released or refunded.
    pub resolved_count: u64,
    /// The number of those that were refunded.
    pub refunded_count: u64,
    /// The number of the region's holds that were credited or refused.
    pub received_count: u64,
    /// The number of closed parcels that contain an unresolved hold.
    pub buffered_parcel_count: u64,
    /// The age of the oldest unresolved hold.
    pub oldest_held_age_ms: Option<u64>,
    /// The sums of the unresolved holds at the last executed seal, in minor units.
    pub buffered_amounts: BTreeMap<Currency, u128>,
    /// See [`LinkSettings::max_buffered_count`](crate::LinkSettings::max_buffered_count).
    pub max_buffered_count: u64,
    /// The operator's limit on the transfers from the region.
    pub drain_limit: Option<crate::DrainLimit>,
}

=======
>>>>>>> 9560d6db3522bf8b841ca3c8262aa3bd14969947
/// The reason why a replica gives no answer.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum ServiceError {
    /// Nothing was changed, and a later attempt may succeed (HTTP 503).
    #[error("{0}")]
    Unavailable(String),
    /// The write may or may not be committed (HTTP 503).
    #[error("the outcome is unknown because {0}; resend the same request")]
    UnknownOutcome(String),
    /// Nothing was changed, because a queue or the outbox is full (HTTP 429).
    #[error("{0}")]
    Overloaded(String),
    /// The checkpoint or transfer does not exist, or the checkpoint does not cover it (HTTP 404).
    #[error("{0}")]
    NotFound(String),
    /// Nothing was changed, and no later attempt can succeed, because an alarm has stopped the
    /// channel with the other region (HTTP 503).
    #[error("{0}")]
    Stopped(String),
    /// Nothing was changed, because the sender's credential is revoked (HTTP 403).
    #[error("{0}")]
    Revoked(String),
    /// Nothing was changed, because the region's state does not support the request: for example,
    /// it needs a protocol version that is not active (HTTP 400).
    #[error("{0}")]
    Unsupported(String),
    /// A read names no source region, and the sender has used the id in each of these (HTTP 400).
    #[error("the sender has used this id in {}; name one as source_region", .0.join(" and "))]
    AmbiguousId(Vec<String>),
    /// Nothing was changed, because the sender has reached a limit (HTTP 429).
    #[error("{}", .0.detail)]
<<<<<<< HEAD
    Limited(crate::LimitRefusal),
    /// Nothing was changed, because the write's [`Precondition`](crate::Precondition) no longer
    /// holds (HTTP 503).
    #[error("{0}")]
    PreconditionFailed(String),
||||||| 8c602e51
    Limited(crate::LimitRefusal),
=======
    Limited(crate::service::LimitRefusal),
}

impl TransferRecord {
    /// Returns whether another attempt may follow this one.
    pub fn permits_attempt(&self) -> bool {
        self.status == Status::Rejected(Reason::InsufficientFunds)
            && self.transfer.get_payment().is_some_and(|payment| payment.rejection_code.is_none())
    }
}

/// An auditor's read of a region's state.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StateQuery {
    /// The [`CertifiedStateRoot`](crate::CertifiedStateRoot) of a state that the replicas retain.
    /// It is unavailable until the region has captured one, which the query requests.
    Root,
    /// A page of that state: the [`AuditState`](crate::AuditState), then the [`AccountPage`](crate::AccountPage)s, then
    /// each channel's [`ChannelBatchPage`](crate::ChannelBatchPage)s.
    Page {
        /// The root's height.
        height: u64,
        /// From 0.
        index: u64,
    },
>>>>>>> 9560d6db3522bf8b841ca3c8262aa3bd14969947
}
