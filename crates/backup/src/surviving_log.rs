//! The logs that a host still has, and what a backup lacks of each.
//!
//! The comparison decides what `create --from-disk` copies. A readable block that is not in the
//! backup may be dropped in two cases only:
//!
//! - It is not known to be committed, and a later *elected* leader's log lacks it. The term of a
//!   later epoch is no such evidence, because that may have started without this log.
//! - It is the entry of a restore by release 0.3, and ends the log, so no leader has ever committed it.

#[cfg(test)]
mod tests;

use std::ffi::OsStr;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use zledger_consensus::Entry;
use zledger_replica::{find_recorded_log_end, has_epoch_boundary, has_rejoined};
use zledger_storage::{LogRepair, Salvage};

use crate::Archive;
use crate::overlay::OverlayDisk;

/// A data directory `NAME` is moved aside to `NAME.before-TIME`.
pub(crate) const MOVED_PREFIX: &str = "before-";
const READ_BYTES: u64 = 4 << 20;

/// Ordered as the ends of logs are in an election.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct LogPosition {
    pub term: u64,
    pub height: u64,
}

impl From<&Entry> for LogPosition {
    fn from(entry: &Entry) -> Self {
        Self { term: entry.term, height: entry.index }
    }
}

/// How a backup fails to contain a log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Difference {
    /// The log continues the backup.
    Continuation,
    /// The log has blocks from this height on, but those that join them to the backup are damaged.
    Gap(u64),
    /// The log has another block at this height, which may have been acknowledged.
    Conflict(u64),
    /// The log's end is damaged, and may have had further blocks.
    DamagedEnd,
}

/// The intact blocks of one log in a directory, which is never written to.
pub(crate) struct SurvivingLog {
    pub directory: PathBuf,
    pub disk: Arc<OverlayDisk>,
    /// The last intact block, other than a restore's entry. Its height is 0 if there is none.
    pub end: LogPosition,
    committed_height: u64,
    /// The height that the directory's other files show the log to have reached.
    pub recorded_height: u64,
    /// Whether the log may once have had more blocks. Zeros over them leave no trace in the log.
    has_lost_tail: bool,
    /// Whether the replica did not know itself to be behind.
    has_rejoined: bool,
    /// Whether this is the log before a repair that retained its segments.
    is_retained: bool,
    salvage: Salvage,
}

impl SurvivingLog {
    /// Scans `disk`, which is `data_directory`, and then each directory that was moved aside from
    /// there. An interrupted or mistaken restore leaves the host's newest blocks in one of those.
    pub fn scan_host(disk: Arc<OverlayDisk>, data_directory: &Path) -> Result<Vec<Self>> {
        let data_directory = fs::canonicalize(data_directory)?;
        let moved_directories = list_moved_directories(&data_directory)
            .with_context(|| format!("cannot list the directories next to {data_directory:?}"))?;
        let mut logs = Self::scan_directory(disk, data_directory)?;
        let own_count = logs.len();
        for directory in moved_directories.into_iter().rev() {
            logs.extend(Self::scan_directory(OverlayDisk::lock_directory(&directory)?, directory)?);
        }
        // A replica that has rejoined has every committed block of its earlier directories again.
        let mut rejoined_end = None::<LogPosition>;
        for log in &mut logs {
            if rejoined_end.is_some_and(|end| end > log.end && end.height >= log.recorded_height) {
                log.has_lost_tail = false;
            } else if log.has_rejoined && !log.has_lost_tail {
                rejoined_end = Some(log.end);
            }
        }
        logs[own_count..].reverse();
        Ok(logs)
    }

    /// Returns the current log, and then those that repairs have retained, the latest first.
    fn scan_directory(mut disk: Arc<OverlayDisk>, directory: PathBuf) -> Result<Vec<Self>> {
        let mut logs = vec![Self::scan_log(disk.clone(), directory.clone(), false)?];
        loop {
            disk = disk.copy_directory();
            if !LogRepair::revert_to_retained_segments(&*disk)? {
                break;
            }
            logs.push(Self::scan_log(disk.clone(), directory.clone(), true)?);
        }
        if logs.iter().all(|log| log.salvage.get_last_index() < log.recorded_height) {
            logs.iter_mut().for_each(|log| log.has_lost_tail = true);
        }
        Ok(logs)
    }

    fn scan_log(disk: Arc<OverlayDisk>, directory: PathBuf, is_retained: bool) -> Result<Self> {
        let (recorded_height, has_rejoined) =
            (find_recorded_log_end(&*disk)?, !is_retained && has_rejoined(&*disk)?);
        let salvage = Salvage::scan(disk.clone())
            .with_context(|| format!("cannot read the log in {directory:?}"))?;
        let (height, committed_height) =
            (salvage.get_last_index(), salvage.get_hard_state().commit_index);
        let has_lost_tail = salvage.has_lost_tail();
        let mut log = Self {
            directory,
            disk,
            end: LogPosition::default(),
            committed_height,
            recorded_height,
            has_lost_tail,
            has_rejoined,
            is_retained,
            salvage,
        };
        match (log.read_entry(height.saturating_sub(1))?, log.read_entry(height)?) {
            // The restore chose this commit index too.
            (Some(previous), Some(last))
                if has_epoch_boundary(previous.term, last.term) && !last.payload.is_empty() =>
            {
                (log.end, log.committed_height) = ((&previous).into(), 0);
            }
            (_, last) => log.end = last.as_ref().map(LogPosition::from).unwrap_or_default(),
        }
        Ok(log)
    }

