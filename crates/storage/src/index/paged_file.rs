//! An immutable file of checksummed pages, whose page 0 is the header.

use std::io;
use std::ops::{Deref, Range};

use super::PAGE_SIZE;
use crate::Disk;
use crate::format::{CHECKSUM_SIZE, Magic, StoredFile, store_checksum, strip_checksum};

/// The bytes of a page before its checksum.
pub(super) const PAGE_DATA_SIZE: usize = PAGE_SIZE - CHECKSUM_SIZE;

pub(super) type Page = [u8; PAGE_SIZE];

pub(super) struct PagedFile {
    file: StoredFile,
    /// Part of every page's checksum.
    checksum_id: u64,
}

impl PagedFile {
    /// The meaning of `parameters` depends on `magic`.
    pub fn create(
        disk: &dyn Disk,
        name: &str,
        magic: Magic,
        parameters: [u64; 2],
        checksum_id: u64,
    ) -> io::Result<Self> {
        Ok(Self { file: StoredFile::create(disk, name, magic, parameters)?, checksum_id })
    }

    /// Opens a file whose `id` and `page_count` a manifest recorded, and returns its parameter.
    pub fn open(
        disk: &dyn Disk,
        name: &str,
        magic: Magic,
        (id, page_count): (u64, u64),
        checksum_id: u64,
    ) -> io::Result<(Self, u64)> {
        let (file, [stored_id, parameter]) = StoredFile::open(disk, name, magic)?;
        file.bypass_cache();
        let (length, expected_length) =
            (file.get_length()?, page_count.saturating_mul(PAGE_SIZE as u64));
        if (stored_id, length) != (id, expected_length) {
            let cause =
                format!("id {stored_id} and {length} bytes, expected {id} and {expected_length}");
            return Err(file.create_corruption_error(0, cause));
        }
        Ok((Self { file, checksum_id }, parameter))
    }

    /// Opens a file without a read. A page with another `checksum_id` still fails its checksum.
    pub fn open_unverified(disk: &dyn Disk, name: &str, checksum_id: u64) -> io::Result<Self> {
        let file = StoredFile::open_unverified(disk, name)?;
        file.bypass_cache();
        Ok(Self { file, checksum_id })
    }

    /// Fills and verifies `pages` from `first_index` on, with one read.
    pub fn read_into(&self, first_index: u64, pages: &mut [Page]) -> io::Result<()> {
        self.file.read_exact(first_index * PAGE_SIZE as u64, pages.as_flattened_mut())?;
        let is_corrupted = |(page, index): &(&Page, u64)| {
            strip_checksum([self.checksum_id, *index], page.as_slice()).is_none()
        };
        match pages.iter().zip(first_index..).find(is_corrupted) {
            Some((_, index)) => Err(self.create_page_error(index, "checksum mismatch")),
            None => Ok(()),
        }
    }

    pub fn read_pages(&self, indexes: Range<u64>) -> io::Result<Vec<Page>> {
        let mut pages = vec![[0; PAGE_SIZE]; indexes.end.saturating_sub(indexes.start) as usize];
        self.read_into(indexes.start, &mut pages).map(|()| pages)
    }

    pub fn prefetch_page(&self, index: u64) {
        self.file.prefetch_range(index * PAGE_SIZE as u64..(index + 1) * PAGE_SIZE as u64);
    }

    pub fn create_page_error(&self, index: u64, cause: &str) -> io::Error {
        self.file.create_corruption_error(index * PAGE_SIZE as u64, cause)
    }
}

impl Deref for PagedFile {
    type Target = StoredFile;

    fn deref(&self) -> &StoredFile {
        &self.file
    }
}

/// Completed pages that wait to be written to consecutive positions.
pub(super) struct PageOutput {
    checksum_id: u64,
    next_index: u64,
    pages: Vec<Page>,
}

impl PageOutput {
    pub fn new(checksum_id: u64, first_index: u64) -> Self {
        Self { checksum_id, next_index: first_index, pages: Vec::new() }
    }

    pub fn get_next_index(&self) -> u64 {
        self.next_index
    }

    pub fn add_page(&mut self, mut page: Page) {
        store_checksum([self.checksum_id, self.next_index], &mut page);
        self.pages.push(page);
        self.next_index += 1;
    }

    pub fn write_pages(&mut self, file: &PagedFile) -> io::Result<()> {
        if !self.pages.is_empty() {
            let first_index = self.next_index - self.pages.len() as u64;
            file.write_at(first_index * PAGE_SIZE as u64, self.pages.as_flattened())?;
            self.pages.clear();
        }
        Ok(())
    }
}
