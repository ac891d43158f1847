//! A view of a data directory that keeps every change in memory.
//!
//! The scan of a log corrects flipped bits, and undoes an unfinished repair. A surviving disk may
//! hold the only copy of its blocks and be failing or read-only, so neither may reach it.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use zledger_storage::{Disk, File, FileSystemDisk};

/// Holds the directory's lock. Files can be renamed, removed and overwritten, but not resized.
#[derive(Debug)]
pub(crate) struct OverlayDisk {
    base: Arc<dyn Disk>,
    files: Mutex<BTreeMap<String, Arc<FileChanges>>>,
}

#[derive(Debug)]
struct FileChanges {
    base_name: String,
    /// Offsets and data, oldest first.
    writes: Mutex<Vec<(u64, Vec<u8>)>>,
}

#[derive(Debug)]
struct OverlayFile {
    base: Arc<dyn File>,
    changes: Arc<FileChanges>,
}

impl OverlayDisk {
    pub fn lock_directory(directory: &Path) -> Result<Arc<Self>> {
        let base = FileSystemDisk::new(directory).context("the replica must be stopped")?;
        Self::new(Box::new(base.with_read_only_files()))
    }

    pub fn new(base: Box<dyn Disk>) -> Result<Arc<Self>> {
        let create_entry = |name: String| {
            (name.clone(), Arc::new(FileChanges { base_name: name, writes: Mutex::default() }))
        };
        let files = Mutex::new(base.list()?.into_iter().map(create_entry).collect());
        Ok(Arc::new(Self { base: base.into(), files }))
    }

    /// Returns a view of the same files, in which renames and removals are independent of this one.
    pub fn copy_directory(&self) -> Arc<Self> {
        Arc::new(Self { base: self.base.clone(), files: Mutex::new(self.files.lock().clone()) })
    }
}

impl Disk for OverlayDisk {
    fn create(&self, _: &str) -> io::Result<Arc<dyn File>> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let changes = self.files.lock().get(name).cloned().ok_or(io::ErrorKind::NotFound)?;
        Ok(Arc::new(OverlayFile { base: self.base.open(&changes.base_name)?, changes }))
    }

    fn list(&self) -> io::Result<Vec<String>> {
        Ok(self.files.lock().keys().cloned().collect())
    }

    fn rename(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        let mut files = self.files.lock();
        let changes = files.remove(old_name).ok_or(io::ErrorKind::NotFound)?;
        files.insert(new_name.to_owned(), changes);
        Ok(())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        Ok(self.files.lock().remove(name).map(drop).ok_or(io::ErrorKind::NotFound)?)
    }

    fn sync_directory(&self) -> io::Result<()> {
        Ok(())
    }
}

impl File for OverlayFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let (writes, end) = (self.changes.writes.lock(), offset + buffer.len() as u64);
        // What was overwritten may be unreadable in the base, so only the rest is read.
        let ranges = writes.iter().map(|(start, data)| (*start, start + data.len() as u64));
        let mut ranges = Vec::from_iter(ranges.filter(|&(start, _)| start < end));
        ranges.sort_unstable();
        let mut position = offset;
        for (write_start, write_end) in ranges.into_iter().chain([(end, end)]) {
            if position < write_start {
                let range = (position - offset) as usize..(write_start - offset) as usize;
                self.base.read_at(position, &mut buffer[range])?;
            }
            position = position.max(write_end);
        }
        for (write_offset, data) in writes.iter() {
            let source = data.iter().skip(offset.saturating_sub(*write_offset) as usize);
            let target = buffer.iter_mut().skip(write_offset.saturating_sub(offset) as usize);
            target.zip(source).for_each(|(target, source)| *target = *source);
        }
        Ok(())
    }

    fn write_at(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        self.changes.writes.lock().push((offset, data.to_vec()));
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }

    fn get_length(&self) -> io::Result<u64> {
        self.base.get_length()
    }

    fn set_length(&self, _: u64) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }
}
