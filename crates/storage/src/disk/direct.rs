//! Writes that bypass the page cache.
//!
//! A buffered write allocates a page for every 4 KiB, and reaches the device later as scattered
//! pages. With many writers on one device, that about doubles the p99 of every log's sync. See
//! `journal/direct-writes.md`.
//!
//! Reads stay buffered. Linux drops the cached pages of a range before and after writing it
//! directly, so a read that starts after a write has returned sees that write.

use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::{fs, io};

use rustix::fs::{AtFlags, OFlags, StatxFlags, statx};

use super::SECTOR_SIZE;

const PAGE_SIZE: usize = 4096;

/// A second handle of a file, opened with `O_DIRECT`.
#[derive(Debug)]
pub(super) struct DirectWriter {
    file: fs::File,
    /// The alignment that the address of written data needs.
    memory_alignment: usize,
}

impl DirectWriter {
    /// Returns `None` unless the file system accepts direct writes of single sectors.
    pub fn open(file: &fs::File) -> Option<Self> {
        // The alignments are 0 before Linux 6.1, or if the file system has no direct I/O.
        let status = statx(file, "", AtFlags::EMPTY_PATH, StatxFlags::DIOALIGN).ok()?;
        let is_supported = (1..=SECTOR_SIZE as u32).contains(&status.stx_dio_offset_align)
            && status.stx_dio_mem_align <= PAGE_SIZE as u32;
        // The file may have been renamed since it was opened.
        let path = is_supported.then(|| format!("/proc/self/fd/{}", file.as_raw_fd()))?;
        let flags = OFlags::DIRECT.bits() as i32;
        let file = fs::OpenOptions::new().write(true).custom_flags(flags).open(path).ok()?;
        Some(Self { file, memory_alignment: SECTOR_SIZE.max(status.stx_dio_mem_align as usize) })
    }

    /// Writes whole sectors directly. Of other `data`, the partial pages at its ends go through
    /// `buffered`, so that no page is written both ways.
    pub fn write_at(&self, buffered: &fs::File, offset: u64, data: &[u8]) -> io::Result<()> {
        let is_aligned = (offset as usize | data.len()).is_multiple_of(SECTOR_SIZE);
        let unit = if is_aligned { SECTOR_SIZE } else { PAGE_SIZE };
        let head_size = (offset.next_multiple_of(unit as u64) - offset) as usize;
        let (head, rest) = data.split_at(head_size.min(data.len()));
        let (body, tail) = rest.split_at(rest.len() / unit * unit);
        let body_offset = offset + head.len() as u64;
        buffered.write_all_at(head, offset)?;
        self.write_aligned(body_offset, body)?;
        buffered.write_all_at(tail, body_offset + body.len() as u64)
    }

    fn write_aligned(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        if data.is_empty() || data.as_ptr().addr().is_multiple_of(self.memory_alignment) {
            return self.file.write_all_at(data, offset);
        }
        let mut buffer = Vec::<u8>::with_capacity(data.len() + PAGE_SIZE);
        let start = buffer.as_ptr().addr().wrapping_neg() % PAGE_SIZE;
        buffer.resize(start, 0);
        buffer.extend_from_slice(data);
        self.file.write_all_at(&buffer[start..], offset)
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use crate::{Disk, FileSystemDisk};

    #[test]
    fn cached_reads_see_every_aligned_and_unaligned_write() {
        // The default temporary directory may be in memory, where no write is direct.
        let directory = tempfile::tempdir_in("/var/tmp").unwrap();
        let disk = FileSystemDisk::new(directory.path()).unwrap();
        let file = disk.create("first").unwrap();
        file.bypass_cache();
        disk.rename("first", "second").unwrap();
        let (mut random, mut expected) = (StdRng::seed_from_u64(1), Vec::new());
        for value in 1..=u8::MAX {
            let unit = if random.random() { 512 } else { 1 };
            let [offset, size] = [(); 2].map(|()| random.random_range(1..20_000 / unit) * unit);
            file.write_at(offset as u64, &vec![value; size]).unwrap();
            expected.resize(expected.len().max(offset + size), 0);
            expected[offset..offset + size].fill(value);
            let mut actual = vec![0; file.get_length().unwrap() as usize];
            file.read_at(0, &mut actual).unwrap();
            assert!(actual == expected, "write {value} of {size} bytes at {offset}");
        }
    }
}
