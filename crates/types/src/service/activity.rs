//! What happened to accounts, as feeds and statements report it.

mod listing;

use std::collections::BTreeMap;

pub use listing::{AuditKind, AuditRecord, ListItem, ListPage, ListQuery, ListSubject};
use serde::{Deserialize, Serialize};

use crate::encoding::{Format, Tag};
use crate::{AccountId, Amount, Currency, Hash, Position, Reason, Reference, Tally, TransferId};

/// The part that one account has in an event.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AccountEntry {
    /// What happened.
    pub kind: EntryKind,
    /// The account.
    pub account: AccountId,
    /// The event.
    pub position: Position,
    /// The Unix time of the event's block.
    pub time_ms: u64,
    /// For a credit from another region, the time of its hold batch.
    pub original_time_ms: Option<u64>,
    /// The id of the request.
    pub id: TransferId,
    /// The other account of a transfer.
    pub counterparty: Option<AccountId>,
    /// `None` for a status change.
    pub money: Option<(Amount, Currency)>,
    /// The sender's text or payment ids.
    pub reference: Option<Box<Reference>>,
    /// The cause of a rejection or a refund.
    pub reason: Option<Reason>,
}

impl AccountEntry {
    /// See [`Reference::get_details`].
    pub fn get_details(&self) -> Option<&str> {
        self.reference.as_ref()?.get_details()
    }
}

/// What happened to an account.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EntryKind {
    /// An outgoing transfer within the region settled.
    Debit,
    /// An incoming transfer was credited.
    Credit,
    /// An outgoing transfer to another region was held.
    Hold,
    /// A hold ended after its credit.
    Release,
    /// A hold ended after its refusal.
    Refund,
    /// An outgoing transfer was rejected.
    Rejection,
    /// Money was issued.
    Issuance,
    /// Money was redeemed.
    Redemption,
    /// The account was frozen.
    Freeze,
    /// The account was unfrozen.
    Unfreeze,
    /// The account was closed.
    Close,
}

impl EntryKind {
    /// Returns the effect on `available`, if there is one.
    pub fn get_direction(self) -> Option<Direction> {
        match self {
            Self::Credit | Self::Refund | Self::Issuance => Some(Direction::Credit),
            Self::Debit | Self::Hold | Self::Redemption => Some(Direction::Debit),
            Self::Release | Self::Rejection | Self::Freeze | Self::Unfreeze | Self::Close => None,
        }
    }
}

/// The effect of an entry on `available`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Direction {
    /// It rises.
    Credit,
    /// It falls.
    Debit,
}

/// Consecutive entries of one bank's accounts.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct FeedPage {
    /// The entries.
    pub entries: Vec<AccountEntry>,
    /// The header hash of each block that has one of the entries, by height.
    pub block_hashes: BTreeMap<u64, Hash>,
    /// Whether more entries are known to follow.
    pub has_more: bool,
}

/// What a statement covers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StatementQuery {
    /// An account of the answering region.
    pub account: AccountId,
    /// The inclusive start, in Unix time.
    pub from_ms: Option<u64>,
    /// The exclusive end, in Unix time.
    pub to_ms: Option<u64>,
    /// Lists only the entries in this direction. Open holds count as debits.
    pub direction: Option<Direction>,
}

/// All state of a partly read statement, so that any replica can continue it.
///
/// Clients hold it between pages, so a reader must not panic on any value.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StatementCursor {
    /// What the statement covers.
    pub query: StatementQuery,
    /// The account's currency.
    pub currency: Currency,
    /// Whether a block at or after `query.to_ms` exists, so that no entry can be added.
    pub is_closed: bool,
    /// `available` at the start.
    pub opening_balance: u64,
    /// `available` after the block at `last_height`.
    pub closing_balance: u64,
    /// The last block of the statement.
    pub last_height: u64,
    /// The list that is being read.
    pub section: StatementSection,
    /// The block at which reading continues.
    pub next_height: u64,
    /// The number of the section's items in that block that were already read.
    pub consumed_count: u32,
    /// The credits so far.
    pub credits: Tally,
    /// The debits so far.
    pub debits: Tally,
    /// The open holds so far.
    pub open_holds: Tally,
    /// Identifies the block at `last_height`, which a restore from a backup can replace. It is
    /// absent below protocol version 5, whose replicas cannot decode it, and without a block.
    #[serde(skip)]
    pub block_tag: Option<u64>,
}

impl StatementCursor {
    /// Returns `available` after the entries so far.
    pub fn get_balance(&self) -> u64 {
        let change = self.credits.amount.wrapping_sub(self.debits.amount);
        self.opening_balance.wrapping_add(change as u64)
    }
}

impl Format for StatementCursor {
    const TAG: Tag = Tag::StatementCursor;
}

/// The parts of a statement, in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StatementSection {
    /// The changes of `available`.
    Entries,
    /// The holds that are unresolved at the end.
    OpenHolds,
    /// Everything was read.
    End,
}

/// An entry with its place in a statement.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StatementEntry {
    /// Its number among all entries of the statement, from 1.
    pub number: u64,
    /// `available` after it.
    pub balance: u64,
    /// The entry, which changes `available`.
    pub entry: AccountEntry,
}

/// The next part of a statement.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StatementPage {
    /// The listed entries.
    pub entries: Vec<StatementEntry>,
    /// The listed open holds.
    pub open_holds: Vec<AccountEntry>,
    /// The state after this page.
    pub cursor: StatementCursor,
    /// How often a time reset has reopened the period.
    pub revision: u16,
}
