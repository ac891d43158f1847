//! Election timeouts, fast failover, and the counting of votes.

mod ballot;

use std::collections::BTreeMap;
use std::ops::Range;

use raft::StateRole;
use raft::eraftpb::{self, MessageType};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use self::ballot::Ballot;
use super::voter_wait::PreVoteQuorum;
use super::{Consensus, Sender};
use crate::message::{Position, VoteKind};
use crate::{Config, LogSource, RecoveryState};

/// Ticks between the failover campaigns of consecutive members. Members tick out of phase, so 2
/// is the least that leaves a whole tick between them.
const FAILOVER_SPACING_TICKS: u32 = 2;

/// For this many ticks after a disconnect, messages from that leader are taken to predate it. They
/// would otherwise renew the lease of a dead leader, and cancel the failover.
const DRAIN_TICKS: u32 = 2;

/// Members detect a silent leader up to this many ticks apart: they tick out of phase, and the
/// leader batches its messages to some of them. The first campaign waits for all.
const SILENCE_SKEW_TICKS: u32 = 2;

/// An election by a recovery quorum skips a random number of terms. If it repeated a term that only
/// a silent voter remembers, different entries would pass as equal on its return.
const SKIPPED_TERM_COUNTS: Range<u64> = 1 << 10..1 << 20;

pub(super) struct Election {
    random: Xoshiro256PlusPlus,
    timeout_ticks: usize,
    failover: Option<Failover>,
    /// The grants of the current pre-vote, which raft-rs has not seen. It would win on any majority.
    grants: Vec<Sender>,
    /// The incarnations that count toward a recovery quorum in the current pre-vote.
    pub consents: Vec<Sender>,
    ballot: Option<Ballot>,
    /// The incarnations of release 0.3 that an operator has attested. They claim to be recovered,
    /// and only a candidate of that release would mark its election as unproven.
    excluded_voters: BTreeMap<u8, u64>,
    /// See [`Consensus::set_elections_suspended`].
    is_suspended: bool,
}

#[derive(Clone, Copy)]
pub(super) enum FailoverCause {
    Disconnect,
    Silence,
}

/// Early campaigns after the leader has failed. Members campaign in turn, which avoids a split
/// vote, and with a pre-vote, which members that still hear the leader ignore.
struct Failover {
    leader: u8,
    /// Whether this member has neither campaigned nor granted a vote.
    is_waiting_for_turn: bool,
    remaining_drain_ticks: u32,
    ticks_until_campaign: u32,
    /// The delay that lets a campaign in progress finish.
    retry_ticks: u32,
    /// After this, only the election timeout applies.
    remaining_ticks: u32,
}

impl Election {
    pub fn new(config: &Config) -> Self {
        // Members that share a seed must still draw different timeouts.
        let seed = config.seed ^ u64::from(config.member).rotate_right(8);
        Self {
            random: Xoshiro256PlusPlus::seed_from_u64(seed),
            timeout_ticks: config.election_ticks as usize,
            failover: None,
            grants: Default::default(),
            consents: Vec::new(),
            ballot: None,
            excluded_voters: BTreeMap::new(),
            is_suspended: false,
        }
    }

    pub fn exclude_voter(&mut self, voter: Sender) {
        self.excluded_voters.insert(voter.member, voter.incarnation);
    }

    /// Returns whether messages from `member` are ignored, because it has just disconnected.
    pub fn is_draining(&self, member: u8) -> bool {
        self.failover
            .as_ref()
            .is_some_and(|failover| failover.leader == member && failover.remaining_drain_ticks > 0)
    }

    pub fn postpone_failover(&mut self) {
        if let Some(failover) = &mut self.failover {
            failover.ticks_until_campaign = failover.retry_ticks;
            failover.is_waiting_for_turn = false;
        }
    }

    pub fn cancel_failover(&mut self) {
        self.failover = None;
    }

    /// Advances the failover by one tick. Returns whether this member should campaign.
    fn tick_failover(&mut self) -> bool {
        self.failover.take_if(|failover| failover.remaining_ticks == 0);
        let Some(failover) = &mut self.failover else { return false };
        failover.remaining_ticks -= 1;
        failover.remaining_drain_ticks = failover.remaining_drain_ticks.saturating_sub(1);
        failover.ticks_until_campaign -= 1;
        let is_due = failover.ticks_until_campaign == 0;
        if is_due {
            self.postpone_failover();
        }
        is_due
    }
}

impl<L: LogSource> Consensus<L> {
    /// While `is_suspended`, this member neither campaigns nor votes. It still follows a leader.
    pub fn set_elections_suspended(&mut self, is_suspended: bool) {
        if std::mem::replace(&mut self.election.is_suspended, is_suspended) == is_suspended {
            return;
        }
        if is_suspended {
            self.withdraw_candidacy();
            if self.raft.state != StateRole::Follower {
                self.step_down();
            }
        } else if self.is_only_voter() && !self.is_sealed() {
            self.start_campaign();
        }
    }

