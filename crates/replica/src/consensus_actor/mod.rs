//! The ordering actor: it drives regional consensus, forwards submissions to the leader, forms
//! blocks on the leader, and passes committed blocks to the executor.

mod admission;
mod batcher;
mod block_time;
mod cancellation_fence;
pub(crate) mod clock;
mod clock_check;
mod cluster;
mod deferral;
mod delivery;
mod disk;
mod dispatch;
mod epoch;
mod fanout;
mod intake;
mod leadership_transfer;
mod local_writes;
mod membership;
mod message;
mod openings;
mod pacer;
mod peak_schedule;
mod pending;
mod prefetch;
mod proposal;
mod reads;
mod recovery_quorum;
mod repeat_filter;
mod signing_point_timer;
mod write_fence;

use std::io;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use zledger_consensus::{Consensus, Status, Watermark};
use zledger_types::encoding::{Format, Tag};
use zledger_types::{Control, Now};

use self::batcher::{Answer, Batcher};
use self::block_time::ClockState;
pub use self::deferral::Deferral;
pub use self::delivery::Delivery;
use self::disk::DiskState;
use self::epoch::EpochState;
use self::fanout::Fanout;
use self::intake::Intake;
pub(crate) use self::intake::is_small;
use self::leadership_transfer::LeadershipTransferState;
pub use self::leadership_transfer::Reachability;
pub(crate) use self::leadership_transfer::Resource;
use self::local_writes::LossTracker;
pub use self::membership::MembershipInput;
use self::membership::MembershipState;
pub(crate) use self::membership::create_configuration;
pub use self::message::{
    AssignedPositions, ConsensusActorMessage, ConsensusInput, Leadership, Submission, SubmitError,
};
use self::pacer::Pacer;
use self::pending::PendingSubmissions;
use self::prefetch::{Distributor, PrefetchCache};
use self::reads::Reads;
pub(crate) use self::write_fence::HeadVerdict;
use self::write_fence::{ActiveWriteFence, PauseState};
use crate::context::Context;
use crate::epoch::EpochNotice;
use crate::log_loader::LogLoader;
use crate::settings::TICK_US;
use crate::{Actor, GatewayInput, MirrorInput, PeerMessage, Ports};

/// Expiry scans everything that is pending, so it runs only this often.
pub(crate) const EXPIRY_INTERVAL_US: u64 = 50_000;

/// The stored form of the rejoin watermark.
#[derive(Serialize, Deserialize)]
pub(crate) struct StoredWatermark(pub Watermark);

impl Format for StoredWatermark {
    const TAG: Tag = Tag::Marker;
}

/// The ordering actor.
pub struct ConsensusActor {
    context: Arc<Context>,
    consensus: Consensus<LogLoader>,
    log_loader: LogLoader,
    /// The term and leader that `submissions` belong to.
    epoch: (u64, Option<u8>),
    epoch_state: EpochState,
    leader_state: Option<(Leadership, Batcher)>,
    /// The last [`ConsensusActorMessage::NormalLatency`].
    normal_p99_us: Option<u64>,
    fanout: Fanout<zledger_consensus::Message>,
    distributor: Distributor,
    prefetch_cache: PrefetchCache,
    submissions: PendingSubmissions,
    reads: Reads,
    /// The last block that was passed to the executor.
    dispatched_height: u64,
    /// Whether the search for the cluster's creation time waits for an archived block.
    is_identification_pending: bool,
    /// The payload size of the last block that this replica proposed.
    proposed_bytes: usize,
    execution_window: dispatch::ExecutionWindow,
    next_tick_us: u64,
    next_expiry_us: u64,
    /// Since when this replica has known no leader.
    leaderless_since_us: Option<u64>,
    clock: ClockState,
    disk: DiskState,
    leadership_transfer: LeadershipTransferState,
    membership: MembershipState,
    write_fence: Option<ActiveWriteFence>,
    losses: LossTracker,
    fence: cancellation_fence::FenceTracker,
    pause: PauseState,
    consent: recovery_quorum::ConsentState,
}

impl ConsensusActor {
    pub(crate) fn new(
        context: Arc<Context>,
        consensus: Consensus<LogLoader>,
        log_loader: LogLoader,
        executed_term: u64,
        seed: u64,
    ) -> Self {
        Self {
            dispatched_height: context.history.get_height(),
            fence: cancellation_fence::FenceTracker::new(context.history.get_height()),
            epoch_state: EpochState::new(context.health.get_epoch().start.id, executed_term),
            fanout: Fanout::new(context.replica_count()),
            context,
            consensus,
            log_loader,
            epoch: (0, None),
            leader_state: None,
            normal_p99_us: None,
            distributor: Distributor::new(0),
            prefetch_cache: PrefetchCache::default(),
            submissions: PendingSubmissions::new(seed >> 1),
            reads: Reads::default(),
            is_identification_pending: false,
            proposed_bytes: 0,
            execution_window: dispatch::ExecutionWindow::default(),
            next_tick_us: 0,
            next_expiry_us: 0,
            leaderless_since_us: None,
            clock: ClockState::default(),
            disk: DiskState::default(),
            leadership_transfer: LeadershipTransferState::default(),
            membership: MembershipState::default(),
            write_fence: None,
            losses: LossTracker::new(executed_term),
            pause: PauseState::default(),
            consent: recovery_quorum::ConsentState::default(),
        }
    }

