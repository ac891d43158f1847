//! Concurrent reads of the durable entries.

use std::collections::VecDeque;
use std::fmt::Debug;
use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::{io, mem};

use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use zledger_consensus::{Entry, LogSource};

use super::layout::{Catalog, Layout, MAX_SPAN_SIZE, Span};
use super::record::{Record, decode_record};
use super::recovery::remove_segments_before;
use super::sector::{PAYLOAD_SIZE, get_sector_index};
use super::segment::{Segment, SegmentName};
use super::{LogOptions, LogStart, Preallocator};
use crate::disk::SECTOR_SIZE;
use crate::error::{create_corruption_error, create_input_error};
use crate::{Disk, ScrubCursor};

const SCRUB_SECTOR_COUNT: u64 = 128;
/// Fewer entries are either few reads, or large ones.
const MIN_PREFETCH_ENTRY_COUNT: u64 = 256;
const MAX_PREFETCH_BYTES: u64 = 1 << 20;

/// A handle for reading the entries that [`LogWriter::sync`](super::LogWriter::sync) made durable.
#[derive(Clone, Debug)]
pub struct LogReader {
    shared: Arc<Shared>,
}

#[derive(Debug)]
struct Shared {
    disk: Arc<dyn Disk>,
    options: LogOptions,
    archive: OnceLock<ArchivedEntries>,
    /// Never locked during I/O.
    state: RwLock<DurableState>,
    /// Most recently used first.
    open_segments: Mutex<VecDeque<Arc<SealedSegment>>>,
    preallocator: Preallocator,
}

/// Supplies the entries before the first local one.
pub trait ArchiveSource: Send + Sync {
    /// Like [`LogSource::read_entries`], for `indexes` that begin before `start`.
    fn read_archived_entries(
        &self,
        start: &LogStart,
        indexes: Range<u64>,
        max_bytes: u64,
    ) -> io::Result<Vec<Entry>>;
}

struct ArchivedEntries(Arc<dyn ArchiveSource>);

impl Debug for ArchivedEntries {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("ArchivedEntries")
    }
}

/// What the writer has published.
#[derive(Debug)]
pub(super) struct DurableState {
    pub start: Arc<LogStart>,
    pub catalog: Catalog,
    /// The segment that receives appends. The other fields describe it.
    pub segment: Arc<Segment>,
    pub layout: Layout,
    pub tail: Tail,
}

/// The contents of the partly filled last sector. Readers use this copy, because a read of the
/// file could overlap the writer's next update of that sector.
#[derive(Clone, Debug, Default)]
pub(super) struct Tail {
    pub stream_offset: u64,
    pub bytes: Bytes,
}

#[derive(Debug)]
struct SealedSegment {
    segment: Arc<Segment>,
    layout: Layout,
}

/// Everything needed to read a span without a lock.
struct Location {
    segment: Arc<Segment>,
    span: Span,
    /// Entries of the span from this index on were replaced.
    end_index: u64,
    tail: Option<Tail>,
}

impl LogReader {
    pub(super) fn new(disk: Arc<dyn Disk>, options: LogOptions, state: DurableState) -> Self {
        let shared = Shared {
            preallocator: Preallocator::new(disk.clone(), options, state.segment.sequence + 1),
            disk,
            options,
            archive: OnceLock::new(),
            state: RwLock::new(state),
            open_segments: Mutex::default(),
        };
        Self { shared: Arc::new(shared) }
    }

    /// Returns the index of the last durable entry, or 0 if there is none.
    pub fn get_last_index(&self) -> u64 {
        self.shared.state.read().layout.last_index
    }

    /// Returns the size of the local segments, as far as the current options tell it.
    pub fn estimate_stored_bytes(&self) -> u64 {
        let state = self.shared.state.read();
        self.shared.options.estimate_size(state.start.sequence..state.segment.sequence + 1)
    }

    /// Returns the first index that is not only in the archive.
    pub fn get_first_index(&self) -> u64 {
        self.shared.state.read().start.previous_index + 1
    }

    /// Returns the index of a committed configuration entry that needs no read of the archive, or 0.
    /// No later one is archived.
    pub fn get_start_configuration_index(&self) -> u64 {
        self.shared.state.read().start.get_hard_state().configuration_index
    }

