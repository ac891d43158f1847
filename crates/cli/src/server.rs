//! `zledger server`: runs, checks or formats one replica.

mod logger;

use std::convert::Infallible;
use std::ffi::{CString, OsString};
use std::io;
use std::os::unix::ffi::OsStringExt;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context;
use zledger_config::{ServerConfig, check_authority_validity};
use zledger_server::{DISK_FAILURE_EXIT_CODE, DiskFailure, DiskOrigin, Exit};

use self::logger::{LogFormat, flush_log, install_logger, log_plain_line};

/// A process aborts this long after a panic, even if it cannot write the message.
const PANIC_REPORT_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct Arguments {
    /// The replica's configuration file
    #[arg(long)]
    config: PathBuf,
    /// Format the empty data directory and exit
    #[arg(long, value_enum)]
    format: Option<Purpose>,
    /// Check the configuration, keys, certificates, file modes and archive, and exit
    #[arg(long, conflicts_with = "format")]
    check: bool,
    /// Allow the replica to start again after its disk failed a write or a sync, and exit
    #[arg(long, conflicts_with_all = ["format", "check"])]
    clear_disk_failure: bool,
    /// The format of the log on standard error. ZLEDGER_LOG sets its level
    #[arg(long, value_enum, default_value = "text")]
    log_format: LogFormat,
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
    if arguments.clear_disk_failure {
        return zledger_server::clear_disk_failure(&config);
    }
    config.check_files(&arguments.config)?;
    if arguments.check {
        check_authority_validity(&config.ca_certificate)?;
        zledger_server::check_disk_failure(&config)?;
        zledger_server::load_identity(&config)?;
        return zledger_server::check_archive(&config);
    }
    match arguments.format {
        Some(Purpose::New) => zledger_server::format_directory(&config, DiskOrigin::Existing),
        Some(Purpose::Replacement) => {
            zledger_server::format_directory(&config, DiskOrigin::Replaced)
        }
        None => {
            install_logger(arguments.log_format)?;
            let Err(error) = run_replica(&config) else {
                flush_log();
                return Ok(());
            };
            match arguments.log_format {
                LogFormat::Text => log_plain_line(&format!("error: {error:#}")),
                LogFormat::Json => {
                    tracing::error!(error = format!("{error:#}"), "the replica stopped")
                }
            }
            flush_log();
            let is_disk_failure = error.is::<DiskFailure>();
            std::process::exit(if is_disk_failure { DISK_FAILURE_EXIT_CODE.into() } else { 1 })
        }
    }
}

fn run_replica(config: &ServerConfig) -> anyhow::Result<()> {
    abort_on_panic();
    tracing::info!(config.region, config.replica, version = env!("CARGO_PKG_VERSION"), "starting");
    // Replicas still accept each other, so refusing would turn a restart into an outage.
    if let Err(error) = check_authority_validity(&config.ca_certificate) {
        tracing::error!("{error:#}");
    }
    match zledger_server::run_replica(config)? {
        Exit::Signal => Ok(()),
        Exit::Restart => match replace_process().context("cannot restart the replica")? {},
    }
}

/// Runs the same command in place of this process, and returns only on failure. The call is on the
/// main thread, which keeps the signal that a supervisor has requested for its own death.
///
/// `CommandExt::exec` would first restore the default action of SIGPIPE, which ends the process if
/// another thread then writes to a closed connection.
fn replace_process() -> io::Result<Infallible> {
    flush_log();
    let convert = |text: OsString| CString::new(text.into_vec());
    let arguments: Vec<_> = std::env::args_os().map(convert).collect::<Result<_, _>>()?;
    // An upgrade may have removed the binary's path.
    let path = std::env::current_exe().ok().filter(|path| path.exists());
    let path = convert(path.unwrap_or_else(|| "/proc/self/exe".into()).into())?;
    Ok(nix::unistd::execv(&path, &arguments)?)
}

/// A panic is a violated invariant, and must stop every thread in any build profile.
fn abort_on_panic() {
    let report_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |information| {
        let timer = std::thread::Builder::new().spawn(|| {
            std::thread::sleep(PANIC_REPORT_TIMEOUT);
            std::process::abort();
        });
        if timer.is_ok() {
            flush_log();
            report_panic(information);
        }
        std::process::abort();
    }));
}
