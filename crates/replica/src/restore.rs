//! The log's form in a backup, and the data directory that is written from one.

use std::io;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use zledger_consensus::{Configuration, DiskOrigin, Entry, HardState};
use zledger_storage::{Disk, Log, LogOptions};
use zledger_types::ProtocolVersion;
use zledger_types::Signer;
use zledger_types::encoding::{Format, Tag};

use crate::identity::Identity;
use crate::message::find_entry_version;

/// A restored region skips this many terms. Its new entries then cannot be mistaken for the lost
/// ones at the same heights, which a backup or a forgotten disk may still hold.
const SKIPPED_TERM_COUNT: u64 = 1 << 24;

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

/// Writes the log `pages`, which are committed up to `commit_index`, to the empty directory `disk`.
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
    let (origin, skipped_term_count) = match scope {
        RestoreScope::Replica => (DiskOrigin::RolledBack, 0),
        RestoreScope::Region => (DiskOrigin::Existing, SKIPPED_TERM_COUNT),
    };
    let (mut configuration_index, mut version) = (0, ProtocolVersion::V1);
    for page in pages {
        let entries = page?;
        let Some(last) = entries.last() else { continue };
        let (term, commit_index) = (last.term + skipped_term_count, commit_index.min(last.index));
        version = version.max(find_entry_version(&entries));
        let is_configuration = |entry: &&Entry| {
            entry.index <= commit_index && Configuration::from_entry(entry).is_some()
        };
        configuration_index =
            entries.iter().rfind(is_configuration).map_or(configuration_index, |it| it.index);
        writer
            .append(&HardState { term, vote: None, commit_index, configuration_index }, &entries)?;
        writer.sync()?;
    }
    let mut identity = Identity::new(signer, origin, index_secret);
    identity.version = version;
    identity.store(&**disk)
}
