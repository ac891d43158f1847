//! Keeps the damaged segments of a repair that may have dropped entries.
//!
//! What was unreadable during the repair may be readable later, and be the last copy. So such a
//! repair becomes a *generation*: the empty file `retained-GENERATION-from-SEQUENCE`, and the
//! segments that it replaced, as `retained-GENERATION-log-*`. A generation shares the segments before
//! `SEQUENCE` with its successor, so every later repair becomes one too, until all are removed.
//! The empty file `retained-permanently` leaves their removal to an operator.

use std::io;

use super::{change_phase, parse_damaged_name, remove_segments_from};
use crate::Disk;
use crate::log::segment::SegmentName;

const PREFIX: &str = "retained-";
const PERMANENT_NAME: &str = "retained-permanently";

/// Ordered from the oldest to the latest.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Generation {
    number: u64,
    /// The first segment that the repair replaced.
    sequence: u64,
}

impl Generation {
    fn list_all(disk: &dyn Disk) -> io::Result<Vec<Self>> {
        let mut generations = Vec::from_iter(disk.list()?.iter().filter_map(|it| Self::parse(it)));
        generations.sort_unstable();
        Ok(generations)
    }

    fn parse(name: &str) -> Option<Self> {
        let (number, suffix) = split_name(name)?;
        Some(Self { number, sequence: suffix.strip_prefix("from-")?.parse().ok()? })
            .filter(|generation| generation.format_name() == name)
    }

    fn format_name(self) -> String {
        format!("{PREFIX}{}-from-{}", self.number, self.sequence)
    }
}

fn split_name(name: &str) -> Option<(u64, &str)> {
    let (number, suffix) = name.strip_prefix(PREFIX)?.split_once('-')?;
    Some((number.parse().ok()?, suffix))
}

/// Returns the generation number and the original name of a retained segment.
fn parse_retained_name(name: &str) -> Option<(u64, SegmentName)> {
    let (number, suffix) = split_name(name)?;
    Some((number, SegmentName::parse(suffix)?))
}

/// Atomically ends the repair that has the file `phase_name` and replaced the segments from
/// `sequence` on. It becomes a generation if `must_retain` is set or an earlier one exists.
pub(super) fn commit_repair(
    disk: &dyn Disk,
    phase_name: &str,
    sequence: u64,
    must_retain: bool,
) -> io::Result<()> {
    let next_number = Generation::list_all(disk)?.last().map(|it| it.number.saturating_add(1));
    let number = next_number.or(must_retain.then_some(0));
    let name = number.map(|number| Generation { number, sequence }.format_name());
    change_phase(disk, phase_name, name.as_deref())?;
    clean_up_segments(disk)
}

/// Moves the damaged segments of a finished repair to its generation, and removes every damaged or
/// retained segment that has none.
pub(super) fn clean_up_segments(disk: &dyn Disk) -> io::Result<()> {
    let generations = Generation::list_all(disk)?;
    let is_orphan = |(number, _): (u64, _)| generations.iter().all(|it| it.number != number);
    for name in disk.list()? {
        match (parse_damaged_name(&name), generations.last()) {
            (Some(segment), Some(Generation { number, .. })) => {
                disk.rename(&name, &format!("{PREFIX}{number}-{segment}"))?;
            }
            (Some(_), None) => disk.remove(&name)?,
            (None, _) if parse_retained_name(&name).is_some_and(is_orphan) => disk.remove(&name)?,
            (None, _) => {}
        }
    }
    Ok(())
}

fn are_generations_permanent(disk: &dyn Disk) -> io::Result<bool> {
    Ok(disk.list()?.iter().any(|name| name == PERMANENT_NAME))
}

pub(super) fn has_generations(disk: &dyn Disk) -> io::Result<bool> {
    Ok(!Generation::list_all(disk)?.is_empty())
}

pub(super) fn has_removable_generations(disk: &dyn Disk) -> io::Result<bool> {
    Ok(has_generations(disk)? && !are_generations_permanent(disk)?)
}

pub(super) fn make_generations_permanent(disk: &dyn Disk) -> io::Result<()> {
    disk.create(PERMANENT_NAME)?;
    disk.sync_directory()
}

/// Removes the oldest generation first, so that a crash leaves each remaining one complete.
pub(super) fn remove_generations(disk: &dyn Disk) -> io::Result<()> {
    if are_generations_permanent(disk)? {
        return Ok(());
    }
    for generation in Generation::list_all(disk)? {
        change_phase(disk, &generation.format_name(), None)?;
    }
    clean_up_segments(disk)
}

/// Replaces the log with the latest generation. Returns whether there was one.
pub(super) fn revert_generation(disk: &dyn Disk) -> io::Result<bool> {
    let Some(generation) = Generation::list_all(disk)?.pop() else { return Ok(false) };
    remove_segments_from(disk, generation.sequence)?;
    for name in disk.list()? {
        if let Some((number, segment)) = parse_retained_name(&name)
            && number == generation.number
        {
            disk.rename(&name, &segment.to_string())?;
        }
    }
    disk.remove(&generation.format_name()).map(|()| true)
}
