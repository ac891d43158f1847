//! Finds every entry that is still intact in a corrupted log.
//!
//! Bytes that cannot be read or corrected are a *gap* in a segment's stream. Parsing resumes at the
//! next offset that is known to start a record: the durable offset of a later sector, a span of the
//! seal, or the end of the record whose prefix precedes the gap. Bytes are never searched for
//! something that looks like a record, because clients choose the payloads.
//!
//! A gap may have replaced entries before it. Those are kept only if they were committed, or have
//! the term of the first entry after the gap, so that one leader's log contains both. The others
//! are [unconfirmed](super::unconfirmed).
//!
//! Valid checksums do not make a segment intact. Its name and its footer must also describe its
//! records, or else reads would fail again after every recovery.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use zledger_consensus::{Entry, HardState};

use super::corrupted_stream::CorruptedStream;
use super::layout::{Layout, MAX_SPAN_SIZE, Span};
use super::patch::Patch;
use super::record::{Record, decode_record, get_record_size};
use super::recovery::remove_segments_before;
use super::segment::{Segment, SegmentName};
use super::tail_copy::{RestoredTail, restore_tail};
use super::{LogStart, TermEnds};
use crate::Disk;
use crate::format::StoredFile;

/// The intact entries of a log. They all belong to one state that the log had.
#[derive(Debug)]
pub struct Salvage {
    pub(super) disk: Arc<dyn Disk>,
    pub(super) start: LogStart,
    /// The sequence number and the current file name of each segment.
    pub(super) segments: Vec<(u64, String)>,
    /// The number of leading segments that are sealed and intact.
    pub(super) intact_count: usize,
    /// The first index for which those segments have no current entry.
    pub(super) first_copied_index: u64,
    /// Ascending by index.
    pub(super) runs: Vec<Run>,
    /// The runs with entries that a later gap may have replaced.
    pub(super) unconfirmed_runs: Vec<Run>,
    /// The state of the log before each such gap.
    pub(super) earlier_states: Vec<TermEnds>,
    hard_state: HardState,
    position: StreamPosition,
    is_corrupted: bool,
    /// One for each of `segments`.
    patches: Vec<Patch>,
    /// The index in `segments` and the file range of each read that the device failed.
    failed_reads: Vec<(usize, Range<u64>)>,
}

/// Consecutive entries of one term in one range of a segment's stream.
#[derive(Clone, Debug)]
pub(super) struct Run {
    pub indexes: Range<u64>,
    pub term: u64,
    segment_index: usize,
    bytes: Range<u64>,
}

/// What was parsed since the last gap.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum StreamPosition {
    /// No entry, so the last index is unknown. The value is the commit index before the gap.
    AfterGap(u64),
    /// An entry but no hard state.
    AfterEntry,
    /// Both, or there was no gap.
    Complete,
}

/// How a segment's stream ends.
#[derive(Clone, Copy, PartialEq, Eq)]
enum StreamEnd {
    Footer,
    /// Nothing was written after it.
    Unwritten,
    Gap,
}

impl Salvage {
    /// Reads every sector of the log in `disk`, after undoing any unfinished repair.
    pub fn scan(disk: Arc<dyn Disk>) -> io::Result<Self> {
        super::repair::undo_unfinished_repair(&*disk)?;
        let start = LogStart::recover(&*disk)?;
        remove_segments_before(&*disk, start.sequence)?;
        let names = SegmentName::list_all(&*disk)?;
        let mut salvage = Self {
            disk,
            segments: Vec::new(),
            intact_count: 0,
            first_copied_index: start.previous_index + 1,
            runs: Vec::new(),
            unconfirmed_runs: Vec::new(),
            earlier_states: Vec::new(),
            hard_state: start.get_hard_state(),
            position: StreamPosition::Complete,
            is_corrupted: false,
            patches: Vec::new(),
            failed_reads: Vec::new(),
            start,
        };
        let (mut end, mut next_sequence) = (StreamEnd::Footer, salvage.start.sequence);
        for name in names {
            let tail = match name.first_index {
                None => restore_tail(&*salvage.disk, name)?,
                Some(_) => RestoredTail::default(),
            };
            salvage.is_corrupted |= tail.corruption.is_some();
            let patch = tail.patch.unwrap_or_default();
            let stream = CorruptedStream::read(&*salvage.disk, name, &patch)?;
            let is_successor = name.sequence == next_sequence;
            let is_preallocated = end == StreamEnd::Unwritten && stream.boundaries.is_empty();
            next_sequence = name.sequence + 1;
            let ranges = tail.unreadable_ranges.iter().chain(&stream.unreadable_ranges);
            salvage.failed_reads.extend(ranges.map(|it| (salvage.segments.len(), it.clone())));
            salvage.patches.push(patch);
            salvage.segments.push((name.sequence, name.to_string()));
            salvage.is_corrupted |= stream.has_corruption || !is_successor;
            if is_preallocated {
                continue;
            }
            if end != StreamEnd::Footer || !is_successor {
                salvage.record_gap();
            }
            end = salvage.parse_stream(&stream, name);
            if !salvage.is_corrupted && end == StreamEnd::Footer && name.first_index.is_some() {
                salvage.intact_count = salvage.segments.len();
                salvage.first_copied_index = salvage.get_last_index() + 1;
            }
        }
        // A segment is sealed only after its successor exists.
        if end != StreamEnd::Unwritten {
            salvage.record_gap();
        }
        salvage.confirm_entries(&[]);
        Ok(salvage)
    }

