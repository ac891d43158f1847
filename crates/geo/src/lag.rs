//! Detects that the consumer of a counter is a given time behind its producer.

use std::collections::VecDeque;

/// Bounds the samples to one per this interval of the longest permitted lag.
const SAMPLE_INTERVAL_MS: u64 = 20;

/// Remembers when each value that is not yet consumed was first produced.
#[derive(Default)]
pub(crate) struct LagDetector {
    /// Produced counts and their times, both increasing.
    samples: VecDeque<(u64, u64)>,
}

impl LagDetector {
    /// Returns whether `consumed_count` is below a `produced_count` from over `max_lag_ms` ago.
    pub fn poll_is_lagging(
        &mut self,
        now_ms: u64,
        (produced_count, consumed_count): (u64, u64),
        max_lag_ms: u64,
    ) -> bool {
        while self.samples.pop_front_if(|(count, _)| *count <= consumed_count).is_some() {}
        let is_lagging = self.samples.front().is_some_and(|(_, time)| now_ms - time > max_lag_ms);
        let is_due =
            self.samples.back().map_or(produced_count > consumed_count, |(count, time)| {
                produced_count > *count && now_ms - time >= SAMPLE_INTERVAL_MS
            });
        if is_due && !is_lagging {
            self.samples.push_back((produced_count, now_ms));
        }
        is_lagging
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the share of 100 s in which a consumer that is `delay_ms` behind counts as lagging.
    fn measure_lagging_share(delay_ms: u64) -> f64 {
        let mut detector = LagDetector::default();
        let is_lagging = |&now_ms: &u64| {
            let counts = (now_ms, now_ms.saturating_sub(delay_ms));
            let is_lagging = detector.poll_is_lagging(now_ms, counts, 500);
            assert!(detector.samples.len() <= 26);
            is_lagging
        };
        (0..100_000).filter(is_lagging).count() as f64 / 100_000.0
    }

    #[test]
    fn only_a_delay_above_the_limit_is_a_lag() {
        assert_eq!(measure_lagging_share(0), 0.0);
        assert_eq!(measure_lagging_share(500), 0.0);
        assert!(measure_lagging_share(20_000) > 0.95);
    }
}
