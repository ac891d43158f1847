//! A region's replicas, and the sets of keys that sign for it.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::RegionName;

/// One region's present members, and the member sets that it has recorded of all regions.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct MemberSets {
    /// The answering region.
    pub region: RegionName,
    /// The number of its latest set. The trust root defines set 0.
    pub number: u32,
    /// A readable copy of that set.
    pub members: Vec<Member>,
    /// Each encoded `EndorsedMemberSet` in base64, after its predecessor. They are verified against
    /// the trust root, so a saved copy of this document needs no protection.
    pub sets: Vec<String>,
}

/// A replica in a member set.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Member {
    /// Its index.
    pub replica: u8,
    /// Its public signing key, in hex.
    pub key: String,
    /// `false` for a learner, which only copies the log.
    pub is_voter: bool,
    /// The base URL of its API.
    pub url: Option<String>,
}

/// A replica's proof that it has a signing key that no member set lists.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Enrollment {
    /// Its region.
    pub region: RegionName,
    /// Its index.
    pub replica: u8,
    /// The public key, in hex.
    pub key: String,
    /// The encoded `Enrollment` in base64, for `add_learner` or `rotate_key`.
    pub enrollment: String,
}
