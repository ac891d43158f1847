//! The ordering actor: it drives regional consensus, forwards submissions to the leader, forms
//! blocks on the leader, and passes committed blocks to the executor.

mod admission;
mod batcher;
mod disk;
mod fanout;
mod handover;
mod membership;
mod pacer;
mod reads;
mod seal_timer;
mod tickets;

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use zledger_consensus::{Consensus, Entry, Marker, Status};
use zledger_storage::LogReader;
use zledger_types::encoding::{Format, Tag};
use zledger_types::{Command, DiskAttestation, Now, Position, ReplicaSignature, Request};

use self::batcher::{Answer, Batcher};
use self::disk::DiskState;
use self::fanout::Fanout;
pub use self::membership::MembershipInput;
use self::membership::MembershipState;
use self::reads::Reads;
use self::tickets::{SubmitReply, Tickets};
use crate::context::Context;
use crate::executor::Query;
use crate::{Actor, ExecutorInput, GatewayInput, MirrorInput, PeerMessage, Ports};

/// The length of one consensus tick.
pub(crate) const TICK_US: u64 = 10_000;
/// Expiry scans everything that is pending, so it runs only this often.
pub(crate) const EXPIRY_INTERVAL_US: u64 = 50_000;
/// The most payload that may wait in the executor's queue.
const MAX_UNEXECUTED_BYTES: u64 = 2 << 20;
/// The largest block that another round may overlap: about 20 transfers. Behind a larger one, the
/// saved wait is not worth the smaller batches.
const MAX_OVERLAPPED_BYTES: usize = 1024;

/// An input of [`Node`].
pub enum NodeInput {
    /// A message from the replica with the index.
    Message(u8, NodeMessage),
    /// The connection with the replica closed.
    Disconnected(u8),
    /// The write batches up to this number are durable.
    Persisted(u64),
    /// The executor has advanced.
    Executed,
    /// Orders a submission. The reply follows its execution on this replica.
    Submit {
        /// The requests.
        submission: Submission,
        /// The monotonic time at which to give up.
        deadline_us: u64,
        /// Receives the position of each request.
        reply: SubmitReply,
    },
    /// Runs a query on a state that includes every block committed so far.
    Read {
        /// The query, which is dropped at the deadline.
        query: Query,
        /// The monotonic time at which to give up.
        deadline_us: u64,
    },
    /// Orders a command, unless the leadership has ended.
    Propose(Leadership, Command),
    /// An operator attested the disk.
    AttestDisk,
    /// An operator asks about the members, or for another leader.
    Membership(MembershipInput),
}

/// One uninterrupted period in which this replica accepts proposals.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Leadership {
    /// The regional term.
    pub term: u64,
    /// The end of the log when the period began.
    pub start_height: u64,
}

/// Requests whose keys are not in the chain up to `covered_height`, and whose sender's credential
/// is not revoked up to there.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Submission {
    pub(crate) covered_height: u64,
    pub(crate) requests: Vec<Request>,
}

/// Where the leader put a submission.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Placement {
    /// A block that was proposed after the submission arrived. No position is above it.
    height: u64,
    /// For each request, its position, or that of an earlier request with the same key.
    positions: Vec<Position>,
}

/// The reason why a submission has no positions. Only `Unknown` may have changed anything.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SubmitError {
    /// No leader was known by the deadline.
    NoLeader,
    /// The bank's share of the leader's queue is full.
    Overloaded,
    /// The leader cannot check all keys above `covered_height`.
    StaleLookup,
    /// The leader changed, or did not commit by the deadline.
    Unknown,
}

/// A message between the nodes of one region.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum NodeMessage {
    /// Part of the consensus protocol.
    Consensus(zledger_consensus::Message),
    /// A submission for the leader of `term`.
    Forward {
        /// The sender's term.
        term: u64,
        /// Identifies the submission at the sender.
        ticket: u64,
        /// The requests.
        submission: Submission,
    },
    /// The leader's answer to a `Forward` with the ticket.
    Answer(u64, Result<Placement, SubmitError>),
    /// An attestation for the leader to record.
    Attestation(Box<DiskAttestation>),
    /// A signature, for the leader, of the pending member set with the number.
    Endorsement(u32, Box<ReplicaSignature>),
}

/// The stored form of the rejoin marker.
#[derive(Serialize, Deserialize)]
pub(crate) struct StoredMarker(pub Marker);

impl Format for StoredMarker {
    const TAG: Tag = Tag::Marker;
}

/// The ordering actor.
pub struct Node {
    context: Arc<Context>,
    consensus: Consensus<LogReader>,
    /// The term and leader that `tickets` belong to.
    epoch: (u64, Option<u8>),
    leader_state: Option<(Leadership, Batcher)>,
    fanout: Fanout<zledger_consensus::Message>,
    tickets: Tickets,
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
    disk: DiskState,
    membership: MembershipState,
}

