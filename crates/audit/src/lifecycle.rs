//! Checks that a proof's events are one transfer's, in a legal order.
//!
//! ```text
//! settlement | rejection | hold [credit] [release] | hold [refusal] [refund]
//! ```

use zledger_api::StepKind;
use zledger_types::{Event, EventProof, Outcome, Reason, RegionId, Transfer};

use crate::AuditError;

/// What a legal sequence of events says about a transfer.
pub struct Lifecycle<'a> {
    pub transfer: &'a Transfer,
    /// The hold's number in its channel, if there is a hold.
    pub sequence: Option<u64>,
    /// One for each step.
    pub kinds: Vec<StepKind>,
    /// The cause of the rejection, refusal or refund.
    pub reason: Option<Reason>,
}

impl<'a> Lifecycle<'a> {
    pub fn from_steps(steps: &'a [EventProof]) -> Result<Self, AuditError> {
        let mut lifecycle = steps.first().and_then(Self::from_request).ok_or_else(|| {
            let expected = "a transfer's request in its debit account's region".to_owned();
            AuditError::IllegalStep { step: 0, expected }
        })?;
        for (index, step) in steps.iter().enumerate().skip(1) {
            let (kind, reason) = lifecycle.match_next_step(step).ok_or_else(|| {
                AuditError::IllegalStep { step: index, expected: lifecycle.describe_next_step() }
            })?;
            lifecycle.kinds.push(kind);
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
        self.kinds[self.kinds.len() - 1]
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
            kinds: vec![kind],
            reason,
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
            (Hold, Event::Decision { sequence, transfer, refusal }) => {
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
                let is_same_reason = self.reason.is_none_or(|refusal| refusal == *reason);
                (is_at_source && is_same(*sequence, transfer) && is_same_reason)
                    .then_some((Refund, Some(*reason)))
            }
            _ => None,
        }
    }

    fn describe_next_step(&self) -> String {
        let id = self.transfer.id;
        match self.get_last_kind() {
            StepKind::Hold => format!("the decision on transfer {id}, or its release or refund"),
            StepKind::Credit => format!("the source's release of transfer {id}"),
            StepKind::Refusal => {
                format!("the source's refund of transfer {id} for the same reason")
            }
            kind => format!("no step after the {kind} of transfer {id}"),
        }
    }
}
