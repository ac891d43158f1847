//! Replay pacing. A log cannot reorder, so deliveries are throttled before they are proposed.
//!
//! The pacer learns the p99 latency of local requests while the leader has no bulk work. During a
//! replay it steers the rate so that one local request in ten is slower than a limit a little above
//! that. Counting a tenth needs far fewer samples than measuring a p99, and a single stall does not
//! dominate it. If the p99 of about the last second nears twice the normal one all the same, the
//! rate falls. The floor is far above the live arrival rate, so a backlog always shrinks. See
//! `journal/replay-pacing.md`.

use std::collections::VecDeque;

/// Rates are in holds and outcomes per second. The floor drains a four-hour backlog within a minute.
const MIN_RATE: f64 = 260_000.0;
const INITIAL_RATE: f64 = 500_000.0;
const MAX_RATE: f64 = 2_000_000.0;
/// The token bucket holds this much time at the current rate, which is about one round. A round
/// takes its content, plus at most one parcel.
const SLICE_SECONDS: f64 = 0.0025;
/// When rounds are too rare to carry the floor rate in such slices, the bucket fills up to this.
const MAX_FLOOR_SLICE_WEIGHT: f64 = 4096.0;
/// A local request is slow above this percentage of the normal p99.
const SLOW_PERCENT: u64 = 112;
/// The share of local requests that may be slow during a replay.
const TARGET_SLOW_SHARE: f64 = 0.1;
/// The relative change of the rate after a period without a slow request, and its lower limit.
const MAX_INCREASE: f64 = 0.05;
const MAX_DECREASE: f64 = 0.1;
/// The replay's p99 must stay below this percentage of the normal one.
const TAIL_PERCENT: u64 = 165;
const MAX_TAIL_SHARE: f64 = 0.01;
/// A period counts with at most this share, so that one stall does not lower the rate.
const MAX_PERIOD_TAIL_SHARE: f64 = 0.05;
/// The weight of one period in the moving average of that share.
const TAIL_GAIN: f64 = 0.05;
const TAIL_DECREASE: f64 = 0.01;
const PERIOD_US: u64 = 50_000;

#[derive(Debug)]
pub(super) struct Pacer {
    rate: f64,
    /// Negative after a delivery that was larger than the balance.
    tokens: f64,
    refilled_at_us: u64,
    /// The recent share of local requests above [`TAIL_PERCENT`].
    tail_share: f64,
    normal: NormalLatency,
    period: Period,
}

#[derive(Debug, Default)]
struct Period {
    start_us: u64,
    latencies_us: Vec<u64>,
    has_backlog: bool,
    has_bulk_work: bool,
}

impl Pacer {
    pub fn new(now_us: u64) -> Self {
        Self {
            rate: INITIAL_RATE,
            tokens: 0.0,
            refilled_at_us: now_us,
            tail_share: 0.0,
            normal: NormalLatency::default(),
            period: Period { start_us: now_us, ..Period::default() },
        }
    }

    /// Records the time from a local request's arrival at the leader to its execution.
    pub fn record_latency(&mut self, latency_us: u64) {
        self.period.latencies_us.push(latency_us);
    }

    /// Records that large submissions make the present latencies higher than normal.
    pub fn record_bulk_work(&mut self) {
        self.period.has_bulk_work = true;
    }

    /// Advances the clock. `has_backlog` says whether deliveries are waiting for the pacer.
    pub fn advance(&mut self, now_us: u64, has_backlog: bool) {
        let elapsed_seconds = (now_us - self.refilled_at_us) as f64 / 1e6;
        let refill =
            |rate: f64, capacity: f64| (self.tokens + rate * elapsed_seconds).min(capacity);
        self.tokens = refill(self.rate, self.rate * SLICE_SECONDS)
            .max(refill(MIN_RATE, MAX_FLOOR_SLICE_WEIGHT));
        self.refilled_at_us = now_us;
        self.period.has_backlog |= has_backlog;
        if now_us >= self.period.start_us + PERIOD_US {
            let next = Period { start_us: now_us, ..Period::default() };
            let period = std::mem::replace(&mut self.period, next);
            if period.has_backlog {
                self.adjust_rate(&period.latencies_us);
            } else if !period.has_bulk_work {
                self.normal.extend(period.latencies_us);
            }
        }
    }

    /// Returns the holds and outcomes per second that may be proposed.
    pub fn get_rate(&self) -> u64 {
        self.rate as u64
    }

    /// Returns the time from which a delivery may be proposed.
    pub fn get_ready_time_us(&self) -> u64 {
        self.refilled_at_us + (-self.tokens.min(0.0) / self.rate * 1e6).ceil() as u64
    }

    /// Pays for a delivery of `weight`, or returns false if it must wait.
    pub fn try_spend(&mut self, weight: usize) -> bool {
        let is_allowed = self.tokens >= 0.0;
        if is_allowed {
            self.tokens -= weight as f64;
        }
        is_allowed
    }

