use super::normal_latency::select_percentile;
use super::*;

const REQUEST_INTERVAL_US: u64 = 200;

/// A leader with 5,000 local requests per second, whose normal latencies are 1 to 2 ms.
struct Leader {
    pacer: Pacer,
    now_us: u64,
    round_interval_us: u64,
    arrivals_per_second: u64,
    has_bulk_work: bool,
    has_requests: bool,
    is_send_limited: bool,
    /// Whether a channel batch arrives in each round, at 1.28 million holds/s, without ever
    /// queueing.
    has_unqueued_channel_batches: bool,
    /// The latencies of the last run.
    latencies_us: Vec<u64>,
}

impl Leader {
    fn new() -> Self {
        Self {
            pacer: Pacer::new(0, None),
            now_us: 0,
            round_interval_us: REQUEST_INTERVAL_US,
            arrivals_per_second: 0,
            has_bulk_work: false,
            has_requests: true,
            is_send_limited: false,
            has_unqueued_channel_batches: false,
            latencies_us: Vec::new(),
        }
    }

    fn create_with_normal_latency() -> Self {
        let mut leader = Self::new();
        leader.run_for(60, false, |_, _| 0);
        leader
    }

    /// Adds `get_delay_us(rate, now_us)` to each latency. Returns the weight delivered per second.
    fn run_for(
        &mut self,
        seconds: u64,
        has_backlog: bool,
        get_delay_us: impl Fn(u64, u64) -> u64,
    ) -> u64 {
        let (pacer, mut delivered) = (&mut self.pacer, 0);
        self.latencies_us.clear();
        for _ in 0..seconds * 1_000_000 / REQUEST_INTERVAL_US {
            self.now_us += REQUEST_INTERVAL_US;
            let normal_us = 1000 + self.now_us / REQUEST_INTERVAL_US * 37 % 1000;
            if self.has_requests {
                let latency_us = normal_us + get_delay_us(pacer.get_rate(), self.now_us);
                pacer.record_latency(latency_us);
                self.latencies_us.push(latency_us);
            }
            pacer.record_demand(DrainDemand {
                arrival_count: 1_000_000_000 + self.arrivals_per_second * self.now_us / 1_000_000,
                is_send_limited: self.is_send_limited,
            });
            if self.has_bulk_work {
                pacer.record_bulk_work();
            }
            pacer.advance_time(self.now_us, has_backlog);
            let is_round_due = self.now_us.is_multiple_of(self.round_interval_us);
            while has_backlog && is_round_due && pacer.try_spend(256) {
                delivered += 256;
            }
            delivered += 256 * u64::from(self.has_unqueued_channel_batches && pacer.try_spend(256));
        }
        delivered / seconds
    }

    /// Returns the weight delivered per second once a replay has run for 40 s.
    fn measure_drain(&mut self, get_delay_us: impl Fn(u64, u64) -> u64) -> u64 {
        self.run_for(40, true, &get_delay_us);
        self.run_for(20, true, &get_delay_us)
    }

    /// Checks the p99 of a whole replay of `seconds`.
    fn assert_p99_below_twice_normal(
        &mut self,
        seconds: u64,
        get_delay_us: impl Fn(u64, u64) -> u64,
    ) {
        self.run_for(seconds, true, get_delay_us);
        let p99_us = select_percentile(&mut self.latencies_us, 99);
        assert!(p99_us < 2 * 1990, "local p99 exceeds twice its normal value: {p99_us} us");
    }
}

/// Returns a delay in proportion to `rate`, with which requests begin to be slow at `capacity`.
fn compute_delay_us(rate: u64, capacity: u64) -> u64 {
    ((1990.0 * compute_slow_ratio(capacity as f64)) as u64 - 2000) * rate / capacity
}

fn assert_near(actual: u64, expected: u64) {
    assert!(actual.abs_diff(expected) < expected / 5, "{actual}, expected about {expected}");
}

#[test]
fn rate_converges_on_slow_and_fast_hosts() {
    for capacity in [100_000, 1_500_000] {
        let mut leader = Leader::create_with_normal_latency();
        assert_near(leader.measure_drain(|rate, _| compute_delay_us(rate, capacity)), capacity);
    }
}

#[test]
fn stall_lowers_the_rate_less_once_a_drain_has_proven_fast() {
    for (seconds, expected_percent) in [(0, 50), (1, 70)] {
        let mut leader = Leader::create_with_normal_latency();
        (0..seconds).for_each(|_| _ = leader.run_for(1, true, |_, _| 0));
        let rate = leader.pacer.get_rate();
        (0..500).for_each(|_| leader.pacer.record_latency(50_000));
        leader.pacer.advance_time(leader.now_us + 1, true);
        assert_eq!(leader.pacer.get_rate() * 100 / rate, expected_percent, "after {seconds} s");
    }
}

#[test]
fn rate_stays_below_where_only_the_p99_doubles() {
    let delivered = Leader::create_with_normal_latency().measure_drain(|rate, now_us| {
        if rate > 700_000 && now_us.is_multiple_of(25 * REQUEST_INTERVAL_US) { 5_000 } else { 0 }
    });
    assert_near(delivered, 700_000);
}

