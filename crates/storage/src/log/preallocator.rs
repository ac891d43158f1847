//! Prepares the next segments in the background.
//!
//! A sync of blocks that were only reserved must also update the file system's metadata, and a
//! sync of blocks that were already written need not. So the next segment is filled with zeros.
//! Filling it at full speed would delay the syncs of every log on the device, so the filling
//! follows the writer's progress through the active segment. A caller that expects a burst can
//! have more filled beforehand, which halves the bytes written during that burst. See
//! `journal/log-store.md`.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::{Mutex, MutexGuard};

use super::LogOptions;
use super::segment::{Segment, SegmentName};
use crate::Disk;
use crate::disk::SECTOR_SIZE;
use crate::error::FailureLatch;

const STEP_BYTES: u64 = 256 << 10;
/// The next segment is filled completely when this share of the active one is used.
const COMPLETION_PERCENT: u64 = 90;

/// Creates and zero-fills the log's next segments. It only lowers latency: the writer creates a
/// segment itself if necessary, and takes one that is partly filled.
#[derive(Clone, Debug)]
pub struct Preallocator {
    shared: Arc<Shared>,
}

#[derive(Debug)]
struct Shared {
    disk: Arc<dyn Disk>,
    options: LogOptions,
    /// Locked while zeros are written, so that they cannot overwrite the writer's data.
    preallocated_segments: Mutex<PreallocatedSegments>,
    /// Bytes that the writer has used of the active segment.
    used_bytes: AtomicU64,
    appended_bytes: AtomicU64,
    zeroed_bytes: AtomicU64,
    failure: FailureLatch,
}

/// The segments after the active one. All but the last are filled completely.
#[derive(Debug)]
struct PreallocatedSegments {
    first_sequence: u64,
    segments: VecDeque<PreallocatedSegment>,
}

#[derive(Debug)]
struct PreallocatedSegment {
    segment: Arc<Segment>,
    size: u64,
    /// File offset up to which zeros were written.
    filled_offset: u64,
}

impl Preallocator {
    pub(super) fn new(disk: Arc<dyn Disk>, options: LogOptions, next_sequence: u64) -> Self {
        let preallocated_segments =
            PreallocatedSegments { first_sequence: next_sequence, segments: VecDeque::new() }
                .into();
        let (appended_bytes, zeroed_bytes, failure) = Default::default();
        let shared = Shared {
            disk,
            options,
            preallocated_segments,
            used_bytes: 0.into(),
            appended_bytes,
            zeroed_bytes,
            failure,
        };
        Self { shared: Arc::new(shared) }
    }

    /// Returns the bytes that the writer has appended since the log was opened.
    pub fn get_appended_bytes(&self) -> u64 {
        self.shared.appended_bytes.load(Ordering::Relaxed)
    }

    /// Returns the bytes that [`Self::run_step`] has filled since the log was opened.
    pub fn get_zeroed_bytes(&self) -> u64 {
        self.shared.zeroed_bytes.load(Ordering::Relaxed)
    }

    /// Creates the next segment if it is missing, without filling it. [`Self::run_step`] does so too.
    pub fn create_next_segment(&self) -> io::Result<()> {
        self.shared.failure.run_guarded(|| self.lock_segments().map(drop))
    }

    /// Writes and syncs at most 256 KiB, to stay a segment and `reserve_bytes` ahead of the writer.
    /// The reserve takes at most a quarter of the free space. Returns whether more work is due now.
    ///
    /// Work becomes due as the log grows, so call this every few milliseconds.
    pub fn run_step(&self, reserve_bytes: u64) -> io::Result<bool> {
        self.shared.failure.run_guarded(|| {
            let reserve_bytes = match reserve_bytes {
                0 => 0,
                _ => reserve_bytes.min(self.shared.disk.get_available_bytes()? / 4),
            };
            let mut preallocated_segments = self.lock_segments()?;
            if !self.is_step_due(&preallocated_segments, reserve_bytes) {
                return Ok(false);
            }
            if preallocated_segments
                .segments
                .back()
                .is_some_and(|last| last.filled_offset == last.size)
            {
                self.create_segment(&mut preallocated_segments)?;
            }
            let last = preallocated_segments.segments.back_mut().expect("a segment was created");
            let end = (last.filled_offset + 1).next_multiple_of(STEP_BYTES).min(last.size);
            last.segment.write_zeros(last.filled_offset..end)?;
            self.shared.zeroed_bytes.fetch_add(end - last.filled_offset, Ordering::Relaxed);
            last.filled_offset = end;
            let segment = last.segment.clone();
            let is_more_due = self.is_step_due(&preallocated_segments, reserve_bytes);
            drop(preallocated_segments);
            segment.file.sync()?;
            Ok(is_more_due)
        })
    }

    pub(super) fn record_append(&self, byte_count: u64) {
        self.shared.appended_bytes.fetch_add(byte_count, Ordering::Relaxed);
    }

    pub(super) fn record_progress(&self, used_bytes: u64) {
        self.shared.used_bytes.store(used_bytes, Ordering::Relaxed);
    }

    /// Returns the next segment, which exists durably.
    pub(super) fn take_segment(&self) -> io::Result<Segment> {
        let mut preallocated_segments = self.lock_segments()?;
        let sequence = preallocated_segments.first_sequence;
        preallocated_segments.segments.pop_front();
        preallocated_segments.first_sequence += 1;
        self.record_progress(0);
        // Linux reports a writeback error once per handle. With a shared handle, a concurrent
        // `run_step` could consume an error that the writer must see.
        Segment::open(&*self.shared.disk, SegmentName { sequence, first_index: None })
    }

    /// Returns the segments, after creating one if there is none.
    fn lock_segments(&self) -> io::Result<MutexGuard<'_, PreallocatedSegments>> {
        let mut preallocated_segments = self.shared.preallocated_segments.lock();
        if preallocated_segments.segments.is_empty() {
            self.create_segment(&mut preallocated_segments)?;
        }
        Ok(preallocated_segments)
    }

    fn is_step_due(
        &self,
        preallocated_segments: &PreallocatedSegments,
        reserve_bytes: u64,
    ) -> bool {
        let options = &self.shared.options;
        let next_size = options.get_segment_size(preallocated_segments.first_sequence);
        let completion_bytes = options.get_segment_size(preallocated_segments.first_sequence - 1)
            * COMPLETION_PERCENT
            / 100;
        let used_bytes = self.shared.used_bytes.load(Ordering::Relaxed).min(completion_bytes);
        let due_bytes = next_size * used_bytes / completion_bytes + reserve_bytes;
        let filled_bytes: u64 = preallocated_segments
            .segments
            .iter()
            .map(|preallocated| preallocated.filled_offset)
            .sum();
        (filled_bytes + 1).next_multiple_of(STEP_BYTES.min(next_size)) <= due_bytes
    }

    fn create_segment(&self, preallocated_segments: &mut PreallocatedSegments) -> io::Result<()> {
        let sequence =
            preallocated_segments.first_sequence + preallocated_segments.segments.len() as u64;
        let size = self.shared.options.get_segment_size(sequence);
        let segment = Arc::new(Segment::create(&*self.shared.disk, sequence, size)?);
        preallocated_segments.segments.push_back(PreallocatedSegment {
            segment,
            size,
            filled_offset: SECTOR_SIZE as u64,
        });
        Ok(())
    }
}
