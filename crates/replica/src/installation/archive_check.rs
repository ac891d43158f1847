//! Lets an installation leave the archived blocks in the archive.
//!
//! The offer says up to which height they are there. Once the sections up to that height are
//! verified, the replica compares each object's index in its own destinations with them.

use std::io;

use zledger_storage::LogStart;

use crate::archive::{Archive, is_archive_error};
use crate::history::Files;

/// About a second of calls to a remote store.
const STEP_OBJECT_COUNT: u64 = 32;

pub(super) struct ArchiveCheck {
    archive: Archive,
    next_number: u64,
}

pub(super) enum CheckResult {
    /// Further steps follow.
    Advanced,
    /// Too few destinations answer.
    Waiting,
    /// The destinations lack an object, so the replica needs the entries from its peers.
    Failed,
    /// The log can start here.
    Passed(LogStart),
}

impl ArchiveCheck {
    pub fn new(archive: Archive) -> Self {
        Self { archive, next_number: 0 }
    }

    /// `files` end with the last section of an object, if the offer was true.
    pub fn run_step(&mut self, files: &Files) -> io::Result<CheckResult> {
        let (archive, section_count) = (&self.archive, files.sections.records.len());
        archive.probe_stores();
        let object_count = section_count / archive.get_object_section_count();
        if section_count == 0 || !section_count.is_multiple_of(archive.get_object_section_count()) {
            return Ok(CheckResult::Failed);
        }
        let describe_failure =
            || if archive.has_outage() { CheckResult::Waiting } else { CheckResult::Failed };
        for number in self.next_number..object_count.min(self.next_number + STEP_OBJECT_COUNT) {
            if !archive.has_sufficient_indexes(number)? {
                return Ok(describe_failure());
            }
            self.next_number = number + 1;
        }
        if self.next_number < object_count {
            return Ok(CheckResult::Advanced);
        }
        let totals = files.read_section(section_count - 1)?.totals;
        match LogStart::default().advance(archive, totals.height + 1, totals.configuration_index) {
            Err(error) if is_archive_error(&error) => Ok(describe_failure()),
            result => result.map(CheckResult::Passed),
        }
    }
}
