//! An executed block, and the evidence that can be made from it.

use std::borrow::Cow;
use std::ops::Range;
use std::sync::OnceLock;

use serde::{Deserialize, Serialize};
use zledger_consensus::Entry;
use zledger_merkle::{MemoryTree, prove_range};
use zledger_state::BlockResults;
use zledger_types::encoding::{DecodeError, Format, Tag};
use zledger_types::{Block, BlockHeader, Command, Event, Hash, Receipt, ReplicaSignature, Signer};

/// What is stored about a block besides its log entry.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct BlockRecord {
    pub header: BlockHeader,
    pub results: BlockResults,
}

impl Format for BlockRecord {
    const TAG: Tag = Tag::BlockRecord;
}

/// Returns the block in `entry`.
pub(crate) fn decode_block(entry: &Entry) -> Result<Block, DecodeError> {
    if entry.payload.is_empty() { Ok(Block::default()) } else { Block::decode(&entry.payload) }
}

#[derive(Debug)]
pub(crate) struct ExecutedBlock {
    pub block: Block,
    pub record: BlockRecord,
    /// Built on demand for a block that was read from disk.
    tree: OnceLock<MemoryTree>,
    /// Made on demand, so that only a replica that answers for the block signs it, and only once.
    signature: OnceLock<ReplicaSignature>,
}

impl ExecutedBlock {
    pub fn new(block: Block, record: BlockRecord, tree: Option<MemoryTree>) -> Self {
        let tree = tree.map_or_else(OnceLock::new, OnceLock::from);
        Self { block, record, tree, signature: OnceLock::new() }
    }

    pub fn height(&self) -> u64 {
        self.record.header.height
    }

    /// Returns the cost of executing or caching the block, in units of one transfer.
    pub fn get_weight(&self) -> usize {
        const EMPTY_BLOCK_WEIGHT: usize = 8;
        let requests = self.block.requests.iter().map(|request| request.get_weight());
        let commands = self.block.commands.iter().map(Command::get_weight);
        EMPTY_BLOCK_WEIGHT + requests.chain(commands).sum::<usize>()
    }

    /// Calls `visit` with the index of each event and the event.
    pub fn visit_events<'a>(&'a self, mut visit: impl FnMut(u32, Event<'a>)) {
        let mut index = 0;
        self.record.results.visit_events(&self.block, |event| {
            visit(index, event);
            index += 1;
        });
    }

    pub fn get_event(&self, index: u32) -> Event<'_> {
        if let Some(request) = self.block.requests.get(index as usize) {
            let outcome = self.record.results.outcomes[index as usize];
            return Event::Request { request: Cow::Borrowed(request), outcome };
        }
        let mut found = None;
        self.visit_events(|current, event| {
            if current == index {
                found = Some(event);
            }
        });
        found.unwrap_or_else(|| panic!("block {} has no event {index}", self.height()))
    }

    pub fn get_tree(&self) -> &MemoryTree {
        self.tree.get_or_init(|| {
            let tree = self.record.results.build_tree(&self.block);
            assert_eq!(tree.head(), self.record.header.events, "a stored block changed");
            tree
        })
    }

    pub fn prove_events(&self, indexes: Range<u32>) -> Vec<Hash> {
        let range = indexes.start.into()..indexes.end.into();
        let Ok(proof) = prove_range(self.get_tree(), range, self.record.header.events.size);
        proof
    }

    pub fn create_receipt(&self, indexes: Range<u32>, signer: &Signer) -> Receipt {
        let header = self.record.header;
        Receipt {
            header,
            signature: *self.signature.get_or_init(|| signer.sign(header.compute_hash())),
            first_index: indexes.start,
            events: indexes.clone().map(|index| self.get_event(index).into_owned()).collect(),
            proof: self.prove_events(indexes),
        }
    }
}
