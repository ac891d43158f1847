//! Tracks which members are reachable, so that a recovering member can say what it waits for, and
//! an isolated one can refuse its clients.

use super::translation::convert_to_id;
use super::{Consensus, Sender};
use crate::message::Body;
use crate::{
    DiskOrigin, LogSource, MemberMask, Message, RecoveryState, RejoinWait, get_epoch_number,
};

/// A majority is unreachable after this many heartbeat intervals without its messages.
const ISOLATION_HEARTBEAT_COUNT: u64 = 4;

pub(super) struct PeerLiveness {
    /// Indexed by member.
    contacts: Box<[Option<Contact>; 256]>,
    /// The last tick at which this member followed a leader.
    follower_state_tick: u64,
    pub is_isolated: bool,
}

#[derive(Clone, Copy)]
struct Contact {
    /// The sender of the latest message.
    sender: Sender,
    /// The arrival of that message.
    last_tick: u64,
    /// Whether the sender's disk is from an earlier group with the same members.
    is_superseded: bool,
}

impl Default for PeerLiveness {
    fn default() -> Self {
        Self { contacts: Box::new([None; 256]), follower_state_tick: 0, is_isolated: false }
    }
}

impl PeerLiveness {
    pub fn record_message(&mut self, sender: Sender, tick: u64) {
        self.contacts[usize::from(sender.member)] =
            Some(Contact { sender, last_tick: tick, is_superseded: false });
    }

    pub fn is_superseded(&self, member: u8) -> bool {
        self.contacts[usize::from(member)].is_some_and(|contact| contact.is_superseded)
    }

    pub fn get_incarnation(&self, member: u8) -> u64 {
        self.contacts[usize::from(member)].map_or(0, |contact| contact.sender.incarnation)
    }
}

impl<L: LogSource> Consensus<L> {
    /// Takes the place of [`Self::handle_message`] if the disk of member `from` is from an earlier
    /// group with the same members. The member counts as behind, and as one of the tolerated
    /// rollbacks, as it would if its disk were only old. The contents of `message` are ignored.
    pub fn handle_superseded_member(&mut self, from: u8, message: &Message) {
        let (incarnation, tick) = (message.incarnation, self.tick_count);
        let sender =
            Sender { member: from, term: 0, incarnation, recovery_state: RecoveryState::DataLost };
        self.peer_liveness.contacts[usize::from(from)] =
            Some(Contact { sender, last_tick: tick, is_superseded: true });
    }

    /// Reports that a large message to or from `member` is advancing. That counts as a heartbeat or
    /// its reply, which wait behind the message, but it confirms no read and no entry.
    pub fn handle_progress(&mut self, member: u8) {
        let Some(contact) = &mut self.peer_liveness.contacts[usize::from(member)] else { return };
        if contact.is_superseded || contact.sender.term != self.raft.term {
            return;
        }
        contact.last_tick = self.tick_count;
        if self.leadership.is_some() {
            if let Some(progress) = self.raft.mut_prs().get_mut(convert_to_id(member)) {
                progress.recent_active = true;
            }
        } else if self.get_leader() == Some(member) {
            self.raft.election_elapsed = 0;
            if let Some(detector) = &mut self.silence_detector {
                detector.record_message(member, self.tick_count);
            }
        }
    }

    /// Records whether `member` accepts the transport's connections. It then runs, also if it sends
    /// no message because it is starting, or its log is under repair or in quarantine.
    pub fn set_connected(&mut self, member: u8, is_connected: bool) {
        self.connected_members = self.connected_members.without(member)
            | MemberMask::from_iter(is_connected.then_some(member));
    }

    pub(super) fn tick_peer_liveness(&mut self) {
        self.announce_peer_liveness();
        if self.leadership.is_none() && self.get_leader().is_some() {
            self.peer_liveness.follower_state_tick = self.tick_count;
        }
        // Followers do not hear each other, so they need this time to receive announcements.
        let timeout_ticks = ISOLATION_HEARTBEAT_COUNT * u64::from(self.config.heartbeat_ticks);
        let get_recovery_state = |member| {
            (member == self.config.member || self.is_heard_within(member, timeout_ticks))
                .then_some(RecoveryState::Recovered)
        };
        self.peer_liveness.is_isolated = self.tick_count - self.peer_liveness.follower_state_tick
            > timeout_ticks
            && self.count_missing(get_recovery_state) > 0;
    }

