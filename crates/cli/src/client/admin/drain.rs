//! `zledger admin drain`. The receiving region enforces a limit, so `--region` names that one.

use anyhow::{Result, ensure};
use clap::{Args, Subcommand, value_parser};
use zledger_client::api::AdminAction;

use super::Administrator;

#[derive(Subcommand)]
pub enum Command {
    /// Limit the rate at which incoming transfers are credited, new ones included
    Slow {
        /// The limit for each sending region
        #[arg(value_parser = value_parser!(u32).range(1..))]
        transfers_per_second: u32,
        #[command(flatten)]
        limit: Limit,
    },
    /// Stop crediting incoming transfers, new ones included. They stay held at their source
    Pause(Limit),
    /// Remove the limit or the pause
    Resume(Source),
}

#[derive(Args)]
pub struct Limit {
    #[command(flatten)]
    source: Source,
    /// The time after which the drain resumes by itself
    #[arg(long, default_value_t = 3600, value_parser = value_parser!(u32).range(1..=86_400))]
    seconds: u32,
}

#[derive(Args)]
pub struct Source {
    /// The sending region [default: all]
    #[arg(long, value_name = "REGION")]
    from: Option<String>,
}

pub async fn run(mut administrator: Administrator, command: Command) -> Result<()> {
    let (Source { from }, limit) = match command {
        Command::Slow { transfers_per_second, limit } => {
            (limit.source, Some((transfers_per_second, limit.seconds)))
        }
        Command::Pause(limit) => (limit.source, Some((0, limit.seconds))),
        Command::Resume(source) => (source, None),
    };
    administrator.regions.retain(|region| Some(region) != from.as_ref());
    ensure!(!administrator.regions.is_empty(), "--region must name a region other than --from");
    let source = from.map(Into::into);
    let action = match limit {
        Some((transfers_per_second, duration_seconds)) => {
            AdminAction::LimitDrain { source, transfers_per_second, duration_seconds }
        }
        None => AdminAction::ResumeDrain { source },
    };
    administrator.apply_action(action).await
}
