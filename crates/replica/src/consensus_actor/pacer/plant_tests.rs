//! The loop against a model of regions on one host, with self-clocked rounds, noise and stalls.

use std::collections::VecDeque;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use super::normal_latency::select_percentile;
use super::*;

const STEP_US: u64 = 100;
const BATCH_WEIGHT: usize = 256;
const BASELINE_US: u64 = 40_000_000;
const WINDOW_US: u64 = 5_000_000;

#[derive(Clone, Copy)]
struct Plant {
    region_count: usize,
    requests_per_second: f64,
    /// The median commit without a drain.
    commit_us: f64,
    /// What each delivery adds to its own round.
    delivery_us: f64,
    /// The deliveries per second of all regions that double every commit.
    shared_capacity: f64,
    /// The host's stalls, which do not depend on the drain.
    stalls_per_second: f64,
    stall_us: u64,
    /// The start and the end of the time with stalls.
    stall_period_us: (u64, u64),
    /// The factor on commits from the heal on, as with a bare majority.
    drain_slowdown: f64,
    /// The holds and outcomes of each region.
    backlog_weight: usize,
}

/// Its ratio is about 1.8 at 750,000 deliveries/s in each region, as `journal/drain-time.md` measured.
const SHARED_HOST: Plant = Plant {
    region_count: 3,
    requests_per_second: 3_000.0,
    commit_us: 1_100.0,
    delivery_us: 0.25,
    shared_capacity: 5_000_000.0,
    stalls_per_second: 0.0,
    stall_us: 0,
    stall_period_us: (0, u64::MAX),
    drain_slowdown: 1.0,
    backlog_weight: 13_000_000,
};
const FAST_HOST: Plant = Plant { delivery_us: 0.04, shared_capacity: 40_000_000.0, ..SHARED_HOST };

struct Region {
    pacer: Pacer,
    backlog_weight: usize,
    /// The arrival times of the requests that wait for a round, and of those in the current one.
    queued_us: Vec<u64>,
    committing_us: Vec<u64>,
    round_end_us: u64,
    had_deliveries: bool,
    /// The end time and latency of each request.
    latencies_us: Vec<(u64, u64)>,
    drained_at_us: u64,
}

#[derive(Debug)]
struct Drain {
    /// Of the first and the last region to finish.
    min_seconds: f64,
    seconds: f64,
    /// The highest p99 of any region in 5 s, over its baseline's.
    ratio: f64,
}

impl Plant {
    fn run_drain(self, seed: u64) -> Drain {
        let mut rng = SmallRng::seed_from_u64(seed);
        let mut regions = Vec::from_iter((0..self.region_count).map(|_| Region {
            pacer: Pacer::new(0, None),
            backlog_weight: self.backlog_weight,
            queued_us: Vec::new(),
            committing_us: Vec::new(),
            round_end_us: 0,
            had_deliveries: false,
            latencies_us: Vec::new(),
            drained_at_us: 0,
        }));
        // The time and weight of the last 5 ms of rounds.
        let mut recent_rounds = VecDeque::<(u64, usize)>::new();
        let (mut now_us, mut stall_end_us) = (0, 0);
        let step_seconds = STEP_US as f64 / 1e6;
        while regions.iter().any(|it| it.backlog_weight > 0) || now_us < BASELINE_US + WINDOW_US {
            now_us += STEP_US;
            if rng.random_bool(self.stalls_per_second * step_seconds)
                && (self.stall_period_us.0..self.stall_period_us.1).contains(&now_us)
            {
                stall_end_us = now_us + self.stall_us;
            }
            while recent_rounds.pop_front_if(|(time_us, _)| *time_us + 5_000 <= now_us).is_some() {}
            for (index, region) in regions.iter_mut().enumerate() {
                let count = self.requests_per_second * step_seconds + rng.random::<f64>();
                region.queued_us.extend(std::iter::repeat_n(now_us, count as usize));
                if now_us < region.round_end_us.max(stall_end_us) {
                    continue;
                }
                let weight = region.start_round(now_us);
                if weight == 0 && region.committing_us.is_empty() {
                    continue;
                }
                recent_rounds.push_back((now_us, weight));
                let rate = recent_rounds.iter().map(|it| it.1).sum::<usize>() as f64 / 0.005;
                let slowdown = if now_us >= BASELINE_US { self.drain_slowdown } else { 1.0 };
                // The regions' tails differ, and so do their thresholds.
                let tail = 0.25 + 0.02 * index as f64;
                let noise = 0.8 - tail * (1.0 - rng.random::<f64>()).ln();
                let commit_us = self.commit_us * slowdown * (1.0 + rate / self.shared_capacity);
                region.round_end_us =
                    now_us + (commit_us * noise + self.delivery_us * weight as f64) as u64;
            }
        }
        // Stalls that end with the heal are the outage's, and no part of the baseline.
        let (first_stall_us, last_stall_us) = self.stall_period_us;
        let baseline_us = if last_stall_us == BASELINE_US { first_stall_us } else { BASELINE_US };
        let times = regions.iter().map(|it| (it.drained_at_us - BASELINE_US) as f64 / 1e6);
        Drain {
            min_seconds: times.clone().fold(f64::MAX, f64::min),
            seconds: times.fold(0.0, f64::max),
            ratio: regions
                .iter()
                .map(|it| it.compute_worst_ratio(baseline_us, now_us))
                .fold(0.0, f64::max),
        }
    }

    /// Returns the worst figures of three seeds.
    fn measure_drain(self) -> Drain {
        let drains = [1, 2, 3].map(|seed| self.run_drain(seed));
        let drain = Drain {
            min_seconds: drains.iter().map(|it| it.min_seconds).fold(f64::MAX, f64::min),
            seconds: drains.iter().map(|it| it.seconds).fold(0.0, f64::max),
            ratio: drains.iter().map(|it| it.ratio).fold(0.0, f64::max),
        };
        println!("{drains:.2?}");
        drain
    }
}

