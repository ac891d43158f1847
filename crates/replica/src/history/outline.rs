//! Reads one event of a large stored block, without reading, decoding or hashing the others.
//!
//! The activity indexer or the first read leaves an [`Outline`] of such a block in memory: the
//! verified header, the upper levels of the events' tree, and the bytes that each subtree's events
//! are derived from. A later read decodes only those bytes, as an [`Excerpt`], and compares the root
//! of its events with that subtree's. The offsets are therefore only hints, and every served event
//! leads to the header.
//!
//! Nothing here reports a rewritten block. It returns `None`, and the caller reads the whole block.

use std::io;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use serde::Serialize;
use serde::de::DeserializeOwned;
use zledger_merkle::{MemoryTree, NodeSource, compute_root, prove_inclusion};
use zledger_state::BlockResults;
use zledger_storage::TreeFile;
use zledger_types::encoding::Format;
use zledger_types::{
    Block, BlockHeader, Command, Event, Hash, Position, REQUESTS_PER_FRAME, ReplicaSignature,
    Request, Signer, compute_event_leaves,
};

use super::block::describe_invalid_root;
use super::block_files::PREFIX_SIZE;
use super::event_source::estimate_decoded_bytes;
use super::{ExecutedBlock, History, event_path};

pub(super) const SUBTREE_SIZE: u32 = event_path::SUBTREE_SIZE as u32;
// The requests of a subtree are one frame of a compressed block.
const _: () = assert!(SUBTREE_SIZE as usize == REQUESTS_PER_FRAME);
const OMITTED_LEVEL_COUNT: usize = zledger_storage::OMITTED_LEVEL_COUNT as usize;
/// A smaller payload has at most about as many transfers as an excerpt.
const MIN_PAYLOAD_BYTES: usize = 8 << 10;
/// A block with fewer requests gets its outline only from a lookup.
const MIN_PREPARED_REQUEST_COUNT: usize = 2 * SUBTREE_SIZE as usize;
/// A subtree takes about 120 bytes, so the outlines take 16 MB and cover up to 13 million events.
pub(super) const MAX_OUTLINE_WEIGHT: usize = 1 << 17;
/// The fixed memory of an outline, in units of one subtree.
const OUTLINE_WEIGHT: usize = 8;
const COMMANDS_PER_WEIGHT: usize = 15;

/// Consecutive requests or commands, and their results.
struct Items {
    count: u32,
    payload_bytes: Range<u32>,
    record_bytes: Range<u32>,
}

/// The fewest items that have all events of one subtree.
struct Subtree {
    /// The index of the items' first event, which can precede the subtree.
    first_index: u32,
    requests: Items,
    commands: Items,
    /// The index of the first of `commands` in the block.
    first_command_index: u32,
}

/// The location of one command in the payload.
struct CommandLocation {
    offset: u32,
    /// Whether it ends with a release plan, which no event depends on.
    has_plan: bool,
}

pub(super) struct Outline {
    header: BlockHeader,
    payload_size: usize,
    has_compressed_requests: bool,
    record_size: u32,
    subtrees: Vec<Subtree>,
    commands: Vec<CommandLocation>,
    /// Its leaves are the roots of the subtrees, and its root is that in `header`.
    upper_tree: MemoryTree,
    /// The siblings of the header and of its ancestors on the levels that the header tree omits.
    /// Computing them reads 15 records, which are large beside a large block.
    header_siblings: [OnceLock<Hash>; OMITTED_LEVEL_COUNT],
    /// Made on demand, and only once.
    signature: OnceLock<ReplicaSignature>,
}

/// Returns the offset of each of `items`, and the end of the last, in an encoding in which `prefix`
/// and then their count follow the offset `start`.
fn list_offsets<T: Serialize>(start: u32, prefix: impl Serialize, items: &[T]) -> Option<Vec<u32>> {
    let mut offset = start.checked_add(compute_size(&(prefix, items.len()))?)?;
    let mut offsets = vec![offset];
    for item in items {
        offset = offset.checked_add(compute_size(item)?)?;
        offsets.push(offset);
    }
    Some(offsets)
}

fn compute_size(value: &impl Serialize) -> Option<u32> {
    postcard::serialized_size(value).ok()?.try_into().ok()
}

