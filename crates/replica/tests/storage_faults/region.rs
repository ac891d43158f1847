//! One region on memory disks and a virtual clock, whose replicas recover as the server's do.

use std::cell::{Cell, RefCell};
use std::io;
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use zledger_replica::{
    ActorKind, CallInput, ConsensusInput, DiskOrigin, Effect, GatewayInput, KeyDirectory,
    Leadership, Ports, Recovery, Replica, ReplicaConfig, Service, Settings, format_directory,
};
use zledger_storage::{Disk, LogOptions, MemoryDisk};
use zledger_types::service::{ReceiptMode, ReplicaStatus, RequestResult, ServiceError, Status};
use zledger_types::{
    AccountId, Amount, AuditTree, BankId, CredentialId, Genesis, Now, Position, ProtocolVersion,
    RegionId, Request, Signer, SigningKey, SupplyChange, Transfer, TransferId,
};

const STEP_US: u64 = 5000;
const TIMEOUT_MS: u64 = 60_000;
pub const OPENING_BALANCE: u64 = 1000;
pub const LOG_OPTIONS: LogOptions =
    LogOptions { initial_segment_bytes: 8192, max_segment_bytes: 8192, max_open_segments: 2 };

#[derive(Clone, Default)]
pub struct TestPorts {
    now_us: Rc<Cell<u64>>,
    booted_at_us: Rc<Cell<u64>>,
    /// The time that all clocks have missed.
    frozen_us: Rc<Cell<u64>>,
    pub uptime_offset_ms: Rc<Cell<u64>>,
    pub clock_offset_ms: Rc<Cell<i64>>,
    pub leadership: Rc<Cell<Option<Leadership>>>,
    effects: Rc<RefCell<Vec<Effect>>>,
    pub watermark: Rc<RefCell<Option<Vec<u8>>>>,
}

thread_local! {
    pub static IS_REQUEST_CANCELLED: Cell<bool> = const { Cell::new(false) };
}

impl Ports for TestPorts {
    fn is_request_cancelled() -> bool {
        IS_REQUEST_CANCELLED.get()
    }

    fn now(&self) -> Now {
        let monotonic_us = self.now_us.get() - self.frozen_us.get();
        let unix_ms = (monotonic_us / 1000).saturating_add_signed(self.clock_offset_ms.get());
        Now { monotonic_us, unix_ms }
    }

    fn get_uptime_ms(&self) -> u64 {
        (self.now().monotonic_us - self.booted_at_us.get()) / 1000 + self.uptime_offset_ms.get()
    }

    fn get_boot_id(&self) -> u32 {
        // Another uptime offset stands for another machine.
        (1 + self.booted_at_us.get() / 1000 + self.uptime_offset_ms.get()) as u32
    }

    fn send(&self, effect: impl Into<Effect>) {
        let effect = effect.into();
        if let Effect::Gateway(GatewayInput::Leadership(leadership)) = effect {
            self.leadership.set(leadership);
        }
        self.effects.borrow_mut().push(effect);
    }

    fn store_watermark(&self, watermark: &[u8]) -> io::Result<()> {
        self.watermark.replace(Some(watermark.to_vec()));
        Ok(())
    }

    fn run_blocking<T>(&self, work: impl FnOnce() -> T) -> T {
        work()
    }
}

pub struct Machine {
    pub disk: MemoryDisk,
    /// The directory of the signing key.
    pub key_disk: MemoryDisk,
    pub is_key_on_data_volume: bool,
    pub ports: TestPorts,
    pub signer: Arc<Signer>,
    pub replica: Option<Replica<TestPorts>>,
    /// The recovery from the replica's last failure, until it starts again.
    pub recovery: Option<Recovery>,
    /// The log is synced only at multiples of this.
    pub sync_interval_ms: u64,
    pub is_executor_stalled: bool,
    /// Stops the scrub, snapshots and the background work of the indexes.
    pub is_maintenance_stalled: bool,
    /// Delays the maintenance actor's inputs, such as requests for an offer.
    pub are_maintenance_inputs_stalled: bool,
    /// Whether its messages to and from the other replicas are dropped.
    pub is_isolated: bool,
    /// The replicas to which its messages are dropped.
    pub unreachable_peers: Vec<usize>,
    /// Whether the replies to its requests for a log repair are delayed.
    pub are_calls_stalled: bool,
    /// The reads that could have blocked the consensus actor's thread.
    pub node_read_count: u64,
    /// The jobs that a server would have run on a reader thread.
    pub read_job_count: u64,
}

