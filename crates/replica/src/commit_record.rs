//! A lower bound of the log's length, kept outside the log.
//!
//! Zeros over the end of a segment, or an older copy of it, look like writes that never happened.
//! The rejoin marker shows that loss, but does not survive a reboot. This file does.

use std::io;

use zledger_storage::{Disk, find_latest_snapshot_height};

use crate::checksummed_file::{load_checksummed_file, store_checksummed_file};

const FILE_NAME: &str = "commit-index";

/// Returns an index up to which the log was committed and durable, or 0.
pub(crate) fn load_commit_index(disk: &dyn Disk) -> u64 {
    load_checksummed_file(disk, FILE_NAME)
        .and_then(|bytes| bytes.try_into().ok())
        .map_or(0, u64::from_le_bytes)
}

/// Returns the highest index that the other files on `disk` show its log to have reached. Releases
/// 0.1 and 0.2 record no commit index, but publish a snapshot only once the log is durable up to it.
pub fn find_recorded_log_end(disk: &dyn Disk) -> io::Result<u64> {
    Ok(find_latest_snapshot_height(disk)?.unwrap_or(0).max(load_commit_index(disk)))
}

/// The log must be committed and durable up to `index`.
pub(crate) fn store_commit_index(disk: &dyn Disk, index: u64, must_sync: bool) -> io::Result<()> {
    let file = store_checksummed_file(disk, FILE_NAME, &index.to_le_bytes())?;
    if must_sync { file.sync() } else { Ok(()) }
}
