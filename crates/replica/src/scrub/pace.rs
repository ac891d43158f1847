//! How fast the scrub reads: at its configured rate, or faster if a pass would take too long.

use zledger_flow_control::TokenBucket;

use super::coverage::RANGE_COUNT;
use super::{BLOCK_COST_BYTES, EVENT_COST_BYTES, ITEM_COST_BYTES};
use crate::context::Context;

/// The budget of a longer time without a step is lost, so that no burst follows.
const MAX_CREDIT_MS: u64 = 250;
/// A pass reads each block for the chain, the two trees of the activity index and the flow tables.
const SCAN_COUNT: u64 = 4;
/// An id takes this much in the index, and has up to two events.
const ID_BYTES: u64 = 20;
const ID_SCAN_COST_BYTES: u64 = SCAN_COUNT * 2 * EVENT_COST_BYTES;
const EMPTY_BLOCK_SCAN_COST_BYTES: u64 = SCAN_COUNT * 8 * EVENT_COST_BYTES;
/// A checkpoint's size for each region.
const HEAD_BYTES: u64 = 2 << 10;

#[derive(Default)]
pub(crate) struct ScrubPace {
    /// In bytes of the scrub's cost. A step may start while there is no debt.
    credit: TokenBucket,
    bytes_per_second: u64,
    paused_until_us: u64,
}

impl ScrubPace {
    /// Adds the budget since the last call. While the replica `has_other_work` in the background,
    /// that is only what a pass needs to end in time.
    pub fn refill(
        &mut self,
        context: &Context,
        now_us: u64,
        has_other_work: bool,
        is_draining: bool,
    ) {
        let (settings, required_rate) = (&context.settings, get_required_rate(context));
        let bytes_per_second = match settings.scrub_bytes_per_second {
            0 => 0,
            _ if context.participation.is_suspended() => 0,
            _ if has_other_work => required_rate,
            configured_rate => required_rate.max(configured_rate),
        };
        self.add_credit(now_us, bytes_per_second, is_draining);
    }

    fn add_credit(&mut self, now_us: u64, bytes_per_second: u64, is_draining: bool) {
        let is_paused = now_us < self.paused_until_us || is_draining;
        self.bytes_per_second = if is_paused { 0 } else { bytes_per_second };
        let capacity = self.bytes_per_second.saturating_mul(MAX_CREDIT_MS) / 1000;
        self.credit.refill(now_us, self.bytes_per_second, capacity);
    }

    pub fn can_step(&self) -> bool {
        self.bytes_per_second > 0 && !self.credit.has_debt()
    }

    pub fn charge_step(&mut self, byte_count: u64) {
        self.credit.charge(byte_count);
    }

    pub fn pause_until(&mut self, time_us: u64) {
        (self.paused_until_us, self.bytes_per_second) = (time_us, 0);
    }
}

/// Returns the rate at which a pass takes `max_scrub_pass_ms` at most.
fn get_required_rate(context: &Context) -> u64 {
    let (history, files) = (&context.history, &context.history.files);
    let item_count: u64 =
        files.list_channel_batch_and_checkpoint_files().map(|file| file.records.len()).sum();
    let (height, archived_height) = (history.get_height(), history.log.get_first_index() - 1);
    let read_count = height.saturating_sub(archived_height) + archived_height / RANGE_COUNT;
    let pair_count = history.index.count_stored_pairs();
    let read_pair_count =
        u128::from(pair_count) * u128::from(read_count) / u128::from(height.max(1));
    // The snapshots and the activity index are smaller than the log.
    let cost_bytes = 2 * history.log.estimate_stored_bytes()
        + height * BLOCK_COST_BYTES
        + read_count * EMPTY_BLOCK_SCAN_COST_BYTES
        + pair_count * ID_BYTES
        + read_pair_count as u64 * ID_SCAN_COST_BYTES
        + item_count * 2 * ITEM_COST_BYTES
        + files.checkpoints.records.len() * HEAD_BYTES * files.peers.len() as u64;
    (cost_bytes * 1000).div_ceil(context.settings.max_scrub_pass_ms.max(1))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the steps of 1,000 bytes in `seconds`, at 10,000 bytes/s.
    fn count_steps(pace: &mut ScrubPace, seconds: std::ops::Range<u64>, is_draining: bool) -> u64 {
        let mut step_count = 0;
        for now_us in (seconds.start * 1_000_000..seconds.end * 1_000_000).step_by(50_000) {
            pace.add_credit(now_us, 10_000, is_draining);
            while pace.can_step() {
                pace.charge_step(1000);
                step_count += 1;
            }
        }
        step_count
    }

    #[test]
    fn scrub_yields_to_each_drain_and_gains_no_credit_from_it() {
        let mut pace = ScrubPace::default();
        for start in [0, 80] {
            assert_eq!(count_steps(&mut pace, start..start + 60, true), 0);
            assert!(count_steps(&mut pace, start + 60..start + 70, false).abs_diff(100) <= 1);
            assert!(count_steps(&mut pace, start + 70..start + 80, false).abs_diff(100) <= 1);
        }
    }
}
