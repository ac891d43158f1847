//! `zledger reconcile`: prints the reconciliation report and checks its equations.
//!
//! The equations also hold over a history that a region has rewritten, and say nothing about a
//! region without a report. So the command succeeds only if neither is the case.
//!
//! After 4 s without a covering checkpoint, a region is listed in `unwitnessed_regions`. A region other
//! than `--region` that gives no checkpoint or report within `--timeout` is in `unread_sources`. Both make
//! the result provisional; a replica in `unreachable_replicas` does not. `--require-final` adds only the
//! wait and the exit code to `verdict.is_final`. A replica of release 0.3 reports no flows, so they are
//! omitted unless a period is given.

mod equations;
mod finality;
mod flows;
mod text;
mod witnesses;

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::Args;
use futures_util::future::join_all;
use jiff::Timestamp;
use serde::Serialize;
use zledger_client::api::{BankReport, FlowReport, ProblemCode, Reconciliation};
use zledger_client::{Client, Error, FlowQuery};
use zledger_console::{Monitor, Overview};

use self::equations::find_violations;
use self::finality::{Conclusion, conclude};
use self::flows::{
    fetch_flows, fetch_period_end, find_flow_violations, merge_flows, pair_final_sides,
    wait_until_final,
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
    /// Exit with 0 for a provisional result, as while a region is cut off
    #[arg(long, conflicts_with = "require_final")]
    allow_provisional: bool,
    /// Wait up to --timeout until the period's transfers are final and a checkpoint proves it. Fail
    /// otherwise, if a region does not answer, or, without --from and --to, while any transfer is held
    #[arg(long)]
    require_final: bool,
    #[command(flatten)]
    options: Options,
}

impl Arguments {
    fn has_period(&self) -> bool {
        self.from.is_some() || self.to.is_some()
    }

    /// Returns whether `region` is reported, and not only asked for its side of a channel.
    fn is_reported(&self, region: &str) -> bool {
        self.region.as_deref().is_none_or(|it| it == region)
    }
}

/// What the command found, and what it could not check.
#[derive(Default, Serialize)]
struct Verdict {
    /// The equations that fail.
    violations: Vec<String>,
    /// The alarms that any replica reports.
    alarms: BTreeSet<String>,
    /// The open holds of each bank on each stopped channel.
    undecided_holds: Vec<String>,
    /// Each region that has no report, with the cause.
    unchecked_regions: BTreeMap<String, String>,
    /// The regions whose state at the report is in no checkpoint, so that no other region has
    /// compared it with their earlier history.
    unwitnessed_regions: Vec<String>,
    /// Why a replica's alarms, or the checkpoint or reports of a region other than `--region`, were not read.
    unread_sources: Vec<String>,
    /// The URLs that returned no status. A region works without a minority of its replicas.
    unreachable_replicas: Vec<String>,
    /// Whether nothing failed, every transfer of the period is final, and a checkpoint proves it.
    is_final: bool,
}

