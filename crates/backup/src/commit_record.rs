//! Compares a backup with the commit index beside a host's signing key.
//!
//! That record outlives the data volume, so it can be the only evidence of the last blocks.

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result};
use jiff::Timestamp;
use zledger_config::ServerConfig;
use zledger_replica::{
    CommittedEntry, decode_block, get_host_record_name, load_host_record, remove_host_record,
};
use zledger_storage::FileSystemDisk;
use zledger_types::Signer;

use crate::Archive;

/// An intact record of the last entry that was committed on this host.
pub(crate) struct CommitRecord {
    pub entry: CommittedEntry,
    /// The Unix time of the last write to the record.
    pub write_time_ms: u64,
    path: PathBuf,
}

impl CommitRecord {
    /// Returns `None` if the record is missing or damaged.
    pub fn load(config: &ServerConfig, signer: &Signer) -> Result<Option<Self>> {
        let Some(entry) = load_host_record(&open_key_directory(config)?, signer) else {
            return Ok(None);
        };
        let path = config.signing_key.with_file_name(get_host_record_name(signer));
        let write_time = (fs::metadata(&path).and_then(|metadata| metadata.modified()))
            .with_context(|| format!("cannot read the modification time of {path:?}"))?;
        let write_time_ms = Timestamp::try_from(write_time)?.as_millisecond() as u64;
        Ok(Some(Self { entry, write_time_ms, path }))
    }

    pub fn remove(config: &ServerConfig, signer: &Signer) -> Result<()> {
        remove_host_record(&open_key_directory(config)?, signer)
            .context("cannot remove the commit index beside signing_key")
    }

    /// Names the committed blocks that `archive` lacks, unless it has the recorded entry.
    pub fn describe_loss(&self, archive: &Archive) -> Result<Option<String>> {
        let CommittedEntry { creation_time_ms, term, index } = self.entry;
        let (mut backup_creation_time_ms, mut backup_term) = (0, None);
        for entries in archive.read_files() {
            for entry in entries? {
                if backup_creation_time_ms == 0 {
                    backup_creation_time_ms = decode_block(&entry)?.time_ms;
                }
                if entry.index == index {
                    backup_term = Some(entry.term);
                }
            }
        }
        let is_other_cluster =
            creation_time_ms != 0 && ![0, creation_time_ms].contains(&backup_creation_time_ms);
        let detail = match backup_term {
            _ if is_other_cluster => format!(
                "the backup is of another cluster with this trust root, so it lacks heights 1 to {index}"
            ),
            None => describe_missing_heights(archive, index),
            Some(backup_term) if backup_term != term => format!(
                "the backup has another block there, of term {backup_term}, so it lacks that \
                 block and possibly earlier and later ones"
            ),
            Some(_) => return Ok(None),
        };
        let path = &self.path;
        Ok(Some(format!("{path:?} records height {index} of term {term} as committed; {detail}")))
    }
}

/// `committed_height` must exceed the height of `archive`.
pub(crate) fn describe_missing_heights(archive: &Archive, committed_height: u64) -> String {
    let first_height = archive.manifest.height + 1;
    format!("the backup lacks at least heights {first_height} to {committed_height}")
}

fn open_key_directory(config: &ServerConfig) -> Result<FileSystemDisk> {
    FileSystemDisk::open_shared(config.signing_key.with_file_name("."))
        .context("cannot open the directory of signing_key")
}

#[cfg(test)]
mod tests {
    use zledger_consensus::Entry;
    use zledger_types::Block;
    use zledger_types::encoding::Format;

    use super::*;
    use crate::archive::tests::open_archive;

    #[test]
    fn backup_must_have_the_recorded_entry_of_the_same_cluster() {
        let directory = tempfile::tempdir().unwrap();
        let mut archive = open_archive(directory.path()).unwrap();
        let entries = [(1, 1, 0), (2, 1, 50), (3, 2, 60)].map(|(index, term, time_ms)| {
            let payload = Block { time_ms, ..Block::default() }.encode().into();
            Entry { index, term, payload, ..Entry::default() }
        });
        archive.append(entries.into()).unwrap();
        archive.flush().unwrap();
        let describe_loss = |creation_time_ms, term, index| {
            let entry = CommittedEntry { creation_time_ms, term, index };
            let record = CommitRecord { entry, write_time_ms: 0, path: PathBuf::new() };
            record.describe_loss(&archive).unwrap()
        };
        assert_eq!([describe_loss(50, 1, 2), describe_loss(50, 2, 3)], [None, None]);
        // The record precedes the first block with a time.
        assert_eq!(describe_loss(0, 1, 1), None);
        for (loss, expected) in [
            (describe_loss(0, 2, 9), "heights 4 to 9"),
            (describe_loss(50, 2, 9), "heights 4 to 9"),
            (describe_loss(50, 3, 3), "another block there, of term 2"),
            (describe_loss(70, 1, 2), "another cluster"),
        ] {
            assert!(loss.as_ref().is_some_and(|it| it.contains(expected)), "{loss:?}");
        }
    }
}
