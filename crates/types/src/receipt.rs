//! Receipts: a replica's signed statement that events are committed at their positions.

use serde::{Deserialize, Serialize};
use zledger_merkle::{ProofError, verify_range};

use crate::encoding::{Format, Tag};
use crate::{
    BlockHeader, Event, Genesis, Hash, InvalidBatchProof, ProtocolVersion, ReplicaSignature,
    SignatureError, compute_event_leaves,
};

/// Evidence for consecutive events of one block.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    /// The header of the block.
    pub header: BlockHeader,
    /// The answering replica's signature of the header's hash.
    pub signature: ReplicaSignature,
    /// The index of `events[0]` in the block.
    pub first_index: u32,
    /// The events.
    pub events: Vec<Event<'static>>,
    /// The range proof of `events` in `header.events`.
    pub proof: Vec<Hash>,
}

impl Format for Receipt {
    const TAG: Tag = Tag::Receipt;

    fn get_version(&self) -> ProtocolVersion {
        ProtocolVersion::find_highest(self.events.iter().map(Event::get_version))
    }
}

impl Receipt {
    /// Checks the proof, and the signature against the trust root.
    pub fn verify(&self, genesis: &Genesis) -> Result<(), ReceiptError> {
        self.verify_events()?;
        let BlockHeader { region, height, .. } = self.header;
        Ok(genesis.verify_signature(region, height, self.header.compute_hash(), &self.signature)?)
    }

    /// Checks only the proof.
    pub fn verify_events(&self) -> Result<(), ReceiptError> {
        let leaves = compute_event_leaves(&self.events, self.first_index)?;
        Ok(verify_range(&leaves, self.first_index.into(), &self.proof, &self.header.events)?)
    }
}

/// The reason why a receipt is invalid.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum ReceiptError {
    #[error("the events are not in the receipt's block: {0}")]
    Proof(#[from] ProofError),
    #[error(transparent)]
    BatchProof(#[from] InvalidBatchProof),
    #[error(transparent)]
    Signature(#[from] SignatureError),
}
