//! The leader's estimate, which a follower uses while no majority answers its own rounds.

use serde::{Deserialize, Serialize};
use zledger_types::service::{ClockStatus, TimeSource};
use zledger_types::{CLOCK_TOLERANCE_MS, Now, TimeBounds};

use super::rounds::MAX_VOTER_AGE_MS;
use super::{RETRY_INTERVAL_US, RegionClock};

/// See [`ClockMessage::TimeReply`](super::ClockMessage::TimeReply). The other fields are those of
/// the sender's [`ClockStatus`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct TimeReply {
    requested_at_ms: u64,
    unix_ms: u64,
    source: TimeSource,
    bounds: Option<TimeBounds>,
    wall_clock_ms: u64,
    region_skew_ms: Option<i64>,
    sampled_region_count: u8,
}

/// A reply, and the monotonic time of its arrival.
pub(super) struct LeaderTime {
    reply: TimeReply,
    received_at_ms: u64,
}

impl RegionClock {
    /// Returns whether the last rounds have had no majority for longer than a usual round trip.
    pub fn needs_leader_time(&self, now: Now) -> bool {
        let unanswered_ms = self.rounds.find_unanswered_time_ms();
        unanswered_ms.is_some_and(|it| it + RETRY_INTERVAL_US / 1000 <= now.monotonic_ms())
    }

    pub fn create_time_reply(&self, requested_at_ms: u64, now: Now) -> TimeReply {
        let status = self.estimate_time(now);
        TimeReply {
            requested_at_ms,
            unix_ms: status.unix_ms,
            source: status.source,
            bounds: status.bounds,
            wall_clock_ms: status.wall_clock_ms,
            region_skew_ms: status.region_skew_ms,
            sampled_region_count: status.sampled_region_count,
        }
    }

    /// Ignores a reply whose delay can exceed the tolerance.
    pub(super) fn handle_time_reply(&mut self, reply: TimeReply, now: Now) {
        let (requested_at_ms, received_at_ms) = (reply.requested_at_ms, now.monotonic_ms());
        if self.rounds.is_current(requested_at_ms, now)
            && received_at_ms - requested_at_ms <= CLOCK_TOLERANCE_MS
            && Some(requested_at_ms) > self.get_answered_time_ms()
        {
            self.leader_time = Some(LeaderTime { reply, received_at_ms });
        }
    }

    /// Returns the monotonic time of the newest request that a majority has answered, directly or
    /// through the leader. The estimate accounts for every pause of this machine before that time.
    pub fn get_answered_time_ms(&self) -> Option<u64> {
        let relayed_ms = self.leader_time.as_ref().map(|it| it.reply.requested_at_ms);
        self.rounds.get_answered_time_ms().max(relayed_ms)
    }

    /// Returns the leader's estimate, if it is newer than every round that has a majority.
    pub(super) fn read_leader_time(&self, now: Now) -> Option<ClockStatus> {
        let &LeaderTime { reply, received_at_ms } = self.leader_time.as_ref()?;
        let age_ms = now.monotonic_ms().saturating_sub(reply.requested_at_ms);
        let elapsed_ms = now.monotonic_ms().saturating_sub(received_at_ms);
        let bounds = reply.bounds.map(|it| TimeBounds {
            earliest_ms: if it.earliest_ms == 0 { 0 } else { it.earliest_ms + elapsed_ms },
            latest_ms: it.latest_ms.saturating_add(age_ms).min(TimeBounds::UNKNOWN.latest_ms),
        });
        let is_current = Some(reply.requested_at_ms) > self.rounds.get_answered_time_ms()
            && age_ms <= MAX_VOTER_AGE_MS
            && !self.has_wall_clock_gained(now);
        is_current.then(|| ClockStatus {
            unix_ms: reply.unix_ms + elapsed_ms,
            source: reply.source,
            bounds,
            wall_clock_ms: reply.wall_clock_ms + elapsed_ms,
            region_skew_ms: reply.region_skew_ms,
            sampled_region_count: reply.sampled_region_count,
            ..ClockStatus::default()
        })
    }
}
