//! Prepares the next segment in the background.
//!
//! A sync of blocks that were only reserved must also update the file system's metadata, and a
//! sync of blocks that were already written need not. So the next segment is filled with zeros.
//! Filling it at full speed would delay the syncs of every log on the device, so the filling
//! follows the writer's progress through the active segment. See `journal/log-store.md`.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;

use super::LogOptions;
use super::segment::{Segment, SegmentName};
use crate::Disk;
use crate::disk::SECTOR_SIZE;
use crate::error::FailureLatch;

const STEP_BYTES: u64 = 256 << 10;
/// The next segment is filled completely when this share of the active one is used.
const COMPLETION_PERCENT: u64 = 90;

/// Creates and zero-fills the log's next segment. It only lowers latency: the writer creates the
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
    spare: Mutex<Spare>,
    /// Bytes that the writer has used of the active segment.
    used_bytes: AtomicU64,
    failure: FailureLatch,
}

#[derive(Debug)]
struct Spare {
    sequence: u64,
    segment: Option<Arc<Segment>>,
    /// File offset up to which zeros were written.
    filled_offset: u64,
}

impl Spare {
    fn new(sequence: u64) -> Self {
        Self { sequence, segment: None, filled_offset: SECTOR_SIZE as u64 }
    }
}

impl Preallocator {
    pub(super) fn new(disk: Arc<dyn Disk>, options: LogOptions, next_sequence: u64) -> Self {
        let spare = Mutex::new(Spare::new(next_sequence));
        let (used_bytes, failure) = Default::default();
        Self { shared: Arc::new(Shared { disk, options, spare, used_bytes, failure }) }
    }

    /// Writes and syncs at most 256 KiB. Returns whether more work is due now.
    ///
    /// Work becomes due as the log grows, so call this every few milliseconds.
    pub fn run_step(&self) -> io::Result<bool> {
        self.shared.failure.run_guarded(|| {
            let mut spare = self.shared.spare.lock();
            let segment = self.ensure_created(&mut spare)?;
            let Some(end) = self.get_due_step_end(&spare) else { return Ok(false) };
            segment.write_zeros(spare.filled_offset..end)?;
            spare.filled_offset = end;
            let is_more_due = self.get_due_step_end(&spare).is_some();
            drop(spare);
            segment.file.sync()?;
            Ok(is_more_due)
        })
    }

    pub(super) fn record_progress(&self, used_bytes: u64) {
        self.shared.used_bytes.store(used_bytes, Ordering::Relaxed);
    }

    /// Returns the next segment, which exists durably.
    pub(super) fn take_segment(&self) -> io::Result<Segment> {
        let mut spare = self.shared.spare.lock();
        let sequence = self.ensure_created(&mut spare)?.sequence;
        *spare = Spare::new(sequence + 1);
        self.record_progress(0);
        // Linux reports a writeback error once per handle. With a shared handle, a concurrent
        // `run_step` could consume an error that the writer must see.
        Segment::open(&*self.shared.disk, SegmentName { sequence, first_index: None })
    }

    /// Returns the file offset at which the next step ends, if that step is due.
    fn get_due_step_end(&self, spare: &Spare) -> Option<u64> {
        let options = &self.shared.options;
        let size = options.get_segment_size(spare.sequence);
        let completion_bytes =
            options.get_segment_size(spare.sequence - 1) * COMPLETION_PERCENT / 100;
        let due_offset = size * self.shared.used_bytes.load(Ordering::Relaxed) / completion_bytes;
        let end = (spare.filled_offset + 1).next_multiple_of(STEP_BYTES).min(size);
        (spare.filled_offset < end && end <= due_offset).then_some(end)
    }

    fn ensure_created(&self, spare: &mut Spare) -> io::Result<Arc<Segment>> {
        if let Some(segment) = &spare.segment {
            return Ok(segment.clone());
        }
        let size = self.shared.options.get_segment_size(spare.sequence);
        let segment = Segment::create(&*self.shared.disk, spare.sequence, size)?;
        Ok(spare.segment.insert(Arc::new(segment)).clone())
    }
}