    /// Replaces raft-rs's tick of a non-leader, which draws timeouts from an unseeded generator.
    pub(super) fn tick_election(&mut self) {
        // The timeouts start once this member's vote is durable.
        if self.tick_ballot() || (self.is_only_voter() && self.is_candidate()) {
            self.raft.election_elapsed = 0;
            self.election.tick_failover();
            self.election.postpone_failover();
            return;
        }
        if self.raft.election_elapsed == 0 {
            let minimum = self.config.election_ticks as u64;
            self.election.timeout_ticks =
                self.election.random.random_range(minimum..2 * minimum) as usize;
        }
        if self.get_leader().is_some() {
            self.election.cancel_failover();
            self.election.excluded_voters.clear();
        }
        self.raft.election_elapsed += 1;
        let is_timed_out = self.raft.election_elapsed >= self.election.timeout_ticks;
        if self.election.tick_failover() || is_timed_out {
            self.start_campaign();
        }
    }

    pub(super) fn start_campaign(&mut self) {
        self.raft.election_elapsed = 0;
        self.raft.leader_id = raft::INVALID_ID;
        self.election.grants = Default::default();
        self.election.consents.clear();
        if !self.is_voter() {
            return;
        }
        if self.is_only_voter() {
            if self.evaluate_pre_vote(&[]).is_none() {
                return;
            }
            self.run_raft(|raft| raft.become_candidate());
            if !self.rejoin.is_recovered() {
                self.record_electorate(&[]);
            }
        } else {
            self.step_raft(eraftpb::Message {
                msg_type: MessageType::MsgHup,
                ..Default::default()
            });
        }
    }

    /// Completes the election in a group of one. raft-rs would lead before its term is durable, and
    /// so lead the same term again after a crash.
    pub(super) fn finish_unopposed_election(&mut self) {
        let is_unopposed = self.raft.state == StateRole::Candidate && self.is_only_voter();
        if is_unopposed && self.is_term_durable() {
            self.run_raft(|raft| raft.become_leader());
        }
    }

    pub(super) fn detect_silent_leader(&mut self) {
        let leader = self.get_leader().filter(|_| self.leadership.is_none());
        let detector = self.silence_detector.as_mut();
        if let Some(leader) =
            detector.and_then(|detector| detector.poll_timeout(leader, self.tick_count))
        {
            self.start_failover(leader, FailoverCause::Silence);
        }
    }

    /// Gives up the lease of `leader`, and schedules this member's turn to campaign.
    pub(super) fn start_failover(&mut self, leader: u8, cause: FailoverCause) {
        let (remaining_drain_ticks, skew_ticks) = match cause {
            FailoverCause::Disconnect => (DRAIN_TICKS, 0),
            FailoverCause::Silence => (0, SILENCE_SKEW_TICKS),
        };
        let Config { member, heartbeat_ticks, election_ticks, .. } = self.config;
        let voters = self.active_configuration.get_voters().without(leader).iter();
        let rank = voters.filter(|voter| voter.wrapping_sub(leader) < member.wrapping_sub(leader));
        let offset_ticks = rank.count() as u32 * FAILOVER_SPACING_TICKS;
        self.raft.leader_id = raft::INVALID_ID;
        self.election.failover = Some(Failover {
            leader,
            is_waiting_for_turn: true,
            remaining_drain_ticks,
            ticks_until_campaign: 1 + skew_ticks + offset_ticks,
            retry_ticks: heartbeat_ticks.saturating_mul(2).saturating_add(offset_ticks),
            remaining_ticks: election_ticks,
        });
    }

    pub(super) fn handle_vote_request(&mut self, sender: Sender, kind: VoteKind, last: Position) {
        // This member's own log may have lost that committed entry too.
        let recorded = self.config.rejoin.and_then(|it| it.recorded_voters);
        if !self.rejoin.is_recovered() && recorded.is_some_and(|it| last.index < it.min_index) {
            return;
        }
        if self.election.is_suspended
            || self.find_missing_entry(last.into()).is_some()
            || self.rejoin.is_awaiting_creation(self.raft.term)
        {
            return;
        }
        // raft-rs repeats a vote for the same candidate. One that rolled back could then lead the
        // same term twice, and create two entries with the same term and index.
        let has_voted = sender.term == self.raft.term && self.raft.vote != raft::INVALID_ID;
        let is_ignored = match kind {
            VoteKind::PreVote => self.is_pre_vote_premature(sender.term),
            VoteKind::Vote | VoteKind::Transfer => has_voted,
        };
        if is_ignored {
            return;
        }
        if kind == VoteKind::PreVote {
            self.report_consent(sender);
        }
        let mut message = sender.create_message(match kind {
            VoteKind::PreVote => MessageType::MsgRequestPreVote,
            VoteKind::Vote | VoteKind::Transfer => MessageType::MsgRequestVote,
        });
        (message.index, message.log_term) = (last.index, last.term);
        if kind == VoteKind::Transfer {
            message.context = raft::CAMPAIGN_TRANSFER.into();
        }
        self.step_raft(message);
        if kind == VoteKind::PreVote && sender.term > self.raft.term {
            self.resolve_failover_order(sender.member, last);
        }
    }

