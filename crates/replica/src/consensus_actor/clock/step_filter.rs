//! The replica's own wall clock, for when no majority can be compared with it.

use zledger_types::{CLOCK_TOLERANCE_MS, Now};

/// A step of the wall clock is believed once it has lasted this long.
const STEP_DELAY_MS: u64 = 60_000;

/// Follows the monotonic clock in place of a wall clock that has recently stepped.
pub(super) struct StepFilter {
    /// The last reading that was believed.
    accepted: Now,
    /// The first reading after the latest step, unless the clock has returned.
    step: Option<Now>,
}

impl StepFilter {
    pub fn new(now: Now) -> Self {
        Self { accepted: now, step: None }
    }

    pub fn observe(&mut self, now: Now) {
        if !is_continuous(self.accepted, now) {
            self.step.take_if(|step| !is_continuous(*step, now));
            let step = self.step.get_or_insert(now);
            if now.monotonic_ms() - step.monotonic_ms() < STEP_DELAY_MS {
                return;
            }
        }
        *self = Self::new(now);
    }

    pub fn get_unix_ms(&self, now: Now) -> u64 {
        if is_continuous(self.accepted, now) {
            now.unix_ms
        } else {
            extrapolate(self.accepted, now)
        }
    }
}

fn extrapolate(earlier: Now, now: Now) -> u64 {
    earlier.unix_ms + now.monotonic_ms().saturating_sub(earlier.monotonic_ms())
}

fn is_continuous(earlier: Now, now: Now) -> bool {
    extrapolate(earlier, now).abs_diff(now.unix_ms) <= CLOCK_TOLERANCE_MS
}