    /// Returns whether any file of the log is corrupt or missing.
    pub fn is_corrupted(&self) -> bool {
        self.is_corrupted
    }

    /// Returns whether the last entries or the last vote may be lost. Otherwise, filling in the
    /// missing entries restores everything that the replica acknowledged.
    pub fn has_lost_tail(&self) -> bool {
        self.position != StreamPosition::Complete
    }

    pub(super) fn confirm_tail(&mut self) {
        self.position = StreamPosition::Complete;
    }

    /// Returns whether the device failed a read of the scan. Those bytes may be intact.
    pub fn has_read_error(&self) -> bool {
        !self.failed_reads.is_empty()
    }

    /// Repeats the last failed read of the scan, and one other that `attempt_count` selects, because
    /// only some sectors may be permanently unreadable. Returns whether either now succeeds.
    pub fn retry_failed_reads(&self, attempt_count: usize) -> bool {
        let Some((last, others)) = self.failed_reads.split_last() else { return false };
        let other = attempt_count.checked_rem(others.len()).map(|index| &others[index]);
        [last].into_iter().chain(other).any(|(segment_index, range)| {
            let mut buffer = vec![0; (range.end - range.start) as usize];
            let file = self.disk.open(&self.segments[*segment_index].1);
            file.and_then(|file| file.read_at(range.start, &mut buffer)).is_ok()
        })
    }

    /// Returns the last readable hard state.
    pub fn get_hard_state(&self) -> HardState {
        self.hard_state
    }

    /// Returns the index of the last intact entry, or else of the last archived one.
    pub fn get_last_index(&self) -> u64 {
        self.runs.last().map_or(self.start.previous_index, |run| run.indexes.end - 1)
    }

    /// Returns the index after the entries that were discarded for the archive.
    pub fn get_first_index(&self) -> u64 {
        self.start.previous_index + 1
    }

    /// Returns the term of the entry at `index`, if that was discarded for the archive.
    pub fn get_archived_term(&self, index: u64) -> Option<u64> {
        (1..=self.start.previous_index).contains(&index).then(|| self.start.get_term(index))
    }

    /// Returns the index and the term of the first intact entry at or after `index`.
    pub fn find_intact_entry(&self, index: u64) -> Option<(u64, u64)> {
        self.list_runs_from(index).first().map(|run| (run.indexes.start.max(index), run.term))
    }

    /// Returns intact entries from `indexes.start` on, until one is missing or they have about
    /// `max_bytes`.
    pub fn read_entries(&self, indexes: Range<u64>, max_bytes: u64) -> io::Result<Vec<Entry>> {
        let (mut entries, mut byte_count) = (Vec::new(), 0);
        for run in self.list_runs_from(indexes.start) {
            let next_index = indexes.start + entries.len() as u64;
            let selected = next_index..run.indexes.end.min(indexes.end);
            if run.indexes.start > next_index || selected.is_empty() || byte_count > max_bytes {
                break;
            }
            let (sequence, name) = &self.segments[run.segment_index];
            let file = StoredFile::open_unverified(&*self.disk, name)?;
            let file = self.patches[run.segment_index].apply_to(file);
            let segment = Segment { sequence: *sequence, min_length: 0, file };
            let mut stream = Bytes::from(segment.read_stream(run.bytes.clone())?);
            byte_count += stream.len() as u64;
            while let Ok(record) = decode_record(&mut stream) {
                match record {
                    Record::Entry(entry) if selected.contains(&entry.index) => entries.push(entry),
                    _ => {}
                }
            }
        }
        Ok(entries)
    }

