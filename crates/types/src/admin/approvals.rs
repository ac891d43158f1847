//! Dual control of the money supply and of routing: thresholds, and the approvals that exceed them.
//!
//! One treasury credential approves a request's content, and another then sends the request. So no
//! request is ever pending, and every outcome is final.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{AccountId, Amount, CredentialId, Currency, DirectoryChange};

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
    /// An [`AdminAction::ChangeDirectory`](crate::AdminAction::ChangeDirectory) with these changes in
    /// this order, from version 5.
    Directory(Vec<DirectoryChange>),
}

impl ApprovalSubject {
    /// Returns the currency, unless the subject is a change of the directory.
    pub fn get_currency(&self) -> Option<Currency> {
        match *self {
            Self::Issuance(currency, _) | Self::Redemption(currency, _) => Some(currency),
            Self::Threshold(change) => Some(change.currency),
            Self::Directory(_) => None,
        }
    }

    /// Returns each account with its amount.
    pub fn get_items(&self) -> &[(AccountId, Amount)] {
        match self {
            Self::Issuance(_, items) => items,
            Self::Redemption(_, item) => std::slice::from_ref(item),
            Self::Threshold(_) | Self::Directory(_) => &[],
        }
    }

    /// Returns the number of its accounts, or of its changes of the directory.
    pub fn count_items(&self) -> usize {
        if let Self::Directory(changes) = self { changes.len() } else { self.get_items().len() }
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
    /// How long an approval is usable.
    pub const LIFETIME_MS: u64 = DAY_MS;

    /// Returns the first Unix time at which the approval is expired.
    pub fn get_expiry_ms(&self) -> u64 {
        self.time_ms + Self::LIFETIME_MS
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
    /// Their sum in that day. Before version 5, a change of the threshold clears it.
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

    /// Returns whether a change of the directory needs an approval, from version 5 on.
    pub fn is_required_for(&self, changes: &[DirectoryChange]) -> bool {
        !self.thresholds.is_empty() && changes.iter().any(DirectoryChange::affects_routing)
    }

    /// Returns whether a request for `currency`, or else for a change of the directory, could have
    /// different outcomes at the Unix times from `times_ms.start` up to and including its end.
    pub fn varies_within(&self, currency: Option<Currency>, times_ms: &Range<u64>) -> bool {
        let is_crossed = |time_ms| times_ms.start < time_ms && time_ms <= times_ms.end;
        let has_threshold = currency.is_some_and(|it| self.thresholds.contains_key(&it));
        (has_threshold && is_crossed(times_ms.end - times_ms.end % DAY_MS))
            || (self.open.iter().filter(|it| it.subject.get_currency() == currency))
                .any(|it| is_crossed(it.time_ms) || is_crossed(it.get_expiry_ms()))
    }

    /// Runs in the first block of a time reset, from version 5 on. An approval that is dated after
    /// `unix_ms` would become usable again, and a later day's usage would be forgotten.
    pub fn rewind_to(&mut self, unix_ms: u64) {
        self.open.retain(|approval| approval.time_ms <= unix_ms);
        self.thresholds.values_mut().for_each(|it| it.day = it.day.min(unix_ms / DAY_MS));
    }
}
