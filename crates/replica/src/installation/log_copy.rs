//! Extends the replica's log with the verified entries of each section.

use std::io;
use std::sync::Arc;

use zledger_consensus::{Entry, HardState, LogSource};
use zledger_storage::{Disk, Log, LogOptions, LogReader, LogStart, LogWriter};
use zledger_types::encoding::Format;

use crate::LogPage;
use crate::history::Section;

pub(super) struct LogCopy {
    writer: LogWriter,
    reader: LogReader,
    /// The last index up to which `reader` has what `writer` has.
    readable_index: u64,
}

impl LogCopy {
    pub fn new((writer, reader): (LogWriter, LogReader)) -> Self {
        Self { readable_index: reader.get_last_index(), writer, reader }
    }

    /// Returns the first index that is not known to be committed here.
    pub fn get_first_needed_index(&self) -> u64 {
        self.writer.get_hard_state().commit_index + 1
    }

    pub fn get_reader(&self) -> &LogReader {
        &self.reader
    }

    /// Returns the entries of `section`, if the log has committed them and they have its hash.
    pub fn read_section(&self, section: &Section) -> io::Result<Option<Vec<Entry>>> {
        let end_index = section.totals.height.min(self.readable_index) + 1;
        let page = LogPage(self.reader.read_entries(section.first_height, end_index, u64::MAX)?);
        Ok((page.compute_hash() == section.entries).then_some(page.0))
    }

    /// Returns whether all entries of `section` are local and committed.
    pub fn has_section(&self, section: &Section) -> bool {
        section.first_height >= self.reader.get_first_index()
            && section.totals.height < self.get_first_needed_index()
    }

    /// Appends those of the section's `entries` that the log lacks. Returns `false`, and changes
    /// nothing, if they contradict an entry that is committed here.
    pub fn append_section(&mut self, section: &Section, entries: &[Entry]) -> io::Result<bool> {
        let first_index = section.first_height.max(self.reader.get_first_index());
        let last_index = section.totals.height;
        let end_index = last_index.min(self.readable_index) + 1;
        let own = self.reader.read_entries(first_index, end_index.max(first_index), u64::MAX)?;
        let entries = &entries[entries.partition_point(|entry| entry.index < first_index)..];
        let equal_count = own.iter().zip(entries).take_while(|(own, new)| own == new).count();
        let (old, new_entries) = (self.writer.get_hard_state(), &entries[equal_count..]);
        if let Some(first) = new_entries.first() {
            if first.index <= old.commit_index {
                return Ok(false);
            }
            self.readable_index = self.readable_index.min(first.index - 1);
        }
        if last_index > old.commit_index {
            let term = entries.last().map_or(0, |last| last.term).max(old.term);
            let hard_state = HardState {
                term,
                vote: old.vote.filter(|_| term == old.term),
                commit_index: last_index,
                configuration_index: section.totals.configuration_index,
            };
            self.writer.append(&hard_state, new_entries)?;
        }
        Ok(true)
    }

    /// Replaces the log with an empty one at `start`.
    pub fn restart_at(
        &mut self,
        disk: &Arc<dyn Disk>,
        start: LogStart,
        options: LogOptions,
    ) -> io::Result<()> {
        let old = self.writer.get_hard_state();
        Log::restart_at(disk, start)?;
        *self = Self::new(Log::open(disk.clone(), options)?);
        let new = self.writer.get_hard_state();
        let (term, vote) =
            if old.term >= new.term { (old.term, old.vote) } else { (new.term, None) };
        self.writer.append(&HardState { term, vote, ..new }, &[])?;
        self.sync()
    }

    pub fn sync(&mut self) -> io::Result<()> {
        self.writer.sync()?;
        self.readable_index = self.reader.get_last_index();
        Ok(())
    }
}
