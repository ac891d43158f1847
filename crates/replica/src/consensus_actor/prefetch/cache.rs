//! A follower's prefetched channel batches.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use zledger_consensus::Message;
use zledger_types::Hash;

use super::{PrefetchBatch, RETENTION_US, Reference, compute_checksum};

/// The oldest channel batches are dropped beyond this. A drain from two regions needs about 8 MiB.
pub(super) const MAX_CACHED_BYTES: usize = 32 << 20;
/// The share of that limit that a channel batch takes besides its bytes.
const CHANNEL_BATCH_OVERHEAD_BYTES: usize = 128;
/// The longest time that an acknowledgement waits for another message to the leader.
pub(super) const MAX_ACKNOWLEDGEMENT_DELAY_US: u64 = 10_000;

#[derive(Default)]
pub(in crate::consensus_actor) struct PrefetchCache {
    channel_batches: BTreeMap<Hash, Bytes>,
    /// The arrival time and the hash of each channel batch, oldest first. Some are no longer
    /// cached.
    arrivals: VecDeque<(u64, Hash)>,
    cached_bytes: usize,
    /// The deadline of the next acknowledgement, and its batch numbers.
    unacknowledged: Option<(u64, Vec<u64>)>,
}

impl PrefetchCache {
    /// A corrupt batch is not acknowledged, so the leader sends its bytes in the append.
    pub fn insert_batch(&mut self, batch: PrefetchBatch, now_us: u64) {
        let PrefetchBatch { number, channel_batches, checksum } = batch;
        if compute_checksum(&channel_batches) != checksum {
            tracing::warn!(number, "dropped a prefetched batch with a wrong checksum");
            return;
        }
        for (hash, channel_batch) in channel_batches {
            self.take_channel_batch(&hash);
            self.cached_bytes += channel_batch.len();
            self.channel_batches.insert(hash, channel_batch);
            self.arrivals.push_back((now_us, hash));
        }
        self.evict_channel_batches(now_us);
        let deadline_us = now_us + MAX_ACKNOWLEDGEMENT_DELAY_US;
        self.unacknowledged.get_or_insert((deadline_us, Vec::new())).1.push(number);
    }

    /// Returns `message` with whole payloads, or `None` if a reference is unknown or out of range.
    /// The leader refers to a channel batch only once, so this removes it.
    pub fn restore_append(
        &mut self,
        mut message: Message,
        mut references: &[Reference],
    ) -> Option<Message> {
        for entry in message.get_entries_mut() {
            let count = references
                .iter()
                .take_while(|reference| reference.entry_index == entry.index)
                .count();
            if count == 0 {
                continue;
            }
            let (mut pieces, mut offset) = (Vec::with_capacity(2 * count + 1), 0);
            for reference in references.split_off(..count)? {
                entry.payload.get(offset..reference.offset)?;
                pieces.push(entry.payload.slice(offset..reference.offset));
                pieces.push(self.take_channel_batch(&reference.hash)?);
                offset = reference.offset;
            }
            pieces.push(entry.payload.slice(offset..));
            entry.payload = pieces.concat().into();
        }
        references.is_empty().then_some(message)
    }

    /// Returns the numbers of the new batches if `is_due`, or at their deadline.
    pub fn poll_acknowledgement(&mut self, is_due: bool, now_us: u64) -> Option<Vec<u64>> {
        self.evict_channel_batches(now_us);
        let due = self.unacknowledged.take_if(|(deadline_us, _)| is_due || *deadline_us <= now_us);
        due.map(|(_, numbers)| numbers)
    }

    pub fn get_wake_time_us(&self) -> Option<u64> {
        self.unacknowledged.as_ref().map(|(deadline_us, _)| *deadline_us)
    }

    fn take_channel_batch(&mut self, hash: &Hash) -> Option<Bytes> {
        self.channel_batches
            .remove(hash)
            .inspect(|channel_batch| self.cached_bytes -= channel_batch.len())
    }

    fn evict_channel_batches(&mut self, now_us: u64) {
        while let Some(&(arrived_at_us, hash)) = self.arrivals.front()
            && (arrived_at_us + RETENTION_US <= now_us
                || self.cached_bytes + self.arrivals.len() * CHANNEL_BATCH_OVERHEAD_BYTES
                    > MAX_CACHED_BYTES)
        {
            self.arrivals.pop_front();
            self.take_channel_batch(&hash);
        }
    }
}
