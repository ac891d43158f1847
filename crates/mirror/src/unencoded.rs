//! The changes of its own region that a follower has not encoded yet.
//!
//! Only a leader reads their deltas. A drain evicts most of them before any follower needs them, so
//! sorting and encoding those would be wasted. See `journal/batch-drain.md`.

use std::collections::VecDeque;
use std::sync::Arc;

use zledger_types::AccountChanges;

use crate::change_buffer::{DELTA_OVERHEAD_BYTES, Delta};

/// An account is about this many times as large as its encoding.
const EXPANSION_FACTOR: usize = 3;

/// A bounded queue, from which the oldest changes are evicted.
pub struct UnencodedChanges {
    queue: VecDeque<Arc<AccountChanges>>,
    byte_count: usize,
    max_bytes: usize,
}

impl UnencodedChanges {
    /// Keeps about as many changes as a buffer of `encoded_bytes`.
    pub fn new(encoded_bytes: usize) -> Self {
        Self { queue: VecDeque::new(), byte_count: 0, max_bytes: encoded_bytes * EXPANSION_FACTOR }
    }

    pub fn push(&mut self, changes: Arc<AccountChanges>) {
        self.byte_count += get_byte_count(&changes);
        self.queue.push_back(changes);
        while self.byte_count > self.max_bytes && self.pop_oldest().is_some() {}
    }

    /// Removes and encodes the oldest changes. It drops those that do not fit in a delta.
    pub fn pop_delta(&mut self) -> Option<Delta> {
        std::iter::from_fn(|| self.pop_oldest()).find_map(Delta::encode)
    }

    fn pop_oldest(&mut self) -> Option<Arc<AccountChanges>> {
        self.queue.pop_front().inspect(|changes| self.byte_count -= get_byte_count(changes))
    }
}

fn get_byte_count(changes: &AccountChanges) -> usize {
    DELTA_OVERHEAD_BYTES + size_of_val(&changes.accounts[..])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_newest_changes_are_encoded() {
        let mut unencoded = UnencodedChanges::new(DELTA_OVERHEAD_BYTES);
        for heights in [1..10, 10..20] {
            for height in heights.clone() {
                let (previous_height, accounts) = (height - 1, Vec::new());
                unencoded.push(Arc::new(AccountChanges { previous_height, height, accounts }));
            }
            let actual = std::iter::from_fn(|| unencoded.pop_delta()).map(|delta| delta.height);
            assert!(actual.eq(heights.end - EXPANSION_FACTOR as u64..heights.end));
        }
    }
}