    /// Sets the source of the entries before the first index. Only the first call has an effect.
    pub fn set_archive(&self, archive: Arc<dyn ArchiveSource>) {
        _ = self.shared.archive.set(ArchivedEntries(archive));
    }

    /// Returns the first index after the removal of the oldest segment, if sealed segments with
    /// `retained_bytes`, and at least one, would remain.
    pub fn find_next_start(&self, retained_bytes: u64) -> Option<u64> {
        let state = self.shared.state.read();
        let (first_index, sequence) = state.catalog.get_second_segment()?;
        let byte_count = self.shared.options.estimate_size(sequence..state.segment.sequence);
        (byte_count >= retained_bytes).then_some(first_index)
    }

    /// Removes the segments before `first_index`, a result of [`Self::find_next_start`]. The entries
    /// up to it must be committed and in the archive. Only one thread may call this.
    pub fn discard_before(&self, first_index: u64, configuration_index: u64) -> io::Result<()> {
        let (start, segment) = {
            let state = self.shared.state.read();
            (state.start.clone(), state.catalog.get_second_segment())
        };
        let Some((_, sequence)) = segment.filter(|segment| segment.0 == first_index) else {
            return Err(create_input_error(format!("no second segment starts at {first_index}")));
        };
        let mut start = start.advance(self, first_index, configuration_index)?;
        start.sequence = sequence;
        start.store(&*self.shared.disk)?;
        let mut state = self.shared.state.write();
        state.start = Arc::new(start);
        state.catalog.remove_before(sequence);
        drop(state);
        self.shared.open_segments.lock().retain(|sealed| sealed.segment.sequence >= sequence);
        remove_segments_before(&*self.shared.disk, sequence)
    }

    /// Returns the handle for the log's background work.
    pub fn get_preallocator(&self) -> Preallocator {
        self.shared.preallocator.clone()
    }

    /// Verifies the next 64 KiB of durable sectors, including those of replaced entries. Returns
    /// the number of bytes read, or `None` at the end of the log.
    pub fn verify_next(&self, cursor: &mut ScrubCursor) -> io::Result<Option<u64>> {
        let first_sequence = self.shared.state.read().start.sequence;
        if cursor.file_id < first_sequence {
            *cursor = ScrubCursor { file_id: first_sequence, block_index: 0 };
        }
        let ScrubCursor { file_id: sequence, block_index: start } = *cursor;
        let (active_sequence, active_length) = {
            let state = self.shared.state.read();
            (state.segment.sequence, state.tail.stream_offset)
        };
        if sequence > active_sequence {
            return Ok(None);
        }
        // Opening by name also detects a removed file whose handle is cached.
        let segment = Segment::open(&*self.shared.disk, self.find_segment_name(sequence)?)?;
        let sector_count = if sequence == active_sequence {
            get_sector_index(active_length)
        } else {
            segment.file.get_length()? / SECTOR_SIZE as u64 - 1
        };
        // A stored cursor can be beyond a tail that a power loss dropped.
        let start = start.min(sector_count);
        let end = sector_count.min(start + SCRUB_SECTOR_COUNT);
        if sequence < active_sequence && end == sector_count {
            segment.read_footer()?;
        }
        // One byte of the last sector is enough, because that sector may be partly filled.
        let [start_offset, end_offset] = [start, end].map(|index| index * PAYLOAD_SIZE as u64);
        segment.read_stream(start_offset..end_offset.saturating_sub(PAYLOAD_SIZE as u64 - 1))?;
        cursor.advance(sequence, end, sector_count);
        Ok(Some(end.saturating_sub(start) * SECTOR_SIZE as u64))
    }

    fn find_segment_name(&self, sequence: u64) -> io::Result<SegmentName> {
        let first_index = self.shared.state.read().catalog.find_first_index(sequence);
        if first_index.is_some() {
            return Ok(SegmentName { sequence, first_index });
        }
        // The catalog lacks the active segment, and those whose entries were all replaced.
        let mut names = SegmentName::list_all(&*self.shared.disk)?.into_iter();
        Ok(names
            .find(|name| name.sequence == sequence)
            .unwrap_or(SegmentName { sequence, first_index }))
    }

