//! A [`Disk`] backed by a directory of the operating system.

use std::collections::BTreeSet;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::{fmt, fs, io};

use parking_lot::Mutex;
use rustix::io::Errno;

use super::direct::DirectWriter;
use super::nonblocking::{check_may_wait, is_nonblocking};
use super::reclaimer::{Reclaimer, open_locked};
use super::{Disk, File, validate_name};
use crate::error::{create_read_error, is_read_error};
use zledger_flow_control::trace::{self, EventKind, Parameter};

/// A directory that this process holds an exclusive lock on, unless it is shared.
#[derive(Debug)]
pub struct FileSystemDisk {
    path: PathBuf,
    /// Holds the lock.
    directory: fs::File,
    are_files_writable: bool,
    /// The names of all files, while the listing is cached.
    cached_names: Mutex<Option<BTreeSet<String>>>,
    failure_handler: FailureHandler,
    reclaimer: Reclaimer,
}

/// Is called with each error that shows that the device or the file system no longer stores data.
#[derive(Clone)]
struct FailureHandler(Arc<dyn Fn(&io::Error) + Send + Sync>);

impl fmt::Debug for FailureHandler {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("FailureHandler")
    }
}

impl FailureHandler {
    /// Adds context to the error of a modifying `operation`, and reports it if the disk caused it.
    fn check_result<T>(
        &self,
        operation: &str,
        path: &Path,
        result: io::Result<T>,
    ) -> io::Result<T> {
        result.map_err(|error| {
            let errno = Errno::from_io_error(&error);
            let is_disk_failure = match errno {
                Some(Errno::IO | Errno::ROFS | Errno::UCLEAN) => true,
                Some(Errno::NOSPC | Errno::DQUOT) => false,
                _ => operation == "sync",
            };
            // The file system has the name, but cannot reach the file.
            let is_unreachable =
                matches!(errno, Some(Errno::BADMSG | Errno::STALE | Errno::LOOP | Errno::NXIO));
            let error = if is_unreachable && operation == "open" {
                classify_read_error(error)
            } else {
                error
            };
            let error = add_context(operation, path)(error);
            if is_disk_failure {
                (self.0)(&error);
            }
            error
        })
    }
}

impl FileSystemDisk {
    /// Opens and locks the existing directory at `path`.
    pub fn new(path: impl Into<PathBuf>) -> io::Result<Self> {
        let disk = Self::open_shared(path)?;
        let path = &disk.path;
        match disk.directory.try_lock() {
            Ok(()) => Ok(disk),
            Err(fs::TryLockError::Error(error)) => Err(add_context("lock", path)(error)),
            Err(fs::TryLockError::WouldBlock) => {
                let message = format!("directory {} is locked by another process", path.display());
                Err(io::Error::new(io::ErrorKind::ResourceBusy, message))
            }
        }
    }

    /// Opens the existing directory at `path` without a lock, for files that no other process uses.
    pub fn open_shared(path: impl Into<PathBuf>) -> io::Result<Self> {
        let path = path.into();
        let directory = fs::File::open(&path).map_err(add_context("open", &path))?;
        let failure_handler = FailureHandler(Arc::new(|_| ()));
        let (cached_names, reclaimer) = (Mutex::default(), Reclaimer::new(path.clone()));
        Ok(Self {
            path,
            directory,
            are_files_writable: true,
            cached_names,
            failure_handler,
            reclaimer,
        })
    }

    /// Returns whether writes to the file `name` can bypass the page cache.
    pub fn supports_direct_writes(&self, name: &str) -> io::Result<bool> {
        let path = self.resolve_name(name)?;
        let file = fs::File::open(&path).map_err(add_context("open", &path))?;
        Ok(DirectWriter::open(&file).is_some())
    }

    /// Calls `handler` before returning the error of a failed sync, or of a modification that the
    /// device failed. A lack of space is no such failure.
    pub fn with_failure_handler(
        mut self,
        handler: impl Fn(&io::Error) + Send + Sync + 'static,
    ) -> Self {
        self.failure_handler = FailureHandler(Arc::new(handler));
        self
    }

