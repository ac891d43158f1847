//! Stores a segment's byte stream in individually checksummed sectors.
//!
//! A tear leaves each sector in a version that was once written, or zero. Any other sector is
//! corrupt, even in the last batch, unless the [copies](super::tail_copy) prove that it held nothing
//! acknowledged. Each sector also records how much of the stream was durable when it was written,
//! which proves that an earlier gap is not a tear.
//!
//! A batch starts by rewriting the partly filled sector of the previous one, so nothing is padded.

use crate::disk::SECTOR_SIZE;
use crate::format::{CHECKSUM_SIZE, Position, get_array, store_checksum, strip_checksum};

/// Durable offset (4) and payload length (2).
const PREFIX_SIZE: usize = 6;
/// Stream bytes per sector.
pub(super) const PAYLOAD_SIZE: usize = SECTOR_SIZE - PREFIX_SIZE - CHECKSUM_SIZE;

/// A verified sector.
pub(super) struct Sector<'a> {
    /// The stream was durable up to this offset before the sector was written.
    pub durable_offset: u64,
    pub payload: &'a [u8],
    /// The bytes after the payload.
    pub padding: &'a [u8],
}

/// Returns the index of the sector that holds `stream_offset`.
pub(super) fn get_sector_index(stream_offset: u64) -> u64 {
    stream_offset / PAYLOAD_SIZE as u64
}

/// Returns the stream offset at which the sector that holds `stream_offset` starts.
pub(super) fn align_to_sector(stream_offset: u64) -> u64 {
    get_sector_index(stream_offset) * PAYLOAD_SIZE as u64
}

/// Returns the file offset of a sector. The file header occupies the sector before index 0.
pub(super) fn get_file_offset(sector_index: u64) -> u64 {
    (sector_index + 1) * SECTOR_SIZE as u64
}

/// Returns the file length that a stream of `stream_length` bytes occupies.
pub(super) fn get_file_length(stream_length: u64) -> u64 {
    get_file_offset(stream_length.div_ceil(PAYLOAD_SIZE as u64))
}

/// Returns the offset after the last sector with a payload in `file`, the contents of a segment.
/// Fault injection uses it to skip the preallocated space and the slots. Nothing is verified.
pub fn find_stream_end(file: &[u8]) -> usize {
    let has_payload = |sector: &[u8]| sector[4..PREFIX_SIZE] != [0; 2];
    let last_index = file.chunks_exact(SECTOR_SIZE).rposition(has_payload);
    last_index.map_or(0, |index| (index + 1) * SECTOR_SIZE)
}

/// The first `payload_length` bytes of `data` are the payload, and the others are padding.
pub(super) fn fill_sector(
    sector: &mut [u8],
    position: Position,
    durable_offset: u64,
    payload_length: usize,
    data: &[u8],
) {
    let durable_offset =
        u32::try_from(durable_offset).expect("segment and batch sizes are bounded");
    sector[..4].copy_from_slice(&durable_offset.to_le_bytes());
    sector[4..PREFIX_SIZE].copy_from_slice(&(payload_length as u16).to_le_bytes());
    let (used, unused) = sector[PREFIX_SIZE..][..PAYLOAD_SIZE].split_at_mut(data.len());
    used.copy_from_slice(data);
    unused.fill(0);
    store_checksum(position, sector);
}

pub(super) fn decode_sector(sequence: u64, index: u64, sector: &[u8]) -> Option<Sector<'_>> {
    let data = strip_checksum([sequence, index], sector)?;
    let payload_length = usize::from(u16::from_le_bytes(get_array(data, 4)));
    let (payload, padding) = data[PREFIX_SIZE..].split_at_checked(payload_length)?;
    Some(Sector { durable_offset: u32::from_le_bytes(get_array(data, 0)).into(), payload, padding })
}

/// Restores a sector that differs in one bit from a valid or zero one. Returns whether it did.
///
/// At this length, any two blocks with a valid CRC-32 differ in at least 4 bits. So the result is
/// unique, and two flipped bits are never mistaken for one.
pub(super) fn correct_flipped_bit(sequence: u64, index: u64, sector: &mut [u8]) -> bool {
    if sector.iter().map(|byte| byte.count_ones()).sum::<u32>() == 1 {
        sector.fill(0);
        return true;
    }
    flip_bit_until_valid(sector, |sector| decode_sector(sequence, index, sector).is_some())
}

/// Flips the bit of `block` after which it `is_valid`. Returns `false` if there is none.
pub(super) fn flip_bit_until_valid(block: &mut [u8], is_valid: impl Fn(&[u8]) -> bool) -> bool {
    (0..8 * block.len()).any(|bit| {
        block[bit / 8] ^= 1 << (bit % 8);
        let is_valid = is_valid(block);
        block[bit / 8] ^= u8::from(!is_valid) << (bit % 8);
        is_valid
    })
}
