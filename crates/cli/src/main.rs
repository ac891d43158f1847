//! The `zledger` command.
//!
//! Each subcommand is a module with a clap `Arguments` struct and a `run` function that builds its
//! own runtime, because the server, the load generator and the one-shot clients need different
//! thread counts.

/// Replaces the standard macro in every module. That one panics if standard error is a closed pipe
/// or a full disk, and a lost diagnostic must not abort a command between two of its writes.
macro_rules! eprintln {
    ($($argument:tt)*) => {{
        let line = format!($($argument)*) + "\n";
        _ = std::io::Write::write_all(&mut std::io::stderr(), line.as_bytes());
    }};
}

mod audit;
mod bench;
mod certificate;
mod client;
mod credential;
mod demo;
mod dev;
mod escape;
mod init;
mod server;

use std::process::ExitCode;

use clap::{Parser, Subcommand};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::escape::escape_value;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A multi-region settlement ledger that keeps settling through link outages.
#[derive(Parser)]
#[command(name = "zledger", version)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Run an outage and its reconciliation on 21 local replicas, in about a minute
    Demo(demo::Arguments),
    /// Open, show, freeze, close and fund accounts
    Account(client::account::Arguments),
    /// Send, show and prove transfers
    Transfer(client::transfer::Arguments),
    /// Print a bank's event feed
    Events(client::events::Arguments),
    /// Look up or prove an issuance
    Issuance(client::supply::Arguments),
    /// Look up or prove a redemption
    Redemption(client::supply::Arguments),
    /// List who issued money, froze an account, changed the directory or sent another command
    AuditTrail(client::listings::AuditArguments),
    /// Send ISO 20022 messages
    Iso20022(client::iso20022::Arguments),
    /// Show every region and link, and what needs attention
    Status(client::status::Arguments),
    /// Serve a read-only page on loopback with the status, its history and a transfer lookup
    Console(client::console::Arguments),
    /// Print the reconciliation report and check its equations
    Reconcile(client::reconcile::Arguments),
    /// Change settings, credentials and members, with each change recorded in the chain
    Admin(client::admin::Arguments),
    /// Create, verify and restore backups
    Backup(client::backup::Arguments),
    /// Recover a region that has lost its quorum
    Region(client::region::Arguments),
    /// Verify proofs and receipts, watch the chains, and export and replay the history
    Audit(audit::Arguments),
    /// Run a local cluster and inject faults into it
    Dev(dev::Arguments),
    /// Run a scenario, check every answer and report the measurements
    Bench(bench::Arguments),
    /// Create the configuration and keys of a ledger on real hosts
    Init(init::Arguments),
    /// Generate private keys on their own host, and sign their certificates
    #[command(subcommand)]
    Certificate(certificate::Command),
    /// Run one replica
    Server(server::Arguments),
}

fn main() -> ExitCode {
    raise_descriptor_limit();
    match run_command(Arguments::parse()) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            let message = format!("{error:#}");
            eprintln!("error: {}", Vec::from_iter(message.lines().map(escape_value)).join("\n"));
            ExitCode::FAILURE
        }
    }
}

/// A replica accepts about 9,500 connections, and a benchmark opens thousands. Under the usual soft
/// limit of 1,024, they would take the descriptor that the next log segment needs.
fn raise_descriptor_limit() {
    let limit = getrlimit(Resource::Nofile);
    // If this fails, an exhausted limit is reported where it occurs.
    _ = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit });
}

fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    zledger_testbed::bind_to_supervisor()?;
    // The others write public files, such as certificates, and set the mode of each private one.
    if !matches!(
        arguments.command,
        Command::Demo(_)
            | Command::Dev(_)
            | Command::Bench(_)
            | Command::Init(_)
            | Command::Certificate(_)
            | Command::Server(_)
    ) {
        rustix::process::umask(rustix::fs::Mode::RWXG | rustix::fs::Mode::RWXO);
    }
    match arguments.command {
        Command::Demo(arguments) => demo::run(arguments),
        Command::Account(arguments) => client::account::run(arguments),
        Command::Transfer(arguments) => client::transfer::run(arguments),
        Command::Events(arguments) => client::events::run(arguments),
        Command::Issuance(arguments) => {
            client::supply::run(client::supply::SupplyKind::Issuance, arguments)
        }
        Command::Redemption(arguments) => {
            client::supply::run(client::supply::SupplyKind::Redemption, arguments)
        }
        Command::AuditTrail(arguments) => client::listings::print_audit_trail(arguments),
        Command::Iso20022(arguments) => client::iso20022::run(arguments),
        Command::Status(arguments) => client::status::run(arguments),
        Command::Console(arguments) => client::console::run(arguments),
        Command::Reconcile(arguments) => client::reconcile::run(arguments),
        Command::Admin(arguments) => client::admin::run(arguments),
        Command::Backup(arguments) => client::backup::run(arguments),
        Command::Region(arguments) => client::region::run(arguments),
        Command::Audit(arguments) => audit::run(arguments),
        Command::Dev(arguments) => dev::run(arguments),
        Command::Bench(arguments) => bench::run(arguments),
        Command::Init(arguments) => init::run(arguments),
        Command::Certificate(command) => certificate::run(command),
        Command::Server(arguments) => server::run(arguments),
    }
}
