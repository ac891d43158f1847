//! The one leaf that the decisions on a channel batch can share, from protocol version 4 on.
//!
//! Each decision keeps its index in the block, but all have the hash of a [`DecisionBatch`] as their
//! leaf. A replica then hashes the batch's bytes once instead of each event and each node. Evidence
//! for some of the decisions adds a [`BatchProof`], which reveals no other transfer.

use std::borrow::Cow;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use zledger_merkle::{MemoryTree, compute_range_root, compute_root, prove_range};

use crate::encoding::{Format, Tag, deliveries};
use crate::{Event, Hash, HoldBatch, OutcomeBatch, ProtocolVersion, Refusal, Transfer, TreeHead};

/// The decisions on all holds of one channel batch. It is only hashed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DecisionBatch {
    /// The index of the first decision in its block.
    pub first_index: u32,
    /// The sequence number of the first hold.
    pub first_sequence: u64,
    /// The tree whose leaves are the hashes of the transfers.
    pub transfers: TreeHead,
    /// The refused holds, in increasing order of offset.
    pub refusals: Vec<Refusal>,
    /// The hash of the batch's bytes in the destination's log, which each replica computes itself.
    pub record_hash: Hash,
}

impl Format for DecisionBatch {
    const TAG: Tag = Tag::DecisionBatch;

    fn get_version(&self) -> ProtocolVersion {
        ProtocolVersion::V4
    }
}

impl Format for Transfer {
    const TAG: Tag = Tag::Transfer;

    fn get_version(&self) -> ProtocolVersion {
        Transfer::get_version(self)
    }

    fn compute_hash(&self) -> Hash {
        self.hash_with_buffer(&mut Vec::with_capacity(128))
    }

    #[inline]
    fn write_body(&self, buffer: &mut Vec<u8>) {
        deliveries::write_transfer(self, buffer);
    }
}

/// Leads from a run of consecutive decisions to their [`DecisionBatch`]. The run's first event has it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BatchProof {
    /// The offset of the run's first decision in the batch.
    pub offset: u32,
    /// The number of decisions in the run.
    pub run_length: u32,
    /// The number of decisions in the batch.
    pub batch_size: u32,
    /// [`DecisionBatch::refusals`]. They have no id, account or amount.
    pub refusals: Vec<Refusal>,
    /// [`DecisionBatch::record_hash`].
    pub record_hash: Hash,
    /// The range proof of the run's transfers in [`DecisionBatch::transfers`].
    pub hashes: Vec<Hash>,
}

impl DecisionBatch {
    /// Returns the decisions at `offsets` with their proof. `holds` is the decided batch. A proof of
    /// the whole batch takes no hashing.
    ///
    /// # Panics
    /// If `offsets` is empty or exceeds the batch.
    pub fn prove_run<'a>(&self, holds: &'a HoldBatch, offsets: Range<u32>) -> Vec<Event<'a>> {
        let batch_size = holds.transfers.len() as u32;
        let mut hashes = Vec::new();
        if offsets != (0..batch_size) {
            let tree = MemoryTree::from_leaves(hash_transfers(&holds.transfers));
            let range = offsets.start.into()..offsets.end.into();
            Ok(hashes) = prove_range(&tree, range, batch_size.into());
        }
        let mut proof = Some(Box::new(BatchProof {
            offset: offsets.start,
            run_length: offsets.len() as u32,
            batch_size,
            refusals: self.refusals.clone(),
            record_hash: self.record_hash,
            hashes,
        }));
        let create_event = |offset: u32| Event::Decision {
            sequence: self.first_sequence + u64::from(offset),
            transfer: Cow::Borrowed(&holds.transfers[offset as usize]),
            refusal: find_reason(&self.refusals, offset),
            batch_proof: proof.take(),
        };
        offsets.map(create_event).collect()
    }

    /// Returns the batch that `proof` implies for the run at the start of `events`, whose first
    /// event has `index` in its block and the number `sequence`.
    fn reconstruct(
        proof: &BatchProof,
        events: &[Event<'_>],
        index: u32,
        sequence: u64,
    ) -> Option<Self> {
        let &BatchProof { offset, run_length, batch_size, ref refusals, record_hash, .. } = proof;
        let first_sequence = sequence.checked_sub(offset.into())?;
        let outcomes =
            OutcomeBatch { first_sequence, count: batch_size, refusals: refusals.clone() };
        (outcomes.is_valid() && run_length <= batch_size.checked_sub(offset)?).then_some(())?;
        let mut transfers = Vec::with_capacity(run_length as usize);
        for (run_offset, event) in (0..).zip(events.get(..run_length as usize)?) {
            let Event::Decision { sequence: actual_sequence, transfer, refusal, batch_proof } =
                event
            else {
                return None;
            };
            let is_next = Some(*actual_sequence) == sequence.checked_add(run_offset.into())
                && *refusal == find_reason(refusals, offset + run_offset)
                && batch_proof.is_some() == (run_offset == 0);
            transfers.push(is_next.then_some(transfer.as_ref())?);
        }
        let (leaves, size) = (hash_transfers(transfers), batch_size.into());
        let root = compute_range_root(&leaves, offset.into(), &proof.hashes, size).ok()?;
        Some(Self {
            first_index: index.checked_sub(offset)?,
            first_sequence,
            transfers: TreeHead { size, root },
            refusals: outcomes.refusals,
            record_hash,
        })
    }
}

/// Returns the root of the tree of `transfers`.
pub fn compute_transfer_root(transfers: &[Transfer]) -> Hash {
    compute_root(&hash_transfers(transfers))
}

/// Returns the leaves of the consecutive `events` of any evidence, the first of which has
/// `first_index` in its block. The caller must verify them against the block's header.
pub fn compute_event_leaves(
    events: &[Event<'_>],
    first_index: u32,
) -> Result<Vec<Hash>, InvalidBatchProof> {
    let (mut leaves, mut buffer) = (Vec::with_capacity(events.len()), Vec::new());
    while let rest @ [event, ..] = &events[leaves.len()..] {
        let Event::Decision { sequence, batch_proof: Some(proof), .. } = event else {
            leaves.push(event.hash_with_buffer(&mut buffer));
            continue;
        };
        let index = u64::from(first_index) + leaves.len() as u64;
        let batch = (u32::try_from(index).ok())
            .and_then(|index| DecisionBatch::reconstruct(proof, rest, index, *sequence));
        let leaf = batch.ok_or(InvalidBatchProof { index })?.compute_hash();
        leaves.resize(leaves.len() + proof.run_length as usize, leaf);
    }
    Ok(leaves)
}

/// A [`BatchProof`] that does not fit its run of decisions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the batch proof of event {index} does not match the decisions from that index on")]
pub struct InvalidBatchProof {
    /// The index in its block of the event that has the proof.
    pub index: u64,
}

fn hash_transfers<'a>(transfers: impl IntoIterator<Item = &'a Transfer>) -> Vec<Hash> {
    let mut buffer = Vec::new();
    transfers.into_iter().map(|transfer| transfer.hash_with_buffer(&mut buffer)).collect()
}

fn find_reason(refusals: &[Refusal], offset: u32) -> Option<crate::Reason> {
    let index = refusals.binary_search_by_key(&offset, |refusal| refusal.offset).ok()?;
    Some(refusals[index].reason)
}
