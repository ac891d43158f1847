//! Decides when a leader's disk is slow enough to hand over the leadership.
//!
//! A quorum of followers commits without the leader's disk. The leader therefore compares, for one
//! entry at a time, how long its own write took with how long the commit took. If all disks are
//! slow, the commit is as slow, and nobody hands over. The followers may have slowed down just after
//! that commit, so the successor and the latest commit must also be faster
//! [now](SlowDiskDetector::is_slower_than), in a [recent](SlowDiskDetector::get_evidence_start_us)
//! write.

use zledger_consensus::Status;

/// A write is slow if it takes this many times as long as its commit, plus `MIN_EXCESS_US`.
const LATENCY_FACTOR: u64 = 4;
const MIN_EXCESS_US: u64 = 50_000;
/// A leadership transfer follows a series of slow writes of this length, whether that is many writes or a stalled
/// one. A leadership therefore lasts at least this long.
const SLOW_PERIOD_US: u64 = 2_000_000;
/// This many fast writes in a row end the series. A slow disk is sometimes fast by chance.
const RECOVERY_WRITE_COUNT: u32 = 2;

pub(super) fn is_much_slower(latency_us: u64, other_latency_us: u64) -> bool {
    latency_us > LATENCY_FACTOR * other_latency_us + MIN_EXCESS_US
}

/// One entry whose write is being timed.
struct Sample {
    index: u64,
    appended_at_us: u64,
    commit_latency_us: Option<u64>,
}

#[derive(Default)]
pub(super) struct SlowDiskDetector {
    sample: Option<Sample>,
    /// The start of the first write in the current series of slow ones.
    slow_since_us: Option<u64>,
    fast_write_count: u32,
    /// How long the last timed write took, or has taken so far.
    latency_us: u64,
}

impl SlowDiskDetector {
    pub fn is_slower_than(&self, follower_latency_us: u64) -> bool {
        is_much_slower(self.latency_us, follower_latency_us)
    }

    /// Returns the time from which a fast commit shows that the followers have not slowed down too.
    /// After it, a pending commit is too young to count as slow at the end of [`SLOW_PERIOD_US`].
    pub fn get_evidence_start_us(&self) -> u64 {
        let start_us = self.slow_since_us.or(self.sample.as_ref().map(|it| it.appended_at_us));
        start_us.map_or(0, |it| it + SLOW_PERIOD_US - SLOW_PERIOD_US / LATENCY_FACTOR)
    }

    /// Takes the current status, and returns whether the leader should hand over.
    pub fn observe(&mut self, status: &Status, now_us: u64) -> bool {
        if !status.is_leader {
            *self = Self::default();
            return false;
        }
        let Some(sample) = &mut self.sample else {
            let index = status.last_index;
            self.sample = (index > status.durable_index.max(status.commit_index))
                .then_some(Sample { index, appended_at_us: now_us, commit_latency_us: None });
            return false;
        };
        let elapsed_us = now_us - sample.appended_at_us;
        if status.commit_index >= sample.index {
            sample.commit_latency_us.get_or_insert(elapsed_us);
        }
        self.latency_us = elapsed_us;
        let is_slow = sample.commit_latency_us.is_some_and(|it| is_much_slower(elapsed_us, it));
        let slow_since_us = self.slow_since_us.unwrap_or(sample.appended_at_us);
        if status.durable_index >= sample.index {
            self.sample = None;
            if is_slow {
                (self.slow_since_us, self.fast_write_count) = (Some(slow_since_us), 0);
            } else if self.slow_since_us.is_some() {
                self.fast_write_count += 1;
                self.slow_since_us.take_if(|_| self.fast_write_count == RECOVERY_WRITE_COUNT);
            }
        }
        is_slow && now_us - slow_since_us >= SLOW_PERIOD_US
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Appends an entry every 10 ms for a minute, and returns the time of the first leadership transfer. The
    /// functions map the time of an append to the time at which it is durable and committed.
    fn find_transfer_ms(
        durable_at: impl Fn(u64) -> u64,
        committed_at: impl Fn(u64) -> u64,
    ) -> Option<u64> {
        let mut detector = SlowDiskDetector::default();
        let mut status = Status { is_leader: true, ..Status::default() };
        (0..60_000).find(|&now_ms| {
            status.last_index = now_ms / 10 + 1;
            while durable_at(status.durable_index * 10) <= now_ms {
                status.durable_index += 1;
            }
            while committed_at(status.commit_index * 10) <= now_ms {
                status.commit_index += 1;
            }
            detector.observe(&status, now_ms * 1000)
        })
    }

    fn stall_between(start_ms: u64, end_ms: u64) -> impl Fn(u64) -> u64 {
        move |time_ms| if (start_ms..end_ms).contains(&time_ms) { end_ms } else { time_ms + 2 }
    }

    #[test]
    fn slow_or_stalled_leader_hands_over() {
        let slow_ms = find_transfer_ms(|time| time + 200, |time| time + 2).unwrap();
        assert!((2000..2300).contains(&slow_ms), "{slow_ms}");
        assert_eq!(find_transfer_ms(stall_between(5000, u64::MAX), |time| time + 2), Some(7000));
    }

    #[test]
    fn leader_stays_if_all_disks_are_slow_or_its_stall_is_short() {
        assert_eq!(find_transfer_ms(|time| time + 900, |time| time + 300), None);
        assert_eq!(
            find_transfer_ms(stall_between(5000, 15_100), stall_between(5000, 15_000)),
            None
        );
        assert_eq!(find_transfer_ms(stall_between(5000, 6500), |time| time + 2), None);
    }
}
