//! Holds client writes after an election without a recovered quorum, and at the start of an epoch,
//! until the other regions have compared this region's head with those that they know.
//!
//! If more disks were rolled back than the quorum rule tolerates, only another region may remember
//! the lost blocks, and a new write could spend their money again. The period is delimited by two
//! log entries, so that it outlasts a change of leader, and a later restart does not repeat it.
//!
//! Such an election also commits what its winner appended earlier. So a leader that was paused holds
//! writes until a quorum has confirmed that it still leads.

use zledger_consensus::{Entry, WriteFence};
use zledger_types::Now;

use super::ConsensusActor;

/// A follower waits this many times longer than the leader, which ends the period for all. It
/// matters only under a leader of release 0.1.0, which never does.
const FOLLOWER_WAIT_FACTOR: u64 = 2;

/// What the other regions say about the heads of the leader's gateway.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum HeadVerdict {
    #[default]
    Pending,
    /// Each has proven that a head of this leadership extends all that it knew.
    Verified,
    /// One knows a head that this region has lost, or has an alarm about it.
    Contradicted,
}

/// A [`WriteFence::Start`] entry, or an epoch's first, that no [`WriteFence::End`] one has
/// followed.
pub(super) struct ActiveWriteFence {
    height: u64,
    /// The time of its execution. No head can be sent before.
    executed_at_us: Option<u64>,
}

#[derive(Default)]
pub(super) struct PauseState {
    previous_poll: Option<Now>,
    /// The term and the round of the heartbeats that followed a pause, until a quorum has answered.
    liveness_check: Option<(u64, u64)>,
}

impl ConsensusActor {
    /// Starts a liveness check if this leader has not run for an election timeout. A suspension of
    /// its machine shows only on the wall clock.
    pub(super) fn detect_pause(&mut self, now: Now) {
        let Some(previous) = self.pause.previous_poll.replace(now) else { return };
        let elapsed_ms = (now.monotonic_ms().saturating_sub(previous.monotonic_ms()))
            .max(now.unix_ms.saturating_sub(previous.unix_ms));
        if elapsed_ms >= self.context.settings.election_timeout_ms {
            self.pause.liveness_check = self.consensus.start_liveness_check();
        }
    }

    /// Takes committed entries, in order.
    pub(super) fn track_write_fence(&mut self, entries: &[Entry]) {
        for entry in entries {
            let is_epoch_start = self.epoch_state.record_entry(entry);
            match WriteFence::from_entry(entry).or(is_epoch_start.then_some(WriteFence::Start)) {
                Some(WriteFence::Start) => {
                    let height = entry.index;
                    self.write_fence = Some(ActiveWriteFence { height, executed_at_us: None });
                }
                Some(WriteFence::End) => self.write_fence = None,
                None => {}
            }
        }
    }

    /// Ends the period if it is due, and returns whether submissions must wait.
    pub(super) fn poll_write_fence(&mut self, now_us: u64) -> bool {
        let leadership = self.leader_state.as_ref().map(|(leadership, _)| *leadership);
        let verdict = match self.context.gateway.get().head_verdict {
            Some((reported, verdict)) if Some(reported) == leadership => verdict,
            _ => HeadVerdict::Pending,
        };
        // Once the alarm is executed, the service refuses the writes that it forbids.
        let is_alarm_pending = verdict == HeadVerdict::Contradicted
            && self.context.history.get_view().peers[self.context.region().index()].alarm.is_none();
        if let Some(write_fence) = &mut self.write_fence
            && write_fence.height <= self.context.history.get_height()
        {
            let waited_us = now_us - *write_fence.executed_at_us.get_or_insert(now_us);
            let timeout_us = self.context.settings.recovery_wait_ms * 1000;
            // An earlier leader's confirmation may be among the entries up to `start_height`.
            let is_leader = leadership
                .is_some_and(|leadership| leadership.start_height <= self.dispatched_height);
            let is_due = verdict != HeadVerdict::Pending || waited_us >= timeout_us;
            if is_leader && is_due && !is_alarm_pending {
                tracing::info!(?verdict, waited_us, "the wait for the other regions has ended");
                self.consensus.end_write_fence();
                self.write_fence = None;
            } else if leadership.is_none() && waited_us >= FOLLOWER_WAIT_FACTOR * timeout_us {
                self.write_fence = None;
            }
        }
        let is_waiting =
            self.write_fence.is_some() || is_alarm_pending || !self.epoch_state.is_open;
        self.context.consensus_actor.update(|status| status.is_waiting_for_regions = is_waiting);
        self.pause.liveness_check.take_if(|check| !self.consensus.is_awaiting_quorum(*check));
        if let Some((_, batcher)) = &mut self.leader_state {
            batcher.set_submissions_paused(is_waiting || self.pause.liveness_check.is_some());
        }
        is_waiting
    }
}
