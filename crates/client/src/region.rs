//! The replicas of one region, and the choice among them.

use std::{
    sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

use parking_lot::Mutex;
use tokio_rustls::TlsConnector;

use crate::{
    Error,
    coalescing::Coalescer,
    connection::{Connection, Dialer},
    leader_probe::LeaderProbe,
    spreading::ReadBalancer,
};

/// Which of a replica's connections a request uses. With one connection, the megabytes of a
/// batch would delay every single request queued behind them.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ConnectionClass {
    Single,
    Batch,
    /// Takes the place of `Batch` after a ping has timed out there.
    SlowBatch,
}

pub(crate) struct Replica {
    pub url: String,
    connections: [Connection; 3],
}

impl Replica {
    pub fn get_connection(&self, connection_class: ConnectionClass) -> &Connection {
        &self.connections[connection_class as usize]
    }
}

pub(crate) struct Region {
    pub replicas: Vec<Replica>,
    /// The replica that gets the next request.
    preferred_index: AtomicUsize,
    /// The leader that a reply last named, or `usize::MAX`.
    leader_index: AtomicUsize,
    pub leader_probe: LeaderProbe,
    pub read_balancer: Mutex<ReadBalancer>,
    pub coalescer: Mutex<Coalescer>,
    liveness_timeout: Option<Duration>,
    /// Whether batches start on [`ConnectionClass::SlowBatch`].
    is_link_slow: AtomicBool,
}

impl Region {
    /// Builds a region from a non-empty list of URLs.
    pub fn new(
        urls: &[String],
        tls: &TlsConnector,
        liveness_timeout: Option<Duration>,
    ) -> Result<Self, Error> {
        let build_replica = |url: &String| {
            let dialer = Dialer::new(url, tls.clone(), liveness_timeout)?;
            let connections =
                [dialer.clone(), dialer.clone(), dialer.adapt_to_slow_link()].map(Connection::new);
            Ok(Replica { url: url.trim_end_matches('/').to_owned(), connections })
        };
        let replicas = urls.iter().map(build_replica).collect::<Result<_, Error>>()?;
        let (preferred_index, leader_probe, is_link_slow) = Default::default();
        let leader_index = AtomicUsize::new(usize::MAX);
        Ok(Self {
            replicas,
            preferred_index,
            leader_index,
            leader_probe,
            read_balancer: ReadBalancer::new(urls.len()),
            coalescer: Mutex::default(),
            liveness_timeout,
            is_link_slow,
        })
    }

    /// Returns the connection class for the first attempt of a call that belongs on
    /// `connection_class`.
    pub fn select_connection_class(&self, connection_class: ConnectionClass) -> ConnectionClass {
        if connection_class == ConnectionClass::Batch && self.is_link_slow.load(Relaxed) {
            ConnectionClass::SlowBatch
        } else {
            connection_class
        }
    }

    /// Returns whether a ping can have timed out during an attempt that took `duration`.
    pub fn exceeds_liveness_timeout(&self, duration: Duration) -> bool {
        self.liveness_timeout.is_some_and(|timeout| duration >= timeout)
    }

    /// Returns the time after which a call also connects to the next replica. TCP and TLS 1.3 take
    /// one round trip each.
    pub fn get_connect_delay(&self) -> Duration {
        self.liveness_timeout.map_or(Duration::MAX, |timeout| timeout.saturating_mul(2))
    }

    /// Keeps batches on [`ConnectionClass::SlowBatch`] for as long as they take too long for pings.
    pub fn report_slow_batch(&self, duration: Duration) {
        self.is_link_slow.store(self.exceeds_liveness_timeout(duration), Relaxed);
    }

    pub fn get_preferred_index(&self) -> usize {
        self.preferred_index.load(Relaxed)
    }

    pub fn is_preferred(&self, index: usize) -> bool {
        index == self.get_preferred_index()
    }

    pub fn get_leader_index(&self) -> Option<usize> {
        Some(self.leader_index.load(Relaxed)).filter(|&index| index < self.replicas.len())
    }

    pub fn find_replica(&self, url: &[u8]) -> Option<usize> {
        self.replicas.iter().position(|replica| replica.url.as_bytes() == url)
    }

    /// Moves on from the replica at `failed_index`, unless a concurrent request already has.
    pub fn report_failure(&self, failed_index: usize) {
        let next_index = (failed_index + 1) % self.replicas.len();
        let _ = self.preferred_index.compare_exchange(failed_index, next_index, Relaxed, Relaxed);
    }

    /// Prefers the replica at `index`, which replied in place of the one at `skipped_index`.
    pub fn report_reply(&self, index: usize, skipped_index: usize) {
        if index != skipped_index {
            let _ = self.preferred_index.compare_exchange(skipped_index, index, Relaxed, Relaxed);
        }
    }

    /// Prefers the leader once a connection to it is open. Until then the current replica forwards
    /// requests, so a leader that is dead, or unreachable from this client, delays none of them.
    pub fn report_leader(&self, leader_url: &[u8], connection_class: ConnectionClass) {
        let Some(index) = self.find_replica(leader_url) else { return };
        self.leader_index.store(index, Relaxed);
        if !self.is_preferred(index)
            && self.replicas[index].get_connection(connection_class).ensure_open()
        {
            self.preferred_index.store(index, Relaxed);
        }
    }
}
