//! The limits on what one bank may write to a region. They decide only which requests are admitted
//! to the log, and never the result of one.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::BankId;

/// Starts the reference of a transfer that an import records as a note. Its rejection is intended,
/// so it does not count toward [`Limit::RejectionBurst`].
pub const IMPORT_MARKER_PREFIX: &str = "zledger import marker, not a payment; ";

/// A limit on one bank's writes to one region. A write is a transfer or any other item of a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Limit {
    /// The rate at which [`Self::WriteBurst`] refills.
    WritesPerSecond,
    /// The capacity of the token bucket for writes.
    WriteBurst,
    /// The rate at which the leader orders writes that could delay another bank's.
    PeakWritesPerSecond,
    /// The rate at which [`Self::RejectionBurst`] refills.
    RejectionsPerSecond,
    /// The capacity of the token bucket for writes that are recorded as rejected.
    RejectionBurst,
    /// The number of accounts, closed ones included.
    MaxAccounts,
    /// The bytes of recent writes. It follows the free disk space, and cannot be set.
    DiskSpace,
    /// The bytes of recently opened accounts. It follows the free memory, and cannot be set.
    Memory,
}

impl Limit {
    /// The limits that an operator can set.
    pub const ADJUSTABLE: [Self; 6] = [
        Self::WritesPerSecond,
        Self::WriteBurst,
        Self::PeakWritesPerSecond,
        Self::RejectionsPerSecond,
        Self::RejectionBurst,
        Self::MaxAccounts,
    ];
    /// The largest value of any limit.
    pub const MAX_VALUE: u64 = 1_000_000_000_000;

    /// Returns the name that the API publishes.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::WritesPerSecond => "writes_per_second",
            Self::WriteBurst => "write_burst",
            Self::PeakWritesPerSecond => "peak_writes_per_second",
            Self::RejectionsPerSecond => "rejections_per_second",
            Self::RejectionBurst => "rejection_burst",
            Self::MaxAccounts => "max_accounts",
            Self::DiskSpace => "disk_space",
            Self::Memory => "memory",
        }
    }

    /// Returns the value that applies until an operator sets one, or 0 if none can be set.
    pub fn get_default(self) -> u64 {
        match self {
            Self::WritesPerSecond => 10_000,
            Self::WriteBurst => 20_000_000,
            Self::PeakWritesPerSecond => 50_000,
            Self::RejectionsPerSecond => 1000,
            Self::RejectionBurst => 100_000,
            Self::MaxAccounts => 10_000_000,
            Self::DiskSpace | Self::Memory => 0,
        }
    }

    /// Returns the smallest value. At a lower peak rate, a full batch would outlast its timeout.
    pub fn get_min_value(self) -> u64 {
        if self == Self::PeakWritesPerSecond { 10_000 } else { 0 }
    }

    /// Returns whether an operator may set the limit to `value`.
    pub fn accepts_value(self, value: u64) -> bool {
        Self::ADJUSTABLE.contains(&self)
            && (self.get_min_value()..=Self::MAX_VALUE).contains(&value)
    }
}

/// A change of the limits of one bank, or of those of every bank without a value of its own.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LimitChange {
    /// The bank, which can be [`BankId::TREASURY`], or `None` for all.
    pub bank: Option<BankId>,
    /// The new values, applied in order. `None` removes the value that was set.
    pub values: Vec<(Limit, Option<u64>)>,
}

/// The values that operators have set, for one bank or for all.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BankLimits(pub BTreeMap<(Option<BankId>, Limit), u64>);

impl BankLimits {
    /// Returns the value that an operator has set for `bank`, or else for all banks.
    pub fn find_value(&self, bank: Option<BankId>, limit: Limit) -> Option<u64> {
        self.0.get(&(bank, limit)).or_else(|| self.0.get(&(None, limit))).copied()
    }

    /// Returns the value that applies to `bank`.
    pub fn get_value(&self, bank: BankId, limit: Limit) -> u64 {
        self.find_value(Some(bank), limit).unwrap_or(limit.get_default())
    }

    /// Returns [`Limit::MaxAccounts`] for a bank that has `account_count` accounts. Only a bank
    /// that is older than the limits can be above the default, and it gets the next multiple.
    pub fn get_max_accounts(&self, bank: BankId, account_count: u64) -> u64 {
        let next_multiple = account_count.max(1).next_multiple_of(Limit::MaxAccounts.get_default());
        self.find_value(Some(bank), Limit::MaxAccounts).unwrap_or(next_multiple)
    }
}
