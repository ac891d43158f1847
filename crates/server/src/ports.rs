//! The real clock, and the queues between a replica's threads.
//!
//! The queues have no limit of their own. Each producer bounds what it has outstanding: the API by
//! admitted requests, consensus by its windows, and the node by unexecuted bytes.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use crossbeam_channel::{Receiver, Sender, unbounded};
use tokio::sync::mpsc;
use zledger_replica::{
    CallInput, Effect, ExecutorInput, GatewayInput, MirrorInput, NodeInput, Ports, SnapshotJob,
    WriteBatch,
};
use zledger_types::Now;
use zledger_wan::Wan;

use crate::marker::MarkerFile;
use crate::peers::PeerQueue;

pub(crate) struct Senders {
    node: mpsc::UnboundedSender<NodeInput>,
    log: Sender<WriteBatch>,
    executor: Sender<ExecutorInput>,
    pub gateway: Sender<GatewayInput>,
    mirror: Sender<MirrorInput>,
    calls: Sender<CallInput>,
    snapshots: Sender<SnapshotJob>,
}

pub(crate) struct Receivers {
    pub node: mpsc::UnboundedReceiver<NodeInput>,
    pub log: Receiver<WriteBatch>,
    pub executor: Receiver<ExecutorInput>,
    pub gateway: Receiver<GatewayInput>,
    pub mirror: Receiver<MirrorInput>,
    pub calls: Receiver<CallInput>,
    pub snapshots: Receiver<SnapshotJob>,
}

pub(crate) fn create_queues() -> (Senders, Receivers) {
    let (node, log, executor) = (mpsc::unbounded_channel(), unbounded(), unbounded());
    let (gateway, mirror, calls, snapshots) = (unbounded(), unbounded(), unbounded(), unbounded());
    let senders = Senders {
        node: node.0,
        log: log.0,
        executor: executor.0,
        gateway: gateway.0,
        mirror: mirror.0,
        calls: calls.0,
        snapshots: snapshots.0,
    };
    let receivers = Receivers {
        node: node.1,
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
    start: Instant,
    senders: Senders,
    /// By replica index.
    peers: Vec<PeerQueue>,
    wan: Wan,
    marker: MarkerFile,
}

#[derive(Clone)]
pub(crate) struct ServerPorts(Arc<Shared>);

impl ServerPorts {
    pub fn new(senders: Senders, peers: Vec<PeerQueue>, wan: Wan, marker: MarkerFile) -> Self {
        Self(Arc::new(Shared { start: Instant::now(), senders, peers, wan, marker }))
    }

    pub fn to_instant(&self, monotonic_us: u64) -> Instant {
        self.0.start + Duration::from_micros(monotonic_us)
    }
}

impl Ports for ServerPorts {
    fn now(&self) -> Now {
        Now {
            monotonic_us: self.0.start.elapsed().as_micros() as u64,
            unix_ms: SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64,
        }
    }

    /// A send fails only if the receiving thread has failed, which ends the process.
    fn send(&self, effect: impl Into<Effect>) {
        let Shared { senders, peers, wan, .. } = &*self.0;
        match effect.into() {
            Effect::Node(input) => _ = senders.node.send(input),
            Effect::Log(batch) => _ = senders.log.send(batch),
            Effect::Executor(input) => _ = senders.executor.send(input),
            Effect::Gateway(input) => _ = senders.gateway.send(input),
            Effect::Mirror(input) => _ = senders.mirror.send(input),
            Effect::Call(input) => _ = senders.calls.send(input),
            Effect::Snapshot(job) => _ = senders.snapshots.send(job),
            Effect::Peer((replica, message)) => {
                if let Some(queue) = peers.get(usize::from(replica)) {
                    queue.send(&message);
                }
            }
            Effect::Wan(command) => crate::wan::execute(wan, command),
        }
    }

    fn store_marker(&self, marker: &[u8]) -> io::Result<()> {
        self.0.marker.store(marker)
    }

    fn run_blocking<T>(&self, work: impl FnOnce() -> T) -> T {
        tokio::task::block_in_place(work)
    }
}
