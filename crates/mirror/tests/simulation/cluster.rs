//! Drives the mirrors of several regions in virtual time, and checks reads against the model.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use zledger_mirror::{Mirror, MirrorConfig, MirrorOutput, MirrorReader};
use zledger_storage::{Disk, MemoryDisk};
use zledger_types::service::RemoteAccount;
use zledger_types::view::{ChannelView, GlobalState, PeerView, RegionView};
use zledger_types::*;

use crate::metered_disk::{Counters, Metered};
use crate::model::{Model, create_id};

const TICK_MS: u64 = 10;
const SIGNING_POINT_INTERVAL_MS: u64 = 20;
const CHECKPOINT_INTERVAL_MS: u64 = 1000;
const ONE_WAY_DELAY_MS: u64 = 120;
pub const REPLICA_COUNT: usize = 7;

pub struct Replica {
    config: MirrorConfig,
    pub memory_disk: MemoryDisk,
    /// `memory_disk`, unless a measurement replaces it.
    pub disk: Arc<dyn Disk>,
    pub counters: Arc<Counters>,
    pub process: Option<(Mirror, MirrorReader)>,
    /// A slow replica is polled less often.
    pub poll_interval_ms: u64,
    /// While set, the mirror gets messages but no views, as on a follower that lags in execution.
    pub is_execution_paused: bool,
}

pub struct RegionState {
    pub model: Model,
    pub replicas: Vec<Replica>,
    pub view: RegionView,
    pub changes_per_signing_point: usize,
    pub is_cut_off: bool,
    /// While set, no new head of the region reaches a checkpoint.
    pub are_heads_lost: bool,
    /// The peer whose messages are lost on the way to this region.
    pub unheard_region: Option<usize>,
    pub leader: usize,
    term: u64,
    scan_requests: Vec<u64>,
    pub scan_count: u64,
}

enum Delivery {
    FromReplica { from: u8, to: u8, payload: Bytes },
    FromRegion(RegionId, Bytes),
    Head(Arc<CertifiedHead>),
    Checkpoint(Arc<Checkpoint>),
    Readable(u64),
}

pub struct Cluster {
    genesis: Arc<Genesis>,
    pub regions: Vec<RegionState>,
    pub random: StdRng,
    pub now_ms: u64,
    /// The probability that a message is lost, and also that it is duplicated and reordered.
    pub fault_probability: f64,
    pub are_checkpoints_paused: bool,
    pub wan_bytes: u64,
    /// The rate of each priority class of each link. Messages wait in an unbounded queue.
    pub priority_class_bytes_per_ms: u64,
    /// The time at which each queue is empty, by sender, receiver and priority class.
    drained_at_us: BTreeMap<(usize, RegionId, u8), u64>,
    /// The longest time that a message has spent in a queue of [`PriorityClass::Control`].
    pub max_control_delay_ms: u64,
    pub verified_read_count: u64,
    /// While set, the random reads omit this region, whose mirrors a test has made wrong.
    pub unverified_region: Option<usize>,
    /// By time and order of sending, with the receiving region.
    deliveries: BTreeMap<(u64, u64), (usize, Delivery)>,
    sent_count: u64,
    heads: Cut,
    checkpoints: Vec<Arc<Checkpoint>>,
}

fn create_genesis(region_count: usize, replica_count: usize, version: ProtocolVersion) -> Genesis {
    let create_region = |index| Region {
        name: format!("r{index}"),
        banks: Vec::new(),
        replica_keys: vec![(&SigningKey::from_bytes(&[1; 32])).into(); replica_count],
    };
    Genesis::with_protocol_version((0..region_count).map(create_region).collect(), version).unwrap()
}

