//! Replay pacing. A log cannot reorder, so deliveries are throttled before they are proposed.
//!
//! The pacer learns the normal p99 latency of local requests. A replay starts at the floor, and
//! gets faster only while under 0.5% of its local requests have been well above that latency. The
//! floor is over twice the rate at which new deliveries become due, so a backlog always shrinks.
//! The same rate limits the holds that the gateway sends, and the catch-up of lagging followers.
//! See `journal/bug-067-drain-latency.md`.

use std::collections::VecDeque;

use zledger_flow_control::TokenBucket;
use zledger_geo::DrainDemand;

const PERIOD_US: u64 = 50_000;
/// A local request is slow above this percentage of the normal p99.
const SLOW_PERCENT: u64 = 150;
/// The share of requests that may be slow: half of what a p99 allows.
const SLOW_SHARE: f64 = 0.005;
/// The most slow requests that earlier fast ones can offset.
const MAX_SLOW_BUDGET: f64 = 10.0;
/// The floor without arrivals. Rates are in holds and outcomes per second.
const MIN_RATE: f64 = 50_000.0;
/// The increase per period.
const RATE_INCREASE: f64 = 2_500.0;
/// What a period that decreases the rate leaves of it.
const DECREASE_FACTOR: f64 = 0.8;
/// The token bucket holds this much time at the current rate, which bounds a round's deliveries.
const BURST_SECONDS: f64 = 0.01;
/// Lagging followers gain this many bytes of log for each hold or outcome of the rate, which is
/// 16 MB/s at [`MIN_RATE`].
const CATCH_UP_BYTES_PER_DELIVERY: u64 = 320;
/// The time constant of the average arrival rate.
const ARRIVAL_SECONDS: f64 = 5.0;

#[derive(Debug)]
pub(super) struct Pacer {
    rate: f64,
    /// It has a debt after a delivery that was larger than the balance.
    tokens: TokenBucket,
    /// Whether deliveries were waiting at the last refill.
    had_backlog: bool,
    /// The requests that may still be slow. After an excess it is negative, until enough fast
    /// requests have restored [`SLOW_SHARE`].
    slow_budget: f64,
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
    is_send_limited: bool,
    delivered_weight: usize,
}

impl Pacer {
    /// `normal_p99_us` is what the previous leader had learned.
    pub fn new(now_us: u64, normal_p99_us: Option<u64>) -> Self {
        Self {
            rate: MIN_RATE,
            tokens: TokenBucket::new(now_us, 0),
            had_backlog: false,
            slow_budget: 0.0,
            arrival_count: None,
            arrival_rate: 0.0,
            normal: NormalLatency { p99_us: normal_p99_us, ..NormalLatency::default() },
            period: Period { start_us: now_us, ..Period::default() },
        }
    }

    /// Records the latency of a small local request, as far as this replica can observe it.
    pub fn record_latency(&mut self, latency_us: u64) {
        self.period.latencies_us.push(latency_us);
    }

    /// Records that large submissions make the present latencies higher than normal.
    pub fn record_bulk_work(&mut self) {
        self.period.has_bulk_work = true;
    }

    /// Records the gateway's present figures.
    pub fn record_demand(
        &mut self,
        DrainDemand { arrival_count: count, is_send_limited }: DrainDemand,
    ) {
        let new_count = count.saturating_sub(self.arrival_count.replace(count).unwrap_or(count));
        self.period.arrival_count = self.period.arrival_count.saturating_add(new_count);
        self.period.is_send_limited |= is_send_limited;
    }

    /// Records that lagging followers have used up [`Self::get_catch_up_bytes_per_second`].
    pub fn record_limited_catch_up(&mut self) {
        self.period.is_send_limited = true;
    }

