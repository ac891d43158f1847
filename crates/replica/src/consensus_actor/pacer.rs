//! Replay pacing. A log cannot reorder, so deliveries are throttled before they are proposed.
//!
//! The pacer learns the normal p99 latency of local requests. During a replay, each period lowers
//! the rate in proportion to the share of requests that were well above that, and adds a constant.
//! It settles where that share is inverse to the rate, about 3% at 500,000/s. It stays above
//! twice the rate at which new deliveries become due, so a backlog always shrinks. See
//! `journal/replay-pacing.md`.

use std::collections::VecDeque;

const PERIOD_US: u64 = 50_000;
/// A local request is slow above this percentage of the normal p99.
const SLOW_PERCENT: u64 = 150;
/// The increase per period. Rates are in holds and outcomes per second.
const RATE_INCREASE: f64 = 10_000.0;
/// The relative decrease per period, as a multiple of the share of slow requests.
const DECREASE_GAIN: f64 = 0.7;
/// The largest relative decrease per period, which bounds the effect of one stall.
const MAX_DECREASE: f64 = 0.2;
/// Without a backlog, the rate returns to this.
const INITIAL_RATE: f64 = 250_000.0;
/// The token bucket holds this much time at the current rate, which bounds a round's deliveries.
const BURST_SECONDS: f64 = 0.01;
/// The time constant of the average arrival rate.
const ARRIVAL_SECONDS: f64 = 5.0;

#[derive(Debug)]
pub(super) struct Pacer {
    rate: f64,
    /// Negative after a delivery that was larger than the balance.
    tokens: f64,
    refilled_at_us: u64,
    arrival_count: Option<u64>,
    arrival_rate: f64,
    normal: NormalLatency,
    period: Period,
}

#[derive(Debug, Default)]
struct Period {
    start_us: u64,
    latencies_us: Vec<u64>,
    arrival_count: u64,
    has_backlog: bool,
    has_bulk_work: bool,
    delivered_weight: usize,
}

impl Pacer {
    pub fn new(now_us: u64) -> Self {
        Self {
            rate: INITIAL_RATE,
            tokens: 0.0,
            refilled_at_us: now_us,
            arrival_count: None,
            arrival_rate: 0.0,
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

    /// Records the present value of a counter of the deliveries that became due.
    pub fn record_arrivals(&mut self, count: u64) {
        let new_count = count.saturating_sub(self.arrival_count.replace(count).unwrap_or(count));
        self.period.arrival_count = self.period.arrival_count.saturating_add(new_count);
    }

    /// Advances the clock. `has_backlog` says whether deliveries are waiting for the pacer.
    pub fn advance(&mut self, now_us: u64, has_backlog: bool) {
        let elapsed_seconds = (now_us - self.refilled_at_us) as f64 / 1e6;
        let refill =
            |rate: f64, seconds: f64| (self.tokens + rate * elapsed_seconds).min(rate * seconds);
        // The floor holds even if there is only one round per period.
        self.tokens =
            refill(self.rate, BURST_SECONDS).max(refill(self.get_floor(), PERIOD_US as f64 / 1e6));
        self.refilled_at_us = now_us;
        self.period.has_backlog |= has_backlog;
        if now_us >= self.period.start_us + PERIOD_US {
            let next = Period { start_us: now_us, ..Period::default() };
            let period = std::mem::replace(&mut self.period, next);
            self.close_period(period, now_us);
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
            self.period.delivered_weight += weight;
        }
        is_allowed
    }

    /// Returns twice the arrival rate, plus the rate at which the loop settles if all requests
    /// are slow.
    fn get_floor(&self) -> f64 {
        2.0 * self.arrival_rate + RATE_INCREASE / MAX_DECREASE
    }

    fn close_period(&mut self, period: Period, now_us: u64) {
        let seconds = (now_us - period.start_us) as f64 / 1e6;
        let is_at_floor = self.rate <= self.get_floor() + RATE_INCREASE;
        self.arrival_rate = (self.arrival_rate * ARRIVAL_SECONDS + period.arrival_count as f64)
            / (ARRIVAL_SECONDS + seconds);
        if period.has_backlog {
            let limit_us = self.normal.p99_us * SLOW_PERCENT / 100;
            let slow_count = period.latencies_us.iter().filter(|&&us| us > limit_us).count();
            let slow_share = slow_count as f64 / period.latencies_us.len().max(1) as f64;
            // A rate that was not used has not been tested.
            let is_used = period.delivered_weight as f64 >= self.rate * seconds / 2.0;
            self.rate *= 1.0 - (slow_share * DECREASE_GAIN).min(MAX_DECREASE);
            self.rate += if is_used { RATE_INCREASE } else { 0.0 };
        } else {
            self.rate += (INITIAL_RATE - self.rate).clamp(-RATE_INCREASE, RATE_INCREASE);
        }
        self.rate = self.rate.max(self.get_floor());
        // Latency that remains at the floor has another cause, such as a slower host or more load.
        if (!period.has_backlog || is_at_floor) && !period.has_bulk_work {
            self.normal.extend(period.latencies_us);
        }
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
mod tests;
