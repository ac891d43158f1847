//! An immutable file of sorted pairs: a header page, the filter pages, then the data pages.

<<<<<<< HEAD
use std::io;
use std::ops::RangeInclusive;
||||||| 8c602e51
use std::io;
=======
use std::ops::{Range, RangeInclusive};
>>>>>>> 9560d6db3522bf8b841ca3c8262aa3bd14969947
use std::sync::Arc;
use std::{io, slice};

use serde::{Deserialize, Serialize};

use super::data_page::DataPage;
use super::filter_page::{FilterPage, KEYS_PER_PAGE, PARTITIONS_PER_PAGE, Probe, get_partition};
<<<<<<< HEAD
use super::{PAGE_SIZE, Pair};
||||||| 8c602e51
use super::filter_page::{FilterPage, KEYS_PER_PAGE};
use super::{PAGE_SIZE, Pair};
=======
use super::paged_file::{PAGE_DATA_SIZE, Page, PagedFile};
use super::{Lookup, PAGE_SIZE, Pair};
>>>>>>> 9560d6db3522bf8b841ca3c8262aa3bd14969947
use crate::Disk;
<<<<<<< HEAD
use crate::format::{HEADER_SIZE, Magic, StoredFile, strip_checksum};
||||||| 8c602e51
use crate::format::{Magic, StoredFile, strip_checksum};
=======
use crate::format::Magic;
>>>>>>> 9560d6db3522bf8b841ca3c8262aa3bd14969947

pub(super) const MAGIC: Magic = *b"ZLIDXRUN";
/// The most pages per read of a sequential scan.
pub(super) const SCAN_PAGE_COUNT: u64 = 16;

pub(super) struct Run {
<<<<<<< HEAD
    pub file: StoredFile,
    pub descriptor: RunDescriptor,
||||||| 8c602e51
    pub file: StoredFile,
    pub id: u64,
=======
    pub file: PagedFile,
    pub id: u64,
>>>>>>> 9560d6db3522bf8b841ca3c8262aa3bd14969947
    pub pair_count: u64,
}

<<<<<<< HEAD
/// What the manifest records about a run.
#[derive(Clone, Copy)]
pub(super) struct RunDescriptor {
    pub id: u64,
    /// The index of the last page plus 1. Page 0 is the header.
    pub page_count: u64,
    /// Identifies the run's pairs. The file has it after its header.
    pub fingerprint: u64,
    /// Whether the checksum of each page also covers `fingerprint`.
    pub has_bound_pages: bool,
}

impl RunDescriptor {
    /// Returns the file identifier in the checksums of the pages.
    pub fn get_checksum_id(&self) -> u64 {
        if self.has_bound_pages { self.fingerprint } else { self.id }
    }
}

