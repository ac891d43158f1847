//! The background work of the index, in bounded steps.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::io;
use std::sync::atomic::Ordering;

use super::ActivityIndex;
use super::node::{Level, NodeWriter, Posting, Postings, TreeKind};
use super::tree::FANOUT;
use crate::history::History;

/// The postings that one step merges, in about 1 ms.
const MERGE_STEP_POSTING_COUNT: usize = 32 << 10;
/// What indexing one unit of weight, and merging one posting, count as in the background budget.
/// The first is about three times what the indexer reads from the disk, because those reads fill
/// the page cache and delay the log's syncs.
const WEIGHT_COST_BYTES: u64 = 96;
const POSTING_COST_BYTES: u64 = 4;
/// Only a snapshot needs the files to be durable. Until then, a sync only bounds their buffers.
const SYNC_BYTES: u64 = 512 << 10;

/// Keeps the index current, and builds the nodes above the leaves.
#[derive(Default)]
pub(crate) struct ActivityMaintainer {
    merge: Option<Merge>,
}

impl ActivityMaintainer {
    /// Does one step, or only writes what readers have indexed if `is_paused`. Returns the cost in
    /// bytes of the background budget, which is 0 if no work is left.
    pub fn run_step(&mut self, history: &History, is_paused: bool) -> io::Result<u64> {
        let index = &*history.files.activity;
        let unsynced_byte_count = index.unsynced_byte_count.load(Ordering::Relaxed);
        if unsynced_byte_count >= SYNC_BYTES {
            return index.sync().map(|()| unsynced_byte_count);
        }
        if is_paused {
            return Ok(0);
        }
        let indexing_cost = match index.advance_indexes(history, history.get_height()) {
            Ok(progress) if progress.is_current => 0,
            Ok(progress) => progress.weight as u64 * WEIGHT_COST_BYTES,
            Err(error) if error.kind() == io::ErrorKind::InvalidData => return Err(error),
            // Opening an old log segment can fail for a lack of file descriptors. A failed write
            // is reported again by the next sync.
            Err(error) => {
                tracing::warn!(%error, "the activity index cannot advance");
                0
            }
        };
        Ok(indexing_cost + self.step_merge(index)?)
    }

    fn step_merge(&mut self, index: &ActivityIndex) -> io::Result<u64> {
        for kind in [TreeKind::Balances, TreeKind::Search] {
            if self.merge.is_none() {
                self.merge = Merge::start(index, kind)?;
            }
        }
        let Some(merge) = &mut self.merge else { return Ok(0) };
        let is_finished = merge.write_postings()?;
        index.count_written_bytes(std::mem::take(&mut merge.writer.byte_count));
        if is_finished {
            index.update_tree(merge.kind, |tree| tree.levels[merge.level].node_count += 1);
            self.merge = None;
        }
        Ok(MERGE_STEP_POSTING_COUNT as u64 * POSTING_COST_BYTES)
    }
}

/// Builds one node from its children.
struct Merge {
    kind: TreeKind,
    level: usize,
    postings: ChildPostings,
    writer: NodeWriter,
}

/// The postings of a node's children, ordered by account, each with its child's bit as `children`.
pub(super) struct ChildPostings {
    children: Vec<Postings>,
    /// The next posting of each child that has one.
    heads: BinaryHeap<Reverse<Posting>>,
}

impl ChildPostings {
    /// `child_level` is the level below that of `node`.
    pub fn open(child_level: &Level, node: u64) -> io::Result<Self> {
        let (mut children, mut heads) = (Vec::new(), BinaryHeap::new());
        for child in 0..FANOUT {
            let mut postings = child_level.read_postings(node * FANOUT + child)?;
            let first = postings.next().transpose()?;
            heads.extend(first.map(|first| Reverse(Posting { children: 1 << child, ..first })));
            children.push(postings);
        }
        Ok(Self { children, heads })
    }
}

impl Iterator for ChildPostings {
    type Item = io::Result<Posting>;

    fn next(&mut self) -> Option<Self::Item> {
        let mut head = self.heads.peek_mut()?;
        let posting @ Posting { children, .. } = head.0;
        match self.children[children.trailing_zeros() as usize].next() {
            Some(Ok(next)) => head.0 = Posting { children, ..next },
            Some(Err(error)) => return Some(Err(error)),
            None => _ = PeekMut::pop(head),
        }
        Some(Ok(posting))
    }
}

impl Merge {
    /// Returns `None` if no node has all its children.
    fn start(index: &ActivityIndex, kind: TreeKind) -> io::Result<Option<Self>> {
        let tree = index.get_tree(kind);
        let Some(level) = tree.find_mergeable_level() else { return Ok(None) };
        let output = match tree.levels.get(level) {
            Some(output) => output.clone(),
            None => {
                let output = Level::open(&index.disk, kind, level, 0, index.owner)?;
                index.update_tree(kind, |tree| tree.levels.push(output.clone()));
                output
            }
        };
        let postings = ChildPostings::open(&tree.levels[level - 1], output.node_count)?;
        Ok(Some(Self { kind, level, postings, writer: NodeWriter::new(output) }))
    }

    /// Returns whether the node is complete.
    fn write_postings(&mut self) -> io::Result<bool> {
        for _ in 0..MERGE_STEP_POSTING_COUNT {
            let Some(posting) = self.postings.next().transpose()? else {
                return self.writer.finish().map(|()| true);
            };
            self.writer.add_posting(posting)?;
        }
        Ok(false)
    }
}
