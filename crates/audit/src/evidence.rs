//! Signed values that no honest region produces together, and their offline verification.
//!
//! A proof that fails to verify convinces only the party that asked for it. Evidence therefore
//! consists of signatures and *valid* proofs alone, and nobody can make it without a region's keys.

use serde::{Deserialize, Serialize};
use zledger_api as api;
use zledger_merkle::{verify_consistency, verify_inclusion};
use zledger_types::encoding::{Format, Tag};
use zledger_types::{
    Alarm, AlarmKind, AuditTree, Genesis, Hash, HeaderProof, PrefixProof, ProtocolVersion, Receipt,
    RegionId, SignedTreeHead, TreeHead,
};

use crate::members::{add_member_sets, encode_member_sets};
use crate::readable::{check_field, decode_evidence, encode_base64, get_region_name};
use crate::{AuditError, Challenge, FindingKind, SignedCommitment};

/// A self-contained proof that a region is at fault.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the variants' documentation describes the fields")]
pub enum Evidence {
    /// `statement` answers a `challenge` that is bound to `commitment`, and yet has fewer leaves.
    Rollback { commitment: SignedCommitment, challenge: Challenge, statement: SignedTreeHead },
    /// The statement's `tree` has a `prefix` of the signed commitment's size with another root.
    Fork {
        tree: AuditTree,
        commitment: SignedCommitment,
        statement: SignedTreeHead,
        prefix: PrefixProof,
    },
    /// The statement's tree has another `header` at the receipt's height.
    ContradictedReceipt { receipt: Receipt, statement: SignedTreeHead, header: HeaderProof },
    /// Certified heads contradict each other or themselves, as when a peer raises an alarm.
    Alarm(Alarm),
}

impl Format for Evidence {
    const TAG: Tag = Tag::Evidence;

    fn get_version(&self) -> ProtocolVersion {
        match self {
            Self::Rollback { commitment, .. } | Self::Fork { commitment, .. } => {
                commitment.get_version()
            }
            Self::ContradictedReceipt { receipt, .. } => receipt.get_version(),
            Self::Alarm(alarm) => alarm.get_version(),
        }
    }
}

/// What valid [`Evidence`] establishes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Verdict {
    /// The region at fault.
    pub region: String,
    /// Present if two regions contradict each other, so that either may be the one at fault.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub other_region: Option<String>,
    /// The type of fault.
    pub kind: FindingKind,
    /// The contradiction.
    pub detail: String,
}

/// The contents of an evidence file.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EvidenceDocument {
    /// The ledger id.
    pub ledger: Hash,
    /// A readable copy of what `evidence` establishes.
    #[serde(flatten)]
    pub verdict: Verdict,
    /// The encoded [`Evidence`], in base64.
    pub evidence: String,
    /// The member sets that lead from the trust root to the keys in `evidence`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub member_sets: Vec<String>,
    /// Whether a receipt, head or statement in `evidence` is above the last block of its key.
    #[serde(skip)]
    pub(crate) has_retired_key: bool,
}

impl EvidenceDocument {
    /// Verifies `evidence`, and returns its document.
    pub fn new(evidence: &Evidence, genesis: &Genesis) -> Result<Self, AuditError> {
        let verdict = evidence.verify(genesis)?;
        Ok(Self {
            ledger: genesis.id(),
            verdict,
            evidence: encode_base64(evidence),
            member_sets: encode_member_sets(genesis),
            has_retired_key: evidence
                .list_signed_parts()
                .iter()
                .any(|it| it.verify(genesis).is_err()),
        })
    }

    /// Verifies an entry of `alarms` in a replica's status, and returns its document.
    pub fn from_alarm(alarm: &api::Alarm, genesis: &Genesis) -> Result<Self, AuditError> {
        let base64 = alarm.evidence.as_deref().ok_or(AuditError::NoFault("the alarm has none"))?;
        let document = Self::new(&Evidence::Alarm(decode_evidence(base64)?), genesis)?;
        check_field("region", &*alarm.region, &document.verdict.region)?;
        check_field("kind", &alarm.kind, &document.verdict.kind.to_string())?;
        Ok(document)
    }

    /// Verifies the evidence and the document's verdict, and returns the document that follows
    /// from the evidence.
    pub fn verify(&self, genesis: &Genesis) -> Result<Self, AuditError> {
        check_field("ledger", &self.ledger, &genesis.id())?;
        add_member_sets(genesis, &self.member_sets)?;
        let document = Self::new(&decode_evidence(&self.evidence)?, genesis)?;
        check_field("", &self.verdict, &document.verdict)?;
        Ok(document)
    }
}

type ProvenFault = (RegionId, FindingKind, String);

impl Evidence {
    /// Checks every signature and proof against the trust root, and that they show a fault.
    pub fn verify(&self, genesis: &Genesis) -> Result<Verdict, AuditError> {
        let signed_parts = self.list_signed_parts();
        signed_parts.iter().try_for_each(|commitment| commitment.verify_as_evidence(genesis))?;
        let (region, kind, detail) = self.find_fault(genesis)?;
        let other_region = signed_parts
            .iter()
            .map(SignedCommitment::get_region)
            .find(|region_id| *region_id != region);
        let is_global = matches!(self, Self::Fork { tree: AuditTree::Checkpoints, .. });
        require(is_global || other_region.is_none(), "the signers are of different regions")?;
        let get_name = |region| get_region_name(genesis, region).to_owned();
        Ok(Verdict {
            region: get_name(region),
            other_region: other_region.map(get_name),
            kind,
            detail,
        })
    }

