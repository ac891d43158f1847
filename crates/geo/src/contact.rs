//! Gathers the evidence that another region has stopped, which an operator needs to declare it lost.

use zledger_types::Now;

/// A new leader has had no time to hear anything. It may need a session with a third region first,
/// or a detour, so it waits for this many silence timeouts.
const START_TIMEOUT_COUNT: u64 = 3;

/// The signs of life of one region.
pub(crate) struct ContactTracker {
    start_ms: u64,
    last_contact_ms: u64,
    /// The height of its highest head, by whichever route that has arrived.
    head_height: u64,
}

impl ContactTracker {
    pub fn new(now: Now) -> Self {
        Self { start_ms: now.monotonic_ms(), last_contact_ms: now.monotonic_ms(), head_height: 0 }
    }

    /// Records a session, a probe's reply or a message.
    pub fn record_contact(&mut self, now: Now) {
        self.last_contact_ms = now.monotonic_ms();
    }

    pub fn record_head_height(&mut self, now: Now, height: u64) {
        if std::mem::replace(&mut self.head_height, height) < height {
            self.record_contact(now);
        }
    }

    pub fn is_silent(&self, now: Now, silence_timeout_ms: u64) -> bool {
        let has_passed =
            |time_ms: u64, count| now.monotonic_ms() >= time_ms + count * silence_timeout_ms;
        has_passed(self.last_contact_ms, 1) && has_passed(self.start_ms, START_TIMEOUT_COUNT)
    }
}
