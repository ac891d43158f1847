//! The share of the background budget that deferred work gets after the drain of a large backlog.
//!
//! A drain ends on all replicas at the same moment, and its first seconds belong to the mirrors and
//! to the banks that read their feeds. So each replica waits, for a time that follows its rank, and
//! then starts with a small share, which grows linearly. See `journal/batch-drain.md`.

const FIRST_DELAY_US: u64 = 3_000_000;
const DELAY_PER_RANK_US: u64 = 1_500_000;
const INITIAL_PERCENT: u64 = 12;

/// How soon a kind of work gets the whole budget.
#[derive(Clone, Copy, Debug)]
pub(super) enum Priority {
    /// A snapshot and its prerequisites, without which a restart executes the drain again, and a
    /// mirror's large merges, without which remote reads are slow.
    High,
    /// The activity index, the id index's merges and discards.
    Low,
}

impl Priority {
    fn get_ramp_duration_us(self) -> u64 {
        match self {
            Self::High => 16_000_000,
            Self::Low => 180_000_000,
        }
    }
}

#[derive(Default)]
pub(super) struct Ramp {
    /// Whether the current drain has had a large backlog.
    has_large_backlog: bool,
    /// The end of the wait after the last such drain.
    start_us: Option<u64>,
    paused_until_us: u64,
}

impl Ramp {
    pub fn record_large_backlog(&mut self) {
        self.has_large_backlog = true;
    }

    /// Declares that no drain is in progress. Replicas start in the order of their `rank`, from 0.
    pub fn record_no_drain(&mut self, now_us: u64, rank: u64) {
        if std::mem::take(&mut self.has_large_backlog) {
            self.paused_until_us = now_us + FIRST_DELAY_US + rank * DELAY_PER_RANK_US;
            self.start_us = Some(self.paused_until_us);
        }
    }

    /// Returns the time of the next step of deferred work, if that is after `now_us`.
    pub fn get_pause_end_us(&self, now_us: u64) -> Option<u64> {
        Some(self.paused_until_us).filter(|&end_us| end_us > now_us)
    }

    /// Records a step at `now_us` that takes `duration_us` of the whole budget. A step during a
    /// pause was urgent, and costs nothing here.
    pub fn charge_step(&mut self, now_us: u64, duration_us: u64, priority: Priority) {
        let percent = self.get_percent(now_us, priority);
        if now_us >= self.paused_until_us && (1..100).contains(&percent) {
            self.paused_until_us = now_us + duration_us * 100 / percent;
        }
    }

    /// Returns the share of the budget at `now_us`.
    pub fn get_percent(&self, now_us: u64, priority: Priority) -> u64 {
        let Some(start_us) = self.start_us else { return 100 };
        let ramp_us = priority.get_ramp_duration_us();
        now_us.checked_sub(start_us).map_or(0, |elapsed_us| {
            INITIAL_PERCENT + (100 - INITIAL_PERCENT) * elapsed_us.min(ramp_us) / ramp_us
        })
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    const STEP_US: u64 = 10_000;

    fn create_ramp(rank: u64) -> Ramp {
        let mut ramp = Ramp::default();
        ramp.record_large_backlog();
        ramp.record_no_drain(0, rank);
        ramp
    }

    /// Returns the share of the budget that endless work gets in `seconds`.
    fn measure_percent(ramp: &mut Ramp, seconds: Range<u64>, priority: Priority) -> u64 {
        let (mut now_us, mut step_count) = (seconds.start * 1_000_000, 0);
        loop {
            now_us = ramp.get_pause_end_us(now_us).unwrap_or(now_us);
            if now_us >= seconds.end * 1_000_000 {
                return step_count * STEP_US / 10_000 / (seconds.end - seconds.start);
            }
            ramp.record_no_drain(now_us, 0);
            ramp.charge_step(now_us, STEP_US, priority);
            (now_us, step_count) = (now_us + STEP_US, step_count + 1);
        }
    }

    #[test]
    fn share_grows_from_nothing_to_the_whole_budget() {
        for (priority, expected) in
            [(Priority::High, [0, 25, 93, 100, 100]), (Priority::Low, [0, 12, 26, 69, 100])]
        {
            let mut ramp = create_ramp(0);
            let actual = [0..3, 3..8, 8..60, 60..183, 184..200]
                .map(|seconds| measure_percent(&mut ramp, seconds, priority));
            assert_eq!(actual, expected, "{priority:?}");
        }
    }

    #[test]
    fn higher_rank_starts_later_and_urgent_steps_do_not_move_its_start() {
        let mut ramp = create_ramp(6);
        ramp.charge_step(11_999_000, STEP_US, Priority::High);
        assert_eq!(ramp.get_pause_end_us(0), Some(12_000_000));
    }

    #[test]
    fn only_a_large_backlog_starts_the_ramp_again() {
        let mut ramp = create_ramp(0);
        ramp.record_no_drain(200_000_000, 0);
        assert_eq!(measure_percent(&mut ramp, 200..203, Priority::Low), 100);
        ramp.record_large_backlog();
        ramp.record_no_drain(300_000_000, 0);
        assert_eq!(measure_percent(&mut ramp, 300..303, Priority::Low), 0);
    }
}
