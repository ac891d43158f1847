//! A region's derived files, in memory.

use std::cell::RefCell;
use std::collections::{BTreeMap, HashMap};
use std::io;
use std::ops::Range;
use std::rc::Rc;

use bytes::Bytes;
use zledger_geo::GatewayStore;
use zledger_merkle::{MemoryTree, prove_range};
use zledger_state::{Execution, Ledger, Outbox};
use zledger_types::encoding::Format;
use zledger_types::{
    Block, BlockHeader, Checkpoint, Event, EventRangeProof, Hash, HoldBatch,
    MAX_CHANNEL_BATCH_SIZE, PrefixProof, RegionId, Request, RequestKey, Stream, Tree, TreeHead,
};

pub type ChannelBatchEdit = fn(&mut [HoldBatch]);

#[derive(Clone, Default)]
pub struct History(Rc<RefCell<Files>>);

#[derive(Default)]
struct Files {
    headers: MemoryTree,
    /// The blocks that have a decision.
    deciding_blocks: Vec<(BlockHeader, Vec<Event<'static>>)>,
    request_heights: HashMap<RequestKey, u64>,
    streams: BTreeMap<(RegionId, Stream), (Vec<Bytes>, MemoryTree)>,
    /// For each peer, the hold batches below this index are discarded.
    first_hold_indexes: Vec<u64>,
    checkpoints: Vec<Checkpoint>,
    checkpoint_tree: MemoryTree,
    /// The arguments of [`History::fail_hold_reads`].
    read_fault: Option<(io::ErrorKind, u64)>,
    hold_read_count: u64,
}

impl History {
    /// Discards resolved channel batches at once, which is the earliest that a replica may.
    pub fn append_block(&self, ledger: &Ledger, block: &Block, execution: &Execution) {
        let files = &mut *self.0.borrow_mut();
        files.headers.push(execution.header_hash);
        for key in block.requests.iter().filter_map(Request::get_key) {
            files.request_heights.entry(key).or_insert(execution.header.height);
        }
        let mut events = Vec::new();
        execution.results.visit_events(block, |event| events.push(event.into_owned()));
        if events.iter().any(|event| matches!(event, Event::Decision { .. })) {
            files.deciding_blocks.push((execution.header, events));
        }
        files
            .checkpoints
            .extend(execution.checkpoints.iter().map(|checkpoint| Checkpoint::clone(checkpoint)));
        execution
            .checkpoints
            .iter()
            .for_each(|checkpoint| files.checkpoint_tree.push(checkpoint.compute_hash()));
        files.first_hold_indexes = ledger.get_first_unresolved_channel_batches();
    }

    /// Edits the hold batches for `peer`, and rebuilds their tree.
    pub fn rewrite_holds(&self, peer: RegionId, edit_channel_batches: ChannelBatchEdit) {
        let streams = &mut self.0.borrow_mut().streams;
        let (channel_batches, tree) = streams.get_mut(&(peer, Stream::Holds)).unwrap();
        let mut decoded: Vec<_> = channel_batches
            .iter()
            .map(|channel_batch| HoldBatch::decode(channel_batch).unwrap())
            .collect();
        edit_channel_batches(&mut decoded);
        *channel_batches =
            decoded.iter().map(|channel_batch| channel_batch.encode().into()).collect();
        *tree = MemoryTree::from_leaves(decoded.iter().map(Format::compute_hash).collect());
    }

    /// Of the reads of hold batches that may not wait for the disk, one in `period` fails with `kind`.
    pub fn fail_hold_reads(&self, kind: io::ErrorKind, period: u64) {
        self.0.borrow_mut().read_fault = Some((kind, period));
    }

    pub fn get_hold_tree(&self, peer: RegionId) -> TreeHead {
        let streams = &self.0.borrow().streams;
        streams.get(&(peer, Stream::Holds)).map(|(_, tree)| tree.head()).unwrap_or_default()
    }
}

impl Outbox for History {
    fn append_channel_batch(
        &mut self,
        peer: RegionId,
        stream: Stream,
        channel_batch: &[u8],
    ) -> io::Result<()> {
        let streams = &mut self.0.borrow_mut().streams;
        streams.entry((peer, stream)).or_default().0.push(Bytes::copy_from_slice(channel_batch));
        Ok(())
    }

