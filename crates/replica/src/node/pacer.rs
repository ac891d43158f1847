//! Replay pacing. A log cannot reorder, so deliveries are throttled before they are proposed.
//!
//! The pacer learns the latency of local requests while no replay is waiting. During a replay it
//! raises the rate while the latency stays near that baseline, and lowers it otherwise. The floor
//! is far above the live arrival rate, so a backlog always shrinks.

/// Rates are in holds and outcomes per second. The floor drains a four-hour backlog within a minute.
const MIN_RATE: f64 = 260_000.0;
const INITIAL_RATE: f64 = 300_000.0;
const MAX_RATE: f64 = 2_000_000.0;
/// The most that the token bucket holds. A block takes this much, plus at most one parcel.
const MAX_SLICE_WEIGHT: f64 = 768.0;
/// When blocks are too rare to carry the floor rate in such slices, the bucket fills up to this.
const MAX_FLOOR_SLICE_WEIGHT: f64 = 4096.0;
/// The mean latency of a period may be this multiple of the baseline, plus the margin.
const TARGET_RATIO: f64 = 1.4;
const TARGET_MARGIN_US: f64 = 200.0;
const PERIOD_US: u64 = 50_000;
/// The weight of one period in the baseline's moving average.
const BASELINE_GAIN: f64 = 0.02;

#[derive(Debug)]
pub(super) struct Pacer {
    rate: f64,
    /// Negative after a delivery that was larger than the balance.
    tokens: f64,
    refilled_at_us: u64,
    baseline_us: Option<f64>,
    period: Period,
}

#[derive(Debug, Default)]
struct Period {
    start_us: u64,
    latency_sum_us: u64,
    latency_count: u64,
    has_backlog: bool,
}

impl Pacer {
    pub fn new(now_us: u64) -> Self {
        Self {
            rate: INITIAL_RATE,
            tokens: MAX_SLICE_WEIGHT,
            refilled_at_us: now_us,
            baseline_us: None,
            period: Period { start_us: now_us, ..Period::default() },
        }
    }

    /// Records the time from a local request's arrival at the leader to its execution.
    pub fn record_latency(&mut self, latency_us: u64) {
        self.period.latency_sum_us += latency_us;
        self.period.latency_count += 1;
    }

    /// Advances the clock. `has_backlog` says whether deliveries are waiting for the pacer.
    pub fn advance(&mut self, now_us: u64, has_backlog: bool) {
        let elapsed_seconds = (now_us - self.refilled_at_us) as f64 / 1e6;
        let refill =
            |rate: f64, capacity: f64| (self.tokens + rate * elapsed_seconds).min(capacity);
        self.tokens =
            refill(self.rate, MAX_SLICE_WEIGHT).max(refill(MIN_RATE, MAX_FLOOR_SLICE_WEIGHT));
        self.refilled_at_us = now_us;
        self.period.has_backlog |= has_backlog;
        if now_us >= self.period.start_us + PERIOD_US {
            let next = Period { start_us: now_us, ..Period::default() };
            let period = std::mem::replace(&mut self.period, next);
            self.adjust_rate(&period);
        }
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

    fn adjust_rate(&mut self, period: &Period) {
        let mean_us = (period.latency_count > 0)
            .then(|| period.latency_sum_us as f64 / period.latency_count as f64);
        if period.has_backlog {
            let is_slow = mean_us.zip(self.baseline_us).is_some_and(|(mean_us, baseline_us)| {
                mean_us > baseline_us * TARGET_RATIO + TARGET_MARGIN_US
            });
            self.rate = (self.rate * if is_slow { 0.85 } else { 1.08 }).clamp(MIN_RATE, MAX_RATE);
        } else if let Some(mean_us) = mean_us {
            let baseline_us = self.baseline_us.get_or_insert(mean_us);
            *baseline_us += BASELINE_GAIN * (mean_us.min(*baseline_us * 2.0) - *baseline_us);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs a second of baseline, then a replay during which local latency follows the rate.
    /// Returns the weight delivered in the replay's last second.
    fn run_replay(get_latency_us: impl Fn(f64) -> u64) -> f64 {
        let (mut pacer, mut delivered) = (Pacer::new(0), 0.0);
        for now_us in (0..6_000_000).step_by(200) {
            let has_backlog = now_us >= 1_000_000;
            pacer.record_latency(if has_backlog { get_latency_us(pacer.rate) } else { 1000 });
            pacer.advance(now_us, has_backlog);
            while has_backlog && pacer.try_spend(256) {
                delivered += if now_us >= 5_000_000 { 256.0 } else { 0.0 };
            }
        }
        delivered
    }

    #[test]
    fn rate_converges_where_latency_meets_its_target() {
        let delivered = run_replay(|rate| 1000 + (rate / 1000.0) as u64);
        assert!((480_000.0..690_000.0).contains(&delivered), "{delivered}");
    }

    #[test]
    fn floor_holds_at_a_hundred_blocks_per_second() {
        let (mut pacer, mut delivered) = (Pacer::new(0), 0.0);
        for now_us in (0..=1_000_000).step_by(10_000) {
            pacer.advance(now_us, true);
            while pacer.try_spend(256) {
                delivered += 256.0;
            }
        }
        assert!(delivered >= MIN_RATE, "{delivered}");
    }

    #[test]
    fn rate_stays_at_the_floor_when_latency_never_recovers() {
        let delivered = run_replay(|_| 50_000);
        assert!((delivered - MIN_RATE).abs() < 1000.0, "{delivered}");
    }
}
