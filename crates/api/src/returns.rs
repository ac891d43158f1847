//! Returns: transfers that pay back part or all of a settled transfer.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use uuid::Uuid;

use crate::{Amount, Currency, Transfer};

/// A request of the credited bank to pay a transfer back. It is sent to the credited account's
/// region.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ReturnRequest {
    /// The idempotency key among the returns of one original, of 1 to 64 bytes.
    #[schema(min_length = 1, max_length = 64, pattern = r"^[^\u0000-\u001f\u007f-\u009f]*$")]
    pub return_id: String,
    /// A positive amount.
    pub amount: Amount,
    /// The original's currency.
    pub currency: Currency,
    /// An ISO 20022 return reason, such as `AC04`.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(pattern = "^[A-Z0-9]{1,4}$")]
    pub reason_code: Option<String>,
    /// Free text for the original's sender, of at most 140 bytes.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(max_length = 140, pattern = r"^[^\u0000-\u001f\u007f-\u009f]*$")]
    pub reference: Option<String>,
}

/// What links a return to its original.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ReturnLink {
    /// The original's transfer id.
    pub original_id: Uuid,
    /// The number among the original's returns, from 1.
    pub number: u8,
    /// The returning bank's key, which in a pacs.004 is `RtrId`.
    pub return_id: String,
    /// The returning bank's ISO 20022 reason.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reason_code: Option<String>,
}

/// The returns of one original.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ReturnList {
    /// The original's amount less its settled and held returns. Zero unless it is settled.
    pub returnable_amount: Amount,
    /// The original's currency.
    pub currency: Currency,
    /// Every recorded return with its current status, in order and without receipts.
    pub returns: Vec<Transfer>,
}
