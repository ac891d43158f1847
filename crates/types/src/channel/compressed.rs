//! The form in which the outbox stores, and a link carries, a [`HoldBatch`] with details.
//!
//! ```text
//! the tag, version 4, a marker, first_sequence, a frame with the canonical encoding
//! ```
//!
//! [`Format::decode`] accepts both forms. The batch's leaf is the hash of the canonical one.

use std::borrow::Cow;

use super::{HoldBatch, layout};
use crate::encoding::compression::{
    MIN_COMPRESSED_DETAILS_BYTES, read_frame, take_frame, write_frame,
};
use crate::encoding::deliveries::read_value;
use crate::encoding::{Format, append_encoding};
use crate::{CancellationMask, ProtocolVersion};

const PREFIX: [u8; 2] = [HoldBatch::TAG as u8, ProtocolVersion::V4.0];

impl HoldBatch {
    /// Returns the form of this batch for the outbox. `canonical` is its encoding.
    pub fn create_stored_form<'a>(&self, canonical: &'a [u8]) -> Cow<'a, [u8]> {
        // The length excludes a batch without references before any transfer is read.
        let min_length = MIN_COMPRESSED_DETAILS_BYTES.max(64 * self.transfers.len());
        if canonical.len() < min_length || self.count_details_bytes() < MIN_COMPRESSED_DETAILS_BYTES
        {
            return Cow::Borrowed(canonical);
        }
        let mut stored = PREFIX.to_vec();
        append_encoding(&(layout::COMPRESSED_MARKER, self.first_sequence), &mut stored);
        write_frame(canonical, &mut stored);
        Cow::Owned(stored)
    }

    /// Returns the canonical encoding of `stored`, if that is a well-formed compressed batch.
    pub fn decompress(stored: &[u8]) -> Option<Vec<u8>> {
        let input = &mut stored.strip_prefix(&PREFIX)?;
        read_body(input).filter(|_| input.is_empty())
    }

    /// Returns the length of the canonical encoding of `stored`, without decompressing it.
    pub fn measure_stored_form(stored: &[u8]) -> usize {
        let find_expanded_length = || {
            let input = &mut stored.strip_prefix(&PREFIX)?;
            read_first_sequence(input)?;
            Some(take_frame(input)?.0)
        };
        find_expanded_length().unwrap_or(stored.len())
    }

    /// Like [`Self::decompress`], for an item of a stream, which may start with a mask.
    pub fn decompress_item(item: &[u8]) -> Option<Vec<u8>> {
        let (mask, stored) = CancellationMask::split_item(item);
        let canonical = Self::decompress(stored)?;
        Some(match mask {
            Some(mask) => [mask, &canonical].concat(),
            None => canonical,
        })
    }
}

/// Returns the `first_sequence` of the compressed form, whose bytes after the version are `input`.
pub(super) fn read_first_sequence(input: &mut &[u8]) -> Option<u64> {
    let (marker, first_sequence): (u64, _) = read_value(input)?;
    (marker == layout::COMPRESSED_MARKER).then_some(first_sequence)
}

/// Returns the canonical encoding in the compressed form, whose bytes after the version are `input`.
pub(super) fn read_body(input: &mut &[u8]) -> Option<Vec<u8>> {
    let first_sequence = read_first_sequence(input)?;
    let canonical = read_frame(input)?;
    let (_, actual) = layout::read_start(&mut canonical.strip_prefix(&PREFIX)?)?;
    (actual == first_sequence).then_some(canonical)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::details::tests::create_transfer;
    use crate::{Reason, hash_stream_item};

    fn create_batch(count: u8, length: usize) -> HoldBatch {
        let create = |index| create_transfer(index, &format!("{index:-<length$}"));
        let transfers = (0..count).map(create).collect();
        HoldBatch { first_sequence: 300, transfers, ..HoldBatch::default() }
    }

    #[test]
    fn compressed_batch_decodes_and_hashes_like_the_canonical_one() {
        let batch = create_batch(200, 1300);
        let canonical = batch.encode();
        let stored = batch.create_stored_form(&canonical);
        assert!(stored.len() < canonical.len() / 10, "{} bytes", stored.len());
        assert_eq!(HoldBatch::decode(&stored).unwrap(), batch);
        for form in [&stored[..], &canonical] {
            assert_eq!(HoldBatch::measure_stored_form(form), canonical.len());
        }
        assert!(HoldBatch::decode_canonical(&stored).is_err());
        assert_eq!(HoldBatch::decode_item(&stored), None);
        assert_eq!(HoldBatch::decode_first_sequence(&stored), Some(300));
        assert_eq!(ProtocolVersion::of_encoding(&stored), ProtocolVersion::V4);

        let mut mask = CancellationMask::default();
        mask.insert(1, Reason::Cancelled);
        let item = HoldBatch::decompress_item(&[&mask.encode()[..], &stored].concat()).unwrap();
        assert_eq!(hash_stream_item(&item), mask.compute_leaf(batch.compute_hash()));
    }

    #[test]
    fn batch_with_few_details_keeps_its_bytes() {
        let batch = create_batch(3, 1300);
        let canonical = batch.encode();
        assert_eq!(*batch.create_stored_form(&canonical), canonical);
        assert_eq!(HoldBatch::decompress(&canonical), None);
    }

    #[test]
    fn nested_frame_or_other_first_sequence_is_malformed() {
        let batch = create_batch(200, 1300);
        let canonical = batch.encode();
        let stored = batch.create_stored_form(&canonical);
        for (first_sequence, content) in
            [(301, &canonical[..]), (300, &stored), (layout::COMPRESSED_MARKER, &stored)]
        {
            let changed = HoldBatch { first_sequence, ..batch.clone() };
            let changed = changed.create_stored_form(content);
            assert_ne!(*changed, *content);
            assert_eq!(HoldBatch::decompress(&changed), None);
            assert!(HoldBatch::decode(&changed).is_err());
        }
    }
}
