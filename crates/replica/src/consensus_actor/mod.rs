//! The ordering actor: it drives regional consensus, forwards submissions to the leader, forms
//! blocks on the leader, and passes committed blocks to the executor.

mod admission;
mod batcher;
mod block_time;
pub(crate) mod clock;
mod clock_check;
mod cluster;
mod disk;
mod dispatch;
mod fanout;
mod intake;
mod leadership_transfer;
mod membership;
mod message;
mod openings;
mod pacer;
mod peak_schedule;
mod pending;
mod proposal;
mod reads;
mod repeat_filter;
mod resumption;
mod signing_point_timer;

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use zledger_consensus::{Consensus, Status, Watermark};
use zledger_storage::LogReader;
use zledger_types::Now;
use zledger_types::encoding::{Format, Tag};

use self::batcher::{Answer, Batcher};
use self::block_time::ClockState;
use self::disk::DiskState;
use self::fanout::Fanout;
use self::intake::Intake;
use self::leadership_transfer::HandoverState;
pub use self::leadership_transfer::Reachability;
pub(crate) use self::leadership_transfer::Resource;
pub use self::membership::MembershipInput;
use self::membership::MembershipState;
pub use self::message::{
    AssignedPositions, ConsensusActorMessage, ConsensusInput, Leadership, Submission, SubmitError,
};
use self::pending::PendingSubmissions;
use self::reads::Reads;
pub(crate) use self::resumption::HeadVerdict;
use self::resumption::{PauseState, UnconfirmedResumption};
use crate::context::Context;
use crate::settings::TICK_US;
use crate::{Actor, GatewayInput, MirrorInput, PeerMessage, Ports};

/// Expiry scans everything that is pending, so it runs only this often.
pub(crate) const EXPIRY_INTERVAL_US: u64 = 50_000;

/// The stored form of the rejoin marker.
#[derive(Serialize, Deserialize)]
pub(crate) struct StoredWatermark(pub Watermark);

impl Format for StoredWatermark {
    const TAG: Tag = Tag::Watermark;
}

/// The ordering actor.
pub struct ConsensusActor {
    context: Arc<Context>,
    consensus: Consensus<LogReader>,
    /// The term and leader that `submissions` belong to.
    epoch: (u64, Option<u8>),
    leader_state: Option<(Leadership, Batcher)>,
    fanout: Fanout<zledger_consensus::Message>,
    submissions: PendingSubmissions,
    reads: Reads,
    /// The last block that was passed to the executor.
    dispatched_height: u64,
    /// The last block that was searched for the cluster's creation time.
    identified_height: u64,
    /// The payload size of the last block that this replica proposed.
    proposed_bytes: usize,
    /// The last height and the payload size of each dispatch that is not yet executed.
    unexecuted: VecDeque<(u64, u64)>,
    unexecuted_bytes: u64,
    next_tick_us: u64,
    next_expiry_us: u64,
    /// Since when this replica has known no leader.
    leaderless_since_us: Option<u64>,
    clock: ClockState,
    disk: DiskState,
    leadership_transfer: HandoverState,
    membership: MembershipState,
    resumption: Option<UnconfirmedResumption>,
    pause: PauseState,
}

impl ConsensusActor {
    pub(crate) fn new(context: Arc<Context>, consensus: Consensus<LogReader>, seed: u64) -> Self {
        Self {
            dispatched_height: context.history.get_height(),
            fanout: Fanout::new(context.replica_count()),
            context,
            consensus,
            epoch: (0, None),
            leader_state: None,
            submissions: PendingSubmissions::new(seed >> 1),
            reads: Reads::default(),
            identified_height: 0,
            proposed_bytes: 0,
            unexecuted: VecDeque::new(),
            unexecuted_bytes: 0,
            next_tick_us: 0,
            next_expiry_us: 0,
            leaderless_since_us: None,
            clock: ClockState::default(),
            disk: DiskState::default(),
            leadership_transfer: HandoverState::default(),
            membership: MembershipState::default(),
            resumption: None,
            pause: PauseState::default(),
        }
    }

