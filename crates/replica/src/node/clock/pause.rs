//! What the voters' replies show about a machine that was paused with both its clocks stopped.

use zledger_types::Now;

use super::sample::{Reading, Sample};
use super::{ClockReply, RegionClock, record_sample};

impl RegionClock {
    /// Returns the monotonic time since which the `reference` of `voter` has been behind, if it is.
    /// Its machine was then paused, or the other regions corrected it. `previous` is its last one.
    pub(super) fn track_voter_lag(
        &mut self,
        voter: u8,
        previous: Option<Sample>,
        reference: Option<Reading>,
        now: Now,
    ) -> Option<u64> {
        let known_ms = self.behind_since_ms.remove(&voter);
        let reference = reference.filter(|it| self.has_missed_time(*it, now))?;
        let is_continued =
            previous.is_some_and(|it| it.get_reading(now.monotonic_ms()).is_near(reference));
        let since_ms = known_ms.filter(|_| is_continued).unwrap_or(now.monotonic_ms());
        self.behind_since_ms.insert(voter, since_ms);
        Some(since_ms)
    }

    /// A voter whose wall clock, and whose `time` by its monotonic clock, are both ahead of this
    /// replica's shows that this machine may have been paused with its clocks stopped.
    pub(super) fn detect_pause(&mut self, from: u8, reply: &ClockReply, time: Reading, now: Now) {
        let &ClockReply { requested_at_ms, reading, .. } = reply;
        if self.reference.is_some_and(|it| time.is_ahead_of(it.get_reading(now.monotonic_ms())))
            && reading.is_ahead_of(Reading::from_exact(now.unix_ms))
        {
            self.has_outdated_round |=
                self.rounds.remove_outdated_rounds(from, reading, requested_at_ms, now);
            record_sample(&mut self.later_times, from, (time, 0), requested_at_ms, now);
        }
    }

    /// Returns whether a voter's `reference` is behind both the wall clock and the uptime's prediction
    /// of this restarted replica, while no majority agrees. That voter may have been paused.
    pub(super) fn is_behind_own_clocks(&self, reference: Reading, now: Now) -> bool {
        !self.has_reference()
            && Reading::from_exact(now.unix_ms).is_ahead_of(reference)
            && self.read_prediction(self.replica, now).is_some_and(|it| it.is_ahead_of(reference))
            && self.read_agreed_median(now).is_none()
    }
}
