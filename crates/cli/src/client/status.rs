//! `zledger status`: every region and link on one screen.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::Args;
use zledger_console::{
    LinkSummary, Monitor, Overview, PathState, RegionSummary, ReplicaReport, Severity, UnknownLink,
};

use super::{
    Options,
    output::{format_table, print_document},
    run_to_completion,
};

/// A drain advances in steps, which are seconds apart on a slow link.
const MAX_POLL_COUNT: usize = 5;
/// The time between the polls that measure a drain's rate.
const DRAIN_SAMPLE_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Args)]
pub struct Arguments {
    /// List every replica, and not only members that are unreachable or not ready
    #[arg(long)]
    replicas: bool,
    /// Also fail if anything needs attention or was not checked
    #[arg(long)]
    check: bool,
    #[command(flatten)]
    options: Options,
}

pub fn run(Arguments { replicas, check, options }: Arguments) -> Result<()> {
    run_to_completion(async {
        let mut monitor = Monitor::new(&options.open_session("operator")?.config)?;
        let mut overview = monitor.poll_overview().await;
        for _ in 1..MAX_POLL_COUNT {
            if !overview.links.iter().any(needs_drain_rate) {
                break;
            }
            tokio::time::sleep(DRAIN_SAMPLE_INTERVAL).await;
            overview = monitor.poll_overview().await;
        }
        print_document(options.json, &overview, &format_overview(&overview, replicas))?;
        ensure!(overview.iter_statuses().next().is_some(), "no replica returned its status");
        if check {
            let alerts = BTreeSet::from_iter(overview.notices.iter().map(|notice| notice.alert));
            ensure!(
                alerts.is_empty(),
                "these conditions need attention: {}",
                Vec::from_iter(alerts).join(", ")
            );
            ensure!(overview.unchecked.is_empty(), "not checked: {}", overview.unchecked.join(" "));
        }
        Ok(())
    })
}

fn needs_drain_rate(summary: &LinkSummary) -> bool {
    summary.link.is_draining()
        && summary.drain.is_none_or(|drain| drain.transfers_per_second == 0.0)
}

fn format_overview(overview: &Overview, lists_all_replicas: bool) -> String {
    let header = [
        "REGION",
        "LEADER",
        "READY",
        "QUORUM_MARGIN",
        "HEIGHT",
        "MAX_LAG",
        "CHECKPOINT",
        "AGE",
        "DISK_HEADROOM",
    ];
    let rows = overview.summaries.iter().map(|(name, summary)| format_region(name, summary));
    let mut sections = vec![format_table(header, rows)];
    if !overview.links.is_empty() {
        let header = [
            "LINK", "MODE", "PATH", "ROUTE", "RTT", "BACKLOG", "OLDEST", "DRAIN/S", "LEFT", "VALUE",
        ];
        let unknown_rows = overview.unknown_links.iter().map(format_unknown_link);
        let table =
            format_table(header, overview.links.iter().map(format_link).chain(unknown_rows));
        let reasons = format_blocked_reasons(&overview.links);
        sections.push(table + &reasons + &format_unconfirmed_heads(&overview.links));
    }
    let mut rows = Vec::new();
    for (region, replicas) in &overview.regions {
        for replica in replicas {
            let is_ready = replica.status.as_ref().is_some_and(|status| status.ready);
            if lists_all_replicas || (replica.is_member && !is_ready) {
                rows.push(format_replica(region, replica));
            }
        }
    }
    if !rows.is_empty() {
        let header =
            ["REGION", "REPLICA", "ROLE", "EPOCH", "TERM", "HEIGHT", "DISK_HEADROOM", "STATE"];
        sections.push(format_table(header, rows));
    }
    sections.push(format_notices(overview));
    sections.join("\n")
}

fn format_region(name: &str, summary: &RegionSummary) -> [String; 9] {
    let bound = if summary.unlisted_members.is_empty() { "" } else { "+" };
    [
        name.into(),
        format_optional(summary.leader),
        format!("{}{bound}/{}", summary.ready_count, summary.replica_count),
        format_optional(summary.quorum_margin),
        format_optional(summary.height),
        format_optional(summary.max_lag_blocks),
        format_optional(summary.checkpoint),
        format_optional(summary.checkpoint_age_ms.map(format_duration)),
        format_optional(summary.min_headroom_bytes.map(format_bytes)),
    ]
}

