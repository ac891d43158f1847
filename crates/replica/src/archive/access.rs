//! Which threads may wait for the archive.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::io;
use std::sync::atomic::{AtomicUsize, Ordering};

use parking_lot::Mutex;

use super::ArchiveError;

/// Feeds and statements wait on the 64 blocking threads of the API, which other requests need too.
const MAX_SHARED_THREAD_COUNT: usize = 32;
const MAX_REQUESTED_HEIGHT_COUNT: usize = 16;

#[derive(Clone, Copy)]
enum Access {
    Forbidden,
    Deferred,
    /// The thread has other work too.
    Shared,
    Dedicated,
}

thread_local! {
    static ACCESS: Cell<Access> = const { Cell::new(Access::Shared) };
}

/// Runs `work`, in which a read that would wait for the archive is [`ArchiveError::Forbidden`].
pub(crate) fn run_without_archive<T>(work: impl FnOnce() -> T) -> T {
    run_with_access(Access::Forbidden, work)
}

/// Runs `work`, in which a read that would wait for the archive is [`ArchiveError::Pending`]. Another
/// thread then loads the block, and a repetition gets that block or the failure.
pub(crate) fn run_with_deferred_loads<T>(work: impl FnOnce() -> T) -> T {
    run_with_access(Access::Deferred, work)
}

/// Runs `work` as a job of [`ReadClass::Archive`](crate::ReadClass::Archive).
pub(crate) fn run_on_archive_thread<T>(work: impl FnOnce() -> T) -> T {
    run_with_access(Access::Dedicated, work)
}

fn run_with_access<T>(access: Access, work: impl FnOnce() -> T) -> T {
    let previous = ACCESS.replace(access);
    let result = work();
    ACCESS.set(previous);
    result
}

/// The reads that wait for the archive.
#[derive(Default)]
pub(super) struct Waiters {
    shared_thread_count: AtomicUsize,
    /// Those of the deferred loads that have not started.
    pub requested_heights: Mutex<BTreeSet<u64>>,
    /// Those of the last deferred loads that have failed.
    pub failed_heights: Mutex<BTreeSet<u64>>,
}

impl Waiters {
    /// Runs `fetch`, which waits for the block at `height`, if the current thread may.
    pub fn run_fetch<T>(
        &self,
        height: u64,
        fetch: impl FnOnce() -> io::Result<T>,
    ) -> io::Result<T> {
        match ACCESS.get() {
            Access::Forbidden => Err(ArchiveError::Forbidden { height }.into()),
            Access::Deferred if self.failed_heights.lock().remove(&height) => {
                Err(ArchiveError::Unavailable { height, cause: "its load has failed".into() }
                    .into())
            }
            Access::Deferred => {
                let mut heights = self.requested_heights.lock();
                if heights.len() < MAX_REQUESTED_HEIGHT_COUNT {
                    heights.insert(height);
                }
                Err(ArchiveError::Pending { height }.into())
            }
            Access::Dedicated => fetch(),
            Access::Shared => {
                let result = if self.shared_thread_count.fetch_add(1, Ordering::Relaxed)
                    < MAX_SHARED_THREAD_COUNT
                {
                    fetch()
                } else {
                    let cause = format!("{MAX_SHARED_THREAD_COUNT} reads already wait for it");
                    Err(ArchiveError::Unavailable { height, cause }.into())
                };
                self.shared_thread_count.fetch_sub(1, Ordering::Relaxed);
                result
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::archive::is_archive_error;

    /// Runs `work` while `count` fetches wait.
    fn nest_fetches(waiters: &Waiters, count: usize, work: &dyn Fn()) -> io::Result<()> {
        match count {
            0 => {
                work();
                Ok(())
            }
            _ => waiters.run_fetch(1, || nest_fetches(waiters, count - 1, work)),
        }
    }

    #[test]
    fn only_shared_threads_are_limited() {
        let waiters = Waiters::default();
        let fetch = || waiters.run_fetch(1, || Ok(()));
        let check_limit = || {
            assert!(is_archive_error(&fetch().unwrap_err()));
            run_on_archive_thread(fetch).unwrap();
        };
        nest_fetches(&waiters, MAX_SHARED_THREAD_COUNT, &check_limit).unwrap();
        fetch().unwrap();
    }
}
