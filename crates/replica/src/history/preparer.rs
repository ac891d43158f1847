//! Decodes and hashes a leader's large blocks on another thread while they commit.
//!
//! Local requests wait for the leader's executor, and for no other. Execution never waits for a
//! preparation: it does that work itself if the result is late. See `journal/drain-cost.md`.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use parking_lot::Mutex;
use zledger_consensus::Entry;
use zledger_state::PreparedBlock;
use zledger_types::Block;
use zledger_types::encoding::Format;

use crate::{Ports, ReadClass};

/// Bounds the jobs that wait for a busy thread.
const MAX_JOB_COUNT: usize = 4;

struct Slot {
    height: u64,
    payload: Bytes,
    result: Arc<OnceLock<PreparedBlock>>,
}

#[derive(Default)]
pub(crate) struct Preparer {
    slots: Mutex<Vec<Slot>>,
    /// Each unfinished job holds a clone.
    job_counter: Arc<()>,
}

impl Preparer {
    /// Starts to prepare `payload`, which is proposed at `height`.
    pub fn start_block(&self, height: u64, payload: &Bytes, ports: &impl Ports) {
        if Arc::strong_count(&self.job_counter) > MAX_JOB_COUNT {
            return;
        }
        let slot = Slot { height, payload: payload.clone(), result: Arc::default() };
        let (payload, result) = (payload.clone(), Arc::downgrade(&slot.result));
        self.slots.lock().push(slot);
        let job_counter = self.job_counter.clone();
        let job = move || {
            let _job_counter = job_counter;
            let result = result.upgrade()?;
            _ = result.set(PreparedBlock::new(Block::decode(&payload).ok()?));
            None
        };
        ports.spawn_read(ReadClass::Processor, Box::new(job));
    }

    /// Returns the block of `entry` if it is ready, and forgets the proposals up to its height.
    pub fn take_block(&self, entry: &Entry) -> Option<PreparedBlock> {
        let slot = self.slots.lock().extract_if(.., |slot| slot.height <= entry.index).last()?;
        // Another leader may have replaced the proposal.
        (slot.payload == entry.payload).then(|| Arc::into_inner(slot.result)?.into_inner())?
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Adds a finished preparation of the block at `height` with `time_ms`, and returns its entry.
    fn prepare_entry(preparer: &Preparer, height: u64, time_ms: u64) -> Entry {
        let block = Block { time_ms, ..Block::default() };
        let payload = Bytes::from(block.encode());
        let result = Arc::new(PreparedBlock::new(block).into());
        preparer.slots.lock().push(Slot { height, payload: payload.clone(), result });
        Entry { index: height, term: 1, context: Bytes::new(), payload }
    }

    #[test]
    fn replaced_proposal_is_not_executed_and_later_ones_are_kept() {
        let preparer = Preparer::default();
        let [first, second] = [1, 2].map(|height| prepare_entry(&preparer, height, height));
        let replacement = Entry { payload: Block::default().encode().into(), ..first };
        assert!(preparer.take_block(&replacement).is_none());
        assert_eq!(preparer.take_block(&second).unwrap().get_block().time_ms, 2);
        assert!(preparer.slots.lock().is_empty());
    }
}
