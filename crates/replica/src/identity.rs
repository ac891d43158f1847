//! The record that binds a data directory to one replica of one ledger, and holds what is known
//! about the directory's condition.
//!
//! It is stored twice, so that corruption to one copy costs the replica nothing. The copies have a
//! fixed size and are overwritten one after the other, which also works on a full disk.

use std::io;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use zledger_consensus::DiskOrigin;
use zledger_merkle::hash_leaf;
use zledger_storage::{Disk, Log, is_damage, is_read_error, open_for_overwrite};
use zledger_types::encoding::{Format, Tag};
use zledger_types::{DiskAttestation, Hash, ProtocolVersion, Quarantine, RegionId, Signer};

use crate::host_record::{KeyDirectory, reset_host_record};

const FILE_NAMES: [&str; 2] = ["identity", "identity.copy"];
/// The hash of the rest (32), the encoding's length (2), the encoding, and zeros. With the hash
/// first, an update without long texts changes one sector, and so a power cut cannot tear it.
const FILE_SIZE: usize = 2048;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Identity {
    pub ledger: Hash,
    region: RegionId,
    replica: u8,
    /// Keys the hash of the id index, so that no client can choose colliding ids.
    pub index_secret: [u8; 16],
    /// Whether the directory was formatted for a new cluster, and not opened since.
    pub is_unused: bool,
    /// Returns to `Existing` when the replica is recovered. `Joined` is stored as `RolledBack`, with
    /// a 1 in the byte after `epoch_id`.
    pub origin: DiskOrigin,
    /// Whether corruption was detected, and the next start must locate and repair it.
    pub is_corrupted: bool,
    /// Whether the derived files must be discarded, even if they appear intact.
    pub needs_rebuild: bool,
    pub damage_count: u64,
    pub last_damage: Option<String>,
    pub quarantine: Option<Quarantine>,
    /// Only release 0.3 and earlier use it.
    unrecorded_attestation: Option<DiskAttestation>,
    /// The highest version of an entry that was written to the log. It is stored as the encoding's
    /// version, so that an older release refuses the directory before it reads anything else.
    #[serde(skip)]
    pub version: ProtocolVersion,
    /// See [`Epoch::id`](zledger_consensus::Epoch::id). Version 1 lacks it, so it is stored in the 8
    /// bytes after the encoding.
    #[serde(skip)]
    pub epoch_id: u64,
}

impl Format for Identity {
    const TAG: Tag = Tag::ReplicaIdentity;

    fn get_version(&self) -> ProtocolVersion {
        self.version
    }
}

/// Prepares the empty directory `disk` for `signer`'s replica. `index_secret` must be random.
///
/// A replica never does this by itself, because an empty directory may be a lost one.
pub fn format_directory(
    disk: &Arc<dyn Disk>,
    key_directory: &KeyDirectory,
    signer: &Signer,
    origin: DiskOrigin,
    index_secret: [u8; 16],
) -> io::Result<()> {
    if let Some(name) = disk.list()?.first() {
        let message = format!("the data directory is not empty: it contains {name:?}");
        return Err(io::Error::new(io::ErrorKind::AlreadyExists, message));
    }
    let is_unused = origin == DiskOrigin::Existing;
    if is_unused {
        reset_host_record(key_directory, signer)?;
    }
    Log::format(disk)?;
    Identity { is_unused, ..Identity::new(signer, origin, index_secret) }.store(&**disk)
}

/// Returns whether the directory `disk` has an identity, and is not waiting to rejoin after a loss.
pub fn has_rejoined(disk: &dyn Disk) -> io::Result<bool> {
    let copies = [read_copy(disk, FILE_NAMES[0])?, read_copy(disk, FILE_NAMES[1])?];
    let identity = copies.into_iter().flatten().reduce(Identity::merge_copy);
    Ok(identity.is_some_and(|it| it.origin == DiskOrigin::Existing))
}

impl Identity {
    pub fn new(signer: &Signer, origin: DiskOrigin, index_secret: [u8; 16]) -> Self {
        Self {
            ledger: signer.ledger,
            region: signer.region,
            replica: signer.replica,
            index_secret,
            is_unused: false,
            origin,
            is_corrupted: false,
            needs_rebuild: false,
            damage_count: 0,
            last_damage: None,
            quarantine: None,
            unrecorded_attestation: None,
            version: ProtocolVersion::V1,
            epoch_id: 0,
        }
    }

    /// Reads the intact copies, and checks that they belong to `signer`'s replica. If there is none,
    /// a [read error](is_read_error) is returned, because that copy may be intact.
    pub fn load(disk: &dyn Disk, signer: &Signer) -> io::Result<Option<Self>> {
        let (mut copies, mut read_error) = (Vec::new(), None);
        for name in FILE_NAMES {
            match try_read_copy(disk, name) {
                Err(error) if is_read_error(&error) => read_error = Some(error),
                result => copies.extend(result?),
            }
        }
        copies.iter().try_for_each(|copy| copy.check_owner(signer))?;
        match (copies.into_iter().reduce(Self::merge_copy), read_error) {
            (None, Some(error)) => Err(error),
            (identity, _) => Ok(identity),
        }
    }

