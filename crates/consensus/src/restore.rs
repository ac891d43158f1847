//! The terms that mark where a group's log was restored from a backup.

/// A region's restore raises its term to the next multiple of this, which elections never reach.
/// The terms in the log therefore show where it was restored. New entries also cannot be mistaken
/// for the lost ones at the same heights, which a backup or a forgotten disk may still hold.
pub const TERMS_PER_RESTORE: u64 = 1 << 44;

/// Returns whether the region was restored after `earlier_term`, and at or before `later_term`.
pub fn is_restored_between(earlier_term: u64, later_term: u64) -> bool {
    earlier_term / TERMS_PER_RESTORE < later_term / TERMS_PER_RESTORE
}

/// Returns the term of the rebuild blocks of a readmission, which follow a backup that ends in
/// `last_term` and precede the restore's entry. `fingerprint` is a hash of those blocks, so hosts
/// with different ones have different terms.
pub fn compute_rebuild_term(last_term: u64, fingerprint: u64) -> u64 {
    (last_term / TERMS_PER_RESTORE + 1) * TERMS_PER_RESTORE
        + MIN_REBUILD_OFFSET
        + fingerprint % MIN_REBUILD_OFFSET
}

/// No restore and no election reaches this offset from a multiple of [`TERMS_PER_RESTORE`].
const MIN_REBUILD_OFFSET: u64 = TERMS_PER_RESTORE / 2;

/// Returns whether `term` is a result of [`compute_rebuild_term`]. Such terms have no order.
pub(crate) fn is_rebuild_term(term: u64) -> bool {
    term % TERMS_PER_RESTORE >= MIN_REBUILD_OFFSET
}