/// What the regions reported. Each part is missing if no region gave it.
#[derive(Default)]
struct Reports {
    ledger: Option<Reconciliation>,
    /// Both sides of each channel. With `--region`, only of its channels.
    flows: Option<FlowReport>,
    /// With `--region` and without a period: the other regions' reports, with only their rows to it.
    peer_ledgers: Vec<Reconciliation>,
    /// The regions that have links, and no URL in the cluster file.
    unlisted_regions: BTreeSet<String>,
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
        let (reports, mut verdict) = check_ledger(&session, &arguments).await?;
        let Conclusion { finality, exit_result } = conclude(&arguments, &reports, &verdict);
        let (Some(report), flows) = (&reports.ledger, reports.flows.as_ref()) else {
            return exit_result;
        };
        verdict.is_final = finality.is_ok();
        let mut text = format_report(report) + &flows.map(format_flows).unwrap_or_default();
        if verdict.list_failures().is_empty() {
            let response = finality.unwrap_or_else(|cause| format!("Not final: {cause}."));
            text += &format!("\n{}\n{response}", verdict.describe_success(report, flows));
        }
        let document = Document { report, flows, verdict: &verdict };
        print_document(arguments.options.json, &document, &text)?;
        exit_result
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
    let regions = only_region.clone().map_or_else(|| all_regions.clone(), |it| vec![it]);
    let (earlier_checkpoints, errors) = fetch_checkpoints(client, &all_regions).await;
    let mut verdict = Verdict::default();
    for (region, error) in &errors {
        verdict.add_read_error(arguments, region, "checkpoint", error);
    }
    // Asking these again would only repeat the timeout.
    let is_available = |it: &String| !matches!(errors.get(it), Some(Error::Unavailable(_)));
    let regions: Vec<_> = regions.into_iter().filter(is_available).collect();
    let peers = all_regions.iter().filter(|it| !arguments.is_reported(it));
    let peers: Vec<_> = peers.filter(|it| !errors.contains_key(*it)).cloned().collect();
    let queried_regions = [&regions[..], &peers].concat();
    if require_final {
        wait_for_first_checkpoint(client, &queried_regions).await;
    }
    let end = if to.is_some() { to } else { fetch_period_end(client, &regions).await };
    if let Some((from, end)) = from.zip(end) {
        ensure!(from <= end, "--from is {from}; expected at most the period's end, {end}");
    }
    let query = FlowQuery { from, to: end, bank, waits_for_checkpoint: false };
    if require_final {
        wait_until_final(client, &queried_regions, query, only_region.as_deref()).await;
    }
    // Only the source knows its holds: a checkpoint lacks those of a region that is cut off.
    let peer_queries = peers.iter().filter(|_| !arguments.has_period());
    let peer_queries = peer_queries.map(|region| client.wait_for_reconciliation(region, bank));
    let queries = regions.iter().map(|region| client.wait_for_reconciliation(region, bank));
    let (results, peer_results) = tokio::join!(join_all(queries), join_all(peer_queries));
    let reports = verdict.collect_reports(arguments, regions.iter().zip(results));
    let mut peer_ledgers = verdict.collect_reports(arguments, peers.iter().zip(peer_results));
    for report in &mut peer_ledgers {
        report.banks.retain(|row| arguments.is_reported(&row.destination));
    }
    verdict.violations.extend(find_violations(&reports)?);
    let (report, mut flows) = (merge_reports(reports), None);
    if let Some(report) = &report {
        verdict.undecided_holds = list_undecided_holds(report);
        verdict.violations.extend(find_rollbacks(report, &earlier_checkpoints));
        let mut idle_timeout = WITNESS_IDLE_TIMEOUT;
        if require_final && report.stopped_regions.is_empty() {
            idle_timeout =
                idle_timeout.max(client.get_timeout().saturating_sub(start_time.elapsed()));
        }
        verdict.unwitnessed_regions = wait_for_witnesses(client, report, idle_timeout).await;
        let sources = report.sources.keys().map(ToString::to_string);
        let flow_regions = Vec::from_iter(sources.chain(peers));
        // The period ends with a whole second, which the regions may not have signed yet.
        let is_quiet = report.banks.iter().all(|row| row.open.count == 0);
        if !require_final && to.is_none() && is_quiet && verdict.check_not_provisional().is_ok() {
            let client = client.with_timeout(client.get_timeout().min(WITNESS_IDLE_TIMEOUT));
            wait_until_final(&client, &flow_regions, query, only_region.as_deref()).await;
        }
        flows = verdict.check_flows(client, arguments, &flow_regions, query).await?;
    }
    let overview = Monitor::new(config)?.poll_overview().await;
    verdict.add_alarms(&overview, report.as_ref());
    let names = overview.links.iter().map(|link| &link.destination);
    let unlisted_regions: BTreeSet<_> =
        names.filter(|it| !all_regions.contains(it)).cloned().collect();
    for name in unlisted_regions.iter().filter(|_| only_region.is_none()) {
        let cause = "the cluster file has no URL of it; add one, or pass --region";
        verdict.unchecked_regions.insert(name.clone(), cause.into());
    }
    Ok((Reports { ledger: report, flows, peer_ledgers, unlisted_regions }, verdict))
}

impl Verdict {
    /// A region other than `--region` only makes the result provisional, without `--require-final`.
    /// With `--allow-provisional` and no `--region`, so does each one that is unreachable.
    fn add_read_error(&mut self, arguments: &Arguments, region: &str, item: &str, error: &Error) {
        let is_outage = arguments.allow_provisional
            && arguments.region.is_none()
            && matches!(error, Error::Unavailable(_));
        if arguments.require_final || arguments.is_reported(region) && !is_outage {
            self.unchecked_regions.insert(region.into(), error.to_string());
        } else {
            self.unread_sources.push(format!("{region} gave no {item}: {error}"));
        }
    }

    fn collect_reports<'a, Report>(
        &mut self,
        arguments: &Arguments,
        results: impl Iterator<Item = (&'a String, Result<Report, Error>)>,
    ) -> Vec<Report> {
        let mut reports = Vec::new();
        for (region, result) in results {
            match result {
                Ok(report) => reports.push(report),
                Err(error) if error.has_code(ProblemCode::InternalError) => {
                    self.violations.push(format!("{region}: {error}"));
                }
                Err(error) => self.add_read_error(arguments, region, "report", &error),
            }
        }
        reports
    }