pub struct Region {
    pub machines: Vec<Machine>,
    pub settings: Settings,
    /// Whether a replica that asks to be opened again stays stopped instead.
    pub stops_at_failure: bool,
    /// How far the time that a recovery records is ahead.
    pub operator_clock_lead_ms: u64,
    pub genesis: Arc<Genesis>,
    now_us: Rc<Cell<u64>>,
    start_count: u64,
    /// The position of each acknowledged transfer of 1 from account 1 to account 2.
    pub positions: Vec<Position>,
}

pub type Restore = fn(&mut Region, usize, MemoryDisk);

/// Restores a data directory with and without the commit index that shows it.
pub const RESTORES: [Restore; 2] =
    [|region, index, disk| region.machines[index].disk = disk, Region::restore_machine];

pub fn get_account(region: u8, number: u64) -> AccountId {
    AccountId::new(RegionId(region), BankId(1), number).unwrap()
}

pub fn build_transfer(number: usize, credit_account: AccountId) -> Request {
    Request::Transfer(Transfer {
        id: TransferId((number as u128).to_le_bytes()),
        debit_account: get_account(0, 1),
        credit_account,
        amount: Amount::new(1).unwrap(),
        currency: "JPY".parse().unwrap(),
        reference: Some(format!("transfer {number:04}").into()),
        deadline_ms: None,
    })
}

impl Region {
    /// Starts the first of two regions, and acknowledges `transfer_count` transfers.
    pub fn create(replica_count: u8, transfer_count: usize) -> Self {
        Self::create_at_version(replica_count, transfer_count, ProtocolVersion::LATEST)
    }

    /// Like [`Self::create`], for a ledger whose initial protocol version is `version`.
    pub fn create_at_version(
        replica_count: u8,
        transfer_count: usize,
        version: ProtocolVersion,
    ) -> Self {
        let create_key = |region, replica| SigningKey::from_bytes(&[16 * region + replica; 32]);
        let describe_region = |region: u8| zledger_types::Region {
            name: format!("r{region}"),
            banks: vec![BankId(u16::from(region) + 1)],
            replica_keys: (0..replica_count)
                .map(|replica| (&create_key(region, replica)).into())
                .collect(),
        };
        let regions = (0..2).map(describe_region).collect();
        let genesis = Arc::new(Genesis::with_protocol_version(regions, version).unwrap());
        let now_us = Rc::<Cell<u64>>::default();
        let create_machine = |replica| Machine {
            disk: MemoryDisk::new(),
            key_disk: MemoryDisk::new(),
            is_key_on_data_volume: false,
            ports: TestPorts { now_us: now_us.clone(), ..TestPorts::default() },
            signer: Arc::new(Signer {
                ledger: genesis.id(),
                region: RegionId(0),
                replica,
                key: create_key(0, replica),
            }),
            replica: None,
            recovery: None,
            sync_interval_ms: 1,
            is_executor_stalled: false,
            is_maintenance_stalled: false,
            are_maintenance_inputs_stalled: false,
            is_isolated: false,
            unreachable_peers: Vec::new(),
            are_calls_stalled: false,
            node_read_count: 0,
            read_job_count: 0,
        };
        let mut settings = Settings {
            snapshot_interval: 300,
            block_cache_weight: 20,
            scrub_pause_ms: 2000,
            log: LOG_OPTIONS,
            ..Settings::default()
        };
        settings.index.memtable_entries = 64;
        let machines = (0..replica_count).map(create_machine).collect();
        let mut region = Self {
            machines,
            settings,
            stops_at_failure: false,
            operator_clock_lead_ms: 0,
            genesis,
            now_us,
            start_count: 0,
            positions: vec![],
        };
        region.create_cluster(transfer_count);
        region
    }

    /// Reboots and formats every machine, and acknowledges `transfer_count` transfers.
    pub fn create_cluster(&mut self, transfer_count: usize) {
        for index in self.list_indexes() {
            self.cut_power(index, 0);
            self.format(index, DiskOrigin::Existing);
        }
        self.positions.clear();
        self.start_all();
        self.fund_accounts();
        self.send_transfers(transfer_count);
    }

