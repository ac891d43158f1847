//! From a submission to the log: forwarding to the leader, and the leader's proposals.

use std::sync::atomic::Ordering;

use zledger_consensus::Status;
use zledger_types::Now;
use zledger_types::encoding::Format;

use super::{ConsensusActor, ConsensusActorMessage, SubmitError};
use crate::Ports;

/// The largest block that another round may overlap: about 20 transfers. Behind a larger one, the
/// saved wait is not worth the smaller batches.
const MAX_OVERLAPPED_BYTES: usize = 1024;

impl ConsensusActor {
    pub(super) fn forward_submissions(&mut self, status: Status, ports: &impl Ports) {
        let Some(leader) = status.leader else { return };
        for (submission_id, submission) in self.submissions.take_unsent() {
            if leader != self.context.replica() && submission.is_member_command() {
                self.submissions.handle_response(submission_id, Err(SubmitError::StaleLookup));
                continue;
            }
            let (term, keys) = (status.term, submission.guarded_keys.to_vec());
            let message = if keys.is_empty() {
                ConsensusActorMessage::Forward { term, submission_id, submission }
            } else {
                ConsensusActorMessage::GuardedForward { term, submission_id, submission, keys }
            };
            self.send_message(leader, message, ports);
        }
    }

    /// Proposes the blocks that are due, and returns when the next one may be.
    pub(super) fn propose_blocks(&mut self, now: Now, ports: &impl Ports) -> Option<u64> {
        let last_index = self.consensus.get_status().last_index;
        let can_start_round = self.can_start_round(last_index);
        let (leadership, batcher) = self.leader_state.as_mut()?;
        if let Some((counted_in, arrival_count)) = *self.context.arrival_count.lock()
            && counted_in == *leadership
        {
            batcher.record_arrivals(arrival_count);
        }
        let executed_height = self.context.history.get_height();
        batcher.advance(now, executed_height);
        batcher.record_outboxes(executed_height, || {
            let view = self.context.history.get_view();
            let capacity = self.context.get_link_settings(&view).max_buffered_count;
            (view, capacity)
        });
        self.context.pacer_rate.store(batcher.get_pacer_rate(), Ordering::Relaxed);
        if !can_start_round {
            return None;
        }
        if !batcher.has_time() || batcher.get_due_time_us() <= now.monotonic_us {
            let time = self.choose_round_time(now);
            self.leader_state.as_mut()?.1.set_time(time);
        }
        let (_, batcher) = self.leader_state.as_mut()?;
        let due_time_us = batcher.get_due_time_us();
        if due_time_us > now.monotonic_us {
            return Some(due_time_us);
        }
        let (blocks, responses) = batcher.build_round(last_index + 1, now);
        for (height, block) in (last_index + 1..).zip(blocks) {
            let payload = block.encode();
            self.proposed_bytes = payload.len();
            let index = self.consensus.propose(payload.into());
            assert_eq!(index, Some(height), "a leader appends at the end of its log");
        }
        responses.into_iter().for_each(|response| self.send_response(response, ports));
        None
    }

    /// Batching is self-clocked: a round starts when the previous one is committed, or, with
    /// [`overlap_rounds`](crate::Settings::overlap_rounds), when only one small block is not.
    fn can_start_round(&self, last_index: u64) -> bool {
        let can_overlap =
            self.context.settings.overlap_rounds && self.proposed_bytes <= MAX_OVERLAPPED_BYTES;
        last_index <= self.dispatched_height + u64::from(can_overlap)
    }
}
