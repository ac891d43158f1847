//! Chooses the sending rate: the configured one, unless the link proves slower.
//!
//! A longer round trip or heavy loss can mean overload, or a changed route. The estimator tells
//! them apart by experiment: it sends at half the delivery rate for two rounds. If the signal
//! disappears, it was overload, and the delivery rate is the link's real rate. If it remains, it is
//! the new baseline, and the previous rate is restored.

use std::time::Duration;

use super::round::Round;

/// The window covers a tenth more than the shortest round trip, up to this. Jitter, delayed
/// acknowledgements and scheduling would otherwise leave the link idle for part of each round.
const MAX_HEADROOM: Duration = Duration::from_millis(25);
/// A round is congested if its minimum round trip exceeds the baseline with its headroom by a
/// tenth, and by this.
const MIN_DELAY_THRESHOLD: Duration = Duration::from_millis(15);
/// A round is congested if its loss ratio exceeds the baseline by this.
const LOSS_THRESHOLD: f64 = 0.15;
/// A few bursts can cause any loss ratio in a small round. Below this size, which is about 2,000
/// packets, a round's ratio counts only as far as the preceding rounds had it too.
const MIN_CONCLUSIVE_ROUND_BYTES: f64 = 3e6;
/// The number of rounds that are compared, including the latest.
const LOSS_HISTORY_LENGTH: usize = 4;
/// Heavier loss is never accepted as a baseline.
const MAX_BASE_LOSS: f64 = 0.4;
/// On shorter paths, the window must still cover scheduling delays.
const MIN_WINDOW_DURATION: Duration = Duration::from_millis(10);
/// In bytes per second.
const MIN_RATE: f64 = 50_000.0;
/// A round that used less than this share of the window says nothing about the link's rate.
const LIGHT_LOAD_SHARE: f64 = 0.125;
/// The rate grows only in rounds that used this share of the window.
const FULL_LOAD_SHARE: f64 = 0.6;
/// Growth is slow near the measured rate, and fast once that measurement is evidently outdated.
const SLOW_GROWTH: f64 = 1.015;
const SLOW_GROWTH_ROUNDS: u32 = 12;
const FAST_GROWTH: f64 = 1.25;

#[derive(Clone, Copy, Debug)]
struct Experiment {
    previous_rate: f64,
    delivery_rate: f64,
    /// Whether the packets sent at the previous rate have left the network.
    has_drained: bool,
}

/// Rates are in bytes per second.
#[derive(Clone, Debug)]
pub(super) struct RateEstimator {
    configured_rate: f64,
    rate: f64,
    /// The round trip without a queue, once there is a sample.
    base_rtt: Option<Duration>,
    base_loss: f64,
    /// The loss ratios of the last rounds, newest first.
    loss_history: [f64; LOSS_HISTORY_LENGTH],
    growth_rounds: u32,
    experiment: Option<Experiment>,
}

impl RateEstimator {
    pub fn new(configured_rate: f64) -> Self {
        Self {
            configured_rate,
            rate: configured_rate,
            base_rtt: None,
            base_loss: 0.0,
            loss_history: [0.0; LOSS_HISTORY_LENGTH],
            growth_rounds: 0,
            experiment: None,
        }
    }

    /// Returns the bytes in flight that sustain the rate with only a short queue.
    pub fn get_window(&self) -> f64 {
        let rtt = add_headroom(self.base_rtt.unwrap_or_default());
        self.rate * rtt.max(MIN_WINDOW_DURATION).as_secs_f64()
    }

    pub fn record_rtt(&mut self, rtt: Duration) {
        self.base_rtt = Some(self.base_rtt.map_or(rtt, |base_rtt| base_rtt.min(rtt)));
    }

