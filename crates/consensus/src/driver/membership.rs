//! Changes the configuration, and counts the members of the current one.

use bytes::Bytes;
use raft::eraftpb::{ConfChangeSingle, ConfChangeType};
use raft::{Changer, ProgressTracker, StateRole};

use super::Consensus;
use super::translation::convert_to_id;
use crate::configuration::ActiveConfiguration;
use crate::message::{Body, Position};
use crate::{Configuration, LogSource, MemberMask, QuorumRule, RecoveryState, Tally};

impl<L: LogSource> Consensus<L> {
    /// Returns the last configuration in the log, which may not be committed.
    pub fn get_configuration(&self) -> Configuration {
        self.active_configuration.latest
    }

    /// Returns whether this member is the leader, has committed an entry of its term, and has no
    /// uncommitted configuration.
    pub fn can_change_configuration(&self) -> bool {
        let commit_index = self.raft.raft_log.committed;
        self.leadership.as_ref().is_some_and(|state| commit_index >= state.term_start_index)
            && self.active_configuration.outgoing_voters.is_none()
    }

    /// Like [`propose`](Self::propose), but the entry also introduces `configuration`. Returns
    /// `None` if that is invalid, or unless [`Self::can_change_configuration`].
    pub fn propose_configuration(
        &mut self,
        configuration: Configuration,
        payload: Bytes,
    ) -> Option<u64> {
        (self.can_change_configuration() && configuration.is_valid()).then(|| {
            let index = self.append_entry(configuration.encode_context(), payload);
            let position = Position { index, term: self.raft.term };
            self.track_configurations(vec![(position, configuration)]);
            index
        })
    }

    /// Call after the log may have changed, with the configuration entries that it may have gained.
    pub(super) fn track_configurations(&mut self, candidates: Vec<(Position, Configuration)>) {
        let log = &self.raft.raft_log;
        self.configurations.update_entries(candidates, log.committed, |position| {
            position.index <= log.last_index() && log.match_term(position.index, position.term)
        });
        self.update_active_configuration();
    }

    /// Call after the commit index may have advanced.
    pub(super) fn update_active_configuration(&mut self) {
        let active_configuration =
            self.configurations.get_active_configuration(self.raft.raft_log.committed);
        if std::mem::replace(&mut self.active_configuration, active_configuration)
            != active_configuration
        {
            self.apply_active_configuration();
        }
    }

    /// Gives raft-rs the same voters, so that it accepts every quorum that the driver does.
    pub(super) fn apply_active_configuration(&mut self) {
        let (member, next_index) = (self.config.member, self.raft.raft_log.last_index());
        let mut tracker = ProgressTracker::new(self.config.max_inflight_messages);
        configure_tracker(&mut tracker, &self.active_configuration, member, next_index.max(1))
            .expect("a valid configuration has a voter");
        for (id, progress) in tracker.iter_mut() {
            if let Some(previous) = self.raft.prs().get(*id) {
                progress.clone_from(previous);
            }
        }
        self.run_raft(|raft| {
            *raft.mut_prs() = tracker;
            raft.post_conf_change();
        });
        self.withdraw_candidacy();
        if matches!(self.raft.state, StateRole::PreCandidate | StateRole::Candidate) {
            self.step_down();
        }
    }

    /// Tells a candidate which configuration is committed. It may otherwise wait forever for the
    /// vote of a removed member whose log is longer, and which no longer campaigns.
    pub(super) fn report_configuration(&mut self, candidate: u8) {
        let position = self.configurations.find_position(self.raft.raft_log.committed);
        if position.index > 0 {
            self.send(candidate, Body::Committed(position));
        }
    }

    pub(super) fn handle_committed_configuration(&mut self, position: Position) {
        if self.leadership.is_none()
            && self.configurations.find_position(position.index) == position
        {
            self.raft.raft_log.commit_to(position.index);
            self.update_active_configuration();
        }
    }

