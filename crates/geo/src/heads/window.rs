//! Limits the heads in flight to what a link carries.
//!
//! A head grows with the currencies and regions, and each one supersedes the earlier ones. Heads in
//! a queue would therefore only delay the statuses, outcomes and global consensus behind them.

use std::collections::VecDeque;

/// About one round trip of a link of 1 Mbit/s.
const MIN_WINDOW_BYTES: usize = 32 << 10;
/// A head was queued if its acknowledgement takes this much longer than a round trip.
const MAX_QUEUE_DELAY_MS: u64 = 150;
/// A full window still allows this rate, because the peer may have dropped the heads in it.
const MIN_BYTES_PER_MS: usize = 8;

struct SentHead {
    height: u64,
    sent_at_ms: u64,
    byte_count: usize,
}

/// A window that doubles in a round trip without a queue, and halves in one with a queue.
pub(crate) struct HeadWindow {
    /// The unacknowledged heads, oldest first.
    heads: VecDeque<SentHead>,
    in_flight_bytes: usize,
    window_bytes: usize,
    latency_ms: u64,
}

impl HeadWindow {
    pub fn new() -> Self {
        Self {
            heads: VecDeque::new(),
            in_flight_bytes: 0,
            window_bytes: MIN_WINDOW_BYTES,
            latency_ms: 0,
        }
    }

    /// Returns whether another head of the last one's size may be sent.
    pub fn can_send(&self, now_ms: u64) -> bool {
        self.heads.back().is_none_or(|last| {
            self.in_flight_bytes + last.byte_count <= self.window_bytes
                || now_ms - last.sent_at_ms >= (last.byte_count / MIN_BYTES_PER_MS) as u64
        })
    }

    pub fn record_head(&mut self, now_ms: u64, height: u64, byte_count: usize) {
        // Bounds the memory for a peer that never acknowledges.
        if let Some(last) =
            self.heads.pop_back_if(|it| self.in_flight_bytes - it.byte_count > self.window_bytes)
        {
            self.in_flight_bytes -= last.byte_count;
        }
        self.heads.push_back(SentHead { height, sent_at_ms: now_ms, byte_count });
        self.in_flight_bytes += byte_count;
    }

    /// Removes the heads up to `height`.
    pub fn acknowledge_height(&mut self, now_ms: u64, height: u64, rtt_ms: u64) {
        while let Some(head) = self.heads.pop_front_if(|head| head.height <= height) {
            self.latency_ms = now_ms - head.sent_at_ms;
            if self.latency_ms > rtt_ms + MAX_QUEUE_DELAY_MS {
                self.window_bytes =
                    self.window_bytes.saturating_sub(head.byte_count / 2).max(MIN_WINDOW_BYTES);
            } else if 2 * self.in_flight_bytes > self.window_bytes {
                self.window_bytes += head.byte_count;
            }
            self.in_flight_bytes -= head.byte_count;
        }
    }

    /// Returns the time that the last acknowledgement took, or that the next has taken so far.
    pub fn get_latency_ms(&self, now_ms: u64) -> u64 {
        self.heads.front().map_or(0, |head| now_ms - head.sent_at_ms).max(self.latency_ms)
    }
}
