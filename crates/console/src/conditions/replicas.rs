//! Conditions of a region's replicas.

use std::collections::BTreeSet;

use super::{Check, Condition, Urgency, convert_ms};
use crate::{Quorum, RegionSummary};

/// A leader adds a signing point at least once a second, so a younger signing point shows that the
/// region commits.
pub(crate) const MAX_HEAD_AGE_SECONDS: f64 = 10.0;

pub(super) const CONDITIONS: &[Condition] = &[
    // A replica that commits disproves the count, which includes the observer's own failures.
    Condition {
        name: "ZledgerQuorumLost",
        urgency: Urgency::Critical,
        threshold: MAX_HEAD_AGE_SECONDS,
        expression: "region:zledger_quorum_margin:sum < 0 \
            unless on (region) (zledger_head_age_seconds <= THRESHOLD and zledger_ready == 1)",
        delay: "30s",
        summary: "{{ $labels.region }} has no quorum of ready replicas, and refuses writes",
        check: Check::Region(|name, summary, _| match summary.quorum {
            Quorum::Unreachable => Some(format!("No replica of {name} answers.")),
            Quorum::Lost => {
                Some(format!("{name} has no quorum and refuses writes: {}.", format_count(summary)))
            }
            Quorum::Present | Quorum::Unknown => None,
        }),
    },
    Condition {
        name: "ZledgerQuorumMarginZero",
        urgency: Urgency::Critical,
        threshold: MAX_HEAD_AGE_SECONDS,
        expression: "(region:zledger_quorum_margin:sum == 0 or region:zledger_quorum_margin:sum < 0 \
            and on (region) (zledger_head_age_seconds <= THRESHOLD and zledger_ready == 1)) \
            and on (region) region:zledger_quorum_size:max > 1",
        delay: "2m",
        summary: "One more failure stops the writes of {{ $labels.region }}",
        check: Check::Region(|name, summary, _| {
            (summary.quorum_margin == Some(0) && summary.replica_count > 1).then(|| {
                format!("One more failure stops the writes of {name}: {}.", format_count(summary))
            })
        }),
    },
    Condition {
        name: "ZledgerSecondCopy",
        urgency: Urgency::Critical,
        threshold: 0.0,
        expression: "max by (region) (zledger_epoch and zledger_ready == 1) \
            > min by (region) (zledger_epoch and zledger_ready == 1)",
        delay: "30s",
        summary: "{{ $labels.region }} has ready replicas in two epochs, which can spend one balance",
        check: Check::Ledger(|overview, _| {
            let texts = overview.regions.iter().filter_map(|(name, replicas)| {
                let statuses = replicas.iter().filter_map(|replica| replica.status.as_ref());
                let epochs = BTreeSet::from_iter(statuses.filter(|it| it.ready).map(|it| it.epoch));
                (epochs.len() > 1).then(|| {
                    format!("{name} has ready replicas in epochs {epochs:?}, which can spend one balance.")
                })
            });
            texts.collect()
        }),
    },
    Condition {
        name: "ZledgerReplicaDown",
        urgency: Urgency::Ticket,
        threshold: 0.0,
        expression: r#"max without (region, replica) (up{job="zledger"} == 0 or zledger_ready == 0)"#,
        delay: "5m",
        summary: "{{ $labels.instance }} is unreachable or not ready",
        check: Check::Region(|name, summary, _| {
            let count = summary.down_count;
            let subject = if count == 1 { "replica is" } else { "replicas are" };
            (count > 0).then(|| format!("In {name}, {count} {subject} unreachable or not ready."))
        }),
    },
    Condition {
        name: "ZledgerReplicaLag",
        urgency: Urgency::Ticket,
        threshold: MAX_HEAD_AGE_SECONDS,
        expression: "zledger_head_age_seconds > THRESHOLD and zledger_ready == 1",
        delay: "5m",
        summary: "Replica {{ $labels.replica }} of {{ $labels.region }} lags by \
            {{ $value | humanizeDuration }}",
        check: Check::Replica(|status, max_seconds| {
            let seconds = convert_ms(status.head_age_ms?);
            (status.ready && seconds > max_seconds).then(|| format!("lags by {seconds:.0} s."))
        }),
    },
    Condition {
        name: "ZledgerUpgradeIncomplete",
        urgency: Urgency::Ticket,
        threshold: 0.0,
        expression: "max by (region) (zledger_protocol_version) \
            < max by (region) (zledger_max_protocol_version)",
        delay: "10m",
        summary: "{{ $labels.region }} is still at protocol version {{ $value }}",
        check: Check::Ledger(|overview, _| {
            let texts = overview.regions.iter().filter_map(|(name, replicas)| {
                let statuses = || replicas.iter().filter_map(|replica| replica.status.as_ref());
                let active = statuses().map(|status| status.protocol_version).max()?;
                let supported = statuses().map(|status| status.max_protocol_version).max()?;
                (active < supported).then(|| {
                    format!(
                        "{name} is still at protocol version {active}. Once everything is \
                         upgraded, run `zledger admin activate-version {supported}`."
                    )
                })
            });
            texts.collect()
        }),
    },
];

fn format_count(summary: &RegionSummary) -> String {
    format!("{} of {} replicas are ready", summary.ready_count, summary.replica_count)
}
