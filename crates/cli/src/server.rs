//! `zledger server`: runs, formats or attests one replica.

use std::io::{self, IsTerminal};
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;

use anyhow::Context;
use tracing_subscriber::EnvFilter;
use zledger_config::ServerConfig;
use zledger_server::{DiskOrigin, Exit};

#[derive(clap::Args)]
pub struct Arguments {
    /// The replica's configuration file
    #[arg(long)]
    config: PathBuf,
    /// Format the empty data directory and exit
    #[arg(long, value_enum)]
    format: Option<Purpose>,
    /// Tell the running replica that its disk holds all that it ever acknowledged, and exit. REASON
    /// is recorded in the chain. A false statement can lose acknowledged transfers
    #[arg(long, value_name = "REASON", conflicts_with = "format")]
    attest_disk: Option<String>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Purpose {
    /// The cluster is being created
    New,
    /// The replica lost its data, and must catch up before it votes
    Replacement,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let config = ServerConfig::load(&arguments.config)?;
    if let Some(reason) = arguments.attest_disk {
        return zledger_server::attest_disk(&config, &reason);
    }
    match arguments.format {
        Some(Purpose::New) => zledger_server::format_directory(&config, DiskOrigin::Existing),
        Some(Purpose::Replacement) => {
            zledger_server::format_directory(&config, DiskOrigin::Replaced)
        }
        None => {
            tracing_subscriber::fmt()
                .with_env_filter(EnvFilter::try_from_env("ZLEDGER_LOG").unwrap_or("info".into()))
                .with_ansi(std::io::stderr().is_terminal())
                .with_writer(std::io::stderr)
                // Reporting a failed write to the log would panic if that is on a full disk.
                .log_internal_errors(false)
                .init();
            abort_on_panic();
            match zledger_server::run_replica(&config)? {
                Exit::Signal => Ok(()),
                Exit::Restart => Err(replace_process()).context("cannot restart the replica"),
            }
        }
    }
}

/// Runs the same command in place of this process, and returns only on failure. The call is on the
/// main thread, which keeps the signal that a supervisor has requested for its own death.
fn replace_process() -> io::Error {
    let mut arguments = std::env::args_os();
    // An upgrade may have removed the binary's path.
    let path = std::env::current_exe().ok().filter(|path| path.exists());
    let mut command = Command::new(path.unwrap_or_else(|| "/proc/self/exe".into()));
    command.arg0(arguments.next().unwrap_or_default()).args(arguments).exec()
}

/// A panic is a violated invariant, and must stop every thread in any build profile.
fn abort_on_panic() {
    let report_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |information| {
        report_panic(information);
        std::process::abort();
    }));
}
