//! `zledger admin recovery-quorum`.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::Subcommand;
use futures_util::future::join_all;
use zledger_client::api::{AdminAction, Status};

use super::Administrator;

/// A replica that has executed this many later blocks has written one of them after the commit.
const STORED_BLOCK_COUNT: u64 = 3;
const POLL_INTERVAL: Duration = Duration::from_millis(100);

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
    administrator.regions = vec![region.clone()];
    administrator.apply_action(AdminAction::SetRecoveryQuorum { voter_count }).await?;
    if voter_count.is_some() {
        wait_until_stored(&administrator, &region).await?;
    }
    Ok(())
}

async fn read_statuses(administrator: &Administrator, region: &str) -> Result<Vec<Status>> {
    let session = &administrator.session;
    let indexes = 0..session.cluster.regions[region].replicas.len();
    let clients = indexes.map(|index| session.client.pin_replica(region, index));
    let clients = clients.collect::<Result<Vec<_>, _>>()?;
    let statuses = join_all(clients.iter().map(|client| client.get_status(region))).await;
    Ok(statuses.into_iter().flatten().collect())
}

/// After a power cut, a replica knows only the commits that it stored with a later block.
async fn wait_until_stored(administrator: &Administrator, region: &str) -> Result<()> {
    let deadline = Instant::now() + administrator.session.client.get_timeout();
    let mut min_height = None;
    loop {
        let statuses = read_statuses(administrator, region).await?;
        let height = statuses.iter().map(|status| status.height).max().unwrap_or(0);
        let min_height = *min_height.get_or_insert(height + STORED_BLOCK_COUNT);
        let lagging = statuses.iter().filter(|status| status.height < min_height);
        let lagging = Vec::from_iter(lagging.map(|status| status.replica));
        if lagging.is_empty() {
            return Ok(());
        }
        if Instant::now() >= deadline {
            eprintln!("warning: replicas {lagging:?} may not have stored the setting yet");
            return Ok(());
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// The command is recorded regardless, because keys can be moved and voters added later.
async fn warn_if_ineffective(
    administrator: &Administrator,
    region: &str,
    voter_count: u8,
) -> Result<()> {
    let replica_count = administrator.session.cluster.regions[region].replicas.len();
    if replica_count <= voter_count.into() {
        eprintln!(
            "warning: the cluster file lists {replica_count} replica(s) of {region}, so a recovery \
             quorum of {voter_count} still needs every voter"
        );
    }
    let excluded = read_statuses(administrator, region).await?.into_iter().filter(|it| {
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
