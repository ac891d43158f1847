//! Says in sentences what needs attention. The thresholds are those of `deploy/alerts.yml`.

use std::collections::BTreeSet;

use jiff::{SignedDuration, Timestamp};
use serde::Serialize;
use zledger_client::api::{LinkMode, Status};

use crate::overview::{LinkSummary, Overview, PathState, RegionSummary};

const MAX_HEAD_AGE_MS: u64 = 10_000;
const MAX_CHECKPOINT_AGE_MS: u64 = 60_000;
const MIN_CERTIFICATE_VALIDITY: SignedDuration = SignedDuration::from_hours(30 * 24);

/// A condition that needs attention.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct Notice {
    /// How urgent it is.
    pub severity: Severity,
    /// The name of its alert, and so of its entry in `docs/runbook.md`.
    pub alert: &'static str,
    /// One or two sentences.
    pub text: String,
}

/// The urgency of a [`Notice`], most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Severity {
    /// Requests fail, or history was rewritten.
    Critical,
    /// The ledger serves, with a delay or with less redundancy.
    Warning,
}

impl Notice {
    pub(crate) fn new(severity: Severity, alert: &'static str, text: String) -> Self {
        Self { severity, alert, text }
    }
}

/// Lists each condition once, although several replicas or both ends of a link report it.
pub(crate) fn list_notices(overview: &Overview) -> Vec<Notice> {
    let mut notices = BTreeSet::new();
    for (name, summary) in &overview.summaries {
        notices.extend(check_quorum(name, summary));
    }
    for status in overview.iter_statuses() {
        notices.extend(check_replica(status, overview.time));
    }
    for link in &overview.links {
        let found = [check_link(overview, link), check_backlog(link), check_drain_limit(link)];
        notices.extend(found.into_iter().flatten());
    }
    notices.into_iter().chain(check_checkpoints(overview)).collect()
}

fn check_quorum(name: &str, summary: &RegionSummary) -> Option<Notice> {
    let RegionSummary { ready_count, replica_count, unlisted_members, .. } = summary;
    let mut count = format!("{ready_count} of {replica_count} replicas are ready");
    if !unlisted_members.is_empty() {
        count += &format!(", but the cluster file lacks the URLs of {unlisted_members:?}");
    }
    let (severity, alert, text) = match summary.quorum_margin {
        None => {
            (Severity::Critical, "ZledgerReplicaDown", format!("No replica of {name} answers."))
        }
        Some(..0) => {
            let text = format!("{name} has no quorum and refuses writes: {count}.");
            (Severity::Critical, "ZledgerQuorumLost", text)
        }
        _ if ready_count == replica_count => return None,
        Some(0) => {
            let text = format!("One more failure stops the writes of {name}: {count}.");
            (Severity::Critical, "ZledgerQuorumMarginZero", text)
        }
        Some(_) => (Severity::Warning, "ZledgerReplicaDown", format!("In {name}, {count}.")),
    };
    Some(Notice::new(severity, alert, text))
}

fn check_replica(status: &Status, now: Timestamp) -> Vec<Notice> {
    let name = format!("Replica {} of {}", status.replica, status.region);
    let mut notices = Vec::new();
    let mut add = |severity, alert, text| notices.push(Notice::new(severity, alert, text));
    for alarm in &status.alarms {
        let text = format!("ALARM in {}: {} of {}.", status.region, alarm.kind, alarm.region);
        add(Severity::Critical, "ZledgerTamperAlarm", text);
    }
    if status.storage.is_low_on_space {
        let text = format!("{name} is low on disk space, and refuses new cross-region transfers.");
        add(Severity::Critical, "ZledgerDiskLow", text);
    }
    if let Some(age_ms) = status.head_age_ms.filter(|&it| status.ready && it > MAX_HEAD_AGE_MS) {
        add(Severity::Warning, "ZledgerReplicaLag", format!("{name} lags by {} s.", age_ms / 1000));
    }
    for (certificate, expiry) in &status.certificate_expiries {
        if expiry.duration_since(now) >= MIN_CERTIFICATE_VALIDITY {
            continue;
        }
        if matches!(certificate.as_str(), "replica" | "authority") {
            let text = format!("{name}: its {certificate} certificate expires at {expiry}.");
            add(Severity::Warning, "ZledgerCertificateExpiring", text);
        } else {
            let text = format!("A credential of the role {certificate} expires at {expiry}.");
            add(Severity::Warning, "ZledgerCredentialExpiring", text);
        }
    }
    notices
}

