//! Conditions of disks and certificates.

use jiff::Timestamp;
use zledger_client::api::Status;

use super::{Check, Condition, Urgency, convert_ms, name_replica};
use crate::Overview;

const GIB: f64 = (1 << 30) as f64;
const MIN_VALIDITY_SECONDS: f64 = 30.0 * 86_400.0;

pub(super) const CONDITIONS: &[Condition] = &[
    Condition {
        name: "ZledgerDiskLow",
        urgency: Urgency::Critical,
        threshold: 0.0,
        expression: "zledger_disk_low == 1",
        delay: "0s",
        summary: "Replica {{ $labels.replica }} of {{ $labels.region }} is low on disk space, and \
            refuses new cross-region transfers",
        check: Check::Replica(|status, _| {
            (status.storage.is_low_on_space)
                .then(|| "is low on disk space, and refuses new cross-region transfers.".into())
        }),
    },
    Condition {
        name: "ZledgerDiskHeadroom",
        urgency: Urgency::Ticket,
        threshold: 10.0 * GIB,
        expression: "zledger_disk_headroom_bytes < THRESHOLD unless zledger_disk_low == 1",
        delay: "10m",
        summary: "Replica {{ $labels.replica }} of {{ $labels.region }} has \
            {{ $value | humanize1024 }}B of disk headroom",
        check: Check::Replica(|status, min_bytes| {
            let bytes = status.storage.get_headroom_bytes() as f64;
            (bytes < min_bytes && !status.storage.is_low_on_space)
                .then(|| format!("has {:.1} GiB of disk headroom.", bytes / GIB))
        }),
    },
    Condition {
        name: "ZledgerDiskFilling",
        urgency: Urgency::Page,
        threshold: 4.0 * 3600.0,
        expression: "replica:zledger_disk_remaining_seconds:deriv30m < THRESHOLD",
        delay: "10m",
        summary: "The disk of replica {{ $labels.replica }} of {{ $labels.region }} reaches its \
            limit in {{ $value | humanizeDuration }}",
        check: Check::Ledger(|overview, min_seconds| {
            let texts = overview.regions.values().flatten().filter_map(|replica| {
                let seconds =
                    replica.disk_remaining_seconds.filter(|&remaining| remaining < min_seconds)?;
                let name = name_replica(replica.status.as_ref()?);
                Some(format!("{name} reaches its disk limit in {:.0} min.", seconds / 60.0))
            });
            texts.collect()
        }),
    },
    Condition {
        name: "ZledgerStorageDamage",
        urgency: Urgency::Ticket,
        threshold: 3600.0,
        expression: "zledger_storage_damage_age_seconds < THRESHOLD",
        delay: "0s",
        summary: "Replica {{ $labels.replica }} of {{ $labels.region }} found damaged files",
        check: Check::Replica(|Status { storage, .. }, min_seconds| {
            let is_recent = storage.damage_age_ms.is_some_and(|it| convert_ms(it) < min_seconds);
            let cause = storage.last_damage.as_deref().unwrap_or("the cause is in its log");
            is_recent.then(|| format!("found damaged files: {cause}."))
        }),
    },
    Condition {
        name: "ZledgerCommitRecordFailing",
        urgency: Urgency::Ticket,
        threshold: 0.0,
        expression: "zledger_commit_record_failing == 1",
        delay: "1m",
        summary: "Replica {{ $labels.replica }} of {{ $labels.region }} cannot write the commit \
            index beside its signing key",
        check: Check::Replica(|status, _| {
            let cause = status.storage.commit_record_error.as_ref()?;
            Some(format!("cannot write the commit index that detects a rollback: {cause}."))
        }),
    },
    Condition {
        name: "ZledgerKeyOnDataVolume",
        urgency: Urgency::Ticket,
        threshold: 0.0,
        expression: "zledger_needs_key_volume == 1",
        delay: "1m",
        summary: "Replica {{ $labels.replica }} of {{ $labels.region }} has its signing key on \
            the data volume",
        check: Check::Replica(|status, _| {
            status.storage.needs_key_volume.then(|| {
                "has its signing key on the data volume, so after a reboot it cannot detect a \
                 rollback of that volume."
                    .into()
            })
        }),
    },
    Condition {
        name: "ZledgerWrongReleasePlan",
        urgency: Urgency::Page,
        threshold: 0.0,
        expression: "zledger_wrong_release_plan == 1",
        delay: "0s",
        summary: "Replica {{ $labels.replica }} of {{ $labels.region }} has executed a release \
            plan that differs from its outbox",
        check: Check::Replica(|status, _| {
            let cause = status.storage.wrong_release_plan.as_ref()?;
            Some(format!("may have wrong balances of payers: {cause}."))
        }),
    },
    Condition {
        name: "ZledgerArchiveProblem",
        urgency: Urgency::Ticket,
        threshold: 0.0,
        expression: "zledger_archive_problems > 0",
        delay: "5m",
        summary: "Replica {{ $labels.replica }} of {{ $labels.region }} cannot use its archive",
        check: Check::Replica(|Status { storage, .. }, _| {
            let problems = storage.archive_problems.join("; ");
            (!problems.is_empty()).then(|| format!("cannot use its archive: {problems}."))
        }),
    },
    Condition {
        name: "ZledgerCertificateExpiring",
        urgency: Urgency::Ticket,
        threshold: MIN_VALIDITY_SECONDS,
        expression: "zledger_certificate_expiry_timestamp_seconds\
            {certificate=~\"replica|authority\"} - time() < THRESHOLD",
        delay: "0s",
        summary: "The {{ $labels.certificate }} certificate of replica {{ $labels.replica }} of \
            {{ $labels.region }} expires in {{ $value | humanizeDuration }}",
        check: Check::Ledger(|overview, min_seconds| {
            (iter_expiries(overview, min_seconds).filter(|expiry| !is_credential(expiry.1)))
                .map(|(status, name, time)| {
                    format!("{}: its {name} certificate expires at {time}.", name_replica(status))
                })
                .collect()
        }),
    },
    Condition {
        name: "ZledgerCredentialExpiring",
        urgency: Urgency::Ticket,
        threshold: MIN_VALIDITY_SECONDS,
        expression: "min by (certificate) (zledger_certificate_expiry_timestamp_seconds\
            {certificate!~\"replica|authority\"}) - time() < THRESHOLD",
        delay: "0s",
        summary: "A credential of the role {{ $labels.certificate }} expires in \
            {{ $value | humanizeDuration }}",
        check: Check::Ledger(|overview, min_seconds| {
            (iter_expiries(overview, min_seconds).filter(|expiry| is_credential(expiry.1)))
                .map(|(_, role, time)| {
                    format!("A credential of the role {role} expires at {time}.")
                })
                .collect()
        }),
    },
    // A replica that is not ready may not have executed the command yet.
    Condition {
        name: "ZledgerListingNotEnforced",
        urgency: Urgency::Ticket,
        threshold: 0.0,
        expression: "max by (region) (zledger_listing_enforced \
            and on (region, replica) zledger_ready == 1) == 0",
        delay: "10m",
        summary: "{{ $labels.region }} accepts credentials and replicas that its chain does not list",
        check: Check::Ledger(|overview, _| {
            let texts = overview.regions.iter().filter_map(|(name, replicas)| {
                let statuses = replicas.iter().filter_map(|replica| replica.status.as_ref());
                let is_enforced = statuses
                    .filter(|status| status.ready)
                    .map(|status| status.is_listing_enforced)
                    .max()?;
                (!is_enforced).then(|| {
                    format!(
                        "{name} accepts credentials and replicas that its chain does not list; run \
                         `zledger admin credential record-initial`."
                    )
                })
            });
            texts.collect()
        }),
    },
];

/// Iterates over the certificates that expire within `min_seconds`.
fn iter_expiries(
    overview: &Overview,
    min_seconds: f64,
) -> impl Iterator<Item = (&Status, &str, Timestamp)> {
    let expiries = overview.iter_member_statuses().flat_map(|status| {
        status.certificate_expiries.iter().map(move |(name, &time)| (status, name.as_str(), time))
    });
    expiries
        .filter(move |expiry| expiry.2.duration_since(overview.time).as_secs_f64() < min_seconds)
}

fn is_credential(certificate: &str) -> bool {
    !matches!(certificate, "replica" | "authority")
}