    pub fn list_indexes(&self) -> std::ops::Range<usize> {
        0..self.machines.len()
    }

    pub fn format(&mut self, index: usize, origin: DiskOrigin) {
        let machine = &mut self.machines[index];
        machine.disk = MemoryDisk::new();
        let disk: Arc<dyn Disk> = Arc::new(machine.disk.clone());
        let key_directory = KeyDirectory::new(machine.key_disk.clone());
        format_directory(&disk, &key_directory, &machine.signer, origin, [index as u8; 16])
            .unwrap();
    }

    /// Replaces the data directory, and leaves no commit index beside the key that shows it.
    pub fn restore_machine(&mut self, index: usize, disk: MemoryDisk) {
        (self.machines[index].disk, self.machines[index].key_disk) = (disk, MemoryDisk::new());
    }

    pub fn try_start(&mut self, index: usize) -> io::Result<()> {
        self.kill(index);
        self.start_count += 1;
        let machine = &mut self.machines[index];
        let config = ReplicaConfig {
            genesis: self.genesis.clone(),
            signer: machine.signer.clone(),
            settings: self.settings.clone(),
            disk: Arc::new(machine.disk.clone()),
            watermark: machine.ports.watermark.borrow().clone(),
            key_directory: KeyDirectory {
                is_on_data_volume: machine.is_key_on_data_volume,
                ..KeyDirectory::new(machine.key_disk.clone())
            },
            recorded_set: None,
            incarnation: self.start_count << 32,
        };
        let mut replica = Replica::open(config, machine.ports.clone())?;
        replica.consensus_actor.require_epoch_probe();
        (machine.replica, machine.recovery) = (Some(replica), None);
        let peers = self.list_indexes().filter(|&it| it != index && self.is_reachable(index, it));
        let notices = peers.filter_map(|peer| self.get_service(peer).get_epoch_notice()).collect();
        self.machines[index].ports.send(ConsensusInput::EpochProbe(notices));
        Ok(())
    }

    fn is_reachable(&self, sender: usize, recipient: usize) -> bool {
        let [from, to] = [sender, recipient].map(|index| &self.machines[index]);
        to.replica.is_some()
            && !to.is_isolated
            && !from.is_isolated
            && !from.unreachable_peers.contains(&recipient)
    }

    pub fn start(&mut self, index: usize) {
        self.try_start(index).unwrap();
    }

    pub fn start_all(&mut self) {
        self.list_indexes().for_each(|index| self.start(index));
    }

    pub fn kill(&mut self, index: usize) {
        self.machines[index].ports.effects.take();
        if self.machines[index].replica.take().is_some() {
            for machine in self.machines.iter().filter(|machine| machine.replica.is_some()) {
                machine.ports.send(ConsensusInput::Disconnected(index as u8));
            }
        }
    }

    pub fn kill_all(&mut self) {
        self.list_indexes().for_each(|index| self.kill(index));
    }

    /// Drops the unsynced writes and the watermark, and resets the uptime.
    pub fn cut_power(&mut self, index: usize, seed: u64) {
        self.kill(index);
        self.machines[index].disk.crash(seed);
        self.machines[index].key_disk.crash(seed);
        self.machines[index].ports.watermark.take();
        self.machines[index].ports.booted_at_us.set(self.machines[index].ports.now().monotonic_us);
    }

    pub fn get_service(&self, index: usize) -> Service<TestPorts> {
        self.machines[index].replica.as_ref().expect("the replica runs").service.clone()
    }

    pub fn get_status(&self, index: usize) -> ReplicaStatus {
        self.get_service(index).get_status()
    }

    pub fn is_ready(&self, index: usize) -> bool {
        self.machines[index].replica.is_some() && self.get_status(index).waiting_for.is_none()
    }

    pub fn wait_for_leader(&mut self) -> usize {
        let find_leader = |region: &Self| {
            let is_leader = |&index: &usize| region.get_status(index).leader == Some(index as u8);
            region.list_indexes().filter(|&index| region.is_ready(index)).find(is_leader)
        };
        self.wait_until("there is a leader", |region| find_leader(region).is_some());
        find_leader(self).unwrap()
    }

    /// Lets time pass while no replica runs.
    pub fn pause_for(&mut self, duration_ms: u64) {
        self.now_us.set(self.now_us.get() + 1000 * duration_ms);
    }

