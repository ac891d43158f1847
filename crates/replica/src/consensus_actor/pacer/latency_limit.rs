//! The latency above which a local request counts against the drain.

use std::collections::VecDeque;

/// The limit, as a percentage of the normal p99.
pub(super) const NORMAL_PERCENT: u64 = 165;
/// Latency that remains at the pacer's floor has another cause, such as a slower host or more load.
/// A drain may add this little to it, because it may already be above the limit.
pub(super) const RECENT_PERCENT: u64 = 120;
/// That latency is the lowest p99 of this many windows, so that a short overload does not raise it.
const RECENT_WINDOW_COUNT: usize = 3;
/// It is measured again after this time.
pub(super) const RECENT_US: u64 = 10_000_000;
/// Applies while no leader has had enough requests.
pub(super) const INITIAL_P99_US: u64 = 5_000;
const WINDOW_SIZE: usize = 2_000;
/// Under a high load, [`RECENT_WINDOW_COUNT`] windows would otherwise fit into one short overload.
const MIN_WINDOW_US: u64 = 400_000;
/// At the reference load, 11 minutes. The background work of a large burst lasts several.
const WINDOW_COUNT: usize = 1023;
/// With fewer windows, those at the floor count as normal too.
const MIN_WINDOW_COUNT: usize = 4;

#[derive(Debug, Default)]
pub(super) struct LatencyLimit {
    window: Vec<u64>,
    window_start_us: u64,
    /// Of the windows without a drain.
    normal_p99s_us: VecDeque<u64>,
    /// Their lowest decile, because background work slowed some of them.
    normal_p99_us: Option<u64>,
    has_new_normal_p99: bool,
    /// Of the last windows at the floor. Those before a drain say nothing about it, because the
    /// scrub and the merges that slowed them pause for the drain.
    recent_p99s_us: VecDeque<u64>,
    recent_until_us: u64,
}

impl LatencyLimit {
    /// The previous leader's `normal_p99_us` counts as the first windows.
    pub fn new(normal_p99_us: Option<u64>) -> Self {
        let normal_p99s_us = normal_p99_us
            .map_or_else(VecDeque::new, |normal_p99_us| [normal_p99_us; MIN_WINDOW_COUNT].into());
        Self { normal_p99s_us, normal_p99_us, ..Self::default() }
    }

    pub fn take_new_normal_p99_us(&mut self) -> Option<u64> {
        let is_new = std::mem::take(&mut self.has_new_normal_p99);
        self.normal_p99_us.filter(|_| is_new)
    }

    pub fn get_limit_us(&self, now_us: u64) -> u64 {
        let limit_us =
            self.normal_p99_us.unwrap_or(INITIAL_P99_US).saturating_mul(NORMAL_PERCENT) / 100;
        if now_us >= self.recent_until_us || self.recent_p99s_us.len() < RECENT_WINDOW_COUNT {
            return limit_us;
        }
        let recent_p99_us = self.recent_p99s_us.iter().copied().min().unwrap_or(0);
        limit_us.max(recent_p99_us * RECENT_PERCENT / 100)
    }

    /// Takes latencies from a time without a drain, or with one at its floor.
    pub fn record_latencies(&mut self, latencies_us: Vec<u64>, is_draining: bool, now_us: u64) {
        if self.window.is_empty() {
            self.window_start_us = now_us;
        }
        self.window.extend(latencies_us);
        if self.window.len() < WINDOW_SIZE || now_us < self.window_start_us + MIN_WINDOW_US {
            return;
        }
        let p99_us = select_percentile(std::mem::take(&mut self.window), 99);
        if is_draining {
            push_bounded(&mut self.recent_p99s_us, p99_us, RECENT_WINDOW_COUNT);
            self.recent_until_us = now_us + RECENT_US;
        } else {
            self.recent_p99s_us.clear();
        }
        if !is_draining || self.normal_p99s_us.len() < MIN_WINDOW_COUNT {
            push_bounded(&mut self.normal_p99s_us, p99_us, WINDOW_COUNT);
            self.normal_p99_us = Some(select_percentile(self.normal_p99s_us.clone().into(), 10));
            self.has_new_normal_p99 = true;
        }
    }
}

fn push_bounded(values: &mut VecDeque<u64>, value: u64, max_count: usize) {
    if values.len() == max_count {
        values.pop_front();
    }
    values.push_back(value);
}

fn select_percentile(mut values: Vec<u64>, percent: usize) -> u64 {
    let index = values.len() * percent / 100;
    *values.select_nth_unstable(index).1
}