    pub(super) fn get_state(&self) -> &RwLock<DurableState> {
        &self.shared.state
    }

    /// Publishes the footer of the active segment, whose final index is `layout`.
    pub(super) fn rotate_segment(&self, layout: Layout, next_segment: Arc<Segment>) {
        let mut state = self.shared.state.write();
        let segment = mem::replace(&mut state.segment, next_segment);
        state.catalog.add_segment(layout.get_first_index(), segment.sequence);
        state.layout = Layout::new(layout.last_index);
        state.tail = Tail::default();
        drop(state);
        self.cache_segment(Arc::new(SealedSegment { segment, layout }));
    }

    fn locate_entry(&self, index: u64) -> io::Result<Location> {
        let state = self.shared.state.read();
        let last_index = state.layout.last_index;
        if !(1..=last_index).contains(&index) {
            return Err(create_input_error(format!(
                "log index {index} is not in 1..={last_index}"
            )));
        }
        if let Some((span, end_index)) = state.layout.find_span(index) {
            let (segment, tail) = (state.segment.clone(), Some(state.tail.clone()));
            return Ok(Location { segment, span, end_index, tail });
        }
        let report_missing =
            |name: &str| create_corruption_error(name, 0, format!("entry {index} is missing"));
        let ((first_index, sequence), segment_end_index) =
            state.catalog.find_segment(index).ok_or_else(|| report_missing("the log"))?;
        let segment_end_index = segment_end_index.min(state.layout.get_first_index());
        drop(state);

        let sealed = self.open_segment(SegmentName { sequence, first_index: Some(first_index) })?;
        let segment = sealed.segment.clone();
        let (span, end_index) = sealed
            .layout
            .find_span(index)
            .ok_or_else(|| report_missing(segment.file.get_name()))?;
        Ok(Location { segment, span, end_index: end_index.min(segment_end_index), tail: None })
    }

    fn open_segment(&self, name: SegmentName) -> io::Result<Arc<SealedSegment>> {
        let mut cache = self.shared.open_segments.lock();
        let position = cache.iter().position(|sealed| sealed.segment.sequence == name.sequence);
        if let Some(sealed) = position.and_then(|position| cache.remove(position)) {
            cache.push_front(sealed.clone());
            return Ok(sealed);
        }
        drop(cache);
        let segment = Arc::new(Segment::open(&*self.shared.disk, name)?);
        let sealed = Arc::new(SealedSegment { layout: segment.read_footer()?.1, segment });
        self.cache_segment(sealed.clone());
        Ok(sealed)
    }

    fn cache_segment(&self, sealed: Arc<SealedSegment>) {
        let mut cache = self.shared.open_segments.lock();
        cache.push_front(sealed);
        cache.truncate(self.shared.options.max_open_segments);
    }
}

impl Location {
    fn read_span(&self) -> io::Result<Bytes> {
        let (start, end) = (self.span.bytes.start, self.span.bytes.end);
        let Some(tail) = self.tail.as_ref().filter(|tail| end > tail.stream_offset) else {
            return self.segment.read_stream(start..end).map(Bytes::from);
        };
        let mut stream = self.segment.read_stream(start..tail.stream_offset)?;
        let [start, end] = [start, end].map(|offset| offset.saturating_sub(tail.stream_offset));
        stream.extend_from_slice(&tail.bytes[start as usize..end as usize]);
        Ok(stream.into())
    }

    /// Removes records from `stream` up to and including the entry with `index`.
    fn take_entry(&self, stream: &mut Bytes, index: u64) -> io::Result<Entry> {
        while let Ok(record) = decode_record(stream) {
            if let Record::Entry(entry) = record
                && entry.index == index
            {
                return Ok(entry);
            }
        }
        let cause = format!("entry {index} is missing");
        Err(self.segment.create_corruption_error(self.span.bytes.start, cause))
    }
}

impl LogReader {
    /// Returns whether the entry `index` is known to be local, and to take one read of a few pages.
    pub fn is_small_entry(&self, index: u64) -> bool {
        let get_size = |Location { span, .. }| span.bytes.end - span.bytes.start;
        self.locate_entry(index).is_ok_and(|location| get_size(location) <= MAX_SPAN_SIZE)
    }