    /// Opens files only for reading, which a file system that is mounted read-only permits.
    pub fn with_read_only_files(mut self) -> Self {
        self.are_files_writable = false;
        self
    }

    fn resolve_name(&self, name: &str) -> io::Result<PathBuf> {
        validate_name(name)?;
        Ok(self.path.join(name))
    }

    /// A device's error is a disk failure for a writer. A reader only loses that one file.
    fn check_open_result<T>(&self, path: &Path, result: io::Result<T>) -> io::Result<T> {
        let result = result.map_err(|error| match Errno::from_io_error(&error) {
            Some(Errno::IO | Errno::UCLEAN) if !self.are_files_writable => {
                classify_read_error(error)
            }
            _ => error,
        });
        self.failure_handler.check_result("open", path, result)
    }

    /// Passes on the `result` of a change of the directory. After a failure its effect is unknown.
    fn record_change<T>(
        &self,
        (removed_name, added_name): (Option<&str>, Option<&str>),
        result: io::Result<T>,
    ) -> io::Result<T> {
        let mut cached_names = self.cached_names.lock();
        match (&mut *cached_names, &result) {
            (Some(names), Ok(_)) => {
                removed_name.inspect(|name| _ = names.remove(*name));
                names.extend(added_name.map(str::to_owned));
            }
            (_, Err(error)) if error.kind() == io::ErrorKind::NotFound => {}
            _ => *cached_names = None,
        }
        result
    }

    fn open_with(&self, name: &str, options: &mut fs::OpenOptions) -> io::Result<Arc<dyn File>> {
        let path = self.resolve_name(name)?;
        let result = open_locked(&path, options.read(true).write(self.are_files_writable));
        let file = self.check_open_result(&path, result)?;
        Ok(Arc::new(FileSystemFile {
            path,
            file,
            bypasses_cache: false.into(),
            dirty_bytes: 0.into(),
            direct: OnceLock::new(),
            failure_handler: self.failure_handler.clone(),
        }))
    }
}

impl Drop for FileSystemDisk {
    /// Closing is not enough: a child that another thread is starting shares the lock until `exec`.
    fn drop(&mut self) {
        _ = self.directory.unlock();
    }
}

impl Disk for FileSystemDisk {
    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        match self.remove(name) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
            _ => {
                let result = self.open_with(name, fs::OpenOptions::new().create_new(true));
                self.record_change((None, Some(name)), result)
            }
        }
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        check_may_wait()?;
        self.open_with(name, &mut fs::OpenOptions::new())
    }

    fn list(&self) -> io::Result<Vec<String>> {
        check_may_wait()?;
        if let Some(names) = &*self.cached_names.lock() {
            return Ok(names.iter().cloned().collect());
        }
        let mut names = Vec::new();
        for entry in fs::read_dir(&self.path).map_err(add_context("list", &self.path))? {
            let entry = entry.map_err(add_context("list", &self.path))?;
            if !entry.file_type().is_ok_and(|file_type| file_type.is_dir()) {
                names.extend(entry.file_name().into_string());
            }
        }
        names.sort_unstable();
        Ok(names)
    }

    fn set_listing_cached(&self, is_cached: bool) {
        let names = is_cached.then(|| self.list().ok()).flatten();
        *self.cached_names.lock() = names.map(BTreeSet::from_iter);
    }

    fn rename(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        let old_path = self.resolve_name(old_name)?;
        let new_path = self.resolve_name(new_name)?;
        let result = self.reclaimer.unlink_file(&new_path, || fs::rename(&old_path, &new_path));
        let result = self.record_change((Some(old_name), Some(new_name)), result);
        self.failure_handler.check_result("rename", &old_path, result)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let _operation = TracedOperation::start(EventKind::Metadata, 0);
        let path = self.resolve_name(name)?;
        let result = self.reclaimer.unlink_file(&path, || fs::remove_file(&path));
        let result = self.record_change((Some(name), None), result);
        self.failure_handler.check_result("remove", &path, result)
    }

    fn sync_directory(&self) -> io::Result<()> {
        let _operation = TracedOperation::start(EventKind::Metadata, 0);
        self.failure_handler.check_result("sync", &self.path, self.directory.sync_all())
    }

    fn get_available_bytes(&self) -> io::Result<u64> {
        measure_available_bytes(&self.directory).map_err(add_context("stat", &self.path))
    }
}

