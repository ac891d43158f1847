//! Checks that a proof's steps are one transfer's, in a legal order.
//!
//! ```text
//! settlement | rejection | hold [credit] [release] | hold [refusal] [refund] | hold cancellation
//! ```
//!
//! The proof of the source starts with the request, and may have the decision as an outcome batch.
//! The proof of the destination has only the decision; the source's counters add the other steps.

use zledger_api::StepKind;
use zledger_types::{
    Cut, Event, EventProof, Outcome, OutcomeBatch, Reason, RegionId, Transfer, TransferProof,
};

use crate::AuditError;

/// What a legal sequence of steps says about a transfer.
pub struct Lifecycle<'a> {
    pub transfer: &'a Transfer,
    /// The hold's number in its channel, if there is a hold.
    pub sequence: Option<u64>,
    /// Not empty.
    pub steps: Vec<Step<'a>>,
    /// The cause of the rejection, refusal or refund.
    pub reason: Option<Reason>,
}

pub struct Step<'a> {
    pub kind: StepKind,
    pub region: RegionId,
    /// Absent if the region's head proves the step.
    pub event: Option<&'a EventProof>,
}

impl<'a> Lifecycle<'a> {
    pub fn from_proof(proof: &'a TransferProof) -> Result<Self, AuditError> {
        let (first, cut) = (proof.steps.first(), &proof.checkpoint.cut);
        let is_alone = proof.steps.len() == 1 && proof.outcome.is_none();
        let from_decision = || Self::from_decision(first.filter(|_| is_alone)?, cut);
        let mut lifecycle =
            first.and_then(Self::from_request).or_else(from_decision).ok_or_else(|| {
                let expected = "a transfer's request in its debit account's region, or only the \
                            decision on a hold that the checkpoint covers";
                AuditError::IllegalStep { step: 0, expected: expected.to_owned() }
            })?;
        if let Some(outcome) = &proof.outcome {
            lifecycle
                .add_outcome(&outcome.channel_batch)
                .ok_or_else(|| lifecycle.create_next_step_error())?;
        }
        for step in &proof.steps[1..] {
            let (kind, reason) = lifecycle
                .match_next_step(step)
                .ok_or_else(|| lifecycle.create_next_step_error())?;
            lifecycle.steps.push(Step { kind, region: step.header.region, event: Some(step) });
            lifecycle.reason = reason;
        }
        Ok(lifecycle)
    }

    pub fn get_source(&self) -> RegionId {
        self.transfer.debit_account.region()
    }

    pub fn get_destination(&self) -> RegionId {
        self.transfer.credit_account.region()
    }

    pub fn get_last_kind(&self) -> StepKind {
        self.steps[self.steps.len() - 1].kind
    }

    fn from_request(step: &'a EventProof) -> Option<Self> {
        let Event::Request { outcome, .. } = step.event else { return None };
        let transfer = step.event.get_transfer()?;
        let source = transfer.debit_account.region();
        let is_local = source == transfer.credit_account.region();
        let (kind, sequence, reason) = match outcome {
            Outcome::Settled if is_local => (StepKind::Settlement, None, None),
            Outcome::Held { sequence } if !is_local => (StepKind::Hold, Some(sequence), None),
            Outcome::Rejected(reason) => (StepKind::Rejection, None, Some(reason)),
            Outcome::Settled | Outcome::Held { .. } => return None,
        };
        (step.header.region == source).then(|| Self {
            transfer,
            sequence,
            steps: vec![Step { kind, region: source, event: Some(step) }],
            reason,
        })
    }

    fn from_decision(step: &'a EventProof, cut: &Cut) -> Option<Self> {
        let Event::Decision { sequence, ref transfer, refusal, .. } = step.event else {
            return None;
        };
        let (source, destination) =
            (transfer.debit_account.region(), transfer.credit_account.region());
        let channel = cut.get_channel(source, destination).filter(|channel| {
            sequence < channel.sent_count
                && source != destination
                && step.header.region == destination
        })?;
        let (decision, ending) = match refusal {
            None => (StepKind::Credit, StepKind::Release),
            Some(_) => (StepKind::Refusal, StepKind::Refund),
        };
        let mut steps = vec![
            Step { kind: StepKind::Hold, region: source, event: None },
            Step { kind: decision, region: destination, event: Some(step) },
        ];
        if sequence < channel.resolved_count {
            steps.push(Step { kind: ending, region: source, event: None });
        }
        Some(Self { transfer, sequence: Some(sequence), steps, reason: refusal })
    }

    /// Adds the decision that `channel_batch` has on the hold, or returns `None` if it has none.
    fn add_outcome(&mut self, channel_batch: &OutcomeBatch) -> Option<()> {
        let sequence = self.sequence?;
        let is_in_range =
            (channel_batch.first_sequence..channel_batch.get_end()).contains(&sequence);
        (is_in_range && channel_batch.is_valid()).then(|| {
            self.reason = channel_batch.find_refusal(sequence);
            let kind = self.reason.map_or(StepKind::Credit, |_| StepKind::Refusal);
            self.steps.push(Step { kind, region: self.get_destination(), event: None });
        })
    }

    /// Returns the kind and reason of `step` if it can follow the steps so far.
    fn match_next_step(&self, step: &EventProof) -> Option<(StepKind, Option<Reason>)> {
        use StepKind::{Credit, Hold, Refund, Refusal, Release};
        let held_sequence = self.sequence?;
        let is_same = |sequence: u64, transfer: &Transfer| {
            sequence == held_sequence && transfer == self.transfer
        };
        let is_at_source = step.header.region == self.get_source();
        match (self.get_last_kind(), &step.event) {
            (Hold, Event::Decision { sequence, transfer, refusal, .. }) => {
                let kind = if refusal.is_some() { Refusal } else { Credit };
                (step.header.region == self.get_destination() && is_same(*sequence, transfer))
                    .then_some((kind, *refusal))
            }
            (Hold | Credit, Event::Release { destination, first_sequence, count }) => {
                let is_in_range = held_sequence.checked_sub(*first_sequence)? < u64::from(*count);
                (is_at_source && *destination == self.get_destination() && is_in_range)
                    .then_some((Release, None))
            }
            (Hold | Refusal, Event::Refund { sequence, transfer, reason }) => {
                // A verdict refunds with one reason, whatever that of the unknown refusal was.
                let is_same_reason = *reason == Reason::ChannelStopped
                    || self.reason.is_none_or(|refusal| refusal == *reason);
                (is_at_source && is_same(*sequence, transfer) && is_same_reason)
                    .then_some((Refund, Some(*reason)))
            }
            (Hold, Event::Cancellation { sequence, transfer, reason }) => {
                let is_valid_reason = matches!(reason, Reason::Cancelled | Reason::DeadlineExpired);
                (is_at_source && is_same(*sequence, transfer) && is_valid_reason)
                    .then_some((StepKind::Cancellation, Some(*reason)))
            }
            _ => None,
        }
    }

    fn create_next_step_error(&self) -> AuditError {
        let id = self.transfer.id;
        let expected = match self.get_last_kind() {
            StepKind::Hold => {
                format!("the decision on transfer {id}, or its release, refund or cancellation")
            }
            StepKind::Credit => format!("the source's release of transfer {id}"),
            StepKind::Refusal => {
                format!("the source's refund of transfer {id} for the same reason")
            }
            kind => format!("no step after the {kind} of transfer {id}"),
        };
        AuditError::IllegalStep { step: self.steps.len(), expected }
    }
}
