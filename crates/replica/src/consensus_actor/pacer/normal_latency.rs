//! The latency of local requests without a drain.

use std::collections::VecDeque;

const WINDOW_SIZE: usize = 2_000;
/// Under a low load, the first windows close with this many requests, after this many periods.
const MIN_WINDOW_SIZE: usize = 250;
const MIN_PERIOD_COUNT: usize = 20;
/// Fewer windows may all show the delays of the leader's election.
const MIN_WINDOW_COUNT: usize = 8;
const MAX_WINDOW_COUNT: usize = 255;
/// A window counts with at most this share of slow requests, so that one overload adds little.
const MAX_WINDOW_SLOW_SHARE: f64 = 0.02;

#[derive(Debug, Default)]
pub(super) struct NormalLatency {
    /// Until there are enough windows, that of the previous leader.
    p99_us: Option<u64>,
    /// Whether `p99_us` was measured since it was last shared.
    is_new: bool,
    slow_share: f64,
    window: Vec<u64>,
    window_period_count: usize,
    /// The p99 and the share of slow requests of each recent window.
    windows: VecDeque<(u64, f64)>,
}

impl NormalLatency {
    pub fn new(p99_us: Option<u64>) -> Self {
        Self { p99_us, ..Self::default() }
    }

    /// Returns the lower quartile of the windows' p99, because background work slowed some of them.
    pub fn get_p99_us(&self) -> Option<u64> {
        self.p99_us
    }

    /// Returns the p99 once after each measurement.
    pub fn take_new_p99_us(&mut self) -> Option<u64> {
        let is_new = std::mem::take(&mut self.is_new);
        self.p99_us.filter(|_| is_new)
    }

    /// Returns the share of requests that the host's own noise makes slow.
    pub fn get_slow_share(&self) -> f64 {
        self.slow_share
    }

    /// Takes the latencies of one period. A request is slow above `slow_ratio` times the p99.
    pub fn record_latencies(&mut self, latencies_us: Vec<u64>, slow_ratio: f64) {
        self.window.extend(latencies_us);
        self.window_period_count += 1;
        let is_early = self.p99_us.is_none() && self.window_period_count >= MIN_PERIOD_COUNT;
        if self.window.len() < if is_early { MIN_WINDOW_SIZE } else { WINDOW_SIZE } {
            return;
        }
        let threshold_us = self.p99_us.map_or(f64::MAX, |p99_us| p99_us as f64 * slow_ratio);
        let slow_count = self.window.iter().filter(|&&it| it as f64 > threshold_us).count();
        let slow_share = (slow_count as f64 / self.window.len() as f64).min(MAX_WINDOW_SLOW_SHARE);
        self.windows.push_back((select_percentile(&mut self.window, 99), slow_share));
        self.window.clear();
        self.window_period_count = 0;
        if self.windows.len() > MAX_WINDOW_COUNT {
            self.windows.pop_front();
        }
        if self.windows.len() >= MIN_WINDOW_COUNT {
            let (mut p99s_us, slow_shares): (Vec<_>, Vec<_>) = self.windows.iter().copied().unzip();
            (self.p99_us, self.is_new) = (Some(select_percentile(&mut p99s_us, 25)), true);
            self.slow_share = slow_shares.iter().sum::<f64>() / slow_shares.len() as f64;
        }
    }
}

pub(super) fn select_percentile(values: &mut [u64], percent: usize) -> u64 {
    *values.select_nth_unstable(values.len() * percent / 100).1
}
