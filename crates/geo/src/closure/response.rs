//! The questions about a stopped channel, and their signed answers.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use zledger_types::encoding::{Format, Tag};
use zledger_types::{
    CertifiedHead, EndorsedMemberSet, EventRangeProof, Genesis, Head, LATEST_HEIGHT, MemberHistory,
    Membership, ProtocolVersion, RegionId, ReplicaSignature, RequestKey, Signer,
};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum ClosureQuery {
    /// Asks the destination about the source's next holds.
    Decisions(Vec<RequestKey>),
    /// Asks the source for [`Claim::Closed`].
    Refunds,
}

/// What a region states about the chain of its final head.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Claim {
    /// The chain survives, and has no decision on these transfers of the recipient.
    Undecided(Vec<RequestKey>),
    /// The chain has ended each of its holds that the recipient has decided.
    Closed,
}

/// The signed value.
#[derive(Serialize)]
struct FinalHead<'a> {
    head: &'a Head,
    recipient: RegionId,
    claim: &'a Claim,
}

impl Format for FinalHead<'_> {
    const TAG: Tag = Tag::FinalHead;

    fn get_version(&self) -> ProtocolVersion {
        ProtocolVersion::V3
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ClosureAnswer {
    pub(super) certified: Arc<CertifiedHead>,
    pub(super) claim: Claim,
    /// Of the hash of [`FinalHead`], by a voter of the region's latest member set.
    signature: ReplicaSignature,
    /// The sender's member sets from number 1 on. They fork from the recipient's if it has lost one.
    sets: Vec<Arc<EndorsedMemberSet>>,
    /// Starts with the decision on the queried transfer after the undecided ones.
    pub(super) decisions: Option<EventRangeProof>,
}

impl ClosureAnswer {
    pub(super) fn new(
        certified: &Arc<CertifiedHead>,
        (recipient, claim): (RegionId, Claim),
        decisions: Option<EventRangeProof>,
        (signer, history): (&Signer, &MemberHistory),
    ) -> Self {
        let digest = FinalHead { head: &certified.head, recipient, claim: &claim }.compute_hash();
        let sets = history.get_chain(signer.region)[1..].to_vec();
        Self {
            certified: certified.clone(),
            claim,
            signature: signer.sign(digest),
            sets,
            decisions,
        }
    }

    pub(crate) fn get_version(&self) -> ProtocolVersion {
        let events = self.decisions.iter().flat_map(|proof| &proof.events);
        let versions = events.map(Format::get_version).chain([self.certified.head.get_version()]);
        ProtocolVersion::find_highest(versions).max(ProtocolVersion::V3)
    }

    /// Returns the number of the holds of `recipient` that `sender` decided, if all is authentic.
    pub(super) fn verify(
        &self,
        genesis: &Genesis,
        sender: RegionId,
        recipient: RegionId,
    ) -> Option<u64> {
        let fork = self.verify_fork(genesis, sender).map(|it| genesis.with_member_history(it));
        let (genesis, head) = (fork.as_ref().unwrap_or(genesis), &self.certified.head);
        let digest = FinalHead { head, recipient, claim: &self.claim }.compute_hash();
        genesis.verify_signature(sender, LATEST_HEIGHT, digest, &self.signature).ok()?;
        // A chain that has lost a set signs with the previous one at any height.
        self.certified.verify_as_evidence(genesis).ok()?;
        let is_valid = head.region == sender
            && head.is_valid(genesis.regions().len())
            && self.decisions.as_ref().is_none_or(|proof| proof.is_included_in(&head.blocks));
        head.find_final_count(recipient).filter(|_| is_valid)
    }

    /// Returns the history of `self.sets`, if they fork from the known ones with the endorsement of
    /// a key of the latest known set. Retired keys alone must not be able to refund a hold.
    fn verify_fork(&self, genesis: &Genesis, sender: RegionId) -> Option<MemberHistory> {
        let known = genesis.get_member_history();
        let mut pairs = self.sets.iter().zip(&known.get_chain(sender)[1..]);
        let (first, _) = pairs.find(|(sent, known)| sent.set != known.set)?;
        let digest = first.set.compute_hash();
        let is_current = |it| genesis.verify_signature(sender, LATEST_HEIGHT, digest, it).is_ok();
        first.signatures.iter().any(is_current).then_some(())?;
        let mut history = Membership::new(genesis, sender).history;
        for endorsed in &self.sets {
            (endorsed.set.region == sender).then(|| history.insert(endorsed))?.ok()?;
        }
        Some(history)
    }
}
