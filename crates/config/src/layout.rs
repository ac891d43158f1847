//! The names of the files that [`NewLedger::save`](crate::NewLedger::save) writes under a root
//! directory.

use std::path::{Path, PathBuf};

use crate::cluster_file::Credential;

/// The genesis record.
pub const TRUST_ROOT_FILE: &str = "trust-root.json";
/// The certificate authority's certificate.
pub const CA_CERTIFICATE_FILE: &str = "ca.pem";
/// The certificates of a new authority and of its predecessor.
pub const CA_BUNDLE_FILE: &str = "ca-bundle.pem";
/// The certificate authority's private key.
pub const CA_KEY_FILE: &str = "ca.key";
/// The directory of the client credentials.
pub const CREDENTIALS_DIRECTORY: &str = "credentials";
/// The parent of the replicas' directories.
pub const REPLICAS_DIRECTORY: &str = "replicas";

/// Returns the paths of the certificate authority's files.
pub fn get_authority(root: &Path) -> Credential {
    Credential { certificate: root.join(CA_CERTIFICATE_FILE), key: root.join(CA_KEY_FILE) }
}

/// Returns the path of the signing request of the replica or principal called `name`.
pub fn get_request_path(directory: &Path, name: &str) -> PathBuf {
    directory.join(format!("{name}.csr"))
}

/// Returns the paths of the client credential called `name`.
pub fn get_client_credential(root: &Path, name: &str) -> Credential {
    let directory = root.join(CREDENTIALS_DIRECTORY);
    Credential {
        certificate: directory.join(format!("{name}.pem")),
        key: directory.join(format!("{name}.key")),
    }
}

/// Returns the name of the credential that approves a readmission in `region_name`.
pub fn format_operator_name(region_name: &str) -> String {
    format!("operator-{region_name}")
}

/// Returns the name of the directories that belong to replica `index` of `region_name`.
pub fn format_replica_name(region_name: &str, index: u8) -> String {
    format!("{region_name}-{index}")
}

/// The inverse of [`format_replica_name`].
pub fn parse_replica_name(name: &str) -> Result<(String, u8), &'static str> {
    let parts =
        name.split_once('-').and_then(|(region, index)| Some((region, index.parse().ok()?)));
    let is_region_name = |text: &str| {
        !text.is_empty() && text.bytes().all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9'))
    };
    (parts.filter(|(region, _)| is_region_name(region)))
        .map(|(region, index)| (region.to_owned(), index))
        .ok_or("expected REGION-INDEX, such as sg-0")
}

/// Returns the directory that holds the [`ReplicaFiles`] of replica `index` of `region_name`.
pub fn get_replica_directory(root: &Path, region_name: &str, index: u8) -> PathBuf {
    root.join(REPLICAS_DIRECTORY).join(format_replica_name(region_name, index))
}

/// The configuration and keys of one replica.
pub struct ReplicaFiles {
    /// The [`ServerConfig`](crate::ServerConfig).
    pub config: PathBuf,
    /// The TLS certificate and its key.
    pub credential: Credential,
    /// The key that signs receipts and heads.
    pub signing_key: PathBuf,
}

impl ReplicaFiles {
    /// Returns the paths in a replica's own `directory`.
    pub fn new(directory: &Path) -> Self {
        Self {
            config: directory.join("server.toml"),
            credential: Credential {
                certificate: directory.join("tls.pem"),
                key: directory.join("tls.key"),
            },
            signing_key: directory.join("signing.key"),
        }
    }
}
