//! Sections: the digests by which a state root covers the history.
//!
//! A section has the hashes of the log entries and of the records of consecutive blocks. So those can
//! be copied and verified without execution, and the id index and the other files follow from them.
//!
//! Sections are a function of the log, and the leaves of [`StateRoot::sections`].
//!
//! [`StateRoot::sections`]: zledger_types::StateRoot::sections

use std::io;

use serde::{Deserialize, Serialize};
use zledger_consensus::{Configuration, Entry, LogSource};
use zledger_merkle::hash_leaf;
use zledger_state::BlockResults;
use zledger_types::encoding::{Format, Tag};
use zledger_types::{Block, Control, Hash, ProtocolVersion};

use super::{BlockRecord, ExecutedBlock, Files, History};
use crate::LogPage;

/// A section ends once its blocks have this size, or at a capture.
const SECTION_BYTES: usize = 128 << 10;
/// The size of a block besides its payload.
const BLOCK_OVERHEAD_BYTES: usize = 128;
const MAX_BLOCK_COUNT: u64 = (SECTION_BYTES / BLOCK_OVERHEAD_BYTES) as u64;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Section {
    pub first_height: u64,
    pub totals: RunningTotals,
    /// The hash of the blocks' [`LogPage`].
    pub entries: Hash,
    /// The hash of their [`RecordPage`].
    pub records: Hash,
}

/// What a section says about the whole chain up to its last block.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct RunningTotals {
    pub height: u64,
    /// See [`HardState::configuration_index`](zledger_consensus::HardState::configuration_index).
    pub configuration_index: u64,
    /// The weight of the blocks after the last capture.
    pub uncaptured_weight: u64,
}

impl Format for Section {
    const TAG: Tag = Tag::Section;

    fn get_version(&self) -> ProtocolVersion {
        ProtocolVersion::V4
    }
}

impl Section {
    fn start_after(totals: RunningTotals) -> Self {
        Self { first_height: totals.height + 1, totals, ..Self::default() }
    }

    fn add_block(&mut self, entry: &Entry, block: &ExecutedBlock) {
        self.totals.height = entry.index;
        self.totals.uncaptured_weight += block.get_weight() as u64;
        if Configuration::from_entry(entry).is_some() {
            self.totals.configuration_index = entry.index;
        }
    }
}

/// The records of consecutive blocks.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct RecordPage(pub Vec<BlockRecord>);

impl Format for RecordPage {
    const TAG: Tag = Tag::RecordPage;

    fn get_version(&self) -> ProtocolVersion {
        ProtocolVersion::V4
    }
}

/// Returns whether the state after `block` is retained, or `None` if it is not captured.
pub(crate) fn find_capture(block: &Block, results: &BlockResults) -> Option<bool> {
    let captures = results.list_applied_controls(block).filter_map(|control| match control {
        Control::CaptureState { is_retained } => Some(*is_retained),
        _ => None,
    });
    captures.max().filter(|_| block.is_signing_point)
}

impl Files {
    pub fn read_section(&self, index: u64) -> io::Result<Section> {
        Ok(Section::decode(&self.sections.read_verified_record(index)?)?)
    }

    /// Returns the index of the section that has the block at `height`, or the number of sections.
    pub fn find_section(&self, height: u64) -> io::Result<u64> {
        let is_before = |index| Ok(self.read_section(index)?.totals.height < height);
        super::outcomes::find_partition_point(0..self.sections.records.len(), is_before)
    }
}

/// Appends the sections of the executed blocks.
pub(crate) struct SectionBuilder {
    section: Section,
    entries: LogPage,
    records: RecordPage,
    byte_count: usize,
}

impl SectionBuilder {
    /// Continues after the stored sections.
    pub fn new(files: &Files) -> io::Result<Self> {
        let last =
            files.sections.records.len().checked_sub(1).map(|index| files.read_section(index));
        Ok(Self::start_after(last.transpose()?.unwrap_or_default().totals))
    }

    fn start_after(totals: RunningTotals) -> Self {
        let (entries, records) = (LogPage(Vec::new()), RecordPage::default());
        Self { section: Section::start_after(totals), entries, records, byte_count: 0 }
    }

    /// Returns the totals up to the last block that was read.
    pub fn get_totals(&self) -> RunningTotals {
        self.section.totals
    }

    /// Reads about one section of the durable blocks up to `last_height`. Returns the number of
    /// bytes read.
    pub fn run_step(&mut self, history: &History, last_height: u64) -> io::Result<u64> {
        let first_height = self.section.totals.height + 1;
        let end_height = (last_height + 1).min(first_height + MAX_BLOCK_COUNT);
        let entries = history.log.read_entries(first_height, end_height, SECTION_BYTES as u64)?;
        let blocks =
            if entries.is_empty() { Vec::new() } else { history.decode_entries(&entries)? };
        let mut read_count = 0;
        for (entry, block) in entries.into_iter().zip(blocks) {
            let block_bytes = entry.payload.len() + BLOCK_OVERHEAD_BYTES;
            let is_captured = find_capture(&block.block, &block.record.results).is_some();
            self.section.add_block(&entry, &block);
            self.entries.0.push(entry);
            self.records.0.push(block.record.clone());
            self.byte_count += block_bytes;
            read_count += block_bytes as u64;
            if is_captured {
                self.section.totals.uncaptured_weight = 0;
            }
            if is_captured || self.byte_count >= SECTION_BYTES {
                self.append_section(&history.files)?;
            }
        }
        Ok(read_count)
    }

    fn append_section(&mut self, files: &Files) -> io::Result<()> {
        let Self { section, entries, records, .. } =
            std::mem::replace(self, Self::start_after(self.section.totals));
        let (entries, records) = (entries.compute_hash(), records.compute_hash());
        let bytes = Section { entries, records, ..section }.encode();
        files.sections.append(&bytes, hash_leaf(&bytes))
    }
}
