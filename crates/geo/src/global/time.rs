//! The time of a checkpoint, which no single region can move.

use zledger_types::{CLOCK_TOLERANCE_MS, Cut, LedgerTime};

/// Returns the `time_ms` to propose with `cut`, or `None` unless it has a majority's heads.
///
/// The proposer's `unix_ms` counts only within the tolerance above the time that a majority of the
/// heads has reached. The epoch is the sum of the heads' epochs, so a reset in any region also
/// brings back a checkpoint time that is in the future.
pub(super) fn compute_checkpoint_time(cut: &Cut, unix_ms: u64) -> Option<u64> {
    let mut times: Vec<_> = cut.iter().map(|it| LedgerTime::unpack(it.head.time_ms)).collect();
    times.sort_unstable_by_key(|time| std::cmp::Reverse(time.unix_ms));
    let reached_ms = times.get(cut.0.len() / 2)?.unix_ms;
    let epoch = times.iter().map(|time| time.epoch).fold(0, u16::saturating_add);
    let unix_ms = unix_ms.clamp(reached_ms, reached_ms + CLOCK_TOLERANCE_MS);
    Some(LedgerTime { epoch, unix_ms }.pack())
}