    /// Reads and compares the flows of `regions`. A replica of release 0.3 has none, which is an
    /// error only for a period.
    async fn check_flows(
        &mut self,
        client: &Client,
        arguments: &Arguments,
        regions: &[String],
        query: FlowQuery,
    ) -> Result<Option<FlowReport>> {
        let query = FlowQuery { waits_for_checkpoint: true, ..query };
        let results = fetch_flows(client, regions, query, arguments.region.as_deref()).await;
        let mut errors = results.iter().filter_map(|result| result.as_ref().err());
        if !arguments.has_period() && errors.any(|error| error.has_code(ProblemCode::NotFound)) {
            return Ok(None);
        }
        let flows = merge_flows(self.collect_reports(arguments, regions.iter().zip(results)));
        self.violations.extend(flows.as_ref().map_or(Ok(Vec::new()), find_flow_violations)?);
        Ok(flows)
    }

    fn add_alarms(&mut self, overview: &Overview, report: Option<&Reconciliation>) {
        self.alarms.extend(overview.iter_alarm_notices().map(|notice| notice.text.clone()));
        self.unread_sources.extend_from_slice(&overview.unchecked);
        let unreachable = overview.regions.values().flatten().filter(|it| it.status.is_none());
        self.unreachable_replicas.extend(unreachable.map(|replica| replica.url.clone()));
        // The replica that gave a report may have stopped answering since.
        let stopped = report.iter().flat_map(|report| &report.stopped_regions);
        if self.alarms.is_empty() {
            self.alarms.extend(stopped.map(|name| format!("ALARM: {name} is stopped.")));
        }
    }

    /// Returns whether a check has failed, as opposed to not having run.
    fn has_fault(&self) -> bool {
        !(self.alarms.is_empty() && self.undecided_holds.is_empty() && self.violations.is_empty())
    }

    fn list_failures(&self) -> Vec<String> {
        let unchecked = self.unchecked_regions.iter();
        let unchecked =
            unchecked.map(|(region, cause)| format!("{region} was not checked: {cause}"));
        self.alarms
            .iter()
            .chain(&self.undecided_holds)
            .chain(&self.violations)
            .cloned()
            .chain(unchecked)
            .collect()
    }

    fn check_not_provisional(&self) -> Result<()> {
        let regions = self.unwitnessed_regions.join(", ");
        ensure!(regions.is_empty(), "no checkpoint has the current state of {regions}");
        ensure!(self.unread_sources.is_empty(), "not checked: {}", self.unread_sources.join(" "));
        Ok(())
    }

    fn describe_success(&self, report: &Reconciliation, flows: Option<&FlowReport>) -> String {
        let channel_count = flows.map_or(0, |flows| pair_final_sides(flows).count());
        let sources =
            Vec::from_iter(report.sources.keys().map(|region| region.as_str())).join(", ");
        let totals = if report.totals.is_empty() { "but no totals" } else { "and the totals" };
        let verdict: String = match &self.unwitnessed_regions[..] {
            [] if self.unread_sources.is_empty() => "All equations hold.".into(),
            [] => {
                "Provisional: the figures balance, but a fault that only those know of would not \
                   have been found."
                    .into()
            }
            regions => format!(
                "Provisional: the figures balance, but no checkpoint has the current state of {}, \
                 so a rewritten history there would not have been found.",
                regions.join(", ")
            ),
        };
        let unreachable =
            self.unreachable_replicas.iter().map(|it| format!("{it} gave no status."));
        let gaps = unreachable.chain(self.unread_sources.iter().cloned());
        let gaps: String = gaps.map(|gap| format!("not checked: {gap}\n")).collect();
        format!(
            "Checked: the rows from {sources}, {totals}.\n\
             Channels whose two sides are final and were compared: {channel_count}.\n{gaps}{verdict}"
        )
    }
}

fn list_undecided_holds(report: &Reconciliation) -> Vec<String> {
    let rows = report.banks.iter().filter(|row| {
        [&row.source, &row.destination]
            .iter()
            .any(|region| report.stopped_regions.contains(*region))
    });
    let descriptions = rows.filter_map(|row| {
        let BankReport { source, destination, bank, currency, open, .. } = row;
        let (count, amount, id) = (open.count, &open.amount, row.oldest_open.as_ref()?.id);
        Some(format!(
            "no evidence has decided the holds of bank {bank} on the stopped channel from {source} \
             to {destination}: count {count}, {amount} {currency}, oldest {id}"
        ))
    });
    descriptions.collect()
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
