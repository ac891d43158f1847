//! Sequential reads of executed blocks, at a few system calls for hundreds of small blocks.

use std::io;
use std::ops::RangeInclusive;
use std::sync::Arc;

use zledger_consensus::{Entry, LogSource};

use super::{ExecutedBlock, History};

/// The most blocks, and the most stored bytes after the first block, that are read at once.
const MAX_BATCH_BLOCK_COUNT: u64 = 256;
const MAX_BATCH_BYTES: u64 = 128 << 10;

impl History {
    /// Iterates over the executed blocks at `heights`, and ends after an error.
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
        Ok(self.read_all_results(&entries)?.into_iter().map(Arc::new).collect())
    }

    /// Like [`Self::read_results`], for consecutive `entries`.
    pub(super) fn read_all_results(&self, entries: &[Entry]) -> io::Result<Vec<ExecutedBlock>> {
        let (Some(first), Some(last)) = (entries.first(), entries.last()) else {
            return Ok(Vec::new());
        };
        let records = self.files.blocks.records.read_range(first.index - 1..last.index)?;
        let pairs = entries.iter().zip(&records);
        pairs.map(|(entry, record)| ExecutedBlock::decode(entry, record)).collect()
    }
}
