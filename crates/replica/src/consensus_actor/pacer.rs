//! Drain pacing. A log cannot reorder, so deliveries are throttled before they are proposed.
//!
<<<<<<< HEAD
//! The pacer learns the normal p99 latency of local requests. A replay starts at the floor, and
//! gets faster only while under 0.5% of its local requests have been well above that latency. The
//! floor is over twice the rate at which new deliveries become due, so a backlog always shrinks.
//! See `journal/bug-067-drain-latency.md`.
||||||| 8c602e51
//! The pacer learns the normal p99 latency of local requests. During a replay, each period lowers
//! the rate in proportion to the share of requests that were well above that, and adds a constant.
//! It settles where that share is inverse to the rate, about 3% at 500,000/s. It stays above
//! twice the rate at which new deliveries become due, so a backlog always shrinks. See
//! `journal/replay-pacing.md`.
=======
//! The pacer learns the normal p99 latency of local requests. During a drain, each period lowers
//! the rate in proportion to the share of requests that were well above that, and raises it by a
//! constant factor. It settles where that share is about 1.5%. It stays above twice the rate at
//! which new deliveries become due, so a backlog always shrinks. The same rate limits the holds that
//! the gateway sends, and the catch-up of lagging followers. See `journal/replay-pacing.md`.
>>>>>>> 9560d6db3522bf8b841ca3c8262aa3bd14969947

mod latency_limit;

use zledger_flow_control::TokenBucket;
use zledger_geo::DrainDemand;

use self::latency_limit::LatencyLimit;

const PERIOD_US: u64 = 50_000;
<<<<<<< HEAD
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
||||||| 8c602e51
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
=======
/// The relative increase per period, and the least absolute one. Rates are in holds and outcomes
/// per second.
const INCREASE_FACTOR: f64 = 0.04;
const MIN_INCREASE: f64 = 5_000.0;
/// After this many periods without a slow request, the increase is larger by this factor. That
/// shortens the start of a drain, and the recovery from a stall.
const MIN_FAST_PERIOD_COUNT: u32 = 6;
const FAST_INCREASE_GAIN: f64 = 3.0;
/// The share of slow requests that cancels the relative increase.
const TARGET_SLOW_SHARE: f64 = 0.015;
/// The largest relative decrease per period, which bounds the effect of one stall.
const MAX_DECREASE: f64 = 0.12;
/// A period with fewer requests changes the rate proportionally less.
const MIN_SAMPLE_COUNT: usize = 30;
/// After this long without a request, the rate grows as if all were fast.
const IDLE_US: u64 = 1_000_000;
/// Drains four hours of the reference load in under five minutes.
const MIN_RATE: f64 = 50_000.0;
/// Without a backlog, the rate returns to this.
const INITIAL_RATE: f64 = 250_000.0;
>>>>>>> 9560d6db3522bf8b841ca3c8262aa3bd14969947
/// The token bucket holds this much time at the current rate, which bounds a round's deliveries.
const BURST_SECONDS: f64 = 0.01;
/// Lagging followers gain this many bytes of log for each hold or outcome of the rate.
const CATCH_UP_BYTES_PER_DELIVERY: u64 = 64;
/// The time constant of the average arrival rate.
const ARRIVAL_SECONDS: f64 = 5.0;

