//! Reads archived entries, and verifies them against the sections.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use zledger_consensus::{Entry, LogSource};
use zledger_storage::{ArchiveSource, Disk, LogStart, check_may_wait};
use zledger_types::{Genesis, RegionId};

use super::access::Waiters;
use super::destinations::Condition;
use super::object::{ObjectIndex, format_name};
use super::object_list::ObjectId;
use super::page_cache::PageCache;
use super::slow_reads::SlowRead;
use super::store_record::format_marker_name;
use super::stored_object::{Generations, StoredObject, read_uncertified_pages};
use super::{ArchiveError, ArchiveSettings, ArchiveStore, StoreError};
use crate::history::{Files, Section};

/// About 1 MiB.
const MAX_CACHED_INDEX_COUNT: usize = 128;
/// What one request fetches for a scan, unless one page is larger.
const READ_AHEAD_BYTES: u64 = 2 << 20;

/// A destination and an object number.
type ObjectKey = (usize, u64);
/// A destination, and the view of its store that a read uses.
type Source<'a> = (usize, &'a dyn ArchiveStore);

/// A region's objects in all destinations.
pub(crate) struct Archive {
    pub(super) settings: ArchiveSettings,
    genesis: Arc<Genesis>,
    region: RegionId,
    pub files: Files,
    pub(super) disk: Arc<dyn Disk>,
    /// By destination.
    pub(super) conditions: Vec<Mutex<Condition>>,
    /// By destination. Reads prefer a destination that has none.
    pub(super) slow_reads: Vec<Mutex<Option<SlowRead>>>,
    /// Oldest first.
    indexes: Mutex<VecDeque<(ObjectKey, Arc<Generations>)>>,
    pages: Mutex<PageCache>,
    pub(super) waiters: Waiters,
}

impl Archive {
    pub fn new(
        settings: ArchiveSettings,
        genesis: &Arc<Genesis>,
        region: RegionId,
        files: Files,
        disk: Arc<dyn Disk>,
    ) -> Self {
        Self {
            genesis: genesis.clone(),
            region,
            conditions: settings.destinations.iter().map(|_| Mutex::default()).collect(),
            slow_reads: settings.destinations.iter().map(|_| Mutex::default()).collect(),
            settings,
            files,
            disk,
            indexes: Mutex::default(),
            pages: Mutex::default(),
            waiters: Waiters::default(),
        }
    }

    pub fn is_disabled(&self) -> bool {
        self.settings.destinations.is_empty()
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
        self.read_last_height(number + 1)
    }

    /// Returns the last height of the first `object_count` objects.
    pub(super) fn read_last_height(&self, object_count: u64) -> io::Result<u64> {
        match (object_count * self.settings.object_section_count).checked_sub(1) {
            Some(index) => Ok(self.files.read_section(index)?.totals.height),
            None => Ok(0),
        }
    }

    /// Returns whether a deferred load waits for its start.
    pub fn has_requested_loads(&self) -> bool {
        !self.waiters.requested_heights.lock().is_empty()
    }

    pub(super) fn get_store(&self, destination: usize) -> &dyn ArchiveStore {
        &*self.settings.destinations[destination].store
    }

    pub(super) fn format_marker_name(&self) -> String {
        format_marker_name(&self.genesis, self.region)
    }

    fn get_section_indexes(&self, number: u64) -> Range<u64> {
        let count = self.settings.object_section_count;
        number * count..(number + 1) * count
    }

    pub(super) fn read_sections(&self, number: u64) -> io::Result<Vec<Section>> {
        self.get_section_indexes(number).map(|index| self.files.read_section(index)).collect()
    }

    /// Asks the store, and not the cache.
    pub(super) fn search_store(
        &self,
        destination: usize,
        number: u64,
        is_match: impl Fn(&ObjectIndex) -> bool,
    ) -> Result<Generations, StoreError> {
        self.search_generations(self.get_store(destination), number, is_match)
    }

    fn search_generations(
        &self,
        store: &dyn ArchiveStore,
        number: u64,
        is_match: impl Fn(&ObjectIndex) -> bool,
    ) -> Result<Generations, StoreError> {
        let name = format_name(&self.genesis, self.region, number);
        let page_count = self.settings.object_section_count;
        Generations::search(store, name, page_count, is_match)
    }

    pub(super) fn discard_index(&self, destination: usize, number: u64) {
        self.indexes.lock().retain(|(key, _)| *key != (destination, number));
    }

    /// Returns the generations up to one that `is_match`, or all of them.
    fn search_cached(
        &self,
        (destination, store): Source<'_>,
        number: u64,
        is_match: impl Fn(&ObjectIndex) -> bool,
    ) -> Result<Arc<Generations>, StoreError> {
        let key = (destination, number);
        let is_usable = |generations: &Generations| {
            !generations.has_match || generations.objects.iter().any(|it| is_match(&it.index))
        };
        if let Some((_, generations)) =
            self.indexes.lock().iter().rfind(|(cached, it)| *cached == key && is_usable(it))
        {
            return Ok(generations.clone());
        }
        let generations = Arc::new(self.search_generations(store, number, is_match)?);
        if !generations.objects.is_empty() {
            let mut indexes = self.indexes.lock();
            if indexes.len() == MAX_CACHED_INDEX_COUNT {
                indexes.pop_front();
            }
            indexes.push_back((key, generations.clone()));
        }
        Ok(generations)
    }

