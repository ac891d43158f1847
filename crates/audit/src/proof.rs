//! Verifies a transfer's proof document against a checkpoint root.

use jiff::Timestamp;
use serde::Serialize;
use zledger_api::{self as api, OutcomeStatus, StepKind};
use zledger_merkle::verify_inclusion;
use zledger_types::encoding::Format;
use zledger_types::{
    ChannelSummary, Checkpoint, Cut, EarlierCheckpoint, EventProof, Hash, OutcomeProof,
    TransferProof, TreeHead, compute_event_leaves, get_unix_ms,
};

use crate::AuditError;
use crate::lifecycle::{Lifecycle, Step};
use crate::readable::{
    RegionNames, check_field, convert_reason, convert_time, decode_evidence, select_deadline,
};

/// What a valid proof establishes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct ProvenTransfer {
    /// The ledger id.
    pub ledger: Hash,
    /// The checkpoint's number.
    pub checkpoint: u64,
    /// The checkpoint's time.
    pub checkpoint_time: Timestamp,
    /// The trusted root.
    pub root: Hash,
    /// The transfer.
    pub transfer: api::TransferContent,
    /// Its status in the debit account's region at the checkpoint.
    pub status: OutcomeStatus,
    /// The cause of the rejection, refusal or refund.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reason: Option<api::Reason>,
    /// The proven steps, in causal order.
    pub steps: Vec<api::ProofStep>,
    /// Contains the credit account's region if the checkpoint covers its decision, and the server
    /// could not obtain the proof of it.
    pub unavailable_regions: Vec<api::RegionName>,
    /// Whether the proof does not exclude a release or refund, although it has none: the channel
    /// is stopped, and has ended holds behind an earlier one that stays open.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub may_omit_ending: bool,
    /// Whether `status` is `held` although the hold may have been cancelled or have expired.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub may_be_cancelled: bool,
    /// Whether the checkpoint's sums are concealed, so that the proof does not show that money is
    /// conserved.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub are_sums_concealed: bool,
    /// Whether the transfer has details of which the proof has only the digest.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub are_details_concealed: bool,
}

/// Verifies that `document` proves its readable fields against `root`, which the caller must have
/// obtained from a source that it trusts, and not from `document`.
pub fn verify_proof_document(
    document: &api::Proof,
    root: Hash,
) -> Result<ProvenTransfer, AuditError> {
    check_field("version", &document.version, &api::Proof::VERSION)?;
    let proof: TransferProof = decode_evidence(&document.proof)?;
    verify_checkpoint(&proof, root)?;
    for (index, step) in proof.steps.iter().enumerate() {
        verify_step(index, step, &proof.checkpoint.cut)?;
    }
    let lifecycle = Lifecycle::from_proof(&proof)?;
    if let Some(outcome) = &proof.outcome {
        verify_outcome(outcome, &lifecycle, &proof.checkpoint, root)?;
    }
    let proven = describe_proof(&proof, &lifecycle, root, &document.unavailable_regions)?;
    check_field("checkpoint", &document.checkpoint, &proven.checkpoint)?;
    check_field("root", &document.root, &root.to_string())?;
    let deadline = select_deadline(proven.transfer.deadline, document.transfer.deadline);
    let transfer = api::TransferContent { deadline, ..proven.transfer.clone() };
    check_field("transfer", &document.transfer, &transfer)?;
    check_field("steps", &document.steps, &proven.steps)?;
    Ok(proven)
}

pub(crate) fn verify_checkpoint(proof: &TransferProof, root: Hash) -> Result<(), AuditError> {
    let (checkpoint, number) = (&proof.checkpoint, proof.checkpoint.number);
    let (leaf, tree) = (checkpoint.compute_hash(), TreeHead { size: number, root });
    verify_inclusion(&leaf, get_leaf_index(number), &proof.checkpoint_path, &tree)
        .map_err(|cause| AuditError::CheckpointPath { number, root, cause })?;
    let cut = &checkpoint.cut;
    let result =
        if has_concealed_sums(cut) { cut.check_counters() } else { cut.reconcile().map(drop) };
    result.map_err(|cause| AuditError::InvalidCheckpoint { number, cause })
}

