use super::*;

const REQUEST_INTERVAL_US: u64 = 200;

/// A leader with 5,000 local requests per second, whose normal latencies are 1 to 2 ms.
struct Leader {
    pacer: Pacer,
    now_us: u64,
    round_interval_us: u64,
    arrivals_per_second: u64,
    has_bulk_work: bool,
}

impl Leader {
    fn new() -> Self {
        Self {
            pacer: Pacer::new(0),
            now_us: 0,
            round_interval_us: REQUEST_INTERVAL_US,
            arrivals_per_second: 0,
            has_bulk_work: false,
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
        for _ in 0..seconds * 1_000_000 / REQUEST_INTERVAL_US {
            self.now_us += REQUEST_INTERVAL_US;
            let normal_us = 1000 + self.now_us / REQUEST_INTERVAL_US * 37 % 1000;
            pacer.record_latency(normal_us + get_delay_us(pacer.get_rate(), self.now_us));
            pacer.record_arrivals(
                1_000_000_000 + self.arrivals_per_second * self.now_us / 1_000_000,
            );
            if self.has_bulk_work {
                pacer.record_bulk_work();
            }
            pacer.advance(self.now_us, has_backlog);
            let is_round_due = self.now_us.is_multiple_of(self.round_interval_us);
            while has_backlog && is_round_due && pacer.try_spend(256) {
                delivered += 256;
            }
        }
        delivered / seconds
    }

    /// Returns the weight delivered per second once a replay has run for 10 s.
    fn measure_drain(&mut self, get_delay_us: impl Fn(u64, u64) -> u64) -> u64 {
        self.run_for(10, true, &get_delay_us);
        self.run_for(4, true, &get_delay_us)
    }
}

/// Returns the delay above which requests begin to be slow.
fn compute_target_delay_us(normal_p99_us: u64) -> u64 {
    normal_p99_us * SLOW_PERCENT / 100 - 2000
}

fn assert_near(actual: u64, expected: u64) {
    assert!(actual.abs_diff(expected) < expected / 5, "{actual}, expected about {expected}");
}

#[test]
fn rate_converges_on_slow_and_fast_hosts() {
    let target_delay_us = compute_target_delay_us(1990);
    for capacity in [100_000, 1_500_000] {
        let mut leader = Leader::create_with_normal_latency();
        assert_near(leader.measure_drain(|rate, _| target_delay_us * rate / capacity), capacity);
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
fn stall_in_every_second_costs_under_a_quarter_of_the_rate() {
    let target_delay_us = compute_target_delay_us(1990);
    let delivered = Leader::create_with_normal_latency().measure_drain(|rate, now_us| {
        let stall_us = 40_000_u64.saturating_sub((now_us + 20_000) % 1_000_000);
        stall_us + target_delay_us * rate / 600_000
    });
    assert!(delivered > 600_000 * 3 / 4, "{delivered}");
}

#[test]
fn latencies_under_bulk_work_are_not_learned_as_normal() {
    let mut leader = Leader { has_bulk_work: true, ..Leader::new() };
    leader.run_for(2, false, |_, _| 0);
    let target_delay_us = compute_target_delay_us(NormalLatency::INITIAL_P99_US);
    assert_near(leader.measure_drain(|rate, _| target_delay_us * rate / 500_000), 500_000);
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
fn leader_elected_during_a_replay_learns_the_latency_of_a_slow_host() {
    let target_delay_us = compute_target_delay_us(21_990) - 20_000;
    let mut leader = Leader::new();
    let get_delay_us = |rate, _| 20_000 + target_delay_us * rate / 300_000;
    leader.run_for(5, true, get_delay_us);
    // What it learns at the floor includes the delay that the floor causes.
    let delivered = leader.measure_drain(get_delay_us);
    assert!((300_000..400_000).contains(&delivered), "{delivered}");
}

#[test]
fn rate_does_not_grow_while_something_else_limits_the_replay() {
    let mut leader = Leader { round_interval_us: u64::MAX, ..Leader::new() };
    leader.measure_drain(|_, _| 0);
    assert_eq!(leader.pacer.get_rate(), INITIAL_RATE as u64);
}

#[test]
fn rate_returns_to_its_initial_value_after_a_replay() {
    for capacity in [10_000, 1_500_000] {
        let mut leader = Leader::create_with_normal_latency();
        leader.measure_drain(|rate, _| if rate > capacity { 50_000 } else { 0 });
        leader.run_for(10, false, |_, _| 0);
        assert_near(leader.pacer.get_rate(), INITIAL_RATE as u64);
    }
}

#[test]
fn noise_that_the_replay_does_not_cause_does_not_drive_the_rate_to_the_floor() {
    let delivered = Leader::create_with_normal_latency().measure_drain(|_, now_us| {
        if now_us.is_multiple_of(20 * REQUEST_INTERVAL_US) { 50_000 } else { 0 }
    });
    assert_near(delivered, 285_000);
}
