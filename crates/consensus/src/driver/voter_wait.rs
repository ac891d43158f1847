//! The wait for all voters that precedes an election without a recovered quorum.
//!
//! [`QuorumRule`](crate::QuorumRule) survives `tolerated_rollbacks` undetected rollbacks. More can
//! lose entries that a voter outside the quorum still holds. So an unverified incarnation counts
//! only in a term whose pre-vote it granted, and a pre-vote that needs it also needs every voter.
//!
//! A voter refuses a candidate with an older log, so the newest log wins. A voter that is behind
//! cannot lead, and is not waited for. The wait has no timeout, because a silent voter may have the
//! only current disk. After a restore, so may a learner. The only exception is a
//! [recovery quorum](super::recovery_quorum).

use bytes::Bytes;
use raft::StateRole;

use super::{Consensus, Sender};
use crate::message::Position;
use crate::{LogSource, MemberMask, RecordedCommit, RecordedVoters, RecoveryState, Resumption};

/// The unverified incarnations that count in one term.
#[derive(Default)]
pub(super) struct Electorate {
    term: u64,
    incarnations: Vec<(u8, u64)>,
    /// The size of the recovery quorum that they are, unless they are all voters.
    pub recovery_quorum: Option<u8>,
}

impl Electorate {
    pub fn get_recovery_quorum(&self, term: u64) -> Option<u8> {
        self.recovery_quorum.filter(|_| self.term == term)
    }
}

/// Why the grants of a pre-vote suffice.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum PreVoteQuorum {
    Recovered,
    AllVoters,
    /// A recovery quorum of this size.
    Consenting {
        voter_count: u8,
    },
    /// A proven quorum with an attested member. If the statement was false, a voter may hold
    /// entries and terms that no granting one remembers.
    Attested,
}

impl<L: LogSource> Consensus<L> {
    /// Returns whether and why `grants`, with this member's own, complete its pre-vote.
    pub(super) fn evaluate_pre_vote(&self, grants: &[Sender]) -> Option<PreVoteQuorum> {
        if self.must_postpone_restore() || self.find_own_missing_commit().is_some() {
            return None;
        }
        let get_recovery_state = |member| Some(self.find_grant(grants, member)?.1);
        if self.count_missing_proven(get_recovery_state) == 0 {
            let is_attested = self.election.is_attested;
            return Some(if is_attested {
                PreVoteQuorum::Attested
            } else {
                PreVoteQuorum::Recovered
            });
        }
        let is_unanimous = self.list_required_voters().iter().all(|voter| {
            get_recovery_state(voter).is_some()
                || self.get_reachable_recovery_state(voter) == Some(RecoveryState::DataLost)
        });
        let is_complete = is_unanimous && self.list_uncompared_learners().count_members() == 0;
        if is_complete && self.count_missing(get_recovery_state) == 0 {
            return Some(PreVoteQuorum::AllVoters);
        }
        let voter_count = self.find_recovery_quorum(grants)?;
        Some(PreVoteQuorum::Consenting { voter_count })
    }

    /// Returns the index of the recorded commit, if it keeps this member from voting for a log that
    /// ends at `last`. An attestation overrides the record.
    pub(super) fn find_missing_commit(&self, last: Position) -> Option<u64> {
        let recorded = self.config.rejoin?.recorded_commit?;
        let is_missing = recorded > RecordedCommit { term: last.term, index: last.index };
        (is_missing && self.rejoin.get_recovery_state() == RecoveryState::Unverified)
            .then_some(recorded.index)
    }

    /// Applies [`Self::find_missing_commit`] to this member's own log.
    pub(super) fn find_own_missing_commit(&self) -> Option<u64> {
        self.find_missing_commit(self.get_position(self.raft.raft_log.last_index()))
    }

    /// Like [`Self::count_missing`], but counts unverified members as behind.
    pub(super) fn count_missing_proven(
        &self,
        get_recovery_state: impl Fn(u8) -> Option<RecoveryState>,
    ) -> u8 {
        self.count_missing(|member| {
            get_recovery_state(member)
                .map(|it| if it == RecoveryState::Recovered { it } else { RecoveryState::DataLost })
        })
    }

    /// Returns the voters that an election without a proven quorum waits for. An old log may lack
    /// the configuration that added some of them. A proven one lacks it only if a restore gave it up.
    pub(super) fn list_required_voters(&self) -> MemberMask {
        self.active_configuration.get_voters() | self.find_missing_voters().unwrap_or_default()
    }

