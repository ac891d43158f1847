//! Formats a report for a terminal.

use indicatif::{BinaryBytes, DecimalBytes, HumanCount};
use zledger_client::api;

use crate::report::{PhaseReport, Report};

/// Returns the phases, the main figures and the verdict of `report`.
pub fn format_summary(report: &Report) -> String {
    let sections = [
        format_phases(report),
        format_proofs(report),
        format_figures(report),
        format_verdict(report),
    ];
    Vec::from_iter(sections.into_iter().filter(|section| !section.is_empty())).join("\n\n")
}

/// Aligns `rows` under `header`. The first `text_column_count` columns are left-aligned.
pub(crate) fn format_table<const N: usize>(
    header: [&str; N],
    text_column_count: usize,
    rows: impl Iterator<Item = [String; N]>,
) -> String {
    let rows: Vec<_> = std::iter::once(header.map(String::from)).chain(rows).collect();
    let widths: [usize; N] =
        std::array::from_fn(|column| rows.iter().map(|row| row[column].len()).max().unwrap_or(0));
    let format_row = |row: &[String; N]| {
        let cells = row.iter().zip(widths).enumerate().map(|(column, (cell, width))| {
            match column < text_column_count {
                true => format!("  {cell:<width$}"),
                false => format!("  {cell:>width$}"),
            }
        });
        cells.collect::<String>()
    };
    Vec::from_iter(rows.iter().map(format_row)).join("\n")
}

/// Returns the phases in the order in which they ran.
pub(crate) fn list_phases(report: &Report) -> Vec<(&String, &PhaseReport)> {
    let mut phases: Vec<_> = report.phases.iter().collect();
    phases.sort_by(|(_, first), (_, second)| first.start_seconds.total_cmp(&second.start_seconds));
    phases
}

/// Formats `value`, or a dash for 0, which stands for a figure that was not measured.
pub(crate) fn format_figure(value: f64, decimals: usize) -> String {
    if value == 0.0 { "-".into() } else { format!("{value:.decimals$}") }
}

fn format_phases(report: &Report) -> String {
    if report.phases.is_empty() {
        return String::new();
    }
    let rows = list_phases(report).into_iter().flat_map(|(label, phase)| {
        phase.regions.iter().map(move |(name, region)| {
            [
                label.clone(),
                name.clone(),
                format!("{:.1}", phase.seconds),
                HumanCount(region.transfers_per_second.round() as u64).to_string(),
                format_figure(region.local_p50_ms, 2),
                format_figure(region.local_p99_ms, 2),
                format_figure(region.local_p999_ms, 2),
                format_figure(region.local_p99_ratio, 2),
                format_figure(region.worst_5s_p99_ratio, 2),
                format_figure(region.cross_region_final_p99_ms, 0),
                format_figure(region.max_commit_gap_ms, 0),
                region.error_count.to_string(),
            ]
        })
    });
    let header = [
        "phase",
        "region",
        "s",
        "transfers/s",
        "p50",
        "p99",
        "p99.9",
        "ratio",
        "worst 5s",
        "final p99",
        "gap",
        "errors",
    ];
    format!(
        "Phases (local latency, cross-region finality and commit gap in ms)\n{}",
        format_table(header, 2, rows)
    )
}

fn format_proofs(report: &Report) -> String {
    let rows = list_phases(report).into_iter().flat_map(|(label, phase)| {
        phase.regions.iter().filter(|(_, region)| region.proof_count > 0).map(|(name, region)| {
            [
                label.clone(),
                name.clone(),
                HumanCount(region.proof_count).to_string(),
                format_figure(region.proof_p50_ms, 2),
                format_figure(region.proof_p99_ms, 2),
                region.proof_error_count.to_string(),
            ]
        })
    });
    let mut rows = rows.peekable();
    if rows.peek().is_none() {
        return String::new();
    }
    let header = ["phase", "region", "count", "p50", "p99", "errors"];
    format!("Proofs (latency in ms)\n{}", format_table(header, 2, rows))
}

fn format_figures(report: &Report) -> String {
    let mut lines = Vec::new();
    if report.drain_seconds > 0.0 {
        lines.push(format!("Drain: {}", describe_drain(report)));
        lines.push(format!(
            "       covered by a checkpoint after {:.1} s; {:.1} WAN bytes per transfer",
            report.checkpoint_covering_backlog_seconds, report.wan_bytes_per_transfer
        ));
    }
    if let Some((source, destination, link)) = report.find_busiest_link() {
        lines.push(format!(
            "       largest backlog, {source} to {destination}: {} in {:.1} s, {:.1} Mbit/s of goodput",
            DecimalBytes(link.payload_bytes),
            link.seconds,
            link.goodput_mbit
        ));
    }
    if report.disk_bytes > 0 {
        let (memory, disk) =
            (BinaryBytes(report.peak_replica_rss_bytes), DecimalBytes(report.disk_bytes));
        lines.push(format!("Resources: {memory} peak memory per replica, {disk} of disk in all"));
    }
    if report.restart_seconds > 0.0 {
        lines.push(format!("Longest restart: {:.2} s", report.restart_seconds));
    }
    for (kind, errors) in &report.request_errors {
        lines.push(format!(
            "Unanswered {kind} requests: {}, such as: {}",
            HumanCount(errors.count),
            errors.example
        ));
    }
    lines.join("\n")
}

pub(crate) fn describe_drain(report: &Report) -> String {
    format!(
        "{} held transfers final {:.1} s after the heal: {} credited, {} refunded",
        HumanCount(report.buffered_count),
        report.drain_seconds,
        HumanCount(report.credited_count),
        HumanCount(report.refunded_count)
    )
}

pub(crate) fn format_verdict(report: &Report) -> String {
    let mut lines = vec![describe_checked(report)];
    let describe_alarm = |alarm: &api::Alarm| format!("Alarm: {} in {}", alarm.kind, alarm.region);
    lines.extend(report.alarms.iter().map(describe_alarm));
    for violation in &report.violations {
        lines.push(format!(
            "Violation of {}: {:?}, {} times",
            violation.promise,
            violation.kind,
            HumanCount(violation.count)
        ));
        lines.extend(violation.examples.iter().take(3).map(|example| format!("  {example}")));
    }
    lines.extend(
        report.failed_expectations.iter().map(|failure| format!("Failed expectation: {failure}")),
    );
    lines.extend(report.errors.iter().map(|error| format!("Error: {error}")));
    lines.push(if report.passed { "PASSED: no promise was violated" } else { "FAILED" }.into());
    lines.join("\n")
}

fn describe_checked(Report { checked, rewritten_regions, .. }: &Report) -> String {
    if !rewritten_regions.is_empty() {
        let names = rewritten_regions.join(", ");
        return format!("Checked: only the audit, because the history of {names} was rewritten");
    }
    if checked.checkpoint_count == 0 {
        return "Checked: nothing, because the run did not reach its end".into();
    }
    let format_count = |count: usize| HumanCount(count as u64);
    format!(
        "Checked: {} transfers, {} final balances, {} local and {} remote reads,\n         \
         {} checkpoints, {} receipts and {} proofs",
        format_count(checked.transfer_count),
        format_count(checked.account_count),
        format_count(checked.local_read_count),
        format_count(checked.remote_read_count),
        format_count(checked.checkpoint_count),
        format_count(checked.receipt_count),
        format_count(checked.proof_count),
    )
}