fn take_value<T: DeserializeOwned>(input: &mut &[u8]) -> Option<T> {
    let value;
    (value, *input) = postcard::take_from_bytes(input).ok()?;
    Some(value)
}

fn decode_items<T: DeserializeOwned>(mut input: &[u8], count: u32) -> Option<Vec<T>> {
    (0..count).map(|_| take_value(&mut input)).collect()
}

impl CommandLocation {
    /// Decodes the command without its plan. `payload` is the part from `payload_offset` on.
    fn decode_command(&self, (payload, payload_offset): (&[u8], u32)) -> Option<Command> {
        let input = &mut payload.get((self.offset - payload_offset) as usize..)?;
        if !self.has_plan {
            return take_value(input);
        }
        let (_variant_index, peer, outcomes): (u32, _, _) = take_value(input)?;
        Some(Command::DeliverOutcomes(peer, outcomes))
    }
}

impl Items {
    fn new(indexes: Range<usize>, payload_offsets: &[u32], record_offsets: &[u32]) -> Self {
        Self {
            count: indexes.len() as u32,
            payload_bytes: payload_offsets[indexes.start]..payload_offsets[indexes.end],
            record_bytes: record_offsets[indexes.start]..record_offsets[indexes.end],
        }
    }

    fn decode_results<T: DeserializeOwned>(
        &self,
        (record, record_offset): (&[u8], u32),
    ) -> Option<Vec<T>> {
        let offset = self.record_bytes.start.saturating_sub(record_offset);
        decode_items(record.get(offset as usize..).unwrap_or_default(), self.count)
    }
}

impl Outline {
    /// Returns `None` if the block is small, or its record contradicts its header. The caller must
    /// verify that header.
    fn new(executed: &ExecutedBlock) -> Option<Self> {
        let ExecutedBlock { block, record, request_frame_offsets, .. } = executed;
        let (header, results, start) = (record.header, &record.results, PREFIX_SIZE as u32);
        let request_count = block.requests.len();
        let has_compressed_requests = !request_frame_offsets.is_empty();
        let requests = if has_compressed_requests {
            let get_offset =
                |index: usize| request_frame_offsets[index.div_ceil(REQUESTS_PER_FRAME)];
            (0..=request_count).map(get_offset).collect()
        } else {
            list_offsets(start, (block.time_ms, block.is_signing_point), &block.requests)?
        };
        let commands = list_offsets(requests[request_count], (), &block.commands)?;
        let payload_size = commands[block.commands.len()] as usize;
        (payload_size >= MIN_PAYLOAD_BYTES).then_some(())?;
        let outcomes = list_offsets(start, header, &results.outcomes)?;
        let command_results = list_offsets(outcomes[request_count], (), &results.commands)?;
        let record_size =
            command_results.last()?.checked_add(compute_size(&record.subtree_roots)?)?;
        let mut roots = record.subtree_roots.clone();
        // The index of each command's first event, and the number of events.
        let starts = results.list_command_starts(block);
        let event_count = starts[block.commands.len()];
        (u64::from(event_count) == header.events.size).then_some(())?;
        (roots.len() == (event_count / SUBTREE_SIZE) as usize).then_some(())?;
        let last_leaves =
            results.list_leaves(block, event_count - event_count % SUBTREE_SIZE..event_count);
        roots.extend((!last_leaves.is_empty()).then(|| compute_root(&last_leaves)));
        let upper_tree = MemoryTree::from_leaves(roots);
        (upper_tree.head().root == header.events.root).then_some(())?;
        let create_subtree = |start: u32| {
            let end = event_count.min(start + SUBTREE_SIZE);
            let [first, last] = [start, end].map(|index| request_count.min(index as usize));
            let first_command = starts[1..].partition_point(|&next| next <= start);
            let end_command = starts.partition_point(|&index| index < end);
            let command_indexes = first_command..end_command.max(first_command);
            Subtree {
                first_index: start.min(starts[first_command]),
                requests: Items::new(first..last, &requests, &outcomes),
                first_command_index: first_command as u32,
                commands: Items::new(command_indexes, &commands, &command_results),
            }
        };
        let subtrees =
            (0..event_count).step_by(SUBTREE_SIZE as usize).map(create_subtree).collect();
        let locate_command = |(command, &offset)| CommandLocation {
            offset,
            has_plan: matches!(command, &Command::DeliverPlannedOutcomes(..)),
        };
        let commands = block.commands.iter().zip(&commands).map(locate_command).collect();
        let (header_siblings, signature) = Default::default();
        Some(Self {
            header,
            payload_size,
            has_compressed_requests,
            record_size,
            subtrees,
            commands,
            upper_tree,
            header_siblings,
            signature,
        })
    }

