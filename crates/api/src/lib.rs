//! The JSON documents of the HTTP API, shared by the server and the client.
//!
//! This crate describes syntax only and depends on no ledger type: the server validates values.
//! Request documents refuse unknown fields, so that a misspelled field is never ignored. Reply
//! documents accept them, so that an old client works with a newer server.

mod account;
mod account_statement;
mod admin;
mod approval;
mod audit;
mod batch;
mod checkpoint;
mod clock;
mod controls;
mod directory;
mod feed;
mod flows;
mod limits;
mod listing;
mod members;
mod outcome;
mod payment;
mod performance;
mod problem;
mod readmission;
mod reconciliation;
mod returns;
mod scalar;
mod statement_csv;
mod status;
mod supply;
mod transfer;

pub use account::{Account, AccountAction, AccountStatus, OpenAccountRequest, StatusChangeRequest};
pub use account_statement::{Direction, OpenHold, StatementEncoder, StatementEntry};
pub use account_statement::{StatementFormat, StatementLine, StatementPage};
pub use account_statement::{StatementSummary, StatementTotals};
pub use admin::{
    AdminAction, AdminRequest, Credential, DebitScope, DrainLimit, InitialCredential, LinkSettings,
    Settings,
};
pub use approval::{ApprovalRequest, ApprovalSubject, ApprovalThreshold, Approvals};
pub use approval::{OpenApproval, ThresholdChange};
pub use audit::{CertifiedHead, ConsistencyProof, HeaderProof, ListReply};
pub use audit::{MAX_PROOF_COUNT, Statement, TreeHead, TreeName};
pub use batch::{AccountLookup, TransferLookup};
pub use batch::{Batch, BatchReply, BatchResult, LookupReply, ReceiptMode};
pub use checkpoint::{Checkpoint, Head, Totals};
pub use clock::{Clock, TimeSource};
pub use controls::{format_unicode_escape, is_control};
pub use directory::{Bank, Directory, DirectoryChange};
pub use feed::{DEFAULT_PAGE_ITEMS, EntryKind, FeedEvent, FeedFormat, FeedPage, MAX_PAGE_ITEMS};
pub use flows::{ChannelFlows, FlowReport, IncomingFlow, OutgoingFlow};
pub use limits::{LimitSettings, LimitStatus, LimitUsage, Memory};
pub use listing::{AuditKind, AuditRecord, HoldFilter, ListPage, ListedAccount, SupplyProof};
pub use members::{Enrollment, Member, MemberSets};
pub use outcome::{Outcome, OutcomeStatus, Position, Reason};
pub use payment::Iso20022Payment;
pub use performance::{LogSyncs, WriteCounts, Writes};
pub use problem::{Problem, ProblemCode};
pub use readmission::{
    ChannelVerdict, HoldDecision, HoldEnding, HoldVerdict, ReadmissionRecord, ReadmissionRequest,
    Readmissions, Shortfall, TransferKey, VerdictRecord,
};
pub use reconciliation::{BankReport, ChannelReport, OldestHold, Reconciliation};
pub use reconciliation::{RefundTally, ReportSource, Tally};
pub use returns::{ReturnLink, ReturnList, ReturnRequest};
pub use scalar::{AccountId, Amount, Currency, RegionName};
pub use statement_csv::{CsvEncoder, escape_formulas};
pub use status::{Alarm, Link, LinkBlocker, LinkMode, LinkRoute, ReplicaRole, Status, Storage};
pub use supply::{BulkIssuanceItem, BulkIssuanceRequest, SupplyRequest};
pub use transfer::CancellationRequest;
pub use transfer::{Proof, ProofStep, StepKind, Transfer, TransferContent, TransferRequest};
pub use uuid::Uuid;

/// The maximum number of items in a batch, a bulk issuance or a lookup.
pub const MAX_BATCH_ITEMS: usize = 8192;

/// The maximum size in bytes of a request body that holds a list of items.
pub const MAX_BATCH_BODY_BYTES: usize = 8 << 20;

/// The maximum size in bytes of any other request body.
pub const MAX_SINGLE_BODY_BYTES: usize = 16 << 10;

/// The reply header that holds the URL of the region's leader.
pub const LEADER_HEADER: &str = "zledger-leader";
/// The request header of RFC 7240.
pub const PREFER_HEADER: &str = "prefer";
/// With this value of [`PREFER_HEADER`], a request that its bank's CPU time would delay gets 429.
pub const NO_WAIT_PREFERENCE: &str = "wait=0";

/// Implements `Display` as the name that a unit variant has in JSON.
macro_rules! display_as_json_name {
    ($($name:ty),*) => {$(
        impl std::fmt::Display for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                serde::Serialize::serialize(self, formatter)
            }
        }
    )*};
}

display_as_json_name!(
    AccountStatus,
    AuditKind,
    Direction,
    EntryKind,
    HoldFilter,
    HoldEnding,
    HoldVerdict,
    LinkBlocker,
    LinkMode,
    LinkRoute,
    OutcomeStatus,
    ProblemCode,
    Reason,
    ReplicaRole,
    StatementFormat,
    StepKind,
    TreeName
);
