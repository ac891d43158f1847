//! Archive destinations in a directory or an S3-compatible store. Each has its own threads.

mod bucket;
mod call;
mod directory;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use anyhow::Context;
use zledger_config::{ArchiveConfig, ArchiveLocation, ServerConfig};
use zledger_replica::{ArchiveDestination, ArchiveSettings, ArchiveStore, StoreError};

use self::bucket::Bucket;
use self::directory::Directory;

/// Contacts no destination, because a replica must start while its archive is down.
pub fn build_archive_settings(config: Option<&ArchiveConfig>) -> anyhow::Result<ArchiveSettings> {
    let mut settings = ArchiveSettings::default();
    let Some(config) = config else { return Ok(settings) };
    settings.local_log_bytes = config.local_log_bytes.unwrap_or(settings.local_log_bytes);
    for destination in &config.destinations {
        let store: Arc<dyn ArchiveStore> =
            match destination.get_location().map_err(anyhow::Error::msg)? {
                ArchiveLocation::Directory(path) => Arc::new(Directory::new(path)),
                ArchiveLocation::S3(config) => {
                    Arc::new(Bucket::new(config).with_context(|| {
                        format!("cannot use the archive bucket {:?}", config.bucket)
                    })?)
                }
            };
        let is_replicated = destination.replicated;
        settings.destinations.push(ArchiveDestination { store, is_replicated });
    }
    Ok(settings)
}

/// Checks that each destination in `config` exists, and accepts its keys for a read.
pub fn check_archive(config: &ServerConfig) -> anyhow::Result<()> {
    for ArchiveDestination { store, .. } in
        build_archive_settings(config.archive.as_ref())?.destinations
    {
        match store.read_object("absent", 0..1) {
            Ok(_) | Err(StoreError::Missing(_)) => {}
            Err(error) => {
                return Err(error)
                    .context(format!("cannot read the archive {}", store.get_address()));
            }
        }
    }
    Ok(())
}
