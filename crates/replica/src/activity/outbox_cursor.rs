//! Reads a backlog's holds from the outbox, which costs a fraction of verifying their blocks.

use std::io;

use zledger_types::encoding::Format;
use zledger_types::{HoldBatch, RegionId, Stream};

use super::reader::find_first;
use crate::history::{Files, HashedFile};

/// A position in the outbox of one channel.
#[derive(Default)]
pub(super) struct OutboxCursor {
    /// The index and the first sequence number of the channel batch after the last one read.
    next: Option<(u64, u64)>,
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
                let is_reached = |index| Ok(get_end(&read_batch(file, index)?) > sequence);
                find_first(file.records.get_first_index()..file.records.len(), is_reached).ok()?
            }
        };
        (index < file.records.len()).then_some(())?;
        let holds = read_batch(file, index).ok()?;
        (self.next, self.min_sequence) = (Some((index + 1, get_end(&holds))), holds.first_sequence);
        (holds.first_sequence..get_end(&holds)).contains(&sequence).then_some(holds)
    }
}

fn read_batch(file: &HashedFile, index: u64) -> io::Result<HoldBatch> {
    Ok(HoldBatch::decode(&file.read_verified_record(index)?)?)
}

fn get_end(holds: &HoldBatch) -> u64 {
    holds.first_sequence + holds.transfers.len() as u64
}
