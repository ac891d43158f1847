//! Finds the items of one section of a statement, on any number of threads.
//!
//! Most of a statement's cost is decoding the transfers of other accounts. Segments are independent
//! in that, so each thread takes the next one until there are enough items. Numbering and summing
//! the items is sequential, and left to the caller.

use std::io;
use std::ops::RangeInclusive;

use parking_lot::Mutex;
use zledger_types::service::{AccountEntry, EntryKind};
use zledger_types::view::RegionView;
use zledger_types::{AccountId, RegionId};

use super::entries::{BorrowedEntry, Subject, visit_entries};
use super::reader::{MAX_FOREGROUND_ITEM_COUNT, MAX_PAGE_WEIGHT};
use super::{ActivityReader, ChannelCounts};
use crate::history::HistoryReader;

/// The segments of a small page that the calling thread scans before it starts workers, so that a
/// quiet account waits for no low-priority thread.
const MAX_FOREGROUND_SEGMENT_COUNT: usize = 8;

/// Selects the entries that change an account's balance, or its open holds.
#[derive(Clone, Copy)]
pub(super) struct ItemFilter<'a> {
    pub account: AccountId,
    /// Present in the section of the open holds.
    pub resolved_counts: Option<ChannelCounts>,
    /// Tells which holds below those counts were skipped.
    pub view: &'a RegionView,
    /// The last block of the statement.
    pub last_height: u64,
}

impl ItemFilter<'_> {
    /// Returns whether the selected `entry` is in the section of the open holds, but is cancelled.
    fn is_cancelled(
        &self,
        entry: &BorrowedEntry<'_>,
        history: &mut HistoryReader<'_>,
    ) -> io::Result<bool> {
        let (Some(_), Some((_, sequence)), Subject::Transfer(transfer)) =
            (self.resolved_counts, entry.hold, &entry.subject)
        else {
            return Ok(false);
        };
        history.is_cancelled_at(transfer, sequence, self.last_height)
    }

    fn is_selected(&self, entry: &BorrowedEntry<'_>) -> bool {
        entry.account == self.account
            && entry.get_movement().is_some()
            && self.resolved_counts.is_none_or(|counts| {
                let is_open = |(destination, sequence): (RegionId, u64)| {
                    sequence >= counts[destination.index()]
                        || self.view.is_skipped_at(destination, sequence, self.last_height)
                };
                entry.kind == EntryKind::Hold && entry.hold.is_some_and(is_open)
            })
    }
}

/// A block that has at least one item.
pub(super) struct BlockItems {
    pub height: u64,
    pub weight: usize,
    pub items: Vec<AccountEntry>,
}

/// Calls its argument on one or more threads, and returns when all calls have.
pub(crate) trait RunWorkers: Fn(&(dyn Fn() + Sync)) -> io::Result<()> {}

impl<F: Fn(&(dyn Fn() + Sync)) -> io::Result<()>> RunWorkers for F {}

/// What the threads of one scan share.
#[derive(Default)]
struct Progress {
    /// One for each segment that was taken, in order.
    results: Vec<io::Result<Vec<BlockItems>>>,
    item_count: usize,
    weight: usize,
    has_failed: bool,
}

impl Progress {
    fn store_result(&mut self, index: usize, result: io::Result<Vec<BlockItems>>) {
        for block in result.iter().flatten() {
            self.item_count += block.items.len();
            self.weight += block.weight;
        }
        self.has_failed |= result.is_err();
        self.results[index] = result;
    }
}

impl ActivityReader<'_> {
    /// Scans `segments` until it has found over `item_count` items or a page's weight, and returns
    /// the blocks in order. The result is empty only if `segments` has ended.
    pub(super) fn scan_section(
        &self,
        segments: &mut (impl Iterator<Item = io::Result<RangeInclusive<u64>>> + Send),
        filter: ItemFilter,
        item_count: usize,
        run_workers: &impl RunWorkers,
    ) -> io::Result<Vec<BlockItems>> {
        let shared = Mutex::new((segments, Progress::default()));
        let take_segment = || {
            let (segments, progress) = &mut *shared.lock();
            if progress.has_failed
                || progress.item_count > item_count
                || progress.weight >= MAX_PAGE_WEIGHT
            {
                return None;
            }
            let heights = segments.next()?;
            progress.results.push(Ok(Vec::new()));
            Some((progress.results.len() - 1, heights))
        };
        let scan_next_segment = || {
            let Some((index, heights)) = take_segment() else { return false };
            let result = heights.and_then(|heights| self.scan_segment(heights, filter));
            shared.lock().1.store_result(index, result);
            true
        };
        let is_small = item_count <= MAX_FOREGROUND_ITEM_COUNT;
        let foreground_count = if is_small { MAX_FOREGROUND_SEGMENT_COUNT } else { 0 };
        if (0..foreground_count).all(|_| scan_next_segment()) {
            run_workers(&|| while scan_next_segment() {})?;
        }
        let results: io::Result<Vec<_>> = shared.into_inner().1.results.into_iter().collect();
        Ok(results?.into_iter().flatten().collect())
    }

    fn scan_segment(
        &self,
        heights: RangeInclusive<u64>,
        filter: ItemFilter,
    ) -> io::Result<Vec<BlockItems>> {
        let (mut blocks, mut history) = (Vec::new(), HistoryReader::new(self.history));
        for block in self.read_blocks(heights) {
            let (block, mut items) = (block?, Vec::new());
            visit_entries(&block, |entry| {
                if filter.is_selected(&entry) {
                    match filter.is_cancelled(&entry, &mut history) {
                        Ok(true) => {}
                        result => items.push(result.map(|_| entry.to_entry(&block))),
                    }
                }
            });
            let items: Vec<_> = items.into_iter().collect::<io::Result<_>>()?;
            if !items.is_empty() {
                blocks.push(BlockItems {
                    height: block.height(),
                    weight: block.get_weight(),
                    items,
                });
            }
        }
        Ok(blocks)
    }
}
