//! The disk as a replica sees it: a [`MemoryDisk`] whose file operations feed the coverage.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;

use zledger_storage::{Disk, File, MemoryDisk, check_may_wait};

use crate::coverage::{Counter, Coverage};

pub(crate) const LOG_PREFIX: &str = "log-";
const IDENTITY_PREFIX: &str = "identity";
const SNAPSHOT_PREFIX: &str = "snapshot";
const INDEX_RUN_PREFIX: &str = "derived-ids.run-";
const MIRROR_PREFIX: &str = "mirror-";
const BLOCK_RECORDS_NAME: &str = "derived-blocks";
const OUTBOX_PREFIXES: [&str; 2] = ["derived-holds-", "derived-outcomes-"];

/// Returns whether the file `name` can be rebuilt without any lost log entry.
pub(crate) fn is_derived(name: &str) -> bool {
    !name.starts_with(LOG_PREFIX) && !name.starts_with(IDENTITY_PREFIX)
}

/// The log file whose sync has returned, but happens only before the next write to the log.
type DeferredSync = Arc<Mutex<Option<Arc<dyn File>>>>;

#[derive(Debug)]
pub(crate) struct ObservedDisk {
    pub disk: MemoryDisk,
    pub coverage: Coverage,
    /// The reads of the outbox and its trees that could have waited for a device.
    pub outbox_wait_count: Arc<AtomicU64>,
    /// See [`InjectedBug::AcknowledgeBeforeSync`](crate::InjectedBug::AcknowledgeBeforeSync).
    pub deferred_sync: Option<DeferredSync>,
}

impl ObservedDisk {
    fn wrap_file(&self, name: &str, file: Arc<dyn File>) -> Arc<dyn File> {
        let deferred_sync = self.deferred_sync.clone().filter(|_| name.starts_with(LOG_PREFIX));
        let (coverage, has_block_records) = (self.coverage.clone(), name == BLOCK_RECORDS_NAME);
        let is_outbox = OUTBOX_PREFIXES.iter().any(|prefix| name.starts_with(prefix));
        let wait_count = is_outbox.then(|| self.outbox_wait_count.clone());
        Arc::new(ObservedFile { file, deferred_sync, coverage, has_block_records, wait_count })
    }
}

impl Disk for ObservedDisk {
    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.coverage.count_if(name.starts_with(INDEX_RUN_PREFIX), Counter::IndexRunWritten);
        Ok(self.wrap_file(name, self.disk.create(name)?))
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(self.wrap_file(name, self.disk.open(name)?))
    }

    fn list(&self) -> io::Result<Vec<String>> {
        self.disk.list()
    }

    fn rename(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        match new_name.strip_prefix(LOG_PREFIX) {
            Some("start") => self.coverage.count(Counter::LogSegmentArchived),
            Some("start.copy") | None => {}
            Some(_) => self.coverage.count(Counter::LogSegmentCreated),
        }
        self.coverage.count_if(new_name.starts_with(SNAPSHOT_PREFIX), Counter::SnapshotWritten);
        self.disk.rename(old_name, new_name)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.coverage.count_if(name.starts_with(INDEX_RUN_PREFIX), Counter::IndexRunRemoved);
        self.coverage.count_if(name.starts_with(MIRROR_PREFIX), Counter::MirrorFileRemoved);
        self.disk.remove(name)
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.coverage.count(Counter::FileSync);
        self.disk.sync_directory()
    }

    fn get_available_bytes(&self) -> io::Result<u64> {
        self.disk.get_available_bytes()
    }
}

#[derive(Debug)]
struct ObservedFile {
    file: Arc<dyn File>,
    deferred_sync: Option<DeferredSync>,
    coverage: Coverage,
    has_block_records: bool,
    wait_count: Option<Arc<AtomicU64>>,
}

impl File for ObservedFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.coverage.count_if(self.has_block_records && offset > 0, Counter::EvictedBlockRead);
        if let Some(wait_count) = &self.wait_count {
            wait_count.fetch_add(check_may_wait().is_ok().into(), Ordering::Relaxed);
        }
        self.file.read_at(offset, buffer)
    }

    fn write_at(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        if let Some(file) = self.deferred_sync.as_ref().and_then(|mutex| mutex.lock().take()) {
            file.sync()?;
        }
        self.file.write_at(offset, data)
    }

    fn sync(&self) -> io::Result<()> {
        self.coverage.count(Counter::FileSync);
        let due = match &self.deferred_sync {
            Some(deferred) => deferred.lock().replace(self.file.clone()),
            None => Some(self.file.clone()),
        };
        due.map_or(Ok(()), |file| file.sync())
    }

    fn get_length(&self) -> io::Result<u64> {
        self.file.get_length()
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.file.set_length(length)
    }

    fn deallocate(&self, range: Range<u64>) -> io::Result<()> {
        self.file.deallocate(range)
    }
}
