//! The log entry that refers to staged parcels.

use std::io;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use zledger_consensus::Entry;
use zledger_types::encoding::{Format, Tag};
use zledger_types::{Block, Command, HoldParcel, RegionId};

/// A reference to an encoded [`HoldParcel`] in the stream of the entry's term.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct StagedParcel {
    pub(super) source: RegionId,
    pub(super) offset: u64,
    pub(super) length: u32,
    /// The CRC-32 of the parcel, as in a log record.
    pub(super) checksum: u32,
}

impl StagedParcel {
    pub(crate) fn get_end_offset(&self) -> u64 {
        self.offset + u64::from(self.length)
    }
}

/// A block without its staged deliveries.
#[derive(Serialize, Deserialize)]
pub(crate) struct StagedBlock {
    pub block: Block,
    /// Each parcel's index in the complete block's commands. Indexes and offsets ascend.
    pub parcels: Vec<(u32, StagedParcel)>,
}

impl Format for StagedBlock {
    const TAG: Tag = Tag::StagedBlock;
}

impl StagedBlock {
    pub fn is_in_entry(entry: &Entry) -> bool {
        entry.payload.first() == Some(&(Self::TAG as u8))
    }

    /// Returns the range of the stream that contains all parcels.
    pub fn get_range(&self) -> Range<u64> {
        let start = self.parcels.first().map_or(0, |(_, parcel)| parcel.offset);
        start..self.parcels.last().map_or(0, |(_, parcel)| parcel.get_end_offset())
    }

    /// Returns the complete block. `data` is [`Self::get_range`] of the stream.
    pub fn resolve_parcels(self, data: &[u8]) -> io::Result<Block> {
        let start_offset = self.get_range().start;
        let Self { mut block, parcels } = self;
        for (index, StagedParcel { source, offset, length, checksum }) in parcels {
            let bytes = &data[(offset - start_offset) as usize..][..length as usize];
            if crc32fast::hash(bytes) != checksum {
                let message = format!("the staged parcel at offset {offset} has a wrong checksum");
                return Err(io::Error::other(message));
            }
            let command = Command::DeliverHolds(source, HoldParcel::decode(bytes)?);
            block.commands.insert(index as usize, command);
        }
        Ok(block)
    }
}
