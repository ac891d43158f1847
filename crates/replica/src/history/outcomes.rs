//! Proofs of another region's decisions, from the copy of its outcome stream that this region keeps.
//!
//! The path of a channel batch needs every leaf of the tree that the destination's head commits to.
//! If the destination was ahead of the copy at a checkpoint, for example when the link failed, the
//! proof uses the last checkpoint at which it was not. The same root commits to both.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use zledger_merkle::{compute_tree_head, prove_inclusion};
use zledger_types::encoding::Format;
use zledger_types::{
    Checkpoint, EarlierCheckpoint, OutcomeBatch, OutcomeProof, RegionId, Transfer,
};

use super::{ExecutedBlock, History};

impl ExecutedBlock {
    /// Returns each outcome parcel that the block applied, with the region that it came from.
    pub fn list_received_outcomes(
        &self,
    ) -> impl DoubleEndedIterator<Item = (RegionId, &OutcomeBatch)> {
        let pairs = self.block.commands.iter().zip(&self.record.results.commands);
        pairs.filter(|(_, result)| result.is_resolution()).filter_map(|pair| pair.0.get_outcomes())
    }
}

impl History {
    /// Appends the outcome batches that `block` applied. The state machine applies each channel
    /// batch of a stream once and in order, so the copy has the same leaves as the original.
    pub(super) fn append_received_outcomes(&self, block: &ExecutedBlock) -> io::Result<()> {
        block.list_received_outcomes().try_for_each(|(peer, channel_batch)| {
            let copy = &self.files.peers[peer.index()].received_outcomes;
            self.recent_outcomes[peer.index()].push(channel_batch.get_end(), copy.records.len());
            copy.append(&channel_batch.encode(), channel_batch.compute_hash())
        })
    }

    /// Proves the decision on `transfer`, which this region holds as `sequence`, against the root
    /// of `checkpoint`. Returns `None` if the copy is too short for each checkpoint that covers it.
    pub fn prove_outcome(
        &self,
        transfer: &Transfer,
        sequence: u64,
        checkpoint: &Checkpoint,
    ) -> io::Result<Option<OutcomeProof>> {
        let (source, destination) =
            (transfer.debit_account.region(), transfer.credit_account.region());
        let copy = &self.files.peers[destination.index()].received_outcomes;
        let get_tree = |checkpoint: &Checkpoint| {
            checkpoint
                .cut
                .get_channel(destination, source)
                .map(|channel| channel.outcomes)
                .unwrap_or_default()
        };
        let length = copy.records.len();
        let mut earlier = None;
        if get_tree(checkpoint).size > length {
            let is_copied =
                |number| Ok(get_tree(&*self.read_cached_checkpoint(number)?).size <= length);
            match find_partition_point(1..checkpoint.number, is_copied)? - 1 {
                0 => return Ok(None),
                number => earlier = Some(self.prove_checkpoint(number, checkpoint.number)?),
            }
        }
        let tree = get_tree(earlier.as_ref().map_or(checkpoint, |earlier| &earlier.checkpoint));
        let index = self.find_outcome_index(destination, sequence, tree.size)?;
        // The roots differ if the checkpoint has a fork of the destination's chain.
        if index == tree.size || compute_tree_head(&copy.tree, tree.size)? != tree {
            return Ok(None);
        }
        let channel_batch = self.read_outcomes(destination, index)?;
        let path = prove_inclusion(&copy.tree, index, tree.size)?;
        Ok(Some(OutcomeProof { channel_batch, index, path, earlier }))
    }

    /// Returns the index of the first of `size` outcome batches from `peer` that ends after
    /// `sequence`, or else `size`. It verifies every probe only if the unverified ones mislead it.
    fn find_outcome_index(&self, peer: RegionId, sequence: u64, size: u64) -> io::Result<u64> {
        if let Some(index) = self.recent_outcomes[peer.index()].find_value(sequence) {
            return Ok(index.min(size));
        }
        let records = &self.files.peers[peer.index()].received_outcomes.records;
        let seems_before = |index| {
            Ok(OutcomeBatch::decode(&records.read(index)?).is_ok_and(|it| it.get_end() <= sequence))
        };
        let index = find_partition_point(0..size, seems_before)?;
        if index < size && self.read_outcomes(peer, index)?.get_sequences().contains(&sequence) {
            return Ok(index);
        }
        let is_before = |index| Ok(self.read_outcomes(peer, index)?.get_end() <= sequence);
        find_partition_point(0..size, is_before)
    }

    fn prove_checkpoint(&self, number: u64, size: u64) -> io::Result<EarlierCheckpoint> {
        let path = prove_inclusion(&self.files.checkpoints.tree, number - 1, size)?;
        let checkpoint = Arc::unwrap_or_clone(self.read_cached_checkpoint(number)?);
        Ok(EarlierCheckpoint { checkpoint, path })
    }

    /// Returns the outcome batch at `index` of those that were applied from `peer`.
    pub(crate) fn read_outcomes(&self, peer: RegionId, index: u64) -> io::Result<OutcomeBatch> {
        let copy = &self.files.peers[peer.index()].received_outcomes;
        Ok(OutcomeBatch::decode(&copy.read_verified_record(index)?)?)
    }
}

/// Returns the first index for which `predicate` is false, or the end of the range. It must be true
/// for a prefix of the range.
pub(crate) fn find_partition_point(
    Range { mut start, mut end }: Range<u64>,
    predicate: impl Fn(u64) -> io::Result<bool>,
) -> io::Result<u64> {
    while start < end {
        let middle = start.midpoint(end);
        if predicate(middle)? { start = middle + 1 } else { end = middle }
    }
    Ok(start)
}
