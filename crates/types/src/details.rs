//! The party and remittance data of a transfer, from protocol version 4 on.
//!
//! The log, the outbox and all evidence have the *open* form. An event's or a transfer's leaf is the
//! hash of the *concealed* form, which has a salted digest instead. So evidence stays valid without
//! the details, and then reveals nothing about them. See `journal/payment-details.md`.

use std::sync::Arc;

use zledger_merkle::hash_leaf;

use crate::encoding::Format;
use crate::{Event, Hash, MAX_BATCH_SIZE, Reference, Request, Transfer};

/// The largest length of a transfer's details in bytes.
pub const MAX_DETAILS_BYTES: usize = 4096;
/// The largest total length of the details in one batch or message. It bounds the size of a block.
pub const MAX_BATCH_DETAILS_BYTES: usize = 8 << 20;
/// A [`HoldBatch`](crate::HoldBatch) closes once its details have this total length.
pub const MAX_CHANNEL_BATCH_DETAILS_BYTES: usize = 256 << 10;

/// The details of a transfer, in either form.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum TransferDetails {
    /// The sender's text, or the pacs.008 or pacs.009 of its payment.
    Open {
        /// Random bytes, without which nobody can test a guess against the digest.
        salt: [u8; 16],
        /// From 1 to [`MAX_DETAILS_BYTES`] bytes.
        text: Arc<str>,
    },
    /// The leaf hash of the salt and the text.
    Digest(Hash),
}

/// A [`Reference`] with details.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DetailedReference {
    /// What the transfer would have without them. It has no details itself.
    pub(crate) base: Option<Reference>,
    pub(crate) details: TransferDetails,
}

impl Reference {
    /// Returns the reference without its details.
    pub fn get_base(&self) -> Option<&Self> {
        match self {
            Self::Detailed(detailed) => detailed.base.as_ref(),
            _ => Some(self),
        }
    }

    /// Returns the text of the details, unless they are concealed.
    pub fn get_details(&self) -> Option<&str> {
        let Self::Detailed(detailed) = self else { return None };
        match &detailed.details {
            TransferDetails::Open { text, .. } => Some(text),
            TransferDetails::Digest(_) => None,
        }
    }
}

impl Transfer {
    /// See [`Reference::get_details`].
    #[inline]
    pub fn get_details(&self) -> Option<&str> {
        self.reference.as_ref()?.get_details()
    }

    /// Returns whether the transfer has only the digest of its details.
    #[inline]
    pub fn has_concealed_details(&self) -> bool {
        matches!(self.reference.as_deref(), Some(Reference::Detailed(_)))
            && self.get_details().is_none()
    }

    /// Returns the length of the open details, or 0.
    #[inline]
    pub fn count_details_bytes(&self) -> usize {
        self.get_details().map_or(0, str::len)
    }

    /// Returns the transfer with `details` in place of any earlier ones.
    pub fn with_details(mut self, details: TransferDetails) -> Self {
        let base = self.reference.take().and_then(|reference| match *reference {
            Reference::Detailed(detailed) => detailed.base,
            base => Some(base),
        });
        let reference = Reference::Detailed(Box::new(DetailedReference { base, details }));
        Self { reference: Some(reference.into()), ..self }
    }

    /// Replaces open details by their digest. The transfer's hash stays the same.
    pub fn conceal_details(&mut self) {
        if let Some(Reference::Detailed(detailed)) = self.reference.as_deref_mut()
            && let TransferDetails::Open { salt, text } = &detailed.details
        {
            detailed.details =
                TransferDetails::Digest(hash_leaf(&[salt, text.as_bytes()].concat()));
        }
    }

    /// Like [`Format::compute_hash`]. It overwrites `buffer`.
    #[inline]
    pub(crate) fn hash_with_buffer(&self, buffer: &mut Vec<u8>) -> Hash {
        hash_concealed(self, self.get_details().map(|_| Self::conceal_details), buffer)
    }

    /// Returns whether the two differ at most in the salt, which each replica draws for itself.
    pub(crate) fn is_equal_without_salt(&self, other: &Self) -> bool {
        let remove_salt = |transfer: &Self| {
            let details =
                TransferDetails::Open { salt: [0; 16], text: transfer.get_details()?.into() };
            Some(transfer.clone().with_details(details))
        };
        self == other || remove_salt(self).is_some_and(|own| Some(own) == remove_salt(other))
    }
}

impl Event<'_> {
    /// Conceals the details of [`Self::get_transfer`]. The event's hash stays the same.
    pub fn conceal_details(&mut self) {
        if self.get_transfer().and_then(Transfer::get_details).is_none() {
            return;
        }
        match self {
            Self::Request { request, .. } => {
                if let Request::Transfer(transfer) = request.to_mut() {
                    transfer.conceal_details();
                }
            }
            Self::Decision { transfer, .. }
            | Self::Refund { transfer, .. }
            | Self::Cancellation { transfer, .. } => transfer.to_mut().conceal_details(),
            Self::Release { .. } | Self::Skip { .. } | Self::Control(_) => {}
        }
    }
}

