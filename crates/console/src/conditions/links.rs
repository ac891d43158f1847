//! Conditions of links, backlogs and checkpoints.

use zledger_client::api::LinkMode;

use super::{Check, Condition, Urgency, convert_ms};
use crate::{LinkSummary, Overview, PathState};

pub(super) const CONDITIONS: &[Condition] = &[
    // It fires until the link has been connected for 15 minutes, so flapping and the drain are one
    // incident. The direction is an annotation, because a changed label would page again.
    Condition {
        name: "ZledgerLinkAutonomous",
        urgency: Urgency::Page,
        threshold: 0.0,
        expression: "max by (region, peer) \
            (max_over_time(link:zledger_link_mode:max{mode!=\"connected\"}[15m])) == 1 \
            unless on (region, peer) (zledger_link_blocked and on (region, replica) replica:zledger_reporting:bool)",
        delay: "0s",
        summary: "The link from {{ $labels.region }} to {{ $labels.peer }} failed\
            {{ range printf \"zledger_link_receiving{region=%q,peer=%q} == 0\" \
            $labels.peer $labels.region | query }}; \
            nothing from {{ .Labels.peer }} reaches {{ .Labels.region }}{{ end }}\
            {{ range printf \"zledger_link_receiving{region=%q,peer=%q} == 0\" \
            $labels.region $labels.peer | query }}; \
            nothing from {{ .Labels.peer }} reaches {{ .Labels.region }}{{ end }}. \
            Local settlement continues, and the ledger needs no action",
        check: Check::Ledger(|overview, _| {
            overview.iter_current_links().filter_map(|link| check_mode(overview, link)).collect()
        }),
    },
    // A bank that is the only sender is refused at half of the limit.
    Condition {
        name: "ZledgerBacklogCount",
        urgency: Urgency::Page,
        threshold: 0.25,
        expression: "link:zledger_link_buffered_transfers:max \
            > min by (region, peer) (zledger_link_max_buffered_transfers) * THRESHOLD",
        delay: "1m",
        summary: "{{ $labels.region }} holds {{ $value | humanize }} transfers for \
            {{ $labels.peer }}, over a quarter of its limit",
        check: Check::Link(|LinkSummary { source, destination, link, .. }, max_fraction| {
            let (count, limit) = (link.count_outbox_transfers(), link.max_buffered_count);
            (count as f64 > limit as f64 * max_fraction).then(|| {
                format!("{source} holds {count} transfers for {destination}, of at most {limit}.")
            })
        }),
    },
    // The threshold is in major units of every currency.
    Condition {
        name: "ZledgerBacklogValue",
        urgency: Urgency::Ticket,
        threshold: 1e9,
        expression: "max by (region, peer, currency) \
            (zledger_link_buffered_value and on (region, replica) replica:zledger_reporting:bool) > THRESHOLD",
        delay: "5m",
        summary: "{{ $labels.region }} holds {{ printf \"%.0f\" $value }} {{ $labels.currency }} \
            for {{ $labels.peer }}",
        check: Check::Link(|LinkSummary { source, destination, link, .. }, max_value| {
            let amounts: Vec<_> = (link.buffered_amounts.iter())
                .filter(|(_, amount)| amount.parse().is_ok_and(|value: f64| value > max_value))
                .map(|(currency, amount)| format!("{amount} {currency}"))
                .collect();
            (!amounts.is_empty())
                .then(|| format!("{source} holds {} for {destination}.", amounts.join(", ")))
        }),
    },
    Condition {
        name: "ZledgerBacklogAge",
        urgency: Urgency::Ticket,
        threshold: 3600.0,
        expression: "max by (region, peer) (zledger_link_oldest_held_age_seconds \
            and on (region, replica) replica:zledger_reporting:bool) > THRESHOLD",
        delay: "0s",
        summary: "A transfer from {{ $labels.region }} to {{ $labels.peer }} has been held for \
            {{ $value | humanizeDuration }}",
        check: Check::Link(|LinkSummary { source, destination, link, .. }, max_seconds| {
            let seconds = convert_ms(link.oldest_held_age_ms?);
            (seconds > max_seconds).then(|| {
                let minutes = seconds / 60.0;
                format!("A transfer from {source} to {destination} is held for {minutes:.0} min.")
            })
        }),
    },
    Condition {
        name: "ZledgerDrainSlow",
        urgency: Urgency::Ticket,
        threshold: 1800.0,
        expression: "link:zledger_drain_remaining_seconds:deriv2m > THRESHOLD",
        delay: "5m",
        summary: "The backlog from {{ $labels.region }} to {{ $labels.peer }} needs over 30 \
            minutes to drain",
        check: Check::Link(|LinkSummary { source, destination, link, drain, .. }, max_seconds| {
            let forecast =
                match drain.filter(|_| link.count_outbox_transfers() > 0)?.remaining_seconds {
                    Some(seconds) if seconds <= max_seconds => return None,
                    Some(seconds) => format!("needs {:.0} more minutes to drain", seconds / 60.0),
                    None => "does not shrink".into(),
                };
            Some(format!("The backlog from {source} to {destination} {forecast}."))
        }),
    },
    // The receiving region enforces a limit, so it concerns the opposite direction.
    Condition {
        name: "ZledgerDrainLimited",
        urgency: Urgency::Ticket,
        threshold: 0.0,
        expression: "max by (region, peer) (zledger_link_drain_limit_transfers_per_second \
            and on (region, replica) replica:zledger_reporting:bool)",
        delay: "15m",
        summary: "An operator has limited the transfers from {{ $labels.peer }} to \
            {{ $labels.region }} to {{ $value }} a second",
        check: Check::Link(|summary, _| {
            let (limit, from, to) =
                (summary.link.drain_limit?, &summary.destination, &summary.source);
            Some(format!("By an operator's command, the drain from {from} to {to} is {limit}."))
        }),
    },
    Condition {
        name: "ZledgerCheckpointStale",
        urgency: Urgency::Ticket,
        threshold: 60.0,
        expression: "min by (region) (zledger_checkpoint_age_seconds) > THRESHOLD \
            or max by (region) (zledger_checkpoint) == 0",
        delay: "5m",
        summary: "{{ if $value }}The latest checkpoint in {{ $labels.region }} is \
            {{ $value | humanizeDuration }} old{{ else }}{{ $labels.region }} has no checkpoint\
            {{ end }}",
        check: Check::Region(|name, summary, max_seconds| {
            let is_old = summary
                .checkpoint_age_ms
                .is_none_or(|checkpoint_age_ms| convert_ms(checkpoint_age_ms) > max_seconds);
            (is_old && summary.checkpoint.is_some() && !summary.is_stale)
                .then(|| format!("No recent checkpoint in {name}: proofs and remote reads lag."))
        }),
    },
    // Checkpoints are about a second apart. A ledger of one region has no remote reads.
    Condition {
        name: "ZledgerRemoteReadsStale",
        urgency: Urgency::Ticket,
        threshold: 60.0,
        expression: "max by (region) (zledger_checkpoint) \
            - max by (region) (zledger_readable_checkpoint) > THRESHOLD \
            and on (region) zledger_link_mode",
        delay: "5m",
        summary: "Remote reads in {{ $labels.region }} are {{ $value }} checkpoints behind",
        check: Check::Ledger(|overview, max_lag| {
            let regions = overview.regions.iter();
            let texts = regions.filter_map(|(name, replicas)| {
                let statuses = replicas.iter().filter_map(|replica| replica.status.as_ref());
                let status = statuses.max_by_key(|it| (it.checkpoint, it.readable_checkpoint))?;
                let lag = status.checkpoint.saturating_sub(status.readable_checkpoint);
                (lag as f64 > max_lag && !status.links.is_empty())
                    .then(|| format!("Remote reads in {name} are {lag} checkpoints behind."))
            });
            texts.collect()
        }),
    },
];

