//! `zledger reconcile`: prints the reconciliation report and checks its equations.
//!
//! The equations also hold over a history that a region has rewritten, and say nothing about a
//! region without a report. So the command succeeds only if neither is the case.

mod equations;
mod flows;
mod text;
mod witnesses;

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use futures_util::future::join_all;
use jiff::Timestamp;
use serde::Serialize;
use zledger_client::api::{FlowReport, ProblemCode, Reconciliation};
use zledger_client::{Client, Error, FlowQuery};
use zledger_console::{Monitor, Overview};

use self::equations::find_violations;
use self::flows::{
    fetch_flows, fetch_period_end, find_flow_violations, merge_flows, pair_final_sides,
    prove_finality, wait_until_final,
};
use self::text::{format_flows, format_report};
use self::witnesses::{
    fetch_checkpoints, find_rollbacks, wait_for_first_checkpoint, wait_for_witnesses,
};
use super::{Options, Session, output::print_document, parse_time, run_to_completion};

/// With working links, checkpoints get a newer head of each region about once a second.
const WITNESS_IDLE_TIMEOUT: Duration = Duration::from_secs(4);

#[derive(Args)]
pub struct Arguments {
    /// The region to ask [default: all]
    #[arg(long)]
    region: Option<String>,
    /// Report only this bank [default: all that the credential may see]
    #[arg(long)]
    bank: Option<u16>,
    /// Report the flows of the transfers that were held from this time on [default: the start of
    /// the ledger]
    #[arg(long, value_parser = parse_time, value_name = "TIME")]
    from: Option<Timestamp>,
    /// Report the flows of the transfers that were held before this time [default: now]
    #[arg(long, visible_alias = "held-before", value_parser = parse_time, value_name = "TIME")]
    to: Option<Timestamp>,
    /// Wait up to --timeout until those transfers are final and a checkpoint proves it, or else fail
    #[arg(long)]
    require_final: bool,
    #[command(flatten)]
    options: Options,
}

/// What the command found, and what it could not check.
#[derive(Default, Serialize)]
struct Verdict {
    /// The equations that fail.
    violations: Vec<String>,
    /// The alarms that any replica reports.
    alarms: BTreeSet<String>,
    /// Each region that has no report, with the cause.
    unchecked_regions: BTreeMap<String, String>,
    /// The regions whose state at the report is in no checkpoint, so that no other region has
    /// compared it with their earlier history.
    unwitnessed_regions: Vec<String>,
    /// Whether nothing failed, every transfer of the period is final, and a checkpoint proves it.
    is_final: bool,
}

/// What the regions reported. Each part is missing if no region gave it.
struct Reports {
    ledger: Option<Reconciliation>,
    flows: Option<FlowReport>,
}

#[derive(Serialize)]
struct Document<'a> {
    #[serde(flatten)]
    report: &'a Reconciliation,
    flows: Option<&'a FlowReport>,
    verdict: &'a Verdict,
}

pub fn run(arguments: Arguments) -> Result<()> {
    run_to_completion(async {
        let session = arguments.options.open_session("auditor")?;
        let (Reports { ledger, flows }, mut verdict) = check_ledger(&session, &arguments).await?;
        let (failures, flows) = (verdict.list_failures().join("\n  "), flows.as_ref());
        let report = &ledger.with_context(|| {
            format!("no region returned a reconciliation report:\n  {failures}")
        })?;
        let finality = prove_finality(flows, &verdict.unwitnessed_regions);
        verdict.is_final = failures.is_empty() && finality.is_ok();
        let mut text = format_report(report) + &flows.map(format_flows).unwrap_or_default();
        if failures.is_empty() {
            let response = finality.clone().unwrap_or_else(|cause| format!("Not final: {cause}."));
            text += &format!("\n{}\n{response}", verdict.describe_success(report, flows));
        }
        let document = Document { report, flows, verdict: &verdict };
        print_document(arguments.options.json, &document, &text)?;
        ensure!(failures.is_empty(), "the ledger does not reconcile:\n  {failures}");
        match finality {
            Err(cause) if arguments.require_final => bail!("the report is not final: {cause}"),
            _ => Ok(()),
        }
    })
}

