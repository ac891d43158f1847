//! Reads archived entries, and verifies them against the sections.

use std::cell::Cell;
use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use bytes::Bytes;
use parking_lot::Mutex;
use zledger_consensus::{Entry, LogSource};
use zledger_storage::check_may_wait;
use zledger_types::encoding::Format;
use zledger_types::{Genesis, RegionId};

use super::destinations::Condition;
use super::object::{INDEX_BYTES, ObjectIndex, create_alteration_error, format_name};
use super::{ArchiveSettings, ArchiveStore, NEEDS_ARCHIVE, UNAVAILABLE};
use crate::LogPage;
use crate::history::{Files, Section};

/// About 8 MiB of pages, and 1 MiB of indexes.
const MAX_CACHED_PAGE_COUNT: usize = 64;
const MAX_CACHED_INDEX_COUNT: usize = 128;
/// The pages that one request fetches for a scan.
const READ_AHEAD_PAGE_COUNT: usize = 16;

thread_local! {
    static IS_ARCHIVE_FORBIDDEN: Cell<bool> = const { Cell::new(false) };
}

/// Runs `work`, in which a read that would wait for the archive fails with [`NEEDS_ARCHIVE`].
pub(crate) fn run_without_archive<T>(work: impl FnOnce() -> T) -> T {
    let was_forbidden = IS_ARCHIVE_FORBIDDEN.replace(true);
    let result = work();
    IS_ARCHIVE_FORBIDDEN.set(was_forbidden);
    result
}

#[derive(Default)]
struct Cache {
    /// With their destination and object number, oldest first.
    indexes: VecDeque<((usize, u64), Arc<ObjectIndex>)>,
    /// Oldest first. Each has at least one entry.
    pages: VecDeque<Arc<[Entry]>>,
}

/// A region's objects in all destinations.
pub(crate) struct Archive {
    pub(super) settings: ArchiveSettings,
    genesis: Arc<Genesis>,
    region: RegionId,
    pub files: Files,
    /// By destination.
    pub(super) conditions: Vec<Mutex<Condition>>,
    cache: Mutex<Cache>,
    /// Every destination is known to have the blocks up to this height.
    pub archived_height: AtomicU64,
}

impl Archive {
    pub fn new(
        settings: ArchiveSettings,
        genesis: &Arc<Genesis>,
        region: RegionId,
        files: Files,
    ) -> Self {
        Self {
            genesis: genesis.clone(),
            region,
            conditions: settings.destinations.iter().map(|_| Mutex::default()).collect(),
            settings,
            files,
            cache: Mutex::default(),
            archived_height: 0.into(),
        }
    }

    pub fn get_object_section_count(&self) -> u64 {
        self.settings.object_section_count
    }

    /// Returns the last height of the object that has the block at `height`, or 0 for height 0.
    pub fn find_object_end(&self, height: u64) -> io::Result<u64> {
        if height == 0 {
            return Ok(0);
        }
        let number = self.files.find_section(height)? / self.settings.object_section_count;
        Ok(self.files.read_section(self.get_section_indexes(number).end - 1)?.totals.height)
    }

    pub(super) fn get_store(&self, destination: usize) -> &dyn ArchiveStore {
        &*self.settings.destinations[destination].store
    }

    pub(super) fn format_name(&self, number: u64) -> String {
        format_name(&self.genesis, self.region, number)
    }

    pub(super) fn get_section_indexes(&self, number: u64) -> Range<u64> {
        let count = self.settings.object_section_count;
        number * count..(number + 1) * count
    }

    pub(super) fn read_sections(&self, number: u64) -> io::Result<Vec<Section>> {
        self.get_section_indexes(number).map(|index| self.files.read_section(index)).collect()
    }

    pub(super) fn fetch_index(&self, destination: usize, number: u64) -> io::Result<ObjectIndex> {
        let name = self.format_name(number);
        let bytes = self.get_store(destination).read_object(&name, Some(0..INDEX_BYTES))?;
        ObjectIndex::parse(&bytes, self.settings.object_section_count)
    }

    pub(super) fn discard_index(&self, destination: usize, number: u64) {
        self.cache.lock().indexes.retain(|(key, _)| *key != (destination, number));
    }

    fn read_index(&self, destination: usize, number: u64) -> io::Result<Arc<ObjectIndex>> {
        let key = (destination, number);
        if let Some((_, index)) = self.cache.lock().indexes.iter().find(|index| index.0 == key) {
            return Ok(index.clone());
        }
        let index = Arc::new(self.fetch_index(destination, number)?);
        push_bounded(&mut self.cache.lock().indexes, (key, index.clone()), MAX_CACHED_INDEX_COUNT);
        Ok(index)
    }

