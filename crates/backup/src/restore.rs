//! Writes a replica's data directory from a backup. The replica rebuilds its derived files itself.

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use jiff::Timestamp;
use serde::Serialize;
use zledger_config::{Access, create_directory};
use zledger_replica::{RestoreScope, is_restore_entry, restore_directory};
use zledger_storage::{Disk, FileSystemDisk, Log, LogOptions};
use zledger_types::{Genesis, Signer};

use crate::copy::find_later_end;
use crate::{Archive, Clearance, Progress, Verification, verify_backup};

const ENTRIES_PER_WRITE: usize = 1024;

/// Where and how to restore.
#[derive(Clone, Copy, Debug)]
pub struct RestoreOptions<'a> {
    /// The replica's data directory.
    pub data_directory: &'a Path,
    /// The replica's rejoin watermark. A region's restore removes it, since it is ahead by design.
    pub watermark_path: &'a Path,
    /// Whether the rest of the region is restored too.
    pub scope: RestoreScope,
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
}

/// Verifies `archive`, and only then writes the data directory of `signer`'s replica.
pub fn restore_backup(
    archive: &Archive,
    genesis: &Arc<Genesis>,
    signer: &Signer,
    options: RestoreOptions<'_>,
    report_progress: Progress<'_>,
) -> Result<RestoreReport> {
    let RestoreOptions { data_directory, watermark_path, scope, moves_aside, index_secret } =
        options;
    let name = &archive.manifest.region;
    ensure!(
        archive.region == signer.region,
        "the backup is of {name}, which is not this replica's region"
    );
    let mut disk = open_disk(data_directory)?;
    let is_empty = disk.list()?.is_empty();
    ensure!(
        is_empty || moves_aside,
        "{data_directory:?} is not empty; pass --move-aside to rename it"
    );
    let verification = verify_backup(archive, genesis, report_progress)?;
    let mut appended = Vec::new();
    if scope == RestoreScope::Region {
        let clearance = Clearance::load(archive, &verification)?;
        if !clearance.accepts_rollback && !is_empty {
            require_no_later_blocks(archive, &disk, data_directory)?;
        }
        appended = clearance.create_entries(archive)?;
    }
    let previous_directory = (!is_empty).then(|| move_aside(data_directory)).transpose()?;
    if !is_empty {
        disk = open_disk(data_directory)?;
    }
    if scope == RestoreScope::Region && watermark_path.try_exists()? {
        fs::remove_file(watermark_path)
            .with_context(|| format!("cannot remove {watermark_path:?}"))?;
    }
    let files = archive.read_files().map(|entries| entries.map_err(std::io::Error::other));
    let files = files.chain(appended.chunks(ENTRIES_PER_WRITE).map(|chunk| Ok(chunk.to_vec())));
    restore_directory(&disk, signer, scope, files, verification.certified_height, index_secret)
        .with_context(|| format!("cannot write {data_directory:?}; repeat with --move-aside"))?;
    Ok(RestoreReport { verification, previous_directory })
}

/// The other regions know nothing of the blocks after the last head that reached them, which in an
/// outage can be hours of transfers. A surviving disk may have their only copy.
fn require_no_later_blocks(
    archive: &Archive,
    disk: &Arc<dyn Disk>,
    data_directory: &Path,
) -> Result<()> {
    let last = archive.read_last_entry()?.context("the backup is empty")?;
    let log = Log::open(disk.clone(), LogOptions::default());
    match log.and_then(|(_, log)| find_later_end(&log, &last)) {
        Ok(None) => Ok(()),
        // The directory was restored from this backup, and no leader has written to it since.
        Ok(Some(end)) if is_restore_entry(&end, &last) => Ok(()),
        Ok(Some(end)) => bail!(
            "the log in {data_directory:?} ends at height {} of term {}, after the backup's height \
             {} of term {}. Start no replica: extend the backup with `zledger backup create \
             --from-disk`, check it, and restore every host again. To lose those blocks instead, \
             run `zledger backup check --accept-rollback`",
            end.index,
            end.term,
            last.index,
            last.term
        ),
        // A backup cannot be extended from a corrupt or missing log.
        Err(error) if matches!(error.kind(), ErrorKind::InvalidData | ErrorKind::NotFound) => {
            Ok(())
        }
        Err(error) => Err(error).context(format!("cannot read the log in {data_directory:?}")),
    }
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
    let suffix = Timestamp::now().strftime("before-%Y%m%dT%H%M%S%.3fZ").to_string();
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
