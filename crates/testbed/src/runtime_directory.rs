//! The parent of the replicas' runtime directories.
//!
//! It is in memory where possible, because replicas update a memory-mapped watermark in it before
//! every acknowledgement. It lasts for one run of the supervisor, so to the replicas a resumed
//! cluster looks like a reboot. A supervisor that is killed cannot remove its directory; the next
//! one to start does, and recognizes it by the released lock.

use std::fs::{self, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use tempfile::TempDir;

use crate::disk::DirectoryLock;
use crate::options::ReplicaName;

const NAME_PREFIX: &str = "zledger-testbed-runtime-";

/// A private directory that is removed on drop.
pub(crate) struct RuntimeDirectory {
    directory: TempDir,
    _lock: DirectoryLock,
}

impl RuntimeDirectory {
    /// Creates a directory in the first location that is writable.
    pub(crate) fn create() -> Result<Self> {
        Self::create_in(Path::new("/dev/shm")).or_else(|_| Self::create_in(&std::env::temp_dir()))
    }

    fn create_in(parent: &Path) -> Result<Self> {
        remove_stale_directories(parent);
        let directory = tempfile::Builder::new()
            .prefix(NAME_PREFIX)
            .permissions(Permissions::from_mode(0o700))
            .tempdir_in(parent)
            .with_context(|| {
                format!("cannot create a runtime directory in {}", parent.display())
            })?;
        let lock = DirectoryLock::try_acquire(directory.path())?
            .context("the new runtime directory is locked")?;
        Ok(Self { directory, _lock: lock })
    }

    /// Creates the runtime directory of `replica`, and returns its path.
    pub(crate) fn create_replica_directory(&self, replica: &ReplicaName) -> Result<PathBuf> {
        let path = self.directory.path().join(replica.to_string());
        fs::create_dir(&path).with_context(|| format!("cannot create {}", path.display()))?;
        Ok(path)
    }
}

/// Removes this user's runtime directories that have no live supervisor, on a best-effort basis.
fn remove_stale_directories(parent: &Path) {
    let user_id = rustix::process::geteuid().as_raw();
    for entry in fs::read_dir(parent).into_iter().flatten().flatten() {
        let path = entry.path();
        let is_candidate = entry.file_name().to_string_lossy().starts_with(NAME_PREFIX)
            && entry.metadata().is_ok_and(|metadata| metadata.is_dir() && metadata.uid() == user_id)
            // An empty directory may belong to a supervisor that is about to lock it.
            && fs::read_dir(&path).is_ok_and(|mut entries| entries.next().is_some());
        if is_candidate && let Ok(Some(_lock)) = DirectoryLock::try_acquire(&path) {
            let _ = fs::remove_dir_all(&path);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn creation_removes_only_directories_without_a_supervisor() {
        let parent = tempfile::tempdir().unwrap();
        let live = RuntimeDirectory::create_in(parent.path()).unwrap();
        let live_path = live.create_replica_directory(&ReplicaName::new("sg", 0)).unwrap();
        let stale_path = parent.path().join(format!("{NAME_PREFIX}stale"));
        let unrelated_path = parent.path().join("unrelated");
        fs::create_dir_all(stale_path.join("sg-0")).unwrap();
        fs::create_dir_all(unrelated_path.join("sg-0")).unwrap();

        drop(RuntimeDirectory::create_in(parent.path()).unwrap());
        assert!(live_path.exists() && unrelated_path.exists() && !stale_path.exists());

        drop(live);
        assert_eq!(fs::read_dir(parent.path()).unwrap().count(), 1);
    }
}
