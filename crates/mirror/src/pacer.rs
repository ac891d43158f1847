//! A token bucket for a mirror replica's large writes.

use crate::chunk::Chunk;

const INITIAL_BYTES_PER_SECOND: i64 = 25_000;
/// The bucket holds a little more than the time between two steps. Every log on the device waits
/// for a burst.
const MAX_BURST_MS: i64 = 16;
/// An account costs at least this much, which limits CPU use when accounts compress well.
const MIN_ACCOUNT_BYTES: usize = 3;

/// Admits work while the balance is positive. The work may overdraw it.
pub struct Pacer {
    bytes_per_ms: i64,
    balance_bytes: i64,
    refilled_at_ms: u64,
}

impl Default for Pacer {
    fn default() -> Self {
        Self { bytes_per_ms: INITIAL_BYTES_PER_SECOND, balance_bytes: 0, refilled_at_ms: 0 }
    }
}

impl Pacer {
    pub fn set_rate(&mut self, bytes_per_second: u64) {
        self.bytes_per_ms = bytes_per_second.div_ceil(1000).min(u32::MAX.into()) as i64;
    }

    pub fn refill(&mut self, now_ms: u64) {
        let elapsed_ms = now_ms.saturating_sub(self.refilled_at_ms).min(1000) as i64;
        self.balance_bytes = (self.balance_bytes + elapsed_ms * self.bytes_per_ms)
            .min(MAX_BURST_MS * self.bytes_per_ms);
        self.refilled_at_ms = now_ms;
    }

    pub fn has_budget(&self) -> bool {
        self.balance_bytes > 0
    }

    pub fn charge(&mut self, written: &Chunk) {
        let cost = written.get_byte_count().max(written.get_account_count() * MIN_ACCOUNT_BYTES);
        self.balance_bytes -= cost as i64;
    }
}
