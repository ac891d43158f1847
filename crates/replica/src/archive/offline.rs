//! Reads a region's archive without its sections, for the backup of a stopped replica.
//!
//! Each page is compared only with its object's own index. The caller checks the entries' terms, and
//! the verification of a backup executes them.

use std::io;
use std::sync::Arc;

use zledger_consensus::Entry;
use zledger_storage::Disk;
use zledger_types::{Genesis, RegionId};

use super::object::format_name;
use super::object_list::ObjectId;
use super::stored_object::{Generations, read_uncertified_pages};
use super::{ArchiveSettings, ArchiveStore, StoreError};
use crate::history::find_partition_point;

/// An object of the usual size takes one read.
const READ_BYTES: u64 = 32 << 20;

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
    /// Returns the entries from `height` on, at least one, and none from the first one on that is
    /// not `is_expected`. `disk` is the data directory that has removed them. An error names the
    /// failure of each destination.
    pub fn read_entries(
        &self,
        disk: &dyn Disk,
        height: u64,
        is_expected: impl Fn(&Entry) -> bool,
    ) -> io::Result<Vec<Entry>> {
        let (id, mut causes) = (ObjectId::find(disk, height), Vec::new());
        for store in self.settings.destinations.iter().map(|destination| &*destination.store) {
            match self.read_from_store(store, height, id, &is_expected) {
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
        id: Option<ObjectId>,
        is_expected: impl Fn(&Entry) -> bool,
    ) -> Result<Vec<Entry>, StoreError> {
        let list_generations = |number| {
            let name = format_name(self.genesis, self.region, number);
            Generations::search(store, name, self.settings.object_section_count, |_| false)
        };
        let is_before = |number| -> Result<bool, StoreError> {
            let objects = list_generations(number)?.objects;
            let last_height = objects.iter().map(|object| object.index.get_last_height()).max();
            Ok(last_height.is_some_and(|last_height| last_height < height))
        };
        let search_number = || {
            let mut end = 1;
            while end < height && is_before(end)? {
                end *= 2;
            }
            find_partition_point(end / 2..end, |it| is_before(it).map_err(io::Error::other))
                .map_err(|error| StoreError::Unavailable(error.to_string()))
        };
        let mut number = id.map_or_else(search_number, |id| Ok(id.number))?;
        let list_generations = |number| list_generations(number).map(Arc::new);
        let source = (store, list_generations, &mut number);
        let pages = read_uncertified_pages(source, (height, READ_BYTES), id, is_expected)?;
        Ok(pages.into_iter().flatten().skip_while(|entry| entry.index < height).collect())
    }
}
