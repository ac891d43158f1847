//! The file that identifies each removed object, for a reader that has no sections.
//!
//! Two histories can have entries of the same index and term, so nothing else in a data directory
//! without derived files tells this log's object from one that a restore gave up.

use std::io;

use zledger_merkle::hash_leaf;
use zledger_storage::{Disk, File};
use zledger_types::Hash;

use super::Archive;
use crate::history::find_partition_point;

const FILE_NAME: &str = "archive-objects";
/// The last height (8 bytes), the hash of the last page, and a checksum (8 bytes).
const RECORD_BYTES: usize = 48;
const STEP_RECORD_COUNT: u64 = 4096;

/// One object of this log.
#[derive(Clone, Copy)]
pub(super) struct ObjectId {
    pub number: u64,
    last_height: u64,
    pub last_page_hash: Hash,
}

impl ObjectId {
    /// Returns the object that has the block at `height`, unless its record is absent or damaged.
    pub fn find(disk: &dyn Disk, height: u64) -> Option<Self> {
        let file = disk.open(FILE_NAME).ok()?;
        let count = file.get_length().ok()? / RECORD_BYTES as u64;
        let is_before = |number| Ok(Self::read(&*file, number)?.last_height < height);
        Self::read(&*file, find_partition_point(0..count, is_before).ok()?).ok()
    }

    fn read(file: &dyn File, number: u64) -> io::Result<Self> {
        let mut record = [0; RECORD_BYTES];
        file.read_at(number * RECORD_BYTES as u64, &mut record)?;
        let last_height = u64::from_le_bytes(record[..8].try_into().expect("it has 8 bytes"));
        let last_page_hash = Hash(record[8..40].try_into().expect("it has 32 bytes"));
        let id = Self { number, last_height, last_page_hash };
        if id.encode() == record { Ok(id) } else { Err(io::ErrorKind::InvalidData.into()) }
    }

    fn encode(&self) -> Vec<u8> {
        let fields = [&self.last_height.to_le_bytes()[..], &self.last_page_hash.0].concat();
        let checksum = hash_leaf(&[&self.number.to_le_bytes()[..], &fields].concat());
        [&fields[..], &checksum.0[..8]].concat()
    }
}

/// Keeps the file equal to the sections. Each process compares all of it once.
#[derive(Default)]
pub(super) struct ObjectListWriter {
    /// The number of records that are known to be durable and correct.
    pub record_count: u64,
}

impl ObjectListWriter {
    /// Verifies or writes some further records below `object_count`, and returns their size.
    pub fn extend_list(&mut self, archive: &Archive, object_count: u64) -> io::Result<u64> {
        let end_number = object_count.min(self.record_count + STEP_RECORD_COUNT);
        let mut expected = Vec::new();
        for number in self.record_count..end_number {
            let index = (number + 1) * archive.get_object_section_count() - 1;
            let section = archive.files.read_section(index)?;
            let (last_height, last_page_hash) = (section.totals.height, section.entries);
            expected.extend(ObjectId { number, last_height, last_page_hash }.encode());
        }
        let offset = self.record_count * RECORD_BYTES as u64;
        if let Err(error) = store_records(&*archive.disk, offset, &expected) {
            // The next attempt needs no sector of this file.
            self.record_count = 0;
            _ = archive.disk.remove(FILE_NAME);
            return Err(error);
        }
        self.record_count = end_number;
        Ok(expected.len() as u64)
    }
}

fn store_records(disk: &dyn Disk, offset: u64, records: &[u8]) -> io::Result<()> {
    let file = match disk.open(FILE_NAME) {
        Err(error) if error.kind() == io::ErrorKind::NotFound && offset == 0 => {
            disk.create(FILE_NAME)?
        }
        result => result?,
    };
    let mut stored = vec![0; records.len()];
    if file.read_at(offset, &mut stored).is_err() || stored != records {
        // Later records can be of another history.
        file.set_length(offset)?;
        file.write_at(offset, records)?;
    }
    file.sync()?;
    if offset == 0 { disk.sync_directory() } else { Ok(()) }
}
