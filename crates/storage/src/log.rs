//! The Raft log, which is also the permanent block store.
//!
//! The log is a sequence of segment files. A segment is a stream of [records](record) stored in
//! self-describing [sectors](sector), and is physically append-only: replacing a suffix appends
//! entries whose indexes repeat. A batch is its entries and a commit record with the hard state,
//! and costs one sync, which also covers its [copy](tail_copy). The batch that fills a segment also
//! carries the segment's seal, which holds its sparse [index](layout).
//!
//! Once old segments are archived, the log [starts](start) at a later one, and passes reads of the
//! earlier entries to the archive.
//!
//! # Invariants
//!
//! - Only the last batch can be torn, because a batch is written after the previous one is synced.
//! - No sector after the end of the stream has a payload. [Recovery](recovery) restores this
//!   durably before the first append, so the remains of a torn batch can never join a later one.
//! - A physical sector with acknowledged bytes is written only while those have a durable copy.
//! - A segment is sealed only after its successor exists durably, so a missing last segment is
//!   detected.

mod corrupted_stream;
mod layout;
mod patch;
mod preallocator;
mod reader;
mod record;
mod recovery;
mod repair;
mod salvage;
mod sector;
mod sector_buffer;
mod segment;
mod start;
mod stream_writer;
mod tail_copy;
mod unconfirmed;
mod writer;

use std::io;
use std::sync::Arc;

pub use preallocator::Preallocator;
pub use reader::{ArchiveSource, LogReader};
pub use repair::{LogRepair, RepairStep};
pub use salvage::Salvage;
pub use sector::find_stream_end;
pub use start::LogStart;
pub use unconfirmed::TermEnds;
pub use writer::LogWriter;

use crate::Disk;
use crate::disk::SECTOR_SIZE;
use crate::error::create_input_error;
use segment::{Segment, SegmentName};

const MIN_SEGMENT_BYTES: u64 = 2 * SECTOR_SIZE as u64;
const DEFAULT_MAX_SEGMENT_BYTES: u64 = 32 << 20;
const MAX_SEGMENT_BYTES: u64 = 1 << 30;

/// Tuning parameters of the log. They may change between runs.
#[derive(Clone, Copy, Debug)]
pub struct LogOptions {
    /// Size of the first segment, at least 1 KiB. Each later one doubles it.
    pub initial_segment_bytes: u64,
    /// Limit of the doubling, at most 1 GiB. [`Log::open`] reads about two segments.
    pub max_segment_bytes: u64,
    /// Number of sealed segments whose file handle and sparse index stay cached, at least 1.
    pub max_open_segments: usize,
}

impl Default for LogOptions {
    fn default() -> Self {
        Self {
            initial_segment_bytes: 4 << 20,
            max_segment_bytes: DEFAULT_MAX_SEGMENT_BYTES,
            max_open_segments: 128,
        }
    }
}

impl LogOptions {
    fn validate(&self) -> io::Result<()> {
        let sizes = [
            MIN_SEGMENT_BYTES,
            self.initial_segment_bytes,
            self.max_segment_bytes,
            MAX_SEGMENT_BYTES,
        ];
        if !sizes.is_sorted() || self.max_open_segments == 0 {
            return Err(create_input_error(format!(
                "{self:?} violates {MIN_SEGMENT_BYTES} <= initial_segment_bytes <= \
                 max_segment_bytes <= {MAX_SEGMENT_BYTES} or max_open_segments >= 1"
            )));
        }
        Ok(())
    }

    /// Returns the size of the segments at `sequences`, if these options created them. Those below
    /// the default limit count with that limit.
    fn estimate_size(&self, sequences: std::ops::Range<u64>) -> u64 {
        let min_size = self.max_segment_bytes.min(DEFAULT_MAX_SEGMENT_BYTES);
        let sizes = sequences.clone().map(|sequence| self.get_segment_size(sequence).max(min_size));
        let deficits = sizes.map(|size| self.max_segment_bytes.saturating_sub(size));
        let deficit: u64 = deficits.take_while(|&deficit| deficit > 0).sum();
        (sequences.end - sequences.start) * self.max_segment_bytes - deficit
    }

    fn get_segment_size(&self, sequence: u64) -> u64 {
        let size = (self.initial_segment_bytes << sequence.min(30)).min(self.max_segment_bytes);
        size.next_multiple_of(SECTOR_SIZE as u64)
    }
}

/// Creates and opens the log of a directory.
#[derive(Debug)]
pub enum Log {}

impl Log {
    /// Creates an empty log, or fails with [`io::ErrorKind::AlreadyExists`].
    pub fn format(disk: &Arc<dyn Disk>) -> io::Result<()> {
        if let Some(name) = SegmentName::list_all(&**disk)?.first() {
            let message = format!("cannot format the log: segment {name} exists");
            return Err(io::Error::new(io::ErrorKind::AlreadyExists, message));
        }
        Segment::create(&**disk, 0, SECTOR_SIZE as u64).map(drop)
    }

    /// Returns whether `disk` has a file with the name of a segment, intact or not.
    pub fn has_segments(disk: &dyn Disk) -> io::Result<bool> {
        let is_segment = |name: &String| {
            SegmentName::parse(name).or_else(|| repair::parse_damaged_name(name)).is_some()
        };
        Ok(disk.list()?.iter().any(is_segment))
    }

    /// Replaces the closed log with an empty one at `start`, which is beyond its commit index. Its
    /// term and vote are lost. A crash leaves one of the two logs.
    pub fn restart_at(disk: &Arc<dyn Disk>, mut start: LogStart) -> io::Result<()> {
        start.sequence = SegmentName::list_all(&**disk)?
            .last()
            .map_or(0, |segment_name| segment_name.sequence + 1);
        Segment::create(&**disk, start.sequence, SECTOR_SIZE as u64)?;
        start.store(&**disk)
    }

    /// Opens the log and truncates a torn tail. Everything that remains is durable.
    ///
    /// Fails with [`io::ErrorKind::NotFound`] if the directory has no log, and with
    /// [`io::ErrorKind::InvalidData`] if a segment is missing or the last one is corrupt.
    /// Corruption in an older segment is reported by the read that reaches it.
    pub fn open(disk: Arc<dyn Disk>, options: LogOptions) -> io::Result<(LogWriter, LogReader)> {
        repair::check_no_repair(&*disk)?;
        Self::open_segments(disk, options)
    }

    fn open_segments(
        disk: Arc<dyn Disk>,
        options: LogOptions,
    ) -> io::Result<(LogWriter, LogReader)> {
        options.validate()?;
        let (state, writer_state) = recovery::recover_log(&*disk, &options)?;
        let reader = LogReader::new(disk.clone(), options, state);
        let mut writer = LogWriter::new(disk, reader.clone(), writer_state);
        writer.seal_overfull_segment()?;
        Ok((writer, reader))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn estimate_follows_the_doubling_above_the_default_limit() {
        let options = LogOptions { max_segment_bytes: 256 << 20, ..LogOptions::default() };
        let sizes_mib = [0..2, 3..8, 9..11].map(|range| options.estimate_size(range) >> 20);
        assert_eq!(sizes_mib, [64, 32 + 64 + 128 + 256 + 256, 512]);
        assert_eq!(LogOptions::default().estimate_size(0..9) >> 20, 9 * 32);
    }
}
