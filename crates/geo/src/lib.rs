//! Cross-region channels, link modes and global checkpoints.
//!
//! A [`Gateway`] runs on a region's leader for one regional term. It reads no clock and performs
//! no send or write: it turns the region's replicated state and other regions' messages into
//! messages and [`Command`](zledger_types::Command)s.
//!
//! All of its state is disposable. Cursors, recorded heads, link modes and global votes are
//! replicated state, and a command takes effect only if the regional log commits it. A new leader
//! therefore resumes where the log ends, and a deposed one can do nothing but repeat certified
//! data.
//!
//! | Module | Job |
//! |---|---|
//! | `peer` | The session with one region's leader, and the status that drives it |
//! | `heads` | Sends, verifies and records certified heads, and detects forks |
//! | `rollback` | Detects that this region has lost history |
//! | `stream` | Moves ranges of holds and outcomes under a window |
//! | `amounts` | Compares channel batches and heads with the channel totals |
//! | `closure` | Ends the holds of a channel that an alarm has stopped |
//! | `link` | Decides when holds wait in the outbox |
//! | `detour` | Decides when a session passes through a third region |
//! | `routing` | Relays messages around dead links |
//! | `global` | Orders checkpoints by consensus among regions |
//!
//! Any message may be lost, duplicated, reordered or malformed. The transport authenticates the
//! region at the other end of a session, also over a detour; any routed envelope carries signatures.

mod amounts;
mod arrivals;
mod closure;
mod contact;
mod detour;
mod expiry;
mod flush;
mod gateway;
mod global;
mod heads;
mod lag;
mod link;
mod lost_cancellations;
mod members;
mod message;
mod narrow_link;
mod output;
mod peer;
mod restart_limiter;
mod rollback;
mod routing;
mod rtt_window;
mod store;
mod stream;
mod throttle;

pub use gateway::{BlockLoss, DrainDemand, Gateway, GatewayConfig, MAX_ROUTED_BYTES};
pub use output::GatewayOutput;
pub use store::GatewayStore;
