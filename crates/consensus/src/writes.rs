//! Tracks the write batches that were issued and are not yet durable.

use std::collections::VecDeque;

use crate::store::measure_entry;
use crate::{Entry, HardState, WriteBatch};

pub(crate) struct Writes {
    pending: VecDeque<PendingWrite>,
    pending_bytes: u64,
    issued_number: u64,
    issued_state: HardState,
    durable_state: HardState,
}

struct PendingWrite {
    hard_state: HardState,
    /// The log is durable up to here once this batch is. A later truncation lowers it.
    last_index: u64,
    byte_count: u64,
}

impl Writes {
    pub fn new(hard_state: HardState) -> Self {
        Self {
            pending: VecDeque::new(),
            pending_bytes: 0,
            issued_number: 0,
            issued_state: hard_state,
            durable_state: hard_state,
        }
    }

    /// Records a batch after which the log ends at `last_index`.
    pub fn issue_batch(
        &mut self,
        hard_state: HardState,
        entries: Vec<Entry>,
        last_index: u64,
    ) -> WriteBatch {
        let retained_index = last_index - entries.len() as u64;
        let replaced = self.pending.iter_mut().rev();
        for write in replaced.take_while(|write| write.last_index > retained_index) {
            write.last_index = retained_index;
        }
        let byte_count = entries.iter().map(measure_entry).sum();
        self.pending.push_back(PendingWrite { hard_state, last_index, byte_count });
        self.pending_bytes += byte_count;
        self.issued_number += 1;
        self.issued_state = hard_state;
        WriteBatch { number: self.issued_number, hard_state, entries }
    }

    /// Completes the batches up to `number`. Returns the new durable index, if any was pending.
    pub fn complete_batches(&mut self, number: u64) -> Option<u64> {
        let mut durable_index = None;
        while self.get_durable_number() < number
            && let Some(write) = self.pending.pop_front()
        {
            self.pending_bytes -= write.byte_count;
            self.durable_state = write.hard_state;
            durable_index = Some(write.last_index);
        }
        durable_index
    }

    pub fn get_issued_number(&self) -> u64 {
        self.issued_number
    }

    pub fn get_durable_number(&self) -> u64 {
        self.issued_number - self.pending.len() as u64
    }

    pub fn get_issued_state(&self) -> HardState {
        self.issued_state
    }

    pub fn get_durable_state(&self) -> HardState {
        self.durable_state
    }

    pub fn get_pending_bytes(&self) -> u64 {
        self.pending_bytes
    }
}
