//! The time of a checkpoint, which no single region can move.

use zledger_types::{CLOCK_TOLERANCE_MS, Cut, LedgerTime};

/// Returns the `time_ms` to propose with `cut`, or `None` unless it has a majority's heads.
///
/// The proposer's `unix_ms` counts only within the tolerance above the time that a majority of the
/// heads has reached. `previous` is the cut and the time of the checkpoint before it.
///
/// The epoch rises with that of each head, so a reset in any region also brings back a checkpoint
/// time that is in the future. It never falls, because the time would then stand still: a
/// readmitted region may have lost resets.
pub(super) fn compute_checkpoint_time(
    cut: &Cut,
    (previous_cut, previous_time_ms): (&Cut, u64),
    unix_ms: u64,
) -> Option<u64> {
    let mut times: Vec<_> =
        cut.iter().map(|certified| LedgerTime::unpack(certified.head.time_ms)).collect();
    times.sort_unstable_by_key(|time| std::cmp::Reverse(time.unix_ms));
    let reached_ms = times.get(cut.0.len() / 2)?.unix_ms;
    let get_epoch = |time_ms| LedgerTime::unpack(time_ms).epoch;
    let new_reset_counts = cut.iter().map(|certified| {
        let previous_epoch =
            previous_cut.get_head(certified.head.region).map(|head| get_epoch(head.time_ms));
        get_epoch(certified.head.time_ms).saturating_sub(previous_epoch.unwrap_or(0))
    });
    let epoch = new_reset_counts.fold(get_epoch(previous_time_ms), u16::saturating_add);
    let unix_ms = unix_ms.clamp(reached_ms, reached_ms + CLOCK_TOLERANCE_MS);
    Some(LedgerTime { epoch, unix_ms }.pack())
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use zledger_types::{CertifiedHead, Head, RegionId};

    use super::*;

    #[test]
    fn time_advances_and_can_be_reset_after_a_region_has_lost_resets() {
        let (mut previous_cut, mut previous_time_ms) = (Cut::new(2), 0);
        let steps = [([2, 1], 3), ([0, 1], 3), ([0, 1], 3), ([1, 1], 4), ([1, 2], 5)];
        for (unix_ms, (head_epochs, epoch)) in (1..).zip(steps) {
            let create_head = |(region, epoch)| {
                let head = Head {
                    region: RegionId(region),
                    blocks: Default::default(),
                    time_ms: LedgerTime { epoch, unix_ms }.pack(),
                    accounts_height: 0,
                    totals: Default::default(),
                    channels: Vec::new(),
                    checkpoints: Default::default(),
                    readmissions: None,
                    concealment: None,
                };
                Some(Arc::new(CertifiedHead { head, signatures: Vec::new() }))
            };
            let cut = Cut((0..).zip(head_epochs).map(create_head).collect());
            let time_ms = compute_checkpoint_time(&cut, (&previous_cut, previous_time_ms), unix_ms);
            (previous_cut, previous_time_ms) = (cut, time_ms.unwrap());
            assert_eq!(LedgerTime::unpack(previous_time_ms), LedgerTime { epoch, unix_ms });
        }
    }
}
