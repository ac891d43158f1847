//! An archive in memory, for the simulator and for tests.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use parking_lot::Mutex;

use super::ArchiveStore;

/// A store whose objects and availability a test can change.
#[derive(Debug, Default)]
pub struct MemoryArchive {
    /// Its address and failure domain.
    pub name: String,
    /// The objects by name.
    pub objects: Mutex<BTreeMap<String, Bytes>>,
    /// Whether every call fails.
    pub is_down: AtomicBool,
    /// Whether a write flips a bit of its object, and still succeeds.
    pub is_corrupting: AtomicBool,
}

impl MemoryArchive {
    fn check_available(&self) -> io::Result<()> {
        match self.is_down.load(Ordering::Relaxed) {
            true => Err(io::ErrorKind::TimedOut.into()),
            false => Ok(()),
        }
    }
}

impl ArchiveStore for MemoryArchive {
    fn get_address(&self) -> String {
        self.name.clone()
    }

    fn get_failure_domain(&self) -> io::Result<String> {
        Ok(self.name.clone())
    }

    fn read_object(&self, name: &str, range: Option<Range<u64>>) -> io::Result<Bytes> {
        self.check_available()?;
        let bytes = self.objects.lock().get(name).cloned().ok_or(io::ErrorKind::NotFound)?;
        let Range { start, end } = range.unwrap_or(0..u64::MAX);
        let [start, end] = [start, end].map(|offset| offset.min(bytes.len() as u64) as usize);
        Ok(bytes.slice(start..end))
    }

    fn write_object(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        self.check_available()?;
        let mut bytes = bytes.to_vec();
        if let Some(last) = bytes.last_mut().filter(|_| self.is_corrupting.load(Ordering::Relaxed))
        {
            *last ^= 1;
        }
        self.objects.lock().entry(name.to_owned()).or_insert(bytes.into());
        Ok(())
    }
}
