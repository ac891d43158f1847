//! `zledger admin time`.

use anyhow::{Context, Result, ensure};
use clap::Subcommand;
use jiff::{SignedDuration, Timestamp};
use zledger_client::api::{AdminAction, TimeSource};

use super::Administrator;

/// How far a region's clocks may be from this machine's.
const MAX_DIFFERENCE: SignedDuration = SignedDuration::from_secs(5);

#[derive(Subcommand)]
pub enum Command {
    /// Bring ledger time and checkpoint time back from the future, once the clocks are correct.
    /// It also ends the regions' drain limits
    Reset,
}

pub async fn run(administrator: Administrator, Command::Reset: Command) -> Result<()> {
    for region in &administrator.regions {
        check_clocks(&administrator, region).await?;
    }
    administrator.apply_action(AdminAction::ResetTime {}).await
}

/// A reset to a time in the past would reopen statements that closed correctly.
async fn check_clocks(administrator: &Administrator, region: &str) -> Result<()> {
    let earliest = Timestamp::now() - MAX_DIFFERENCE;
    let status = administrator.session.client.get_current_status(region).await;
    let latest = Timestamp::now() + MAX_DIFFERENCE;
    let clock = (status.with_context(|| format!("cannot read the clocks of {region}"))?.clock)
        .with_context(|| format!("a replica of {region} runs a release that cannot reset time"))?;
    ensure!(
        clock.source != TimeSource::None,
        "no majority of the clocks of {region} agrees; correct them first"
    );
    ensure!(
        (earliest..=latest).contains(&clock.time),
        "the clocks of {region} show {}, and this machine's {}; correct the wrong ones first",
        clock.time,
        latest - MAX_DIFFERENCE
    );
    Ok(())
}