    /// Returns `range` of the payload of the entry `index`, and reads only those sectors of a large
    /// one. If the payload does not have `payload_size`, the result has other or fewer bytes.
    pub fn read_payload_range(
        &self,
        index: u64,
        payload_size: usize,
        range: Range<usize>,
    ) -> io::Result<Bytes> {
        // A span above `MAX_SPAN_SIZE` has one entry, and ends with its payload.
        if let Ok(mut location) = self.locate_entry(index)
            && let Range { start, end } = location.span.bytes
            && (MAX_SPAN_SIZE + 1..=end - start).contains(&(payload_size as u64))
            && range.start <= range.end
            && range.end <= payload_size
        {
            let payload_start = end - payload_size as u64;
            location.span.bytes =
                payload_start + range.start as u64..payload_start + range.end as u64;
            match location.read_span() {
                // The segment was removed meanwhile.
                Err(_) if self.find_start_after(index).is_some() => {}
                result => return result,
            }
        }
        let payload = self.read_entries(index, index + 1, 0)?.swap_remove(0).payload;
        Ok(payload.slice_ref(payload.get(range).unwrap_or_default()))
    }

    fn read_local_entries(
        &self,
        first_index: u64,
        end_index: u64,
        max_bytes: u64,
    ) -> io::Result<Vec<Entry>> {
        let (mut entries, mut total_bytes, mut index) = (Vec::new(), 0, first_index);
        let mut is_prefetched = false;
        while index < end_index {
            let location = self.locate_entry(index)?;
            // The log bypasses the page cache, so each further span would wait for the device.
            if end_index - index >= MIN_PREFETCH_ENTRY_COUNT
                && location.end_index < end_index
                && !mem::replace(&mut is_prefetched, true)
            {
                let start = location.span.bytes.start;
                location.segment.prefetch_stream(start..start + max_bytes.min(MAX_PREFETCH_BYTES));
            }
            let mut stream = location.read_span()?;
            while index < end_index.min(location.end_index) {
                let entry = location.take_entry(&mut stream, index)?;
                total_bytes += (entry.context.len() + entry.payload.len()) as u64;
                if total_bytes <= max_bytes || entries.is_empty() {
                    entries.push(entry);
                }
                if total_bytes > max_bytes {
                    return Ok(entries);
                }
                index += 1;
            }
        }
        Ok(entries)
    }

    /// Returns the start if `index` is before it. A local read that has failed asks again, because
    /// its segment may have been removed meanwhile.
    fn find_start_after(&self, index: u64) -> Option<Arc<LogStart>> {
        let start = &self.shared.state.read().start;
        (1..=start.previous_index).contains(&index).then(|| start.clone())
    }
}

impl LogSource for LogReader {
    /// An entry counts toward `max_bytes` with the sizes of its context and payload. A read from the
    /// archive can return fewer entries than fit.
    fn read_entries(
        &self,
        first_index: u64,
        end_index: u64,
        max_bytes: u64,
    ) -> io::Result<Vec<Entry>> {
        let local = self.read_local_entries(first_index, end_index, max_bytes);
        let Some(start) = local.as_ref().err().and_then(|_| self.find_start_after(first_index))
        else {
            return local;
        };
        match (&start.configuration, self.shared.archive.get()) {
            (Some(entry), _) if (entry.index, entry.index + 1) == (first_index, end_index) => {
                Ok(vec![entry.clone()])
            }
            (_, Some(archive)) => {
                archive.0.read_archived_entries(&start, first_index..end_index, max_bytes)
            }
            (_, None) => {
                Err(io::Error::other(format!("entry {first_index} is only in the archive")))
            }
        }
    }

    /// Needs no I/O if the segment's sparse index is cached or it is archived. Index 0 has term 0.
    fn get_term(&self, index: u64) -> io::Result<u64> {
        if index == 0 {
            return Ok(0);
        }
        let local = self.locate_entry(index).map(|location| location.span.term);
        local.or_else(|error| Ok(self.find_start_after(index).ok_or(error)?.get_term(index)))
    }
}
