//! Reads what is intact of one segment. A sector with one flipped bit is corrected on disk, which
//! needs no peer.

use std::collections::BTreeSet;
use std::io;

use bytes::Bytes;

use super::layout::Layout;
use super::sector::{
    PAYLOAD_SIZE, correct_flipped_bit, decode_sector, get_file_offset, get_sector_index,
};
use super::segment::{Segment, SegmentName};
use crate::disk::SECTOR_SIZE;
use crate::{Disk, File};

/// Sectors per read. A read error makes only these unreadable.
const READ_SECTOR_COUNT: usize = 64;
/// The corrections to attempt per segment. Each computes up to 4,096 checksums.
const MAX_CORRECTION_COUNT: usize = 64;

/// A segment's stream, with zeros for the sectors that hold no valid data.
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
}

impl CorruptedStream {
    pub fn read(disk: &dyn Disk, name: SegmentName) -> io::Result<Self> {
        let segment = accept_corruption(Segment::open(disk, name))?;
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
        visit_sectors(&*disk.open(&name.to_string())?, |index, mut sector| {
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
        let file = disk.open(&name.to_string())?;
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
fn visit_sectors(file: &dyn File, mut visit: impl FnMut(u64, Option<&mut [u8]>)) -> io::Result<()> {
    let sector_count = (file.get_length()? / SECTOR_SIZE as u64).saturating_sub(1);
    let mut buffer = vec![0; READ_SECTOR_COUNT * SECTOR_SIZE];
    for first_index in (0..sector_count).step_by(READ_SECTOR_COUNT) {
        buffer.truncate((sector_count - first_index) as usize * SECTOR_SIZE);
        let result = accept_corruption(file.read_at(get_file_offset(first_index), &mut buffer))?;
        for (sector, index) in buffer.chunks_exact_mut(SECTOR_SIZE).zip(first_index..) {
            visit(index, result.map(|()| sector));
        }
    }
    Ok(())
}

fn accept_corruption<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::InvalidData => Ok(None),
        result => result.map(Some),
    }
}
