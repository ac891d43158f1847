//! The replies of the audit routes. Hashes are hex, and encoded values are base64.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::RegionName;

/// The maximum number of proofs in one reply.
pub const MAX_PROOF_COUNT: usize = 256;

/// One of the two append-only trees that a region keeps.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum TreeName {
    /// The region's block headers.
    Blocks,
    /// The global checkpoints.
    Checkpoints,
}

/// The size and root of an RFC 6962 tree.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TreeHead {
    /// The number of leaves.
    pub size: u64,
    /// The root.
    pub root: String,
}

/// A head that a majority of a region's replicas signed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct CertifiedHead {
    /// The region.
    pub region: RegionName,
    /// The tree of its block headers.
    pub blocks: TreeHead,
    /// The encoded `CertifiedHead`.
    pub head: String,
}

/// A replica's signed statement of everything that its region has committed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Statement {
    /// The region.
    pub region: RegionName,
    /// The index of the signer.
    pub replica: u8,
    /// The tree of block headers.
    pub blocks: TreeHead,
    /// The tree of checkpoints.
    pub checkpoints: TreeHead,
    /// The encoded `SignedTreeHead`.
    pub statement: String,
}

/// A block header with its inclusion proof.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct HeaderProof {
    /// The encoded `BlockHeader`, which is the data of leaf `height - 1`.
    pub header: String,
    /// The RFC 6962 audit path.
    pub path: Vec<String>,
}

/// A prefix of a tree with its consistency proof.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ConsistencyProof {
    /// The prefix, as the answering replica has it.
    pub old: TreeHead,
    /// The RFC 6962 consistency proof.
    pub proof: Vec<String>,
}

/// A list of results, in the order of the request.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ListReply<Item> {
    /// The results.
    pub results: Vec<Item>,
}
