//! Summarizes acknowledgements and losses once per round trip.

use std::time::{Duration, Instant};

/// The delivery rate is sampled over a quarter of a round trip, but at least this long.
const MIN_SAMPLE_DURATION: Duration = Duration::from_millis(20);

/// What was observed from one instant until a packet sent after it was acknowledged.
#[derive(Clone, Copy, Debug)]
pub(super) struct Round {
    pub acknowledged_bytes: u64,
    pub lost_bytes: u64,
    pub min_rtt: Duration,
    /// The highest sampled rate in bytes per second, which idle periods do not dilute.
    pub delivery_rate: f64,
    /// Whether data waited for the window or the pacer at every acknowledgement.
    pub is_backlogged: bool,
}

impl Round {
    const EMPTY: Self = Self {
        acknowledged_bytes: 0,
        lost_bytes: 0,
        min_rtt: Duration::MAX,
        delivery_rate: 0.0,
        is_backlogged: true,
    };

    pub fn get_total_bytes(&self) -> f64 {
        (self.acknowledged_bytes + self.lost_bytes) as f64
    }

    pub fn get_loss_ratio(&self) -> f64 {
        self.lost_bytes as f64 / self.get_total_bytes()
    }
}

#[derive(Clone)]
pub(super) struct RoundRecorder {
    round: Round,
    round_start: Instant,
    sample_start: Instant,
    sample_bytes: u64,
    last_acknowledgement: Instant,
    /// When acknowledgements last resumed after a pause.
    resumption: Instant,
}

impl RoundRecorder {
    pub fn new(now: Instant) -> Self {
        Self {
            round: Round::EMPTY,
            round_start: now,
            sample_start: now,
            sample_bytes: 0,
            last_acknowledgement: now,
            resumption: now,
        }
    }

    /// Records an acknowledged packet, and returns the round if that packet ends it.
    pub fn record_acknowledgement(
        &mut self,
        now: Instant,
        sent: Instant,
        bytes: u64,
        is_app_limited: bool,
    ) -> Option<Round> {
        self.round.is_backlogged &= !is_app_limited;
        self.round.min_rtt = self.round.min_rtt.min(now - sent);
        self.round.acknowledged_bytes += bytes;
        let sample_duration = (self.round.min_rtt / 4).max(MIN_SAMPLE_DURATION);
        if now - self.last_acknowledgement > sample_duration {
            self.resumption = now;
        }
        self.last_acknowledgement = now;

        self.sample_bytes += bytes;
        let elapsed = now - self.sample_start;
        if elapsed < sample_duration {
            return None;
        }
        let rate = self.sample_bytes as f64 / elapsed.as_secs_f64();
        self.round.delivery_rate = self.round.delivery_rate.max(rate);
        (self.sample_start, self.sample_bytes) = (now, 0);
        if sent < self.round_start {
            return None;
        }
        self.round_start = now;
        Some(std::mem::replace(&mut self.round, Round::EMPTY))
    }

    /// Records lost packets, unless the first acknowledgement after a pause revealed them: an
    /// overloaded bottleneck delivers continuously, so those were lost to an outage.
    pub fn record_loss(&mut self, now: Instant, bytes: u64) {
        if now != self.resumption {
            self.round.lost_bytes += bytes;
        }
    }
}
