//! `zledger dev up`: supervises a local cluster until a signal stops it.

use std::collections::BTreeSet;
use std::io::{self, Write};
use std::time::Duration;

use anyhow::{Context, Result};
use clap::Args;
use indicatif::ProgressBar;
use tokio::signal::unix::{SignalKind, signal};
use zledger_config::ClusterFile;
use zledger_testbed::{Cluster, ClusterOptions, Topology};

use super::DirectoryArgument;

const SPINNER_INTERVAL: Duration = Duration::from_millis(100);
const EXIT_POLL_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Args)]
pub(super) struct Arguments {
    #[command(flatten)]
    directory: DirectoryArgument,
    /// The names of 1 to 8 regions [default: sg,fra,va, or those of the resumed cluster]
    #[arg(long, value_delimiter = ',', value_name = "NAMES")]
    regions: Option<Vec<String>>,
    /// The replicas in each region, 1 to 9 [default: 7, or that of the resumed cluster]
    #[arg(long, value_name = "COUNT")]
    replicas: Option<u8>,
    /// Further hosts in each region for `admin add-replica`, up to 9 with the replicas [default: 0,
    /// or that of the resumed cluster]
    #[arg(long, value_name = "COUNT")]
    spares: Option<u8>,
    /// The banks in each region [default: 14, or that of the resumed cluster]
    #[arg(long, value_name = "COUNT")]
    banks: Option<u16>,
    /// The first of 20 ports for each region [default: the previous ports, or any free range]
    #[arg(long, value_name = "PORT")]
    base_port: Option<u16>,
    /// Route the traffic between replicas through proxies, which `dev isolate` requires
    #[arg(long)]
    peer_proxies: bool,
    /// The work between a replica's snapshots, in transfers [default: the replica's]
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..))]
    snapshot_interval: Option<u64>,
    /// The work between a region's state roots, in transfers [default: the replica's]
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..))]
    state_root_interval: Option<u64>,
}

pub(super) async fn run(arguments: Arguments) -> Result<()> {
    let options = build_options(arguments)?;
    // The handlers are installed before the first replica starts.
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    tokio::select! {
        result = run_cluster(options) => result,
        _ = interrupt.recv() => Ok(()),
        _ = terminate.recv() => Ok(()),
    }
}

fn build_options(arguments: Arguments) -> Result<ClusterOptions> {
    let defaults = zledger_testbed::load_topology(&arguments.directory.path)?.unwrap_or_default();
    let topology = Topology {
        regions: arguments.regions.unwrap_or(defaults.regions),
        replica_count: arguments.replicas.unwrap_or(defaults.replica_count),
        spare_count: arguments.spares.unwrap_or(defaults.spare_count),
        bank_count: arguments.banks.unwrap_or(defaults.bank_count),
    };
    let binary = std::env::current_exe().context("cannot locate the zledger binary")?;
    Ok(ClusterOptions {
        base_port: arguments.base_port,
        peer_proxies: arguments.peer_proxies,
        snapshot_interval: arguments.snapshot_interval,
        state_root_interval: arguments.state_root_interval,
        ..ClusterOptions::new(arguments.directory.path, binary, topology)
    })
}

/// Starts the cluster, and reports replicas that exit until the future is dropped.
async fn run_cluster(options: ClusterOptions) -> Result<()> {
    let topology = options.topology.clone();
    let spinner = ProgressBar::new_spinner().with_message(format!("Starting {topology}"));
    spinner.enable_steady_tick(SPINNER_INTERVAL);
    let cluster = Cluster::start(options).await?;
    spinner.finish_and_clear();
    // Output errors are ignored, so that a closed pipe does not stop the cluster.
    let _ = print_summary(&cluster, &topology);

    let mut reported_pids = BTreeSet::new();
    loop {
        let status = cluster.get_controller().get_status().await?;
        for exit in status.list_exits().filter(|exit| !reported_pids.contains(&exit.pid)) {
            let _ = writeln!(io::stderr(), "warning: {exit}");
        }
        reported_pids = status.list_exits().map(|exit| exit.pid).collect();
        tokio::time::sleep(EXIT_POLL_INTERVAL).await;
    }
}

fn print_summary(cluster: &Cluster, topology: &Topology) -> io::Result<()> {
    let mut output = io::stdout().lock();
    writeln!(output, "Serving {topology}")?;
    for name in &topology.regions {
        let region = &cluster.get_cluster_file().regions[name];
        let (first_bank, last_bank) = (region.banks[0], region.banks[region.banks.len() - 1]);
        writeln!(output, "  {name:<6} {}  banks {first_bank}-{last_bank}", region.replicas[0].url)?;
    }
    writeln!(
        output,
        "URLs and credentials: {}",
        cluster.get_directory().join(ClusterFile::FILE_NAME).display()
    )?;
    writeln!(output, "Press Ctrl-C to stop.")
}
