//! Writes a replica's data directory from a backup. The replica rebuilds its derived files itself.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use jiff::Timestamp;
use serde::Serialize;
use zledger_config::{Access, ServerConfig, create_directory};
use zledger_replica::{RestoreScope, restore_directory};
use zledger_storage::{Disk, FileSystemDisk};
use zledger_types::{Genesis, Signer};

use crate::commit_record::CommitRecord;
use crate::host_check::{AcceptedLoss, HostFindings, check_host};
use crate::overlay::OverlayDisk;
use crate::surviving_log::MOVED_PREFIX;
use crate::verify::execute_backup;
use crate::{Archive, Clearance, Progress, Verification};

/// Replaces [`MOVED_PREFIX`] once an operator has accepted the loss of a directory's blocks, so that
/// no later backup or restore reads it.
const DISCARDED_PREFIX: &str = "discarded-";

const ENTRIES_PER_WRITE: usize = 1024;

/// Where and how to restore.
#[derive(Clone, Copy, Debug)]
pub struct RestoreOptions<'a> {
    /// The replica's configuration.
    pub config: &'a ServerConfig,
    /// The replica's rejoin watermark. A region's restore removes it, since it is ahead by design.
    pub watermark_path: &'a Path,
    /// Whether the rest of the region is restored too.
    pub scope: RestoreScope,
    /// Whether to rename a data directory that is not empty, instead of failing.
    pub moves_aside: bool,
    /// Whether a region's restore may lose what this host has beyond the backup.
    pub accepts_rollback: bool,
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
    /// The new paths of the directories that have, or may have had, blocks that the region has lost.
    pub discarded_directories: Vec<PathBuf>,
    /// Present for a region's restore.
    pub host: Option<HostFindings>,
}

/// Verifies `archive`, and only then writes the data directory of `signer`'s replica.
pub fn restore_backup(
    archive: &Archive,
    genesis: &Arc<Genesis>,
    signer: &Signer,
    options: RestoreOptions<'_>,
    report_progress: Progress<'_>,
) -> Result<RestoreReport> {
    let RestoreOptions { config, watermark_path, scope, moves_aside, index_secret, .. } = options;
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
    // The execution of a long history can outlast a clearance.
    let clearance =
        (scope == RestoreScope::Region).then(|| Clearance::load(archive)).transpose()?;
    let backup = execute_backup(archive, genesis, &[], report_progress)?;
    let (mut appended, mut loss) = (Vec::new(), AcceptedLoss::default());
    let mut commit_index = backup.verification.certified_height;
    if let Some(clearance) = clearance {
        clearance.require_match(&backup.verification)?;
        let disk = former_disk.clone();
        loss = check_host(archive, (genesis, signer), &backup, &clearance, disk, options)?;
        appended = clearance.create_entries(archive)?;
        // Every host gets this log. An uncommitted change would also need the former voters.
        commit_index = commit_index.max(backup.configuration_height);
    }

    let own_directory = fs::canonicalize(data_directory)?;
    let (mut previous_directory, mut discarded_directories) = (None, Vec::new());
    for directory in loss.directories.iter().filter(|it| **it != own_directory) {
        discarded_directories.push(discard_moved_directory(directory)?);
    }
    if loss.directories.contains(&own_directory) {
        previous_directory = Some(move_aside(data_directory, DISCARDED_PREFIX)?);
        discarded_directories.extend(previous_directory.clone());
    } else if !is_empty {
        previous_directory = Some(move_aside(data_directory, MOVED_PREFIX)?);
    }
    drop(former_disk);
    let disk = open_disk(data_directory)?;
    if let Some(listing) = loss.listing {
        listing.save(config)?;
    }
    if scope == RestoreScope::Region && watermark_path.try_exists()? {
        fs::remove_file(watermark_path)
            .with_context(|| format!("cannot remove {watermark_path:?}"))?;
    }
    if scope == RestoreScope::Region {
        CommitRecord::remove(config, signer)?;
    }
    let files = archive.read_files().map(|entries| entries.map_err(std::io::Error::other));
    let files = files.chain(appended.chunks(ENTRIES_PER_WRITE).map(|chunk| Ok(chunk.to_vec())));
    restore_directory(&disk, signer, scope, files, commit_index, index_secret)
        .with_context(|| format!("cannot write {data_directory:?}; repeat with --move-aside"))?;
    Ok(RestoreReport {
        verification: backup.verification,
        previous_directory,
        discarded_directories,
        host: (scope == RestoreScope::Region).then_some(loss.findings),
    })
}

fn discard_moved_directory(directory: &Path) -> Result<PathBuf> {
    let name = directory.file_name().unwrap_or_default().to_string_lossy();
    let (stem, time) =
        name.rsplit_once(MOVED_PREFIX).context("the directory was not moved aside")?;
    let path = directory.with_file_name(format!("{stem}{DISCARDED_PREFIX}{time}"));
    fs::rename(directory, &path)
        .with_context(|| format!("cannot rename {directory:?} to {path:?}"))?;
    Ok(path)
}

fn open_disk(directory: &Path) -> Result<Arc<dyn Disk>> {
    create_directory(directory, Access::OwnerOnly).context("cannot create the data directory")?;
    Ok(Arc::new(FileSystemDisk::new(directory).context("the replica must be stopped")?))
}

/// Renames `directory` and creates an empty one, whose creation also makes the rename durable.
///
/// A symbolic link stays, since renaming it would move the replica to the link's file system.
fn move_aside(directory: &Path, prefix: &str) -> Result<PathBuf> {
    let directory = &fs::canonicalize(directory)?;
    let suffix = format!("{prefix}{}", Timestamp::now().strftime("%Y%m%dT%H%M%S%.3fZ"));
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
        let previous_directory = move_aside(&link, MOVED_PREFIX).unwrap();
        assert!(previous_directory.join("identity").exists());
        open_disk(&link).unwrap().create("restored").unwrap();
        assert_eq!(open_disk(&target).unwrap().list().unwrap(), ["restored"]);
    }
}
