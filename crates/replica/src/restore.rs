//! The log's form in a backup, and the data directory that is written from one.

use std::io;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use zledger_consensus::{Configuration, DiskOrigin, Entry, HardState, LogSource};
use zledger_storage::{Disk, Log, LogOptions, LogReader};
use zledger_types::encoding::{Format, Tag};
use zledger_types::view::RegionView;
use zledger_types::{Block, Command, Control, ProtocolVersion, RegionId, Request, Signer};

use crate::consensus_actor::Leadership;
use crate::identity::Identity;
use crate::message::find_entry_version;

/// A region's restore raises its term to the next multiple of this, which elections never reach.
/// The terms in the log therefore show where it was restored. New entries also cannot be mistaken
/// for the lost ones at the same heights, which a backup or a forgotten disk may still hold.
const TERMS_PER_RESTORE: u64 = 1 << 44;

/// Consecutive entries of a region's log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LogPage(pub Vec<Entry>);

impl Format for LogPage {
    const TAG: Tag = Tag::LogPage;

    fn get_version(&self) -> ProtocolVersion {
        find_entry_version(&self.0)
    }
}

/// What is restored together with a replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RestoreScope {
    /// Nothing. The replica catches up with its region before it votes or answers.
    Replica,
    /// Every other replica of the region, from the same backup. They start as after a power cut.
    Region,
}

/// Returns the entry that follows `last`, the end of a backup, in the log of a restored region.
/// `serial` must differ between two restores from one backup, and be the same on all hosts.
///
/// The lost blocks may have sent any hold, so none for `unconfirmed_peers` is cancelled until that
/// region accepts a new head. They are all other regions, or none below protocol version 2.
pub fn create_restore_entry(
    last: &Entry,
    serial: u32,
    requests: Vec<Request>,
    unconfirmed_peers: &[RegionId],
) -> Entry {
    let term = (last.term / TERMS_PER_RESTORE + 1) * TERMS_PER_RESTORE + u64::from(serial);
    let create_command = |&peer| Command::Control(Control::SetHeadConfirmed(peer, false));
    let commands = unconfirmed_peers.iter().map(create_command).collect();
    let payload = Block { requests, commands, ..Block::default() }.encode().into();
    Entry { index: last.index + 1, term, payload, ..Entry::default() }
}

/// Returns whether `entry` is one that [`create_restore_entry`] returns for `last`.
pub fn is_restore_entry(entry: &Entry, last: &Entry) -> bool {
    entry.index == last.index + 1 && entry.term / TERMS_PER_RESTORE > last.term / TERMS_PER_RESTORE
}

/// Returns the height of the last restore's entry, or 0 if a checkpoint in `view` covers it.
pub(crate) fn find_restore_height(
    log: &LogReader,
    leadership: Leadership,
    view: &RegionView,
) -> io::Result<u64> {
    let first_term = leadership.term / TERMS_PER_RESTORE * TERMS_PER_RESTORE;
    if first_term == 0 {
        return Ok(0);
    }
    let checkpoint = view.global.latest_checkpoint.as_ref();
    let covered_height =
        checkpoint.map_or(0, |checkpoint| checkpoint.cut.get_height(view.membership.region));
    // The leader's own entries may not be stored yet.
    let last_height = view.height.min(log.get_last_index());
    let mut heights = covered_height.min(last_height)..=last_height;
    if log.get_term(*heights.start())? >= first_term {
        return Ok(0);
    }
    while heights.start() + 1 < *heights.end() {
        let middle = heights.start().midpoint(*heights.end());
        heights = match log.get_term(middle)? < first_term {
            true => middle..=*heights.end(),
            false => *heights.start()..=middle,
        };
    }
    Ok(*heights.end())
}

/// Writes the log `pages`, which are committed up to `commit_index`, to the empty directory `disk`.
/// For a region they must end with the result of [`create_restore_entry`].
///
/// The identity comes last, so no replica starts from an interrupted restore.
pub fn restore_directory(
    disk: &Arc<dyn Disk>,
    signer: &Signer,
    scope: RestoreScope,
    pages: impl Iterator<Item = io::Result<Vec<Entry>>>,
    commit_index: u64,
    index_secret: [u8; 16],
) -> io::Result<()> {
    Log::format(disk)?;
    let (mut writer, _) = Log::open(disk.clone(), LogOptions::default())?;
    let origin = match scope {
        RestoreScope::Replica => DiskOrigin::RolledBack,
        RestoreScope::Region => DiskOrigin::Existing,
    };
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
    let mut identity = Identity::new(signer, origin, index_secret);
    identity.version = version;
    identity.store(&**disk)
}
