//! The real clock, and the queues between a replica's threads.
//!
//! No send blocks. An input is either bounded by its producer, or charged to a [`Budget`] and
//! dropped when that is exhausted. `journal/back-pressure.md` lists every queue and its
//! bound.

use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};
use std::{io, thread};

use rustix::time::{ClockId, clock_gettime};
use tokio::sync::mpsc::{
    UnboundedReceiver as Receiver, UnboundedSender as Sender, unbounded_channel,
};
use zledger_replica::{
    CallInput, Effect, ExecutorInput, GatewayInput, MaintenanceInput, MirrorInput, Ports,
    Reachability, ReadClass, ReadJob, SheddingClass, WriteBatch,
};
use zledger_types::{Now, RegionId};
use zledger_wan::Wan;

use crate::consensus_queue::ConsensusQueue;
use crate::peers::PeerQueue;
use crate::queue::{Budget, Charge, Queued};
use crate::scheduling::ThreadClass;
use crate::watermark::WatermarkFile;

pub(crate) struct Senders {
    consensus_actor: Arc<ConsensusQueue>,
    log: Sender<Queued<WriteBatch>>,
    executor: Sender<Queued<ExecutorInput>>,
    pub gateway: Sender<Queued<GatewayInput>>,
    mirror: Sender<Queued<MirrorInput>>,
    calls: Sender<Queued<CallInput>>,
    snapshots: Sender<Queued<MaintenanceInput>>,
}

pub(crate) struct Receivers {
    pub consensus_actor: Arc<ConsensusQueue>,
    pub log: Receiver<Queued<WriteBatch>>,
    pub executor: Receiver<Queued<ExecutorInput>>,
    pub gateway: Receiver<Queued<GatewayInput>>,
    pub mirror: Receiver<Queued<MirrorInput>>,
    pub calls: Receiver<Queued<CallInput>>,
    pub snapshots: Receiver<Queued<MaintenanceInput>>,
}

pub(crate) fn create_queues() -> (Senders, Receivers) {
    let (consensus_actor, log, executor) =
        (Arc::<ConsensusQueue>::default(), unbounded_channel(), unbounded_channel());
    let (gateway, mirror, calls, snapshots) =
        (unbounded_channel(), unbounded_channel(), unbounded_channel(), unbounded_channel());
    let senders = Senders {
        consensus_actor: consensus_actor.clone(),
        log: log.0,
        executor: executor.0,
        gateway: gateway.0,
        mirror: mirror.0,
        calls: calls.0,
        snapshots: snapshots.0,
    };
    let receivers = Receivers {
        consensus_actor,
        log: log.1,
        executor: executor.1,
        gateway: gateway.1,
        mirror: mirror.1,
        calls: calls.1,
        snapshots: snapshots.1,
    };
    (senders, receivers)
}

struct Shared {
    /// The uptime at which the monotonic time is 0.
    start: Duration,
    senders: Senders,
    /// By replica index.
    peers: Vec<PeerQueue>,
    wan: Wan,
    watermark: WatermarkFile,
    /// By class.
    budgets: [Budget; SheddingClass::ALL.len()],
}

#[derive(Clone)]
pub(crate) struct ServerPorts(Arc<Shared>);

impl ServerPorts {
    pub fn new(
        senders: Senders,
        peers: Vec<PeerQueue>,
        wan: Wan,
        watermark: WatermarkFile,
    ) -> Self {
        let budgets = SheddingClass::ALL.map(|_| Budget::new(SheddingClass::MAX_QUEUED_BYTES));
        Self(Arc::new(Shared { start: read_uptime(), senders, peers, wan, watermark, budgets }))
    }

    /// A send fails only if the receiving thread has failed, which ends the process.
    pub fn send_charged(&self, effect: Effect, charge: Charge) {
        let Shared { senders, peers, wan, .. } = &*self.0;
        match effect {
            Effect::ConsensusActor(input) => {
                senders.consensus_actor.send(Queued::new(input, charge))
            }
            Effect::Log(batch) => _ = senders.log.send(Queued::new(batch, charge)),
            Effect::Executor(input) => _ = senders.executor.send(Queued::new(input, charge)),
            Effect::Gateway(input) => _ = senders.gateway.send(Queued::new(input, charge)),
            Effect::Mirror(input) => _ = senders.mirror.send(Queued::new(input, charge)),
            Effect::Call(input) => _ = senders.calls.send(Queued::new(input, charge)),
            Effect::Snapshot(job) => _ = senders.snapshots.send(Queued::new(job, charge)),
            Effect::Peer((replica, message)) => {
                if let Some(queue) = peers.get(usize::from(replica)) {
                    queue.send(&message);
                }
            }
            Effect::Wan(command) => crate::wan::execute_command(wan, command),
        }
    }

