//! An auditor's checks, which trust nothing but the trust root.
//!
//! - [`verify_proof_document`] and [`verify_reply`] check saved documents offline. They derive the
//!   readable fields from the binary evidence and require them to be equal, so a reader can trust
//!   what a document says.
//! - [`Cluster::check_receipts`] and [`watch_once`] compare what a region signed earlier with its
//!   present chain. A contradiction is a [`Finding`], with [`Evidence`] that verifies offline.
//!
//! The crate shares no code with the state machine or the HTTP server, and so cannot share their
//! bugs. `docs/auditing.md` is the guide.

mod checkpoints;
mod cluster;
mod error;
mod evidence;
mod finding;
mod lifecycle;
mod proof;
mod readable;
mod receipt;
mod remote;
mod request;
mod watch;
mod witness;

pub use cluster::Cluster;
pub use error::AuditError;
pub use evidence::{Evidence, EvidenceDocument, Verdict};
pub use finding::{Failure, Finding, FindingKind};
pub use proof::{ProvenTransfer, verify_proof_document};
pub use receipt::{ProvenEvent, ReplyVerifier, SavedReply, verify_reply};
pub use watch::{RegionReport, WatchReport, WatchState, watch_once};
pub use witness::{Challenge, Witness};
