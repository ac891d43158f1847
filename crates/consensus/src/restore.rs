//! The terms that mark where a group's log was restored from a backup.

/// A region's restore raises its term to the next multiple of this, which elections never reach.
/// The terms in the log therefore show where it was restored. New entries also cannot be mistaken
/// for the lost ones at the same heights, which a backup or a forgotten disk may still hold.
pub const TERMS_PER_RESTORE: u64 = 1 << 44;

/// Returns whether the region was restored after `earlier_term`, and at or before `later_term`.
pub fn is_restored_between(earlier_term: u64, later_term: u64) -> bool {
    earlier_term / TERMS_PER_RESTORE < later_term / TERMS_PER_RESTORE
}
