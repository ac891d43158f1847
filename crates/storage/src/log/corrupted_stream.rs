//! Reads what is intact of one segment. A sector with one flipped bit is corrected on disk, which
//! needs no peer.

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;

use bytes::Bytes;

use super::layout::Layout;
use super::patch::Patch;
use super::sector::{
    PAYLOAD_SIZE, correct_flipped_bit, decode_sector, flip_bit_until_valid, get_file_offset,
    get_sector_index,
};
use super::segment::{Segment, SegmentName};
use crate::disk::{PHYSICAL_SECTOR_SIZE, SECTOR_SIZE};
use crate::format::{HEADER_SIZE, StoredFile, strip_checksum};
use crate::{Disk, File};

/// Sectors per read.
const READ_SECTOR_COUNT: usize = 64;
/// Stands for a sector that the device cannot read. It is not valid.
pub(super) const UNREADABLE_SECTOR: [u8; SECTOR_SIZE] = [u8::MAX; SECTOR_SIZE];
/// The corrections to attempt per segment. Each computes up to 4,096 checksums.
const MAX_CORRECTION_COUNT: usize = 64;

/// A segment's stream, with zeros for the sectors that hold no valid data.
#[derive(Default)]
pub(super) struct CorruptedStream {
    bytes: Bytes,
    /// The payload length of each sector: 0 if it is unwritten, and `None` if it is corrupt.
    payload_lengths: Vec<Option<usize>>,
    /// Durable stream offsets at which a record starts. Empty if no sector is valid.
    pub boundaries: BTreeSet<u64>,
    /// The index in the footer, if the segment has a sealed name and a readable footer.
    pub sealed_layout: Option<Layout>,
    has_valid_length: bool,
    pub has_corruption: bool,
    /// The file ranges of the reads that the device failed.
    pub unreadable_ranges: Vec<Range<u64>>,
}

impl CorruptedStream {
    pub fn read(disk: &dyn Disk, name: SegmentName, patch: &Patch) -> io::Result<Self> {
        let Some(file) = accept_corruption(StoredFile::open_unverified(disk, &name.to_string()))?
        else {
            return Ok(Self { has_corruption: true, ..Self::default() });
        };
        let file = patch.apply_to(file);
        let segment = accept_corruption(Segment::from_file(file.clone(), name))?;
        let sealed_layout = match segment.as_ref().filter(|_| name.first_index.is_some()) {
            Some(segment) => accept_corruption(segment.read_footer())?.map(|(_, layout)| layout),
            None => None,
        };
        let mut boundaries: BTreeSet<_> =
            sealed_layout.iter().flat_map(Layout::list_span_offsets).collect();
        let mut has_corruption =
            segment.is_none() || name.first_index.is_some() && sealed_layout.is_none();
        let (mut bytes, mut payload_lengths) = (Vec::new(), Vec::new());
        let (mut attempt_count, mut corrections) = (0, Vec::new());
        let unreadable_ranges = visit_sectors(&*file, |index, mut sector| {
            let is_intact = |bytes: &[u8]| {
                bytes == [0; SECTOR_SIZE] || decode_sector(name.sequence, index, bytes).is_some()
            };
            if let Some(bytes) = sector.as_deref_mut().filter(|bytes| !is_intact(bytes)) {
                attempt_count += 1;
                if attempt_count <= MAX_CORRECTION_COUNT
                    && correct_flipped_bit(name.sequence, index, bytes)
                {
                    corrections.push((index, bytes.to_vec()));
                }
            }
            let sector = sector.as_deref();
            let decoded = sector.and_then(|sector| decode_sector(name.sequence, index, sector));
            let is_zero = || sector == Some(&[0; SECTOR_SIZE]);
            let payload = decoded.as_ref().map(|decoded| decoded.payload);
            payload_lengths.push(payload.map(<[u8]>::len).or_else(|| is_zero().then_some(0)));
            bytes.extend_from_slice(payload.unwrap_or_default());
            bytes.resize(payload_lengths.len() * PAYLOAD_SIZE, 0);
            boundaries.extend(decoded.map(|decoded| decoded.durable_offset));
        })?;
        has_corruption |= attempt_count > 0 || payload_lengths.contains(&None);
        // What destroyed the header may also have zeroed every sector after it.
        if segment.is_none() && boundaries.is_empty() && !has_correctable_header(&*file) {
            payload_lengths.fill(None);
        }
        for (index, sector) in corrections {
            file.write_at(get_file_offset(index), &sector)?;
            file.sync()?;
        }
        let (bytes, has_valid_length) = (bytes.into(), segment.is_some());
        Ok(Self {
            bytes,
            payload_lengths,
            boundaries,
            sealed_layout,
            has_valid_length,
            has_corruption,
            unreadable_ranges,
        })
    }

