//! The member's state, and the dispatch of its inputs and outputs.
//!
//! The driver uses raft-rs's `Raft` without `RawNode`, whose `Ready` withholds committed entries
//! until they are durable locally and holds every follower message behind the pending write.

mod election;
mod epoch;
mod follower;
mod leader;
mod membership;
mod peer_liveness;
mod persistence;
mod read;
mod recovery_quorum;
mod silence;
mod translation;
mod voter_wait;

use std::io;

use bytes::Bytes;
use raft::{Raft, RaftState, StateRole, eraftpb};

use self::election::{Election, FailoverCause};
use self::follower::FollowerState;
use self::leader::{CatchUpLimit, Leadership};
use self::peer_liveness::PeerLiveness;
use self::read::Reader;
pub use self::recovery_quorum::RecoveryQuorum;
use self::silence::SilenceDetector;
use self::translation::{convert_from_id, convert_to_id};
use self::voter_wait::Electorate;
use crate::configuration::{ActiveConfiguration, ConfigurationLog};
use crate::message::{Body, Position};
use crate::rejoin::Rejoin;
use crate::send_queue::{Outgoing, SendQueue};
use crate::store::Store;
use crate::writes::Writes;
use crate::{
    Config, Entry, Error, LogSource, MemberMask, Message, Output, Recovered, RecoveryState, Status,
};

/// At 10 ms per tick, followers catch up at 100 MB/s.
const MAX_CATCH_UP_BYTES_PER_TICK: u64 = 1 << 20;

/// One member of a Raft group. The crate documentation describes how to drive it.
pub struct Consensus<L: LogSource> {
    config: Config,
    configurations: ConfigurationLog,
    /// Follows from `configurations` and the commit index.
    active_configuration: ActiveConfiguration,
    raft: Raft<Store<L>>,
    rejoin: Rejoin,
    writes: Writes,
    send_queue: SendQueue,
    election: Election,
    electorate: Electorate,
    recovery_quorum: Option<RecoveryQuorum>,
    follower_state: FollowerState,
    /// A committed entry of this member that differs from one that a leader has committed.
    conflict_index: Option<u64>,
    /// Present exactly while `raft` is the leader.
    leadership: Option<Leadership>,
    reader: Reader,
    peer_liveness: PeerLiveness,
    silence_detector: Option<SilenceDetector>,
    /// The members to which the transport has a connection.
    connected_members: MemberMask,
    /// The initial and recorded voters that have not announced term 0 to this incarnation.
    unannounced_members: MemberMask,
    /// The durable index as of the last output, which the stored watermark covers.
    marked_index: u64,
    /// Index of the last entry that `take_committed` returned.
    delivered_index: u64,
    tick_count: u64,
    catch_up_limit: CatchUpLimit,
}

/// The identity that a message's sender claims.
#[derive(Clone, Copy)]
struct Sender {
    member: u8,
    term: u64,
    incarnation: u64,
    recovery_state: RecoveryState,
}

impl<L: LogSource> Consensus<L> {
    /// Starts a member from its durable state.
    pub fn new(config: Config, recovered: Recovered, log: L) -> Result<Self, Error> {
        config.validate()?;
        recovered.validate()?;
        let configurations = ConfigurationLog::load(config.member_count, &recovered, &log)?;
        let commit_index = recovered.hard_state.commit_index.max(recovered.applied_index);
        let recorded = config.rejoin.and_then(|it| it.recorded_voters);
        let recorded_voters = recorded.map(|it| it.voters).unwrap_or_default();
        let mut consensus = Self {
            active_configuration: configurations.get_active_configuration(commit_index),
            configurations,
            rejoin: Rejoin::new(&config, &recovered, &log)?,
            raft: create_raft(&config, &recovered, log)?,
            writes: Writes::new(recovered.hard_state),
            send_queue: SendQueue::new(config.max_message_bytes),
            election: Election::new(&config),
            electorate: Electorate::default(),
            recovery_quorum: None,
            follower_state: FollowerState::default(),
            conflict_index: None,
            leadership: None,
            reader: Reader::default(),
            peer_liveness: PeerLiveness::default(),
            silence_detector: None,
            connected_members: MemberMask::default(),
            unannounced_members: (0..config.member_count).chain(recorded_voters.iter()).collect(),
            marked_index: 0,
            delivered_index: recovered.applied_index,
            tick_count: 0,
            catch_up_limit: CatchUpLimit::ReadBytes(MAX_CATCH_UP_BYTES_PER_TICK),
            config,
        };
        consensus.apply_active_configuration();
        consensus.handle_announcement(consensus.config.member, consensus.raft.term);
        if consensus.is_only_voter() && !consensus.is_sealed() {
            consensus.start_campaign();
        }
        Ok(consensus)
    }