    /// Returns whether the log is missing, or so damaged that it has no block, as on a lost disk.
    pub fn is_lost(&self) -> bool {
        self.end.height == 0 && (self.has_lost_tail || self.salvage.is_corrupted())
    }

    /// Compares every intact block with `archive`.
    pub fn find_difference(&self, archive: &Archive) -> Result<Option<Difference>> {
        // The last block that both have, the backup's last one before any later restore, and its end.
        let [mut shared, mut elected_end, mut backup_end] = [LogPosition::default(); 3];
        let (mut own_entries, mut conflict_height) = (Vec::new().into_iter(), None);
        for entries in archive.read_files() {
            for entry in entries? {
                backup_end = (&entry).into();
                if conflict_height.is_none() {
                    if own_entries.as_slice().is_empty() {
                        own_entries = self.read_page(entry.index)?.into_iter();
                    }
                    match own_entries.next() {
                        Some(own) if own == entry => shared = backup_end,
                        Some(_) => conflict_height = Some(entry.index),
                        None => {}
                    }
                }
                if !has_epoch_boundary(shared.term, entry.term) {
                    elected_end = backup_end;
                }
            }
        }
        let first_missing =
            self.salvage.find_intact_entry(conflict_height.unwrap_or(backup_end.height + 1));
        let may_be_acknowledged = |&(height, _): &(u64, u64)| {
            let is_superseded = self.committed_height < height && self.end.term < elected_end.term;
            height <= self.end.height && !is_superseded
        };
        let Some((height, term)) = first_missing.filter(may_be_acknowledged) else {
            let has_damaged_end = self.has_lost_tail && !self.is_lost();
            return Ok(has_damaged_end.then_some(Difference::DamagedEnd));
        };
        // One leader wrote all blocks of a term, so they are of one log.
        let is_joined =
            shared == backup_end || term == backup_end.term || self.has_archived(backup_end);
        Ok(Some(match conflict_height {
            Some(_) => Difference::Conflict(height),
            None if height == backup_end.height + 1 && is_joined => Difference::Continuation,
            None => Difference::Gap(height),
        }))
    }

    /// Returns the height of the last block that the directory shows to be committed.
    pub fn get_committed_height(&self) -> u64 {
        // The other files describe the current log.
        let recorded_height = if self.is_retained { 0 } else { self.recorded_height };
        self.committed_height.max(recorded_height).min(self.end.height)
    }

    /// Returns the height of the last block that is only in the replica's archive, or 0.
    pub fn get_archived_height(&self) -> u64 {
        self.salvage.get_first_index() - 1
    }

    /// Returns whether the block at `position` is one of those.
    pub fn has_archived(&self, position: LogPosition) -> bool {
        self.salvage.get_archived_term(position.height) == Some(position.term)
    }

    /// Returns `difference` from `archive` as a message, with the steps that keep the blocks.
    pub fn describe_difference(&self, difference: Difference, archive: &Archive) -> String {
        let (LogPosition { term, height }, backup_height) = (self.end, archive.manifest.height);
        let detail = match difference {
            Difference::Continuation => format!(
                "after the backup's height {backup_height}; extend the backup with `zledger backup \
                 create --from-disk`"
            ),
            Difference::Gap(height) if height == self.salvage.get_first_index() => format!(
                "but its blocks below height {height} are only in the replica's archive, and the \
                 backup ends at height {backup_height}; `zledger backup create --from-disk` reads \
                 them from the archive destinations in this replica's configuration"
            ),
            Difference::Gap(next_height) => format!(
                "after the backup's height {backup_height}, but is damaged before height \
                 {next_height}; extend the backup from the other disks, and then from this one"
            ),
            Difference::Conflict(conflict_height) => format!(
                "and has other blocks than the backup from height {conflict_height} on, which may \
                 be more recent than the backup; keep this backup, start a new one from this disk \
                 in an empty directory, and extend that from every other disk"
            ),
            Difference::DamagedEnd => {
                "and is damaged after that, so it may have had later blocks".to_owned()
            }
        };
        let (name, directory) =
            (if self.is_retained { "retained log" } else { "log" }, &self.directory);
        format!("the {name} in {directory:?} ends at height {height} of term {term}, {detail}")
    }

    /// Returns consecutive blocks from `height` on, or none if that one is damaged or after the end.
    pub fn read_page(&self, height: u64) -> Result<Vec<Entry>> {
        let entries = (self.salvage.read_entries(height..self.end.height + 1, READ_BYTES))
            .with_context(|| format!("cannot read the log in {:?}", self.directory))?;
        let is_intact = height <= self.end.height
            && self.salvage.find_intact_entry(height).is_some_and(|(index, _)| index == height);
        ensure!(
            entries.is_empty() != is_intact,
            "block {height} in {:?} changed after its scan",
            self.directory
        );
        Ok(entries)
    }

    fn read_entry(&self, height: u64) -> Result<Option<Entry>> {
        Ok(self.salvage.read_entries(height..height + 1, 0)?.pop())
    }
}

fn list_moved_directories(data_directory: &Path) -> Result<Vec<PathBuf>> {
    let Some(parent) = data_directory.parent() else { return Ok(Vec::new()) };
    let prefix = data_directory.with_added_extension(MOVED_PREFIX);
    let mut directories = Vec::new();
    for entry in fs::read_dir(parent)? {
        let path = entry?.path();
        let [name, prefix] = [&path, &prefix].map(|it| OsStr::as_encoded_bytes(it.as_ref()));
        if name.starts_with(prefix) && path.is_dir() {
            directories.push(path);
        }
    }
    directories.sort();
    Ok(directories)
}