/// Returns the free space of the file system that holds `file`.
pub(super) fn measure_available_bytes(file: &fs::File) -> io::Result<u64> {
    let statistics = rustix::fs::fstatvfs(file)?;
    Ok(statistics.f_bavail.saturating_mul(statistics.f_frsize))
}

#[derive(Debug)]
struct FileSystemFile {
    path: PathBuf,
    file: fs::File,
    bypasses_cache: AtomicBool,
    /// For the trace: the bytes of `write_at` in the page cache since the last sync.
    dirty_bytes: AtomicU64,
    /// Opened by the first write that bypasses the cache.
    direct: OnceLock<Option<DirectWriter>>,
    failure_handler: FailureHandler,
}

/// Records an operation of a thread other than the log's, from its creation until it is dropped.
struct TracedOperation(EventKind, u64, u64);

impl TracedOperation {
    fn start(kind: EventKind, byte_count: u64) -> Self {
        Self(kind, trace::read_time_us(), byte_count)
    }
}

impl Drop for TracedOperation {
    fn drop(&mut self) {
        /// A shorter operation has not reached the device.
        const MIN_DURATION_US: u64 = 120;
        let Self(kind, start_us, byte_count) = *self;
        if trace::read_time_us() >= start_us + MIN_DURATION_US && !trace::has_thread_name(&["log"])
        {
            trace::record_event(kind, start_us, [byte_count, 0, 0, 0]);
        }
    }
}

impl FileSystemFile {
    fn write_chunk(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        let result = match self.get_direct_writer() {
            Some(direct) => {
                let _operation =
                    TracedOperation::start(EventKind::BackgroundWrite, data.len() as u64);
                direct.write_at(&self.file, offset, data)
            }
            None => {
                self.dirty_bytes.fetch_add(data.len() as u64, Ordering::Relaxed);
                self.file.write_all_at(data, offset)
            }
        };
        self.failure_handler.check_result("write", &self.path, result)
    }

    fn get_direct_writer(&self) -> Option<&DirectWriter> {
        let open = || self.direct.get_or_init(|| DirectWriter::open(&self.file)).as_ref();
        self.bypasses_cache.load(Ordering::Relaxed).then(open)?
    }

    /// Returns whether the page cache had all of the range. Any failure, such as a file system
    /// without `RWF_NOWAIT`, is left to the blocking read that follows.
    fn read_cached(&self, offset: u64, buffer: &mut [u8]) -> bool {
        let (size, flags) = (buffer.len(), rustix::io::ReadWriteFlags::NOWAIT);
        rustix::io::preadv2(&self.file, &mut [io::IoSliceMut::new(buffer)], offset, flags)
            == Ok(size)
    }
}

