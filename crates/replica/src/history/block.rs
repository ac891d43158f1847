//! An executed block, and the evidence that can be made from it.

use std::borrow::Cow;
use std::fmt::Display;
use std::io;
use std::ops::Range;
use std::sync::OnceLock;

use serde::{Deserialize, Serialize};
use zledger_consensus::Entry;
use zledger_merkle::{MemoryTree, prove_range};
use zledger_state::BlockResults;
use zledger_types::encoding::{DecodeError, Format, Tag};
use zledger_types::{
    Administration, Block, BlockHeader, Command, Event, Hash, PackedHolds, ProtocolVersion,
    QuarantineKind, Receipt, ReplicaSignature, Request, Signer, Transfer, compute_event_leaves,
};

use super::event_path;
use crate::health::create_quarantine_error;

/// What is stored about a block besides its log entry.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct BlockRecord {
    pub header: BlockHeader,
    pub results: BlockResults,
    /// See [`event_path`].
    pub subtree_roots: Vec<Hash>,
}

impl BlockRecord {
    /// `tree` is that of `header.events`.
    pub fn new(header: BlockHeader, results: BlockResults, tree: &MemoryTree) -> Self {
        let subtree_roots = event_path::list_subtree_roots(tree, header.events.size);
        Self { header, results, subtree_roots }
    }
}

impl Format for BlockRecord {
    const TAG: Tag = Tag::BlockRecord;
}

/// Returns the block in `entry`.
pub fn decode_block(entry: &Entry) -> io::Result<Block> {
    if entry.payload.is_empty() {
        return Ok(Block::default());
    }
    Block::decode(&entry.payload).map_err(|error| match error {
        DecodeError::Version { .. } => error.into(),
        _ => create_rewritten_block_error(entry.index, error),
    })
}

/// Fails if a new transfer in the block at `height` has only the digest of its details, which leaves
/// every hash unchanged. `settings` are those before the block, or later ones. Release 0.4 executed
/// such blocks, so before version 5 only the auditor's replay reports them.
pub fn require_open_details(
    block: &Block,
    height: u64,
    settings: &Administration,
) -> io::Result<()> {
    if settings.protocol_version < ProtocolVersion::V5 || height <= settings.version_5_height {
        return Ok(());
    }
    let requested = block.requests.iter().filter_map(|request| match request {
        Request::Transfer(transfer) => Some(transfer),
        _ => None,
    });
    let delivered =
        block.commands.iter().filter_map(Command::get_holds).flat_map(|it| &it.1.transfers);
    match requested.chain(delivered).find(|transfer| transfer.has_concealed_details()) {
        Some(Transfer { id, .. }) => Err(create_rewritten_block_error(
            height,
            format_args!("the details of transfer {id} were replaced by their digest"),
        )),
        None => Ok(()),
    }
}

/// Returns the error for a block that has valid checksums but is not the one that was committed.
pub(crate) fn create_rewritten_block_error(height: u64, cause: impl Display) -> io::Error {
    let cause = format!("the stored block {height} was rewritten: {cause}");
    create_quarantine_error(QuarantineKind::RewrittenBlock, cause)
}

pub(super) fn describe_invalid_root(height: u64) -> String {
    format!(
        "block {height} has a batch of holds whose transfer root is not that of its transfers, so \
         its decisions cannot be proven"
    )
}

#[derive(Debug)]
pub(crate) struct ExecutedBlock {
    pub block: Block,
    pub record: BlockRecord,
    /// See [`Block::list_request_frame_offsets`].
    pub(super) request_frame_offsets: Vec<u32>,
    /// Built on demand for a block that was read from disk. `None` if it has another root.
    tree: OnceLock<Option<MemoryTree>>,
    /// Made on demand, so that only a replica that answers for the block signs it, and only once.
    signature: OnceLock<ReplicaSignature>,
}

impl ExecutedBlock {
    pub fn new(block: Block, record: BlockRecord, tree: Option<MemoryTree>) -> Self {
        let tree = tree.map_or_else(OnceLock::new, |tree| Some(tree).into());
        Self { block, record, request_frame_offsets: Vec::new(), tree, signature: OnceLock::new() }
    }