/// Returns the id in `name`, if that is exactly the name of a run.
pub(super) fn parse_run_name(index_name: &str, name: &str) -> Option<u64> {
    name.rsplit_once('-')?.1.parse().ok().filter(|&id| format_run_name(index_name, id) == name)
||||||| 8c602e51
pub(super) fn format_run_prefix(index_name: &str) -> String {
    format!("{index_name}.run-")
=======
/// All that a lookup needs to know about a run that is not open.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct RunDescriptor {
    pub id: u64,
    pub pair_count: u64,
    pub page_count: u64,
}

pub(super) fn format_run_prefix(index_name: &str) -> String {
    format!("{index_name}.run-")
>>>>>>> 9560d6db3522bf8b841ca3c8262aa3bd14969947
}

pub(super) fn format_run_name(index_name: &str, id: u64) -> String {
    format!("{index_name}.run-{id:010}")
}

impl RunDescriptor {
    /// Opens the run without reading its header.
    pub fn open(self, disk: &dyn Disk, index_name: &str) -> io::Result<Run> {
        let Self { id, pair_count, page_count } = self;
        let file = PagedFile::open_unverified(disk, &format_run_name(index_name, id), id)?;
        Run { file, id, pair_count, page_count }.validate()
    }
}

impl Run {
    /// Opens the run that the manifest recorded as `descriptor`.
    pub fn open(disk: &dyn Disk, index_name: &str, descriptor: RunDescriptor) -> io::Result<Self> {
        let RunDescriptor { id, page_count, fingerprint, .. } = descriptor;
        let name = format_run_name(index_name, id);
<<<<<<< HEAD
        let (file, [stored_id, pair_count]) = StoredFile::open(disk, &name, MAGIC)?;
        let (length, expected_length) =
            (file.get_length()?, page_count.saturating_mul(PAGE_SIZE as u64));
        if (stored_id, length) != (id, expected_length) {
            let cause =
                format!("id {stored_id} and {length} bytes, expected {id} and {expected_length}");
            return Err(file.create_corruption_error(0, cause));
        }
        if file.read_bytes(HEADER_SIZE, size_of::<u64>())? != fingerprint.to_le_bytes() {
            let cause = "its fingerprint is not the one in the manifest";
            return Err(file.create_corruption_error(HEADER_SIZE, cause));
        }
        let run = Self { file, descriptor, pair_count };
        if pair_count == 0 || run.get_data_start() >= page_count {
||||||| 8c602e51
        let (file, [stored_id, pair_count]) = StoredFile::open(disk, &name, MAGIC)?;
        let (length, expected_length) =
            (file.get_length()?, page_count.saturating_mul(PAGE_SIZE as u64));
        if (stored_id, length) != (id, expected_length) {
            let cause =
                format!("id {stored_id} and {length} bytes, expected {id} and {expected_length}");
            return Err(file.create_corruption_error(0, cause));
        }
        let run = Self { file, id, pair_count, page_count };
        if pair_count == 0 || run.get_data_start() >= page_count {
=======
        let (file, pair_count) = PagedFile::open(disk, &name, MAGIC, (id, page_count))?;
        Self { file, id, pair_count, page_count }.validate()
    }

    fn validate(self) -> io::Result<Self> {
        let Self { pair_count, page_count, .. } = self;
        if pair_count == 0 || self.get_data_start() >= page_count {
>>>>>>> 9560d6db3522bf8b841ca3c8262aa3bd14969947
            let cause = format!("{pair_count} pairs do not fit in {page_count} pages");
            return Err(self.file.create_corruption_error(0, cause));
        }
        Ok(self)
    }

    pub fn get_descriptor(&self) -> RunDescriptor {
        RunDescriptor { id: self.id, pair_count: self.pair_count, page_count: self.page_count }
    }

    pub fn get_filter_page_count(&self) -> u64 {
        self.pair_count.div_ceil(KEYS_PER_PAGE)
    }

    /// Returns the page index of data page 0.
    pub fn get_data_start(&self) -> u64 {
        1 + self.get_filter_page_count()
    }

    pub fn read_filter_pages(&self, indexes: Range<u64>) -> io::Result<Arc<[FilterPage]>> {
        let pages = self.file.read_pages(1 + indexes.start..1 + indexes.end)?;
        Ok(pages.into_iter().map(FilterPage).collect())
    }

    /// Returns the partition of `key` and its filter page.
    fn read_filter_page(&self, key: u64) -> io::Result<(u64, FilterPage)> {
        let partition = get_partition(key, self.get_filter_page_count());
        let mut page = FilterPage::default();
        self.file.read_into(1 + partition / PARTITIONS_PER_PAGE, slice::from_mut(&mut page.0))?;
        Ok((partition, page))
    }

    /// Reports the values of `key`, with the stored filter.
    #[cold]
    pub fn lookup_key(&self, key: u64, lookup: &mut Lookup) -> io::Result<()> {
        let (partition, page) = self.read_filter_page(key)?;
        lookup.read_count += 1;
        let first_data_page = page.find_data_page(partition, &Probe::new(key));
        first_data_page.map_or(Ok(()), |index| self.search_data_pages(key, index, lookup))
    }

<<<<<<< HEAD
    /// Reports the values of `key`, which is in no data page before `first_data_page`, while
    /// `on_value` returns true.
    pub fn lookup_key(
||||||| 8c602e51
    /// Reports the values of `key`, which is in no data page before `first_data_page`.
    pub fn lookup_key(
=======
    /// Reports the values of `key`, which is in no data page before `first_data_page`.
    pub fn search_data_pages(
>>>>>>> 9560d6db3522bf8b841ca3c8262aa3bd14969947
        &self,
        key: u64,
        first_data_page: u64,
<<<<<<< HEAD
        mut on_value: impl FnMut(u64) -> bool,
||||||| 8c602e51
        mut on_value: impl FnMut(u64),
=======
        lookup: &mut Lookup,
>>>>>>> 9560d6db3522bf8b841ca3c8262aa3bd14969947
    ) -> io::Result<()> {
<<<<<<< HEAD
        let mut bytes = [0; PAGE_SIZE];
        for page_index in self.get_data_start() + first_data_page..self.descriptor.page_count {
            self.file.read_exact(page_index * PAGE_SIZE as u64, &mut bytes)?;
            for (stored_key, value) in self.parse_data_page(page_index, &bytes)?.iterate_from(key) {
                if stored_key > key || !on_value(value) {
||||||| 8c602e51
        let mut bytes = [0; PAGE_SIZE];
        for page_index in self.get_data_start() + first_data_page..self.page_count {
            self.file.read_exact(page_index * PAGE_SIZE as u64, &mut bytes)?;
            for (stored_key, value) in self.parse_data_page(page_index, &bytes)?.iterate_from(key) {
                if stored_key > key {
=======
        let mut page = [0; PAGE_SIZE];
        for page_index in self.get_data_start() + first_data_page..self.page_count {
            self.file.read_into(page_index, slice::from_mut(&mut page))?;
            lookup.read_count += 1;
            for (stored_key, value) in self.parse_data_page(page_index, &page)?.iterate_from(key) {
                if stored_key > key {
>>>>>>> 9560d6db3522bf8b841ca3c8262aa3bd14969947
                    return Ok(());
                }
<<<<<<< HEAD
||||||| 8c602e51
                on_value(value);
=======
                lookup.values.push(value);
>>>>>>> 9560d6db3522bf8b841ca3c8262aa3bd14969947
            }
        }
        Ok(())
    }

<<<<<<< HEAD
    /// Reports the pairs of `keys`, and fails unless the filter, the directory and the order of the
    /// pages lead a lookup to each. Returns the number of pages read.
    pub fn scan_pairs(
        &self,
        keys: RangeInclusive<u64>,
        on_pair: &mut impl FnMut(u64, u64),
    ) -> io::Result<u64> {
        let get_partition = |key| get_partition(key, self.get_filter_page_count());
        let first_partition = get_partition(*keys.start());
        let mut filter_index = first_partition / PARTITIONS_PER_PAGE;
        let mut filter = self.read_filter_page(filter_index)?;
        let first_page = filter.get_first_data_page(first_partition);
        let (mut bytes, mut previous_key, mut read_count) = ([0; PAGE_SIZE], 0, 1);
        for data_page in first_page..self.descriptor.page_count - self.get_data_start() {
            let page_index = self.get_data_start() + data_page;
            self.file.read_exact(page_index * PAGE_SIZE as u64, &mut bytes)?;
            read_count += 1;
            for (key, value) in self.parse_data_page(page_index, &bytes)?.iterate_from(0) {
                if std::mem::replace(&mut previous_key, key) > key {
                    return Err(self.create_corruption_error(page_index, "unsorted keys"));
                }
                if !keys.contains(&key) {
                    continue;
                }
                let partition = get_partition(key);
                if partition / PARTITIONS_PER_PAGE != filter_index {
                    filter_index = partition / PARTITIONS_PER_PAGE;
                    filter = self.read_filter_page(filter_index)?;
                    read_count += 1;
                }
                if !filter.may_contain(&Probe::new(key))
                    || !(first_page..=data_page).contains(&filter.get_first_data_page(partition))
                {
                    return Err(
                        self.create_corruption_error(1 + filter_index, "it hides a stored key")
                    );
                }
                on_pair(key, value);
            }
            if previous_key > *keys.end() {
                break;
            }
        }
        Ok(read_count)
    }

    pub fn verify_pages(&self, page_indexes: std::ops::Range<u64>) -> io::Result<()> {
        let mut bytes = [0; PAGE_SIZE];
        for page_index in page_indexes {
            self.file.read_exact(page_index * PAGE_SIZE as u64, &mut bytes)?;
            self.verify_page(page_index, &bytes)?;
        }
        Ok(())
    }

    fn parse_data_page<'a>(&self, page_index: u64, bytes: &'a [u8]) -> io::Result<DataPage<'a>> {
        DataPage::parse(self.verify_page(page_index, bytes)?)
            .ok_or_else(|| self.create_corruption_error(page_index, "malformed data page"))
    }

    fn verify_page<'a>(&self, page_index: u64, bytes: &'a [u8]) -> io::Result<&'a [u8]> {
        strip_checksum([self.descriptor.get_checksum_id(), page_index], bytes)
            .ok_or_else(|| self.create_corruption_error(page_index, "checksum mismatch"))
    }

    fn create_corruption_error(&self, page_index: u64, cause: &str) -> io::Error {
        self.file.create_corruption_error(page_index * PAGE_SIZE as u64, cause)
||||||| 8c602e51
    pub fn verify_pages(&self, page_indexes: std::ops::Range<u64>) -> io::Result<()> {
        let mut bytes = [0; PAGE_SIZE];
        for page_index in page_indexes {
            self.file.read_exact(page_index * PAGE_SIZE as u64, &mut bytes)?;
            self.verify_page(page_index, &bytes)?;
        }
        Ok(())
    }

    fn parse_data_page<'a>(&self, page_index: u64, bytes: &'a [u8]) -> io::Result<DataPage<'a>> {
        DataPage::parse(self.verify_page(page_index, bytes)?)
            .ok_or_else(|| self.create_corruption_error(page_index, "malformed data page"))
    }

    fn verify_page<'a>(&self, page_index: u64, bytes: &'a [u8]) -> io::Result<&'a [u8]> {
        strip_checksum([self.id, page_index], bytes)
            .ok_or_else(|| self.create_corruption_error(page_index, "checksum mismatch"))
    }

    fn create_corruption_error(&self, page_index: u64, cause: &str) -> io::Error {
        self.file.create_corruption_error(page_index * PAGE_SIZE as u64, cause)
=======
    fn parse_data_page<'a>(&self, page_index: u64, page: &'a Page) -> io::Result<DataPage<'a>> {
        DataPage::parse(&page[..PAGE_DATA_SIZE])
            .ok_or_else(|| self.file.create_page_error(page_index, "malformed data page"))
>>>>>>> 9560d6db3522bf8b841ca3c8262aa3bd14969947
    }
}

/// Reads the pairs of a run in order.
pub(super) struct RunScanner {
    run: Arc<Run>,
    keys: RangeInclusive<u64>,
    pages_per_read: u64,
    next_page_index: u64,
    pairs: std::vec::IntoIter<Pair>,
    /// The greatest key that was read.
    last_key: u64,
}

impl RunScanner {
    pub fn new(run: Arc<Run>) -> Self {
        Self {
            next_page_index: run.get_data_start(),
            run,
            keys: 0..=u64::MAX,
            pages_per_read: SCAN_PAGE_COUNT,
            pairs: Default::default(),
            last_key: 0,
        }
    }

    /// Returns a scanner of the pairs with `keys`.
    pub fn with_range(
        run: Arc<Run>,
        keys: RangeInclusive<u64>,
        pages_per_read: u64,
    ) -> io::Result<Self> {
        let (partition, page) = run.read_filter_page(*keys.start())?;
        let next_page_index = run.get_data_start() + page.get_first_data_page(partition);
        Ok(Self { keys, pages_per_read, next_page_index, ..Self::new(run) })
    }

    pub fn read_pair(&mut self) -> io::Result<Option<Pair>> {
<<<<<<< HEAD
        if self.pairs.len() == 0 && self.next_page_index < self.run.descriptor.page_count {
||||||| 8c602e51
        if self.pairs.len() == 0 && self.next_page_index < self.run.page_count {
=======
        while self.pairs.len() == 0
            && self.next_page_index < self.run.page_count
            && self.last_key <= *self.keys.end()
        {
>>>>>>> 9560d6db3522bf8b841ca3c8262aa3bd14969947
            self.read_pages()?;
        }
        Ok(self.pairs.next())
    }

    #[cold]
    fn read_pages(&mut self) -> io::Result<()> {
<<<<<<< HEAD
        let page_count = SCAN_PAGE_COUNT.min(self.run.descriptor.page_count - self.next_page_index);
        let mut pages = vec![0; page_count as usize * PAGE_SIZE];
        self.run.file.read_exact(self.next_page_index * PAGE_SIZE as u64, &mut pages)?;
||||||| 8c602e51
        let page_count = SCAN_PAGE_COUNT.min(self.run.page_count - self.next_page_index);
        let mut pages = vec![0; page_count as usize * PAGE_SIZE];
        self.run.file.read_exact(self.next_page_index * PAGE_SIZE as u64, &mut pages)?;
=======
        let end_index = self.run.page_count.min(self.next_page_index + self.pages_per_read);
>>>>>>> 9560d6db3522bf8b841ca3c8262aa3bd14969947
        let mut pairs = Vec::new();
        for page in &self.run.file.read_pages(self.next_page_index..end_index)? {
            pairs.extend(self.run.parse_data_page(self.next_page_index, page)?.iterate_from(0));
            self.next_page_index += 1;
        }
        let keys = [self.last_key].into_iter().chain(pairs.iter().map(|pair| pair.0));
        if !keys.is_sorted() {
            return Err(self.run.file.create_page_error(end_index - 1, "unsorted keys"));
        }
        self.last_key = pairs.last().map_or(self.last_key, |pair| pair.0);
        pairs.retain(|pair| self.keys.contains(&pair.0));
        self.pairs = pairs.into_iter();
        Ok(())
    }
}
