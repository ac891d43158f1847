//! When the executor captures a snapshot.
//!
//! A restart repeats the work since the last snapshot, so that work is bounded. The bound follows
//! the load: a snapshot is nearly free on an idle replica, and costs the most during a burst such
//! as the drain of a backlog, when the disk is busy and execution changes every captured page.
//! See `journal/restart.md`.

/// A replica is idle after this long without a request or a delivery.
const IDLE_DELAY_US: u64 = 900_000;
/// A burst is this much weight within `BURST_WINDOW_US`. It lasts until a whole window has less.
const BURST_WEIGHT: u64 = 100_000;
const BURST_WINDOW_US: u64 = 500_000;
/// After a burst, each replica waits this much longer than the one before it, so that they do not
/// all read their tables and write at once.
const BURST_STAGGER_US: u64 = 1_000_000;
/// An idle replica takes a snapshot after this fraction of the interval.
const IDLE_INTERVAL_DIVISOR: u64 = 8;
/// During a burst, a snapshot waits for this multiple of the interval and half the account count.
const BURST_DELAY_FACTOR: u64 = 2;
/// In that limit, this many packed holds or planned outcomes count as one transfer, which takes as
/// long to execute again. A snapshot in a drain forces all the work that the drain defers.
const PREPARED_DELIVERIES_PER_TRANSFER: u64 = 3;
/// A large delta does not lengthen the interval while it takes at most this fraction of the budget.
const BUDGET_DIVISOR: u64 = 3;
const DELTA_ROW_BYTES: u64 = 12;
/// No replica reaches this interval, and the limits that derive from it cannot overflow.
const MAX_INTERVAL: u64 = 1 << 52;

/// Returns whether to write a new base instead of a delta of `row_count` accounts. An idle replica
/// does so sooner, so that its deltas under load are small.
pub(crate) fn is_delta_too_large(row_count: u64, account_count: u64, is_idle: bool) -> bool {
    row_count > account_count / if is_idle { 16 } else { 3 }
}

/// What the schedule depends on besides the executed weight.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Conditions {
    /// See [`Settings::snapshot_interval`](crate::Settings::snapshot_interval).
    pub interval: u64,
    pub account_count: u64,
    /// The number of rows in the stored delta, which the next one repeats.
    pub delta_row_count: u64,
    /// The background budget under load.
    pub bytes_per_second: u64,
    /// The replica's position among the members, and their number.
    pub rank: (u64, u64),
    pub is_draining: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Urgency {
    NotDue,
    /// Due once the burst ends.
    Postponed,
    Due,
}

/// Weights are in units of one transfer.
#[derive(Debug, Default)]
pub(crate) struct SnapshotSchedule {
    weight_since_snapshot: u64,
    /// The part of that which is packed holds and planned outcomes.
    prepared_weight: u64,
    /// The times of the signing point of the last snapshot, and of the last one.
    snapshot_at_us: u64,
    signing_point_at_us: u64,
    window_weight: u64,
    window_start_us: u64,
    /// The time since the last window with a burst, if there was one.
    burst_age_us: Option<u64>,
    /// The time of the first signing point after the last request or delivery.
    quiet_since_us: Option<u64>,
    is_idle: bool,
}

impl SnapshotSchedule {
    /// Whether there has been no request or delivery for about a second.
    pub fn is_idle(&self) -> bool {
        self.is_idle
    }

    /// `has_writes` is whether the block has a request or a delivery.
    pub fn record_block(&mut self, weight: u64, has_writes: bool) {
        self.weight_since_snapshot += weight;
        self.window_weight += weight;
        if has_writes {
            (self.quiet_since_us, self.is_idle) = (None, false);
        }
    }

    /// Records that `weight` of the last block was packed holds and planned outcomes.
    pub fn record_prepared_deliveries(&mut self, weight: u64) {
        self.prepared_weight += weight;
    }

    pub fn record_signing_point(&mut self, now_us: u64) {
        self.signing_point_at_us = now_us;
        self.is_idle = now_us - *self.quiet_since_us.get_or_insert(now_us) >= IDLE_DELAY_US;
        if now_us - self.window_start_us >= BURST_WINDOW_US {
            let age_us = self.burst_age_us.map(|age_us| age_us + now_us - self.window_start_us);
            self.burst_age_us = if self.window_weight >= BURST_WEIGHT { Some(0) } else { age_us };
            (self.window_weight, self.window_start_us) = (0, now_us);
        }
    }

    pub fn record_snapshot(&mut self) {
        (self.weight_since_snapshot, self.prepared_weight) = (0, 0);
        self.snapshot_at_us = self.signing_point_at_us;
    }