/// Gives both ends of a link the same text.
fn check_link(overview: &Overview, summary: &LinkSummary) -> Option<Notice> {
    if summary.link.mode != LinkMode::Autonomous {
        return None;
    }
    let mut ends = [&summary.source, &summary.destination];
    ends.sort();
    let [a, b] = ends;
    let get_path = |source, destination| {
        let mut links = overview.links.iter();
        let link = links.find(|it| (&it.source, &it.destination) == (source, destination));
        link.map_or(PathState::Unknown, |it| it.path)
    };
    let cause = match (get_path(a, b), get_path(b, a)) {
        (PathState::Down, PathState::Down) => "is down in both directions".to_owned(),
        (PathState::Down, _) => format!("is down from {a} to {b}"),
        (_, PathState::Down) => format!("is down from {b} to {a}"),
        (PathState::Up, PathState::Up) => "carries datagrams, but is not yet stable".into(),
        _ => "lacks a reachable leader at one end".into(),
    };
    let text = format!(
        "The link between {a} and {b} {cause}. Local settlement does not depend on it; held \
         transfers drain when it recovers."
    );
    Some(Notice::new(Severity::Warning, "ZledgerLinkAutonomous", text))
}

fn check_backlog(LinkSummary { source, destination, link, .. }: &LinkSummary) -> Option<Notice> {
    let (count, limit) = (link.buffered_count, link.max_buffered_count);
    (count > limit / 2).then(|| {
        let text =
            format!("{source} holds {count} transfers for {destination}, of at most {limit}.");
        Notice::new(Severity::Warning, "ZledgerBacklogCount", text)
    })
}

/// The receiving region enforces a limit, so it concerns the opposite direction.
fn check_drain_limit(summary: &LinkSummary) -> Option<Notice> {
    let (limit, from, to) = (summary.link.drain_limit?, &summary.destination, &summary.source);
    let text = format!("By an operator's command, the drain from {from} to {to} is {limit}.");
    Some(Notice::new(Severity::Warning, "ZledgerDrainSlow", text))
}

