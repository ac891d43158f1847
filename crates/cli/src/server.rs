//! `zledger server`: runs or formats one replica.

use std::io::IsTerminal;
use std::path::PathBuf;

use tracing_subscriber::EnvFilter;
use zledger_config::ServerConfig;
use zledger_server::DiskOrigin;

#[derive(clap::Args)]
pub struct Arguments {
    /// The replica's configuration file
    #[arg(long)]
    config: PathBuf,
    /// Format the empty data directory and exit
    #[arg(long, value_enum)]
    format: Option<Purpose>,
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
                .init();
            abort_on_panic();
            zledger_server::run_replica(&config)
        }
    }
}

/// A panic is a violated invariant, and must stop every thread in any build profile.
fn abort_on_panic() {
    let report_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |information| {
        report_panic(information);
        std::process::abort();
    }));
}
