//! The operator's view of a whole ledger, built from each replica's own status.
//!
//! A [`Monitor`] polls every replica and derives an [`Overview`], which `zledger status` prints. A
//! [`Console`] serves it as a page on loopback, with a history and a lookup of transfers. Both are
//! ordinary API clients: they see what their credential may see, need no quorum, and only read.

mod conditions;
mod guard;
mod history;
mod latency;
mod lookup;
mod monitor;
mod observer;
mod overview;
mod query;
mod sampler;
mod server;

pub use conditions::{Condition, Notice, Severity, Urgency, iter_conditions};
pub use monitor::Monitor;
pub use observer::{Observer, Replies};
pub use overview::{Drain, LinkSummary, Overview, PathState, Quorum, RegionSummary};
pub use overview::{ReplicaReport, Sample, UnknownLink};
pub use server::Console;
