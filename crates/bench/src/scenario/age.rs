//! The `[age]` table.

use anyhow::Result;
use serde::Deserialize;
use zledger_config::DEFAULT_INDEX_CACHE_BYTES;

use super::ensure_range;

/// The history that each region gets before the load starts.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Age {
    /// Local transfers per region.
    pub transfer_count: u64,
    /// Shrinks the id index's cache, so that it is to `transfer_count` what the default is to this.
    pub scaled_to_transfer_count: Option<u64>,
    /// Whether the id index is dropped from the page cache throughout the run.
    #[serde(default)]
    pub evicts_index: bool,
}

impl Age {
    /// Returns the replicas' `index_cache_bytes`, if it is scaled.
    pub fn get_index_cache_bytes(&self) -> Option<u64> {
        let product = u128::from(DEFAULT_INDEX_CACHE_BYTES) * u128::from(self.transfer_count);
        self.scaled_to_transfer_count.map(|count| (product / u128::from(count)) as u64)
    }

    pub(super) fn validate(&self) -> Result<()> {
        const MAX_COUNT: u64 = 1_000_000_000_000;
        ensure_range("transfer_count", self.transfer_count, 1, MAX_COUNT)?;
        self.scaled_to_transfer_count.map_or(Ok(()), |count| {
            ensure_range("scaled_to_transfer_count", count, self.transfer_count, MAX_COUNT)
        })
    }
}
