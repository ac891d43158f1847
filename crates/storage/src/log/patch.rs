//! Corrections of a segment that exist only in memory.
//!
//! A sector that cannot be read now may be readable later, and hold the only copy of a batch. So
//! while the log's end is unknown, its [copy](super::tail_copy) is applied to the reads of the
//! salvage, and the file stays as it is.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use crate::File;
use crate::disk::SECTOR_SIZE;
use crate::format::StoredFile;

/// Sectors that replace those of a file, by their file offset.
#[derive(Clone, Debug, Default)]
pub(super) struct Patch(Arc<BTreeMap<u64, [u8; SECTOR_SIZE]>>);

impl FromIterator<(u64, [u8; SECTOR_SIZE])> for Patch {
    fn from_iter<I: IntoIterator<Item = (u64, [u8; SECTOR_SIZE])>>(sectors: I) -> Self {
        Self(Arc::new(sectors.into_iter().collect()))
    }
}

impl Patch {
    /// Returns `file` with reads that see this patch.
    pub fn apply_to(&self, file: StoredFile) -> StoredFile {
        file.map_file(|file| Arc::new(PatchedFile { file, patch: self.clone() }))
    }

    /// Returns the sectors that overlap the file range `range`, in ascending order.
    fn list_sectors(&self, range: Range<u64>) -> impl Iterator<Item = (&u64, &[u8; SECTOR_SIZE])> {
        self.0.range(range.start - range.start % SECTOR_SIZE as u64..range.end)
    }
}

#[derive(Debug)]
struct PatchedFile {
    file: Arc<dyn File>,
    patch: Patch,
}

impl File for PatchedFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let (end_offset, mut filled_size) = (offset + buffer.len() as u64, 0);
        for (&sector_offset, sector) in self.patch.list_sectors(offset..end_offset) {
            let start = sector_offset.saturating_sub(offset) as usize;
            if filled_size < start {
                self.file.read_at(offset + filled_size as u64, &mut buffer[filled_size..start])?;
            }
            let source = &sector[offset.saturating_sub(sector_offset) as usize..];
            filled_size = buffer.len().min(start + source.len());
            buffer[start..filled_size].copy_from_slice(&source[..filled_size - start]);
        }
        match &mut buffer[filled_size..] {
            [] => Ok(()),
            remainder => self.file.read_at(offset + filled_size as u64, remainder),
        }
    }

    fn write_at(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        self.file.write_at(offset, data)
    }

    fn sync(&self) -> io::Result<()> {
        self.file.sync()
    }

    fn get_length(&self) -> io::Result<u64> {
        self.file.get_length()
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.file.set_length(length)
    }

    fn bypass_cache(&self) {
        self.file.bypass_cache();
    }
}
