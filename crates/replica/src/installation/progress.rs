//! The file that marks a directory as being installed, and lets a restart resume.

use std::io;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use zledger_merkle::hash_leaf;
use zledger_storage::Disk;
use zledger_types::encoding::{Format, Tag};
use zledger_types::{CertifiedStateRoot, ProtocolVersion, TreeHead};

pub(crate) const PROGRESS_NAME: &str = "installation";
const TEMPORARY_NAME: &str = "installation.tmp";

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Progress {
    /// The derived files are incomplete, and a start discards them.
    Started,
    /// The snapshot and the outboxes are stored, and the other files are valid up to these lengths.
    History(Box<HistoryPlan>, Vec<u8>),
    /// The peers could not supply the root's data. The replica executes the log instead.
    Abandoned,
}

/// What remains to be copied after the state. It is immutable, so no peer must retain anything.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct HistoryPlan {
    pub certified: Arc<CertifiedStateRoot>,
    pub peers: Vec<u8>,
    /// The index of the first block with the compact layout.
    pub compact_start: u64,
    /// The entries up to this height stay in the archive, unless the log already has them.
    pub archived_height: u64,
    pub checkpoints: TreeHead,
    /// By region.
    pub outcomes: Vec<TreeHead>,
    /// By region, the first hold batch that the snapshot needs.
    pub first_unresolved_channel_batches: Vec<u64>,
}

impl Format for Progress {
    const TAG: Tag = Tag::InstallationProgress;

    fn get_version(&self) -> ProtocolVersion {
        ProtocolVersion::V4
    }
}

impl Progress {
    /// Returns `None` without an installation. A corrupted file only loses the progress.
    pub fn load(disk: &dyn Disk) -> io::Result<Option<Self>> {
        let file = match disk.open(PROGRESS_NAME) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            result => result?,
        };
        let mut bytes = vec![0; file.get_length()? as usize];
        file.read_at(0, &mut bytes)?;
        let intact = bytes.split_first_chunk().filter(|(hash, rest)| hash_leaf(rest).0 == **hash);
        Ok(Some(intact.map_or(Ok(Self::Started), |(_, encoding)| Self::decode(encoding))?))
    }

    /// Replaces the file, atomically and durably.
    pub fn store(&self, disk: &dyn Disk) -> io::Result<()> {
        let file = disk.create(TEMPORARY_NAME)?;
        file.write_at(0, &[&self.compute_hash().0[..], &self.encode()].concat())?;
        file.sync()?;
        disk.rename(TEMPORARY_NAME, PROGRESS_NAME)?;
        disk.sync_directory()
    }

    pub fn remove(disk: &dyn Disk) -> io::Result<()> {
        disk.remove(PROGRESS_NAME)?;
        disk.sync_directory()
    }
}
