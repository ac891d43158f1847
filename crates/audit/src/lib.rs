//! An auditor's checks, which trust nothing but the trust root.
//!
//! - [`verify_proof_document`] and [`verify_reply`] check saved documents offline. They derive the
//!   readable fields from the binary evidence and require them to be equal, so a reader can trust
//!   what a document says.
//! - [`ChainCheck`] and [`watch_once`] compare what a region signed earlier with its
//!   present chain. A contradiction is a [`Finding`], with [`Evidence`] that verifies offline.
//! - [`export_history`] copies the history, and [`replay_export`] recomputes all of it.
//!
//! The crate shares no code with the state machine or the HTTP server, and so cannot share their
//! bugs. `docs/auditors/auditing.md` is the guide.

mod branches;
mod chain_check;
mod checkpoints;
mod cluster;
mod commitment;
mod document;
mod error;
mod evidence;
mod export;
mod finding;
mod incident;
mod lifecycle;
mod members;
mod proof;
mod readable;
mod receipt;
mod record_file;
mod remote;
mod replay;
mod request;
pub mod rules;
mod supply_proof;
mod watch;

pub use branches::MemberBranches;
pub use chain_check::ChainCheck;
pub use cluster::Cluster;
pub use commitment::{Challenge, SignedCommitment};
pub use document::parse_document;
pub use error::AuditError;
pub use evidence::{Evidence, EvidenceDocument, Verdict};
pub use export::{ExportOptions, ExportReport, Manifest, Omission, RegionExport, export_history};
pub use finding::{Failure, Finding, FindingKind};
pub use incident::Incident;
pub use members::add_member_sets;
pub use proof::{ProvenTransfer, verify_proof_document};
pub use readable::decode_evidence;
pub use receipt::{ProvenEvent, ReplyVerifier, SavedReply, verify_reply};
pub use replay::{
    ChannelReport, ExcessReturn, IncidentReport, RegionSummary, ReplayOptions, ReplayReport,
    TableOptions, TableReport, replay_export,
};
pub use supply_proof::verify_supply_proof;
pub use watch::{RegionReport, WatchReport, WatchState, watch_once};