impl Region {
    /// Ends the current round, and returns the weight of the next one's deliveries.
    fn start_round(&mut self, now_us: u64) -> usize {
        for arrival_us in std::mem::replace(&mut self.committing_us, self.queued_us.split_off(0)) {
            self.pacer.record_latency(now_us - arrival_us);
            self.latencies_us.push((now_us, now_us - arrival_us));
        }
        let available_weight = if now_us >= BASELINE_US { self.backlog_weight } else { 0 };
        self.pacer.advance_time(now_us, available_weight > 0);
        let mut weight = 0;
        let is_skipped =
            self.had_deliveries && !self.committing_us.is_empty() && self.pacer.is_alternating();
        while !is_skipped && weight < available_weight && self.pacer.try_spend(BATCH_WEIGHT) {
            weight += BATCH_WEIGHT;
            self.drained_at_us = now_us;
        }
        self.had_deliveries = weight > 0;
        self.backlog_weight = self.backlog_weight.saturating_sub(weight);
        weight
    }

    fn compute_worst_ratio(&self, baseline_us: u64, end_us: u64) -> f64 {
        let compute_p99_us = |start_us: u64, duration_us: u64| {
            let [start, end] = [start_us, start_us + duration_us]
                .map(|time_us| self.latencies_us.partition_point(|it| it.0 < time_us));
            let mut window = Vec::from_iter(self.latencies_us[start..end].iter().map(|it| it.1));
            if window.is_empty() { 1.0 } else { select_percentile(&mut window, 99) as f64 }
        };
        let starts_us = (BASELINE_US..=end_us - WINDOW_US).step_by(1_000_000);
        let p99s_us = starts_us.map(|start_us| compute_p99_us(start_us, WINDOW_US));
        p99s_us.fold(0.0, f64::max) / compute_p99_us(0, baseline_us)
    }
}

#[test]
fn fast_host_drains_in_seconds_at_the_goal_ratio() {
    let drain = FAST_HOST.measure_drain();
    assert!(drain.seconds < 5.5 && drain.ratio < 1.5, "{drain:?}");
}

#[test]
fn regions_on_one_host_finish_together() {
    let drain = SHARED_HOST.measure_drain();
    assert!(drain.seconds < 24.0 && drain.ratio < 1.9, "{drain:?}");
    assert!(drain.seconds < 1.25 * drain.min_seconds, "{drain:?}");
}

#[test]
fn slower_plants_lower_the_rate_within_the_first_window() {
    let plant = Plant { backlog_weight: 2_000_000, ..SHARED_HOST };
    let plants = [
        ("small machine", Plant { delivery_us: 1.0, shared_capacity: 1_200_000.0, ..plant }),
        ("slow disk", Plant { commit_us: 8_000.0, shared_capacity: 1_000_000.0, ..plant }),
        ("bare majority", Plant { drain_slowdown: 1.4, ..plant }),
        ("high load", Plant { requests_per_second: 30_000.0, delivery_us: 0.6, ..plant }),
        ("low load", Plant { requests_per_second: 200.0, ..plant }),
    ];
    for (name, plant) in plants {
        let drain = plant.measure_drain();
        assert!(drain.seconds < 25.0 && drain.ratio < 2.0, "{name}: {drain:?}");
    }
}

/// The stalls delay 0.5% to 6% of the requests, at any rate.
#[test]
fn stalls_of_the_host_do_not_keep_the_rate_low() {
    for (stalls_per_second, stall_us) in
        [(1.0, 8_000), (2.0, 8_000), (0.3, 30_000), (0.2, 300_000), (1.0, 20_000), (5.0, 10_000)]
    {
        let drain = Plant { stalls_per_second, stall_us, ..FAST_HOST }.measure_drain();
        assert!(drain.seconds < 8.0, "{stalls_per_second}/s of {stall_us} us: {drain:?}");
    }
}

#[test]
fn host_that_was_quiet_only_at_first_does_not_keep_the_rate_low() {
    for (stalls_per_second, stall_us) in [(3.0, 20_000), (10.0, 12_000)] {
        let stall_period_us = (BASELINE_US / 2, u64::MAX);
        let drain =
            Plant { stalls_per_second, stall_us, stall_period_us, ..FAST_HOST }.measure_drain();
        assert!(drain.seconds < 30.0, "{stalls_per_second}/s of {stall_us} us: {drain:?}");
    }
}

/// The outage's background work takes its p99 close to the limit, and pauses for the drain.
#[test]
fn slow_requests_of_the_outage_do_not_let_the_drain_exceed_the_limit() {
    let (stall_period_us, backlog_weight) = ((BASELINE_US / 2, BASELINE_US), 3_000_000);
    for shared_capacity in [5_000_000.0, 1_200_000.0] {
        let plant = Plant { stall_period_us, backlog_weight, shared_capacity, ..SHARED_HOST };
        for (stalls_per_second, stall_us) in [(1.5, 8_000), (10.0, 4_000)] {
            let drain = Plant { stalls_per_second, stall_us, ..plant }.measure_drain();
            assert!(drain.ratio < 2.0, "{stalls_per_second}/s of {stall_us} us: {drain:?}");
        }
    }
}

#[test]
fn idle_region_drains_at_the_highest_rate() {
    let drain = Plant { requests_per_second: 0.0, region_count: 1, ..FAST_HOST }.measure_drain();
    assert!(drain.seconds < 1.1 * FAST_HOST.backlog_weight as f64 / MAX_RATE, "{drain:?}");
}
