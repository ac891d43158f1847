//! The event loop that forwards both directions of one link.

use std::collections::{BTreeSet, HashMap, VecDeque};
use std::io::{self, IoSliceMut};
use std::net::SocketAddr;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use mio::{Events, Poll, Token, Waker};
use parking_lot::Mutex;
use quinn_udp::RecvMeta;

use super::shaper::{Batch, Shaper};
use super::socket::Socket;

const STOP_TOKEN: Token = Token(usize::MAX);
const BUFFER_COUNT: usize = 16;
const BUFFER_BYTES: usize = 1 << 16;
/// Beyond this many mappings on a link, the least recently used one is closed.
const MAX_MAPPING_COUNT: usize = 256;

/// The socket of one route.
pub(super) struct Listener {
    pub socket: Socket,
    pub target: SocketAddr,
    /// The index of the shaper that applies toward `target`. Replies use the other one.
    pub direction: usize,
}

/// Stops and joins its thread when dropped.
#[derive(Debug)]
pub(super) struct WorkerHandle {
    waker: Waker,
    thread: Option<JoinHandle<()>>,
}

impl WorkerHandle {
    pub fn spawn(
        name: String,
        listeners: Vec<Listener>,
        shapers: [Arc<Mutex<Shaper>>; 2],
    ) -> io::Result<Self> {
        let poll = Poll::new()?;
        let waker = Waker::new(poll.registry(), STOP_TOKEN)?;
        for (index, listener) in listeners.iter().enumerate() {
            listener.socket.register(poll.registry(), Token(index))?;
        }
        let worker = Worker {
            poll,
            next_token: listeners.len(),
            listeners,
            mappings: HashMap::new(),
            mapping_tokens: HashMap::new(),
            directions: shapers.map(|shaper| Direction { shaper, in_flight: VecDeque::new() }),
        };
        let thread = thread::Builder::new().name(name).spawn(|| {
            // A real WAN takes no core from a local transfer. A failure only costs latency.
            _ = zledger_config::CoreSet::Bulk.confine_thread();
            worker.run()
        })?;
        Ok(Self { waker, thread: Some(thread) })
    }
}

impl Drop for WorkerHandle {
    fn drop(&mut self) {
        if let (Ok(()), Some(thread)) = (self.waker.wake(), self.thread.take()) {
            // A panic of the thread has already been printed.
            let _ = thread.join();
        }
    }
}

/// A NAT entry: the socket that represents one client of one listener toward its target.
struct Mapping {
    socket: Socket,
    listener_index: usize,
    client: SocketAddr,
    last_used: Instant,
}

/// How a batch crosses the link, and from which socket it leaves.
#[derive(Clone, Copy)]
struct Hop {
    direction: usize,
    egress: Token,
    destination: SocketAddr,
}

struct Direction {
    shaper: Arc<Mutex<Shaper>>,
    /// Ordered by arrival time.
    in_flight: VecDeque<(Instant, Hop, Batch)>,
}

struct Worker {
    poll: Poll,
    /// A listener's token is its index. Mappings take the higher tokens, which are never reused.
    listeners: Vec<Listener>,
    mappings: HashMap<Token, Mapping>,
    mapping_tokens: HashMap<(usize, SocketAddr), Token>,
    next_token: usize,
    directions: [Direction; 2],
}

impl Worker {
    fn run(mut self) {
        let mut events = Events::with_capacity(64);
        let mut storage = vec![0; BUFFER_COUNT * BUFFER_BYTES];
        let mut buffers: Vec<_> = storage.chunks_mut(BUFFER_BYTES).map(IoSliceMut::new).collect();
        // Each iteration reads a socket once, so that a busy one cannot delay due batches.
        let mut readable = BTreeSet::new();
        loop {
            let timeout =
                if readable.is_empty() { self.get_timeout() } else { Some(Duration::ZERO) };
            match self.poll.poll(&mut events, timeout) {
                Err(error) if error.kind() == io::ErrorKind::Interrupted => continue,
                result => result.expect("polling valid sockets cannot fail"),
            }
            readable.extend(events.iter().map(|event| event.token()));
            if readable.contains(&STOP_TOKEN) {
                return;
            }
            readable.retain(|token| self.receive_batches(*token, &mut buffers));
            self.send_due_batches(0);
            self.send_due_batches(1);
        }
    }

