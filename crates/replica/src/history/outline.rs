//! Reads one event of a large stored block, without reading, decoding or hashing the others.
//!
//! The first read of such a block leaves an [`Outline`] in memory: the verified header, the upper
//! levels of the events' tree, and the bytes that each subtree's events are derived from. A later
//! read decodes only those bytes, as an [`Excerpt`], and compares the root of its events with that
//! subtree's. The offsets are therefore only hints, and every served event leads to the header.
//!
//! Nothing here reports a rewritten block. It returns `None`, and the caller reads the whole block.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use zledger_merkle::{MemoryTree, NodeSource, compute_root, prove_inclusion};
use zledger_state::BlockResults;
use zledger_storage::TreeFile;
use zledger_types::encoding::Format;
use zledger_types::{
    Block, BlockHeader, Command, Event, Hash, ReplicaSignature, Request, Signer,
    compute_event_leaves,
};

use super::History;
use super::block::describe_invalid_root;
use super::block_files::PREFIX_SIZE;
use super::event_path;

const SUBTREE_SIZE: u32 = event_path::SUBTREE_SIZE as u32;
const OMITTED_LEVEL_COUNT: usize = zledger_storage::OMITTED_LEVEL_COUNT as usize;
/// A smaller payload has at most about as many transfers as an excerpt.
const MIN_PAYLOAD_BYTES: usize = 8 << 10;
/// A subtree takes about 120 bytes, so the outlines take 16 MB and cover up to 16 million events.
const MAX_CACHE_WEIGHT: usize = 1 << 17;
/// The fixed memory of an outline, in units of one subtree.
const OUTLINE_WEIGHT: usize = 8;
const COMMANDS_PER_WEIGHT: usize = 15;

/// Consecutive requests or commands, and their results.
struct Items {
    count: u32,
    payload_bytes: Range<u32>,
    record_offset: u32,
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

/// A decoded sequence. `offsets` has the start of each item, and the end of the last.
struct Sequence<T> {
    items: Vec<T>,
    offsets: Vec<u32>,
}

/// Takes a sequence from `input`, which is a suffix of `total_size` bytes.
fn take_sequence<T: DeserializeOwned>(input: &mut &[u8], total_size: usize) -> Option<Sequence<T>> {
    let count = take_value::<usize>(input).filter(|&count| count <= input.len())?;
    let (mut items, mut offsets) = (Vec::new(), Vec::new());
    loop {
        offsets.push(u32::try_from(total_size - input.len()).ok()?);
        if items.len() == count {
            return Some(Sequence { items, offsets });
        }
        items.push(take_value(input)?);
    }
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
            record_offset: record_offsets[indexes.start],
        }
    }

    fn decode_results<T: DeserializeOwned>(&self, record: &[u8]) -> Option<Vec<T>> {
        decode_items(record.get(self.record_offset as usize..)?, self.count)
    }
}