impl Node {
    pub(crate) fn new(context: Arc<Context>, consensus: Consensus<LogReader>, seed: u64) -> Self {
        Self {
            dispatched_height: context.history.get_height(),
            fanout: Fanout::new(context.replica_count()),
            context,
            consensus,
            epoch: (0, None),
            leader_state: None,
            tickets: Tickets::new(seed >> 1),
            reads: Reads::default(),
            proposed_bytes: 0,
            unexecuted: VecDeque::new(),
            unexecuted_bytes: 0,
            next_tick_us: 0,
            next_expiry_us: 0,
            disk: DiskState::default(),
            membership: MembershipState::default(),
        }
    }

    fn handle_message(&mut self, from: u8, message: NodeMessage, ports: &impl Ports) {
        match message {
            NodeMessage::Consensus(message) => self.consensus.handle_message(from, message),
            NodeMessage::Attestation(attestation) => self.propose_attestation(attestation),
            NodeMessage::Endorsement(number, signature) => {
                self.handle_endorsement(number, *signature)
            }
            NodeMessage::Answer(ticket, answer) => self.tickets.handle_answer(ticket, answer),
            NodeMessage::Forward { term, ticket, submission } => {
                self.fanout.record_submission(from, ports.now().monotonic_us);
                let result = match &mut self.leader_state {
                    Some((leadership, batcher)) if leadership.term == term => {
                        batcher.push_submission((from, ticket), submission, ports.now())
                    }
                    // The sender fails the ticket when it learns of the new term or leader.
                    _ => Ok(()),
                };
                if let Err(error) = result {
                    self.send_answer(((from, ticket), Err(error)), ports);
                }
            }
        }
    }

    fn send_message(&mut self, to: u8, message: NodeMessage, ports: &impl Ports) {
        if to == self.context.replica() {
            self.handle_message(to, message, ports);
        } else {
            ports.send((to, PeerMessage::Node(message)));
        }
    }

    fn send_answer(&mut self, ((replica, ticket), answer): Answer, ports: &impl Ports) {
        self.send_message(replica, NodeMessage::Answer(ticket, answer), ports);
    }

