//! The wait for all voters that precedes an election without a recovered quorum.
//!
//! [`QuorumRule`](crate::QuorumRule) survives `tolerated_rollbacks` undetected rollbacks. More can
//! lose entries that a voter outside the quorum still holds. So an unverified incarnation counts
//! only in a term whose pre-vote it granted, and a pre-vote that needs it also needs:
//!
//! | Time since the candidate first heard that incarnation | Grants of |
//! |---|---|
//! | Below `voter_wait_ticks` | All voters |
//! | Below [`REACHABLE_WAIT_FACTOR`] times that | All reachable voters |
//!
//! A voter refuses a candidate with an older log, so the newest log wins. A voter that is behind
//! cannot lead, and is not waited for.

use bytes::Bytes;

use super::{Consensus, Sender};
use crate::{LogSource, MemberMask, RecoveryState, Resumption};

/// A voter that starts at the end of the wait needs a wait of its own before it can win. The limit
/// keeps one that can never win, as behind a one-way partition, from blocking the others.
const REACHABLE_WAIT_FACTOR: u64 = 3;

/// The unverified incarnations that count in one term.
#[derive(Default)]
pub(super) struct Electorate {
    term: u64,
    incarnations: Vec<(u8, u64)>,
}

/// Why the grants of a pre-vote suffice.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum PreVoteQuorum {
    Recovered,
    AllVoters,
    /// The wait has expired, so a voter may hold entries and terms that no granting one remembers.
    AfterTimeout,
}

impl<L: LogSource> Consensus<L> {
    /// Returns whether and why `grants`, with this member's own, complete its pre-vote.
    pub(super) fn evaluate_pre_vote(&self, grants: &[Sender]) -> Option<PreVoteQuorum> {
        let is_quorum_after = |min_age_ticks: u64| {
            let get_recovery_state = |member| {
                let (_, recovery_state) = self.find_grant(grants, member)?;
                let is_counted = self.get_incarnation_age_ticks(member) >= min_age_ticks;
                Some(if recovery_state == RecoveryState::Unverified && !is_counted {
                    RecoveryState::DataLost
                } else {
                    recovery_state
                })
            };
            self.count_missing(get_recovery_state) == 0
        };
        let wait_ticks = self.config.rejoin.map_or(0, |rejoin| rejoin.voter_wait_ticks.into());
        let mut dissenters = self.active_configuration.get_voters().iter().filter(|&voter| {
            self.find_grant(grants, voter).is_none()
                && self.get_reachable_recovery_state(voter) != Some(RecoveryState::DataLost)
        });
        if is_quorum_after(u64::MAX) {
            Some(PreVoteQuorum::Recovered)
        } else if dissenters.clone().next().is_none() {
            is_quorum_after(0).then_some(PreVoteQuorum::AllVoters)
        } else {
            let is_reachable =
                dissenters.any(|voter| self.get_reachable_recovery_state(voter).is_some());
            let factor = if is_reachable { REACHABLE_WAIT_FACTOR } else { 1 };
            is_quorum_after(factor * wait_ticks).then_some(PreVoteQuorum::AfterTimeout)
        }
    }

    /// Makes the unverified incarnations of `grants`, and this one, count in the current term.
    pub(super) fn record_electorate(&mut self, grants: &[Sender]) {
        let own = (self.config.member, self.rejoin.get_incarnation());
        let incarnations =
            grants.iter().map(|grant| (grant.member, grant.incarnation)).chain([own]);
        self.electorate = Electorate { term: self.raft.term, incarnations: incarnations.collect() };
    }

    /// Returns the recovery state with which an incarnation of `member` counts in the current term.
    pub(super) fn get_counted_recovery_state(
        &self,
        member: u8,
        (incarnation, recovery_state): (u64, RecoveryState),
    ) -> RecoveryState {
        let Electorate { term, incarnations } = &self.electorate;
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

    /// Returns the voters that this member has not heard from recently.
    pub(super) fn list_unreachable_voters(&self) -> MemberMask {
        let voters = self.active_configuration.get_voters().iter();
        voters.filter(|&voter| self.get_reachable_recovery_state(voter).is_none()).collect()
    }

    /// On a new leader, appends [`Resumption::Unconfirmed`] if it had no recovered quorum. The
    /// entry precedes the term's rejoin entries, so every member that they prove holds it.
    pub(super) fn mark_recovering_election(&mut self) {
        if self.electorate.term == self.raft.term {
            self.append_entry(Resumption::Unconfirmed.encode_context(), Bytes::new());
        }
    }

    /// Appends [`Resumption::Confirmed`], if this member is the leader.
    pub fn confirm_resumption(&mut self) {
        if self.leadership.is_some() {
            self.append_entry(Resumption::Confirmed.encode_context(), Bytes::new());
        }
    }
}
