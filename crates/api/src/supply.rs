//! Issuance and redemption: the only ways in which money enters and leaves the ledger.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use uuid::Uuid;

use crate::{AccountId, Amount, Currency};

/// A request to issue money into an account, or to redeem money from it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SupplyRequest {
    /// The idempotency key, chosen by the treasury.
    pub id: Uuid,
    /// The account to credit or debit.
    pub account: AccountId,
    /// A positive amount.
    pub amount: Amount,
    /// The account's currency.
    pub currency: Currency,
    /// Free text for the audit trail and the statements, of at most 140 bytes.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(max_length = 140, pattern = r"^[^\u0000-\u001f\u007f-\u009f]*$")]
    pub reference: Option<String>,
}

/// A request to fund many accounts atomically under one id.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct BulkIssuanceRequest {
    /// The idempotency key, chosen by the treasury.
    pub id: Uuid,
    /// The currency of every account.
    pub currency: Currency,
    /// From 1 to 8,192 credits.
    #[schema(min_items = 1, max_items = 8192)]
    pub items: Vec<BulkIssuanceItem>,
    /// Free text for the audit trail and the statements, of at most 140 bytes.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(max_length = 140, pattern = r"^[^\u0000-\u001f\u007f-\u009f]*$")]
    pub reference: Option<String>,
}

/// One credit of a bulk issuance.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct BulkIssuanceItem {
    /// The account to credit.
    pub account: AccountId,
    /// A positive amount.
    pub amount: Amount,
}
