//! `zledger audit watch`.

use std::io::{self, Write};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::Args;
use zledger_audit::{Finding, Incident, WatchReport, WatchState, watch_once};

use super::{ClusterOptions, create_runtime, get_evidence_path, save_evidence};
use crate::escape::escape_value;

/// `--once` repeats an incomplete round after this long, since an election ends within a second.
const RETRY_DELAY: Duration = Duration::from_millis(250);

#[derive(Args)]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterOptions,
    /// The file of what this watcher has pinned, which others may get. It is created if it does not
    /// exist, and so is FILE.private
    #[arg(long, value_name = "FILE")]
    state: PathBuf,
    /// Another watcher's state file, which the chains must extend too. May be repeated
    #[arg(long, value_name = "FILE")]
    compare: Vec<PathBuf>,
    /// Where to write the evidence of a finding [default: the state file plus .evidence.json]
    #[arg(long, value_name = "OUT")]
    evidence: Option<PathBuf>,
    /// Check once and exit. Fails if a region cannot be checked within the timeout
    #[arg(long)]
    once: bool,
    /// The time between two rounds
    #[arg(long, default_value_t = 1000, value_name = "MILLISECONDS")]
    interval_ms: u64,
    /// Print one JSON line for each round
    #[arg(long)]
    json: bool,
}

pub fn run(arguments: &Arguments, output: &mut impl Write) -> Result<Vec<Finding>> {
    let cluster = arguments.cluster.open_cluster()?;
    let (genesis, runtime) = (cluster.genesis(), create_runtime()?);
    let mut state = match arguments.state.try_exists()? {
        true => WatchState::load(&arguments.state, genesis)?,
        false => WatchState::new(genesis),
    };
    let deadline =
        Instant::now() + Duration::from_secs(arguments.cluster.connection.timeout.into());
    let mut printed_incident_count = 0;
    loop {
        let other_watchers = arguments.compare.iter().map(|path| WatchState::load(path, genesis));
        let other_watchers = other_watchers.collect::<Result<Vec<_>>>()?;
        let report = runtime.block_on(watch_once(&cluster, &mut state, &other_watchers));
        let has_response = report.regions.values().any(|region| region.replica_count > 0);
        if has_response && let Err(error) = state.save(&arguments.state, genesis) {
            if report.findings.is_empty() {
                return Err(error);
            }
            eprintln!("error: {error:#}");
        }
        let unchecked = list_unchecked_regions(&report);
        let is_conclusive = unchecked.is_empty() || !report.findings.is_empty();
        if arguments.once && !is_conclusive && Instant::now() + RETRY_DELAY < deadline {
            std::thread::sleep(RETRY_DELAY);
            continue;
        }
        save_evidence(&report.findings, &get_evidence_path(&arguments.evidence, &arguments.state));
        match arguments.json {
            true => writeln!(output, "{}", serde_json::to_string(&report)?)?,
            false => write_report(output, &report, printed_incident_count)?,
        }
        printed_incident_count = report.incidents.len();
        output.flush()?;
        if arguments.once || !report.findings.is_empty() {
            ensure!(is_conclusive, "these regions were not checked: {}", unchecked.join(", "));
            return Ok(report.findings);
        }
        std::thread::sleep(Duration::from_millis(arguments.interval_ms));
    }
}

fn list_unchecked_regions(report: &WatchReport) -> Vec<&str> {
    let unchecked = report.regions.iter().filter(|(_, region)| region.unavailable.is_some());
    unchecked.map(|(name, _)| name.as_str()).collect()
}

fn write_report(
    output: &mut impl Write,
    report: &WatchReport,
    printed_incident_count: usize,
) -> io::Result<()> {
    for incident in &report.incidents[printed_incident_count..] {
        writeln!(output, "incident: {incident}")?;
    }
    write!(output, "checkpoint {}, root {}", report.checkpoint, report.root)?;
    for (name, region) in &report.regions {
        write!(
            output,
            "; {name} at height {} on {} replicas",
            region.height, region.replica_count
        )?;
    }
    writeln!(output)?;
    for Incident { region, epoch, base_height, .. } in &report.uncompared {
        writeln!(
            output,
            "not checked: the pins of {region} above height {base_height} in a state that may \
             precede its epoch {epoch}"
        )?;
    }
    if report.are_heads_withheld {
        writeln!(output, "not checked: the heads in the checkpoints, which a bank may not read")?;
    }
    for (name, region) in &report.regions {
        match (&region.unavailable, &region.unchecked_replicas[..]) {
            (Some(cause), _) => writeln!(output, "not checked: {}", escape_value(cause))?,
            (None, []) => {}
            // A finding ends the check of its region, whichever replicas have answered.
            (None, indexes) if region.replica_count == 0 => {
                writeln!(output, "not checked: replicas {indexes:?} of {name}, after a finding")?
            }
            (None, indexes) => writeln!(
                output,
                "not checked: replicas {indexes:?} of {name} answered at no URL of the cluster file"
            )?,
        }
    }
    Ok(())
}