    fn append_leaf(&mut self, peer: RegionId, stream: Stream, leaf: Hash) -> io::Result<()> {
        self.0.borrow_mut().streams.entry((peer, stream)).or_default().1.push(leaf);
        Ok(())
    }

    fn read_channel_batch(&self, peer: RegionId, stream: Stream, index: u64) -> io::Result<Bytes> {
        self.read_channel_batch_blocking(peer, stream, index)
    }
}

impl GatewayStore for History {
    fn read_channel_batch(&self, peer: RegionId, stream: Stream, index: u64) -> io::Result<Bytes> {
        if stream == Stream::Holds {
            let files = &mut *self.0.borrow_mut();
            files.hold_read_count += 1;
            if let Some((kind, period)) = files.read_fault
                && files.hold_read_count.is_multiple_of(period)
            {
                return Err(kind.into());
            }
        }
        self.read_channel_batch_blocking(peer, stream, index)
    }

    fn read_channel_batch_blocking(
        &self,
        peer: RegionId,
        stream: Stream,
        index: u64,
    ) -> io::Result<Bytes> {
        let files = self.0.borrow();
        if stream == Stream::Holds && index < files.first_hold_indexes[peer.index()] {
            return Err(io::ErrorKind::NotFound.into());
        }
        Ok(files.streams[&(peer, stream)].0[index as usize].clone())
    }

    fn prove_channel_batches(
        &self,
        peer: RegionId,
        stream: Stream,
        range: Range<u64>,
        size: u64,
    ) -> io::Result<Vec<Hash>> {
        let Ok(proof) = prove_range(&self.0.borrow().streams[&(peer, stream)].1, range, size);
        Ok(proof)
    }

    fn prove_prefix(&self, tree: Tree, old_size: u64, new_size: u64) -> io::Result<PrefixProof> {
        let files = self.0.borrow();
        let source = match tree {
            Tree::Blocks => &files.headers,
            Tree::Checkpoints => &files.checkpoint_tree,
            Tree::Stream(peer, stream) => &files.streams[&(peer, stream)].1,
        };
        let Ok(proof) = PrefixProof::create(source, old_size, new_size);
        Ok(proof)
    }

    fn prove_decisions(
        &self,
        source: RegionId,
        key: RequestKey,
        next_keys: &[RequestKey],
        height: u64,
    ) -> io::Result<Option<EventRangeProof>> {
        let files = self.0.borrow();
        let is_decision = |event: &Event, key| {
            matches!(event, Event::Decision { transfer, .. }
                if transfer.get_key() == key && transfer.debit_account.region() == source)
        };
        let mut blocks = files.deciding_blocks.iter().filter(|(header, _)| header.height <= height);
        Ok(blocks.find_map(|&(header, ref events)| {
            let start = events.iter().position(|event| is_decision(event, key))?;
            let next_events =
                events[start + 1..].iter().zip(next_keys).take(MAX_CHANNEL_BATCH_SIZE - 1);
            let end = start + 1 + next_events.take_while(|it| is_decision(it.0, *it.1)).count();
            let tree = MemoryTree::from_leaves(events.iter().map(Format::compute_hash).collect());
            let Ok(event_hashes) = prove_range(&tree, start as u64..end as u64, header.events.size);
            let Ok(header_hashes) =
                prove_range(&files.headers, header.height - 1..header.height, height);
            let (events, first_index) = (events[start..end].to_vec(), start as u32);
            Some(EventRangeProof { events, first_index, event_hashes, header, header_hashes })
        }))
    }

    fn is_ordered_after(&self, key: RequestKey, height: u64) -> io::Result<bool> {
        Ok(self.0.borrow().request_heights[&key] > height)
    }

    fn read_checkpoint(&self, number: u64) -> io::Result<Checkpoint> {
        self.0
            .borrow()
            .checkpoints
            .get(number as usize - 1)
            .cloned()
            .ok_or(io::ErrorKind::InvalidData.into())
    }
}
