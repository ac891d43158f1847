//! Drain pacing. A log cannot reorder, so deliveries are throttled before they are proposed.
//!
//! A round takes a quota of deliveries behind its local block. The quota starts high. Each slow
//! local request lowers it by a factor, and every request raises it by a far smaller one, so it
//! settles where [`SLOW_SHARE`] more requests are slow than without a drain. A request is slow
//! between 1.6 and 1.8 times the normal p99: the lower the rate, the higher the threshold. Regions
//! that share a host therefore settle at similar rates. A drain that has proven to be fast did not
//! start far too high, and so may come closer to the limit.
//!
//! The floor is over twice the rate at which new deliveries become due, so a backlog always
//! shrinks. The same rate limits the holds that the gateway sends, and the catch-up of lagging
//! followers. See `journal/replay-pacing.md`.

mod normal_latency;

use std::f64::consts::LN_2;

use zledger_flow_control::TokenBucket;
use zledger_geo::DrainDemand;

use self::normal_latency::NormalLatency;

/// The floor without arrivals. Rates are in holds and outcomes per second.
const MIN_RATE: f64 = 50_000.0;
/// The first rate of a leader that may have been elected during a drain.
const LOW_RATE: f64 = 300_000.0;
const MAX_RATE: f64 = 5_000_000.0;
/// A round's quota is this much time at the rate, so longer rounds deliver less per second.
const QUOTA_SECONDS: f64 = 0.0025;
/// Up to this normal p99, every second round takes two quotas. A slower disk copies a delivery batch
/// instead of syncing twice, so larger ones would gain nothing.
const MAX_ALTERNATING_P99_US: u64 = 15_000;
/// Bounds the quota at any floor, which keeps a block below 2^17 events.
const MAX_QUOTA: u64 = 1 << 16;
/// The threshold of a slow request, as a multiple of the normal p99, at a rate of 0.
const MAX_SLOW_RATIO: f64 = 1.8;
/// The same at [`MAX_RATE`].
const MIN_SLOW_RATIO: f64 = 1.6;
/// The share of requests that a drain may make slow. A p99 allows 1%.
const SLOW_SHARE: f64 = 0.007;
/// The decrease of the rate's logarithm per second while every request is slow.
const GAIN_PER_SECOND: f64 = 60.0;
/// The largest decrease of that logarithm by requests that overlap in time, as those of one stall do.
const MAX_DECREASE: f64 = LN_2;
/// A drain is fast once it has delivered at this rate for this long in total.
const FAST_RATE: f64 = 600_000.0;
const MIN_FAST_US: u64 = 500_000;
/// It then has this instead of [`MAX_DECREASE`], and a threshold that is this much higher.
const FAST_MAX_DECREASE: f64 = 0.35;
const FAST_EXTRA_SLOW_RATIO: f64 = 0.15;
/// The extra threshold falls to 0 as the share of requests that are slow without a drain nears this.
const MAX_NOISE_SHARE: f64 = 0.01;
/// The averages are updated this often.
const PERIOD_US: u64 = 50_000;
/// A drain has ended, or the rate no longer limits it, after this time without a sign of it.
const ACTIVITY_TIMEOUT_US: u64 = 2 * PERIOD_US;
/// After this time without a local request, the rate doubles in each period.
const IDLE_TIMEOUT_US: u64 = 1_000_000;
/// Lagging followers gain this many bytes of log for each hold or outcome of the rate.
const CATCH_UP_BYTES_PER_DELIVERY: u64 = 32;
const MIN_CATCH_UP_BYTES_PER_SECOND: u64 = 16_000_000;
/// The time constants of the average rates of arrivals and of local requests.
const ARRIVAL_SECONDS: f64 = 5.0;
const REQUEST_SECONDS: f64 = 1.0;

