//! Stores a segment's byte stream in individually checksummed sectors.
//!
//! A power loss leaves each sector in a version that was once written, or zero. So a sector that
//! is neither valid nor zero is corrupt, even in the last batch. Each sector also records how much
//! of the stream was durable when it was written, which proves that an earlier gap is not a tear.
//!
//! A batch starts by rewriting the partly filled sector of the previous one, so nothing is padded.

use crate::disk::SECTOR_SIZE;
use crate::format::{CHECKSUM_SIZE, get_array, store_checksum, strip_checksum};

/// Durable offset (4) and payload length (2).
const PREFIX_SIZE: usize = 6;
/// Stream bytes per sector.
pub(super) const PAYLOAD_SIZE: usize = SECTOR_SIZE - PREFIX_SIZE - CHECKSUM_SIZE;

/// A verified sector.
pub(super) struct Sector<'a> {
    /// The stream was durable up to this offset before the sector was written.
    pub durable_offset: u64,
    pub payload: &'a [u8],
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

pub(super) fn encode_sectors(
    sequence: u64,
    first_sector_index: u64,
    durable_offset: u64,
    stream: &[u8],
) -> Vec<u8> {
    let durable_offset =
        u32::try_from(durable_offset).expect("segment and batch sizes are bounded");
    let mut sectors = vec![[0; SECTOR_SIZE]; stream.len().div_ceil(PAYLOAD_SIZE)];
    let payloads = stream.chunks(PAYLOAD_SIZE);
    for ((sector, payload), index) in sectors.iter_mut().zip(payloads).zip(first_sector_index..) {
        sector[..4].copy_from_slice(&durable_offset.to_le_bytes());
        sector[4..PREFIX_SIZE].copy_from_slice(&(payload.len() as u16).to_le_bytes());
        sector[PREFIX_SIZE..][..payload.len()].copy_from_slice(payload);
        store_checksum([sequence, index], sector);
    }
    sectors.into_flattened()
}

pub(super) fn decode_sector(sequence: u64, index: u64, sector: &[u8]) -> Option<Sector<'_>> {
    let data = strip_checksum([sequence, index], sector)?;
    let payload_length = usize::from(u16::from_le_bytes(get_array(data, 4)));
    Some(Sector {
        durable_offset: u32::from_le_bytes(get_array(data, 0)).into(),
        payload: data[PREFIX_SIZE..].get(..payload_length)?,
    })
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
    (0..8 * sector.len()).any(|bit| {
        sector[bit / 8] ^= 1 << (bit % 8);
        let is_valid = decode_sector(sequence, index, sector).is_some();
        sector[bit / 8] ^= u8::from(!is_valid) << (bit % 8);
        is_valid
    })
}
