//! Statements about one replica's data directory.

use serde::{Deserialize, Serialize};

use crate::encoding::{Format, Tag};
use crate::{MemberHistory, RegionId, ReplicaSignature, Signer};

/// The largest length of [`DiskStatement::reason`] in bytes.
pub const MAX_ATTESTATION_REASON_BYTES: usize = 256;

/// An operator's statement at the start of an epoch. Up to release 0.3, it stated that one replica's
/// disk holds all that the replica ever acknowledged.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskStatement {
    /// The replica's region.
    pub region: RegionId,
    /// The epoch's id, or the start of the replica that the statement is about.
    pub incarnation: u64,
    /// The Unix time of the statement.
    pub time_ms: u64,
    /// The operator's text: who attests, and on what grounds.
    pub reason: String,
}

impl DiskStatement {
    /// Checks the length of the reason.
    pub fn validate(&self) -> Result<(), String> {
        let length = self.reason.len();
        (1..=MAX_ATTESTATION_REASON_BYTES).contains(&length).then_some(()).ok_or_else(|| {
            format!("the reason has {length} bytes; expected 1 to {MAX_ATTESTATION_REASON_BYTES}")
        })
    }
}

impl Format for DiskStatement {
    const TAG: Tag = Tag::DiskStatement;
}

/// A [`DiskStatement`], signed by the epoch's leader, or by the replica that it is about.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskAttestation {
    /// The statement.
    pub statement: DiskStatement,
    /// The signature of its hash.
    pub signature: ReplicaSignature,
}

impl Format for DiskAttestation {
    const TAG: Tag = Tag::DiskAttestation;
}

impl DiskAttestation {
    /// Signs `statement`.
    pub fn new(statement: DiskStatement, signer: &Signer) -> Self {
        Self { signature: signer.sign(statement.compute_hash()), statement }
    }

    /// Checks the statement and the signature. That may be by any key that the replica has had,
    /// because an attestation can be recorded long after it took effect.
    pub fn verify(&self, history: &MemberHistory) -> Result<(), String> {
        let Self { statement, signature } = self;
        statement.validate()?;
        (history.verify_signature(statement.region, 0, statement.compute_hash(), signature))
            .map_err(|error| error.to_string())
    }
}

/// A finding that keeps a replica out of its region until an operator replaces its data directory.
/// It has valid checksums and so is no accident of the disk, and the directory is the evidence.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quarantine {
    /// The type of finding.
    pub kind: QuarantineKind,
    /// Its description, with the height.
    pub cause: String,
}

/// The type of a [`Quarantine`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum QuarantineKind {
    /// A stored block does not match the header chain.
    RewrittenBlock,
    /// The replica computed a head that differs from the certified one.
    Divergence,
}

impl QuarantineKind {
    /// The name that the API publishes as the kind of an alarm.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::RewrittenBlock => "rewritten_block",
            Self::Divergence => "divergence",
        }
    }
}
