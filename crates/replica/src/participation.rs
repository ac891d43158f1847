//! Whether a replica takes part in consensus, and what it hears of its region while it does not.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;

use crate::peer_copy::PeerCopy;

pub(crate) struct Participation {
    /// What a suspended replica waits for.
    suspension_reason: Option<Mutex<String>>,
    /// The stored commit index, if the suspension is for a repair of the log.
    pub repair_commit_index: Option<u64>,
    /// Whether the suspension is for the installation of a snapshot.
    pub is_installing: bool,
    /// Whether the replica may be about to install a snapshot.
    is_awaiting_offer: AtomicBool,
    /// The replicas whose messages it has ignored. Its own state may name none.
    heard_replicas: Mutex<BTreeSet<u8>>,
    /// The last of those that sent a leader's message.
    heard_leader: Mutex<Option<u8>>,
}

impl Participation {
    pub fn new(
        suspension_reason: Option<String>,
        repair_commit_index: Option<u64>,
        peer_copy: Option<&PeerCopy>,
    ) -> Self {
        Self {
            suspension_reason: suspension_reason.map(Mutex::new),
            repair_commit_index,
            is_installing: matches!(peer_copy, Some(PeerCopy::Install(_))),
            is_awaiting_offer: matches!(peer_copy, Some(PeerCopy::Probe(_))).into(),
            heard_replicas: Mutex::default(),
            heard_leader: Mutex::default(),
        }
    }

    /// A suspension lasts until the process restarts. The replica's history is then empty.
    pub fn is_suspended(&self) -> bool {
        self.suspension_reason.is_some()
    }

    pub fn get_suspension_reason(&self) -> Option<String> {
        self.suspension_reason.as_ref().map(|reason| reason.lock().clone())
    }

    /// Has no effect unless the replica is suspended.
    pub fn set_suspension_reason(&self, reason: String) {
        if let Some(stored_reason) = &self.suspension_reason {
            *stored_reason.lock() = reason;
        }
    }

    /// Returns whether the consensus actor drops the messages of other replicas.
    pub fn is_ignoring_peers(&self) -> bool {
        self.is_suspended() || self.is_awaiting_offer.load(Ordering::Relaxed)
    }

    pub fn end_offer_wait(&self) {
        self.is_awaiting_offer.store(false, Ordering::Relaxed);
    }

    pub fn record_ignored_message(&self, sender: u8, is_from_leader: bool) {
        self.heard_replicas.lock().insert(sender);
        if is_from_leader {
            *self.heard_leader.lock() = Some(sender);
        }
    }

    pub fn list_heard_replicas(&self) -> BTreeSet<u8> {
        self.heard_replicas.lock().clone()
    }

    pub fn get_heard_leader(&self) -> Option<u8> {
        *self.heard_leader.lock()
    }
}
