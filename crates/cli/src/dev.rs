//! `zledger dev`: runs a local cluster and injects faults into it.

mod status;
mod tamper;
mod up;

use std::path::PathBuf;

use anyhow::Result;
use clap::{Args, Subcommand};
use zledger_testbed::relay::LinkConditions;
use zledger_testbed::{Controller, Isolation, ReplicaAction, ReplicaName};

use crate::client::run_to_completion;

/// The arguments of `zledger dev`.
#[derive(Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Run a local cluster in the foreground, and resume the one in the directory if there is one
    Up(up::Arguments),
    /// Show the processes and links
    Status(status::Arguments),
    /// Drop all datagrams between two regions, or on every link
    Cut(CutArguments),
    /// Stop dropping datagrams between two regions, or on every link
    Heal(CutArguments),
    /// Change the conditions of a link; omitted values stay as they are
    SetLink(SetLinkArguments),
    /// End a replica with SIGKILL
    Kill(ReplicaArguments),
    /// End a replica with SIGTERM, and wait for its graceful shutdown
    Stop(ReplicaArguments),
    /// Stop a replica with SIGSTOP
    Pause(ReplicaArguments),
    /// Continue a paused replica
    Resume(ReplicaArguments),
    /// Start a new process for a replica, after killing any current one
    Restart(ReplicaArguments),
    /// Restart a replica with an empty data directory
    Wipe(ReplicaArguments),
    /// Copy a replica's data directory aside
    SaveDisk(ReplicaArguments),
    /// Restart a replica with the copy that save-disk made
    RestoreDisk(ReplicaArguments),
    /// Flip bits in a replica's log, block results and snapshot
    CorruptDisk(ReplicaArguments),
    /// Cut a replica off from its peers but not its clients (requires `up --peer-proxies`)
    Isolate(ReplicaArguments),
    /// Reconnect an isolated replica
    Rejoin(ReplicaArguments),
    /// Rewrite a committed transfer with valid checksums, on one replica or a whole region
    Tamper(tamper::Arguments),
    /// Restart a whole region with the copies that save-disk made, as after a reboot
    RestoreRegion(tamper::RegionArguments),
}

#[derive(Args)]
struct DirectoryArgument {
    /// The cluster's directory
    #[arg(long = "dir", value_name = "DIRECTORY")]
    path: PathBuf,
}

impl DirectoryArgument {
    fn get_controller(&self) -> Controller {
        Controller::new(&self.path)
    }
}

#[derive(Args)]
struct LinkArguments {
    /// One region of the link; without regions, all links
    #[arg(value_name = "A", requires = "second_region")]
    first_region: Option<String>,
    /// The other region
    #[arg(value_name = "B")]
    second_region: Option<String>,
}

impl LinkArguments {
    fn get_regions(&self) -> Option<[&str; 2]> {
        Some([self.first_region.as_deref()?, self.second_region.as_deref()?])
    }
}

#[derive(Args)]
struct CutArguments {
    #[command(flatten)]
    directory: DirectoryArgument,
    #[command(flatten)]
    link: LinkArguments,
    /// Affect only the datagrams from A to B
    #[arg(long, requires = "second_region")]
    one_way: bool,
}

#[derive(Args)]
#[command(allow_negative_numbers = true)]
struct SetLinkArguments {
    #[command(flatten)]
    directory: DirectoryArgument,
    #[command(flatten)]
    link: LinkArguments,
    #[command(flatten)]
    changes: LinkChanges,
}

#[derive(Args)]
#[group(required = true)]
struct LinkChanges {
    /// The round trip of the idle link
    #[arg(long)]
    rtt_ms: Option<f64>,
    /// The largest random addition to the round trip
    #[arg(long)]
    jitter_ms: Option<f64>,
    /// The share of datagrams lost in each direction
    #[arg(long)]
    loss_percent: Option<f64>,
    /// The mean number of consecutive datagrams in a loss
    #[arg(long)]
    loss_burst_length: Option<f64>,
    /// The capacity of each direction; 0 is unlimited
    #[arg(long)]
    bandwidth_mbit: Option<f64>,
}

