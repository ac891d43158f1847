//! The checks of a backup that need more than the peers' evidence of their channels.

use anyhow::{Context, Result, anyhow, ensure};
use zledger_client::Client;
use zledger_client::api::TreeName;
use zledger_replica::readmission::require_base_before_loss;
use zledger_state::Ledger;
use zledger_types::view::RegionView;

use super::peers::Peers;
use crate::verify::ExecutedBackup;

/// Fails if the other regions' records show that no rebuild can start from `backup`.
pub(super) async fn check_preconditions(peers: &Peers<'_>, backup: &ExecutedBackup) -> Result<()> {
    let (&Peers { genesis, client, .. }, view) = (peers, backup.ledger.get_view());
    for name in peers.list_names() {
        let status = client.get_current_status(name).await?;
        for skipped in &peers.skipped_names {
            ensure!(
                status.alarms.iter().any(|it| it.stops_region() && it.region == skipped.as_str()),
                "{skipped} cannot be skipped, because {name} has no alarm about it; if it is lost \
                 too, run `zledger admin declare-loss {skipped}`"
            );
        }
        require_common_checkpoints(client, backup, (name, status.checkpoint)).await?;
    }
    for missed in peers.list_missed_requests(&backup.ledger).await? {
        if peers.regions.contains(&missed.region) {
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
    // Uncommitted entries do not count, because the first readmission skips their numbers.
    let mut known_number = backup.get_checkpoint_tree().size;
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

/// Fails unless `backup` and the region `name`, which has `peer_count` checkpoints, have the same
/// tree of those that both have. After a loss, other checkpoints can have replaced the backup's.
async fn require_common_checkpoints(
    client: &Client,
    backup: &ExecutedBackup,
    (name, peer_count): (&str, u64),
) -> Result<()> {
    let own_tree = backup.ledger.get_checkpoint_tree();
    let number @ 1.. = peer_count.min(own_tree.size) else { return Ok(()) };
    let own_root = match number == own_tree.size {
        true => &own_tree.root,
        false => backup.checkpoint_roots.get(&number).with_context(|| {
            format!("{name} has gone back to checkpoint {number} meanwhile; repeat the command")
        })?,
    };
    let proofs =
        client.get_consistency_proofs(name, TreeName::Checkpoints, &[number], number).await;
    let proofs = proofs.with_context(|| format!("cannot read checkpoint {number} from {name}"))?;
    ensure!(
        proofs.first().is_some_and(|proof| proof.old.root == own_root.to_string()),
        "the backup and {name} disagree on checkpoint {number}; use an earlier backup"
    );
    Ok(())
}
