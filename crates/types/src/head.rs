//! Heads: one region's signed summary of its chain and its money.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::encoding::{Format, Tag};
use crate::{
    ChannelSummary, Currency, Genesis, RegionId, ReplicaSignature, SignatureError, TreeHead,
};

/// The money of one currency in one region, in minor units.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Totals {
    /// The sum of all issuances.
    pub issued: u128,
    /// The sum of all redemptions.
    pub redeemed: u128,
    /// The sum of the accounts' `available`.
    pub available: u64,
    /// The sum of the accounts' `held`.
    pub held: u64,
}

/// A region's state after a sealed block.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Head {
    /// The region.
    pub region: RegionId,
    /// The tree of block headers.
    pub blocks: TreeHead,
    /// The time of the last block.
    pub time_ms: u64,
    /// The latest sealed height, up to this one, by which an account had changed. Heads that
    /// agree on it have the same accounts.
    pub accounts_height: u64,
    /// The region's money.
    pub totals: BTreeMap<Currency, Totals>,
    /// One summary per region. The region's own is empty.
    pub channels: Vec<ChannelSummary>,
    /// The tree of the checkpoints that the region knows.
    pub checkpoints: TreeHead,
}

impl Format for Head {
    const TAG: Tag = Tag::Head;
}

impl Head {
    /// The height of the last block.
    pub fn height(&self) -> u64 {
        self.blocks.size
    }
}

/// A head that a majority of its region's replicas computed and signed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CertifiedHead {
    /// The signed head.
    pub head: Head,
    /// Signatures of its hash, in increasing order of replica.
    pub signatures: Vec<ReplicaSignature>,
}

impl CertifiedHead {
    /// Checks that a majority of distinct replicas signed the head.
    pub fn verify(&self, genesis: &Genesis) -> Result<(), SignatureError> {
        let region = self.head.region;
        let has_majority = (genesis.regions().get(region.index()))
            .is_some_and(|members| self.signatures.len() >= members.get_majority());
        if !has_majority || !self.signatures.is_sorted_by(|a, b| a.replica < b.replica) {
            return Err(SignatureError::NoMajority { region });
        }
        let digest = self.head.compute_hash();
        (self.signatures.iter())
            .try_for_each(|signature| genesis.verify_signature(region, digest, signature))
    }
}
