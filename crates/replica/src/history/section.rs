//! Sections: the digests by which a state root covers the history.
//!
//! A section describes consecutive blocks. It has the hashes of their log entries and records, and
//! the items that those add to the id index and the other derived files. So each of these can be
//! copied and verified without the others, and without execution.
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
use zledger_types::{
    Block, Control, Hash, IdFingerprint, IdLink, OutcomeBatch, ProtocolVersion, RegionId,
};

use super::resolutions::Resolution;
use super::{BlockRecord, ExecutedBlock, Files, History, Side};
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
    /// The positions of `fingerprints`.
    pub key_runs: Vec<KeyRun>,
    pub fingerprints: Vec<IdFingerprint>,
    /// Each with its destination, and the sequence number after the holds that it ends.
    pub resolutions: Vec<(RegionId, u64, Resolution)>,
    pub received_outcomes: Vec<(RegionId, OutcomeBatch)>,
}

/// What a section says about the whole chain up to its last block.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct RunningTotals {
    pub height: u64,
    /// See [`HardState::configuration_index`](zledger_consensus::HardState::configuration_index).
    pub configuration_index: u64,
    /// See [`StateRoot::ids`](zledger_types::StateRoot::ids).
    pub ids: Hash,
    /// The weight of the blocks after the last capture.
    pub uncaptured_weight: u64,
}

/// Consecutive events of one block, each of which has a key.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct KeyRun {
    /// The block's height, less the section's first.
    pub height_offset: u32,
    pub first_index: u32,
    pub count: u32,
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

    fn add_block(&mut self, ledger: &Hash, entry: &Entry, block: &ExecutedBlock) {
        let (height, height_offset) = (entry.index, (entry.index - self.first_height) as u32);
        let mut link = IdLink { previous: self.totals.ids, height, ids: Vec::new() };
        block.visit_events(|index, event| {
            if let Some((side, key)) = Side::get_key(&event) {
                link.ids.push((index, IdFingerprint::compute(ledger, side as u8, key)));
            }
        });
        self.resolutions.extend(block.list_resolutions());
        let runs = link.ids.chunk_by(|first, second| first.0 + 1 == second.0);
        self.key_runs.extend(runs.map(|run| KeyRun {
            height_offset,
            first_index: run[0].0,
            count: run.len() as u32,
        }));
        self.fingerprints.extend(link.ids.iter().map(|&(_, fingerprint)| fingerprint));
        let outcomes = block.list_received_outcomes();
        self.received_outcomes
            .extend(outcomes.map(|(peer, channel_batch)| (peer, channel_batch.clone())));
        let totals = &mut self.totals;
        totals.height = height;
        totals.uncaptured_weight += block.get_weight() as u64;
        if !link.ids.is_empty() {
            totals.ids = link.compute_hash();
        }
        if Configuration::from_entry(entry).is_some() {
            totals.configuration_index = height;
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
    ledger: Hash,
    section: Section,
    entries: LogPage,
    records: RecordPage,
    byte_count: usize,
}

impl SectionBuilder {
    /// Continues after the stored sections.
    pub fn new(ledger: Hash, files: &Files) -> io::Result<Self> {
        let last =
            files.sections.records.len().checked_sub(1).map(|index| files.read_section(index));
        Ok(Self::start_after(ledger, last.transpose()?.unwrap_or_default().totals))
    }

    fn start_after(ledger: Hash, totals: RunningTotals) -> Self {
        let (entries, records) = (LogPage(Vec::new()), RecordPage::default());
        Self { ledger, section: Section::start_after(totals), entries, records, byte_count: 0 }
    }

    /// Returns the totals up to the last block that was read.
    pub fn get_totals(&self) -> RunningTotals {
        self.section.totals
    }

    /// Reads about one section of the durable blocks up to `last_height`. Returns the number of
    /// bytes read, and the number appended.
    pub fn run_step(&mut self, history: &History, last_height: u64) -> io::Result<(u64, u64)> {
        let first_height = self.section.totals.height + 1;
        let end_height = (last_height + 1).min(first_height + MAX_BLOCK_COUNT);
        let entries = history.log.read_entries(first_height, end_height, SECTION_BYTES as u64)?;
        let blocks =
            if entries.is_empty() { Vec::new() } else { history.decode_entries(&entries)? };
        let (mut read_count, mut appended_count) = (0, 0);
        for (entry, block) in entries.into_iter().zip(blocks) {
            let block_bytes = entry.payload.len() + BLOCK_OVERHEAD_BYTES;
            let is_captured = find_capture(&block.block, &block.record.results).is_some();
            self.section.add_block(&self.ledger, &entry, &block);
            self.entries.0.push(entry);
            self.records.0.push(block.record.clone());
            self.byte_count += block_bytes;
            read_count += block_bytes as u64;
            if is_captured {
                self.section.totals.uncaptured_weight = 0;
            }
            if is_captured || self.byte_count >= SECTION_BYTES {
                appended_count += self.append_section(&history.files)?;
            }
        }
        Ok((read_count, appended_count))
    }

    /// Returns the size of the section.
    fn append_section(&mut self, files: &Files) -> io::Result<u64> {
        let Self { section, entries, records, .. } =
            std::mem::replace(self, Self::start_after(self.ledger, self.section.totals));
        let (entries, records) = (entries.compute_hash(), records.compute_hash());
        let bytes = Section { entries, records, ..section }.encode();
        files.sections.append(&bytes, hash_leaf(&bytes))?;
        Ok(bytes.len() as u64)
    }
}
