//! Rewrites a corrupted log from its intact entries and from entries that the caller supplies.
//!
//! The segments from the first damaged one on are renamed to `damaged-log-*`, and new segments
//! take their sequence numbers. The damaged ones are removed only when the new ones are complete,
//! and are [retained](retention) if those may lack entries. So an entry that may be the last copy is
//! never destroyed. An empty file names the phase:
//!
//! | File | A restart |
//! |---|---|
//! | `repair-renaming` | Renames the corrupted segments back |
//! | `repair-copying-SEQUENCE` | First removes the new segments, from that sequence number on |
//! | Neither | Removes or retains any damaged segment |

mod retention;

use std::io;
use std::ops::Range;

use zledger_consensus::{Entry, HardState};

use super::segment::{Segment, SegmentName};
use super::{Log, LogOptions, LogWriter, Salvage, TermEnds};
use crate::Disk;
use crate::disk::SECTOR_SIZE;
use crate::error::{create_corruption_error, create_input_error};

const CORRUPTED_PREFIX: &str = "damaged-";
const RENAMING_NAME: &str = "repair-renaming";
const COPYING_PREFIX: &str = "repair-copying-";
const COPY_STEP_BYTES: u64 = 4 << 20;

/// A repair in progress. [`Log::open`] fails until it is finished.
#[derive(Debug)]
pub struct LogRepair {
    salvage: Salvage,
    writer: LogWriter,
    next_index: u64,
    phase_name: String,
}

/// The result of [`LogRepair::run_step`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RepairStep {
    /// Intact entries were copied.
    Copied,
    /// The caller must pass entries to [`LogRepair::append_missing`].
    Missing {
        /// The missing entries. The entry at `indexes.end` is intact.
        indexes: Range<u64>,
        /// The term of the entry at `indexes.end`.
        next_term: u64,
    },
    /// The caller must call [`LogRepair::finish`].
    Complete,
}

impl LogRepair {
    /// Starts to rewrite the log from its first corrupted or unsealed segment.
    pub fn begin(mut salvage: Salvage, options: LogOptions) -> io::Result<Self> {
        let (disk, intact_count) = (salvage.disk.clone(), salvage.intact_count);
        let sequence = salvage.start.sequence + intact_count as u64;
        disk.create(RENAMING_NAME)?;
        disk.sync_directory()?;
        for (_, name) in &mut salvage.segments[intact_count..] {
            let new_name = format!("{CORRUPTED_PREFIX}{name}");
            disk.rename(name, &new_name)?;
            *name = new_name;
        }
        let phase_name = format!("{COPYING_PREFIX}{sequence}");
        change_phase(&*disk, RENAMING_NAME, Some(&phase_name))?;
        Segment::create(&*disk, sequence, SECTOR_SIZE as u64)?;
        let (writer, _) = Log::open_segments(disk, options)?;
        Ok(Self { next_index: salvage.first_copied_index, salvage, writer, phase_name })
    }

    /// Returns the intact entries of the corrupted log.
    pub fn get_salvage(&self) -> &Salvage {
        &self.salvage
    }

    /// Treats the unconfirmed entries as intact that `logs` show to be part of this log. Each of
    /// `logs` describes a state that the log of some replica of the same region had.
    pub fn confirm_entries(&mut self, logs: &[TermEnds]) {
        self.salvage.confirm_entries(logs);
    }

    /// Takes the intact end of the log as its true end. The caller must know from another record
    /// that no later entry or vote was acknowledged.
    pub fn confirm_tail(&mut self) {
        self.salvage.confirm_tail();
    }

    /// Copies about 4 MiB of intact entries, unless the next entry is missing.
    pub fn run_step(&mut self) -> io::Result<RepairStep> {
        Ok(match self.salvage.find_intact_entry(self.next_index) {
            None => RepairStep::Complete,
            Some((index, next_term)) if index > self.next_index => {
                RepairStep::Missing { indexes: self.next_index..index, next_term }
            }
            Some((index, _)) => {
                self.append_entries(&self.salvage.read_entries(index..u64::MAX, COPY_STEP_BYTES)?)?;
                RepairStep::Copied
            }
        })
    }

    /// Appends a prefix of the missing entries, which must equal those that the log had.
    pub fn append_missing(&mut self, entries: &[Entry]) -> io::Result<()> {
        let end = self.salvage.find_intact_entry(self.next_index).map_or(0, |(index, _)| index);
        let (expected, count) = (self.next_index..end, entries.len());
        if !entries.iter().map(|entry| entry.index).eq(expected.clone().take(count)) {
            let message = format!("the {count} entries are not a prefix of indexes {expected:?}");
            return Err(create_input_error(message));
        }
        self.append_entries(entries)
    }

