//! From a submission to the log: forwarding to the leader, and the leader's proposals.

use zledger_consensus::Status;
use zledger_types::Now;

use super::batcher::Round;
use super::delivery::encode_block;
use super::{ConsensusActor, ConsensusActorMessage, SubmitError};
use crate::Ports;
use crate::settings::TICK_US;

/// The largest block that another round may overlap: about 20 transfers. Behind a larger one, the
/// saved wait is not worth the smaller batches.
const MAX_OVERLAPPED_BYTES: usize = 1024;

impl ConsensusActor {
    pub(super) fn forward_submissions(&mut self, status: Status, ports: &impl Ports) {
        // The clients of an isolated replica need not wait for their deadline to try another.
        if status.is_isolated {
            self.submissions.fail_expired(u64::MAX);
            self.reads.drop_expired(u64::MAX);
        }
        let Some(leader) = status.leader else { return };
        for (submission_id, submission) in self.submissions.take_unsent() {
            if (leader != self.context.replica() && submission.is_member_command())
                || submission.required_term.is_some_and(|term| term != status.term)
            {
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
        if let Some((counted_in, demand)) = self.context.gateway.get().drain_demand
            && counted_in == *leadership
        {
            batcher.pacer.record_demand(demand);
        }
        self.context
            .write_latencies_us
            .lock()
            .drain(..)
            .for_each(|write_latency_us| batcher.pacer.record_latency(write_latency_us));
        if self.consensus.is_catch_up_limited() {
            batcher.pacer.record_limited_send();
        }
        let executed_height = self.context.history.get_height();
        batcher.advance_time(now, executed_height);
        batcher.record_outboxes(executed_height, || {
            let view = self.context.history.get_view();
            let capacity = self.context.get_link_settings(&view).max_buffered_count;
            (view, capacity)
        });
        let bytes_per_second = batcher.pacer.get_catch_up_bytes_per_second();
        self.consensus.set_catch_up_gain_per_tick(bytes_per_second / (1_000_000 / TICK_US));
        self.context.consensus_actor.update(|status| status.pacer_rate = batcher.pacer.get_rate());
        if !can_start_round || !self.poll_write_stop() {
            return None;
        }
        let (_, batcher) = self.leader_state.as_ref()?;
        if !batcher.has_time() || batcher.get_due_time_us() <= now.monotonic_us {
            let time = self.choose_round_time(now);
            self.leader_state.as_mut()?.1.set_time(time);
        }
        let (_, batcher) = self.leader_state.as_mut()?;
        let due_time_us = batcher.get_due_time_us();
        if due_time_us > now.monotonic_us {
            return Some(due_time_us);
        }
        let Round { blocks, deliveries, responses } = batcher.build_round(last_index + 1, now);
        let last_height = last_index + blocks.len() as u64;
        for (height, block) in (last_index + 1..).zip(blocks) {
            let deliveries = if height == last_height { &deliveries[..] } else { &[] };
            let payload = encode_block(&block, deliveries);
            self.proposed_bytes = payload.len();
            self.distributor.record_entry(height, &payload, deliveries, now.monotonic_us);
            let index = self.consensus.propose(payload.into());
            assert_eq!(index, Some(height), "a leader appends at the end of its log");
        }
        responses.into_iter().for_each(|response| self.send_response(response, ports));
        None
    }

    /// A leader that is elected during a drain cannot measure the latency without one.
    pub(super) fn share_normal_latency(&mut self, ports: &impl Ports) {
        let Some((_, batcher)) = &mut self.leader_state else { return };
        let Some(p99_us) = batcher.pacer.take_new_normal_p99_us() else { return };
        for voter in self.context.get_membership().get_current().list_voters() {
            self.send_message(voter, ConsensusActorMessage::NormalLatency(p99_us), ports);
        }
    }

    /// Batching is self-clocked: a round starts when the previous one is committed, or, with
    /// [`overlap_rounds`](crate::Settings::overlap_rounds), when only one small block is not.
    pub(super) fn can_start_round(&self, last_index: u64) -> bool {
        let can_overlap =
            self.context.settings.overlap_rounds && self.proposed_bytes <= MAX_OVERLAPPED_BYTES;
        last_index <= self.dispatched_height + u64::from(can_overlap)
    }
}
