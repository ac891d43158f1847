//! A bank's event feed.

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use uuid::Uuid;

use crate::{AccountId, Amount, Currency, Position, Reason};

/// The maximum number of items in one page of a feed or a statement.
pub const MAX_PAGE_ITEMS: usize = 8192;

/// The number of items in a page whose request has no `limit`.
pub const DEFAULT_PAGE_ITEMS: usize = 1000;

/// Consecutive events of one bank in one region.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct FeedPage {
    /// The events after the request's `cursor`, in order.
    pub events: Vec<FeedEvent>,
    /// The `cursor` of the next request. Any replica of the region accepts it, at any later time.
    pub next_cursor: String,
    /// Whether more events are already recorded. A page can be short although this is true.
    pub has_more: bool,
}

/// Something that happened to one of a bank's accounts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct FeedEvent {
    /// The event's number in the bank's feed of this region: from 1, without gaps.
    pub sequence: u64,
    /// The `cursor` that resumes the feed after this event.
    pub cursor: String,
    /// What happened.
    pub kind: EntryKind,
    /// The time of the event's block.
    pub time: Timestamp,
    /// For a credit from another region, the time at which that region held the amount.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub original_time: Option<Timestamp>,
    /// The ledger event. Several events of a feed can share one.
    pub position: Position,
    /// The id of the transfer, issuance, redemption or status change, chosen by its sender.
    pub id: Uuid,
    /// The bank's account.
    pub account: AccountId,
    /// The other account of a transfer.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub counterparty: Option<AccountId>,
    /// The amount. Absent for a status change.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub amount: Option<Amount>,
    /// The currency. Absent for a status change.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub currency: Option<Currency>,
    /// The sender's free text.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reference: Option<String>,
    /// The sender's party and remittance data. For an ISO 20022 payment, it is the sender's pacs.008
    /// or pacs.009 with only this transaction.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub details: Option<String>,
    /// The ids of a transfer that was sent as an ISO 20022 payment.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub iso20022: Option<Box<crate::Iso20022Payment>>,
    /// Present if the transfer is a return.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub return_of: Option<Box<crate::ReturnLink>>,
    /// The cause of a `rejection` or a `refund`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reason: Option<Reason>,
}

/// What happened to an account. A statement has only the kinds that change `available`: `debit`,
/// `credit`, `hold`, `refund`, `issuance` and `redemption`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum EntryKind {
    /// An outgoing transfer within the region settled.
    Debit,
    /// An incoming transfer from any region was credited.
    Credit,
    /// An outgoing transfer to another region moved its amount from `available` to `held`.
    Hold,
    /// The destination credited a held transfer, which is now settled.
    Release,
    /// The destination refused a held transfer, and its amount is available again.
    Refund,
    /// An outgoing transfer was rejected, and changed no account.
    Rejection,
    /// The treasury issued money into the account.
    Issuance,
    /// The treasury redeemed money from the account.
    Redemption,
    /// The bank or the operator froze the account.
    Freeze,
    /// The bank or the operator unfroze the account.
    Unfreeze,
    /// The bank or the operator closed the account.
    Close,
}

/// The representation of a feed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum FeedFormat {
    /// One `FeedPage`.
    #[default]
    Json,
    /// A stream with one `FeedEvent` on each line.
    Ndjson,
}
