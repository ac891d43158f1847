//! Installs a snapshot, the derived files and the log from other replicas, instead of executing
//! all of history. Every part is verified against a state root that a majority signed.
//!
//! The replica is suspended meanwhile. It stays *behind*, and so still needs a rejoin entry that
//! follows everything it has installed. See `journal/verified-snapshots.md`.
//!
//! # Invariants
//!
//! - While [`Progress`] is stored and not abandoned, no start uses the derived files.
//! - The log only gains entries that the region has committed, so it is valid after any crash.

mod archive_copy;
mod fetcher;
mod history_copy;
mod installer;
mod log_copy;
mod offer_search;
mod probe;
mod progress;
mod state_copy;

pub(crate) use self::installer::{Installer, WAIT_REASON};
pub(crate) use self::probe::Probe;
pub(crate) use self::progress::{PROGRESS_NAME, Progress};
