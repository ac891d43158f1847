//! raft-rs's view of the log: a cache of recent entries over the [`LogSource`].
//!
//! raft-rs panics on a storage error. The store records the error and returns a placeholder, and
//! the driver then emits no further output.

use std::cell::{Cell, OnceCell};
use std::collections::VecDeque;
use std::io;

use raft::{GetEntriesContext, RaftState, StorageError, eraftpb};

use crate::message::Position;
use crate::{Entry, LogSource};

/// Returns the size of an entry for the purpose of limits, including a fixed overhead.
pub(crate) fn measure_entry(entry: &Entry) -> u64 {
    (size_of::<Entry>() + entry.context.len() + entry.payload.len()) as u64
}

pub(crate) fn convert_to_raft(entry: Entry) -> eraftpb::Entry {
    let Entry { index, term, context, payload } = entry;
    eraftpb::Entry { index, term, context, data: payload, ..Default::default() }
}

pub(crate) fn convert_from_raft(entry: eraftpb::Entry) -> Entry {
    Entry { index: entry.index, term: entry.term, context: entry.context, payload: entry.data }
}

pub(crate) struct Store<L> {
    source: L,
    initial_state: RaftState,
    /// The entry before the cache. It and all earlier ones are durable.
    base: Position,
    /// The entries after `base`, up to the last one that was handed to the caller for writing.
    cache: VecDeque<Entry>,
    cached_bytes: u64,
    /// Bytes of old entries that may still be fetched for followers during this tick.
    catch_up_budget: Cell<u64>,
    /// Cached entries up to this index are old too. A whole window of them, sent at once, would
    /// delay the next commit. Without it, the budget covers only reads from `source`, and does not
    /// shorten a message.
    catch_up_index: Option<u64>,
    /// The bytes appended during this tick.
    appended_bytes: u64,
    error: OnceCell<io::Error>,
}

impl<L: LogSource> Store<L> {
    pub fn new(source: L, initial_state: RaftState, last: Position) -> Self {
        Self {
            source,
            initial_state,
            base: last,
            cache: VecDeque::new(),
            cached_bytes: 0,
            catch_up_budget: Cell::new(0),
            catch_up_index: None,
            appended_bytes: 0,
            error: OnceCell::new(),
        }
    }

    /// Returns the first error that `source` ever returned.
    pub fn check_health(&self) -> io::Result<()> {
        self.error
            .get()
            .map_or(Ok(()), |error| Err(io::Error::new(error.kind(), error.to_string())))
    }

    pub fn get_last_index(&self) -> u64 {
        self.base.index + self.cache.len() as u64
    }

    /// Returns the term at `index`, which must not exceed the last index.
    pub fn get_term(&self, index: u64) -> u64 {
        if index > self.base.index {
            self.cache[(index - self.base.index - 1) as usize].term
        } else if index == self.base.index {
            self.base.term
        } else if index == 0 {
            0
        } else {
            self.record_error(self.source.get_term(index)).unwrap_or(0)
        }
    }

    /// Returns a prefix of the non-empty range `first_index..end_index`: at least one entry, or
    /// `None` after an error or while the source loads them.
    pub fn read(&self, first_index: u64, end_index: u64, max_bytes: u64) -> Option<Vec<Entry>> {
        if first_index <= self.base.index {
            let end_index = end_index.min(self.base.index + 1);
            if !self.source.prepare_entries(first_index, end_index) {
                return None;
            }
            return self.record_error(self.source.read_entries(first_index, end_index, max_bytes));
        }
        let to_offset = |index: u64| (index - self.base.index - 1) as usize;
        let mut total_bytes = 0;
        let entries = self.cache.range(to_offset(first_index)..to_offset(end_index));
        let fitting = entries.take_while(|entry| {
            total_bytes += measure_entry(entry);
            entry.index == first_index || total_bytes <= max_bytes
        });
        Some(fitting.cloned().collect())
    }

