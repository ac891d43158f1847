//! The replicas' data directories, as far as they are on this machine.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use zledger_config::ClusterFile;

use crate::parallel::map_regions;

const INDEX_PREFIX: &str = "derived-ids";
/// At 3,000 lookups/s, under 3 MB of the index is cached at any time.
const INDEX_EVICTION_INTERVAL: Duration = Duration::from_millis(200);
/// The id index and the mirrors. The load reads them all the time, so no outage evicts them.
const RESIDENT_PREFIXES: [&str; 2] = [INDEX_PREFIX, "mirror-"];

/// Keeps the id indexes out of the page cache until it is dropped.
pub struct IndexEviction {
    stop_sender: mpsc::Sender<()>,
    thread: JoinHandle<io::Result<()>>,
}

impl IndexEviction {
    pub fn finish(self) -> Result<()> {
        drop(self.stop_sender);
        let result = self.thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic));
        result.context("cannot evict an id index from the page cache")
    }
}

#[derive(Clone)]
pub struct DataDirectories {
    local: Vec<PathBuf>,
    pub replica_count: usize,
}

impl DataDirectories {
    pub fn find_local(cluster_file: &ClusterFile) -> Self {
        let replicas = cluster_file.regions.values().flat_map(|region| &region.replicas);
        let paths = replicas.clone().filter_map(|replica| replica.data_directory.clone());
        let is_reachable = |path: &PathBuf| cfg!(target_os = "linux") && path.is_dir();
        Self { local: paths.filter(is_reachable).collect(), replica_count: replicas.count() }
    }

    /// Returns the first directory whose file system is in memory.
    pub fn find_in_memory(&self) -> Option<&Path> {
        self.local.iter().map(PathBuf::as_path).find(|path| is_in_memory(path))
    }

    /// Writes back the history in each local directory, outboxes included, and drops it from the
    /// page cache. Returns the number of those directories that are on a disk.
    pub fn evict_history(&self) -> Result<usize> {
        let on_disk: Vec<_> = self.local.iter().filter(|path| !is_in_memory(path)).collect();
        let results = map_regions(on_disk.len(), |index| {
            let path = on_disk[index];
            let is_history =
                |name: &str| !RESIDENT_PREFIXES.iter().any(|prefix| name.starts_with(prefix));
            visit_files(path, is_history, |file| file.sync_data().and_then(|()| evict_file(file)))
                .with_context(|| format!("cannot evict {} from the page cache", path.display()))
        });
        results.into_iter().collect::<Result<()>>().map(|()| on_disk.len())
    }

    pub fn start_index_eviction(&self) -> Result<IndexEviction> {
        ensure!(
            self.local.len() == self.replica_count && self.find_in_memory().is_none(),
            "age.evicts_index needs the data directory of every replica on a local disk"
        );
        let ((stop_sender, stop_receiver), paths) = (mpsc::channel(), self.local.clone());
        let evict_indexes = move || loop {
            for path in &paths {
                match visit_files(path, |name| name.starts_with(INDEX_PREFIX), evict_file) {
                    // A step is replacing the directory.
                    Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                    result => result?,
                }
            }
            if stop_receiver.recv_timeout(INDEX_EVICTION_INTERVAL) != Err(RecvTimeoutError::Timeout)
            {
                return Ok(());
            }
        };
        Ok(IndexEviction { stop_sender, thread: thread::Builder::new().spawn(evict_indexes)? })
    }
}

fn visit_files(
    directory: &Path,
    is_selected: impl Fn(&str) -> bool,
    visit: impl Fn(&File) -> io::Result<()>,
) -> io::Result<()> {
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        if !is_selected(&entry.file_name().to_string_lossy()) {
            continue;
        }
        match File::open(entry.path()) {
            Ok(file) => visit(&file)?,
            // The replica has renamed or deleted it since the listing.
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            Err(error) => return Err(error),
        }
    }
    Ok(())
}

/// `POSIX_FADV_DONTNEED` skips dirty pages.
fn evict_file(file: &File) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed)?;
    Ok(())
}

fn is_in_memory(path: &Path) -> bool {
    // `TMPFS_MAGIC` and `RAMFS_MAGIC` of statfs(2).
    const MEMORY_FILE_SYSTEMS: [u32; 2] = [0x0102_1994, 0x8584_58f6];
    rustix::fs::statfs(path).is_ok_and(|fs| MEMORY_FILE_SYSTEMS.contains(&(fs.f_type as u32)))
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    /// Returns the bytes that this thread reads from the device to read the file at `path`.
    fn measure_device_read(path: &Path) -> u64 {
        let read_counter = || {
            let text = fs::read_to_string("/proc/thread-self/io").unwrap();
            let value = text.lines().find_map(|line| line.strip_prefix("read_bytes: "));
            value.unwrap().parse::<u64>().unwrap()
        };
        let initial_bytes = read_counter();
        fs::read(path).unwrap();
        read_counter() - initial_bytes
    }

    #[test]
    fn eviction_drops_a_dirty_outbox_and_keeps_the_id_index() {
        const SIZE: usize = 1 << 20;
        // The system's temporary directory and the build directory may be in memory.
        let directory = tempfile::tempdir_in("/var/tmp").unwrap();
        let paths =
            ["derived-holds-1", "derived-ids.run-1"].map(|name| directory.path().join(name));
        paths.iter().for_each(|path| fs::write(path, vec![1; SIZE]).unwrap());
        let directories =
            DataDirectories { local: vec![directory.path().into()], replica_count: 1 };
        assert_eq!(directories.evict_history().unwrap(), 1);
        let [outbox_bytes, index_bytes] = paths.map(|path| measure_device_read(&path));
        assert!(outbox_bytes >= SIZE as u64 && index_bytes < SIZE as u64, "{outbox_bytes}");
    }

    #[test]
    fn directory_in_memory_is_found_and_does_not_count_as_evicted() {
        let directory = tempfile::tempdir_in("/dev/shm").unwrap();
        let directories =
            DataDirectories { local: vec![directory.path().into()], replica_count: 1 };
        assert_eq!(directories.find_in_memory(), Some(directory.path()));
        assert_eq!(directories.evict_history().unwrap(), 0);
    }
}
