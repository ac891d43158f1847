//! The files that hold whatever grows with one region's history or backlog.

use std::io;
use std::path::Path;

use serde::{Deserialize, Serialize};
use zledger_types::encoding::Format;
use zledger_types::{Hash, Transfer};

use crate::record_file::{PREFIX_BYTES, RecordFile};

/// The comment on each file gives the type of its records.
pub struct Spill {
    /// [`BlockHashes`], one per block.
    pub heads: RecordFile,
    /// `(u64, CertifiedHead)`: another region's head, with the height that recorded it.
    pub recorded_heads: RecordFile,
    /// `(u64, Checkpoint)`, with the height that committed it.
    pub checkpoints: RecordFile,
    /// `Vec<RequestKey>`: the chunks of sorted runs.
    pub keys: RecordFile,
    /// `(Position, LinkedEvent)`: each event that moved the money of a return.
    pub links: RecordFile,
    /// `(u64, u64)`: the last height and the offset of each page of the export.
    pub pages: RecordFile,
    /// One per region. The region's own stays empty.
    pub channels: Vec<ChannelSpill>,
}

/// What replay computed for one block.
#[derive(Serialize, Deserialize)]
pub struct BlockHashes {
    pub header: Hash,
    /// Zero if the block is not a signing point.
    pub head: Hash,
}

const BLOCK_RECORD_BYTES: u64 = PREFIX_BYTES + size_of::<BlockHashes>() as u64;

/// All four files are in order of sequence number.
pub struct ChannelSpill {
    /// `Vec<Transfer>`: held for the peer.
    pub holds: RecordFile,
    /// `(u64, Reason, bool)`: the resolved holds that were refunded, and whether by a cancellation.
    /// Every other one was released.
    pub refunds: RecordFile,
    /// `Vec<(Transfer, Option<Reason>)>`: received from the peer, and credited or refused.
    pub decisions: RecordFile,
    /// `u64`: the peer's holds whose refusal only a cancellation can explain.
    pub masked: RecordFile,
    /// The record of `holds` that was read last, with its offset.
    cached_holds: Option<(u64, Vec<Transfer>)>,
}

impl ChannelSpill {
    pub fn read_holds(&mut self, offset: u64) -> io::Result<&[Transfer]> {
        let cached = match self.cached_holds.take().filter(|cached| cached.0 == offset) {
            Some(cached) => cached,
            None => (offset, self.holds.read_value(&mut { offset })?),
        };
        Ok(&self.cached_holds.insert(cached).1)
    }
}

impl Spill {
    /// Truncates the files to the result of an earlier [`Self::sync`], or empties them.
    pub fn open(directory: &Path, region_count: usize, lengths: &[u64]) -> io::Result<Self> {
        let mut lengths = lengths.iter().copied();
        let mut open_file = |name: &str| {
            RecordFile::open_for_append(&directory.join(name), lengths.next().unwrap_or(0))
        };
        Ok(Self {
            heads: open_file("heads")?,
            recorded_heads: open_file("recorded-heads")?,
            checkpoints: open_file("checkpoints")?,
            keys: open_file("keys")?,
            links: open_file("links")?,
            pages: open_file("pages")?,
            channels: (0..region_count)
                .map(|peer| {
                    Ok(ChannelSpill {
                        holds: open_file(&format!("holds-{peer}"))?,
                        refunds: open_file(&format!("refunds-{peer}"))?,
                        decisions: open_file(&format!("decisions-{peer}"))?,
                        masked: open_file(&format!("masked-{peer}"))?,
                        cached_holds: None,
                    })
                })
                .collect::<io::Result<_>>()?,
        })
    }

    /// Returns the lengths of the files.
    pub fn sync(&mut self) -> io::Result<Vec<u64>> {
        self.list_files().map(RecordFile::sync).collect()
    }

    /// Iterates over the files, in the order in which [`Self::open`] opens them.
    pub fn list_files(&mut self) -> impl Iterator<Item = &mut RecordFile> {
        let Self { heads, recorded_heads, checkpoints, keys, links, pages, channels } = self;
        let channels = channels.iter_mut().flat_map(|channel| {
            [&mut channel.holds, &mut channel.refunds, &mut channel.decisions, &mut channel.masked]
        });
        [heads, recorded_heads, checkpoints, keys, links, pages].into_iter().chain(channels)
    }

    /// Returns whether replay computed `head` at its height, or `None` if that was not exported.
    /// The first replayed block follows `start_height`.
    pub fn has_head(
        &self,
        head: &zledger_types::Head,
        start_height: u64,
    ) -> io::Result<Option<bool>> {
        let Some(index) = head.height().checked_sub(start_height + 1) else {
            return Ok(Some(false));
        };
        if index >= self.heads.get_length() / BLOCK_RECORD_BYTES {
            return Ok(None);
        }
        Ok(Some(self.read_block_hashes(index)?.head == head.compute_hash()))
    }

    pub fn read_block_hashes(&self, index: u64) -> io::Result<BlockHashes> {
        self.heads.read_value(&mut (index * BLOCK_RECORD_BYTES))
    }
}
