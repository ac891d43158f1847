//! Reads that fail instead of waiting for the device.
//!
//! A thread that serves many requests, or consensus, first tries its reads in
//! [`run_without_waiting`]. That costs nothing more than a plain read if the data is in the page
//! cache. Otherwise it repeats the work on a thread that may wait. The mode belongs to the thread,
//! so it covers every file that the work reaches, through any layer.

use std::cell::Cell;
use std::io;

thread_local! {
    static IS_NONBLOCKING: Cell<bool> = const { Cell::new(false) };
}

/// Runs `work`, in which opening or listing files, and a read that is not cached, fail with
/// [`io::ErrorKind::WouldBlock`].
pub fn run_without_waiting<T>(work: impl FnOnce() -> T) -> T {
    struct ModeGuard(bool);
    impl Drop for ModeGuard {
        fn drop(&mut self) {
            IS_NONBLOCKING.set(self.0);
        }
    }
    let _guard = ModeGuard(IS_NONBLOCKING.replace(true));
    work()
}

pub(super) fn is_nonblocking() -> bool {
    IS_NONBLOCKING.get()
}

/// Fails inside [`run_without_waiting`].
pub fn check_may_wait() -> io::Result<()> {
    if is_nonblocking() { Err(io::ErrorKind::WouldBlock.into()) } else { Ok(()) }
}
