//! Reads a backlog's holds from the outbox, which costs a fraction of verifying their blocks.

use std::collections::VecDeque;
use std::io;

use bytes::Bytes;
use zledger_types::encoding::Format;
use zledger_types::{HoldBatch, RegionId, Stream};

use super::reader::find_first;
use crate::history::{Files, HashedFile};

/// Consecutive channel batches share one read, of about 60 kB, and one range proof.
const READ_AHEAD_COUNT: u64 = 8;
/// The most resolved channel batches that stay for the indexer. Each is read to decide that.
const MAX_RETAINED_COUNT: usize = 256;

/// A position in the outbox of one channel.
#[derive(Default)]
pub(super) struct OutboxCursor {
    /// The index and the first sequence number of the channel batch after the last one read.
    next: Option<(u64, u64)>,
    /// The verified records from the index in `next` on.
    records: VecDeque<Bytes>,
    /// Holds below this were passed or discarded, so they are not searched for.
    min_sequence: u64,
}

impl OutboxCursor {
    /// Returns the verified channel batch with the hold `sequence`, unless it is discarded, not yet
    /// stored or unreadable. A discard can run concurrently, so only the scrub reports an error.
    pub fn read_holds(
        &mut self,
        files: &Files,
        destination: RegionId,
        sequence: u64,
    ) -> Option<HoldBatch> {
        (sequence >= self.min_sequence).then_some(())?;
        let file = files.get_stream(destination, Stream::Holds);
        let index = match self.next {
            Some((index, first_sequence)) if first_sequence == sequence => index,
            _ => {
                self.records.clear();
                let is_reached = |index| Ok(get_end(&read_batch(file, index)?) > sequence);
                find_first(file.records.get_first_index()..file.records.len(), is_reached).ok()?
            }
        };
        if self.records.is_empty() {
            let indexes = index..file.records.len().min(index + READ_AHEAD_COUNT);
            (!indexes.is_empty()).then_some(())?;
            self.records = file.read_verified_range(indexes).ok()?.into();
        }
        self.next = None;
        let holds = HoldBatch::decode(&self.records.pop_front()?).ok()?;
        (self.next, self.min_sequence) = (Some((index + 1, get_end(&holds))), holds.first_sequence);
        (holds.first_sequence..get_end(&holds)).contains(&sequence).then_some(holds)
    }
}

impl Files {
    /// Lowers each region's index in `first_needed_channel_batches` to the first stored channel batch
    /// with a hold whose release the activity index lacks. The indexer then needs no archived block
    /// for that release, also after a restart.
    pub fn retain_unindexed_holds(&self, first_needed_channel_batches: &mut [u64]) {
        let resolved_counts = self.activity.get_version().last_boundary.resolved_counts;
        for ((peer, end_index), resolved_count) in
            self.peers.iter().zip(first_needed_channel_batches).zip(resolved_counts)
        {
            // After a start, one that was discarded or has a cancelled hold fails its verification.
            let is_needed = |&index: &u64| {
                read_batch(&peer.holds, index).is_ok_and(|it| get_end(&it) > resolved_count)
            };
            let indexes = (peer.holds.records.get_first_index()..*end_index).rev();
            *end_index -= indexes.take(MAX_RETAINED_COUNT).take_while(is_needed).count() as u64;
        }
    }
}

fn read_batch(file: &HashedFile, index: u64) -> io::Result<HoldBatch> {
    Ok(HoldBatch::decode(&file.read_verified_record(index)?)?)
}

fn get_end(holds: &HoldBatch) -> u64 {
    holds.first_sequence + holds.transfers.len() as u64
}
