//! Measures the share of time in which the node does not run, and compares it between replicas.
//!
//! The node polls at least once per tick. A longer gap shows a lack of CPU time from any cause, also
//! from a quota, a signal or a hypervisor, which the kernel's counters do not all include.

use super::{REPORT_INTERVAL_US, TICK_US};

/// A gap between two polls counts as lost from this length on.
const MIN_GAP_US: u64 = TICK_US * 3 / 2;
/// A replica is starved if it lost this much of each of its last two report intervals.
const MIN_STARVED_PERCENT: u8 = 66;
/// It has enough CPU time if it lost at most this much of each. Hosts that are equally overloaded
/// rarely differ by both limits.
const MAX_HEALTHY_PERCENT: u8 = 16;

#[derive(Default)]
pub(super) struct StarvationMeter {
    last_poll_us: Option<u64>,
    interval_start_us: u64,
    lost_us: u64,
    /// The lost shares of the last two intervals.
    lost_percents: [u8; 2],
}

/// A follower's latest [`StarvationMeter::finish_interval`].
#[derive(Clone, Copy)]
pub(super) struct StarvationReport {
    pub lost_percent: u8,
    pub received_at_us: u64,
}

impl StarvationMeter {
    pub fn record_poll(&mut self, now_us: u64) {
        let gap_us = now_us - self.last_poll_us.replace(now_us).unwrap_or(now_us);
        self.lost_us += if gap_us >= MIN_GAP_US { gap_us } else { 0 };
    }

    /// Starts the next interval, and returns the higher lost share of the last two.
    pub fn finish_interval(&mut self, now_us: u64) -> u8 {
        let length_us = now_us - std::mem::replace(&mut self.interval_start_us, now_us);
        let percent = (100 * std::mem::take(&mut self.lost_us) / length_us.max(1)) as u8;
        self.lost_percents = [self.lost_percents[1], percent];
        percent.max(self.lost_percents[0])
    }

    pub fn is_starved(&self) -> bool {
        self.lost_percents.iter().all(|&percent| percent >= MIN_STARVED_PERCENT)
    }
}

impl StarvationReport {
    pub fn is_current(self, now_us: u64) -> bool {
        now_us - self.received_at_us < 2 * REPORT_INTERVAL_US
    }

    /// The report must be from the time of the leader's starvation, which may have begun everywhere.
    pub fn is_healthy_beside(self, leader: &StarvationMeter) -> bool {
        self.lost_percent <= MAX_HEALTHY_PERCENT
            && self.received_at_us + REPORT_INTERVAL_US >= leader.interval_start_us
    }

    pub fn is_starved(self) -> bool {
        self.lost_percent >= MIN_STARVED_PERCENT
    }
}
