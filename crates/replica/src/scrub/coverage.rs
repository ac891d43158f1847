//! The blocks from which one pass derives the indexes again.
//!
//! The archive grows without bound, and all replicas share it. So a pass reads the local blocks, and
//! only one of several ranges of the archived ones. Consecutive passes take consecutive ranges.

use std::ops::Range;

use serde::{Deserialize, Serialize};

/// The number of passes that read the whole archive.
pub(super) const RANGE_COUNT: u64 = 16;

/// The default includes every height.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Coverage {
    /// The height of the last block that was only in the archive at the start of the pass, or 0.
    archived_height: u64,
    /// The included heights up to that one.
    archived_range: Range<u64>,
}

impl Coverage {
    pub(super) fn new(archived_height: u64, pass_number: u64) -> Self {
        let length = archived_height.div_ceil(RANGE_COUNT);
        let start = 1 + pass_number % RANGE_COUNT * length;
        match archived_height {
            0 => Self::default(),
            _ => Self { archived_height, archived_range: start..start + length },
        }
    }

    /// Returns the coverage of only the blocks above `archived_height`.
    pub(super) fn without_archive(archived_height: u64) -> Self {
        Self { archived_height, archived_range: 0..0 }
    }

    pub fn has_height(&self, height: u64) -> bool {
        height > self.archived_height || self.archived_range.contains(&height)
    }

    /// Returns the number of consecutive heights from `height` on that are not included.
    pub(super) fn count_omitted_heights(&self, height: u64) -> u64 {
        let local_start = self.archived_height + 1;
        match self.has_height(height) {
            true => 0,
            false if height < self.archived_range.start => {
                self.archived_range.start.min(local_start) - height
            }
            false => local_start - height,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn consecutive_passes_include_each_archived_height_once_and_each_local_one_always() {
        for archived_height in [0, 1, 15, 16, 17, 100] {
            let passes =
                Vec::from_iter((7..7 + RANGE_COUNT).map(|it| Coverage::new(archived_height, it)));
            for height in 1..archived_height + 3 {
                let count = passes.iter().filter(|it| it.has_height(height)).count() as u64;
                assert_eq!(count, if height > archived_height { RANGE_COUNT } else { 1 });
                for pass in &passes {
                    let expected = (height..).take_while(|&it| !pass.has_height(it)).count();
                    assert_eq!(pass.count_omitted_heights(height), expected as u64);
                }
            }
        }
    }
}
