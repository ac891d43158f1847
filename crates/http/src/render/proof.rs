//! A transfer's proof, with the steps that it shows.

use zledger_api::{self as api, ProblemCode, StepKind};
use zledger_types::service::PublishedProof;
use zledger_types::{Event, EventProof, Outcome, Transfer, TransferProof};

use super::{Renderer, encode_base64};
use crate::error::{Error, Result};

impl Renderer {
    pub fn render_proof(&self, published: &PublishedProof) -> Result<api::Proof> {
        let PublishedProof { proof, root, unavailable_regions } = published;
        let transfer = proof.steps.first().and_then(|step| step.event.get_transfer());
        let steps = self.render_steps(proof);
        let (transfer, steps) = transfer.zip(steps).ok_or_else(|| {
            Error::new(ProblemCode::InternalError, "the proof's steps are not those of a transfer")
        })?;
        Ok(api::Proof {
            version: api::Proof::VERSION,
            checkpoint: proof.checkpoint.number,
            root: root.to_string(),
            transfer: self.render_content(transfer),
            steps,
            unavailable_regions: unavailable_regions
                .iter()
                .map(|&id| self.get_region_name(id))
                .collect(),
            proof: encode_base64(proof),
        })
    }

    /// Lists the steps that have events, and those that the other region's head proves.
    fn render_steps(&self, proof: &TransferProof) -> Option<Vec<api::ProofStep>> {
        let steps = proof.steps.iter().map(|step| self.render_step(step));
        let mut steps: Vec<_> = steps.collect::<Option<_>>()?;
        let first = &proof.steps.first()?.event;
        let Transfer { debit_account, credit_account, .. } = first.get_transfer()?;
        let (source, destination) = (debit_account.region(), credit_account.region());
        let create_step = |kind, region| api::ProofStep {
            kind,
            region: self.get_region_name(region),
            height: None,
            index: None,
        };
        match (first, &proof.outcome) {
            (&Event::Request { outcome: Outcome::Held { sequence }, .. }, Some(outcome)) => {
                let refusal = outcome.channel_batch.find_refusal(sequence);
                let kind = refusal.map_or(StepKind::Credit, |_| StepKind::Refusal);
                steps.insert(1, create_step(kind, destination));
            }
            (&Event::Decision { sequence, refusal, .. }, _) => {
                steps.insert(0, create_step(StepKind::Hold, source));
                if sequence < proof.checkpoint.cut.get_channel(source, destination)?.resolved_count
                {
                    let kind = refusal.map_or(StepKind::Release, |_| StepKind::Refund);
                    steps.push(create_step(kind, source));
                }
            }
            _ => {}
        }
        Some(steps)
    }

    fn render_step(&self, step: &EventProof) -> Option<api::ProofStep> {
        let kind = match step.event {
            Event::Request { outcome: Outcome::Settled, .. } => StepKind::Settlement,
            Event::Request { outcome: Outcome::Rejected(_), .. } => StepKind::Rejection,
            Event::Request { outcome: Outcome::Held { .. }, .. } => StepKind::Hold,
            Event::Decision { refusal: None, .. } => StepKind::Credit,
            Event::Decision { refusal: Some(_), .. } => StepKind::Refusal,
            Event::Release { .. } => StepKind::Release,
            Event::Refund { .. } => StepKind::Refund,
            Event::Cancellation { .. } => StepKind::Cancellation,
            Event::Skip { .. } | Event::Control(_) => return None,
        };
        let region = self.get_region_name(step.header.region);
        Some(api::ProofStep {
            kind,
            region,
            height: Some(step.header.height),
            index: Some(step.index),
        })
    }
}
