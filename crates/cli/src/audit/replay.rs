//! `zledger audit replay`.

use std::io::{self, Write};
use std::num::NonZeroUsize;
use std::ops::ControlFlow;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use clap::{ArgGroup, Args};
use serde_json::json;
use zledger_audit::{
    ExcessReturn, Finding, ReplayOptions, ReplayReport, TableOptions, replay_export,
};
use zledger_config::{Access, write_file};

use super::{create_progress_bar, create_runtime, save_evidence};
use crate::escape::escape_value;

#[derive(Args)]
#[command(group(ArgGroup::new("tables").multiple(true)))]
pub struct Arguments {
    /// The directory that `audit export` wrote
    #[arg(value_name = "DIR")]
    directory: PathBuf,
    /// The ledger's trust-root.json
    #[arg(long, value_name = "FILE")]
    trust_root: PathBuf,
    /// Where to keep temporary files, from which an interrupted replay resumes [default: DIR]
    #[arg(long, value_name = "DIR")]
    work_directory: Option<PathBuf>,
    /// Where to write the evidence of a finding [default: evidence.json in the work directory]
    #[arg(long, value_name = "FILE")]
    evidence: Option<PathBuf>,
    /// Write the transfers, issuances and redemptions up to the checkpoint to this new CSV file
    #[arg(long, value_name = "FILE", group = "tables")]
    transfers: Option<PathBuf>,
    /// Write the balances at the checkpoint to this new CSV file
    #[arg(long, value_name = "FILE", group = "tables")]
    balances: Option<PathBuf>,
    /// The checkpoint of the CSV files [default: the last one that the export covers]
    #[arg(long, value_name = "NUMBER", requires = "tables")]
    checkpoint: Option<u64>,
    /// The number of threads that decode and hash, for each region
    #[arg(long, default_value = "2", value_name = "COUNT")]
    hash_threads: NonZeroUsize,
    /// The time between two saves of the state. Ctrl-C saves it too
    #[arg(long, default_value_t = 60, value_name = "SECONDS")]
    save_interval: u64,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

pub fn run(arguments: &Arguments, output: &mut impl Write) -> Result<Vec<Finding>> {
    let genesis = zledger_config::load_trust_root(&arguments.trust_root)?;
    let options = ReplayOptions {
        work_directory: arguments.work_directory.as_ref().unwrap_or(&arguments.directory).clone(),
        hash_thread_count: arguments.hash_threads,
        save_interval: Duration::from_secs(arguments.save_interval),
        state_key: load_state_key().unwrap_or_else(|error| {
            eprintln!("warning: this replay cannot be resumed: {error:#}");
            rand::random()
        }),
        tables: TableOptions {
            transfers_path: arguments.transfers.clone(),
            balances_path: arguments.balances.clone(),
            checkpoint: arguments.checkpoint,
        },
    };
    let runtime = create_runtime()?;
    let interrupt = runtime.spawn(tokio::signal::ctrl_c());
    let bar = create_progress_bar("Replaying {wide_bar} {bytes}/{total_bytes}, {eta} left");
    let start_time = Instant::now();
    let result = replay_export(&arguments.directory, &genesis, &options, |byte_count, total| {
        bar.set_length(total);
        bar.set_position(byte_count);
        if interrupt.is_finished() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    });
    bar.finish_and_clear();
    let (report, seconds) = (result?, start_time.elapsed().as_secs_f64());
    let default_path = options.work_directory.join("evidence.json");
    save_evidence(&report.findings, arguments.evidence.as_ref().unwrap_or(&default_path));
    if report.tables.is_none() && (arguments.transfers.is_some() || arguments.balances.is_some()) {
        eprintln!("warning: no CSV file was written, because the replay has a finding");
    }
    if arguments.json {
        let mut document = json!(report);
        document["seconds"] = seconds.into();
        writeln!(output, "{document}")?;
    } else {
        write_report(output, &report, seconds)?;
    }
    Ok(report.findings)
}

/// Returns this user's key, which is created at its first use and is never kept with an export.
fn load_state_key() -> Result<[u8; 16]> {
    let directory = std::env::var_os("XDG_STATE_HOME").map(PathBuf::from);
    let directory = (directory.filter(|it| it.is_absolute()))
        .or_else(|| Some(std::env::home_dir()?.join(".local/state")))
        .context("neither XDG_STATE_HOME nor HOME is set")?;
    let path = directory.join("zledger/replay.key");
    if let Some(key) = std::fs::read(&path).ok().and_then(|bytes| bytes.try_into().ok()) {
        return Ok(key);
    }
    let key: [u8; 16] = rand::random();
    write_file(&path, &key, Access::OwnerOnly)?;
    Ok(key)
}

fn write_report(output: &mut impl Write, report: &ReplayReport, seconds: f64) -> io::Result<()> {
    for (name, region) in &report.regions {
        writeln!(
            output,
            "{name}: {} blocks, {} events, {} accounts",
            region.height, region.event_count, region.account_count
        )?;
        if let Some(height) = region.start_root_height {
            writeln!(
                output,
                "{name}: started at the state root of block {height}; no earlier block or id was checked"
            )?;
        }
        if let Some(height) = region.last_root_height {
            writeln!(
                output,
                "{name}: {} state roots recomputed, the last of block {height}",
                region.root_count
            )?;
        }
    }
    for channel in &report.channels {
        writeln!(
            output,
            "{} -> {}: {} sent, {} released, {} refunded, {} open, {} unmatched",
            channel.source,
            channel.destination,
            channel.sent_count,
            channel.released_count,
            channel.refunded_count,
            channel.open_count,
            channel.unmatched_count
        )?;
        if channel.before_start_count > 0 {
            writeln!(
                output,
                "not verified: {} steps of that channel, whose cause precedes a start root",
                channel.before_start_count
            )?;
        }
    }
    for incident in &report.incidents {
        writeln!(
            output,
            "incident: {}. It started at height {}, with {} indeterminate holds",
            incident.incident, incident.start_height, incident.indeterminate_count
        )?;
        if incident.approver_count < incident.approved_by.len() {
            let regions = incident.approved_by.join(", ");
            writeln!(output, "  one credential gave several of the approvals of {regions}")?;
        }
        match &incident.lost_writes {
            Some(writes) => zledger_types::LostWrite::format_summary(writes)
                .iter()
                .try_for_each(|line| writeln!(output, "  {line}"))?,
            None => writeln!(output, "  its list of lost writes precedes the replayed blocks")?,
        }
    }
    for (currency, amount) in &report.shortfalls {
        writeln!(output, "shortfall: {amount} {currency}")?;
    }
    for (name, region) in &report.regions {
        for ExcessReturn { original_id, sender, receiver, amount, currency } in
            &region.excess_returns
        {
            writeln!(
                output,
                "incident: release 0.4 in {name} let bank {receiver} return more than transfer \
                 {original_id} of bank {sender}; the returns now exceed it by {amount} {currency}"
            )?;
        }
        if let Some(height) = region.unverified_head_height {
            writeln!(
                output,
                "not verified: whether {name} still has its head at height {height}, which is \
                 above its export; run `audit watch`"
            )?;
        }
    }
    if report.has_unfinished_extension {
        writeln!(output, "not verified: the later blocks of an unfinished `audit export`")?;
    }
    if !report.findings.is_empty() {
        let mut subjects = report.unchecked.iter().map(|it| escape_value(it));
        return subjects.try_for_each(|it| writeln!(output, "not checked: {it}"));
    }
    writeln!(output, "checkpoint {}, root {}", report.checkpoint, report.root)?;
    if let Some(tables) = &report.tables {
        writeln!(output, "wrote CSV at checkpoint {}, root {}", tables.checkpoint, tables.root)?;
    }
    let rate = (report.event_count - report.resumed_event_count) as f64 / seconds;
    writeln!(
        output,
        "verified {} events in {seconds:.1} s ({rate:.0} events/s)",
        report.event_count
    )
}