    fn get_weight(&self) -> usize {
        OUTLINE_WEIGHT + self.subtrees.len() + self.commands.len() / COMMANDS_PER_WEIGHT
    }
}

impl Subtree {
    /// Returns the bytes of its items in the payload, and those of their results in the record.
    fn get_stored_bytes(&self) -> (Range<u32>, Range<u32>) {
        let first = if self.requests.count > 0 { &self.requests } else { &self.commands };
        let last = if self.commands.count > 0 { &self.commands } else { &self.requests };
        (
            first.payload_bytes.start..last.payload_bytes.end,
            first.record_bytes.start..last.record_bytes.end,
        )
    }
}

/// The header tree, with the nodes that one block's outline keeps.
struct HeaderNodes<'a>(&'a TreeFile, &'a Outline);

impl NodeSource for HeaderNodes<'_> {
    type Error = io::Error;

    fn get_node(&self, level: u8, index: u64) -> io::Result<Hash> {
        let Self(tree, outline) = self;
        let sibling = outline.header_siblings.get(usize::from(level));
        match sibling.filter(|_| index ^ 1 == (outline.header.height - 1) >> level) {
            None => tree.get_node(level, index),
            Some(sibling) if let Some(&node) = sibling.get() => Ok(node),
            Some(sibling) => tree.get_node(level, index).map(|node| *sibling.get_or_init(|| node)),
        }
    }
}

impl History {
    /// Returns the path of the header at `height` in the tree of `size` headers.
    pub(super) fn prove_header(&self, height: u64, size: u64) -> io::Result<Vec<Hash>> {
        let tree = &self.files.blocks.tree;
        match self.outlines.get(height) {
            Some(outline) => prove_inclusion(&HeaderNodes(tree, &outline), height - 1, size),
            None => prove_inclusion(tree, height - 1, size),
        }
    }

    pub(super) fn has_outline(&self, height: u64) -> bool {
        self.outlines.get(height).is_some()
    }

    /// Caches the outline of `block`, whose header is verified. Returns `false` if the block is small
    /// or contradicts its header.
    pub(super) fn add_outline(&self, block: &ExecutedBlock) -> bool {
        let Some(outline) = Outline::new(block) else { return false };
        let weight = outline.get_weight();
        self.outlines.insert(block.height(), Arc::new(outline), weight);
        true
    }

    /// Caches the outline of a verified `block` of many requests, so that the first lookups after an
    /// outage need not read its whole backlog.
    pub fn prepare_outline(&self, block: &ExecutedBlock) {
        if block.block.requests.len() >= MIN_PREPARED_REQUEST_COUNT && self.add_outline(block) {
            // This keeps the header's siblings. After an error, a proof reads them and reports it.
            _ = self.prove_header(block.height(), self.files.blocks.tree.len());
        }
    }

    /// Returns the verified subtree that has the event at `position`, and its estimated memory,
    /// unless the block has no outline or contradicts it.
    pub(super) fn read_excerpt(&self, position: Position) -> io::Result<Option<(Excerpt, usize)>> {
        let (height, subtree_index) = (position.height, position.index / SUBTREE_SIZE);
        let Some(outline) = self.outlines.get(height) else { return Ok(None) };
        let Some(subtree) = outline.subtrees.get(subtree_index as usize) else { return Ok(None) };
        let (Range { start, end }, results) = subtree.get_stored_bytes();
        let range = start as usize..end as usize;
        let payload = self.log.read_payload_range(height, outline.payload_size, range)?;
        let (end_distance, size) = (outline.record_size - results.start, results.len() as u32);
        let record = self.files.blocks.records.read_part(height - 1, end_distance, size)?;
        let excerpt =
            Excerpt::decode(outline, subtree_index, (&payload, start), (&record, results.start));
        Ok(excerpt.map(|excerpt| {
            let byte_count = estimate_decoded_bytes(&excerpt.block, payload.len());
            (excerpt, byte_count)
        }))
    }
}

