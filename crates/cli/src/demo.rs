//! `zledger demo`: an outage and its reconciliation on a temporary local cluster.

use std::io::{self, Write};

use anyhow::Result;
use clap::Args;
use zledger_bench::{ClusterLocation, Progress, RunOptions};

use crate::bench::{ensure_passed, run_until_signal};

const INTRODUCTION: &str = "\
Three regions of seven replicas settle payments for 42 banks, over emulated links with round trips
of 150 to 250 ms and packet loss. All links fail, each region keeps settling, and afterwards every
cross-region transfer is credited or refunded exactly once. This takes about a minute.
Ctrl-C stops every process and deletes the data.
";

#[derive(Args)]
pub struct Arguments {
    /// Print the full report as JSON instead of a summary
    #[arg(long)]
    json: bool,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let progress = if arguments.json {
        Progress::to_stderr()
    } else {
        writeln!(io::stdout(), "{INTRODUCTION}")?;
        Progress::to_stdout()
    };
    let options = RunOptions {
        hook: None,
        binary: std::env::current_exe()?,
        location: ClusterLocation::Temporary,
        progress,
    };
    let report = run_until_signal(zledger_bench::build_demo_scenario(), options)?;
    let output = match arguments.json {
        true => serde_json::to_string_pretty(&report)?,
        false => format!("\n{}", zledger_bench::format_demo_result(&report)),
    };
    writeln!(io::stdout(), "{output}")?;
    ensure_passed(&report)
}
