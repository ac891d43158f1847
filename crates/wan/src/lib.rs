//! QUIC transport between regions. It knows no ledger types.
//!
//! Every replica binds an endpoint, but only a region's leader activates it. An active endpoint
//! keeps one *session* with the active endpoint of each other region, which it finds by dialling
//! all of that region's replicas. Both ends authenticate with TLS, and a peer speaks only for the
//! region in its certificate. The owner can require a proof besides: see [`Authenticate`].
//!
//! # Guarantees
//!
//! - For each region, [`WanEvent::Connected`] and [`WanEvent::Disconnected`] alternate, and the
//!   messages of a session lie between them. The other kinds of connection count as `Connected`.
//! - Within a session, each [`PriorityClass`] delivers a prefix of the messages sent on it, in
//!   order. Whatever would leave a gap, such as a queue overflow, ends the session instead.
//! - A message belongs to the session that is current when [`Wan::send`] is called. A caller that
//!   handles events on another thread can therefore send into a session before it has handled
//!   that session's `Connected`.
//!
//! # Detours
//!
//! As the owner's [`DetourPolicy`] directs, a session can pass through a third region. It has the
//! same handshake and guarantees, and the relay forwards its encrypted packets. A change of path
//! ends the session and begins another. `journal/detour.md` has the design.
//!
//! # Layout
//!
//! A session has three connections: one for the control priority class and the probes, and one per
//! direction for the other priority classes. Probes thus never wait behind bulk data, and
//! acknowledgements never wait for the congestion window of the opposite direction.
//! `journal/wan-transport.md` has the measurements behind this design.

mod config;
mod congestion;
mod connections;
mod datagram_kind;
mod endpoint;
mod error;
mod handshake;
mod link;
mod listener;
mod priority_class;
mod proof;
mod reachability;
mod session;
mod tunnel;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tokio::sync::{mpsc, watch};

pub use config::{Identify, PeerRegion, PeerReplica, RegionDirectory, WanConfig};
pub use error::StartError;
pub use handshake::reencode_hello;
use link::{Link, LinkHandle};
pub use priority_class::{MAX_MESSAGE_BYTES, PriorityClass, reassemble_messages};
pub use proof::{Authenticate, MemberStatus};
use reachability::Prober;
pub use reachability::Reachability;
use tunnel::Tunnel;

/// What the transport reports to its owner.
#[derive(Clone, Debug, Eq, PartialEq)]
pub enum WanEvent {
    /// A new session began, in both directions. Earlier messages may have been lost.
    Connected {
        /// The remote region.
        region: u8,
    },
    /// Like `Connected`, with a retired replica, which leads again if its region was rolled back.
    /// Only [`PriorityClass::Control`] is sent to it, and a session with any other replica replaces
    /// it.
    RetiredConnected {
        /// The remote region.
        region: u8,
    },
    /// Like `Connected`, over a detour.
    DetourConnected {
        /// The remote region.
        region: u8,
        /// The relaying region.
        via: u8,
    },
    /// The session ended: it was silent for 3 s, closed by either end, or replaced.
    Disconnected {
        /// The remote region.
        region: u8,
    },
    /// A message arrived.
    Message {
        /// The region in the sender's certificate.
        region: u8,
        /// The priority class on which it was sent.
        priority_class: PriorityClass,
        /// The message.
        payload: Bytes,
    },
    /// A probe of the direct link was answered. Probes are sent every 100 ms, also while a detour
    /// carries the session, and are never retransmitted.
    ProbeReply {
        /// The remote region.
        region: u8,
        /// The time since that probe was sent.
        round_trip: Duration,
    },
    /// A probe through a third region was answered. Only that of the current session is
    /// authenticated: a relay can answer the others itself.
    DetourReply {
        /// The remote region.
        region: u8,
        /// The relaying region.
        via: u8,
        /// The time since that probe was sent.
        round_trip: Duration,
    },
}

/// What the owner requires for the detour to one region. Relaying for others does not depend on it.
#[derive(Clone, Copy, Debug, Default, Eq, PartialEq)]
pub enum DetourPolicy {
    /// Have no detour, and answer no probe for one.
    #[default]
    Forbidden,
    /// Have a detour for as long as the other region uses it.
    Accept,
    /// Like `Accept`, and probe through each third region.
    Probe,
    /// Establish and keep a detour through this region.
    Use(u8),
}

/// The state of the link to one remote region.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct LinkStatistics {
    /// The remote region.
    pub region: u8,
    /// The number of direct sessions since the start.
    pub session_count: u64,
    /// Whether a connection attempt in the region's name arrived recently. Without a session, this
    /// shows that the inbound direction works. It precedes authentication, so it is only a hint.
    pub is_dialled: bool,
    /// The direct session, if there is one.
    pub session: Option<SessionStatistics>,
    /// The bytes of other regions' detours that were forwarded to the region, since the start.
    pub relayed_bytes: u64,
}

/// The counters of one session.
#[derive(Clone, Copy, Debug, Default, Eq, PartialEq)]
pub struct SessionStatistics {
    /// The remote leader's replica index.
    pub remote_replica: u8,
    /// The remote leader's term.
    pub remote_term: u64,
    /// The smoothed round trip of the control connection.
    pub round_trip: Duration,
    /// Bytes accepted by [`Wan::send`] and not yet acknowledged, indexed by `PriorityClass as
    /// usize`.
    pub queued_bytes: [usize; 3],
    /// UDP payload bytes sent, including retransmissions.
    pub sent_bytes: u64,
    /// UDP payload bytes received.
    pub received_bytes: u64,
    /// Sent packets that were declared lost.
    pub lost_packets: u64,
}

/// A session ends if the payloads from its region that were delivered and not yet dropped would
/// exceed this size.
pub const MAX_UNCONSUMED_BYTES: usize = 128 << 20;

