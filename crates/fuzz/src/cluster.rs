//! Real replicas and their HTTP API on one thread, with a virtual clock and no network delay.
//!
//! Regions are connected in a line, so that a third region needs a relay.

use std::collections::VecDeque;
use std::io;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use axum::Router;
use axum::body::Body;
use axum::http::Request;
use bytes::Bytes;
use hyper::service::Service as _;
use hyper_util::service::TowerToHyperService;
use zledger_replica::{
    ActorKind, DiskOrigin, Effect, GatewayInput, KeyDirectory, PeerMessage, Ports, Replica,
    ReplicaConfig, Settings, WanCommand, WanInput, format_directory,
};
use zledger_server::{HostMonitor, ServiceBackend};
use zledger_storage::{Disk, MemoryDisk};
use zledger_types::encoding::Format;
use zledger_types::{BankId, Genesis, Now, Principal, Region, RegionId, Signer, SigningKey};

const STEP_US: u64 = 10_000;
/// Far above the timeout of a request.
const MAX_REQUEST_STEPS: usize = 3000;

/// Takes the sender and the encoding of each message, and returns messages to deliver before it.
pub type Interceptor = Box<dyn FnMut(&Signer, &[u8]) -> Vec<Vec<u8>>>;

#[derive(Clone, Default)]
pub struct QueuePorts {
    clock_us: Arc<AtomicU64>,
    effects: Arc<Mutex<VecDeque<Effect>>>,
}

impl Ports for QueuePorts {
    fn now(&self) -> Now {
        let monotonic_us = self.clock_us.load(Relaxed);
        Now { monotonic_us, unix_ms: 1_800_000_000_000 + monotonic_us / 1000 }
    }

    fn send(&self, effect: impl Into<Effect>) {
        self.effects.lock().unwrap().push_back(effect.into());
    }

    fn store_watermark(&self, _watermark: &[u8]) -> io::Result<()> {
        Ok(())
    }

    fn run_blocking<T>(&self, work: impl FnOnce() -> T) -> T {
        work()
    }
}

pub struct Member {
    pub signer: Arc<Signer>,
    pub disk: Arc<MemoryDisk>,
    /// The error that stopped the replica.
    pub failure: Option<io::Error>,
    replica: Replica<QueuePorts>,
    ports: QueuePorts,
    router: Option<Router>,
    is_wan_active: bool,
}

pub struct Cluster {
    pub genesis: Arc<Genesis>,
    /// Ordered by region, then by replica.
    pub members: Vec<Member>,
    interceptor: Interceptor,
    clock_us: Arc<AtomicU64>,
    runtime: tokio::runtime::Runtime,
}

fn create_identity(principal: Principal) -> zledger_types::ClientIdentity {
    let credential = zledger_types::CredentialId::from_public_key(principal.to_string().as_bytes());
    zledger_types::ClientIdentity {
        principal,
        credential,
        expires_at_ms: u64::MAX,
        is_initial: true,
    }
}

/// Returns the settings and identity with which every replica opens its directory.
pub fn configure_replica(
    genesis: &Arc<Genesis>,
    signer: &Arc<Signer>,
    disk: Arc<dyn Disk>,
) -> ReplicaConfig {
    let mut settings =
        Settings { election_timeout_ms: 60, snapshot_interval: 8, ..Settings::default() };
    (settings.log.initial_segment_bytes, settings.log.max_segment_bytes) = (16 << 10, 16 << 10);
    settings.min_available_bytes = 0;
    (settings.index.memtable_entries, settings.link.hold_down_ms) = (64, 100);
    let (genesis, signer, incarnation) = (genesis.clone(), signer.clone(), signer.replica.into());
    let key_directory = KeyDirectory::new(MemoryDisk::new());
    ReplicaConfig {
        genesis,
        signer,
        settings,
        disk,
        key_directory,
        watermark: None,
        recorded_set: None,
        incarnation,
    }
}

impl Cluster {
    /// Region `i` is named `r{i}`, and has bank `i + 1`.
    pub fn new(region_count: u8, replica_count: u8, interceptor: Interceptor) -> Self {
        let get_key =
            |region: u8, replica: u8| SigningKey::from_bytes(&[region * 16 + replica; 32]);
        let regions = (0..region_count).map(|region| Region {
            name: format!("r{region}"),
            banks: vec![BankId(u16::from(region) + 1)],
            replica_keys: (0..replica_count)
                .map(|replica| (&get_key(region, replica)).into())
                .collect(),
        });
        let banks = (1..=region_count).map(|bank| Principal::Bank(BankId(bank.into())));
        let principals =
            banks.chain([Principal::Treasury, Principal::Operator, Principal::Auditor]);
        let credentials = principals.map(|principal| create_identity(principal).into()).collect();
        let genesis = Genesis::new(regions.collect()).unwrap().with_credentials(credentials);
        let genesis = Arc::new(genesis.unwrap());
        let (clock_us, mut members) = (Arc::<AtomicU64>::default(), Vec::new());
        for region in genesis.region_ids() {
            for replica in 0..replica_count {
                let key = get_key(region.0, replica);
                let signer = Arc::new(Signer { ledger: genesis.id(), region, replica, key });
                members.push(Member::new(&genesis, signer, clock_us.clone()));
            }
        }
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
        Self { genesis, members, interceptor, clock_us, runtime }
    }

    pub fn run_for(&mut self, duration_ms: u64) {
        (0..duration_ms * 1000 / STEP_US).for_each(|_| self.run_step());
    }

