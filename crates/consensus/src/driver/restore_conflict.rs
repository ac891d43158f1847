//! Elections among members of which only some were restored from a backup.
//!
//! A restore's term outranks every log without having won an election, so it is no evidence that the
//! entries which it would replace were never committed. Three rules keep such entries:
//!
//! - A restored member campaigns only once it has compared its log with that of every running
//!   member, whatever its role and trust. Without a proven quorum, which here takes attestations, it
//!   also waits for the members that are down. If it lacks entries, it is behind, so that the
//!   unrestored members can elect a leader if they are a quorum.
//! - A member that has such entries does not vote for the restored log.
//! - It does not let a leader replace them, although it may not know them to be committed.
//!
//! The rebuild blocks of a readmission count as such entries, because a leader that failed while it
//! replaced them would leave half a rebuild.

use std::collections::BTreeMap;

use super::{Consensus, Sender};
use crate::message::{Body, Position};
use crate::restore::is_rebuild_term;
use crate::{Entry, LogSource, MemberMask, RejoinWait, TERMS_PER_RESTORE, is_restored_between};

/// What a member has learned about restored logs since it last knew a leader.
#[derive(Default)]
pub(super) struct RestoreEvidence {
    /// The last candidate whose restore would replace this member's entries, and the restore's index.
    refused_candidate: Option<(u8, u64)>,
    /// The incarnations that have nothing which this member's restored log lacks.
    contained_peers: BTreeMap<u8, u64>,
    /// The members that have. One that stops stays listed, because its disk still has the entries.
    conflicting_peers: MemberMask,
    /// The incarnations whose logs reach the end of this member's backup with a later leader's
    /// entries, and have no restore in between.
    superseding_peers: BTreeMap<u8, u64>,
}

impl<L: LogSource> Consensus<L> {
    /// Returns whether this member must not vote for `candidate`, whose log ends at `last`.
    pub(super) fn detect_restore_conflict(&mut self, candidate: Sender, last: Position) -> bool {
        let log = &self.raft.raft_log;
        let own_last = self.get_position(log.last_index());
        let is_candidate_restored = last.index <= own_last.index
            && is_restored_between(self.get_position(last.index).term, last.term);
        if is_candidate_restored {
            self.election.restore.refused_candidate = Some((candidate.member, last.index));
        }
        // Any other `last` may be another restore's entry, which only `Body::LogEnd` leaves out.
        // Two rebuilds can end with equal entries.
        let is_equal = last == own_last && !is_rebuild_term(self.get_elected_end().term);
        if is_equal || is_restored_between(last.term, own_last.term) {
            self.handle_log_end(candidate, last, last.term);
        }
        is_candidate_restored
            || (self.has_conflicting_peer() && last.term <= own_last.term)
            // The candidate may win before any restored voter has answered it.
            || (last.term < TERMS_PER_RESTORE && self.is_given_up())
    }

    /// Answers a vote request or an announcement if its `term` may be that of a restored member. A
    /// learner receives only the latter.
    pub(super) fn report_log_end(&mut self, peer: u8, term: u64) {
        if term >= TERMS_PER_RESTORE {
            self.send(peer, Body::LogEnd(self.get_elected_end()));
        }
    }

    /// Compares the log of `peer`, which ends at `end`, with this member's, if that is restored.
    /// `max_term` bounds the term of a restore's entry that follows `end`.
    pub(super) fn handle_log_end(&mut self, peer: Sender, end: Position, max_term: u64) {
        if !self.ends_with_restore() {
            return;
        }
        let own_last = self.get_position(self.raft.raft_log.last_index());
        let backup_end = self.get_elected_end();
        let is_rebuild = is_rebuild_term(end.term);
        let is_superseded =
            !is_rebuild && end.index <= backup_end.index && end.term < backup_end.term;
        if !is_rebuild
            && backup_end.index <= end.index
            && backup_end.term < end.term
            && !is_restored_between(backup_end.term, end.term)
        {
            self.election.restore.superseding_peers.insert(peer.member, peer.incarnation);
        }
        let is_contained = is_superseded || self.get_position(end.index) == end;
        let RestoreEvidence { contained_peers, conflicting_peers, .. } = &mut self.election.restore;
        if is_contained {
            contained_peers.insert(peer.member, peer.incarnation);
            *conflicting_peers = conflicting_peers.without(peer.member);
        } else if end.term > own_last.term
            && contained_peers.get(&peer.member) == Some(&peer.incarnation)
        {
            // The peer has its entries from a leader that was elected since the comparison, so the
            // quorum rule protects them. It may be that leader, and fail before it replicates any.
        } else {
            *conflicting_peers = *conflicting_peers | MemberMask::from_iter([peer.member]);
            // A log with a later term wins the election as it is.
            if !is_rebuild && end.term < own_last.term && max_term <= own_last.term {
                self.rejoin.mark_behind();
            }
        }
    }

