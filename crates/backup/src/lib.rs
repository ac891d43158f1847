//! Backup, its verification, and restore.
//!
//! A replica derives everything from its log, which is append-only. So a backup is a copy of one
//! region's log, an increment is its new suffix, and a backup fits any replica of the region.
//!
//! A restored replica is *behind*, and catches up before it votes. A restored region has nobody to
//! catch up from, and its first new head would contradict any later one that another region holds,
//! which stops its channels for good. The comparison with the other regions therefore comes first:
//! without a [`Clearance`], no directory that may vote is written. The other regions know nothing
//! of the last blocks, so each host also compares the backup with the logs and commit indexes that it still has.

mod archive;
mod check;
mod commit_record;
mod copy;
mod credentials;
mod follow;
mod host_check;
mod overlay;
mod readmission;
mod restore;
mod stopped;
mod surviving_log;
mod tail;
mod verify;

pub use archive::{Archive, Manifest};
pub use check::{CheckOptions, Clearance, PeerFinding, check_backup};
pub use copy::{copy_from_cluster, copy_from_disk};
pub use credentials::CredentialChanges;
pub use follow::{FollowEvent, follow_region};
pub use host_check::HostFindings;
pub use readmission::{
    ReadmissionOptions, ReadmissionReport, RequestOptions, prepare_readmission, request_readmission,
};
pub use restore::{RestoreOptions, RestoreReport, restore_backup};
pub use tail::Tail;
pub use verify::{Verification, verify_backup};

/// Receives the number of blocks that are done, and their total.
pub type Progress<'a> = &'a dyn Fn(u64, u64);