    pub fn get_urgency(&self, conditions: Conditions) -> Urgency {
        let Conditions { interval, account_count, delta_row_count, rank, is_draining, .. } =
            conditions;
        let interval = interval.min(MAX_INTERVAL);
        // Each replica's limit is up to a quarter lower, so that they do not all write at once.
        let stagger_limit = |limit: u64| limit - limit / 4 * rank.0 / rank.1;
        let has_reached = |limit| self.weight_since_snapshot >= stagger_limit(limit);
        let restart_weight = self.weight_since_snapshot - self.prepared_weight
            + self.prepared_weight / PREPARED_DELIVERIES_PER_TRANSFER;
        let burst_limit = stagger_limit(BURST_DELAY_FACTOR * (interval + account_count / 2));
        let was_burst = self.burst_age_us.is_some_and(|age_us| age_us <= rank.0 * BURST_STAGGER_US);
        let is_burst = is_draining || was_burst || self.window_weight >= BURST_WEIGHT;
        let needs_base = is_delta_too_large(delta_row_count, account_count, self.is_idle);
        let budget_bytes = (self.signing_point_at_us - self.snapshot_at_us) / 1000
            * (conditions.bytes_per_second / 1000);
        let is_delta_affordable =
            delta_row_count * DELTA_ROW_BYTES <= budget_bytes / BUDGET_DIVISOR;
        if self.is_idle && (needs_base || has_reached(interval / IDLE_INTERVAL_DIVISOR)) {
            Urgency::Due
        } else if !has_reached(interval + if is_delta_affordable { 0 } else { delta_row_count / 2 })
        {
            Urgency::NotDue
        } else if is_burst && restart_weight < burst_limit {
            Urgency::Postponed
        } else {
            Urgency::Due
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CONDITIONS: Conditions = Conditions {
        interval: 2_000_000,
        account_count: 18_000_000,
        delta_row_count: 0,
        bytes_per_second: 0,
        rank: (0, 7),
        is_draining: false,
    };

    /// Adds a signing point every 250 ms, and returns the urgency after the last one.
    fn run_blocks(weights: impl IntoIterator<Item = u64>, conditions: Conditions) -> Urgency {
        let mut schedule = SnapshotSchedule::default();
        for (index, weight) in (0..).zip(weights) {
            schedule.record_block(weight, weight > 0);
            schedule.record_signing_point(index * 250_000);
        }
        schedule.get_urgency(conditions)
    }

    #[test]
    fn steady_load_is_due_after_the_interval_and_half_the_delta() {
        assert_eq!(run_blocks([10_000; 199], CONDITIONS), Urgency::NotDue);
        assert_eq!(run_blocks([10_000; 200], CONDITIONS), Urgency::Due);
        let with_delta = Conditions { delta_row_count: 20_000, ..CONDITIONS };
        assert_eq!(run_blocks([10_000; 200], with_delta), Urgency::NotDue);
        let last_rank = Conditions { rank: (6, 7), ..CONDITIONS };
        assert_eq!(run_blocks([10_000; 160], last_rank), Urgency::Due);
    }

    #[test]
    fn large_delta_is_due_once_it_takes_a_third_of_the_budget() {
        // 240 MB are a third of 60 s at this rate, and the interval ends after 50 s.
        let conditions = Conditions {
            delta_row_count: 20_000_000,
            bytes_per_second: 12_000_000,
            account_count: 100_000_000,
            ..CONDITIONS
        };
        assert_eq!(run_blocks([10_000; 240], conditions), Urgency::NotDue);
        assert_eq!(run_blocks([10_000; 241], conditions), Urgency::Due);
        assert_eq!(run_blocks([5000; 399], conditions), Urgency::NotDue);
    }

    #[test]
    fn burst_postpones_until_it_ends_or_the_snapshot_is_far_overdue() {
        assert_eq!(run_blocks([500_000; 43], CONDITIONS), Urgency::Postponed);
        assert_eq!(run_blocks([500_000; 44], CONDITIONS), Urgency::Due);
        let ended_burst = [500_000; 10].into_iter().chain([1000; 4]);
        assert_eq!(run_blocks(ended_burst.clone(), CONDITIONS), Urgency::Due);
        let draining = Conditions { is_draining: true, ..CONDITIONS };
        assert_eq!(run_blocks(ended_burst, draining), Urgency::Postponed);
    }

    #[test]
    fn prepared_deliveries_count_a_third_until_the_drain_ends() {
        let draining = Conditions { is_draining: true, ..CONDITIONS };
        let mut schedule = SnapshotSchedule::default();
        for _ in 0..2 {
            for (weight, expected) in [(65_999_997, Urgency::Postponed), (3, Urgency::Due)] {
                schedule.record_block(weight, true);
                schedule.record_prepared_deliveries(weight);
                assert_eq!(schedule.get_urgency(draining), expected);
            }
            schedule.record_snapshot();
        }
        schedule.record_block(CONDITIONS.interval, true);
        schedule.record_prepared_deliveries(CONDITIONS.interval);
        (1..=2).for_each(|index| schedule.record_signing_point(index * BURST_WINDOW_US));
        assert_eq!(schedule.get_urgency(CONDITIONS), Urgency::Due);
    }

    #[test]
    fn largest_intervals_are_never_due() {
        for interval in [i64::MAX as u64, u64::MAX] {
            let conditions =
                Conditions { interval, delta_row_count: 1000, rank: (8, 9), ..CONDITIONS };
            assert_eq!(run_blocks([500_000; 100], conditions), Urgency::NotDue);
        }
    }

    #[test]
    fn idle_replica_is_due_early() {
        assert_eq!(run_blocks([250_000, 0, 0, 0], CONDITIONS), Urgency::NotDue);
        assert_eq!(run_blocks([250_000, 0, 0, 0, 0], CONDITIONS), Urgency::Due);
        assert_eq!(run_blocks([250_000, 0, 0, 0, 0, 1], CONDITIONS), Urgency::NotDue);
        assert_eq!(run_blocks([249_999, 0, 0, 0, 0], CONDITIONS), Urgency::NotDue);
        let with_large_delta = Conditions { delta_row_count: 2_000_000, ..CONDITIONS };
        assert_eq!(run_blocks([0; 5], with_large_delta), Urgency::Due);
    }
}
