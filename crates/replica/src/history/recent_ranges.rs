//! The newest ranges of a channel's sequence numbers that this process has executed.
//!
//! They come from execution, so unlike the items of a file they need no verification.

use std::collections::VecDeque;

use parking_lot::Mutex;

/// Each range starts at the end of the previous one, and has a value. It takes 16 bytes.
#[derive(Default)]
pub(super) struct RecentRanges<const MAX_COUNT: usize>(Mutex<VecDeque<(u64, u64)>>);

impl<const MAX_COUNT: usize> RecentRanges<MAX_COUNT> {
    pub fn push(&self, end_sequence: u64, value: u64) {
        let mut ranges = self.0.lock();
        if ranges.len() == MAX_COUNT {
            ranges.pop_front();
        }
        ranges.push_back((end_sequence, value));
    }

    /// Returns the value of the range with `sequence`. The start of the oldest one is unknown.
    pub fn find_value(&self, sequence: u64) -> Option<u64> {
        let ranges = self.0.lock();
        let index = ranges.partition_point(|&(end_sequence, _)| end_sequence <= sequence);
        ranges.get(index).filter(|_| index > 0).map(|&(_, value)| value)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_ranges_with_a_known_start_are_found() {
        let ranges = RecentRanges::<3>::default();
        [2, 4, 5, 8].into_iter().zip(0..).for_each(|(end, value)| ranges.push(end, value));
        let values = Vec::from_iter((0..9).map(|sequence| ranges.find_value(sequence)));
        assert_eq!(values, [None, None, None, None, Some(2), Some(3), Some(3), Some(3), None]);
    }
}
