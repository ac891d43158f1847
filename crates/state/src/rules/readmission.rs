//! The effect of approvals and rebuild steps on a region's [`Readmissions`].

use std::collections::BTreeSet;
use std::sync::Arc;

use zledger_types::{
    Adoption, CredentialId, EpochStart, Head, ReadmissionRecord, ReadmissionRequest, Readmissions,
    Reason, RebuildStep, RegionId, RequestKey, Shortfall, is_approval_majority,
    is_valid_justification,
};

use super::{AdminContext, require};

/// Applies the part of `step` that concerns no channel. Returns `None`, and changes nothing, if
/// the step is ignored.
pub(crate) fn apply_rebuild_step(
    readmissions: &mut Readmissions,
    context: AdminContext<'_>,
    step: &RebuildStep,
) -> Option<()> {
    (readmissions.is_rebuilding != matches!(step, RebuildStep::Begin(..))).then_some(())?;
    match step {
        RebuildStep::Begin(request, operator) => {
            let follows_base = request.base.size.checked_add(1) == Some(context.height);
            (request.region == context.region && follows_base).then_some(())?;
            record_request(readmissions, context, request, *operator).ok()?;
            readmissions.is_rebuilding = true;
        }
        RebuildStep::DictateOutcomes(outcomes) => {
            readmissions.dictated_outcomes = Some(outcomes.is_valid().then(|| outcomes.clone())?);
        }
        RebuildStep::CloseChannelBatch(peer, _) => _ = context.list_peers(Some(*peer)).ok()?,
        RebuildStep::RecordReceipt(_)
        | RebuildStep::RecordLostWrites(_)
        | RebuildStep::ResetTime => {}
        &RebuildStep::AbandonHolds(peer, count) => {
            context.list_peers(Some(peer)).ok()?;
            readmissions.abandoned_counts.insert(peer, count);
        }
        RebuildStep::DecideHolds(decision) => {
            find_latest(readmissions, context.region)?.decisions.push(decision.clone())
        }
        RebuildStep::RecordShortfalls(shortfalls) => {
            add_shortfalls(readmissions, shortfalls.iter())
        }
        RebuildStep::Complete(channel_batch_counts) => {
            (channel_batch_counts.len() == context.genesis.regions().len()).then_some(())?;
            find_latest(readmissions, context.region)?.start_height = context.height;
            (readmissions.is_rebuilding, readmissions.dictated_outcomes) = (false, None);
        }
    }
    Some(())
}

fn find_latest(
    readmissions: &mut Readmissions,
    region: RegionId,
) -> Option<&mut ReadmissionRecord> {
    readmissions.records.iter_mut().rfind(|record| record.request.region == region)
}

pub(super) fn record_request(
    readmissions: &mut Readmissions,
    context: AdminContext<'_>,
    request: &ReadmissionRequest,
    operator: CredentialId,
) -> Result<(), Reason> {
    let is_valid = request.region.index() < context.genesis.regions().len()
        && is_valid_justification(&request.attestation);
    require(is_valid, Reason::InvalidCommand)?;
    if let Some(record) = find_latest(readmissions, request.region)
        && record.is_adopted()
        && (record.request.epoch, record.request.base) == (request.epoch, request.base)
    {
        (record.request, record.operator) = (request.clone(), operator);
        return Ok(());
    }
    push_record(readmissions, context.height, request.clone(), operator)
}

/// Records the epoch of `adoption` in the block at `height` of `recorder`. The leader has verified
/// the heads' signatures, as it does for any recorded head.
pub(crate) fn record_adoption(
    readmissions: &mut Readmissions,
    AdminContext { genesis, region: recorder, height, .. }: AdminContext<'_>,
    Adoption { start, heads }: &Adoption,
) -> Result<(), Reason> {
    let &EpochStart { region, epoch, base, start_height } = start;
    let region_count = genesis.regions().len();
    let is_peer = |region: RegionId| region.index() < region_count && region != recorder;
    let is_approval = |head: &Head| {
        is_peer(head.region)
            && head.region != region
            && head.find_epoch_start(region) == Some(start)
    };
    let is_valid = is_peer(region)
        && start_height == 0
        && heads.is_sorted_by(|first, second| first.head.region < second.head.region)
        && heads.iter().all(|certified| is_approval(&certified.head))
        && is_approval_majority(heads.len(), region_count);
    require(is_valid, Reason::InvalidCommand)?;
    let request = ReadmissionRequest { region, epoch, base, attestation: String::new() };
    push_record(readmissions, height, request, CredentialId::default())
}

fn push_record(
    readmissions: &mut Readmissions,
    height: u64,
    request: ReadmissionRequest,
    operator: CredentialId,
) -> Result<(), Reason> {
    let is_valid = request.epoch > readmissions.get_epoch(request.region) && request.base.size > 0;
    require(is_valid, Reason::InvalidCommand)?;
    let record = ReadmissionRecord {
        request,
        operator,
        height,
        start_height: 0,
        decisions: Vec::new(),
        has_resolved_alarm: false,
    };
    readmissions.records.push(record);
    Ok(())
}

/// Removes the shortfalls of the transfers with `keys`, each of which must have one.
pub(super) fn clear_shortfalls(
    readmissions: &mut Readmissions,
    keys: &[RequestKey],
) -> Result<(), Reason> {
    let keys: BTreeSet<_> = keys.iter().copied().collect();
    let listed =
        readmissions.shortfalls.iter().map(|shortfall| shortfall.transfer.get_key()).collect();
    require(!keys.is_empty() && keys.is_subset(&listed), Reason::InvalidCommand)?;
    let previous = std::mem::take(&mut readmissions.shortfalls);
    readmissions.shortfall_totals.clear();
    add_shortfalls(
        readmissions,
        previous.iter().filter(|shortfall| !keys.contains(&shortfall.transfer.get_key())),
    );
    Ok(())
}

fn add_shortfalls<'a>(
    readmissions: &mut Readmissions,
    shortfalls: impl Iterator<Item = &'a Shortfall>,
) {
    for shortfall in shortfalls {
        let total = readmissions.shortfall_totals.entry(shortfall.transfer.currency).or_default();
        total.record(shortfall.amount);
        Arc::make_mut(&mut readmissions.shortfalls).push(shortfall.clone());
    }
}