    fn tick(&mut self, now: Now) {
        if now.monotonic_us >= self.next_tick_us {
            // Missed ticks are skipped: a stalled process has not seen its queued messages yet.
            self.next_tick_us = (self.next_tick_us + TICK_US).max(now.monotonic_us + TICK_US / 2);
            self.consensus.tick();
        }
        if now.monotonic_us >= self.next_expiry_us {
            self.next_expiry_us = now.monotonic_us + EXPIRY_INTERVAL_US;
            self.tickets.fail_expired(now.monotonic_us);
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
        self.tickets.fail_sent();
        let leadership = Leadership { term: status.term, start_height: status.last_index };
        let leadership = status.is_leader.then_some(leadership);
        self.leader_state = leadership.map(|leadership| {
            (leadership, Batcher::new(self.context.region(), leadership.start_height, ports.now()))
        });
        ports.send(GatewayInput::Leadership(leadership));
        ports.send(MirrorInput::Leader { leader: status.leader, term: status.term, leadership });
        status
    }

    fn forward_submissions(&mut self, status: Status, ports: &impl Ports) {
        let Some(leader) = status.leader else { return };
        for (ticket, submission) in self.tickets.take_unsent() {
            let message = NodeMessage::Forward { term: status.term, ticket, submission };
            self.send_message(leader, message, ports);
        }
    }

    /// Batching is self-clocked: a round starts when the previous one is committed, or, with
    /// [`overlap_rounds`](crate::Settings::overlap_rounds), when only one small block is not.
    fn can_start_round(&self, last_index: u64) -> bool {
        let can_overlap =
            self.context.settings.overlap_rounds && self.proposed_bytes <= MAX_OVERLAPPED_BYTES;
        last_index <= self.dispatched_height + u64::from(can_overlap)
    }

    /// Proposes the blocks that are due, and returns when the next one may be.
    fn propose_blocks(&mut self, now: Now, ports: &impl Ports) -> Option<u64> {
        let last_index = self.consensus.get_status().last_index;
        let can_start_round = self.can_start_round(last_index);
        let (_, batcher) = self.leader_state.as_mut()?;
        batcher.advance(now, self.context.history.get_height());
        if !can_start_round {
            return None;
        }
        let due_time_us = batcher.get_due_time_us();
        if due_time_us > now.monotonic_us {
            return Some(due_time_us);
        }
        let (blocks, answers) = batcher.build_round(last_index + 1, now);
        for (height, block) in (last_index + 1..).zip(blocks) {
            let payload = block.encode();
            self.proposed_bytes = payload.len();
            let index = self.consensus.propose(payload.into());
            assert_eq!(index, Some(height), "a leader appends at the end of its log");
        }
        answers.into_iter().for_each(|answer| self.send_answer(answer, ports));
        None
    }

    fn flush_consensus(&mut self, ports: &impl Ports) -> io::Result<()> {
        let output = self.consensus.poll_output()?;
        if let Some(marker) = output.marker {
            ports.store_marker(&StoredMarker(marker).encode())?;
        }
        if let Some(batch) = output.write {
            ports.send(batch);
        }
        let (now_us, consensus) = (ports.now().monotonic_us, &self.consensus);
        self.fanout.observe(now_us, &consensus.get_status(), || consensus.list_spare_followers());
        for (to, message) in output.messages {
            self.fanout.push(to, message.get_urgency(), message, now_us);
        }
        self.fanout.release(now_us, |to, message| {
            ports.send((to, PeerMessage::Node(NodeMessage::Consensus(message))));
        });
        if let Some(grant) = output.read {
            self.reads.handle_grant(grant);
        }
        Ok(())
    }

    /// Passes committed blocks to the executor, followed by the queries that waited for them.
    fn dispatch_committed(&mut self, status: Status, ports: &impl Ports) -> io::Result<()> {
        let executed_height = self.context.history.get_height();
        while let Some((_, byte_count)) =
            self.unexecuted.pop_front_if(|(height, _)| *height <= executed_height)
        {
            self.unexecuted_bytes -= byte_count;
        }
        let mut entries = match MAX_UNEXECUTED_BYTES.saturating_sub(self.unexecuted_bytes) {
            0 => Vec::new(),
            window => self.consensus.take_committed(window.min(MAX_UNEXECUTED_BYTES / 4))?,
        };
        // A client is answered right after its own block, ahead of the heavy block of its round.
        if let Some(first) = entries.first()
            && let Some(height) = self.tickets.get_first_placed_height()
            && (first.index..first.index + entries.len() as u64 - 1).contains(&height)
        {
            let later = entries.split_off((height + 1 - first.index) as usize);
            self.dispatch(std::mem::replace(&mut entries, later), status, ports);
        }
        self.dispatch(entries, status, ports);
        Ok(())
    }

    fn dispatch(&mut self, entries: Vec<Entry>, status: Status, ports: &impl Ports) {
        if let Some(last) = entries.last() {
            self.dispatched_height = last.index;
            let byte_count = entries.iter().map(|entry| entry.payload.len() as u64 + 64).sum();
            self.unexecuted.push_back((last.index, byte_count));
            self.unexecuted_bytes += byte_count;
        }
        let height = self.get_answerable_height();
        let queries: Vec<_> =
            self.tickets.take_committed(height).chain(self.reads.take_ready(height)).collect();
        if !entries.is_empty() || !queries.is_empty() {
            let needs_reply = !entries.is_empty()
                && (status.is_leader || self.dispatched_height < status.commit_index);
            ports.send(ExecutorInput::Execute { entries, queries, needs_reply });
        }
    }
}

impl Actor for Node {
    type Input = NodeInput;

    fn handle(&mut self, input: NodeInput, ports: &impl Ports) -> io::Result<()> {
        match input {
            NodeInput::Message(from, _) if self.context.is_suspended => {
                self.context.heard_replicas.lock().insert(from);
            }
            // Dropping a reply fails the client's request.
            _ if self.context.is_suspended => {}
            NodeInput::Membership(input) => self.handle_membership_input(input, ports.now()),
            NodeInput::AttestDisk => self.attest_disk(),
            NodeInput::Message(from, message) => self.handle_message(from, message, ports),
            NodeInput::Disconnected(replica) => {
                self.consensus.handle_disconnect(replica);
                if self.epoch.1 == Some(replica) {
                    self.tickets.fail_sent();
                }
            }
            NodeInput::Persisted(number) => self.consensus.handle_persisted(number),
            NodeInput::Executed => {}
            NodeInput::Submit { submission, deadline_us, reply } => {
                self.tickets.insert(submission, deadline_us, reply);
            }
            NodeInput::Read { query, deadline_us } => {
                self.consensus.request_read(self.reads.insert(query, deadline_us));
            }
            NodeInput::Propose(leadership, command) => match &mut self.leader_state {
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
        self.tick(ports.now());
        self.poll_membership(ports.now(), ports);
        loop {
            self.poll_disk(ports)?;
            let status = self.update_role(ports);
            self.dispatch_committed(status, ports)?;
            self.forward_submissions(status, ports);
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
