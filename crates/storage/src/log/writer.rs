//! Appends batches to the log.

use std::sync::Arc;
use std::{io, mem};

use bytes::Bytes;
use zledger_consensus::{Entry, HardState};
use zledger_flow_control::trace::{self, EventKind, Parameter};

use super::LogReader;
use super::layout::{Layout, Span};
use super::reader::Tail;
use super::record::{encode_commit, encode_entry, encode_footer};
use super::sector::{align_to_sector, get_file_length};
use super::segment::Segment;
use super::stream_writer::{StreamWriter, WriteMode};
use super::tail_copy::{StreamTail, TailSlots};
use crate::Disk;
use crate::disk::PHYSICAL_SECTOR_SIZE;
use crate::error::{FailureLatch, create_input_error};

/// Limit of the bytes between two syncs. It keeps the offsets in a segment within 32 bits.
const MAX_BATCH_BYTES: usize = 1 << 30;
/// An upper bound of the stored size of an entry without its context and payload.
const ENTRY_OVERHEAD: usize = 32;
/// Up to this size, the sync submits a batch and its copy to the device together. A larger batch
/// would allocate several pages of the cache. See `journal/direct-writes.md`.
const MAX_BUFFERED_BATCH_BYTES: u64 = PHYSICAL_SECTOR_SIZE as u64;
const RETAINED_BUFFER_BYTES: usize = 1 << 20;

/// The only writer of a log.
#[derive(Debug)]
pub struct LogWriter {
    batch: Batch,
    failure: FailureLatch,
    restored_damage: Option<String>,
}

/// What a recovery passes to the writer.
pub(super) struct WriterState {
    pub hard_state: HardState,
    pub tail: StreamTail,
    pub slots: TailSlots,
    pub restored_damage: Option<String>,
}

/// The appends since the last sync, and their destination.
#[derive(Debug)]
struct Batch {
    disk: Arc<dyn Disk>,
    reader: LogReader,
    segment: Arc<Segment>,
    /// The appended records, and the durable bytes that share a physical sector with them.
    tail: StreamTail,
    slots: TailSlots,
    stream_writer: StreamWriter,
    max_copy_bytes: u64,
    /// One for each entry.
    spans: Vec<Span>,
    last_index: u64,
    hard_state: HardState,
    is_dirty: bool,
}

impl LogWriter {
    pub(super) fn new(disk: Arc<dyn Disk>, reader: LogReader, state: WriterState) -> Self {
        let WriterState { hard_state, tail, slots, restored_damage } = state;
        let state = reader.get_state().read();
        let batch = Batch {
            disk,
            reader: reader.clone(),
            segment: state.segment.clone(),
            tail,
            slots,
            stream_writer: StreamWriter::default(),
            max_copy_bytes: u64::MAX,
            spans: Vec::new(),
            last_index: state.layout.last_index,
            hard_state,
            is_dirty: false,
        };
        Self { batch, failure: FailureLatch::default(), restored_damage }
    }

    /// Repeats a torn seal if the stream exceeds the segment's size, because a truncation to that
    /// size would be undetected.
    pub(super) fn seal_overfull_segment(&mut self) -> io::Result<()> {
        let batch = &mut self.batch;
        batch.is_dirty |= get_file_length(batch.tail.get_end_offset()) > batch.segment.min_length;
        self.sync()
    }

    /// Describes any damage at the end of the log that [`Log::open`](super::Log::open) undid
    /// without a loss.
    pub fn get_restored_damage(&self) -> Option<&str> {
        self.restored_damage.as_deref()
    }

    /// Returns the hard state of the latest [`append`](Self::append), or else the recovered one.
    pub fn get_hard_state(&self) -> HardState {
        self.batch.hard_state
    }

    /// Sets the size above which a batch takes a second sync instead of a second write of its bytes.
    /// By default that is the size of a slot, which is also the upper limit. The slots of later
    /// segments are sized for it, which shortens a change of segment.
    pub fn set_max_copy_bytes(&mut self, max_copy_bytes: u64) {
        self.batch.max_copy_bytes = max_copy_bytes;
    }

    /// Buffers `hard_state` and `entries`, which have consecutive indexes and replace the suffix
    /// that starts at the first of them. Does no I/O.
    pub fn append(&mut self, hard_state: &HardState, entries: &[Entry]) -> io::Result<()> {
        self.failure.check_healthy()?;
        let batch = &mut self.batch;
        batch.validate_entries(entries)?;
        for entry in entries {
            let start = batch.tail.get_end_offset();
            encode_entry(entry, &mut batch.tail.bytes);
            let bytes = start..batch.tail.get_end_offset();
            batch.spans.push(Span { first_index: entry.index, term: entry.term, bytes });
            batch.last_index = entry.index;
        }
        batch.is_dirty |= !entries.is_empty() || *hard_state != batch.hard_state;
        batch.hard_state = *hard_state;
        Ok(())
    }

    /// Makes all buffered appends durable and readable, atomically. That takes one `fdatasync`,
    /// unless they are [too large to copy](Self::set_max_copy_bytes) or fill the segment. After a
    /// failure, every later call fails.
    pub fn sync(&mut self) -> io::Result<()> {
        self.failure.run_guarded(|| self.batch.commit())
    }
}

