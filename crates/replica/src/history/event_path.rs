//! The audit path of one event in a stored block, without hashing the whole block again.
//!
//! A block's record keeps the root of each complete subtree of [`SUBTREE_SIZE`] events, which
//! execution has computed anyway. A path then needs the leaves of at most two subtrees: that of the
//! event, and the incomplete last one.

use zledger_merkle::{MemoryTree, NodeSource, compute_root, prove_inclusion, verify_inclusion};
use zledger_types::Hash;

use super::ExecutedBlock;

const SUBTREE_LEVEL: u8 = 7;
pub(super) const SUBTREE_SIZE: u64 = 1 << SUBTREE_LEVEL;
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
    let hash_subtree = |subtree_index: u64| {
        let start = u32::try_from(subtree_index * SUBTREE_SIZE).unwrap_or(u32::MAX);
        let indexes = start..start.saturating_add(SUBTREE_SIZE as u32);
        (subtree_index, block.record.results.list_leaves(&block.block, indexes))
    };
    let mut subtree_indexes = vec![index / SUBTREE_SIZE, events.size / SUBTREE_SIZE];
    subtree_indexes.dedup();
    let tree = PartialTree {
        subtree_roots: &block.record.subtree_roots,
        subtrees: subtree_indexes.into_iter().map(hash_subtree).collect(),
    };
    let leaf = tree.get_node(0, index).ok().filter(|_| index < events.size)?;
    let path = prove_inclusion(&tree, index, events.size).ok()?;
    verify_inclusion(&leaf, index, &path, &events).is_ok().then_some(path)
}

struct PartialTree<'a> {
    subtree_roots: &'a [Hash],
    /// The index and the leaves of each subtree that was hashed.
    subtrees: Vec<(u64, Vec<Hash>)>,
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
    use std::io;
    use std::ops::Range;

    use zledger_state::{BlockResults, CommandResult};
    use zledger_types::encoding::Format;
    use zledger_types::*;

    use super::*;
    use crate::history::BlockRecord;

    fn create_stored_block(event_count: u64) -> (ExecutedBlock, MemoryTree) {
        let commands = (0..event_count).map(Control::SetReadableCheckpoint).map(Command::Control);
        let block = Block { commands: commands.collect(), ..Block::default() };
        let commands = vec![CommandResult::Applied; event_count as usize];
        store_block(block, commands)
    }

    fn store_block(block: Block, commands: Vec<CommandResult>) -> (ExecutedBlock, MemoryTree) {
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

    fn pack_holds(first_sequence: u64, count: u8) -> PackedHolds {
        let create_account = |region| AccountId::new(RegionId(region), BankId(1), 1).unwrap();
        let create_transfer = |id| Transfer {
            id: TransferId([id; 16]),
            debit_account: create_account(1),
            credit_account: create_account(0),
            amount: Amount::new(100).unwrap(),
            currency: "JPY".parse().unwrap(),
            reference: None,
            deadline_ms: None,
        };
        let transfers = (0..count).map(create_transfer).collect();
        let holds = HoldBatch { first_sequence, transfers, ..HoldBatch::default() };
        PackedHolds::new(holds).with_shared_leaf()
    }

    fn store_batches(batches: Vec<PackedHolds>) -> ExecutedBlock {
        let refusals = vec![Refusal { offset: 1, reason: Reason::AccountNotFound }];
        let results = vec![CommandResult::Decided(refusals); batches.len()];
        let create_command = |it: PackedHolds| Command::DeliverPackedHolds(RegionId(1), it.into());
        let commands = batches.into_iter().map(create_command).collect();
        store_block(Block { commands, ..Block::default() }, results).0
    }

    fn create_receipt(block: &ExecutedBlock, indexes: Range<u32>) -> io::Result<Receipt> {
        let key = SigningKey::from_bytes(&[1; 32]);
        let signer = Signer { ledger: Default::default(), region: RegionId(0), replica: 0, key };
        Ok(block.create_receipts(&[indexes], &signer)?.remove(0))
    }

    #[test]
    fn receipts_of_shared_leaves_are_valid_with_and_without_the_tree() {
        let block = store_batches(vec![pack_holds(0, 200), pack_holds(200, 100)]);
        for indexes in [0..1, 1..2, 199..200, 200..201, 299..300, 190..210, 0..300, 1..2] {
            let receipt = create_receipt(&block, indexes.clone()).unwrap();
            assert_eq!(receipt.events.len(), indexes.len());
            receipt.verify_events().unwrap();
        }
        assert!(block.has_tree());
    }

    #[test]
    fn wrong_transfer_root_fails_a_receipt_and_is_no_corruption() {
        let packed = pack_holds(0, 3);
        let root = compute_transfer_root(&packed.get_holds().transfers).0;
        let commands = vec![Command::DeliverPackedHolds(RegionId(1), packed.into())];
        let mut bytes = Block { commands, ..Block::default() }.encode();
        let offset = bytes.windows(root.len()).position(|window| window == root).unwrap();
        bytes[offset] ^= 1;
        let results = vec![CommandResult::Decided(Vec::new())];
        let (block, _) = store_block(Block::decode(&bytes).unwrap(), results);
        let error = create_receipt(&block, 1..2).unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::Other);
        assert!(error.to_string().contains("transfer root"), "{error}");
    }

    #[test]
    fn rewritten_batch_with_a_shared_leaf_has_no_path() {
        let mut block = store_batches(vec![pack_holds(0, 3)]);
        block.block.commands[0] = Command::DeliverPackedHolds(RegionId(1), pack_holds(1, 3).into());
        assert_eq!(build_event_path(&block, 0), None);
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