    /// Replaces the suffix from `entries[0].index`.
    pub fn append(&mut self, entries: &[Entry]) {
        let Some(first) = entries.first() else { return };
        while let Some(replaced) = self.cache.pop_back_if(|entry| entry.index >= first.index) {
            self.cached_bytes -= measure_entry(&replaced);
        }
        if first.index <= self.base.index {
            self.base = Position { index: first.index - 1, term: self.get_term(first.index - 1) };
            self.source.discard_prepared();
        }
        let byte_count: u64 = entries.iter().map(measure_entry).sum();
        self.cached_bytes += byte_count;
        self.appended_bytes += byte_count;
        self.cache.extend(entries.iter().cloned());
    }

    /// Evicts entries up to `durable_index` while the cache exceeds `max_bytes`.
    pub fn evict_entries(&mut self, durable_index: u64, max_bytes: u64) {
        while self.cached_bytes > max_bytes
            && let Some(entry) = self.cache.pop_front_if(|entry| entry.index <= durable_index)
        {
            self.cached_bytes -= measure_entry(&entry);
            self.base = Position { index: entry.index, term: entry.term };
        }
    }

    /// Starts a tick in which `byte_count` bytes may be read from `source`.
    pub fn refill_read_budget(&mut self, byte_count: u64) {
        self.catch_up_budget.set(byte_count);
        (self.catch_up_index, self.appended_bytes) = (None, 0);
    }

    /// Starts a tick. Besides `byte_count`, each of `lagging_count` followers gets what the last
    /// tick appended, so that they catch up under any load.
    pub fn refill_catch_up_budget(
        &mut self,
        byte_count: u64,
        commit_index: u64,
        lagging_count: u64,
    ) {
        let appended_bytes = std::mem::take(&mut self.appended_bytes);
        self.catch_up_budget.set(byte_count + lagging_count * appended_bytes);
        self.catch_up_index = Some(commit_index);
    }

    pub fn is_catch_up_budget_spent(&self) -> bool {
        self.catch_up_budget.get() == 0
    }

    fn is_old(&self, index: u64) -> bool {
        index <= self.base.index.max(self.catch_up_index.unwrap_or(0))
    }

    /// Returns whether the entry at `index` may be fetched for a follower during this tick.
    pub fn is_available(&self, index: u64) -> bool {
        (!self.is_old(index) || !self.is_catch_up_budget_spent())
            && (index > self.base.index || self.source.prepare_entries(index, self.base.index + 1))
    }

    /// Returns whether [`Self::get_term`] would not wait for the disk. If not, it is loaded.
    pub fn prepare_term(&self, index: u64) -> bool {
        index >= self.base.index || index == 0 || self.source.prepare_term(index)
    }

    fn record_error<T>(&self, result: io::Result<T>) -> Option<T> {
        result.map_err(|error| self.error.set(error)).ok()
    }
}

impl<L: LogSource> raft::Storage for Store<L> {
    fn initial_state(&self) -> raft::Result<RaftState> {
        Ok(self.initial_state.clone())
    }

    /// raft-rs calls this only to replicate, since the driver leaves it no entry to apply.
    fn entries(
        &self,
        low: u64,
        high: u64,
        max_size: impl Into<Option<u64>>,
        _context: GetEntriesContext,
    ) -> raft::Result<Vec<eraftpb::Entry>> {
        let is_shortened = self.catch_up_index.is_some() && self.is_old(low);
        let budget = if is_shortened { self.catch_up_budget.get() } else { u64::MAX };
        let max_bytes = max_size.into().unwrap_or(u64::MAX).min(budget);
        let entries = self.is_available(low).then(|| self.read(low, high, max_bytes)).flatten();
        let entries = entries.ok_or(StorageError::LogTemporarilyUnavailable)?;
        if self.is_old(low) {
            let byte_count = entries.iter().map(measure_entry).sum();
            self.catch_up_budget.update(|budget| budget.saturating_sub(byte_count));
        }
        Ok(entries.into_iter().map(convert_to_raft).collect())
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        Ok(self.get_term(index))
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.get_last_index())
    }

    fn snapshot(&self, _request_index: u64, _to: u64) -> raft::Result<eraftpb::Snapshot> {
        Err(StorageError::SnapshotTemporarilyUnavailable.into())
    }
}
