//! The operator's view of a whole ledger, built from each replica's own status.
//!
//! A [`Monitor`] polls every replica and derives an [`Overview`], which `zledger status` prints. A
//! [`Console`] serves it as a page on loopback, with a history and a lookup of transfers. Both are
//! ordinary API clients: they see what their credential may see, need no quorum, and only read.

mod guard;
mod history;
mod latency;
mod lookup;
mod monitor;
mod notices;
mod overview;
mod sampler;
mod server;

pub use monitor::Monitor;
pub use notices::{Notice, Severity};
pub use overview::{Drain, LinkSummary, Overview, PathState, RegionSummary, ReplicaReport};
pub use server::Console;
