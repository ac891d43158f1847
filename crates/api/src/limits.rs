//! Each bank's limits, and its usage of them.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The limits that a region applies to each bank's writes, by name.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LimitSettings {
    /// The values for a bank that has none of its own.
    pub all_banks: BTreeMap<String, u64>,
    /// The values that an operator has set for one bank, by its number. 0 is the treasury.
    pub banks: BTreeMap<String, BTreeMap<String, u64>>,
}

/// The banks' usage of their limits, as one replica knows it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LimitStatus {
    /// By the bank's number, then by the limit's name. 0 is the treasury. The operator and the
    /// auditor see every bank, and any other role only itself.
    pub banks: BTreeMap<String, BTreeMap<String, LimitUsage>>,
    /// For each limit, the number of banks that have used at least 80% of it.
    pub near_limit_counts: BTreeMap<String, u64>,
    /// For each limit, the requests that this replica has refused since it started.
    pub refusal_counts: BTreeMap<String, u64>,
}

/// How much of a limit a bank has used.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LimitUsage {
    /// The used part, which requests that were in flight can take above `capacity`.
    pub used: u64,
    /// The limit's present value.
    pub capacity: u64,
}

impl LimitUsage {
    /// Returns whether the bank has used at least 80% of the limit, and anything at all.
    pub fn is_near_limit(&self) -> bool {
        self.used > 0 && self.used >= self.capacity - self.capacity / 5
    }
}

/// The memory of a replica's machine, or of its cgroup if that has less left.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Memory {
    /// The size.
    pub total_bytes: u64,
    /// The part that is free, or is page cache that the kernel can reclaim.
    pub available_bytes: u64,
    /// Whether less than a fifth of the size and less than 1 GiB is available.
    pub is_low: bool,
}
