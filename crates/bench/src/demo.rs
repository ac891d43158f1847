//! The demo: the outage scenario, sized to the machine and told for a first-time user.

use indicatif::HumanCount;
use zledger_client::api;

use crate::parallel::count_cores;
use crate::report::Report;
use crate::scenario::{Action, Rate, Scenario};
use crate::summary::{describe_drain, format_metric, format_table, format_verdict, list_phases};

/// The demo has the full peak load from this many cores on, and a proportional share below.
const FULL_SIZE_CORE_COUNT: usize = 24;

/// Returns the demo's scenario for this machine.
pub fn build_demo_scenario() -> Scenario {
    scale_scenario(count_cores())
}

fn scale_scenario(core_count: usize) -> Scenario {
    let mut scenario = Scenario::parse(include_str!("demo.toml")).expect("demo.toml is valid");
    let scale = core_count.min(FULL_SIZE_CORE_COUNT) as f64 / FULL_SIZE_CORE_COUNT as f64;
    let scale_count = |count: f64| (count * scale / 10.0).round().max(1.0) * 10.0;
    scenario.account_count = scale_count(scenario.account_count.into()) as u32;
    let load = &mut scenario.load;
    let Rate::OpenLoop(full_rate) = load.transfers_per_second else {
        unreachable!("demo.toml has a fixed rate")
    };
    let rate = scale_count(full_rate);
    load.transfers_per_second = Rate::OpenLoop(rate);
    load.local_reads_per_second = scale_count(load.local_reads_per_second);
    load.remote_reads_per_second = scale_count(load.remote_reads_per_second);
    for step in &mut scenario.steps {
        step.caption = Some(match (&mut step.action, step.label.as_deref()) {
            (Action::Cut(_), _) => "Cutting every link between the regions".into(),
            (Action::Heal(_), _) => "Restoring the links".into(),
            (Action::Drain { .. }, _) => {
                "Reconciling: each destination credits or refuses each held transfer".into()
            }
            (Action::Backlog { transfers, .. }, _) => {
                *transfers = scale_count(*transfers as f64) as u64;
                format!(
                    "Fast-forwarding the outage: {} more cross-region transfers per region",
                    HumanCount(*transfers)
                )
            }
            (_, Some("baseline")) => format!(
                "Settling {} transfers/s per region, 15% of them cross-region",
                HumanCount(rate as u64)
            ),
            (_, Some("outage")) => {
                "Settling locally; cross-region transfers are held at their source".into()
            }
            (_, Some(_)) => "Settling normally again".into(),
            (_, None) => "Connecting the banks".into(),
        });
    }
    scenario
}

/// Returns what the demo prints after its run.
pub fn format_demo_result(report: &Report) -> String {
    let mut sections = Vec::new();
    if let (true, Some(reconciliation), Some(proof)) =
        (report.passed, &report.reconciliation, &report.sample_proof)
    {
        sections.push(format_phases(report));
        sections.extend(describe_drain(report).map(|drain| format!("The backlog\n  {drain}")));
        sections.push(format_reconciliation(reconciliation));
        sections.push(format_proof(proof));
    }
    sections.push(format_verdict(report));
    sections.join("\n\n")
}

fn format_phases(report: &Report) -> String {
    let rows = list_phases(report).into_iter().map(|(label, phase)| {
        let regions = phase.regions.values();
        let rate: f64 = regions.clone().map(|region| region.transfers_per_second).sum();
        [
            label.clone(),
            HumanCount(rate.round() as u64).to_string(),
            format_metric(
                regions.clone().filter_map(|region| region.local_p50_ms).reduce(f64::max),
                1,
            ),
            format_metric(
                regions.clone().filter_map(|region| region.local_p99_ms).reduce(f64::max),
                1,
            ),
            regions.map(|region| region.error_count).sum::<u64>().to_string(),
        ]
    });
    let table =
        format_table(["phase", "transfers/s", "local p50 ms", "local p99 ms", "errors"], 1, rows);
    format!("Settlement in all regions (latency of the slowest)\n{table}")
}

fn format_reconciliation(reconciliation: &api::Reconciliation) -> String {
    let corridors = reconciliation.channels.chunk_by(|first, second| {
        (&first.source, &first.destination) == (&second.source, &second.destination)
    });
    let corridor_rows = corridors.map(|currencies| {
        let sum = |get_tally: fn(&api::ChannelReport) -> &api::Tally| {
            HumanCount(currencies.iter().map(|channel| get_tally(channel).count).sum()).to_string()
        };
        [
            format!("{} -> {}", currencies[0].source, currencies[0].destination),
            sum(|channel| &channel.sent),
            sum(|channel| &channel.credited),
            sum(|channel| &channel.refunded),
            sum(|channel| &channel.open),
        ]
    });
    let total_rows = reconciliation.totals.iter().map(|(currency, totals)| {
        [currency.as_str(), &totals.issued, &totals.available, &totals.in_flight].map(String::from)
    });
    format!(
        "Reconciliation report at checkpoint {}\n{}\n\n{}",
        reconciliation.checkpoint,
        format_table(["transfers", "sent", "credited", "refunded", "open"], 1, corridor_rows),
        format_table(["money", "issued", "in accounts", "in flight"], 1, total_rows),
    )
}

fn format_proof(proof: &api::Proof) -> String {
    let api::TransferRequest { id, debit_account, credit_account, amount, currency, .. } =
        &proof.transfer;
    let mut lines = vec![
        format!("A proof, verified offline against the root of checkpoint {}", proof.checkpoint),
        format!("  root      {}", proof.root),
        format!("  transfer  {id}"),
        format!("            {amount} {currency} from {debit_account} to {credit_account}"),
    ];
    for step in &proof.steps {
        lines.push(format!("  {:<9} in {}", step.kind.to_string(), step.format_location()));
    }
    lines.join("\n")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_load_scales_with_the_cores_and_the_cluster_does_not() {
        let (small, full) = (scale_scenario(1), scale_scenario(256));
        small.validate().unwrap();
        assert_eq!((small.regions.len(), small.replica_count), (3, 7));
        assert_eq!(full.load.transfers_per_second, Rate::OpenLoop(3000.0));
        assert!(small.account_count * 20 < full.account_count);
    }
}
