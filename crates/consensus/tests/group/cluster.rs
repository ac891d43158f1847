//! Drives a group. A tick has several steps; by default a message or a sync takes one step.

use std::cell::{RefCell, RefMut};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::ops::RangeInclusive;
use std::rc::Rc;

use bytes::Bytes;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use zledger_consensus::{
    Config, Consensus, DiskOrigin, Message, Recovered, RecoveryQuorum, RejoinConfig, Status,
    Watermark, WriteBatch,
};

use crate::checker::Checker;
use crate::disk::{Disk, SharedDisk};

pub const STEPS_PER_TICK: u64 = 5;

#[derive(Clone, Debug)]
pub struct Options {
    pub member_count: u8,
    pub seed: u64,
    /// `None` disables rejoin.
    pub tolerated_rollbacks: Option<u8>,
    pub heartbeat_ticks: u32,
    pub election_ticks: u32,
    pub max_message_bytes: u64,
    pub max_inflight_messages: usize,
    pub cache_bytes: u64,
    pub detects_silence: bool,
    pub recovery_quorum: Option<RecoveryQuorum>,
}

impl Options {
    pub fn new(member_count: u8) -> Self {
        Self {
            member_count,
            seed: 1,
            tolerated_rollbacks: Some(1),
            heartbeat_ticks: 5,
            election_ticks: 30,
            max_message_bytes: 4096,
            max_inflight_messages: 16,
            cache_bytes: 16_384,
            detects_silence: crate::DETECTS_SILENCE,
            recovery_quorum: None,
        }
    }
}

/// Probabilities per message, and per step for syncs.
#[derive(Clone, Copy, Debug, Default)]
pub struct Faults {
    pub loss: f64,
    pub duplication: f64,
    /// A delayed message takes up to several election timeouts.
    pub delay: f64,
    /// Added to the delay of every message.
    pub latency_steps: u64,
    pub slow_sync: f64,
    /// That an unsynced batch reaches the disk, whole or in part, when its process crashes.
    pub unsynced_survival: f64,
}

pub struct Member {
    pub disk: SharedDisk,
    pub watermark: Option<Watermark>,
    pub recorded_voters: Option<zledger_consensus::RecordedVoters>,
    pub recorded_commit: Option<zledger_consensus::LogPosition>,
    pub process: Option<Process>,
    pub is_sync_stalled: bool,
    /// The range of the extra steps that a sync takes. It covers the batches issued before its start.
    pub sync_steps: Option<RangeInclusive<u64>>,
}

impl Member {
    fn new(origin: DiskOrigin) -> Self {
        let disk = SharedDisk(Rc::new(RefCell::new(Disk::format(origin))));
        Self {
            disk,
            watermark: None,
            recorded_voters: None,
            recorded_commit: None,
            process: None,
            is_sync_stalled: false,
            sync_steps: None,
        }
    }
}

pub struct Process {
    pub consensus: Consensus<SharedDisk>,
    pub applied_index: u64,
    /// Each read id with the highest index applied anywhere at its request.
    pub pending_reads: VecDeque<(u64, u64)>,
    incarnation: u64,
    next_read_id: u64,
    unsynced: VecDeque<WriteBatch>,
    /// The step at which the sync in progress ends, and the number of batches that it covers.
    sync: Option<(u64, usize)>,
}

#[derive(Clone)]
pub struct Packet {
    pub from: u8,
    pub to: u8,
    pub message: Message,
}

pub struct Cluster {
    pub options: Options,
    pub faults: Faults,
    pub random: Xoshiro256PlusPlus,
    pub members: Vec<Member>,
    pub checker: Checker,
    /// Messages from the first member of a pair to the second are dropped.
    pub cut_links: BTreeSet<(u8, u8)>,
    /// Collects all sent messages while it is `Some`.
    pub capture: Option<Vec<Packet>>,
    pub step_count: u64,
    /// Packets by the step of their delivery.
    pub network: BTreeMap<u64, Vec<Packet>>,
    trace: DefaultHasher,
    proposal_count: u64,
}

impl Cluster {
    /// Creates a group in which no member runs.
    pub fn format(options: Options) -> Self {
        Self {
            faults: Faults::default(),
            random: Xoshiro256PlusPlus::seed_from_u64(options.seed),
            members: (0..options.member_count).map(|_| Member::new(DiskOrigin::Existing)).collect(),
            checker: Checker::default(),
            cut_links: BTreeSet::new(),
            capture: None,
            step_count: 0,
            network: BTreeMap::new(),
            trace: DefaultHasher::new(),
            proposal_count: 0,
            options,
        }
    }

