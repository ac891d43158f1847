//! Backup, its verification, restore, and the recovery of a region.
//!
//! A replica derives everything from its log, which is append-only. So a backup is a copy of one
//! region's log, an increment is its new suffix, and a backup fits any replica of the region.
//!
//! A restored replica is *behind*, and catches up before it votes. If its region has nobody to catch
//! up from, [`run_recovery`] starts a new epoch from the newest log, restored or not.

pub mod approvers;
mod archive;
mod check;
mod copy;
mod credentials;
mod follow;
mod hold_lists;
mod overlay;
mod readmission;
mod recovery;
mod restore;
mod source;
mod surviving_log;
mod tail;
pub mod thresholds;
mod verify;

pub use archive::{Archive, Manifest};
pub use check::{CheckOptions, Clearance, PeerFinding};
pub use copy::{copy_from_cluster, copy_from_disk};
pub use credentials::CredentialChanges;
pub use follow::{FollowEvent, follow_region};
pub use readmission::{
    ReadmissionOptions, ReadmissionReport, RequestOptions, prepare_readmission, request_readmission,
};
pub use recovery::{RecoveryReport, run_recovery};
pub use restore::{RestoreOptions, RestoreReport, restore_backup};
pub use tail::Tail;
pub use verify::{Verification, verify_backup};
pub use zledger_replica::epoch::RecoveryOptions;

/// Receives the number of blocks that are done, and their total.
pub type Progress<'a> = &'a dyn Fn(u64, u64);