    /// Sends a request to `members[index]`, and returns the status and the body of the reply.
    pub fn send_request(
        &mut self,
        index: usize,
        principal: Principal,
        mut request: Request<Body>,
    ) -> (u16, Bytes) {
        request.extensions_mut().insert(create_identity(principal));
        let Member { router, replica, .. } = &mut self.members[index];
        let router = router.get_or_insert_with(|| {
            let backend = Arc::new(ServiceBackend {
                service: replica.service.clone(),
                host: HostMonitor::default(),
            });
            zledger_http::create_router(backend, self.genesis.clone(), Vec::new())
        });
        let call = TowerToHyperService::new(router.clone()).call(request);
        let mut reply = Box::pin(async {
            let Ok(response) = call.await;
            let status = response.status().as_u16();
            (status, axum::body::to_bytes(response.into_body(), usize::MAX).await.unwrap())
        });
        let handle = self.runtime.handle().clone();
        let _guard = handle.enter();
        for _ in 0..MAX_REQUEST_STEPS {
            if let Poll::Ready(reply) = reply.as_mut().poll(&mut Context::from_waker(Waker::noop()))
            {
                return reply;
            }
            if self.members[index].failure.is_some() {
                return (503, Bytes::new());
            }
            self.run_step();
        }
        panic!("the request did not end within {MAX_REQUEST_STEPS} steps");
    }

    fn run_step(&mut self) {
        let is_probe_due = self.clock_us.fetch_add(STEP_US, Relaxed).is_multiple_of(10 * STEP_US);
        for index in 0..self.members.len() {
            if is_probe_due && self.members[index].is_wan_active {
                self.notify_neighbors(index, &WanInput::ProbeReply(Duration::from_millis(20)));
            }
            for effect in self.members[index].run_actors() {
                match effect {
                    Effect::Peer((to, message)) => self.send_to_replica(index, to, &message),
                    Effect::Wan(command) => self.handle_wan_command(index, command),
                    _ => unreachable!("a member handles its local effects"),
                }
            }
        }
    }

    fn send_to_replica(&mut self, index: usize, to: u8, message: &PeerMessage) {
        let (signer, bytes) = (&self.members[index].signer, message.encode());
        let is_recipient =
            |member: &&Member| (member.signer.region, member.signer.replica) == (signer.region, to);
        let Some(recipient) = self.members.iter().find(is_recipient) else { return };
        for bytes in (self.interceptor)(signer, &bytes).into_iter().chain([bytes]) {
            if let Ok(message) = PeerMessage::decode(&bytes) {
                recipient.ports.send(message.into_input(signer.replica));
            }
        }
    }

    fn handle_wan_command(&mut self, index: usize, command: WanCommand) {
        match command {
            WanCommand::Activate(_) => {
                self.members[index].is_wan_active = true;
                self.notify_neighbors(index, &WanInput::Connected);
            }
            WanCommand::Deactivate => self.members[index].is_wan_active = false,
            WanCommand::SetDetour(..) => {}
            WanCommand::Send(to, _, payload) => {
                let signer = &self.members[index].signer;
                let neighbors = list_neighbors(&self.members, signer.region);
                for recipient in neighbors.filter(|member| member.signer.region == to) {
                    let injected =
                        (self.interceptor)(signer, &payload).into_iter().map(Bytes::from);
                    for input in injected.chain([payload.clone()]).map(WanInput::Message) {
                        recipient.ports.send(GatewayInput::Wan(signer.region, input));
                    }
                }
            }
        }
    }

    /// Gives `input` to both ends of each session of `members[index]`.
    fn notify_neighbors(&self, index: usize, input: &WanInput) {
        let member = &self.members[index];
        for neighbor in list_neighbors(&self.members, member.signer.region) {
            member.ports.send(GatewayInput::Wan(neighbor.signer.region, input.clone()));
            neighbor.ports.send(GatewayInput::Wan(member.signer.region, input.clone()));
        }
    }
}

fn list_neighbors(members: &[Member], region: RegionId) -> impl Iterator<Item = &Member> {
    members.iter().filter(move |member| {
        member.is_wan_active && member.signer.region.0.abs_diff(region.0) == 1
    })
}

impl Member {
    fn new(genesis: &Arc<Genesis>, signer: Arc<Signer>, clock_us: Arc<AtomicU64>) -> Self {
        let disk = Arc::new(MemoryDisk::new());
        let config = configure_replica(genesis, &signer, disk.clone());
        format_directory(
            &config.disk,
            &config.key_directory,
            &signer,
            DiskOrigin::Existing,
            [0; 16],
        )
        .unwrap();
        let ports = QueuePorts { clock_us, ..QueuePorts::default() };
        let replica = Replica::open(config, ports.clone()).unwrap();
        Self { signer, disk, failure: None, replica, ports, router: None, is_wan_active: false }
    }

    /// Returns the effects for other replicas.
    fn run_actors(&mut self) -> Vec<Effect> {
        let mut outgoing = Vec::new();
        if self.failure.is_none() {
            self.failure = (0..3).try_for_each(|_| self.run_round(&mut outgoing)).err();
        }
        outgoing
    }

    fn run_round(&mut self, outgoing: &mut Vec<Effect>) -> io::Result<()> {
        let Self { replica, ports, .. } = self;
        let effects = std::mem::take(&mut *ports.effects.lock().unwrap());
        for effect in effects {
            match effect {
                Effect::Peer(_) | Effect::Wan(_) => outgoing.push(effect),
                input => replica.handle_input(input, ports)?,
            }
        }
        ActorKind::ALL.into_iter().try_for_each(|actor| replica.poll_actor(actor, ports).map(drop))
    }
}
