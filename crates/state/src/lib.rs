//! The ledger state machine of one region.
//!
//! [`Ledger::execute`] is a deterministic function of the blocks so far. One thread runs it
//! without locks, so a hot account is the cheapest case. A business rejection is an
//! [`Outcome`](zledger_types::Outcome); a violated monetary invariant is a panic.
//!
//! The state holds no request ids, because the leader admits each key to the log only once, and
//! no list of open holds, because those are read back from the [`Outbox`]. Its size therefore
//! depends on the account count alone.

mod accounts;
mod balances;
mod bank_counters;
mod bank_report;
mod channel;
mod cross_region;
mod fingerprint;
mod index;
mod ledger;
mod outbox;
mod pages;
mod parallel;
mod results;
mod snapshot;

pub use accounts::FrozenAccounts;
pub use bank_report::BankReportDraft;
pub use fingerprint::TreeHeads;
pub use ledger::{Execution, Ledger, SigningPoint};
pub use outbox::{MemoryOutbox, OpenHolds, Outbox};
pub use results::{BlockResults, CommandResult};
pub use snapshot::Snapshot;
