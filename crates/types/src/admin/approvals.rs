//! Dual control of the money supply: thresholds, and the approvals that exceed them.
//!
//! One treasury credential approves a request's content, and another then sends the request. So no
//! request is ever pending, and every outcome is final.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{AccountId, Amount, CredentialId, Currency};

/// The length of the day that a threshold covers, and the lifetime of an approval.
const DAY_MS: u64 = 86_400_000;

/// A change of one currency's threshold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ThresholdChange {
    /// The currency.
    pub currency: Currency,
    /// The new [`ApprovalThreshold::amount`], or `None` to remove the threshold.
    pub amount: Option<u64>,
}

/// The content of the request that an approval permits. It has neither an id nor a reference.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ApprovalSubject {
    /// A bulk issuance with these items in this order, or an issuance that equals the only item.
    Issuance(Currency, Vec<(AccountId, Amount)>),
    /// A redemption.
    Redemption(Currency, (AccountId, Amount)),
    /// An [`AdminAction::SetApprovalThreshold`](crate::AdminAction::SetApprovalThreshold).
    Threshold(ThresholdChange),
}

impl ApprovalSubject {
    /// Returns the currency.
    pub fn get_currency(&self) -> Currency {
        match *self {
            Self::Issuance(currency, _) | Self::Redemption(currency, _) => currency,
            Self::Threshold(change) => change.currency,
        }
    }

    /// Returns each account with its amount.
    pub fn get_items(&self) -> &[(AccountId, Amount)] {
        match self {
            Self::Issuance(_, items) => items,
            Self::Redemption(_, item) => std::slice::from_ref(item),
            Self::Threshold(_) => &[],
        }
    }

    /// Returns the sum of the items' amounts.
    pub fn sum_amounts(&self) -> u128 {
        self.get_items().iter().map(|&(_, amount)| u128::from(amount)).sum()
    }
}

/// An approval that no request has used.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Approval {
    /// What it permits, once.
    pub subject: ApprovalSubject,
    /// The credential that gave it, and that cannot use it.
    pub approver: CredentialId,
    /// The Unix time of its block.
    pub time_ms: u64,
}

impl Approval {
    /// Returns the first Unix time at which the approval is expired.
    pub fn get_expiry_ms(&self) -> u64 {
        self.time_ms + DAY_MS
    }

    /// Returns whether the approval is usable at `unix_ms`. A time reset can precede `time_ms`.
    pub fn is_valid(&self, credentials: &crate::Credentials, unix_ms: u64) -> bool {
        (self.time_ms..self.get_expiry_ms()).contains(&unix_ms)
            && !credentials.revoked.contains_key(&self.approver)
    }
}

/// A limit on the unapproved issuances and redemptions of one currency in one UTC day.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ApprovalThreshold {
    /// The limit on their sum, in minor units. A limit per request would be evaded by splitting.
    pub amount: u64,
    /// The day that `used_amount` covers, counted from the Unix epoch.
    pub day: u64,
    /// Their sum in that day, since the threshold was set.
    pub used_amount: u64,
}

impl ApprovalThreshold {
    /// Returns the threshold with the usage of the day that contains `unix_ms`.
    pub fn advance_to(self, unix_ms: u64) -> Self {
        let day = unix_ms / DAY_MS;
        if day == self.day { self } else { Self { day, used_amount: 0, ..self } }
    }
}

/// A region's thresholds and open approvals.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Approvals {
    /// A currency without an entry needs no approval.
    pub thresholds: BTreeMap<Currency, ApprovalThreshold>,
    /// Oldest first, and at most one for a subject. The next approval removes the invalid ones.
    pub open: Vec<Approval>,
}

impl Approvals {
    /// The largest length of `open`.
    pub const MAX_OPEN_COUNT: usize = 256;
    /// The largest number of items in all of `open`.
    pub const MAX_ITEM_COUNT: usize = 32_768;
}
