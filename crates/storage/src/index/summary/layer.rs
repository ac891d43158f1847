//! A file with the summary entries of one shard and consecutive runs.
//!
//! An *entry* is a key whose low [`RUN_NUMBER_WIDTH`] bits are replaced by the number of its run.
//! The shard's key range is divided evenly among the home pages, so a lookup needs no directory.
//! The entries that do not fit in their home page continue in the next one.

use std::ops::Range;
use std::sync::Arc;
use std::{io, slice};

use serde::{Deserialize, Serialize};

use super::page::{CAPACITY_BITS, MAX_LOW_WIDTH, PageBuilder, SummaryPage, get_mask};
use crate::Disk;
use crate::format::Magic;
use crate::index::paged_file::{Page, PageOutput, PagedFile};
use crate::index::run::RunInfo;
use crate::index::{PAGE_SIZE, compute_fingerprint, scale_to_range};

const MAGIC: Magic = *b"ZLIDXSUM";
/// The other 42 bits of a key match another of 35 billion keys in 0.8% of the lookups.
const RUN_NUMBER_WIDTH: u32 = 22;
pub(super) const MAX_RUN_COUNT: usize = 1 << RUN_NUMBER_WIDTH;
/// At this load of the home pages, about 1 lookup in 200 reads a second page.
const LOAD_PERCENT: u128 = 96;
/// Pages per read of a sequential scan.
const SCAN_PAGE_COUNT: u64 = 64;

pub(super) fn create_entry(key: u64, run_number: u32) -> u64 {
    key & !get_mask(RUN_NUMBER_WIDTH) | u64::from(run_number)
}

/// What the summary's manifest records about a layer.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct LayerDescriptor {
    pub id: u64,
    pub run_numbers: Range<u32>,
    pub entry_count: u64,
    low_width: u32,
    home_page_count: u64,
    /// The index of the last page plus 1. Page 0 is the header.
    pub page_count: u64,
}

impl LayerDescriptor {
    /// Returns the bits that a page needs for a run number.
    fn get_run_width(&self) -> u32 {
        (self.run_numbers.len() as u32).next_power_of_two().ilog2()
    }

    /// Returns the integer that a page stores for `entry`. The order is preserved.
    fn pack_entry(&self, entry: u64, run_width: u32) -> u64 {
        let run_offset = (entry & get_mask(RUN_NUMBER_WIDTH)) - u64::from(self.run_numbers.start);
        (entry >> RUN_NUMBER_WIDTH) << run_width | run_offset
    }

    /// Returns the page index. The multiplication removes the shard's bits from the key.
    fn find_home_page(&self, key: u64, shard_count: u64) -> u64 {
        1 + scale_to_range(create_entry(key, 0).wrapping_mul(shard_count), self.home_page_count)
    }
}

pub(in crate::index) struct Layer {
    pub(super) descriptor: LayerDescriptor,
    pub(super) file: PagedFile,
    shard_count: u64,
}

/// What a layer is derived from.
#[derive(Clone, Copy)]
pub(super) struct Scope<'a> {
    /// By run number.
    pub runs: &'a [RunInfo],
    pub shard_index: usize,
    pub shard_count: u64,
}

impl Scope<'_> {
    /// Two layers have the same fingerprint only if they have the same pages.
    fn compute_fingerprint(&self, layer: &LayerDescriptor) -> u64 {
        let Range { start, end } = layer.run_numbers;
        let shard = [self.shard_index as u64, self.shard_count];
        let layout = [layer.id, start.into(), layer.low_width.into(), layer.home_page_count];
        let runs =
            self.runs[start as usize..end as usize].iter().map(|run| run.descriptor.fingerprint);
        compute_fingerprint(&Vec::from_iter(shard.into_iter().chain(layout).chain(runs)))
    }
}

/// The page of one layer that was read last.
pub(super) struct PageCache {
    index: Option<u64>,
    bytes: Page,
}

impl Default for PageCache {
    fn default() -> Self {
        Self { index: None, bytes: [0; PAGE_SIZE] }
    }
}

