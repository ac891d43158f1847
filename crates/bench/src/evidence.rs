//! Verifies samples of receipts and proofs offline, and compares them with what was sent (P5).

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail, ensure};
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use zledger_client::api::{self, StepKind};
use zledger_types::encoding::Format;
use zledger_types::{Event, Genesis, Receipt};

use crate::accounts::AccountLayout;
use crate::check::{ViolationKind, Violations};
use crate::documents::build_request;
use crate::history::{Checkpoint, Outcome, Status, Transfer};

/// A session keeps the receipts of its first few requests, and then those of one in this many.
const RECEIPT_SAMPLING_INTERVAL: u64 = 64;
const MIN_RECEIPT_SAMPLES: u64 = 4;
const MAX_RECEIPT_BYTES: usize = 16 << 20;

/// The kind of request that a reply answers. Each kind is sampled separately.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RequestKind {
    Submission,
    Cancellation,
}

/// The reply to one request.
#[derive(Debug)]
struct ReceiptSample {
    kind: RequestKind,
    transfers: Vec<(Transfer, Outcome)>,
    receipts: Vec<String>,
}

#[derive(Debug)]
pub struct ProofSample {
    pub transfer: Transfer,
    pub outcome: Outcome,
    pub proof: api::Proof,
    /// Whether `outcome` is final and the proof must cover every step.
    pub is_complete: bool,
}

/// Samples of the receipts and proofs that one region served.
#[derive(Debug, Default)]
pub struct Evidence {
    pub proofs: Vec<ProofSample>,
    /// The number of other proofs that were valid under each checkpoint number and root.
    verified_proofs: BTreeMap<(u64, String), usize>,
    receipts: Vec<ReceiptSample>,
    receipt_bytes: usize,
    /// By [`RequestKind`].
    request_counts: [u64; 2],
}

impl Evidence {
    pub fn offer_receipts(
        &mut self,
        kind: RequestKind,
        transfers: &[Transfer],
        outcomes: &[Outcome],
        receipts: Vec<String>,
    ) {
        let request_count = &mut self.request_counts[kind as usize];
        *request_count += 1;
        let is_due = *request_count <= MIN_RECEIPT_SAMPLES
            || request_count.is_multiple_of(RECEIPT_SAMPLING_INTERVAL);
        if is_due && self.receipt_bytes < MAX_RECEIPT_BYTES {
            self.receipt_bytes += receipts.iter().map(String::len).sum::<usize>();
            let transfers = transfers.iter().copied().zip(outcomes.iter().copied()).collect();
            self.receipts.push(ReceiptSample { kind, transfers, receipts });
        }
    }

    /// Keeps the root of a proof that passed [`verify_proof`], to compare it with the checkpoint's.
    pub fn add_verified_proof(&mut self, proof: api::Proof) {
        *self.verified_proofs.entry((proof.checkpoint, proof.root)).or_default() += 1;
    }

    pub fn merge(&mut self, other: Self) {
        self.receipts.extend(other.receipts);
        self.proofs.extend(other.proofs);
        for (key, count) in other.verified_proofs {
            *self.verified_proofs.entry(key).or_default() += count;
        }
    }

    pub fn count_proofs(&self) -> usize {
        self.proofs.len() + self.verified_proofs.values().sum::<usize>()
    }

    pub fn count_receipts(&self) -> usize {
        self.receipts.iter().map(|sample| sample.receipts.len()).sum()
    }

    /// Verifies receipts against the trust root, and proofs against the roots of `checkpoints`.
    pub fn verify(
        &self,
        layout: &AccountLayout,
        genesis: &Genesis,
        checkpoints: &[Checkpoint],
    ) -> Violations {
        let mut violations = Violations::default();
        for sample in &self.receipts {
            if let Err(error) = verify_receipts(layout, genesis, sample) {
                let id = sample.transfers[0].0.id;
                violations.add(
                    ViolationKind::InvalidReceipt,
                    format_args!("request with transfer {id}: {error:#}"),
                );
            }
        }
        for sample in &self.proofs {
            if let Err(error) = verify_proof(layout, sample) {
                let id = sample.transfer.id;
                violations
                    .add(ViolationKind::InvalidProof, format_args!("transfer {id}: {error:#}"));
            }
        }
        let roots = self.proofs.iter().map(|sample| (sample.proof.checkpoint, &sample.proof.root));
        for (number, root) in roots.chain(self.verified_proofs.keys().map(|key| (key.0, &key.1))) {
            let checkpoint = checkpoints.iter().find(|checkpoint| checkpoint.number == number);
            let expected = checkpoint.map(|checkpoint| &checkpoint.root);
            if expected != Some(root) {
                violations.add(
                    ViolationKind::InvalidProof,
                    format_args!(
                        "a proof has root {root} for checkpoint {number}, expected {expected:?}"
                    ),
                );
            }
        }
        violations
    }
}

