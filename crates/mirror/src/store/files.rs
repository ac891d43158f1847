//! The append-only files that contain layers.
//!
//! Small layers share one file, so that a checkpoint costs one data sync however many origins
//! changed. A large layer has its own file, so that its space is freed when it is merged.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use serde::{Deserialize, Serialize};
use zledger_storage::{Disk, File};

const NAME_PREFIX: &str = "mirror-data-";
const MAX_SHARED_FILE_BYTES: u64 = 4 << 20;
/// Bounds the dirty data that a sync of the log may have to wait for.
const MAX_UNSYNCED_BYTES: u64 = 256 << 10;
/// A longer extent is compared with the file's length before it is allocated.
const MAX_UNCHECKED_READ_BYTES: u32 = 1 << 20;

/// A checksummed range of a file.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Extent {
    offset: u64,
    length: u32,
    checksum: u32,
}

/// One file. Only the mirror's thread appends, and any thread reads.
pub struct DataFile {
    pub id: u64,
    file: Arc<dyn File>,
    length: AtomicU64,
    synced_length: AtomicU64,
}

impl DataFile {
    fn new(id: u64, file: Arc<dyn File>) -> Arc<Self> {
        Arc::new(Self { id, file, length: 0.into(), synced_length: 0.into() })
    }

    /// Appends `records` with one write, and returns the extent of each.
    pub fn append<'a>(&self, records: impl Iterator<Item = &'a [u8]>) -> io::Result<Vec<Extent>> {
        let start = self.length.load(Relaxed);
        let (mut buffer, mut extents) = (Vec::new(), Vec::new());
        for record in records {
            let offset = start + buffer.len() as u64;
            let (length, checksum) = (record.len() as u32, crc32fast::hash(record));
            extents.push(Extent { offset, length, checksum });
            buffer.extend_from_slice(record);
        }
        self.file.write_at(start, &buffer)?;
        let length = start + buffer.len() as u64;
        self.length.store(length, Relaxed);
        if length - self.synced_length.load(Relaxed) >= MAX_UNSYNCED_BYTES {
            self.sync()?;
        }
        Ok(extents)
    }

    pub fn read(&self, extent: Extent) -> io::Result<Vec<u8>> {
        let end = extent.offset.saturating_add(extent.length.into());
        if extent.length > MAX_UNCHECKED_READ_BYTES && end > self.file.get_length()? {
            let message = format!("{extent:?} exceeds {}", format_name(self.id));
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        let mut record = vec![0; extent.length as usize];
        self.file.read_at(extent.offset, &mut record)?;
        if crc32fast::hash(&record) != extent.checksum {
            let name = format_name(self.id);
            let message = format!("checksum mismatch in {name} at offset {}", extent.offset);
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        Ok(record)
    }

    fn sync(&self) -> io::Result<()> {
        let length = self.length.load(Relaxed);
        if self.synced_length.load(Relaxed) < length {
            self.file.sync()?;
            self.synced_length.store(length, Relaxed);
        }
        Ok(())
    }
}

/// All data files of one mirror replica. Files from before a restart are never appended to.
pub struct FileSet {
    disk: Arc<dyn Disk>,
    files: BTreeMap<u64, Arc<DataFile>>,
    shared: Option<Arc<DataFile>>,
    last_id: u64,
    has_unsynced_names: bool,
}

impl FileSet {
    pub fn open(disk: Arc<dyn Disk>) -> io::Result<Self> {
        let mut files = BTreeMap::new();
        for name in disk.list()? {
            if let Some(id) = name.strip_prefix(NAME_PREFIX).and_then(|id| id.parse().ok()) {
                files.insert(id, DataFile::new(id, disk.open(&name)?));
            }
        }
        let last_id = files.keys().next_back().copied().unwrap_or(0);
        Ok(Self { disk, files, shared: None, last_id, has_unsynced_names: false })
    }

    pub fn get_file(&self, id: u64) -> io::Result<Arc<DataFile>> {
        self.files.get(&id).cloned().ok_or_else(|| {
            io::Error::new(io::ErrorKind::NotFound, format!("{} is missing", format_name(id)))
        })
    }

    pub fn create_file(&mut self) -> io::Result<Arc<DataFile>> {
        self.last_id += 1;
        let file = DataFile::new(self.last_id, self.disk.create(&format_name(self.last_id))?);
        self.files.insert(file.id, file.clone());
        self.has_unsynced_names = true;
        Ok(file)
    }

    /// Returns the file for the next small layer.
    pub fn get_shared_file(&mut self) -> io::Result<Arc<DataFile>> {
        let has_space = |file: &Arc<DataFile>| file.length.load(Relaxed) < MAX_SHARED_FILE_BYTES;
        let file = self.shared.take().filter(has_space).map_or_else(|| self.create_file(), Ok)?;
        Ok(self.shared.insert(file).clone())
    }

    /// Starts a new shared file with the next small layer, in case the current one is damaged.
    pub fn close_shared_file(&mut self) {
        self.shared = None;
    }

    /// Makes the contents and names of all files durable.
    pub fn sync(&mut self) -> io::Result<()> {
        self.files.values().try_for_each(|file| file.sync())?;
        if std::mem::take(&mut self.has_unsynced_names) {
            self.disk.sync_directory()?;
        }
        Ok(())
    }

    /// Removes the files that no layer, writer or reader refers to.
    pub fn remove_unused(&mut self) -> io::Result<()> {
        let unused = self.files.extract_if(.., |_, file| Arc::strong_count(file) == 1);
        for (id, _) in unused {
            match self.disk.remove(&format_name(id)) {
                Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
                _ => {}
            }
        }
        Ok(())
    }
}

fn format_name(id: u64) -> String {
    format!("{NAME_PREFIX}{id:010}")
}

#[cfg(test)]
mod tests {
    use zledger_storage::MemoryDisk;

    use super::*;

    #[test]
    fn extent_beyond_the_file_is_refused_before_allocation() {
        let file = FileSet::open(Arc::new(MemoryDisk::new())).unwrap().create_file().unwrap();
        let error = file.read(Extent { offset: 0, length: u32::MAX, checksum: 0 }).unwrap_err();
        assert!(error.to_string().contains("exceeds mirror-data-"), "{error}");
    }
}