    /// Advances logical time by one tick.
    pub fn tick(&mut self) {
        if self.is_sealed() {
            return;
        }
        self.tick_count += 1;
        self.refill_catch_up_budget();
        self.detect_silent_leader();
        if self.leadership.is_some() {
            self.tick_leader();
        } else {
            self.tick_election();
        }
        self.tick_peer_liveness();
    }

    /// Processes a message from member `from`. A malformed message is ignored.
    ///
    /// The sender may be in a configuration that this member has yet to receive.
    pub fn handle_message(&mut self, from: u8, message: Message) {
        if from == self.config.member
            || self.is_sealed()
            || !message.is_well_formed()
            // Such a group cannot store the entries with which a recovering member rejoins.
            || (self.config.rejoin.is_none() && message.recovery_state != RecoveryState::Recovered)
            || self.election.is_draining(from)
        {
            return;
        }
        let Message { term, incarnation, recovery_state, body } = message;
        let sender = Sender { member: from, term, incarnation, recovery_state };
        self.peer_liveness.record_message(sender, self.tick_count);
        if let Some(detector) = &mut self.silence_detector {
            detector.record_message(from, self.tick_count);
        }
        match body {
            Body::Append { previous, entries, commit_index } => {
                self.handle_append(sender, previous, entries, commit_index);
            }
            Body::AppendAccepted { index } => self.handle_append_reply(sender, index, None),
            Body::AppendRejected { index, hint } => {
                self.handle_append_reply(sender, index, Some(hint));
            }
            Body::Commit { commit_index } => self.handle_commit(sender, commit_index),
            Body::Heartbeat { commit_index, round } => {
                self.handle_heartbeat(sender, commit_index, round);
            }
            Body::HeartbeatReply { round } => self.handle_heartbeat_reply(sender, round),
            Body::VoteRequest { kind, last, counts_data_lost } => {
                if counts_data_lost || self.rejoin.get_recovery_state() != RecoveryState::DataLost {
                    self.handle_vote_request(sender, kind, last);
                }
                // The candidate may not be in this member's configuration, and would wait for it.
                if self.rejoin.get_recovery_state() == RecoveryState::DataLost {
                    self.send(from, Body::Announcement);
                }
                self.report_configuration(from);
            }
            Body::VoteReply { is_pre_vote, is_granted, candidate_incarnation } => {
                if candidate_incarnation == self.rejoin.get_incarnation() {
                    self.handle_vote_reply(sender, is_pre_vote, is_granted);
                }
            }
            Body::TimeoutNow => self.handle_timeout_now(sender),
            Body::ReadRequest { read_id } => self.handle_read_request(sender, read_id),
            Body::ReadReply { reader_incarnation, read_id, index } => {
                self.handle_read_reply(reader_incarnation, read_id, index);
            }
            Body::Announcement => self.handle_announcement(from, term),
            Body::RecoveryConsent { voter_count } => self.record_consent(sender, voter_count),
            Body::Committed(position) => self.handle_committed_configuration(position),
            Body::Attested => self.election.exclude_voter(sender),
            Body::LogEnd(_) | Body::UncountedAttestation => {}
        }
    }

    /// Reports that the connection to `member` closed. This is only a hint, and is safe at any
    /// time. If `member` is the leader and a quorum gets the same hint, an election starts at once.
    pub fn handle_disconnect(&mut self, member: u8) {
        if self.leadership.is_some() {
            self.pause_replication(member);
        } else if self.get_leader() == Some(member) {
            self.start_failover(member, FailoverCause::Disconnect);
        }
    }

