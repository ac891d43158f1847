//! An archive in memory, for the simulator and for tests.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;

use super::store_record::MARKER_SUFFIX;
use super::{ArchiveStore, ObjectPart, StoreError};

/// A store whose objects and availability a test can change.
#[derive(Debug, Default)]
pub struct MemoryArchive {
    /// Its address and failure domain.
    pub name: String,
    /// The objects by name.
    pub objects: Mutex<BTreeMap<String, Bytes>>,
    /// The markers that identify the store, by name.
    pub markers: Mutex<BTreeMap<String, Bytes>>,
    /// Whether every call fails.
    pub is_down: AtomicBool,
    /// Whether every read misses its deadline, if it has one.
    pub is_slow: AtomicBool,
    /// Whether every write fails.
    pub is_read_only: AtomicBool,
    /// Whether a write flips a bit of its object, and still succeeds.
    pub is_corrupting: AtomicBool,
    /// Whether calls reach `mount_point` instead of the objects and markers.
    pub is_unmounted: AtomicBool,
    /// What was written while `is_unmounted`.
    pub mount_point: Mutex<BTreeMap<String, Bytes>>,
    /// The name of an object whose reads are refused.
    pub unreadable_name: Mutex<Option<String>>,
    /// The length of the longest result of a read.
    pub max_read_bytes: AtomicU64,
}

impl MemoryArchive {
    fn select_files(&self, name: &str) -> Result<&Mutex<BTreeMap<String, Bytes>>, StoreError> {
        if self.is_down.load(Ordering::Relaxed) {
            Err(StoreError::Unavailable("timed out".to_owned()))
        } else if self.is_unmounted.load(Ordering::Relaxed) {
            Ok(&self.mount_point)
        } else {
            Ok(if name.ends_with(MARKER_SUFFIX) { &self.markers } else { &self.objects })
        }
    }
}

impl ArchiveStore for MemoryArchive {
    fn get_address(&self) -> String {
        self.name.clone()
    }

    fn get_failure_domain(&self) -> Result<String, StoreError> {
        Ok(self.name.clone())
    }

    fn read_object(&self, name: &str, range: Range<u64>) -> Result<ObjectPart, StoreError> {
        let object = self.select_files(name)?.lock().get(name).cloned();
        let object = object.ok_or_else(|| StoreError::Missing(name.to_owned()))?;
        if self.unreadable_name.lock().as_deref() == Some(name) {
            return Err(StoreError::Refused(format!("{name} is in cold storage")));
        }
        let object_size = object.len() as u64;
        let [start, end] = [range.start, range.end].map(|offset| offset.min(object_size));
        self.max_read_bytes.fetch_max(end - start, Ordering::Relaxed);
        Ok(ObjectPart { bytes: object.slice(start as usize..end as usize), object_size })
    }

    fn read_object_within(
        &self,
        name: &str,
        range: Range<u64>,
        _deadline: Duration,
    ) -> Result<Option<ObjectPart>, StoreError> {
        (!self.is_slow.load(Ordering::Relaxed)).then(|| self.read_object(name, range)).transpose()
    }

    fn write_object(
        &self,
        name: &str,
        size: u64,
        chunks: &mut dyn Iterator<Item = Bytes>,
    ) -> Result<(), StoreError> {
        let (files, mut bytes) = (self.select_files(name)?, Vec::from_iter(chunks).concat());
        if self.is_read_only.load(Ordering::Relaxed) || bytes.len() as u64 != size {
            return Err(StoreError::Refused(format!("{name} was not written")));
        }
        if let Some(last) = bytes.last_mut().filter(|_| self.is_corrupting.load(Ordering::Relaxed))
        {
            *last ^= 1;
        }
        files.lock().entry(name.to_owned()).or_insert(bytes.into());
        Ok(())
    }
}