    pub fn to_instant(&self, monotonic_us: u64) -> Instant {
        let due_uptime = self.0.start + Duration::from_micros(monotonic_us);
        let delay = due_uptime.saturating_sub(read_uptime());
        Instant::now() + delay
    }
}

/// Reads `CLOCK_BOOTTIME`. Unlike an [`Instant`], it counts a suspension of the operating system, which
/// would otherwise look like a step of the wall clock.
fn read_uptime() -> Duration {
    Duration::try_from(clock_gettime(ClockId::Boottime)).unwrap_or_default()
}

impl Ports for ServerPorts {
    fn now(&self) -> Now {
        Now {
            monotonic_us: read_uptime().saturating_sub(self.0.start).as_micros() as u64,
            unix_ms: SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64,
        }
    }

    fn get_uptime_ms(&self) -> u64 {
        read_uptime().as_millis() as u64
    }

    fn get_boot_id(&self) -> u32 {
        self.0.watermark.get_short_boot_id()
    }

    fn send(&self, effect: impl Into<Effect>) {
        let effect = effect.into();
        let Some((class, byte_count)) = effect.get_shedding_cost() else {
            return self.send_charged(effect, None);
        };
        match self.0.budgets[class as usize].try_charge(byte_count) {
            Some(charge) => self.send_charged(effect, Some(charge)),
            None => tracing::debug!(?class, "dropped an input, because its queue is full"),
        }
    }

    fn store_watermark(&self, watermark: &[u8]) -> io::Result<()> {
        self.0.watermark.store(watermark)
    }

    fn probe_region(&self, region: RegionId) {
        self.0.wan.probe_region(region.0);
    }

    fn get_reachability(&self, region: RegionId) -> Reachability {
        match self.0.wan.get_reachability(region.0) {
            zledger_wan::Reachability::None => Reachability::None,
            zledger_wan::Reachability::Inactive => Reachability::Follower,
            zledger_wan::Reachability::Active => Reachability::Leader,
        }
    }

    fn run_blocking<T>(&self, work: impl FnOnce() -> T) -> T {
        tokio::task::block_in_place(work)
    }

    fn spawn_read(&self, class: ReadClass, job: ReadJob) {
        let ports = self.clone();
        crate::readers::spawn_read(class, move || {
            job().into_iter().for_each(|effect| ports.send(effect))
        });
    }

    fn is_request_cancelled() -> bool {
        zledger_http::is_request_cancelled()
    }

    /// A thread cannot raise its priority again, so each call has its own.
    fn run_at_low_priority<T: Send>(
        &self,
        work: impl FnOnce() -> io::Result<T> + Send,
    ) -> io::Result<T> {
        self.run_blocking(|| {
            thread::scope(|scope| {
                let handle = spawn_reader(scope, work)?;
                handle.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
            })
        })
    }

    fn run_workers(&self, work: &(dyn Fn() + Sync)) -> io::Result<()> {
        self.run_blocking(|| {
            thread::scope(|scope| {
                (0..WORKER_COUNT).try_for_each(|_| spawn_reader(scope, work).map(drop))
            })
        })
    }
}

/// The threads that scan blocks for one page of a statement. With more, encoding is the limit.
const WORKER_COUNT: usize = 3;

/// Starts a background thread for a client's read.
fn spawn_reader<'scope, T: Send + 'scope>(
    scope: &'scope thread::Scope<'scope, '_>,
    work: impl FnOnce() -> T + Send + 'scope,
) -> io::Result<thread::ScopedJoinHandle<'scope, T>> {
    thread::Builder::new().name("export".to_owned()).spawn_scoped(scope, || {
        ThreadClass::Background.enter();
        work()
    })
}