    /// Returns whether `peer` has the end of this member's backup, or shows that it was never committed.
    pub(super) fn is_backup_superseded_by(&self, peer: Sender) -> bool {
        self.election.restore.superseding_peers.get(&peer.member) == Some(&peer.incarnation)
    }

    /// Returns whether this member's log is restored, and may lack entries that a peer has.
    pub(super) fn must_postpone_restore(&self) -> bool {
        self.has_conflicting_peer() || self.list_uncompared_members().count_members() > 0
    }

    /// Returns the first index at which a leader's `entries`, which follow `previous`, would
    /// replace entries that only a restore has superseded.
    pub(super) fn find_restored_conflict(
        &self,
        leader: Sender,
        previous: Position,
        entries: &[Entry],
    ) -> Option<u64> {
        if leader.term < TERMS_PER_RESTORE || self.get_position(previous.index) != previous {
            return None;
        }
        let end = self.get_elected_end();
        let mut overlapping = entries.iter().take_while(|entry| entry.index <= end.index);
        let first = overlapping.find(|entry| self.get_position(entry.index).term != entry.term)?;
        // An elected leader's first entry has no payload.
        let is_restore_entry = !first.payload.is_empty()
            && is_restored_between(self.get_position(first.index - 1).term, first.term);
        let is_superseded = (entries.iter())
            .any(|it| it.term > end.term && !is_restored_between(first.term, it.term));
        let is_from_older_backup = !is_superseded
            && first.term <= end.term
            && (is_restored_between(end.term, leader.term)
                || is_restored_between(first.term, end.term));
        (is_restore_entry || is_from_older_backup).then_some(first.index)
    }

    /// Returns the wait of a member without a leader that is on either side of a restore.
    pub(super) fn get_restore_wait(&self) -> Option<RejoinWait> {
        if self.get_leader().is_some() {
            return None;
        }
        if self.has_conflicting_peer() {
            return Some(RejoinWait::Restore(self.raft.raft_log.last_index()));
        }
        if let Some((candidate, index)) = self.election.restore.refused_candidate
            && self.get_reachable_recovery_state(candidate).is_some()
        {
            return Some(RejoinWait::Restore(index));
        }
        let members: MemberMask =
            self.list_uncompared_members().iter().filter(|&it| self.is_running(it)).collect();
        (members.count_members() > 0).then_some(RejoinWait::LogEnds(members))
    }

    fn has_conflicting_peer(&self) -> bool {
        self.election.restore.conflicting_peers.count_members() > 0 && self.ends_with_restore()
    }

    /// Returns the members that may be running, and whose logs this member's restored one may lack.
    /// A connected one may have joined after the backup.
    pub(super) fn list_uncompared_members(&self) -> MemberMask {
        let members = self.list_required_voters()
            | self.active_configuration.get_members()
            | self.connected_members;
        self.select_uncompared(members).iter().filter(|&it| self.may_be_running(it)).collect()
    }

    /// Returns the learners, running or not, whose logs this member's restored one may lack.
    pub(super) fn list_uncompared_learners(&self) -> MemberMask {
        self.select_uncompared(self.active_configuration.latest.learners)
    }

    fn select_uncompared(&self, members: MemberMask) -> MemberMask {
        if !self.ends_with_restore() {
            return MemberMask::default();
        }
        let is_uncompared = |&member: &u8| {
            let incarnation = self.election.restore.contained_peers.get(&member);
            !self.peer_liveness.is_superseded(member)
                && incarnation != Some(&self.peer_liveness.get_incarnation(member))
        };
        members.without(self.config.member).iter().filter(is_uncompared).collect()
    }

    pub(super) fn ends_with_restore(&self) -> bool {
        let last = self.get_position(self.raft.raft_log.last_index());
        last.term >= TERMS_PER_RESTORE
            && is_restored_between(self.get_position(last.index - 1).term, last.term)
    }

    /// Returns the end of the log without a restore's entry that ends it, which nothing has committed.
    fn get_elected_end(&self) -> Position {
        self.get_position(self.raft.raft_log.last_index() - u64::from(self.ends_with_restore()))
    }

    /// The term is 0 after the end of the log.
    pub(super) fn get_position(&self, index: u64) -> Position {
        Position { index, term: self.raft.raft_log.term(index).unwrap_or(0) }
    }
}