    /// Runs `work` while the machine `index` is paused with all its clocks stopped.
    pub fn freeze_during(&mut self, index: usize, work: impl FnOnce(&mut Self)) {
        let (replica, start_us) = (self.machines[index].replica.take(), self.now_us.get());
        work(self);
        let machine = &mut self.machines[index];
        machine.ports.frozen_us.update(|it| it + self.now_us.get() - start_us);
        machine.replica = replica;
    }

    pub fn get_true_time_ms(&self) -> u64 {
        self.now_us.get() / 1000
    }

    pub fn run_for(&mut self, duration_ms: u64) {
        (0..duration_ms * 1000 / STEP_US).for_each(|_| self.run_step());
    }

    #[track_caller]
    pub fn wait_until(&mut self, description: &str, condition: impl Fn(&Self) -> bool) {
        for _ in 0..TIMEOUT_MS * 1000 / STEP_US {
            if condition(self) {
                return;
            }
            self.run_step();
        }
        let describe = |machine: &Machine| {
            let status = machine.replica.as_ref().map(|replica| replica.service.get_status());
            (machine.recovery, status.map(|status| (status.waiting_for, status.storage)))
        };
        panic!(
            "timed out waiting until {description}: {:#?}",
            Vec::from_iter(self.machines.iter().map(describe))
        );
    }

