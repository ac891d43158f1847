//! Finds the end of the log, and distinguishes a torn tail from corruption.
//!
//! The stream of an unsealed segment ends at the first sector that is not full, and is valid up to
//! its last commit record. What follows is a torn batch only if every sector is valid or zero and
//! none was written after more of the stream had been synced. What a power loss destroyed is
//! [restored](super::tail_copy) before that.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use zledger_consensus::HardState;

use super::layout::{Catalog, Layout, Span};
use super::reader::{DurableState, Tail};
use super::record::{DecodeError, Record, decode_record};
use super::sector::{
    PAYLOAD_SIZE, align_to_sector, decode_sector, get_file_length, get_file_offset,
};
use super::segment::{Segment, SegmentName};
use super::stream_writer::{StreamWriter, WriteMode};
use super::tail_copy::{RestoredTail, StreamTail, TailSlots, get_tail_offset, restore_tail};
use super::writer::WriterState;
use super::{LogOptions, LogStart};
use crate::Disk;
use crate::disk::{PHYSICAL_SECTOR_SIZE, SECTOR_SIZE};
use crate::error::create_corruption_error;

/// Sectors per read. Small enough to stay in the processor's cache.
const SCAN_SECTOR_COUNT: u64 = 512;
/// Further segments after the active one are only sampled, so that a large reserve does not delay a
/// start. They are used in order, so they have data only if all of these had.
const MAX_SCANNED_SPARE_COUNT: usize = 2;

pub(super) fn recover_log(
    disk: &dyn Disk,
    options: &LogOptions,
) -> io::Result<(DurableState, WriterState)> {
    // After a process crash, the directory that is listed here may not be durable yet.
    disk.sync_directory()?;
    let start = LogStart::recover(disk)?;
    remove_segments_before(disk, start.sequence)?;
    let names = list_contiguous_segments(disk, start.sequence)?;
    let mut catalog = Catalog::default();
    // The result of the previous segment, if that was scanned.
    let mut previous = Some((start.get_hard_state(), Layout::new(start.previous_index)));
    let mut restored_damage = None;
    for (position, &name) in names.iter().enumerate() {
        if let Some(first_index) = name.first_index {
            catalog.add_segment(first_index, name.sequence);
            previous = None;
            continue;
        }
        let (hard_state, layout) = match previous {
            Some(previous) => previous,
            None => Segment::open(disk, names[position - 1])?.read_footer()?,
        };
        let RestoredTail { corruption, patch, .. } = restore_tail(disk, name)?;
        if patch.is_some() {
            return Err(io::Error::new(io::ErrorKind::InvalidData, corruption.unwrap_or_default()));
        }
        restored_damage = restored_damage.or(corruption);
        let mut scan = SectorScan::run(Segment::open(disk, name)?)?;
        let replay = Replay::run(&scan, hard_state, layout.last_index)?;
        if !replay.is_sealed {
            let preallocated_names = &names[position + 1..];
            let (state, writer_state) =
                resume_segment(disk, options, scan, replay, preallocated_names, catalog, start)?;
            return Ok((state, WriterState { restored_damage, ..writer_state }));
        }
        let length = get_file_length(replay.end_offset);
        scan.rewrite_tail(replay.end_offset, length, None)?;
        scan.segment.file.set_length(length)?;
        scan.segment.file.sync()?;
        scan.segment.rename_as_sealed(disk, replay.layout.get_first_index())?;
        catalog.add_segment(replay.layout.get_first_index(), name.sequence);
        previous = Some((replay.hard_state, replay.layout));
    }
    Err(create_missing_segment_error(start.sequence + names.len() as u64))
}

/// Also finishes a removal that a crash interrupted.
pub(super) fn remove_segments_before(disk: &dyn Disk, sequence: u64) -> io::Result<()> {
    let names = SegmentName::list_all(disk)?.into_iter();
    names
        .take_while(|name| name.sequence < sequence)
        .try_for_each(|name| disk.remove(&name.to_string()))
}

fn list_contiguous_segments(disk: &dyn Disk, first_sequence: u64) -> io::Result<Vec<SegmentName>> {
    let names = SegmentName::list_all(disk)?;
    if names.is_empty() {
        let message = "the data directory has no log segment: it is not formatted";
        return Err(io::Error::new(io::ErrorKind::NotFound, message));
    }
    match names.iter().zip(first_sequence..).find(|(name, sequence)| name.sequence != *sequence) {
        None => Ok(names),
        Some((name, sequence)) if name.sequence > sequence => {
            Err(create_missing_segment_error(sequence))
        }
        Some((name, _)) => Err(create_corruption_error(&name.to_string(), 0, "duplicate segment")),
    }
}

