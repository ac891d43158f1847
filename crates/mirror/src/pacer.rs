//! A token bucket for a holder's large writes.

use crate::chunk::Chunk;

const BYTES_PER_MS: i64 = 25_000;
const MAX_BURST_BYTES: i64 = 1 << 20;
/// An account costs at least this much, which limits CPU use when accounts compress well.
const MIN_ACCOUNT_BYTES: usize = 3;

/// Admits work while the balance is positive. The work may overdraw it.
#[derive(Default)]
pub struct Pacer {
    balance_bytes: i64,
    refilled_at_ms: u64,
}

impl Pacer {
    pub fn refill(&mut self, now_ms: u64) {
        let elapsed_ms = now_ms.saturating_sub(self.refilled_at_ms).min(1000) as i64;
        self.balance_bytes = (self.balance_bytes + elapsed_ms * BYTES_PER_MS).min(MAX_BURST_BYTES);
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
