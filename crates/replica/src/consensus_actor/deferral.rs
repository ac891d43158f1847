//! The inputs that need not wake the consensus actor.
//!
//! While a round waits for its followers, the leader can do nothing with a new request, and their
//! acknowledgements wake it anyway. So its driver may leave such inputs queued until the next input
//! that wakes it, or until the time that `poll` returned. Their order does not change. See
//! `journal/leader-cost.md`.

use super::intake::is_small;
use super::{ConsensusActor, ConsensusInput};

/// The kinds of input on which a consensus actor cannot act before some other input. The default
/// has none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Deferral {
    /// No round can start before the last one commits.
    pub is_round_blocked: bool,
    /// The leader's own sync cannot complete a quorum.
    pub is_quorum_missing: bool,
    /// Nothing waits for the executor.
    pub is_executor_unawaited: bool,
}

impl Deferral {
    /// Returns whether `input` may stay queued. A large one may not, because handling it after
    /// the commit would delay the next round.
    pub fn allows(self, input: &ConsensusInput) -> bool {
        match input {
            ConsensusInput::Submit { submission, .. } => {
                self.is_round_blocked && is_small(&submission.requests)
            }
            // A delivery is already encoded, and the first acknowledgement precedes the commit.
            ConsensusInput::Propose(..) | ConsensusInput::Deliver(..) => self.is_round_blocked,
            // Its heartbeats would wait for the next append.
            ConsensusInput::Read { .. } => self.is_round_blocked,
            ConsensusInput::Persisted(_) => self.is_quorum_missing,
            ConsensusInput::Executed { .. } => self.is_executor_unawaited,
            _ => false,
        }
    }
}

impl ConsensusActor {
    /// Returns the inputs that need not wake this consensus actor, as of its last `poll`.
    pub fn get_deferral(&self) -> Deferral {
        let Some((_, batcher)) = &self.leader_state else { return Deferral::default() };
        let status = self.consensus.get_status();
        Deferral {
            is_round_blocked: status.commit_index < status.last_index
                && !self.can_start_round(status.last_index),
            is_quorum_missing: self.consensus.is_waiting_for_followers(),
            is_executor_unawaited: self.dispatched_height == status.commit_index
                && !batcher.is_waiting_for_executor(),
        }
    }
}
