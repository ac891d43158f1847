//! A write-behind file of checksummed blocks, on which the other derived files are built.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;

use bytes::{Bytes, BytesMut};
use parking_lot::Mutex;

use crate::Disk;
use crate::disk::PHYSICAL_SECTOR_SIZE;
use crate::error::FailureLatch;
use crate::format::{
    CHECKSUM_SIZE, HEADER_SIZE, Magic, StoredFile, compute_checksum, encode_header, strip_checksum,
};
use zledger_flow_control::trace::{self, Parameter};

/// The buffer grows by chunks of this size, so an append never copies earlier data.
const CHUNK_SIZE: usize = 64 << 10;
/// If no sync drains the buffer before it reaches this size, the appender writes it.
const MAX_BUFFERED_BYTES: u64 = 32 << 20;
/// The unit of read-ahead. Larger reads of a cold outbox delay the log's syncs during a drain.
const READ_AHEAD_BYTES: u64 = 256 << 10;

/// Offsets exclude the file header.
#[derive(Debug)]
pub(super) struct BlockFile {
    file: StoredFile,
    /// The header that `open` left in the file.
    header: Vec<u8>,
    /// Never locked during I/O.
    buffer: Mutex<Buffer>,
    /// Serializes the writes of the buffer to the file.
    write_lock: Mutex<()>,
    /// Locked during a sync.
    synced_length: Mutex<u64>,
    failure: FailureLatch,
}

/// The blocks that are not in the file yet. No block straddles two chunks.
#[derive(Debug, Default)]
struct Buffer {
    /// Immutable chunks with their offsets. A chunk is removed after it was written.
    frozen_chunks: VecDeque<(u64, Bytes)>,
    active_chunk: BytesMut,
    active_offset: u64,
}

impl BlockFile {
    /// Opens the file and truncates it to `length` bytes, or creates it if `length` is 0.
    pub fn open(
        disk: &dyn Disk,
        name: &str,
        magic: Magic,
        item_size: u64,
        length: u64,
        owner: u64,
    ) -> io::Result<Self> {
        let file = if length == 0 {
            let file = StoredFile::create(disk, name, magic, [item_size, owner])?;
            disk.sync_directory()?;
            file
        } else {
            open_truncated(disk, name, magic, item_size, length, owner)?
        };
        file.disable_read_ahead();
        Ok(Self {
            file,
            header: encode_header(magic, [item_size, owner]),
            buffer: Mutex::new(Buffer { active_offset: length, ..Buffer::default() }),
            write_lock: Mutex::default(),
            synced_length: Mutex::new(length),
            failure: FailureLatch::default(),
        })
    }

    pub fn get_name(&self) -> &str {
        self.file.get_name()
    }

    pub fn get_length(&self) -> u64 {
        self.buffer.lock().get_end_offset()
    }

    /// Appends `data` and its checksum, and returns the new length.
    pub fn append_block(&self, data: &[u8]) -> io::Result<u64> {
        self.failure.check_healthy()?;
        let mut buffer = self.buffer.lock();
        let checksum = compute_checksum([0, buffer.get_end_offset()], data);
        buffer.reserve(data.len() + CHECKSUM_SIZE);
        buffer.active_chunk.extend_from_slice(data);
        buffer.active_chunk.extend_from_slice(&checksum);
        let (written_length, length) = (buffer.get_start_offset(), buffer.get_end_offset());
        drop(buffer);
        if length - written_length > MAX_BUFFERED_BYTES {
            self.write_buffer()?;
        }
        Ok(length)
    }

    /// Returns the data of the block that occupies `range`.
    pub fn read_block(&self, range: Range<u64>) -> io::Result<Vec<u8>> {
        let (file_offset, position) = (HEADER_SIZE.saturating_add(range.start), [0, range.start]);
        let buffered_block = self.buffer.lock().get_range(&range).map(<[u8]>::to_vec);
        let block = buffered_block.map_or_else(|| self.read_written_bytes(range), Ok)?;
        self.file.verify_block(file_offset, block, position)
    }

    /// Returns the bytes of `range`, which lies within one block, without verifying them.
    pub fn read_unverified(&self, range: Range<u64>) -> io::Result<Vec<u8>> {
        let buffered = self.buffer.lock().get_range(&range).map(<[u8]>::to_vec);
        let (offset, size) = (HEADER_SIZE.saturating_add(range.start), range.end - range.start);
        buffered.map_or_else(|| self.file.read_bytes(offset, size as usize), Ok)
    }

    /// The header is read last, because a copy over the file writes it first.
    fn read_written_bytes(&self, range: Range<u64>) -> io::Result<Vec<u8>> {
        let size = (range.end - range.start) as usize;
        let bytes = self.file.read_bytes(HEADER_SIZE.saturating_add(range.start), size)?;
        let mut header = [0; HEADER_SIZE as usize];
        self.file.read_exact(0, &mut header)?;
        if self.header != header {
            return Err(self
                .file
                .create_corruption_error(0, "the header changed after the file was opened"));
        }
        self.read_ahead(range);
        Ok(bytes)
    }

