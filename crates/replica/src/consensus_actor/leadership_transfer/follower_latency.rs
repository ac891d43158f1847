//! Measures, on the leader, how long a follower or a quorum takes to make an entry durable.
//!
//! It needs no report, so it also covers a follower of an earlier release, and a write in progress.

use super::REPORT_INTERVAL_US;

#[derive(Default)]
pub(super) struct FollowerLatency {
    /// The entry that was timed last.
    index: u64,
    /// Present until the follower has acknowledged that entry.
    started_at_us: Option<u64>,
    /// When the timing of the last acknowledged entry began.
    acknowledged_start_us: u64,
    /// For how long the timed entry was seen unacknowledged.
    wait_us: u64,
    previous_wait_us: u64,
    /// The longest recent wait, and the time until which it counts. A shared stall can end on the
    /// follower first.
    peak: (u64, u64),
}

impl FollowerLatency {
    /// Takes the end of the leader's log, and the index that the follower has acknowledged.
    pub fn observe(&mut self, last_index: u64, acknowledged_index: u64, now_us: u64) {
        if acknowledged_index >= self.index {
            if let Some(started_at_us) = self.started_at_us.take() {
                self.acknowledged_start_us = started_at_us;
                self.previous_wait_us = std::mem::take(&mut self.wait_us);
                if self.previous_wait_us >= self.peak.0 || now_us >= self.peak.1 {
                    self.peak = (self.previous_wait_us, now_us + REPORT_INTERVAL_US);
                }
            }
            if last_index > self.index {
                (self.index, self.started_at_us) = (last_index, Some(now_us));
            }
        } else if let Some(started_at_us) = self.started_at_us {
            self.wait_us = now_us - started_at_us;
        }
    }

    /// Returns whether an entry that was timed from `time_us` or later has been acknowledged.
    pub fn has_sample_since(&self, time_us: u64) -> bool {
        self.acknowledged_start_us >= time_us
    }

    pub fn get_latency_us(&self) -> u64 {
        self.wait_us.max(self.previous_wait_us).max(self.peak.0)
    }
}