    /// Makes followers replace a leader that is silent for half of `election_ticks`, unless its
    /// heartbeats were recently late. It suits a network that loses no heartbeats.
    pub fn enable_silence_detection(&mut self) {
        self.silence_detector = Some(SilenceDetector::new(&self.config));
    }

    /// Appends an entry and returns its index, or returns `None` if this member is not the leader.
    ///
    /// The proposal succeeded if the entry committed at that index has the current term. The caller
    /// bounds the number of uncommitted proposals.
    pub fn propose(&mut self, payload: Bytes) -> Option<u64> {
        self.leadership.is_some().then(|| self.append_entry(Bytes::new(), payload))
    }

    /// Limits the bytes read from the [`LogSource`] per tick, for all lagging followers together.
    /// The last read of a tick may exceed the limit by one message. The default is 1 MiB, and 0
    /// pauses these reads.
    pub fn set_catch_up_bytes_per_tick(&mut self, byte_count: u64) {
        self.catch_up_limit = CatchUpLimit::ReadBytes(byte_count);
    }

    /// Replaces that limit with one on the bytes per tick by which all lagging followers together
    /// gain on the log, cached entries included. A tick may exceed it by one entry. Its maximum is
    /// 1 MiB, which also applies while a quorum needs a lagging follower.
    pub fn set_catch_up_gain_per_tick(&mut self, byte_count: u64) {
        self.catch_up_limit =
            CatchUpLimit::GainedBytes(byte_count.clamp(1, MAX_CATCH_UP_BYTES_PER_TICK));
    }

    /// Returns whether a higher gain would have let lagging followers receive more in this tick.
    pub fn is_catch_up_limited(&self) -> bool {
        matches!(self.catch_up_limit, CatchUpLimit::GainedBytes(..MAX_CATCH_UP_BYTES_PER_TICK))
            && self.raft.store().is_catch_up_budget_spent()
    }

    /// Returns the effects of all inputs so far. An error from the [`LogSource`] is permanent.
    pub fn poll_output(&mut self) -> io::Result<Output> {
        self.marked_index = self.raft.raft_log.persisted;
        self.admit_recovering_members();
        self.advance_commit_index();
        let write = self.issue_write();
        self.replicate_entries();
        let read = self.poll_reads();
        self.announce_commit_index();
        self.resign_if_removed();
        let messages = self.take_messages();
        let watermark = self.update_watermark();
        self.raft.store().check_health()?;
        Ok(Output { watermark, messages, write, read })
    }

    /// Returns the next committed entries: as many as fit in about `max_bytes`, and at least one if
    /// there is any. Call it after [`poll_output`](Self::poll_output), until it returns none.
    ///
    /// The entries may not be durable on this member yet. State derived from them must not become
    /// durable before [`Status::durable_index`] reaches them.
    pub fn take_committed(&mut self, max_bytes: u64) -> io::Result<Vec<Entry>> {
        let log = &self.raft.raft_log;
        let end_index = log.unstable.offset.min(log.committed + 1);
        let first_index = self.delivered_index + 1;
        let entries = (first_index < end_index)
            .then(|| log.store.read(first_index, end_index, max_bytes))
            .flatten()
            .unwrap_or_default();
        log.store.check_health()?;
        self.delivered_index += entries.len() as u64;
        Ok(entries)
    }

    /// Returns this member's view of the group.
    pub fn get_status(&self) -> Status {
        let log = &self.raft.raft_log;
        Status {
            term: self.raft.term,
            leader: self.get_leader(),
            is_leader: self.leadership.is_some(),
            term_start_index: self.leadership.as_ref().map_or(0, |state| state.term_start_index),
            commit_index: log.committed,
            last_index: log.last_index(),
            durable_index: log.persisted,
            is_recovered: self.rejoin.is_recovered(),
            rejoin_wait: self.get_rejoin_wait(),
            is_isolated: self.peer_liveness.is_isolated,
        }
    }

    /// Returns how far this member's disk can be relied on.
    pub fn get_recovery_state(&self) -> RecoveryState {
        self.rejoin.get_recovery_state()
    }

    /// Returns an index at which this member and a leader have committed different entries, which
    /// takes a recovery with a loss, or more rollbacks than the group tolerates. The member neither replaces nor acknowledges
    /// such an entry. The caller must stop it, and keep its log.
    pub fn get_conflict_index(&self) -> Option<u64> {
        self.conflict_index
    }