    /// Ends the leadership of a member whose removal is committed.
    pub(super) fn resign_if_removed(&mut self) {
        if self.leadership.is_some()
            && !self.active_configuration.get_voters().contains(self.config.member)
        {
            self.transfer_leadership();
            self.step_down();
        }
    }

    /// Returns the indexes of the other members.
    pub(super) fn list_peers(&self) -> impl Iterator<Item = u8> + Clone + use<L> {
        self.active_configuration.get_members().without(self.config.member).iter()
    }

    pub(super) fn is_peer(&self, member: u8) -> bool {
        member != self.config.member && self.active_configuration.get_members().contains(member)
    }

    pub(super) fn is_only_voter(&self) -> bool {
        self.active_configuration.get_voters().iter().eq([self.config.member])
    }

    pub(super) fn get_tolerated_rollbacks(&self) -> u8 {
        self.config.rejoin.map_or(0, |rejoin| rejoin.tolerated_rollbacks)
    }

    /// Returns the rule for this member's votes, commits and reads in the current term.
    pub(super) fn get_term_rule(&self, voters: MemberMask) -> QuorumRule {
        match self.electorate.get_recovery_quorum(self.raft.term) {
            Some(voter_count) => self.get_recovery_rule(voters, voter_count),
            None => self.get_rule(voters),
        }
    }

    pub(super) fn get_rule(&self, voters: MemberMask) -> QuorumRule {
        let tolerated_rollbacks = self.get_tolerated_rollbacks();
        let superseded_count =
            voters.iter().filter(|&it| self.peer_liveness.is_superseded(it)).count();
        let undetected_count = tolerated_rollbacks.saturating_sub(superseded_count as u8);
        QuorumRule::new(voters.count_members(), undetected_count)
    }

    /// Returns how many more recovered members would make a quorum of those that have a recovery
    /// state.
    pub(super) fn count_missing(
        &self,
        get_recovery_state: impl Fn(u8) -> Option<RecoveryState>,
    ) -> u8 {
        self.count_missing_by_rule(|voters| self.get_rule(voters), get_recovery_state)
    }

    pub(super) fn count_missing_by_rule(
        &self,
        get_rule: impl Fn(MemberMask) -> QuorumRule,
        get_recovery_state: impl Fn(u8) -> Option<RecoveryState>,
    ) -> u8 {
        let count_in_group = |voters: MemberMask| {
            let tally: Tally = voters.iter().filter_map(&get_recovery_state).collect();
            get_rule(voters).count_missing(tally)
        };
        self.active_configuration.list_groups().map(count_in_group).max().unwrap_or(0)
    }
}

/// `member` itself is at least a learner, because raft-rs assumes that it has a progress.
fn configure_tracker(
    tracker: &mut ProgressTracker,
    active_configuration: &ActiveConfiguration,
    member: u8,
    next_index: u64,
) -> raft::Result<()> {
    let create_change = |member, change_type| ConfChangeSingle {
        change_type,
        node_id: convert_to_id(member),
        ..Default::default()
    };
    let voters = active_configuration.latest.voters;
    let learners = (active_configuration.latest.learners.iter().chain([member]))
        .filter(|&learner| !active_configuration.get_voters().contains(learner))
        .map(|learner| create_change(learner, ConfChangeType::AddLearnerNode));
    let add_voter = |voter| create_change(voter, ConfChangeType::AddNode);
    for change in
        active_configuration.outgoing_voters.unwrap_or(voters).iter().map(add_voter).chain(learners)
    {
        let (configuration, changes) = Changer::new(tracker).simple(&[change])?;
        tracker.apply_conf(configuration, changes, next_index);
    }
    if let Some(outgoing) = active_configuration.outgoing_voters {
        let removals = (outgoing.iter().filter(|&voter| !voters.contains(voter)))
            .map(|voter| create_change(voter, ConfChangeType::RemoveNode));
        let changes: Vec<_> = voters.iter().map(add_voter).chain(removals).collect();
        let (configuration, changes) = Changer::new(tracker).enter_joint(false, &changes)?;
        tracker.apply_conf(configuration, changes, next_index);
    }
    Ok(())
}