fn create_region(genesis: &Arc<Genesis>, region: RegionId, account_count: u64) -> RegionState {
    let region_count = genesis.regions().len();
    let create_replica = |replica| {
        let memory_disk = MemoryDisk::new();
        Replica {
            config: MirrorConfig {
                genesis: genesis.clone(),
                region,
                replica,
                directory_id: Hash([replica + 1; 32]),
            },
            disk: Arc::new(memory_disk.clone()),
            memory_disk,
            counters: Arc::default(),
            process: None,
            poll_interval_ms: TICK_MS,
            is_execution_paused: false,
        }
    };
    RegionState {
        model: Model::new(region, account_count),
        replicas: (0..REPLICA_COUNT as u8).map(create_replica).collect(),
        view: RegionView {
            membership: Arc::new(Membership::new(genesis, region)),
            height: 0,
            peers: vec![PeerView::default(); region_count],
            channels: vec![ChannelView::default(); region_count],
            foreign_heads: Cut::new(region_count),
            global: GlobalState::default(),
            readable_checkpoint: 0,
            administration: Default::default(),
        },
        changes_per_signing_point: 5,
        is_cut_off: false,
        are_heads_lost: false,
        unheard_region: None,
        leader: 0,
        term: 1,
        scan_requests: Vec::new(),
        scan_count: 0,
    }
}

impl RegionState {
    fn iter_mirrors(&mut self) -> impl Iterator<Item = &mut Mirror> {
        self.replicas.iter_mut().filter_map(|replica| Some(&mut replica.process.as_mut()?.0))
    }

    fn get_mirror(&mut self, replica: usize) -> Option<&mut Mirror> {
        Some(&mut self.replicas[replica].process.as_mut()?.0)
    }

    fn publish_view(&mut self, now: Now) {
        let view = Arc::new(self.view.clone());
        let executing = self.replicas.iter_mut().filter(|replica| !replica.is_execution_paused);
        for (mirror, _) in executing.filter_map(|replica| replica.process.as_mut()) {
            mirror.handle_view(now, view.clone());
        }
    }
}

impl Cluster {
    pub fn new(seed: u64, account_counts: &[u64]) -> Self {
        Self::with_protocol_version(seed, account_counts, ProtocolVersion::LATEST)
    }

    pub fn with_protocol_version(
        seed: u64,
        account_counts: &[u64],
        version: ProtocolVersion,
    ) -> Self {
        let genesis = Arc::new(create_genesis(account_counts.len(), REPLICA_COUNT, version));
        let regions = genesis.region_ids().zip(account_counts);
        let mut cluster = Self {
            regions: regions.map(|(id, &count)| create_region(&genesis, id, count)).collect(),
            genesis,
            random: StdRng::seed_from_u64(seed),
            now_ms: 0,
            fault_probability: 0.0,
            are_checkpoints_paused: false,
            wan_bytes: 0,
            priority_class_bytes_per_ms: u64::MAX,
            drained_at_us: BTreeMap::new(),
            max_control_delay_ms: 0,
            verified_read_count: 0,
            unverified_region: None,
            deliveries: BTreeMap::new(),
            sent_count: 0,
            heads: Cut::new(account_counts.len()),
            checkpoints: Vec::new(),
        };
        cluster.set_protocol_version(version);
        for region in 0..account_counts.len() {
            (0..REPLICA_COUNT).for_each(|replica| cluster.start_replica(region, replica));
        }
        cluster
    }

    pub fn set_protocol_version(&mut self, version: ProtocolVersion) {
        for region in &mut self.regions {
            Arc::make_mut(&mut region.view.administration).protocol_version = version;
        }
    }

    /// Stops the replicas of `region` from index `member_count` on, and removes their membership.
    pub fn truncate_members(&mut self, region: usize, member_count: usize) {
        let genesis = create_genesis(self.regions.len(), member_count, ProtocolVersion::LATEST);
        let membership = Membership::new(&genesis, RegionId(region as u8));
        self.regions[region].view.membership = Arc::new(membership);
        (member_count..REPLICA_COUNT).for_each(|index| self.crash_replica(region, index));
    }

    pub fn get_now(&self) -> Now {
        Now { monotonic_us: self.now_ms * 1000, unix_ms: self.now_ms }
    }

