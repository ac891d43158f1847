//! Snapshots: sequences of checksummed chunks that are published atomically.
//!
//! A snapshot is complete, or a delta that needs one earlier, complete snapshot: its base.

use std::io;
use std::sync::Arc;

use crate::Disk;
use crate::error::{FailureLatch, create_input_error};
use crate::format::{
    CHECKSUM_SIZE, HEADER_SIZE, Magic, StoredFile, compute_checksum, get_array,
    remove_obsolete_file,
};

const MAGIC: Magic = *b"ZLSNAPSH";
const NAME_PREFIX: &str = "snapshot-";
const TEMPORARY_NAME: &str = "snapshot.tmp";
const MAX_CHUNK_SIZE: usize = 1 << 30;
/// The length that marks the end, so that a file truncated between two chunks is detected.
const END_MARKER: u32 = u32::MAX;
/// A chunk's length and the checksum of that length.
const PREFIX_SIZE: usize = 4 + CHECKSUM_SIZE;
/// Bounds the writeback that a log sync on the same device can queue behind.
const SYNC_INTERVAL_BYTES: usize = 256 << 10;

/// Returns whether `name` is that of a snapshot, finished or not.
pub fn is_snapshot_name(name: &str) -> bool {
    parse_name(name).is_some() || is_unfinished_snapshot_name(name)
}

/// Returns whether `name` is that of the file that a [`SnapshotWriter`] has not published.
pub fn is_unfinished_snapshot_name(name: &str) -> bool {
    name == TEMPORARY_NAME
}

/// Returns the greatest height of a finished snapshot, without reading it.
pub fn find_latest_snapshot_height(disk: &dyn Disk) -> io::Result<Option<u64>> {
    Ok(list_heights(disk)?.into_iter().max())
}

/// Writes one snapshot. A directory has at most one writer at a time.
#[derive(Debug)]
pub struct SnapshotWriter {
    disk: Arc<dyn Disk>,
    file: StoredFile,
    height: u64,
    base_height: u64,
    /// File offset of `buffer`.
    offset: u64,
    buffer: Vec<u8>,
    failure: FailureLatch,
}

impl SnapshotWriter {
    /// Starts the complete snapshot of `height`, and discards any unfinished one.
    pub fn create(disk: Arc<dyn Disk>, height: u64) -> io::Result<Self> {
        Self::create_delta(disk, height, 0)
    }

    /// Like [`Self::create`], for a snapshot that needs the one of `base_height`, unless that is 0.
    pub fn create_delta(disk: Arc<dyn Disk>, height: u64, base_height: u64) -> io::Result<Self> {
        let file = StoredFile::create(&*disk, TEMPORARY_NAME, MAGIC, [height, base_height])?;
        file.bypass_cache();
        let (offset, failure) = (HEADER_SIZE, FailureLatch::default());
        Ok(Self { disk, file, height, base_height, offset, buffer: Vec::new(), failure })
    }

    /// Appends a chunk of at most 1 GiB. Syncs every 256 KiB, so the caller can pace the I/O.
    pub fn write_chunk(&mut self, chunk: &[u8]) -> io::Result<()> {
        if chunk.len() > MAX_CHUNK_SIZE {
            let size = chunk.len();
            let message = format!("snapshot chunk has {size} bytes, limit is {MAX_CHUNK_SIZE}");
            return Err(create_input_error(message));
        }
        self.append_block(&(chunk.len() as u32).to_le_bytes());
        self.append_block(chunk);
        if self.buffer.len() >= SYNC_INTERVAL_BYTES {
            self.flush_buffer()?;
        }
        Ok(())
    }

    /// Makes the snapshot durable and visible, then removes the earlier ones but its base.
    pub fn finish(self) -> io::Result<()> {
        self.finish_with_trailer(None)
    }