impl LinkChanges {
    fn apply_to(&self, current: LinkConditions) -> LinkConditions {
        LinkConditions {
            rtt_ms: self.rtt_ms.unwrap_or(current.rtt_ms),
            jitter_ms: self.jitter_ms.unwrap_or(current.jitter_ms),
            loss_percent: self.loss_percent.unwrap_or(current.loss_percent),
            loss_burst_length: self.loss_burst_length.unwrap_or(current.loss_burst_length),
            bandwidth_mbit: self.bandwidth_mbit.unwrap_or(current.bandwidth_mbit),
        }
    }
}

#[derive(Args)]
struct ReplicaArguments {
    #[command(flatten)]
    directory: DirectoryArgument,
    /// The replica's region
    region: String,
    /// The replica's index in its region, from 0
    index: u8,
}

impl ReplicaArguments {
    fn get_name(&self) -> ReplicaName {
        ReplicaName::new(&self.region, self.index)
    }

    async fn apply_action(&self, action: ReplicaAction) -> Result<()> {
        self.directory.get_controller().apply_action(&self.get_name(), action).await
    }
}

/// Runs a `dev` subcommand.
pub fn run(arguments: Arguments) -> Result<()> {
    run_to_completion(run_command(arguments.command))
}

async fn run_command(command: Command) -> Result<()> {
    match command {
        Command::Up(arguments) => up::run(arguments).await,
        Command::Status(arguments) => status::run(arguments).await,
        Command::Cut(CutArguments { directory, link, one_way }) => {
            directory.get_controller().cut(link.get_regions(), one_way).await
        }
        Command::Heal(CutArguments { directory, link, one_way }) => {
            directory.get_controller().heal(link.get_regions(), one_way).await
        }
        Command::Tamper(arguments) => tamper::run(arguments).await,
        Command::RestoreRegion(arguments) => tamper::restore_region(arguments).await,
        Command::SetLink(arguments) => set_link(arguments).await,
        Command::Kill(replica) => replica.apply_action(ReplicaAction::Kill).await,
        Command::Stop(replica) => replica.apply_action(ReplicaAction::Stop).await,
        Command::Pause(replica) => replica.apply_action(ReplicaAction::Pause).await,
        Command::Resume(replica) => replica.apply_action(ReplicaAction::Resume).await,
        Command::Restart(replica) => replica.apply_action(ReplicaAction::Restart).await,
        Command::Wipe(replica) => replica.apply_action(ReplicaAction::Wipe).await,
        Command::CorruptDisk(replica) => replica.apply_action(ReplicaAction::CorruptDisk).await,
        Command::SaveDisk(replica) => replica.apply_action(ReplicaAction::SaveDisk).await,
        Command::RestoreDisk(replica) => replica.apply_action(ReplicaAction::RestoreDisk).await,
        Command::Isolate(replica) => {
            replica.directory.get_controller().isolate(&replica.get_name(), Isolation::Full).await
        }
        Command::Rejoin(replica) => {
            replica.directory.get_controller().rejoin(&replica.get_name()).await
        }
    }
}

async fn set_link(arguments: SetLinkArguments) -> Result<()> {
    let controller = arguments.directory.get_controller();
    let links = match arguments.link.first_region.zip(arguments.link.second_region) {
        Some(link) => vec![link],
        None => controller
            .get_status()
            .await?
            .links
            .into_iter()
            .map(|link| (link.source, link.destination))
            .collect(),
    };
    for (first, second) in &links {
        let between = [first.as_str(), second];
        controller
            .set_link(between, arguments.changes.apply_to(controller.get_link(between).await?))
            .await?;
    }
    Ok(())
}
