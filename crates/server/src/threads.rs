//! One thread for each actor.

use std::convert::Infallible;
use std::io;
use std::net::TcpListener;
use std::sync::Arc;
use std::time::Instant;

use tokio::sync::mpsc::{self, UnboundedReceiver, UnboundedSender};
use zledger_replica::{Actor, ConsensusActor, Health, Recovery, Replica, Service};

use crate::consensus_queue::ConsensusQueue;
use crate::peers::PeerNetwork;
use crate::ports::{Receivers, ServerPorts};
use crate::queue::{BlockingReceiver, Queued};
use crate::scheduling::ThreadClass::{self, Background, Bulk, Foreground};

/// The most inputs that an actor handles between two polls.
const MAX_INPUT_BATCH: usize = 1024;

/// The error that ended a thread, and what to do about it.
pub(crate) type Failure = (Recovery, anyhow::Error);

/// Starts the threads, and returns the service in front of them and their failures.
pub(crate) fn start_actors(
    mut replica: Replica<ServerPorts>,
    receivers: Receivers,
    peer_network: PeerNetwork,
    peer_listener: TcpListener,
    ports: &ServerPorts,
) -> io::Result<(Service<ServerPorts>, UnboundedReceiver<Failure>)> {
    let (failures, failure_receiver) = mpsc::unbounded_channel();
    let spawner = Spawner { ports: ports.clone(), health: replica.health, failures };
    spawner.spawn_actor("log", Foreground, replica.log, receivers.log)?;
    spawner.spawn_actor(
        "preallocation",
        Bulk,
        replica.preallocation,
        mpsc::unbounded_channel().1,
    )?;
    spawner.spawn_actor("executor", Bulk, replica.executor, receivers.executor)?;
    spawner.spawn_actor("gateway", Bulk, replica.gateway, receivers.gateway)?;
    spawner.spawn_actor("mirror", Background, replica.mirror, receivers.mirror)?;
    spawner.spawn_actor("calls", Bulk, replica.calls, receivers.calls)?;
    spawner.spawn_actor("maintenance", Background, replica.maintenance, receivers.snapshots)?;
    spawner.spawn_actor("host-record", Bulk, replica.host_record, mpsc::unbounded_channel().1)?;
    replica.consensus_actor.require_epoch_probe();
    let service = replica.service.clone();
    spawner.spawn_thread("node", Foreground, move |ports| {
        tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
            peer_network.start(peer_listener, ports, service)?;
            // Tokio calls `epoll_wait` each time that another task wakes the future of `block_on`,
            // but not when it wakes a task. See `journal/leader-cost.md`.
            let task = tokio::spawn(run_consensus_actor(
                replica.consensus_actor,
                receivers.consensus_actor,
                ports.clone(),
            ));
            task.await.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()))
        })
    })?;
    Ok((replica.service, failure_receiver))
}

/// Reports the failure of any thread, because a replica without one of its actors is unusable.
#[derive(Clone)]
struct Spawner {
    ports: ServerPorts,
    health: Arc<Health>,
    failures: UnboundedSender<Failure>,
}

impl Spawner {
    fn spawn_thread(
        &self,
        name: &'static str,
        class: ThreadClass,
        run: impl FnOnce(&ServerPorts) -> io::Result<Infallible> + Send + 'static,
    ) -> io::Result<()> {
        let Self { ports, health, failures } = self.clone();
        let thread = std::thread::Builder::new().name(name.to_owned()).spawn(move || {
            class.enter();
            let Err(error) = run(&ports);
            let recovery = health.record_failure(&error);
            _ = failures.send((
                recovery,
                anyhow::Error::new(error).context(format!("the {name} thread stopped")),
            ));
        });
        thread.map(drop)
    }

    fn spawn_actor<A: Actor<Input: Send> + Send + 'static>(
        &self,
        name: &'static str,
        class: ThreadClass,
        mut actor: A,
        queue: UnboundedReceiver<Queued<A::Input>>,
    ) -> io::Result<()> {
        self.spawn_thread(name, class, move |ports| {
            let mut queue = BlockingReceiver::new(queue);
            let mut is_promoted = false;
            loop {
                if actor.is_on_write_path() != is_promoted {
                    is_promoted = !is_promoted;
                    if is_promoted { Foreground } else { class }.enter();
                }
                let deadline = actor.poll(ports)?.map(|time_us| ports.to_instant(time_us));
                let first = queue.receive_until(deadline);
                let rest = std::iter::from_fn(|| queue.try_receive());
                for input in first.into_iter().chain(rest).take(MAX_INPUT_BATCH) {
                    actor.handle(input.into_input(), ports)?;
                }
            }
        })
    }
}

async fn run_consensus_actor(
    mut consensus_actor: ConsensusActor,
    queue: Arc<ConsensusQueue>,
    ports: ServerPorts,
) -> io::Result<Infallible> {
    let mut inputs = Vec::new();
    let mut timer = std::pin::pin!(tokio::time::sleep_until(Instant::now().into()));
    loop {
        let wake_time_us =
            consensus_actor.poll(&ports)?.expect("the consensus actor always has a next tick");
        let deadline = ports.to_instant(wake_time_us).into();
        if timer.deadline() != deadline {
            timer.as_mut().reset(deadline);
        }
        tokio::select! {
            biased;
            () = queue.wait_for_input(consensus_actor.get_deferral()) => {}
            () = &mut timer => {}
        }
        queue.take_inputs(&mut inputs, MAX_INPUT_BATCH);
        inputs
            .drain(..)
            .try_for_each(|input| consensus_actor.handle(input.into_input(), &ports))?;
    }
}