    /// Replaces the damaged log with the entries so far. Before [`RepairStep::Complete`], this
    /// drops the intact entries after the missing one. If it does, or if the tail is lost, the damaged
    /// segments stay until [`Self::remove_retained_segments`].
    pub fn finish(&mut self) -> io::Result<()> {
        self.append_entries(&[])?;
        let salvage = &self.salvage;
        let must_retain = salvage.has_lost_tail() || self.next_index <= salvage.get_last_index();
        let sequence = salvage.start.sequence + salvage.intact_count as u64;
        retention::commit_repair(&*salvage.disk, &self.phase_name, sequence, must_retain)
    }

    /// Returns whether a repair has retained segments. They share the earlier ones with the log, and
    /// are unusable once the log starts after them.
    pub fn has_retained_segments(disk: &dyn Disk) -> io::Result<bool> {
        retention::has_generations(disk)
    }

    /// Returns whether [`Self::remove_retained_segments`] would remove anything.
    pub fn has_removable_segments(disk: &dyn Disk) -> io::Result<bool> {
        retention::has_removable_generations(disk)
    }

    /// Makes every later [`Self::remove_retained_segments`] do nothing.
    pub fn keep_retained_segments(disk: &dyn Disk) -> io::Result<()> {
        retention::make_generations_permanent(disk)
    }

    /// Removes the segments that repairs have retained. The log in `disk` must be open, and have
    /// every committed entry that they may hold.
    pub fn remove_retained_segments(disk: &dyn Disk) -> io::Result<()> {
        retention::remove_generations(disk)
    }

    /// Returns the log to its files before the latest repair that retained them, or returns `false`
    /// if there is none. This drops all later entries and is not atomic, so `disk` must be a copy.
    pub fn revert_to_retained_segments(disk: &dyn Disk) -> io::Result<bool> {
        undo_unfinished_repair(disk)?;
        retention::revert_generation(disk)
    }

    fn append_entries(&mut self, entries: &[Entry]) -> io::Result<()> {
        self.next_index += entries.len() as u64;
        let hard_state = self.salvage.get_hard_state();
        let commit_index = hard_state.commit_index.min(self.next_index - 1);
        self.writer.append(&HardState { commit_index, ..hard_state }, entries)?;
        self.writer.sync()
    }
}

/// Fails if a repair is unfinished, and otherwise removes what a finished one left.
pub(super) fn check_no_repair(disk: &dyn Disk) -> io::Result<()> {
    match find_phase_name(disk)? {
        Some(name) => Err(create_corruption_error(&name, 0, "the log's repair is unfinished")),
        None => retention::clean_up_segments(disk),
    }
}

pub(super) fn undo_unfinished_repair(disk: &dyn Disk) -> io::Result<()> {
    let Some(phase_name) = find_phase_name(disk)? else {
        return retention::clean_up_segments(disk);
    };
    if let Some(sequence) = parse_copying_name(&phase_name) {
        remove_segments_from(disk, sequence)?;
        change_phase(disk, &phase_name, Some(RENAMING_NAME))?;
    }
    for name in disk.list()? {
        if let Some(original_name) = parse_damaged_name(&name) {
            disk.rename(&name, &original_name.to_string())?;
        }
    }
    change_phase(disk, RENAMING_NAME, None)
}

pub(super) fn parse_damaged_name(name: &str) -> Option<SegmentName> {
    SegmentName::parse(name.strip_prefix(CORRUPTED_PREFIX)?)
}

fn parse_copying_name(name: &str) -> Option<u64> {
    name.strip_prefix(COPYING_PREFIX)?.parse().ok()
}

fn find_phase_name(disk: &dyn Disk) -> io::Result<Option<String>> {
    // After a process crash, the last change of phase may not be durable yet.
    disk.sync_directory()?;
    let is_phase = |name: &String| name == RENAMING_NAME || parse_copying_name(name).is_some();
    Ok(disk.list()?.into_iter().find(is_phase))
}

/// Orders the change after all earlier directory operations, and before all later ones.
fn change_phase(disk: &dyn Disk, old_name: &str, new_name: Option<&str>) -> io::Result<()> {
    disk.sync_directory()?;
    new_name.map_or_else(|| disk.remove(old_name), |new_name| disk.rename(old_name, new_name))?;
    disk.sync_directory()
}

fn remove_segments_from(disk: &dyn Disk, sequence: u64) -> io::Result<()> {
    let mut names = SegmentName::list_all(disk)?.into_iter().filter(|it| it.sequence >= sequence);
    names.try_for_each(|name| disk.remove(&name.to_string()))
}
