//! A UDP relay that emulates the wide-area links between regions, without privileges.
//!
//! The relay delays and drops real datagrams, so the transport under test runs its own loss
//! recovery and congestion control. Each direction of a region pair is modelled as random loss,
//! then a drop-tail queue that drains at the link's bandwidth, then a propagation delay. All routes
//! of a direction share that queue, and datagrams are never reordered.
//!
//! One thread serves each region pair. It blocks in the kernel while the link is idle, and uses
//! segmentation offload (GSO and GRO) to move several datagrams per system call.

mod conditions;
mod shaper;
mod socket;
mod worker;

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

pub use conditions::LinkConditions;
use shaper::Shaper;
use socket::Socket;
use worker::{Listener, WorkerHandle};

/// Forwards datagrams from `listen` to `target`, and replies back to their sender, like a NAT.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct Route {
    /// The region whose replicas send to `listen`.
    pub source_region: u8,
    /// The region of the replica at `target`.
    pub destination_region: u8,
    /// The address that the relay binds. Port 0 selects a free port.
    pub listen: SocketAddr,
    /// The destination replica's address.
    pub target: SocketAddr,
}

/// Counters for one direction of a link since the relay started. Bytes are UDP payload bytes.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct DirectionStatistics {
    /// The sending region.
    pub source_region: u8,
    /// The receiving region.
    pub destination_region: u8,
    /// Bytes sent on to the receiver.
    pub forwarded_bytes: u64,
    /// Datagrams sent on to the receiver.
    pub forwarded_datagrams: u64,
    /// Bytes dropped for any cause.
    pub dropped_bytes: u64,
    /// Datagrams dropped for any cause: a cut, random loss, the MTU or a full queue.
    pub dropped_datagrams: u64,
    /// The part of `dropped_datagrams` that a full queue caused.
    pub overflow_datagrams: u64,
}

/// A running relay. Dropping it stops its threads and closes its sockets.
///
/// Every link starts uncut, with [`LinkConditions::default`].
#[derive(Debug)]
pub struct Relay {
    routes: Vec<Route>,
    /// Keyed by (source, destination). If a direction is present, so is its reverse.
    shapers: BTreeMap<(u8, u8), Arc<Mutex<Shaper>>>,
    _workers: Vec<WorkerHandle>,
}

impl Relay {
    /// Binds every route and starts forwarding. `seed` determines the loss and jitter sequences.
    pub fn start(mut routes: Vec<Route>, seed: u64) -> io::Result<Self> {
        let mut listeners_by_link = BTreeMap::<_, Vec<_>>::new();
        for route in &mut routes {
            let (source, destination) = (route.source_region, route.destination_region);
            if source == destination {
                let message = format!("route {} has region {source} at both ends", route.listen);
                return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
            }
            let socket = Socket::bind(route.listen)?;
            route.listen = socket.get_local_address()?;
            let direction = usize::from(source > destination);
            let link = (source.min(destination), source.max(destination));
            let listener = Listener { socket, target: route.target, direction };
            listeners_by_link.entry(link).or_default().push(listener);
        }

        let mut shapers = BTreeMap::new();
        let mut workers = Vec::new();
        for ((low, high), listeners) in listeners_by_link {
            let link_shapers = [(low, high), (high, low)].map(|(source, destination)| {
                let shaper = Arc::new(Mutex::new(Shaper::new(source, destination, seed)));
                shapers.insert((source, destination), shaper.clone());
                shaper
            });
            let name = format!("relay-{low}-{high}");
            workers.push(WorkerHandle::spawn(name, listeners, link_shapers)?);
        }
        Ok(Self { routes, shapers, _workers: workers })
    }

    /// Returns the routes in their original order, with the addresses that were actually bound.
    pub fn get_routes(&self) -> &[Route] {
        &self.routes
    }

    /// Applies `conditions` to both directions between regions `a` and `b`.
    ///
    /// Fails, changing nothing, if a value is out of range or no route joins the regions.
    pub fn set_conditions(&self, a: u8, b: u8, conditions: LinkConditions) -> io::Result<()> {
        conditions.validate()?;
        for direction in [(a, b), (b, a)] {
            let shaper = self.shapers.get(&direction).ok_or_else(|| {
                let message = format!("no route joins regions {a} and {b}");
                io::Error::new(io::ErrorKind::InvalidInput, message)
            })?;
            shaper.lock().conditions = conditions;
        }
        Ok(())
    }

    /// Returns the conditions between regions `a` and `b`, or the default if no route joins them.
    pub fn get_conditions(&self, a: u8, b: u8) -> LinkConditions {
        self.shapers.get(&(a, b)).map(|shaper| shaper.lock().conditions).unwrap_or_default()
    }

    /// Cuts or heals one direction. A cut also drops the datagrams that are in flight.
    pub fn set_cut(&self, from: u8, to: u8, is_cut: bool) {
        if let Some(shaper) = self.shapers.get(&(from, to)) {
            shaper.lock().is_cut = is_cut;
        }
    }

    /// Returns whether the direction is cut.
    pub fn is_cut(&self, from: u8, to: u8) -> bool {
        self.shapers.get(&(from, to)).is_some_and(|shaper| shaper.lock().is_cut)
    }

    /// Returns every direction's counters, ordered by source and then destination region.
    pub fn get_statistics(&self) -> Vec<DirectionStatistics> {
        self.shapers.values().map(|shaper| shaper.lock().statistics).collect()
    }
}

#[cfg(test)]
mod tests;