/// Reports `--region`, or else all. Alarms are read last, and from every region.
async fn check_ledger(
    Session { client, config, .. }: &Session,
    arguments: &Arguments,
) -> Result<(Reports, Verdict)> {
    let &Arguments { region: ref only_region, bank, from, to, require_final, .. } = arguments;
    let start_time = Instant::now();
    let all_regions: Vec<_> = config.regions.keys().cloned().collect();
    let regions = only_region.clone().map_or_else(|| all_regions.clone(), |region| vec![region]);
    if require_final {
        wait_for_first_checkpoint(client, &regions).await;
    }
    let end = if to.is_some() { to } else { fetch_period_end(client, &regions).await };
    if let Some((from, end)) = from.zip(end) {
        ensure!(from <= end, "--from is {from}; expected at most the period's end, {end}");
    }
    let query = FlowQuery { from, to: end, bank, waits_for_checkpoint: false };
    if require_final {
        wait_until_final(client, &regions, query).await;
    }
    let earlier_checkpoints = fetch_checkpoints(client, &all_regions).await;
    let mut verdict = Verdict::default();
    let queries = regions.iter().map(|region| client.wait_for_reconciliation(region, bank));
    let reports = verdict.collect_reports(regions.iter().zip(join_all(queries).await));
    verdict.violations.extend(find_violations(&reports)?);
    let (report, mut flows) = (merge_reports(reports), None);
    if let Some(report) = &report {
        verdict.violations.extend(find_rollbacks(report, &earlier_checkpoints));
        let mut idle_timeout = WITNESS_IDLE_TIMEOUT;
        if require_final && report.stopped_regions.is_empty() {
            idle_timeout =
                idle_timeout.max(client.get_timeout().saturating_sub(start_time.elapsed()));
        }
        verdict.unwitnessed_regions = wait_for_witnesses(client, report, idle_timeout).await;
        let is_required = require_final || from.is_some() || to.is_some();
        flows = verdict.check_flows(client, report, query, is_required).await?;
    }
    let overview = Monitor::new(config)?.poll_overview().await;
    verdict.add_alarms(&overview, report.as_ref());
    let names = overview.links.iter().map(|link| &link.destination);
    for name in names.filter(|name| only_region.is_none() && !all_regions.contains(name)) {
        let cause = "the cluster file has no URL of it; add one, or pass --region";
        verdict.unchecked_regions.insert(name.clone(), cause.into());
    }
    Ok((Reports { ledger: report, flows }, verdict))
}

impl Verdict {
    fn collect_reports<'a, Report>(
        &mut self,
        results: impl Iterator<Item = (&'a String, Result<Report, Error>)>,
    ) -> Vec<Report> {
        let mut reports = Vec::new();
        for (region, result) in results {
            match result {
                Ok(report) => reports.push(report),
                Err(error) if error.has_code(ProblemCode::InternalError) => {
                    self.violations.push(format!("{region}: {error}"));
                }
                Err(error) => _ = self.unchecked_regions.insert(region.clone(), error.to_string()),
            }
        }
        reports
    }

    /// Reads and compares the flows of the sources of `report`. A replica of release 0.1 has none,
    /// which is a failure only if the result `is_required`.
    async fn check_flows(
        &mut self,
        client: &Client,
        report: &Reconciliation,
        query: FlowQuery,
        is_required: bool,
    ) -> Result<Option<FlowReport>> {
        let regions = Vec::from_iter(report.sources.keys().map(ToString::to_string));
        let query = FlowQuery { waits_for_checkpoint: true, ..query };
        let results = fetch_flows(client, &regions, query).await;
        let mut errors = results.iter().filter_map(|result| result.as_ref().err());
        if !is_required && errors.any(|error| error.has_code(ProblemCode::NotFound)) {
            return Ok(None);
        }
        let flows = merge_flows(self.collect_reports(regions.iter().zip(results)));
        self.violations.extend(flows.as_ref().map_or(Ok(Vec::new()), find_flow_violations)?);
        Ok(flows)
    }

    fn add_alarms(&mut self, overview: &Overview, report: Option<&Reconciliation>) {
        self.alarms.extend(overview.iter_alarm_notices().map(|notice| notice.text.clone()));
        // The replica that gave a report may have stopped answering since.
        let stopped = report.iter().flat_map(|report| &report.stopped_regions);
        if self.alarms.is_empty() {
            self.alarms.extend(stopped.map(|name| format!("ALARM: {name} is stopped.")));
        }
    }

    fn list_failures(&self) -> Vec<String> {
        let unchecked = self.unchecked_regions.iter();
        let unchecked =
            unchecked.map(|(region, cause)| format!("{region} was not checked: {cause}"));
        self.alarms.iter().chain(&self.violations).cloned().chain(unchecked).collect()
    }

    fn describe_success(&self, report: &Reconciliation, flows: Option<&FlowReport>) -> String {
        let channel_count = flows.map_or(0, |flows| pair_final_sides(flows).count());
        let sources =
            Vec::from_iter(report.sources.keys().map(|region| region.as_str())).join(", ");
        let totals = if report.totals.is_empty() { "but no totals" } else { "and the totals" };
        let verdict: String = match &self.unwitnessed_regions[..] {
            [] => "All equations hold.".into(),
            regions => format!(
                "Provisional: the figures balance, but no checkpoint has the current state of {}, \
                 so a rewritten history there would not have been found.",
                regions.join(", ")
            ),
        };
        format!(
            "Checked: the rows from {sources}, {totals}.\n\
             Channels whose two sides are final and were compared: {channel_count}.\n{verdict}"
        )
    }
}

/// Returns the newest checkpoint's figures with every region's bank rows. A checkpoint covers
/// whatever an earlier one does.
fn merge_reports(mut reports: Vec<Reconciliation>) -> Option<Reconciliation> {
    reports.sort_by_key(|report| report.checkpoint);
    let mut merged = reports.pop()?;
    for report in reports {
        merged.sources.extend(report.sources);
        merged.stopped_regions.extend(report.stopped_regions);
        merged.banks.extend(report.banks);
    }
    merged.banks.sort_by(|first, second| first.source.cmp(&second.source));
    Some(merged)
}
