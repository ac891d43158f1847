//! Sizes a receiver's window by the rate at which it consumes the stream.
//!
//! The first window is half of the receiver's buffer, so a drain starts at its full rate. It grows
//! by each consumed byte, and the sender's rate with it.

use zledger_types::Now;

/// The window also holds this much time at the rate of consumption.
const WINDOW_SECONDS: f64 = 4.0;
/// The window changes in these steps, so that its decay causes few statuses.
const STEP_BYTES: u64 = 64 << 10;

/// An exponentially decaying sum of the consumed bytes.
pub(super) struct Credit {
    /// The window of an idle stream, and the most that consumption adds to it.
    min_window_bytes: u64,
    recent_bytes: f64,
    updated_at_us: u64,
}

impl Credit {
    pub fn new(max_window_bytes: u64) -> Self {
        Self { min_window_bytes: max_window_bytes / 2, recent_bytes: 0.0, updated_at_us: 0 }
    }

    /// `is_starved` says that the receiver waits for channel batches that exist. The window then
    /// does not decay, so it grows until it covers any delay of a narrow or lossy link and of the
    /// statuses.
    pub fn advance(&mut self, now: Now, is_starved: bool) {
        let elapsed_seconds = now.monotonic_us.saturating_sub(self.updated_at_us) as f64 / 1e6;
        if !is_starved {
            self.recent_bytes /= 1.0 + elapsed_seconds / WINDOW_SECONDS;
        }
        self.updated_at_us = now.monotonic_us;
    }

    pub fn record_consumption(&mut self, byte_count: u64) {
        self.recent_bytes =
            (self.recent_bytes + byte_count as f64).min(self.min_window_bytes as f64);
    }

    /// Returns the limit on the bytes that are buffered or in transit.
    pub fn get_window_bytes(&self) -> u64 {
        self.min_window_bytes + self.recent_bytes as u64 / STEP_BYTES * STEP_BYTES
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MAX_WINDOW_BYTES: u64 = 48 << 20;

    /// Returns the window after a minute in which 1 MiB per second was consumed.
    fn measure_window_bytes(is_starved: bool) -> u64 {
        let mut credit = Credit::new(MAX_WINDOW_BYTES);
        for monotonic_us in (0..60_000_000).step_by(62_500) {
            credit.record_consumption(64 << 10);
            credit.advance(Now { monotonic_us, unix_ms: 0 }, is_starved);
        }
        credit.get_window_bytes()
    }

    #[test]
    fn window_follows_the_rate_of_consumption() {
        let expected = MAX_WINDOW_BYTES / 2 + ((WINDOW_SECONDS as u64) << 20);
        assert!(measure_window_bytes(false).abs_diff(expected) <= STEP_BYTES);
    }

    #[test]
    fn window_grows_to_its_limit_while_the_link_is_the_bottleneck() {
        assert_eq!(measure_window_bytes(true), MAX_WINDOW_BYTES);
    }
}