    pub fn record_round(&mut self, round: &Round) {
        let load = round.get_total_bytes() / self.get_window();
        self.loss_history.rotate_right(1);
        self.loss_history[0] = round.get_loss_ratio();
        if load >= LIGHT_LOAD_SHARE {
            let Self { rate, base_rtt, experiment, .. } = *self;
            eprintln!("ROUND {} rate {:.0} load {load:.2} rtt {} base {} loss {:.3} delivered {:.0} x{}", std::time::UNIX_EPOCH.elapsed().unwrap().as_millis(), rate / 1e6, round.min_rtt.as_millis(), base_rtt.unwrap_or_default().as_millis(), round.get_loss_ratio(), round.delivery_rate / 1e6, (experiment.is_none() && self.measure_congestion(round) > 1.0) as u8);
            tracing::debug!(rate, ?base_rtt, load, ?round, ?experiment, "a loaded round ended");
        }
        if let Some(experiment) = self.experiment.take() {
            self.continue_experiment(experiment, round);
        } else if load < LIGHT_LOAD_SHARE {
            self.base_rtt = Some(round.min_rtt);
        } else if self.measure_congestion(round) > 1.0 {
            self.start_experiment(round);
        } else {
            self.base_loss = self.base_loss.min(round.get_loss_ratio());
            if self.measure_congestion(round) > 0.5 {
                self.growth_rounds = 0;
            } else if load > FULL_LOAD_SHARE {
                self.increase_rate();
            }
        }
    }

    /// Returns the stronger of the delay and loss signals, as a multiple of its threshold.
    fn measure_congestion(&self, round: &Round) -> f64 {
        let base_rtt = self.base_rtt.unwrap_or(round.min_rtt);
        let delay_threshold = (base_rtt / 10).max(MIN_DELAY_THRESHOLD);
        let delay =
            round.min_rtt.saturating_sub(add_headroom(base_rtt)).div_duration_f64(delay_threshold);
        let loss_ratio = if round.get_total_bytes() >= MIN_CONCLUSIVE_ROUND_BYTES {
            round.get_loss_ratio()
        } else {
            self.loss_history.into_iter().fold(1.0, f64::min)
        };
        delay.max((loss_ratio - self.base_loss) / LOSS_THRESHOLD)
    }

    fn start_experiment(&mut self, round: &Round) {
        let delivery_rate = round.delivery_rate.min(self.rate);
        let previous_rate = self.rate;
        self.experiment = Some(Experiment { previous_rate, delivery_rate, has_drained: false });
        self.set_rate(delivery_rate / 2.0);
    }

    fn continue_experiment(&mut self, experiment: Experiment, round: &Round) {
        if !experiment.has_drained {
            self.experiment = Some(Experiment { has_drained: true, ..experiment });
        } else if self.measure_congestion(round) <= 0.5 {
            self.growth_rounds = 0;
            self.set_rate(experiment.delivery_rate * 0.95);
        } else if round.get_loss_ratio() > MAX_BASE_LOSS {
            self.start_experiment(round);
        } else {
            self.base_rtt = Some(round.min_rtt);
            self.base_loss = round.get_loss_ratio();
            self.set_rate(experiment.previous_rate);
        }
    }

    fn increase_rate(&mut self) {
        self.growth_rounds = self.growth_rounds.saturating_add(1);
        let is_outdated = self.growth_rounds > SLOW_GROWTH_ROUNDS;
        self.set_rate(self.rate * if is_outdated { FAST_GROWTH } else { SLOW_GROWTH });
    }

    fn set_rate(&mut self, rate: f64) {
        self.rate = rate.max(MIN_RATE).min(self.configured_rate);
    }
}

fn add_headroom(base_rtt: Duration) -> Duration {
    base_rtt + (base_rtt / 10).min(MAX_HEADROOM)
}

#[cfg(test)]
mod tests {
    use super::*;

    const CONFIGURED_RATE: f64 = 125e6;

    /// A fluid model of a saturated link with a 100 ms drop-tail queue.
    #[derive(Clone, Copy)]
    struct LinkModel {
        rate: f64,
        rtt: f64,
        loss: f64,
    }

    const NOMINAL: LinkModel = LinkModel { rate: CONFIGURED_RATE, rtt: 0.3, loss: 0.005 };

