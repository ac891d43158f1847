//! Edits of files that keep their CRC-32 checksums valid.
//!
//! CRC-32 is linear. So a change at any offset is cancelled by changing four later bytes of the same
//! block, whatever the block's start and seed. If those bytes are the checksum, nothing else changes.

use std::io;
use std::sync::Arc;

use arbitrary::Arbitrary;
use zledger_storage::{Disk, MemoryDisk};

use crate::edit::{Boundary, Edits, select_item};

/// At least one edit.
#[derive(Arbitrary, Debug)]
pub struct DiskEdits(FileEdit, Vec<FileEdit>);

#[derive(Arbitrary, Debug)]
struct FileEdit {
    file: u8,
    operation: Operation,
}

#[derive(Arbitrary, Debug)]
enum Operation {
    /// Overwrites bytes of the 32-byte file header.
    PatchHeader {
        offset: u8,
        patch: Patch,
    },
    /// Overwrites bytes near the start of a sector, where most formats have their lengths.
    PatchSector {
        sector: u8,
        offset: u8,
        patch: Patch,
        end: BlockEnd,
    },
    PatchAnywhere {
        offset: u16,
        patch: Patch,
        end: BlockEnd,
    },
    /// Leaves the checksums invalid.
    Corruption(Edits),
    Remove,
}

#[derive(Arbitrary, Debug)]
enum Patch {
    Byte(u8),
    Varint(Boundary),
    Fixed32(Boundary),
    Fixed64(Boundary),
}

/// The position of the four bytes that cancel a patch.
#[derive(Arbitrary, Debug)]
enum BlockEnd {
    Adjacent,
    After(u8),
    Sector,
    Page,
    File,
}

impl DiskEdits {
    /// Returns a copy of `original` in which the files that start with `prefix` are edited.
    pub fn apply(&self, original: &MemoryDisk, prefix: &str) -> Arc<dyn Disk> {
        let disk = original.deep_copy();
        for edit in [&self.0].into_iter().chain(&self.1) {
            edit.apply(&disk, prefix).expect("a memory disk does not fail");
        }
        Arc::new(disk)
    }
}

impl FileEdit {
    fn apply(&self, disk: &MemoryDisk, prefix: &str) -> io::Result<()> {
        let mut names = disk.list()?;
        names.retain(|name| name.starts_with(prefix));
        if names.is_empty() {
            return Ok(());
        }
        let name = select_item(&names, self.file);
        let file = disk.open(name)?;
        let mut bytes = vec![0; file.get_length()? as usize];
        file.read_at(0, &mut bytes)?;
        let length = bytes.len().max(1);
        match &self.operation {
            Operation::PatchHeader { offset, patch } => {
                apply_patch(&mut bytes, usize::from(*offset % 28), patch, |_| 32);
            }
            Operation::PatchSector { sector, offset, patch, end } => {
                let start = (usize::from(*sector) * 512 % length) / 512 * 512;
                let start = start + usize::from(*offset % 64);
                apply_patch(&mut bytes, start, patch, |offset| end.compute_offset(offset, length));
            }
            Operation::PatchAnywhere { offset, patch, end } => {
                let start = usize::from(*offset) % length;
                apply_patch(&mut bytes, start, patch, |offset| end.compute_offset(offset, length));
            }
            Operation::Corruption(edits) => bytes = edits.apply(&bytes),
            Operation::Remove => return disk.remove(name),
        }
        disk.create(name)?.write_at(0, &bytes)
    }
}

impl BlockEnd {
    fn compute_offset(&self, patch_end: usize, file_length: usize) -> usize {
        match self {
            Self::Adjacent => patch_end + 4,
            Self::After(distance) => patch_end + 4 + usize::from(*distance),
            Self::Sector => patch_end.next_multiple_of(512),
            Self::Page => patch_end.next_multiple_of(4096),
            Self::File => file_length,
        }
    }
}

/// Does nothing if the patch and its four cancelling bytes do not fit before the block's end.
fn apply_patch(bytes: &mut [u8], start: usize, patch: &Patch, locate_end: impl Fn(usize) -> usize) {
    let patch = match patch {
        Patch::Byte(byte) => vec![*byte],
        Patch::Varint(value) => value.encode_varint(),
        Patch::Fixed32(value) => (value.get_value() as u32).to_le_bytes().into(),
        Patch::Fixed64(value) => value.get_value().to_le_bytes().into(),
    };
    let block = bytes.get_mut(start..locate_end(start + patch.len()));
    if let Some((data, checksum)) = block.and_then(<[u8]>::split_last_chunk_mut::<4>)
        && patch.len() <= data.len()
    {
        let previous_crc = crc32fast::hash(data);
        data[..patch.len()].copy_from_slice(&patch);
        let difference = previous_crc ^ crc32fast::hash(data);
        *checksum = (u32::from_le_bytes(*checksum) ^ difference).to_le_bytes();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn patch_keeps_the_checksum_of_any_enclosing_block() {
        let mut bytes: Vec<u8> = (0..100).collect();
        let expected = crc32fast::hash(&bytes[5..]);
        apply_patch(&mut bytes, 20, &Patch::Byte(0), |_| 60);
        assert_eq!((bytes[20], crc32fast::hash(&bytes[5..])), (0, expected));
    }
}
