//! The data directory.

use std::fs::{self, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::Path;
use std::sync::Arc;

use anyhow::Context;
use zledger_config::{Access, ServerConfig, create_directory};
use zledger_replica::{DiskOrigin, KeyDirectory};
use zledger_storage::{Disk, FileSystemDisk};

use crate::{disk_failure, load_identity};

/// Prepares the empty data directory of `config`, and creates it if it is missing.
pub fn format_directory(config: &ServerConfig, origin: DiskOrigin) -> anyhow::Result<()> {
    let (_, signer) = load_identity(config)?;
    let directory = &config.data_directory;
    create_directory(directory, Access::Public).context("cannot create data_directory")?;
    let disk: Arc<dyn Disk> = Arc::new(FileSystemDisk::new(directory)?);
    zledger_replica::format_directory(
        &disk,
        &open_key_directory(config),
        &signer,
        origin,
        rand::random(),
    )
    .with_context(|| format!("cannot format {directory:?}"))?;
    disk_failure::remove_records(config)?;
    restrict_directory(directory)
}

/// Keeps other users out of a directory that is known to be a replica's. It holds every payment.
pub(crate) fn restrict_directory(directory: &Path) -> anyhow::Result<()> {
    if fs::metadata(directory)?.permissions().mode() & 0o077 != 0 {
        fs::set_permissions(directory, Permissions::from_mode(0o700))
            .with_context(|| format!("other users can access {directory:?}; run chmod 700"))?;
    }
    Ok(())
}

/// Opens the data directory of a replica that is to run. A failure of the disk ends the process.
pub(crate) fn open_disk(config: &ServerConfig) -> anyhow::Result<Arc<dyn Disk>> {
    disk_failure::check_disk_failure(config)?;
    let disk = FileSystemDisk::new(&config.data_directory)?;
    match disk.supports_direct_writes("identity") {
        Ok(true) => tracing::info!("the log and snapshots are written with direct I/O"),
        Ok(false) => tracing::warn!(
            "the log and snapshots are written through the page cache, which delays syncs. Direct \
             I/O needs Linux 6.1, and a file system that accepts it for sectors of 512 bytes"
        ),
        // Opening the replica reports or repairs that file.
        Err(_) => {}
    }
    Ok(Arc::new(disk.with_failure_handler(disk_failure::create_failure_handler(config))))
}

/// Opens the directory of the signing key, which several replicas may share.
pub(crate) fn open_key_directory(config: &ServerConfig) -> KeyDirectory {
    let path = config.signing_key.with_file_name(".");
    let [key_device, data_device] =
        [&path, &config.data_directory].map(|path| fs::metadata(path).ok().map(|it| it.dev()));
    let disk = match FileSystemDisk::open_shared(path) {
        Ok(disk) => Ok(Arc::new(disk) as Arc<dyn Disk>),
        Err(error) => Err(error.to_string()),
    };
    KeyDirectory { disk, is_on_data_volume: key_device == data_device }
}
