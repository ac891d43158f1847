//! The end of a hold that never left its source.
//!
//! A destination accepts a channel batch only with a proof in the tree of a certified head. From
//! protocol version 4 on, a channel batch enters that tree only at a signing point at which its
//! link may send it. Until then no replica, not even a deposed leader, can deliver its holds, so
//! the source may refund them.
//!
//! A cancelled hold keeps its sequence number and stays in its channel batch. The channel batch's
//! leaf commits to a [`CancellationMask`], by which the destination refuses the hold, and the
//! source then skips it.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use zledger_merkle::hash_leaf;

use crate::encoding::{Format, Tag};
use crate::{Hash, MAX_CHANNEL_BATCH_SIZE, OutcomeBatch, ProtocolVersion, Reason, Transfer};

/// A page of a [`MaskTable`] covers this many sequence numbers.
const PAGE_SEQUENCE_COUNT: u64 = 1 << 16;

/// A hold with its number. The state machine keeps no list of holds, so a cancellation brings it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NumberedHold {
    /// The hold's number in its channel.
    pub sequence: u64,
    /// The transfer as the source holds it.
    pub transfer: Transfer,
}

/// The holds of one channel batch that the source has refunded. Offset `i` is bit `i % 8` of byte
/// `i / 8`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CancellationMask {
    cancelled: [u8; MAX_CHANNEL_BATCH_SIZE / 8],
    expired: [u8; MAX_CHANNEL_BATCH_SIZE / 8],
}

impl Format for CancellationMask {
    const TAG: Tag = Tag::CancellationMask;

    fn get_version(&self) -> ProtocolVersion {
        ProtocolVersion::V4
    }
}

impl CancellationMask {
    const ENCODED_BYTES: usize = 2 + size_of::<Self>();

    /// Returns the reason with which the hold at `offset` was refunded, if it was.
    #[inline]
    pub fn get_reason(&self, offset: u64) -> Option<Reason> {
        let (index, bit) = (usize::try_from(offset / 8).ok()?, 1 << (offset % 8));
        if self.cancelled.get(index)? & bit != 0 {
            return Some(Reason::Cancelled);
        }
        (self.expired[index] & bit != 0).then_some(Reason::DeadlineExpired)
    }

    /// Marks the hold at `offset` as expired for [`Reason::DeadlineExpired`], or else as cancelled.
    pub fn insert(&mut self, offset: u8, reason: Reason) {
        let is_expiry = reason == Reason::DeadlineExpired;
        let bits = if is_expiry { &mut self.expired } else { &mut self.cancelled };
        bits[usize::from(offset / 8)] |= 1 << (offset % 8);
    }

    /// Returns whether the mask marks a hold, none twice, and none from offset `hold_count` on.
    pub fn is_valid(&self, hold_count: usize) -> bool {
        let mut excess_offsets = hold_count as u64..MAX_CHANNEL_BATCH_SIZE as u64;
        *self != Self::default()
            && self.cancelled.iter().zip(&self.expired).all(|(first, second)| first & second == 0)
            && excess_offsets.all(|offset| self.get_reason(offset).is_none())
    }

    /// Returns the leaf of the masked channel batch whose own hash is `channel_batch_hash`. It
    /// needs no transfer, so a heal reads and hashes no channel batch.
    pub fn compute_leaf(&self, channel_batch_hash: Hash) -> Hash {
        hash_masked(&self.encode(), channel_batch_hash)
    }

    /// Splits an item of a stream into the encodings of its mask, if it has one, and of its channel
    /// batch.
    pub fn split_item(item: &[u8]) -> (Option<&[u8]>, &[u8]) {
        match item.split_at_checked(Self::ENCODED_BYTES) {
            Some((mask, channel_batch)) if mask[0] == Self::TAG as u8 => {
                (Some(mask), channel_batch)
            }
            _ => (None, item),
        }
    }
}

/// Returns the leaf of an item of a stream: an encoded channel batch, after its encoded mask if it
/// has one.
pub fn hash_stream_item(item: &[u8]) -> Hash {
    match CancellationMask::split_item(item) {
        (Some(mask), channel_batch) => hash_masked(mask, hash_leaf(channel_batch)),
        (None, channel_batch) => hash_leaf(channel_batch),
    }
}

fn hash_masked(mask: &[u8], channel_batch_hash: Hash) -> Hash {
    hash_leaf(&[mask, &channel_batch_hash.0].concat())
}

/// The masks of one channel's unresolved channel batches, by the channel batches' first sequence
/// numbers.
///
/// Clones share pages, so a change after a clone copies one page and the list of pages.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MaskTable(Arc<BTreeMap<u64, Arc<BTreeMap<u64, CancellationMask>>>>);

impl MaskTable {
    /// Returns whether no channel batch has a mask.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Iterates over the masks, each with the first sequence number of its channel batch.
    pub fn list_masks(&self) -> impl Iterator<Item = (&u64, &CancellationMask)> {
        self.0.values().flat_map(|page| page.iter())
    }