    fn announce_peer_liveness(&mut self) {
        let is_due = self.tick_count.is_multiple_of(self.config.heartbeat_ticks.into());
        if is_due && self.config.rejoin.is_some() && self.get_leader().is_none() {
            for peer in self.list_peers() {
                self.send(peer, Body::Announcement);
            }
        }
    }

    /// If no member has left term 0, a reformatted disk cannot have forgotten a vote or an entry.
    pub(super) fn handle_announcement(&mut self, member: u8, term: u64) {
        self.rejoin.record_announced_term(term);
        if term == 0
            && self.config.rejoin.is_some_and(|rejoin| rejoin.disk == DiskOrigin::Reformatted)
        {
            self.unannounced_members = self.unannounced_members.without(member);
            if self.unannounced_members.count_members() == 0 {
                self.rejoin.mark_group_new();
            }
        }
    }

    pub(super) fn is_heard_within(&self, peer: u8, max_age_ticks: u64) -> bool {
        let latest = self.peer_liveness.contacts[usize::from(peer)];
        latest.is_some_and(|contact| self.tick_count - contact.last_tick <= max_age_ticks)
    }

    /// Returns the recovery state of `member` if it is this member, or was heard from recently.
    pub(super) fn get_reachable_recovery_state(&self, member: u8) -> Option<RecoveryState> {
        if member == self.config.member {
            return Some(self.rejoin.get_recovery_state());
        }
        let is_heard = self.is_heard_within(member, self.get_liveness_timeout_ticks());
        self.peer_liveness.contacts[usize::from(member)]
            .filter(|_| is_heard)
            .map(|contact| contact.sender.recovery_state)
    }

    pub(super) fn is_running(&self, member: u8) -> bool {
        self.connected_members.contains(member)
            || self.get_reachable_recovery_state(member).is_some()
    }

    fn get_liveness_timeout_ticks(&self) -> u64 {
        3 * u64::from(self.config.election_ticks)
    }

    pub(super) fn get_rejoin_wait(&self) -> Option<RejoinWait> {
        if self.is_sealed() {
            return Some(RejoinWait::EpochStart(get_epoch_number(self.config.epoch.id)));
        }
        if self.rejoin.is_recovered() {
            return None;
        }
        Some(match (self.get_leader(), self.rejoin.get_entry_index()) {
            (None, _) => self.get_leaderless_wait(),
            (Some(_), Some(index)) => RejoinWait::Commit { index },
            (Some(_), None) => RejoinWait::CatchUp {
                durable_index: self.raft.raft_log.persisted,
                leader_commit_index: self.follower_state.leader_commit_index,
            },
        })
    }

    fn get_leaderless_wait(&self) -> RejoinWait {
        let get_recovery_state = |member| self.get_reachable_recovery_state(member);
        let unreachable = self.list_unreachable_voters();
        let reachable =
            self.active_configuration.get_voters().iter().filter_map(get_recovery_state).collect();
        if unreachable.count_members() > 0 && self.count_missing_proven(get_recovery_state) > 0 {
            let recovery_quorum = self.recovery_quorum.map(|it| it.voter_count);
            return RejoinWait::Voters { reachable, unreachable, recovery_quorum };
        }
        match self.count_missing(get_recovery_state) {
            0 => (self.config.rejoin.and_then(|it| it.recorded_voters))
                .filter(|it| self.raft.raft_log.last_index() < it.min_index)
                .map(|it| RejoinWait::RecordedSet(it.min_index))
                .or_else(|| self.find_own_missing_entry().map(RejoinWait::RecordedCommit))
                .unwrap_or(RejoinWait::Election),
            _ => RejoinWait::Members { reachable },
        }
    }
}
