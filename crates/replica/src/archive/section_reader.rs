//! Reads whole objects for sections that are verified, but not stored yet.

use std::io;

use bytes::Bytes;
use zledger_consensus::Entry;
use zledger_types::encoding::Format;

use super::Archive;
use super::object::ObjectIndex;
use crate::LogPage;
use crate::history::Section;

#[derive(Default)]
pub(crate) struct SectionReader {
    /// The last object that was read.
    object: Bytes,
}

impl SectionReader {
    /// Returns the entries of `section`, which has `index`, unless no destination supplies them.
    pub fn read_entries(
        &mut self,
        archive: &Archive,
        index: u64,
        section: &Section,
    ) -> Option<Vec<Entry>> {
        let page_count = archive.get_object_section_count();
        let (number, page) = (index / page_count, (index % page_count) as usize);
        let decode_page = |object: &Bytes| -> io::Result<Vec<Entry>> {
            let object_index = ObjectIndex::parse(object, page_count)?;
            object_index.check_section(page, section)?;
            Ok(LogPage::decode(&object_index.verify_page(page, object, 0)?)?.0)
        };
        if let Ok(entries) = decode_page(&self.object) {
            return Some(entries);
        }
        archive.probe_stores();
        archive.list_working().find_map(|destination| {
            let result =
                archive.get_store(destination).read_object(&archive.format_name(number), None);
            let result = result.and_then(|object| {
                self.object = object;
                decode_page(&self.object)
            });
            result.map_err(|error| archive.record_failure(destination, number, &error)).ok()
        })
    }
}
