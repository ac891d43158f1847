//! An append-only file of records, each a little-endian `u32` length and that many bytes.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use serde::Serialize;
use serde::de::DeserializeOwned;

pub const PREFIX_BYTES: u64 = 4;
/// The client accepts no larger page.
const MAX_RECORD_BYTES: u64 = 64 << 20;
const BUFFER_BYTES: usize = 256 << 10;

/// Reads see every append, also before it is written. The owner stores the length that
/// [`Self::sync`] returns, and reopens the file with it, which drops a torn tail.
pub struct RecordFile {
    file: File,
    path: PathBuf,
    written_length: u64,
    buffer: Vec<u8>,
}

impl RecordFile {
    /// Creates the file if necessary, and truncates it to `length` bytes.
    pub fn open_for_append(path: &Path, length: u64) -> io::Result<Self> {
        let mut options = File::options();
        let file =
            zledger_config::open_private_file(path, options.read(true).write(true).create(true));
        let this = Self::new(file, path, length)?;
        this.file.set_len(length).map_err(|error| add_path(path, error))?;
        Ok(this)
    }

    /// Opens the first `length` bytes of the file.
    pub fn open_for_read(path: &Path, length: u64) -> io::Result<Self> {
        Self::new(File::open(path), path, length)
    }

    pub fn get_length(&self) -> u64 {
        self.written_length + self.buffer.len() as u64
    }

    pub fn append(&mut self, record: &[u8]) -> io::Result<()> {
        self.buffer.extend_from_slice(&(record.len() as u32).to_le_bytes());
        self.buffer.extend_from_slice(record);
        if self.buffer.len() >= BUFFER_BYTES { self.flush() } else { Ok(()) }
    }

    pub fn append_value(&mut self, value: &(impl Serialize + ?Sized)) -> io::Result<()> {
        self.append(&postcard::to_vec(value).expect("every sequence has a known length"))
    }

    /// Makes all appends durable, and returns the length.
    pub fn sync(&mut self) -> io::Result<u64> {
        self.flush()?;
        self.file.sync_data().map_err(|error| add_path(&self.path, error))?;
        Ok(self.written_length)
    }

    /// Returns the offset after the record at `offset`.
    pub fn skip_record(&self, offset: u64) -> io::Result<u64> {
        let mut prefix = [0; PREFIX_BYTES as usize];
        self.read_exact(&mut prefix, offset)?;
        let record_length = u64::from(u32::from_le_bytes(prefix));
        let end = offset + PREFIX_BYTES + record_length;
        if record_length > MAX_RECORD_BYTES || end > self.get_length() {
            return Err(self.describe_corruption(offset, format!("its length is {record_length}")));
        }
        Ok(end)
    }

    /// Reads the record at `offset`, and advances `offset` past it.
    pub fn read_record(&self, offset: &mut u64) -> io::Result<Vec<u8>> {
        let (start, end) = (*offset + PREFIX_BYTES, self.skip_record(*offset)?);
        let mut record = vec![0; (end - start) as usize];
        self.read_exact(&mut record, start)?;
        *offset = end;
        Ok(record)
    }

    pub fn read_value<T: DeserializeOwned>(&self, offset: &mut u64) -> io::Result<T> {
        let start = *offset;
        let record = self.read_record(offset)?;
        postcard::from_bytes_exact(&record).map_err(|error| self.describe_corruption(start, error))
    }

    /// Iterates over the values from `offset` to `end`. The caller must stop at an error.
    pub fn read_range<T: DeserializeOwned>(
        &self,
        mut offset: u64,
        end: u64,
    ) -> impl Iterator<Item = io::Result<T>> {
        std::iter::from_fn(move || (offset < end).then(|| self.read_value(&mut offset)))
    }

    pub fn read_values<T: DeserializeOwned>(&self) -> impl Iterator<Item = io::Result<T>> {
        self.read_range(0, self.get_length())
    }

    fn new(file: io::Result<File>, path: &Path, length: u64) -> io::Result<Self> {
        let check_length = |file: File| match file.metadata()?.len() {
            actual if actual < length => {
                Err(io::Error::other(format!("the file has {actual} bytes; expected {length}")))
            }
            _ => Ok(file),
        };
        let file = file.and_then(check_length).map_err(|error| add_path(path, error))?;
        Ok(Self { file, path: path.to_owned(), written_length: length, buffer: Vec::new() })
    }

    fn flush(&mut self) -> io::Result<()> {
        let result = self.file.write_all_at(&self.buffer, self.written_length);
        result.map_err(|error| add_path(&self.path, error))?;
        self.written_length += self.buffer.len() as u64;
        self.buffer.clear();
        Ok(())
    }

    /// The range must be all written or all buffered, as each record is.
    pub fn read_exact(&self, bytes: &mut [u8], offset: u64) -> io::Result<()> {
        let result = match offset.checked_sub(self.written_length) {
            None => self.file.read_exact_at(bytes, offset),
            Some(index) => {
                let mut buffered = self.buffer.get(index as usize..).unwrap_or_default();
                io::Read::read_exact(&mut buffered, bytes)
            }
        };
        result.map_err(|error| add_path(&self.path, error))
    }

    fn describe_corruption(&self, offset: u64, cause: impl std::fmt::Display) -> io::Error {
        let message = format!("the record at offset {offset} is corrupt: {cause}");
        add_path(&self.path, io::Error::new(io::ErrorKind::InvalidData, message))
    }
}

/// Flattens records that are lists.
pub fn flatten_lists<T>(
    lists: impl Iterator<Item = io::Result<Vec<T>>>,
) -> impl Iterator<Item = io::Result<T>> {
    lists.flat_map(|list| {
        let (items, error) =
            list.map_or_else(|error| (Vec::new(), Some(error)), |items| (items, None));
        items.into_iter().map(Ok).chain(error.map(Err))
    })
}

/// An exclusive lock on a directory.
pub struct DirectoryLock(File);

impl Drop for DirectoryLock {
    /// Closing is not enough: a child that another thread is starting shares the lock until `exec`.
    fn drop(&mut self) {
        _ = self.0.unlock();
    }
}

/// Creates `directory`, and locks it until the result is dropped.
pub fn lock_directory(directory: &Path) -> io::Result<DirectoryLock> {
    let acquire_lock = || {
        std::fs::create_dir_all(directory)?;
        let file = File::open(directory)?;
        file.try_lock().map_err(|error| match error {
            std::fs::TryLockError::WouldBlock => io::Error::other("another process is using it"),
            std::fs::TryLockError::Error(error) => error,
        })?;
        Ok(DirectoryLock(file))
    };
    acquire_lock().map_err(|error| add_path(directory, error))
}

pub fn add_path(path: &Path, error: io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("{}: {error}", path.display()))
}
