//! Formats a report for a terminal.

mod drains;

use indicatif::{BinaryBytes, DecimalBytes, HumanCount};
use zledger_client::api;

use crate::report::{BacklogAtHeal, DeferredWork, PhaseReport, Report};

/// Returns the phases, the main figures and the verdict of `report`.
pub fn format_summary(report: &Report) -> String {
    let sections = [
        format_phases(report),
        format_proofs(report),
        format_history_requests(report),
        format_usage(report),
        drains::format_costs(report),
        drains::format_drains(report),
        format_metrics(report),
        format_validity(report),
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

/// Formats `value`, or a dash if it was not measured.
pub(crate) fn format_metric(value: Option<f64>, decimals: usize) -> String {
    value.map_or("-".into(), |value| format!("{value:.decimals$}"))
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
                format_metric(region.local_p50_ms, 2),
                format_metric(region.local_p99_ms, 2),
                format_metric(region.local_p999_ms, 2),
                format_metric(region.local_p99_ratio, 2),
                format_metric(region.worst_5s_p99_ratio, 2),
                format_metric(region.cross_region_final_p99_ms, 0),
                format_metric(Some(region.max_commit_gap_ms), 0),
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
                format_metric(region.proof_p50_ms, 2),
                format_metric(region.proof_p99_ms, 2),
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

fn format_history_requests(report: &Report) -> String {
    let rows = list_phases(report).into_iter().flat_map(|(label, phase)| {
        let regions = phase.regions.iter().filter(|(_, region)| region.history_request_count > 0);
        regions.map(|(name, region)| {
            [
                label.clone(),
                name.clone(),
                HumanCount(region.history_request_count).to_string(),
                format_metric(region.history_p99_ms, 2),
                format_metric(region.history_send_delay_p99_ms, 2),
                region.history_error_count.to_string(),
                format_metric(region.refusal_count.map(|count| count as f64), 0),
            ]
        })
    });
    let mut rows = rows.peekable();
    if rows.peek().is_none() {
        return String::new();
    }
    let header = ["phase", "region", "count", "p99", "send delay p99", "errors", "all refusals"];
    format!("Reads, resends and proofs of old transfers (ms)\n{}", format_table(header, 2, rows))
}

fn format_usage(report: &Report) -> String {
    let mut rows = Vec::new();
    for (label, phase) in list_phases(report) {
        for (name, region) in &phase.regions {
            let pacer_rate = region.pacer_rate.map(|rate| rate.mean as f64);
            for (role, usage, pacer_rate) in
                [("leader", &region.leader, pacer_rate), ("follower", &region.follower, None)]
            {
                rows.extend(usage.as_ref().map(|usage| {
                    [
                        label.clone(),
                        name.clone(),
                        role.to_owned(),
                        format!("{:.2}", usage.cpu_cores),
                        format_metric(usage.cpu_us_per_transfer, 2),
                        format_metric(usage.disk_read_bytes_per_transfer, 0),
                        format_metric(usage.index_reads_per_transfer, 3),
                        format_metric(usage.disk_written_bytes_per_transfer, 0),
                        format_metric(usage.read_calls_per_transfer, 3),
                        format_metric(usage.write_calls_per_transfer, 3),
                        format_metric(pacer_rate, 0),
                        format_metric(phase.steal_percent, 1),
                    ]
                }));
            }
        }
    }
    if rows.is_empty() {
        return String::new();
    }
    let header = [
        "phase",
        "region",
        "role",
        "cores",
        "CPU us",
        "read B",
        "index reads",
        "written B",
        "reads",
        "writes",
        "pacer/s",
        "steal %",
    ];
    format!(
        "Usage of one replica (CPU time, disk bytes, and read and write calls per transfer)\n{}",
        format_table(header, 3, rows.into_iter())
    )
}

fn describe_backlog(backlog: &BacklogAtHeal) -> String {
    let channel_batches = backlog.parcel_count.zip(backlog.mean_parcel_size);
    let channel_batches = channel_batches
        .map(|(count, size)| format!(" in {} channel batches of {size:.1}", HumanCount(count)));
    format!(
        "Backlog at the heal: {} transfers{}; evicted on {} replicas; {} had background work",
        HumanCount(backlog.buffered_count),
        channel_batches.unwrap_or_default(),
        backlog.evicted_replica_count,
        backlog.background_work_replica_count
    )
}

fn describe_deferred_work(work: &DeferredWork) -> String {
    let describe = |seconds: Option<f64>| match seconds {
        Some(seconds) => format!("after {seconds:.1} s"),
        None => format!("not within the remaining {:.1} s of the steps", work.observed_seconds),
    };
    let credits = work.credit_reads_seconds.zip(work.feeds_seconds).map(|(by_id, feeds)| {
        format!("; credits read by id after {by_id:.1} s, and in feeds after {feeds:.1} s")
    });
    format!(
        "After the drain: remote reads current {}; background work finished {}{}",
        describe(work.remote_reads_current_seconds),
        describe(work.background_work_seconds),
        credits.unwrap_or_default()
    )
}

fn format_metrics(report: &Report) -> String {
    let metrics = [
        report.backlog_at_heal.as_ref().map(describe_backlog),
        describe_drain(report).map(|drain| format!("Drain: {drain}")),
        (report.checkpoint_covering_backlog_seconds)
            .map(|seconds| format!("       covered by a checkpoint after {seconds:.1} s")),
        report.find_busiest_link().map(|(source, destination, link)| {
            format!(
                "       largest backlog, {source} to {destination}: {} in {:.1} s, {:.1} Mbit/s of goodput",
                DecimalBytes(link.payload_bytes),
                link.seconds,
                link.goodput_mbit
            )
        }),
        report.deferred_work.as_ref().map(describe_deferred_work),
        report.wan_bytes_per_transfer.map(|bytes| format!("WAN: {bytes:.1} bytes per transfer")),
        (report.peak_replica_rss_bytes)
            .map(|bytes| format!("Peak memory of a replica: {}", BinaryBytes(bytes))),
        report.disk_bytes.map(|bytes| format!("Disk of all replicas: {}", DecimalBytes(bytes))),
        report.restart_seconds.map(|seconds| format!("Longest restart: {seconds:.2} s")),
    ];
    let mut lines: Vec<_> = metrics.into_iter().flatten().collect();
    for (kind, errors) in &report.request_errors {
        lines.push(format!(
            "Unanswered {kind} requests: {}, such as: {}",
            HumanCount(errors.count),
            errors.example
        ));
    }
    lines.join("\n")
}

pub(crate) fn describe_drain(report: &Report) -> Option<String> {
    let (count, seconds) = (HumanCount(report.buffered_count?), report.drain_seconds?);
    let endings = report.credited_count.zip(report.refunded_count).map(|(credited, refunded)| {
        format!(": {} credited, {} refunded", HumanCount(credited), HumanCount(refunded))
    });
    let endings = endings.unwrap_or_default();
    Some(format!("{count} held transfers final {seconds:.1} s after the heal{endings}"))
}

fn format_validity(report: &Report) -> String {
    let warnings = report.warnings.iter().map(|warning| format!("Warning: {warning}"));
    let unchecked = report.unchecked_expectations.iter();
    let unchecked = unchecked.map(|limit| format!("Not measured, so not checked: {limit}"));
    let reasons = report
        .invalid_reasons
        .iter()
        .map(|invalid_reason| format!("INVALID measurement: {invalid_reason}"));
    let verdict = match report.valid {
        Some(true) => Some("Valid measurement: the baseline was steady, and steal time was low"),
        Some(false) => None,
        None => Some("Validity unknown: it needs a baseline of 10 s and the hosts' steal time"),
    };
    Vec::from_iter(warnings.chain(unchecked).chain(reasons).chain(verdict.map(String::from)))
        .join("\n")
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