/// Splits `requests` into batches of at most [`MAX_BATCH_SIZE`] and [`MAX_BATCH_DETAILS_BYTES`].
pub fn split_into_batches(mut requests: &[Request]) -> impl Iterator<Item = &[Request]> {
    std::iter::from_fn(move || {
        let mut byte_count = 0;
        let is_within_limit = |request: &&Request| {
            byte_count += request.count_details_bytes();
            byte_count <= MAX_BATCH_DETAILS_BYTES
        };
        let count = requests.iter().take(MAX_BATCH_SIZE).take_while(is_within_limit).count();
        requests.split_off(..count).filter(|batch| !batch.is_empty())
    })
}

/// Returns the leaf hash of `value`, or of a copy that `conceal` has changed. It overwrites `buffer`.
#[inline]
pub(crate) fn hash_concealed<T: Format + Clone>(
    value: &T,
    conceal: Option<impl FnOnce(&mut T)>,
    buffer: &mut Vec<u8>,
) -> Hash {
    buffer.clear();
    match conceal {
        None => value.encode_into(buffer),
        Some(conceal) => {
            let mut copy = value.clone();
            conceal(&mut copy);
            copy.encode_into(buffer);
        }
    }
    hash_leaf(buffer)
}

#[cfg(test)]
pub(crate) mod tests {
    use std::borrow::Cow;

    use super::*;
    use crate::{
        AccountId, Amount, BankId, NumberedHold, Outcome, ProtocolVersion, Reason, RegionId,
        TransferId,
    };

    pub(crate) fn create_transfer(salt: u8, text: &str) -> Transfer {
        let account = AccountId::new(RegionId(0), BankId(1), 1).unwrap();
        let transfer = Transfer {
            id: TransferId([1; 16]),
            debit_account: account,
            credit_account: account,
            amount: Amount::MAX,
            currency: "EUR".parse().unwrap(),
            reference: Some("invoice".into()),
            deadline_ms: Some(7),
        };
        transfer.with_details(TransferDetails::Open { salt: [salt; 16], text: text.into() })
    }

    #[test]
    fn evidence_keeps_its_hash_without_the_details() {
        let transfer = create_transfer(1, "Debtor Ltd");
        let (sequence, reason, borrowed) = (3, Reason::Cancelled, Cow::Borrowed(&transfer));
        let request = Cow::Owned(Request::Transfer(transfer.clone()));
        for mut event in [
            Event::Request { request, outcome: Outcome::Settled },
            Event::Decision {
                sequence,
                transfer: borrowed.clone(),
                refusal: None,
                batch_proof: None,
            },
            Event::Refund { sequence, transfer: borrowed.clone(), reason },
            Event::Cancellation { sequence, transfer: borrowed, reason },
        ] {
            let (hash, open) = (event.compute_hash(), event.encode());
            assert_eq!(ProtocolVersion::of_encoding(&open), ProtocolVersion::V4);
            assert_eq!(Event::decode_canonical(&open).unwrap(), event);
            event.conceal_details();
            let concealed = event.encode();
            assert_eq!([hash_leaf(&concealed), event.compute_hash()], [hash; 2]);
            assert!(!concealed.windows(6).any(|window| window == b"Debtor"));
            let decoded = Event::decode_canonical(&concealed).unwrap();
            assert_eq!(decoded.get_transfer().unwrap().get_reference_text(), Some("invoice"));
        }
    }

    #[test]
    fn hash_covers_the_salt_and_the_text_but_a_resend_only_the_text() {
        let [original, resend, other] =
            [(1, "a"), (2, "a"), (1, "b")].map(|(salt, text)| create_transfer(salt, text));
        assert_ne!(original.compute_hash(), resend.compute_hash());
        assert_ne!(original.compute_hash(), other.compute_hash());
        let plain = Transfer { reference: Some("invoice".into()), ..original.clone() };
        let [original, resend, other, plain] =
            [original, resend, other, plain].map(Request::Transfer);
        assert!(resend.is_resend_of(&original));
        assert!(!other.is_resend_of(&original));
        assert!(!plain.is_resend_of(&original) && !original.is_resend_of(&plain));
    }

    #[test]
    fn batches_end_at_the_limit_of_their_count_or_their_details() {
        for (length, count, expected) in [
            (1, 0, &[][..]),
            (1, MAX_BATCH_SIZE + 1, &[MAX_BATCH_SIZE, 1]),
            (MAX_DETAILS_BYTES, 4097, &[2048, 2048, 1]),
        ] {
            let transfer = create_transfer(1, &"x".repeat(length));
            let hold = NumberedHold { sequence: 0, transfer: transfer.clone() };
            for request in [Request::Transfer(transfer), Request::Cancel(hold.into())] {
                let requests = vec![request; count];
                assert_eq!(Vec::from_iter(split_into_batches(&requests).map(<[_]>::len)), expected);
            }
        }
    }

    #[test]
    fn nested_empty_and_oversized_details_are_malformed() {
        let decode = |transfer: Transfer| Transfer::decode(&transfer.encode());
        assert!(decode(create_transfer(1, &"x".repeat(MAX_DETAILS_BYTES))).is_ok());
        assert!(decode(create_transfer(1, &"x".repeat(MAX_DETAILS_BYTES + 1))).is_err());
        assert!(decode(create_transfer(1, "")).is_err());
        let mut bytes = create_transfer(9, "a").encode();
        let start = bytes.iter().position(|&byte| byte == 6).unwrap();
        let details = bytes[start..start + 19].to_vec();
        bytes.splice(start..start, details);
        assert!(Transfer::decode(&bytes).is_err());
    }
}
