//! Finds the origins whose copies may have accounts of lost blocks.
//!
//! No change of a readmitted region undoes what its lost blocks did, so its copy starts again.
//!
//! A new epoch starts above every checkpointed height of the lost blocks. Messages and layers have
//! only heights, so a mirror replica knows the chain of a height only up to the latest checkpoint that it
//! has executed. It stores nothing above that, so no copy is extended across an epoch's start.

use std::ops::RangeInclusive;

use zledger_types::RegionId;
use zledger_types::view::RegionView;

/// Returns whether a readmission of `origin` is approved, and the latest checkpoint has no head of
/// the new epoch.
pub fn is_epoch_pending(view: &RegionView, origin: RegionId) -> bool {
    let head = view
        .global
        .latest_checkpoint
        .as_ref()
        .and_then(|checkpoint| checkpoint.cut.get_head(origin));
    head.map_or(0, |head| head.get_epoch()) < view.administration.readmissions.get_epoch(origin)
}

/// Returns the heights of `origin` that `view` shows to be in its current epoch. The range is empty
/// while [`is_epoch_pending`].
pub fn find_valid_heights(view: &RegionView, origin: RegionId) -> RangeInclusive<u64> {
    let checkpoint = view.global.latest_checkpoint.as_ref();
    find_start_height(view, origin)..=checkpoint.map_or(0, |it| it.cut.get_height(origin))
}

/// Returns the height below which a copy of `origin` must be discarded, or 0.
pub fn find_start_height(view: &RegionView, origin: RegionId) -> u64 {
    if is_epoch_pending(view, origin) {
        return u64::MAX;
    }
    let head = view
        .global
        .latest_checkpoint
        .as_ref()
        .and_then(|checkpoint| checkpoint.cut.get_head(origin));
    head.and_then(|head| head.find_epoch_start(origin)).map_or(0, |start| start.start_height)
}