#[derive(Debug)]
pub(super) struct Pacer {
    rate: f64,
<<<<<<< HEAD
    /// Negative after a delivery that was larger than the balance.
    tokens: f64,
    refilled_at_us: u64,
    /// Whether deliveries were waiting at `refilled_at_us`.
    had_backlog: bool,
    /// The requests that may still be slow. After an excess it is negative, until enough fast
    /// requests have restored [`SLOW_SHARE`].
    slow_budget: f64,
||||||| 8c602e51
    /// Negative after a delivery that was larger than the balance.
    tokens: f64,
    refilled_at_us: u64,
=======
    /// It has a debt after a delivery that was larger than the balance.
    tokens: TokenBucket,
>>>>>>> 9560d6db3522bf8b841ca3c8262aa3bd14969947
    arrival_count: Option<u64>,
    arrival_rate: f64,
    last_request_us: u64,
    /// The consecutive periods without a slow request, or without a drain.
    fast_period_count: u32,
    limit: LatencyLimit,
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
<<<<<<< HEAD
            rate: MIN_RATE,
            tokens: 0.0,
            refilled_at_us: now_us,
            had_backlog: false,
            slow_budget: 0.0,
||||||| 8c602e51
            rate: INITIAL_RATE,
            tokens: 0.0,
            refilled_at_us: now_us,
=======
            rate: INITIAL_RATE,
            tokens: TokenBucket::new(now_us, 0),
>>>>>>> 9560d6db3522bf8b841ca3c8262aa3bd14969947
            arrival_count: None,
            arrival_rate: 0.0,
            last_request_us: now_us,
            fast_period_count: 0,
            limit: LatencyLimit::new(normal_p99_us),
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
<<<<<<< HEAD
    pub fn advance(&mut self, now_us: u64, has_backlog: bool) {
        let elapsed_seconds = (now_us - self.refilled_at_us) as f64 / 1e6;
        let refill =
            |rate: f64, seconds: f64| (self.tokens + rate * elapsed_seconds).min(rate * seconds);
        // The floor holds even if there is only one round per period. Idle time is not saved up.
        let floor_seconds = if self.had_backlog { PERIOD_US as f64 / 1e6 } else { 0.0 };
        self.tokens = refill(self.rate, BURST_SECONDS).max(refill(self.get_floor(), floor_seconds));
        (self.refilled_at_us, self.had_backlog) = (now_us, has_backlog);
||||||| 8c602e51
    pub fn advance(&mut self, now_us: u64, has_backlog: bool) {
        let elapsed_seconds = (now_us - self.refilled_at_us) as f64 / 1e6;
        let refill =
            |rate: f64, seconds: f64| (self.tokens + rate * elapsed_seconds).min(rate * seconds);
        // The floor holds even if there is only one round per period.
        self.tokens =
            refill(self.rate, BURST_SECONDS).max(refill(self.get_floor(), PERIOD_US as f64 / 1e6));
        self.refilled_at_us = now_us;
=======
    pub fn advance_time(&mut self, now_us: u64, has_backlog: bool) {
        let refill = |rate: f64, seconds: f64| {
            let mut tokens = self.tokens;
            tokens.refill(now_us, rate as u64, (rate * seconds) as u64);
            tokens
        };
        // The floor holds even if there is only one round per period.
        self.tokens =
            refill(self.rate, BURST_SECONDS).max(refill(self.get_floor(), PERIOD_US as f64 / 1e6));
>>>>>>> 9560d6db3522bf8b841ca3c8262aa3bd14969947
        self.period.has_backlog |= has_backlog;
        if now_us >= self.period.start_us + PERIOD_US {
            let next = Period { start_us: now_us, ..Period::default() };
            let period = std::mem::replace(&mut self.period, next);
            self.close_period(period, now_us);
        }
    }

    /// Returns the normal p99 once after each measurement, for the next leader.
    pub fn take_new_normal_p99_us(&mut self) -> Option<u64> {
        self.limit.take_new_normal_p99_us()
    }

    /// Returns the holds and outcomes per second that may be proposed.
    pub fn get_rate(&self) -> u64 {
        self.rate as u64
    }

    /// Returns how fast all lagging followers together may gain on the log.
    pub fn get_catch_up_bytes_per_second(&self) -> u64 {
        self.get_rate().saturating_mul(CATCH_UP_BYTES_PER_DELIVERY)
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
<<<<<<< HEAD
||||||| 8c602e51
        let is_at_floor = self.rate <= self.get_floor() + RATE_INCREASE;
=======
        let is_at_floor = self.rate <= self.get_floor() + 2.0 * MIN_INCREASE;
        // Credit, the network or the prefetch can limit a fast drain, so that nothing waits here.
        let is_fast = period.delivered_weight as f64 > self.get_floor() * seconds;
        let is_draining = period.has_backlog || period.is_send_limited || is_fast;
>>>>>>> 9560d6db3522bf8b841ca3c8262aa3bd14969947
        self.arrival_rate = (self.arrival_rate * ARRIVAL_SECONDS + period.arrival_count as f64)
            / (ARRIVAL_SECONDS + seconds);
<<<<<<< HEAD
        let (has_slow_request, has_budget) = match self.normal.p99_us {
            Some(p99_us) => (self.update_budget(&period, p99_us), self.slow_budget >= 0.0),
            // Without a normal latency, only a period without requests is known to be harmless.
            None => (!period.latencies_us.is_empty(), period.latencies_us.is_empty()),
        };
        // A rate that was not used has not been tested.
        let is_used = period.delivered_weight as f64 >= self.rate * seconds / 2.0;
        if !period.has_backlog {
            self.rate -= RATE_INCREASE;
        } else if has_slow_request && !has_budget {
            self.rate *= DECREASE_FACTOR;
        } else if has_budget && is_used {
            self.rate += RATE_INCREASE;
        }
        self.rate = self.rate.max(self.get_floor());
        // Even at the floor, a replay's latency is not the normal one.
        if !period.has_backlog && !period.has_bulk_work {
            self.normal.extend(period.latencies_us);
        }
    }

    /// Charges the period's slow requests to the budget, and returns whether there was one.
    fn update_budget(&mut self, period: &Period, normal_p99_us: u64) -> bool {
        let limit_us = normal_p99_us * SLOW_PERCENT / 100;
        let is_slow = |&&latency_us: &&u64| period.has_backlog && latency_us > limit_us;
        let slow_count = period.latencies_us.iter().filter(is_slow).count();
        let change = period.latencies_us.len() as f64 * SLOW_SHARE - slow_count as f64;
        self.slow_budget = (self.slow_budget + change).min(MAX_SLOW_BUDGET);
        slow_count > 0
    }
}

/// The lower quartile of the p99 latencies of recent windows, some of which background work slowed.
#[derive(Debug, Default)]
struct NormalLatency {
    p99_us: Option<u64>,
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
||||||| 8c602e51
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
=======
        if !period.latencies_us.is_empty() {
            self.last_request_us = now_us;
        }
        self.fast_period_count = self.fast_period_count.saturating_add(1);
        let increase = (self.rate * INCREASE_FACTOR).max(MIN_INCREASE);
        self.rate += if is_draining {
            let limit_us = self.limit.get_limit_us(now_us);
            let slow_count = period.latencies_us.iter().filter(|&&us| us > limit_us).count();
            let sample_count = period.latencies_us.len().max(MIN_SAMPLE_COUNT) as f64;
            let decrease = slow_count as f64 / sample_count * INCREASE_FACTOR / TARGET_SLOW_SHARE;
            // A rate that was not used, or that no request met, has not been tested.
            let is_used = (period.is_send_limited && !period.has_backlog)
                || period.delivered_weight as f64 >= self.rate * seconds / 2.0;
            let evidence = match is_used {
                false => 0.0,
                true if now_us >= self.last_request_us + IDLE_US => 1.0,
                true => period.latencies_us.len() as f64 / sample_count,
            };
            if slow_count > 0 {
                self.fast_period_count = 0;
>>>>>>> 9560d6db3522bf8b841ca3c8262aa3bd14969947
            }
<<<<<<< HEAD
            self.p99_us = (self.window_p99s_us.len() >= Self::MIN_WINDOW_COUNT)
                .then(|| select_percentile(&mut Vec::from(self.window_p99s_us.clone()), 25));
||||||| 8c602e51
            self.p99_us = select_percentile(&mut Vec::from(self.window_p99s_us.clone()), 25);
=======
            let gain = if self.fast_period_count > MIN_FAST_PERIOD_COUNT {
                FAST_INCREASE_GAIN
            } else {
                1.0
            };
            gain * increase * evidence - self.rate * decrease.min(MAX_DECREASE)
        } else {
            (INITIAL_RATE - self.rate).clamp(-increase, increase)
        };
        self.rate = self.rate.max(self.get_floor());
        if (!is_draining || is_at_floor) && !period.has_bulk_work {
            self.limit.record_latencies(period.latencies_us, is_draining, now_us);
>>>>>>> 9560d6db3522bf8b841ca3c8262aa3bd14969947
        }
    }
}

#[cfg(test)]
mod tests;
