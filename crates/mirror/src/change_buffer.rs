//! A bounded buffer of one region's recent account changes.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use zledger_types::AccountChanges;

use crate::chunk::{Chunk, MAX_CHUNK_ACCOUNTS};

/// The memory that a buffered delta uses apart from its pages.
pub const DELTA_OVERHEAD_BYTES: usize = 128;
/// Leaves room for the envelope in a message of 1 MiB.
const MAX_DELTA_BYTES: usize = 1_000_000;
/// Larger changes are unlikely to fit in [`MAX_DELTA_BYTES`], and are not even encoded.
const MAX_DELTA_ACCOUNTS: usize = 131_072;

/// The values at `height` of the accounts that changed after `since_height`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Delta {
    pub since_height: u64,
    pub height: u64,
    pub accounts: Chunk,
}

impl Delta {
    /// Returns `None` if `changes` does not fit in one message.
    pub fn encode(changes: Arc<AccountChanges>) -> Option<Self> {
        if changes.accounts.len() > MAX_DELTA_ACCOUNTS {
            return None;
        }
        let AccountChanges { previous_height, height, accounts } = Arc::unwrap_or_clone(changes);
        let delta =
            Self { since_height: previous_height, height, accounts: Chunk::encode(accounts) };
        (delta.get_byte_count() <= MAX_DELTA_BYTES).then_some(delta)
    }

    pub fn get_byte_count(&self) -> usize {
        DELTA_OVERHEAD_BYTES + self.accounts.get_byte_count()
    }
}

/// One delta per seal, possibly with gaps. The lowest are evicted first.
pub struct ChangeBuffer {
    deltas_by_height: BTreeMap<u64, Delta>,
    byte_count: usize,
    max_bytes: usize,
    /// No delta starts below it. The copy of a readmitted region therefore starts with a scan.
    start_height: u64,
}

impl ChangeBuffer {
    pub fn new(max_bytes: usize) -> Self {
        Self { deltas_by_height: BTreeMap::new(), byte_count: 0, max_bytes, start_height: 0 }
    }

    /// Empties the buffer if `start_height` is new.
    pub fn set_start_height(&mut self, start_height: u64) {
        if start_height != self.start_height {
            *self = Self { start_height, ..Self::new(self.max_bytes) };
        }
    }

    pub fn insert(&mut self, delta: Delta) {
        if delta.since_height < self.start_height {
            return;
        }
        self.byte_count += delta.get_byte_count();
        if let Some(duplicate) = self.deltas_by_height.insert(delta.height, delta) {
            self.byte_count -= duplicate.get_byte_count();
        }
        while self.byte_count > self.max_bytes
            && let Some((_, evicted)) = self.deltas_by_height.pop_first()
        {
            self.byte_count -= evicted.get_byte_count();
        }
    }

    /// Returns whether the buffer has the delta that follows `since_height`.
    pub fn has_successor(&self, since_height: u64) -> bool {
        self.iter_after(since_height).next().is_some_and(|delta| delta.since_height <= since_height)
    }

    /// Returns consecutive deltas from `since_height` up to `max_height` or a gap. Together they
    /// have at most `max_account_count` accounts, unless there is only one.
    pub fn get_chain(
        &self,
        since_height: u64,
        max_height: u64,
        max_account_count: usize,
    ) -> Vec<&Delta> {
        let (mut height, mut weight) = (since_height, 0);
        let mut chain = Vec::new();
        for delta in self.iter_after(since_height) {
            weight += delta.accounts.get_account_count().max(1);
            let is_full = weight > max_account_count && !chain.is_empty();
            if is_full || delta.since_height > height || delta.height > max_height {
                break;
            }
            height = delta.height;
            chain.push(delta);
        }
        chain
    }

    /// Returns [`Self::get_chain`] as one delta that has each account once, and fits in one message.
    pub fn coalesce_chain(&self, since_height: u64, max_height: u64) -> io::Result<Option<Delta>> {
        let chain = self.get_chain(since_height, max_height, MAX_CHUNK_ACCOUNTS);
        let Some(last) = chain.last() else { return Ok(None) };
        let newest_first = chain.iter().rev().flat_map(|delta| delta.accounts.decode());
        let accounts = Chunk::encode(newest_first.collect::<io::Result<_>>()?);
        Ok(Some(Delta { since_height, height: last.height, accounts }))
    }

    fn iter_after(&self, height: u64) -> impl Iterator<Item = &Delta> {
        self.deltas_by_height.range(height.saturating_add(1)..).map(|(_, delta)| delta)
    }
}
