//! Accepts TCP connections, and bounds those that have not completed their TLS handshake.
//!
//! Anyone can open such a connection, so a full pool must not make the next client wait for a
//! timeout. It closes the oldest connection of the source address that has the most instead.

use std::collections::{BTreeMap, HashMap};
use std::io;
use std::net::{IpAddr, Ipv6Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rustls::server::Acceptor;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout};
use tokio_rustls::{LazyConfigAcceptor, server::TlsStream};

use crate::descriptors::scale_to_descriptor_limit;

/// A handshake that has begun gets this long, so that a burst of real clients queues in the
/// listener's backlog instead of evicting itself.
const MIN_STARTED_AGE: Duration = Duration::from_secs(1);
const FULL_POOL_POLL_INTERVAL: Duration = Duration::from_millis(1);

/// A listener with a bound on its unauthenticated connections.
pub struct HandshakeListener {
    listener: TcpListener,
    capacity: usize,
    handshake_timeout: Duration,
    next_id: u64,
    pool: Arc<Pool>,
}

/// By id, and so by age.
type Pool = Mutex<BTreeMap<u64, Slot>>;

struct Slot {
    source: IpAddr,
    accept_time: Instant,
    /// Whether the whole ClientHello has arrived.
    is_started: bool,
    /// Dropping it closes the connection.
    _eviction: oneshot::Sender<()>,
}

/// An accepted connection whose handshake is not complete.
pub struct PendingConnection {
    /// The socket, for setting its options.
    pub stream: TcpStream,
    /// The client's address.
    pub address: SocketAddr,
    handshake_timeout: Duration,
    eviction: oneshot::Receiver<()>,
    slot: SlotGuard,
}

struct SlotGuard {
    pool: Arc<Pool>,
    id: u64,
}

impl HandshakeListener {
    /// Keeps at most `capacity` connections pending, each for at most `handshake_timeout`. It keeps
    /// fewer under a low limit on file descriptors.
    pub fn new(listener: TcpListener, capacity: usize, handshake_timeout: Duration) -> Self {
        Self { listener, capacity, handshake_timeout, next_id: 0, pool: Arc::default() }
    }

    /// Returns the next connection.
    pub async fn accept_connection(&mut self) -> io::Result<PendingConnection> {
        let (stream, address) = self.listener.accept().await?;
        while !self.try_free_slot() {
            sleep(FULL_POOL_POLL_INTERVAL).await;
        }
        let ((_eviction, eviction), id) = (oneshot::channel(), self.next_id);
        self.next_id += 1;
        let (source, accept_time) = (get_source(address), Instant::now());
        self.pool.lock().insert(id, Slot { source, accept_time, is_started: false, _eviction });
        let slot = SlotGuard { pool: self.pool.clone(), id };
        let handshake_timeout = self.handshake_timeout;
        Ok(PendingConnection { stream, address, handshake_timeout, eviction, slot })
    }

    fn try_free_slot(&self) -> bool {
        let mut pool = self.pool.lock();
        pool.len() < scale_to_descriptor_limit(self.capacity)
            || select_eviction(&pool, Instant::now()).is_some_and(|id| pool.remove(&id).is_some())
    }
}

impl PendingConnection {
    /// Runs the TLS handshake. It fails at the timeout, or when the connection is evicted.
    pub async fn complete_handshake(
        self,
        config: Arc<rustls::ServerConfig>,
    ) -> io::Result<TlsStream<TcpStream>> {
        let Self { stream, handshake_timeout, eviction, slot, .. } = self;
        let handshake = async {
            let start = LazyConfigAcceptor::new(Acceptor::default(), stream).await?;
            slot.pool.lock().entry(slot.id).and_modify(|slot| slot.is_started = true);
            start.into_stream(config).await
        };
        tokio::select! {
            biased;
            result = timeout(handshake_timeout, handshake) => result?,
            _ = eviction => Err(io::Error::other("too many handshakes are pending")),
        }
    }
}

impl Drop for SlotGuard {
    fn drop(&mut self) {
        self.pool.lock().remove(&self.id);
    }
}

/// Chooses among the silent connections or among the started ones, whichever are more.
fn select_eviction(pool: &BTreeMap<u64, Slot>, now: Instant) -> Option<u64> {
    let is_started = 2 * pool.values().filter(|slot| slot.is_started).count() > pool.len();
    let candidates = pool.iter().filter(|(_, slot)| slot.is_started == is_started);
    let mut counts = HashMap::<IpAddr, usize>::new();
    candidates.clone().for_each(|(_, slot)| *counts.entry(slot.source).or_default() += 1);
    let max_count = counts.values().max()?;
    let (id, slot) = candidates.clone().find(|(_, slot)| counts[&slot.source] == *max_count)?;
    (!is_started || now >= slot.accept_time + MIN_STARTED_AGE).then_some(*id)
}

/// One IPv6 host can use its whole /64 network.
fn get_source(address: SocketAddr) -> IpAddr {
    match address.ip().to_canonical() {
        IpAddr::V6(ip) => Ipv6Addr::from_bits(ip.to_bits() >> 64 << 64).into(),
        ip => ip,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn full_pool_closes_its_oldest_idle_connection_instead_of_waiting() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let mut listener = HandshakeListener::new(listener, 3, Duration::from_hours(1));
        let (mut clients, mut connections) = (Vec::new(), Vec::new());
        for _ in 0..5 {
            clients.push(TcpStream::connect(address).await.unwrap());
            connections.push(listener.accept_connection().await.unwrap());
        }
        let is_evicted = |connection: &mut PendingConnection| {
            connection.eviction.try_recv() == Err(oneshot::error::TryRecvError::Closed)
        };
        let evictions: Vec<_> = connections.iter_mut().map(is_evicted).collect();
        assert_eq!(evictions, [true, true, false, false, false]);
    }

    #[test]
    fn eviction_takes_the_oldest_of_the_largest_source_and_spares_a_young_handshake() {
        let accept_time = Instant::now();
        let create_pool = |slots: &[(&str, bool)]| {
            let slots = slots.iter().map(|&(address, is_started)| Slot {
                source: get_source(address.parse().unwrap()),
                accept_time,
                is_started,
                _eviction: oneshot::channel().0,
            });
            (0..).zip(slots).collect()
        };
        let [bank, first, second] = ["10.0.0.1:1", "[fd00::1]:1", "[fd00::2]:1"];
        let silent = create_pool(&[(first, true), (bank, false), (first, false), (second, false)]);
        assert_eq!(select_eviction(&silent, accept_time), Some(2));
        let started = create_pool(&[(bank, false), (bank, true), (first, true), (second, true)]);
        assert_eq!(select_eviction(&started, accept_time), None);
        assert_eq!(select_eviction(&started, accept_time + MIN_STARTED_AGE), Some(2));
    }
}
