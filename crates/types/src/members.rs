//! Member sets: which replicas a region has from some height on, and their signing keys.
//!
//! The trust root defines set 0 of each region. Every later set is endorsed by a majority of the
//! voters of the previous one, so the chain of sets needs no trusted source. Signed values do not
//! name their set: the height selects it. See `journal/membership.md`.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::encoding::{Format, Tag};
use crate::{
    Hash, MAX_REPLICA_COUNT, PublicKey, Region, RegionId, ReplicaSignature, SignatureError,
};

/// The height at which only the keys of the latest set are valid.
pub const LATEST_HEIGHT: u64 = u64::MAX;

/// Where a replica that is not in the trust root is reached.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Endpoints {
    /// `IP:PORT`, for the TCP connections of its region's replicas.
    pub peer_address: String,
    /// `IP:PORT`, for the UDP datagrams of other regions.
    pub wan_address: String,
    /// The base URL of its HTTP API.
    pub api_url: String,
}

/// One replica in a [`MemberSet`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    /// Its signing key.
    pub key: PublicKey,
    /// A replica that is no voter is a *learner*: it copies the log, and signs nothing.
    pub is_voter: bool,
    /// Absent for the replicas of the trust root, which the configuration files list.
    pub endpoints: Option<Endpoints>,
}

/// The replicas of one region for the blocks above `height`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberSet {
    /// The region.
    pub region: RegionId,
    /// The position in the region's chain of sets.
    pub number: u32,
    /// The hash of the preceding set, or the ledger id for sets 0 and 1.
    pub previous: Hash,
    /// The block that made the change, which is the last one of the preceding set.
    pub height: u64,
    /// By replica index. The index of a removed replica is never used again.
    pub members: BTreeMap<u8, Member>,
}

impl Format for MemberSet {
    const TAG: Tag = Tag::MemberSet;
}

impl MemberSet {
    /// Iterates over the indexes of the voters.
    pub fn list_voters(&self) -> impl Iterator<Item = u8> {
        self.members.iter().filter(|(_, member)| member.is_voter).map(|(replica, _)| *replica)
    }

    /// Returns the size of the smallest majority of voters.
    pub fn get_majority(&self) -> usize {
        self.list_voters().count() / 2 + 1
    }

    /// Returns the key of `replica` if it is a voter.
    pub fn get_voter_key(&self, replica: u8) -> Option<PublicKey> {
        self.members.get(&replica).filter(|member| member.is_voter).map(|member| member.key)
    }

    /// Checks that a voter of this set signed `digest`.
    pub fn verify_signature(
        &self,
        ledger: Hash,
        digest: Hash,
        signature: &ReplicaSignature,
    ) -> Result<(), SignatureError> {
        let (region, replica) = (self.region, signature.replica);
        let key = self.get_voter_key(replica);
        let key = key.ok_or(SignatureError::UnknownReplica { region, replica })?;
        let is_valid = key.verify(ledger, digest, signature);
        is_valid.then_some(()).ok_or(SignatureError::Invalid { region, replica })
    }

    /// Checks that `signatures` are valid, ordered by replica, and of a majority of the voters.
    pub fn verify_majority(
        &self,
        ledger: Hash,
        digest: Hash,
        signatures: &[ReplicaSignature],
    ) -> Result<(), SignatureError> {
        if signatures.len() < self.get_majority()
            || !signatures.is_sorted_by(|a, b| a.replica < b.replica)
        {
            return Err(SignatureError::NoMajority { region: self.region });
        }
        signatures.iter().try_for_each(|signature| self.verify_signature(ledger, digest, signature))
    }

    /// Returns the `previous` of this set's successor.
    pub fn compute_link(&self) -> Hash {
        if self.number == 0 { self.previous } else { self.compute_hash() }
    }
}

/// A set with the signatures of a majority of the voters of the preceding one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EndorsedMemberSet {
    /// The signed set.
    pub set: MemberSet,
    /// Signatures of its hash, in increasing order of replica. Set 0 has none.
    pub signatures: Vec<ReplicaSignature>,
}

impl Format for EndorsedMemberSet {
    const TAG: Tag = Tag::EndorsedMemberSet;
}

/// The reason why a set does not extend a [`MemberHistory`].
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum MemberSetError {
    #[error("member set {number} of region {region} does not follow a known set")]
    UnknownPredecessor { region: RegionId, number: u32 },
    #[error(
        "member set {number} of region {region} must be above its predecessor's height, and have \
         1 to {MAX_REPLICA_COUNT} voters"
    )]
    Malformed { region: RegionId, number: u32 },
    #[error("a member set is not endorsed: {0}")]
    Signature(#[from] SignatureError),
    /// The known set, and the new one. Together they prove a fork.
    #[error("region {} endorsed two member sets with number {}", .0[0].set.region, .0[0].set.number)]
    Conflict([Arc<EndorsedMemberSet>; 2]),
}

/// A verified prefix of each region's chain of sets.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberHistory {
    ledger: Hash,
    /// By region, then by number. Each chain starts with set 0.
    chains: Vec<Vec<Arc<EndorsedMemberSet>>>,
}

