//! Lets an installation leave the archived blocks in the archive.
//!
//! The offer says up to which height they are there. The replica reads them once, for its id index.
//! Before its log starts above them, it finds each object's index in one of its destinations. Its peers
//! have applied the stricter rule for the removal of a copy.

use std::io;

use zledger_consensus::Entry;
use zledger_storage::LogStart;

use crate::archive::{Archive, SectionReader, is_archive_error};
use crate::history::Section;

/// About a second of calls to a remote store.
const STEP_OBJECT_COUNT: u64 = 32;

pub(super) struct ArchiveCopy {
    archive: Archive,
    reader: SectionReader,
    /// The first object whose indexes are not compared.
    next_number: u64,
}

pub(super) enum ArchiveFailure {
    /// A destination that may have an object is down.
    Outage,
    /// The destinations lack an object, so the replica needs the entries from its peers.
    MissingObject,
}

impl ArchiveCopy {
    pub fn new(archive: Archive) -> Self {
        Self { archive, reader: SectionReader::default(), next_number: 0 }
    }

    /// Returns the entries of `section`, which has `index`.
    pub fn read_section(
        &mut self,
        index: u64,
        section: &Section,
    ) -> Result<Vec<Entry>, ArchiveFailure> {
        let entries = self.reader.read_entries(&self.archive, index, section);
        entries.ok_or_else(|| self.classify_failure())
    }

    /// Returns where the log can start, or `None` if further steps follow. The stored sections end
    /// with an object, if the offer was true.
    pub fn check_objects(&mut self) -> io::Result<Result<Option<LogStart>, ArchiveFailure>> {
        let (archive, section_count) = (&self.archive, self.archive.files.sections.records.len());
        let object_count = section_count / archive.get_object_section_count();
        if section_count == 0 || !section_count.is_multiple_of(archive.get_object_section_count()) {
            return Ok(Err(ArchiveFailure::MissingObject));
        }
        for number in self.next_number..object_count.min(self.next_number + STEP_OBJECT_COUNT) {
            if !archive.has_object(number)? {
                return Ok(Err(self.classify_failure()));
            }
            self.next_number = number + 1;
        }
        if self.next_number < object_count {
            return Ok(Ok(None));
        }
        let totals = archive.files.read_section(section_count - 1)?.totals;
        match LogStart::default().advance(archive, totals.height + 1, totals.configuration_index) {
            Err(error) if is_archive_error(&error) => Ok(Err(self.classify_failure())),
            result => result.map(|start| Ok(Some(start))),
        }
    }

    /// A probe of a silent store takes its timeout, so it runs only once the others have failed.
    fn classify_failure(&self) -> ArchiveFailure {
        if self.archive.probe_stores() {
            ArchiveFailure::Outage
        } else {
            ArchiveFailure::MissingObject
        }
    }
}