fn create_missing_segment_error(sequence: u64) -> io::Error {
    let name = SegmentName { sequence, first_index: None };
    create_corruption_error(&name.to_string(), 0, "the segment is missing")
}

/// Prepares the first unsealed segment for appends. Changes nothing if there is corruption.
fn resume_segment(
    disk: &dyn Disk,
    options: &LogOptions,
    mut scan: SectorScan,
    replay: Replay,
    preallocated_names: &[SegmentName],
    catalog: Catalog,
    start: LogStart,
) -> io::Result<(DurableState, WriterState)> {
    for (position, &name) in preallocated_names.iter().enumerate() {
        if has_data(Segment::open(disk, name)?, position >= MAX_SCANNED_SPARE_COUNT)? {
            let cause = format!("the seal is missing, but {name} has data");
            return Err(scan.segment.create_corruption_error(replay.end_offset, cause));
        }
    }
    // A formatted segment has only its header. That shares a physical sector with the start of the
    // stream, so it can change only while the copy of the stream's end starts there.
    let can_enlarge = get_tail_offset(scan.durable_offset) == 0;
    let size = if can_enlarge { options.get_segment_size(scan.segment.sequence) } else { 0 };
    // A batch with a torn seal can exceed the size.
    let size = size.max(scan.segment.min_length).max(get_file_length(replay.end_offset));
    let new_min_length = Some(size).filter(|&size| can_enlarge && size > scan.segment.min_length);
    let (tail, slots) = scan.rewrite_tail(replay.end_offset, size, new_min_length)?;
    let hard_state = replay.hard_state;
    let writer_state = WriterState { hard_state, tail, slots, restored_damage: None };
    for name in preallocated_names.iter().rev() {
        disk.remove(&name.to_string())?;
        disk.sync_directory()?;
    }
    let stream_offset = align_to_sector(replay.end_offset);
    let bytes = &scan.stream[stream_offset as usize..replay.end_offset as usize];
    let tail = Tail { stream_offset, bytes: Bytes::copy_from_slice(bytes) };
    let segment = Arc::new(scan.segment);
    Ok((
        DurableState { start: Arc::new(start), catalog, segment, layout: replay.layout, tail },
        writer_state,
    ))
}

/// Returns whether the writer has used `segment`. With `is_sampled`, only its start is read. Its
/// length then shows the slots, which the writer adds before the first append.
fn has_data(segment: Segment, is_sampled: bool) -> io::Result<bool> {
    if is_sampled && segment.file.get_length()? > segment.min_length {
        return Ok(true);
    }
    let scan =
        SectorScan::run_up_to(segment, if is_sampled { SCAN_SECTOR_COUNT } else { u64::MAX })?;
    Ok(scan.written_length > get_file_length(0) || scan.slots_offset.is_some())
}

/// What all sectors of a segment say.
struct SectorScan {
    segment: Segment,
    /// The stream up to its first gap.
    stream: Bytes,
    /// The greatest stream length that some sector proves to have been durable.
    durable_offset: u64,
    /// The file offset after the last sector that has a payload.
    written_length: u64,
    /// The file offset of the first valid sector that has none.
    slots_offset: Option<u64>,
}

impl SectorScan {
    fn run(segment: Segment) -> io::Result<Self> {
        Self::run_up_to(segment, u64::MAX)
    }

