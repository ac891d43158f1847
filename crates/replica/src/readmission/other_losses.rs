//! The regions that were lost together with this one, or readmitted since its backup.
//!
//! Such regions return one at a time. The first is rebuilt without the evidence of the others, and
//! keeps its channels with them stopped. It is then an ordinary peer in their rebuilds, whose
//! backups must have consumed nothing that it has lost.

use std::io;

use zledger_merkle::hash_leaf;
use zledger_state::Outbox;
use zledger_types::view::RegionView;
use zledger_types::{
    AdminAction, AdminRequest, Genesis, ReadmissionRequest, RegionId, Request, TransferId,
};

use super::{BlockBuilder, EvidenceCollector, RebuildOptions, outgoing, require};

/// Fails if `backup` may have consumed a block of `region` above `base_height`.
pub fn require_base_before_loss(
    genesis: &Genesis,
    backup: &RegionView,
    (region, base_height): (RegionId, u64),
) -> io::Result<()> {
    let recorded_head = backup.peers[region.index()].recorded_head.as_ref();
    let height = recorded_head.map_or(0, |certified| certified.head.height());
    require(height <= base_height, || {
        let [own, name] = [backup.membership.region, region].map(|it| genesis.get_region_name(it));
        format!(
            "the backup of {own} has recorded height {height} of {name}, which loses its blocks \
             above height {base_height}"
        )
    })
}

/// Returns the regions without evidence in `peers`, all of which must have stopped them.
pub(super) fn list_skipped_regions(
    genesis: &Genesis,
    region: RegionId,
    peers: &[EvidenceCollector],
) -> io::Result<Vec<RegionId>> {
    require(!peers.is_empty(), || "a readmission needs another region's evidence".to_owned())?;
    let is_skipped = |&other: &RegionId| other != region && peers.iter().all(|it| it.peer != other);
    let skipped_regions = Vec::from_iter(genesis.region_ids().filter(is_skipped));
    for (evidence, &skipped) in
        peers.iter().flat_map(|it| skipped_regions.iter().map(move |other| (it, other)))
    {
        require(evidence.get_head().channels[skipped.index()].is_stopped, || {
            let [peer, name] = [evidence.peer, skipped].map(|it| genesis.get_region_name(it));
            format!("{name} cannot be skipped, because {peer} has no alarm about it")
        })?;
    }
    Ok(skipped_regions)
}

/// Approves each of [`RebuildOptions::missed_requests`]. `base` is the backup's state.
pub(super) fn approve_missed_requests(
    builder: &mut BlockBuilder<'_, impl Outbox>,
    (genesis, base): (&Genesis, &RegionView),
    skipped_regions: &[RegionId],
    options: &RebuildOptions,
) -> io::Result<()> {
    for missed @ ReadmissionRequest { region, .. } in &options.missed_requests {
        if !skipped_regions.contains(region) {
            require_base_before_loss(genesis, base, (*region, missed.base.size))?;
        }
        push_command(builder, options, AdminAction::ApproveReadmission(missed.clone()))?;
    }
    Ok(())
}

/// Stops the channels with `region`, whose own readmission ends their holds. A lost block may have
/// cancelled those outside the tree.
pub(super) fn stop_skipped_region(
    builder: &mut BlockBuilder<'_, impl Outbox>,
    region: RegionId,
    options: &RebuildOptions,
) -> io::Result<()> {
    outgoing::cancel_unsent_holds(builder, region, None)?;
    let justification = "the readmission of this region has no evidence of it".to_owned();
    push_command(builder, options, AdminAction::DeclareLoss { region, justification })
}

fn push_command(
    builder: &mut BlockBuilder<'_, impl Outbox>,
    options: &RebuildOptions,
    action: AdminAction,
) -> io::Result<()> {
    // No earlier request of the chain can have an id that depends on all of its headers.
    let hash = hash_leaf(&builder.ledger.get_block_tree().root.0);
    let id = TransferId(*hash.0.first_chunk().expect("a hash has 32 bytes"));
    let request = AdminRequest { id, operator: options.operator, action };
    builder.push_requests(&[Request::Administer(request.into())])
}