fn has_concealed_sums(cut: &Cut) -> bool {
    cut.iter().any(|certified| certified.head.is_concealed())
}

pub(crate) fn verify_step(step: usize, proof: &EventProof, cut: &Cut) -> Result<(), AuditError> {
    let EventProof { event, index, event_path, header, header_path } = proof;
    let leaves = compute_event_leaves(std::slice::from_ref(event), *index)
        .map_err(|cause| AuditError::BatchProof { step, cause })?;
    verify_inclusion(&leaves[0], (*index).into(), event_path, &header.events)
        .map_err(|cause| AuditError::EventPath { step, cause })?;
    let blocks = cut.get_head(header.region).map(|head| head.blocks).unwrap_or_default();
    verify_inclusion(&header.compute_hash(), get_leaf_index(header.height), header_path, &blocks)
        .map_err(|cause| AuditError::HeaderPath { step, cause })
}

fn verify_outcome(
    OutcomeProof { channel_batch, index, path, earlier }: &OutcomeProof,
    lifecycle: &Lifecycle,
    latest: &Checkpoint,
    root: Hash,
) -> Result<(), AuditError> {
    if let Some(EarlierCheckpoint { checkpoint, path }) = earlier {
        let (number, tree) = (checkpoint.number, TreeHead { size: latest.number, root });
        verify_inclusion(&checkpoint.compute_hash(), get_leaf_index(number), path, &tree)
            .map_err(|cause| AuditError::EarlierCheckpointPath { number, cause })?;
    }
    let cut = &earlier.as_ref().map_or(latest, |earlier| &earlier.checkpoint).cut;
    let channel = cut.get_channel(lifecycle.get_destination(), lifecycle.get_source());
    let tree = channel.map(|channel| channel.outcomes).unwrap_or_default();
    verify_inclusion(&channel_batch.compute_hash(), *index, path, &tree)
        .map_err(AuditError::OutcomePath)
}

/// Heights and checkpoint numbers start at 1. The result for 0 is outside every tree.
fn get_leaf_index(number: u64) -> u64 {
    number.wrapping_sub(1)
}

fn describe_proof(
    proof: &TransferProof,
    lifecycle: &Lifecycle,
    root: Hash,
    claimed_unavailable: &[api::RegionName],
) -> Result<ProvenTransfer, AuditError> {
    let checkpoint = &proof.checkpoint;
    let names = RegionNames(checkpoint.region_names.iter().map(String::as_str).collect());
    let steps = lifecycle.steps.iter().map(|&Step { kind, region, event }| {
        let (height, index) = event.map(|event| (event.header.height, event.index)).unzip();
        Ok(api::ProofStep { kind, region: names.get_name(region)?, height, index })
    });
    Ok(ProvenTransfer {
        ledger: checkpoint.ledger,
        checkpoint: checkpoint.number,
        checkpoint_time: convert_time(get_unix_ms(checkpoint.time_ms)),
        root,
        transfer: names.convert_transfer(lifecycle.transfer)?,
        status: match lifecycle.get_last_kind() {
            StepKind::Settlement | StepKind::Release => OutcomeStatus::Settled,
            StepKind::Hold | StepKind::Credit | StepKind::Refusal => OutcomeStatus::Held,
            StepKind::Refund | StepKind::Cancellation => OutcomeStatus::Refunded,
            StepKind::Rejection => OutcomeStatus::Rejected,
        },
        reason: lifecycle.reason.map(convert_reason),
        steps: steps.collect::<Result<_, AuditError>>()?,
        unavailable_regions: check_completeness(
            lifecycle,
            &checkpoint.cut,
            &names,
            claimed_unavailable,
        )?,
        may_omit_ending: may_omit_ending(lifecycle, &checkpoint.cut),
        are_sums_concealed: has_concealed_sums(&checkpoint.cut),
        are_details_concealed: lifecycle.transfer.has_concealed_details(),
        may_be_cancelled: can_omit_cancellation(lifecycle, &checkpoint.cut),
    })
}