fn verify_receipts(
    layout: &AccountLayout,
    genesis: &Genesis,
    sample: &ReceiptSample,
) -> Result<()> {
    let region_name = &layout.region_names[sample.transfers[0].0.debit.get_region()];
    let mut receipts = Vec::new();
    for text in &sample.receipts {
        let receipt = Receipt::decode(&BASE64_STANDARD.decode(text)?)?;
        receipt.verify(genesis)?;
        let region = receipt.header.region;
        ensure!(
            Some(region) == genesis.find_region(region_name),
            "region {region} signed it, expected {region_name}"
        );
        receipts.push(receipt);
    }
    for (transfer, outcome) in &sample.transfers {
        let position = outcome.position;
        let mut in_block =
            receipts.iter().filter(|receipt| receipt.header.height == u64::from(position.height));
        let event = in_block.find_map(|receipt| {
            receipt.events.get(position.index.checked_sub(receipt.first_index)? as usize)
        });
        let event = event.with_context(|| format!("no receipt covers {position:?}"))?;
        let is_match = matches_outcome(sample.kind, transfer, outcome.status, event)
            && event
                .get_transfer()
                .is_some_and(|signed| matches_transfer(layout, genesis, transfer, signed));
        ensure!(
            is_match,
            "the receipt has {event:?}, expected {:?} with {outcome:?}",
            build_request(layout, transfer)
        );
    }
    Ok(())
}

fn matches_outcome(kind: RequestKind, transfer: &Transfer, status: Status, event: &Event) -> bool {
    let is_rejected = matches!(status, Status::Rejected(_));
    match (kind, event) {
        (RequestKind::Submission, Event::Request { outcome, .. }) => match outcome {
            zledger_types::Outcome::Rejected(_) => is_rejected,
            zledger_types::Outcome::Held { .. } => transfer.is_cross_region() && !is_rejected,
            zledger_types::Outcome::Settled => {
                !transfer.is_cross_region() && status == Status::Settled
            }
        },
        (RequestKind::Cancellation, Event::Cancellation { reason, .. }) => {
            *reason == zledger_types::Reason::Cancelled
        }
        _ => false,
    }
}

fn matches_transfer(
    layout: &AccountLayout,
    genesis: &Genesis,
    transfer: &Transfer,
    signed: &zledger_types::Transfer,
) -> bool {
    let sent = build_request(layout, transfer);
    signed.id == sent.id.into()
        && genesis.format_account_id(signed.debit_account) == sent.debit_account.as_str()
        && genesis.format_account_id(signed.credit_account) == sent.credit_account.as_str()
        && signed.amount.get() == transfer.amount
        && signed.currency.code() == sent.currency.as_str()
        && signed.get_details() == sent.details.as_deref()
}

/// Verifies a proof against the root that it states.
pub fn verify_proof(layout: &AccountLayout, sample: &ProofSample) -> Result<()> {
    zledger_audit::verify_proof_document(&sample.proof, sample.proof.root.parse()?)?;
    compare_proof(layout, sample)
}

/// Compares the readable fields of a verified proof with the transfer and its outcome.
fn compare_proof(layout: &AccountLayout, sample: &ProofSample) -> Result<()> {
    let ProofSample { transfer, outcome, proof, is_complete } = sample;
    let sent = build_request(layout, transfer);
    ensure!(proof.transfer == sent, "the proof is of {:?}, but {sent:?} was sent", proof.transfer);
    let Some(first) = proof.steps.first() else { bail!("the proof has no step") };
    let position = outcome.position;
    ensure!(
        (first.height, first.index) == (Some(position.height.into()), Some(position.index)),
        "the proof starts with {first:?}, expected {position:?}"
    );
    let expected: &[StepKind] = match outcome.status {
        Status::Rejected(_) => &[StepKind::Rejection],
        Status::Settled if !transfer.is_cross_region() => &[StepKind::Settlement],
        Status::Held => &[StepKind::Hold],
        Status::Settled => &[StepKind::Hold, StepKind::Credit, StepKind::Release],
        crate::history::CANCELLED => &[StepKind::Hold, StepKind::Cancellation],
        Status::Refunded(_) => &[StepKind::Hold, StepKind::Refusal, StepKind::Refund],
    };
    let kinds: Vec<_> = proof.steps.iter().map(|step| step.kind).collect();
    let is_match = if *is_complete { kinds == expected } else { kinds[0] == expected[0] };
    ensure!(is_match, "the proof has steps {kinds:?}, expected {expected:?}");
    Ok(())
}

#[cfg(test)]
mod tests;
