//! Everything that the replica has executed. The executor appends, and any thread reads.
//!
//! The log holds each block's requests and commands. The derived [`Files`] add only the results,
//! so a payload is stored once.

mod block;
mod block_files;
mod bounded_cache;
mod digests;
mod event_path;
mod event_source;
mod files;
mod index_recovery;
mod key_hasher;
mod key_probe;
mod outcomes;
mod outline;
mod payments;
mod reader;
mod recent_ranges;
mod record_hashes;
mod resolutions;
mod scan;
mod section;
mod section_copy;
mod snapshot_layout;
#[cfg(test)]
pub(crate) mod tests;

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use parking_lot::Mutex;
use zledger_consensus::{Entry, LogSource};
use zledger_state::EventGroup;
use zledger_storage::{Index, LogReader};
use zledger_types::encoding::Format;
use zledger_types::view::RegionView;
use zledger_types::{
    Block, CertifiedStateRoot, Checkpoint, Event, Genesis, Hash, MAX_REGION_COUNT, Position,
    ProtocolVersion, RequestKey,
};

pub(crate) use self::block::{BlockRecord, ExecutedBlock, create_rewritten_block_error};
pub use self::block::{decode_block, require_open_details};
use self::bounded_cache::BoundedCache;
use self::digests::BlockDigests;
pub(crate) use self::event_source::EventSource;
use self::event_source::{MAX_CACHED_SOURCE_BYTES, SourceKey};
pub(crate) use self::files::{
    FileLengths, Files, HashedFile, INDEX_NAME, PeerFiles, SCRUB_POSITION_NAME, is_derived_name,
};
pub(crate) use self::index_recovery::IndexRecovery;
use self::key_hasher::KeyHasher;
pub(crate) use self::outcomes::find_partition_point;
use self::outline::{MAX_OUTLINE_WEIGHT, Outline};
use self::payments::FoundingBanks;
pub(crate) use self::reader::{HistoryReader, LoadedBlock, Side};
use self::recent_ranges::RecentRanges;
#[cfg(test)]
pub(crate) use self::resolutions::Resolution;
pub(crate) use self::resolutions::ResolutionKind;
pub(crate) use self::section::{RunningTotals, Section, SectionBuilder, find_capture};
pub(crate) use self::snapshot_layout::SnapshotLayout;

const EVENT_INDEX_BITS: u32 = zledger_storage::VALUE_LOW_BITS;
/// Covers the probes of a proof's search for an earlier checkpoint.
const CACHED_CHECKPOINT_COUNT: usize = 64;

fn pack_position(position: Position) -> u64 {
    assert!(position.index < 1 << EVENT_INDEX_BITS, "the batcher bounds the size of a block");
    position.height << EVENT_INDEX_BITS | u64::from(position.index)
}

pub(crate) fn unpack_position(packed: u64) -> Position {
    Position {
        height: packed >> EVENT_INDEX_BITS,
        index: (packed % (1 << EVENT_INDEX_BITS)) as u32,
    }
}

/// The newest blocks, with consecutive heights.
#[derive(Default)]
struct BlockCache {
    blocks: VecDeque<(Arc<ExecutedBlock>, usize)>,
    weight: usize,
}

pub(crate) struct History {
    pub log: LogReader,
    pub files: Files,
    /// Maps the keyed hash of a side and a request key to the position of its first event, and
    /// that of a secondary key to the position of each of its events.
    pub index: Index,
    index_hasher: KeyHasher,
    genesis: Arc<Genesis>,
    founding_banks: FoundingBanks,
    pub index_recovery: IndexRecovery,
    cache: Mutex<BlockCache>,
    max_cache_weight: usize,
    digests: BlockDigests,
    /// By height.
    outlines: BoundedCache<u64, Arc<Outline>>,
    /// What the last lookups have read from stored blocks.
    sources: BoundedCache<SourceKey, EventSource>,
    /// By number.
    checkpoints: BoundedCache<u64, Arc<Checkpoint>>,
    /// By destination. At 1% refunds they cover 13 million holds.
    recent_resolutions: [RecentRanges<{ 1 << 18 }>; MAX_REGION_COUNT],
    /// By destination, the index of each received outcome batch. They cover up to 16 million holds.
    recent_outcomes: [RecentRanges<{ 1 << 16 }>; MAX_REGION_COUNT],
    /// Stored after the block is in `files`, `index` and `cache`, and under the lock of `view` if
    /// the block changes that. A view is therefore never older than a height loaded before it.
    height: AtomicU64,
    view: Mutex<Arc<RegionView>>,
    state_root: Mutex<Option<Arc<CertifiedStateRoot>>>,
}