#[derive(Debug, Clone, Copy)]
struct Lab { law: f64, fixed: f64, hi: f64, lo: f64, r1: f64, r2: f64, share: f64, gain: f64, power: f64, tau: f64, min_gain: f64, max_gain: f64, start: f64, decrease: f64, quota: f64, initial: f64, up_power: f64, margin: f64, extra: f64, nf: f64, fg: f64, fd: f64, ncap: f64 }
static LAB: std::sync::LazyLock<Lab> = std::sync::LazyLock::new(|| {
    let v = |name: &str, default: f64| std::env::var(format!("PACER_{name}")).map_or(default, |it| it.parse().unwrap());
    Lab { law: v("LAW", 0.0), fixed: v("FIXED", 0.0) * 1e6, hi: v("HI", 1.95), lo: v("LO", 1.6), r1: v("R1", 1.6) * 1e6, r2: v("R2", 2.4) * 1e6, share: v("SHARE", 0.007), gain: v("GAIN", 60.0), power: v("POWER", 2.0), tau: v("TAU", 2.5), min_gain: v("MIN", 0.1), max_gain: v("MAX", 2.0), start: v("START", 0.0), decrease: v("DECREASE", LN_2), quota: v("QUOTA", QUOTA_SECONDS), initial: v("INITIAL", 1.6) * 1e6, up_power: v("UP", 0.0), margin: v("MARGIN", 0.003), extra: v("EXTRA", 0.15), nf: v("NF", 1.0), fg: v("FG", 60.0), fd: v("FD", 0.35), ncap: v("NCAP", 1.0) }
});

#[derive(Debug)]
pub(super) struct Pacer {
    recent_slow_share: f64,
    trace: Option<std::fs::File>,
    now_us: u64,
    rate: f64,
    /// It has a debt after a delivery that was larger than the balance.
    tokens: TokenBucket,
    /// Whether deliveries were waiting at the last refill.
    had_backlog: bool,
    draining_until_us: u64,
    /// Until then, the rate counts as what limits the drain. Any other has not been tested.
    limiting_until_us: u64,
    idle_from_us: u64,
    /// For how long the present drain has reached [`FAST_RATE`].
    fast_us: u64,
    /// Requests that began before this time cannot lower the rate below `decrease_min_rate`.
    decrease_start_us: u64,
    decrease_min_rate: f64,
    arrival_count: Option<u64>,
    arrival_rate: f64,
    request_rate: f64,
    normal: NormalLatency,
    /// Those since the last [`Self::advance_time`].
    new_latencies_us: Vec<u64>,
    period: Period,
}

#[derive(Debug, Default)]
struct Period {
    start_us: u64,
    latencies_us: Vec<u64>,
    arrival_count: u64,
    has_bulk_work: bool,
    delivered_weight: usize,
}

impl Pacer {
    /// `normal_p99_us` is what the previous leader had learned.
    pub fn new(now_us: u64, normal_p99_us: Option<u64>) -> Self {
        Self {
            now_us,
            recent_slow_share: 0.0,
            trace: std::env::var("TRACE_PACER").ok().map(|it| std::fs::File::options().create(true).append(true).open(format!("{it}/{}", std::process::id())).unwrap()),
            // A drain that an election interrupted has fewer replicas, and a queue of requests.
            rate: if normal_p99_us.is_some() { LOW_RATE } else { MIN_RATE },
            tokens: TokenBucket::new(now_us, 0),
            had_backlog: false,
            draining_until_us: 0,
            limiting_until_us: 0,
            idle_from_us: now_us + IDLE_TIMEOUT_US,
            fast_us: 0,
            decrease_start_us: 0,
            decrease_min_rate: 0.0,
            arrival_count: None,
            arrival_rate: 0.0,
            request_rate: 0.0,
            normal: NormalLatency::new(normal_p99_us),
            new_latencies_us: Vec::new(),
            period: Period { start_us: now_us, ..Period::default() },
        }
    }

    /// Records the latency of a small local request, as far as this replica can observe it.
    pub fn record_latency(&mut self, latency_us: u64) {
        self.new_latencies_us.push(latency_us);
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
        if is_send_limited {
            self.record_limited_send();
        }
    }

    /// Records that the gateway has used up the rate, or that lagging followers have used up
    /// [`Self::get_catch_up_bytes_per_second`].
    pub fn record_limited_send(&mut self) {
        self.draining_until_us = self.now_us + ACTIVITY_TIMEOUT_US;
        self.limiting_until_us = self.draining_until_us;
    }

