//! The `[archive]` table of a replica's configuration.

use std::path::{Path, PathBuf};

use rustls::pki_types::CertificateDer;
use serde::{Deserialize, Serialize};

use crate::error::{ConfigError, PathContext};
use crate::files::{Access, check_access, read_file};
use crate::tls;

/// Where a replica archives its old blocks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ArchiveConfig {
    /// How much of the newest log stays local although it is archived, if not 64 GiB.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub local_log_bytes: Option<u64>,
    /// In the order in which reads try them.
    pub destinations: Vec<DestinationConfig>,
}

/// One copy of the archive: a `directory` or an `s3` bucket.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DestinationConfig {
    /// An existing directory, usually on a mount of its own.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub directory: Option<PathBuf>,
    /// A bucket of an S3-compatible store.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub s3: Option<S3Config>,
    /// Whether the store keeps several copies by itself, so that it suffices alone.
    #[serde(default)]
    pub replicated: bool,
}

/// A bucket of an S3-compatible store.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct S3Config {
    /// The store's URL, without the bucket.
    pub endpoint: String,
    /// The region that requests are signed for.
    pub region: String,
    /// An existing bucket.
    pub bucket: String,
    /// The start of every object's key.
    #[serde(default)]
    pub prefix: String,
    /// A TOML file with `access_key_id` and `secret_access_key`.
    pub keys_file: PathBuf,
    /// An authority for `endpoint` besides the system's, as PEM.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ca_certificate: Option<PathBuf>,
    /// Whether `endpoint` may be `http://`, which sends every payment unencrypted.
    #[serde(default)]
    pub allow_http: bool,
}

/// The contents of [`S3Config::keys_file`].
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
#[allow(missing_docs, reason = "S3 defines the fields")]
pub struct S3Keys {
    pub access_key_id: String,
    pub secret_access_key: String,
}

/// The one location that a destination names.
#[derive(Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the fields of `DestinationConfig` describe the variants")]
pub enum ArchiveLocation<'a> {
    Directory(&'a Path),
    S3(&'a S3Config),
}

impl DestinationConfig {
    /// Fails unless exactly one of `directory` and `s3` is set.
    pub fn get_location(&self) -> Result<ArchiveLocation<'_>, String> {
        match (&self.directory, &self.s3) {
            (Some(path), None) => Ok(ArchiveLocation::Directory(path)),
            (None, Some(config)) => Ok(ArchiveLocation::S3(config)),
            _ => Err("an archive destination needs either directory or s3".to_owned()),
        }
    }
}

impl S3Config {
    /// Reads the keys, which only their owner may read.
    pub fn load_keys(&self) -> Result<S3Keys, ConfigError> {
        check_access(&self.keys_file, Access::OwnerOnly)?;
        // The parser's own message would quote the line with the secret.
        toml::from_slice(&read_file(&self.keys_file)?)
            .map_err(|_| {
                "expected exactly the strings access_key_id and secret_access_key".to_owned()
            })
            .with_path(&self.keys_file)
    }

    /// Reads [`Self::ca_certificate`], if it is set.
    pub fn load_ca_certificates(&self) -> Result<Vec<CertificateDer<'static>>, ConfigError> {
        self.ca_certificate.as_deref().map_or(Ok(Vec::new()), tls::load_certificates)
    }
}

impl ArchiveConfig {
    pub(crate) fn list_paths(&mut self) -> impl Iterator<Item = &mut PathBuf> {
        self.destinations.iter_mut().flat_map(|DestinationConfig { directory, s3, .. }| {
            let files = s3
                .iter_mut()
                .flat_map(|config| config.ca_certificate.iter_mut().chain([&mut config.keys_file]));
            directory.iter_mut().chain(files)
        })
    }

    pub(crate) fn validate(&self, data_directory: &Path) -> Result<(), String> {
        if self.destinations.is_empty() {
            return Err("archive.destinations is empty; remove [archive] to turn it off".to_owned());
        }
        for (index, destination) in self.destinations.iter().enumerate() {
            let location = destination.get_location()?;
            if self.destinations[..index]
                .iter()
                .any(|config| config.get_location().as_ref() == Ok(&location))
            {
                return Err(format!("archive destination {index} repeats an earlier one"));
            }
            match location {
                ArchiveLocation::Directory(path) if path.starts_with(data_directory) => {
                    return Err(format!("the archive {} is inside data_directory", path.display()));
                }
                ArchiveLocation::S3(S3Config { endpoint, allow_http, .. })
                    if !(endpoint.starts_with("https://")
                        || *allow_http && endpoint.starts_with("http://")) =>
                {
                    return Err(format!(
                        "the archive endpoint is {endpoint:?}; expected https://, or http:// with allow_http"
                    ));
                }
                _ => {}
            }
        }
        Ok(())
    }
}
