//! Which replicas a link without a session dials, and when.

use std::time::{Duration, Instant};

/// Without a session, the last known leader is dialled this often. Attempts overlap, because the
/// retransmission timer of a single attempt backs off to seconds.
pub(super) const DIAL_INTERVAL: Duration = Duration::from_millis(100);
/// All other replicas are dialled at every fourth interval.
const INTERVALS_PER_SWEEP: u64 = 4;
/// Every replica gets a long attempt in each such period without a session. They
/// take turns, because the queue of a narrow link would drop all but the first of a burst.
const LONG_DIAL_INTERVAL: Duration = Duration::from_secs(10);
/// A timer that is later than this shows that the runtime is short of CPU.
const MAX_TIMER_LATENESS: Duration = Duration::from_millis(20);
/// Dialling then pauses for this multiple of the lateness, and at most for [`MAX_DIAL_PAUSE`].
const DIAL_PAUSE_FACTOR: u32 = 20;
const MAX_DIAL_PAUSE: Duration = Duration::from_secs(2);
/// During a backoff, short attempts go only to the last known leader, this often. A number of
/// intervals would multiply the pauses of a runtime that is short of CPU.
const BACKOFF_DIAL_INTERVAL: Duration = Duration::from_millis(1600);

/// The attempts of one interval.
pub(super) struct DialRound {
    /// Whether every replica gets a short attempt.
    pub is_sweep: bool,
    /// Whether the last known leader gets one.
    pub is_leader_due: bool,
    /// The replica that gets a long attempt instead.
    pub long_index: Option<usize>,
}

pub(super) struct DialSchedule {
    round_count: u64,
    next_backoff_dial: Instant,
    next_long_dial: Instant,
    long_dial_count: usize,
}

impl DialSchedule {
    pub fn new(now: Instant) -> Self {
        Self { round_count: 0, next_backoff_dial: now, next_long_dial: now, long_dial_count: 0 }
    }

    /// Call it at the end of a session.
    pub fn restart(&mut self) {
        self.round_count = 0;
    }

    pub fn has_started(&self) -> bool {
        self.round_count > 0
    }

    pub fn start_round(
        &mut self,
        now: Instant,
        replica_count: usize,
        requires_backoff: bool,
    ) -> DialRound {
        if !self.has_started() {
            self.next_long_dial = now + LONG_DIAL_INTERVAL / 2;
        }
        let is_sweep = !requires_backoff && self.round_count.is_multiple_of(INTERVALS_PER_SWEEP);
        let is_leader_due = !requires_backoff || now >= self.next_backoff_dial;
        if is_leader_due {
            self.next_backoff_dial = now + BACKOFF_DIAL_INTERVAL;
        }
        self.round_count += 1;
        let long_index = (now >= self.next_long_dial && replica_count > 0).then(|| {
            self.next_long_dial = now + LONG_DIAL_INTERVAL / replica_count as u32;
            self.long_dial_count += 1;
            (self.long_dial_count - 1) % replica_count
        });
        DialRound { is_sweep, is_leader_due, long_index }
    }
}

/// Returns the time until the next dial, given the `lateness` of the timer for this one.
///
/// Without a pause, attempts pile up on an overloaded runtime until each takes longer than its
/// timeout, and the overload sustains itself. See `journal/narrow-links.md`.
pub(super) fn compute_dial_delay(lateness: Duration) -> Duration {
    if lateness <= MAX_TIMER_LATENESS {
        return DIAL_INTERVAL - lateness;
    }
    (lateness * DIAL_PAUSE_FACTOR).min(MAX_DIAL_PAUSE)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_late_timer_delays_the_next_dial() {
        for (lateness_ms, expected_ms) in [(0, 100), (20, 80), (50, 1000), (60_000, 2000)] {
            let delay = compute_dial_delay(Duration::from_millis(lateness_ms));
            assert_eq!(delay, Duration::from_millis(expected_ms));
        }
    }

    #[test]
    fn pauses_of_an_overloaded_runtime_do_not_multiply_the_backoff() {
        for (lateness_ms, expected_ms) in [(0, 1600), (50, 2100), (500, 2500)] {
            let lateness = Duration::from_millis(lateness_ms);
            let (start, period) = (Instant::now(), compute_dial_delay(lateness) + lateness);
            let mut schedule = DialSchedule::new(start);
            let times = (0..100).map(|index| start + period * index);
            let times = Vec::from_iter(
                times.filter(|&now| schedule.start_round(now, 7, true).is_leader_due),
            );
            let expected = Duration::from_millis(expected_ms);
            assert_eq!([times[1] - times[0], times[2] - times[1]], [expected; 2]);
        }
    }
}
