//! Times the writes of the log, from the node's request until they are durable.

use std::collections::VecDeque;

use parking_lot::Mutex;
use zledger_types::SyncStatus;

/// The sync time is the median of this many syncs, so that an outlier does not show.
const SAMPLE_COUNT: usize = 5;
/// A sync that has been in progress for this long is no outlier.
const MIN_STALL_US: u64 = 2_000_000;

/// Shared by the node, which requests syncs, and the log's actor, which completes them.
#[derive(Default)]
pub(crate) struct SyncMonitor(Mutex<State>);

#[derive(Default)]
struct State {
    /// The number of the last write batch that the node has sent.
    requested_number: u64,
    /// The start of the sync in progress. It excludes the wait for the previous one.
    started_at_us: Option<u64>,
    /// The durations of the latest syncs, oldest first.
    durations_us: VecDeque<u64>,
    count: u64,
    total_us: u64,
}

impl SyncMonitor {
    /// Records that the write batch `number` is sent to the log.
    pub fn record_request(&self, number: u64, now_us: u64) {
        let mut state = self.0.lock();
        state.requested_number = number;
        state.started_at_us.get_or_insert(now_us);
    }

    /// Records that the write batches up to `number` are durable.
    pub fn record_completion(&self, number: u64, now_us: u64) {
        let mut state = self.0.lock();
        let duration_us = now_us.saturating_sub(state.started_at_us.unwrap_or(now_us));
        state.started_at_us = (state.requested_number > number).then_some(now_us);
        if state.durations_us.len() == SAMPLE_COUNT {
            state.durations_us.pop_front();
        }
        state.durations_us.push_back(duration_us);
        state.count += 1;
        state.total_us += duration_us;
    }

    /// See [`SyncStatus::time_us`].
    pub fn get_sync_time_us(&self, now_us: u64) -> u64 {
        self.get_status(now_us).time_us
    }

    pub fn get_status(&self, now_us: u64) -> SyncStatus {
        let state = self.0.lock();
        // Syncs that have not happened yet count as fast.
        let mut durations_us = [0; SAMPLE_COUNT];
        durations_us.iter_mut().zip(&state.durations_us).for_each(|(slot, &it)| *slot = it);
        let median_us = *durations_us.select_nth_unstable(SAMPLE_COUNT / 2).1;
        let age_us = state.started_at_us.map_or(0, |it| now_us.saturating_sub(it));
        let time_us = if age_us >= MIN_STALL_US { median_us.max(age_us) } else { median_us };
        SyncStatus { time_us, count: state.count, total_us: state.total_us }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sync_time_ignores_outliers_and_includes_a_stall() {
        let (monitor, mut now_us) = (SyncMonitor::default(), 0);
        let mut times_us = Vec::new();
        for (number, duration_us) in (1..).zip([900, 1, 1, 1, 1, 700, 800, 900, 1, 1, 1]) {
            monitor.record_request(number, now_us);
            monitor.record_completion(number, now_us + duration_us);
            now_us += 1000;
            times_us.push(monitor.get_sync_time_us(now_us));
        }
        assert_eq!(times_us, [0, 0, 1, 1, 1, 1, 1, 700, 700, 700, 1]);
        assert_eq!(monitor.get_sync_time_us(now_us + 2 * MIN_STALL_US), 1, "no sync is due");
        monitor.record_request(12, now_us);
        assert_eq!(monitor.get_sync_time_us(now_us + MIN_STALL_US - 1), 1);
        assert_eq!(monitor.get_sync_time_us(now_us + MIN_STALL_US), MIN_STALL_US);
    }

    #[test]
    fn sync_of_a_queued_batch_starts_at_the_end_of_the_previous_one() {
        let monitor = SyncMonitor::default();
        monitor.record_request(1, 0);
        monitor.record_request(2, 10);
        monitor.record_completion(1, 100);
        let expected = SyncStatus { time_us: MIN_STALL_US, count: 1, total_us: 100 };
        assert_eq!(monitor.get_status(100 + MIN_STALL_US), expected);
    }
}
