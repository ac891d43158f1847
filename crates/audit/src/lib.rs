//! Offline verification of proofs and receipts.
//!
//! A document has binary evidence and readable copies of its contents. The verifier derives the
//! readable fields from the evidence by itself and requires them to be equal, so a reader can
//! trust what the document says. It shares no code with the state machine or the HTTP server, and
//! so cannot share their bugs. `docs/proofs.md` specifies the formats.

mod error;
mod lifecycle;
mod proof;
mod readable;
mod receipt;
mod request;

pub use error::AuditError;
pub use proof::{ProvenTransfer, verify_proof_document};
pub use receipt::{ProvenEvent, SavedReply, verify_reply};
