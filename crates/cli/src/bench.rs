//! `zledger bench`: runs a scenario, checks the clients' record and writes the report.

use std::fs::File;
use std::io::{self, Write};
use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use tokio::signal::unix::{SignalKind, signal};
use zledger_bench::{ClusterLocation, Progress, Report, RunOptions, Scenario};

/// Set-up, backlog and final lookups use these threads. The measured load has its own.
const MAX_WORKER_THREADS: usize = 8;

#[derive(Args)]
pub struct Arguments {
    /// The scenario file; see scenarios/
    scenario: PathBuf,
    /// Create, resume or drive the cluster in this directory, and keep its data [default: a
    /// temporary directory]
    #[arg(long = "dir", value_name = "DIR")]
    directory: Option<PathBuf>,
    /// Drive the running cluster that this cluster.json describes
    #[arg(long, value_name = "FILE", conflicts_with = "directory")]
    cluster: Option<PathBuf>,
    /// Run this program to cut and heal the links of --cluster, and to evict its backlog; see
    /// scripts/bench-hook
    #[arg(long, value_name = "FILE", requires = "cluster")]
    hook: Option<PathBuf>,
    /// Write the report to this file, as JSON
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
    /// Draw each region's backlog and local p99 over time in this file, as SVG
    #[arg(long, value_name = "FILE")]
    plot: Option<PathBuf>,
    /// Use this seed instead of the scenario's
    #[arg(long)]
    seed: Option<u64>,
    /// Run the replicas with this zledger binary, to measure another version [default: this one]
    #[arg(long, value_name = "FILE", conflicts_with = "cluster")]
    server_binary: Option<PathBuf>,
    /// Print the report as JSON instead of a summary
    #[arg(long)]
    json: bool,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let mut scenario = Scenario::read_file(&arguments.scenario)?;
    scenario.seed = arguments.seed.unwrap_or(scenario.seed);
    // An unwritable path must fail before the run, not after it.
    let create_file = |path: &PathBuf| {
        File::create(path).with_context(|| format!("cannot create {}", path.display()))
    };
    let report_file = arguments.report.as_ref().map(create_file).transpose()?;
    let plot_file = arguments.plot.as_ref().map(create_file).transpose()?;
    let location = match (arguments.cluster, arguments.directory) {
        (Some(path), _) => ClusterLocation::Existing(path),
        (None, Some(directory)) => ClusterLocation::Directory(directory),
        (None, None) => ClusterLocation::Temporary,
    };
    let binary = arguments.server_binary.map_or_else(std::env::current_exe, std::path::absolute)?;
    let hook = arguments.hook.map(std::path::absolute).transpose()?;
    let report = run_until_signal(
        scenario,
        RunOptions { binary, location, hook, progress: Progress::to_stderr() },
    )?;

    let json = serde_json::to_string_pretty(&report)?;
    if let Some(mut file) = report_file {
        writeln!(file, "{json}").context("cannot write the report")?;
    }
    if let Some(mut file) = plot_file {
        let svg = zledger_bench::draw_timeline(&report);
        file.write_all(svg.as_bytes()).context("cannot write the plot")?;
    }
    let output =
        if arguments.json { json } else { format!("\n{}", zledger_bench::format_summary(&report)) };
    writeln!(io::stdout(), "{output}")?;
    ensure_passed(&report)
}

/// Runs `scenario`. SIGINT, SIGTERM or SIGHUP stops its cluster and deletes its temporary data.
pub fn run_until_signal(scenario: Scenario, options: RunOptions) -> Result<Report> {
    let thread_count = std::thread::available_parallelism()?.get().min(MAX_WORKER_THREADS);
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(thread_count)
        .enable_all()
        .build()?;
    let result = runtime.block_on(async {
        let mut interrupt = signal(SignalKind::interrupt())?;
        let mut terminate = signal(SignalKind::terminate())?;
        let mut hangup = signal(SignalKind::hangup())?;
        tokio::select! {
            result = zledger_bench::run_scenario(scenario, options) => result,
            _ = interrupt.recv() => bail!("interrupted by SIGINT"),
            _ = terminate.recv() => bail!("interrupted by SIGTERM"),
            _ = hangup.recv() => bail!("interrupted by SIGHUP"),
        }
    });
    // An interrupted run does not wait for its checker.
    runtime.shutdown_background();
    result
}

/// Fails with the first cause unless `report` has passed.
pub fn ensure_passed(report: &Report) -> Result<()> {
    let violations = report
        .violations
        .iter()
        .map(|found| format!("{} is violated: {}", found.promise, found.examples[0]));
    let others = report.errors.iter().chain(&report.failed_expectations).cloned();
    let first_cause = violations.chain(others).next().unwrap_or_default();
    ensure!(report.passed, "the run failed: {}", first_cause.lines().next().unwrap_or_default());
    Ok(())
}
