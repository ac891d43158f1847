//! The pace of a mirror replica's large writes.

use zledger_flow_control::TokenBucket;

use crate::chunk::Chunk;

const INITIAL_BYTES_PER_SECOND: u64 = 25_000_000;
/// The bucket holds a little more than the time between two steps. Every log on the device waits
/// for a burst.
const MAX_BURST_MS: u64 = 16;
/// An account costs at least this much, which limits CPU use when accounts compress well.
const MIN_ACCOUNT_BYTES: usize = 3;

/// Admits work while the balance is positive. The work may overdraw it.
pub struct Pacer {
    bytes_per_second: u64,
    bytes: TokenBucket,
}

impl Default for Pacer {
    fn default() -> Self {
        Self { bytes_per_second: INITIAL_BYTES_PER_SECOND, bytes: TokenBucket::default() }
    }
}

impl Pacer {
    pub fn set_rate(&mut self, bytes_per_second: u64) {
        self.bytes_per_second = bytes_per_second;
    }

    pub fn refill(&mut self, now_ms: u64) {
        let capacity = self.bytes_per_second.div_ceil(1000) * MAX_BURST_MS;
        self.bytes.refill(now_ms * 1000, self.bytes_per_second, capacity);
    }

    pub fn has_budget(&self) -> bool {
        self.bytes.count_tokens() > 0
    }

    pub fn charge(&mut self, written: &Chunk) {
        let cost = written.get_byte_count().max(written.get_account_count() * MIN_ACCOUNT_BYTES);
        self.bytes.charge(cost as u64);
    }
}
