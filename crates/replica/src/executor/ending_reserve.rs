//! The disk space that the endings of the open holds can need.
//!
//! An ending stores its whole transfer again, uncompressed, and cannot be refused. So admission
//! treats that space as used from the time of the hold. See `journal/bugs/bug-351-refunds-fill-the-disks.md`.

use std::collections::VecDeque;
use std::ops::Range;

/// A hold is stored in its release plan, and in its cancellation or that block's results. The third
/// copy covers the indexes.
const ENDING_COPY_COUNT: u64 = 3;
/// A start measures at most this many channel batches of each backlog.
const MAX_SAMPLE_COUNT: u64 = 128;

/// The unresolved channel batches for one region.
pub(super) struct EndingReserve {
    first_index: u64,
    /// The uncompressed length of each channel batch from `first_index` on.
    lengths: VecDeque<u32>,
    total_length: u64,
}

impl EndingReserve {
    /// Starts with the stored channel batches `indexes`. Each one that `measure_batch` is called with
    /// stands for its neighbors, so that a start does not read a backlog of hours.
    pub fn new(indexes: Range<u64>, measure_batch: impl Fn(u64) -> usize) -> Self {
        let mut reserve =
            Self { first_index: indexes.start, lengths: VecDeque::new(), total_length: 0 };
        let step = indexes.end.saturating_sub(indexes.start).div_ceil(MAX_SAMPLE_COUNT).max(1);
        for start in indexes.clone().step_by(step as usize) {
            let end = indexes.end.min(start + step);
            let length = measure_batch(start.midpoint(end - 1));
            (start..end).for_each(|_| reserve.push_batch(length));
        }
        reserve
    }

    pub fn push_batch(&mut self, length: usize) {
        self.lengths.push_back(length as u32);
        self.total_length += length as u64;
    }

    /// Releases the space of the channel batches before `resolving_index`.
    pub fn release_resolved(&mut self, resolving_index: u64) {
        while self.first_index < resolving_index
            && let Some(length) = self.lengths.pop_front()
        {
            self.first_index += 1;
            self.total_length -= u64::from(length);
        }
    }

    pub fn get_byte_count(&self) -> u64 {
        ENDING_COPY_COUNT * self.total_length
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[test]
    fn reserve_follows_the_unresolved_batches() {
        let mut reserve = EndingReserve::new(5..8, |index| index as usize);
        reserve.push_batch(100);
        assert_eq!(reserve.get_byte_count(), 3 * (5 + 6 + 7 + 100));
        reserve.release_resolved(7);
        assert_eq!(reserve.get_byte_count(), 3 * (7 + 100));
        reserve.release_resolved(9);
        assert_eq!(reserve.get_byte_count(), 0);
    }

    #[test]
    fn start_estimates_a_long_backlog_from_a_bounded_sample() {
        let get_length = |index| if index % 50_000 < 10_000 { 1 << 20 } else { 10_000 };
        let sample_count = Cell::new(0);
        let reserve = EndingReserve::new(0..250_001, |index| {
            sample_count.update(|count| count + 1);
            get_length(index)
        });
        let expected = 3 * (0..250_001).map(get_length).sum::<usize>() as u64;
        assert!(sample_count.get() <= MAX_SAMPLE_COUNT);
        assert!(reserve.get_byte_count().abs_diff(expected) < expected / 10);
    }
}
