//! Runs the auditor's commands against API servers that serve honest and rewritten histories.
//!
//! The real state machine executes the histories, which is why these tests are not in the audit
//! crate: that must not depend on it.

mod history;
mod incidents;
mod readmission;
mod receipts;
mod replay;
mod servers;
mod watch;
