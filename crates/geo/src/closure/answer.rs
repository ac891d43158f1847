//! The questions about a stopped channel, and their signed answers.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use zledger_types::encoding::{Format, Tag};
use zledger_types::{
    CertifiedHead, EventRangeProof, Genesis, Head, LATEST_HEIGHT, ProtocolVersion, RegionId,
    ReplicaSignature, RequestKey, Signer,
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
    /// Starts with the decision on the queried transfer after the undecided ones.
    pub(super) decisions: Option<EventRangeProof>,
}

impl ClosureAnswer {
    pub(super) fn new(
        certified: &Arc<CertifiedHead>,
        (recipient, claim): (RegionId, Claim),
        decisions: Option<EventRangeProof>,
        signer: &Signer,
    ) -> Self {
        let digest = FinalHead { head: &certified.head, recipient, claim: &claim }.compute_hash();
        Self { certified: certified.clone(), claim, signature: signer.sign(digest), decisions }
    }

    /// Returns the number of the holds of `recipient` that `sender` decided, if all is authentic.
    pub(super) fn verify(
        &self,
        genesis: &Genesis,
        sender: RegionId,
        recipient: RegionId,
    ) -> Option<u64> {
        let head = &self.certified.head;
        let digest = FinalHead { head, recipient, claim: &self.claim }.compute_hash();
        genesis.verify_signature(sender, LATEST_HEIGHT, digest, &self.signature).ok()?;
        self.certified.verify(genesis).ok()?;
        let is_valid = head.region == sender
            && head.is_valid(genesis.regions().len())
            && self.decisions.as_ref().is_none_or(|proof| proof.is_included_in(&head.blocks));
        head.find_final_count(recipient).filter(|_| is_valid)
    }
}
