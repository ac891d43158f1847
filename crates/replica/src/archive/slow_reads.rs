//! Abandons a slow read while another destination can serve it.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;

use super::{Archive, ArchiveStore, ObjectPart, StoreError};

const BASE_DEADLINE: Duration = Duration::from_secs(2);
const MIN_BYTES_PER_SECOND: f64 = (1 << 20) as f64;

/// A read that has missed its deadline.
#[derive(Clone, Debug)]
pub(super) struct SlowRead {
    name: String,
    range: Range<u64>,
}

impl SlowRead {
    fn get_deadline(&self) -> Duration {
        let byte_count = (self.range.end - self.range.start) as f64;
        BASE_DEADLINE + Duration::from_secs_f64(byte_count / MIN_BYTES_PER_SECOND)
    }

    fn run_on(&self, store: &dyn ArchiveStore) -> Result<Option<ObjectPart>, StoreError> {
        store.read_object_within(&self.name, self.range.clone(), self.get_deadline())
    }

    pub fn describe_problem(&self) -> String {
        let (byte_count, deadline) = (self.range.end - self.range.start, self.get_deadline());
        format!("it is slow: {byte_count} bytes of {} took over {deadline:.1?}", self.name)
    }
}

/// A view of a store in which each read has a deadline.
#[derive(Debug)]
pub(super) struct DeadlineStore<'a> {
    store: &'a dyn ArchiveStore,
    slow_read: &'a parking_lot::Mutex<Option<SlowRead>>,
    has_expired: AtomicBool,
}

impl DeadlineStore<'_> {
    /// Returns whether a read has missed its deadline. Its error then says nothing about the object.
    pub fn has_expired(&self) -> bool {
        self.has_expired.load(Ordering::Relaxed)
    }
}

impl ArchiveStore for DeadlineStore<'_> {
    fn get_address(&self) -> String {
        self.store.get_address()
    }

    fn get_failure_domain(&self) -> Result<String, StoreError> {
        self.store.get_failure_domain()
    }

    fn read_object(&self, name: &str, range: Range<u64>) -> Result<ObjectPart, StoreError> {
        let read = SlowRead { name: name.to_owned(), range };
        read.run_on(self.store)?.ok_or_else(|| {
            self.has_expired.store(true, Ordering::Relaxed);
            StoreError::Unavailable(self.slow_read.lock().insert(read).describe_problem())
        })
    }

    fn write_object(
        &self,
        name: &str,
        size: u64,
        chunks: &mut dyn Iterator<Item = Bytes>,
    ) -> Result<(), StoreError> {
        self.store.write_object(name, size, chunks)
    }
}

impl Archive {
    pub(super) fn get_deadline_store(&self, destination: usize) -> DeadlineStore<'_> {
        let (store, slow_read) = (self.get_store(destination), &self.slow_reads[destination]);
        DeadlineStore { store, slow_read, has_expired: false.into() }
    }

    pub(super) fn is_slow(&self, destination: usize) -> bool {
        self.slow_reads[destination].lock().is_some()
    }

    /// Repeats the slow read of `destination`, and clears it unless it is slow again.
    pub(super) fn probe_speed(&self, destination: usize) {
        let read = self.slow_reads[destination].lock().clone();
        if read.is_some_and(|it| !matches!(it.run_on(self.get_store(destination)), Ok(None))) {
            *self.slow_reads[destination].lock() = None;
        }
    }
}
