//! The election that a group may allow once a voter has stayed silent after a power cut.
//!
//! It replaces the wait for all voters with a stricter [`QuorumRule`], which lasts for the whole
//! term. Each silent voter costs one of the undetected rollbacks that the wait would survive, so only
//! the voters that consent count. Safety does not depend on the timeout.

use super::{Consensus, Sender};
use crate::message::Body;
use crate::{LogSource, MemberMask, QuorumRule, RecoveryState};

/// This member's consent to an election without some voters.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RecoveryQuorum {
    /// The least number of consenting voters. See [`QuorumRule::with_recovery_quorum`].
    pub voter_count: u8,
    /// How long this member must have run, and the other voters must have been silent.
    pub timeout_ticks: u64,
}

impl<L: LogSource> Consensus<L> {
    /// Gives or withdraws this member's consent. The default is `None`. Only a member that has
    /// consent sends a message for which [`Message::is_recovery_consent`](crate::Message) holds.
    pub fn set_recovery_quorum(&mut self, recovery_quorum: Option<RecoveryQuorum>) {
        self.recovery_quorum = recovery_quorum;
    }

    /// Must precede the reply to a pre-vote request of `candidate`.
    pub(super) fn report_consent(&mut self, candidate: Sender) {
        if let Some(RecoveryQuorum { voter_count, .. }) = self.get_consent() {
            self.send_before_grant(candidate, Body::RecoveryConsent { voter_count });
        }
    }

    /// Ignores a voter that requires more voters than this member does.
    pub(super) fn record_consent(&mut self, voter: Sender, voter_count: u8) {
        if voter.term == self.raft.term + 1
            && self.recovery_quorum.is_some_and(|own| voter_count <= own.voter_count)
        {
            self.election.consents.retain(|consent| consent.member != voter.member);
            self.election.consents.push(voter);
        }
    }

    /// Returns those of `grants` whose incarnation has consented to the current pre-vote.
    pub(super) fn select_consenting(&self, grants: &[Sender]) -> Vec<Sender> {
        let has_consent = |grant: &Sender| {
            (self.election.consents.iter())
                .any(|it| (it.member, it.incarnation) == (grant.member, grant.incarnation))
        };
        grants.iter().copied().filter(has_consent).collect()
    }

    /// Returns the size of the recovery quorum, if `grants` and this member are one. A running voter
    /// may have a newer log, so it is waited for without a timeout, unless it is behind.
    pub(super) fn find_recovery_quorum(&self, grants: &[Sender]) -> Option<u8> {
        let RecoveryQuorum { voter_count, timeout_ticks } = self.get_consent()?;
        let is_awaited = |voter| {
            self.find_grant(grants, voter).is_none()
                && (self.is_running(voter) || self.is_heard_within(voter, timeout_ticks))
                && self.get_reachable_recovery_state(voter) != Some(RecoveryState::DataLost)
        };
        let consenting = self.select_consenting(grants);
        let missing_count = self.count_missing_by_rule(
            |voters| self.get_recovery_rule(voters, voter_count),
            |voter| Some(self.find_grant(&consenting, voter)?.1),
        );
        (missing_count == 0 && !self.active_configuration.get_voters().iter().any(is_awaited))
            .then_some(voter_count)
    }

    pub(super) fn get_recovery_rule(&self, voters: MemberMask, voter_count: u8) -> QuorumRule {
        QuorumRule::new(voters.count_members(), self.get_tolerated_rollbacks())
            .with_recovery_quorum(voter_count)
    }

    /// A member does not consent at the group's creation, until its epoch has committed an entry, or
    /// if it knows that its disk is an old copy.
    fn get_consent(&self) -> Option<RecoveryQuorum> {
        self.recovery_quorum.filter(|it| {
            self.tick_count >= it.timeout_ticks
                && self.raft.raft_log.committed > 0
                && self.rejoin.get_recovery_state() != RecoveryState::DataLost
                && self.get_position(self.raft.raft_log.committed).term >= self.config.epoch.id
                && self.find_own_missing_entry().is_none()
                && self.find_missing_voters().is_none()
        })
    }
}