    /// Starts or restarts a replica.
    pub fn start_replica(&mut self, region: usize, index: usize) {
        let replica = &mut self.regions[region].replicas[index];
        let disk = Arc::new(Metered(replica.disk.clone(), replica.counters.clone()));
        replica.process = Some(Mirror::open(replica.config.clone(), disk));
        let state = &mut self.regions[region];
        let (leader, term) = (state.leader, state.term);
        match leader == index {
            true => self.elect_leader(region, index),
            false => state.get_mirror(index).unwrap().handle_leader(Some(leader as u8), term),
        }
    }

    /// Models a power loss.
    pub fn crash_replica(&mut self, region: usize, index: usize) {
        let replica = &mut self.regions[region].replicas[index];
        replica.process = None;
        replica.memory_disk.crash(self.random.random());
    }

    /// Restarts a replica on `disk`.
    pub fn replace_disk(&mut self, region: usize, index: usize, disk: MemoryDisk) {
        let replica = &mut self.regions[region].replicas[index];
        (replica.disk, replica.memory_disk) = (Arc::new(disk.clone()), disk);
        self.start_replica(region, index);
    }

    pub fn elect_leader(&mut self, region: usize, leader: usize) {
        let state = &mut self.regions[region];
        let term = state.term + 1;
        (state.leader, state.term) = (leader, term);
        state.scan_requests.clear();
        state.iter_mirrors().for_each(|mirror| mirror.handle_leader(Some(leader as u8), term));
    }

    pub fn run_for(&mut self, duration_ms: u64) {
        (0..duration_ms / TICK_MS).for_each(|_| self.run_tick());
    }

    /// Returns the elapsed time.
    #[track_caller]
    pub fn run_until(&mut self, timeout_ms: u64, mut is_done: impl FnMut(&Self) -> bool) -> u64 {
        let start_ms = self.now_ms;
        while !is_done(self) {
            assert!(self.now_ms < start_ms + timeout_ms, "timeout after {timeout_ms} ms");
            self.run_tick();
        }
        self.now_ms - start_ms
    }

    /// Runs until every running mirror replica of `regions` serves a checkpoint that does not exist yet.
    #[track_caller]
    pub fn run_until_current(&mut self, timeout_ms: u64, regions: &[usize]) -> u64 {
        let number = self.checkpoints.len() as u64 + 1;
        self.run_until(timeout_ms, |cluster| {
            regions.iter().all(|&region| {
                let state = &cluster.regions[region];
                let mut running = cluster.list_mirror_replicas(region).into_iter();
                state.view.readable_checkpoint >= number
                    && running.all(|mirror_replica| cluster.can_serve(region, mirror_replica))
            })
        })
    }

    /// Lists the running replicas that have mirror files.
    pub fn list_mirror_replicas(&self, region: usize) -> Vec<usize> {
        let replicas = &self.regions[region].replicas;
        let is_mirror_replica =
            |it: &Replica| it.process.is_some() && !it.disk.list().unwrap().is_empty();
        (0..REPLICA_COUNT).filter(|&index| is_mirror_replica(&replicas[index])).collect()
    }

    /// Returns the height of `origin` in the readable checkpoint of `region`, which must have one.
    pub fn get_readable_height(&self, region: usize, origin: usize) -> u64 {
        let number = self.regions[region].view.readable_checkpoint;
        self.checkpoints[number as usize - 1].cut.get_height(RegionId(origin as u8))
    }

    pub fn can_serve(&self, region: usize, replica: usize) -> bool {
        self.verify_read(region, replica, (region + 1) % self.regions.len(), 0)
    }

