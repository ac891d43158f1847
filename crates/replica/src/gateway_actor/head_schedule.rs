//! Which certified heads go to the other regions.
//!
//! Each published head is stored by every replica of every region, in a block and again in a
//! checkpoint, so an idle ledger would grow by 6 KB a second. While nothing happens in any region,
//! heads are therefore published less and less often. Signing points and their certificates keep
//! their rate, because a restarted replica and the operator's alerts wait for those. A
//! reconciliation waits for current heads of all regions, and so requests them.

use zledger_types::{ChannelSummary, Cut, RegionId};

/// The interval is about this fraction of the time since the last activity.
const IDLE_TIME_DIVISOR: u64 = 16;
/// Signing points come once a second, so a shorter interval could only delay a head by chance.
const MIN_INTERVAL_MS: u64 = 2048;
/// Well below the age of a checkpoint that raises an alert.
const MAX_INTERVAL_MS: u64 = 16_384;
/// A larger step between the times of two consecutive heads counts as activity.
const MAX_TIME_STEP_MS: u64 = 4096;

/// What changes only if something happens in some region.
#[derive(PartialEq)]
struct Activity {
    activity_count: u64,
    /// The `accounts_height` of each region's known head.
    accounts_heights: Vec<u64>,
    channels: Vec<ChannelSummary>,
}

#[derive(Default)]
pub(super) struct HeadSchedule {
    /// The latest activity, and the time at which it was first seen.
    latest: Option<(Activity, u64)>,
    previous_time_ms: u64,
}

impl HeadSchedule {
    /// Returns whether to publish `cut`, which has a new head of `region`. `activity_count` is
    /// that of the [`Context`](crate::context::Context).
    pub fn should_publish(&mut self, cut: &Cut, region: RegionId, activity_count: u64) -> bool {
        let head = cut.get_head(region).expect("the certifier adds this region's head");
        let accounts_heights = cut.iter().map(|certified| certified.head.accounts_height).collect();
        let activity =
            Activity { activity_count, accounts_heights, channels: head.channels.clone() };
        self.record_head(activity, head.time_ms)
    }

    /// Multiples of the interval are the same moments in all regions, so that one checkpoint covers
    /// the heads of several. A time that stands still or jumps publishes.
    fn record_head(&mut self, activity: Activity, time_ms: u64) -> bool {
        // A jump is no duration: a paused time has resumed, clocks have stepped, or an epoch began.
        let has_jumped = time_ms.abs_diff(self.previous_time_ms) > MAX_TIME_STEP_MS;
        self.latest.take_if(|(latest, _)| *latest != activity || has_jumped);
        let active_at_ms = self.latest.get_or_insert((activity, time_ms)).1;
        let idle_ms = time_ms.saturating_sub(active_at_ms);
        let interval_ms = MAX_INTERVAL_MS.min(1 << (idle_ms / IDLE_TIME_DIVISOR).max(1).ilog2());
        let previous_ms = std::mem::replace(&mut self.previous_time_ms, time_ms);
        interval_ms < MIN_INTERVAL_MS
            || time_ms == previous_ms
            || time_ms / interval_ms != previous_ms / interval_ms
    }
}

#[cfg(test)]
mod tests {
    use zledger_types::LedgerTime;

    use super::*;

    /// Returns the seconds of `seconds` whose heads are published.
    fn list_published(
        schedule: &mut HeadSchedule,
        activity_count: u64,
        seconds: impl Iterator<Item = u64>,
    ) -> Vec<u64> {
        let record_head = |second: &u64| {
            let activity = Activity { activity_count, accounts_heights: vec![], channels: vec![] };
            schedule.record_head(activity, 1_800_000_000_000 + second * 1000)
        };
        seconds.filter(record_head).collect()
    }

    #[test]
    fn idle_region_publishes_every_16_seconds_and_any_activity_at_once() {
        let mut schedule = HeadSchedule::default();
        assert_eq!(list_published(&mut schedule, 1, 0..32).len(), 32);
        let published = list_published(&mut schedule, 1, 32..3600);
        assert!(published.len() < 270, "{} heads", published.len());
        assert!(published.array_windows().all(|[first, second]| second - first <= 17));
        assert_eq!(list_published(&mut schedule, 2, 3600..3632).len(), 32);
    }

    #[test]
    fn new_epoch_counts_as_activity() {
        let mut schedule = HeadSchedule::default();
        list_published(&mut schedule, 1, 0..10);
        let first_second = LedgerTime { epoch: 1, unix_ms: 0 }.pack() / 1000;
        assert_eq!(list_published(&mut schedule, 1, first_second..first_second + 32).len(), 32);
    }

    #[test]
    fn jump_of_the_time_is_not_idle_time() {
        let mut schedule = HeadSchedule::default();
        list_published(&mut schedule, 1, [0; 5].into_iter());
        assert_eq!(list_published(&mut schedule, 1, 3600..3632).len(), 32);
    }

    #[test]
    fn heads_are_published_while_the_time_stands_still() {
        let mut schedule = HeadSchedule::default();
        list_published(&mut schedule, 1, 0..1000);
        assert_eq!(list_published(&mut schedule, 1, [999; 5].into_iter()).len(), 5);
    }
}
