//! The protocol versions that a replica has agreed on with the other replicas of its region.

use std::collections::{BTreeMap, BTreeSet};

use parking_lot::Mutex;
use zledger_types::{MemberSet, ProtocolVersion};

/// The highest version that each member supports, or `None` if there is no connection with it.
pub(crate) type MemberVersions = BTreeMap<u8, Option<ProtocolVersion>>;

pub(crate) struct PeerVersions {
    /// By replica index, for the open connections and the replica itself.
    versions: Mutex<BTreeMap<u8, ProtocolVersion>>,
    /// See [`ConsensusInput::PeerOutdated`](crate::ConsensusInput::PeerOutdated).
    outdated_replicas: Mutex<BTreeSet<u8>>,
}

impl PeerVersions {
    pub fn new(own_replica: u8) -> Self {
        let versions = Mutex::new([(own_replica, ProtocolVersion::LATEST)].into());
        Self { versions, outdated_replicas: Mutex::default() }
    }

    pub fn set_outdated(&self, replica: u8, is_outdated: bool) {
        let mut replicas = self.outdated_replicas.lock();
        _ = if is_outdated { replicas.insert(replica) } else { replicas.remove(&replica) };
    }

    /// Names the replicas whose release is too old for a connection, and the step to take.
    pub fn describe_outdated_replicas(&self) -> Option<String> {
        let replicas = Vec::from_iter(self.outdated_replicas.lock().iter().copied());
        let step = ProtocolVersion::OUTDATED_PEER_STEP;
        (!replicas.is_empty())
            .then(|| format!("replicas {replicas:?} run a release before 0.3: {step}"))
    }

    pub fn set_version(&self, replica: u8, version: Option<ProtocolVersion>) {
        match version {
            Some(version) => self.versions.lock().insert(replica, version),
            None => self.versions.lock().remove(&replica),
        };
    }

    pub fn is_connected(&self, replica: u8) -> bool {
        self.versions.lock().contains_key(&replica)
    }

    pub fn get_version(&self, replica: u8) -> Option<ProtocolVersion> {
        self.versions.lock().get(&replica).copied()
    }

    /// Returns the connected replicas and this one.
    pub fn list_replicas(&self) -> Vec<u8> {
        self.versions.lock().keys().copied().collect()
    }

    pub fn list_members(&self, set: &MemberSet) -> MemberVersions {
        let versions = self.versions.lock();
        set.members.keys().map(|replica| (*replica, versions.get(replica).copied())).collect()
    }
}