    fn run_up_to(segment: Segment, max_sector_count: u64) -> io::Result<Self> {
        let sector_count =
            max_sector_count.min(segment.file.get_length()? / SECTOR_SIZE as u64 - 1);
        let (mut stream, mut durable_offset, mut written_length) = (vec![], 0, get_file_length(0));
        let (mut buffer, mut slots_offset) = (Vec::new(), None);
        for first_index in (0..sector_count).step_by(SCAN_SECTOR_COUNT as usize) {
            let count = SCAN_SECTOR_COUNT.min(sector_count - first_index);
            buffer.resize(count as usize * SECTOR_SIZE, 0);
            segment.file.read_exact(get_file_offset(first_index), &mut buffer)?;
            let sectors = buffer.chunks_exact(SECTOR_SIZE).zip(first_index..);
            for (bytes, index) in sectors.filter(|(bytes, _)| **bytes != [0; SECTOR_SIZE]) {
                let stream_offset = index * PAYLOAD_SIZE as u64;
                let sector = decode_sector(segment.sequence, index, bytes).ok_or_else(|| {
                    segment.create_corruption_error(stream_offset, "invalid sector")
                })?;
                if stream.len() as u64 == stream_offset {
                    stream.extend_from_slice(sector.payload);
                }
                durable_offset = sector.durable_offset.max(durable_offset);
                match sector.payload {
                    [] => _ = slots_offset.get_or_insert(get_file_offset(index)),
                    _ => written_length = get_file_offset(index + 1),
                }
            }
        }
        Ok(Self { segment, stream: stream.into(), durable_offset, written_length, slots_offset })
    }

    /// Durably erases the stream after `end_offset`, fills the file up to `size`, and gives it new
    /// slots. Also writes the last batch again, because it may be only in the page cache, and even
    /// be marked clean there after a failed sync.
    ///
    /// The stream and the slots are never unsynced together, so one of them survives a power loss.
    fn rewrite_tail(
        &mut self,
        end_offset: u64,
        size: u64,
        new_min_length: Option<u64>,
    ) -> io::Result<(StreamTail, TailSlots)> {
        let (segment, durable_offset) = (&mut self.segment, self.durable_offset);
        let size = size.next_multiple_of(PHYSICAL_SECTOR_SIZE as u64);
        let length = segment.file.get_length()?;
        segment.file.sync()?;
        if length > size {
            segment.file.set_length(size)?;
            segment.file.sync()?;
        }
        let start_offset = get_tail_offset(durable_offset);
        segment.min_length = new_min_length.unwrap_or(segment.min_length);
        let bytes = self.stream[start_offset as usize..end_offset as usize].to_vec();
        let mut tail = StreamTail { start_offset, bytes, durable_offset };
        let slots = TailSlots::create(segment, size, &tail, u64::MAX)?;
        segment.file.sync()?;

        StreamWriter::default().write_tail(segment, &tail, WriteMode::Direct)?;
        let must_fill = length < size || self.slots_offset.is_some_and(|offset| offset < size);
        let zeros_end = if must_fill { size } else { self.written_length.min(size) };
        segment.write_zeros(get_file_length(end_offset)..zeros_end)?;
        if new_min_length.is_some() {
            segment.write_header()?;
        }
        segment.file.sync()?;
        tail.mark_durable();
        Ok((tail, slots))
    }
}

/// The effect of a segment's complete batches.
struct Replay {
    hard_state: HardState,
    layout: Layout,
    /// The stream offset after the last complete batch or the footer.
    end_offset: u64,
    is_sealed: bool,
}

impl Replay {
    fn run(scan: &SectorScan, hard_state: HardState, last_index: u64) -> io::Result<Self> {
        let layout = Layout::new(last_index);
        let mut replay = Self { hard_state, layout, end_offset: 0, is_sealed: false };
        let (mut remainder, mut spans) = (scan.stream.clone(), Vec::new());
        let get_offset = |remainder: &Bytes| (scan.stream.len() - remainder.len()) as u64;
        while !replay.is_sealed {
            let start = get_offset(&remainder);
            match decode_record(&mut remainder) {
                Ok(Record::Entry(entry)) => {
                    let bytes = start..get_offset(&remainder);
                    spans.push(Span { first_index: entry.index, term: entry.term, bytes });
                    continue;
                }
                Ok(Record::Commit(hard_state)) => {
                    replay.hard_state = hard_state;
                    spans.drain(..).for_each(|span| replay.layout.add_entry(span));
                }
                Ok(Record::Footer(..)) => replay.is_sealed = true,
                Err(DecodeError::Incomplete) => break,
                Err(DecodeError::Malformed) => {
                    return Err(scan.segment.create_corruption_error(start, "malformed record"));
                }
            }
            replay.end_offset = get_offset(&remainder);
        }
        if replay.end_offset < scan.durable_offset {
            let cause = "synced data is missing before a later batch";
            return Err(scan.segment.create_corruption_error(scan.stream.len() as u64, cause));
        }
        Ok(replay)
    }
}
