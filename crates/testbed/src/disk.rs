//! File system operations on whole directories.

use std::fs::{self, File, TryLockError};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use zledger_storage::Reclaimer;

/// The unit of `st_blocks`.
const BLOCK_BYTES: u64 = 512;

/// An exclusive advisory lock on a directory, which ends on drop or when the process dies.
#[derive(Debug)]
pub(crate) struct DirectoryLock(File);

impl DirectoryLock {
    /// Locks `directory`, or returns `None` if it is already locked.
    pub(crate) fn try_acquire(directory: &Path) -> io::Result<Option<Self>> {
        let file = File::open(directory)?;
        match file.try_lock() {
            Ok(()) => Ok(Some(Self(file))),
            Err(TryLockError::WouldBlock) => Ok(None),
            Err(TryLockError::Error(error)) => Err(error),
        }
    }
}

impl Drop for DirectoryLock {
    fn drop(&mut self) {
        // Closing is not enough: a child that another thread has just forked shares the descriptor.
        let _ = self.0.unlock();
    }
}

/// Treats a missing file as success with the default value.
pub(crate) fn ignore_not_found<T: Default>(result: io::Result<T>) -> io::Result<T> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(T::default()),
        result => result,
    }
}

/// Replaces `directory` with an empty one.
pub(crate) fn reset_directory(directory: &Path) -> io::Result<()> {
    ignore_not_found(fs::remove_dir_all(directory))?;
    fs::create_dir_all(directory)
}

/// Like [`reset_directory`], but the files are freed gradually for as long as the result lives.
/// Otherwise the loss of one replica's disk would stall the device of all the others.
pub(crate) fn empty_directory(directory: &Path) -> io::Result<Reclaimer> {
    fs::create_dir_all(directory)?;
    let reclaimer = Reclaimer::new(directory.to_owned());
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        let path = entry.path();
        if entry.file_type()?.is_dir() {
            fs::remove_dir_all(path)?;
        } else {
            reclaimer.unlink_file(&path, || fs::remove_file(&path))?;
        }
    }
    Ok(reclaimer)
}

/// Replaces `destination` with a recursive copy of `source`.
pub(crate) fn copy_directory(source: &Path, destination: &Path) -> io::Result<()> {
    let entries = fs::read_dir(source)?;
    reset_directory(destination)?;
    for entry in entries {
        let entry = entry?;
        let target = destination.join(entry.file_name());
        if entry.file_type()?.is_dir() {
            copy_directory(&entry.path(), &target)?;
        } else {
            fs::copy(entry.path(), target)?;
        }
    }
    Ok(())
}

/// Returns the disk space allocated to `path`, recursively. Files that disappear count as empty.
pub(crate) fn measure_allocated_bytes(path: &Path) -> io::Result<u64> {
    let measure = || {
        let metadata = fs::symlink_metadata(path)?;
        if !metadata.is_dir() {
            return Ok(metadata.blocks() * BLOCK_BYTES);
        }
        fs::read_dir(path)?.map(|entry| measure_allocated_bytes(&entry?.path())).sum()
    };
    ignore_not_found(measure())
}
