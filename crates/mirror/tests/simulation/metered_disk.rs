//! A disk that counts writes and syncs.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use zledger_storage::{Disk, File};

#[derive(Debug, Default)]
pub struct Counters {
    pub sync_count: AtomicU64,
    pub written_bytes: AtomicU64,
}

/// Wraps a [`Disk`] or a [`File`].
#[derive(Debug)]
pub struct Metered<T: ?Sized>(pub Arc<T>, pub Arc<Counters>);

impl Disk for Metered<dyn Disk> {
    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(Metered(self.0.create(name)?, self.1.clone())))
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(Metered(self.0.open(name)?, self.1.clone())))
    }

    fn list(&self) -> io::Result<Vec<String>> {
        self.0.list()
    }

    fn rename(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        self.0.rename(old_name, new_name)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.0.remove(name)
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.1.sync_count.fetch_add(1, Relaxed);
        self.0.sync_directory()
    }
}

impl File for Metered<dyn File> {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.0.read_at(offset, buffer)
    }

    fn write_at(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        self.1.written_bytes.fetch_add(data.len() as u64, Relaxed);
        self.0.write_at(offset, data)
    }

    fn sync(&self) -> io::Result<()> {
        self.1.sync_count.fetch_add(1, Relaxed);
        self.0.sync()
    }

    fn get_length(&self) -> io::Result<u64> {
        self.0.get_length()
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.0.set_length(length)
    }
}
