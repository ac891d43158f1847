//! Alarms: evidence that a region's signed history contradicts itself.
//!
//! Anyone can check an alarm against the trust root. Every rule holds for all heads on one honestly
//! executed chain, so no alarm that verifies can name an honest region.

use std::cmp::Ordering;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use zledger_merkle::{
    NodeSource, compute_tree_head, prove_consistency, verify_consistency, verify_range,
};

use crate::encoding::{Format, Tag};
use crate::{
    CertifiedHead, ChannelBatch, EndorsedMemberSet, Genesis, Hash, Head, ProtocolVersion, RegionId,
    SignatureError, Stream, Tree, TreeHead, hash_stream_item,
};

/// A report that a region's signed history contradicts itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Alarm {
    /// The region at fault.
    pub region: RegionId,
    /// The type of contradiction.
    pub kind: AlarmKind,
    /// One head for [`AlarmKind::InvalidHead`]. Otherwise the known head, then the new one.
    pub evidence: Vec<Arc<CertifiedHead>>,
    /// Present if the heads do not show the contradiction by themselves.
    pub proof: Option<AlarmProof>,
}

impl Format for Alarm {
    const TAG: Tag = Tag::Alarm;

    fn get_version(&self) -> ProtocolVersion {
        // Version 1 would compute another leaf for a channel batch with a mask.
        let has_mask = |item: &Vec<u8>| crate::CancellationMask::split_item(item).0.is_some();
        match &self.proof {
            _ if self.kind == AlarmKind::Lost => ProtocolVersion::V4,
            Some(AlarmProof::ChannelBatches(proof))
                if proof.channel_batches.iter().any(has_mask) =>
            {
                ProtocolVersion::V4
            }
            _ => CertifiedHead::find_version(&self.evidence),
        }
    }
}

/// The type of an [`Alarm`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AlarmKind {
    /// Two certified heads are not on one chain.
    Fork,
    /// The region's chain is shorter than a head that it certified.
    Rollback,
    /// A certified head breaks conservation, or commits to an invalid channel batch.
    InvalidHead,
    /// Operators have [declared](crate::AdminAction::DeclareLoss) the region lost. It has no evidence.
    Lost,
}

/// The data under an [`Alarm`]'s heads that shows the contradiction.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AlarmProof {
    /// At the size of the first head's tree, the second head's tree has another root.
    Prefix(Tree, PrefixProof),
    /// The head commits to a channel batch that no honest region creates.
    #[serde(rename = "Parcels")]
    ChannelBatches(ChannelBatchProof),
    /// The region endorsed two successors of one member set. The alarm has no head.
    MemberSets([Arc<EndorsedMemberSet>; 2]),
}

/// Proves the root that a tree had at an earlier size.
///
/// A consistency proof that fails shows nothing, since anyone can damage one. This proof succeeds
/// on a forked tree too, and its `root` then shows the fork.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PrefixProof {
    /// The root at the earlier size.
    pub root: Hash,
    /// The RFC 6962 consistency proof from `root`.
    pub hashes: Vec<Hash>,
}

/// Consecutive channel batches of one of a head's streams.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChannelBatchProof {
    /// The stream's recipient.
    pub peer: RegionId,
    /// The stream.
    pub stream: Stream,
    /// The index of `channel_batches[0]`.
    pub first_index: u64,
    /// The encodings.
    pub channel_batches: Vec<Vec<u8>>,
    /// Their range proof.
    pub hashes: Vec<Hash>,
}

/// The reason why an [`Alarm`] proves nothing.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum AlarmError {
    #[error("the alarm names region {expected}, but contains a head of region {actual}")]
    Region { expected: RegionId, actual: RegionId },
    #[error(transparent)]
    Signature(#[from] SignatureError),
    #[error("the evidence does not prove an alarm of kind {}", .0.as_str())]
    Unproven(AlarmKind),
}

impl Alarm {
    /// Returns an alarm that has no evidence, and so proves nothing by itself.
    pub fn create_unproven(region: RegionId, kind: AlarmKind) -> Self {
        Self { region, kind, evidence: Vec::new(), proof: None }
    }

    /// Returns whether the proof has batches of holds, which list the transfers of any bank.
    pub fn contains_transfers(&self) -> bool {
        matches!(&self.proof, Some(AlarmProof::ChannelBatches(proof)) if proof.stream == Stream::Holds)
    }

    /// Returns whether the evidence has a head from before `epoch`. The readmission that started
    /// `epoch` has resolved such an alarm.
    pub fn precedes_epoch(&self, epoch: u32) -> bool {
        self.evidence.iter().any(|certified| certified.head.get_epoch() < epoch)
    }

