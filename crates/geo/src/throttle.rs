//! Enforces an operator's [`DrainLimit`] on the holds that arrive from one region.
//!
//! Holds beyond the limit are not proposed. They fill the receiver's window, after which the rest
//! stays in the sender's outbox. Outcomes, heads and global consensus are never limited.

use zledger_flow_control::TokenBucket;
use zledger_types::{DrainLimit, MAX_CHANNEL_BATCH_SIZE, Now};

/// Unused allowance accumulates for this long, which must exceed the commit latency.
const BURST_MS: u64 = 250;

pub(crate) struct DrainThrottle {
    /// The holds that may follow the decided ones, and the number of those.
    allowance: Option<(TokenBucket, u64)>,
    /// The time before this term for which the first poll adds allowance.
    initial_idle_ms: u64,
}

impl DrainThrottle {
    pub fn new(initial_idle_ms: u64) -> Self {
        Self { allowance: None, initial_idle_ms }
    }

    /// Returns the sequence number up to which holds may be proposed.
    pub fn poll_max_sequence(
        &mut self,
        now: Now,
        limit: Option<DrainLimit>,
        decided_count: u64,
    ) -> u64 {
        let idle_ms = std::mem::take(&mut self.initial_idle_ms);
        let Some(rate) = limit.map(|limit| u64::from(limit.transfers_per_second)) else {
            self.allowance = None;
            return u64::MAX;
        };
        // A channel batch is indivisible, so the bucket holds a full one at any rate.
        let capacity = MAX_CHANNEL_BATCH_SIZE as u64 + rate * BURST_MS / 1000;
        let initial_count = (rate.saturating_mul(idle_ms) / 1000).min(capacity);
        let initial = (TokenBucket::new(now.monotonic_us, initial_count), decided_count);
        let (mut holds, charged_count) = self.allowance.filter(|_| rate > 0).unwrap_or(initial);
        holds.charge(decided_count.saturating_sub(charged_count));
        holds.refill(now.monotonic_us, rate, capacity);
        // Holds that were proposed before the limit do not count against it.
        holds.clear_debt();
        self.allowance = Some((holds, decided_count));
        decided_count + holds.count_tokens()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns how many holds of an endless backlog are delivered in 100 s.
    fn count_deliveries(transfers_per_second: u32) -> u64 {
        let limit = Some(DrainLimit { transfers_per_second, expires_at_ms: u64::MAX });
        let (mut throttle, mut decided_count) = (DrainThrottle::new(0), 0);
        for monotonic_us in (0..=100_000_000).step_by(10_000) {
            let now = Now { monotonic_us, unix_ms: 0 };
            let max_sequence = throttle.poll_max_sequence(now, limit, decided_count);
            decided_count = max_sequence - max_sequence % MAX_CHANNEL_BATCH_SIZE as u64;
        }
        decided_count
    }

    #[test]
    fn idle_time_before_the_term_counts_once_and_up_to_the_capacity() {
        let limit = Some(DrainLimit { transfers_per_second: 4, expires_at_ms: u64::MAX });
        for (idle_ms, expected) in [(0, 1000), (10_000, 1040), (u64::MAX, 1257)] {
            let (mut throttle, now) =
                (DrainThrottle::new(idle_ms), Now { monotonic_us: 0, unix_ms: 0 });
            assert_eq!([0; 2].map(|_| throttle.poll_max_sequence(now, limit, 1000)), [expected; 2]);
        }
    }

    #[test]
    fn deliveries_follow_the_limit_to_within_one_channel_batch() {
        for rate in [0, 10, 1000, 200_000] {
            let expected = 100 * u64::from(rate);
            assert_eq!(count_deliveries(rate), expected - expected % MAX_CHANNEL_BATCH_SIZE as u64);
        }
    }
}
