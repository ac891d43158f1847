//! Sparse indexes: from an entry index to its segment, and to a byte range in that segment.

use std::ops::Range;

use serde::{Deserialize, Serialize};

/// A span with several entries has at most this size, which bounds the cost of a random read.
pub(super) const MAX_SPAN_SIZE: u64 = 16 << 10;

/// A byte range of a stream whose entries have consecutive indexes and one term.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Span {
    pub first_index: u64,
    pub term: u64,
    pub bytes: Range<u64>,
}

/// The index of one segment. A span's entries are current up to the next span's first index.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Layout {
    /// The last index of the whole log after this segment.
    pub last_index: u64,
    /// Ascending by first index.
    spans: Vec<Span>,
}

impl Layout {
    pub fn new(last_index: u64) -> Self {
        Self { last_index, spans: Vec::new() }
    }

    /// Returns the index from which this segment supersedes all earlier ones.
    pub fn get_first_index(&self) -> u64 {
        self.spans.first().map_or(self.last_index + 1, |span| span.first_index)
    }

    /// Returns the stream offset at which each span starts.
    pub fn list_span_offsets(&self) -> impl Iterator<Item = u64> {
        self.spans.iter().map(|span| span.bytes.start)
    }

    /// Adds the span of a single entry, which replaces the entries from its index on.
    pub fn add_entry(&mut self, entry: Span) {
        let is_consecutive = entry.first_index == self.last_index + 1;
        self.last_index = entry.first_index;
        if let Some(span) = self.spans.last_mut()
            && is_consecutive
            && span.term == entry.term
            && entry.bytes.end - span.bytes.start <= MAX_SPAN_SIZE
        {
            span.bytes.end = entry.bytes.end;
            return;
        }
        while self.spans.pop_if(|span| span.first_index >= entry.first_index).is_some() {}
        self.spans.push(entry);
    }

    /// Returns the span that holds `index`, and the end of the indexes for which it is current.
    pub fn find_span(&self, index: u64) -> Option<(Span, u64)> {
        let position = self.spans.partition_point(|span| span.first_index <= index);
        let next_span = self.spans.get(position);
        let end_index = next_span.map_or(self.last_index + 1, |span| span.first_index);
        let span = self.spans[..position].last().filter(|_| index < end_index)?;
        Some((span.clone(), end_index))
    }
}

/// The sealed segments that have current entries, at 16 bytes of memory each.
#[derive(Debug, Default)]
pub(super) struct Catalog {
    /// First index and sequence number, both ascending.
    segments: Vec<(u64, u64)>,
}

impl Catalog {
    pub fn add_segment(&mut self, first_index: u64, sequence: u64) {
        while self.segments.pop_if(|segment| segment.0 >= first_index).is_some() {}
        self.segments.push((first_index, sequence));
    }

    /// Returns the first index and the sequence number of the second segment.
    pub fn get_second_segment(&self) -> Option<(u64, u64)> {
        self.segments.get(1).copied()
    }

    pub fn remove_before(&mut self, sequence: u64) {
        self.segments.retain(|segment| segment.1 >= sequence);
    }

    pub fn find_first_index(&self, sequence: u64) -> Option<u64> {
        let position = self.segments.binary_search_by_key(&sequence, |segment| segment.1).ok()?;
        Some(self.segments[position].0)
    }

    /// Returns the first index and the sequence number of the segment that holds `index`, and the
    /// first index of the next segment.
    pub fn find_segment(&self, index: u64) -> Option<((u64, u64), u64)> {
        let position = self.segments.partition_point(|segment| segment.0 <= index);
        let end_index = self.segments.get(position).map_or(u64::MAX, |segment| segment.0);
        Some((*self.segments[..position].last()?, end_index))
    }
}
