//! Replicates entries, admits recovering members, and advances the commit index.

use std::cmp::Reverse;

use bytes::Bytes;
use raft::eraftpb::{self, MessageType};
use raft::{Progress, ProgressState};

use super::read::ReadRounds;
use super::translation::convert_to_id;
use super::{Consensus, MAX_CATCH_UP_BYTES_PER_TICK, Sender};
use crate::message::{Body, Position};
use crate::rejoin::encode_rejoin_context;
use crate::{LogSource, MAX_MEMBER_COUNT, MemberMask, RecoveryState};

/// A member that lacks more committed entries than this is not [current](Consensus::list_current).
const MAX_CURRENT_LAG: u64 = 1000;

/// What lagging followers may receive per tick.
#[derive(Clone, Copy)]
pub(super) enum CatchUpLimit {
    /// See [`Consensus::set_catch_up_bytes_per_tick`].
    ReadBytes(u64),
    /// See [`Consensus::set_catch_up_gain_per_tick`].
    GainedBytes(u64),
}

/// The state of a leader. It lasts for one term.
pub(super) struct Leadership {
    pub term_start_index: u64,
    pub reads: ReadRounds,
    /// Indexed by member, this one included.
    members: Box<[MemberState; 256]>,
}

impl Leadership {
    pub fn get_confirmed_round(&self, peer: u8) -> u64 {
        self.members[usize::from(peer)].confirmed_round
    }
}

/// What the leader knows about one incarnation of a member, besides raft-rs's `Progress`.
#[derive(Clone, Copy, Default)]
pub(super) struct MemberState {
    /// The incarnation and its recovery state, from its replies in this term. The state that it
    /// reports in another term says nothing about its acknowledgements in this one.
    identity: Option<(u64, RecoveryState)>,
    has_rejoin_entry: bool,
    announced_commit_index: u64,
    /// raft-rs retransmits on every heartbeat reply. This limits it to the periodic heartbeats.
    may_retransmit: bool,
    pub confirmed_round: u64,
}

impl<L: LogSource> Consensus<L> {
    /// Steps down in favor of the recovered voter with the longest log, which campaigns at once.
    /// Does nothing unless this member is the leader and has sent all entries to such a voter.
    pub fn transfer_leadership(&mut self) {
        self.transfer_leadership_to(self.active_configuration.latest.voters);
    }

    /// Like [`Self::transfer_leadership`], but considers only `candidates`.
    pub fn transfer_leadership_to(&mut self, candidates: MemberMask) {
        self.replicate_entries();
        let (last_index, voters) =
            (self.raft.raft_log.last_index(), self.active_configuration.latest.voters);
        let eligible = self.list_peers().filter(|&peer| {
            candidates.contains(peer)
                && voters.contains(peer)
                && self.is_replicating(peer)
                && self.get_progress(peer).next_idx > last_index
        });
        if let Some(successor) = eligible.max_by_key(|&peer| self.get_progress(peer).matched) {
            self.send(successor, Body::TimeoutNow);
            self.step_down();
        }
    }

    /// On the leader, returns itself and the members that are recovered, reply, and hold nearly all
    /// committed entries.
    pub fn list_current(&self) -> MemberMask {
        let min_index = self.raft.raft_log.committed.saturating_sub(MAX_CURRENT_LAG);
        let peers = (self.list_peers()).filter(|&peer| {
            self.is_replicating(peer) && self.get_progress(peer).matched >= min_index
        });
        peers.chain(self.leadership.as_ref().map(|_| self.config.member)).collect()
    }

    /// On the leader, returns each follower with the index up to which its log is known to be durable.
    pub fn list_acknowledged_indexes(&self) -> impl Iterator<Item = (u8, u64)> {
        self.list_peers().map(|peer| (peer, self.get_progress(peer).matched))
    }

