//! Heads: one region's signed summary of its chain and its money.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use zledger_merkle::hash_leaf;

use crate::encoding::{Format, Tag};
use crate::{
    ChannelSummary, Currency, Flows, Genesis, Hash, ProtocolVersion, RegionId, ReplicaSignature,
    SignatureError, Stream, TreeHead,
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

/// A region's state after a signing point.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Head {
    /// The region.
    pub region: RegionId,
    /// The tree of block headers.
    pub blocks: TreeHead,
    /// The [`time_ms`](crate::BlockHeader::time_ms) of the last block.
    pub time_ms: u64,
    /// The latest signing height, up to this one, by which an account had changed. Heads that
    /// agree on it have the same accounts.
    pub accounts_height: u64,
    /// The region's money.
    pub totals: BTreeMap<Currency, Totals>,
    /// One summary per region. The region's own is empty.
    pub channels: Vec<ChannelSummary>,
    /// The tree of the checkpoints that the region knows.
    pub checkpoints: TreeHead,
    /// Present once the region has approved a readmission, or was readmitted.
    pub readmissions: Option<Box<crate::ReadmissionSummary>>,
    /// Present once the region has recorded a [secret](crate::Control::SetHeadSecret).
    pub concealment: Option<crate::Concealment>,
}

impl Format for Head {
    const TAG: Tag = Tag::Head;

    fn get_version(&self) -> ProtocolVersion {
        let has_no_cancellation = self.channels.iter().all(|channel| channel.cancelled.is_empty());
        match has_no_cancellation && self.readmissions.is_none() && self.concealment.is_none() {
            true => ProtocolVersion::V1,
            false => ProtocolVersion::V4,
        }
    }

    fn compute_hash(&self) -> Hash {
        hash_leaf(&self.to_concealed().as_ref().unwrap_or(self).encode())
    }
}

impl Head {
    /// The height of the last block.
    pub fn height(&self) -> u64 {
        self.blocks.size
    }

    /// Returns the epoch of the region's chain that the head belongs to.
    pub fn get_epoch(&self) -> u32 {
        self.find_epoch_start(self.region).map_or(0, |start| start.epoch)
    }

    /// Returns the latest readmission of `region` that the head's chain has recorded.
    pub fn find_epoch_start(&self, region: RegionId) -> Option<&crate::EpochStart> {
        self.readmissions.as_ref()?.epochs.iter().rfind(|start| start.region == region)
    }

    /// Returns the size and root of `tree`, or `None` if it names no region.
    pub fn get_tree(&self, tree: Tree) -> Option<TreeHead> {
        match tree {
            Tree::Blocks => Some(self.blocks),
            Tree::Checkpoints => Some(self.checkpoints),
            Tree::Stream(peer, stream) => Some(self.channels.get(peer.index())?.get_tree(stream)),
        }
    }

    /// Returns the number of decided holds of `source`, if the head is *final* for it: an alarm has
    /// stopped their channel, so at protocol version 3 no later block decides another hold.
    pub fn find_final_count(&self, source: RegionId) -> Option<u64> {
        let (own, side) =
            (self.channels.get(self.region.index())?, self.channels.get(source.index())?);
        (own.is_stopped || side.is_stopped).then_some(side.decided_count)
    }

    /// Returns whether the head has one channel per region, and accounts for all of its region's
    /// money. Any consistent cut of such heads conserves money.
    pub fn is_valid(&self, region_count: usize) -> bool {
        let is_unused = |own: &ChannelSummary| {
            *own == ChannelSummary { is_stopped: own.is_stopped, ..Default::default() }
        };
        self.channels.len() == region_count
            && self.channels.get(self.region.index()).is_some_and(is_unused)
            && self.list_currencies().all(|currency| {
                self.is_held_correct(currency) && self.is_balanced(currency) == Some(true)
            })
    }

    /// Returns whether no time, counter or tree shrinks from this head to `later`. A region that
    /// was restored from a backup signs a lower height with a later time, which distinguishes it
    /// from a deposed leader.
    pub fn can_precede(&self, later: &Self) -> bool {
        self.time_ms <= later.time_ms
            && can_extend(&self.checkpoints, &later.checkpoints)
            && self.channels.iter().zip(&later.channels).all(|(old, new)| old.can_precede(new))
    }

    /// Iterates over the currencies of the totals and the channels, with repetitions.
    pub(crate) fn list_currencies(&self) -> impl Iterator<Item = Currency> {
        let flow_currencies = (self.channels.iter())
            .flat_map(|summary| summary.flows.keys().chain(summary.cancelled.keys()));
        self.totals.keys().chain(flow_currencies).copied()
    }

