//! Reads a region's archive without its sections, for the backup of a stopped replica.
//!
//! Each page is compared only with its object's own index. The caller checks the entries' terms, and
//! the verification of a backup executes them.

use std::io;

use zledger_consensus::Entry;
use zledger_types::{Genesis, RegionId};

use super::object::{INDEX_BYTES, ObjectIndex, create_alteration_error, format_name};
use super::reader::decode_entries;
use super::{ArchiveSettings, ArchiveStore};
use crate::history::find_partition_point;

/// The archived entries of one region.
pub struct ArchivedLog<'a> {
    /// Where they are.
    pub settings: &'a ArchiveSettings,
    /// The trust root.
    pub genesis: &'a Genesis,
    /// The region.
    pub region: RegionId,
}

impl ArchivedLog<'_> {
    /// Returns the entries from `height` on, at least one, to the end of their object or the first one
    /// that is not `is_expected`. An error names the failure of each destination.
    pub fn read_entries(
        &self,
        height: u64,
        is_expected: impl Fn(&Entry) -> bool,
    ) -> io::Result<Vec<Entry>> {
        let mut causes = Vec::new();
        for store in self.settings.destinations.iter().map(|destination| &*destination.store) {
            match self.read_from_store(store, height, &is_expected) {
                Ok(entries) => return Ok(entries),
                Err(error) => causes.push(format!("{}: {error}", store.get_address())),
            }
        }
        if causes.is_empty() {
            causes.push("no archive destination is configured".to_owned());
        }
        Err(io::Error::other(format!("block {height} is archived: {}", causes.join("; "))))
    }

    fn read_from_store(
        &self,
        store: &dyn ArchiveStore,
        height: u64,
        is_expected: impl Fn(&Entry) -> bool,
    ) -> io::Result<Vec<Entry>> {
        let name = format_name(self.genesis, self.region, self.find_object(store, height)?);
        let object = store.read_object(&name, None).map_err(|it| describe_failure(&name, &it))?;
        let read_pages = || {
            let index = ObjectIndex::parse(&object, self.settings.object_section_count)?;
            let mut pages = (0..index.pages.len())
                .filter(|&page| index.pages[page].last_height >= height)
                .map(|page| decode_entries(index.verify_page(page, &object, 0)?));
            // A defect in a later page concerns only the read that starts there.
            let first_page = pages.next().transpose()?;
            let pages = Vec::from_iter(first_page.into_iter().chain(pages.map_while(Result::ok)));
            let entries =
                pages.iter().flat_map(|page| page.iter()).skip_while(|it| it.index < height);
            let entries = entries
                .zip(height..)
                .take_while(|&(it, index)| it.index == index && is_expected(it));
            let entries = Vec::from_iter(entries.map(|(entry, _)| entry.clone()));
            let cause =
                || create_alteration_error(format!("it has another block {height} than the log"));
            Some(entries).filter(|entries| !entries.is_empty()).ok_or_else(cause)
        };
        read_pages().map_err(|error| describe_failure(&name, &error))
    }

    /// Returns the number of the first object that is missing or reaches `height`.
    fn find_object(&self, store: &dyn ArchiveStore, height: u64) -> io::Result<u64> {
        let is_before = |number| {
            let name = format_name(self.genesis, self.region, number);
            let bytes = store.read_object(&name, Some(0..INDEX_BYTES));
            match bytes.and_then(|it| ObjectIndex::parse(&it, self.settings.object_section_count)) {
                Ok(index) => Ok(index.pages.iter().all(|page| page.last_height < height)),
                Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
                Err(error) => Err(describe_failure(&name, &error)),
            }
        };
        let mut end = 1;
        while end < height && is_before(end)? {
            end *= 2;
        }
        find_partition_point(end / 2..end, is_before)
    }
}

fn describe_failure(name: &str, error: &io::Error) -> io::Error {
    io::Error::other(format!("{name}: {error}"))
}
