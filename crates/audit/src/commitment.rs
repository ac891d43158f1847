//! What a region has signed, and the nonce that proves a statement to be later.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use zledger_types::encoding::{Format, Tag};
use zledger_types::{
    AuditTree, CertifiedHead, Genesis, Hash, ProtocolVersion, Receipt, RegionId, SignedTreeHead,
    TreeHead,
};

use crate::AuditError;

/// A region's signed commitment to a part of its history. An honest replica signs only what is
/// committed, so every later chain of the region must contain that part.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SignedCommitment {
    /// Commits to one block.
    Receipt(Receipt),
    /// Commits to both trees, with a majority's signatures.
    Head(Arc<CertifiedHead>),
    /// Commits to both trees, with one replica's signature.
    Statement(SignedTreeHead),
}

impl Format for SignedCommitment {
    const TAG: Tag = Tag::Witness;

    fn get_version(&self) -> ProtocolVersion {
        match self {
            Self::Receipt(receipt) => receipt.get_version(),
            Self::Head(certified) => certified.get_version(),
            Self::Statement(_) => ProtocolVersion::V1,
        }
    }
}

impl SignedCommitment {
    /// Checks the signatures against the trust root.
    pub fn verify(&self, genesis: &Genesis) -> Result<(), AuditError> {
        match self {
            Self::Receipt(receipt) => receipt.verify(genesis).map_err(AuditError::Receipt),
            Self::Head(certified) => Ok(certified.verify(genesis)?),
            Self::Statement(signed) => Ok(signed.verify(genesis)?),
        }
    }

    /// Like [`Self::verify`], but also accepts a key that was retired below the witness's height,
    /// as a region's keys are if it loses blocks and then changes them. That gives such a key no new
    /// power, since it can already sign false evidence about its own blocks.
    pub(crate) fn verify_as_evidence(&self, genesis: &Genesis) -> Result<(), AuditError> {
        let Err(error) = self.verify(genesis) else { return Ok(()) };
        let (digest, signature) = match self {
            Self::Head(certified) => return Ok(certified.verify_as_evidence(genesis)?),
            Self::Receipt(receipt) => {
                receipt.verify_events().map_err(AuditError::Receipt)?;
                (receipt.header.compute_hash(), &receipt.signature)
            }
            Self::Statement(signed) => (signed.statement.compute_hash(), &signed.signature),
        };
        // The keys of all sets are valid at height 0.
        genesis.verify_signature(self.get_region(), 0, digest, signature).map_err(|_| error)
    }

    /// Returns the signers' region.
    pub fn get_region(&self) -> RegionId {
        match self {
            Self::Receipt(receipt) => receipt.header.region,
            Self::Head(certified) => certified.head.region,
            Self::Statement(signed) => signed.statement.region,
        }
    }

    /// Returns the signed size and root of `tree`. A receipt has neither.
    pub fn get_tree(&self, tree: AuditTree) -> Option<TreeHead> {
        match (self, tree) {
            (Self::Receipt(_), _) => None,
            (Self::Head(certified), AuditTree::Blocks) => Some(certified.head.blocks),
            (Self::Head(certified), AuditTree::Checkpoints) => Some(certified.head.checkpoints),
            (Self::Statement(signed), _) => Some(signed.statement.get_tree(tree)),
        }
    }

    /// Returns the number of leaves that `tree` had at least when the signed commitment was signed.
    pub fn get_min_size(&self, tree: AuditTree) -> u64 {
        match (self, tree) {
            (Self::Receipt(receipt), AuditTree::Blocks) => receipt.header.height,
            _ => self.get_tree(tree).map_or(0, |tree| tree.size),
        }
    }

    pub(crate) fn describe(&self) -> String {
        match self {
            Self::Receipt(receipt) => {
                let transfer = receipt.events.first().and_then(|event| event.get_transfer());
                let subject = transfer.map(|transfer| format!(" for transfer {}", transfer.id));
                let replica = receipt.signature.replica;
                format!("replica {replica}'s receipt{}", subject.unwrap_or_default())
            }
            Self::Head(_) => "a certified head".to_owned(),
            Self::Statement(signed) => format!("replica {}'s statement", signed.signature.replica),
        }
    }
}

/// The preimage of a statement's nonce.
///
/// A signed commitment's hash covers its signatures, which nobody else can compute in advance. A
/// statement with this nonce was therefore requested after each of the signed commitments was
/// signed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Challenge {
    /// Random, so that a replica cannot repeat an earlier answer.
    pub salt: Hash,
    /// The hash of each [`SignedCommitment`].
    pub commitments: Vec<Hash>,
}

impl Format for Challenge {
    const TAG: Tag = Tag::Challenge;
}

impl Challenge {
    /// Returns a new challenge that is bound to `commitments`.
    pub fn new(commitments: &[SignedCommitment]) -> Self {
        let commitments = commitments.iter().map(Format::compute_hash).collect();
        Self { salt: Hash(rand::random()), commitments }
    }
}
