//! The replicas of one region, and the choice among them.

use std::{
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

use tokio_rustls::TlsConnector;

use crate::{
    Error,
    connection::{Connection, Dialer},
};

/// Which of a replica's two connections a request uses. With one connection, the megabytes of a
/// batch would delay every single request queued behind them.
#[derive(Clone, Copy)]
pub(crate) enum Lane {
    Single,
    Batch,
}

pub(crate) struct Replica {
    pub url: String,
    connections: [Connection; 2],
}

impl Replica {
    pub fn get_connection(&self, lane: Lane) -> &Connection {
        &self.connections[lane as usize]
    }
}

pub(crate) struct Region {
    pub replicas: Vec<Replica>,
    /// The replica that gets the next request.
    preferred_index: AtomicUsize,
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
            let connections = [dialer.clone(), dialer].map(Connection::new);
            Ok(Replica { url: url.trim_end_matches('/').to_owned(), connections })
        };
        let replicas = urls.iter().map(build_replica).collect::<Result<_, Error>>()?;
        Ok(Self { replicas, preferred_index: AtomicUsize::new(0) })
    }

    pub fn get_preferred_index(&self) -> usize {
        self.preferred_index.load(Relaxed)
    }

    /// Moves on from the replica at `failed_index`, unless a concurrent request already has.
    pub fn report_failure(&self, failed_index: usize) {
        let next_index = (failed_index + 1) % self.replicas.len();
        let _ = self.preferred_index.compare_exchange(failed_index, next_index, Relaxed, Relaxed);
    }

    /// Prefers the leader once a connection to it is open. Until then the current replica forwards
    /// requests, so a leader that is dead, or unreachable from this client, delays none of them.
    pub fn report_leader(&self, leader_url: &[u8], lane: Lane) {
        let is_leader = |replica: &Replica| replica.url.as_bytes() == leader_url;
        if let Some(index) = self.replicas.iter().position(is_leader)
            && index != self.get_preferred_index()
            && self.replicas[index].get_connection(lane).ensure_open()
        {
            self.preferred_index.store(index, Relaxed);
        }
    }
}
