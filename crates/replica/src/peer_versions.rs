//! The protocol versions that a replica has agreed on with the other replicas of its region.

use std::collections::{BTreeMap, BTreeSet};

use parking_lot::Mutex;
use zledger_types::{MemberSet, ProtocolVersion};

/// The highest version that each member supports, or `None` if there is no connection with it.
pub(crate) type MemberVersions = BTreeMap<u8, Option<ProtocolVersion>>;

/// Names a member of `region` that lacks `version`, from the `members` that its leader reports.
///
/// The leader reports the version that it has agreed on with each member, which is at most its own.
/// So the highest is the leader's, and says nothing about another member that has it too.
pub(crate) fn describe_old_member(
    members: &MemberVersions,
    region: &str,
    version: ProtocolVersion,
) -> Option<String> {
    let connected = Vec::from_iter(members.iter().filter_map(|(index, it)| Some(((*it)?, index))));
    let &(lowest, replica) = connected.iter().min().filter(|(lowest, _)| *lowest < version)?;
    let is_ambiguous = connected.len() > 1 && connected.iter().all(|it| it.0 == lowest);
    let subject = if is_ambiguous { "the leader".into() } else { format!("replica {replica}") };
    Some(format!("{subject} of {region} supports only version {lowest}"))
}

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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refusal_names_only_a_member_that_is_known_to_be_old() {
        let (old, new) = (Some(ProtocolVersion::V4), Some(ProtocolVersion::V5));
        for (versions, subject) in [
            ([old, old, old], Some("the leader")),
            ([new, old, new], Some("replica 1")),
            ([None, None, old], Some("replica 2")),
            ([new, None, new], None),
        ] {
            let members = (0..).zip(versions).collect();
            let expected = subject.map(|it| format!("{it} of fra supports only version 4"));
            assert_eq!(describe_old_member(&members, "fra", ProtocolVersion::V5), expected);
        }
    }
}
