//! Mirrors of other regions' accounts as of a checkpoint, which serve remote reads.
//!
//! A read at checkpoint `n` returns exactly the account's state at its region's head in `n`.
//! Everything here follows from one rule: if a set holds the values at seal `height` of at least
//! the accounts that changed in `(since_height, height]`, then applying it to the exact state at
//! any height in that range gives the exact state at `height`.
//!
//! | Role | Runs on | Job |
//! |---|---|---|
//! | Origin | the leader | Pushes each seal's changes to the other regions, and answers pulls and scans |
//! | Coordinator | the leader | Advances the region's mirror replicas to a target checkpoint, and proposes it as readable once a majority of the voters has it |
//! | Mirror replica | every replica | Stores layers of accounts on disk, serves reads, and copies from other mirror replicas in an outage |
//!
//! Mirrors are recomputable. A lost message, a crash or a damaged file delays the readable
//! checkpoint, and never causes a wrong answer or stops the replica. The crate reads no clock and
//! does no I/O except through [`zledger_storage::Disk`].

mod backlog;
mod change_buffer;
mod chunk;
mod copier;
mod epochs;
mod leader;
mod message;
mod mirror;
mod mirror_replica;
mod pacer;
mod reader;
mod rebuild;
mod store;
mod target;
mod unencoded;

pub use mirror::{AccountScan, Mirror, MirrorConfig, MirrorOutput};
pub use reader::{MirrorCursor, MirrorReader};
