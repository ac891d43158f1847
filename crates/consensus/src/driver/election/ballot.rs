//! Lets an election last as long as its syncs take.
//!
//! A vote counts only once it is durable, and the next term cancels it. Three rules therefore keep
//! timeouts from starting that term early:
//!
//! - A member whose vote is not durable neither campaigns nor grants a pre-vote. So the next term
//!   needs a quorum whose votes have all been sent.
//! - A candidate counts the votes of its term even after its own timeout.
//! - A candidate requests votes while it syncs its own, and leads only after that sync. The others
//!   would otherwise time out meanwhile, and split the vote.
//!
//! See `journal/slow-replicas.md`.

use raft::StateRole;

use crate::LogSource;
use crate::driver::{Consensus, Sender};

/// After this many election timeouts, a member grants pre-votes although its vote is not durable. Its
/// disk may have stalled, and an election without a proven quorum needs every voter's pre-vote.
/// The limit doubles each time that it is reached, so it cannot exclude a disk that is only slow.
const STALL_ELECTION_TIMEOUTS: u64 = 32;

/// This member's vote in a term whose leader it does not know yet.
pub(super) struct Ballot {
    term: u64,
    /// Pre-votes for the next term are ignored before this tick.
    end_tick: u64,
    /// The tick from which the disk counts as stalled, unless the vote is durable.
    stall_tick: u64,
    /// How many consecutive earlier ballots reached their `stall_tick`.
    stall_count: u32,
    /// Present if the vote is for this member, and it may still win.
    grants: Option<Vec<Sender>>,
}

impl<L: LogSource> Consensus<L> {
    /// Records that this member has voted in the current term.
    pub(in crate::driver) fn open_ballot(&mut self, is_candidate: bool) {
        if self.get_ballot().is_some() {
            return;
        }
        let stall_count = (self.election.ballot.as_ref())
            .map_or(0, |it| it.stall_count + u32::from(it.end_tick >= it.stall_tick));
        let timeout_count = STALL_ELECTION_TIMEOUTS << stall_count.min(16);
        self.election.ballot = Some(Ballot {
            term: self.raft.term,
            end_tick: self.tick_count + u64::from(self.config.heartbeat_ticks),
            stall_tick: self.tick_count + timeout_count * u64::from(self.config.election_ticks),
            stall_count,
            grants: is_candidate.then(Vec::new),
        });
    }

    /// Returns whether this member's vote waits for its disk, and so may yet decide the election.
    pub(super) fn tick_ballot(&mut self) -> bool {
        if self.get_leader().is_some() {
            self.election.ballot = None;
        }
        if self.is_vote_durable() {
            return false;
        }
        // The winner's first heartbeat needs time to arrive.
        let end_tick = self.tick_count + u64::from(self.config.heartbeat_ticks);
        let Some(ballot) = self.get_ballot() else { return false };
        ballot.end_tick = end_tick.min(ballot.stall_tick);
        true
    }

    /// Returns whether a pre-vote for `term` would cancel an election that may still succeed.
    pub(super) fn is_pre_vote_premature(&mut self, term: u64) -> bool {
        let tick = self.tick_count;
        self.get_ballot().is_some_and(|ballot| term == ballot.term + 1 && tick < ballot.end_tick)
    }

    /// Returns whether this member can still win the current term.
    pub(in crate::driver) fn is_candidate(&self) -> bool {
        self.raft.state == StateRole::Candidate || self.get_votes().is_some()
    }

    pub(in crate::driver) fn withdraw_candidacy(&mut self) {
        if let Some(ballot) = &mut self.election.ballot {
            ballot.grants = None;
        }
    }

    pub(super) fn record_vote(&mut self, voter: Sender) {
        if let Some(grants) = self.get_ballot().and_then(|ballot| ballot.grants.as_mut()) {
            grants.retain(|grant| grant.member != voter.member);
            grants.push(voter);
            self.finish_election();
        }
    }

    /// Makes this member the leader if it has the votes of a quorum, and its own is durable.
    pub(in crate::driver) fn finish_election(&mut self) {
        let log = &self.raft.raft_log;
        let is_durable = self.is_vote_durable() && log.persisted == log.last_index();
        if !is_durable || !self.is_candidate() {
            return;
        }
        let Some(grants) = self.get_votes() else { return };
        let get_recovery_state = |member| {
            Some(self.get_counted_recovery_state(member, self.find_grant(grants, member)?))
        };
        if self.count_missing_by_rule(|voters| self.get_term_rule(voters), get_recovery_state) == 0
            && self.get_leader().is_none()
        {
            self.election.ballot = None;
            self.run_raft(|raft| {
                raft.state = StateRole::Candidate;
                raft.become_leader();
                raft.bcast_append();
            });
        }
    }

    fn get_ballot(&mut self) -> Option<&mut Ballot> {
        self.election.ballot.as_mut().filter(|ballot| ballot.term == self.raft.term)
    }

    fn get_votes(&self) -> Option<&[Sender]> {
        self.election.ballot.as_ref().filter(|it| it.term == self.raft.term)?.grants.as_deref()
    }

    fn is_vote_durable(&self) -> bool {
        self.is_term_durable() && self.writes.get_durable_state().vote.is_some()
    }
}