impl MemberHistory {
    pub(crate) fn new(ledger: Hash, regions: &[Region]) -> Self {
        let create_chain = |(region, description): (RegionId, &Region)| {
            let members = description.replica_keys.iter();
            let members = members.map(|&key| Member { key, is_voter: true, endpoints: None });
            let members = (0..).zip(members).collect();
            let set = MemberSet { region, number: 0, previous: ledger, height: 0, members };
            vec![Arc::new(EndorsedMemberSet { set, signatures: Vec::new() })]
        };
        Self { ledger, chains: (0..).map(RegionId).zip(regions).map(create_chain).collect() }
    }

    /// The ledger id.
    pub fn ledger(&self) -> Hash {
        self.ledger
    }

    /// Returns the sets of `region` by number, from set 0. An unknown region has none.
    pub fn get_chain(&self, region: RegionId) -> &[Arc<EndorsedMemberSet>] {
        self.chains.get(region.index()).map_or(&[], Vec::as_slice)
    }

    /// Iterates over all sets other than those of the trust root, each after its predecessor.
    pub fn list_endorsed(&self) -> impl Iterator<Item = &Arc<EndorsedMemberSet>> {
        self.chains.iter().flat_map(|chain| chain.iter().skip(1))
    }

    /// Returns the latest set of `region`, which must exist.
    pub fn get_latest(&self, region: RegionId) -> &MemberSet {
        self.find_set(region, LATEST_HEIGHT).expect("the region exists")
    }

    /// Returns the set that applies to the block at `height`, or `None` for an unknown region.
    pub fn find_set(&self, region: RegionId, height: u64) -> Option<&MemberSet> {
        self.get_sets_from(region, height).first().map(|endorsed| &endorsed.set)
    }

    /// Returns the lowest index that is above those of all of `region`'s replicas, past or present.
    pub fn get_next_index(&self, region: RegionId) -> u16 {
        let indexes = self.get_chain(region).iter().flat_map(|set| set.set.members.keys().last());
        indexes.max().map_or(0, |&replica| u16::from(replica) + 1)
    }

    /// Returns whether `replica` is no member of `region`, and can never become one.
    pub fn is_retired(&self, region: RegionId, replica: u8) -> bool {
        u16::from(replica) < self.get_next_index(region)
            && !self.get_latest(region).members.contains_key(&replica)
    }

    /// Checks one replica's signature of a value about the block at `height`.
    ///
    /// A replica also signs for blocks that precede its key, so the key may be of the set at
    /// `height` or of any later one. A retired key is of none of these.
    pub fn verify_signature(
        &self,
        region: RegionId,
        height: u64,
        digest: Hash,
        signature: &ReplicaSignature,
    ) -> Result<(), SignatureError> {
        let replica = signature.replica;
        let sets = self.get_sets_from(region, height).iter();
        let mut keys: Vec<_> = sets.filter_map(|set| set.set.get_voter_key(replica)).collect();
        keys.dedup();
        if keys.is_empty() {
            return Err(SignatureError::UnknownReplica { region, replica });
        }
        let is_valid = keys.iter().any(|key| key.verify(self.ledger, digest, signature));
        is_valid.then_some(()).ok_or(SignatureError::Invalid { region, replica })
    }

    /// Checks that `endorsed` is a valid successor of a known set, which may have another.
    pub fn verify_successor(&self, endorsed: &EndorsedMemberSet) -> Result<(), MemberSetError> {
        let EndorsedMemberSet { set, signatures } = endorsed;
        let (region, number) = (set.region, set.number);
        let predecessor = (number.checked_sub(1))
            .and_then(|index| self.get_chain(region).get(index as usize))
            .map(|predecessor| &predecessor.set)
            .filter(|predecessor| predecessor.compute_link() == set.previous)
            .ok_or(MemberSetError::UnknownPredecessor { region, number })?;
        if set.height <= predecessor.height
            || !(1..=MAX_REPLICA_COUNT).contains(&set.list_voters().count())
        {
            return Err(MemberSetError::Malformed { region, number });
        }
        Ok(predecessor.verify_majority(self.ledger, set.compute_hash(), signatures)?)
    }

    /// Verifies and appends `endorsed`. Returns `false` if its set is already known.
    pub fn insert(&mut self, endorsed: &Arc<EndorsedMemberSet>) -> Result<bool, MemberSetError> {
        let known = self.get_chain(endorsed.set.region).get(endorsed.set.number as usize);
        if known.is_some_and(|known| known.set == endorsed.set) {
            return Ok(false);
        }
        self.verify_successor(endorsed)?;
        if let Some(known) = known {
            return Err(MemberSetError::Conflict([known.clone(), endorsed.clone()]));
        }
        self.chains[endorsed.set.region.index()].push(endorsed.clone());
        Ok(true)
    }

    /// Returns the set that applies to the block at `height`, and all later ones.
    fn get_sets_from(&self, region: RegionId, height: u64) -> &[Arc<EndorsedMemberSet>] {
        let chain = self.get_chain(region);
        &chain[chain.partition_point(|set| set.set.height < height).saturating_sub(1)..]
    }
}