/// The verified events of one subtree.
pub(crate) struct Excerpt {
    outline: Arc<Outline>,
    /// The verified events. The items can have further ones.
    indexes: Range<u32>,
    /// The index of the items' first event.
    first_index: u32,
    block: Block,
    results: BlockResults,
    tree: MemoryTree,
}

impl Excerpt {
    fn decode(
        outline: Arc<Outline>,
        subtree_index: u32,
        payload: (&[u8], u32),
        record: (&[u8], u32),
    ) -> Option<Self> {
        let subtree = &outline.subtrees[subtree_index as usize];
        let requests = match subtree.requests.count {
            count @ 1.. if outline.has_compressed_requests => {
                Block::read_request_frame(&mut { payload.0 }, count as usize)?
            }
            count => decode_items(payload.0, count)?,
        };
        let outcomes = subtree.requests.decode_results(record)?;
        let locations = outline.commands[subtree.first_command_index as usize..].iter();
        let commands =
            locations.take(subtree.commands.count as usize).map(|it| it.decode_command(payload));
        let commands = commands.collect::<Option<_>>()?;
        let command_results = subtree.commands.decode_results(record)?;
        let block = Block { requests, commands, ..Block::default() };
        let results = BlockResults { outcomes, commands: command_results };
        let (start, first_index) = (subtree_index * SUBTREE_SIZE, subtree.first_index);
        let indexes = start..(start + SUBTREE_SIZE).min(outline.header.events.size as u32);
        let tree =
            MemoryTree::from_leaves(results.list_leaves_from(&block, first_index, indexes.clone()));
        let (head, root) = (tree.head(), outline.upper_tree.get_leaves()[subtree_index as usize]);
        ((head.size, head.root) == (indexes.len() as u64, root)).then_some(Self {
            outline,
            indexes,
            first_index,
            block,
            results,
            tree,
        })
    }

    pub fn get_header(&self) -> &BlockHeader {
        &self.outline.header
    }

    pub fn get_request(&self, index: u32) -> Option<&Request> {
        self.block.requests.get(self.get_offset(index)?)
    }

    pub fn get_event(&self, index: u32) -> io::Result<Event<'_>> {
        let event = self.get_offset(index).and_then(|it| self.results.get_event(&self.block, it));
        event.ok_or_else(|| self.create_index_error(index))
    }

    /// Returns the event at `index` in the form that evidence needs, and its audit path.
    pub fn prove_event(&self, index: u32) -> io::Result<(Event<'static>, Vec<Hash>)> {
        self.get_offset(index).ok_or_else(|| self.create_index_error(index))?;
        let offset = index - self.indexes.start;
        let mut events =
            self.results.list_proven_events_from(&self.block, self.first_index, index..index + 1);
        let leaf = self.tree.get_leaves()[offset as usize];
        if compute_event_leaves(&events, index) != Ok(vec![leaf]) {
            return Err(io::Error::other(describe_invalid_root(self.get_header().height)));
        }
        let upper_tree = &self.outline.upper_tree;
        let Ok(mut path) = prove_inclusion(&self.tree, offset.into(), self.indexes.len() as u64);
        let Ok(upper_path) =
            prove_inclusion(upper_tree, (index / SUBTREE_SIZE).into(), upper_tree.head().size);
        path.extend(upper_path);
        Ok((events.remove(0).into_owned(), path))
    }

    pub fn sign_header(&self, signer: &Signer) -> ReplicaSignature {
        *self.outline.signature.get_or_init(|| signer.sign(self.get_header().compute_hash()))
    }

    /// Returns the offset among the items' events of a verified event.
    fn get_offset(&self, index: u32) -> Option<usize> {
        self.indexes.contains(&index).then(|| (index - self.first_index) as usize)
    }

    fn create_index_error(&self, index: u32) -> io::Error {
        io::Error::other(format!("event {index} is outside the excerpt of {:?}", self.indexes))
    }
}