    /// Returns the recorded voters, if this member's log lacks their configuration and is not proven.
    pub(super) fn find_missing_voters(&self) -> Option<MemberMask> {
        let index = self.configurations.find_position(self.raft.raft_log.last_index()).index;
        let RecordedVoters { min_index, voters } = self.config.rejoin?.recorded_voters?;
        (!self.rejoin.has_lasting_proof() && index < min_index).then_some(voters)
    }

    /// Makes the unverified incarnations of `grants`, and this one, count in the current term.
    pub(super) fn record_electorate(&mut self, grants: &[Sender]) {
        let own = (self.config.member, self.rejoin.get_incarnation());
        let incarnations =
            grants.iter().map(|grant| (grant.member, grant.incarnation)).chain([own]);
        self.electorate = Electorate {
            term: self.raft.term,
            incarnations: incarnations.collect(),
            recovery_quorum: None,
        };
    }

    /// Returns the recovery state with which an incarnation of `member` counts in the current term.
    pub(super) fn get_counted_recovery_state(
        &self,
        member: u8,
        (incarnation, recovery_state): (u64, RecoveryState),
    ) -> RecoveryState {
        let Electorate { term, incarnations, .. } = &self.electorate;
        let is_counted = recovery_state != RecoveryState::Unverified
            || (*term == self.raft.term && incarnations.contains(&(member, incarnation)));
        if is_counted { recovery_state } else { RecoveryState::DataLost }
    }

    /// Returns the incarnation and trust of `member` if it is this member, or among `grants`.
    pub(super) fn find_grant(&self, grants: &[Sender], member: u8) -> Option<(u64, RecoveryState)> {
        let grant = grants.iter().find(|grant| grant.member == member);
        let own = (member == self.config.member).then(|| self.rejoin.get_identity());
        own.or(grant.map(|grant| (grant.incarnation, grant.recovery_state)))
    }

    /// Returns the required voters that this member has not heard from recently.
    pub(super) fn list_unreachable_voters(&self) -> MemberMask {
        let voters = self.list_required_voters().iter();
        voters.filter(|&voter| self.get_reachable_recovery_state(voter).is_none()).collect()
    }

    /// On a new leader, appends [`Resumption::Unconfirmed`] if it had no recovered quorum. The
    /// entry precedes the term's rejoin entries, so every member that they prove holds it.
    pub(super) fn mark_recovering_election(&mut self) {
        if self.electorate.term == self.raft.term {
            self.append_entry(Resumption::Unconfirmed.encode_context(), Bytes::new());
        }
    }

    /// An attestation counts until a leader has committed the second entry of its term, which is the
    /// mark of an unproven election. One that fails earlier may leave no mark. Under a leader that
    /// may not count the attestation, it remains until this member has rejoined.
    pub(super) fn expire_attestation(&mut self) {
        let previous_index = self.raft.raft_log.committed.saturating_sub(1);
        if self.election.is_attested
            && let Some(leader) = self.get_leader()
            && self.get_position(previous_index).term == self.raft.term
            && self.rejoin.get_trust_for_leader(self.raft.term, leader)
                == self.rejoin.get_recovery_state()
        {
            self.election.is_attested = false;
            if self.rejoin.is_recovered() {
                self.rejoin.mark_recovered();
            }
        }
    }

    /// Takes the notice of a voter whose grant in `term` may rest on an attestation.
    pub(super) fn handle_attestation_notice(&mut self, term: u64) {
        self.election.is_attested = true;
        if term == self.raft.term {
            self.restart_unmarked_election();
        }
    }

    /// Starts a new campaign if an attested member could count in this member's current term, whose
    /// election is not marked. That follows a handover, or a pause or an attestation after the
    /// pre-vote. Returns whether it did.
    pub(super) fn restart_unmarked_election(&mut self) -> bool {
        let must_restart = self.election.is_attested
            && (self.is_candidate() || self.raft.state == StateRole::Leader)
            && self.electorate.term != self.raft.term;
        if must_restart {
            self.withdraw_candidacy();
            self.step_down();
            self.start_campaign();
        }
        must_restart
    }

    /// Appends [`Resumption::Confirmed`], if this member is the leader.
    pub fn confirm_resumption(&mut self) {
        if self.leadership.is_some() {
            self.append_entry(Resumption::Confirmed.encode_context(), Bytes::new());
        }
    }
}
