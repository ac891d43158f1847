//! The log's form in a backup, and the data directory that is written from one.

use std::io;
use std::ops::RangeInclusive;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use zledger_consensus::{
    Configuration, DiskOrigin, Entry, HardState, LogSource, WriteFence, has_epoch_boundary,
};
use zledger_storage::{Disk, Log, LogOptions};
use zledger_types::encoding::{Format, Tag};
use zledger_types::view::RegionView;
use zledger_types::{Block, Command, Control, ProtocolVersion, RebuildStep, Request, Signer};

use crate::archive::{is_archive_error, run_without_archive};
use crate::consensus_actor::Leadership;
use crate::history::{BlockRecord, History, decode_block};
use crate::identity::Identity;
use crate::message::find_entry_version;

/// Consecutive entries of a region's log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LogPage(pub Vec<Entry>);

impl Format for LogPage {
    const TAG: Tag = Tag::LogPage;

    fn get_version(&self) -> ProtocolVersion {
        find_entry_version(&self.0)
    }
}

/// Returns the entry that follows `last`, the end of a backup, with `requests` of a readmission.
/// `serial` must differ between two readmissions from one backup. The term stays in the backup's
/// epoch, and exceeds those of the lost blocks, so a recovery prefers this log to one with those.
pub fn create_restore_entry(last: &Entry, serial: u32, requests: Vec<Request>) -> Entry {
    let term = last.term + (1 << u32::BITS) + u64::from(serial);
    let payload = Block { requests, ..Block::default() }.encode().into();
    Entry { index: last.index + 1, term, payload, ..Entry::default() }
}

/// Returns whether blocks may be missing before `entry`, which follows one of `previous_term`.
pub(crate) fn may_follow_loss(previous_term: u64, entry: &Entry) -> bool {
    has_epoch_boundary(previous_term, entry.term)
        || WriteFence::from_entry(entry) == Some(WriteFence::Start)
}

/// Returns the height of the last entry before which the region may have lost blocks: that of a
/// recovery, or of an election without a proven quorum. Returns 0 if a checkpoint in `view` covers
/// it. The log must have the entries up to `leadership.start_height`.
///
/// It reads no archived entry. One that may be the mark of such an election counts as one.
pub(crate) fn find_restore_height(
    history: &History,
    leadership: Leadership,
    view: &RegionView,
) -> io::Result<u64> {
    let checkpoint = view.global.latest_checkpoint.as_ref();
    let covered_height = checkpoint.map_or(0, |it| it.cut.get_height(view.membership.region));
    find_loss_height(history, covered_height, leadership.start_height)
}

/// Like [`find_restore_height`], among the entries above `covered_height` and up to `last_height`.
pub(crate) fn find_loss_height(
    history: &History,
    covered_height: u64,
    mut last_height: u64,
) -> io::Result<u64> {
    let log = &history.log;
    while last_height > covered_height {
        let first_height = find_term_start(log, covered_height, last_height)?;
        if first_height == covered_height {
            break;
        }
        // A leader appends the mark right after the empty entry of its term.
        if first_height < last_height && may_be_fence_start(history, first_height + 1)? {
            return Ok(if has_payload_below(history, first_height)? {
                first_height + 1
            } else {
                0
            });
        }
        last_height = first_height - 1;
        if has_epoch_boundary(log.get_term(last_height)?, log.get_term(first_height)?) {
            return Ok(first_height);
        }
    }
    Ok(0)
}

/// Returns whether the log up to `last_height` has only a prefix of a readmission's rebuild blocks,
/// which have a term of their own. `is_rebuilding` is the state at `executed_height`.
pub(crate) fn has_partial_rebuild(
    log: &impl LogSource,
    (executed_height, is_rebuilding): (u64, bool),
    last_height: u64,
) -> io::Result<bool> {
    if last_height <= executed_height {
        return Ok(is_rebuilding);
    }
    let read_step = |height: u64| {
        let block = decode_block(&log.read_entries(height, height + 1, u64::MAX)?[0])?;
        io::Result::Ok(match block.commands.into_iter().next() {
            Some(Command::Control(Control::Rebuild(step))) => Some(step),
            _ => None,
        })
    };
    let has_begun = match find_term_start(log, executed_height, last_height)? {
        height if height == executed_height => is_rebuilding,
        height => matches!(read_step(height)?, Some(RebuildStep::Begin(..))),
    };
    Ok(has_begun && !matches!(read_step(last_height)?, Some(RebuildStep::Complete(_))))
}

/// Returns the time of the first block in `heights` that has one.
pub(crate) fn find_first_block_time(
    log: &impl LogSource,
    heights: RangeInclusive<u64>,
) -> io::Result<Option<u64>> {
    for height in heights {
        let time_ms = decode_block(&log.read_entries(height, height + 1, u64::MAX)?[0])?.time_ms;
        if time_ms > 0 {
            return Ok(Some(time_ms));
        }
    }
    Ok(None)
}

