//! Accounts.

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use uuid::Uuid;

use crate::{AccountId, Amount, Currency};

/// A request to open an account. Repeating it changes nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct OpenAccountRequest {
    /// The account to open.
    pub id: AccountId,
    /// The only currency that the account will hold.
    pub currency: Currency,
}

/// The body of a request to freeze, unfreeze or close an account. An unfreeze needs its `id`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct StatusChangeRequest {
    /// The idempotency key. Without it, each HTTP request is a new change, and a resend is unsafe.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub id: Option<Uuid>,
}

/// An account and its balances.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Account {
    /// The account's id.
    pub id: AccountId,
    /// The currency of both balances.
    pub currency: Currency,
    /// Whether the account accepts transfers.
    pub status: AccountStatus,
    /// The balance that can be spent.
    pub available: Amount,
    /// The sum of outgoing cross-region transfers that are not yet final.
    pub held: Amount,
    /// For an account of another region, the checkpoint that this state belongs to.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub checkpoint: Option<u64>,
    /// For an account of another region, the time of that region's head in the checkpoint.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub as_of: Option<Timestamp>,
}

/// Whether an account accepts transfers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum AccountStatus {
    /// Debits and credits are accepted.
    Open,
    /// Debits and credits are rejected. Refunds are still applied.
    Frozen,
    /// Debits and credits are rejected, and both balances are zero.
    Closed,
}

/// A change of an account's status.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AccountAction {
    /// From `open` to `frozen`.
    Freeze,
    /// From `frozen` to `open`.
    Unfreeze,
    /// To `closed`, which requires zero `available` and `held`.
    Close,
}

impl AccountAction {
    /// Returns the last segment of the action's route.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Freeze => "freeze",
            Self::Unfreeze => "unfreeze",
            Self::Close => "close",
        }
    }
}