fn format_link(
    LinkSummary { source, destination, path, blocked_reason, link, drain, is_stale, .. }: &LinkSummary,
) -> [String; 10] {
    let path = match path {
        PathState::Up => "up",
        PathState::Down => "DOWN",
        PathState::Unknown => "unknown",
    };
    let remaining_ms =
        drain.and_then(|drain| drain.remaining_seconds).map(|seconds| (seconds * 1e3) as u64);
    let amounts = link
        .buffered_amounts
        .iter()
        .filter(|(_, amount)| !amount.trim_matches(['0', '.']).is_empty());
    let amounts: Vec<_> =
        amounts.map(|(currency, amount)| format!("{amount} {currency}")).collect();
    [
        format!("{source} -> {destination}"),
        if blocked_reason.is_some() { "BLOCKED".into() } else { link.mode.to_string() },
        path.into(),
        match &link.via {
            Some(via) => format!("via {via}"),
            None => format_optional(link.route),
        },
        format_optional(link.detour_rtt_ms.or(link.rtt_ms).map(|ms| format_duration(ms.into()))),
        format!("{}{}", link.buffered_count, if *is_stale { " (stale)" } else { "" }),
        format_optional(link.oldest_held_age_ms.map(format_duration)),
        format_optional(drain.map(|drain| drain.transfers_per_second.round())),
        format_optional(remaining_ms.map(format_duration)),
        format_optional((!amounts.is_empty()).then(|| amounts.join(", "))),
    ]
}

fn format_unknown_link(UnknownLink { source, destination }: &UnknownLink) -> [String; 10] {
    std::array::from_fn(|column| match column {
        0 => format!("{source} -> {destination}"),
        1 | 2 => "unknown".into(),
        _ => "-".into(),
    })
}

fn format_blocked_reasons(links: &[LinkSummary]) -> String {
    let lines =
        links.iter().filter_map(|LinkSummary { source, destination, blocked_reason, .. }| {
            let reason = blocked_reason.as_ref()?;
            Some(format!("No transfer passes from {source} to {destination}: {reason}.\n"))
        });
    lines.collect()
}

fn format_unconfirmed_heads(links: &[LinkSummary]) -> String {
    let format_line = |LinkSummary { source, destination, .. }: &LinkSummary| {
        format!(
            "No hold from {source} to {destination} is cancelled or expires until {destination} \
             has accepted the head of {source}.\n"
        )
    };
    links.iter().filter(|summary| summary.link.needs_head_confirmation).map(format_line).collect()
}

fn format_replica(region: &str, replica: &ReplicaReport) -> [String; 8] {
    let status = replica.status.as_ref();
    let state = match status.map(|status| &status.waiting_for) {
        _ if !replica.is_member => "not a member".into(),
        Some(None) => "ready".into(),
        Some(Some(cause)) => format!("waiting for {cause}"),
        None => format_optional(replica.error.as_ref()),
    };
    [
        region.into(),
        format_optional(replica.index),
        format_optional(status.map(|status| status.role)),
        format_optional(status.map(|status| status.epoch)),
        format_optional(status.map(|status| status.term)),
        format_optional(status.map(|status| status.height)),
        format_optional(status.map(|status| format_bytes(status.storage.get_headroom_bytes()))),
        state,
    ]
}

fn format_notices(overview: &Overview) -> String {
    if overview.notices.is_empty() && overview.unchecked.is_empty() {
        return "Nothing needs attention.".into();
    }
    let lines = overview.notices.iter().map(|notice| {
        let severity = match notice.severity {
            Severity::Critical => "CRITICAL",
            Severity::Warning => "warning",
        };
        format!("{severity}: {} [{}]\n", notice.text, notice.alert)
    });
    lines.chain(overview.unchecked.iter().map(|text| format!("not checked: {text}\n"))).collect()
}

fn format_duration(milliseconds: u64) -> String {
    match milliseconds / 1000 {
        0 => format!("{milliseconds}ms"),
        1..60 => format!("{:.1}s", milliseconds as f64 / 1e3),
        seconds @ 60..3600 => format!("{}m{:02}s", seconds / 60, seconds % 60),
        seconds => format!("{}h{:02}m", seconds / 3600, seconds / 60 % 60),
    }
}

fn format_bytes(byte_count: u64) -> String {
    format!("{:.1}GiB", byte_count as f64 / f64::from(1 << 30))
}

fn format_optional(value: Option<impl ToString>) -> String {
    value.map_or("-".into(), |value| value.to_string())
}
