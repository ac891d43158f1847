//! A seeded simulation of whole regions. A region's log is a list of blocks that commit at once.

mod checker;
mod history;
mod network;
mod region;

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use zledger_geo::GatewayOutput;
use zledger_types::service::DetourPolicy;
use zledger_types::{BankId, Genesis, Now, ProtocolVersion, RegionId, Signer, SigningKey};

use self::checker::Checker;
pub use self::history::ChannelBatchEdit;
use self::network::Network;
pub use self::network::{Faults, NetworkEvent};
pub use self::region::{OPENING_BALANCE, Region, get_account_id};

pub type Random = Xoshiro256PlusPlus;

const START_UNIX_MS: u64 = 1_800_000_000_000;

pub struct Cluster {
    pub regions: Vec<Region>,
    pub network: Network,
    pub random: Random,
    /// Each step delivers the due messages, polls each gateway and commits one block per region.
    pub step_ms: u64,
    /// The routed payloads that arrived, with their origin and destination.
    pub routed: Vec<(usize, usize, Bytes)>,
    /// The last policy of each region for each peer. This network has no detours.
    pub detour_policies: BTreeMap<(usize, usize), DetourPolicy>,
    /// How far each region's wall clock is ahead.
    pub clock_offsets_ms: Vec<i64>,
    checker: Checker,
    time_ms: u64,
}

impl Cluster {
    pub fn new(region_count: usize, rtt_ms: u64, seed: u64) -> Self {
        Self::with_protocol_version(region_count, rtt_ms, seed, ProtocolVersion::LATEST)
    }

    pub fn with_protocol_version(
        region_count: usize,
        rtt_ms: u64,
        seed: u64,
        version: ProtocolVersion,
    ) -> Self {
        let keys = (0..region_count as u8).map(|index| SigningKey::from_bytes(&[index; 32]));
        let descriptions = keys.clone().zip(1..).map(|(key, number)| zledger_types::Region {
            name: format!("region{number}"),
            banks: vec![BankId(number)],
            replica_keys: vec![(&key).into()],
        });
        let genesis =
            Arc::new(Genesis::with_protocol_version(descriptions.collect(), version).unwrap());
        let now = Now { monotonic_us: 0, unix_ms: START_UNIX_MS };
        let regions = genesis.region_ids().zip(keys).map(|(region, key)| {
            let signer = Signer { ledger: genesis.id(), region, replica: 0, key };
            Region::new(genesis.clone(), Arc::new(signer), seed, now)
        });
        Self {
            regions: regions.collect(),
            network: Network::new(region_count, rtt_ms),
            random: Random::seed_from_u64(seed),
            step_ms: 5,
            routed: Vec::new(),
            detour_policies: BTreeMap::new(),
            clock_offsets_ms: vec![0; region_count],
            checker: Checker::new(genesis.clone()),
            time_ms: 0,
        }
    }

    /// Returns a cluster of three regions that has committed a few checkpoints.
    pub fn start() -> Self {
        let mut cluster = Self::new(3, 200, 1);
        cluster.run_until(10_000, |cluster| cluster.get_checkpoint_number(0) >= 4);
        cluster
    }

    pub fn get_now(&self) -> Now {
        Now { monotonic_us: self.time_ms * 1000, unix_ms: START_UNIX_MS + self.time_ms }
    }

    pub fn get_checkpoint_number(&self, region: usize) -> u64 {
        self.regions[region].view.global.get_checkpoint_number()
    }

    /// Submits a transfer. Every tenth one names an account that does not exist.
    pub fn submit_transfer(&mut self, source: usize, destination: usize) {
        let amount = self.random.random_range(1..100);
        let transfer = self.checker.create_transfer(source, destination, amount);
        self.regions[source].submit_transfer(transfer);
    }

    pub fn submit_random_transfer(&mut self) {
        let count = self.regions.len();
        let source = self.random.random_range(0..count);
        let destination = (source + self.random.random_range(1..count)) % count;
        self.submit_transfer(source, destination);
    }

    /// Replaces a region's leader. A random prefix of its pending commands survives.
    pub fn change_leader(&mut self, region: usize) {
        let now = self.get_now();
        let execution = self.regions[region].depose_leader(now, &mut self.random);
        self.checker.check_block(&self.regions[region], &execution);
        self.network.close_sessions(region, self.time_ms);
    }