    /// Returns the followers without which the leader still has a majority of recovered voters with
    /// the longest durable logs. A recovering follower is never listed, and during a change of the
    /// configuration, none is.
    pub fn list_non_quorum_followers(&self) -> Vec<u8> {
        if self.active_configuration.outgoing_voters.is_some() {
            return Vec::new();
        }
        let voters = self.active_configuration.latest.voters;
        let (mut followers, learners): (Vec<_>, Vec<_>) = self
            .list_peers()
            .filter(|&peer| self.is_recovered(peer))
            .partition(|&peer| voters.contains(peer));
        followers.sort_by_key(|&peer| Reverse(self.get_progress(peer).matched));
        let log = &self.raft.raft_log;
        let is_own_disk_behind = log.persisted < log.committed;
        let needed_count = voters.count_members() / 2 + u8::from(is_own_disk_behind);
        followers.into_iter().skip(needed_count.into()).chain(learners).collect()
    }

    /// Returns whether this member is the leader, and no further entry can commit without another
    /// acknowledgement, even once its own log is durable.
    pub fn is_waiting_for_followers(&self) -> bool {
        let log = &self.raft.raft_log;
        self.leadership.is_some()
            && log.committed < log.last_index()
            && self.find_quorum_value(log.last_index(), |_, progress| progress.matched)
                <= log.committed
    }

    /// Returns whether this member is the leader, and `peer` has replied as recovered.
    fn is_recovered(&self, peer: u8) -> bool {
        let identity = self
            .leadership
            .as_ref()
            .and_then(|leadership| leadership.members[usize::from(peer)].identity);
        matches!(identity, Some((_, RecoveryState::Recovered)))
    }

    fn is_replicating(&self, peer: u8) -> bool {
        self.is_recovered(peer)
            && self.get_progress(peer).state == ProgressState::Replicate
            && self.is_heard_within(peer, 2 * u64::from(self.config.heartbeat_ticks))
    }

    pub(super) fn start_leadership(&mut self) {
        // raft-rs sees no configuration entries. While it suspects one, it broadcasts every commit.
        self.raft.pending_conf_index = 0;
        self.leadership = Some(Leadership {
            term_start_index: self.raft.raft_log.last_index(),
            reads: ReadRounds::default(),
            members: Box::new([MemberState::default(); 256]),
        });
        self.election.cancel_failover();
        self.mark_recovering_election();
    }

    pub(super) fn step_down(&mut self) {
        self.run_raft(|raft| raft.become_follower(raft.term, raft::INVALID_ID));
    }

    /// Ticks raft-rs, after applying the quorum rule to the check-quorum that the tick would run.
    pub(super) fn tick_leader(&mut self) {
        let is_check_due = self.raft.election_elapsed + 1 >= self.raft.election_timeout();
        if is_check_due && self.find_quorum_value(1, |_, peer| peer.recent_active.into()) == 0 {
            self.step_down();
        } else {
            self.run_raft(|raft| _ = raft.tick());
        }
    }

    pub(super) fn append_entry(&mut self, context: Bytes, data: Bytes) -> u64 {
        let entry = eraftpb::Entry { context, data, ..Default::default() };
        assert!(self.raft.append_entry(&mut [entry]), "raft-rs has no limit on uncommitted bytes");
        self.raft.raft_log.last_index()
    }

    pub(super) fn handle_append_reply(
        &mut self,
        sender: Sender,
        index: u64,
        rejection_hint: Option<Position>,
    ) {
        if sender.term == self.raft.term && index > self.raft.raft_log.last_index() {
            return;
        }
        self.register_reply(sender);
        let mut message = sender.create_message(MessageType::MsgAppendResponse);
        message.index = index;
        if let Some(hint) = rejection_hint {
            // The follower rejects the next probe too, by when the term is loaded.
            if !self.raft.store().prepare_term(hint.index) {
                return;
            }
            (message.reject, message.reject_hint, message.log_term) = (true, hint.index, hint.term);
        }
        self.step_raft(message);
        self.advance_commit_index();
    }