    /// Creates a group in which all members are recovered and have applied one proposal.
    pub fn start(options: Options) -> Self {
        let mut cluster = Self::format(options);
        cluster.start_members(&cluster.list_members());
        cluster.assert_convergence();
        cluster
    }

    /// Starts a member that is in no configuration yet, and returns its index.
    pub fn add_member(&mut self) -> u8 {
        self.members.push(Member::new(DiskOrigin::Replaced));
        let member = self.members.len() as u8 - 1;
        self.start_members(&[member]);
        member
    }

    pub fn list_members(&self) -> Vec<u8> {
        (0..self.members.len() as u8).collect()
    }

    pub fn list_running(&self) -> Vec<u8> {
        self.list_members().into_iter().filter(|&member| self.is_running(member)).collect()
    }

    pub fn is_running(&self, member: u8) -> bool {
        self.members[usize::from(member)].process.is_some()
    }

    pub fn get_member(&mut self, member: u8) -> &mut Member {
        &mut self.members[usize::from(member)]
    }

    pub fn get_process(&mut self, member: u8) -> &mut Process {
        self.get_member(member).process.as_mut().expect("member is running")
    }

    pub fn get_disk(&self, member: u8) -> RefMut<'_, Disk> {
        self.members[usize::from(member)].disk.0.borrow_mut()
    }

    pub fn get_status(&self, member: u8) -> Status {
        let process = self.members[usize::from(member)].process.as_ref();
        process.expect("member is running").consensus.get_status()
    }

    pub fn get_trace_hash(&self) -> u64 {
        self.trace.finish()
    }

    /// Returns the leader with the highest term.
    pub fn find_leader(&self) -> Option<u8> {
        let leaders =
            self.list_running().into_iter().filter(|&member| self.get_status(member).is_leader);
        leaders.max_by_key(|&leader| self.get_status(leader).term)
    }

    /// Returns the leader and all other members.
    pub fn get_roles(&self) -> (u8, Vec<u8>) {
        let leader = self.find_leader().expect("group has a leader");
        (leader, self.list_members().into_iter().filter(|&member| member != leader).collect())
    }

    /// Starts those of `members` that are not running.
    pub fn start_members(&mut self, members: &[u8]) {
        for &member in members {
            if !self.is_running(member) {
                self.get_member(member).process = Some(self.create_process(member));
                self.poll_member(member);
            }
        }
    }

    /// Ends processes. Watermarks survive. Unsynced writes are lost, apart from a possibly torn
    /// prefix.
    pub fn crash_members(&mut self, members: &[u8]) {
        for &member in members {
            let process = self.get_member(member).process.take();
            for mut batch in process.into_iter().flat_map(|process| process.unsynced) {
                if !self.random.random_bool(self.faults.unsynced_survival) {
                    break;
                }
                if self.random.random_bool(0.5) {
                    let entry_count = self.random.random_range(0..=batch.entries.len());
                    batch.entries.truncate(entry_count);
                    self.get_disk(member).write(batch);
                    break;
                }
                self.get_disk(member).write(batch);
            }
        }
    }

    pub fn cut_power(&mut self, members: &[u8]) {
        self.crash_members(members);
        members.iter().for_each(|&member| self.get_member(member).watermark = None);
    }

    /// Crashes `member` and replaces its disk.
    pub fn replace_disk(&mut self, member: u8, disk: Disk) {
        self.crash_members(&[member]);
        *self.get_disk(member) = disk;
    }

    /// Cuts the links between `side` and all other members, and heals the rest.
    pub fn partition(&mut self, side: &[u8]) {
        let members = self.list_members();
        let links = members.iter().flat_map(|&from| members.iter().map(move |&to| (from, to)));
        self.cut_links =
            links.filter(|(from, to)| side.contains(from) != side.contains(to)).collect();
    }

    /// Proposes a unique payload of `byte_count` bytes, at least 8.
    pub fn propose(&mut self, member: u8, byte_count: usize) -> Option<u64> {
        self.proposal_count += 1;
        let mut payload = self.proposal_count.to_le_bytes().to_vec();
        payload.resize(byte_count, 0);
        self.get_process(member).consensus.propose(Bytes::from(payload))
    }

    pub fn request_read(&mut self, member: u8) {
        let committed_index = self.checker.committed.len() as u64;
        let process = self.get_process(member);
        process.consensus.request_read(process.next_read_id);
        process.pending_reads.push_back((process.next_read_id, committed_index));
        process.next_read_id += 1;
    }

    /// Drops a packet between members that are now in different epochs.
    pub fn deliver_packet(&mut self, Packet { from, to, message }: Packet) {
        let find_epoch_id =
            |it: u8| Some(self.members.get(usize::from(it))?.disk.0.borrow().epoch.id);
        if find_epoch_id(from).is_some_and(|id| Some(id) != find_epoch_id(to)) {
            return;
        }
        if let Some(Member { process: Some(process), .. }) = self.members.get_mut(usize::from(to)) {
            process.consensus.handle_message(from, message);
        }
    }

    pub fn run_step(&mut self) {
        self.step_count += 1;
        for packet in self.network.remove(&self.step_count).unwrap_or_default() {
            if !self.cut_links.contains(&(packet.from, packet.to)) {
                self.deliver_packet(packet);
            }
        }
        for member in self.list_running() {
            if (self.step_count + u64::from(member)).is_multiple_of(STEPS_PER_TICK) {
                self.get_process(member).consensus.tick();
            }
            self.sync_disk(member);
            self.poll_member(member);
        }
    }

    pub fn run_ticks(&mut self, tick_count: u64) {
        (0..tick_count * STEPS_PER_TICK).for_each(|_| self.run_step());
    }

    /// Runs until `condition` holds, for at most 50 election timeouts. Returns the step count.
    #[track_caller]
    pub fn wait_until(&mut self, mut condition: impl FnMut(&mut Self) -> bool) -> u64 {
        for step_count in 0..50 * u64::from(self.options.election_ticks) * STEPS_PER_TICK {
            if condition(self) {
                return step_count;
            }
            self.run_step();
        }
        let statuses: Vec<_> =
            self.list_running().iter().map(|&member| self.get_status(member)).collect();
        panic!("timeout with {:?}: {statuses:#?}", self.options);
    }

    /// Retries a proposal until a new one commits. Returns its index.
    #[track_caller]
    pub fn commit_proposal(&mut self) -> u64 {
        let mut attempt = None;
        self.wait_until(|cluster| {
            let Some(leader) = cluster.find_leader() else { return false };
            let term = cluster.get_status(leader).term;
            if attempt.is_none_or(|(_, attempt_term)| attempt_term != term) {
                attempt = cluster.propose(leader, 8).map(|index| (index, term));
            }
            attempt.is_some_and(|(index, _)| cluster.get_process(leader).applied_index >= index)
        });
        attempt.expect("a proposal committed").0
    }

    /// Asserts safety so far, and that every running member becomes recovered, applies a new
    /// proposal and gets its reads granted.
    #[track_caller]
    pub fn assert_convergence(&mut self) {
        let index = self.commit_proposal();
        for member in self.list_running() {
            self.request_read(member);
            self.wait_until(|cluster| {
                let is_recovered = cluster.get_status(member).is_recovered;
                let process = cluster.get_process(member);
                is_recovered && process.applied_index >= index && process.pending_reads.is_empty()
            });
        }
        // The leader learns the followers' trust from their next heartbeat replies.
        self.run_ticks(u64::from(self.options.heartbeat_ticks) + 1);
        assert_eq!(self.checker.violation, None, "{:?}", self.options);
    }

    /// Asserts that no member becomes or stays the leader within 10 election timeouts.
    #[track_caller]
    pub fn assert_leaderless(&mut self) {
        let term_count = self.checker.leaders.len();
        self.run_ticks(10 * u64::from(self.options.election_ticks));
        assert_eq!((self.find_leader(), self.checker.leaders.len()), (None, term_count));
    }

    fn create_process(&mut self, member: u8) -> Process {
        let Member { disk, watermark, .. } = &self.members[usize::from(member)];
        let Disk { origin, hard_state, epoch, .. } = *disk.0.borrow();
        let last_index = disk.0.borrow().entries.len() as u64;
        let incarnation = self.random.random();
        let config = Config {
            member,
            member_count: self.options.member_count,
            heartbeat_ticks: self.options.heartbeat_ticks,
            election_ticks: self.options.election_ticks,
            max_message_bytes: self.options.max_message_bytes,
            max_inflight_messages: self.options.max_inflight_messages,
            cache_bytes: self.options.cache_bytes,
            seed: self.random.random(),
            epoch,
            rejoin: self.options.tolerated_rollbacks.map(|tolerated_rollbacks| RejoinConfig {
                incarnation,
                watermark: *watermark,
                tolerated_rollbacks,
                recorded_voters: self.members[usize::from(member)].recorded_voters,
                recorded_commit: self.members[usize::from(member)].recorded_commit,
                disk: origin,
            }),
        };
        let checked_index = hard_state.commit_index.min(self.checker.committed.len() as u64);
        let applied_index = self.random.random_range(0..=checked_index);
        let recovered = Recovered { hard_state, last_index, applied_index };
        let mut consensus = Consensus::new(config, recovered, disk.clone()).unwrap();
        if self.options.detects_silence {
            consensus.enable_silence_detection();
        }
        consensus.set_recovery_quorum(self.options.recovery_quorum);
        Process {
            consensus,
            applied_index,
            pending_reads: VecDeque::new(),
            incarnation,
            next_read_id: 0,
            unsynced: VecDeque::new(),
            sync: None,
        }
    }

    /// Makes writes durable. A slow sync completes only a prefix of them, often none.
    fn sync_disk(&mut self, member: u8) {
        let Member { disk, process, is_sync_stalled, sync_steps, .. } =
            &mut self.members[usize::from(member)];
        let Some(process) = process.as_mut().filter(|_| !*is_sync_stalled) else { return };
        let mut batch_count = usize::MAX;
        if let Some(steps) = sync_steps {
            if process.sync.is_none() && !process.unsynced.is_empty() {
                let end_step = self.step_count + self.random.random_range(steps.clone());
                process.sync = Some((end_step, process.unsynced.len()));
            }
            batch_count = process.sync.take_if(|it| it.0 <= self.step_count).map_or(0, |it| it.1);
        }
        while batch_count > 0
            && !self.random.random_bool(self.faults.slow_sync)
            && let Some(batch) = process.unsynced.pop_front()
        {
            batch_count -= 1;
            let number = batch.number;
            disk.0.borrow_mut().write(batch);
            process.consensus.handle_persisted(number);
        }
    }

    fn poll_member(&mut self, from: u8) {
        let member = &mut self.members[usize::from(from)];
        let process = member.process.as_mut().expect("member is running");
        let output = process.consensus.poll_output().unwrap();
        member.watermark = output.watermark.or(member.watermark);
        process.unsynced.extend(output.write);
        let status = process.consensus.get_status();
        if let Some(index) = process.consensus.get_conflict_index() {
            self.checker.report_conflict(index);
        }
        if status.is_leader {
            self.checker.check_leader(status.term, process.incarnation);
        }
        while let Some(grant) = output.read
            && let Some((_, index)) =
                process.pending_reads.pop_front_if(|read| read.0 <= grant.read_id)
        {
            assert!(status.is_recovered, "an unproven member got a read grant");
            self.checker.check_read(grant.index, index);
        }
        let batches = std::iter::from_fn(|| {
            let entries = process.consensus.take_committed(self.options.max_message_bytes).unwrap();
            (!entries.is_empty()).then_some(entries)
        });
        for entry in batches.flatten() {
            process.applied_index += 1;
            assert_eq!(entry.index, process.applied_index);
            self.checker.check_applied(entry);
        }
        for (to, message) in output.messages {
            self.transmit_packet(Packet { from, to, message });
        }
    }

    fn transmit_packet(&mut self, packet: Packet) {
        (self.step_count, packet.from, packet.to, &packet.message).hash(&mut self.trace);
        if let Some(capture) = &mut self.capture {
            capture.push(packet.clone());
        }
        let copy_count = usize::from(!self.random.random_bool(self.faults.loss))
            + usize::from(self.random.random_bool(self.faults.duplication));
        for packet in std::iter::repeat_n(packet, copy_count) {
            let mut delay = 1 + self.faults.latency_steps;
            if self.random.random_bool(self.faults.delay) {
                let limit = 8 * u64::from(self.options.election_ticks) * STEPS_PER_TICK;
                delay += self.random.random_range(0..limit) >> self.random.random_range(0..6);
            }
            self.network.entry(self.step_count + delay).or_default().push(packet);
        }
    }
}
