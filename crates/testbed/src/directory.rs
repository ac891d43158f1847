//! The layout of a cluster's directory.
//!
//! The trust root and the replicas' directories are the only record of the topology. A marker file exists from before the first
//! file is written until every replica is formatted, so an interrupted creation starts over.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use zledger_config::layout::{
    CA_CERTIFICATE_FILE, CA_KEY_FILE, CREDENTIALS_DIRECTORY, REPLICAS_DIRECTORY, ReplicaFiles,
    TRUST_ROOT_FILE, get_replica_directory,
};
use zledger_config::{Access, ClusterFile, Credential};

use crate::disk::{self, DirectoryLock};
use crate::options::{ReplicaName, Topology};

pub(crate) const ENDPOINTS_FILE: &str = "endpoints.env";
const CREATION_FLAG_FILE: &str = ".creating";

/// Returns the topology of the cluster in `directory`, or `None` if none has been created there.
pub fn load_topology(directory: &Path) -> Result<Option<Topology>> {
    let path = directory.join(TRUST_ROOT_FILE);
    if !path.exists() || directory.join(CREATION_FLAG_FILE).exists() {
        return Ok(None);
    }
    let genesis = zledger_config::load_trust_root(&path)?;
    let names: Vec<_> = genesis.regions().iter().map(|region| &region.name).collect();
    let region = &genesis.regions()[0];
    let topology = Topology::new(
        &names,
        region.replica_keys.len().try_into()?,
        region.banks.len().try_into()?,
    );
    let standbys = (topology.replica_count..u8::MAX)
        .take_while(|&index| get_replica_directory(directory, &region.name, index).exists());
    Ok(Some(Topology { spare_count: standbys.count().try_into()?, ..topology }))
}

/// A cluster's directory, locked against a second supervisor.
pub(crate) struct ClusterDirectory {
    path: PathBuf,
    _lock: DirectoryLock,
}

impl ClusterDirectory {
    /// Creates the directory if it is missing, and locks it.
    pub(crate) fn open(path: &Path) -> Result<Self> {
        let lock = fs::create_dir_all(path)
            .and_then(|()| DirectoryLock::try_acquire(path))
            .with_context(|| format!("cannot open the cluster directory {}", path.display()))?
            .with_context(|| format!("a cluster is already running in {}", path.display()))?;
        Ok(Self { path: path.to_owned(), _lock: lock })
    }

    pub(crate) fn get_path(&self) -> &Path {
        &self.path
    }

    /// Removes the files whose presence tells scripts that the cluster serves.
    pub(crate) fn remove_client_files(&self) -> Result<()> {
        [ClusterFile::FILE_NAME, ENDPOINTS_FILE].into_iter().try_for_each(|name| {
            let path = self.path.join(name);
            disk::ignore_not_found(fs::remove_file(&path))
                .with_context(|| format!("cannot remove {}", path.display()))
        })
    }

    /// Marks the directory as incomplete. It fails if creation would overwrite unrelated files.
    pub(crate) fn begin_creation(&self) -> Result<()> {
        let flag_file = self.path.join(CREATION_FLAG_FILE);
        if !flag_file.exists() {
            let files = [ClusterFile::FILE_NAME, ENDPOINTS_FILE, CA_CERTIFICATE_FILE, CA_KEY_FILE];
            for name in files.into_iter().chain([CREDENTIALS_DIRECTORY, REPLICAS_DIRECTORY]) {
                ensure!(
                    !self.path.join(name).exists(),
                    "{} has {name} but no {TRUST_ROOT_FILE}",
                    self.path.display()
                );
            }
        }
        Ok(zledger_config::write_file(&flag_file, b"", Access::Public)?)
    }

    pub(crate) fn finish_creation(&self) -> Result<()> {
        // If the marker reappeared after a power loss, the next start would discard the ledger.
        fs::remove_file(self.path.join(CREATION_FLAG_FILE))
            .and_then(|()| fs::File::open(&self.path)?.sync_all())
            .with_context(|| {
                format!("cannot remove {CREATION_FLAG_FILE} from {}", self.path.display())
            })
    }
}

/// The files of one replica.
pub(crate) struct ReplicaPaths {
    pub(crate) config: PathBuf,
    pub(crate) log: PathBuf,
    pub(crate) credential: Credential,
    pub(crate) signing_key: PathBuf,
    pub(crate) data_directory: PathBuf,
    pub(crate) saved_data_directory: PathBuf,
}

impl ReplicaPaths {
    /// The path from a replica's own directory to the cluster's.
    pub(crate) const CLUSTER_DIRECTORY: &str = "../..";

    /// Returns the paths of `replica` for a cluster in `root`.
    pub(crate) fn new(root: &Path, replica: &ReplicaName) -> Self {
        Self::from_directory(&get_replica_directory(root, &replica.region, replica.index))
    }

    /// Returns the paths of the replica whose own directory is `directory`.
    pub(crate) fn from_directory(directory: &Path) -> Self {
        let ReplicaFiles { config, credential, signing_key } = ReplicaFiles::new(directory);
        Self {
            config,
            log: directory.join("server.log"),
            credential,
            signing_key,
            data_directory: directory.join("data"),
            saved_data_directory: directory.join("saved-data"),
        }
    }
}
