//! Compares the end of a stored index with the blocks, for a snapshot that has no fingerprint of it.

use std::collections::BTreeMap;
use std::io;

use super::entries::{Activity, visit_activity};
use super::node::{Level, Posting};
use super::tree::FANOUT;
use super::{ActivityIndex, read_boundary_before};
use crate::history::ExecutedBlock;

/// The postings of a node that are looked up one by one. A node can have one for every account.
const SAMPLE_POSTING_COUNT: usize = 256;

impl ActivityIndex {
    /// Returns whether the last node of each level, and the boundaries of the last leaf, were
    /// derived from the blocks that `read_block` returns for the heights up to `height`. It returns
    /// `None` for a malformed block.
    pub fn matches_blocks(
        &self,
        height: u64,
        read_block: impl Fn(u64) -> io::Result<Option<ExecutedBlock>>,
    ) -> io::Result<bool> {
        let version = self.get_version();
        let Some(leaf) = version.tree.get_leaf_count().checked_sub(1) else { return Ok(true) };
        let mut expected = BTreeMap::new();
        let mut start = read_boundary_before(&self.boundaries, leaf * FANOUT)?;
        for child in 0..FANOUT {
            let end = read_boundary_before(&self.boundaries, leaf * FANOUT + child + 1)?;
            if !(start.height + 1..=height).contains(&end.height) {
                return Ok(false);
            }
            for block in (start.height + 1..=end.height).map(&read_block) {
                let Some(block) = block? else { return Ok(false) };
                if block.height() == end.height && block.record.header.time_ms != end.time_ms {
                    return Ok(false);
                }
                visit_activity(&block, |activity| {
                    if let Activity::Entry(entry) = activity
                        && let Some(change) = entry.get_balance_change()
                    {
                        let empty = Posting { account: entry.account, children: 0, change: 0 };
                        add_change(expected.entry(entry.account).or_insert(empty), child, change);
                    }
                });
            }
            start = end;
        }
        let levels = &version.tree.levels;
        let stored = levels[0].read_postings(leaf)?.collect::<io::Result<Vec<_>>>()?;
        let mut is_matching = stored.iter().eq(expected.values());
        for (index, level) in levels.iter().enumerate() {
            is_matching = is_matching && is_last_node_consistent(level, levels[..index].last())?;
        }
        Ok(is_matching)
    }
}

/// Compares the first postings of the last node of `level` with its keys, and with its children.
fn is_last_node_consistent(level: &Level, child_level: Option<&Level>) -> io::Result<bool> {
    let Some(node) = level.node_count.checked_sub(1) else { return Ok(true) };
    for stored in level.read_postings(node)?.take(SAMPLE_POSTING_COUNT) {
        let mut expected = stored?;
        if let Some(child_level) = child_level {
            (expected.children, expected.change) = (0, 0);
            for child in 0..FANOUT {
                if let Some(it) =
                    child_level.find_posting(node * FANOUT + child, expected.account)?
                {
                    add_change(&mut expected, child, it.change);
                }
            }
        }
        if level.find_posting(node, expected.account)? != Some(expected) {
            return Ok(false);
        }
    }
    Ok(true)
}

fn add_change(posting: &mut Posting, child: u64, change: i64) {
    posting.children |= 1 << child;
    posting.change = posting.change.wrapping_add(change);
}
