//! Finds an object in one store, and reads it in parts of bounded size.
//!
//! A restore gives up a history, whose objects stay. The new history's object of the same number is
//! then the next generation: `blocks-N.1`, `blocks-N.2` and so on.

use std::cmp::Reverse;
use std::sync::Arc;

use zledger_consensus::Entry;
use zledger_merkle::hash_leaf;
use zledger_types::encoding::Format;

use super::object::{INDEX_BYTES, ObjectIndex, create_alteration_error, encode_index};
use super::object_list::ObjectId;
use super::{ArchiveStore, StoreError};
use crate::LogPage;

/// The size of one read of a scan that no client waits for.
pub(super) const SCAN_BYTES: u64 = 8 << 20;

/// An object whose index is well-formed.
#[derive(Clone)]
pub(super) struct StoredObject {
    pub name: String,
    pub generation: u32,
    pub index: ObjectIndex,
    /// Whether it has exactly the bytes that `index` describes, if its pages have their hashes.
    is_exact: bool,
}

impl StoredObject {
    /// Returns the entries of `first_page`, and of the later pages that fit in `max_bytes` with it.
    /// Each has its hash and its heights. A defect in a later page only ends the result.
    pub fn read_pages(
        &self,
        store: &dyn ArchiveStore,
        first_page: usize,
        max_bytes: u64,
    ) -> Result<Vec<Vec<Entry>>, StoreError> {
        let fits = |&end_page: &usize| {
            let offsets = self.index.get_offsets(first_page..end_page);
            offsets.end - offsets.start <= max_bytes
        };
        let end_pages = (first_page + 1..=self.index.pages.len()).take_while(fits);
        let end_page = end_pages.last().unwrap_or(first_page + 1);
        let offsets = self.index.get_offsets(first_page..end_page);
        let bytes = store.read_object(&self.name, offsets.clone())?.bytes;
        let decode_page = |page: usize| {
            let range = self.index.get_offsets(page..page + 1);
            let [start, end] = [range.start, range.end].map(|it| (it - offsets.start) as usize);
            let is_intact = |encoding: &&[u8]| hash_leaf(encoding) == self.index.pages[page].hash;
            let LogPage(entries) =
                LogPage::decode(bytes.get(start..end).filter(is_intact)?).ok()?;
            let first_height = match page {
                0 => self.index.first_height,
                _ => self.index.pages[page - 1].last_height.checked_add(1)?,
            };
            let heights = first_height..=self.index.pages[page].last_height;
            (!heights.is_empty() && entries.iter().map(|it| it.index).eq(heights))
                .then_some(entries)
        };
        let pages = Vec::from_iter((first_page..end_page).map_while(decode_page));
        if pages.is_empty() {
            let cause = format!("page {first_page} has another hash or other heights");
            return Err(create_alteration_error(&self.name, cause));
        }
        Ok(pages)
    }

    /// Checks every byte against the index, and returns their number.
    pub fn verify_contents(&self, store: &dyn ArchiveStore) -> Result<u64, StoreError> {
        let mut page = 0;
        while page < self.index.pages.len() {
            page += self.read_pages(store, page, SCAN_BYTES)?.len();
        }
        match self.is_exact {
            true => Ok(self.index.get_offsets(0..page).end),
            false => Err(create_alteration_error(&self.name, "it has further bytes")),
        }
    }
}

/// What a store has under one object number.
pub(super) struct Generations {
    /// The name of the first generation.
    name: String,
    /// Oldest first.
    pub objects: Vec<StoredObject>,
    /// Whether the search has ended early, at the last of `objects`.
    pub has_match: bool,
    /// The first failure for a generation that exists.
    pub defect: Option<StoreError>,
    /// The first generation that is absent, with the store's answer.
    absence: Option<(u32, StoreError)>,
}

impl Generations {
    /// Reads the indexes of the generations of `name`, up to the first that `is_match`. Fails only
    /// with [`StoreError::Unavailable`].
    pub fn search(
        store: &dyn ArchiveStore,
        name: String,
        page_count: u64,
        is_match: impl Fn(&ObjectIndex) -> bool,
    ) -> Result<Self, StoreError> {
        /// An operator may have moved one generation away.
        const MAX_GAP_LENGTH: u32 = 1;
        let mut result =
            Self { name, objects: Vec::new(), has_match: false, defect: None, absence: None };
        let (mut generation, mut gap_length) = (0, 0);
        while gap_length <= MAX_GAP_LENGTH && !result.has_match {
            gap_length += 1;
            match result.open_generation(store, generation, page_count) {
                Ok(object) => {
                    (result.has_match, gap_length) = (is_match(&object.index), 0);
                    result.objects.push(object);
                }
                Err(error @ StoreError::Unavailable(_)) => return Err(error),
                Err(error) if error.is_absence() => {
                    _ = result.absence.get_or_insert((generation, error))
                }
                Err(error) => _ = result.defect.get_or_insert(error),
            }
            generation += 1;
        }
        Ok(result)
    }

