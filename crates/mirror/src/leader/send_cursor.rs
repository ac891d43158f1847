//! Go-back-N retransmission for a stream of numbered chunks.

use std::ops::Range;

/// Tracks what one receiver has acknowledged, and what is to be sent next.
pub struct SendCursor {
    acknowledged_count: u64,
    sent_count: u64,
    timer_started_at_ms: u64,
    initial_timeout_ms: u64,
    /// Doubles with each timeout, so that copies do not accumulate in a slow transport's queue.
    timeout_ms: u64,
}

impl SendCursor {
    pub fn new(timeout_ms: u64) -> Self {
        Self {
            acknowledged_count: 0,
            sent_count: 0,
            timer_started_at_ms: 0,
            initial_timeout_ms: timeout_ms,
            timeout_ms,
        }
    }

    pub fn get_acknowledged_count(&self) -> u64 {
        self.acknowledged_count
    }

    /// Records that the receiver has the first `count` chunks.
    pub fn acknowledge(&mut self, now_ms: u64, count: u64) {
        if count > self.acknowledged_count {
            self.acknowledged_count = count;
            self.sent_count = self.sent_count.max(count);
            self.timer_started_at_ms = now_ms;
            self.timeout_ms = self.initial_timeout_ms;
        }
    }

    /// Returns the indexes to send now, all of them below `end_index`. After a timeout,
    /// `confirm_loss` decides whether the unacknowledged chunks are sent again.
    pub fn poll_indexes(
        &mut self,
        now_ms: u64,
        end_index: u64,
        confirm_loss: impl FnOnce() -> bool,
    ) -> Range<u64> {
        if self.sent_count == self.acknowledged_count {
            self.timer_started_at_ms = now_ms;
        } else if now_ms >= self.timer_started_at_ms + self.timeout_ms && confirm_loss() {
            self.sent_count = self.acknowledged_count;
            self.timer_started_at_ms = now_ms;
            self.timeout_ms *= 2;
        }
        let indexes = self.sent_count..end_index.max(self.sent_count);
        self.sent_count = indexes.end;
        indexes
    }
}
