//! The `zledger` command.
//!
//! Each subcommand is a module with a clap `Arguments` struct and a `run` function that builds its
//! own runtime, because the server, the load generator and the one-shot clients need different
//! thread counts.

mod dev;

use std::process::ExitCode;

use clap::{Parser, Subcommand};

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
    /// Run a local cluster and inject faults into it
    Dev(dev::Arguments),
}

fn main() -> ExitCode {
    match run_command(Arguments::parse()) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}

fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    match arguments.command {
        Command::Dev(arguments) => dev::run(arguments),
    }
}
