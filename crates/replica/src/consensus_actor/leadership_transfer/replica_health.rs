//! How well a replica could serve as the leader, and which of two would serve better.

use serde::{Deserialize, Serialize};

/// A follower needs this multiple of a short resource, so that similar hosts do not alternate.
const RESOURCE_FACTOR: u64 = 2;

/// With which replicas of another region a replica has recently completed a handshake.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Reachability {
    /// With none.
    None,
    /// Only with followers.
    Follower,
    /// With the leader.
    Leader,
}

/// Disk space or memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Resource {
    /// Whether it is below its reserve, or a bank has used its allowance.
    pub is_short: bool,
    pub allowance_bytes: u64,
}

impl Default for Resource {
    fn default() -> Self {
        Self { is_short: false, allowance_bytes: u64::MAX }
    }
}

impl Resource {
    fn is_worse_than(self, other: Self) -> bool {
        self.is_short && self.allowance_bytes < other.allowance_bytes / RESOURCE_FACTOR
    }
}

/// Ordered from the most severe. Local settlement outranks the links.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Degradation {
    Stalled,
    SlowDisk,
    DiskSpace,
    Memory,
    SigningKey,
    Starved,
    UnreachableRegion,
}

/// The default is a healthy replica whose links are unknown.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaHealth {
    /// Whether the log, the executor or the gateway does not keep up.
    pub(super) is_stalled: bool,
    /// Only a leader can measure it.
    pub(super) has_slow_disk: bool,
    pub(super) disk: Resource,
    pub(super) memory: Resource,
    /// Whether the replica is a voter that cannot sign for new blocks.
    pub(super) lacks_key: bool,
    /// Whether it lacks CPU time. A follower reports the measure in a message of its own.
    #[serde(skip)]
    pub(super) is_starved: bool,
    /// Indexed by region.
    pub(super) regions: Vec<Reachability>,
}

impl ReplicaHealth {
    /// Returns the most severe respect in which this replica is worse than `other`.
    pub(super) fn find_degradation(&self, other: &Self) -> Option<Degradation> {
        let degradations = [
            (Degradation::Stalled, self.is_stalled && !other.is_stalled),
            (Degradation::SlowDisk, self.has_slow_disk && !other.has_slow_disk),
            (Degradation::DiskSpace, self.disk.is_worse_than(other.disk)),
            (Degradation::Memory, self.memory.is_worse_than(other.memory)),
            (Degradation::SigningKey, self.lacks_key && !other.lacks_key),
            (Degradation::Starved, self.is_starved && !other.is_starved),
            (Degradation::UnreachableRegion, self.has_worse_link_than(other)),
        ];
        degradations.into_iter().find_map(|(degradation, applies)| applies.then_some(degradation))
    }

    pub(super) fn has_worse_link_than(&self, other: &Self) -> bool {
        self.regions.iter().zip(&other.regions).any(|(own, other)| own < other)
    }

    /// Returns whether this replica is worse than `leader` only in less severe respects than
    /// `degradation`. That keeps two replicas from each being the other's successor.
    pub(super) fn can_succeed(&self, leader: &Self, degradation: Degradation) -> bool {
        self.find_degradation(leader).is_none_or(|own| own > degradation)
    }
}
