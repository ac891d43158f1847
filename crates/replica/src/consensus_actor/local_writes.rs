//! Ends the local writes that an operator has resumed, wherever the log may have lost blocks again.
//!
//! That operator accepted one loss. No other region compares the heads of a stopped one, so no alarm
//! would report the next. Only the entries' terms and contexts show a possible loss, and they are no
//! part of a block. So the leader records [`Control::StopLocalWrites`] before any request.

use zledger_consensus::Entry;
use zledger_types::encoding::Format;
use zledger_types::{Block, Command, Control};

use super::ConsensusActor;
use crate::restore::may_follow_loss;

/// Follows the committed entries after a snapshot. No earlier loss matters: a snapshot is of a
/// signing point, which a leader proposes only after the stop.
pub(super) struct LossTracker {
    last_term: u64,
    /// The last entry before which blocks may be missing.
    loss_height: Option<u64>,
}

impl LossTracker {
    /// `last_term` is that of the last executed entry.
    pub fn new(last_term: u64) -> Self {
        Self { last_term, loss_height: None }
    }

    /// Takes committed entries, in order.
    pub fn record_entries(&mut self, entries: &[Entry]) {
        for entry in entries {
            if may_follow_loss(std::mem::replace(&mut self.last_term, entry.term), entry) {
                self.loss_height = Some(entry.index);
            }
        }
    }
}

impl ConsensusActor {
    /// Proposes the epoch's first block, the cancellation fence and the stop, if they are due. Returns
    /// whether this replica leads and may propose other blocks.
    pub(super) fn poll_write_stop(&mut self) -> bool {
        let Some((leadership, _)) = &self.leader_state else { return false };
        if self.dispatched_height < leadership.start_height
            || !self.poll_first_block()
            || !self.poll_cancellation_fence()
        {
            return false;
        }
        let Some((_, batcher)) = &mut self.leader_state else { return false };
        let Some(loss_height) = self.losses.loss_height else { return true };
        // It is read first, so that the view includes it.
        let executed_height = self.context.history.get_height();
        if executed_height < loss_height {
            return false;
        }
        // No request precedes the stop, so a later change shows a later resumption. Before version
        // 4, the executor has cleared the flag at `loss_height`.
        let administration = &self.context.history.get_view().administration;
        if !administration.has_resumed_local_writes || administration.changed_height > loss_height {
            self.losses.loss_height = None;
            return true;
        }
        // An entry that is not executed yet may be the stop.
        if executed_height == self.consensus.get_status().last_index {
            let commands = vec![Command::Control(Control::StopLocalWrites)];
            self.consensus.propose(Block { commands, ..Block::default() }.encode().into());
            batcher.outdate_lookups(executed_height + 1);
        }
        false
    }
}
