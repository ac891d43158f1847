//! An immutable file of sorted pairs: a header page, the filter pages, then the data pages.

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::{io, slice};

use serde::{Deserialize, Serialize};

use super::data_page::DataPage;
use super::filter_page::{FilterPage, KEYS_PER_PAGE, PARTITIONS_PER_PAGE, Probe, get_partition};
use super::paged_file::{PAGE_DATA_SIZE, Page, PagedFile};
use super::{Lookup, PAGE_SIZE, Pair};
use crate::Disk;
use crate::format::{HEADER_SIZE, Magic};

pub(super) const MAGIC: Magic = *b"ZLIDXRUN";
/// The most pages per read of a sequential scan.
pub(super) const SCAN_PAGE_COUNT: u64 = 16;

pub(super) struct Run {
    pub file: PagedFile,
    pub descriptor: RunDescriptor,
    pub pair_count: u64,
}

/// All that a lookup needs to know about a run that is not open.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct RunInfo {
    pub descriptor: RunDescriptor,
    pub pair_count: u64,
}

/// What the manifest records about a run.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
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
}

pub(super) fn format_run_name(index_name: &str, id: u64) -> String {
    format!("{index_name}.run-{id:010}")
}

impl RunInfo {
    /// Opens the run. Its header is read only if its pages do not prove its fingerprint.
    pub fn open(self, disk: &dyn Disk, index_name: &str) -> io::Result<Run> {
        let Self { descriptor, pair_count } = self;
        if !descriptor.has_bound_pages {
            return Run::open(disk, index_name, descriptor);
        }
        let name = format_run_name(index_name, descriptor.id);
        let file = PagedFile::open_unverified(disk, &name, descriptor.get_checksum_id())?;
        Run { file, descriptor, pair_count }.validate()
    }
}

impl Run {
    /// Opens the run that the manifest recorded as `descriptor`.
    pub fn open(disk: &dyn Disk, index_name: &str, descriptor: RunDescriptor) -> io::Result<Self> {
        let RunDescriptor { id, page_count, fingerprint, .. } = descriptor;
        let name = format_run_name(index_name, id);
        let checksum_id = descriptor.get_checksum_id();
        let (file, pair_count) =
            PagedFile::open(disk, &name, MAGIC, (id, page_count), checksum_id)?;
        if file.read_bytes(HEADER_SIZE, size_of::<u64>())? != fingerprint.to_le_bytes() {
            let cause = "its fingerprint is not the one in the manifest";
            return Err(file.create_corruption_error(HEADER_SIZE, cause));
        }
        Self { file, descriptor, pair_count }.validate()
    }

    fn validate(self) -> io::Result<Self> {
        let (pair_count, page_count) = (self.pair_count, self.descriptor.page_count);
        if pair_count == 0 || self.get_data_start() >= page_count {
            let cause = format!("{pair_count} pairs do not fit in {page_count} pages");
            return Err(self.file.create_corruption_error(0, cause));
        }
        Ok(self)
    }

    pub fn get_info(&self) -> RunInfo {
        RunInfo { descriptor: self.descriptor, pair_count: self.pair_count }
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

    /// Reports the values of `key`, which is in no data page before `first_data_page`.
    pub fn search_data_pages(
        &self,
        key: u64,
        first_data_page: u64,
        lookup: &mut Lookup,
    ) -> io::Result<()> {
        let mut page = [0; PAGE_SIZE];
        for page_index in self.get_data_start() + first_data_page..self.descriptor.page_count {
            self.file.read_into(page_index, slice::from_mut(&mut page))?;
            lookup.read_count += 1;
            for (stored_key, value) in self.parse_data_page(page_index, &page)?.iterate_from(key) {
                if stored_key > key || !lookup.add_value(value) {
                    return Ok(());
                }
            }
        }
        Ok(())
    }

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
        let mut filter = self.read_filter_page(*keys.start())?.1;
        let first_page = filter.get_first_data_page(first_partition);
        let (mut bytes, mut previous_key, mut read_count) = ([0; PAGE_SIZE], 0, 1);
        for data_page in first_page..self.descriptor.page_count - self.get_data_start() {
            let page_index = self.get_data_start() + data_page;
            self.file.read_into(page_index, slice::from_mut(&mut bytes))?;
            read_count += 1;
            for (key, value) in self.parse_data_page(page_index, &bytes)?.iterate_from(0) {
                if std::mem::replace(&mut previous_key, key) > key {
                    return Err(self.file.create_page_error(page_index, "unsorted keys"));
                }
                if !keys.contains(&key) {
                    continue;
                }
                let partition = get_partition(key);
                if partition / PARTITIONS_PER_PAGE != filter_index {
                    filter_index = partition / PARTITIONS_PER_PAGE;
                    filter = self.read_filter_page(key)?.1;
                    read_count += 1;
                }
                if !filter.may_contain(&Probe::new(key))
                    || !(first_page..=data_page).contains(&filter.get_first_data_page(partition))
                {
                    return Err(self
                        .file
                        .create_page_error(1 + filter_index, "it hides a stored key"));
                }
                on_pair(key, value);
            }
            if previous_key > *keys.end() {
                break;
            }
        }
        Ok(read_count)
    }

    fn parse_data_page<'a>(&self, page_index: u64, page: &'a Page) -> io::Result<DataPage<'a>> {
        DataPage::parse(&page[..PAGE_DATA_SIZE])
            .ok_or_else(|| self.file.create_page_error(page_index, "malformed data page"))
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
        while self.pairs.len() == 0
            && self.next_page_index < self.run.descriptor.page_count
            && self.last_key <= *self.keys.end()
        {
            self.read_pages()?;
        }
        Ok(self.pairs.next())
    }

    #[cold]
    fn read_pages(&mut self) -> io::Result<()> {
        let end_index =
            self.run.descriptor.page_count.min(self.next_page_index + self.pages_per_read);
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