    /// Returns the generation of the object `number` whose `page` is `section`.
    pub(super) fn open_object(
        &self,
        source: Source<'_>,
        number: u64,
        (page, section): (usize, &Section),
    ) -> Result<StoredObject, StoreError> {
        let is_match = |index: &ObjectIndex| index.has_section(page, section);
        let generations = self.search_cached(source, number, is_match)?;
        let object = generations.objects.iter().rfind(|object| is_match(&object.index));
        object.cloned().ok_or_else(|| generations.describe_mismatch())
    }

    fn read_page(&self, height: u64, start: &LogStart) -> io::Result<Arc<[Entry]>> {
        if let Some(page) = self.pages.lock().find_page(height) {
            return Ok(page);
        }
        if self.is_disabled() {
            let cause = "no archive destination is configured".to_owned();
            return Err(ArchiveError::Unavailable { height, cause }.into());
        }
        check_may_wait()?;
        let pages = self.waiters.run_fetch(height, || self.fetch_pages(height, start))?;
        let pages = Vec::from_iter(pages.into_iter().map(Arc::<[Entry]>::from));
        let mut cache = self.pages.lock();
        pages.iter().for_each(|page| cache.insert_page(page.clone()));
        Ok(pages[0].clone())
    }

    /// Fetches the page that has `height`, and during a scan some later ones.
    fn fetch_pages(&self, height: u64, start: &LogStart) -> io::Result<Vec<Vec<Entry>>> {
        // While the derived files are rebuilt, no section has the height. The replica then answers
        // nothing until a certified head has confirmed its execution of these entries. The count
        // is read first, because sections are appended meanwhile.
        let section_count = self.files.sections.records.len();
        let section_index = self.files.find_section(height)?.min(section_count);
        let has_section = section_index < section_count;
        let section = has_section.then(|| self.files.read_section(section_index)).transpose()?;
        let first_number = section_index / self.settings.object_section_count;
        let is_scan = self.pages.lock().find_page(height - 1).is_some();
        let max_bytes = if is_scan { READ_AHEAD_BYTES } else { 0 };
        let id = if has_section { None } else { ObjectId::find(&*self.disk, height) };
        let first_number = id.map_or(first_number, |id| id.number);
        // A slow destination is tried again without a deadline, after all others.
        let mut attempts =
            VecDeque::from_iter(self.list_readable(first_number).into_iter().map(|it| (it, false)));
        while let Some((destination, is_retry)) = attempts.pop_front() {
            let deadline_store = self.get_deadline_store(destination);
            let has_deadline = !is_retry && attempts.iter().any(|it| !self.is_slow(it.0));
            let store = if has_deadline { &deadline_store } else { self.get_store(destination) };
            let source = (destination, store);
            let mut number = first_number;
            let result = match &section {
                Some(it) => self.fetch_certified_pages(source, (section_index, it), max_bytes),
                None => {
                    let list = |number| self.search_cached(source, number, |_| false);
                    let source = (store, list, &mut number);
                    read_uncertified_pages(source, (height, max_bytes), id, |it| {
                        start.has_entry(it)
                    })
                }
            };
            match result {
                Ok(pages) => return Ok(pages),
                Err(_) if deadline_store.has_expired() => attempts.push_back((destination, true)),
                Err(error) => self.record_failure(destination, number, &error),
            }
        }
        let cause = self.list_problems().join("; ");
        Err(ArchiveError::Unavailable { height, cause }.into())
    }

    fn fetch_certified_pages(
        &self,
        source @ (_, store): Source<'_>,
        (section_index, section): (u64, &Section),
        max_bytes: u64,
    ) -> Result<Vec<Vec<Entry>>, StoreError> {
        let page_count = self.settings.object_section_count;
        let (number, page) = (section_index / page_count, (section_index % page_count) as usize);
        let object = self.open_object(source, number, (page, section))?;
        let mut pages = object.read_pages(store, page, max_bytes)?;
        let is_certified = |offset: usize| {
            let section = self.files.read_section(section_index + offset as u64);
            section.is_ok_and(|section| object.index.has_section(page + offset, &section))
        };
        pages.truncate((1..pages.len()).find(|&it| !is_certified(it)).unwrap_or(pages.len()));
        Ok(pages)
    }
}

impl ArchiveSource for Archive {
    fn read_archived_entries(
        &self,
        start: &LogStart,
        Range { start: first_index, end: end_index }: Range<u64>,
        max_bytes: u64,
    ) -> io::Result<Vec<Entry>> {
        let (page, mut byte_count) = (self.read_page(first_index, start)?, 0);
        let entries = page[(first_index - page[0].index) as usize..].iter().take_while(|entry| {
            byte_count += (entry.context.len() + entry.payload.len()) as u64;
            entry.index == first_index || entry.index < end_index && byte_count <= max_bytes
        });
        Ok(entries.cloned().collect())
    }
}

/// Supplies only the entries that have a section.
impl LogSource for Archive {
    fn read_entries(
        &self,
        first_index: u64,
        end_index: u64,
        max_bytes: u64,
    ) -> io::Result<Vec<Entry>> {
        self.read_archived_entries(&LogStart::default(), first_index..end_index, max_bytes)
    }

    fn get_term(&self, index: u64) -> io::Result<u64> {
        Ok(self.read_entries(index, index + 1, 0)?[0].term)
    }
}