    fn run_rounds(estimator: &mut RateEstimator, link: LinkModel, round_count: usize) {
        for _ in 0..round_count {
            let window = estimator.get_window();
            let delivered = (window * (1.0 - link.loss)).min(link.rate * (link.rtt + 0.1));
            let rtt = link.rtt.max(delivered / link.rate);
            estimator.record_rtt(Duration::from_secs_f64(rtt));
            estimator.record_round(&Round {
                acknowledged_bytes: delivered as u64,
                lost_bytes: (window - delivered) as u64,
                min_rtt: Duration::from_secs_f64(rtt),
                delivery_rate: delivered / rtt,
            });
        }
    }

    /// Asserts that the window settles near the link's bandwidth-delay product and stays there.
    #[track_caller]
    fn assert_converges(estimator: &mut RateEstimator, link: LinkModel, round_count: usize) {
        run_rounds(estimator, link, round_count);
        for _ in 0..100 {
            let rtt = add_headroom(Duration::from_secs_f64(link.rtt)).as_secs_f64();
            let ratio = estimator.get_window() / (link.rate * rtt);
            assert!((0.9..1.11).contains(&ratio), "window ratio {ratio}: {estimator:?}");
            run_rounds(estimator, link, 1);
        }
    }

    fn create_estimator() -> RateEstimator {
        let mut estimator = RateEstimator::new(CONFIGURED_RATE);
        run_rounds(&mut estimator, NOMINAL, 1);
        estimator
    }

    #[test]
    fn random_loss_does_not_reduce_the_rate() {
        assert_converges(&mut create_estimator(), LinkModel { loss: 0.05, ..NOMINAL }, 0);
        assert_converges(&mut create_estimator(), LinkModel { loss: 0.3, ..NOMINAL }, 3);
    }

    #[test]
    fn loss_bursts_in_small_rounds_do_not_reduce_the_rate() {
        let link = LinkModel { rate: 1.25e6, ..NOMINAL };
        let mut estimator = RateEstimator::new(link.rate);
        for _ in 0..50 {
            run_rounds(&mut estimator, link, 3);
            run_rounds(&mut estimator, LinkModel { loss: 0.3, ..link }, 2);
            assert_eq!(estimator.rate, link.rate);
        }
    }

    #[test]
    fn persistent_loss_without_delay_reduces_the_rate() {
        let mut estimator = RateEstimator::new(2.5e6);
        let link = LinkModel { rate: 1.25e6, loss: 0.5, ..NOMINAL };
        run_rounds(&mut estimator, link, LOSS_HISTORY_LENGTH);
        assert!(estimator.rate <= link.rate, "{estimator:?}");
    }

    #[test]
    fn rate_follows_the_link_down_and_up() {
        for rate in [100e6, 12.5e6, 1.25e6] {
            let mut estimator = create_estimator();
            assert_converges(&mut estimator, LinkModel { rate, ..NOMINAL }, 3);
            assert_converges(&mut estimator, NOMINAL, 40);
        }
    }

    #[test]
    fn route_change_rebases_the_round_trip() {
        let mut estimator = create_estimator();
        assert_converges(&mut estimator, LinkModel { rtt: 0.7, ..NOMINAL }, 3);
        // The longer route's window overloads the shorter one, which takes an experiment too.
        assert_converges(&mut estimator, NOMINAL, 3);
    }

    #[test]
    fn simultaneous_route_and_rate_changes_converge() {
        assert_converges(
            &mut create_estimator(),
            LinkModel { rate: 12.5e6, rtt: 0.7, loss: 0.0 },
            9,
        );
    }

    #[test]
    fn light_traffic_keeps_the_rate_when_the_link_is_congested() {
        let mut estimator = create_estimator();
        let min_rtt = Duration::from_millis(400);
        let round =
            Round { acknowledged_bytes: 30_000, lost_bytes: 30_000, min_rtt, delivery_rate: 1e5 };
        estimator.record_round(&round);
        assert_eq!(estimator.rate, CONFIGURED_RATE);
    }
}
