//! Verifies samples of receipts and proofs offline, and compares them with what was sent (P5).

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
const MIN_RECEIPT_SAMPLES: usize = 4;
const MAX_RECEIPT_BYTES: usize = 16 << 20;
const MAX_LIVE_PROOFS: usize = 512;

/// The reply to one submission.
#[derive(Debug)]
struct ReceiptSample {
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
    receipts: Vec<ReceiptSample>,
    receipt_bytes: usize,
    submission_count: u64,
}

impl Evidence {
    pub fn offer_receipts(
        &mut self,
        transfers: &[Transfer],
        outcomes: &[Outcome],
        receipts: Vec<String>,
    ) {
        self.submission_count += 1;
        let is_due = self.receipts.len() < MIN_RECEIPT_SAMPLES
            || self.submission_count.is_multiple_of(RECEIPT_SAMPLING_INTERVAL);
        if is_due && self.receipt_bytes < MAX_RECEIPT_BYTES {
            self.receipt_bytes += receipts.iter().map(String::len).sum::<usize>();
            let transfers = transfers.iter().copied().zip(outcomes.iter().copied()).collect();
            self.receipts.push(ReceiptSample { transfers, receipts });
        }
    }

    pub fn offer_proof(&mut self, sample: ProofSample) {
        if self.proofs.len() < MAX_LIVE_PROOFS {
            self.proofs.push(sample);
        }
    }

    pub fn merge(&mut self, other: Self) {
        self.receipts.extend(other.receipts);
        self.proofs.extend(other.proofs);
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
            if let Err(error) = verify_proof(layout, checkpoints, sample) {
                let id = sample.transfer.id;
                violations
                    .add(ViolationKind::InvalidProof, format_args!("transfer {id}: {error:#}"));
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
        let is_match = matches_event(layout, genesis, transfer, outcome.status, event);
        ensure!(
            is_match,
            "the receipt has {event:?}, expected {:?} with {outcome:?}",
            build_request(layout, transfer)
        );
    }
    Ok(())
}

fn matches_event(
    layout: &AccountLayout,
    genesis: &Genesis,
    transfer: &Transfer,
    status: Status,
    event: &Event,
) -> bool {
    let (Event::Request { outcome, .. }, Some(signed)) = (event, event.get_transfer()) else {
        return false;
    };
    let is_rejected = matches!(status, Status::Rejected(_));
    let is_outcome_valid = match outcome {
        zledger_types::Outcome::Rejected(_) => is_rejected,
        zledger_types::Outcome::Held { .. } => transfer.is_cross_region() && !is_rejected,
        zledger_types::Outcome::Settled => !transfer.is_cross_region() && status == Status::Settled,
    };
    let sent = build_request(layout, transfer);
    is_outcome_valid
        && signed.id == sent.id.into()
        && genesis.format_account_id(signed.debit_account) == sent.debit_account.as_str()
        && genesis.format_account_id(signed.credit_account) == sent.credit_account.as_str()
        && signed.amount.get() == transfer.amount
        && signed.currency.code() == sent.currency.as_str()
}

fn verify_proof(
    layout: &AccountLayout,
    checkpoints: &[Checkpoint],
    sample: &ProofSample,
) -> Result<()> {
    let proof = &sample.proof;
    let checkpoint = checkpoints.iter().find(|checkpoint| checkpoint.number == proof.checkpoint);
    let checkpoint =
        checkpoint.with_context(|| format!("checkpoint {} is unknown", proof.checkpoint))?;
    ensure!(
        proof.root == checkpoint.root,
        "the proof has root {}, expected {}",
        proof.root,
        checkpoint.root
    );
    zledger_audit::verify_proof_document(proof, checkpoint.root.parse()?)?;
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
        (first.height, first.index) == (position.height.into(), position.index),
        "the proof starts with {first:?}, expected {position:?}"
    );
    let expected: &[StepKind] = match outcome.status {
        Status::Rejected(_) => &[StepKind::Rejection],
        Status::Settled if !transfer.is_cross_region() => &[StepKind::Settlement],
        Status::Held => &[StepKind::Hold],
        Status::Settled => &[StepKind::Hold, StepKind::Credit, StepKind::Release],
        Status::Refunded(_) => &[StepKind::Hold, StepKind::Refusal, StepKind::Refund],
    };
    let kinds: Vec<_> = proof.steps.iter().map(|step| step.kind).collect();
    let is_match = if *is_complete { kinds == expected } else { kinds[0] == expected[0] };
    ensure!(is_match, "the proof has steps {kinds:?}, expected {expected:?}");
    Ok(())
}

#[cfg(test)]
mod tests;