impl History {
    /// `files` end at `view.height`.
    pub fn new(
        genesis: Arc<Genesis>,
        log: LogReader,
        files: Files,
        index: Index,
        index_secret: &[u8; 16],
        max_cache_weight: usize,
        view: RegionView,
    ) -> Self {
        Self {
            founding_banks: FoundingBanks::new(&genesis),
            genesis,
            index_recovery: IndexRecovery::new(&index, index_secret, view.height),
            log,
            files,
            index,
            index_hasher: KeyHasher::new(index_secret),
            cache: Mutex::default(),
            max_cache_weight,
            digests: BlockDigests::default(),
            outlines: BoundedCache::new(MAX_OUTLINE_WEIGHT),
            sources: BoundedCache::new(MAX_CACHED_SOURCE_BYTES),
            checkpoints: BoundedCache::new(CACHED_CHECKPOINT_COUNT),
            recent_resolutions: Default::default(),
            recent_outcomes: Default::default(),
            height: view.height.into(),
            view: Mutex::new(Arc::new(view)),
            state_root: Mutex::default(),
        }
    }

    /// Returns the height of the last executed block.
    pub fn get_height(&self) -> u64 {
        self.height.load(Ordering::Acquire)
    }

    /// Returns the protocol version of the first block.
    pub fn get_initial_version(&self) -> zledger_types::ProtocolVersion {
        self.genesis.protocol_version()
    }

    /// Returns the cross-region state after the last block that had a hold, a command or a signing
    /// point.
    pub fn get_view(&self) -> Arc<RegionView> {
        self.view.lock().clone()
    }

    /// Returns the highest state root that an executed block has recorded.
    pub fn get_state_root(&self) -> Option<Arc<CertifiedStateRoot>> {
        self.state_root.lock().clone()
    }

    pub fn raise_state_root(&self, certified: &Arc<CertifiedStateRoot>) {
        let mut latest = self.state_root.lock();
        if latest.as_ref().is_none_or(|latest| latest.root.height < certified.root.height) {
            *latest = Some(certified.clone());
        }
    }

    /// Returns the height of the last executed block, and the view as of exactly that height.
    fn get_height_and_view(&self) -> (u64, Arc<RegionView>) {
        let view = self.view.lock();
        (self.get_height(), view.clone())
    }

    /// Returns whether the executed entry at `height`, whose term is `term`, is durable here. A
    /// committed entry can be executed before that.
    pub fn is_durable(&self, height: u64, term: u64) -> io::Result<bool> {
        Ok(height <= self.log.get_last_index() && self.log.get_term(height)? == term)
    }

    /// Appends the next block, atomically with `new_view` if the block changes the view. Blocks
    /// above `durable_height` stay cached. `payload` is that of the block's log entry.
    pub fn append(
        &self,
        mut block: ExecutedBlock,
        payload: &[u8],
        header_hash: Hash,
        checkpoints: &[Arc<Checkpoint>],
        new_view: Option<Arc<RegionView>>,
        durable_height: u64,
    ) -> io::Result<()> {
        for checkpoint in checkpoints {
            self.files.checkpoints.append(&checkpoint.encode(), checkpoint.compute_hash())?;
        }
        let version = new_view.as_ref().map(|view| view.administration.protocol_version);
        if version.is_some_and(|version| version >= ProtocolVersion::V4) {
            self.files.blocks.start_compact_layout()?;
        }
        let record = block.record.encode();
        self.append_derived_items(&block, &record, header_hash)?;
        self.digests.record_block(block.height(), block.count_unshared_leaves(), payload, &record);
        block.free_drain_data();
        block.request_frame_offsets = Block::list_request_frame_offsets(payload);
        let (height, weight) = (block.height(), block.estimate_memory_weight());
        let (mut cache, mut evicted) = (self.cache.lock(), Vec::new());
        cache.blocks.push_back((Arc::new(block), weight));
        cache.weight += weight;
        while cache.weight > self.max_cache_weight
            && let Some((oldest, weight)) =
                cache.blocks.pop_front_if(|(oldest, _)| oldest.height() <= durable_height)
        {
            cache.weight -= weight;
            evicted.push(oldest);
        }
        // The evicted blocks are freed after this, outside the lock.
        drop(cache);
        let locked_view = new_view.map(|new_view| (self.view.lock(), new_view));
        self.height.store(height, Ordering::Release);
        if let Some((mut view, new_view)) = locked_view {
            *view = new_view;
        }
        Ok(())
    }

    /// Appends all that follows from `block` and its encoded `record`. An installation calls it too.
    fn append_derived_items(
        &self,
        block: &ExecutedBlock,
        record: &[u8],
        header_hash: Hash,
    ) -> io::Result<()> {
        self.index_recovery.check_block(block.height(), header_hash)?;
        self.files.blocks.append(record, header_hash)?;
        self.insert_keys(block);
        self.append_resolutions(block)?;
        self.append_received_outcomes(block)
    }

    /// Returns the executed block at `height`, verified as a whole.
    pub fn read_block(&self, height: u64) -> io::Result<Arc<ExecutedBlock>> {
        let block = self.read_block_unhashed(height)?;
        block.get_tree()?;
        Ok(block)
    }

