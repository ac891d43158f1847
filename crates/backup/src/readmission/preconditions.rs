//! The checks of a backup that need no approval. They run before the request is written, because
//! an approval cannot be withdrawn.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::try_join_all;
use zledger_client::Client;
use zledger_replica::readmission::require_no_closure;
use zledger_types::service::{EvidencePage, EvidenceQuery};
use zledger_types::{Genesis, Hash, RegionId};

use crate::Archive;
use crate::archive::decode_member_set;
use crate::verify::ExecutedBackup;

/// Fails if the other regions' records show that no rebuild can start from `backup`.
pub(super) async fn check_preconditions(
    archive: &Archive,
    genesis: &Genesis,
    client: &Client,
    backup: &ExecutedBackup,
) -> Result<()> {
    require_no_closure(&backup.ledger.get_view())?;
    let check_peer = async |peer| {
        let name = genesis.get_region_name(peer);
        require_member_sets(client, backup, name).await?;
        require_current_epoch(client, backup, peer, name).await?;
        read_base_heads(archive, client, backup, name).await
    };
    let peers = genesis.region_ids().filter(|&peer| peer != archive.region);
    require_common_prefix(backup, try_join_all(peers.map(check_peer)).await?.iter().flatten())
}

/// Fails unless `backup` has each member set of its region that the region `name` has.
async fn require_member_sets(client: &Client, backup: &ExecutedBackup, name: &str) -> Result<()> {
    let membership = backup.ledger.get_view().membership;
    let mut history = membership.history.clone();
    for encoded in &client.get_member_sets(name).await?.sets {
        let endorsed = Arc::new(decode_member_set(encoded)?);
        let number = endorsed.set.number;
        let is_new = history.insert(&endorsed).with_context(|| {
            format!("the backup contradicts member set {number}, which {name} has")
        })?;
        ensure!(
            !is_new || endorsed.set.region != membership.region,
            "the backup lacks member set {number} of its region, which {name} has; use a later one"
        );
    }
    Ok(())
}

/// Fails unless `backup` has the last readmission of `peer`, whose name is `name`.
async fn require_current_epoch(
    client: &Client,
    backup: &ExecutedBackup,
    peer: RegionId,
    name: &str,
) -> Result<()> {
    let records = client.get_readmissions(name).await?.records;
    let record = records.iter().rfind(|record| record.request.region.as_str() == name);
    let actual = record.map_or(0, |record| record.request.epoch);
    let epoch = backup.ledger.administration().readmissions.get_epoch(peer);
    ensure!(
        epoch == actual,
        "the backup has epoch {epoch} of {name}, which is in epoch {actual}; use a later one"
    );
    Ok(())
}

/// Returns the last heads that the region `name` has recorded at heights of `backup`.
async fn read_base_heads(
    archive: &Archive,
    client: &Client,
    backup: &ExecutedBackup,
    name: &str,
) -> Result<Vec<(u64, Hash)>> {
    let (mut height, mut heads) = (client.get_status(name).await?.height, Vec::new());
    while heads.is_empty() && height > 0 {
        let query = EvidenceQuery::Blocks(height);
        let page = client.read_channel_evidence(name, &archive.manifest.region, query).await;
        match page.with_context(|| format!("cannot read the evidence of {name}"))? {
            EvidencePage::Blocks(traffic) if (1..=height).contains(&traffic.first_height) => {
                (height, heads) = (traffic.first_height - 1, traffic.recorded_heads);
                heads.retain(|head| head.0 <= backup.verification.height);
            }
            _ => bail!("region {name} gave an invalid answer to {query:?}"),
        }
    }
    Ok(heads)
}

/// Fails if `backup` continues from a rollback or a fork. The approval would excuse only the blocks
/// above it, so the other regions' records would contradict the new epoch for good.
pub(super) fn require_common_prefix<'a>(
    backup: &ExecutedBackup,
    heads: impl Iterator<Item = &'a (u64, Hash)>,
) -> Result<()> {
    let readmissions = &backup.ledger.administration().readmissions;
    let heads = heads.filter(|(height, _)| {
        *height > backup.checkpointed_height && !readmissions.is_lost_height(*height)
    });
    let mut common_height = backup.checkpointed_height;
    for (height, hash) in BTreeSet::from_iter(heads) {
        ensure!(
            backup.recent_head_hashes.get(height) == Some(hash),
            "another region has recorded a head at height {height} that the backup contradicts; \
             request again from an earlier backup, or from a new one with `zledger backup create \
             --from-disk CONFIG --last-height {common_height}`"
        );
        common_height = *height;
    }
    Ok(())
}
