//! Protocol versions, which number every change of a format or an execution rule.
//!
//! Three rules make an upgrade safe:
//!
//! 1. A value's version byte is the lowest version that can represent it, so what an earlier
//!    release wrote keeps its bytes and its hash.
//! 2. Peers agree on a version in their handshake, and no message above it is sent. An entry that a
//!    replica cannot decode therefore never reaches its log. A handshake below
//!    [`ProtocolVersion::MIN_PEER`] fails.
//! 3. A region records nothing new of its own, and executes by the old rules, until an operator's
//!    [`AdminAction::ActivateProtocolVersion`](crate::AdminAction::ActivateProtocolVersion).

use std::fmt;

use serde::{Deserialize, Serialize};

/// A set of formats and execution rules. Each includes the formats of the earlier ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct ProtocolVersion(pub u8);

impl ProtocolVersion {
    /// The version of release 0.1.
    pub const V1: Self = Self(1);
    /// The version of release 0.2.
    pub const V2: Self = Self(2);
    /// The version of release 0.3.
    pub const V3: Self = Self(3);
    /// The version of release 0.4.
    pub const V4: Self = Self(4);
    /// The version of release 0.5.
    pub const V5: Self = Self(5);
    /// The highest version that this build supports.
    pub const LATEST: Self = Self::V5;
    /// The lowest version that a peer's release must support. Stored data can have any version.
    pub const MIN_PEER: Self = Self::V3;
    /// What an operator does about a peer below [`Self::MIN_PEER`].
    pub const OUTDATED_PEER_STEP: &str = "upgrade every replica to release 0.3 first, or stop the \
        region and start all its replicas with this release (docs/operators/upgrading.md)";

    /// Returns whether this build can read and execute the version.
    pub fn is_supported(self) -> bool {
        (Self::V1..=Self::LATEST).contains(&self)
    }

    /// Iterates over the supported versions, from the highest.
    pub fn list_supported() -> impl Iterator<Item = Self> {
        (Self::V1.0..=Self::LATEST.0).rev().map(Self)
    }

    /// Returns the version of an encoded value. An entry without a payload has the first version.
    pub fn of_encoding(bytes: &[u8]) -> Self {
        bytes.get(1).map_or(Self::V1, |&version| Self(version))
    }

    /// Returns the version of a value whose parts have `versions`.
    pub fn find_highest(versions: impl IntoIterator<Item = Self>) -> Self {
        versions.into_iter().fold(Self::V1, Self::max)
    }
}

impl Default for ProtocolVersion {
    fn default() -> Self {
        Self::V1
    }
}

impl fmt::Display for ProtocolVersion {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}