pub(super) fn is_layer_name(index_name: &str, name: &str) -> bool {
    let id = name.rsplit_once('-').and_then(|(_, id)| id.parse().ok());
    id.is_some_and(|id| format_layer_name(index_name, id) == name)
}

fn format_layer_name(index_name: &str, id: u64) -> String {
    format!("{index_name}.summary-{id:010}")
}

impl Layer {
    pub(super) fn open(
        disk: &dyn Disk,
        index_name: &str,
        descriptor: LayerDescriptor,
        scope: Scope<'_>,
    ) -> io::Result<Self> {
        let LayerDescriptor { id, page_count, low_width, home_page_count, .. } = descriptor;
        let name = format_layer_name(index_name, id);
        let fingerprint = scope.compute_fingerprint(&descriptor);
        let (file, _) = PagedFile::open(disk, &name, MAGIC, (id, page_count), fingerprint)?;
        if low_width > MAX_LOW_WIDTH || !(1..page_count).contains(&home_page_count) {
            let cause = format!("low_width {low_width} or home_page_count {home_page_count}");
            return Err(file.create_corruption_error(0, format!("{cause} is invalid")));
        }
        Ok(Self { descriptor, file, shard_count: scope.shard_count })
    }

    pub(super) fn prefetch_key(&self, key: u64) {
        self.file.prefetch_page(self.descriptor.find_home_page(key, self.shard_count));
    }

    /// Returns the number of each run that has a key with the prefix of `key`, once.
    pub(super) fn find_runs(
        &self,
        key: u64,
        cache: &mut PageCache,
        read_count: &mut u64,
    ) -> io::Result<Vec<u32>> {
        let (descriptor, run_width) = (&self.descriptor, self.descriptor.get_run_width());
        let first_integer = (key >> RUN_NUMBER_WIDTH) << run_width;
        let mut run_numbers = Vec::new();
        for page_index in descriptor.find_home_page(key, self.shard_count)..descriptor.page_count {
            if cache.index.take() != Some(page_index) {
                self.file.read_into(page_index, slice::from_mut(&mut cache.bytes))?;
                *read_count += 1;
            }
            cache.index = Some(page_index);
            let page = self.parse_page(page_index, &cache.bytes)?;
            let has_reached_end = page.visit_from(first_integer, |integer| {
                let is_match = integer >> run_width == first_integer >> run_width;
                if is_match {
                    run_numbers
                        .push(descriptor.run_numbers.start + (integer - first_integer) as u32);
                }
                is_match
            });
            if run_numbers.iter().any(|number| !descriptor.run_numbers.contains(number)) {
                return Err(self.file.create_page_error(page_index, "unknown run"));
            }
            if !(has_reached_end && page.has_overflow()) {
                break;
            }
        }
        Ok(run_numbers)
    }

    fn parse_page<'a>(&self, page_index: u64, bytes: &'a Page) -> io::Result<SummaryPage<'a>> {
        SummaryPage::parse(bytes, self.descriptor.low_width)
            .ok_or_else(|| self.file.create_page_error(page_index, "malformed summary page"))
    }
}

/// Reads all entries of a layer in order.
pub(super) struct LayerScanner {
    layer: Arc<Layer>,
    next_page_index: u64,
    last_entry: u64,
}

impl LayerScanner {
    pub fn new(layer: Arc<Layer>) -> Self {
        Self { layer, next_page_index: 1, last_entry: 0 }
    }

