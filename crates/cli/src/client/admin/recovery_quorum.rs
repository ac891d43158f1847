//! `zledger admin recovery-quorum`.

use anyhow::{Result, ensure};
use clap::Subcommand;
use futures_util::future::join_all;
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
    if let Some(voter_count) = voter_count {
        warn_if_ineffective(&administrator, &region, voter_count).await?;
    }
    administrator.regions = vec![region];
    administrator.apply_action(AdminAction::SetRecoveryQuorum { voter_count }).await
}

/// The command is recorded regardless, because keys can be moved and voters added later.
async fn warn_if_ineffective(
    administrator: &Administrator,
    region: &str,
    voter_count: u8,
) -> Result<()> {
    let session = &administrator.session;
    let replica_count = session.cluster.regions[region].replicas.len();
    if replica_count <= voter_count.into() {
        eprintln!(
            "warning: the cluster file lists {replica_count} replica(s) of {region}, so a recovery \
             quorum of {voter_count} still needs every voter"
        );
    }
    let clients = (0..replica_count).map(|index| session.client.pin_replica(region, index));
    let clients = clients.collect::<Result<Vec<_>, _>>()?;
    let statuses = join_all(clients.iter().map(|client| client.get_status(region))).await;
    let excluded = (statuses.into_iter().flatten()).filter(|it| {
        it.storage.is_key_on_data_volume == Some(true) || it.storage.commit_record_error.is_some()
    });
    if let indexes @ [_, ..] = &Vec::from_iter(excluded.map(|it| it.replica))[..] {
        eprintln!(
            "warning: replicas {indexes:?} count toward no recovery quorum, because the directory \
             of their signing key is on the data volume or cannot be written"
        );
    }
    Ok(())
}