    fn handle_message(&mut self, from: u8, message: ConsensusActorMessage, ports: &impl Ports) {
        match message {
            ConsensusActorMessage::Consensus(message) => {
                self.handle_consensus_message(from, None, message)
            }
            ConsensusActorMessage::ClusterConsensus(tag, message) => {
                self.handle_consensus_message(from, Some(tag), message)
            }
            ConsensusActorMessage::Clock(message) => {
                self.handle_clock_message(from, message, ports)
            }
            ConsensusActorMessage::ReplicaHealth(replica_health) => {
                self.handle_replica_health(from, replica_health, ports)
            }
            ConsensusActorMessage::Starvation(percent) => {
                self.handle_starvation(from, percent, ports)
            }
            ConsensusActorMessage::Receiving => self.consensus.handle_progress(from),
            ConsensusActorMessage::NormalLatency(p99_us) => self.normal_p99_us = Some(p99_us),
            // `handle` takes it, because it can end the actor.
            ConsensusActorMessage::Epoch(_) => {}
            ConsensusActorMessage::Attestation(attestation) => {
                self.propose_control(Control::RecordAttestation(attestation))
            }
            ConsensusActorMessage::Prefetch(message) => {
                self.handle_prefetch_message(from, message, ports)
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
            ConsensusActorMessage::Forward { term, submission_id, mut submission } => {
                // A driver need not encode messages, and another replica's clock means nothing here.
                submission.queued_at_us.take_if(|_| from != self.context.replica());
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

    /// Returns the index that the log of `candidate` must reach, if this suspended replica lets it be
    /// elected. An installing replica is behind, and a gap that `candidate` cannot fill needs a leader.
    fn find_abstention_index(&self, candidate: u8) -> Option<u64> {
        let participation = &self.context.participation;
        let lacks_gap = self.context.call_actor.get().peers_lacking_gap.contains(&candidate);
        let repair_index = participation.repair_commit_index.filter(|_| lacks_gap);
        participation.is_installing.then_some(0).or(repair_index)
    }

    fn send_response(&mut self, ((replica, submission_id), response): Answer, ports: &impl Ports) {
        self.send_message(replica, ConsensusActorMessage::Answer(submission_id, response), ports);
    }

    fn propose_control(&mut self, control: Control) {
        if let Some((_, batcher)) = &mut self.leader_state {
            batcher.push_control(control);
        }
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
        self.context.consensus_actor.update(|published| {
            published.consensus = status;
            published.is_epoch_open = self.epoch_state.is_open;
            if status.leader.is_some() && status.rejoin_wait.is_none() {
                published.joined_commit_index.get_or_insert(status.commit_index);
            }
        });
        if is_same_epoch && previous.is_some() == status.is_leader {
            return status;
        }
        tracing::info!(status.term, status.leader, "the leadership changed");
        self.epoch = (status.term, status.leader);
        self.submissions.fail_sent();
        self.distributor = Distributor::new(status.term);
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
        let pacer = Pacer::new(now.monotonic_us, self.normal_p99_us);
        let mut batcher = Batcher::new(self.context.region(), last_height, intake, pacer, now);
        batcher.head_secret = batcher::HeadSecretProposal::new(&self.context.signer);
        batcher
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
        self.fanout.record_status(now_us, &consensus.get_status(), || {
            consensus.list_non_quorum_followers()
        });
        for (to, message) in output.messages {
            self.fanout.push(to, message.get_urgency(), message, now_us);
        }
        let tag = self.context.cluster_id.get_tag();
        let mut is_writing_to_leader = false;
        self.fanout.release_messages(now_us, |to, message| {
            is_writing_to_leader |= self.epoch.1 == Some(to);
            let message = self.distributor.compact_message(to, tag, message);
            ports.send((to, PeerMessage::ConsensusActor(message)));
        });
        self.acknowledge_channel_batches(is_writing_to_leader, now_us, ports);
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
            ConsensusInput::Recovery { step, reply } => {
                _ = reply.send(self.run_recovery_step(step)?)
            }
            ConsensusInput::Message(_, ConsensusActorMessage::Epoch(record)) => {
                let notice = EpochNotice { record: *record, is_open: true, has_leader: false };
                self.handle_epoch_notice(notice)?;
            }
            ConsensusInput::EpochProbe(notices) => self.handle_epoch_probe(notices)?,
            ConsensusInput::Message(from, message)
                if self.context.participation.is_ignoring_peers() =>
            {
                let is_from_leader = match &message {
                    ConsensusActorMessage::Consensus(message)
                    | ConsensusActorMessage::ClusterConsensus(_, message) => {
                        message.is_from_leader()
                    }
                    _ => false,
                };
                self.context.participation.record_ignored_message(from, is_from_leader);
                // An election without a proven quorum would otherwise wait for this voter.
                if let ConsensusActorMessage::Consensus(message)
                | ConsensusActorMessage::ClusterConsensus(_, message) = message
                    && let Some(index) = self.find_abstention_index(from)
                    && let Some(reply) = message.create_abstention(self.context.incarnation, index)
                {
                    let cluster_id = &self.context.cluster_id;
                    let reply = match cluster_id.get_tag().filter(|_| cluster_id.get_epoch_id() > 0)
                    {
                        Some(tag) => ConsensusActorMessage::ClusterConsensus(tag, reply),
                        None => ConsensusActorMessage::Consensus(reply),
                    };
                    self.send_message(from, reply, ports);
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
            _ if self.context.participation.is_suspended() => {}
            ConsensusInput::Membership(input) => self.handle_membership_input(input, ports.now()),
            ConsensusInput::Message(from, message) => self.handle_message(from, message, ports),
            ConsensusInput::PartialMessage(replica) => {
                self.consensus.handle_progress(replica);
                if self.consensus.get_status().leader == Some(replica) {
                    self.send_message(replica, ConsensusActorMessage::Receiving, ports);
                }
            }
            ConsensusInput::Disconnected(replica) => {
                self.consensus.handle_disconnect(replica);
                self.distributor.remove_follower(replica);
                if self.epoch.1 == Some(replica) {
                    self.submissions.fail_sent();
                }
            }
            ConsensusInput::Persisted(number) => self.consensus.handle_persisted(number),
            ConsensusInput::LogLoaded => {}
            ConsensusInput::Executed { height, time_us } => {
                if let Some((_, batcher)) = &mut self.leader_state {
                    batcher.record_execution(height, time_us);
                }
            }
            ConsensusInput::Submit { submission, deadline_us, reply } => {
                self.submissions.insert(submission, deadline_us, reply);
            }
            ConsensusInput::Read { query, deadline_us } => {
                self.consensus.request_read(self.reads.insert(query, deadline_us));
            }
            ConsensusInput::CheckClock { reply, deadline_us } => {
                self.receive_reader(reply, deadline_us, ports.now());
            }
            ConsensusInput::ProposeControl(control) => self.propose_control(control),
            ConsensusInput::Propose(leadership, _)
            | ConsensusInput::Deliver(leadership, _)
            | ConsensusInput::DiscardDeliveries(leadership, _)
                if self.leader_state.as_ref().is_none_or(|(current, _)| *current != leadership) => {
            }
            ConsensusInput::Propose(_, control) => self.propose_control(control),
            ConsensusInput::Deliver(leadership, delivery) => {
                self.receive_delivery(leadership, delivery, ports.now())
            }
            ConsensusInput::DiscardDeliveries(_, source) => {
                self.discard_waiting_deliveries(source);
                self.distributor.discard_deliveries(source);
                if let Some((_, batcher)) = &mut self.leader_state {
                    batcher.discard_deliveries(source);
                }
            }
        }
        Ok(())
    }

    fn poll(&mut self, ports: &impl Ports) -> io::Result<Option<u64>> {
        if self.context.participation.is_suspended() {
            return Ok(Some(ports.now().monotonic_us + 100 * TICK_US));
        }
        let now = ports.now();
        self.detect_pause(now);
        self.tick(now);
        self.poll_clock(now, ports);
        self.poll_membership(now, ports);
        self.announce_epoch(ports);
        loop {
            self.poll_disk()?;
            self.poll_leadership_transfer(ports);
            let status = self.update_role(ports);
            self.dispatch_committed(status, ports)?;
            self.poll_recovery_quorum(status)?;
            if !self.poll_write_fence(ports.now().monotonic_us) {
                self.forward_submissions(status, ports);
            }
            let probe_time_us = self.poll_clock_waiters(ports).unwrap_or(u64::MAX);
            self.distribute_channel_batches(now.monotonic_us, ports);
            let due_time_us = self.propose_blocks(ports.now(), ports).unwrap_or(u64::MAX);
            let due_time_us = due_time_us.min(probe_time_us);
            self.share_normal_latency(ports);
            self.flush_consensus(ports)?;
            self.log_loader.start_loads(&self.context.reads, ports);
            // Flushing can commit entries, change the role or grant reads.
            if self.consensus.get_status() == status
                && !self.reads.is_ready(self.get_answerable_height())
            {
                let wake_times_us = [
                    self.fanout.get_wake_time_us(),
                    self.distributor.get_wake_time_us(),
                    self.prefetch_cache.get_wake_time_us(),
                ];
                let time_us = self.next_tick_us.min(due_time_us);
                return Ok(Some(wake_times_us.into_iter().flatten().fold(time_us, u64::min)));
            }
        }
    }
}
