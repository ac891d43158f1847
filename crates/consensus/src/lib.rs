//! Sans-IO Raft driver with linearizable reads and safe rejoin.
//!
//! [`Consensus`] is one member of a group of 1 to 9 voters. It reads no clock and performs no
//! write or send, and its output is a function of its inputs and [`Config::seed`]. After each
//! batch of inputs, the caller:
//!
//! 1. calls [`Consensus::poll_output`],
//! 2. stores [`Output::watermark`], and only then sends [`Output::messages`] and starts
//!    [`Output::write`],
//! 3. applies the entries from [`Consensus::take_committed`],
//! 4. calls [`Consensus::handle_persisted`] when a write is durable.
//!
//! raft-rs owns terms, votes, log matching and flow control. The driver owns every decision that
//! counts members (election, commit, read confirmation and check-quorum), because raft-rs assumes
//! that no member ever loses durable state. [`RecoveryState`] describes the rule that replaces this
//! assumption.
//!
//! The members change through [`Consensus::propose_configuration`]. Snapshot transfer is omitted:
//! every entry stays readable, and the caller may fill a new member's log before it starts.

mod config;
mod configuration;
mod driver;
mod log;
mod message;
mod output;
mod quorum;
mod rejoin;
mod restore;
mod resumption;
mod send_queue;
mod store;
mod writes;

pub use config::{
    Config, DiskOrigin, Error, MAX_MEMBER_COUNT, RecordedCommit, RecordedVoters, Recovered,
    RejoinConfig,
};
pub use configuration::{Configuration, MemberMask};
pub use driver::{Consensus, RecoveryQuorum};
pub use log::{Entry, HardState, LogSource};
pub use message::{Message, Promise, Urgency};
pub use output::{Output, ReadGrant, Status, WriteBatch};
pub use quorum::{QuorumRule, RecoveryState, Tally};
pub use rejoin::{RejoinWait, Watermark};
pub use restore::{TERMS_PER_RESTORE, compute_rebuild_term, is_restored_between};
pub use resumption::Resumption;
