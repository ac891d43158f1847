//! Later attempts of an ISO 20022 payment that was rejected for lack of funds.
//!
//! Each attempt has an id that follows from its number, and so one outcome. It is submitted only
//! after its predecessor's recorded rejection, which is final, so at most one attempt moves money.

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::{PaymentDetails, Position, Reference, Transfer, TransferId};

/// The largest number of attempts of one payment. A receiver's lookup tries each of their ids.
pub const MAX_ATTEMPT_COUNT: u8 = 10;

/// What the chain keeps of an attempt other than the first.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AttemptDetails {
    /// The transfer id of the first attempt.
    pub first_id: TransferId,
    /// The first attempt's event in the sender's region.
    pub first_position: Position,
    /// The number of this attempt, from 2.
    pub number: u8,
    /// The payment, with the digest of the first attempt.
    pub payment: PaymentDetails,
}

impl TransferId {
    /// Returns the id of attempt `number` of the payment whose first attempt has this id.
    pub fn derive_attempt_id(self, number: u8) -> Self {
        if number == 1 { self } else { Self::hash_parts(&[b"attempt", &self.0, &[number]]) }
    }

    /// Iterates over this id, and the ids of the later attempts of a payment that has it.
    pub fn list_attempt_ids(self) -> impl Iterator<Item = Self> {
        (1..=MAX_ATTEMPT_COUNT).map(move |number| self.derive_attempt_id(number))
    }

    /// Returns a version 8 UUID, which therefore equals no UETR.
    pub(crate) fn hash_parts(parts: &[&[u8]]) -> Self {
        let bytes = *Sha256::digest(parts.concat()).first_chunk().expect("a hash has 32 bytes");
        uuid::Builder::from_custom_bytes(bytes).into_uuid().into()
    }
}

impl Transfer {
    /// Returns the details of an attempt other than the first.
    pub fn get_attempt(&self) -> Option<&AttemptDetails> {
        self.reference.as_deref().and_then(Reference::get_attempt)
    }

    /// Returns the id of the first attempt, which for any other transfer is its own.
    pub fn get_first_id(&self) -> TransferId {
        self.get_attempt().map_or(self.id, |attempt| attempt.first_id)
    }
}
