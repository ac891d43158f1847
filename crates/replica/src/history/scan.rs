//! Sequential reads of executed blocks, at a few system calls for hundreds of small blocks.

use std::io;
use std::ops::RangeInclusive;
use std::sync::Arc;

use zledger_consensus::{Entry, LogSource};
use zledger_merkle::{prove_range, verify_range};
use zledger_types::Hash;
use zledger_types::encoding::Format;

use super::{ExecutedBlock, History, create_rewritten_block_error};

/// The most blocks, and the most stored bytes after the first block, that are read at once.
const MAX_BATCH_BLOCK_COUNT: u64 = 256;
const MAX_BATCH_BYTES: u64 = 128 << 10;

impl History {
    /// Iterates over the executed blocks at `heights`, verified as a whole, and ends after an error.
    pub fn scan_blocks(
        &self,
        heights: RangeInclusive<u64>,
    ) -> impl Iterator<Item = io::Result<Arc<ExecutedBlock>>> + use<'_> {
        let ((mut next_height, last_height), mut batch) =
            (heights.into_inner(), Vec::new().into_iter());
        std::iter::from_fn(move || {
            if batch.len() == 0 && next_height <= last_height {
                let count = MAX_BATCH_BLOCK_COUNT.min(last_height - next_height + 1);
                match self.read_batch(next_height, count) {
                    Ok(blocks) => batch = blocks.into_iter(),
                    Err(error) => {
                        next_height = u64::MAX;
                        return Some(Err(error));
                    }
                }
                next_height += batch.len() as u64;
            }
            batch.next().map(Ok)
        })
    }

    /// Returns from 1 to `max_count` blocks, starting at `first_height`.
    fn read_batch(&self, first_height: u64, max_count: u64) -> io::Result<Vec<Arc<ExecutedBlock>>> {
        let cache = self.cache.lock();
        let first_cached_height = cache.blocks.front().map_or(u64::MAX, |block| block.0.height());
        if let Some(offset) = first_height.checked_sub(first_cached_height) {
            let cached = cache.blocks.range(offset as usize..).take(max_count as usize);
            return Ok(cached.map(|(block, _)| block.clone()).collect());
        }
        drop(cache);
        // A block that is not cached is durable.
        let end_height = first_cached_height.min(first_height + max_count);
        let entries = self.log.read_entries(first_height, end_height, MAX_BATCH_BYTES)?;
        self.decode_and_verify(&entries, |entry, record| {
            self.digests.matches_block(entry.index, &entry.payload, record)
        })
    }

    /// Verifies consecutive executed `entries`, at least one, for a caller that will execute them
    /// again. That also depends on the fields of a block that are in no event.
    pub fn verify_entries(&self, entries: &[Entry]) -> io::Result<()> {
        let mut previous_time_ms = match entries[0].index - 1 {
            0 => 0,
            height => self.read_block_unhashed(height)?.record.header.time_ms,
        };
        for block in self.decode_entries(entries)? {
            block.verify_time_and_seal(previous_time_ms)?;
            previous_time_ms = block.record.header.time_ms;
        }
        Ok(())
    }

    /// Returns the verified blocks of consecutive executed `entries`, at least one.
    pub(super) fn decode_entries(&self, entries: &[Entry]) -> io::Result<Vec<Arc<ExecutedBlock>>> {
        self.decode_and_verify(entries, |_, _| false)
    }

    /// Hashes the events of each entry, unless it `is_verified` with its encoded record.
    fn decode_and_verify(
        &self,
        entries: &[Entry],
        is_verified: impl Fn(&Entry, &[u8]) -> bool,
    ) -> io::Result<Vec<Arc<ExecutedBlock>>> {
        let indexes = entries[0].index - 1..entries[entries.len() - 1].index;
        let records = self.files.blocks.records.read_range(indexes)?;
        let pairs = entries.iter().zip(&records);
        let blocks = pairs.clone().map(|(entry, record)| self.decode_executed_block(entry, record));
        let blocks = blocks.collect::<io::Result<Vec<_>>>()?;
        self.verify_headers(&blocks)?;
        for (block, (entry, record)) in blocks.iter().zip(pairs) {
            if !is_verified(entry, record) {
                block.get_tree()?;
            }
        }
        Ok(blocks)
    }

    /// Checks that the headers of consecutive `blocks`, at least one, lead to the root of the
    /// header tree, which is in memory.
    pub(super) fn verify_headers(&self, blocks: &[Arc<ExecutedBlock>]) -> io::Result<()> {
        let leaves = Vec::from_iter(blocks.iter().map(|block| block.record.header.compute_hash()));
        self.verify_header_hashes(blocks[0].height(), &leaves)
    }

    /// Like [`Self::verify_headers`], for the hashes of the headers from `first_height` on.
    pub(super) fn verify_header_hashes(
        &self,
        first_height: u64,
        leaves: &[Hash],
    ) -> io::Result<()> {
        let (tree, first_index) = (&self.files.blocks.tree, first_height - 1);
        let (head, last_height) = (tree.head(), first_index + leaves.len() as u64);
        let proof = prove_range(tree, first_index..last_height, head.size)?;
        verify_range(leaves, first_index, &proof, &head).map_err(|_| {
            let cause = format!("a header up to height {last_height} is not in the header tree");
            create_rewritten_block_error(first_index + 1, cause)
        })
    }
}
