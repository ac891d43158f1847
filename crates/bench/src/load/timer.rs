//! A timer that is precise to microseconds.
//!
//! Tokio's timers round up to a millisecond, which would be added to every measured latency. On
//! Linux, a timerfd in the runtime's own epoll set avoids that without a second thread. Other
//! systems use Tokio's timer. `journal/benchmark-checker.md` compares the options.

use std::io;
use std::time::Instant;

#[cfg(target_os = "linux")]
pub struct PreciseTimer(tokio::io::unix::AsyncFd<std::os::fd::OwnedFd>);

#[cfg(target_os = "linux")]
impl PreciseTimer {
    #[allow(unsafe_code, reason = "Tokio has no safe constructor for an owned descriptor")]
    pub fn new() -> io::Result<Self> {
        use rustix::time::{TimerfdClockId, TimerfdFlags, timerfd_create};
        use tokio::io::{Interest, unix::AsyncFd};

        let descriptor = timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?;
        // SAFETY: the `AsyncFd` owns the descriptor, and nothing closes or replaces it.
        Ok(Self(unsafe { AsyncFd::register_with_interest(descriptor, Interest::READABLE) }?))
    }

    pub async fn sleep_until(&self, deadline: Instant) -> io::Result<()> {
        use rustix::time::{Itimerspec, TimerfdTimerFlags, Timespec, timerfd_settime};

        // Setting the timer resets its expiration count, so it never has to be read. The loop
        // discards the expiration of a cancelled sleep.
        while let Some(remaining) = deadline.checked_duration_since(Instant::now())
            && !remaining.is_zero()
        {
            let it_value = remaining.try_into().map_err(io::Error::other)?;
            let setting = Itimerspec { it_interval: Timespec::default(), it_value };
            timerfd_settime(&self.0, TimerfdTimerFlags::empty(), &setting)?;
            self.0.readable().await?.clear_ready();
        }
        Ok(())
    }
}

#[cfg(not(target_os = "linux"))]
pub struct PreciseTimer;

#[cfg(not(target_os = "linux"))]
impl PreciseTimer {
    pub fn new() -> io::Result<Self> {
        Ok(Self)
    }

    pub async fn sleep_until(&self, deadline: Instant) -> io::Result<()> {
        tokio::time::sleep_until(deadline.into()).await;
        Ok(())
    }
}
