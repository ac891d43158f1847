//! Paces the committed entries that the leader sends to lagging regions.
//!
//! They share a lane with heartbeats, statuses and heads. On a narrow link a full window of them
//! would delay those for seconds, which ends routes and deposes the leader.

use super::CHECKPOINT_INTERVAL_MS;

/// About a quarter of a link of 1 Mbit/s.
const MIN_BYTES_PER_MS: u64 = 32;
/// The minimum for large entries. At one entry per checkpoint interval, the lag would stay constant.
const MIN_ENTRIES_PER_INTERVAL: u64 = 2;
/// The rate falls while a head waits in a queue for longer than this.
const MAX_QUEUE_DELAY_MS: u64 = 500;
/// The rate changes by this fraction per tick, or about fourfold before a queue is noticed.
const RATE_STEP_DIVISOR: u64 = 7;

/// A token bucket whose rate grows while it is the limit and no link has a queue.
#[derive(Default)]
pub(super) struct CatchUpPacer {
    bytes_per_ms: u64,
    /// The bytes sent that the rate has not yet covered.
    excess_bytes: u64,
    last_entry_bytes: u64,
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
        self.bytes_per_ms = MIN_BYTES_PER_MS.max(min_rate).max(match self.excess_bytes {
            _ if queue_delay_ms > MAX_QUEUE_DELAY_MS => rate / 2,
            0 => rate - rate / RATE_STEP_DIVISOR,
            excess_bytes if excess_bytes < rate * tick_ms => rate,
            _ => rate + rate / RATE_STEP_DIVISOR,
        });
        let allowance = self.bytes_per_ms * tick_ms;
        self.excess_bytes = self.excess_bytes.saturating_sub(allowance);
        allowance.saturating_sub(self.excess_bytes)
    }
}