    fn adjust_rate(&mut self, latencies_us: &[u64]) {
        let get_share_above = |percent: u64| {
            let limit_us = self.normal.p99_us * percent / 100;
            let count = latencies_us.iter().filter(|&&us| us > limit_us).count();
            count as f64 / latencies_us.len().max(1) as f64
        };
        let period_tail_share = get_share_above(TAIL_PERCENT).min(MAX_PERIOD_TAIL_SHARE);
        self.tail_share += TAIL_GAIN * (period_tail_share - self.tail_share);
        let max_change =
            if self.tail_share > MAX_TAIL_SHARE { -TAIL_DECREASE } else { MAX_INCREASE };
        let change = MAX_INCREASE * (1.0 - get_share_above(SLOW_PERCENT) / TARGET_SLOW_SHARE);
        let change = change.clamp(-MAX_DECREASE, max_change);
        self.rate = (self.rate * (1.0 + change)).clamp(MIN_RATE, MAX_RATE);
    }
}

/// The lower quartile of the p99 latencies of recent windows, some of which background work slowed.
#[derive(Debug)]
struct NormalLatency {
    p99_us: u64,
    window: Vec<u64>,
    window_p99s_us: VecDeque<u64>,
}

impl Default for NormalLatency {
    fn default() -> Self {
        Self { p99_us: Self::INITIAL_P99_US, window: Vec::new(), window_p99s_us: VecDeque::new() }
    }
}

impl NormalLatency {
    /// Applies to a leader that is elected during a replay, or has had few requests.
    const INITIAL_P99_US: u64 = 5_000;
    const WINDOW_SIZE: usize = 2_000;
    const WINDOW_COUNT: usize = 255;

    fn extend(&mut self, latencies_us: Vec<u64>) {
        self.window.extend(latencies_us);
        if self.window.len() >= Self::WINDOW_SIZE {
            self.window_p99s_us.push_back(select_percentile(&mut self.window, 99));
            self.window.clear();
            if self.window_p99s_us.len() > Self::WINDOW_COUNT {
                self.window_p99s_us.pop_front();
            }
            self.p99_us = select_percentile(&mut Vec::from(self.window_p99s_us.clone()), 25);
        }
    }
}

fn select_percentile(values: &mut [u64], percent: usize) -> u64 {
    *values.select_nth_unstable(values.len() * percent / 100).1
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs a second of normal latencies from 1 to 2 ms, then a replay that adds
    /// `get_delay_us(rate)` to them. Returns the weight delivered in the replay's last second.
    fn run_replay(has_bulk_work: bool, get_delay_us: impl Fn(f64) -> u64) -> f64 {
        let (mut pacer, mut delivered) = (Pacer::new(0), 0.0);
        for now_us in (0..6_000_000).step_by(200) {
            let has_backlog = now_us >= 1_000_000;
            let delay_us = if has_backlog { get_delay_us(pacer.rate) } else { 0 };
            pacer.record_latency(1000 + now_us / 200 * 37 % 1000 + delay_us);
            if has_bulk_work {
                pacer.record_bulk_work();
            }
            pacer.advance(now_us, has_backlog);
            while has_backlog && pacer.try_spend(256) {
                delivered += if now_us >= 5_000_000 { 256.0 } else { 0.0 };
            }
        }
        delivered
    }

    #[test]
    fn rate_converges_where_a_tenth_of_requests_are_slow() {
        // The normal p99 is 1,990 us. A delay of 328 us moves the p90 to 112% of that.
        let delivered = run_replay(false, |rate| 238 + (rate / 10_000.0) as u64);
        assert!((800_000.0..1_000_000.0).contains(&delivered), "{delivered}");
    }

    #[test]
    fn rate_stays_below_where_only_the_p99_doubles() {
        let request_count = std::cell::Cell::new(0);
        let delivered = run_replay(false, |rate| {
            let is_delayed = request_count.replace(request_count.get() + 1) % 40 == 0;
            if is_delayed && rate > 700_000.0 { 5_000 } else { 0 }
        });
        assert!((500_000.0..1_100_000.0).contains(&delivered), "{delivered}");
    }

    #[test]
    fn latencies_under_bulk_work_are_not_learned_as_normal() {
        // A delay of 3,700 us moves the p90 to 112% of `INITIAL_P99_US`.
        let delivered = run_replay(true, |rate| 3600 + (rate / 10_000.0) as u64);
        assert!((900_000.0..1_100_000.0).contains(&delivered), "{delivered}");
    }

    #[test]
    fn floor_holds_at_a_hundred_rounds_per_second() {
        let (mut pacer, mut delivered) = (Pacer::new(0), 0.0);
        for now_us in (0..=1_000_000).step_by(10_000) {
            pacer.record_latency(50_000);
            pacer.advance(now_us, true);
            while pacer.try_spend(256) {
                delivered += 256.0;
            }
        }
        assert!(delivered >= MIN_RATE, "{delivered}");
    }

    #[test]
    fn rate_stays_at_the_floor_when_latency_never_recovers() {
        let delivered = run_replay(false, |_| 50_000);
        assert!((delivered - MIN_RATE).abs() < 1000.0, "{delivered}");
    }
}
