//! Tracks which members are reachable, so that a recovering member can say what it waits for, and
//! an isolated one can refuse its clients.

use super::{Consensus, Sender};
use crate::message::Body;
use crate::{DiskOrigin, LogSource, RecoveryState, RejoinWait};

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
    /// The arrival of the first and of the latest message from that incarnation.
    first_tick: u64,
    last_tick: u64,
}

impl Default for PeerLiveness {
    fn default() -> Self {
        Self { contacts: Box::new([None; 256]), follower_state_tick: 0, is_isolated: false }
    }
}

impl PeerLiveness {
    pub fn record_message(&mut self, sender: Sender, tick: u64) {
        let contact = &mut self.contacts[usize::from(sender.member)];
        let previous = contact.filter(|contact| contact.sender.incarnation == sender.incarnation);
        let first_tick = previous.map_or(tick, |contact| contact.first_tick);
        *contact = Some(Contact { sender, first_tick, last_tick: tick });
    }

    pub fn get_incarnation(&self, member: u8) -> u64 {
        self.contacts[usize::from(member)].map_or(0, |contact| contact.sender.incarnation)
    }
}

impl<L: LogSource> Consensus<L> {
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
        if term == 0
            && self.config.rejoin.is_some_and(|rejoin| rejoin.disk == DiskOrigin::Reformatted)
        {
            self.unannounced_members = self.unannounced_members.without(member);
            if self.unannounced_members.count_members() == 0 {
                self.rejoin.mark_recovered();
            }
        }
    }

    pub(super) fn is_heard_within(&self, peer: u8, max_age_ticks: u64) -> bool {
        let latest = self.peer_liveness.contacts[usize::from(peer)];
        latest.is_some_and(|contact| self.tick_count - contact.last_tick <= max_age_ticks)
    }

    /// Returns for how long this member has known the latest incarnation of `member`.
    pub(super) fn get_incarnation_age_ticks(&self, member: u8) -> u64 {
        if member == self.config.member {
            return self.tick_count;
        }
        self.peer_liveness.contacts[usize::from(member)]
            .map_or(0, |contact| self.tick_count - contact.first_tick)
    }

    /// Returns the recovery state of `member` if it is this member, or was heard from recently.
    pub(super) fn get_reachable_recovery_state(&self, member: u8) -> Option<RecoveryState> {
        if member == self.config.member {
            return Some(self.rejoin.get_recovery_state());
        }
        let is_heard = self.is_heard_within(member, 3 * u64::from(self.config.election_ticks));
        self.peer_liveness.contacts[usize::from(member)]
            .filter(|_| is_heard)
            .map(|contact| contact.sender.recovery_state)
    }

    pub(super) fn get_rejoin_wait(&self) -> Option<RejoinWait> {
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
        let get_recovered_recovery_state = |member| {
            get_recovery_state(member).map(|recovery_state| {
                if recovery_state == RecoveryState::Recovered {
                    recovery_state
                } else {
                    RecoveryState::DataLost
                }
            })
        };
        let unreachable = self.list_unreachable_voters();
        let reachable =
            self.active_configuration.get_voters().iter().filter_map(get_recovery_state).collect();
        match self.count_missing(get_recovery_state) {
            0 if unreachable.count_members() > 0
                && self.count_missing(get_recovered_recovery_state) > 0 =>
            {
                RejoinWait::Voters(unreachable)
            }
            0 => RejoinWait::Election,
            missing_count => RejoinWait::Members { reachable, missing_count },
        }
    }
}