    /// Reacts to the pre-vote of `candidate`, whose log ends at `last`, during a failover.
    ///
    /// A candidate with a shorter log may lose, so this member campaigns ahead of its turn. Several
    /// members can do so at once. Each withdraws for one with a longer log or an earlier turn.
    fn resolve_failover_order(&mut self, candidate: u8, last: Position) {
        let Some(failover) = &self.election.failover else { return };
        let (log, member) = (&self.raft.raft_log, self.config.member);
        let log_order = (last.term, last.index).cmp(&(log.last_term(), log.last_index()));
        let turn_order =
            member.wrapping_sub(failover.leader).cmp(&candidate.wrapping_sub(failover.leader));
        if log_order.is_lt() && failover.is_waiting_for_turn && self.get_leader().is_none() {
            self.election.postpone_failover();
            self.start_campaign();
        } else if log_order.then(turn_order).is_gt() && self.raft.state == StateRole::PreCandidate {
            self.step_down();
        }
    }

    pub(super) fn handle_vote_reply(
        &mut self,
        sender: Sender,
        is_pre_vote: bool,
        is_granted: bool,
    ) {
        let (msg_type, term) = if is_pre_vote {
            (MessageType::MsgRequestPreVoteResponse, self.raft.term + 1)
        } else {
            (MessageType::MsgRequestVoteResponse, self.raft.term)
        };
        if !is_granted {
            self.step_raft(eraftpb::Message { reject: true, ..sender.create_message(msg_type) });
            return;
        }
        if sender.term != term
            || self.election.excluded_voters.get(&sender.member) == Some(&sender.incarnation)
        {
            return;
        }
        if !is_pre_vote {
            self.record_vote(sender);
        } else if self.raft.state == StateRole::PreCandidate {
            self.record_pre_vote(sender);
        }
    }

    pub(super) fn handle_timeout_now(&mut self, sender: Sender) {
        if self.is_only_voter() && self.leadership.is_none() {
            self.start_campaign();
        } else if self.is_voter() {
            self.step_raft(sender.create_message(MessageType::MsgTimeoutNow));
        }
    }

    /// Records a grant of the current pre-vote, and starts the vote once it has a quorum.
    fn record_pre_vote(&mut self, voter: Sender) {
        self.election.grants.retain(|grant| grant.member != voter.member);
        self.election.grants.push(voter);
        if let Some(quorum) = self.evaluate_pre_vote(&self.election.grants) {
            self.start_vote(quorum);
        }
    }

    /// Follows a successful pre-vote with the vote.
    fn start_vote(&mut self, quorum: PreVoteQuorum) {
        let grants = std::mem::take(&mut self.election.grants);
        let consenting = self.select_consenting(&grants);
        if matches!(quorum, PreVoteQuorum::Consenting { .. }) {
            self.skip_terms();
        }
        self.run_raft(|raft| raft.campaign(raft::CAMPAIGN_ELECTION));
        match quorum {
            PreVoteQuorum::Recovered => {}
            PreVoteQuorum::AllVoters => self.record_electorate(&grants),
            PreVoteQuorum::Consenting { voter_count } => {
                self.record_electorate(&consenting);
                self.electorate.recovery_quorum = Some(voter_count);
            }
        }
    }

    fn skip_terms(&mut self) {
        let term = self.raft.term + self.election.random.random_range(SKIPPED_TERM_COUNTS);
        self.run_raft(|raft| raft.become_follower(term, raft::INVALID_ID));
    }

    fn is_term_durable(&self) -> bool {
        self.writes.get_durable_state().term == self.raft.term
    }

    fn is_voter(&self) -> bool {
        !self.election.is_suspended
            && self.active_configuration.get_voters().contains(self.config.member)
            && self.is_counted(self.rejoin.get_recovery_state())
            && !self.rejoin.is_awaiting_creation(self.raft.term)
    }

    /// Returns whether the vote of a member with `recovery_state` can complete a quorum.
    pub(super) fn is_counted(&self, recovery_state: RecoveryState) -> bool {
        self.active_configuration
            .list_groups()
            .any(|voters| self.get_rule(voters).is_voter(recovery_state))
    }
}