    /// Joins a log entry with its encoded [`BlockRecord`].
    pub fn decode(entry: &Entry, record: &[u8]) -> io::Result<Self> {
        let height = entry.index;
        let record = BlockRecord::decode(record)
            .map_err(|error| create_rewritten_block_error(height, error))?;
        let block = decode_block(entry)?;
        let shape =
            (record.header.height, record.results.outcomes.len(), record.results.commands.len());
        if shape != (height, block.requests.len(), block.commands.len()) {
            return Err(create_rewritten_block_error(
                height,
                "its results are those of another block",
            ));
        }
        let request_frame_offsets = Block::list_request_frame_offsets(&entry.payload);
        Ok(Self { request_frame_offsets, ..Self::new(block, record, None) })
    }

    /// Frees the decoded holds and the tree of a drain's block, which are rarely read again and can
    /// be rebuilt. The next block then reuses that memory while it is still in the CPU cache.
    pub fn free_drain_data(&mut self) {
        let mut has_shared_leaves = false;
        for command in &mut self.block.commands {
            if let Command::DeliverPackedHolds(_, packed) = command {
                has_shared_leaves |= packed.has_shared_leaf();
                packed.free_decoded_holds();
            }
        }
        // The receipts of requests need the tree.
        if has_shared_leaves && self.block.requests.is_empty() {
            self.tree.take();
        }
    }

    pub fn height(&self) -> u64 {
        self.record.header.height
    }

    /// Returns the cost of executing the block, in units of one transfer.
    pub fn get_weight(&self) -> usize {
        const EMPTY_BLOCK_WEIGHT: usize = 8;
        let requests = self.block.requests.iter().map(|request| request.get_weight());
        let commands = self.block.commands.iter().map(Command::get_weight);
        EMPTY_BLOCK_WEIGHT + requests.chain(commands).sum::<usize>()
    }

    /// Returns the number of events that have a leaf of their own.
    pub fn count_unshared_leaves(&self) -> usize {
        let shared = self.list_packed_holds().filter(|packed| packed.has_shared_leaf());
        let shared_count = shared.map(PackedHolds::get_transfer_count).sum();
        (self.record.header.events.size as usize).saturating_sub(shared_count)
    }

    /// Returns the memory that the decoded block occupies, in units of one transfer.
    pub fn estimate_memory_weight(&self) -> usize {
        /// A head's counters for one currency and channel encode to as few as 11 bytes, and
        /// occupy as much memory as a transfer.
        const CONTROL_BYTES_PER_UNIT: usize = 8;
        let control_sizes = self.block.commands.iter().map(|command| match command {
            Command::Control(control) => Event::Control(Cow::Borrowed(control)).encode().len(),
            _ => 0,
        });
        self.get_weight()
            + control_sizes.sum::<usize>() / CONTROL_BYTES_PER_UNIT
            + self.count_details_bytes() / size_of::<Transfer>()
    }

    /// Returns the total length of the details in the block and in its refunds.
    pub fn count_details_bytes(&self) -> usize {
        let results = self.record.results.commands.iter();
        let refunds = results.flat_map(|result| {
            let runs = result.get_runs().iter().flat_map(|run| &run.refunded);
            result.get_resolution().into_iter().flat_map(|(refunded, _)| refunded).chain(runs)
        });
        self.block.count_details_bytes() + refunds.map(Transfer::count_details_bytes).sum::<usize>()
    }

    /// Calls `visit` with the index of each event and the event.
    pub fn visit_events<'a>(&'a self, mut visit: impl FnMut(u32, Event<'a>)) {
        let mut index = 0;
        self.record.results.visit_events(&self.block, |event| {
            visit(index, event);
            index += 1;
        });
    }