    /// Returns whether the replica answered, and panics if the answer is wrong.
    pub fn verify_read(&self, region: usize, replica: usize, origin: usize, index: u64) -> bool {
        let (state, origin_id) = (&self.regions[region], RegionId(origin as u8));
        let Some((_, reader)) = &state.replicas[replica].process else { return false };
        let number = state.view.readable_checkpoint;
        let Some(actual) = reader.read(create_id(origin_id, index), number).unwrap() else {
            return false;
        };
        let checkpoint = number.checked_sub(1).map(|index| &self.checkpoints[index as usize]);
        let head = checkpoint.and_then(|checkpoint| checkpoint.cut.get_head(origin_id));
        let expected = RemoteAccount {
            account: self.regions[origin].model.get_account(index, head.map_or(0, Head::height)),
            checkpoint: number,
            as_of_ms: head.map_or(0, |head| head.time_ms),
        };
        assert_eq!(actual, expected, "region {region}, replica {replica}, {} ms", self.now_ms);
        true
    }

    pub fn has_background_work(&self) -> bool {
        let replicas = self.regions.iter().flat_map(|region| &region.replicas);
        replicas.filter_map(|r| r.process.as_ref()).any(|(mirror, _)| mirror.has_background_work())
    }

    fn run_tick(&mut self) {
        self.now_ms += TICK_MS;
        while let Some(entry) = self.deliveries.first_entry().filter(|e| e.key().0 <= self.now_ms) {
            let (region, delivery) = entry.remove();
            self.deliver_event(region, delivery);
        }
        if self.now_ms.is_multiple_of(CHECKPOINT_INTERVAL_MS) && !self.are_checkpoints_paused {
            self.commit_checkpoint();
        }
        for region in 0..self.regions.len() {
            if self.now_ms.is_multiple_of(SIGNING_POINT_INTERVAL_MS) {
                self.signing_point(region, self.regions[region].changes_per_signing_point);
            }
            (0..REPLICA_COUNT).for_each(|replica| self.poll_replica(region, replica));
            self.verify_random_read(region);
        }
    }

    fn verify_random_read(&mut self, region: usize) {
        let origin = self.random.random_range(0..self.regions.len());
        let model = &self.regions[origin].model;
        let index = match self.random.random_range(0..3) {
            0 => self.random.random_range(0..5),
            1 => model.last_changed_index,
            _ => self.random.random_range(0..model.account_count + 5),
        };
        let replica = self.random.random_range(0..REPLICA_COUNT);
        let has_response = origin != region
            && self.unverified_region != Some(region)
            && self.verify_read(region, replica, origin, index);
        self.verified_read_count += u64::from(has_response);
    }

    pub fn signing_point(&mut self, region: usize, change_count: usize) {
        let (now, state) = (self.get_now(), &mut self.regions[region]);
        let changes = Arc::new(state.model.signing_point(change_count, &mut self.random));
        let root = state.model.compute_root();
        state.iter_mirrors().for_each(|mirror| mirror.handle_changes(now, changes.clone(), root));
        state.publish_view(now);
        for since_height in std::mem::take(&mut state.scan_requests) {
            let scan = state.model.create_scan(since_height);
            if let Some(leader) = state.get_mirror(state.leader) {
                leader.handle_scan(scan);
            }
        }
        if !state.is_cut_off && !state.are_heads_lost {
            let head = state.model.create_head(self.now_ms);
            self.schedule_event(ONE_WAY_DELAY_MS + TICK_MS, region, Delivery::Head(head));
        }
    }

    fn commit_checkpoint(&mut self) {
        let proposal = CheckpointProposal { time_ms: self.now_ms, cut: self.heads.clone() };
        let entry = GlobalEntry { term: 1, proposal: Some(proposal) };
        let previous = self.checkpoints.last().map(Arc::as_ref);
        let checkpoint = Arc::new(Checkpoint::derive(&self.genesis, previous, &entry));
        for region in 0..self.regions.len() {
            if !self.regions[region].is_cut_off {
                let delivery = Delivery::Checkpoint(checkpoint.clone());
                self.schedule_event(2 * ONE_WAY_DELAY_MS, region, delivery);
            }
        }
        self.checkpoints.push(checkpoint);
    }

