//! The durable list of layers and checkpoints.
//!
//! Two files are overwritten in turn, so that a commit needs no rename or directory sync, and a
//! torn write leaves the previous manifest. Each contains a length, a CRC-32 and a [`Manifest`].

use std::io;
use std::sync::Arc;

use bytes::Buf;
use serde::{Deserialize, Serialize};
use zledger_storage::{Disk, File, open_for_overwrite};
use zledger_types::Hash;
use zledger_types::encoding::{Format, Tag};

use super::contents::PinnedCheckpoint;
use super::layer::LayerDescriptor;

const SLOT_NAMES: [&str; 2] = ["mirror-manifest-0", "mirror-manifest-1"];
const MAX_MANIFEST_BYTES: u64 = 16 << 20;

/// Its version also covers the formats of pages and layer indexes.
#[derive(Default, Serialize, Deserialize)]
pub struct Manifest {
    /// The id of the data directory, or the ledger id if the layers are legacy ones. Releases 0.1
    /// and 0.2 accept only the latter.
    pub owner: Hash,
    /// Increases by one with each commit.
    pub sequence: u64,
    /// Indexed by region, lowest first.
    pub layers: Vec<Vec<LayerDescriptor>>,
    pub checkpoints: Vec<PinnedCheckpoint>,
}

impl Format for Manifest {
    const TAG: Tag = Tag::MirrorManifest;
}

/// The two manifest files.
pub struct ManifestSlots([Arc<dyn File>; 2]);

impl ManifestSlots {
    pub fn open(disk: &dyn Disk) -> io::Result<Self> {
        let open_slot = |name| open_for_overwrite(disk, name);
        Ok(Self([open_slot(SLOT_NAMES[0])?, open_slot(SLOT_NAMES[1])?]))
    }

    /// Returns the newest valid manifest of any of `owners`, or an empty one.
    ///
    /// It is written again, because after a killed process or a failed sync it may be only in the
    /// page cache, and the next commit overwrites the other file.
    pub fn recover_latest(&self, owners: &[Hash]) -> io::Result<Manifest> {
        let Some(manifest) = self.read_latest(owners) else { return Ok(Manifest::default()) };
        self.write(&manifest).map(|()| manifest)
    }

    fn read_latest(&self, owners: &[Hash]) -> Option<Manifest> {
        (self.0.iter().filter_map(|file| read_slot(file.as_ref())))
            .filter(|manifest| owners.contains(&manifest.owner))
            .max_by_key(|manifest| manifest.sequence)
    }

    pub fn write(&self, manifest: &Manifest) -> io::Result<()> {
        let body = manifest.encode();
        let (length, checksum) = (body.len() as u32, crc32fast::hash(&body));
        let file = &self.0[(manifest.sequence % 2) as usize];
        file.write_at(0, &[&length.to_le_bytes()[..], &checksum.to_le_bytes(), &body].concat())?;
        file.sync()
    }
}

fn read_slot(file: &dyn File) -> Option<Manifest> {
    let mut contents = vec![0; file.get_length().ok()?.min(MAX_MANIFEST_BYTES) as usize];
    file.read_at(0, &mut contents).ok()?;
    let mut rest = &contents[..];
    let (length, checksum) = (rest.try_get_u32_le().ok()?, rest.try_get_u32_le().ok()?);
    let body = rest.get(..length as usize).filter(|body| crc32fast::hash(body) == checksum)?;
    Manifest::decode(body).ok()
}

#[cfg(test)]
mod tests {
    use zledger_storage::{Fault, MemoryDisk};

    use super::*;

    #[test]
    fn unreadable_slot_is_replaced() {
        // The encoding of this many checkpoints ends in the second physical sector.
        let checkpoints = vec![PinnedCheckpoint { number: 1, heads: Vec::new() }; 3000];
        let create_manifest = |sequence| Manifest {
            sequence,
            checkpoints: checkpoints.clone(),
            ..Manifest::default()
        };
        for offset in [0, 4096] {
            let disk = MemoryDisk::new();
            let slots = ManifestSlots::open(&disk).unwrap();
            (2..4).for_each(|sequence| slots.write(&create_manifest(sequence)).unwrap());
            disk.make_unreadable(SLOT_NAMES[1], offset).unwrap();
            let slots = ManifestSlots::open(&disk).unwrap();
            assert_eq!(slots.recover_latest(&[Hash::default()]).unwrap().sequence, 2);
            slots.write(&create_manifest(3)).unwrap();
            assert_eq!(slots.read_latest(&[Hash::default()]).unwrap().sequence, 3);
        }
    }

    #[test]
    fn recovered_manifest_survives_a_power_cut() {
        let recover_sequence = |disk: &MemoryDisk| {
            ManifestSlots::open(disk).unwrap().recover_latest(&[Hash::default()]).unwrap().sequence
        };
        for seed in 0..20 {
            let disk = MemoryDisk::new();
            let slots = ManifestSlots::open(&disk).unwrap();
            // The process is killed between the write and the sync.
            disk.set_fault(Some(Fault::FailAfter(1)));
            slots.write(&Manifest { sequence: 1, ..Manifest::default() }).unwrap_err();
            disk.set_fault(None);
            assert_eq!(recover_sequence(&disk), 1);
            disk.crash(seed);
            assert_eq!(recover_sequence(&disk), 1, "seed {seed}");
        }
    }
}
