//! The log's form in a backup, and the data directory that is written from one.

use std::io;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use zledger_consensus::{
    Configuration, DiskOrigin, Entry, HardState, LogSource, Resumption, has_epoch_boundary,
};
use zledger_storage::{Disk, Log, LogOptions};
use zledger_types::encoding::{Format, Tag};
use zledger_types::view::RegionView;
use zledger_types::{Block, ProtocolVersion, Request, Signer};

use crate::consensus_actor::Leadership;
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
        || Resumption::from_entry(entry) == Some(Resumption::Unconfirmed)
}

/// Returns the height of the last entry before which the region may have lost blocks: that of a
/// recovery, or of an election without a proven quorum. Returns 0 if a checkpoint in `view` covers
/// it. `log` must have the entries up to `leadership.start_height`.
pub(crate) fn find_restore_height(
    log: &impl LogSource,
    leadership: Leadership,
    view: &RegionView,
) -> io::Result<u64> {
    let checkpoint = view.global.latest_checkpoint.as_ref();
    let covered_height = checkpoint.map_or(0, |it| it.cut.get_height(view.membership.region));
    find_loss_height(log, covered_height, leadership.start_height)
}

/// Like [`find_restore_height`], among the entries above `covered_height` and up to `last_height`.
pub(crate) fn find_loss_height(
    log: &impl LogSource,
    covered_height: u64,
    mut last_height: u64,
) -> io::Result<u64> {
    while last_height > covered_height {
        let first_height = find_term_start(log, covered_height, last_height)?;
        if first_height == covered_height {
            break;
        }
        // A leader appends the mark right after the empty entry of its term.
        if first_height < last_height {
            let second = &log.read_entries(first_height + 1, first_height + 2, u64::MAX)?[0];
            if Resumption::from_entry(second) == Some(Resumption::Unconfirmed) {
                return Ok(if has_payload_below(log, first_height)? { second.index } else { 0 });
            }
        }
        last_height = first_height - 1;
        if has_epoch_boundary(log.get_term(last_height)?, log.get_term(first_height)?) {
            return Ok(first_height);
        }
    }
    Ok(0)
}

/// It is false for the elections at a region's creation, which are never proven.
fn has_payload_below(log: &impl LogSource, end_height: u64) -> io::Result<bool> {
    for height in 1..end_height {
        if !log.read_entries(height, height + 1, u64::MAX)?[0].payload.is_empty() {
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
