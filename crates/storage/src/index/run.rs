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
use crate::format::Magic;

pub(super) const MAGIC: Magic = *b"ZLIDXRUN";
/// The most pages per read of a sequential scan.
pub(super) const SCAN_PAGE_COUNT: u64 = 16;

pub(super) struct Run {
    pub file: PagedFile,
    pub id: u64,
    pub pair_count: u64,
    /// The index of the last page plus 1. Page 0 is the header.
    pub page_count: u64,
}

/// All that a lookup needs to know about a run that is not open.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct RunDescriptor {
    pub id: u64,
    pub pair_count: u64,
    pub page_count: u64,
}

pub(super) fn format_run_prefix(index_name: &str) -> String {
    format!("{index_name}.run-")
}

pub(super) fn format_run_name(index_name: &str, id: u64) -> String {
    format!("{}{id:010}", format_run_prefix(index_name))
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
    /// Opens the run with the `id` and the `page_count` that the manifest recorded.
    pub fn open(
        disk: &dyn Disk,
        index_name: &str,
        (id, page_count): (u64, u64),
    ) -> io::Result<Self> {
        let name = format_run_name(index_name, id);
        let (file, pair_count) = PagedFile::open(disk, &name, MAGIC, (id, page_count))?;
        Self { file, id, pair_count, page_count }.validate()
    }

    fn validate(self) -> io::Result<Self> {
        let Self { pair_count, page_count, .. } = self;
        if pair_count == 0 || self.get_data_start() >= page_count {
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

    /// Reports the values of `key`, which is in no data page before `first_data_page`.
    pub fn search_data_pages(
        &self,
        key: u64,
        first_data_page: u64,
        lookup: &mut Lookup,
    ) -> io::Result<()> {
        let mut page = [0; PAGE_SIZE];
        for page_index in self.get_data_start() + first_data_page..self.page_count {
            self.file.read_into(page_index, slice::from_mut(&mut page))?;
            lookup.read_count += 1;
            for (stored_key, value) in self.parse_data_page(page_index, &page)?.iterate_from(key) {
                if stored_key > key {
                    return Ok(());
                }
                lookup.values.push(value);
            }
        }
        Ok(())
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
            && self.next_page_index < self.run.page_count
            && self.last_key <= *self.keys.end()
        {
            self.read_pages()?;
        }
        Ok(self.pairs.next())
    }

    #[cold]
    fn read_pages(&mut self) -> io::Result<()> {
        let end_index = self.run.page_count.min(self.next_page_index + self.pages_per_read);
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