fn may_omit_ending(lifecycle: &Lifecycle, cut: &Cut) -> bool {
    let (source, destination) = (lifecycle.get_source(), lifecycle.get_destination());
    let count_endings = |side: &ChannelSummary| match cut.get_head(source) {
        // It has no count of endings, and only a stopped channel ends holds out of order.
        Some(head) if head.is_concealed() => {
            head.find_final_count(destination).map_or(side.resolved_count, |_| side.sent_count)
        }
        _ => side.count_endings(),
    };
    !matches!(
        lifecycle.get_last_kind(),
        StepKind::Release | StepKind::Refund | StepKind::Cancellation
    ) && (cut.get_channel(source, destination).zip(lifecycle.sequence))
        .is_some_and(|(side, sequence)| side.resolved_count < sequence.min(count_endings(side)))
}

/// A head has only a tally of its unresolved cancellations, so [`check_completeness`] can determine
/// that an unresolved hold is among them only if all are.
fn can_omit_cancellation(lifecycle: &Lifecycle, cut: &Cut) -> bool {
    let channel = cut.get_channel(lifecycle.get_source(), lifecycle.get_destination());
    matches!(lifecycle.get_last_kind(), StepKind::Hold | StepKind::Refusal)
        && channel.is_some_and(|channel| !channel.cancelled.is_empty())
}

/// Uses the channel counters in `cut` to detect omitted steps, so that a final transfer cannot be
/// presented as held. Returns the regions whose omitted step `claimed_unavailable` declares.
fn check_completeness(
    lifecycle: &Lifecycle,
    cut: &Cut,
    names: &RegionNames,
    claimed_unavailable: &[api::RegionName],
) -> Result<Vec<api::RegionName>, AuditError> {
    if let Some(name) = claimed_unavailable.iter().find(|name| !names.0.contains(&name.as_str())) {
        return Err(AuditError::UnknownRegionName(name.clone()));
    }
    let is_cancelled = lifecycle.get_last_kind() == StepKind::Cancellation;
    let Some(sequence) = lifecycle.sequence.filter(|_| !is_cancelled) else {
        return Ok(Vec::new());
    };
    let (source, destination) = (lifecycle.get_source(), lifecycle.get_destination());
    let has_step =
        |kinds: [StepKind; 2]| lifecycle.steps.iter().any(|step| kinds.contains(&step.kind));

    let is_resolved =
        cut.get_channel(source, destination).is_some_and(|c| sequence < c.resolved_count);
    if is_resolved && !has_step([StepKind::Release, StepKind::Refund]) {
        let region = names.get_name(source)?;
        return Err(AuditError::MissingStep { event: "release or refund", region });
    }
    let is_cancelled = cut.get_channel(source, destination).is_some_and(|side| {
        let cancelled_count: u64 = side.cancelled.values().map(|tally| tally.count).sum();
        (side.resolved_count..side.sent_count).contains(&sequence)
            && cancelled_count == side.sent_count - side.resolved_count
    });
    // The destination's proof has no event of the source, so it cannot have the cancellation.
    if is_cancelled && lifecycle.steps[0].event.is_some() {
        let region = names.get_name(source)?;
        return Err(AuditError::MissingStep { event: "cancellation", region });
    }
    let is_decided =
        cut.get_channel(destination, source).is_some_and(|c| sequence < c.decided_count);
    if !is_decided || has_step([StepKind::Credit, StepKind::Refusal]) {
        return Ok(Vec::new());
    }
    let region = names.get_name(destination)?;
    if !claimed_unavailable.contains(&region) {
        return Err(AuditError::MissingStep { event: "decision", region });
    }
    Ok(vec![region])
}
