//! A lower bound of the log, kept beside the signing key.
//!
//! `commit-index` is rolled back together with the data directory, and a reboot erases the rejoin
//! marker. This record survives both, unless it is rolled back too. It is written in the background,
//! so a missing or outdated one only detects less. Once it has shown a rollback, the data directory
//! keeps a copy until the replica has rejoined, because the next start may be unable to read it.

use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use zledger_consensus::LogSource;
use zledger_storage::Disk;
use zledger_types::Signer;

use crate::checksummed_file::{
    load_checksummed_file, replace_checksummed_file, store_checksummed_file,
};

/// The copy in the data directory.
const MISSING_COMMIT_NAME: &str = "missing-commit";
/// A write that lasts this long is reported like a failed one.
const STALL_TIMEOUT_US: u64 = 10_000_000;

/// The directory of a replica's signing key.
#[derive(Clone, Debug)]
pub struct KeyDirectory {
    /// Its files, or why it cannot be opened. That and a failed write only show in the status.
    pub disk: Result<Arc<dyn Disk>, String>,
    /// Whether a rollback of the data directory's volume includes it.
    pub is_on_data_volume: bool,
}

impl KeyDirectory {
    /// Returns a directory that is independent of the data directory.
    pub fn new(disk: impl Disk + 'static) -> Self {
        Self { disk: Ok(Arc::new(disk)), is_on_data_volume: false }
    }

    fn get_disk(&self) -> io::Result<&dyn Disk> {
        self.disk.as_deref().map_err(|cause| io::Error::other(cause.clone()))
    }
}

/// Returns the name of the record of `signer`'s replica in its [`KeyDirectory`].
pub fn get_host_record_name(signer: &Signer) -> String {
    format!("commit-index-{}-{}-{}", signer.ledger, signer.region, signer.replica)
}

/// Returns the entry in the record of `signer`'s replica, if that exists and is intact.
pub fn load_host_record(key_disk: &dyn Disk, signer: &Signer) -> Option<CommittedEntry> {
    CommittedEntry::decode(&load_checksummed_file(key_disk, &get_host_record_name(signer))?)
}

/// Durably removes the record of `signer`'s replica, whose log is shortened on purpose.
pub fn remove_host_record(key_disk: &dyn Disk, signer: &Signer) -> io::Result<()> {
    remove_file(key_disk, &get_host_record_name(signer))
}

/// Prepares `key_directory` for a data directory that is formatted for a new cluster. A record that
/// exists later therefore shows that the formatted directory is an old copy.
pub(crate) fn reset_host_record(key_directory: &KeyDirectory, signer: &Signer) -> io::Result<()> {
    let name = get_host_record_name(signer);
    // A start also ignores a record that cannot be loaded.
    match key_directory.get_disk() {
        Ok(disk) if load_checksummed_file(disk, &name).is_some() => remove_file(disk, &name)
            .map_err(|error| {
                let message = format!("cannot remove {name:?} beside the signing key: {error}");
                io::Error::new(error.kind(), message)
            }),
        _ => Ok(()),
    }
}

/// Durably records on the data `disk` that its log lacks `entry`.
pub(crate) fn store_missing_commit(disk: &dyn Disk, entry: CommittedEntry) -> io::Result<()> {
    if load_missing_commit(disk) == Some(entry) {
        return Ok(());
    }
    replace_checksummed_file(disk, MISSING_COMMIT_NAME, &entry.encode())
}

pub(crate) fn remove_missing_commit(disk: &dyn Disk) -> io::Result<()> {
    remove_file(disk, MISSING_COMMIT_NAME)
}

fn load_missing_commit(disk: &dyn Disk) -> Option<CommittedEntry> {
    CommittedEntry::decode(&load_checksummed_file(disk, MISSING_COMMIT_NAME)?)
}

fn remove_file(disk: &dyn Disk, name: &str) -> io::Result<()> {
    if !disk.list()?.iter().any(|it| it == name) {
        return Ok(());
    }
    disk.remove(name)?;
    disk.sync_directory()
}

/// An entry that was committed and durable on this host. The order is that of a cluster's history,
/// in which a restored region continues in later terms.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CommittedEntry {
    /// The time of the cluster's first block that has one, which identifies the cluster.
    /// It is 0 until such a block is committed.
    pub creation_time_ms: u64,
    /// The entry's term.
    pub term: u64,
    /// The entry's index.
    pub index: u64,
}

impl CommittedEntry {
    fn encode(self) -> Vec<u8> {
        [self.creation_time_ms, self.term, self.index].map(u64::to_le_bytes).concat()
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let (&[time, term, index], []) = bytes.as_chunks() else { return None };
        let [creation_time_ms, term, index] = [time, term, index].map(u64::from_le_bytes);
        Some(Self { creation_time_ms, term, index })
    }

