//! Asks the region for a retained state, and verifies its root.

use std::sync::Arc;

use zledger_types::CertifiedStateRoot;

use crate::context::Context;
use crate::state_root::{Offer, SnapshotMessage};
use crate::{PeerMessage, Ports};

const REQUEST_INTERVAL_US: u64 = 100_000;

/// A root that a majority of this region has signed.
pub(super) struct VerifiedOffer {
    pub certified: Arc<CertifiedStateRoot>,
    /// The other members.
    pub peers: Vec<u8>,
    pub leader: Option<u8>,
    pub compact_start: u64,
    pub archived_height: u64,
}

#[derive(Default)]
pub(super) struct OfferSearch {
    next_request_us: u64,
}

impl OfferSearch {
    /// Returns whether the replica knows any peer to ask.
    pub fn send_requests(&mut self, context: &Context, ports: &impl Ports) -> bool {
        let mut peers = context.participation.list_heard_replicas();
        peers.extend(context.get_leader());
        let now_us = ports.now().monotonic_us;
        if now_us >= self.next_request_us && !peers.is_empty() {
            self.next_request_us = now_us + REQUEST_INTERVAL_US;
            for &peer in &peers {
                ports.send((peer, PeerMessage::Snapshot(SnapshotMessage::OfferRequest.into())));
            }
        }
        !peers.is_empty()
    }
}

pub(super) fn verify_offer(from: u8, offer: &Offer, context: &Context) -> Option<VerifiedOffer> {
    let (Offer { certified, member_sets, leader, compact_start, archived_height }, region) =
        (offer, context.region());
    let mut history = context.get_membership().history.clone();
    let result = (member_sets.iter())
        .try_for_each(|set| history.insert(set).map(drop).map_err(|error| error.to_string()))
        .and_then(|()| {
            let set = history.find_set(region, certified.root.height).expect("the region exists");
            certified.verify(context.genesis.id(), set).map_err(|error| error.to_string())
        });
    if let Err(cause) = result {
        tracing::warn!(from, cause, "refused a state root that the known members did not sign");
        return None;
    }
    let members = history.get_latest(region).members.keys().copied();
    let peers = members.filter(|&member| member != context.replica()).collect();
    Some(VerifiedOffer {
        certified: certified.clone(),
        peers,
        leader: *leader,
        compact_start: *compact_start,
        archived_height: certified.root.height.min(*archived_height),
    })
}