    /// Like [`Self::finish`], and stores `trailer` for [`SnapshotReader::read_trailer`].
    pub fn finish_with_trailer(mut self, trailer: Option<&[u8]>) -> io::Result<()> {
        self.append_block(&END_MARKER.to_le_bytes());
        if let Some(trailer) = trailer {
            self.append_block(trailer);
        }
        self.flush_buffer()?;
        self.file.publish_as(&*self.disk, format_name(self.height))?;
        list_heights(&*self.disk)?
            .into_iter()
            .filter(|&height| height < self.height && height != self.base_height)
            .try_for_each(|height| remove_obsolete_file(&*self.disk, &format_name(height)))
    }

    fn append_block(&mut self, data: &[u8]) {
        let position = [self.height, self.offset + self.buffer.len() as u64];
        self.buffer.extend_from_slice(data);
        self.buffer.extend_from_slice(&compute_checksum(position, data));
    }

    fn flush_buffer(&mut self) -> io::Result<()> {
        self.failure.run_guarded(|| {
            for piece in self.buffer.chunks(2 * SYNC_INTERVAL_BYTES) {
                self.file.write_at(self.offset, piece)?;
                self.file.sync()?;
                self.offset += piece.len() as u64;
            }
            self.buffer.clear();
            Ok(())
        })
    }
}

/// Reads the chunks of a snapshot in order.
#[derive(Debug)]
pub struct SnapshotReader {
    file: StoredFile,
    height: u64,
    base_height: u64,
    offset: u64,
}

impl SnapshotReader {
    /// Opens the finished snapshot with the greatest height, if there is one.
    pub fn open_latest(disk: Arc<dyn Disk>) -> io::Result<Option<Self>> {
        // A process may have crashed between the rename and the directory sync.
        disk.sync_directory()?;
        find_latest_snapshot_height(&*disk)?.map(|height| Self::open(&*disk, height)).transpose()
    }

    /// Opens the base of a delta. Returns `None` if this snapshot is complete.
    pub fn open_base(&self, disk: &dyn Disk) -> io::Result<Option<Self>> {
        (self.base_height > 0).then(|| Self::open(disk, self.base_height)).transpose()
    }

    fn open(disk: &dyn Disk, height: u64) -> io::Result<Self> {
        let (file, [stored_height, base_height]) =
            StoredFile::open(disk, &format_name(height), MAGIC)?;
        file.bypass_cache();
        if stored_height != height {
            return Err(
                file.create_corruption_error(0, format!("header has height {stored_height}"))
            );
        }
        Ok(Self { file, height, base_height, offset: HEADER_SIZE })
    }

    /// Returns the height that was passed to [`SnapshotWriter::create`].
    pub fn height(&self) -> u64 {
        self.height
    }

    /// Returns the next chunk, or `None` after the last one.
    pub fn read_chunk(&mut self) -> io::Result<Option<Vec<u8>>> {
        let prefix = self.file.read_block(self.offset, PREFIX_SIZE, [self.height, self.offset])?;
        let length = u32::from_le_bytes(get_array(&prefix, 0));
        if length == END_MARKER {
            return Ok(None);
        }
        let (offset, size) = (self.offset + PREFIX_SIZE as u64, length as usize + CHECKSUM_SIZE);
        let chunk = self.file.read_block(offset, size, [self.height, offset])?;
        self.offset = offset + size as u64;
        Ok(Some(chunk))
    }

    /// Skips the remaining chunks, and returns the trailer if the snapshot has one.
    pub fn read_trailer(&mut self) -> io::Result<Option<Vec<u8>>> {
        while self.read_chunk()?.is_some() {}
        let offset = self.offset + PREFIX_SIZE as u64;
        self.file.read_trailer(offset, [self.height, offset])
    }
}

fn format_name(height: u64) -> String {
    format!("{NAME_PREFIX}{height:020}")
}

fn parse_name(name: &str) -> Option<u64> {
    name.strip_prefix(NAME_PREFIX)?.parse().ok().filter(|&height| format_name(height) == name)
}

fn list_heights(disk: &dyn Disk) -> io::Result<Vec<u64>> {
    let names = disk.list()?;
    Ok(names.iter().filter_map(|name| parse_name(name)).collect())
}
