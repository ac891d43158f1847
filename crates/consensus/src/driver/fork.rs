//! Elections among members that have committed different entries.
//!
//! A restore or a false attestation can give up a member with its entries. Its term did not follow
//! from those of the later leaders, and can exceed them. Raft's comparison of last entries would then
//! elect it on its return, and discard all that the group has committed since. So a voter reports its
//! last committed entry before it answers, and a candidate that lacks the entry ignores the grant.
//!
//! A member whose committed entries contradict a candidate's is *forked*. An election without a
//! proven quorum still waits for it, because each side may be a quorum of its own configuration.

use std::collections::BTreeMap;

use super::{Consensus, Sender};
use crate::message::{Body, Position};
use crate::{LogSource, MemberMask, RejoinWait, TERMS_PER_RESTORE, is_restored_between};

/// By member, since this one last knew a leader.
#[derive(Default)]
pub(super) struct ReportedCommits(BTreeMap<u8, ReportedCommit>);

#[derive(Clone, Copy)]
struct ReportedCommit {
    incarnation: u64,
    /// The highest one, or the first that showed a fork.
    position: Position,
    is_forked: bool,
}

impl<L: LogSource> Consensus<L> {
    /// Must precede the reply to a vote request of `candidate`, whose log ends at `last`. A forked one
    /// gets the entry that contradicts its own, because it cannot compare a later one.
    pub(super) fn report_commit(&mut self, candidate: Sender, last: Position) {
        let log = &self.raft.raft_log;
        let index = match self.find_reported_commit(candidate.member).filter(|it| it.is_forked) {
            Some(fork) => fork.position.index,
            // Another restore outranks this member's, whose whole backup the operator chose to keep.
            None if self.ends_with_restore()
                && last.term > self.get_position(log.last_index()).term
                && !self.is_backup_superseded_by(candidate) =>
            {
                log.last_index() - 1
            }
            // A leader has continued this restore, and a restart may have lost its first commit.
            None if !self.ends_with_restore()
                && last.term > self.get_position(log.last_index()).term =>
            {
                self.find_uncommitted_restore().unwrap_or(log.committed)
            }
            None => log.committed,
        };
        if self.config.rejoin.is_some() && index > 0 {
            self.send_before_grant(candidate, Body::Committed(self.get_position(index)));
        }
    }

    /// Returns the index of the log's last restore entry, if that is above the commit index.
    pub(super) fn find_uncommitted_restore(&self) -> Option<u64> {
        let (mut low, mut high) = (self.raft.raft_log.committed, self.raft.raft_log.last_index());
        let last_term = self.get_position(high).term;
        let precedes_restore =
            |index| is_restored_between(self.get_position(index).term, last_term);
        if !precedes_restore(low) {
            return None;
        }
        while low + 1 < high {
            let middle = low.midpoint(high);
            match precedes_restore(middle) {
                true => low = middle,
                false => high = middle,
            }
        }
        Some(high)
    }

    pub(super) fn record_reported_commit(&mut self, peer: Sender, position: Position) {
        let is_forked = position.index <= self.raft.raft_log.committed
            && self.get_position(position.index) != position;
        let is_news = |known: ReportedCommit| {
            !known.is_forked && (is_forked || known.position.index < position.index)
        };
        if self.find_reported_commit(peer.member).is_none_or(is_news) {
            let reported = ReportedCommit { incarnation: peer.incarnation, position, is_forked };
            self.election.reported_commits.0.insert(peer.member, reported);
        }
    }

    /// Returns whether this member's log lacks an entry that `member` has reported as committed.
    pub(super) fn lacks_commit_of(&self, member: u8) -> bool {
        let reported = self.find_reported_commit(member);
        reported.is_some_and(|it| self.get_position(it.position.index) != it.position)
    }

    /// Returns whether this member's log was never restored, and a member has reported a committed
    /// entry after a restore, even if it has stopped since. In one history such a log wins no
    /// election, but a lost configuration may still have a proven quorum. Terms do not show which of
    /// two restored logs was given up, and after a power cut, attestations choose the side.
    pub(super) fn is_given_up(&self) -> bool {
        let last = self.get_position(self.raft.raft_log.last_index());
        let is_attested = self.rejoin.is_recovered() && !self.rejoin.has_lasting_proof();
        let mut reports = self.election.reported_commits.0.values();
        !is_attested
            && last.term < TERMS_PER_RESTORE
            && reports.any(|it| it.position.term >= TERMS_PER_RESTORE)
    }

    fn is_forked(&self, member: u8) -> bool {
        self.find_reported_commit(member).is_some_and(|it| it.is_forked)
    }

    /// Returns the wait of a member without a leader that hears from forked ones, or is given up.
    pub(super) fn get_fork_wait(&self) -> Option<RejoinWait> {
        if self.get_leader().is_some() {
            return None;
        }
        let is_relevant =
            |member| self.is_given_up() || self.get_reachable_recovery_state(member).is_some();
        let members: MemberMask = (self.election.reported_commits.0.keys().copied())
            .filter(|&it| self.is_forked(it) && is_relevant(it))
            .collect();
        (members.count_members() > 0).then_some(RejoinWait::Fork(members))
    }

    /// A new incarnation may have another disk.
    fn find_reported_commit(&self, member: u8) -> Option<ReportedCommit> {
        let reported = self.election.reported_commits.0.get(&member).copied();
        reported.filter(|it| it.incarnation == self.peer_liveness.get_incarnation(member))
    }
}
