//! The causes of a failed verification.

use zledger_api::{Position, RegionName};
use zledger_merkle::ProofError;
use zledger_types::encoding::DecodeError;
use zledger_types::{AlarmError, CutError, Hash, ReceiptError, RegionId, SignatureError};

/// The reason why a document does not prove what it says. Steps and results count from 0.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum AuditError {
    #[error("the evidence is not base64: {0}")]
    Base64(base64::DecodeError),
    #[error(transparent)]
    Decode(#[from] DecodeError),
    #[error("`{field}` is {actual} in the document; expected {expected}")]
    FieldMismatch { field: String, actual: String, expected: String },
    #[error("the evidence refers to region {0}, which the ledger does not have")]
    UnknownRegion(RegionId),
    #[error("`unavailable_regions` contains {0:?}, which is not a region of the ledger")]
    UnknownRegionName(RegionName),
    #[error("checkpoint {number} is not the last leaf under root {root}: {cause}")]
    CheckpointPath { number: u64, root: Hash, cause: ProofError },
    #[error("checkpoint {number} is invalid: {cause}")]
    InvalidCheckpoint { number: u64, cause: CutError },
    #[error("step {step}: the event is not in its block: {cause}")]
    EventPath { step: usize, cause: ProofError },
    #[error("step {step}: {cause}")]
    BatchProof { step: usize, cause: zledger_types::InvalidBatchProof },
    #[error("step {step}: the block is not under its region's head in the checkpoint: {cause}")]
    HeaderPath { step: usize, cause: ProofError },
    #[error("checkpoint {number} is not an earlier leaf under the root: {cause}")]
    EarlierCheckpointPath { number: u64, cause: ProofError },
    #[error("the outcome batch is not under the destination's head: {0}")]
    OutcomePath(ProofError),
    #[error("step {step}: expected {expected}")]
    IllegalStep { step: usize, expected: String },
    #[error("the checkpoint covers the transfer's {event} in region {region}, but no step has it")]
    MissingStep { event: &'static str, region: RegionName },
    #[error("the reply has no recorded result")]
    NoResult,
    #[error("the receipt is invalid: {0}")]
    Receipt(ReceiptError),
    #[error(
        "the receipt is invalid: its signature is by a key that was retired below its height, {0}"
    )]
    RetiredKey(u64),
    #[error("the reply has {0}, which no receipt covers")]
    UncoveredMembers(&'static str),
    #[error("no receipt covers region {}, height {}, index {}", .0.region, .0.height, .0.index)]
    MissingReceipt(Position),
    #[error("the result has no `position`")]
    MissingPosition,
    #[error("the event at the result's position is neither a request nor a decision")]
    UnexpectedEvent,
    #[error("the receipt of {0} is about an account of another region")]
    ForeignAccount(RegionName),
    #[error(transparent)]
    Signature(#[from] SignatureError),
    #[error(transparent)]
    Alarm(#[from] AlarmError),
    #[error("the evidence proves no fault: {0}")]
    NoFault(&'static str),
    #[error("the evidence has an invalid proof: {0}")]
    Proof(#[from] ProofError),
    #[error("results[{index}]: {cause}")]
    BatchResult { index: usize, cause: Box<AuditError> },
    #[error(transparent)]
    MemberSet(#[from] zledger_types::MemberSetError),
}