    fn poll_replica(&mut self, region: usize, index: usize) {
        let (now, state) = (self.get_now(), &mut self.regions[region]);
        let is_due = self.now_ms.is_multiple_of(state.replicas[index].poll_interval_ms);
        let Some(mirror) = state.get_mirror(index).filter(|_| is_due) else { return };
        for output in mirror.poll_output(now).unwrap() {
            self.handle_output(region, index as u8, output);
        }
    }

    fn handle_output(&mut self, region: usize, from: u8, output: MirrorOutput) {
        match output {
            MirrorOutput::SendToReplica(to, payload) => {
                assert!(payload.len() <= 1 << 20);
                self.send(1, region, || Delivery::FromReplica {
                    from,
                    to,
                    payload: payload.clone(),
                });
            }
            MirrorOutput::SendToRegion(to, priority_class, payload) => {
                assert!(payload.len() <= 4 << 20);
                let receiver = &self.regions[to.index()];
                let is_cut = receiver.is_cut_off || receiver.unheard_region == Some(region);
                if !is_cut && !self.regions[region].is_cut_off {
                    self.wan_bytes += payload.len() as u64;
                    let create = || Delivery::FromRegion(RegionId(region as u8), payload.clone());
                    let delay_ms =
                        self.enqueue_message(region, to, priority_class, payload.len() as u64);
                    self.send(delay_ms + ONE_WAY_DELAY_MS, to.index(), create);
                }
            }
            MirrorOutput::Propose(Control::SetReadableCheckpoint(number)) => {
                self.schedule_event(TICK_MS, region, Delivery::Readable(number));
            }
            MirrorOutput::Propose(control) => panic!("unexpected proposal {control:?}"),
            MirrorOutput::RequestScan { since_height } => {
                self.regions[region].scan_requests.push(since_height);
                self.regions[region].scan_count += 1;
            }
        }
    }

    /// Returns the time until the message has left its queue.
    fn enqueue_message(
        &mut self,
        from: usize,
        to: RegionId,
        priority_class: PriorityClass,
        byte_count: u64,
    ) -> u64 {
        let at_us = self.drained_at_us.entry((from, to, priority_class as u8)).or_default();
        *at_us =
            (self.now_ms * 1000).max(*at_us) + byte_count * 1000 / self.priority_class_bytes_per_ms;
        let delay_ms = *at_us / 1000 - self.now_ms;
        if priority_class == PriorityClass::Control {
            self.max_control_delay_ms = self.max_control_delay_ms.max(delay_ms);
        }
        delay_ms
    }

    fn send(&mut self, delay_ms: u64, region: usize, create_delivery: impl Fn() -> Delivery) {
        if !self.random.random_bool(self.fault_probability) {
            self.schedule_event(delay_ms, region, create_delivery());
        }
        if self.random.random_bool(self.fault_probability) {
            let delay_ms = delay_ms + self.random.random_range(0..3000);
            self.schedule_event(delay_ms, region, create_delivery());
        }
    }

    fn schedule_event(&mut self, delay_ms: u64, region: usize, delivery: Delivery) {
        self.sent_count += 1;
        self.deliveries.insert((self.now_ms + delay_ms, self.sent_count), (region, delivery));
    }

    fn deliver_event(&mut self, region: usize, delivery: Delivery) {
        let (now, state) = (self.get_now(), &mut self.regions[region]);
        match delivery {
            Delivery::FromReplica { from, to, payload } => {
                if let Some(mirror) = state.get_mirror(to.into()) {
                    mirror.handle_replica_message(now, from, payload);
                }
            }
            Delivery::FromRegion(from, payload) => {
                if let Some(mirror) = state.get_mirror(state.leader) {
                    mirror.handle_region_message(now, from, payload);
                }
            }
            Delivery::Head(head) => self.heads.raise_head(&head),
            Delivery::Checkpoint(checkpoint) => {
                state.view.global.latest_checkpoint = Some(checkpoint);
                state.publish_view(now);
            }
            Delivery::Readable(number) => {
                state.view.readable_checkpoint = number.max(state.view.readable_checkpoint);
                state.publish_view(now);
            }
        }
    }
}
