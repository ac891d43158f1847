//! Reads what a section covers for another replica, and stores it there.

use std::io;

use zledger_consensus::LogSource;
use zledger_types::Position;
use zledger_types::encoding::Format;

use super::section::{RecordPage, Section};
use super::{BlockRecord, Files, History, KeyHasher, pack_position};
use crate::LogPage;

impl History {
    /// Returns the encoded records of the section at `index`, and its encoded entries unless they
    /// all precede `first_needed_index`.
    pub fn read_section_blocks(
        &self,
        index: u64,
        first_needed_index: u64,
    ) -> io::Result<(Vec<u8>, Vec<u8>)> {
        let section = self.files.read_section(index)?;
        let (first_height, last_height) = (section.first_height, section.totals.height);
        let records = self.files.blocks.records.read_range(first_height - 1..last_height)?;
        let records = records.iter().map(|record| BlockRecord::decode(record));
        let records = RecordPage(records.collect::<Result<_, _>>()?).encode();
        if last_height < first_needed_index {
            return Ok((records, Vec::new()));
        }
        let entries = self.log.read_entries(first_height, last_height + 1, u64::MAX)?;
        Ok((records, LogPage(entries).encode()))
    }
}

impl Files {
    /// Appends what executing the blocks of `section` would, other than channel batches and
    /// checkpoints. `records` is their encoded page. The compact layout begins with the block at
    /// `compact_start`.
    pub fn append_section_items(
        &self,
        section: &Section,
        records: &[u8],
        compact_start: u64,
    ) -> io::Result<()> {
        for record in RecordPage::decode(records)?.0 {
            if self.blocks.records.len() >= compact_start {
                self.blocks.start_compact_layout()?;
            }
            self.blocks.append(&record.encode(), record.header.compute_hash())?;
        }
        for &(destination, end_sequence, resolution) in &section.resolutions {
            self.peers[destination.index()].resolutions.append(end_sequence, resolution)?;
        }
        section.received_outcomes.iter().try_for_each(|(peer, channel_batch)| {
            self.peers[peer.index()]
                .received_outcomes
                .append(&channel_batch.encode(), channel_batch.compute_hash())
        })
    }
}

impl Section {
    /// Returns what the section's blocks add to the id index.
    pub fn list_index_pairs(&self, hasher: &KeyHasher) -> Vec<(u64, u64)> {
        let positions = self.key_runs.iter().flat_map(|run| {
            let height = self.first_height + u64::from(run.height_offset);
            let indexes = run.first_index..run.first_index + run.count;
            indexes.map(move |index| pack_position(Position { height, index }))
        });
        self.fingerprints
            .iter()
            .map(|&fingerprint| hasher.hash_fingerprint(fingerprint))
            .zip(positions)
            .collect()
    }
}