    fn list_runs_from(&self, index: u64) -> &[Run] {
        &self.runs[self.runs.partition_point(|run| run.indexes.end <= index)..]
    }

    fn parse_stream(&mut self, stream: &CorruptedStream, name: SegmentName) -> StreamEnd {
        let is_sealed = name.first_index.is_some();
        let durable_offset = stream.boundaries.last().copied().unwrap_or(0);
        let (mut start, mut layout) = (0, Layout::new(self.get_last_index()));
        loop {
            let (mut bytes, is_unwritten_after) = stream.get_intact_bytes(start);
            let end = start + bytes.len() as u64;
            let mut record_end = None;
            while let Some(size) = get_record_size(&bytes) {
                match decode_record(&mut bytes) {
                    Ok(Record::Entry(entry)) if self.can_append(entry.index) => {
                        let (first_index, term) = (entry.index, entry.term);
                        layout.add_entry(Span { first_index, term, bytes: start..start + size });
                        self.add_entry(&entry, start..start + size);
                    }
                    Ok(Record::Commit(hard_state)) => self.set_hard_state(hard_state),
                    Ok(Record::Footer(hard_state, _)) => {
                        self.set_hard_state(hard_state);
                        self.is_corrupted |= is_sealed
                            && (name.first_index != Some(layout.get_first_index())
                                || stream.sealed_layout != Some(layout));
                        return StreamEnd::Footer;
                    }
                    Ok(Record::Entry(_)) | Err(_) => {
                        record_end = Some(start + size);
                        break;
                    }
                }
                start += size;
            }
            // A torn batch is not resumed, because its gaps were never written.
            let record_end = record_end.filter(|&offset| is_sealed || offset <= durable_offset);
            match record_end.or_else(|| stream.boundaries.range(end + 1..).next().copied()) {
                Some(boundary) => start = boundary,
                None if is_unwritten_after && !is_sealed => return StreamEnd::Unwritten,
                None => return StreamEnd::Gap,
            }
            self.record_gap();
        }
    }

    /// Returns whether a writer could have appended an entry with `index` at this position.
    fn can_append(&self, index: u64) -> bool {
        let max_index = match self.position {
            StreamPosition::AfterGap(_) => u64::MAX - 1,
            _ => self.get_last_index() + 1,
        };
        (self.start.previous_index + 1..=max_index).contains(&index)
    }

    fn record_gap(&mut self) {
        self.is_corrupted = true;
        if !matches!(self.position, StreamPosition::AfterGap(_)) {
            self.position = StreamPosition::AfterGap(self.hard_state.commit_index);
        }
    }

    fn set_hard_state(&mut self, hard_state: HardState) {
        match self.position {
            // This commit index may cover entries in the gap that replaced the known ones.
            StreamPosition::AfterGap(commit_index) => {
                let configuration_index = self.hard_state.configuration_index;
                self.hard_state = HardState { commit_index, configuration_index, ..hard_state };
            }
            _ => (self.hard_state, self.position) = (hard_state, StreamPosition::Complete),
        }
    }

    fn add_entry(&mut self, entry: &Entry, bytes: Range<u64>) {
        self.remove_entries_from(entry.index);
        if let StreamPosition::AfterGap(commit_index) = self.position {
            self.position = StreamPosition::AfterEntry;
            if self.runs.last().is_some_and(|run| run.term != entry.term) {
                self.earlier_states.push(TermEnds::from_runs(&self.runs));
                let uncommitted_runs = self.list_runs_from(commit_index + 1).to_vec();
                self.unconfirmed_runs.extend(uncommitted_runs);
                self.remove_entries_from(commit_index + 1);
            }
        }
        let segment_index = self.segments.len() - 1;
        match self.runs.last_mut() {
            Some(run)
                if (run.indexes.end, run.term, run.segment_index, run.bytes.end)
                    == (entry.index, entry.term, segment_index, bytes.start)
                    && bytes.end - run.bytes.start <= MAX_SPAN_SIZE =>
            {
                (run.indexes.end, run.bytes.end) = (entry.index + 1, bytes.end);
            }
            _ => {
                let indexes = entry.index..entry.index + 1;
                self.runs.push(Run { indexes, term: entry.term, segment_index, bytes });
            }
        }
    }

    fn remove_entries_from(&mut self, index: u64) {
        self.first_copied_index = self.first_copied_index.min(index);
        while self.runs.pop_if(|run| run.indexes.start >= index).is_some() {}
        if let Some(run) = self.runs.last_mut() {
            run.indexes.end = run.indexes.end.min(index);
        }
    }
}