    /// Advances the clock. `has_backlog` says whether deliveries are waiting for the pacer.
    pub fn advance_time(&mut self, now_us: u64, has_backlog: bool) {
        self.now_us = now_us;
        let period_seconds = PERIOD_US as f64 / 1e6;
        // Credit, the network or the prefetch can limit a fast drain, so that nothing waits here.
        if has_backlog || self.period.delivered_weight as f64 > self.get_floor() * period_seconds {
            self.draining_until_us = now_us + ACTIVITY_TIMEOUT_US;
        }
        while let Some(latency_us) = self.new_latencies_us.pop() {
            self.adjust_rate(latency_us);
            self.idle_from_us = now_us + IDLE_TIMEOUT_US;
            self.period.latencies_us.push(latency_us);
        }
        if now_us >= self.period.start_us + PERIOD_US {
            self.close_period();
        }
        let round_count = if self.is_alternating() { 2.0 } else { 1.0 };
        let refill = |rate: f64, seconds: f64| {
            let mut tokens = self.tokens;
            tokens.refill(
                now_us,
                rate as u64,
                ((rate * seconds * round_count) as u64).min(MAX_QUOTA),
            );
            tokens
        };
        // The floor holds even if there is only one round per period. Idle time is not saved up.
        let floor_seconds = if self.had_backlog { period_seconds } else { 0.0 };
        self.tokens = refill(self.rate, LAB.quota).max(refill(self.get_floor(), floor_seconds));
        self.had_backlog = has_backlog;
    }

    /// Returns whether a round with local requests must not follow a delivery batch with another.
    pub fn is_alternating(&self) -> bool {
        self.normal.get_p99_us().is_some_and(|p99_us| p99_us <= MAX_ALTERNATING_P99_US)
    }

    /// Returns the holds and outcomes per second that may be proposed.
    pub fn get_rate(&self) -> u64 {
        self.rate as u64
    }

    /// Returns how fast all lagging followers together may gain on the log.
    pub fn get_catch_up_bytes_per_second(&self) -> u64 {
        (self.get_rate().saturating_mul(CATCH_UP_BYTES_PER_DELIVERY))
            .max(MIN_CATCH_UP_BYTES_PER_SECOND)
    }

    /// Returns the normal p99 once after each measurement, for the next leader.
    pub fn take_new_normal_p99_us(&mut self) -> Option<u64> {
        self.normal.take_new_p99_us()
    }

    /// Returns the time from which a delivery may be proposed.
    pub fn get_ready_time_us(&self) -> u64 {
        self.tokens.get_payoff_time_us(self.get_rate())
    }

    /// Pays for a delivery of `weight`, or returns false if it must wait.
    pub fn try_spend(&mut self, weight: usize) -> bool {
        if self.tokens.has_debt() {
            self.limiting_until_us = self.now_us + ACTIVITY_TIMEOUT_US;
            return false;
        }
        self.tokens.charge(weight as u64);
        self.period.delivered_weight += weight;
        true
    }

    fn get_floor(&self) -> f64 {
        2.0 * self.arrival_rate + MIN_RATE
    }

    fn is_draining(&self) -> bool {
        self.now_us < self.draining_until_us
    }

    fn set_rate(&mut self, rate: f64) {
        let max_rate = match (self.is_draining(), self.now_us < self.limiting_until_us) {
            (true, true) => MAX_RATE,
            (true, false) => self.rate.max(LAB.initial),
            (false, _) => LAB.initial,
        };
        self.rate = if LAB.fixed > 0.0 { LAB.fixed } else { rate.min(max_rate).max(self.get_floor()) };
    }

