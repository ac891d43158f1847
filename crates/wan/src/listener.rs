//! Groups incoming connections by attempt, and hands each complete group to its region's link.
//!
//! Dropping an [`Incoming`] refuses it, at no cost for TLS.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Instant;

use quinn::{Endpoint, Incoming};
use tokio::sync::{mpsc, watch};

use crate::connections::{AttemptId, AttemptKind, CONNECTION_COUNT, REACHABILITY_INDEX};
use crate::link::LinkHandle;
use crate::reachability::Prober;

/// Complete attempts that may wait for their link's task.
pub(crate) const MAX_QUEUED_ATTEMPTS: usize = 64;
const MAX_PARTIAL_ATTEMPTS: usize = 256;

pub(crate) type IncomingAttempt = (AttemptKind, [Incoming; CONNECTION_COUNT]);

struct PartialAttempt {
    id: AttemptId,
    start: Instant,
    connections: [Option<Incoming>; CONNECTION_COUNT],
}

/// Runs until the last [`Wan`](crate::Wan) handle is dropped. An acceptor's link, if present,
/// records each arrival.
pub(crate) async fn run_listener(
    endpoint: Endpoint,
    acceptors: BTreeMap<u8, (Option<LinkHandle>, mpsc::Sender<IncomingAttempt>)>,
    probers: Arc<BTreeMap<u8, Arc<Prober>>>,
    mut activation: watch::Receiver<Option<u64>>,
) {
    let mut partial_attempts = VecDeque::new();
    loop {
        tokio::select! {
            result = activation.changed() => match result {
                Ok(()) => partial_attempts.clear(),
                Err(_) => return,
            },
            Some(incoming) = endpoint.accept() => {
                let Some((id, index)) = AttemptId::decode(&incoming.orig_dst_cid()) else { continue };
                let is_active = activation.borrow().is_some();
                if index == REACHABILITY_INDEX {
                    if let Some(prober) = probers.get(&id.region) {
                        prober.clone().accept_connection(incoming, is_active);
                    }
                } else if is_active && let Some((link, acceptor)) = acceptors.get(&id.region) {
                    link.iter().for_each(LinkHandle::record_arrival);
                    if let Some(attempt) = add_connection(&mut partial_attempts, id, index, incoming) {
                        // A full queue refuses the attempt, and the dialler makes another.
                        let _ = acceptor.try_send(attempt);
                    }
                }
            }
        }
    }
}

/// Returns the attempt if `incoming` completes it. `attempts` is ordered by age.
fn add_connection(
    attempts: &mut VecDeque<PartialAttempt>,
    id: AttemptId,
    index: usize,
    incoming: Incoming,
) -> Option<IncomingAttempt> {
    attempts.retain(|attempt| attempt.start.elapsed() < attempt.id.get_kind().get_idle_timeout());
    if attempts.len() == MAX_PARTIAL_ATTEMPTS {
        attempts.pop_front();
    }
    let position = attempts.iter().position(|attempt| attempt.id == id).unwrap_or_else(|| {
        let connections = Default::default();
        attempts.push_back(PartialAttempt { id, start: Instant::now(), connections });
        attempts.len() - 1
    });
    attempts[position].connections[index] = Some(incoming);
    if attempts[position].connections.iter().any(Option::is_none) {
        return None;
    }
    let [first, second, third] = attempts.remove(position)?.connections;
    Some((id.get_kind(), [first?, second?, third?]))
}
