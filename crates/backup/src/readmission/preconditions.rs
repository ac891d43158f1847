//! The checks of a backup that need no approval. They run before the request is written, because
//! an approval ends the region's epoch for good.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures_util::future::try_join_all;
use zledger_client::Client;
use zledger_replica::readmission::{require_base_before_loss, require_no_closure};
use zledger_state::Ledger;
use zledger_types::service::{EvidencePage, EvidenceQuery};
use zledger_types::view::RegionView;
use zledger_types::{Hash, TreeHead};

use super::peers::Peers;
use crate::Archive;
use crate::archive::decode_member_set;
use crate::verify::ExecutedBackup;

/// Fails if the other regions' records show that no rebuild can start from `backup`.
pub(super) async fn check_preconditions(peers: &Peers<'_>, backup: &ExecutedBackup) -> Result<()> {
    let (&Peers { archive, genesis, client, .. }, view) = (peers, backup.ledger.get_view());
    require_no_closure(&view)?;
    let check_peer = async |name| {
        let alarms = client.get_status(name).await?.alarms;
        for skipped in &peers.skipped_names {
            ensure!(
                alarms.iter().any(|alarm| alarm.stops_region() && alarm.region == skipped.as_str()),
                "{skipped} cannot be skipped, because {name} has no alarm about it; if it is lost \
                 too, run `zledger admin declare-loss {skipped}`"
            );
        }
        require_member_sets(client, backup, name).await?;
        read_base_heads(archive, client, backup, name).await
    };
    require_common_prefix(
        backup,
        try_join_all(peers.list_names().map(check_peer)).await?.iter().flatten(),
    )?;
    for missed in peers.list_missed_requests(&backup.ledger).await? {
        if peers.regions.contains(&missed.region) {
            require_common_checkpoints(
                client,
                &backup.ledger,
                genesis.get_region_name(missed.region),
            )
            .await?;
            require_base_before_loss(genesis, &view, (missed.region, missed.base.size)).map_err(
                |error| {
                    anyhow!("{error}; use a backup from after that readmission, or an earlier one")
                },
            )?;
        }
    }
    Ok(())
}

/// Fails if the region of `other`, which is the state of its backup, must be readmitted before that
/// of `backup`. That is so if it has seen a later block of it, or a checkpoint that would be lost.
pub(super) async fn check_order(
    peers: &Peers<'_>,
    backup: &Ledger,
    other: &RegionView,
) -> Result<()> {
    let name = peers.genesis.get_region_name(other.membership.region);
    ensure!(
        peers.skipped_names.iter().any(|it| it == name),
        "a backup of {name} needs --skip-region {name}"
    );
    require_base_before_loss(peers.genesis, other, (peers.archive.region, backup.height()))
        .map_err(|error| anyhow!("{error}; readmit {name} first"))?;
    let global = backup.get_view().global;
    let mut known_number = global.get_checkpoint_number() + global.uncommitted.len() as u64;
    for peer in peers.list_names() {
        known_number = known_number.max(peers.client.get_status(peer).await?.checkpoint);
    }
    let number = other.global.get_checkpoint_number();
    ensure!(
        number <= known_number,
        "only the backup of {name} has checkpoint {number}; readmit {name} first"
    );
    Ok(())
}

/// Fails unless the region `name` has the last checkpoint of `backup`. Two lost regions can have
/// committed one that the first rebuild has dropped.
async fn require_common_checkpoints(client: &Client, backup: &Ledger, name: &str) -> Result<()> {
    let TreeHead { size: number @ 1.., root } = backup.get_checkpoint_tree() else { return Ok(()) };
    let checkpoint = client.get_checkpoint(name, Some(number)).await;
    let checkpoint = checkpoint
        .with_context(|| format!("cannot read the backup's checkpoint {number} from {name}"))?;
    ensure!(
        checkpoint.root == root.to_string(),
        "the backup and {name} disagree on checkpoint {number}; use an earlier backup"
    );
    Ok(())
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
