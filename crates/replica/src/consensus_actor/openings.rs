//! The leader's guarantee that no bank exceeds its `max_accounts`.
//!
//! Opening an existing account again is allowed at the limit, and only a ledger can tell such an
//! opening from a new one. So the replica that receives a request counts the new accounts. Near the
//! limit, the leader accepts that count only if it covered all of the bank's other openings.

use std::collections::BTreeMap;

use zledger_types::BankId;

use crate::limiter::Limiter;

#[derive(Default)]
struct Counts {
    queued_count: u64,
    /// At least the number that is proposed and not yet executed.
    unexecuted_count: u64,
    last_height: u64,
}

impl Counts {
    fn count_unexecuted(&self, executed_height: u64) -> u64 {
        if self.last_height > executed_height { self.unexecuted_count } else { 0 }
    }
}

/// The openings that the leader has accepted, and that its [`Limiter`] may not have counted.
pub(super) struct Openings {
    /// The end of the log when the leadership began, or a later change of the limits.
    floor_height: u64,
    executed_height: u64,
    banks: BTreeMap<BankId, Counts>,
}

impl Openings {
    pub fn new(floor_height: u64) -> Self {
        Self { floor_height, executed_height: 0, banks: BTreeMap::new() }
    }

    pub fn record_execution(&mut self, executed_height: u64) {
        self.executed_height = executed_height;
    }

    pub fn raise_floor(&mut self, height: u64) {
        self.floor_height = self.floor_height.max(height);
    }

    /// Returns false if the check of `count` openings as of `covered_height` must be repeated.
    pub fn is_covered(
        &self,
        (bank, count): (BankId, u64),
        covered_height: u64,
        limiter: &Limiter,
    ) -> bool {
        let Some(counts) = self.banks.get(&bank).filter(|_| count > 0) else { return true };
        let total_count =
            count + counts.queued_count + counts.count_unexecuted(self.executed_height);
        counts.queued_count == 0 && covered_height >= counts.last_height
            || self.executed_height >= self.floor_height
                && limiter.check_accounts(bank, total_count).is_ok()
    }

    pub fn record_arrival(&mut self, (bank, count): (BankId, u64)) {
        if count > 0 {
            self.banks.entry(bank).or_default().queued_count += count;
        }
    }

    /// Records that none of the `count` openings of a submission is above `height`.
    pub fn record_response(&mut self, (bank, count): (BankId, u64), height: u64) {
        if let Some(counts) = self.banks.get_mut(&bank).filter(|_| count > 0) {
            counts.queued_count -= count;
            counts.unexecuted_count = counts.count_unexecuted(self.executed_height) + count;
            counts.last_height = height;
        }
    }
}