type EventHandler = Arc<dyn Fn(WanEvent) + Send + Sync>;

/// A handle to the transport, usable from any thread. Dropping the last clone stops it.
#[derive(Clone, Debug)]
pub struct Wan {
    /// The term while active.
    activation: watch::Sender<Option<u64>>,
    links: Arc<BTreeMap<u8, LinkHandle>>,
    probers: Arc<BTreeMap<u8, Arc<Prober>>>,
    directories: Arc<BTreeMap<u8, watch::Sender<RegionDirectory>>>,
    tunnel: Arc<Tunnel>,
}

impl Wan {
    /// Binds an inactive endpoint, whose tasks run on the current Tokio runtime.
    ///
    /// `on_event` runs on those tasks and must not block. It may call any method of [`Wan`].
    pub fn start(
        config: WanConfig,
        on_event: impl Fn(WanEvent) + Send + Sync + 'static,
    ) -> Result<Self, StartError> {
        config.validate()?;
        let runtime = tokio::runtime::Handle::try_current()?;
        let remote_regions = config.peers.iter().map(|peer| peer.region);
        let (tunnel, socket, receivers) =
            Tunnel::new((config.region, config.replica), remote_regions);
        let (endpoints, peers) = endpoint::bind_endpoints(config, &tunnel, socket)?;
        let on_event: EventHandler = Arc::new(on_event);
        let activation = watch::Sender::new(None);
        let mut links = BTreeMap::new();
        let mut probers = BTreeMap::new();
        let (mut direct_acceptors, mut detour_acceptors) = (BTreeMap::new(), BTreeMap::new());
        let directories =
            Arc::new(peers.iter().map(|peer| (peer.region, peer.directory.clone())).collect());
        for (peer, receiver) in peers.into_iter().zip(receivers) {
            let (region, peer) = (peer.region, Arc::new(peer));
            probers.insert(region, Arc::new(Prober::new(peer.clone(), runtime.clone())));
            let (direct_acceptor, incoming) = mpsc::channel(listener::MAX_QUEUED_ATTEMPTS);
            let (detour_acceptor, tunnelled) = mpsc::channel(listener::MAX_QUEUED_ATTEMPTS);
            let (link, handle) = Link::new(peer, [incoming, tunnelled], receiver, on_event.clone());
            runtime.spawn(link.run(activation.subscribe()));
            links.insert(region, handle.clone());
            direct_acceptors.insert(region, (Some(handle), direct_acceptor));
            detour_acceptors.insert(region, (None, detour_acceptor));
        }
        let probers = Arc::new(probers);
        // Arrivals and reachability describe the direct link only.
        let paths = [(direct_acceptors, probers.clone()), (detour_acceptors, Arc::default())];
        for (endpoint, (acceptors, probers)) in endpoints.into_iter().zip(paths) {
            let activation = activation.subscribe();
            runtime.spawn(listener::run_listener(endpoint, acceptors, probers, activation));
        }
        Ok(Self { activation, links: Arc::new(links), probers, directories, tunnel })
    }

    /// Starts to connect as the leader of `term`. A different term ends the current sessions.
    pub fn activate(&self, term: u64) {
        self.set_activation(Some(term));
    }

    /// Ends all sessions and refuses new ones.
    pub fn deactivate(&self) {
        self.set_activation(None);
    }

    /// Replaces the replicas of `region`. A session ends when its replica is retired.
    pub fn set_directory(&self, region: u8, directory: RegionDirectory) {
        if let Some(current) = self.directories.get(&region) {
            current.send_replace(directory);
        }
    }

    /// Replaces the policy for `region`, until the activation changes. A policy that names no third
    /// region as the relay only probes.
    pub fn set_detour_policy(&self, region: u8, policy: DetourPolicy) {
        let is_valid = !matches!(policy, DetourPolicy::Use(via) if via == region || !self.links.contains_key(&via));
        self.tunnel.set_policy(region, if is_valid { policy } else { DetourPolicy::Probe });
    }

    /// Queues a message without blocking, or drops it if there is no session with `region` whose
    /// protocol version is at least `version`.
    ///
    /// The session ends if `payload` exceeds [`MAX_MESSAGE_BYTES`], or if the priority class would
    /// hold more than [`PriorityClass::get_queue_limit`] unacknowledged bytes.
    pub fn send(&self, region: u8, priority_class: PriorityClass, version: u8, payload: Bytes) {
        if let Some(link) = self.links.get(&region) {
            link.send(priority_class, version, payload);
        }
    }

    /// Returns the state of each link, ordered by region.
    pub fn get_statistics(&self) -> Vec<LinkStatistics> {
        let links = self.links.iter();
        links
            .map(|(&id, link)| link.get_statistics(id, self.tunnel.get_relayed_bytes(id)))
            .collect()
    }

    /// Starts a handshake with one replica of `region`, unless one began in about the last second.
    /// The endpoint need not be active.
    pub fn probe_region(&self, region: u8) {
        if let Some(prober) = self.probers.get(&region) {
            prober.clone().dial_next();
        }
    }

    /// Returns what the session or the detour with `region` shows, or else the last 6 s of
    /// [`Self::probe_region`].
    pub fn get_reachability(&self, region: u8) -> Reachability {
        if self.links.get(&region).is_some_and(LinkHandle::has_full_session) {
            return Reachability::Active;
        }
        self.probers.get(&region).map_or(Reachability::None, |it| it.get_reachability())
    }

    fn set_activation(&self, term: Option<u64>) {
        if self.activation.send_if_modified(|current| std::mem::replace(current, term) != term) {
            self.links
                .keys()
                .for_each(|&region| self.set_detour_policy(region, DetourPolicy::default()));
        }
    }
}
