//! Tracks which members are reachable, so that an unproven member can say what it waits for.

use super::{Consensus, Sender};
use crate::message::Body;
use crate::{DiskOrigin, LogSource, RejoinWait};

/// The sender and arrival tick of the latest message from each member.
pub(super) struct Presence(Box<[Option<(Sender, u64)>; 256]>);

impl Default for Presence {
    fn default() -> Self {
        Self(Box::new([None; 256]))
    }
}

impl Presence {
    pub fn record_message(&mut self, sender: Sender, tick: u64) {
        self.0[usize::from(sender.member)] = Some((sender, tick));
    }

    pub fn get_incarnation(&self, member: u8) -> u64 {
        self.0[usize::from(member)].map_or(0, |(sender, _)| sender.incarnation)
    }
}

impl<L: LogSource> Consensus<L> {
    pub(super) fn announce_presence(&mut self) {
        let is_due = self.tick_count.is_multiple_of(self.config.election_ticks.into());
        if is_due && self.config.rejoin.is_some() && self.get_leader().is_none() {
            for peer in self.list_peers() {
                self.send(peer, Body::Announcement);
            }
        }
    }

    /// If no member has left term 0, a reformatted disk cannot have forgotten a vote or an entry.
    pub(super) fn handle_announcement(&mut self, member: u8, term: u64) {
        if term == 0 && self.config.rejoin.is_some_and(|it| it.disk == DiskOrigin::Reformatted) {
            self.unannounced_members = self.unannounced_members.without(member);
            if self.unannounced_members.count_members() == 0 {
                self.rejoin.mark_proven();
            }
        }
    }

    pub(super) fn is_heard_within(&self, peer: u8, max_age_ticks: u64) -> bool {
        let latest = self.presence.0[usize::from(peer)];
        latest.is_some_and(|(_, tick)| self.tick_count - tick <= max_age_ticks)
    }

    pub(super) fn get_rejoin_wait(&self) -> Option<RejoinWait> {
        if self.rejoin.is_proven() {
            return None;
        }
        Some(match (self.get_leader(), self.rejoin.get_entry_index()) {
            (None, _) => self.get_leaderless_wait(),
            (Some(_), Some(index)) => RejoinWait::Commit { index },
            (Some(_), None) => RejoinWait::CatchUp {
                durable_index: self.raft.raft_log.persisted,
                leader_commit_index: self.following.leader_commit_index,
            },
        })
    }

    fn get_leaderless_wait(&self) -> RejoinWait {
        let max_age_ticks = 3 * u64::from(self.config.election_ticks);
        let get_trust = |member| match self.presence.0[usize::from(member)] {
            _ if member == self.config.member => Some(self.rejoin.get_trust()),
            Some((sender, _)) if self.is_heard_within(member, max_age_ticks) => Some(sender.trust),
            _ => None,
        };
        let reachable =
            self.active_configuration.get_voters().iter().filter_map(get_trust).collect();
        match self.count_missing(get_trust) {
            0 => RejoinWait::Election,
            missing_count => RejoinWait::Members { reachable, missing_count },
        }
    }
}