    /// Returns whether `held = sent - released - refunded`, and `refunded` includes `cancelled`.
    pub(crate) fn is_held_correct(&self, currency: Currency) -> bool {
        let expected = self.list_flows(currency).try_fold(0_u128, |sum, flows| {
            let open = flows.sent.checked_sub(flows.released)?.checked_sub(flows.refunded)?;
            sum.checked_add(open.amount)
        });
        expected == Some(self.totals.get(&currency).map_or(0, |totals| totals.held.into()))
            && self.channels.iter().all(|channel| channel.get_resolved_refunds(currency).is_some())
    }

    /// Returns whether `issued + credited = available + held + released + redeemed`, or `None` if
    /// a sum overflows.
    fn is_balanced(&self, currency: Currency) -> Option<bool> {
        let totals = self.totals.get(&currency).copied().unwrap_or_default();
        let balances = u128::from(totals.available) + u128::from(totals.held);
        let (mut inflow, mut outflow) = (totals.issued, totals.redeemed.checked_add(balances)?);
        for flows in self.list_flows(currency) {
            inflow = inflow.checked_add(flows.credited.amount)?;
            outflow = outflow.checked_add(flows.released.amount)?;
        }
        Some(inflow == outflow)
    }

    fn list_flows(&self, currency: Currency) -> impl Iterator<Item = &Flows> {
        self.channels.iter().filter_map(move |channel| channel.flows.get(&currency))
    }
}

/// Names a tree that a [`Head`] commits to, and that a peer region follows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Tree {
    /// The tree of block headers.
    Blocks,
    /// The tree of the stream to the region.
    Stream(RegionId, Stream),
    /// The tree of the checkpoints that the region knows.
    Checkpoints,
}

/// Returns whether `old` can be a prefix of `new`, as far as that is decidable without a proof.
pub(crate) fn can_extend(old: &TreeHead, new: &TreeHead) -> bool {
    old.size < new.size || old == new
}

/// A head that a majority of its region's replicas computed and signed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CertifiedHead {
    /// The signed head.
    pub head: Head,
    /// Signatures of its hash, in increasing order of replica.
    pub signatures: Vec<ReplicaSignature>,
}

impl Format for CertifiedHead {
    const TAG: Tag = Tag::CertifiedHead;

    fn get_version(&self) -> ProtocolVersion {
        self.head.get_version()
    }
}

impl CertifiedHead {
    /// Returns the version of a value that contains `heads`.
    pub fn find_version<'a>(heads: impl IntoIterator<Item = &'a Arc<Self>>) -> ProtocolVersion {
        ProtocolVersion::find_highest(heads.into_iter().map(|head| head.get_version()))
    }

    /// Checks that a majority of the voters at the head's height signed it. It refuses a concealed
    /// head, which any bank has with valid signatures, and whose absent sums would read as zeros.
    pub fn verify(&self, genesis: &Genesis) -> Result<(), SignatureError> {
        self.require_sums()?;
        self.verify_signatures(genesis)
    }

    /// Like [`Self::verify`], for a caller that reads no sum, and so accepts a concealed head.
    pub fn verify_signatures(&self, genesis: &Genesis) -> Result<(), SignatureError> {
        let (region, history) = (self.head.region, genesis.get_member_history());
        let set = history.find_set(region, self.head.height());
        let set = set.ok_or(SignatureError::NoMajority { region })?;
        set.verify_majority(genesis.id(), self.head.compute_hash(), &self.signatures)
    }

    /// Like [`Self::verify`], but also accepts a majority of an earlier set, with which a region
    /// signs after a rollback to before a change of members. Such a head is only evidence against
    /// its region. That set gains no power, since it can already sign a false head of its own blocks.
    pub fn verify_as_evidence(&self, genesis: &Genesis) -> Result<(), SignatureError> {
        self.require_sums()?;
        self.verify_past_signatures(genesis)
    }

    /// Like [`Self::verify_as_evidence`], but accepts a concealed head.
    pub fn verify_past_signatures(&self, genesis: &Genesis) -> Result<(), SignatureError> {
        self.verify_signatures(genesis).or_else(|error| {
            let (history, digest) = (genesis.get_member_history(), self.head.compute_hash());
            let sets = history.get_chain(self.head.region).iter().map(|endorsed| &endorsed.set);
            let is_signed = (sets.take_while(|set| set.height < self.head.height()))
                .any(|set| set.verify_majority(genesis.id(), digest, &self.signatures).is_ok());
            is_signed.then_some(()).ok_or(error)
        })
    }

    fn require_sums(&self) -> Result<(), SignatureError> {
        let region = self.head.region;
        (!self.head.is_concealed()).then_some(()).ok_or(SignatureError::Concealed { region })
    }
}
