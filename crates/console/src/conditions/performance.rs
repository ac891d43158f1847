//! Conditions of sync times and of clients' writes. A replica of release 0.3.0 reports neither.

use std::collections::BTreeMap;

use zledger_client::api::WriteCounts;

use super::{Check, Condition, Urgency};
use crate::Overview;

/// One a second, as in the rule. Fewer can be the writes of one election.
const MIN_RECENT_SLOW_COUNT: u64 = 10;

pub(super) const CONDITIONS: &[Condition] = &[
    // Clients leave a replica that is not ready, and other conditions report it.
    Condition {
        name: "ZledgerWritesFailing",
        urgency: Urgency::Critical,
        threshold: 0.05,
        expression: "sum by (region) (rate(zledger_writes_failed_total[2m])) \
            / sum by (region) (rate(zledger_writes_total[2m])) > THRESHOLD",
        delay: "2m",
        summary: "{{ $value | humanizePercentage }} of the writes in {{ $labels.region }} fail",
        check: Check::Ledger(|overview, max_fraction| {
            let failing = iter_recent_counts(overview, |it| it.failed_count).filter(
                |&(_, count, total_count)| count as f64 > max_fraction * total_count as f64,
            );
            let texts = failing.map(|(name, count, total_count)| {
                format!("In {name}, {count} of {total_count} writes failed in the last 10 s.")
            });
            texts.collect()
        }),
    },
    Condition {
        name: "ZledgerWritesSlow",
        urgency: Urgency::Page,
        threshold: 0.1,
        expression: "(sum by (region) (rate(zledger_writes_slow_total[2m])) >= 1) \
            / sum by (region) (rate(zledger_writes_total[2m])) > THRESHOLD",
        delay: "5m",
        summary: "{{ $value | humanizePercentage }} of the writes in {{ $labels.region }} take \
            over 250 ms",
        check: Check::Ledger(|overview, max_fraction| {
            let slow = iter_recent_counts(overview, |it| it.slow_count)
                .filter(|&(_, count, _)| count >= MIN_RECENT_SLOW_COUNT)
                .filter(|&(_, count, total_count)| {
                    count as f64 > max_fraction * total_count as f64
                });
            let texts = slow.map(|(name, count, total_count)| {
                format!(
                    "In {name}, {count} of {total_count} writes took over 250 ms in the last 10 s."
                )
            });
            texts.collect()
        }),
    },
    Condition {
        name: "ZledgerSyncSlow",
        urgency: Urgency::Ticket,
        threshold: 0.25,
        expression: "zledger_log_sync_time_seconds > THRESHOLD",
        delay: "2m",
        summary: "Replica {{ $labels.replica }} of {{ $labels.region }} needs \
            {{ $value | humanizeDuration }} to sync its log",
        check: Check::Replica(|status, max_seconds| {
            let seconds = status.log_syncs?.time_us as f64 / 1e6;
            (seconds > max_seconds).then(|| format!("needs {seconds:.2} s to sync its log."))
        }),
    },
];

/// Iterates over the regions, each with its sum of `get_count` and its number of recent writes.
fn iter_recent_counts(
    overview: &Overview,
    get_count: fn(WriteCounts) -> u64,
) -> impl Iterator<Item = (&str, u64, u64)> {
    overview.regions.keys().map(move |name| {
        let statuses = overview.iter_member_statuses().filter(|it| *it.region == **name);
        // Several URLs can lead to one replica.
        let counts: BTreeMap<_, _> =
            statuses.filter_map(|it| Some((it.replica, it.writes?.recent))).collect();
        let count = counts.values().copied().map(get_count).sum();
        (name.as_str(), count, counts.values().map(|it| it.count).sum())
    })
}
