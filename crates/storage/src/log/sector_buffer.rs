//! Encoded sectors, in memory that a direct write can use without a further copy.

use std::ops::Deref;

use super::sector::{PAYLOAD_SIZE, fill_sector};
use crate::disk::{PHYSICAL_SECTOR_SIZE, SECTOR_SIZE};
use crate::format::Position;

/// A larger allocation is freed by the next [`SectorBuffer::reset`] that does not need it.
const RETAINED_BYTES: usize = 1 << 20;

/// A reusable buffer that starts at a page boundary.
#[derive(Debug, Default)]
pub(super) struct SectorBuffer {
    /// Stays initialized, so that a reuse need not zero it.
    bytes: Vec<u8>,
    start: usize,
    end: usize,
}

impl SectorBuffer {
    /// Empties the buffer, and sizes it for `data_size` bytes of data and two physical sectors.
    pub fn reset(&mut self, data_size: usize) {
        let size = data_size.div_ceil(PAYLOAD_SIZE) * SECTOR_SIZE + 3 * PHYSICAL_SECTOR_SIZE;
        if self.bytes.len() < size || self.bytes.len() > size.max(RETAINED_BYTES) {
            self.bytes = vec![0; size];
        }
        self.start = self.bytes.as_ptr().addr().wrapping_neg() % PHYSICAL_SECTOR_SIZE;
        self.end = self.start;
    }

    /// Appends `size` bytes with unspecified contents, and returns them.
    pub fn append_bytes(&mut self, size: usize) -> &mut [u8] {
        self.end += size;
        &mut self.bytes[self.end - size..self.end]
    }

    /// Appends sectors from `first_position` on, with `data` as their payload or else their padding.
    pub fn append_sectors(
        &mut self,
        [sequence, first_index]: Position,
        durable_offset: u64,
        data: &[u8],
        is_payload: bool,
    ) {
        for (chunk, index) in data.chunks(PAYLOAD_SIZE).zip(first_index..) {
            let payload_length = if is_payload { chunk.len() } else { 0 };
            let sector = self.append_bytes(SECTOR_SIZE);
            fill_sector(sector, [sequence, index], durable_offset, payload_length, chunk);
        }
    }
}

impl Deref for SectorBuffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.bytes[self.start..self.end]
    }
}
