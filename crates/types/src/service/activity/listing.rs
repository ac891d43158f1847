//! Listings of transfers, accounts and the audit trail, each in the order of a region's chain.

use serde::Serialize;

use crate::{AccountId, AdminAction, BankId, Currency, Outcome, Position, Request};

/// What a listing selects. An item must match every filter that is present.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct ListQuery {
    /// The type of the items.
    pub subject: ListSubject,
    /// A bank that the item concerns.
    pub bank: Option<BankId>,
    /// An account of the answering region and of `bank` that the item concerns.
    pub account: Option<AccountId>,
    /// The whole reference, or one of a payment's ISO 20022 ids. For transfers it needs `bank`.
    pub reference: Option<String>,
    /// The inclusive start, in Unix time.
    pub from_ms: Option<u64>,
    /// The exclusive end, in Unix time.
    pub to_ms: Option<u64>,
}

/// The type of a listing's items.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub enum ListSubject {
    /// The region's first event of each transfer. A rejected one does not concern its payee.
    Transfers,
    /// The first opening of each account, in the currency if there is one.
    Accounts(Option<Currency>),
    /// The requests of these kinds, rejected ones included.
    AuditTrail(Vec<AuditKind>),
    /// The transfers whose money the region still holds.
    OpenHolds {
        /// Selects those from this bank.
        sender: Option<BankId>,
        /// Selects those to this bank.
        receiver: Option<BankId>,
    },
}

/// A class of requests in the audit trail.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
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

impl AuditKind {
    /// Every kind.
    pub const ALL: [Self; 4] =
        [Self::Supply, Self::AccountStatus, Self::Directory, Self::Administration];

    /// Returns the kind of `request`, or `None` if the audit trail does not list it.
    pub fn classify_request(request: &Request) -> Option<Self> {
        match request.get_operation() {
            Request::ChangeAccount(_) => Some(Self::AccountStatus),
            Request::Administer(command) => Some(match command.action {
                AdminAction::ChangeDirectory(_)
                | AdminAction::Approve(crate::ApprovalSubject::Directory(_))
                | AdminAction::SetSuspension { .. } => Self::Directory,
                _ => Self::Administration,
            }),
            other => other.is_supply_change().then_some(Self::Supply),
        }
    }
}

/// An item of the audit trail.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AuditRecord {
    /// A request that has an [`AuditKind`].
    pub request: Request,
    /// Its result.
    pub outcome: Outcome,
    /// Its event.
    pub position: Position,
    /// The [`BlockHeader::time_ms`](crate::BlockHeader::time_ms) of that event.
    pub time_ms: u64,
}

/// An item of a listing.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ListItem {
    /// A transfer with its current status.
    Transfer(crate::service::TransferRecord),
    /// An account in its current state, and the time of the block that opened it.
    Account(crate::Account, u64),
    /// A request of the audit trail.
    Audit(AuditRecord),
}

/// Consecutive items of a listing.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ListPage<Item = ListItem> {
    /// The items.
    pub items: Vec<Item>,
    /// The position at which the next page starts, or `None` if no item follows.
    pub next_position: Option<Position>,
}
