//! The tables of a run's drains.

use indicatif::HumanCount;

use super::{format_metric, format_table};
use crate::report::{DrainReport, Report, RoleCost};

/// A thread with less CPU time per transfer is only in the JSON report.
const MIN_THREAD_CPU_NS: f64 = 3.0;

/// Lists the drains if there are several. The summary describes the last one anyway.
pub fn format_drains(report: &Report) -> String {
    if report.drains.len() < 2 {
        return String::new();
    }
    let format_row = |(number, drain): (usize, &DrainReport)| {
        let work = &drain.deferred_work;
        [
            number.to_string(),
            HumanCount(drain.buffered_count).to_string(),
            format_metric(Some(drain.seconds), 1),
            format_metric(work.checkpoint_seconds, 1),
            format_metric(work.credit_reads_seconds, 1),
            format_metric(work.feeds_seconds, 1),
            format_metric(work.remote_reads_current_seconds, 1),
            format_metric(work.background_work_seconds, 1),
        ]
    };
    let header = [
        "drain",
        "transfers",
        "s",
        "checkpoint",
        "by id",
        "feeds",
        "remote reads",
        "background work",
    ];
    let table = format_table(header, 1, (1..).zip(&report.drains).map(format_row));
    format!("Drains (duration, and the seconds from its end)\n{table}")
}

pub fn format_costs(report: &Report) -> String {
    let mut rows = Vec::new();
    for (number, drain) in (1..).zip(&report.drains) {
        for (name, costs) in [
            ("gross", &drain.gross_cost),
            ("net", &drain.cost),
            ("after, net", &drain.deferred_cost),
        ] {
            let Some(costs) = costs else { continue };
            for (role, cost) in [("leader", &costs.leader), ("follower", &costs.follower)] {
                rows.extend(cost.as_ref().map(|cost| (format!("{number}, {name}"), role, cost)));
            }
        }
    }
    if rows.is_empty() {
        return String::new();
    }
    let format_row = |(name, role, cost): &(String, &str, &RoleCost)| {
        [
            name.clone(),
            (*role).to_owned(),
            format!("{:.0}", cost.cpu_ns),
            format!("{:.1}", cost.written_bytes),
            format!("{:.1}", cost.read_bytes),
            format!("{:.1}", cost.peer_sent_bytes),
            format!("{:.1}", cost.wan_sent_bytes),
        ]
    };
    let header = ["drain", "role", "CPU ns", "written B", "read B", "to peers B", "to WAN B"];
    let table = format_table(header, 2, rows.iter().map(format_row));
    let threads =
        rows.iter().map(|(name, role, cost)| format!("\n  {name}, {role}: {}", list_threads(cost)));
    format!(
        "Cost of a drained transfer on one replica\n{table}\nCPU ns by thread{}",
        threads.collect::<String>()
    )
}

fn list_threads(cost: &RoleCost) -> String {
    let mut threads: Vec<_> = cost.threads.iter().map(|(name, it)| (name, it.cpu_ns)).collect();
    threads.retain(|&(_, cpu_ns)| cpu_ns.abs() >= MIN_THREAD_CPU_NS);
    threads.sort_by(|first, second| second.1.total_cmp(&first.1));
    Vec::from_iter(threads.iter().map(|(name, cpu_ns)| format!("{name} {cpu_ns:.0}"))).join(", ")
}