    fn get_leader(&self) -> Option<u8> {
        convert_from_id(self.raft.leader_id)
    }

    /// The term is 0 after the end of the log.
    fn get_position(&self, index: u64) -> Position {
        Position { index, term: self.raft.raft_log.term(index).unwrap_or(0) }
    }

    /// Runs `operation` on raft-rs, aligns the driver's state with the result, and queues the
    /// messages that it produced.
    fn run_raft(&mut self, operation: impl FnOnce(&mut Raft<Store<L>>)) {
        let (term, commit_index) = (self.raft.term, self.raft.raft_log.committed);
        // Before it campaigns, raft-rs reads all unapplied entries to find membership changes.
        self.raft.raft_log.applied = commit_index;
        operation(&mut self.raft);
        // raft-rs commits on any majority. Only the driver may advance the commit index.
        self.raft.raft_log.committed = commit_index;
        if self.raft.term != term {
            self.follower_state = FollowerState::default();
        }
        if self.raft.state != StateRole::Leader {
            self.leadership = None;
        } else if self.leadership.is_none() {
            self.start_leadership();
        }
        self.collect_raft_messages();
    }

    /// Queues a message of the current term.
    fn send(&mut self, recipient: u8, body: Body) {
        self.send_queue.push(Outgoing { recipient, term: self.raft.term, body });
    }

    /// Queues a message in the term of a grant to `candidate`, so that it is dropped only with that.
    /// This member's own term may be 0, which no message has, or rise before the output.
    fn send_before_grant(&mut self, candidate: Sender, body: Body) {
        let term = candidate.term.max(self.raft.term);
        self.send_queue.push(Outgoing { recipient: candidate.member, term, body });
    }

    fn take_messages(&mut self) -> Vec<(u8, Message)> {
        let writes = &self.writes;
        self.send_queue.release(
            self.raft.term,
            writes.get_issued_number(),
            writes.get_durable_number(),
        );
        let incarnation = self.rejoin.get_incarnation();
        let mut messages = Vec::new();
        for Outgoing { recipient, term, body } in self.send_queue.take_ready() {
            // A message of an earlier term must not carry the recovery state gained in a later one.
            if term < self.raft.term || self.is_sealed() {
                continue;
            }
            let recovery_state = match body {
                Body::Announcement if self.rejoin.is_awaiting_creation(term) => {
                    RecoveryState::Unverified
                }
                _ => self.rejoin.get_recovery_state(),
            };
            messages.push((recipient, Message { term, incarnation, recovery_state, body }));
        }
        messages
    }
}

fn create_raft<L: LogSource>(
    config: &Config,
    recovered: &Recovered,
    log: L,
) -> Result<Raft<Store<L>>, Error> {
    let Recovered { hard_state, last_index, applied_index } = *recovered;
    let last_term = if last_index == 0 { 0 } else { log.get_term(last_index)? };
    // A torn write may have kept its entries and lost its hard state. It was never acknowledged.
    let term = hard_state.term.max(last_term).max(config.epoch.start.id);
    let vote = hard_state.vote.filter(|_| hard_state.term == term);
    let state = RaftState::new(
        eraftpb::HardState {
            term,
            vote: vote.map_or(raft::INVALID_ID, convert_to_id),
            commit: hard_state.commit_index.max(applied_index),
            ..Default::default()
        },
        eraftpb::ConfState::from(((0..config.member_count).map(convert_to_id), [])),
    );
    let raft_config = raft::Config {
        id: convert_to_id(config.member),
        election_tick: config.election_ticks as usize,
        heartbeat_tick: config.heartbeat_ticks as usize,
        max_size_per_msg: config.max_message_bytes,
        max_inflight_msgs: config.max_inflight_messages,
        check_quorum: true,
        pre_vote: true,
        skip_bcast_commit: true,
        ..Default::default()
    };
    let store = Store::new(log, state, Position { index: last_index, term: last_term });
    Raft::new(&raft_config, store, &slog::Logger::root(slog::Discard, slog::o!()))
        .map_err(|error| Error::InvalidConfig(error.to_string()))
}