    fn handle_message(&mut self, from: u8, message: ConsensusActorMessage, ports: &impl Ports) {
        match message {
            ConsensusActorMessage::Consensus(message) => {
                self.handle_consensus_message(from, None, message)
            }
            ConsensusActorMessage::ClusterConsensus(time_ms, message) => {
                self.handle_consensus_message(from, Some(time_ms), message)
            }
            ConsensusActorMessage::Clock(message) => {
                self.handle_clock_message(from, message, ports)
            }
            ConsensusActorMessage::Fitness(fitness) => self.handle_fitness(from, fitness, ports),
            ConsensusActorMessage::Starvation(percent) => {
                self.handle_starvation(from, percent, ports)
            }
            ConsensusActorMessage::Attestation(attestation) => {
                self.propose_attestation(attestation)
            }
            ConsensusActorMessage::Endorsement(number, signature) => {
                self.handle_endorsement(number, *signature)
            }
            ConsensusActorMessage::Answer(submission_id, response) => {
                self.submissions.handle_response(submission_id, response)
            }
            ConsensusActorMessage::GuardedForward { term, submission_id, mut submission, keys } => {
                submission.guarded_keys = keys.into();
                let message = ConsensusActorMessage::Forward { term, submission_id, submission };
                self.handle_message(from, message, ports);
            }
            ConsensusActorMessage::Forward { term, submission_id, submission } => {
                self.fanout.record_submission(from, ports.now().monotonic_us);
                self.receive_submission(term, (from, submission_id), submission, ports);
            }
        }
    }

    fn send_message(&mut self, to: u8, message: ConsensusActorMessage, ports: &impl Ports) {
        if to == self.context.replica() {
            self.handle_message(to, message, ports);
        } else {
            ports.send((to, PeerMessage::ConsensusActor(message)));
        }
    }

    fn send_response(&mut self, ((replica, submission_id), response): Answer, ports: &impl Ports) {
        self.send_message(replica, ConsensusActorMessage::Answer(submission_id, response), ports);
    }

    fn tick(&mut self, now: Now) {
        if now.monotonic_us >= self.next_tick_us {
            // Missed ticks are skipped: a stalled process has not seen its queued messages yet.
            self.next_tick_us = (self.next_tick_us + TICK_US).max(now.monotonic_us + TICK_US / 2);
            self.consensus.tick();
        }
        if now.monotonic_us >= self.next_expiry_us {
            self.next_expiry_us = now.monotonic_us + EXPIRY_INTERVAL_US;
            let cutoff_us = self.compute_expiry_cutoff_us(now.monotonic_us);
            self.submissions.fail_expired(cutoff_us);
            self.reads.drop_expired(cutoff_us);
        }
    }

    /// Returns the latest deadline that counts as expired. After a whole request timeout without a
    /// leader, all do: a client that stopped waiting could not tell that its write was never sent.
    fn compute_expiry_cutoff_us(&mut self, now_us: u64) -> u64 {
        if self.consensus.get_status().leader.is_some() {
            self.leaderless_since_us = None;
            return now_us;
        }
        let duration_us = now_us - *self.leaderless_since_us.get_or_insert(now_us);
        if duration_us >= self.context.settings.get_request_timeout_us() {
            u64::MAX
        } else {
            now_us
        }
    }

    /// Reacts to a change of term, leader or role, and returns the current status.
    fn update_role(&mut self, ports: &impl Ports) -> Status {
        let status = self.consensus.get_status();
        let previous = self.leader_state.as_ref().map(|(leadership, _)| *leadership);
        let is_same_epoch = self.epoch == (status.term, status.leader);
        if status.leader.is_some() && status.rejoin_wait.is_none() {
            self.context.joined_commit_index.get_or_init(|| status.commit_index);
        }
        *self.context.consensus_status.lock() = status;
        if is_same_epoch && previous.is_some() == status.is_leader {
            return status;
        }
        tracing::info!(status.term, status.leader, "the leadership changed");
        self.epoch = (status.term, status.leader);
        self.submissions.fail_sent();
        self.clock.confirmation_start_us = None;
        let leadership = Leadership { term: status.term, start_height: status.last_index };
        let leadership = status.is_leader.then_some(leadership);
        self.leader_state = leadership.map(|leadership| {
            (leadership, self.create_batcher(leadership.start_height, ports.now()))
        });
        ports.send(GatewayInput::Leadership(leadership));
        ports.send(MirrorInput::Leader { leader: status.leader, term: status.term, leadership });
        status
    }

    fn create_batcher(&self, last_height: u64, now: Now) -> Batcher {
        let Context { genesis, settings, limiter, .. } = &*self.context;
        let bandwidths_mbit = genesis
            .regions()
            .iter()
            .map(|region| settings.link_bandwidths_mbit.get(&region.name).copied().unwrap_or(0));
        let intake = Intake::new(limiter.clone(), last_height, bandwidths_mbit.collect());
        Batcher::new(self.context.region(), last_height, intake, now)
    }