fn check_checkpoints(overview: &Overview) -> Option<Notice> {
    let is_stale = |it: &RegionSummary| it.checkpoint_age_ms > Some(MAX_CHECKPOINT_AGE_MS);
    let stale = overview.summaries.iter().filter(|(_, summary)| is_stale(summary));
    let names: Vec<_> = stale.map(|(name, _)| name.as_str()).collect();
    (!names.is_empty()).then(|| {
        let text =
            format!("No recent checkpoint in {}: proofs and remote reads lag.", names.join(", "));
        Notice::new(Severity::Warning, "ZledgerCheckpointStale", text)
    })
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;
    use crate::ReplicaReport;

    /// Returns the notices of two healthy regions of three replicas after `edits`, each of which
    /// sets a JSON pointer such as `/sg/0/ready`. A null replica is unreachable.
    fn list_texts(edits: &[(&str, Value)]) -> Vec<String> {
        let build_region = |region: &str, peer: &str| {
            [0, 1, 2].map(|replica| json!({
                "region": region, "replica": replica, "leader": 0, "term": 1, "height": 9,
                "role": if replica == 0 { "leader" } else { "follower" },
                "quorum_size": 2, "head_age_ms": 20, "ready": true, "has_background_work": false,
                "members": [0, 1, 2],
                "checkpoint": 3, "checkpoint_age_ms": 900, "readable_checkpoint": 3, "alarms": [],
                "certificate_expiries": {"replica": "1971-01-01T00:00:00Z"},
                "storage": zledger_client::api::Storage::default(),
                "links": {peer: {
                    "mode": "connected", "is_receiving": (replica == 0).then_some(true),
                    "buffered_count": 0, "max_buffered_count": 100, "sent_count": 0,
                    "resolved_count": 0, "refunded_count": 0, "received_count": 0,
                    "autonomous_entries": 0, "drain_limit": null,
                }},
            }))
        };
        let mut document = json!({"sg": build_region("sg", "va"), "va": build_region("va", "sg")});
        for (pointer, value) in edits {
            *document.pointer_mut(pointer).unwrap() = value.clone();
        }
        let regions = ["sg", "va"].map(|name| {
            let statuses: Vec<_> = serde_json::from_value(document[name].take()).unwrap();
            let report =
                |status| ReplicaReport { url: String::new(), is_member: true, status, error: None };
            (name.to_owned(), statuses.into_iter().map(report).collect())
        });
        let overview = Overview::new(Timestamp::UNIX_EPOCH, regions.into(), |_, _, _| None);
        let runbook = include_str!("../../../docs/runbook.md");
        let headings = overview.notices.iter().map(|notice| format!("### {}\n", notice.alert));
        headings.for_each(|heading| assert!(runbook.contains(&heading), "{heading}"));
        overview.notices.into_iter().map(|notice| notice.text).collect()
    }

    #[test]
    fn a_healthy_ledger_has_no_notice() {
        assert_eq!(list_texts(&[]), [""; 0]);
    }

    #[test]
    fn a_removed_replica_is_not_a_failure() {
        assert_eq!(
            list_texts(&[("/sg/2", Value::Null), ("/sg/0/members", json!([0, 1]))]),
            [""; 0]
        );
    }

    #[test]
    fn each_condition_gives_one_notice() {
        let autonomous = |pointer| (pointer, json!("autonomous"));
        let both_ends = [autonomous("/sg/0/links/va/mode"), autonomous("/va/0/links/sg/mode")];
        let silent_va = ("/va/0/links/sg/is_receiving", json!(false));
        let silent_sg = ("/sg/0/links/va/is_receiving", json!(false));
        let with_outage = |edits: &[(&'static str, Value)]| [&both_ends, edits].concat();
        let alarms = json!([{"region": "va", "kind": "fork"}]);
        let expiry = json!("1970-01-20T00:00:00Z");
        let pause = json!({"transfers_per_second": 0, "expires_at": expiry});
        for (edits, expected) in [
            (vec![("/sg/0/members", json!([0, 1, 3]))], "lacks the URLs of [3]"),
            (vec![("/sg/0/links/va/drain_limit", pause)], "from va to sg is paused until"),
            (vec![("/sg/2", Value::Null)], "One more failure stops the writes of sg: 2 of 3"),
            (vec![("/sg/2", Value::Null), ("/sg/1/ready", json!(false))], "sg has no quorum"),
            (vec![("/sg", json!([null, null, null]))], "No replica of sg answers"),
            (with_outage(std::slice::from_ref(&silent_va)), "is down from sg to va"),
            (with_outage(std::slice::from_ref(&silent_sg)), "is down from va to sg"),
            (with_outage(&[silent_sg, silent_va]), "is down in both directions"),
            (with_outage(&[]), "not yet stable"),
            (vec![("/sg/0/links/va/buffered_count", json!(51))], "51 transfers for va"),
            (vec![("/sg/0/alarms", alarms.clone()), ("/sg/1/alarms", alarms)], "fork of va"),
            (vec![("/va/1/head_age_ms", json!(12_000))], "Replica 1 of va lags by 12 s"),
            (vec![("/va/1/storage/is_low_on_space", json!(true))], "low on disk space"),
            (vec![("/va/1/certificate_expiries", json!({"bank": expiry}))], "role bank expires at"),
            (vec![("/va/1/certificate_expiries/replica", expiry)], "expires at 1970-01-20"),
            (vec![("/va/0/checkpoint_age_ms", json!(61_000))], "No recent checkpoint in va"),
        ] {
            let texts = list_texts(&edits);
            assert!(
                matches!(&texts[..], [only] if only.contains(expected)),
                "{expected}: {texts:?}"
            );
        }
    }
}
