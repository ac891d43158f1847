//! Distance-vector routing over the direct sessions, so that one dead link isolates no region.
//!
//! Vectors travel in statuses, with poisoned reverse. A route is shorter than the region count,
//! which ends counting to infinity, and a hop limit ends transient loops. The origin signs each
//! relayed envelope, so a relay can drop or repeat it but cannot speak for another region.

use std::sync::Arc;

use zledger_types::encoding::Format;
use zledger_types::{Genesis, LATEST_HEIGHT, Now, PriorityClass, RegionId, SignatureError, Signer};

use crate::message::{Advertisement, Content, Envelope, Message, SignedEnvelope};
use crate::output::Outputs;

/// A neighbor is lost after this long without a status. It covers one retransmission at 700 ms.
const NEIGHBOR_TIMEOUT_MS: u64 = 2000;

pub(crate) struct Router {
    genesis: Arc<Genesis>,
    pub signer: Arc<Signer>,
    /// Indexed by region.
    neighbors: Vec<Option<Neighbor>>,
    /// Whether a route may use the session with the region, indexed by region.
    is_verified: Vec<bool>,
}

#[derive(Clone)]
struct Neighbor {
    advertisement: Advertisement,
    received_at_ms: u64,
}

/// Ordered by preference.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Route {
    distance: u8,
    next_hop: RegionId,
}

impl Router {
    pub fn new(genesis: Arc<Genesis>, signer: Arc<Signer>) -> Self {
        let count = genesis.regions().len();
        Self { neighbors: vec![None; count], is_verified: vec![false; count], genesis, signer }
    }

    pub fn set_verified(&mut self, region: RegionId, is_verified: bool) {
        self.is_verified[region.index()] = is_verified;
    }

    pub fn handle_advertisement(&mut self, now: Now, from: RegionId, advertisement: Advertisement) {
        if advertisement.distances.len() == self.neighbors.len() {
            let received_at_ms = now.monotonic_ms();
            self.neighbors[from.index()] = Some(Neighbor { advertisement, received_at_ms });
        }
    }

    pub fn remove_neighbor(&mut self, region: RegionId) {
        self.neighbors[region.index()] = None;
    }

    pub fn expire_neighbors(&mut self, now: Now) {
        for neighbor in &mut self.neighbors {
            neighbor.take_if(|neighbor| {
                now.monotonic_ms() - neighbor.received_at_ms >= NEIGHBOR_TIMEOUT_MS
            });
        }
    }

    pub fn is_reachable(&self, region: RegionId) -> bool {
        self.find_route(region).is_some()
    }

    /// Returns whether [`Self::send`] would use a verified session.
    pub fn has_verified_path(&self, region: RegionId) -> bool {
        self.is_verified[region.index()] || self.is_reachable(region)
    }

    pub fn create_advertisement(&self, recipient: RegionId) -> Advertisement {
        let get_distance = |region| {
            let route = self.find_route(region).filter(|route| route.next_hop != recipient);
            route.map(|route| route.distance)
        };
        Advertisement {
            is_receiving: self.neighbors[recipient.index()].is_some(),
            distances: self.genesis.region_ids().map(get_distance).collect(),
        }
    }

    /// Sends `content` by the shortest route. Without one it tries the direct session, which may
    /// be too new to have advertised.
    pub fn send(
        &self,
        destination: RegionId,
        priority_class: PriorityClass,
        content: Content,
        outputs: &mut Outputs,
    ) {
        let next_hop = self.find_route(destination).map_or(destination, |route| route.next_hop);
        let message = if next_hop == destination {
            Message::Direct(content)
        } else {
            let envelope =
                Envelope { origin: self.signer.region, destination, priority_class, content };
            let signature = self.signer.sign(envelope.compute_hash());
            let hop_limit = self.neighbors.len() as u8;
            let member_set = self.find_signing_set_number();
            Message::Relayed(SignedEnvelope { envelope, signature, member_set, hop_limit })
        };
        outputs.send(next_hop, priority_class, &message);
    }

    /// Returns the envelope if it is authentic and for this region. Forwards it if it is for
    /// another.
    pub fn handle_relayed(
        &self,
        signed: SignedEnvelope,
        outputs: &mut Outputs,
    ) -> Option<Envelope> {
        let Envelope { origin, destination, priority_class, .. } = signed.envelope;
        if destination != self.signer.region {
            let hop_limit = signed.hop_limit.checked_sub(1)?;
            let next_hop = self.find_route(destination)?.next_hop;
            outputs.send(
                next_hop,
                priority_class,
                &Message::Relayed(SignedEnvelope { hop_limit, ..signed }),
            );
            return None;
        }
        let history = self.genesis.get_member_history();
        let set = history.find_set(origin, LATEST_HEIGHT)?;
        match set.verify_signature(
            history.ledger(),
            signed.envelope.compute_hash(),
            &signed.signature,
        ) {
            Ok(()) => return Some(signed.envelope),
            // The envelope crossed a change of keys, or is from a leader that was just removed.
            Err(SignatureError::UnknownReplica { .. }) => {}
            Err(_) if signed.member_set != set.number => {}
            Err(error) => tracing::warn!(%error, "dropped a relayed envelope"),
        }
        None
    }

    /// Returns the number of the last set that lists the signer's key. A deposed leader can know a
    /// later set from its peers.
    fn find_signing_set_number(&self) -> u32 {
        let Signer { region, replica, key, .. } = &*self.signer;
        let history = self.genesis.get_member_history();
        let mut sets = history.get_chain(*region).iter().map(|endorsed| &endorsed.set);
        let set = sets.rfind(|set| set.get_voter_key(*replica) == Some(key.into()));
        set.map_or(0, |set| set.number)
    }

    fn find_route(&self, destination: RegionId) -> Option<Route> {
        if destination == self.signer.region {
            return Some(Route { distance: 0, next_hop: destination });
        }
        let routes = self.genesis.region_ids().filter_map(|next_hop| {
            let advertisement = &self.neighbors[next_hop.index()].as_ref()?.advertisement;
            let advertised = (*advertisement.distances.get(destination.index())?)?;
            // Only a region itself is at distance 0, so a working direct session always wins.
            let is_valid = (advertised == 0) == (next_hop == destination)
                && usize::from(advertised) + 1 < self.neighbors.len();
            (is_valid && advertisement.is_receiving && self.is_verified[next_hop.index()])
                .then(|| Route { distance: advertised + 1, next_hop })
        });
        routes.min()
    }
}
