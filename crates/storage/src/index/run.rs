//! An immutable file of sorted pairs: a header page, the filter pages, then the data pages.

use std::io;
use std::ops::RangeInclusive;
use std::sync::Arc;

use super::data_page::DataPage;
use super::filter_page::{FilterPage, KEYS_PER_PAGE, PARTITIONS_PER_PAGE, Probe, get_partition};
use super::{PAGE_SIZE, Pair};
use crate::Disk;
use crate::format::{HEADER_SIZE, Magic, StoredFile, strip_checksum};

pub(super) const MAGIC: Magic = *b"ZLIDXRUN";
/// Pages per read of a sequential scan.
const SCAN_PAGE_COUNT: u64 = 16;

pub(super) struct Run {
    pub file: StoredFile,
    pub descriptor: RunDescriptor,
    pub pair_count: u64,
}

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
}

pub(super) fn format_run_name(index_name: &str, id: u64) -> String {
    format!("{index_name}.run-{id:010}")
}

impl Run {
    /// Opens the run that the manifest recorded as `descriptor`.
    pub fn open(disk: &dyn Disk, index_name: &str, descriptor: RunDescriptor) -> io::Result<Self> {
        let RunDescriptor { id, page_count, fingerprint, .. } = descriptor;
        let name = format_run_name(index_name, id);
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
            let cause = format!("{pair_count} pairs do not fit in {page_count} pages");
            return Err(run.file.create_corruption_error(0, cause));
        }
        Ok(run)
    }

    pub fn get_filter_page_count(&self) -> u64 {
        self.pair_count.div_ceil(KEYS_PER_PAGE)
    }

    /// Returns the page index of data page 0.
    pub fn get_data_start(&self) -> u64 {
        1 + self.get_filter_page_count()
    }

    pub fn read_filter_page(&self, filter_page_index: u64) -> io::Result<FilterPage> {
        let (mut page, page_index) = (FilterPage::default(), 1 + filter_page_index);
        self.file.read_exact(page_index * PAGE_SIZE as u64, &mut page.0)?;
        self.verify_page(page_index, &page.0)?;
        Ok(page)
    }

    /// Reports the values of `key`, which is in no data page before `first_data_page`, while
    /// `on_value` returns true.
    pub fn lookup_key(
        &self,
        key: u64,
        first_data_page: u64,
        mut on_value: impl FnMut(u64) -> bool,
    ) -> io::Result<()> {
        let mut bytes = [0; PAGE_SIZE];
        for page_index in self.get_data_start() + first_data_page..self.descriptor.page_count {
            self.file.read_exact(page_index * PAGE_SIZE as u64, &mut bytes)?;
            for (stored_key, value) in self.parse_data_page(page_index, &bytes)?.iterate_from(key) {
                if stored_key > key || !on_value(value) {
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
    }
}

/// Reads all pairs of a run in order.
pub(super) struct RunScanner {
    run: Arc<Run>,
    next_page_index: u64,
    pairs: std::vec::IntoIter<Pair>,
    /// The greatest key that was read.
    last_key: u64,
}

impl RunScanner {
    pub fn new(run: Arc<Run>) -> Self {
        Self { next_page_index: run.get_data_start(), run, pairs: Default::default(), last_key: 0 }
    }

    pub fn read_pair(&mut self) -> io::Result<Option<Pair>> {
        if self.pairs.len() == 0 && self.next_page_index < self.run.descriptor.page_count {
            self.read_pages()?;
        }
        Ok(self.pairs.next())
    }

    #[cold]
    fn read_pages(&mut self) -> io::Result<()> {
        let page_count = SCAN_PAGE_COUNT.min(self.run.descriptor.page_count - self.next_page_index);
        let mut pages = vec![0; page_count as usize * PAGE_SIZE];
        self.run.file.read_exact(self.next_page_index * PAGE_SIZE as u64, &mut pages)?;
        let mut pairs = Vec::new();
        for bytes in pages.chunks_exact(PAGE_SIZE) {
            pairs.extend(self.run.parse_data_page(self.next_page_index, bytes)?.iterate_from(0));
            self.next_page_index += 1;
        }
        let keys = [self.last_key].into_iter().chain(pairs.iter().map(|pair| pair.0));
        if !keys.is_sorted() {
            return Err(self
                .run
                .create_corruption_error(self.next_page_index - 1, "unsorted keys"));
        }
        self.last_key = pairs.last().map_or(self.last_key, |pair| pair.0);
        self.pairs = pairs.into_iter();
        Ok(())
    }
}
