//! `zledger dev status`: the supervisor's view of processes and links.

use std::io::{self, Write};

use anyhow::Result;
use clap::Args;
use indicatif::HumanBytes;
use zledger_testbed::{ClusterStatus, LinkStatus, ReplicaStatus};

use super::DirectoryArgument;

#[derive(Args)]
pub(super) struct Arguments {
    #[command(flatten)]
    directory: DirectoryArgument,
    /// Print JSON instead of tables
    #[arg(long)]
    json: bool,
}

pub(super) async fn run(arguments: Arguments) -> Result<()> {
    let status = arguments.directory.get_controller().get_status().await?;
    let mut output = io::stdout().lock();
    if arguments.json {
        writeln!(output, "{}", serde_json::to_string_pretty(&status)?)?;
    } else {
        print_tables(&mut output, &status)?;
    }
    Ok(())
}

fn print_tables(output: &mut impl Write, status: &ClusterStatus) -> io::Result<()> {
    writeln!(output, "{:<12} {:<18} {:>8} {:>11}  URL", "REPLICA", "STATE", "PID", "PEAK RSS")?;
    for replica in &status.replicas {
        writeln!(output, "{}", format_replica(replica))?;
    }
    if !status.links.is_empty() {
        writeln!(
            output,
            "\n{:<14} {:<5} {:>8} {:>7} {:>8} {:>11}",
            "LINK", "STATE", "RTT MS", "LOSS %", "MBIT/S", "FORWARDED"
        )?;
    }
    for link in &status.links {
        writeln!(output, "{}", format_link(link))?;
    }
    status.list_exits().try_for_each(|exit| writeln!(output, "\n{exit}"))
}

fn format_replica(replica: &ReplicaStatus) -> String {
    let name = replica.name.to_string();
    let state =
        format!("{}{}", replica.state, if replica.isolation.is_some() { ", isolated" } else { "" });
    let pid = replica.pid.map_or_else(|| "-".to_owned(), |pid| pid.to_string());
    let peak_rss = HumanBytes(replica.peak_rss_bytes).to_string();
    format!("{name:<12} {state:<18} {pid:>8} {peak_rss:>11}  {}", replica.url)
}

fn format_link(link: &LinkStatus) -> String {
    format!(
        "{:<14} {:<5} {:>8} {:>7} {:>8} {:>11}",
        format!("{} -> {}", link.source, link.destination),
        if link.is_cut { "cut" } else { "up" },
        link.conditions.rtt_ms,
        link.conditions.loss_percent,
        link.conditions.bandwidth_mbit,
        HumanBytes(link.statistics.forwarded_bytes).to_string(),
    )
}
