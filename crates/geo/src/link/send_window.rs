//! Bounds the holds that a link may send beyond the resolved ones.
//!
//! A hold that may be sent can no longer be cancelled. Without this bound, a path that works for a
//! moment would make a whole backlog uncancellable for the rest of the outage.

use zledger_types::Now;

/// The window without progress: about as many holds as the receiver's first credit takes.
pub(super) const MIN_WINDOW_COUNT: u64 = 12 * STEP_COUNT;
/// The window's end is a multiple of this, because each change is a command in the log.
const STEP_COUNT: u64 = 1 << 16;
/// The window also has the holds that were resolved in the current and the previous period.
const PERIOD_MS: u64 = 1000;

#[derive(Default)]
pub(super) struct SendWindow {
    /// The current period's start, and the resolved holds at the start of the last two.
    periods: Option<(u64, [u64; 2])>,
}

impl SendWindow {
    /// Returns the sequence number at which the window ends.
    pub fn poll_end_count(&mut self, now: Now, resolved_count: u64) -> u64 {
        let time_ms = now.monotonic_ms();
        let (start_ms, counts) = self.periods.get_or_insert((time_ms, [resolved_count; 2]));
        if time_ms - *start_ms >= PERIOD_MS {
            (*start_ms, *counts) = (time_ms, [counts[1], resolved_count]);
        }
        let window_count = MIN_WINDOW_COUNT + resolved_count.saturating_sub(counts[0]);
        (resolved_count + window_count) / STEP_COUNT * STEP_COUNT
    }
}
