//! The part of a block's execution that needs no state, and so can run on another thread.
//!
//! Nearly every delivered hold is credited, so the tree of events is mostly known in advance. The
//! prediction only saves hashing: execution reuses a leaf of a hold that it did credit, and a node
//! whose children are unchanged. See `journal/drain-cost.md`.

use zledger_merkle::{Hash, MemoryTree, hash_leaf};
use zledger_types::encoding::Format;
use zledger_types::{Block, Command, DecisionBatch, Event};

use crate::results::{create_request_event, visit_command_events};
use crate::{BlockResults, CommandResult};

/// A block, and the tree that it has if every command is applied and every hold is credited.
#[derive(Debug)]
pub struct PreparedBlock {
    block: Block,
    /// Only the leaves of credits are real. The others keep those at their probable indexes.
    tree: MemoryTree,
    /// The index of each command's first leaf in `tree`.
    first_indexes: Vec<usize>,
}

impl PreparedBlock {
    /// Hashes the credits that `block` predicts.
    pub fn new(block: Block) -> Self {
        let weight = block.commands.iter().map(Command::get_weight).sum::<usize>();
        let mut hasher = EventHasher::with_capacity(block.requests.len() + weight);
        hasher.push_placeholders(block.requests.len());
        let predict_command = |command: &Command| {
            let first_index = hasher.leaves.len();
            match command {
                Command::DeliverPackedHolds(_, packed) if packed.has_shared_leaf() => {
                    hasher.push_placeholders(command.get_weight());
                }
                Command::DeliverHolds(..) | Command::DeliverPackedHolds(..) => {
                    let result = CommandResult::Decided(Vec::new());
                    visit_command_events((command, &result), &mut |event| {
                        hasher.push_event(&event)
                    });
                }
                _ if let Some((_, channel_batch)) = command.get_outcomes()
                    && channel_batch.is_valid() =>
                {
                    // Without the refunded transfers, only the releases are visited.
                    let result = CommandResult::Resolved(Vec::new());
                    visit_command_events((command, &result), &mut |_| hasher.push_placeholders(1));
                    hasher.push_placeholders(channel_batch.refusals.len());
                }
                _ => hasher.push_placeholders(1),
            }
            first_index
        };
        let first_indexes = block.commands.iter().map(predict_command).collect();
        Self { tree: MemoryTree::from_leaves(hasher.leaves), first_indexes, block }
    }

    /// Returns the block.
    pub fn get_block(&self) -> &Block {
        &self.block
    }

    /// Returns the block, and frees the prediction.
    pub fn into_block(self) -> Block {
        self.block
    }

    /// Returns the same tree as [`BlockResults::build_tree`].
    pub(crate) fn build_tree(&self, results: &BlockResults) -> MemoryTree {
        let predicted = self.tree.get_leaves();
        let mut hasher = EventHasher::with_capacity(predicted.len());
        for (request, &outcome) in self.block.requests.iter().zip(&results.outcomes) {
            hasher.push_event(&create_request_event(request, outcome));
        }
        let pairs = self.block.commands.iter().zip(&results.commands);
        for (pair, &(mut index)) in pairs.zip(&self.first_indexes) {
            if let (Command::DeliverPackedHolds(_, packed), CommandResult::Decided(refusals)) = pair
                && let Some(batch) =
                    packed.create_decision_batch(hasher.leaves.len() as u32, refusals)
            {
                hasher.push_shared_leaf(&batch, packed.get_holds().transfers.len());
                continue;
            }
            visit_command_events(pair, &mut |event| {
                match event {
                    Event::Decision { refusal: None, .. } => {
                        hasher.leaves.push(predicted[index]);
                    }
                    _ => hasher.push_event(&event),
                }
                index += 1;
            });
        }
        MemoryTree::from_similar_tree(hasher.leaves, &self.tree)
    }
}

/// Collects the leaves of events.
pub(crate) struct EventHasher {
    pub leaves: Vec<Hash>,
    buffer: Vec<u8>,
}

impl EventHasher {
    pub fn with_capacity(event_count: usize) -> Self {
        Self { leaves: Vec::with_capacity(event_count), buffer: Vec::new() }
    }

    #[inline]
    pub fn push_event(&mut self, event: &Event<'_>) {
        self.buffer.clear();
        event.encode_into(&mut self.buffer);
        self.leaves.push(hash_leaf(&self.buffer));
    }

    pub fn push_shared_leaf(&mut self, batch: &DecisionBatch, count: usize) {
        self.leaves.resize(self.leaves.len() + count, batch.compute_hash());
    }

    fn push_placeholders(&mut self, count: usize) {
        self.leaves.resize(self.leaves.len() + count, Hash::default());
    }
}