    /// Restores a region to the state after block `height`, as from a backup.
    pub fn restore_region(&mut self, region: usize, height: u64) {
        let now = self.get_now();
        self.regions[region].restore_backup(height, now);
        self.network.close_sessions(region, self.time_ms);
        self.exclude_region(region);
    }

    /// Stops checking `region`, whose heads will contradict each other.
    pub fn exclude_region(&mut self, region: usize) {
        self.checker.exclude_region(region);
    }

    /// Keeps each excluded region unchecked, for a test with two faulty regions.
    pub fn allow_several_exclusions(&mut self) {
        self.checker.are_several_exclusions_allowed = true;
    }

    /// Accepts checkpoints with a lost head of `region` whose keys a later set has retired.
    pub fn allow_retired_head(&mut self, region: usize) {
        self.checker.region_with_retired_head = Some(region);
    }

    /// Stops checking that all regions derive the same checkpoints.
    pub fn allow_divergent_checkpoints(&mut self) {
        self.checker.is_divergence_allowed = true;
    }

    pub fn run_step(&mut self) {
        self.time_ms += self.step_ms;
        let now = self.get_now();
        for (index, peer, event) in self.network.poll_events(self.time_ms) {
            self.regions[index].handle_event(now, RegionId(peer as u8), &event);
        }
        for index in 0..self.regions.len() {
            let unix_ms = now.unix_ms.saturating_add_signed(self.clock_offsets_ms[index]);
            let now = Now { unix_ms, ..now };
            if let Some(execution) = self.regions[index].commit_block(now) {
                self.checker.check_block(&self.regions[index], &execution);
            }
            for output in self.regions[index].poll_output(now) {
                match output {
                    GatewayOutput::Send(to, zledger_types::PriorityClass::Background, payload) => {
                        let path = (index, to.index());
                        self.network.send_background(path, payload, self.time_ms, &mut self.random);
                    }
                    GatewayOutput::Send(to, _, payload) => {
                        let path = (index, to.index());
                        self.network.send(path, payload, self.time_ms, &mut self.random);
                    }
                    GatewayOutput::CancelHolds(holds) => {
                        let requests =
                            holds.into_iter().map(|it| zledger_types::Request::Cancel(it.into()));
                        self.regions[index].pending.requests.extend(requests);
                    }
                    GatewayOutput::Routed { from, payload } => {
                        self.routed.push((from.index(), index, payload));
                    }
                    GatewayOutput::SetDetour(peer, policy) => {
                        self.detour_policies.insert((index, peer.index()), policy);
                    }
                    GatewayOutput::DiscardDeliveries(_) => {}
                    GatewayOutput::Propose(_) => unreachable!("the region takes its proposals"),
                }
            }
        }
    }

    pub fn run_for(&mut self, duration_ms: u64) {
        (0..duration_ms / self.step_ms).for_each(|_| self.run_step());
    }

    /// Runs with one random transfer per step.
    pub fn run_with_load(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms / self.step_ms {
            self.submit_random_transfer();
            self.run_step();
        }
    }

    /// Returns the simulated time that passed.
    #[track_caller]
    pub fn run_until(&mut self, timeout_ms: u64, is_done: impl Fn(&Self) -> bool) -> u64 {
        let start_ms = self.time_ms;
        while !is_done(self) {
            assert!(self.time_ms - start_ms < timeout_ms, "timed out after {timeout_ms} ms");
            self.run_step();
        }
        self.time_ms - start_ms
    }

    pub fn is_drained(&self) -> bool {
        self.regions.iter().all(Region::is_drained)
    }

    /// Waits until every hold is final, then checks every outcome, balance and alarm.
    #[track_caller]
    pub fn drain_and_check(&mut self, timeout_ms: u64) -> u64 {
        let elapsed_ms = self.run_until(timeout_ms, Self::is_drained);
        self.checker.check_final_state(&self.regions);
        elapsed_ms
    }

    /// Waits until every region has a checkpoint that covers the present height of every region.
    #[track_caller]
    pub fn wait_for_covering_checkpoint(&mut self, timeout_ms: u64) -> u64 {
        let heights: Vec<_> = self.regions.iter().map(|region| region.view.height).collect();
        self.run_until(timeout_ms, |cluster| {
            cluster.regions.iter().all(|region| {
                region.view.global.latest_checkpoint.as_ref().is_some_and(|checkpoint| {
                    let mut pairs = (0..).map(RegionId).zip(&heights);
                    pairs.all(|(id, height)| checkpoint.cut.get_height(id) >= *height)
                })
            })
        })
    }
}