    /// Advances the clock. `has_backlog` says whether deliveries are waiting for the pacer.
    pub fn advance_time(&mut self, now_us: u64, has_backlog: bool) {
        let refill = |rate: f64, seconds: f64| {
            let mut tokens = self.tokens;
            tokens.refill(now_us, rate as u64, (rate * seconds) as u64);
            tokens
        };
        // The floor holds even if there is only one round per period. Idle time is not saved up.
        let floor_seconds = if self.had_backlog { PERIOD_US as f64 / 1e6 } else { 0.0 };
        self.tokens = refill(self.rate, BURST_SECONDS).max(refill(self.get_floor(), floor_seconds));
        self.had_backlog = has_backlog;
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

    /// Returns how fast all lagging followers together may gain on the log.
    pub fn get_catch_up_bytes_per_second(&self) -> u64 {
        self.get_rate().saturating_mul(CATCH_UP_BYTES_PER_DELIVERY)
    }

    /// Returns the normal p99 once after each measurement, for the next leader.
    pub fn take_new_normal_p99_us(&mut self) -> Option<u64> {
        let is_new = std::mem::take(&mut self.normal.is_new);
        self.normal.p99_us.filter(|_| is_new)
    }

    /// Returns the time from which a delivery may be proposed.
    pub fn get_ready_time_us(&self) -> u64 {
        self.tokens.get_payoff_time_us(self.get_rate())
    }

    /// Pays for a delivery of `weight`, or returns false if it must wait.
    pub fn try_spend(&mut self, weight: usize) -> bool {
        let is_allowed = !self.tokens.has_debt();
        if is_allowed {
            self.tokens.charge(weight as u64);
            self.period.delivered_weight += weight;
        }
        is_allowed
    }

    fn get_floor(&self) -> f64 {
        2.0 * self.arrival_rate + MIN_RATE
    }

    fn close_period(&mut self, period: Period, now_us: u64) {
        let seconds = (now_us - period.start_us) as f64 / 1e6;
        // Credit, the network or the prefetch can limit a fast drain, so that nothing waits here.
        let is_fast = period.delivered_weight as f64 > self.get_floor() * seconds;
        let is_draining = period.has_backlog || period.is_send_limited || is_fast;
        self.arrival_rate = (self.arrival_rate * ARRIVAL_SECONDS + period.arrival_count as f64)
            / (ARRIVAL_SECONDS + seconds);
        let (has_slow_request, has_budget) = match self.normal.p99_us {
            Some(p99_us) => {
                (self.update_budget(&period, is_draining, p99_us), self.slow_budget >= 0.0)
            }
            // Without a normal latency, only a period without requests is known to be harmless.
            None => (!period.latencies_us.is_empty(), period.latencies_us.is_empty()),
        };
        // A rate that was not used has not been tested.
        let is_used = (period.is_send_limited && !period.has_backlog)
            || period.delivered_weight as f64 >= self.rate * seconds / 2.0;
        if !is_draining {
            self.rate -= RATE_INCREASE;
        } else if has_slow_request && !has_budget {
            self.rate *= DECREASE_FACTOR;
        } else if has_budget && is_used {
            self.rate += RATE_INCREASE;
        }
        self.rate = self.rate.max(self.get_floor());
        // Even at the floor, a replay's latency is not the normal one.
        if !is_draining && !period.has_bulk_work {
            self.normal.extend(period.latencies_us);
        }
    }

    /// Charges the period's slow requests to the budget, and returns whether there was one.
    fn update_budget(&mut self, period: &Period, is_draining: bool, normal_p99_us: u64) -> bool {
        let limit_us = normal_p99_us * SLOW_PERCENT / 100;
        let is_slow = |&&latency_us: &&u64| is_draining && latency_us > limit_us;
        let slow_count = period.latencies_us.iter().filter(is_slow).count();
        let change = period.latencies_us.len() as f64 * SLOW_SHARE - slow_count as f64;
        self.slow_budget = (self.slow_budget + change).min(MAX_SLOW_BUDGET);
        slow_count > 0
    }
}

/// The lower quartile of the p99 latencies of recent windows, some of which background work slowed.
#[derive(Debug, Default)]
struct NormalLatency {
    /// Until there are enough windows, that of the previous leader.
    p99_us: Option<u64>,
    /// Whether `p99_us` was measured since it was last shared.
    is_new: bool,
    window: Vec<u64>,
    window_p99s_us: VecDeque<u64>,
}

impl NormalLatency {
    const WINDOW_SIZE: usize = 2_000;
    /// Fewer windows may all show the delays of the leader's election.
    const MIN_WINDOW_COUNT: usize = 8;
    const WINDOW_COUNT: usize = 255;

    fn extend(&mut self, latencies_us: Vec<u64>) {
        self.window.extend(latencies_us);
        if self.window.len() >= Self::WINDOW_SIZE {
            self.window_p99s_us.push_back(select_percentile(&mut self.window, 99));
            self.window.clear();
            if self.window_p99s_us.len() > Self::WINDOW_COUNT {
                self.window_p99s_us.pop_front();
            }
            if self.window_p99s_us.len() >= Self::MIN_WINDOW_COUNT {
                let p99_us = select_percentile(&mut Vec::from(self.window_p99s_us.clone()), 25);
                (self.p99_us, self.is_new) = (Some(p99_us), true);
            }
        }
    }
}

fn select_percentile(values: &mut [u64], percent: usize) -> u64 {
    *values.select_nth_unstable(values.len() * percent / 100).1
}

#[cfg(test)]
mod tests;