    pub fn run_to_completion<T>(&mut self, future: impl Future<Output = T>) -> T {
        let mut future = pin!(future);
        loop {
            match future.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
                Poll::Ready(output) => return output,
                Poll::Pending => self.run_step(),
            }
        }
    }

    pub fn submit(
        &mut self,
        index: usize,
        requests: Vec<Request>,
    ) -> Result<Vec<(Status, Position)>, ServiceError> {
        let service = self.get_service(index);
        let write = service.submit(CredentialId::default(), requests, ReceiptMode::Shared);
        let reply = self.run_to_completion(write)?;
        let unpack = |result| match result {
            RequestResult::Recorded { status, position, .. } => (status, position),
            other => panic!("a request is not recorded: {other:?}"),
        };
        Ok(reply.results.into_iter().map(unpack).collect())
    }

    pub fn fund_accounts(&mut self) {
        let (currency, amount) = ("JPY".parse().unwrap(), Amount::new(OPENING_BALANCE).unwrap());
        let [account, payee] = [1, 2].map(|number| get_account(0, number));
        let issuance =
            Request::Issue(SupplyChange { id: TransferId([1; 16]), account, amount, currency });
        let openings = [account, payee].map(|id| Request::OpenAccount(id, currency));
        let leader = self.wait_for_leader();
        self.submit(leader, [&openings[..], &[issuance]].concat()).unwrap();
    }

    pub fn send_transfers(&mut self, count: usize) {
        let numbers = Vec::from_iter(self.positions.len()..self.positions.len() + count);
        for numbers in numbers.chunks(4) {
            let requests = numbers.iter().map(|&number| build_transfer(number, get_account(0, 2)));
            let leader = self.wait_for_leader();
            for (status, position) in self.submit(leader, requests.collect()).unwrap() {
                assert_eq!(status, Status::Settled);
                self.positions.push(position);
            }
        }
    }

    /// Waits until every replica has scrubbed all of its data without a finding.
    #[track_caller]
    pub fn wait_until_repaired(&mut self) {
        // The first pass may have begun before the corruption.
        for _ in 0..2 {
            let get_progress = |region: &Self, index| {
                let service = region.get_service(index);
                (service.get_incarnation(), service.get_status().storage.scrub_pass_count)
            };
            let before = Vec::from_iter(self.list_indexes().map(|index| get_progress(self, index)));
            self.wait_until("every replica is ready and scrubbed", |region| {
                region.list_indexes().all(|index| {
                    let progress = region.is_ready(index).then(|| get_progress(region, index));
                    progress.is_some_and(|progress| progress.1 > 0 && progress != before[index])
                })
            });
        }
    }

    /// Checks that every replica has each transfer at its acknowledged position, the right
    /// balances, and the same blocks up to a common height.
    #[track_caller]
    pub fn check_history(&mut self) {
        self.wait_until_repaired();
        let (height, mut chains) = (self.get_status(0).height, Vec::new());
        for index in self.list_indexes() {
            self.check_responses(index);
            let service = self.get_service(index);
            let read = service.read_page(AuditTree::Blocks, height..=height);
            chains.push(self.run_to_completion(read).unwrap());
        }
        assert!(
            chains.iter().all(|chain| *chain == chains[0]),
            "the headers at height {height} differ"
        );
    }

    /// Checks that the replica answers a resend of each transfer with its acknowledged position.
    #[track_caller]
    pub fn check_resends(&mut self, index: usize) {
        let numbers = 0..self.positions.len();
        let requests = numbers.map(|number| build_transfer(number, get_account(0, 2))).collect();
        let expected =
            Vec::from_iter(self.positions.iter().map(|&position| (Status::Settled, position)));
        assert_eq!(self.submit(index, requests).unwrap(), expected, "replica {index}");
    }

    /// Checks that one replica has each transfer at its acknowledged position, and the balances.
    #[track_caller]
    pub fn check_responses(&mut self, index: usize) {
        self.check_resends(index);
        let count = self.positions.len();
        let service = self.get_service(index);
        let read = service.read_accounts(vec![get_account(0, 1), get_account(0, 2)]);
        let accounts = self.run_to_completion(read).unwrap().into_iter().flatten();
        let balances = Vec::from_iter(accounts.map(|account| account.available));
        assert_eq!(balances, [OPENING_BALANCE - count as u64, count as u64], "replica {index}");
    }

    fn run_step(&mut self) {
        self.now_us.set(self.now_us.get() + STEP_US);
        for index in self.list_indexes() {
            let Err(error) = self.run_replica(index) else { continue };
            let recovery =
                self.machines[index].replica.as_ref().unwrap().health.record_failure(&error);
            self.kill(index);
            self.machines[index].recovery = Some(recovery);
            if recovery == Recovery::Reopen && !self.stops_at_failure {
                self.start(index);
            }
        }
    }

    fn run_replica(&mut self, index: usize) -> io::Result<()> {
        let reachable =
            Vec::from_iter(self.list_indexes().map(|peer| {
                self.is_reachable(index, peer).then(|| self.machines[peer].ports.clone())
            }));
        let Machine {
            replica: Some(replica),
            ports,
            sync_interval_ms,
            is_executor_stalled,
            is_maintenance_stalled,
            are_maintenance_inputs_stalled,
            are_calls_stalled,
            disk,
            node_read_count,
            read_job_count,
            ..
        } = &mut self.machines[index]
        else {
            return Ok(());
        };
        for effect in ports.effects.take() {
            let is_for_consensus_actor = matches!(effect, Effect::ConsensusActor(_));
            let initial_count = disk.get_blocking_read_count();
            *read_job_count += u64::from(matches!(effect, Effect::Call(CallInput::Run(_))));
            match effect {
                Effect::Executor(input) if *is_executor_stalled => ports.send(input),
                Effect::Snapshot(input) if *are_maintenance_inputs_stalled => ports.send(input),
                Effect::Call(input) if *are_calls_stalled => ports.send(input),
                Effect::Peer((to, message)) => {
                    if let Some(peer) = &reachable[usize::from(to)] {
                        peer.send(message.into_input(index as u8));
                    }
                }
                Effect::Wan(_) => {}
                input => replica.handle_input(input, ports)?,
            }
            if is_for_consensus_actor {
                *node_read_count += disk.get_blocking_read_count() - initial_count;
            }
        }
        let is_sync_due = ports.now().monotonic_ms().is_multiple_of(*sync_interval_ms);
        let is_polled = |actor: &ActorKind| match actor {
            ActorKind::Log => is_sync_due,
            ActorKind::Maintenance => !*is_maintenance_stalled,
            _ => true,
        };
        for actor in ActorKind::ALL.into_iter().filter(is_polled) {
            let initial_count = disk.get_blocking_read_count();
            replica.poll_actor(actor, ports)?;
            if actor == ActorKind::ConsensusActor {
                *node_read_count += disk.get_blocking_read_count() - initial_count;
            }
        }
        Ok(())
    }
}

#[track_caller]
pub fn assert_waiting(region: &mut Region, index: usize, expected_text: &str) {
    let reason = region.get_status(index).waiting_for.unwrap_or_default();
    assert!(reason.contains(expected_text), "replica {index} waits for {reason:?}");
    let result = region.submit(index, vec![build_transfer(0, get_account(0, 2))]);
    assert!(result.is_err(), "replica {index} answered {result:?}");
}