fn check_mode(overview: &Overview, summary: &LinkSummary) -> Option<String> {
    let LinkSummary { source, destination, link, .. } = summary;
    match link.mode {
        _ if link.blocked_by.is_some() => None,
        LinkMode::Connected => None,
        LinkMode::Autonomous => Some(describe_outage(overview, source, destination)),
        LinkMode::Reconciling => Some(format!(
            "The link from {source} to {destination} is reconciling: {} transfers are not yet final.",
            link.buffered_count
        )),
    }
}

/// Gives both ends of a link the same text.
fn describe_outage(overview: &Overview, source: &str, destination: &str) -> String {
    let (a, b) = (source.min(destination), source.max(destination));
    let find_link = |source: &str, destination: &str| {
        overview.links.iter().find(|link| link.source == source && link.destination == destination)
    };
    let get_path = |source, destination| {
        find_link(source, destination).map_or(PathState::Unknown, |link| link.path)
    };
    let mut ends =
        [find_link(a, b), find_link(b, a)].into_iter().flatten().filter(|it| !it.is_stale);
    let rtt_ms = ends.clone().filter_map(|end| end.link.rtt_ms).max();
    let consequence = match ends.find_map(|end| end.link.via.as_ref()) {
        Some(via) => format!("transfers take a detour through {via}"),
        None => "held transfers drain when it recovers".to_owned(),
    };
    let cause = match (get_path(a, b), get_path(b, a)) {
        (PathState::Down, PathState::Down) => "is down in both directions".to_owned(),
        (PathState::Down, _) => format!("is down from {a} to {b}"),
        (_, PathState::Down) => format!("is down from {b} to {a}"),
        (PathState::Up, PathState::Up) => match rtt_ms {
            Some(rtt_ms) => {
                format!("has a round trip of {rtt_ms} ms, and is too slow or not yet stable")
            }
            None => "carries datagrams, but is not yet stable".into(),
        },
        _ => "is autonomous, and the leader of one end did not answer".into(),
    };
    format!(
        "The link between {a} and {b} {cause}. Local settlement does not depend on it; \
         {consequence}."
    )
}