    /// Fills the empty `entries`, unless the scan has ended.
    pub fn read_entries(&mut self, entries: &mut Vec<u64>) -> io::Result<()> {
        let Layer { descriptor, file, .. } = &*self.layer;
        let (run_width, run_numbers) = (descriptor.get_run_width(), &descriptor.run_numbers);
        while entries.is_empty() && self.next_page_index < descriptor.page_count {
            let end_index = descriptor.page_count.min(self.next_page_index + SCAN_PAGE_COUNT);
            for bytes in &file.read_pages(self.next_page_index..end_index)? {
                let page = self.layer.parse_page(self.next_page_index, bytes)?;
                let is_valid = page.visit_from(0, |integer| {
                    let run_number = run_numbers.start + (integer & get_mask(run_width)) as u32;
                    let entry = create_entry(integer >> run_width << RUN_NUMBER_WIDTH, run_number);
                    entries.push(entry);
                    std::mem::replace(&mut self.last_entry, entry) <= entry
                        && run_number < run_numbers.end
                });
                if !is_valid {
                    return Err(file.create_page_error(self.next_page_index, "invalid entry"));
                }
                self.next_page_index += 1;
            }
        }
        Ok(())
    }
}

/// Writes a layer from ascending entries in one pass and constant memory.
pub(super) struct LayerWriter {
    layer: Layer,
    run_width: u32,
    page: PageBuilder,
    output: PageOutput,
    last_entry: Option<u64>,
}

impl LayerWriter {
    /// Any number of entries may follow, but lookups are fast only with about `expected_count`.
    pub fn create(
        disk: &dyn Disk,
        index_name: &str,
        (id, run_numbers): (u64, Range<u32>),
        scope: Scope<'_>,
        expected_count: u64,
    ) -> io::Result<Self> {
        let shard_count = scope.shard_count;
        let mut descriptor = LayerDescriptor {
            id,
            run_numbers,
            entry_count: 0,
            low_width: 0,
            home_page_count: 0,
            page_count: 0,
        };
        let (run_width, count) = (descriptor.get_run_width(), u128::from(expected_count.max(1)));
        let integer_range = (1_u128 << (64 - RUN_NUMBER_WIDTH + run_width)) / shard_count as u128;
        let low_width = (integer_range / count).max(1).ilog2().min(MAX_LOW_WIDTH);
        let bit_count = count * u128::from(low_width + 1) + (integer_range >> low_width);
        descriptor.low_width = low_width;
        descriptor.home_page_count =
            (100 * bit_count).div_ceil(LOAD_PERCENT * u128::from(CAPACITY_BITS)) as u64;
        let (name, fingerprint) =
            (format_layer_name(index_name, id), scope.compute_fingerprint(&descriptor));
        let file = PagedFile::create(disk, &name, MAGIC, [id, 0], fingerprint)?;
        file.bypass_cache();
        Ok(Self {
            layer: Layer { descriptor, file, shard_count },
            run_width,
            page: PageBuilder::new(low_width),
            output: PageOutput::new(fingerprint, 1),
            last_entry: None,
        })
    }

    /// Adds an entry that is at least the previous one, unless it is equal. Does no I/O.
    #[inline]
    pub fn add_entry(&mut self, entry: u64) {
        if self.last_entry.replace(entry) == Some(entry) {
            return;
        }
        let Layer { descriptor, shard_count, .. } = &mut self.layer;
        descriptor.entry_count += 1;
        let integer = descriptor.pack_entry(entry, self.run_width);
        let home_page = descriptor.find_home_page(entry, *shard_count);
        self.advance_to_page(home_page);
        while !self.page.try_add_integer(integer) {
            self.output.add_page(self.page.take_page(true));
        }
    }

    /// Writes and syncs the completed pages.
    pub fn sync_pages(&mut self) -> io::Result<()> {
        self.output.write_pages(&self.layer.file)?;
        self.layer.file.sync()
    }

    /// Completes the layer and makes its contents durable.
    pub fn finish(mut self) -> io::Result<Layer> {
        self.advance_to_page(self.layer.descriptor.home_page_count);
        self.output.add_page(self.page.take_page(false));
        self.sync_pages()?;
        self.layer.descriptor.page_count = self.output.get_next_index();
        Ok(self.layer)
    }

    #[inline]
    fn advance_to_page(&mut self, page_index: u64) {
        while self.output.get_next_index() < page_index {
            self.output.add_page(self.page.take_page(false));
        }
    }
}