    /// Checks that the certified heads and the proof show a contradiction of the stated kind.
    pub fn verify(&self, genesis: &Genesis) -> Result<(), AlarmError> {
        for certified in &self.evidence {
            let (expected, actual) = (self.region, certified.head.region);
            if actual != expected {
                return Err(AlarmError::Region { expected, actual });
            }
            certified.verify_as_evidence(genesis)?;
        }
        let is_recovered = self.derive_kind(genesis) == Some(self.kind);
        is_recovered.then_some(()).ok_or(AlarmError::Unproven(self.kind))
    }

    fn derive_kind(&self, genesis: &Genesis) -> Option<AlarmKind> {
        let region_count = genesis.regions().len();
        match (&self.evidence[..], &self.proof) {
            ([], Some(AlarmProof::MemberSets([first, second]))) => {
                let history = genesis.get_member_history();
                let is_successor = |set: &EndorsedMemberSet| {
                    (set.set.region, set.set.number) == (self.region, first.set.number)
                        && history.verify_successor(set).is_ok()
                };
                (is_successor(first) && is_successor(second) && first.set != second.set)
                    .then_some(AlarmKind::Fork)
            }
            ([only], None) => (!only.head.is_valid(region_count)).then_some(AlarmKind::InvalidHead),
            ([only], Some(AlarmProof::ChannelBatches(proof))) => {
                proof.has_invalid_channel_batch(&only.head)?.then_some(AlarmKind::InvalidHead)
            }
            ([known, new], _) if known.head.get_epoch() != new.head.get_epoch() => None,
            ([known, new], None) => AlarmKind::find_contradiction(&known.head, &new.head),
            ([old, new], Some(AlarmProof::Prefix(tree, proof))) => {
                let (old, new) = (old.head.get_tree(*tree)?, new.head.get_tree(*tree)?);
                (proof.verify_root(old.size, &new)? != old.root).then_some(AlarmKind::Fork)
            }
            _ => None,
        }
    }
}

impl AlarmKind {
    /// The name that the API publishes.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Fork => "fork",
            Self::Rollback => "rollback",
            Self::InvalidHead => "invalid_head",
            Self::Lost => "lost",
        }
    }

    /// Returns the reason why two heads of one region cannot be on one chain, if it needs no proof.
    pub fn find_contradiction(known: &Head, new: &Head) -> Option<Self> {
        match new.height().cmp(&known.height()) {
            // A region accepts heads only of the epoch that it has approved.
            _ if known.get_epoch() != new.get_epoch() => None,
            Ordering::Less => (!new.can_precede(known)).then_some(Self::Rollback),
            Ordering::Equal => (new != known).then_some(Self::Fork),
            Ordering::Greater => (!known.can_precede(new)).then_some(Self::Fork),
        }
    }
}

impl PrefixProof {
    /// Proves the root of the first `old_size` of the first `new_size` leaves of `source`.
    ///
    /// # Panics
    ///
    /// If `old_size > new_size`.
    pub fn create<S: NodeSource>(
        source: &S,
        old_size: u64,
        new_size: u64,
    ) -> Result<Self, S::Error> {
        let hashes = prove_consistency(source, old_size, new_size)?;
        Ok(Self { root: compute_tree_head(source, old_size)?.root, hashes })
    }

    /// Returns the root of the first `old_size` leaves of `new`, or `None` if the proof is invalid.
    pub fn verify_root(&self, old_size: u64, new: &TreeHead) -> Option<Hash> {
        let old = TreeHead { size: old_size, root: self.root };
        verify_consistency(&old, new, &self.hashes).ok().map(|()| self.root)
    }
}

impl ChannelBatchProof {
    /// Returns `None` if the channel batches are not in the stream's tree in `head`.
    fn has_invalid_channel_batch(&self, head: &Head) -> Option<bool> {
        let tree = head.get_tree(Tree::Stream(self.peer, self.stream))?;
        let leaves: Vec<_> =
            self.channel_batches.iter().map(|bytes| hash_stream_item(bytes)).collect();
        verify_range(&leaves, self.first_index, &self.hashes, &tree).ok()?;
        let mut next_sequence = (self.first_index == 0).then_some(0);
        let is_valid = self.channel_batches.iter().all(|bytes| {
            ChannelBatch::decode_certified(bytes, head, self.peer, self.stream).is_some_and(
                |channel_batch| {
                    let sequences = channel_batch.get_sequences();
                    next_sequence.replace(sequences.end).is_none_or(|next| next == sequences.start)
                },
            )
        });
        Some(!is_valid)
    }
}
