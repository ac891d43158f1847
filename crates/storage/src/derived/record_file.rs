//! An append-only sequence of variable-size records.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use zledger_merkle::{Hash, hash_leaf};

use super::ArrayFile;
use super::block_file::BlockFile;
use crate::Disk;
use crate::format::{CHECKSUM_SIZE, Magic};

const MAGIC: Magic = *b"ZLRECORD";

/// An append-only sequence of records, with 16 bytes of overhead each. It occupies the files
/// `NAME` and `NAME.offsets`.
///
/// Clones share the files. One thread appends, and any thread reads, syncs or discards.
#[derive(Clone, Debug)]
pub struct RecordFile {
    records: Arc<BlockFile>,
    /// The offset after each record. It is appended last, which publishes the record.
    end_offsets: ArrayFile<8>,
    /// The records before this index were discarded since the file was opened.
    first_index: Arc<AtomicU64>,
}

impl RecordFile {
    /// Opens the file and truncates it to `length` records, which must have been synced. Creates
    /// it if `length` is 0.
    pub fn open(disk: Arc<dyn Disk>, name: &str, length: u64, owner: u64) -> io::Result<Self> {
        let end_offsets = ArrayFile::open(disk.clone(), &format!("{name}.offsets"), length, owner)?;
        let byte_length = read_start_offset(&end_offsets, length)?;
        let records = Arc::new(BlockFile::open(&*disk, name, MAGIC, 0, byte_length, owner)?);
        Ok(Self { records, end_offsets, first_index: Arc::default() })
    }

    /// Appends `record`. Does I/O only if 32 MiB were appended without a sync.
    pub fn append(&self, record: &[u8]) -> io::Result<()> {
        self.end_offsets.append(&self.records.append_block(record)?.to_le_bytes())
    }

    /// Returns the record at `index`.
    ///
    /// A discarded record gives [`io::ErrorKind::NotFound`]. The discarded range is not stored, so
    /// after [`open`](Self::open) that holds only once the discard is repeated.
    pub fn read(&self, index: u64) -> io::Result<Bytes> {
        let result = self.read_unchecked(index);
        self.check_retained(index).and(result)
    }

    /// Returns the records at `indexes`, usually with two reads.
    pub fn read_range(&self, indexes: Range<u64>) -> io::Result<Vec<Bytes>> {
        let ends = self.end_offsets.read_range(indexes.start.saturating_sub(1)..indexes.end)?;
        let start_of_file = (indexes.start == 0).then_some(0);
        let offsets = start_of_file.into_iter().chain(ends.into_iter().map(u64::from_le_bytes));
        let result = self.records.read_blocks(&offsets.collect::<Vec<_>>());
        self.check_retained(indexes.start).and(result)
    }

    /// Returns `size` bytes of the record at `index`, from `end_distance` before its end. No checksum
    /// covers them, so the caller must verify them.
    pub fn read_part(&self, index: u64, end_distance: u32, size: u32) -> io::Result<Vec<u8>> {
        let end = u64::from_le_bytes(self.end_offsets.read(index)?);
        let start = end.saturating_sub(CHECKSUM_SIZE as u64 + u64::from(end_distance));
        self.records.read_unverified(start..start + u64::from(size.min(end_distance)))
    }

    /// Returns the hash of the last records of `indexes`, which tells this file from another.
    pub fn hash_tail(&self, indexes: Range<u64>) -> io::Result<Hash> {
        const RECORD_COUNT: u64 = 16;
        let start = indexes.start.max(indexes.end.saturating_sub(RECORD_COUNT));
        Ok(hash_leaf(&self.read_range(start.min(indexes.end)..indexes.end)?.concat()))
    }

    /// Runs after a read, which a concurrent discard may have made fail.
    fn check_retained(&self, index: u64) -> io::Result<()> {
        let first_index = self.first_index.load(Ordering::SeqCst);
        if index < first_index {
            let name = self.records.get_name();
            let message = format!("record {index} of {name} is discarded, first is {first_index}");
            return Err(io::Error::new(io::ErrorKind::NotFound, message));
        }
        Ok(())
    }

    /// Returns the number of records, including the discarded ones.
    pub fn len(&self) -> u64 {
        self.end_offsets.len()
    }

    /// Returns whether no record was ever appended.
    pub fn is_empty(&self) -> bool {
        self.end_offsets.is_empty()
    }

    /// Makes all earlier appends durable, without blocking the appender.
    pub fn sync(&self) -> io::Result<()> {
        self.records.sync()?;
        self.end_offsets.sync()
    }

    /// Returns the index of the first record that was not discarded through this handle.
    pub fn get_first_index(&self) -> u64 {
        self.first_index.load(Ordering::SeqCst)
    }

    /// Frees the disk space of the records before `index` by punching a hole, so the apparent file
    /// size stays. `index` must not exceed the `length` of any later [`open`](Self::open).
    /// Returns the size of the records that were not discarded before.
    pub fn discard_before(&self, index: u64) -> io::Result<u64> {
        let first_index = self.get_first_index();
        if index <= first_index {
            return Ok(0);
        }
        let [start, end] = [first_index, index]
            .map(|record_index| read_start_offset(&self.end_offsets, record_index));
        let (start, end) = (start?, end?);
        self.first_index.fetch_max(index, Ordering::SeqCst);
        self.records.discard_before(end).map(|()| end - start)
    }

    fn read_unchecked(&self, index: u64) -> io::Result<Bytes> {
        let end = u64::from_le_bytes(self.end_offsets.read(index)?);
        let start = read_start_offset(&self.end_offsets, index)?;
        self.records.read_block(start.min(end)..end).map(Bytes::from)
    }
}

fn read_start_offset(end_offsets: &ArrayFile<8>, index: u64) -> io::Result<u64> {
    index.checked_sub(1).map_or(Ok(0), |index| end_offsets.read(index).map(u64::from_le_bytes))
}
