//! Events: what a block did, as the leaves of its Merkle tree.

use std::borrow::Cow;

use crate::details::hash_concealed;
use crate::encoding::{Format, Tag, deliveries};
use crate::{
    AccountId, BatchProof, Control, Hash, Outcome, ProtocolVersion, Reason, RegionId, Request,
    Transfer,
};

/// A command together with its result. It borrows from its block where it can.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event<'a> {
    /// A client's request was executed. With [`Outcome::Held`] this is a *hold*.
    Request {
        /// What the client sent.
        request: Cow<'a, Request>,
        /// What happened.
        outcome: Outcome,
    },
    /// The destination decided on a hold: a *credit* without a `refusal`.
    Decision {
        /// The hold's number in its channel.
        sequence: u64,
        /// The transfer as the source holds it.
        transfer: Cow<'a, Transfer>,
        /// The reason why the transfer was not credited.
        refusal: Option<Reason>,
        /// Only evidence has it, in the first of a run of decisions that share a leaf. See
        /// [`compute_event_leaves`](crate::compute_event_leaves).
        batch_proof: Option<Box<BatchProof>>,
    },
    /// The source released consecutive holds, all of which were credited.
    Release {
        /// The region that credited them.
        destination: RegionId,
        /// The number of the first hold.
        first_sequence: u64,
        /// The number of holds.
        count: u32,
    },
    /// The source returned a refused hold to the payer.
    Refund {
        /// The hold's number in its channel.
        sequence: u64,
        /// The refused transfer.
        transfer: Cow<'a, Transfer>,
        /// The destination's reason.
        reason: Reason,
    },
    /// State other than balances changed.
    Control(Cow<'a, Control>),
    /// The source returned a hold that never left it to the payer. It is the event of a
    /// [`Request::Cancel`] that took effect, or of an expiry.
    Cancellation {
        /// The hold's number in its channel.
        sequence: u64,
        /// The transfer.
        transfer: Cow<'a, Transfer>,
        /// [`Reason::Cancelled`] or [`Reason::DeadlineExpired`].
        reason: Reason,
    },
    /// The refusals of consecutive holds arrived, each of which has had its `Cancellation`.
    Skip {
        /// The region that refused them.
        destination: RegionId,
        /// The number of the first hold.
        first_sequence: u64,
        /// The number of holds.
        count: u32,
    },
}

impl Format for Event<'_> {
    const TAG: Tag = Tag::Event;

    #[inline]
    fn write_body(&self, buffer: &mut Vec<u8>) {
        deliveries::write_event(self, buffer);
    }

    fn compute_hash(&self) -> Hash {
        self.hash_with_buffer(&mut Vec::with_capacity(128))
    }

    fn get_version(&self) -> ProtocolVersion {
        match self {
            Self::Request { request, outcome: Outcome::Rejected(reason) } => {
                request.get_version().max(reason.get_version())
            }
            Self::Request { request, .. } => request.get_version(),
            Self::Decision { batch_proof: Some(_), .. } => ProtocolVersion::V4,
            Self::Decision { transfer, refusal: None, .. } => transfer.get_version(),
            Self::Decision { transfer, refusal: Some(reason), .. }
            | Self::Refund { transfer, reason, .. } => {
                transfer.get_version().max(reason.get_version())
            }
            Self::Cancellation { .. } | Self::Skip { .. } => ProtocolVersion::V4,
            Self::Release { .. } => ProtocolVersion::V1,
            Self::Control(control) => control.get_version(),
        }
    }
}

impl Event<'_> {
    /// Like [`Format::compute_hash`]. It overwrites `buffer`.
    #[inline]
    pub fn hash_with_buffer(&self, buffer: &mut Vec<u8>) -> Hash {
        let has_details = self.get_transfer().and_then(Transfer::get_details).is_some();
        hash_concealed(self, has_details.then_some(Self::conceal_details), buffer)
    }

    /// Returns the one transfer that the event is about.
    pub fn get_transfer(&self) -> Option<&Transfer> {
        match self {
            Self::Request { request, .. } => match request.as_ref() {
                Request::Transfer(transfer) => Some(transfer),
                _ => None,
            },
            Self::Decision { transfer, .. }
            | Self::Refund { transfer, .. }
            | Self::Cancellation { transfer, .. } => Some(transfer),
            Self::Release { .. } | Self::Skip { .. } | Self::Control(_) => None,
        }
    }

    /// Returns whether this is a request or a decision on an account that `region` does not hold.
    /// No honest region records one, and its signature says nothing about that account.
    pub fn is_foreign_to(&self, region: RegionId) -> bool {
        let is_foreign = |account: AccountId| account.region() != region;
        match self {
            Self::Request { request, .. } => match request.get_operation() {
                Request::Cancel(hold) => is_foreign(hold.transfer.debit_account),
                Request::Transfer(transfer) => is_foreign(transfer.debit_account),
                Request::OpenAccount(account, _) => is_foreign(*account),
                Request::ChangeAccount(change) => is_foreign(change.account),
                Request::Issue(change) | Request::Redeem(change) => is_foreign(change.account),
                Request::IssueBulk(bulk) => bulk.items.iter().any(|it| is_foreign(it.0)),
                Request::Administer(_) | Request::Attributed(_) => false,
            },
            Self::Decision { transfer, .. } => is_foreign(transfer.credit_account),
            Self::Cancellation { transfer, .. } => is_foreign(transfer.debit_account),
            Self::Refund { .. } | Self::Release { .. } | Self::Skip { .. } | Self::Control(_) => {
                false
            }
        }
    }

    /// Copies whatever the event borrows.
    pub fn into_owned(self) -> Event<'static> {
        fn to_owned<T: Clone>(value: Cow<'_, T>) -> Cow<'static, T> {
            Cow::Owned(value.into_owned())
        }
        match self {
            Self::Request { request, outcome } => {
                Event::Request { request: to_owned(request), outcome }
            }
            Self::Decision { sequence, transfer, refusal, batch_proof } => {
                Event::Decision { sequence, transfer: to_owned(transfer), refusal, batch_proof }
            }
            Self::Release { destination, first_sequence, count } => {
                Event::Release { destination, first_sequence, count }
            }
            Self::Refund { sequence, transfer, reason } => {
                Event::Refund { sequence, transfer: to_owned(transfer), reason }
            }
            Self::Control(control) => Event::Control(to_owned(control)),
            Self::Cancellation { sequence, transfer, reason } => {
                Event::Cancellation { sequence, transfer: to_owned(transfer), reason }
            }
            Self::Skip { destination, first_sequence, count } => {
                Event::Skip { destination, first_sequence, count }
            }
        }
    }
}
