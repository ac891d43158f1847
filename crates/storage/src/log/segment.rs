//! One segment file: its name, and verified access to its stream.

use std::fmt::{self, Display};
use std::io;
use std::ops::Range;

use bytes::Bytes;
use zledger_consensus::HardState;

use super::layout::Layout;
use super::record::{FOOTER_TRAILER_SIZE, Record, decode_record};
use super::sector::{
    PAYLOAD_SIZE, decode_sector, get_file_length, get_file_offset, get_sector_index,
};
use crate::Disk;
use crate::disk::SECTOR_SIZE;
use crate::format::{Magic, StoredFile, encode_header, get_array};

const MAGIC: Magic = *b"ZLLOGSEG";
const TEMPORARY_NAME: &str = "log.tmp";

/// `log-SEQUENCE`, renamed to `log-SEQUENCE-FIRST_INDEX` after its footer is durable. The directory
/// is thereby the catalog of the log, and recovery need not open the sealed segments.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct SegmentName {
    pub sequence: u64,
    pub first_index: Option<u64>,
}

impl SegmentName {
    /// Returns the segments of `disk` in ascending order.
    pub fn list_all(disk: &dyn Disk) -> io::Result<Vec<Self>> {
        let mut names: Vec<_> = disk.list()?.iter().filter_map(|name| Self::parse(name)).collect();
        names.sort_unstable();
        Ok(names)
    }

    /// Accepts only the exact form that is written, so that no other file passes as a segment.
    pub fn parse(name: &str) -> Option<Self> {
        let numbers = name.strip_prefix("log-")?;
        let (sequence, first_index) = match numbers.split_once('-') {
            Some((sequence, first_index)) => (sequence, Some(first_index.parse().ok()?)),
            None => (numbers, None),
        };
        Some(Self { sequence: sequence.parse().ok()?, first_index })
            .filter(|parsed| parsed.to_string() == name)
    }
}

impl Display for SegmentName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "log-{:010}", self.sequence)?;
        self.first_index.map_or(Ok(()), |index| write!(formatter, "-{index}"))
    }
}

#[derive(Debug)]
pub(super) struct Segment {
    pub sequence: u64,
    /// The least length of the file that [`Self::open`] accepts.
    pub min_length: u64,
    pub file: StoredFile,
}

impl Segment {
    /// Creates a durable, empty segment of `size` bytes.
    pub fn create(disk: &dyn Disk, sequence: u64, size: u64) -> io::Result<Self> {
        let mut file = StoredFile::create(disk, TEMPORARY_NAME, MAGIC, [sequence, size])?;
        file.bypass_cache();
        file.allocate(size)?;
        file.publish_as(disk, SegmentName { sequence, first_index: None }.to_string())?;
        Ok(Self { sequence, min_length: size, file })
    }

    pub fn open(disk: &dyn Disk, name: SegmentName) -> io::Result<Self> {
        Self::from_file(StoredFile::open_unverified(disk, &name.to_string())?, name)
    }

    /// Verifies the header and the length of `file`.
    pub fn from_file(file: StoredFile, name: SegmentName) -> io::Result<Self> {
        let [sequence, size] = file.read_header(MAGIC)?;
        file.bypass_cache();
        if sequence != name.sequence {
            return Err(file.create_corruption_error(0, format!("header has sequence {sequence}")));
        }
        let length = file.get_length()?;
        if length < size || length % SECTOR_SIZE as u64 != 0 {
            let cause = format!("the length is not a multiple of {SECTOR_SIZE} of at least {size}");
            return Err(file.create_corruption_error(length, cause));
        }
        Ok(Self { sequence, min_length: size, file })
    }

    pub fn encode_header(sequence: u64, min_length: u64) -> Vec<u8> {
        encode_header(MAGIC, [sequence, min_length])
    }

    /// Stores `min_length`, without a sync. The file must durably have that length.
    pub fn write_header(&self) -> io::Result<()> {
        self.file.write_header(MAGIC, [self.sequence, self.min_length])
    }

    /// Gives the segment its sealed name. Recovery repeats the rename if a crash reverts it.
    pub fn rename_as_sealed(&self, disk: &dyn Disk, first_index: u64) -> io::Result<()> {
        let name = SegmentName { sequence: self.sequence, first_index: Some(first_index) };
        disk.rename(self.file.get_name(), &name.to_string())
    }

    pub fn write_zeros(&self, file_range: Range<u64>) -> io::Result<()> {
        let size = file_range.end.saturating_sub(file_range.start);
        if size == 0 {
            return Ok(());
        }
        self.file.write_at(file_range.start, &vec![0; size as usize])
    }

    pub fn prefetch_stream(&self, range: Range<u64>) {
        let start = get_file_offset(get_sector_index(range.start));
        self.file.prefetch_range(start..get_file_length(range.end));
    }

    /// Reads and verifies `range` of the stream with one system call.
    pub fn read_stream(&self, range: Range<u64>) -> io::Result<Vec<u8>> {
        if range.is_empty() {
            return Ok(Vec::new());
        }
        let (first_sector_index, size) = (get_sector_index(range.start), range.end - range.start);
        let file_offset = get_file_offset(first_sector_index);
        let file_size = (get_file_length(range.end) - file_offset) as usize;
        let sectors = self.file.read_bytes(file_offset, file_size)?;
        let mut stream = Vec::with_capacity(sectors.len());
        for (bytes, index) in sectors.chunks_exact(SECTOR_SIZE).zip(first_sector_index..) {
            let offset = range.start + stream.len() as u64;
            let start = (offset % PAYLOAD_SIZE as u64) as usize;
            let end = PAYLOAD_SIZE.min(start + size as usize - stream.len());
            let sector = decode_sector(self.sequence, index, bytes);
            let payload = sector.and_then(|sector| sector.payload.get(start..end));
            let payload =
                payload.ok_or_else(|| self.create_corruption_error(offset, "invalid sector"))?;
            stream.extend_from_slice(payload);
        }
        Ok(stream)
    }

    /// Reads the footer of a sealed segment, whose stream ends in the last sector of the file.
    pub fn read_footer(&self) -> io::Result<(HardState, Layout)> {
        let sector_index = (self.file.get_length()? / SECTOR_SIZE as u64).saturating_sub(2);
        let sector_start = sector_index * PAYLOAD_SIZE as u64;
        let create_invalid_error = || self.create_corruption_error(sector_start, "invalid seal");
        let mut bytes = [0; SECTOR_SIZE];
        self.file.read_exact(get_file_offset(sector_index), &mut bytes)?;
        let sector =
            decode_sector(self.sequence, sector_index, &bytes).ok_or_else(create_invalid_error)?;
        let end = sector_start + sector.payload.len() as u64;
        let read_suffix = |size: u64| {
            self.read_stream(end.checked_sub(size).ok_or_else(create_invalid_error)?..end)
        };
        let size = u32::from_le_bytes(get_array(&read_suffix(FOOTER_TRAILER_SIZE as u64)?, 0));
        match decode_record(&mut Bytes::from(read_suffix(size.into())?)) {
            Ok(Record::Footer(hard_state, layout)) => Ok((hard_state, layout)),
            _ => Err(create_invalid_error()),
        }
    }

    /// Returns a corruption error for the sector that holds `stream_offset`.
    pub fn create_corruption_error(&self, stream_offset: u64, cause: impl Display) -> io::Error {
        self.file.create_corruption_error(get_file_offset(get_sector_index(stream_offset)), cause)
    }
}
