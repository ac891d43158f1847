//! Issues writes, and processes their completion.

use super::Consensus;
use super::translation::convert_from_id;
use crate::message::Position;
use crate::store::convert_from_raft;
use crate::{Entry, HardState, LogSource, RecoveryState, Watermark, WriteBatch};

impl<L: LogSource> Consensus<L> {
    /// Reports that all write batches up to `number` are durable, and readable from the
    /// [`LogSource`].
    pub fn handle_persisted(&mut self, number: u64) {
        let Some(durable_index) = self.writes.complete_batches(number) else { return };
        let log = &mut self.raft.raft_log;
        // Entries from `unstable.offset` were replaced after the batch was issued.
        log.persisted = durable_index.min(log.unstable.offset - 1);
        log.store.evict_entries(log.persisted, self.config.cache_bytes);
        if self.rejoin.is_admitted_by(self.writes.get_durable_state().commit_index) {
            self.rejoin.mark_recovered();
        }
        self.finish_unopposed_election();
        self.finish_election();
    }

    /// Returns a batch if there are new entries, a new term or vote, a completed rejoin or a newly
    /// committed configuration. A new commit index alone is not worth a sync.
    pub(super) fn issue_write(&mut self) -> Option<WriteBatch> {
        let entries = self.take_unstable_entries();
        self.rejoin.scan_entries(&entries);
        let previous = self.writes.get_issued_state();
        // Counting only durable entries keeps the commit index valid if this batch is torn.
        let commit_index = self.raft.raft_log.committed.min(self.raft.raft_log.persisted);
        let is_admitted = self.rejoin.is_admitted_by(commit_index);
        let is_frozen = self.rejoin.get_recovery_state() == RecoveryState::DataLost && !is_admitted;
        let commit_index = if is_frozen { previous.commit_index } else { commit_index };
        let hard_state = HardState {
            term: self.raft.term,
            vote: convert_from_id(self.raft.vote),
            commit_index,
            configuration_index: self.configurations.find_position(commit_index).index,
        };
        let is_required = !entries.is_empty()
            || (hard_state.term, hard_state.vote) != (previous.term, previous.vote)
            || hard_state.configuration_index != previous.configuration_index
            || (is_admitted && !self.rejoin.is_admitted_by(previous.commit_index));
        is_required
            .then(|| self.writes.issue_batch(hard_state, entries, self.raft.raft_log.last_index()))
    }

    pub(super) fn update_watermark(&mut self) -> Option<Watermark> {
        let index = self.marked_index;
        let last = Position { index, term: self.raft.store().get_term(index) };
        self.rejoin.update_watermark(self.writes.get_durable_state(), last)
    }

    /// Returns whether the disk is so far behind that no more entries may accumulate in memory.
    pub(super) fn is_write_backlogged(&self) -> bool {
        let config = &self.config;
        let window = config.max_message_bytes.saturating_mul(config.max_inflight_messages as u64);
        self.writes.get_pending_bytes() > config.cache_bytes.max(window)
    }

    /// Moves raft-rs's new entries into the store, and returns them.
    fn take_unstable_entries(&mut self) -> Vec<Entry> {
        let log = &mut self.raft.raft_log;
        let entries: Vec<Entry> = log.unstable.entries.drain(..).map(convert_from_raft).collect();
        log.unstable.offset += entries.len() as u64;
        log.unstable.entries_size = 0;
        log.store.append(&entries);
        entries
    }
}
