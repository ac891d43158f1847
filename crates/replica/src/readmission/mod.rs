//! Plans the blocks that return a restored region to the state that its peers have consumed.
//!
//! It runs while the region is stopped, and does no I/O of its own. The caller feeds one
//! [`EvidenceCollector`] per peer, calls [`plan_readmission`], and appends the result and a
//! [restore entry](crate::create_restore_entry) to the backup's log on every host.

mod builder;
mod comparison;
mod endings;
mod evidence;
mod funding;
mod incoming;
mod losses;
mod members;
mod other_losses;
mod outcomes;
mod outgoing;
mod refunds;

use std::io;
use std::sync::Arc;

use zledger_consensus::Entry;
use zledger_state::{Ledger, Outbox};
use zledger_types::{
    CLOCK_TOLERANCE_MS, CertifiedHead, Control, CredentialId, Cut, EndorsedMemberSet, Genesis,
    HoldVerdict, LostWrite, MAX_CHANNEL_BATCH_SIZE, NumberedHold, ReadmissionRequest, RebuildStep,
    Receipt, RegionId, get_unix_ms,
};

use self::builder::BlockBuilder;
pub use self::comparison::{BackupHeads, require_common_prefix};
pub use self::evidence::EvidenceCollector;
use self::funding::Advances;
use self::incoming::LostDecisions;
pub use self::losses::list_lost_writes;
pub use self::other_losses::require_base_before_loss;
use self::outcomes::ProvenCredits;
pub use self::refunds::list_unrequested_refunds;

/// The new epoch starts this far above every known head. A peer's mirror can have a later lost
/// height than its heads, and recognizes that by the range.
const HEIGHT_MARGIN: u64 = 1024;
/// A running region has certified a head within this time.
const MAX_HEAD_AGE_MS: u64 = 10_000;

/// What the region's operator contributes to a readmission.
#[derive(Clone, Debug)]
pub struct RebuildOptions {
    /// The request that every region with evidence has recorded.
    pub request: ReadmissionRequest,
    /// The operator's credential.
    pub operator: CredentialId,
    /// The verdict on the indeterminate holds, and its justification. It is required if any exist.
    pub decision: Option<(HoldVerdict, String)>,
    /// Receipts of lost blocks. One with the outcome or a return of an indeterminate hold decides it.
    pub receipts: Vec<Receipt>,
    /// What the chain lists as lost. See [`list_lost_writes`].
    pub lost_writes: Vec<LostWrite>,
    /// The Unix time. No block gets a later one than this, or than [`find_latest_time`].
    pub time_ms: u64,
    /// The readmissions of other regions that the backup lacks, each region's in their order.
    pub missed_requests: Vec<ReadmissionRequest>,
    /// The region's member sets that its hosts have recorded, each after its predecessor.
    pub host_sets: Vec<Arc<EndorsedMemberSet>>,
}

/// Iterates over the incoming holds that the lost blocks may have decided, and whose outcome no
/// chain has or implies. The evidence in `peers` must be complete.
pub fn list_indeterminate_holds(
    peers: &[EvidenceCollector],
) -> impl Iterator<Item = &NumberedHold> {
    peers.iter().flat_map(|evidence| ProvenCredits::new(evidence, peers).list_indeterminate_holds())
}

/// Returns the latest Unix time among the heads of `peers`. One region's paused time does not lower it.
pub fn find_latest_time(peers: &[EvidenceCollector]) -> u64 {
    peers.iter().map(|evidence| get_unix_ms(evidence.get_head().time_ms)).max().unwrap_or(0)
}

/// Fails unless the peers' heads confirm the client's clock, which showed the Unix times `client_ms`
/// before and after the evidence was read. The rebuild's time decides deadlines and statements.
pub fn require_confirmed_time(peers: &[EvidenceCollector], client_ms: [u64; 2]) -> io::Result<()> {
    let times = peers.iter().map(|evidence| get_unix_ms(evidence.get_head().time_ms));
    let lag_ms = times.min().unwrap_or(0).saturating_sub(client_ms[1]);
    require(lag_ms <= CLOCK_TOLERANCE_MS, || {
        format!(
            "this client's clock is {lag_ms} ms behind the time of every other region; correct it"
        )
    })?;
    let latest_ms = find_latest_time(peers);
    let is_ambiguous = |hold: &&NumberedHold| {
        hold.transfer.is_overdue(client_ms[0].saturating_sub(MAX_HEAD_AGE_MS))
            && !hold.transfer.is_overdue(latest_ms)
    };
    let ambiguous = list_indeterminate_holds(peers).find(is_ambiguous);
    require(ambiguous.is_none(), || {
        format!(
            "a deadline has passed by this client's clock, which is {} ms ahead of the time of every \
             other region; correct the clocks that are wrong",
            client_ms[0] - latest_ms
        )
    })
}

