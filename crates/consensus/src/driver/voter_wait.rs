//! The wait for all voters that precedes an election without a recovered quorum.
//!
//! [`QuorumRule`](crate::QuorumRule) survives `tolerated_rollbacks` undetected rollbacks. More can
//! lose entries that a voter outside the quorum still holds. So an unverified incarnation counts
//! only in a term whose pre-vote it granted, and a pre-vote that needs it also needs every voter.
//!
//! A voter refuses a candidate with an older log, so the newest log wins. A voter that is behind
//! cannot lead, and is not waited for. The wait has no timeout, because a silent voter may have the
//! only current disk. The only exception is a
//! [recovery quorum](super::recovery_quorum).

use bytes::Bytes;

use super::{Consensus, Sender};
use crate::{LogPosition, LogSource, MemberMask, RecordedVoters, RecoveryState, WriteFence};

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
}

impl<L: LogSource> Consensus<L> {
    /// Returns whether and why `grants`, with this member's own, complete its pre-vote.
    pub(super) fn evaluate_pre_vote(&self, grants: &[Sender]) -> Option<PreVoteQuorum> {
        if self.find_own_missing_entry().is_some() {
            return None;
        }
        let get_recovery_state = |member| Some(self.find_grant(grants, member)?.1);
        if self.count_missing_proven(get_recovery_state) == 0 {
            return Some(PreVoteQuorum::Recovered);
        }
        let is_unanimous = self.list_required_voters().iter().all(|voter| {
            get_recovery_state(voter).is_some()
                || self.get_reachable_recovery_state(voter) == Some(RecoveryState::DataLost)
        });
        if is_unanimous && self.count_missing(get_recovery_state) == 0 {
            return Some(PreVoteQuorum::AllVoters);
        }
        let voter_count = self.find_recovery_quorum(grants)?;
        Some(PreVoteQuorum::Consenting { voter_count })
    }

    /// Returns the index of the epoch's base or of the recorded commit, if it keeps this member from
    /// voting for a log that ends at `last`.
    pub(super) fn find_missing_entry(&self, last: LogPosition) -> Option<u64> {
        let recorded = (self.config.rejoin.and_then(|it| it.recorded_commit))
            .filter(|_| self.rejoin.get_recovery_state() == RecoveryState::Unverified);
        let required = self.config.epoch.start.base.max(recorded.unwrap_or_default());
        (required > last).then_some(required.index)
    }

    /// Applies [`Self::find_missing_entry`] to this member's own log.
    pub(super) fn find_own_missing_entry(&self) -> Option<u64> {
        self.find_missing_entry(self.get_log_end())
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
    /// the configuration that added some of them. A proven one lacks it only if a recovery gave it up.
    pub(super) fn list_required_voters(&self) -> MemberMask {
        self.active_configuration.get_voters() | self.find_missing_voters().unwrap_or_default()
    }

    /// Returns the recorded voters, if this member's log lacks their configuration and is not proven.
    pub(super) fn find_missing_voters(&self) -> Option<MemberMask> {
        let index = self.configurations.find_position(self.raft.raft_log.last_index()).index;
        let RecordedVoters { min_index, voters } = self.config.rejoin?.recorded_voters?;
        (!self.rejoin.is_recovered() && index < min_index).then_some(voters)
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

    /// On a new leader, appends [`WriteFence::Start`] if it had no recovered quorum. The
    /// entry precedes the term's rejoin entries, so every member that they prove holds it.
    pub(super) fn mark_recovering_election(&mut self) {
        if self.electorate.term == self.raft.term {
            self.append_entry(WriteFence::Start.encode_context(), Bytes::new());
        }
    }

    /// Appends [`WriteFence::End`], if this member is the leader.
    pub fn end_write_fence(&mut self) {
        if self.leadership.is_some() {
            self.append_entry(WriteFence::End.encode_context(), Bytes::new());
        }
    }
}