    /// Intact copies differ after an interrupted update, when either is valid, or because one is
    /// stale. Nothing shows which is newer, so every finding of either holds.
    fn merge_copy(self, other: Self) -> Self {
        let get_severity = |origin: &DiskOrigin| match origin {
            DiskOrigin::Existing => 0,
            DiskOrigin::Joined => 1,
            DiskOrigin::Replaced => 2,
            DiskOrigin::Reformatted => 3,
            DiskOrigin::RolledBack => 4,
        };
        let (damage_count, last_damage) =
            (self.damage_count, self.last_damage).max((other.damage_count, other.last_damage));
        Self {
            is_unused: self.is_unused && other.is_unused,
            origin: std::cmp::max_by_key(self.origin, other.origin, get_severity),
            is_corrupted: self.is_corrupted || other.is_corrupted,
            needs_rebuild: self.needs_rebuild || other.needs_rebuild,
            damage_count,
            last_damage,
            quarantine: self.quarantine.or(other.quarantine),
            epoch_id: self.epoch_id.max(other.epoch_id),
            version: self.version.max(other.version),
            ..self
        }
    }

    fn check_owner(&self, signer: &Signer) -> io::Result<()> {
        let Self { ledger, region, replica, .. } = *self;
        if (ledger, region, replica) != (signer.ledger, signer.region, signer.replica) {
            return Err(io::Error::other(format!(
                "the data directory belongs to replica {replica} of region {region} in ledger \
                 {ledger}; expected replica {} of region {} in ledger {}",
                signer.replica, signer.region, signer.ledger
            )));
        }
        Ok(())
    }

    /// Returns the name of a copy that is corrupt or missing.
    pub fn find_corrupted_copy(disk: &dyn Disk) -> io::Result<Option<&'static str>> {
        for name in FILE_NAMES {
            if read_copy(disk, name)?.is_none() {
                return Ok(Some(name));
            }
        }
        Ok(None)
    }

    /// Writes both copies durably. A corrupted one goes first, so that one is always intact.
    pub fn store(&self, disk: &dyn Disk) -> io::Result<()> {
        let has_joined = self.origin == DiskOrigin::Joined;
        let origin = if has_joined { DiskOrigin::RolledBack } else { self.origin };
        let encoding = Self { origin, ..self.clone() }.encode();
        let mut bytes = [&(encoding.len() as u16).to_le_bytes()[..], &encoding].concat();
        bytes.extend(self.epoch_id.to_le_bytes());
        bytes.push(has_joined.into());
        assert!(bytes.len() + size_of::<Hash>() <= FILE_SIZE, "every stored text is bounded");
        bytes.resize(FILE_SIZE - size_of::<Hash>(), 0);
        let bytes = [&hash_leaf(&bytes).0[..], &bytes].concat();
        let mut names = FILE_NAMES;
        if Self::find_corrupted_copy(disk)? == Some(names[1]) {
            names.reverse();
        }
        for name in names {
            let file = open_for_overwrite(disk, name)?;
            file.write_at(0, &bytes)?;
            file.sync()?;
            disk.sync_directory()?;
        }
        Ok(())
    }
}

/// Returns `None` if the copy is damaged or unreadable.
fn read_copy(disk: &dyn Disk, name: &str) -> io::Result<Option<Identity>> {
    match try_read_copy(disk, name) {
        Err(error) if is_read_error(&error) => Ok(None),
        result => result,
    }
}

fn try_read_copy(disk: &dyn Disk, name: &str) -> io::Result<Option<Identity>> {
    let mut bytes = [0; FILE_SIZE];
    match disk.open(name).and_then(|file| file.read_at(0, &mut bytes)) {
        Err(error) if is_damage(&error) && !is_read_error(&error) => return Ok(None),
        result => result?,
    }
    let (hash, body) = bytes.split_at(size_of::<Hash>());
    let length = usize::from(u16::from_le_bytes([body[0], body[1]]));
    let encoding = body[2..].get(..length).filter(|_| hash_leaf(body).0 == hash);
    let decode = |encoding| {
        let version = ProtocolVersion::of_encoding(encoding);
        let epoch_bytes = body.get(2 + length..).and_then(<[u8]>::first_chunk);
        let has_joined = body.get(2 + length + size_of::<u64>()) == Some(&1);
        Identity::decode(encoding).map(|identity| Identity {
            origin: if has_joined { DiskOrigin::Joined } else { identity.origin },
            epoch_id: epoch_bytes.map_or(0, |bytes| u64::from_le_bytes(*bytes)),
            version,
            ..identity
        })
    };
    // An intact copy of another format version is not damage, and must not be replaced.
    encoding.map(decode).transpose().map_err(io::Error::other)
}

#[cfg(test)]
mod tests {
    use zledger_storage::{Fault, MemoryDisk};
    use zledger_types::SigningKey;

    use super::*;

    #[test]
    fn power_cut_during_an_update_is_not_reported_as_corruption() {
        let key = SigningKey::from_bytes(&[1; 32]);
        let signer = Signer { ledger: Hash::default(), region: RegionId(0), replica: 0, key };
        for seed in 0..200 {
            let disk = MemoryDisk::new();
            Identity::new(&signer, DiskOrigin::Replaced, [2; 16]).store(&disk).unwrap();
            disk.set_fault(Some(Fault::FailAfter(seed % 5)));
            Identity::new(&signer, DiskOrigin::Existing, [2; 16]).store(&disk).unwrap_err();
            disk.crash(seed);
            assert_eq!(Identity::find_corrupted_copy(&disk).unwrap(), None, "seed {seed}");
        }
    }

    #[test]
    fn unreadable_copy_is_replaced() {
        let key = SigningKey::from_bytes(&[1; 32]);
        let signer = Signer { ledger: Hash::default(), region: RegionId(0), replica: 0, key };
        let (identity, disk) =
            (Identity::new(&signer, DiskOrigin::Existing, [2; 16]), MemoryDisk::new());
        identity.store(&disk).unwrap();
        for name in FILE_NAMES {
            disk.make_unreadable(name, 0).unwrap();
            identity.store(&disk).unwrap();
            assert_eq!(Identity::find_corrupted_copy(&disk).unwrap(), None);
        }
    }
}