impl File for FileSystemFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        if is_nonblocking() {
            return if self.read_cached(offset, buffer) { Ok(()) } else { check_may_wait() };
        }
        let _operation = TracedOperation::start(EventKind::Read, buffer.len() as u64);
        self.file
            .read_exact_at(buffer, offset)
            .map_err(classify_read_error)
            .map_err(add_context("read", &self.path))
    }

    fn write_at(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        let chunk_bytes = trace::get_override(Parameter::BackgroundChunkBytes)
            .filter(|_| trace::has_thread_name(&["maintenance", "mirror", "preallocation"]));
        let Some(chunk_bytes) = chunk_bytes else { return self.write_chunk(offset, data) };
        for (index, chunk) in (0..).zip(data.chunks(chunk_bytes as usize)) {
            self.write_chunk(offset + index * chunk_bytes, chunk)?;
            if self.dirty_bytes.load(Ordering::Relaxed) >= chunk_bytes {
                self.sync()?;
                std::thread::sleep(std::time::Duration::from_millis(2));
            }
        }
        Ok(())
    }

    fn write_buffered_at(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        self.failure_handler.check_result("write", &self.path, self.file.write_all_at(data, offset))
    }

    fn bypass_cache(&self) {
        self.bypasses_cache.store(true, Ordering::Relaxed);
        self.disable_read_ahead();
    }

    fn disable_read_ahead(&self) {
        _ = rustix::fs::fadvise(&self.file, 0, None, rustix::fs::Advice::Random);
    }

    fn prefetch_range(&self, range: std::ops::Range<u64>) {
        if let size @ Some(_) = std::num::NonZero::new(range.end.saturating_sub(range.start)) {
            trace::record_event(
                EventKind::Read,
                trace::read_time_us(),
                [range.end - range.start, 0, 0, 0],
            );
            _ = rustix::fs::fadvise(&self.file, range.start, size, rustix::fs::Advice::WillNeed);
        }
    }

    fn sync(&self) -> io::Result<()> {
        let _operation = TracedOperation::start(
            EventKind::BackgroundWrite,
            self.dirty_bytes.swap(0, Ordering::Relaxed),
        );
        self.failure_handler.check_result("sync", &self.path, self.file.sync_data())
    }

    fn get_length(&self) -> io::Result<u64> {
        Ok(self
            .file
            .metadata()
            .map_err(classify_read_error)
            .map_err(add_context("stat", &self.path))?
            .len())
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        let _operation = TracedOperation::start(EventKind::Metadata, 0);
        self.failure_handler.check_result("resize", &self.path, self.file.set_len(length))
    }

    fn allocate(&self, length: u64) -> io::Result<()> {
        let _operation = TracedOperation::start(EventKind::Metadata, 0);
        match rustix::fs::fallocate(&self.file, rustix::fs::FallocateFlags::empty(), 0, length) {
            Err(rustix::io::Errno::OPNOTSUPP) => self.set_length(length),
            result => self.failure_handler.check_result(
                "allocate",
                &self.path,
                result.map_err(Into::into),
            ),
        }
    }

    fn deallocate(&self, range: std::ops::Range<u64>) -> io::Result<()> {
        use rustix::fs::FallocateFlags;

        let _operation = TracedOperation::start(EventKind::Metadata, 0);
        let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        match rustix::fs::fallocate(&self.file, flags, range.start, range.end - range.start) {
            Err(rustix::io::Errno::OPNOTSUPP) => Ok(()),
            result => self.failure_handler.check_result(
                "deallocate",
                &self.path,
                result.map_err(Into::into),
            ),
        }
    }
}

/// A file that cannot be read is repaired like one with a wrong checksum, unless the cause is a
/// passing lack of resources.
fn classify_read_error(error: io::Error) -> io::Error {
    match Errno::from_io_error(&error) {
        None | Some(Errno::NOMEM | Errno::NOBUFS | Errno::AGAIN | Errno::INTR) => error,
        Some(_) => create_read_error(error.to_string()),
    }
}

/// Returns a function that adds `operation` and `path` to an error and keeps its kind.
fn add_context(operation: &str, path: &Path) -> impl Fn(io::Error) -> io::Error {
    move |error| {
        let message = format!("cannot {operation} {}: {error}", path.display());
        match is_read_error(&error) {
            true => create_read_error(message),
            false => io::Error::new(error.kind(), message),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unreadable_inode_is_damage_only_on_a_read_only_disk() {
        let directory = tempfile::tempdir().unwrap();
        let list_damage_flags = |disk: FileSystemDisk| {
            [Errno::IO, Errno::UCLEAN, Errno::ACCESS, Errno::MFILE].map(|errno| {
                let result = disk.check_open_result::<()>(Path::new("identity"), Err(errno.into()));
                result.unwrap_err().kind() == io::ErrorKind::InvalidData
            })
        };
        let open_disk = || FileSystemDisk::new(directory.path()).unwrap();
        assert_eq!(list_damage_flags(open_disk()), [false; 4]);
        let flags = list_damage_flags(open_disk().with_read_only_files());
        assert_eq!(flags, [true, true, false, false]);
    }
}
