//! Keeps a replica stopped after its disk has failed a write or a sync, until an operator acts.
//!
//! The failing disk may lose the record too, so it is written to three directories, and any copy
//! prevents a start. The signing key's directory is usually on another disk. See
//! `journal/storage-faults.md`.

use std::path::PathBuf;
use std::sync::Mutex;
use std::{fmt, fs, io};

use anyhow::{Context, ensure};
use zledger_config::ServerConfig;
use zledger_config::layout::format_replica_name;

/// The exit code after a [`DiskFailure`]: `EX_IOERR`, which the systemd unit does not restart.
pub const DISK_FAILURE_EXIT_CODE: u8 = 74;

/// A recorded failure of the data directory's disk.
#[derive(Debug)]
pub struct DiskFailure {
    cause: String,
}

impl fmt::Display for DiskFailure {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "the disk of data_directory failed: {}. Replace it and run `zledger server --config \
             FILE --format replacement`, or repair it, reboot, and run `zledger server --config \
             FILE --clear-disk-failure`",
            self.cause
        )
    }
}

impl std::error::Error for DiskFailure {}

/// Fails with a [`DiskFailure`] if one is recorded for the replica of `config`.
pub fn check_disk_failure(config: &ServerConfig) -> Result<(), DiskFailure> {
    match list_record_paths(config).into_iter().find(|path| path.exists()) {
        None => Ok(()),
        Some(path) => {
            let cause = fs::read_to_string(&path).ok().filter(|cause| !cause.is_empty());
            Err(DiskFailure { cause: cause.unwrap_or_else(|| format!("{path:?} exists")) })
        }
    }
}

/// Lets the replica of `config` start again. It fails if no failure is recorded.
pub fn clear_disk_failure(config: &ServerConfig) -> anyhow::Result<()> {
    ensure!(check_disk_failure(config).is_err(), "no disk failure is recorded for this replica");
    remove_records(config)
}

pub(crate) fn remove_records(config: &ServerConfig) -> anyhow::Result<()> {
    for path in list_record_paths(config).into_iter().filter(|path| path.exists()) {
        fs::remove_file(&path)
            .and_then(|()| sync_parent_directory(&path))
            .with_context(|| format!("cannot remove {path:?}"))?;
    }
    Ok(())
}

/// Returns the function that records a failure and ends the process. It runs in the thread whose
/// operation failed, so no caller can ignore the error, and no restart or signal can precede it.
pub(crate) fn create_failure_handler(config: &ServerConfig) -> impl Fn(&io::Error) + use<> {
    let (paths, exit_lock) = (list_record_paths(config), Mutex::new(()));
    move |error| {
        let _exit_guard = exit_lock.lock();
        let failure = DiskFailure { cause: error.to_string() };
        // An empty or unsynced record may still persist, so nothing is removed after an error.
        for path in &paths {
            let result = fs::write(path, &failure.cause)
                .and_then(|()| fs::File::open(path)?.sync_all())
                .and_then(|()| sync_parent_directory(path));
            if let Err(error) = result {
                tracing::warn!(?path, %error, "cannot record the disk failure");
            }
        }
        tracing::error!(error = %failure, "the replica stopped");
        std::process::exit(DISK_FAILURE_EXIT_CODE.into());
    }
}

/// The failed disk is last, because a write to it may block.
fn list_record_paths(config: &ServerConfig) -> [PathBuf; 3] {
    let name = format!("disk-failure-{}", format_replica_name(&config.region, config.replica));
    [
        config.runtime_directory.join(&name),
        config.signing_key.with_file_name(&name),
        config.data_directory.join(&name),
    ]
}

fn sync_parent_directory(path: &std::path::Path) -> io::Result<()> {
    fs::File::open(path.parent().expect("a record is in a directory"))?.sync_all()
}
