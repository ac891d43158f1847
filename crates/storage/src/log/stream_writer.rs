//! Writes batches to the stream of the active segment.

use std::io;

use super::sector::{align_to_sector, get_file_offset, get_sector_index};
use super::sector_buffer::SectorBuffer;
use super::segment::Segment;
use super::tail_copy::StreamTail;
use crate::disk::PHYSICAL_SECTOR_SIZE;

/// When a write reaches the device.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum WriteMode {
    /// Before the call returns, if the file system has direct writes.
    Direct,
    /// With the next sync, together with the other such writes. It covers whole physical sectors,
    /// because the kernel would first read a partial page from the device.
    Buffered,
}

/// Is valid for one segment, from the durable end of its stream.
#[derive(Debug, Default)]
pub(super) struct StreamWriter {
    buffer: SectorBuffer,
    /// The full sectors that this writer has stored in the physical sector at which the next batch
    /// starts. They are rewritten unchanged, so a concurrent read of them is unaffected.
    preceding_sectors: Vec<u8>,
}

impl StreamWriter {
    /// Writes the bytes of `tail` that are not durable, without a sync.
    pub fn write_tail(
        &mut self,
        segment: &Segment,
        tail: &StreamTail,
        mode: WriteMode,
    ) -> io::Result<()> {
        let Self { buffer, preceding_sectors } = self;
        let first_index = get_sector_index(tail.durable_offset);
        let stream = tail.get_suffix(align_to_sector(tail.durable_offset));
        let preceding_size = preceding_sectors.len();
        let buffer_offset = get_file_offset(first_index) - preceding_size as u64;
        buffer.reset(stream.len());
        buffer.append_bytes(preceding_size).copy_from_slice(preceding_sectors);
        buffer.append_sectors([segment.sequence, first_index], tail.durable_offset, stream, true);

        let next_offset = get_file_offset(get_sector_index(tail.get_end_offset()));
        let end = (next_offset - buffer_offset) as usize;
        let start = end.saturating_sub(next_offset as usize % PHYSICAL_SECTOR_SIZE);
        buffer[start..end].clone_into(preceding_sectors);

        match mode {
            WriteMode::Direct => {
                segment.file.write_at(get_file_offset(first_index), &buffer[preceding_size..])
            }
            WriteMode::Buffered => {
                let end_offset = buffer_offset as usize + buffer.len();
                buffer.append_bytes(end_offset.wrapping_neg() % PHYSICAL_SECTOR_SIZE).fill(0);
                segment.file.write_buffered_at(buffer_offset, buffer)
            }
        }
    }
}