    fn format_name(&self, generation: u32) -> String {
        match generation {
            0 => self.name.clone(),
            _ => format!("{}.{generation}", self.name),
        }
    }

    fn open_generation(
        &self,
        store: &dyn ArchiveStore,
        generation: u32,
        page_count: u64,
    ) -> Result<StoredObject, StoreError> {
        let name = self.format_name(generation);
        let part = store.read_object(&name, 0..INDEX_BYTES)?;
        let index = ObjectIndex::parse(&part.bytes, page_count)
            .ok_or_else(|| create_alteration_error(&name, "its index is malformed"))?;
        let is_exact = index.get_offsets(0..index.pages.len()).end == part.object_size
            && part.bytes == encode_index(&index);
        Ok(StoredObject { name, generation, index, is_exact })
    }

    /// Returns the object at which the search has ended, or why there is none.
    pub fn get_match(&self) -> Result<&StoredObject, StoreError> {
        self.objects.last().filter(|_| self.has_match).ok_or_else(|| self.describe_mismatch())
    }

    /// Returns the name for a further generation, unless one is defective.
    pub fn find_free_name(&self) -> Result<String, StoreError> {
        match (&self.defect, &self.absence) {
            (None, Some((generation, _))) => Ok(self.format_name(*generation)),
            _ => Err(self.describe_mismatch()),
        }
    }

    /// Returns the error of a reader for which no generation has the right blocks.
    pub fn describe_mismatch(&self) -> StoreError {
        match (&self.defect, self.objects.last(), &self.absence) {
            (Some(error), ..) | (None, None, Some((_, error))) => error.clone(),
            (None, object, _) => StoreError::Altered(format!(
                "{} has other blocks than the log: it was altered, or a restore gave them up",
                object.map_or(&self.name, |object| &object.name)
            )),
        }
    }
}

/// Returns the page that has `height`, and those after it that fit in `max_bytes`, for a reader that
/// has no section to compare them with. They end before the first entry that is not `is_expected`.
///
/// With `id`, no other object is used. `number` starts at that object, or else at or before the one
/// that has `height`. After a failure, it is that of the failed one.
pub(super) fn read_uncertified_pages(
    (store, list_generations, number): (
        &dyn ArchiveStore,
        impl Fn(u64) -> Result<Arc<Generations>, StoreError>,
        &mut u64,
    ),
    (height, max_bytes): (u64, u64),
    id: Option<ObjectId>,
    is_expected: impl Fn(&Entry) -> bool,
) -> Result<Vec<Vec<Entry>>, StoreError> {
    // Two histories can have `height` in objects of different numbers.
    let mut candidates = Vec::new();
    let mut failure = loop {
        let generations = list_generations(*number)?;
        for object in &generations.objects {
            let last_page_hash = object.index.pages.last().map(|page| page.hash);
            let is_own = id.is_none_or(|id| Some(id.last_page_hash) == last_page_hash);
            let page = object.index.find_page(height).filter(|_| is_own);
            candidates.extend(page.map(|page| (*number, object.clone(), page)));
        }
        if id.is_some()
            || generations.objects.iter().all(|object| object.index.get_last_height() >= height)
        {
            break generations.describe_mismatch();
        }
        *number += 1;
    };
    // A region that was rolled back can repeat a term, so the latest history comes first.
    candidates.sort_by_key(|(number, object, _)| Reverse((object.generation, *number)));
    for (object_number, object, page) in candidates {
        *number = object_number;
        let mut pages = Vec::new();
        for mut entries in object.read_pages(store, page, max_bytes)? {
            let unexpected_index = entries.iter().position(|entry| !is_expected(entry));
            entries.truncate(unexpected_index.unwrap_or(entries.len()));
            pages.extend((!entries.is_empty()).then_some(entries));
            if unexpected_index.is_some() {
                break;
            }
        }
        if pages.iter().flatten().any(|entry| entry.index == height) {
            return Ok(pages);
        }
        failure = list_generations(object_number)?.describe_mismatch();
    }
    Err(failure)
}
