//! The ordering actor: it drives regional consensus, forwards submissions to the leader, forms
//! blocks on the leader, and passes committed blocks to the executor.

mod admission;
mod batcher;
mod block_time;
pub(crate) mod clock;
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
pub use self::membership::MembershipInput;
use self::membership::MembershipState;
pub use self::message::{
    AssignedPositions, ConsensusActorMessage, ConsensusInput, Leadership, Submission, SubmitError,
};
use self::pending::PendingSubmissions;
use self::reads::Reads;
pub(crate) use self::resumption::HeadVerdict;
use self::resumption::UnconfirmedResumption;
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
    /// The payload size of the last block that this replica proposed.
    proposed_bytes: usize,
    /// The last height and the payload size of each dispatch that is not yet executed.
    unexecuted: VecDeque<(u64, u64)>,
    unexecuted_bytes: u64,
    next_tick_us: u64,
    next_expiry_us: u64,
    clock: ClockState,
    disk: DiskState,
    membership: MembershipState,
    resumption: Option<UnconfirmedResumption>,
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
            proposed_bytes: 0,
            unexecuted: VecDeque::new(),
            unexecuted_bytes: 0,
            next_tick_us: 0,
            next_expiry_us: 0,
            clock: ClockState::default(),
            disk: DiskState::default(),
            membership: MembershipState::default(),
            resumption: None,
        }
    }

    fn handle_message(&mut self, from: u8, message: ConsensusActorMessage, ports: &impl Ports) {
        match message {
            ConsensusActorMessage::Consensus(message) => {
                self.consensus.handle_message(from, message)
            }
            ConsensusActorMessage::Clock(message) => {
                self.handle_clock_message(from, message, ports)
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
            ConsensusActorMessage::Forward { term, submission_id, submission } => {
                self.fanout.record_submission(from, ports.now().monotonic_us);
                let result = match &mut self.leader_state {
                    Some((leadership, batcher)) if leadership.term == term => {
                        batcher.push_submission((from, submission_id), submission, ports.now())
                    }
                    // The sender fails the submission when it learns of the new term or leader.
                    _ => Ok(()),
                };
                if let Err(error) = result {
                    self.send_response(((from, submission_id), Err(error)), ports);
                }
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
        let is_limited = matches!(response, Err(SubmitError::Limited(_)));
        self.send_message(replica, ConsensusActorMessage::Answer(submission_id, response), ports);
        // A replica of protocol version 1 gets only this second answer, and any other ignores it.
        if is_limited {
            self.send_response(((replica, submission_id), Err(SubmitError::Overloaded)), ports);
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
            self.submissions.fail_expired(now.monotonic_us);
            self.reads.drop_expired(now.monotonic_us);
        }
    }

    /// Reacts to a change of term, leader or role, and returns the current status.
    fn update_role(&mut self, ports: &impl Ports) -> Status {
        let status = self.consensus.get_status();
        let previous = self.leader_state.as_ref().map(|(leadership, _)| *leadership);
        let is_same_epoch = self.epoch == (status.term, status.leader);
        *self.context.consensus_status.lock() = status;
        if is_same_epoch && previous.is_some() == status.is_leader {
            return status;
        }
        tracing::info!(status.term, status.leader, "the leadership changed");
        self.epoch = (status.term, status.leader);
        self.submissions.fail_sent();
        self.clock.leadership_start_us = ports.now().monotonic_us;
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
        let output = self.consensus.poll_output()?;
        if let Some(watermark) = output.watermark {
            ports.store_watermark(&StoredWatermark(watermark).encode())?;
        }
        if let Some(batch) = output.write {
            ports.send(batch);
        }
        let (now_us, consensus) = (ports.now().monotonic_us, &self.consensus);
        self.fanout
            .observe(now_us, &consensus.get_status(), || consensus.list_non_quorum_followers());
        for (to, message) in output.messages {
            self.fanout.push(to, message.get_urgency(), message, now_us);
        }
        self.fanout.release(now_us, |to, message| {
            ports
                .send((to, PeerMessage::ConsensusActor(ConsensusActorMessage::Consensus(message))));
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
        match input {
            ConsensusInput::Message(from, _) if self.context.is_suspended => {
                self.context.heard_replicas.lock().insert(from);
            }
            ConsensusInput::PeerVersion(replica, version) => {
                self.context.peer_versions.set_version(replica, version);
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
            ConsensusInput::Propose(leadership, command) => match &mut self.leader_state {
                Some((current, batcher)) if *current == leadership => batcher.push_command(command),
                _ => {}
            },
        }
        Ok(())
    }

    fn poll(&mut self, ports: &impl Ports) -> io::Result<Option<u64>> {
        if self.context.is_suspended {
            return Ok(Some(ports.now().monotonic_us + 100 * TICK_US));
        }
        let now = ports.now();
        self.tick(now);
        self.poll_clock(now, ports);
        self.poll_membership(now, ports);
        loop {
            self.poll_disk(ports)?;
            let status = self.update_role(ports);
            self.dispatch_committed(status, ports)?;
            if !self.poll_resumption(ports.now().monotonic_us) {
                self.forward_submissions(status, ports);
            }
            let due_time_us = self.propose_blocks(ports.now(), ports).unwrap_or(u64::MAX);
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
