//! The ledger state machine of one region.
//!
//! [`Ledger::execute`] is a deterministic function of the blocks so far. One thread runs it
//! without locks, so a hot account is the cheapest case. A business rejection is an
//! [`Outcome`](zledger_types::Outcome); a violated monetary invariant is a panic.
//!
//! The state holds no request ids, because the leader admits each key to the log only once, and
//! no list of open holds, because those are read back from the [`Outbox`]. Its size therefore
//! depends on the account count, and on one hash for each channel batch that waits for its link.

mod accounts;
mod balances;
mod bank_counters;
mod bank_report;
mod channel;
mod cross_region;
mod digest;
mod fingerprint;
mod index;
mod ledger;
mod outbox;
mod pages;
mod parallel;
mod rebuild;
mod results;
mod root;
pub mod rules;
mod snapshot;
mod stopped_channels;
mod unsent;

pub use accounts::FrozenAccounts;
pub use bank_report::BankReportDraft;
pub use fingerprint::TreeHeads;
pub use ledger::{Execution, Ledger, SigningPoint};
pub use outbox::{MemoryOutbox, OpenHolds, Outbox};
pub use results::{BlockResults, CommandResult, EventGroup, ResolvedRun};
pub use root::encode_installed_accounts;
pub use snapshot::Snapshot;
