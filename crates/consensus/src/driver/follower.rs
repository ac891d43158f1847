//! Processes the leader's messages.
//!
//! raft-rs lets the leader decide how far a follower may commit, from what that follower once
//! acknowledged. After a rollback this panics, or commits entries that the leader never sent. Here
//! the follower decides, from what this incarnation has matched with this leader.

use raft::eraftpb::MessageType;

use super::{Consensus, Sender};
use crate::configuration::ConfigurationLog;
use crate::message::{Body, Position};
use crate::store::convert_to_raft;
use crate::{Entry, LogSource};

/// What a follower knows about the leader of the current term.
#[derive(Default)]
pub(super) struct FollowerState {
    /// The log equals the leader's up to this index.
    matched_index: u64,
    pub leader_commit_index: u64,
}

impl FollowerState {
    pub fn record_match(&mut self, index: u64) {
        self.matched_index = self.matched_index.max(index);
    }
}

impl<L: LogSource> Consensus<L> {
    pub(super) fn handle_append(
        &mut self,
        sender: Sender,
        previous: Position,
        entries: Vec<Entry>,
        commit_index: u64,
    ) {
        let end_index = previous.index + entries.len() as u64;
        let has_rejoin = self.config.rejoin.is_some();
        if has_rejoin && let Some(index) = self.find_committed_conflict(previous, &entries) {
            // A deposed leader can have another entry there, but cannot have committed it.
            if index <= commit_index {
                self.conflict_index.get_or_insert(index);
            }
            self.step_raft(sender.create_message(MessageType::MsgHeartbeat));
        } else if has_rejoin && previous.index < self.raft.raft_log.committed {
            // raft-rs would acknowledge all committed entries, also those that it has not compared.
            let index = end_index.min(self.raft.raft_log.committed);
            self.step_raft(sender.create_message(MessageType::MsgHeartbeat));
            if self.is_current_leader(sender) {
                self.follower_state.record_match(index);
                self.send(sender.member, Body::AppendAccepted { index });
            }
        } else if !self.is_write_backlogged() {
            // The leader retransmits what a follower with a stalled disk drops.
            let configurations = ConfigurationLog::find_entries(&entries);
            let mut message = sender.create_message(MessageType::MsgAppend);
            message.index = previous.index;
            message.log_term = previous.term;
            message.entries = entries.into_iter().map(convert_to_raft).collect();
            self.step_raft(message);
            self.track_configurations(configurations);
        }
        self.handle_commit(sender, commit_index);
    }

    pub(super) fn handle_heartbeat(&mut self, sender: Sender, commit_index: u64, round: u64) {
        self.step_raft(sender.create_message(MessageType::MsgHeartbeat));
        if self.is_current_leader(sender) {
            self.send(sender.member, Body::HeartbeatReply { round });
        }
        self.handle_commit(sender, commit_index);
    }

    pub(super) fn handle_commit(&mut self, sender: Sender, commit_index: u64) {
        if self.is_current_leader(sender) {
            let (state, log) = (&mut self.follower_state, &mut self.raft.raft_log);
            state.leader_commit_index = state.leader_commit_index.max(commit_index);
            log.commit_to(state.leader_commit_index.min(state.matched_index).min(log.last_index()));
            self.update_active_configuration();
        }
    }

    /// Returns the first index at which a leader's entries differ from committed ones.
    fn find_committed_conflict(&self, previous: Position, entries: &[Entry]) -> Option<u64> {
        let log = &self.raft.raft_log;
        let positions =
            entries.iter().map(|entry| Position { index: entry.index, term: entry.term });
        let mut committed = [previous]
            .into_iter()
            .chain(positions)
            .take_while(|position| position.index <= log.committed);
        committed
            .find(|position| !log.match_term(position.index, position.term))
            .map(|position| position.index)
    }

    fn is_current_leader(&self, sender: Sender) -> bool {
        sender.term == self.raft.term && self.get_leader() == Some(sender.member)
    }
}
