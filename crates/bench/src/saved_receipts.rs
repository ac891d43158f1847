//! The receipts that the load saves for the auditor, as a bank would.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anyhow::Result;
use base64::prelude::{BASE64_STANDARD, Engine as _};
use parking_lot::Mutex;
use zledger_types::encoding::Format;
use zledger_types::{Genesis, Receipt};

const SAVE_INTERVAL_MS: u64 = 50;
const MAX_BYTES: usize = 8 << 20;

/// A sample of one region's receipts, in bounded memory. It always has a recent one, because a
/// rollback contradicts only the receipts from after its backup.
#[derive(Default)]
pub struct SavedReceipts {
    /// Keeps the shards of the load off the lock for all but one reply in each interval.
    next_save_ms: AtomicU64,
    sample: Mutex<Sample>,
}

#[derive(Default)]
struct Sample {
    receipts: Vec<String>,
    byte_count: usize,
}

impl SavedReceipts {
    pub fn offer_receipt(&self, receipt: &str, now_ms: u64) {
        let advance = |next_ms| (now_ms >= next_ms).then_some(now_ms + SAVE_INTERVAL_MS);
        if self.next_save_ms.fetch_update(Relaxed, Relaxed, advance).is_err() {
            return;
        }
        let sample = &mut *self.sample.lock();
        if sample.byte_count > MAX_BYTES {
            sample.receipts = sample.receipts.drain(..).step_by(2).collect();
            sample.byte_count = sample.receipts.iter().map(String::len).sum();
        }
        sample.receipts.push(receipt.to_owned());
        sample.byte_count += receipt.len();
    }

    /// Returns the sample, and fails if a receipt does not verify against `genesis`.
    pub fn verify_receipts(&self, genesis: &Genesis) -> Result<Vec<Receipt>> {
        let verify_receipt = |text: String| {
            let receipt = Receipt::decode(&BASE64_STANDARD.decode(text)?)?;
            receipt.verify(genesis)?;
            Ok(receipt)
        };
        let receipts = self.sample.lock().receipts.clone();
        receipts.into_iter().map(verify_receipt).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sample_is_bounded_and_keeps_the_first_and_a_recent_receipt() {
        let saved = SavedReceipts::default();
        for now_ms in 0..5000 {
            saved.offer_receipt(&format!("{now_ms:<60000}").repeat(16), now_ms);
        }
        let Sample { receipts, byte_count } = saved.sample.into_inner();
        assert!(byte_count <= MAX_BYTES + receipts[0].len());
        assert!(receipts[0].starts_with("0 ") && receipts.last().unwrap().starts_with("4950 "));
    }
}
