//! Listings of transfers and accounts, and the audit trail.

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use uuid::Uuid;

use crate::{
    AccountId, AccountStatus, AdminAction, Amount, BulkIssuanceItem, Currency, OutcomeStatus,
    Position, Reason,
};

/// Consecutive items of a listing, in the order of the region's chain.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ListPage<Item> {
    /// The items. A page with a `next_cursor` may be short or empty.
    pub items: Vec<Item>,
    /// Pass it as `cursor`, with the same filters, to any replica. Absent on the last page.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub next_cursor: Option<String>,
}

/// Selects open holds by the role that the listing's bank has in them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum HoldFilter {
    /// Those to the bank.
    Incoming,
    /// Those from the bank.
    Outgoing,
    /// Both.
    All,
}

/// An account in its current state, with the time of its opening.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ListedAccount {
    /// The account's id.
    pub id: AccountId,
    /// The only currency that it holds.
    pub currency: Currency,
    /// Whether it is open, frozen or closed.
    pub status: AccountStatus,
    /// Money that can be spent.
    pub available: Amount,
    /// Money in cross-region transfers that are not yet final.
    pub held: Amount,
    /// The time of the block that opened it.
    pub opened_at: Timestamp,
}

/// A class of requests in the audit trail.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum AuditKind {
    /// Issuances and redemptions.
    Supply,
    /// Freezing, unfreezing and closing.
    AccountStatus,
    /// Changes of the bank directory, and suspensions.
    Directory,
    /// Every other administration command.
    Administration,
}

/// A recorded issuance, redemption, status change or administration command, with its sender.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AuditRecord {
    /// The request's id.
    pub id: Uuid,
    /// The class of `operation`.
    pub kind: AuditKind,
    /// `issuance`, `bulk_issuance`, `redemption`, `freeze`, `unfreeze`, `close` or a command's name.
    pub operation: String,
    /// `settled` or `rejected`.
    pub status: OutcomeStatus,
    /// Why it was rejected.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reason: Option<Reason>,
    /// The position of its event.
    pub position: Position,
    /// The time of that event's block.
    pub time: Timestamp,
    /// The sender: `bank-N`, `treasury`, `operator`, or `readmission` for the blocks that rebuilt
    /// the region. Absent in a proof, and for a change of the directory by an unlisted credential.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub role: Option<String>,
    /// The id of the sender's credential. Protocol version 1 records it only for a command, and a
    /// bank sees only its own.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub credential: Option<String>,
    /// The one account that the request changes.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub account: Option<AccountId>,
    /// The amount of an issuance or redemption, or the sum of a bulk issuance.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub amount: Option<Amount>,
    /// The currency of `amount`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub currency: Option<Currency>,
    /// The sender's free text.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reference: Option<String>,
    /// The credits of a bulk issuance. A listing has only those to the `account` that it selects.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub items: Vec<BulkIssuanceItem>,
    /// The action of a command.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub command: Option<AdminAction>,
    /// Signed evidence of the event, in base64. Only a read by id has it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub receipt: Option<String>,
}

/// A self-contained proof that a checkpoint covers an issuance or a redemption.
///
/// `proof` is the evidence. The other fields are readable copies that a verifier checks against it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SupplyProof {
    /// The version of this document's format.
    pub version: u32,
    /// The checkpoint's number.
    pub checkpoint: u64,
    /// The checkpoint's root, in hex.
    pub root: String,
    /// The request with its outcome.
    pub record: AuditRecord,
    /// The binary proof, in base64.
    pub proof: String,
}
