//! Writes a replica's data directory from a backup. The replica rebuilds its derived files itself.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use jiff::Timestamp;
use serde::Serialize;
use zledger_config::{Access, ServerConfig, create_directory};
use zledger_replica::restore_directory;
use zledger_storage::{Disk, FileSystemDisk};
use zledger_types::{Genesis, Signer};

use crate::overlay::OverlayDisk;
use crate::readmission::require_requested_rebuild;
use crate::surviving_log::MOVED_PREFIX;
use crate::verify::{ExecutedBackup, Selection, execute_backup};
use crate::{Archive, Clearance, Progress, Verification};

const ENTRIES_PER_WRITE: usize = 1024;

/// Where and how to restore.
#[derive(Clone, Copy, Debug)]
pub struct RestoreOptions<'a> {
    /// The replica's configuration.
    pub config: &'a ServerConfig,
    /// Whether to rename a data directory that is not empty, instead of failing.
    pub moves_aside: bool,
    /// Random bytes that key the replica's id index.
    pub index_secret: [u8; 16],
}

/// The result of a restore.
#[derive(Clone, Debug, Serialize)]
pub struct RestoreReport {
    /// What was restored.
    #[serde(flatten)]
    pub verification: Verification,
    /// The new path of the former data directory.
    pub previous_directory: Option<PathBuf>,
    /// The height of the log's last block. The blocks above the backup's are those of a readmission.
    pub last_height: u64,
}

/// Verifies `archive`, and only then writes the data directory of `signer`'s replica.
pub fn restore_backup(
    mut archive: Archive,
    genesis: &Arc<Genesis>,
    signer: &Signer,
    options: RestoreOptions<'_>,
    report_progress: Progress<'_>,
) -> Result<RestoreReport> {
    let RestoreOptions { config, moves_aside, index_secret } = options;
    let clearance = Clearance::load(&archive)?;
    clearance.iter().for_each(|clearance| archive.omit_uncommitted_blocks(clearance.height));
    let archive = &archive;
    let (name, data_directory) = (&archive.manifest.region, &config.data_directory);
    ensure!(
        archive.region == signer.region,
        "the backup is of {name}, which is not this replica's region"
    );
    create_directory(data_directory, Access::OwnerOnly)
        .context("cannot create the data directory")?;
    let former_disk = OverlayDisk::lock_directory(data_directory)?;
    let is_empty = former_disk.list()?.is_empty();
    ensure!(
        is_empty || moves_aside,
        "{data_directory:?} is not empty; pass --move-aside to rename it"
    );
    let ExecutedBackup { verification, configuration_height, .. } =
        execute_backup(archive, genesis, &Selection::default(), report_progress)?;
    // A backup that was extended since has the rebuild among its own blocks.
    let clearance = clearance.filter(|it| it.header_hash == verification.header_hash);
    let appended = clearance.map(|it| it.create_entries(archive)).transpose()?.unwrap_or_default();
    // The approval has decided the rebuild. Hosts that have committed different ones cannot recover.
    let commit_index = match appended.split_last() {
        Some((_, rebuild @ [.., last])) => {
            require_requested_rebuild(archive, rebuild)?;
            last.index
        }
        // In an outage no checkpoint signs a change of voters, which would then need both majorities.
        _ => verification.certified_height.max(configuration_height),
    };
    let previous_directory = (!is_empty).then(|| move_aside(data_directory)).transpose()?;
    drop(former_disk);
    let disk = open_disk(data_directory)?;
    let files = archive.read_files().map(|entries| entries.map_err(std::io::Error::other));
    let files = files.chain(appended.chunks(ENTRIES_PER_WRITE).map(|chunk| Ok(chunk.to_vec())));
    restore_directory(&disk, signer, files, commit_index, index_secret)
        .with_context(|| format!("cannot write {data_directory:?}; repeat with --move-aside"))?;
    let last_height = verification.height + appended.len() as u64;
    Ok(RestoreReport { verification, previous_directory, last_height })
}

fn open_disk(directory: &Path) -> Result<Arc<dyn Disk>> {
    create_directory(directory, Access::OwnerOnly).context("cannot create the data directory")?;
    Ok(Arc::new(FileSystemDisk::new(directory).context("the replica must be stopped")?))
}

/// Renames `directory` and creates an empty one, whose creation also makes the rename durable.
///
/// A symbolic link stays, since renaming it would move the replica to the link's file system.
fn move_aside(directory: &Path) -> Result<PathBuf> {
    let directory = &fs::canonicalize(directory)?;
    let suffix = format!("{MOVED_PREFIX}{}", Timestamp::now().strftime("%Y%m%dT%H%M%S%.3fZ"));
    let path = directory.with_added_extension(suffix);
    fs::rename(directory, &path)
        .with_context(|| format!("cannot rename {directory:?} to {path:?}"))?;
    create_directory(directory, Access::OwnerOnly)?;
    Ok(path)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn move_aside_renames_the_target_of_a_symbolic_link() {
        let directory = tempfile::tempdir().unwrap();
        let [link, target] = ["data", "volume"].map(|name| directory.path().join(name));
        open_disk(&target).unwrap().create("identity").unwrap();
        std::os::unix::fs::symlink(&target, &link).unwrap();
        let previous_directory = move_aside(&link).unwrap();
        assert!(previous_directory.join("identity").exists());
        open_disk(&link).unwrap().create("restored").unwrap();
        assert_eq!(open_disk(&target).unwrap().list().unwrap(), ["restored"]);
    }
}