    pub fn get_event(&self, index: u32) -> io::Result<Event<'_>> {
        let event = self.record.results.get_event(&self.block, index as usize);
        event.ok_or_else(|| self.create_mismatch_error())
    }

    /// Returns the events at `indexes` in the form that evidence needs. See
    /// [`BlockResults::list_proven_events`].
    pub fn list_proven_events(&self, indexes: Range<u32>) -> io::Result<Vec<Event<'static>>> {
        if !self.may_share_leaves(&indexes) {
            return indexes.map(|index| self.get_event(index).map(Event::into_owned)).collect();
        }
        let events = self.record.results.list_proven_events(&self.block, indexes.clone());
        if events.len() != indexes.len() {
            return Err(self.create_mismatch_error());
        }
        Ok(events.into_iter().map(Event::into_owned).collect())
    }

    /// Like [`Self::list_proven_events`], but fails if a batch proof does not lead to its leaf.
    ///
    /// That is no corruption: every replica has the same wrong root, so the error stops none.
    pub fn list_verified_events(&self, indexes: Range<u32>) -> io::Result<Vec<Event<'static>>> {
        let events = self.list_proven_events(indexes.clone())?;
        if self.may_share_leaves(&indexes)
            && compute_event_leaves(&events, indexes.start)
                != Ok(self.record.results.list_leaves(&self.block, indexes))
        {
            return Err(io::Error::other(describe_invalid_root(self.height())));
        }
        Ok(events)
    }

    /// Logs an error if a leader has stored a root that is not that of its batch's transfers.
    pub fn report_invalid_roots(&self) {
        if self.list_packed_holds().any(|packed| !packed.has_valid_root()) {
            tracing::error!("{}", describe_invalid_root(self.height()));
        }
    }

    fn may_share_leaves(&self, indexes: &Range<u32>) -> bool {
        indexes.end as usize > self.block.requests.len()
            && self.list_packed_holds().any(PackedHolds::has_shared_leaf)
    }

    fn list_packed_holds(&self) -> impl Iterator<Item = &PackedHolds> {
        self.block.commands.iter().filter_map(|command| match command {
            Command::DeliverPackedHolds(_, packed) => Some(&**packed),
            _ => None,
        })
    }

    /// Returns whether every event is known to match the header.
    pub fn has_tree(&self) -> bool {
        matches!(self.tree.get(), Some(Some(_)))
    }

    /// Returns the tree of the events, if it has the root in the header.
    pub fn get_tree(&self) -> io::Result<&MemoryTree> {
        let build_tree = || {
            let tree = self.record.results.build_tree(&self.block);
            (tree.head() == self.record.header.events).then_some(tree)
        };
        (self.tree.get_or_init(build_tree).as_ref()).ok_or_else(|| self.create_mismatch_error())
    }

    /// Compares the block's `time_ms` and `is_sealed` with its header. `previous_time_ms` is that
    /// of the previous header, or 0.
    pub fn verify_time_and_seal(&self, previous_time_ms: u64) -> io::Result<()> {
        let (block, header) = (&self.block, &self.record.header);
        let time_ms = previous_time_ms.max(block.time_ms);
        if (header.time_ms, header.is_signing_point) != (time_ms, block.is_signing_point) {
            let cause = "its time or its seal does not match its header";
            return Err(create_rewritten_block_error(self.height(), cause));
        }
        Ok(())
    }

    /// Returns the audit path of one event. It hashes only a small part of a stored block.
    pub fn prove_event(&self, index: u32) -> io::Result<Vec<Hash>> {
        if self.tree.get().is_some() {
            return self.prove_events(index..index + 1);
        }
        event_path::build_event_path(self, index.into()).ok_or_else(|| self.create_mismatch_error())
    }

    fn create_mismatch_error(&self) -> io::Error {
        create_rewritten_block_error(self.height(), "its events do not match its header")
    }

    fn prove_events(&self, indexes: Range<u32>) -> io::Result<Vec<Hash>> {
        let range = indexes.start.into()..indexes.end.into();
        let Ok(proof) = prove_range(self.get_tree()?, range, self.record.header.events.size);
        Ok(proof)
    }

    /// Creates a receipt for each of `ranges`. A few single events do not need the whole tree.
    pub fn create_receipts(
        &self,
        ranges: &[Range<u32>],
        signer: &Signer,
    ) -> io::Result<Vec<Receipt>> {
        let header = self.record.header;
        let is_sparse =
            ranges.len() as u64 * event_path::MAX_HASHED_EVENT_COUNT < header.events.size;
        let create_receipt = |indexes: Range<u32>| {
            let proof = if is_sparse && indexes.len() == 1 {
                self.prove_event(indexes.start)?
            } else {
                self.prove_events(indexes.clone())?
            };
            Ok(Receipt {
                header,
                proof,
                signature: *self.signature.get_or_init(|| signer.sign(header.compute_hash())),
                first_index: indexes.start,
                events: self.list_verified_events(indexes)?,
            })
        };
        ranges.iter().cloned().map(create_receipt).collect()
    }
}
