//! `zledger admin recovery-quorum`.

use anyhow::{Result, ensure};
use clap::Subcommand;
use zledger_client::api::AdminAction;

use super::Administrator;

#[derive(Subcommand)]
pub enum Command {
    /// Let a region resume after a power cut with this many voters. Three machines that are
    /// restored from images can then lose acknowledged transfers
    Set {
        /// The region
        #[arg(id = "region_name", value_name = "REGION")]
        region: String,
        /// The least number of voters, from 6 to 9
        voter_count: u8,
    },
    /// Make a region wait for every voter after a power cut, which is the default
    Clear {
        /// The region
        #[arg(id = "region_name", value_name = "REGION")]
        region: String,
    },
}

pub async fn run(mut administrator: Administrator, command: Command) -> Result<()> {
    let (region, voter_count) = match command {
        Command::Set { region, voter_count } => (region, Some(voter_count)),
        Command::Clear { region } => (region, None),
    };
    let names: Vec<_> = administrator.session.cluster.regions.keys().collect();
    ensure!(names.contains(&&region), "unknown region {region:?}, expected one of {names:?}");
    ensure!(administrator.regions.contains(&region), "--region must name {region}");
    administrator.regions = vec![region];
    administrator.apply_action(AdminAction::SetRecoveryQuorum { voter_count }).await
}
