//! The limits on what one bank may write to a region. They decide only which requests are admitted
//! to the log, and never the result of one.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::admin::require;
use crate::{BankId, Reason};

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

    pub(crate) fn apply(&mut self, change: &LimitChange) -> Result<(), Reason> {
        require(change.bank.is_none_or(|bank| bank <= BankId::MAX), Reason::InvalidCommand)?;
        for &(limit, value) in &change.values {
            require(value.is_none_or(|it| limit.accepts_value(it)), Reason::InvalidCommand)?;
            match value {
                Some(value) => self.0.insert((change.bank, limit), value),
                None => self.0.remove(&(change.bank, limit)),
            };
        }
        Ok(())
    }
}

/// How much of a limit a bank has used.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LimitUsage {
    /// The limit.
    pub limit: Limit,
    /// The used part, which requests that were in flight can take above `capacity`.
    pub used: u64,
    /// The limit's present value.
    pub capacity: u64,
}

/// The refusal of a write at a limit.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LimitRefusal {
    /// The limit.
    pub limit: Limit,
    /// The explanation, with the bank and the limit's value.
    pub detail: String,
    /// The time until the write can pass, or until it is worth checking for an operator's change.
    pub retry_after_seconds: u32,
}

/// The memory of a replica's machine, or of its cgroup if that has less left.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MemoryStatus {
    /// The size.
    pub total_bytes: u64,
    /// The part that is free, or is page cache that the kernel can reclaim.
    pub available_bytes: u64,
}

impl MemoryStatus {
    /// Returns the available memory below which it is low: a fifth, and at most 1 GiB.
    pub fn get_min_available_bytes(&self) -> u64 {
        (self.total_bytes / 5).min(1 << 30)
    }

    /// Returns whether less than [`Self::get_min_available_bytes`] is available.
    pub fn is_low(&self) -> bool {
        self.available_bytes < self.get_min_available_bytes()
    }
}

/// The limits, as one replica applies them.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LimitStatus {
    /// The usage of each bank that has an account or has written since the replica started.
    pub banks: BTreeMap<BankId, Vec<LimitUsage>>,
    /// The requests that this replica has answered with a [`LimitRefusal`] since it started.
    pub refusal_counts: BTreeMap<Limit, u64>,
    /// `None` if the operating system does not report it.
    pub memory: Option<MemoryStatus>,
}

#[cfg(test)]
mod tests {
    use super::*;

    const BANK: BankId = BankId(1);

    fn set_max_accounts(limits: &mut BankLimits, bank: Option<BankId>, value: Option<u64>) {
        limits.apply(&LimitChange { bank, values: vec![(Limit::MaxAccounts, value)] }).unwrap();
    }

    #[test]
    fn value_of_a_bank_overrides_that_of_all_banks() {
        let mut limits = BankLimits::default();
        set_max_accounts(&mut limits, Some(BANK), Some(5));
        set_max_accounts(&mut limits, None, Some(7));
        assert_eq!([BANK, BankId(2)].map(|bank| limits.get_max_accounts(bank, 9)), [5, 7]);
        set_max_accounts(&mut limits, Some(BANK), None);
        assert_eq!(limits.get_max_accounts(BANK, 9), 7);
    }

    #[test]
    fn bank_above_the_default_account_limit_can_open_more() {
        let limits = BankLimits::default();
        let maximums = [0, 10_000_000, 12_000_000].map(|it| limits.get_max_accounts(BANK, it));
        assert_eq!(maximums, [10_000_000, 10_000_000, 20_000_000]);
    }

    #[test]
    fn invalid_value_is_rejected() {
        let invalid =
            [(Limit::PeakWritesPerSecond, 9999), (Limit::WriteBurst, u64::MAX), (Limit::Memory, 1)];
        for (limit, value) in invalid {
            let change = LimitChange { bank: None, values: vec![(limit, Some(value))] };
            assert_eq!(BankLimits::default().apply(&change), Err(Reason::InvalidCommand));
        }
    }
}