    fn get_timeout(&self) -> Option<Duration> {
        let first_batches = self.directions.iter().filter_map(|queue| queue.in_flight.front());
        let arrival = first_batches.map(|(arrival, ..)| *arrival).min()?;
        Some(arrival.saturating_duration_since(Instant::now()))
    }

    fn get_socket(&self, token: Token) -> Option<&Socket> {
        match self.listeners.get(token.0) {
            Some(listener) => Some(&listener.socket),
            None => self.mappings.get(&token).map(|mapping| &mapping.socket),
        }
    }

    /// Reads the socket once, and returns whether it may still be readable.
    fn receive_batches(&mut self, token: Token, buffers: &mut [IoSliceMut<'_>]) -> bool {
        let mut metadata = [RecvMeta::default(); BUFFER_COUNT];
        let Some(socket) = self.get_socket(token) else { return false };
        let Ok(count) = socket.receive(buffers, &mut metadata) else { return false };
        let now = Instant::now();
        for (buffer, received) in buffers.iter().zip(&metadata[..count]) {
            let Some(hop) = self.resolve_hop(token, received.addr, now) else { continue };
            let direction = &mut self.directions[hop.direction];
            let bytes = &buffer[..received.len];
            let admitted = direction.shaper.lock().admit(now, bytes, received.stride.max(1));
            direction.in_flight.extend(admitted.map(|(arrival, batch)| (arrival, hop, batch)));
        }
        count == BUFFER_COUNT.min(quinn_udp::BATCH_SIZE)
    }

    fn resolve_hop(&mut self, ingress: Token, sender: SocketAddr, now: Instant) -> Option<Hop> {
        if let Some(&Listener { direction, target, .. }) = self.listeners.get(ingress.0) {
            let egress = match self.mapping_tokens.get(&(ingress.0, sender)) {
                Some(token) => *token,
                None => self
                    .create_mapping(ingress.0, sender, now)
                    .inspect_err(|error| tracing::warn!(%sender, %error, "cannot relay a client"))
                    .ok()?,
            };
            self.mappings.get_mut(&egress)?.last_used = now;
            return Some(Hop { direction, egress, destination: target });
        }
        let mapping = self.mappings.get(&ingress)?;
        let listener = &self.listeners[mapping.listener_index];
        (sender == listener.target).then_some(Hop {
            direction: 1 - listener.direction,
            egress: Token(mapping.listener_index),
            destination: mapping.client,
        })
    }

    fn create_mapping(
        &mut self,
        listener_index: usize,
        client: SocketAddr,
        now: Instant,
    ) -> io::Result<Token> {
        if self.mappings.len() >= MAX_MAPPING_COUNT {
            self.evict_mapping();
        }
        let token = Token(self.next_token);
        self.next_token += 1;
        let socket = Socket::bind_toward(self.listeners[listener_index].target)?;
        socket.register(self.poll.registry(), token)?;
        self.mappings.insert(token, Mapping { socket, listener_index, client, last_used: now });
        self.mapping_tokens.insert((listener_index, client), token);
        Ok(token)
    }

    fn evict_mapping(&mut self) {
        let oldest = self.mappings.iter().min_by_key(|(_, mapping)| mapping.last_used);
        if let Some((&token, mapping)) = oldest {
            self.mapping_tokens.remove(&(mapping.listener_index, mapping.client));
            self.mappings.remove(&token);
        }
    }

    fn send_due_batches(&mut self, direction: usize) {
        let now = Instant::now();
        while let Some((_, hop, batch)) =
            self.directions[direction].in_flight.pop_front_if(|(arrival, ..)| *arrival <= now)
        {
            let mut shaper = self.directions[direction].shaper.lock();
            let socket = self.get_socket(hop.egress).filter(|_| !shaper.is_cut);
            let result = socket.map(|socket| socket.send(&batch, hop.destination));
            shaper.record_outcome(&batch, matches!(result, Some(Ok(()))));
        }
    }
}
