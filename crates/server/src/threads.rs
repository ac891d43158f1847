//! One thread for each actor.

use std::convert::Infallible;
use std::io;
use std::net::TcpListener;
use std::time::Instant;

use crossbeam_channel::Receiver;
use tokio::sync::mpsc::UnboundedReceiver;
use zledger_replica::{Actor, Node, NodeInput, Replica, Service};

use crate::peers::PeerNetwork;
use crate::ports::{Receivers, ServerPorts};
use crate::queue::Queued;

/// The most inputs that an actor handles between two polls.
const MAX_INPUT_BATCH: usize = 1024;

/// Starts the threads, and returns the service in front of them.
pub(crate) fn start_actors(
    replica: Replica<ServerPorts>,
    receivers: Receivers,
    peer_network: PeerNetwork,
    peer_listener: TcpListener,
    ports: &ServerPorts,
) -> io::Result<Service<ServerPorts>> {
    spawn_actor("log", replica.log, receivers.log, ports)?;
    spawn_actor("preallocation", replica.preallocation, crossbeam_channel::never(), ports)?;
    spawn_actor("executor", replica.executor, receivers.executor, ports)?;
    spawn_actor("gateway", replica.gateway, receivers.gateway, ports)?;
    spawn_actor("mirror", replica.mirror, receivers.mirror, ports)?;
    spawn_actor("calls", replica.calls, receivers.calls, ports)?;
    spawn_actor("maintenance", replica.maintenance, receivers.snapshots, ports)?;
    let ports = ports.clone();
    spawn_thread("node", move || {
        tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
            peer_network.start(peer_listener, &ports)?;
            run_node(replica.node, receivers.node, &ports).await
        })
    })?;
    Ok(replica.service)
}

/// The process ends when `run` fails, because a replica without one of its actors is unusable.
fn spawn_thread(
    name: &'static str,
    run: impl FnOnce() -> io::Result<Infallible> + Send + 'static,
) -> io::Result<()> {
    let thread = std::thread::Builder::new().name(name.to_owned()).spawn(move || {
        let Err(error) = run();
        tracing::error!(thread = name, %error, "the replica stops");
        std::process::exit(1);
    });
    thread.map(drop)
}

fn spawn_actor<A: Actor<Input: Send> + Send + 'static>(
    name: &'static str,
    mut actor: A,
    inputs: Receiver<Queued<A::Input>>,
    ports: &ServerPorts,
) -> io::Result<()> {
    let ports = ports.clone();
    spawn_thread(name, move || {
        loop {
            let first = match actor.poll(&ports)? {
                Some(wake_time_us) => inputs.recv_deadline(ports.to_instant(wake_time_us)).ok(),
                None => inputs.recv().ok(),
            };
            for input in first.into_iter().chain(inputs.try_iter()).take(MAX_INPUT_BATCH) {
                actor.handle(input.into_input(), &ports)?;
            }
        }
    })
}

async fn run_node(
    mut node: Node,
    mut queue: UnboundedReceiver<Queued<NodeInput>>,
    ports: &ServerPorts,
) -> io::Result<Infallible> {
    let mut inputs = Vec::new();
    let mut timer = std::pin::pin!(tokio::time::sleep_until(Instant::now().into()));
    loop {
        let wake_time_us = node.poll(ports)?.expect("the node always has a next tick");
        let deadline = ports.to_instant(wake_time_us).into();
        if timer.deadline() != deadline {
            timer.as_mut().reset(deadline);
        }
        if !queue.is_empty() {
            // Lets the connection tasks send what the node just queued.
            tokio::task::yield_now().await;
        }
        tokio::select! {
            biased;
            _ = queue.recv_many(&mut inputs, MAX_INPUT_BATCH) => {}
            () = &mut timer => {}
        }
        inputs.drain(..).try_for_each(|input| node.handle(input.into_input(), ports))?;
    }
}