    /// Returns the readable bytes from `start`, and whether the stream was unwritten after them.
    pub fn get_intact_bytes(&self, start: u64) -> (Bytes, bool) {
        let mut index = get_sector_index(start) as usize;
        while self.payload_lengths.get(index) == Some(&Some(PAYLOAD_SIZE)) {
            index += 1;
        }
        let (length, is_unwritten_after) = match self.payload_lengths.get(index) {
            Some(length) => (length.unwrap_or(0), length.is_some()),
            None => (0, self.has_valid_length),
        };
        let range = start as usize..index * PAYLOAD_SIZE + length;
        match self.bytes.get(range) {
            Some(bytes) => (self.bytes.slice_ref(bytes), is_unwritten_after),
            None => (Bytes::new(), false),
        }
    }
}

/// Calls `visit` with the index of each whole sector, and its bytes if the device can read them.
/// Returns the file ranges of the failed reads.
fn visit_sectors(
    file: &dyn File,
    mut visit: impl FnMut(u64, Option<&mut [u8]>),
) -> io::Result<Vec<Range<u64>>> {
    let mut unreadable_ranges = Vec::new();
    let sector_count = (file.get_length()? / SECTOR_SIZE as u64).saturating_sub(1);
    let mut buffer = vec![0; READ_SECTOR_COUNT * SECTOR_SIZE];
    for first_index in (0..sector_count).step_by(READ_SECTOR_COUNT) {
        buffer.truncate((sector_count - first_index) as usize * SECTOR_SIZE);
        unreadable_ranges.extend(read_sectors(file, get_file_offset(first_index), &mut buffer)?);
        for (sector, index) in buffer.chunks_exact_mut(SECTOR_SIZE).zip(first_index..) {
            visit(index, (*sector != UNREADABLE_SECTOR).then_some(sector));
        }
    }
    Ok(unreadable_ranges)
}

/// Fills `buffer` with the whole sectors from `offset` on. Only those of an unreadable physical
/// sector become [`UNREADABLE_SECTOR`]. Returns the file ranges of those.
pub(super) fn read_sectors(
    file: &dyn File,
    offset: u64,
    buffer: &mut [u8],
) -> io::Result<Vec<Range<u64>>> {
    if accept_corruption(file.read_at(offset, buffer))?.is_some() {
        return Ok(Vec::new());
    }
    let (mut start, mut unreadable_ranges) = (0, Vec::new());
    while start < buffer.len() {
        let file_offset = offset + start as u64;
        let size = PHYSICAL_SECTOR_SIZE - file_offset as usize % PHYSICAL_SECTOR_SIZE;
        let end = buffer.len().min(start + size);
        if accept_corruption(file.read_at(file_offset, &mut buffer[start..end]))?.is_none() {
            buffer[start..end].as_chunks_mut().0.fill(UNREADABLE_SECTOR);
            unreadable_ranges.push(file_offset..offset + end as u64);
        }
        start = end;
    }
    Ok(unreadable_ranges)
}

/// Returns whether at most one bit of the header of `file` is wrong.
fn has_correctable_header(file: &dyn File) -> bool {
    let is_valid = |header: &[u8]| strip_checksum([0, 0], header).is_some();
    let mut header = [0; HEADER_SIZE as usize];
    file.read_at(0, &mut header).is_ok()
        && (is_valid(&header) || flip_bit_until_valid(&mut header, is_valid))
}

pub(super) fn accept_corruption<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::InvalidData => Ok(None),
        result => result.map(Some),
    }
}
