//! Reads the pages of sections that are verified, but not stored yet.

use std::collections::VecDeque;

use zledger_consensus::Entry;
use zledger_types::Hash;

use super::Archive;
use super::stored_object::SCAN_BYTES;
use crate::history::Section;

#[derive(Default)]
pub(crate) struct SectionReader {
    /// The pages after the last requested one, with their hashes.
    pages: VecDeque<(Hash, Vec<Entry>)>,
}

impl SectionReader {
    /// Returns the entries of `section`, which has `index`, unless no destination supplies them.
    pub fn read_entries(
        &mut self,
        archive: &Archive,
        index: u64,
        section: &Section,
    ) -> Option<Vec<Entry>> {
        if self.pages.front().is_none_or(|(hash, _)| *hash != section.entries) {
            let page_count = archive.get_object_section_count();
            let (number, page) = (index / page_count, (index % page_count) as usize);
            let pages = archive.list_readable(number).into_iter().find_map(|destination| {
                let store = archive.get_store(destination);
                let object = archive.open_object((destination, store), number, (page, section));
                let result = object.and_then(|object| {
                    let pages = object.read_pages(store, page, SCAN_BYTES)?;
                    Ok(object.index.pages[page..].iter().map(|it| it.hash).zip(pages).collect())
                });
                result.map_err(|error| archive.record_failure(destination, number, &error)).ok()
            });
            self.pages = pages?;
        }
        self.pages.pop_front().map(|(_, entries)| entries)
    }
}
