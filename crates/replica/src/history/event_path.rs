//! The audit path of one event in a stored block, without hashing the whole block again.
//!
//! A block's record keeps the root of each complete subtree of [`SUBTREE_SIZE`] events, which
//! execution has computed anyway. A path then needs the leaves of at most two subtrees: that of the
//! event, and the incomplete last one.

use zledger_merkle::{MemoryTree, NodeSource, compute_root, prove_inclusion, verify_inclusion};
use zledger_types::Hash;
use zledger_types::encoding::Format;

use super::ExecutedBlock;

const SUBTREE_LEVEL: u8 = 7;
const SUBTREE_SIZE: u64 = 1 << SUBTREE_LEVEL;
/// The number of events that one path hashes at most.
pub(super) const MAX_HASHED_EVENT_COUNT: u64 = 2 * SUBTREE_SIZE;

/// Returns the roots of the complete subtrees of `tree`, which has `size` leaves.
pub(super) fn list_subtree_roots(tree: &MemoryTree, size: u64) -> Vec<Hash> {
    let get_root =
        |index| tree.get_node(SUBTREE_LEVEL, index).unwrap_or_else(|never| match never {});
    (0..size / SUBTREE_SIZE).map(get_root).collect()
}

/// Returns the path of the event at `index`, or `None` if it does not lead to the header's root.
pub(super) fn build_event_path(block: &ExecutedBlock, index: u64) -> Option<Vec<Hash>> {
    let events = block.record.header.events;
    let mut tree = PartialTree {
        subtree_roots: &block.record.subtree_roots,
        subtrees: [index, events.size].map(|index| (index / SUBTREE_SIZE, Vec::new())),
    };
    block.visit_events(|index, event| {
        let subtree_index = u64::from(index) / SUBTREE_SIZE;
        if let Some((_, leaves)) =
            tree.subtrees.iter_mut().find(|subtree| subtree.0 == subtree_index)
        {
            leaves.push(event.compute_hash());
        }
    });
    let leaf = tree.get_node(0, index).ok().filter(|_| index < events.size)?;
    let path = prove_inclusion(&tree, index, events.size).ok()?;
    verify_inclusion(&leaf, index, &path, &events).is_ok().then_some(path)
}

struct PartialTree<'a> {
    subtree_roots: &'a [Hash],
    /// The index and the leaves of each subtree that was hashed.
    subtrees: [(u64, Vec<Hash>); 2],
}

/// The block or its record lacks a part of the tree that the header describes.
struct MissingNode;

impl NodeSource for PartialTree<'_> {
    type Error = MissingNode;

    fn get_node(&self, level: u8, index: u64) -> Result<Hash, MissingNode> {
        let (hashes, start, count) = match level.checked_sub(SUBTREE_LEVEL) {
            Some(level) => (self.subtree_roots, index << level, 1 << level),
            None => {
                let first = index << level;
                let subtree =
                    self.subtrees.iter().find(|subtree| subtree.0 == first / SUBTREE_SIZE);
                (&subtree.ok_or(MissingNode)?.1[..], first % SUBTREE_SIZE, 1 << level)
            }
        };
        let start = start as usize;
        hashes.get(start..start + count).map(compute_root).ok_or(MissingNode)
    }
}

#[cfg(test)]
mod tests {
    use zledger_state::{BlockResults, CommandResult};
    use zledger_types::{Block, BlockHeader, Command, Control, RegionId};

    use super::*;
    use crate::history::BlockRecord;

    fn create_stored_block(event_count: u64) -> (ExecutedBlock, MemoryTree) {
        let commands = (0..event_count).map(Control::SetReadableCheckpoint).map(Command::Control);
        let block = Block { commands: commands.collect(), ..Block::default() };
        let commands = vec![CommandResult::Applied; event_count as usize];
        let results = BlockResults { outcomes: Vec::new(), commands };
        let (tree, previous) = (results.build_tree(&block), Hash::default());
        let (region, events) = (RegionId(0), tree.head());
        let header = BlockHeader {
            region,
            height: 1,
            previous,
            time_ms: 0,
            is_signing_point: false,
            events,
        };
        (ExecutedBlock::new(block, BlockRecord::new(header, results, &tree), None), tree)
    }

    #[test]
    fn every_path_equals_that_of_the_whole_tree() {
        for size in [1, 2, 127, 128, 129, 256, 384, 3 * 128 + 77, 5 * 128 + 1] {
            let (block, tree) = create_stored_block(size);
            for index in 0..size {
                let Ok(expected) = prove_inclusion(&tree, index, size);
                assert_eq!(build_event_path(&block, index), Some(expected), "{index} of {size}");
            }
        }
    }

    #[test]
    fn a_rewritten_block_or_record_has_no_path() {
        let edits: [fn(&mut ExecutedBlock); _] = [
            |block| block.block.commands.swap(1, 2),
            |block| _ = block.block.commands.pop(),
            |block| block.record.subtree_roots[1] = Hash::default(),
            |block| block.record.subtree_roots.clear(),
        ];
        for edit in edits {
            let (mut block, _) = create_stored_block(300);
            edit(&mut block);
            assert_eq!(build_event_path(&block, 0), None);
        }
    }
}
