//! Searches over one version of the index and the blocks after it.

use std::io;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use zledger_types::AccountId;
use zledger_types::view::RegionView;

use super::tree::{FANOUT, list_children};
use super::{Boundary, Version, read_boundary_before};
use crate::history::{ExecutedBlock, History};

/// A page ends once its blocks have this weight, which bounds its cost at about 100 ms.
pub(super) const MAX_PAGE_WEIGHT: usize = 1 << 20;
/// A page takes no further entry once its details have this size.
pub(super) const MAX_PAGE_DETAILS_BYTES: usize = 4 << 20;

/// A larger page is read at low priority. A smaller one is rarely worth a thread of its own.
pub(crate) const MAX_FOREGROUND_ITEM_COUNT: usize = 1000;

/// Advances the index, and returns whether it is current.
type IndexStep<'a> = &'a (dyn Fn() -> io::Result<bool> + Sync);

/// A short-lived view of the activity up to one height.
pub(crate) struct ActivityReader<'a> {
    pub(super) history: &'a History,
    pub(super) version: Arc<Version>,
    /// At least the height of the last boundary. The blocks after that form the *open segment*,
    /// which weighs less than a complete one.
    pub(super) height: u64,
}

/// A complete segment, or the open one.
pub(super) struct Segment {
    pub index: u64,
    pub start: Boundary,
    /// `None` for the open segment.
    pub end: Option<Boundary>,
}

impl<'a> ActivityReader<'a> {
    /// Returns a reader of the complete segments.
    pub(super) fn new(history: &'a History) -> Self {
        let version = history.files.activity.get_version();
        Self { history, height: version.last_boundary.height, version }
    }

    /// Advances the index until its last boundary `is_sufficient` or it reaches the executed
    /// height. Returns `None` if the time `has_expired` before that. Each step is passed to
    /// `run_step`, which can lower its priority, because a drain leaves seconds of work.
    pub fn catch_up(
        history: &'a History,
        is_sufficient: impl Fn(&Boundary) -> bool,
        has_expired: impl Fn() -> bool,
        mut run_step: impl FnMut(IndexStep<'_>) -> io::Result<bool>,
    ) -> io::Result<Option<Self>> {
        let (height, mut is_current) = (history.get_height(), false);
        let step = || Ok(history.files.activity.index_blocks(history, height)?.is_current);
        loop {
            let reader = Self::new(history);
            if is_current || is_sufficient(&reader.version.last_boundary) {
                let height = if is_current { height.max(reader.height) } else { reader.height };
                return Ok(Some(Self { height, ..reader }));
            }
            if has_expired() {
                return Ok(None);
            }
            is_current = run_step(&step)?;
        }
    }

    /// Returns the first segment from `first_index` on whose end `is_reached`, or else the open
    /// one. `is_reached` must be monotonic. The search is quickest for a near segment.
    pub(super) fn find_segment(
        &self,
        first_index: u64,
        is_reached: impl Fn(&Boundary) -> bool,
    ) -> io::Result<Segment> {
        let segment_count = self.version.get_segment_count();
        if !is_reached(&self.version.last_boundary) {
            return self.read_segment(segment_count);
        }
        let check_end = |index: u64| Ok(is_reached(&self.read_boundary_before(index + 1)?));
        let near_end = segment_count.min(first_index + 2);
        let index = match find_first(first_index.min(near_end)..near_end, check_end)? {
            index if index < near_end => index,
            _ => find_first(near_end..segment_count, check_end)?,
        };
        self.read_segment(index)
    }

    /// Returns the segment of the first block at the packed `time_ms` or later, and the height of
    /// the block before that one.
    pub(super) fn find_height_before(&self, time_ms: u64) -> io::Result<(Segment, u64)> {
        let segment = self.find_segment(0, |end| end.time_ms >= time_ms)?;
        let mut height = segment.start.height;
        for block in self.read_blocks(self.get_heights(&segment)) {
            height += u64::from(block?.record.header.time_ms < time_ms);
        }
        Ok((segment, height))
    }

    /// Returns an upper bound of the blocks' time epochs.
    pub(super) fn get_time_epoch(&self) -> u16 {
        self.history.get_view().administration.time_epoch
    }

    /// Returns a view that is no older than the reader's height.
    pub(super) fn get_view(&self) -> Arc<RegionView> {
        self.history.get_view()
    }

    pub(super) fn read_segment(&self, index: u64) -> io::Result<Segment> {
        let is_complete = index < self.version.get_segment_count();
        let end = is_complete.then(|| self.read_boundary_before(index + 1)).transpose()?;
        Ok(Segment { index, start: self.read_boundary_before(index)?, end })
    }

    pub(super) fn get_heights(&self, segment: &Segment) -> RangeInclusive<u64> {
        segment.start.height + 1..=segment.end.as_ref().map_or(self.height, |end| end.height)
    }

    pub(super) fn read_blocks(
        &self,
        heights: RangeInclusive<u64>,
    ) -> impl Iterator<Item = io::Result<Arc<ExecutedBlock>>> + use<'a> {
        self.history.scan_blocks(heights)
    }

    /// Lists, in order, the parts of `heights` in each segment in which the balance of `account`
    /// may change. No block of `heights` may precede the segment `first_index`.
    pub(super) fn list_account_segments(
        &self,
        account: AccountId,
        first_index: u64,
        heights: RangeInclusive<u64>,
    ) -> impl Iterator<Item = io::Result<RangeInclusive<u64>>> {
        let (mut next_leaf, mut indexes) = (first_index / FANOUT, Vec::new().into_iter());
        let mut find_next = move || {
            while indexes.len() == 0 && next_leaf <= self.version.tree.get_leaf_count() {
                let (leaf, children) = self.find_next_leaf(account, next_leaf)?;
                let all_indexes = list_children(children).map(|child| leaf * FANOUT + child);
                indexes = all_indexes
                    .filter(|&index| index >= first_index)
                    .collect::<Vec<_>>()
                    .into_iter();
                next_leaf = leaf + 1;
            }
            let Some(index) = indexes.next() else { return Ok(None) };
            let (first, last) = self.get_heights(&self.read_segment(index)?).into_inner();
            let (start, end) = (*heights.start(), *heights.end());
            Ok((first <= end).then(|| first.max(start)..=last.min(end)))
        };
        std::iter::from_fn(move || find_next().transpose()).fuse()
    }

    /// Extends the tree by a last leaf, which has the recent segments and the open one.
    pub(super) fn find_next_leaf(
        &self,
        account: AccountId,
        first_leaf: u64,
    ) -> io::Result<(u64, u32)> {
        let Version { tree, recent_segments, .. } = &*self.version;
        Ok(tree.find_next_leaf(account, first_leaf)?.unwrap_or_else(|| {
            let children = (recent_segments.iter().enumerate())
                .filter(|(_, changes)| changes.iter().any(|change| change.0 == account))
                .fold(1 << recent_segments.len(), |children, (child, _)| children | 1 << child);
            (tree.get_leaf_count(), children)
        }))
    }

    fn read_boundary_before(&self, segment: u64) -> io::Result<Boundary> {
        read_boundary_before(&self.history.files.activity.boundaries, segment)
    }
}

/// Returns the first index in `range` that `is_reached`, which is monotonic, or else its end.
pub(super) fn find_first(
    mut range: Range<u64>,
    is_reached: impl Fn(u64) -> io::Result<bool>,
) -> io::Result<u64> {
    while !range.is_empty() {
        let middle = range.start.midpoint(range.end);
        if is_reached(middle)? { range.end = middle } else { range.start = middle + 1 }
    }
    Ok(range.end)
}