impl Batch {
    fn validate_entries(&self, entries: &[Entry]) -> io::Result<()> {
        let mut allowed_indexes = 1..=self.last_index + 1;
        let mut size = self.tail.bytes.len();
        for entry in entries {
            if !allowed_indexes.contains(&entry.index) {
                let message = format!("entry index {} is not in {allowed_indexes:?}", entry.index);
                return Err(create_input_error(message));
            }
            allowed_indexes = entry.index + 1..=entry.index + 1;
            size += ENTRY_OVERHEAD + entry.context.len() + entry.payload.len();
        }
        if size > MAX_BATCH_BYTES {
            let message = format!("log batch has {size} bytes, limit is {MAX_BATCH_BYTES}");
            return Err(create_input_error(message));
        }
        Ok(())
    }

    fn commit(&mut self) -> io::Result<()> {
        if !self.is_dirty {
            return Ok(());
        }
        encode_commit(&self.hard_state, &mut self.tail.bytes);
        let batch_bytes = self.tail.get_end_offset() - self.tail.durable_offset;
        self.reader.get_preallocator().record_append(batch_bytes);
        if get_file_length(self.tail.get_end_offset()) < self.segment.min_length {
            self.write_with_copy(batch_bytes)?;
            self.publish_entries();
        } else {
            let start_us = trace::read_time_us();
            self.seal_segment()?;
            trace::record_event(EventKind::SegmentChange, start_us, [0; 4]);
        }
        self.tail.bytes.shrink_to(RETAINED_BUFFER_BYTES);
        self.is_dirty = false;
        Ok(())
    }

    fn write_with_copy(&mut self, batch_bytes: u64) -> io::Result<()> {
        let is_small = batch_bytes
            <= trace::get_override(Parameter::BufferedBytes).unwrap_or(MAX_BUFFERED_BATCH_BYTES);
        let mode = if is_small { WriteMode::Buffered } else { WriteMode::Direct };
        self.stream_writer.write_tail(&self.segment, &self.tail, mode)?;
        let max_copy_bytes =
            trace::get_override(Parameter::CopyBytes).unwrap_or(self.max_copy_bytes);
        if batch_bytes > max_copy_bytes || !self.slots.can_hold(&self.tail) {
            trace::record_event(EventKind::SecondSync, 0, [0; 4]);
            self.segment.file.sync()?;
            self.tail.mark_durable();
        }
        self.slots.write_copy(&self.segment, &self.tail, mode)?;
        self.segment.file.sync()?;
        self.tail.mark_durable();
        Ok(())
    }

    fn publish_entries(&mut self) {
        let end_offset = self.tail.get_end_offset();
        let stream_offset = align_to_sector(end_offset);
        self.reader.get_preallocator().record_progress(get_file_length(end_offset));
        let bytes = Bytes::copy_from_slice(self.tail.get_suffix(stream_offset));
        let mut state = self.reader.get_state().write();
        self.spans.drain(..).for_each(|span| state.layout.add_entry(span));
        state.tail = Tail { stream_offset, bytes };
    }

    /// Writes the batch together with the footer, and truncates the file after that. The batch needs
    /// no copy, because the truncation removes the slots before it is acknowledged.
    fn seal_segment(&mut self) -> io::Result<()> {
        let next_segment = Arc::new(self.reader.get_preallocator().take_segment()?);
        let mut layout = self.reader.get_state().read().layout.clone();
        self.spans.drain(..).for_each(|span| layout.add_entry(span));
        let length = self.append_seal(&layout);
        if length > self.slots.get_file_offset() {
            self.slots =
                TailSlots::create(&self.segment, length, &self.tail.copy_durable_part(), 0)?;
            self.segment.file.sync()?;
        }
        mem::take(&mut self.stream_writer).write_tail(
            &self.segment,
            &self.tail,
            WriteMode::Direct,
        )?;
        self.segment.file.sync()?;
        self.segment.file.set_length(length)?;
        self.tail = StreamTail::default();
        self.slots = TailSlots::create(
            &next_segment,
            next_segment.min_length,
            &self.tail,
            trace::get_override(Parameter::SlotBytes).unwrap_or(self.max_copy_bytes),
        )?;
        self.segment.file.sync()?;
        next_segment.file.sync()?;
        self.segment.rename_as_sealed(&*self.disk, layout.get_first_index())?;
        self.segment = next_segment.clone();
        self.reader.rotate_segment(layout, next_segment);
        Ok(())
    }

    /// Returns the file length that the sealed stream occupies. Repeated commit records make that a
    /// multiple of the physical sector size, because a truncation rewrites a partial one.
    fn append_seal(&mut self, layout: &Layout) -> u64 {
        let mut signing_point = Vec::new();
        encode_footer(&self.hard_state, layout, &mut signing_point);
        loop {
            let length = get_file_length(self.tail.get_end_offset() + signing_point.len() as u64);
            if length.is_multiple_of(PHYSICAL_SECTOR_SIZE as u64) {
                self.tail.bytes.extend(signing_point);
                return length;
            }
            encode_commit(&self.hard_state, &mut self.tail.bytes);
        }
    }
}
