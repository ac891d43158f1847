//! `cluster.json`: the addresses and credentials that a client needs.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use crate::error::ConfigError;
use crate::files::{read_json, resolve_paths, write_json};
use crate::layout::{CREDENTIALS_DIRECTORY, get_client_credential};

/// The contents of `cluster.json`. On disk, paths are relative to the file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterFile {
    /// The certificate authority's certificate, as PEM.
    pub ca_certificate: PathBuf,
    /// The genesis record, as JSON.
    pub trust_root: PathBuf,
    /// The regions by name. Their indexes are in the trust root.
    pub regions: BTreeMap<String, RegionEntry>,
    /// Client credentials by name, such as `bank-17`. See [`Self::find_credential`].
    pub credentials: BTreeMap<String, Credential>,
}

/// One region of a [`ClusterFile`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RegionEntry {
    /// The numbers of the banks that are based in the region.
    pub banks: Vec<u16>,
    /// The replicas in index order.
    pub replicas: Vec<ReplicaEntry>,
}

/// One replica of a [`ClusterFile`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaEntry {
    /// The base URL of the HTTP API, such as `https://127.0.0.1:7100`.
    pub url: String,
    /// The replica's data directory, if it is on this machine.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub data_directory: Option<PathBuf>,
}

/// A certificate and its private key, as PEM files.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Credential {
    /// The certificate file.
    pub certificate: PathBuf,
    /// The private key file.
    pub key: PathBuf,
}

impl ClusterFile {
    /// The name of the file in a local cluster's directory.
    pub const FILE_NAME: &str = "cluster.json";

    /// Returns the path of the cluster file that `path` names: itself, or the one in that directory.
    pub fn resolve_path(path: &Path) -> PathBuf {
        if path.is_dir() { path.join(Self::FILE_NAME) } else { path.to_owned() }
    }

    /// Reads the file at `path` and makes every path in it absolute.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        let mut file: Self = read_json(path)?;
        let data_directories = file
            .regions
            .values_mut()
            .flat_map(|region| &mut region.replicas)
            .filter_map(|replica| replica.data_directory.as_mut());
        let credentials = file
            .credentials
            .values_mut()
            .flat_map(|credential| [&mut credential.certificate, &mut credential.key]);
        let roots = [&mut file.ca_certificate, &mut file.trust_root];
        resolve_paths(path, roots.into_iter().chain(data_directories).chain(credentials))?;
        Ok(file)
    }

    /// Returns the listed credential `name`, or else `credentials/NAME.pem` and `.key` in the trust
    /// root's directory, if that key exists.
    pub fn find_credential(&self, name: &str) -> Option<Credential> {
        self.credentials.get(name).cloned().or_else(|| {
            let credential = get_client_credential(self.trust_root.parent()?, name);
            credential.key.exists().then_some(credential)
        })
    }

    /// Lists, in order, the `NAME` of each `credentials/NAME.key` in the trust root's directory.
    pub fn list_key_names(&self) -> Vec<String> {
        let entries = std::fs::read_dir(self.trust_root.with_file_name(CREDENTIALS_DIRECTORY));
        let names = entries.into_iter().flatten().filter_map(|entry| {
            Some(entry.ok()?.file_name().to_str()?.strip_suffix(".key")?.to_owned())
        });
        BTreeSet::from_iter(names).into_iter().collect()
    }

    /// Writes the file to `path` atomically, with its paths unchanged.
    pub fn save(&self, path: &Path) -> Result<(), ConfigError> {
        write_json(path, self)
    }
}
