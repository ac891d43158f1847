//! The recorded result of a write.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::RegionName;

/// The recorded result of a write. `id` is the request's: an account id or a UUID.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Outcome<Id> {
    /// The request's id.
    pub id: Id,
    /// The current status.
    pub status: OutcomeStatus,
    /// Why the status is `rejected` or `refunded`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reason: Option<Reason>,
    /// The position of the request's first event, which never changes.
    pub position: Position,
    /// Signed evidence of that event, in base64. Absent only in a batch with `receipts=shared`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub receipt: Option<String>,
}

/// The position of an event in its region's chain.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
pub struct Position {
    /// The region whose chain holds the event.
    pub region: RegionName,
    /// The block's height.
    pub height: u64,
    /// The event's index in the block, from 0.
    pub index: u32,
}

/// The status of a write. Only `held` can change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum OutcomeStatus {
    /// The request took effect.
    Settled,
    /// The amount of a cross-region transfer is held until the destination decides.
    Held,
    /// The hold was refused, cancelled or expired, and the amount is available again.
    Refunded,
    /// The request changed no account.
    Rejected,
}

/// Why a request was rejected or a transfer refunded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Reason {
    /// The amount exceeds the debit account's `available` balance.
    InsufficientFunds,
    /// An account does not exist.
    AccountNotFound,
    /// An account is closed.
    AccountClosed,
    /// An account is frozen.
    AccountFrozen,
    /// An account has another currency.
    CurrencyMismatch,
    /// The deadline passed before the credit.
    DeadlineExpired,
    /// The account to close has a nonzero `available` or `held` balance.
    AccountNotEmpty,
    /// The issuance would exceed the region's supply cap for the currency.
    SupplyCapExceeded,
    /// An administration command has a value that is out of range.
    InvalidCommand,
    /// The command's sender, or the credential to issue, is revoked.
    CredentialRevoked,
    /// The command would revoke the credential that sent it.
    SelfRevocation,
    /// The credential, or the one that it replaces, is recorded with another role.
    RoleMismatch,
    /// A change of the directory names a bank that is not a member.
    BankNotFound,
    /// The BIC or member id belongs to another bank.
    IdentifierInUse,
    /// The bank's home region, which holds its settlement accounts, is another one.
    HomeRegionMismatch,
    /// An alarm stopped the channel before the destination decided on the transfer.
    ChannelStopped,
    /// The sending bank cancelled the hold, or may have in a block that its region has lost.
    Cancelled,
    /// The hold to cancel has ended, or may have been sent.
    TooLate,
    /// The operator has suspended the bank of an account.
    BankSuspended,
    /// The return would take its original's settled and held returns above the original's amount.
    ExceedsOriginal,
    /// The request needs an open approval by another treasury credential.
    ApprovalRequired,
    /// A reason that this version of the client does not know.
    #[serde(other)]
    Unknown,
}
