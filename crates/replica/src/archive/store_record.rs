//! Tells a destination's store from whatever else may appear at its address, such as an empty mount
//! point.
//!
//! A store has a marker with a random id for each region. A replica records that id in its data
//! directory.

use std::io;

use bytes::Bytes;
use zledger_merkle::hash_leaf;
use zledger_storage::Disk;
use zledger_types::{Genesis, RegionId};

use super::{Archive, ArchiveStore, StoreError};
use crate::checksummed_file::{load_checksummed_file, replace_checksummed_file};

pub(super) const MARKER_SUFFIX: &str = "_store-id";
const MAX_MARKER_BYTES: u64 = 128;

pub(super) fn format_marker_name(genesis: &Genesis, region: RegionId) -> String {
    format!("{}/{}{MARKER_SUFFIX}", genesis.id(), genesis.get_region_name(region))
}

/// Returns the id in the marker `name`, if `store` has one.
pub(super) fn read_marker(
    store: &dyn ArchiveStore,
    name: &str,
) -> Result<Option<Bytes>, StoreError> {
    match store.read_object(name, 0..MAX_MARKER_BYTES) {
        Err(error) if error.is_absence() => Ok(None),
        result => result.map(|part| Some(part.bytes)),
    }
}

/// What a replica knows durably about the store at one address.
pub(super) struct StoreRecord {
    pub id: Bytes,
    /// The store had each object before this one.
    pub object_count: u64,
}

impl StoreRecord {
    /// The name follows from the address, so it outlasts a change of the other destinations.
    pub fn format_file_name(archive: &Archive, destination: usize) -> String {
        let address = archive.get_store(destination).get_address();
        let repeats = (0..destination).filter(|&it| archive.get_store(it).get_address() == address);
        let key = format!("{} {address}", repeats.count());
        format!("archive-store-{:.16}", hash_leaf(key.as_bytes()).to_string())
    }

    pub fn load(disk: &dyn Disk, name: &str) -> Option<Self> {
        let contents = load_checksummed_file(disk, name)?;
        let (object_count, id) = contents.split_first_chunk()?;
        Some(Self { id: id.to_vec().into(), object_count: u64::from_le_bytes(*object_count) })
    }

    pub fn save(&self, disk: &dyn Disk, name: &str) -> io::Result<()> {
        let contents = [&self.object_count.to_le_bytes(), &self.id[..]].concat();
        replace_checksummed_file(disk, name, &contents)
    }
}
