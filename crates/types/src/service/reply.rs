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
    /// The transfer to cancel is held and unsent in this chain, but a lost block may have sent it.
    /// See [`needs_confirmation`](crate::view::CancellationView::needs_confirmation).
    HeadUnconfirmed,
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
    Limited(crate::service::LimitRefusal),
    /// Nothing was changed, because the write's [`Precondition`](crate::Precondition) no longer
    /// holds (HTTP 503).
    #[error("{0}")]
    PreconditionFailed(String),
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
}
