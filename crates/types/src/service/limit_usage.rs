//! How much of their limits the banks have used.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{BankId, Limit};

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