    /// Returns whether this entry replaces `recorded`. A history without a time that is longer than
    /// the recorded one cannot be its prefix, so the recorded one was given up.
    fn supersedes(self, recorded: Self) -> bool {
        let creation_time_ms =
            if self.creation_time_ms == 0 { 0 } else { recorded.creation_time_ms };
        self > Self { creation_time_ms, ..recorded }
    }

    /// Returns whether `log`, which ends at `last_index`, is older than this entry. A log of
    /// unknown `creation_time_ms` is taken to be of the same cluster.
    pub(crate) fn is_after_log(
        self,
        log: &impl LogSource,
        last_index: u64,
        creation_time_ms: Option<u64>,
    ) -> io::Result<bool> {
        let creation_time_ms = creation_time_ms.unwrap_or(self.creation_time_ms);
        Ok(self > Self { creation_time_ms, term: log.get_term(last_index)?, index: last_index })
    }
}

#[derive(Default)]
struct RecordState {
    entry: Option<CommittedEntry>,
    has_unsynced_write: bool,
    /// The cause of the last write's failure.
    error: Option<String>,
    /// The start of the write in progress.
    write_start_us: Option<u64>,
}

pub(crate) struct HostRecord {
    directory: KeyDirectory,
    name: String,
    /// Never locked during I/O.
    state: Mutex<RecordState>,
}

impl HostRecord {
    pub fn load(directory: KeyDirectory, data_disk: &dyn Disk, signer: &Signer) -> Self {
        let name = get_host_record_name(signer);
        let entry = directory.get_disk().ok().and_then(|disk| load_host_record(disk, signer));
        let entry = entry.max(load_missing_commit(data_disk));
        Self { directory, name, state: RecordState { entry, ..RecordState::default() }.into() }
    }

    pub fn get_entry(&self) -> Option<CommittedEntry> {
        self.state.lock().entry
    }

    pub fn get_error(&self) -> Option<String> {
        self.state.lock().error.clone()
    }

    pub fn is_on_data_volume(&self) -> bool {
        self.directory.is_on_data_volume
    }

    pub fn detect_stall(&self, now_us: u64) {
        let mut state = self.state.lock();
        if state.write_start_us.is_some_and(|start_us| now_us >= start_us + STALL_TIMEOUT_US) {
            let timeout_s = STALL_TIMEOUT_US / 1_000_000;
            state.error.get_or_insert_with(|| format!("a write has lasted over {timeout_s} s"));
        }
    }

    /// Records `entry`, unless the record is later. After a failure, only a sync tries again.
    pub fn advance(&self, entry: CommittedEntry, must_sync: bool, now_us: u64) {
        let mut state = self.state.lock();
        let retained = state.entry.filter(|&recorded| !entry.supersedes(recorded));
        let is_due = match must_sync {
            true => retained.is_none() || state.has_unsynced_write,
            false => retained.is_none() && state.error.is_none(),
        };
        let entry = retained.unwrap_or(entry);
        state.write_start_us = is_due.then_some(now_us);
        drop(state);
        if is_due {
            let result = (self.directory.get_disk())
                .and_then(|disk| store_checksummed_file(disk, &self.name, &entry.encode()))
                .and_then(|file| if must_sync { file.sync() } else { Ok(()) });
            let has_unsynced_write = !must_sync || result.is_err();
            self.update_state(Some(entry), has_unsynced_write, result);
        }
    }

    /// Forgets a history that the region has given up.
    pub fn remove(&self) {
        let result = self.directory.get_disk().and_then(|disk| remove_file(disk, &self.name));
        self.update_state(None, false, result);
    }

    fn update_state(
        &self,
        entry: Option<CommittedEntry>,
        has_unsynced_write: bool,
        result: io::Result<()>,
    ) {
        let error = result.err().map(|error| error.to_string());
        let mut state = self.state.lock();
        if let (Some(error), None) = (&error, &state.error) {
            tracing::warn!(error, "cannot store the commit index beside the signing key");
        }
        *state = RecordState { entry, has_unsynced_write, error, write_start_us: None };
    }
}

#[cfg(test)]
mod tests {
    use zledger_storage::MemoryDisk;

    use super::*;

    #[test]
    fn stalled_write_is_an_error_until_it_ends() {
        let state = RecordState { write_start_us: Some(5), ..RecordState::default() };
        let directory = KeyDirectory::new(MemoryDisk::new());
        let record = HostRecord { directory, name: "record".to_owned(), state: state.into() };
        record.detect_stall(STALL_TIMEOUT_US);
        assert_eq!(record.get_error(), None);
        record.detect_stall(STALL_TIMEOUT_US + 5);
        assert!(record.get_error().is_some());
        record.advance(CommittedEntry { creation_time_ms: 1, term: 1, index: 1 }, true, 5);
        record.detect_stall(2 * STALL_TIMEOUT_US);
        assert_eq!(record.get_error(), None);
    }
}
