//! Paces the committed entries that the leader sends to lagging regions.
//!
//! They share a priority class with heartbeats, statuses and heads. On a narrow link a full window of them
//! would delay those for seconds, which ends routes and deposes the leader.

use super::CHECKPOINT_INTERVAL_MS;

/// About a quarter of a link of 1 Mbit/s.
const MIN_BYTES_PER_MS: u64 = 32;
/// The minimum for large entries. At one entry per checkpoint interval, the lag would stay constant.
const MIN_ENTRIES_PER_INTERVAL: u64 = 2;
/// A head is delayed if its acknowledgement is later than this.
const MAX_QUEUE_DELAY_MS: u64 = 500;
/// A queue persists, and a random delay ends. The rate stops growing once heads have been delayed for
/// this long.
const HOLD_DURATION_MS: u64 = 700;
/// It falls once they have been delayed for this long.
const DECREASE_DURATION_MS: u64 = 2000;
/// The rate changes by this fraction per tick, or about fourfold before a queue is noticed.
const RATE_STEP_DIVISOR: u64 = 7;

/// A token bucket whose rate grows while it is the limit and no link has a queue.
#[derive(Default)]
pub(super) struct CatchUpPacer {
    bytes_per_ms: u64,
    /// The bytes sent that the rate has not yet covered.
    excess_bytes: u64,
    last_entry_bytes: u64,
    /// How long the delay has been above [`MAX_QUEUE_DELAY_MS`].
    delay_duration_ms: u64,
}

impl CatchUpPacer {
    /// Records one entry.
    pub fn record_sent(&mut self, byte_count: usize) {
        self.excess_bytes += byte_count as u64;
        self.last_entry_bytes = byte_count as u64;
    }

    /// Returns the bytes that may be sent in the next `tick_ms`.
    pub fn poll_budget(&mut self, tick_ms: u64, queue_delay_ms: u64) -> u64 {
        let rate = self.bytes_per_ms;
        let min_rate = MIN_ENTRIES_PER_INTERVAL * self.last_entry_bytes / CHECKPOINT_INTERVAL_MS;
        let min_rate = min_rate.max(MIN_BYTES_PER_MS);
        let is_delayed = queue_delay_ms > MAX_QUEUE_DELAY_MS;
        self.delay_duration_ms = if is_delayed { self.delay_duration_ms + tick_ms } else { 0 };
        self.bytes_per_ms = min_rate.max(match self.excess_bytes {
            _ if self.delay_duration_ms > DECREASE_DURATION_MS => rate / 2,
            _ if self.delay_duration_ms > HOLD_DURATION_MS => rate,
            0 => rate - rate / RATE_STEP_DIVISOR,
            excess_bytes if excess_bytes < rate * tick_ms => rate,
            _ => rate + rate / RATE_STEP_DIVISOR,
        });
        // This keeps the bytes sent during one delay constant, so a real queue stops growing at once.
        let reduced_rate =
            self.bytes_per_ms * MAX_QUEUE_DELAY_MS / queue_delay_ms.max(MAX_QUEUE_DELAY_MS);
        let allowance = reduced_rate.max(min_rate) * tick_ms;
        self.excess_bytes = self.excess_bytes.saturating_sub(allowance);
        allowance.saturating_sub(self.excess_bytes)
    }
}
