//! The time for which background work yields to the drain of a backlog.

/// It covers the drain of a link at full speed. A narrow link must not stop the work for hours.
const MAX_DEFERRAL_US: u64 = 60_000_000;

/// Defers work from the start of each drain until its end, but for a minute at most.
#[derive(Debug, Default)]
pub struct DrainDeferral {
    draining_since_us: Option<u64>,
}

impl DrainDeferral {
    /// Records whether a drain is in progress at `now_us`.
    pub fn record_state(&mut self, now_us: u64, is_draining: bool) {
        self.draining_since_us = is_draining.then(|| self.draining_since_us.unwrap_or(now_us));
    }

    /// Returns whether the work waits at `now_us`.
    pub fn should_defer(&self, now_us: u64) -> bool {
        self.draining_since_us.is_some_and(|since_us| now_us < since_us + MAX_DEFERRAL_US)
    }
}