    /// The control loop: one step for a local request that has just ended.
    fn adjust_rate(&mut self, latency_us: u64) {
        // Without a normal latency, no rate is known to be harmless.
        let Some(normal_p99_us) = self.normal.get_p99_us() else { return self.set_rate(0.0) };
        if LAB.law == 1.0 {
            let lab = &*LAB;
            let ratio = lab.hi - (lab.hi - lab.lo) * ((self.rate - lab.r1) / (lab.r2 - lab.r1)).clamp(0.0, 1.0);
            let allowed = lab.share.max(lab.margin + self.normal.get_slow_share());
            let is_slow = self.is_draining() && latency_us as f64 > normal_p99_us as f64 * ratio;
            let step = (lab.gain / self.request_rate).min(MAX_DECREASE);
            let weight = (1.0 / (lab.tau * self.request_rate)).min(1.0);
            if !self.is_draining() {
                self.recent_slow_share += weight * (lab.start * allowed - self.recent_slow_share);
            }
            let usage = self.recent_slow_share / allowed;
            if is_slow {
                if self.now_us.saturating_sub(latency_us) >= self.decrease_start_us {
                    self.decrease_start_us = self.now_us;
                    self.decrease_min_rate = self.rate / lab.decrease.exp();
                }
                let factor = usage.powf(lab.power).clamp(lab.min_gain, lab.max_gain);
                self.recent_slow_share = (self.recent_slow_share + weight).min(1.5 * allowed);
                self.set_rate((self.rate / (step * factor).exp()).max(self.decrease_min_rate.min(self.rate)));
            } else {
                if self.is_draining() {
                    self.recent_slow_share *= 1.0 - weight;
                }
                self.set_rate(self.rate * (step * allowed * (1.0 + lab.up_power * (1.0 - usage)).max(0.0)).exp());
            }
            return;
        }
        let step = (if self.fast_us >= MIN_FAST_US { LAB.fg } else { GAIN_PER_SECOND } / self.request_rate).min(MAX_DECREASE);
        let (extra_ratio, max_decrease) = if self.fast_us >= MIN_FAST_US {
            let noise = (self.normal.get_slow_share() / MAX_NOISE_SHARE).min(1.0);
            (LAB.extra * (1.0 - noise.powf(LAB.ncap) * LAB.nf), LAB.fd)
        } else {
            (0.0, MAX_DECREASE)
        };
        let threshold_us = normal_p99_us as f64 * (compute_slow_ratio(self.rate) + extra_ratio);
        if self.is_draining() && latency_us as f64 > threshold_us {
            if self.now_us.saturating_sub(latency_us) >= self.decrease_start_us {
                self.decrease_start_us = self.now_us;
                self.decrease_min_rate = self.rate / max_decrease.exp();
            }
            self.set_rate((self.rate / step.exp()).max(self.decrease_min_rate.min(self.rate)));
        } else {
            self.set_rate(self.rate * (step * (SLOW_SHARE + self.normal.get_slow_share())).exp());
        }
    }

    fn close_period(&mut self) {
        let next = Period { start_us: self.now_us, ..Period::default() };
        let period = std::mem::replace(&mut self.period, next);
        let seconds = (self.now_us - period.start_us) as f64 / 1e6;
        if let (Some(file), Some(normal)) = (&mut self.trace, self.normal.get_p99_us()) {
            let time = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs_f64();
            let line = format!("[{time},{},{},{normal},{},{:?}]\n", self.rate as u64, period.delivered_weight, self.normal.get_slow_share(), period.latencies_us);
            std::io::Write::write_all(file, line.as_bytes()).unwrap();
        }
        let update_average = |rate: &mut f64, count: u64, time_constant: f64| {
            *rate = (*rate * time_constant + count as f64) / (time_constant + seconds);
        };
        update_average(&mut self.arrival_rate, period.arrival_count, ARRIVAL_SECONDS);
        update_average(&mut self.request_rate, period.latencies_us.len() as u64, REQUEST_SECONDS);
        if !self.is_draining() {
            self.fast_us = 0;
        } else if period.delivered_weight as f64 >= FAST_RATE * seconds {
            self.fast_us += self.now_us - period.start_us;
        }
        // No request ends during a stall either, but then nothing is delivered.
        let is_stalled = self.had_backlog && period.delivered_weight == 0;
        let is_idle = self.now_us >= self.idle_from_us && !is_stalled;
        self.set_rate(if is_idle { 2.0 * self.rate } else { self.rate });
        // Even at the floor, a drain's latency is not the normal one.
        if self.draining_until_us <= period.start_us && !period.has_bulk_work {
            self.normal.record_latencies(period.latencies_us, MAX_SLOW_RATIO);
        }
    }
}

/// Returns the multiple of the normal p99 above which a request is slow at `rate`.
fn compute_slow_ratio(rate: f64) -> f64 {
    MAX_SLOW_RATIO - (rate / MAX_RATE).min(1.0) * (MAX_SLOW_RATIO - MIN_SLOW_RATIO)
}

#[cfg(test)]
mod plant_tests;
#[cfg(test)]
mod tests;
