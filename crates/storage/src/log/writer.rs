//! Appends batches to the log.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use zledger_consensus::{Entry, HardState};

use super::LogReader;
use super::layout::Span;
use super::reader::Tail;
use super::record::{encode_commit, encode_entry, encode_footer};
use super::sector::{align_to_sector, get_file_length};
use super::segment::Segment;
use crate::Disk;
use crate::error::{FailureLatch, create_input_error};

/// Limit of the bytes between two syncs. It keeps the offsets in a segment within 32 bits.
const MAX_BATCH_BYTES: usize = 1 << 30;
/// An upper bound of the stored size of an entry without its context and payload.
const ENTRY_OVERHEAD: usize = 32;
const RETAINED_BUFFER_BYTES: usize = 1 << 20;

/// The only writer of a log.
#[derive(Debug)]
pub struct LogWriter {
    batch: Batch,
    failure: FailureLatch,
}

/// The appends since the last sync, and their destination.
#[derive(Debug)]
struct Batch {
    disk: Arc<dyn Disk>,
    reader: LogReader,
    segment: Arc<Segment>,
    segment_size: u64,
    /// The durable length of the segment's stream.
    durable_offset: u64,
    /// The stream from the start of the sector that holds `durable_offset`.
    buffer: Vec<u8>,
    /// One for each entry.
    spans: Vec<Span>,
    last_index: u64,
    hard_state: HardState,
    is_dirty: bool,
}

impl LogWriter {
    pub(super) fn new(
        disk: Arc<dyn Disk>,
        reader: LogReader,
        hard_state: HardState,
    ) -> io::Result<Self> {
        let state = reader.get_state().read();
        let batch = Batch {
            disk,
            reader: reader.clone(),
            segment: state.segment.clone(),
            segment_size: state.segment.file.get_length()?,
            durable_offset: state.tail.stream_offset + state.tail.bytes.len() as u64,
            buffer: state.tail.bytes.to_vec(),
            spans: Vec::new(),
            last_index: state.layout.last_index,
            hard_state,
            is_dirty: false,
        };
        Ok(Self { batch, failure: FailureLatch::default() })
    }

    /// Returns the hard state of the latest [`append`](Self::append), or else the recovered one.
    pub fn get_hard_state(&self) -> HardState {
        self.batch.hard_state
    }

    /// Buffers `hard_state` and `entries`, which have consecutive indexes and replace the suffix
    /// that starts at the first of them. Does no I/O.
    pub fn append(&mut self, hard_state: &HardState, entries: &[Entry]) -> io::Result<()> {
        self.failure.check_healthy()?;
        let batch = &mut self.batch;
        batch.validate_entries(entries)?;
        for entry in entries {
            let start = batch.get_end_offset();
            encode_entry(entry, &mut batch.buffer);
            let bytes = start..batch.get_end_offset();
            batch.spans.push(Span { first_index: entry.index, term: entry.term, bytes });
            batch.last_index = entry.index;
        }
        batch.is_dirty |= !entries.is_empty() || *hard_state != batch.hard_state;
        batch.hard_state = *hard_state;
        Ok(())
    }

    /// Makes all buffered appends durable and readable, atomically, with one write and one
    /// `fdatasync`. After a failure, every later call fails.
    pub fn sync(&mut self) -> io::Result<()> {
        self.failure.run_guarded(|| self.batch.commit())
    }
}

impl Batch {
    fn get_end_offset(&self) -> u64 {
        align_to_sector(self.durable_offset) + self.buffer.len() as u64
    }

    fn validate_entries(&self, entries: &[Entry]) -> io::Result<()> {
        let mut allowed_indexes = 1..=self.last_index + 1;
        let mut size = self.buffer.len();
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
        encode_commit(&self.hard_state, &mut self.buffer);
        if get_file_length(self.get_end_offset()) < self.segment_size {
            self.write_buffer()?;
            self.publish_entries();
        } else {
            self.seal_segment()?;
        }
        self.buffer.shrink_to(RETAINED_BUFFER_BYTES);
        self.is_dirty = false;
        Ok(())
    }

    fn write_buffer(&self) -> io::Result<()> {
        self.segment.write_stream(self.durable_offset, &self.buffer)?;
        self.segment.file.sync()
    }

    fn publish_entries(&mut self) {
        let end_offset = self.get_end_offset();
        let stream_offset = align_to_sector(end_offset);
        self.buffer.drain(..(stream_offset - align_to_sector(self.durable_offset)) as usize);
        self.durable_offset = end_offset;
        self.reader.get_preallocator().record_progress(get_file_length(end_offset));
        let tail = Tail { stream_offset, bytes: Bytes::copy_from_slice(&self.buffer) };
        let mut state = self.reader.get_state().write();
        self.spans.drain(..).for_each(|span| state.layout.add_entry(span));
        state.tail = tail;
    }

    /// Writes the batch together with the footer. The write reaches or passes the end of the file,
    /// so the footer ends in the file's last sector.
    fn seal_segment(&mut self) -> io::Result<()> {
        let next_segment = Arc::new(self.reader.get_preallocator().take_segment()?);
        let mut layout = self.reader.get_state().read().layout.clone();
        self.spans.drain(..).for_each(|span| layout.add_entry(span));
        encode_footer(&self.hard_state, &layout, &mut self.buffer);
        self.write_buffer()?;
        self.segment.rename_as_sealed(&*self.disk, layout.get_first_index())?;
        self.segment_size = next_segment.file.get_length()?;
        self.segment = next_segment.clone();
        self.durable_offset = 0;
        self.buffer.clear();
        self.reader.rotate_segment(layout, next_segment);
        Ok(())
    }
}