    pub(super) fn handle_heartbeat_reply(&mut self, sender: Sender, round: u64) {
        let Some(state) = self.register_reply(sender) else { return };
        state.confirmed_round = state.confirmed_round.max(round);
        if std::mem::take(&mut state.may_retransmit)
            && self.raft.store().prepare_term(self.get_progress(sender.member).next_idx - 1)
        {
            self.step_raft(sender.create_message(MessageType::MsgHeartbeatResponse));
        }
        self.get_progress_mut(sender.member).recent_active = true;
    }

    pub(super) fn allow_retransmission(&mut self, peer: u8) {
        if let Some(leadership) = &mut self.leadership {
            leadership.members[usize::from(peer)].may_retransmit = true;
        }
    }

    /// Stops streaming entries to `member` until it replies again.
    pub(super) fn pause_replication(&mut self, member: u8) {
        if self.is_peer(member) {
            let progress = self.get_progress_mut(member);
            if progress.state == ProgressState::Replicate {
                progress.become_probe();
            }
        }
    }

    /// Appends one rejoin entry for the recovering incarnations that have none in this term.
    pub(super) fn admit_recovering_members(&mut self) {
        let members = self.active_configuration.get_members();
        let Some(leadership) = &mut self.leadership else { return };
        leadership.members[usize::from(self.config.member)].identity =
            Some(self.rejoin.get_identity());
        let mut recovering = Vec::new();
        for member in members.iter() {
            let state = &mut leadership.members[usize::from(member)];
            if let Some((incarnation, RecoveryState::DataLost | RecoveryState::Unverified)) =
                state.identity
                && !std::mem::replace(&mut state.has_rejoin_entry, true)
            {
                recovering.push((member, incarnation));
            }
        }
        if !recovering.is_empty() {
            self.append_entry(encode_rejoin_context(&recovering), Bytes::new());
        }
    }

    /// Commits what a quorum holds. That quorum need not include the leader, unless its disk is
    /// backlogged: stalling the commit index then stalls the caller's proposals.
    pub(super) fn advance_commit_index(&mut self) {
        let Some(leadership) = &self.leadership else { return };
        let mut index = self.find_quorum_value(self.marked_index, |_, progress| progress.matched);
        if self.is_write_backlogged() {
            index = index.min(self.marked_index);
        }
        // Only an entry of the current term commits by counting (section 5.4.2 of the Raft paper).
        if index >= leadership.term_start_index {
            self.raft.raft_log.commit_to(index);
            self.update_active_configuration();
        }
    }

    fn has_current_majority(&self) -> bool {
        let current = self.list_current();
        self.active_configuration.list_groups().all(|voters| {
            let current_count = voters.iter().filter(|&voter| current.contains(voter)).count();
            2 * current_count > voters.count_members().into()
        })
    }

    pub(super) fn refill_catch_up_budget(&mut self) {
        let gained_bytes = match self.catch_up_limit {
            CatchUpLimit::ReadBytes(byte_count) => {
                return self.raft.mut_store().refill_read_budget(byte_count);
            }
            CatchUpLimit::GainedBytes(byte_count) => byte_count,
        };
        let commit_index = self.raft.raft_log.committed;
        let lagging = self.list_peers().filter(|&peer| {
            let progress = self.get_progress(peer);
            progress.state == ProgressState::Replicate && progress.next_idx <= commit_index
        });
        let lagging_count = lagging.count() as u64;
        let byte_count = if lagging_count > 0 && !self.has_current_majority() {
            MAX_CATCH_UP_BYTES_PER_TICK
        } else {
            gained_bytes
        };
        self.raft.mut_store().refill_catch_up_budget(byte_count, commit_index, lagging_count);
    }

    /// Sends each follower what its window and the catch-up budget allow. The first follower to
    /// draw on that budget rotates with the ticks.
    pub(super) fn replicate_entries(&mut self) {
        if self.leadership.is_none() {
            return;
        }
        let peer_count = self.list_peers().count();
        let first = (self.tick_count % peer_count.max(1) as u64) as usize;
        let peers = self.list_peers().cycle();
        for peer in peers.skip(first).take(peer_count) {
            while self.can_send_entries(peer) {
                self.run_raft(|raft| raft.send_append(convert_to_id(peer)));
            }
        }
    }

