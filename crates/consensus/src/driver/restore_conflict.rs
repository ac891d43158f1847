//! Elections among members of which only some were restored from a backup.
//!
//! A restore's term outranks every log without having won an election, so it is no evidence that the
//! entries which it would replace were never committed. A member that has such entries does not vote
//! for the restored log. A restored member that learns of them is behind, so that the unrestored ones
//! can elect a leader if they are a quorum.

use super::Consensus;
use crate::message::Position;
use crate::{LogSource, RejoinWait, is_restored_between};

impl<L: LogSource> Consensus<L> {
    /// Returns whether a restore would replace entries of either this member's log or that of
    /// `candidate`, which ends at `last`, and records that.
    pub(super) fn detect_restore_conflict(&mut self, candidate: u8, last: Position) -> bool {
        let log = &self.raft.raft_log;
        let index = last.index.min(log.last_index());
        let get_term = |index| log.term(index).unwrap_or(0);
        let is_candidate_restored =
            index == last.index && is_restored_between(get_term(index), last.term);
        let is_own_log_restored = index == log.last_index()
            && is_restored_between(last.term, get_term(index))
            && is_restored_between(get_term(index - 1), get_term(index));
        if is_own_log_restored {
            self.rejoin.mark_behind();
        }
        let is_conflict = is_candidate_restored || is_own_log_restored;
        if is_conflict {
            self.election.restore_conflict = Some((candidate, index));
        }
        is_conflict
    }

    /// Returns the wait of a member that is in such a conflict with a reachable one.
    pub(super) fn get_restore_wait(&self) -> Option<RejoinWait> {
        let (candidate, index) =
            self.election.restore_conflict.filter(|_| self.get_leader().is_none())?;
        self.get_reachable_trust(candidate).map(|_| RejoinWait::Restore(index))
    }
}
