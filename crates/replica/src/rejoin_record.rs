//! What a replica stores, and removes, when it stops being behind.

use std::io;

use zledger_consensus::{DiskOrigin, LogSource};
use zledger_storage::LogRepair;

use crate::Health;
use crate::commit_record::load_commit_index;
use crate::context::Context;
use crate::host_record::remove_missing_commit;
use crate::restore::find_loss_height;

/// Stores that a directory which was formatted as new belongs to a new cluster.
pub(crate) fn record_creation(health: &Health) -> io::Result<()> {
    if health.get_identity().origin != DiskOrigin::Reformatted {
        return Ok(());
    }
    health.update_identity(|identity| identity.origin = DiskOrigin::Existing)
}

/// Stores that the replica is proven, with a log that is durable up to `durable_index`.
pub(crate) fn record_rejoin(context: &Context, durable_index: u64) -> io::Result<()> {
    let Context { health, history, cluster_id, .. } = context;
    let was_behind = health.get_identity().origin != DiskOrigin::Existing;
    if was_behind && LogRepair::has_removable_segments(&*health.disk)? {
        match supersedes_retained_log(context, durable_index)? {
            true => LogRepair::remove_retained_segments(&*health.disk)?,
            false => keep_retained_log(health)?,
        }
    }
    remove_missing_commit(&*health.disk)?;
    // After a recovery, the region may continue from a log that lacks the recorded entry.
    if let Some(entry) = health.host_record.get_entry()
        && entry.is_after_log(&history.log, durable_index, cluster_id.get_creation_time_ms())?
    {
        health.host_record.remove();
    }
    if !was_behind {
        return Ok(());
    }
    health.update_identity(|identity| identity.origin = DiskOrigin::Existing)
}

/// Keeps the segments that a rejoin under release 0.3 did not remove, so that no later one does.
pub(crate) fn keep_earlier_retained_log(health: &Health) -> io::Result<()> {
    let has_rejoined = !health.get_identity().origin.is_outdated();
    if has_rejoined && LogRepair::has_removable_segments(&*health.disk)? {
        keep_retained_log(health)?;
    }
    Ok(())
}

fn keep_retained_log(health: &Health) -> io::Result<()> {
    LogRepair::keep_retained_segments(&*health.disk)?;
    let cause = "the files retained-* may have blocks that the region lacks, and stay until an \
                 operator removes them (docs/operators/disk-faults.md, Log repair)";
    health.count_corruption(cause.to_owned())
}

/// Returns whether the log has every committed entry of the retained segments, which may be
/// unreadable. It must have the last entry that is recorded as committed here, and no recovery or
/// election without a proven quorum after that. Only those can lose a committed entry.
fn supersedes_retained_log(context: &Context, durable_index: u64) -> io::Result<bool> {
    let (health, log) = (&context.health, &context.history.log);
    let Some(entry) = health.host_record.get_entry() else { return Ok(false) };
    Ok(log.get_term(durable_index)? >= health.get_epoch().id
        && context.cluster_id.get_creation_time_ms() == Some(entry.creation_time_ms)
        && durable_index >= load_commit_index(&*health.disk).max(entry.index)
        && log.get_term(entry.index)? == entry.term
        && find_loss_height(&context.history, entry.index, durable_index)? == 0)
}
