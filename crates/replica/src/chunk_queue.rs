//! The chunks of a snapshot between their encoding and their write.
//!
//! An encoded account takes about 10 bytes until it is written. One that is not encoded keeps its page
//! shared, so that execution stores each changed row aside, and copies a page with more than a
//! sixteenth of those. The queue therefore encodes a bounded part ahead, and all the rest once
//! execution has changed many rows. See `journal/restart.md`.

use std::collections::VecDeque;

/// A base of 18 million accounts is encoded at once.
const MAX_QUEUED_BYTES: usize = 192 << 20;
/// The rest is encoded once the changes since the capture reach this fraction of the accounts.
const CHANGE_LIMIT_DIVISOR: u64 = 32;

pub(crate) struct ChunkQueue<I> {
    encoder: I,
    chunks: VecDeque<Vec<u8>>,
    byte_count: usize,
    max_change_count: u64,
}

impl<I: Iterator<Item = Vec<u8>>> ChunkQueue<I> {
    /// `change_count` is a running count of changed rows, at the capture of `account_count` accounts.
    pub fn new(encoder: I, account_count: u64, change_count: u64) -> Self {
        let mut queue = Self {
            encoder,
            chunks: VecDeque::new(),
            byte_count: 0,
            max_change_count: change_count + account_count / CHANGE_LIMIT_DIVISOR,
        };
        queue.encode_ahead(change_count);
        queue
    }

    pub fn is_empty(&self) -> bool {
        self.chunks.is_empty()
    }

    /// Returns the next chunk. `change_count` is the present value of that count.
    pub fn pop_chunk(&mut self, change_count: u64) -> Option<Vec<u8>> {
        let chunk = self.chunks.pop_front()?;
        self.byte_count -= chunk.len();
        self.encode_ahead(change_count);
        Some(chunk)
    }

    fn encode_ahead(&mut self, change_count: u64) {
        while (self.byte_count < MAX_QUEUED_BYTES || change_count >= self.max_change_count)
            && let Some(chunk) = self.encoder.next()
        {
            self.byte_count += chunk.len();
            self.chunks.push_back(chunk);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[test]
    fn chunks_are_encoded_up_to_a_limit_until_many_rows_change() {
        let encoded_count = Cell::new(0);
        let encoder = (0..10).map(|index| {
            encoded_count.set(index + 1);
            vec![0; MAX_QUEUED_BYTES / 4 + index]
        });
        let mut queue = ChunkQueue::new(encoder, 3200, 1000);
        assert_eq!(encoded_count.get(), 4);
        let mut sizes = Vec::new();
        for (change_count, expected_count) in [(1000, 5), (1099, 6), (1100, 10)] {
            sizes.extend(queue.pop_chunk(change_count).map(|chunk| chunk.len()));
            assert_eq!(encoded_count.get(), expected_count);
        }
        while !queue.is_empty() {
            sizes.extend(queue.pop_chunk(1100).map(|chunk| chunk.len()));
        }
        assert!(sizes.into_iter().eq((0..10).map(|index| MAX_QUEUED_BYTES / 4 + index)));
    }
}
