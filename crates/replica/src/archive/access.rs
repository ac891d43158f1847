//! Which threads may wait for the archive.

use std::cell::Cell;
use std::io;
use std::sync::atomic::{AtomicUsize, Ordering};

use super::ArchiveError;

/// Feeds and statements wait on the 64 blocking threads of the API, which other requests need too.
const MAX_SHARED_THREAD_COUNT: usize = 32;

#[derive(Clone, Copy)]
enum Access {
    Forbidden,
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

/// Counts the shared threads that wait for the archive.
#[derive(Default)]
pub(super) struct WaiterCount(AtomicUsize);

impl WaiterCount {
    /// Runs `fetch`, which waits for the block at `height`, if the current thread may.
    pub fn run_fetch<T>(
        &self,
        height: u64,
        fetch: impl FnOnce() -> io::Result<T>,
    ) -> io::Result<T> {
        match ACCESS.get() {
            Access::Forbidden => Err(ArchiveError::Forbidden { height }.into()),
            Access::Dedicated => fetch(),
            Access::Shared => {
                let result = if self.0.fetch_add(1, Ordering::Relaxed) < MAX_SHARED_THREAD_COUNT {
                    fetch()
                } else {
                    let cause = format!("{MAX_SHARED_THREAD_COUNT} reads already wait for it");
                    Err(ArchiveError::Unavailable { height, cause }.into())
                };
                self.0.fetch_sub(1, Ordering::Relaxed);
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
    fn nest_fetches(waiters: &WaiterCount, count: usize, work: &dyn Fn()) -> io::Result<()> {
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
        let waiters = WaiterCount::default();
        let fetch = || waiters.run_fetch(1, || Ok(()));
        let check_limit = || {
            assert!(is_archive_error(&fetch().unwrap_err()));
            run_on_archive_thread(fetch).unwrap();
        };
        nest_fetches(&waiters, MAX_SHARED_THREAD_COUNT, &check_limit).unwrap();
        fetch().unwrap();
    }
}