impl Outline {
    /// Parses the encodings of a [`Block`] and of its [`BlockRecord`](super::BlockRecord). The caller
    /// must verify the header.
    fn parse(payload: &[u8], record: &[u8]) -> Option<Self> {
        let input = &mut payload.get(PREFIX_SIZE..)?;
        let (_time_ms, _is_signing_point): (u64, bool) = take_value(input)?;
        let requests = take_sequence(input, payload.len())?;
        let commands = take_sequence(input, payload.len())?;
        let input = &mut record.get(PREFIX_SIZE..)?;
        let header: BlockHeader = take_value(input)?;
        let outcomes = take_sequence(input, record.len())?;
        let command_results = take_sequence(input, record.len())?;
        let mut roots: Vec<Hash> = take_value(input)?;
        let block =
            Block { requests: requests.items, commands: commands.items, ..Block::default() };
        let results = BlockResults { outcomes: outcomes.items, commands: command_results.items };
        let request_count = block.requests.len();
        (results.outcomes.len() == request_count).then_some(())?;
        (results.commands.len() == block.commands.len()).then_some(())?;
        // The index of each command's first event, and the number of events.
        let starts = results.list_command_starts(&block);
        let event_count = starts[block.commands.len()];
        (u64::from(event_count) == header.events.size).then_some(())?;
        (roots.len() == (event_count / SUBTREE_SIZE) as usize).then_some(())?;
        let last_leaves =
            results.list_leaves(&block, event_count - event_count % SUBTREE_SIZE..event_count);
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
                requests: Items::new(first..last, &requests.offsets, &outcomes.offsets),
                first_command_index: first_command as u32,
                commands: Items::new(command_indexes, &commands.offsets, &command_results.offsets),
            }
        };
        let subtrees =
            (0..event_count).step_by(SUBTREE_SIZE as usize).map(create_subtree).collect();
        let locate_command = |(command, &offset)| CommandLocation {
            offset,
            has_plan: matches!(command, &Command::DeliverPlannedOutcomes(..)),
        };
        let commands = block.commands.iter().zip(&commands.offsets).map(locate_command).collect();
        let (payload_size, signature) = (payload.len(), OnceLock::new());
        let header_siblings = Default::default();
        Some(Self {
            header,
            payload_size,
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
    fn get_payload_bytes(&self) -> Range<u32> {
        let first = if self.requests.count > 0 { &self.requests } else { &self.commands };
        let last = if self.commands.count > 0 { &self.commands } else { &self.requests };
        first.payload_bytes.start..last.payload_bytes.end
    }
}

/// The outlines that were built last.
#[derive(Default)]
pub(super) struct OutlineCache(Mutex<Outlines>);

#[derive(Default)]
struct Outlines {
    by_height: BTreeMap<u64, Arc<Outline>>,
    /// In the order of insertion.
    heights: VecDeque<u64>,
    weight: usize,
}

impl OutlineCache {
    fn get_outline(&self, height: u64) -> Option<Arc<Outline>> {
        self.0.lock().by_height.get(&height).cloned()
    }

    fn insert_outline(&self, outline: Outline) {
        let (outlines, height) = (&mut *self.0.lock(), outline.header.height);
        if outlines.by_height.contains_key(&height) {
            return;
        }
        outlines.weight += outline.get_weight();
        outlines.by_height.insert(height, Arc::new(outline));
        outlines.heights.push_back(height);
        while outlines.weight > MAX_CACHE_WEIGHT
            && let Some(oldest) = outlines.heights.pop_front()
        {
            outlines.weight -= outlines.by_height.remove(&oldest).map_or(0, |it| it.get_weight());
        }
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
        match self.outlines.get_outline(height) {
            Some(outline) => prove_inclusion(&HeaderNodes(tree, &outline), height - 1, size),
            None => prove_inclusion(tree, height - 1, size),
        }
    }

    pub(super) fn has_outline(&self, height: u64) -> bool {
        self.outlines.get_outline(height).is_some()
    }

    /// Caches the outline of the block at `height`, whose log entry has `payload` and whose encoded
    /// record is `record`. Returns `false` if the block is small or contradicts its header.
    pub(super) fn add_outline(
        &self,
        height: u64,
        payload: &[u8],
        record: &[u8],
    ) -> io::Result<bool> {
        let outline = (payload.len() >= MIN_PAYLOAD_BYTES).then(|| Outline::parse(payload, record));
        let Some(outline) = outline.flatten().filter(|it| it.header.height == height) else {
            return Ok(false);
        };
        self.verify_header_hashes(height, &[outline.header.compute_hash()])?;
        self.outlines.insert_outline(outline);
        Ok(true)
    }

    /// Returns the verified subtree that has the event `index` of the block at `height`, unless the
    /// block has no outline or contradicts it.
    pub(super) fn read_excerpt(&self, height: u64, index: u32) -> io::Result<Option<Excerpt>> {
        let Some(outline) = self.outlines.get_outline(height) else { return Ok(None) };
        let subtree_index = index / SUBTREE_SIZE;
        let Some(subtree) = outline.subtrees.get(subtree_index as usize) else { return Ok(None) };
        let Range { start, end } = subtree.get_payload_bytes();
        let range = start as usize..end as usize;
        let payload = self.log.read_payload_range(height, outline.payload_size, range)?;
        let record = self.files.blocks.records.read(height - 1)?;
        Ok(Excerpt::decode(outline, subtree_index, (&payload, start), &record))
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
        record: &[u8],
    ) -> Option<Self> {
        let subtree = &outline.subtrees[subtree_index as usize];
        let (requests, outcomes) = (
            decode_items(payload.0, subtree.requests.count)?,
            subtree.requests.decode_results(record)?,
        );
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

    pub fn contains_event(&self, index: u32) -> bool {
        self.indexes.contains(&index)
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
        self.contains_event(index).then(|| (index - self.first_index) as usize)
    }

    fn create_index_error(&self, index: u32) -> io::Error {
        io::Error::other(format!("event {index} is outside the excerpt of {:?}", self.indexes))
    }
}
