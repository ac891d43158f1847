//! The replicas of one region, and the choice among them.

use std::{
    sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

use tokio_rustls::TlsConnector;

use crate::{
    Error,
    connection::{Connection, Dialer},
};

/// Which of a replica's connections a request uses. With one connection, the megabytes of a
/// batch would delay every single request queued behind them.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum PriorityClass {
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
    pub fn get_connection(&self, lane: PriorityClass) -> &Connection {
        &self.connections[lane as usize]
    }
}

pub(crate) struct Region {
    pub replicas: Vec<Replica>,
    /// The replica that gets the next request.
    preferred_index: AtomicUsize,
    liveness_timeout: Option<Duration>,
    /// Whether batches start on [`Lane::SlowBatch`].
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
        let (preferred_index, is_link_slow) = Default::default();
        Ok(Self { replicas, preferred_index, liveness_timeout, is_link_slow })
    }

    /// Returns the lane for the first attempt of a call that belongs on `lane`.
    pub fn select_connection_class(&self, lane: PriorityClass) -> PriorityClass {
        if lane == PriorityClass::Batch && self.is_link_slow.load(Relaxed) {
            PriorityClass::SlowBatch
        } else {
            lane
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

    /// Keeps batches on [`Lane::SlowBatch`] for as long as they take too long for pings.
    pub fn report_slow_batch(&self, duration: Duration) {
        self.is_link_slow.store(self.exceeds_liveness_timeout(duration), Relaxed);
    }

    pub fn get_preferred_index(&self) -> usize {
        self.preferred_index.load(Relaxed)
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
    pub fn report_leader(&self, leader_url: &[u8], lane: PriorityClass) {
        let is_leader = |replica: &Replica| replica.url.as_bytes() == leader_url;
        if let Some(index) = self.replicas.iter().position(is_leader)
            && index != self.get_preferred_index()
            && self.replicas[index].get_connection(lane).ensure_open()
        {
            self.preferred_index.store(index, Relaxed);
        }
    }
}
