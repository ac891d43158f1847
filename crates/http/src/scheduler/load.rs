//! Decides whether one worker is enough for the connections with small messages.

use std::time::Duration;

/// The share of a core that the light runtime may use.
const MAX_CPU_SHARE: f64 = 0.7;
/// The share of its time for which it may be busy, which includes waiting for a core or a disk.
const MAX_BUSY_SHARE: f64 = 0.9;
/// It is overloaded once it has exceeded its CPU share by this much time, which is more than the
/// replies to a late commit take.
const MAX_CPU_EXCESS: Duration = Duration::from_millis(20);
/// The same for its busy share. Tokio reports busy time late, and so a whole stall at once.
const MAX_BUSY_EXCESS: Duration = Duration::from_millis(100);
/// An overload ends after a period in which the pool used fewer cores. The same work takes little
/// more than half as much on the light runtime.
const MAX_QUIET_POOL_CORES: f64 = 1.25;
const POOL_PERIOD: Duration = Duration::from_millis(250);

/// One worker's report.
pub(super) struct Sample {
    pub time: Duration,
    /// Whether the worker is the light runtime's.
    pub is_light: bool,
    /// The worker's CPU time since its last sample.
    pub cpu_time: Duration,
    /// The light runtime's total.
    pub busy_time: Duration,
}

pub(super) enum Load {
    Light {
        sample_time: Duration,
        busy_time: Duration,
        cpu_excess: Duration,
        busy_excess: Duration,
    },
    Overloaded {
        period_start: Duration,
        pool_cpu_time: Duration,
    },
}

impl Default for Load {
    fn default() -> Self {
        let zero = Duration::ZERO;
        Self::Light { sample_time: zero, busy_time: zero, cpu_excess: zero, busy_excess: zero }
    }
}

impl Load {
    pub fn is_overloaded(&self) -> bool {
        matches!(self, Self::Overloaded { .. })
    }

    pub fn record_sample(&mut self, Sample { time, is_light, cpu_time, busy_time }: Sample) {
        let create_light = |cpu_excess, busy_excess| Self::Light {
            sample_time: time,
            busy_time,
            cpu_excess,
            busy_excess,
        };
        let new_period = Self::Overloaded { period_start: time, pool_cpu_time: Duration::ZERO };
        match self {
            Self::Light { sample_time, busy_time: last_busy_time, cpu_excess, busy_excess }
                if is_light =>
            {
                let elapsed = time.saturating_sub(*sample_time);
                let cpu_excess =
                    (*cpu_excess + cpu_time).saturating_sub(elapsed.mul_f64(MAX_CPU_SHARE));
                let busy_excess = (*busy_excess + busy_time - *last_busy_time)
                    .saturating_sub(elapsed.mul_f64(MAX_BUSY_SHARE));
                let is_overloaded = cpu_excess > MAX_CPU_EXCESS || busy_excess > MAX_BUSY_EXCESS;
                *self =
                    if is_overloaded { new_period } else { create_light(cpu_excess, busy_excess) };
            }
            Self::Overloaded { period_start, pool_cpu_time } if !is_light => {
                *pool_cpu_time += cpu_time;
                let elapsed = time.saturating_sub(*period_start);
                if elapsed >= POOL_PERIOD {
                    let is_quiet = *pool_cpu_time < elapsed.mul_f64(MAX_QUIET_POOL_CORES);
                    *self = if is_quiet {
                        create_light(Duration::ZERO, Duration::ZERO)
                    } else {
                        new_period
                    };
                }
            }
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Default)]
    struct Timeline {
        load: Load,
        time: Duration,
        busy_time: Duration,
    }

    impl Timeline {
        /// Takes the elapsed, CPU and busy time in milliseconds, and returns the decision.
        fn add_sample(&mut self, is_light: bool, times_ms: [u64; 3]) -> bool {
            let [elapsed, cpu_time, busy_time] = times_ms.map(Duration::from_millis);
            (self.time, self.busy_time) = (self.time + elapsed, self.busy_time + busy_time);
            let Self { time, busy_time, .. } = *self;
            self.load.record_sample(Sample { time, is_light, cpu_time, busy_time });
            self.load.is_overloaded()
        }
    }

    #[test]
    fn only_sustained_load_on_the_light_runtime_overloads_it() {
        let mut timeline = Timeline::default();
        for _ in 0..100 {
            assert!(!timeline.add_sample(true, [20, 20, 20]));
            assert!(!timeline.add_sample(false, [0, 100, 0]));
            assert!(!timeline.add_sample(true, [10, 0, 0]));
        }
        assert!(!timeline.add_sample(true, [60_000, 0, 0]), "idle time earns no credit");
        assert_eq!([(); 2].map(|()| timeline.add_sample(true, [40, 40, 30])), [false, true]);
    }

    #[test]
    fn worker_that_waits_for_a_core_is_overloaded_once_it_is_saturated() {
        let mut timeline = Timeline::default();
        assert!(!timeline.add_sample(true, [10, 2, 50]), "one stall is no overload");
        assert!(!timeline.add_sample(true, [1000, 300, 850]));
        assert_eq!([(); 2].map(|()| timeline.add_sample(true, [600, 200, 600])), [false, true]);
    }

    #[test]
    fn overload_ends_after_a_period_in_which_the_pool_was_quiet() {
        let mut timeline = Timeline::default();
        assert!(timeline.add_sample(true, [100, 100, 100]));
        assert_eq!([(); 2].map(|()| timeline.add_sample(false, [125, 160, 0])), [true, true]);
        assert_eq!([(); 2].map(|()| timeline.add_sample(false, [125, 150, 0])), [true, false]);
        assert!(!timeline.add_sample(true, [20, 20, 20]));
    }
}