#[test]
fn latencies_under_bulk_work_are_not_learned_as_normal() {
    let mut leader = Leader { has_bulk_work: true, ..Leader::new() };
    leader.run_for(60, false, |_, _| 50_000);
    leader.has_bulk_work = false;
    leader.run_for(5, false, |_, _| 0);
    assert_near(leader.measure_drain(|rate, _| compute_delay_us(rate, 500_000)), 500_000);
}

#[test]
fn floor_is_twice_the_arrival_rate_even_with_rare_rounds() {
    for arrivals_per_second in [0, 400_000] {
        let mut leader = Leader { arrivals_per_second, round_interval_us: 40_000, ..Leader::new() };
        leader.run_for(60, false, |_, _| 0);
        assert_near(leader.measure_drain(|_, _| 50_000), 2 * arrivals_per_second + 50_000);
    }
}

#[test]
fn leader_elected_during_a_drain_stays_at_the_floor() {
    assert_near(Leader::new().measure_drain(|_, _| 0), 50_000);
}

#[test]
fn rate_does_not_grow_while_something_else_limits_the_drain() {
    // Without a normal latency, the rate would stay at the floor in any case.
    let mut leader = Leader { round_interval_us: u64::MAX, ..Leader::create_with_normal_latency() };
    leader.measure_drain(|_, _| 0);
    assert_eq!(leader.pacer.get_rate(), 1_600_000);
}

#[test]
fn rate_returns_to_its_initial_value_after_a_drain() {
    let mut leader = Leader::create_with_normal_latency();
    assert!(leader.measure_drain(|_, _| 0) > 4_000_000);
    leader.run_for(70, false, |_, _| 0);
    assert_eq!(leader.pacer.get_rate(), 1_600_000);
}

#[test]
fn rare_slow_requests_do_not_limit_the_rate() {
    let delivered = Leader::create_with_normal_latency().measure_drain(|_, now_us| {
        if now_us.is_multiple_of(250 * REQUEST_INTERVAL_US) { 50_000 } else { 0 }
    });
    assert!(delivered > 4_000_000, "{delivered}");
}

#[test]
fn region_without_requests_is_not_kept_at_the_floor() {
    let delivered = Leader { has_requests: false, ..Leader::new() }.measure_drain(|_, _| 0);
    assert!(delivered > 4_000_000, "{delivered}");
}

/// Above a rate, one request in `interval` takes over three times the normal p99.
#[test]
fn drain_keeps_the_p99_below_twice_normal() {
    for (max_harmless_rate, interval) in [(100_000, 50), (60_000, 1), (100_000, 5), (400_000, 1)] {
        let get_delay_us = |rate, now_us: u64| {
            let is_affected = now_us.is_multiple_of(interval * REQUEST_INTERVAL_US);
            if rate > max_harmless_rate && is_affected { 5_000 } else { 0 }
        };
        Leader::create_with_normal_latency().assert_p99_below_twice_normal(30, get_delay_us);
        // This leader is elected during the replay.
        Leader::new().assert_p99_below_twice_normal(30, get_delay_us);
    }
}

#[test]
fn latencies_of_a_long_drain_are_not_learned_as_normal() {
    // Even the floor makes some requests slow, and each further increase adds to that.
    for mut leader in [Leader::create_with_normal_latency(), Leader::new()] {
        leader.assert_p99_below_twice_normal(300, |rate, _| rate / 40);
    }
}

#[test]
fn first_slice_after_an_idle_time_is_the_quota_of_two_rounds() {
    let mut leader = Leader::create_with_normal_latency();
    leader.pacer.advance_time(leader.now_us + PERIOD_US - 1, true);
    let weight = std::iter::from_fn(|| leader.pacer.try_spend(1).then_some(())).count();
    assert_eq!(weight, 8_001);
}

#[test]
fn rate_of_a_region_that_only_sends_follows_its_latency() {
    let mut leader = Leader { is_send_limited: true, ..Leader::create_with_normal_latency() };
    leader.run_for(60, false, |rate, _| compute_delay_us(rate, 900_000));
    assert_near(leader.pacer.get_rate(), 900_000);
    assert!(select_percentile(&mut leader.latencies_us, 99) < 2 * 1990);
}

#[test]
fn latencies_of_a_fast_drain_without_a_queue_are_not_learned_as_normal() {
    let mut leader = Leader::create_with_normal_latency();
    let normal_p99_us = leader.pacer.normal.get_p99_us();
    leader.run_for(5, true, |_, _| 0);
    leader.has_unqueued_channel_batches = true;
    assert_near(leader.run_for(300, false, |rate, _| compute_delay_us(rate, 250_000)), 250_000);
    assert_eq!(leader.pacer.normal.get_p99_us(), normal_p99_us);
}

#[test]
fn leader_elected_during_a_drain_keeps_the_limit_of_the_previous_leader() {
    let mut previous = Leader::create_with_normal_latency();
    let normal_p99_us = previous.pacer.take_new_normal_p99_us();
    assert_eq!(previous.pacer.take_new_normal_p99_us(), None);
    let mut leader = Leader { pacer: Pacer::new(0, normal_p99_us), ..Leader::new() };
    assert_near(leader.measure_drain(|rate, _| compute_delay_us(rate, 500_000)), 500_000);
}
