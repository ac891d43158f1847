//! Drain pacing. A log cannot reorder, so deliveries are throttled before they are proposed.
//!
//! The pacer learns the normal p99 latency of local requests. During a drain, each period lowers
//! the rate in proportion to the share of requests that were well above that, and raises it by a
//! constant factor. It settles where that share is about 1.5%. It stays above twice the rate at
//! which new deliveries become due, so a backlog always shrinks. The same rate limits the holds that
//! the gateway sends, and the catch-up of lagging followers. See `journal/replay-pacing.md`.

mod latency_limit;

use zledger_flow_control::TokenBucket;
use zledger_geo::DrainDemand;

use self::latency_limit::LatencyLimit;

const PERIOD_US: u64 = 50_000;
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
/// The token bucket holds this much time at the current rate, which bounds a round's deliveries.
const BURST_SECONDS: f64 = 0.01;
/// Lagging followers gain this many bytes of log for each hold or outcome of the rate.
const CATCH_UP_BYTES_PER_DELIVERY: u64 = 64;
/// The time constant of the average arrival rate.
const ARRIVAL_SECONDS: f64 = 5.0;

#[derive(Debug)]
pub(super) struct Pacer {
    rate: f64,
    /// It has a debt after a delivery that was larger than the balance.
    tokens: TokenBucket,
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
            rate: INITIAL_RATE,
            tokens: TokenBucket::new(now_us, 0),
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
    pub fn advance_time(&mut self, now_us: u64, has_backlog: bool) {
        let refill = |rate: f64, seconds: f64| {
            let mut tokens = self.tokens;
            tokens.refill(now_us, rate as u64, (rate * seconds) as u64);
            tokens
        };
        // The floor holds even if there is only one round per period.
        self.tokens =
            refill(self.rate, BURST_SECONDS).max(refill(self.get_floor(), PERIOD_US as f64 / 1e6));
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
        let is_at_floor = self.rate <= self.get_floor() + 2.0 * MIN_INCREASE;
        // Credit, the network or the prefetch can limit a fast drain, so that nothing waits here.
        let is_fast = period.delivered_weight as f64 > self.get_floor() * seconds;
        let is_draining = period.has_backlog || period.is_send_limited || is_fast;
        self.arrival_rate = (self.arrival_rate * ARRIVAL_SECONDS + period.arrival_count as f64)
            / (ARRIVAL_SECONDS + seconds);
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
            }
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
        }
    }
}

#[cfg(test)]
mod tests;
