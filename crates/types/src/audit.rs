//! What a replica tells an auditor about its region's chain.

use serde::{Deserialize, Serialize};

use crate::encoding::{Format, Tag};
use crate::{
    BlockHeader, Checkpoint, Event, Genesis, Hash, ProtocolVersion, RegionId, ReplicaSignature,
    SignatureError, TreeHead,
};

/// One of the two append-only trees that a region keeps.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AuditTree {
    /// The region's block headers.
    Blocks,
    /// The global checkpoints that the region knows.
    Checkpoints,
}

/// The claim that two trees include everything that the region had committed when the signer
/// received `nonce`. A replica makes it only after a ReadIndex, so a stale one makes none.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TreeHeadClaim {
    /// The signer's region.
    pub region: RegionId,
    /// Chosen by the caller.
    pub nonce: Hash,
    /// The tree of block headers.
    pub blocks: TreeHead,
    /// The tree of checkpoints after the last of those blocks.
    pub checkpoints: TreeHead,
}

impl Format for TreeHeadClaim {
    const TAG: Tag = Tag::Statement;
}

impl TreeHeadClaim {
    /// Returns the size and root of `tree`.
    pub fn get_tree(&self, tree: AuditTree) -> TreeHead {
        match tree {
            AuditTree::Blocks => self.blocks,
            AuditTree::Checkpoints => self.checkpoints,
        }
    }
}

/// A [`Statement`] with one replica's signature of its hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedTreeHead {
    /// The claim.
    pub statement: TreeHeadClaim,
    /// By a replica of `statement.region`.
    pub signature: ReplicaSignature,
}

impl Format for SignedTreeHead {
    const TAG: Tag = Tag::SignedStatement;
}

impl SignedTreeHead {
    /// Checks the signature against the trust root.
    pub fn verify(&self, genesis: &Genesis) -> Result<(), SignatureError> {
        let Self { statement, signature } = self;
        genesis.verify_signature(
            statement.region,
            statement.blocks.size,
            statement.compute_hash(),
            signature,
        )
    }
}

/// A block header with its audit path in the region's tree of some size.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeaderProof {
    /// Leaf `header.height - 1`.
    pub header: BlockHeader,
    /// Its audit path.
    pub path: Vec<Hash>,
}

/// A block as its header commits to it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExportedBlock<'a> {
    /// The header.
    pub header: BlockHeader,
    /// The leaves of `header.events`.
    pub events: Vec<Event<'a>>,
}

/// Consecutive blocks of one region.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockPage<'a>(pub Vec<ExportedBlock<'a>>);

impl Format for BlockPage<'_> {
    const TAG: Tag = Tag::BlockPage;

    fn get_version(&self) -> ProtocolVersion {
        let events = self.0.iter().flat_map(|block| &block.events);
        ProtocolVersion::find_highest(events.map(Event::get_version))
    }
}

/// Consecutive checkpoints.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckpointPage(pub Vec<Checkpoint>);

impl Format for CheckpointPage {
    const TAG: Tag = Tag::CheckpointPage;

    fn get_version(&self) -> ProtocolVersion {
        ProtocolVersion::find_highest(self.0.iter().map(Checkpoint::get_version))
    }
}