/// Executes the rebuild blocks on `ledger` and `outbox`, which are at `last`, the end of the backup
/// with `heads`. Returns their log entries. `peers` has the complete evidence of each other region,
/// except those that all of `peers` have stopped. It fails if the backup contradicts any evidence.
pub fn plan_readmission(
    genesis: &Genesis,
    ledger: &mut Ledger,
    outbox: &mut impl Outbox,
    (last, heads): (&Entry, &BackupHeads),
    peers: &[EvidenceCollector],
    options: &RebuildOptions,
) -> io::Result<Vec<Entry>> {
    let RebuildOptions { request, operator, .. } = options;
    let mut cut = Cut::new(genesis.regions().len());
    for evidence in peers {
        evidence.verify_statement(genesis, request)?;
        evidence.get_statement().cut.iter().for_each(|certified| cut.raise_head(certified));
    }
    let skipped_regions = other_losses::list_skipped_regions(genesis, request.region, peers)?;
    cut.0[request.region.index()] = None;
    let time_ms = options.time_ms.min(find_latest_time(peers));

    require_common_prefix(genesis, (ledger, heads), peers)?;
    let base = ledger.get_view();
    endings::require_base_before_closure(&base, peers)?;
    let mut builder = BlockBuilder::new(ledger, outbox);
    builder.push_step(RebuildStep::Begin(request.clone(), *operator))?;
    let set_height = members::record_lost_sets(&mut builder, peers, &options.host_sets)?;
    other_losses::approve_missed_requests(
        &mut builder,
        (genesis, &base),
        &skipped_regions,
        options,
    )?;
    for &region in &skipped_regions {
        other_losses::stop_skipped_region(&mut builder, region, options)?;
    }
    record_heads(&mut builder, genesis, peers, &cut)?;
    endings::abandon_undecided_holds(&mut builder, &base, peers)?;
    let receipts = incoming::record_receipts(&mut builder, genesis, options)?;
    let mut decisions = LostDecisions::new(peers, &receipts, time_ms);
    let mut advances = Advances::new(request);
    outgoing::repeat_holds(&mut builder, peers, &mut advances, &mut decisions)?;
    peers.iter().try_for_each(|evidence| comparison::compare_holds(&builder, evidence))?;
    decisions.repeat_remaining(&mut builder)?;
    builder.set_time(time_ms);
    let mut channel_batch_counts =
        Vec::from_iter(base.peers.iter().map(|peer| peer.delivered_hold_batches));
    for evidence in peers {
        let credits = ProvenCredits::new(evidence, peers);
        comparison::compare_outcomes(&mut builder, evidence)?;
        incoming::decide_unapplied_holds(&mut builder, evidence, &credits, &receipts, options)?;
        outgoing::cancel_unsent_holds(&mut builder, evidence.peer, Some(evidence))?;
        channel_batch_counts[evidence.peer.index()] = evidence.get_summary().holds.size;
    }
    // A signing point closes the channel batches of all channels, so none may come earlier.
    peers.iter().try_for_each(|evidence| outgoing::resolve_holds(&mut builder, evidence))?;
    advances.redeem_and_record(&mut builder, peers)?;
    for writes in options.lost_writes.chunks(MAX_CHANNEL_BATCH_SIZE) {
        builder.push_step(RebuildStep::RecordLostWrites(writes.to_vec()))?;
    }
    let known_height =
        peers.iter().map(|peer| peer.get_statement().known_height).max().unwrap_or(0);
    builder.pad_to_height(known_height.max(request.base.size).max(set_height) + HEIGHT_MARGIN)?;
    builder.push_step(RebuildStep::Complete(channel_batch_counts))?;
    Ok(builder.into_entries(last))
}

/// Records the heads in `cut`, which cover every delivery of the rebuild, and their member sets.
fn record_heads(
    builder: &mut BlockBuilder<'_, impl Outbox>,
    genesis: &Genesis,
    peers: &[EvidenceCollector],
    cut: &Cut,
) -> io::Result<()> {
    // A later set may not have reached its region's gateway, which would take it for a rollback.
    let sets = peers.iter().flat_map(|peer| peer.get_statement().members.list_endorsed());
    for endorsed in sets.filter(|it| it.set.height <= cut.get_height(it.set.region)) {
        let membership = builder.ledger.get_view().membership;
        if membership.history.get_chain(endorsed.set.region).len() <= endorsed.set.number as usize {
            builder.push_control(Control::RecordMemberSet(endorsed.clone()))?;
        }
    }
    let has_evidence =
        |head: &&Arc<CertifiedHead>| peers.iter().any(|it| it.peer == head.head.region);
    cut.iter().filter(has_evidence).try_for_each(|head| {
        let (region, actual) = (head.head.region, head.head.get_epoch());
        let epoch = builder.ledger.administration().readmissions.get_epoch(region);
        require(epoch == actual, || {
            let name = genesis.get_region_name(region);
            format!("the backup has epoch {epoch} of {name}, which is in epoch {actual}")
        })?;
        let dependencies = cut.iter().filter(|other| *other != head).cloned().collect();
        builder.push_control(Control::RecordHeads { head: head.clone(), dependencies })
    })
}

fn require(condition: bool, describe: impl FnOnce() -> String) -> io::Result<()> {
    condition.then_some(()).ok_or_else(|| io::Error::new(io::ErrorKind::InvalidData, describe()))
}

/// Fails unless the backup and the evidence of `peer` agree on `subject`.
fn require_agreement(is_equal: bool, peer: RegionId, subject: &str) -> io::Result<()> {
    require(is_equal, || {
        format!(
            "the backup and region {peer} disagree on {subject}; the backup is no prefix of the \
             chain that the region has followed, so use an earlier one"
        )
    })
}

#[cfg(test)]
mod tests;
