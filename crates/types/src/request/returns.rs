//! Returns: transfers that pay back part or all of a settled transfer, the *original*.

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::{PaymentDetails, Position, Reference, Transfer, TransferId};

/// The largest number of recorded returns of one original, rejected ones included.
pub const MAX_RETURN_COUNT: u8 = 64;
/// The largest length of [`ReturnContent::return_id`] in bytes.
pub const MAX_RETURN_ID_BYTES: usize = 64;

/// What the chain keeps of a return.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReturnDetails {
    /// The original's transfer id.
    pub original_id: TransferId,
    /// The event that credited the original, in the region that orders the return.
    pub original_position: Position,
    /// The number among the original's returns, from 1.
    pub number: u8,
    /// The original's amount less the earlier returns that were settled or held, in minor units.
    pub returnable_amount: u64,
    /// What the returning bank sent.
    pub content: ReturnContent,
}

/// The part of a return that the returning bank chooses.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReturnContent {
    /// The idempotency key among the returns of one original.
    pub return_id: String,
    /// The ISO 20022 return reason, such as `AC04`.
    pub reason_code: Option<String>,
    /// The free text of a JSON request.
    pub text: Option<Box<str>>,
    /// For a pacs.004: its digest and rejection code, and the original's ids.
    pub payment: Option<PaymentDetails>,
    /// Whether the pacs.004 was flagged as a possible duplicate, so that its original may follow.
    pub is_flagged: bool,
}

/// Returns whether `code` has the form of an ISO 20022 return reason.
pub fn is_reason_code(code: &str) -> bool {
    (1..=4).contains(&code.len())
        && code.bytes().all(|byte| byte.is_ascii_uppercase() || byte.is_ascii_digit())
}

impl ReturnContent {
    /// Returns whether the ISO 20022 gateway rejected the message before the ledger saw it.
    pub fn has_rejection_code(&self) -> bool {
        self.payment.as_ref().is_some_and(|payment| payment.rejection_code.is_some())
    }
}

impl TransferId {
    /// Returns a version 8 UUID, which therefore equals no UETR.
    pub(crate) fn hash_parts(parts: &[&[u8]]) -> Self {
        let bytes = *Sha256::digest(parts.concat()).first_chunk().expect("a hash has 32 bytes");
        uuid::Builder::from_custom_bytes(bytes).into_uuid().into()
    }
}

impl Transfer {
    /// Returns the details of a return.
    pub fn get_return(&self) -> Option<&ReturnDetails> {
        self.reference.as_deref().and_then(Reference::get_return)
    }
}