    /// Tells each follower the commit index, in a message of its own only if no other carries it
    /// and the follower was sent an entry that it does not know to be committed.
    pub(super) fn announce_commit_index(&mut self) {
        let (term, commit_index) = (self.raft.term, self.raft.raft_log.committed);
        for peer in self.list_peers() {
            let sent_index = self.get_progress(peer).next_idx - 1;
            let Some(leadership) = &mut self.leadership else { return };
            let announced = &mut leadership.members[usize::from(peer)].announced_commit_index;
            if self.send_queue.update_commit_index(peer, term, commit_index) {
                *announced = commit_index;
            } else if commit_index.min(sent_index) > *announced {
                *announced = commit_index;
                self.send(peer, Body::Commit { commit_index });
            }
        }
    }

    /// Returns the highest value that a quorum has reached, given this member's and each peer's.
    pub(super) fn find_quorum_value(
        &self,
        own_value: u64,
        get_peer_value: impl Fn(&MemberState, &Progress) -> u64,
    ) -> u64 {
        let Some(leadership) = &self.leadership else { return 0 };
        let find_in_group = |voters: MemberMask| {
            let mut values = [(0, RecoveryState::DataLost); MAX_MEMBER_COUNT as usize];
            for (value, voter) in values.iter_mut().zip(voters.iter()) {
                let state = &leadership.members[usize::from(voter)];
                if voter == self.config.member {
                    *value = (
                        own_value,
                        self.get_counted_recovery_state(voter, self.rejoin.get_identity()),
                    );
                } else if let Some(identity) = state.identity {
                    let recovery_state = self.get_counted_recovery_state(voter, identity);
                    *value = (get_peer_value(state, self.get_progress(voter)), recovery_state);
                }
            }
            self.get_term_rule(voters).find_quorum_value(&values[..voters.count_members().into()])
        };
        self.active_configuration.list_groups().map(find_in_group).min().unwrap_or(0)
    }

    /// Records the identity in a reply to this leader, and returns the sender's state.
    ///
    /// Another incarnation may have a shorter log, so its progress starts over. Incarnations have
    /// no order: a delayed reply of an earlier one causes one more reset, which costs only time.
    fn register_reply(&mut self, sender: Sender) -> Option<&mut MemberState> {
        let is_expected = sender.term == self.raft.term && self.is_peer(sender.member);
        let leadership = self.leadership.as_mut().filter(|_| is_expected)?;
        let state = &mut leadership.members[usize::from(sender.member)];
        let (incarnation, recovery_state) =
            state.identity.unwrap_or((sender.incarnation, sender.recovery_state));
        if incarnation == sender.incarnation {
            state.identity = Some((incarnation, recovery_state.max(sender.recovery_state)));
        } else {
            let identity = Some((sender.incarnation, sender.recovery_state));
            *state = MemberState { identity, ..Default::default() };
            let next_index = self.raft.raft_log.last_index() + 1;
            *self.get_progress_mut(sender.member) =
                Progress::new(next_index, self.config.max_inflight_messages);
            self.run_raft(|raft| raft.send_append(convert_to_id(sender.member)));
        }
        Some(&mut self.leadership.as_mut()?.members[usize::from(sender.member)])
    }

    fn can_send_entries(&self, peer: u8) -> bool {
        let (progress, log) = (self.get_progress(peer), &self.raft.raft_log);
        !progress.is_paused()
            && progress.next_idx <= log.last_index()
            && log.store.is_available(progress.next_idx)
            && log.store.check_health().is_ok()
    }

    fn get_progress(&self, peer: u8) -> &Progress {
        self.raft.prs().get(convert_to_id(peer)).expect("every member has a progress")
    }

    fn get_progress_mut(&mut self, peer: u8) -> &mut Progress {
        self.raft.mut_prs().get_mut(convert_to_id(peer)).expect("every member has a progress")
    }
}
