//! The state of an account, as reads and mirrors see it.

use serde::{Deserialize, Serialize};

use crate::{AccountId, Currency};

/// Determines which payments an account takes part in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AccountStatus {
    /// Can be debited and credited.
    Open,
    /// Takes part in no new payment. Its open holds are still released or refunded.
    Frozen,
    /// Permanently empty.
    Closed,
}

/// An account at one height. Balances are in minor units.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Account {
    /// The account's id.
    pub id: AccountId,
    /// The only currency that it holds.
    pub currency: Currency,
    /// Whether it is open, frozen or closed.
    pub status: AccountStatus,
    /// Money that can be spent.
    pub available: u64,
    /// Money in cross-region transfers that are not yet final.
    pub held: u64,
}

/// The accounts that changed between two consecutive signing points, with their values at the later
/// one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccountChanges {
    /// The height of the earlier signing point, or 0.
    pub previous_height: u64,
    /// The height of the later signing point.
    pub height: u64,
    /// Each changed account once, in no particular order.
    pub accounts: Vec<Account>,
}
