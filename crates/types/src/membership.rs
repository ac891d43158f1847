//! The operator's changes to a region's replicas, and the replicated state that they act on.
//!
//! A change takes two blocks. The first derives the successor set, which is then *pending*: it
//! cannot be withdrawn, because replicas endorse it as soon as they execute that block. The second
//! records the endorsement, and changes who votes.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

use crate::encoding::{Format, Tag};
use crate::{
    Endpoints, Genesis, MemberHistory, MemberSet, PublicKey, RegionId, ReplicaSignature, Signer,
};

const MAX_API_URL_BYTES: usize = 256;

/// What a replica says about itself in an [`Enrollment`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Applicant {
    /// Its region.
    pub region: RegionId,
    /// A key that was generated on its host.
    pub key: PublicKey,
    /// Absent for a replica of the trust root.
    pub endpoints: Option<Endpoints>,
}

impl Format for Applicant {
    const TAG: Tag = Tag::Applicant;
}

/// Proves that a replica has the private part of a key, so that no set lists an unusable one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Enrollment {
    /// The signed value.
    pub applicant: Applicant,
    /// By `applicant.key`. It names the replica.
    pub signature: ReplicaSignature,
}

impl Format for Enrollment {
    const TAG: Tag = Tag::Enrollment;
}

impl Enrollment {
    /// Enrolls the key of `signer`.
    pub fn new(signer: &Signer, endpoints: Option<Endpoints>) -> Self {
        let applicant = Applicant { region: signer.region, key: (&signer.key).into(), endpoints };
        Self { signature: signer.sign(applicant.compute_hash()), applicant }
    }
}

/// One step from a set to its successor. Repeating it is an error, and so changes nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MemberChange {
    /// Adds a replica with an unused index as the region's only learner.
    AddLearner(Box<Enrollment>),
    /// Makes the learner with the index a voter.
    Promote(u8),
    /// Removes the voter or learner with the index.
    Remove(u8),
    /// Replaces a member's key.
    RotateKey(Box<Enrollment>),
}

/// What one region's chain says about the replicas of all regions.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Membership {
    /// The region whose chain this is.
    pub region: RegionId,
    /// The recorded sets.
    pub history: MemberHistory,
    /// The successor of the region's latest recorded set, until its endorsement is recorded.
    pub pending: Option<MemberSet>,
}

impl Membership {
    /// Returns the state of `region` before its first block.
    pub fn new(genesis: &Genesis, region: RegionId) -> Self {
        Self { region, history: MemberHistory::new(genesis.id(), genesis.regions()), pending: None }
    }

    /// Returns the region's latest endorsed set, whose voters are those of its consensus group.
    pub fn get_current(&self) -> &MemberSet {
        self.history.get_latest(self.region)
    }

    /// Returns the region's set whose keys sign for the block at `height`.
    pub fn get_signing_set(&self, height: u64) -> &MemberSet {
        let pending = self.pending.as_ref().filter(|pending| pending.height < height);
        pending.or_else(|| self.history.find_set(self.region, height)).expect("the region exists")
    }

    /// Returns whether any of the region's sets, the pending one included, lists `key`.
    pub fn is_key_used(&self, key: PublicKey) -> bool {
        let sets = self.history.get_chain(self.region).iter().map(|endorsed| &endorsed.set);
        sets.chain(&self.pending)
            .flat_map(|set| set.members.values())
            .any(|member| member.key == key)
    }
}

impl Endpoints {
    /// Returns whether both addresses can be dialled, and the URL is one of bounded length.
    pub fn is_valid(&self) -> bool {
        let is_dialable = |address: &str| {
            address
                .parse()
                .is_ok_and(|addr: SocketAddr| !addr.ip().is_unspecified() && addr.port() != 0)
        };
        is_dialable(&self.peer_address)
            && is_dialable(&self.wan_address)
            && self.api_url.len() <= MAX_API_URL_BYTES
            && self.api_url.starts_with("https://")
            && self.api_url.bytes().all(|byte| byte.is_ascii_graphic())
    }
}

/// Endpoints that are absent, or for which [`Endpoints::is_valid`] does not hold.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the endpoints are {0:?}; expected two addresses of the form IP:PORT, and an https URL of at \
     most {MAX_API_URL_BYTES} bytes"
)]
pub struct InvalidEndpoints(pub Option<Endpoints>);