    fn find_cached_page(&self, height: u64) -> Option<Arc<[Entry]>> {
        let has_height = |page: &&Arc<[Entry]>| {
            height.checked_sub(page[0].index).is_some_and(|offset| offset < page.len() as u64)
        };
        self.cache.lock().pages.iter().rfind(has_height).cloned()
    }

    fn read_page(&self, height: u64) -> io::Result<Arc<[Entry]>> {
        if let Some(page) = self.find_cached_page(height) {
            return Ok(page);
        }
        check_may_wait()?;
        if IS_ARCHIVE_FORBIDDEN.get() {
            return Err(NEEDS_ARCHIVE.into());
        }
        // While the derived files are rebuilt, no section has the height. The replica then answers
        // nothing until a certified head has confirmed its execution of these entries.
        let section_index = self.files.find_section(height)?;
        let has_section = section_index < self.files.sections.records.len();
        let section = has_section.then(|| self.files.read_section(section_index)).transpose()?;
        let first_number = section_index / self.settings.object_section_count;
        for destination in self.list_working() {
            let mut number = first_number;
            match self.fetch_pages(destination, &mut number, height, section.as_ref()) {
                Ok(page) => return Ok(page),
                Err(error) => self.record_failure(destination, number, &error),
            }
        }
        let causes = match self.list_problems().join("; ") {
            causes if causes.is_empty() => "no archive destination is configured".to_owned(),
            causes => causes,
        };
        Err(io::Error::new(UNAVAILABLE, format!("block {height} is archived: {causes}")))
    }

    /// Fetches the page that has `height`, and during a scan some later ones. `number` starts at or
    /// before its object, and ends at the object that was read.
    fn fetch_pages(
        &self,
        destination: usize,
        number: &mut u64,
        height: u64,
        section: Option<&Section>,
    ) -> io::Result<Arc<[Entry]>> {
        let (index, page) = loop {
            let index = self.read_index(destination, *number)?;
            match index.pages.iter().position(|page| page.last_height >= height) {
                Some(page) => break (index, page),
                None if section.is_none() => *number += 1,
                None => return Err(create_alteration_error("its index has other heights")),
            }
        };
        section.map_or(Ok(()), |section| index.check_section(page, section))?;
        let is_scan = self.find_cached_page(height - 1).is_some();
        let end_page =
            index.pages.len().min(page + if is_scan { READ_AHEAD_PAGE_COUNT } else { 1 });
        let (offsets, name) = (index.get_offsets(page..end_page), self.format_name(*number));
        let bytes = self.get_store(destination).read_object(&name, Some(offsets.clone()))?;
        let decode_page = |page| decode_entries(index.verify_page(page, &bytes, offsets.start)?);
        let entries = decode_page(page)?;
        if !entries.iter().any(|entry| entry.index == height) {
            return Err(create_alteration_error("its index has other heights"));
        }
        // A defect in a later page concerns only the read that needs it.
        let first_section_index = self.get_section_indexes(*number).start;
        let is_certified = |page: usize| {
            let section = self.files.read_section(first_section_index + page as u64);
            section.is_ok_and(|section| index.check_section(page, &section).is_ok())
        };
        let later_pages = (page + 1..end_page)
            .take_while(|&next_page| section.is_none() || is_certified(next_page));
        let later_entries = Vec::from_iter(later_pages.map_while(|page| decode_page(page).ok()));
        let mut cache = self.cache.lock();
        for entries in std::iter::once(entries.clone()).chain(later_entries) {
            push_bounded(&mut cache.pages, entries, MAX_CACHED_PAGE_COUNT);
        }
        Ok(entries)
    }
}

impl LogSource for Archive {
    fn read_entries(
        &self,
        first_index: u64,
        end_index: u64,
        max_bytes: u64,
    ) -> io::Result<Vec<Entry>> {
        let (page, mut byte_count) = (self.read_page(first_index)?, 0);
        let entries = page[(first_index - page[0].index) as usize..].iter().take_while(|entry| {
            byte_count += (entry.context.len() + entry.payload.len()) as u64;
            entry.index == first_index || entry.index < end_index && byte_count <= max_bytes
        });
        Ok(entries.cloned().collect())
    }

    fn get_term(&self, index: u64) -> io::Result<u64> {
        Ok(self.read_entries(index, index + 1, 0)?[0].term)
    }
}

pub(super) fn decode_entries(bytes: Bytes) -> io::Result<Arc<[Entry]>> {
    let LogPage(entries) = LogPage::decode(&bytes).map_err(create_alteration_error)?;
    let is_valid = !entries.is_empty()
        && entries.is_sorted_by(|first, second| first.index.checked_add(1) == Some(second.index));
    is_valid.then(|| entries.into()).ok_or_else(|| create_alteration_error("a page has a gap"))
}

fn push_bounded<T>(queue: &mut VecDeque<T>, item: T, max_length: usize) {
    if queue.len() == max_length {
        queue.pop_front();
    }
    queue.push_back(item);
}