/// Returns the entry at `height`, unless it is archived.
fn read_local_entry(history: &History, height: u64) -> io::Result<Option<Entry>> {
    match run_without_archive(|| history.log.read_entries(height, height + 1, u64::MAX)) {
        Err(error) if is_archive_error(&error) => Ok(None),
        result => Ok(result?.pop()),
    }
}

/// Returns whether the block at `height` has an event, a signing point or a new time, if it is
/// executed. The headers stay local.
fn find_block_effect(history: &History, height: u64) -> io::Result<Option<bool>> {
    if height > history.get_height() {
        return Ok(None);
    }
    let read_header = |height: u64| {
        io::Result::Ok(BlockRecord::decode(&history.files.blocks.records.read(height - 1)?)?.header)
    };
    let previous_time_ms = if height > 1 { read_header(height - 1)?.time_ms } else { 0 };
    let header = read_header(height)?;
    Ok(Some(header.events.size > 0 || header.is_signing_point || header.time_ms > previous_time_ms))
}

/// A mark has no payload, and so no effect.
fn may_be_fence_start(history: &History, height: u64) -> io::Result<bool> {
    Ok(match read_local_entry(history, height)? {
        Some(entry) => WriteFence::from_entry(&entry) == Some(WriteFence::Start),
        None => find_block_effect(history, height)? != Some(true),
    })
}

/// It is false for the elections at a region's creation, which are never proven.
fn has_payload_below(history: &History, end_height: u64) -> io::Result<bool> {
    for height in 1..end_height {
        let has_payload = match read_local_entry(history, height)? {
            Some(entry) => !entry.payload.is_empty(),
            None => find_block_effect(history, height)? != Some(false),
        };
        if has_payload {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Returns the lowest height in `low..=high` that has the term of `high`.
fn find_term_start(log: &impl LogSource, mut low: u64, mut high: u64) -> io::Result<u64> {
    let term = log.get_term(high)?;
    while low < high {
        let middle = low.midpoint(high);
        if log.get_term(middle)? < term { low = middle + 1 } else { high = middle }
    }
    Ok(low)
}

/// Writes the log `pages`, which are committed up to `commit_index`, to the empty directory `disk`.
/// The replica is behind, so it votes only once it has caught up, or in a recovery.
///
/// The identity comes last, so no replica starts from an interrupted restore.
pub fn restore_directory(
    disk: &Arc<dyn Disk>,
    signer: &Signer,
    pages: impl Iterator<Item = io::Result<Vec<Entry>>>,
    commit_index: u64,
    index_secret: [u8; 16],
) -> io::Result<()> {
    Log::format(disk)?;
    let (mut writer, _) = Log::open(disk.clone(), LogOptions::default())?;
    let (mut configuration_index, mut version) = (0, ProtocolVersion::V1);
    for page in pages {
        let entries = page?;
        let Some(last) = entries.last() else { continue };
        let (term, commit_index) = (last.term, commit_index.min(last.index));
        version = version.max(find_entry_version(&entries));
        let is_configuration = |entry: &&Entry| {
            entry.index <= commit_index && Configuration::from_entry(entry).is_some()
        };
        configuration_index =
            entries.iter().rfind(is_configuration).map_or(configuration_index, |entry| entry.index);
        writer
            .append(&HardState { term, vote: None, commit_index, configuration_index }, &entries)?;
        writer.sync()?;
    }
    let mut identity = Identity::new(signer, DiskOrigin::RolledBack, index_secret);
    identity.version = version;
    identity.store(&**disk)
}

#[cfg(test)]
mod tests {
    use zledger_types::{ReadmissionRequest, RegionId, TreeHead};

    use super::*;

    struct MemoryLog(Vec<Entry>);

    impl LogSource for MemoryLog {
        fn read_entries(&self, first_index: u64, end_index: u64, _: u64) -> io::Result<Vec<Entry>> {
            Ok(self.0[first_index as usize..end_index as usize].to_vec())
        }

        fn get_term(&self, index: u64) -> io::Result<u64> {
            Ok(self.0[index as usize].term)
        }
    }

    #[test]
    fn rebuild_is_partial_from_its_first_block_until_its_last() {
        let base = TreeHead { size: 1, root: Default::default() };
        let request =
            ReadmissionRequest { region: RegionId(0), epoch: 1, base, attestation: String::new() };
        let steps = [
            (0, None),
            (1, None),
            (5, Some(RebuildStep::Begin(request, Default::default()))),
            (5, None),
            (5, Some(RebuildStep::Complete(Vec::new()))),
            (9, None),
        ];
        let entries = (0..).zip(steps).map(|(index, (term, step))| {
            let commands = Vec::from_iter(step.map(Control::Rebuild).map(Command::Control));
            let payload = Block { commands, ..Block::default() }.encode().into();
            Entry { index, term, payload, ..Entry::default() }
        });
        let (log, partial_heights) = (MemoryLog(entries.collect()), 2..4);
        for last_height in 0..6 {
            for height in 0..=last_height {
                let executed = (height, partial_heights.contains(&height));
                let is_partial = has_partial_rebuild(&log, executed, last_height).unwrap();
                assert_eq!(is_partial, partial_heights.contains(&last_height), "{executed:?}");
            }
        }
    }
}