    /// Verifies only the header. The caller must verify each event that it uses.
    fn read_block_unhashed(&self, height: u64) -> io::Result<Arc<ExecutedBlock>> {
        if let Some(block) = self.get_cached_block(height) {
            return Ok(block);
        }
        let (entry, record) = self.read_stored_block(height)?;
        self.decode_stored_block(&entry, &record)
    }

    /// Like [`Self::read_block_unhashed`], but returns `None` for a large stored block, whose outline
    /// it caches instead.
    fn read_block_or_outline(&self, height: u64) -> io::Result<Option<Arc<ExecutedBlock>>> {
        if let Some(block) = self.get_cached_block(height) {
            return Ok(Some(block));
        }
        if self.has_outline(height) {
            return Ok(None);
        }
        let block = self.read_block_unhashed(height)?;
        Ok((!self.add_outline(&block)).then_some(block))
    }

    /// Returns the log entry and the encoded record.
    fn read_stored_block(&self, height: u64) -> io::Result<(Entry, Bytes)> {
        let entry = self.log.read_entries(height, height + 1, 0)?.swap_remove(0);
        Ok((entry, self.files.blocks.records.read(height - 1)?))
    }

    fn decode_stored_block(&self, entry: &Entry, record: &[u8]) -> io::Result<Arc<ExecutedBlock>> {
        let block = self.decode_executed_block(entry, record)?;
        self.verify_headers(std::slice::from_ref(&block))?;
        Ok(block)
    }

    /// Makes the checks that no hash covers.
    fn decode_executed_block(
        &self,
        entry: &Entry,
        record: &[u8],
    ) -> io::Result<Arc<ExecutedBlock>> {
        let executed = ExecutedBlock::decode(entry, record)?;
        require_open_details(&executed.block, entry.index, &self.get_view().administration)?;
        Ok(Arc::new(executed))
    }

    pub fn read_checkpoint(&self, number: u64) -> io::Result<Checkpoint> {
        Ok(Checkpoint::decode(&self.files.checkpoints.read_verified_record(number - 1)?)?)
    }

    /// Like [`Self::read_checkpoint`], through a cache.
    pub fn read_cached_checkpoint(&self, number: u64) -> io::Result<Arc<Checkpoint>> {
        if let Some(checkpoint) = self.checkpoints.get(number) {
            return Ok(checkpoint);
        }
        let checkpoint = Arc::new(self.read_checkpoint(number)?);
        self.checkpoints.insert(number, checkpoint.clone(), 1);
        Ok(checkpoint)
    }

    fn get_cached_block(&self, height: u64) -> Option<Arc<ExecutedBlock>> {
        let cache = self.cache.lock();
        let offset = height.checked_sub(cache.blocks.front()?.0.height())?;
        cache.blocks.get(offset as usize).map(|(block, _)| block.clone())
    }

    #[inline]
    fn hash_key(&self, side: Side, key: RequestKey) -> u64 {
        self.index_hasher.hash_key(side, key)
    }

    fn insert_keys(&self, block: &ExecutedBlock) {
        self.index.insert(block.height(), &self.list_pairs(block));
    }

    /// Returns the pairs that the index has for `block`.
    pub fn list_pairs(&self, block: &ExecutedBlock) -> Vec<(u64, u64)> {
        let mut pairs = Vec::with_capacity(block.record.header.events.size as usize);
        let pack_index = |index| pack_position(Position { height: block.height(), index });
        let has_one_key = |transfer| !self.may_have_payment_keys(transfer);
        block.record.results.visit_event_groups(&block.block, |mut index, group| match group {
            EventGroup::Decisions(holds, _) if holds.transfers.iter().all(has_one_key) => {
                pairs.extend(holds.transfers.iter().zip(index..).map(|(transfer, index)| {
                    (self.hash_key(Side::Destination, transfer.get_key()), pack_index(index))
                }));
            }
            _ => group.visit_events(|event| {
                self.append_pairs(&event, pack_index(index), &mut pairs);
                index += 1;
            }),
        });
        pairs
    }

    fn append_pairs(&self, event: &Event<'_>, position: u64, pairs: &mut Vec<(u64, u64)>) {
        if let Some((side, key)) = Side::get_key(event) {
            pairs.push((self.hash_key(side, key), position));
        }
        if event.get_transfer().is_some_and(|transfer| self.may_have_payment_keys(transfer)) {
            pairs.extend(self.hash_payment_keys(event).map(|hash| (hash, position)));
        }
    }

    fn append_resolutions(&self, block: &ExecutedBlock) -> io::Result<()> {
        block.list_resolutions().into_iter().try_for_each(
            |(destination, end_sequence, resolution)| {
                self.recent_resolutions[destination.index()].push(end_sequence, resolution.pack());
                self.files.peers[destination.index()].resolutions.append(end_sequence, resolution)
            },
        )
    }
}
