//! Counts the holds that a peer creates for this region, as it creates them.

use zledger_types::{Head, RegionId, get_unix_ms};

/// The holds between two heads that are further apart accumulated during an outage.
const MAX_HEAD_INTERVAL_MS: u64 = 5_000;

/// Excludes a backlog that one head reveals at once, so that the count's slope is the live rate.
#[derive(Default)]
pub(crate) struct ArrivalCounter {
    /// The time and `sent_count` of the newest head.
    last: Option<(u64, u64)>,
    count: u64,
}

impl ArrivalCounter {
    pub fn handle_head(&mut self, head: &Head, region: RegionId) {
        self.record_sample(get_unix_ms(head.time_ms), head.channels[region.index()].sent_count);
    }

    pub fn get_count(&self) -> u64 {
        self.count
    }

    fn record_sample(&mut self, time_ms: u64, sent_count: u64) {
        if let Some((last_time_ms, last_count)) = self.last {
            let Some(new_count) = sent_count.checked_sub(last_count) else { return };
            if time_ms.abs_diff(last_time_ms) <= MAX_HEAD_INTERVAL_MS {
                self.count = self.count.saturating_add(new_count);
            }
        }
        self.last = Some((time_ms, sent_count));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn holds_of_an_outage_and_older_heads_are_not_counted() {
        let mut counter = ArrivalCounter::default();
        let samples = [(0, 500), (15, 503), (60_000, 9_000), (30, 507), (60_015, 9_004)];
        for (time_ms, sent_count) in samples {
            counter.record_sample(time_ms, sent_count);
        }
        assert_eq!(counter.get_count(), 3 + 4);
    }
}