    /// Prefetches the unit after the one that a read of `range` has entered. The rule has no state,
    /// so it serves any number of sequential readers, such as a backlog's sender and its executor.
    fn read_ahead(&self, range: Range<u64>) {
        let size = trace::get_override(Parameter::ReadAheadBytes).unwrap_or(READ_AHEAD_BYTES);
        let [first, last] = [range.start, range.end].map(|offset| offset / size);
        if first < last {
            let start = HEADER_SIZE + (last + 1) * size;
            self.file.prefetch_range(start..start + size);
        }
    }

    /// Returns the data of the blocks between consecutive `offsets`, with one read if all are written.
    pub fn read_blocks(&self, offsets: &[u64]) -> io::Result<Vec<Bytes>> {
        let ranges = offsets.array_windows().map(|&[start, end]| start.min(end)..end);
        let (Some(&start), Some(&end)) = (offsets.first(), offsets.last()) else {
            return Ok(Vec::new());
        };
        if !offsets.is_sorted() || end > self.buffer.lock().get_start_offset() {
            return ranges.map(|range| self.read_block(range).map(Bytes::from)).collect();
        }
        let bytes = Bytes::from(self.read_written_bytes(start..end)?);
        let verify_block = |range: Range<u64>| {
            let block = &bytes[(range.start - start) as usize..(range.end - start) as usize];
            let data = strip_checksum([0, range.start], block).ok_or_else(|| {
                self.file.create_corruption_error(HEADER_SIZE + range.start, "checksum mismatch")
            })?;
            Ok(bytes.slice_ref(data))
        };
        ranges.map(verify_block).collect()
    }

    pub fn sync(&self) -> io::Result<()> {
        let mut synced_length = self.synced_length.lock();
        let length = self.write_buffer()?;
        if length > *synced_length {
            self.failure.run_guarded(|| self.file.sync())?;
            *synced_length = length;
        }
        Ok(())
    }

    /// Frees the whole sectors before `offset`. To zero a part of a sector, the file system would
    /// have to read it, and an unreadable one would then count as a failed write.
    pub fn discard_before(&self, offset: u64) -> io::Result<()> {
        let written_length = self.buffer.lock().get_start_offset();
        let sector_size = PHYSICAL_SECTOR_SIZE as u64;
        let start = HEADER_SIZE.next_multiple_of(sector_size);
        let end = (HEADER_SIZE + offset.min(written_length)) / sector_size * sector_size;
        if start < end { self.file.deallocate(start..end) } else { Ok(()) }
    }

    /// Writes everything appended so far, and returns the length that covers it.
    fn write_buffer(&self) -> io::Result<u64> {
        let _write_guard = self.write_lock.lock();
        self.failure.run_guarded(|| {
            let mut buffer = self.buffer.lock();
            buffer.freeze_active_chunk();
            let (chunks, length) = (buffer.frozen_chunks.clone(), buffer.active_offset);
            drop(buffer);
            for (offset, chunk) in chunks {
                self.file.write_at(HEADER_SIZE + offset, &chunk)?;
                self.buffer.lock().frozen_chunks.pop_front();
            }
            Ok(length)
        })
    }
}

fn open_truncated(
    disk: &dyn Disk,
    name: &str,
    magic: Magic,
    item_size: u64,
    length: u64,
    owner: u64,
) -> io::Result<StoredFile> {
    let (file, [stored_item_size, stored_owner]) = StoredFile::open(disk, name, magic)?;
    if stored_item_size != item_size {
        let cause = format!("item size is {stored_item_size}, expected {item_size}");
        return Err(file.create_corruption_error(0, cause));
    }
    let (actual, expected) = (file.get_length()?, HEADER_SIZE.saturating_add(length));
    if actual < expected {
        return Err(file.create_corruption_error(actual, format!("expected {expected} bytes")));
    }
    // The truncation and the next append change a part of the last physical sector, which a device
    // refuses if that is unreadable.
    file.read_exact(expected - 1, &mut [0])?;
    file.set_length(expected)?;
    if stored_owner != owner {
        file.write_header(magic, [item_size, owner])?;
    }
    Ok(file)
}

impl Buffer {
    fn get_start_offset(&self) -> u64 {
        self.frozen_chunks.front().map_or(self.active_offset, |chunk| chunk.0)
    }

    fn get_end_offset(&self) -> u64 {
        self.active_offset + self.active_chunk.len() as u64
    }

    fn reserve(&mut self, size: usize) {
        if self.active_chunk.capacity() - self.active_chunk.len() < size {
            self.freeze_active_chunk();
            self.active_chunk = BytesMut::with_capacity(size.max(CHUNK_SIZE));
        }
    }

    fn freeze_active_chunk(&mut self) {
        if !self.active_chunk.is_empty() {
            let end_offset = self.get_end_offset();
            self.frozen_chunks.push_back((self.active_offset, self.active_chunk.split().freeze()));
            self.active_offset = end_offset;
        }
    }

    fn get_range(&self, range: &Range<u64>) -> Option<&[u8]> {
        let (offset, chunk): (u64, &[u8]) = if range.start >= self.active_offset {
            (self.active_offset, &self.active_chunk)
        } else {
            let position = self.frozen_chunks.partition_point(|chunk| chunk.0 <= range.start);
            let (offset, chunk) = &self.frozen_chunks[position.checked_sub(1)?];
            (*offset, chunk)
        };
        chunk.get((range.start - offset) as usize..(range.end - offset) as usize)
    }
}