    fn flush_consensus(&mut self, ports: &impl Ports) -> io::Result<()> {
        self.identify_cluster()?;
        let output = self.consensus.poll_output()?;
        if let Some(watermark) = output.watermark {
            ports.store_watermark(&StoredWatermark(watermark).encode())?;
        }
        if let Some(batch) = output.write {
            self.context.log_syncs.record_request(batch.number, ports.now().monotonic_us);
            ports.send(batch);
        }
        let (now_us, consensus) = (ports.now().monotonic_us, &self.consensus);
        self.fanout
            .observe(now_us, &consensus.get_status(), || consensus.list_non_quorum_followers());
        for (to, message) in output.messages {
            self.fanout.push(to, message.get_urgency(), message, now_us);
        }
        self.fanout.release(now_us, |to, message| {
            let message = match self.context.cluster_id.get_creation_time_ms() {
                Some(time_ms) => ConsensusActorMessage::ClusterConsensus(time_ms, message),
                None => ConsensusActorMessage::Consensus(message),
            };
            ports.send((to, PeerMessage::ConsensusActor(message)));
        });
        if let Some(grant) = output.read {
            self.reads.handle_grant(grant);
        }
        Ok(())
    }
}

impl Actor for ConsensusActor {
    type Input = ConsensusInput;

    fn handle(&mut self, input: ConsensusInput, ports: &impl Ports) -> io::Result<()> {
        self.identify_cluster()?;
        match input {
            ConsensusInput::Message(from, message) if self.context.is_suspended => {
                self.context.heard_replicas.lock().insert(from);
                // A gap that the candidate cannot fill needs a leader, whose election would
                // otherwise wait for this voter.
                if let ConsensusActorMessage::Consensus(message)
                | ConsensusActorMessage::ClusterConsensus(_, message) = message
                    && self.context.peers_lacking_gap.lock().contains(&from)
                    && let Some(index) = self.context.repair_commit_index
                    && let Some(reply) = message.create_abstention(self.context.incarnation, index)
                {
                    self.send_message(from, ConsensusActorMessage::Consensus(reply), ports);
                }
            }
            ConsensusInput::PeerVersion(replica, version) => {
                self.context.peer_versions.set_version(replica, version);
            }
            ConsensusInput::PeerOutdated(replica, is_outdated) => {
                self.context.peer_versions.set_outdated(replica, is_outdated);
            }
            ConsensusInput::PeerListening(replica, is_listening) => {
                self.consensus.set_connected(replica, is_listening);
            }
            // Dropping a reply fails the client's request.
            _ if self.context.is_suspended => {}
            ConsensusInput::Membership(input) => self.handle_membership_input(input, ports.now()),
            ConsensusInput::AttestDisk => self.attest_disk(),
            ConsensusInput::Message(from, message) => self.handle_message(from, message, ports),
            ConsensusInput::Disconnected(replica) => {
                self.consensus.handle_disconnect(replica);
                if self.epoch.1 == Some(replica) {
                    self.submissions.fail_sent();
                }
            }
            ConsensusInput::Persisted(number) => self.consensus.handle_persisted(number),
            ConsensusInput::Executed => {}
            ConsensusInput::Submit { submission, deadline_us, reply } => {
                self.submissions.insert(submission, deadline_us, reply);
            }
            ConsensusInput::Read { query, deadline_us } => {
                self.consensus.request_read(self.reads.insert(query, deadline_us));
            }
            ConsensusInput::CheckClock { reply, deadline_us } => {
                self.receive_reader(reply, deadline_us, ports.now());
            }
            ConsensusInput::Propose(leadership, command) => {
                self.receive_command(leadership, command, ports.now());
            }
        }
        Ok(())
    }

    fn poll(&mut self, ports: &impl Ports) -> io::Result<Option<u64>> {
        if self.context.is_suspended {
            return Ok(Some(ports.now().monotonic_us + 100 * TICK_US));
        }
        let now = ports.now();
        self.detect_pause(now);
        self.tick(now);
        self.poll_clock(now, ports);
        self.poll_membership(now, ports);
        loop {
            self.poll_disk(ports)?;
            self.poll_handover(ports);
            let status = self.update_role(ports);
            self.dispatch_committed(status, ports)?;
            if !self.poll_resumption(ports.now().monotonic_us) {
                self.forward_submissions(status, ports);
            }
            let probe_time_us = self.poll_clock_waiters(ports).unwrap_or(u64::MAX);
            let due_time_us = self.propose_blocks(ports.now(), ports).unwrap_or(u64::MAX);
            let due_time_us = due_time_us.min(probe_time_us);
            self.flush_consensus(ports)?;
            // Flushing can commit entries, change the role or grant reads.
            if self.consensus.get_status() == status
                && !self.reads.is_ready(self.get_answerable_height())
            {
                let release_time_us = self.fanout.get_wake_time_us().unwrap_or(u64::MAX);
                return Ok(Some(self.next_tick_us.min(due_time_us).min(release_time_us)));
            }
        }
    }
}
