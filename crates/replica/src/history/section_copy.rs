//! Reads what a section covers for another replica, and stores it there.

use std::io;

use zledger_consensus::{Entry, LogSource};
use zledger_types::encoding::Format;

use super::section::RecordPage;
use super::{BlockRecord, ExecutedBlock, History, decode_block};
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

    /// Appends what executing `entries` would, other than channel batches and checkpoints. They and
    /// the encoded page `records` must have the hashes of a certified section. The compact layout
    /// begins with the block at `compact_start`.
    pub fn append_section_blocks(
        &self,
        entries: &[Entry],
        records: &[u8],
        compact_start: u64,
    ) -> io::Result<()> {
        for (entry, record) in entries.iter().zip(RecordPage::decode(records)?.0) {
            if self.files.blocks.records.len() >= compact_start {
                self.files.blocks.start_compact_layout()?;
            }
            let header_hash = record.header.compute_hash();
            let block = ExecutedBlock::new(decode_block(entry)?, record, None);
            self.append_derived_items(&block, &block.record.encode(), header_hash)?;
        }
        Ok(())
    }
}
