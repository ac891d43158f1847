//! The interface to one data directory, with a real and a simulated implementation.
//!
//! The storage code assumes only what [`MemoryDisk::crash`] models:
//!
//! - A write to one 512-byte sector is atomic. Unsynced sectors persist in any order or not at all.
//! - A power loss can destroy a 4 KiB physical sector with unsynced writes, but no other. See
//!   [`MemoryDisk::destroy_unsynced_sectors`].
//! - A file's contents and length are durable after [`File::sync`].
//! - A creation, rename or removal is atomic, and durable after [`Disk::sync_directory`].

mod direct;
mod file_system;
mod memory;
mod nonblocking;
mod reclaimer;

use std::fmt::Debug;
use std::io;
use std::ops::Range;
use std::sync::Arc;

pub use file_system::FileSystemDisk;
pub use memory::{Fault, MemoryDisk};
pub use nonblocking::{check_may_wait, run_without_waiting};
pub use reclaimer::Reclaimer;

use crate::error::is_damage;

/// The unit of atomic writes, in bytes.
pub(crate) const SECTOR_SIZE: usize = 512;
/// The unit that a device rewrites to change one sector, in bytes.
pub(crate) const PHYSICAL_SECTOR_SIZE: usize = 4096;

/// A flat directory of files. A name is one path component.
pub trait Disk: Send + Sync + Debug {
    /// Creates an empty file, and replaces any file that has this name.
    fn create(&self, name: &str) -> io::Result<Arc<dyn File>>;

    /// Opens an existing file for reading and writing, or fails with [`io::ErrorKind::NotFound`].
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>>;

    /// Returns the names of all files in ascending order.
    fn list(&self) -> io::Result<Vec<String>>;

    /// Hints whether [`Self::list`] may ignore changes by other processes. A start lists the
    /// directory over a dozen times, and each takes 0.1 s with the log segments of a year.
    fn set_listing_cached(&self, _is_cached: bool) {}

    /// Renames a file atomically, and replaces any file named `new_name`.
    fn rename(&self, old_name: &str, new_name: &str) -> io::Result<()>;

    /// Removes a file. Its open handles remain usable, and its space may be freed later.
    fn remove(&self, name: &str) -> io::Result<()>;

    /// Makes all earlier creations, renames and removals durable.
    fn sync_directory(&self) -> io::Result<()>;

    /// Returns the number of bytes that can still be written. The default is no limit.
    fn get_available_bytes(&self) -> io::Result<u64> {
        Ok(u64::MAX)
    }
}

/// An open file. All access is positional, so threads can share one handle.
pub trait File: Send + Sync + Debug {
    /// Fills `buffer` from `offset`, or fails with [`io::ErrorKind::UnexpectedEof`]. See also
    /// [`run_without_waiting`].
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;

    /// Writes all of `data` at `offset`, and extends the file if necessary.
    fn write_at(&self, offset: u64, data: &[u8]) -> io::Result<()>;

    /// Like [`Self::write_at`], but ignores [`Self::bypass_cache`]. The next sync then submits all
    /// such writes together, whereas each direct write waits for the device.
    fn write_buffered_at(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        self.write_at(offset, data)
    }

    /// Makes the contents and the length durable. After a failure, the unsynced writes may be lost
    /// even if a later call succeeds.
    fn sync(&self) -> io::Result<()>;

    /// Returns the length in bytes.
    fn get_length(&self) -> io::Result<u64>;

    /// Truncates the file, or extends it with zeros.
    fn set_length(&self, length: u64) -> io::Result<()>;

    /// Extends the file to `length` with zeros, and reserves the space if the file system can.
    fn allocate(&self, length: u64) -> io::Result<()> {
        self.set_length(length)
    }

    /// Hints that this handle's writes need no caching, and its reads no read-ahead, because either
    /// would delay the log's syncs. Writes are still durable only after [`Self::sync`].
    fn bypass_cache(&self) {}

    /// Hints that this handle's reads load only the requested pages. The kernel's read-ahead can be
    /// several MiB, which the log's syncs would wait for.
    fn disable_read_ahead(&self) {}

    /// Starts to load `range` into the cache.
    fn prefetch_range(&self, _range: Range<u64>) {}

    /// Frees the space of `range` if the file system can. Its contents become unspecified.
    fn deallocate(&self, _range: Range<u64>) -> io::Result<()> {
        Ok(())
    }
}

/// Opens a small file, for the caller to overwrite. Creates it durably if it is missing or any part
/// is unreadable, because a device cannot change a part of an unreadable sector.
pub fn open_for_overwrite(disk: &dyn Disk, name: &str) -> io::Result<Arc<dyn File>> {
    let verify_readable = |file: Arc<dyn File>| {
        let (length, mut sector) = (file.get_length()?, [0; PHYSICAL_SECTOR_SIZE]);
        for offset in (0..length).step_by(sector.len()) {
            let byte_count = (length - offset).min(sector.len() as u64) as usize;
            file.read_at(offset, &mut sector[..byte_count])?;
        }
        Ok(file)
    };
    match disk.open(name).and_then(verify_readable) {
        Err(error) if is_damage(&error) => {
            let file = disk.create(name)?;
            disk.sync_directory().map(|()| file)
        }
        result => result,
    }
}

fn validate_name(name: &str) -> io::Result<()> {
    if matches!(name, "" | "." | "..") || name.contains('/') {
        let message = format!("file name {name:?} is not a single path component");
        return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
    }
    Ok(())
}
