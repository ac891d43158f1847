//! The layout of an [`Event`]. A decision with a [`BatchProof`] is a variant of its own.

use std::borrow::Cow;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{BatchProof, Control, Event, Outcome, Reason, RegionId, Request, Transfer};

#[derive(Serialize, Deserialize)]
#[serde(rename = "Event")]
enum Layout<'a> {
    Request(Cow<'a, Request>, Outcome),
    Decision(u64, Cow<'a, Transfer>, Option<Reason>),
    Release(RegionId, u64, u32),
    Refund(u64, Cow<'a, Transfer>, Reason),
    Control(Cow<'a, Control>),
    Cancellation(u64, Cow<'a, Transfer>, Reason),
    Skip(RegionId, u64, u32),
    BatchedDecision(u64, Cow<'a, Transfer>, Option<Reason>, Cow<'a, BatchProof>),
}

impl Serialize for Event<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        use Cow::Borrowed;
        let layout = match *self {
            Self::Request { ref request, outcome } => Layout::Request(Borrowed(request), outcome),
            Self::Decision { sequence, ref transfer, refusal, batch_proof: None } => {
                Layout::Decision(sequence, Borrowed(transfer), refusal)
            }
            Self::Decision { sequence, ref transfer, refusal, batch_proof: Some(ref proof) } => {
                Layout::BatchedDecision(sequence, Borrowed(transfer), refusal, Borrowed(proof))
            }
            Self::Release { destination, first_sequence, count } => {
                Layout::Release(destination, first_sequence, count)
            }
            Self::Refund { sequence, ref transfer, reason } => {
                Layout::Refund(sequence, Borrowed(transfer), reason)
            }
            Self::Control(ref control) => Layout::Control(Borrowed(control)),
            Self::Cancellation { sequence, ref transfer, reason } => {
                Layout::Cancellation(sequence, Borrowed(transfer), reason)
            }
            Self::Skip { destination, first_sequence, count } => {
                Layout::Skip(destination, first_sequence, count)
            }
        };
        layout.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Event<'_> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Ok(match Layout::deserialize(deserializer)? {
            Layout::Request(request, outcome) => Self::Request { request, outcome },
            Layout::Decision(sequence, transfer, refusal) => {
                Self::Decision { sequence, transfer, refusal, batch_proof: None }
            }
            Layout::BatchedDecision(sequence, transfer, refusal, proof) => {
                let batch_proof = Some(Box::new(proof.into_owned()));
                Self::Decision { sequence, transfer, refusal, batch_proof }
            }
            Layout::Release(destination, first_sequence, count) => {
                Self::Release { destination, first_sequence, count }
            }
            Layout::Refund(sequence, transfer, reason) => {
                Self::Refund { sequence, transfer, reason }
            }
            Layout::Control(control) => Self::Control(control),
            Layout::Cancellation(sequence, transfer, reason) => {
                Self::Cancellation { sequence, transfer, reason }
            }
            Layout::Skip(destination, first_sequence, count) => {
                Self::Skip { destination, first_sequence, count }
            }
        })
    }
}
