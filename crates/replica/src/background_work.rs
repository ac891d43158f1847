//! What the executor, maintenance and the mirror know about each other's background work.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

pub(crate) struct BackgroundWork {
    /// About how many accounts the latest delta snapshot has.
    pub delta_row_count: AtomicU64,
    /// The sum, over the signing points of this process, of the accounts that changed.
    pub account_change_count: AtomicU64,
    pub is_writing_snapshot: AtomicBool,
    /// It holds until a step of maintenance has found no work.
    pub is_maintaining_index: AtomicBool,
    /// The share of its budget that the mirror may use for large merges. It is low after a drain.
    pub mirror_merge_percent: AtomicU64,
}

impl Default for BackgroundWork {
    fn default() -> Self {
        Self {
            delta_row_count: 0.into(),
            account_change_count: 0.into(),
            is_writing_snapshot: false.into(),
            is_maintaining_index: true.into(),
            mirror_merge_percent: 100.into(),
        }
    }
}

impl BackgroundWork {
    /// Returns whether maintenance has a snapshot to write or an index to maintain.
    pub fn is_pending(&self) -> bool {
        self.is_writing_snapshot.load(Ordering::Relaxed)
            || self.is_maintaining_index.load(Ordering::Relaxed)
    }
}
