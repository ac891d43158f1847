//! The compressed frames in which the log, the outbox and the links carry payment details.
//!
//! ```text
//! the expanded length, the compressed length, a Zstandard frame, zero padding
//! ```
//!
//! No hash that a verifier recomputes, and no replicated rule, depends on the compressor's output.
//! See `journal/payment-details.md`.

use super::append_encoding;
use super::deliveries::read_value;

/// A batch with fewer bytes of details is not compressed. That is about three payments.
pub(crate) const MIN_COMPRESSED_DETAILS_BYTES: usize = 4 << 10;
/// Padding keeps the ratio at or below this, so a limit on stored bytes also bounds decoded ones.
const MAX_EXPANSION_FACTOR: usize = 16;
const COMPRESSION_LEVEL: i32 = 1;

fn compute_stored_length(expanded_length: usize, compressed_length: usize) -> usize {
    compressed_length.max(expanded_length.div_ceil(MAX_EXPANSION_FACTOR))
}

/// Appends the frame of `bytes` to `buffer`.
pub(crate) fn write_frame(bytes: &[u8], buffer: &mut Vec<u8>) {
    let compressed = zstd::bulk::compress(bytes, COMPRESSION_LEVEL)
        .expect("the output has the capacity of the compressor's bound");
    append_encoding(&(bytes.len(), compressed.len()), buffer);
    let end = buffer.len() + compute_stored_length(bytes.len(), compressed.len());
    buffer.extend_from_slice(&compressed);
    buffer.resize(end, 0);
}

/// Takes a frame from `input`, and returns its expanded length and its compressed bytes.
pub(crate) fn take_frame<'a>(input: &mut &'a [u8]) -> Option<(usize, &'a [u8])> {
    let (expanded_length, compressed_length) = read_value(input)?;
    let stored = input.split_off(..compute_stored_length(expanded_length, compressed_length))?;
    Some((expanded_length, &stored[..compressed_length]))
}

/// Takes a frame from `input`, and returns its content, or `None` if it is malformed.
pub(crate) fn read_frame(input: &mut &[u8]) -> Option<Vec<u8>> {
    let (expanded_length, compressed) = take_frame(input)?;
    let mut bytes = Vec::with_capacity(expanded_length);
    let mut decompressor = zstd::bulk::Decompressor::new().ok()?;
    let length = decompressor.decompress_to_buffer(compressed, &mut bytes).ok()?;
    (length == expanded_length).then_some(bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_frame(bytes: &[u8]) -> Vec<u8> {
        let mut frame = Vec::new();
        write_frame(bytes, &mut frame);
        frame
    }

    #[test]
    fn frame_round_trips_and_expands_by_at_most_the_factor() {
        let numbers = Vec::from_iter((0..5000_u32).flat_map(|it| (it * it).to_le_bytes()));
        for bytes in [Vec::new(), vec![7], vec![7; 100_000], numbers] {
            let frame = [create_frame(&bytes), vec![9]].concat();
            assert!(frame.len() * MAX_EXPANSION_FACTOR >= bytes.len());
            let input = &mut &frame[..];
            assert_eq!(read_frame(input), Some(bytes));
            assert_eq!(*input, [9]);
        }
    }

    #[test]
    fn truncated_frame_or_wrong_length_is_malformed() {
        let frame = create_frame(&[7; 1000]);
        for length in 0..frame.len() {
            assert_eq!(read_frame(&mut &frame[..length]), None, "{length}");
        }
        let (_, compressed) = take_frame(&mut &frame[..]).unwrap();
        for expanded_length in [0, 999, 1001, 1 << 40, usize::MAX] {
            let mut changed = Vec::new();
            append_encoding(&(expanded_length, compressed.len()), &mut changed);
            changed.extend(compressed.iter().chain(&[0; 100]));
            assert_eq!(read_frame(&mut &changed[..]), None, "{expanded_length}");
        }
    }
}
