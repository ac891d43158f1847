//! `zledger admin`: the operator's commands. Each subcommand builds an [`AdminAction`], and
//! [`Administrator`] sends it to the selected regions.

mod administrator;
mod approvals;
mod bank;
mod credential;
mod detour;
mod drain;
mod limits;
mod link;
mod members;
mod readmission;
mod recovery_quorum;
mod show;
mod time;
mod version;

use anyhow::Result;
use clap::{Args, Subcommand};
use zledger_client::api::Uuid;

use self::administrator::Administrator;
use super::{Options, run_to_completion};

/// The arguments of `zledger admin`.
#[derive(Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
    /// The regions to address, separated by commas [default: all]
    #[arg(long = "region", global = true, value_delimiter = ',', value_name = "NAME")]
    regions: Vec<String>,
    /// The command's id. A region that has recorded it repeats its outcome [default: random]
    #[arg(long, global = true)]
    id: Option<Uuid>,
    #[command(flatten)]
    options: Options,
}

#[derive(Subcommand)]
enum Command {
    /// Show each region's present settings
    Show,
    /// Add a bank, or change its BICs and settlement accounts
    #[command(subcommand)]
    Bank(bank::Command),
    /// Change the limits on each bank's writes, or show their usage
    #[command(subcommand)]
    Limits(limits::Command),
    /// Let another treasury credential send one request, within 24 hours
    #[command(subcommand)]
    Approve(approvals::ApproveCommand),
    /// Set or show the amounts above which issuances and redemptions need an approval
    #[command(subcommand)]
    Threshold(approvals::ThresholdCommand),
    /// Change the thresholds of the link modes
    SetLink(link::Arguments),
    /// Allow or forbid the detour through a third region, for one link or for all
    Detour(detour::Arguments),
    /// Choose how many voters resume a region after a power cut
    #[command(subcommand)]
    RecoveryQuorum(recovery_quorum::Command),
    /// Slow, pause or resume the crediting of transfers from other regions
    #[command(subcommand)]
    Drain(drain::Command),
    #[command(flatten)]
    Members(members::Command),
    #[command(flatten)]
    Readmission(readmission::Command),
    /// Issue, rotate, revoke and list client credentials
    #[command(subcommand)]
    Credential(credential::Command),
    /// Recover from a ledger time that is in the future
    #[command(subcommand)]
    Time(time::Command),
    /// Switch to the formats and rules of a later protocol version, after an upgrade
    ActivateVersion(version::Arguments),
}

/// Runs `zledger admin`.
pub fn run(arguments: Arguments) -> Result<()> {
    let Arguments { command, regions, id, options } = arguments;
    run_to_completion(async {
        let credential = match &command {
            Command::Bank(command) if command.affects_routing() => "treasury",
            Command::Approve(_) | Command::Threshold(_) => "treasury",
            _ => "operator",
        };
        let connect = || Administrator::connect(&options, credential, regions, id);
        match command {
            Command::Show => show::run(&connect()?).await,
            Command::Bank(command) => bank::run(connect()?, command).await,
            Command::Limits(command) => limits::run(&connect()?, command).await,
            Command::Approve(command) => approvals::send_approval(connect()?, command).await,
            Command::Threshold(command) => approvals::run(&connect()?, command).await,
            Command::SetLink(arguments) => link::run(&connect()?, arguments).await,
            Command::Members(command) => members::run(connect()?, command).await,
            Command::Readmission(command) => readmission::run(connect()?, &options, command).await,
            Command::Detour(arguments) => detour::run(connect()?, arguments).await,
            Command::RecoveryQuorum(command) => recovery_quorum::run(connect()?, command).await,
            Command::Drain(command) => drain::run(connect()?, command).await,
            Command::Time(command) => time::run(connect()?, command).await,
            Command::ActivateVersion(arguments) => version::run(&connect()?, arguments).await,
            Command::Credential(command) => credential::run(&connect()?, command).await,
        }
    })
}