    /// Returns the mask of the channel batch that starts at `first_sequence`.
    pub fn get_mask(&self, first_sequence: u64) -> Option<&CancellationMask> {
        self.0.get(&(first_sequence / PAGE_SEQUENCE_COUNT))?.get(&first_sequence)
    }

    /// Returns the reason with which the unresolved hold `sequence` was refunded, if it was. A mask
    /// marks nothing beyond its channel batch, so the last one that starts at or below `sequence`
    /// tells.
    pub fn find_reason(&self, sequence: u64) -> Option<Reason> {
        let mut pages = self.0.range(..=sequence / PAGE_SEQUENCE_COUNT).rev();
        let (first_sequence, mask) =
            pages.find_map(|(_, page)| page.range(..=sequence).next_back())?;
        mask.get_reason(sequence - first_sequence)
    }

    /// Returns the offsets in `outcomes` of the cancelled holds, or `None` unless `outcomes`, which
    /// is valid, refuses each for the reason of its cancellation.
    pub fn list_refused_offsets(&self, outcomes: &OutcomeBatch) -> Option<Vec<u32>> {
        let (start, end) = (outcomes.first_sequence, outcomes.get_end());
        let lowest = start.saturating_sub(MAX_CHANNEL_BATCH_SIZE as u64 - 1);
        let pages = self.0.range(lowest / PAGE_SEQUENCE_COUNT..=end / PAGE_SEQUENCE_COUNT);
        let (mut offsets, mut refusals) = (Vec::new(), outcomes.refusals.iter());
        for (&first_sequence, mask) in pages.flat_map(|(_, page)| page.range(lowest..end)) {
            let mask_end = first_sequence + MAX_CHANNEL_BATCH_SIZE as u64;
            for sequence in start.max(first_sequence)..end.min(mask_end) {
                if let Some(reason) = mask.get_reason(sequence - first_sequence) {
                    let offset = (sequence - start) as u32;
                    refusals
                        .find(|refusal| refusal.offset == offset)
                        .filter(|refusal| refusal.reason == reason)?;
                    offsets.push(offset);
                }
            }
        }
        Some(offsets)
    }

    /// Marks the hold at `offset` of the channel batch that starts at `first_sequence`.
    pub fn insert(&mut self, first_sequence: u64, offset: u8, reason: Reason) {
        let page = Arc::make_mut(&mut self.0).entry(first_sequence / PAGE_SEQUENCE_COUNT);
        Arc::make_mut(page.or_default()).entry(first_sequence).or_default().insert(offset, reason);
    }

    /// Removes the pages whose channel batches all end at or below `resolved_count`.
    pub fn remove_resolved(&mut self, resolved_count: u64) {
        let first_page =
            resolved_count.saturating_sub(MAX_CHANNEL_BATCH_SIZE as u64) / PAGE_SEQUENCE_COUNT;
        while self.0.first_key_value().is_some_and(|(&page, _)| page < first_page) {
            Arc::make_mut(&mut self.0).pop_first();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn table_finds_a_hold_whose_channel_batch_starts_on_the_previous_page() {
        let (mut table, first_sequence) = (MaskTable::default(), PAGE_SEQUENCE_COUNT - 1);
        table.insert(first_sequence, 255, Reason::Cancelled);
        table.insert(first_sequence + 256, 1, Reason::DeadlineExpired);
        let find_reasons = |table: &MaskTable| {
            [254, 255, 256, 257, 600].map(|offset| table.find_reason(first_sequence + offset))
        };
        let mut expected =
            [None, Some(Reason::Cancelled), None, Some(Reason::DeadlineExpired), None];
        table.remove_resolved(first_sequence + 255);
        assert_eq!(find_reasons(&table), expected);
        table.remove_resolved(first_sequence + 257);
        expected[1] = None;
        assert_eq!(find_reasons(&table), expected);
    }

    #[test]
    fn only_the_masked_channel_batch_has_its_leaf() {
        let (mut mask, channel_batch) = (CancellationMask::default(), b"parcel".as_slice());
        mask.insert(9, Reason::Cancelled);
        let (encoded, channel_batch_hash) = (mask.encode(), hash_leaf(channel_batch));
        let leaf = mask.compute_leaf(channel_batch_hash);
        assert_eq!(hash_stream_item(&[&encoded, channel_batch].concat()), leaf);
        // This item does not decode, so it would be evidence against an honest region.
        assert_ne!(hash_stream_item(&[&encoded[..], &channel_batch_hash.0].concat()), leaf);
        assert!(mask.is_valid(10) && !mask.is_valid(9));
        mask.insert(9, Reason::DeadlineExpired);
        assert!(!mask.is_valid(10) && !CancellationMask::default().is_valid(10));
    }
}
