//! The file that binds a data directory to one replica of one ledger.

use std::io;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use zledger_consensus::DiskOrigin;
use zledger_storage::{Disk, Log};
use zledger_types::encoding::{Format, Tag};
use zledger_types::{Hash, RegionId, Signer};

const FILE_NAME: &str = "identity";

/// Stored with its own hash appended.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Identity {
    ledger: Hash,
    region: RegionId,
    replica: u8,
    is_replacement: bool,
    /// Keys the hash of the id index, so that no client can choose colliding ids.
    pub index_secret: [u8; 16],
}

impl Format for Identity {
    const TAG: Tag = Tag::ReplicaIdentity;
}

/// Prepares the empty directory `disk` for `signer`'s replica. `index_secret` must be random.
///
/// A replica never does this by itself, because an empty directory may be a lost one.
pub fn format_directory(
    disk: &Arc<dyn Disk>,
    signer: &Signer,
    origin: DiskOrigin,
    index_secret: [u8; 16],
) -> io::Result<()> {
    if let Some(name) = disk.list()?.first() {
        let message = format!("the data directory is not empty: it contains {name:?}");
        return Err(io::Error::new(io::ErrorKind::AlreadyExists, message));
    }
    Log::format(disk)?;
    let Signer { ledger, region, replica, .. } = *signer;
    let is_replacement = origin == DiskOrigin::Replaced;
    let identity = Identity { ledger, region, replica, is_replacement, index_secret };
    let file = disk.create(FILE_NAME)?;
    file.write_at(0, &[&identity.encode()[..], &identity.compute_hash().0].concat())?;
    file.sync()?;
    disk.sync_directory()
}

impl Identity {
    /// Reads the file, and checks that it belongs to `signer`'s replica.
    pub fn load(disk: &dyn Disk, signer: &Signer) -> io::Result<Self> {
        let file = disk.open(FILE_NAME).map_err(|error| {
            io::Error::new(error.kind(), format!("the data directory is not formatted: {error}"))
        })?;
        let mut bytes = vec![0; file.get_length()?.min(4096) as usize];
        file.read_at(0, &mut bytes)?;
        let identity = match bytes.split_last_chunk() {
            Some((body, hash)) if zledger_merkle::hash_leaf(body).0 == *hash => Self::decode(body)?,
            _ => return Err(io::Error::new(io::ErrorKind::InvalidData, "corrupt identity file")),
        };
        let Self { ledger, region, replica, .. } = identity;
        if (ledger, region, replica) != (signer.ledger, signer.region, signer.replica) {
            return Err(io::Error::other(format!(
                "the data directory belongs to replica {replica} of region {region} in ledger \
                 {ledger}; expected replica {} of region {} in ledger {}",
                signer.replica, signer.region, signer.ledger
            )));
        }
        Ok(identity)
    }

    pub fn get_origin(&self) -> DiskOrigin {
        if self.is_replacement { DiskOrigin::Replaced } else { DiskOrigin::Existing }
    }
}