    fn list_signed_parts(&self) -> Vec<SignedCommitment> {
        match self.clone() {
            Self::Rollback { commitment, statement, .. }
            | Self::Fork { commitment, statement, .. } => {
                vec![commitment, SignedCommitment::Statement(statement)]
            }
            Self::ContradictedReceipt { receipt, statement, .. } => {
                vec![SignedCommitment::Receipt(receipt), SignedCommitment::Statement(statement)]
            }
            // `Alarm::verify` checks its heads, whose keys may be retired.
            Self::Alarm(_) => Vec::new(),
        }
    }

    /// Checks the proofs, and none of the signatures outside an alarm.
    pub(crate) fn find_fault(&self, genesis: &Genesis) -> Result<ProvenFault, AuditError> {
        match self {
            Self::Rollback { commitment, challenge, statement } => {
                verify_rollback(commitment, challenge, statement)
            }
            Self::Fork { tree, commitment, statement, prefix } => {
                verify_fork(*tree, commitment, statement, prefix)
            }
            Self::ContradictedReceipt { receipt, statement, header } => {
                verify_contradiction(receipt, statement, header)
            }
            Self::Alarm(alarm) => verify_alarm(alarm, genesis),
        }
    }
}

fn verify_alarm(alarm: &Alarm, genesis: &Genesis) -> Result<ProvenFault, AuditError> {
    alarm.verify(genesis)?;
    let kind = match alarm.kind {
        AlarmKind::Fork => FindingKind::Fork,
        AlarmKind::Rollback => FindingKind::Rollback,
        AlarmKind::InvalidHead => FindingKind::InvalidHead,
        AlarmKind::Lost => return Err(AuditError::NoFault("a declared loss has no evidence")),
    };
    let heights: Vec<_> =
        alarm.evidence.iter().map(|certified| certified.head.height().to_string()).collect();
    let detail = match &heights[..] {
        [] => "a majority endorsed two different successors of one member set".to_owned(),
        [height] => format!(
            "the certified head at height {height} does not balance, or has an invalid channel batch"
        ),
        _ => format!(
            "the certified heads at heights {} cannot be on one chain",
            heights.join(" and ")
        ),
    };
    Ok((alarm.region, kind, detail))
}

fn verify_rollback(
    commitment: &SignedCommitment,
    challenge: &Challenge,
    SignedTreeHead { statement, signature }: &SignedTreeHead,
) -> Result<ProvenFault, AuditError> {
    let is_later = statement.nonce == challenge.compute_hash()
        && challenge.commitments.contains(&commitment.compute_hash());
    require(is_later, "the nonce does not show that the statement is later than the witness")?;
    let tree = find_shorter_tree(commitment, |tree| statement.get_tree(tree).size)
        .ok_or(AuditError::NoFault("the statement covers the witness"))?;
    let (leaf, subject) = (get_leaf_name(tree), commitment.describe());
    let (expected, actual) = (commitment.get_min_size(tree), statement.get_tree(tree).size);
    let detail = format!(
        "{subject} commits to {leaf} {expected}, but replica {} later signed that the last {leaf} \
         is {actual}",
        signature.replica
    );
    Ok((statement.region, FindingKind::Rollback, detail))
}

/// Returns a tree whose size, according to `get_size`, is too small to contain `commitment`.
pub(crate) fn find_shorter_tree(
    commitment: &SignedCommitment,
    get_size: impl Fn(AuditTree) -> u64,
) -> Option<AuditTree> {
    let mut trees = [AuditTree::Blocks, AuditTree::Checkpoints].into_iter();
    trees.find(|&tree| get_size(tree) < commitment.get_min_size(tree))
}

fn verify_fork(
    tree: AuditTree,
    commitment: &SignedCommitment,
    SignedTreeHead { statement, signature }: &SignedTreeHead,
    prefix: &PrefixProof,
) -> Result<ProvenFault, AuditError> {
    let claimed =
        commitment.get_tree(tree).ok_or(AuditError::NoFault("the witness has no tree"))?;
    let actual = TreeHead { root: prefix.root, ..claimed };
    verify_consistency(&actual, &statement.get_tree(tree), &prefix.hashes)?;
    require(claimed.root != prefix.root, "the witness is a prefix of the statement")?;
    let detail = format!(
        "up to {} {}, {} has root {}, but the chain that replica {} signed has root {}",
        get_leaf_name(tree),
        claimed.size,
        commitment.describe(),
        claimed.root,
        signature.replica,
        prefix.root
    );
    Ok((statement.region, FindingKind::Fork, detail))
}

fn verify_contradiction(
    receipt: &Receipt,
    SignedTreeHead { statement, signature }: &SignedTreeHead,
    HeaderProof { header, path }: &HeaderProof,
) -> Result<ProvenFault, AuditError> {
    let height = receipt.header.height;
    let index = height.checked_sub(1).ok_or(AuditError::NoFault("the height is 0"))?;
    verify_inclusion(&header.compute_hash(), index, path, &statement.blocks)?;
    require(*header != receipt.header, "the chain contains the receipt's block")?;
    let detail = format!(
        "{} is in a block at height {height}, but the chain that replica {} signed has another \
         block there",
        SignedCommitment::Receipt(receipt.clone()).describe(),
        signature.replica
    );
    Ok((statement.region, FindingKind::Fork, detail))
}

fn get_leaf_name(tree: AuditTree) -> &'static str {
    match tree {
        AuditTree::Blocks => "block",
        AuditTree::Checkpoints => "checkpoint",
    }
}

fn require(condition: bool, cause: &'static str) -> Result<(), AuditError> {
    condition.then_some(()).ok_or(AuditError::NoFault(cause))
}
