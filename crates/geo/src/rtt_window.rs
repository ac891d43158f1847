//! The recent probe replies of one path.

use std::collections::VecDeque;

/// Bounds memory if probes are far more frequent than the window assumes.
const MAX_SAMPLE_COUNT: usize = 1024;
/// The interval at which the transport sends probes.
pub(crate) const PROBE_INTERVAL_MS: u64 = 100;

/// A sliding window of round trips. All times are monotonic.
#[derive(Default)]
pub(crate) struct RttWindow {
    /// Oldest first.
    samples: VecDeque<Sample>,
    /// The median of `samples`.
    median_ms: Option<u64>,
    /// The start of the current run of replies.
    start_ms: u64,
}

#[derive(Clone, Copy)]
struct Sample {
    time_ms: u64,
    rtt_ms: u64,
}

impl RttWindow {
    /// Adds a reply, and discards those that are `window_ms` older.
    pub fn record_reply(&mut self, time_ms: u64, rtt_ms: u64, window_ms: u64) {
        if self.samples.is_empty() {
            self.start_ms = time_ms;
        }
        self.samples.retain(|sample| time_ms - sample.time_ms < window_ms);
        if self.samples.len() == MAX_SAMPLE_COUNT {
            self.samples.pop_front();
        }
        self.samples.push_back(Sample { time_ms, rtt_ms });
        self.median_ms = compute_median(self.samples.iter());
    }

    /// Discards the replies from before `start_ms`, and starts a run there.
    pub fn restart_at(&mut self, start_ms: u64) {
        self.samples.retain(|sample| sample.time_ms >= start_ms);
        (self.median_ms, self.start_ms) = (compute_median(self.samples.iter()), start_ms);
    }

    pub fn get_median_ms(&self) -> Option<u64> {
        self.median_ms
    }

    /// Returns the median of the last `count` replies, less those from before `start_ms`.
    pub fn compute_recent_median_ms(&self, count: usize, start_ms: u64) -> Option<u64> {
        let recent = self.samples.iter().rev().take(count);
        compute_median(recent.filter(|sample| sample.time_ms >= start_ms))
    }

    /// Returns the percentage of probes without a reply, between the first and the last sample.
    pub fn compute_loss_percent(&self) -> u64 {
        let get_send_time_ms = |sample: &Sample| sample.time_ms.saturating_sub(sample.rtt_ms);
        let [first_ms, last_ms] =
            [self.samples.front(), self.samples.back()].map(|it| it.map_or(0, get_send_time_ms));
        let sent_count = last_ms.saturating_sub(first_ms) / PROBE_INTERVAL_MS + 1;
        100 * sent_count.saturating_sub(self.samples.len() as u64) / sent_count
    }

    pub fn get_last_reply_ms(&self) -> Option<u64> {
        self.samples.back().map(|sample| sample.time_ms)
    }

    /// Returns whether the current run of replies began at least `duration_ms` before `time_ms`.
    pub fn has_run_for(&self, time_ms: u64, duration_ms: u64) -> bool {
        !self.samples.is_empty() && time_ms - self.start_ms >= duration_ms
    }
}

/// Returns the lower median round trip of `samples`.
fn compute_median<'a>(samples: impl Iterator<Item = &'a Sample>) -> Option<u64> {
    let mut round_trips: Vec<_> = samples.map(|sample| sample.rtt_ms).collect();
    let middle = round_trips.len().checked_sub(1)? / 2;
    Some(*round_trips.select_nth_unstable(middle).1)
}
