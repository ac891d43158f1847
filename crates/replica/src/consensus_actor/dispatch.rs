//! From the log to the executor: committed blocks, and the queries that wait for them.

use std::collections::VecDeque;
use std::io;

use zledger_consensus::{Entry, Status};

use super::ConsensusActor;
use crate::{ExecutorInput, Ports};

/// The most payload that may wait in the executor's queue.
const MAX_UNEXECUTED_BYTES: u64 = 2 << 20;

/// The share of that window that an entry takes besides its payload.
const ENTRY_OVERHEAD_BYTES: u64 = 64;

/// Bounds the payload in the executor's queue.
#[derive(Default)]
pub(super) struct ExecutionWindow {
    /// The last height and the size of each dispatch that is not yet executed.
    dispatches: VecDeque<(u64, u64)>,
    used_bytes: u64,
}

impl ExecutionWindow {
    fn get_free_bytes(&self) -> u64 {
        MAX_UNEXECUTED_BYTES.saturating_sub(self.used_bytes)
    }

    fn record_entries(&mut self, entries: &[Entry]) {
        let Some(last) = entries.last() else { return };
        let byte_count =
            entries.iter().map(|entry| entry.payload.len() as u64 + ENTRY_OVERHEAD_BYTES).sum();
        self.dispatches.push_back((last.index, byte_count));
        self.used_bytes += byte_count;
    }

    fn release_executed(&mut self, executed_height: u64) {
        while let Some((_, byte_count)) =
            self.dispatches.pop_front_if(|(height, _)| *height <= executed_height)
        {
            self.used_bytes -= byte_count;
        }
    }
}

impl ConsensusActor {
    /// Passes committed blocks to the executor, followed by the queries that waited for them.
    pub(super) fn dispatch_committed(
        &mut self,
        status: Status,
        ports: &impl Ports,
    ) -> io::Result<()> {
        self.execution_window.release_executed(self.context.history.get_height());
        let mut entries = match self.execution_window.get_free_bytes() {
            0 => Vec::new(),
            window => self.consensus.take_committed(window.min(MAX_UNEXECUTED_BYTES / 4))?,
        };
        // A client is answered right after its own block, ahead of the heavy block of its round.
        if let Some(first) = entries.first()
            && let Some(height) = self.submissions.get_first_assigned_height()
            && (first.index..first.index + entries.len() as u64 - 1).contains(&height)
        {
            let later = entries.split_off((height + 1 - first.index) as usize);
            self.dispatch_entries(std::mem::replace(&mut entries, later), status, ports);
        }
        self.dispatch_entries(entries, status, ports);
        Ok(())
    }

    /// Returns the height up to which clients may be answered.
    pub(super) fn get_answerable_height(&self) -> u64 {
        let is_answerable = self.epoch_state.is_open && self.context.is_execution_confirmed();
        if is_answerable { self.dispatched_height } else { 0 }
    }

    fn dispatch_entries(&mut self, entries: Vec<Entry>, status: Status, ports: &impl Ports) {
        self.track_write_fence(&entries);
        self.losses.record_entries(&entries);
        self.fence.record_entries(&entries);
        self.execution_window.record_entries(&entries);
        if let Some(last) = entries.last() {
            self.dispatched_height = last.index;
        }
        let height = self.get_answerable_height();
        let queries: Vec<_> =
            self.submissions.take_committed(height).chain(self.reads.take_ready(height)).collect();
        if !entries.is_empty() || !queries.is_empty() {
            let needs_reply = !entries.is_empty()
                && (status.is_leader || self.dispatched_height < status.commit_index);
            ports.send(ExecutorInput::Execute { entries, queries, needs_reply });
        }
    }
}
