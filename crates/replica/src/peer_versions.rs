//! The protocol versions that a replica has agreed on with the other replicas of its region.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use zledger_types::{MemberSet, ProtocolVersion};

/// The highest version that each member supports, or `None` if there is no connection with it.
pub(crate) type MemberVersions = BTreeMap<u8, Option<ProtocolVersion>>;

/// By replica index, for the open connections and the replica itself.
pub(crate) struct PeerVersions(Mutex<BTreeMap<u8, ProtocolVersion>>);

impl PeerVersions {
    pub fn new(own_replica: u8) -> Self {
        Self(Mutex::new([(own_replica, ProtocolVersion::LATEST)].into()))
    }

    pub fn set_version(&self, replica: u8, version: Option<ProtocolVersion>) {
        match version {
            Some(version) => self.0.lock().insert(replica, version),
            None => self.0.lock().remove(&replica),
        };
    }

    pub fn is_connected(&self, replica: u8) -> bool {
        self.0.lock().contains_key(&replica)
    }

    pub fn list_members(&self, set: &MemberSet) -> MemberVersions {
        let versions = self.0.lock();
        set.members.keys().map(|replica| (*replica, versions.get(replica).copied())).collect()
    }
}
