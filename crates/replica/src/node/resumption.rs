//! Holds client writes after an election without a proven quorum, until the other regions have
//! compared this region's head with those that they know.
//!
//! If more disks were rolled back than the quorum rule tolerates, only another region may remember
//! the lost blocks, and a new write could spend their money again. The period is delimited by two
//! log entries, so that it outlasts a change of leader, and a later restart does not repeat it.

use std::sync::atomic::Ordering;

use zledger_consensus::{Entry, Resumption};

use super::Node;
use crate::settings::UNPROVEN_WAIT_US;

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
    /// One knows a head that this region has lost. An alarm follows.
    Contradicted,
}

/// A [`Resumption::Unconfirmed`] entry that no [`Resumption::Confirmed`] one has followed.
pub(super) struct UnconfirmedResumption {
    height: u64,
    /// The time of its execution. No head can be sent before.
    executed_at_us: Option<u64>,
}

impl Node {
    /// Takes committed entries, in order.
    pub(super) fn track_resumption(&mut self, entries: &[Entry]) {
        for entry in entries {
            match Resumption::from_entry(entry) {
                Some(Resumption::Unconfirmed) => {
                    let height = entry.index;
                    self.resumption = Some(UnconfirmedResumption { height, executed_at_us: None });
                }
                Some(Resumption::Confirmed) => self.resumption = None,
                None => {}
            }
        }
    }

    /// Ends the period if it is due, and returns whether submissions must wait.
    pub(super) fn poll_resumption(&mut self, now_us: u64) -> bool {
        let leadership = self.leader_state.as_ref().map(|(leadership, _)| *leadership);
        let verdict = match *self.context.head_verdict.lock() {
            Some((reported, verdict)) if Some(reported) == leadership => verdict,
            _ => HeadVerdict::Pending,
        };
        if let Some(resumption) = &mut self.resumption
            && resumption.height <= self.context.history.get_height()
        {
            let waited_us = now_us - *resumption.executed_at_us.get_or_insert(now_us);
            // An earlier leader's confirmation may be among the entries up to `start_height`.
            let is_leader = leadership.is_some_and(|it| it.start_height <= self.dispatched_height);
            if is_leader && (verdict != HeadVerdict::Pending || waited_us >= UNPROVEN_WAIT_US) {
                if verdict != HeadVerdict::Contradicted || self.has_history_alarm() {
                    tracing::info!(?verdict, waited_us, "the wait for the other regions has ended");
                    self.consensus.confirm_resumption();
                    self.resumption = None;
                }
            } else if leadership.is_none() && waited_us >= FOLLOWER_WAIT_FACTOR * UNPROVEN_WAIT_US {
                self.resumption = None;
            }
        }
        // Once the alarm is executed, the service refuses writes by itself.
        let is_waiting = self.resumption.is_some()
            || (verdict == HeadVerdict::Contradicted && !self.has_history_alarm());
        self.context.is_waiting_for_regions.store(is_waiting, Ordering::Relaxed);
        if let Some((_, batcher)) = &mut self.leader_state {
            batcher.set_submissions_paused(is_waiting);
        }
        is_waiting
    }

    fn has_history_alarm(&self) -> bool {
        self.context.get_history_alarm_kind().is_some()
    }
}
