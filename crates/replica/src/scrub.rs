//! The background verification of everything that the replica stores.
//!
//! Corruption in rarely read history would otherwise accumulate until no replica has an intact copy.
//! Checksums cannot show a deliberate rewrite, so every block is also hashed again and compared
//! with the header chain, whose end the replica has compared with a certified head. The
//! other derived files are compared with those blocks, or with a root that the head covers.

mod coverage;
mod derivation;
mod pace;
mod position;
mod replay;

use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zledger_consensus::{Entry, LogSource};
use zledger_merkle::Frontier;
use zledger_mirror::MirrorCursor;
use zledger_storage::{Disk, ScrubCursor, SnapshotReader, verify_header};
use zledger_types::Hash;
use zledger_types::encoding::Format;

pub(crate) use self::coverage::Coverage;
use self::derivation::{Derivation, KeyScan};
pub(crate) use self::pace::ScrubPace;
use self::position::{load_position, remove_position, store_position};
use self::replay::LogReplay;
use crate::activity::{ActivityVerifier, FlowVerifier, TreeKind};
use crate::archive::{ArchiveError, is_archive_failure, run_with_deferred_loads};
use crate::context::Context;
use crate::history::{
    BlockRecord, ExecutedBlock, History, create_rewritten_block_error, require_open_details,
};

/// The least cost of reading one small item, in bytes of the scrub's budget.
const ITEM_COST_BYTES: u64 = 512;
/// The cost of reading one block, and of hashing each of its events, in the same unit.
const BLOCK_COST_BYTES: u64 = 2048;
const EVENT_COST_BYTES: u64 = 64;
/// One step ends once it has read this much.
const STEP_BYTES: u64 = 64 << 10;
/// One read of the log returns at most this many entries, and about `STEP_BYTES`.
const MAX_BATCH_ENTRIES: u64 = 1024;
/// The channel batches, checkpoints or resolutions that one read of a file returns.
const BATCH_ITEM_COUNT: u64 = 16;
/// After this many loads for one item, the scrub waits for the archive on its own thread.
const MAX_AWAITED_LOAD_COUNT: usize = 256;

/// What one pass verifies. [`Scrub::begin_next_stage`] has the order.
#[derive(Serialize, Deserialize)]
enum Stage {
    Log(ScrubCursor),
    Blocks {
        end_height: u64,
        chain: Chain,
        derivation: Box<Derivation>,
        /// The blocks after `chain` that were read ahead.
        #[serde(skip)]
        blocks: VecDeque<StoredBlock>,
    },
    /// The items from `item_index` on of each derived file other than the blocks.
    Items {
        item_index: u64,
        end_index: u64,
    },
    Index(ScrubCursor),
    /// The snapshots that remain, once they are opened.
    Snapshot(#[serde(skip)] Option<Vec<SnapshotReader>>),
    Mirror(MirrorCursor),
    Headers,
    Keys(KeyScan),
    Activity(Box<ActivityVerifier>),
    Search(Box<ActivityVerifier>),
    Flows(Box<FlowVerifier>),
}

/// What the log and the derived files hold for one block.
struct StoredBlock {
    /// `None` if it is outside the pass's [`Coverage`].
    entry: Option<Entry>,
    record: Bytes,
    /// The nodes of the header tree that were stored with it, from the lowest upwards.
    nodes: Vec<Hash>,
}

/// The headers that were verified in this pass.
#[derive(Serialize, Deserialize)]
struct Chain {
    headers: Frontier,
    last_hash: Hash,
    time_ms: u64,
}

pub(crate) struct Scrub {
    stage: Stage,
    coverage: Coverage,
    replay: Option<LogReplay>,
    /// Whether the last step failed. A file can be renamed or removed during one attempt.
    pub has_failed: bool,
    /// Whether the pass began in an earlier process.
    is_resumed: bool,
    /// The heights whose loads from the archive the next item has waited for, in order.
    awaited_heights: Vec<u64>,
    /// The height of the latest snapshot, or 0 if there is no intact one.
    pub snapshot_height: u64,
}

impl Scrub {
    pub fn new(disk: &dyn Disk, history: &History) -> Self {
        let position = load_position(disk, &history.files.blocks.tree);
        let is_resumed = position.is_some();
        let (position, coverage) = position.unzip();
        let stage = match position {
            // The start has just verified the snapshot, by loading it.
            Some(Stage::Snapshot(_)) => Stage::Mirror(MirrorCursor::default()),
            position => position.unwrap_or(Stage::Log(ScrubCursor::default())),
        };
        Self {
            stage,
            coverage: coverage.unwrap_or_default(),
            replay: None,
            has_failed: false,
            is_resumed,
            awaited_heights: Vec::new(),
            snapshot_height: history.get_height(),
        }
    }

    pub fn is_awaiting_archive(&self) -> bool {
        !self.awaited_heights.is_empty()
    }

    /// Returns the number of bytes verified, or `None` if the scrub should pause.
    pub fn run_step(&mut self, context: &Context, disk: &Arc<dyn Disk>) -> io::Result<Option<u64>> {
        let costs = [self.step_replay(context)?, self.step_pass(context, disk)?];
        Ok(costs.into_iter().flatten().reduce(u64::saturating_add))
    }

    fn step_replay(&mut self, context: &Context) -> io::Result<Option<u64>> {
        if let Some(sample) = context.health.unconfirmed_sample.lock().take() {
            self.replay = Some(LogReplay::new(sample, context));
        }
        let cost = self.replay.as_mut().map_or(Ok(None), |replay| replay.run_step(context))?;
        self.replay.take_if(|_| cost.is_none());
        Ok(cost)
    }

    fn step_pass(&mut self, context: &Context, disk: &Arc<dyn Disk>) -> io::Result<Option<u64>> {
        let mut byte_count = 0;
        while byte_count < STEP_BYTES {
            // An item whose blocks exceed the archive's cache would otherwise never end.
            let result = match self.awaited_heights.len() < MAX_AWAITED_LOAD_COUNT {
                true => run_with_deferred_loads(|| self.verify_next(context, disk)),
                false => self.verify_next(context, disk),
            };
            if let Some(&ArchiveError::Pending { height }) =
                result.as_ref().err().and_then(ArchiveError::downcast)
            {
                self.awaited_heights.push(height);
                self.awaited_heights.dedup();
                return Ok(Some(byte_count));
            }
            self.awaited_heights.clear();
            let has_failed_before = std::mem::replace(&mut self.has_failed, result.is_err());
            match result {
                Err(error) if has_failed_before && error.kind() == io::ErrorKind::InvalidData => {
                    return Err(error);
                }
                // An error such as a lack of file descriptors says nothing about the data.
                Err(error) if has_failed_before => {
                    tracing::warn!(%error, "the scrub pauses");
                    context.health.record_read_error(&error);
                    return Ok(None);
                }
                Err(_) => return Ok(Some(STEP_BYTES)),
                Ok(Some(count)) => byte_count += count.max(ITEM_COST_BYTES),
                Ok(None) if self.begin_next_stage(context) => {}
                Ok(None) => return Ok(self.finish_pass(context, &**disk).then_some(byte_count)),
            }
        }
        // A full disk must not stop the scrub.
        _ = store_position(&**disk, &self.stage, &self.coverage);
        Ok(Some(byte_count))
    }

    /// Returns whether the next pass begins at once, because this one has not seen all that may
    /// have happened to the files while the replica was down.
    fn finish_pass(&mut self, context: &Context, disk: &dyn Disk) -> bool {
        context.health.scrub_pass_count.fetch_add(1, Ordering::Relaxed);
        _ = remove_position(disk);
        std::mem::take(&mut self.is_resumed)
    }

    /// Returns `false` if the next stage is the first of a pass. The end of each stage is fixed at
    /// its start, so that a pass ends under any load.
    fn begin_next_stage(&mut self, context: &Context) -> bool {
        let history = &context.history;
        self.stage = match self.stage {
            Stage::Log(_) => {
                let pass_count = context.health.scrub_pass_count.load(Ordering::Relaxed);
                let pass_number = context.incarnation.wrapping_add(pass_count);
                self.coverage = Coverage::new(history.log.get_first_index() - 1, pass_number);
                let last_hash = context.genesis.id();
                let chain = Chain { headers: Frontier::default(), last_hash, time_ms: 0 };
                Stage::Blocks {
                    end_height: context.get_stored_height(),
                    chain,
                    derivation: Box::new(Derivation::new(context)),
                    blocks: VecDeque::new(),
                }
            }
            Stage::Blocks { ref chain, ref derivation, .. } => {
                Stage::Keys(derivation.start_key_scan(chain.headers.size()))
            }
            Stage::Keys(_) => {
                let hashed = history.files.list_channel_batch_and_checkpoint_files();
                let resolutions = history.files.peers.iter().map(|peer| peer.resolutions.len());
                let lengths = hashed.map(|file| file.records.len()).chain(resolutions);
                Stage::Items {
                    item_index: 0,
                    end_index: lengths.fold(history.files.activity.get_max_item_count(), u64::max),
                }
            }
            Stage::Items { .. } => {
                Stage::Activity(Box::new(ActivityVerifier::new(history, TreeKind::Balances)))
            }
            Stage::Activity(_) => {
                Stage::Search(Box::new(ActivityVerifier::new(history, TreeKind::Search)))
            }
            Stage::Search(_) => Stage::Flows(Box::new(FlowVerifier::new(history))),
            Stage::Flows(_) => Stage::Index(ScrubCursor::default()),
            Stage::Index(_) => Stage::Snapshot(None),
            Stage::Snapshot(_) => Stage::Mirror(MirrorCursor::default()),
            Stage::Mirror(_) => Stage::Headers,
            Stage::Headers => Stage::Log(ScrubCursor::default()),
        };
        !matches!(self.stage, Stage::Log(_))
    }

    /// Returns the number of bytes read, or `None` at the end of the stage.
    fn verify_next(&mut self, context: &Context, disk: &Arc<dyn Disk>) -> io::Result<Option<u64>> {
        let (history, coverage) = (&context.history, &mut self.coverage);
        match &mut self.stage {
            Stage::Log(cursor) => history.log.verify_next(cursor),
            Stage::Blocks { end_height, chain, derivation, blocks } => {
                if blocks.is_empty() {
                    // After a restart, the blocks above the snapshot may not be executed again yet.
                    let first = chain.headers.size() + 1;
                    let end = (*end_height).min(context.get_stored_height()) + 1;
                    let end = end.min(first + MAX_BATCH_ENTRIES);
                    *blocks = match read_stored_blocks(context, first..end, coverage) {
                        // The pass continues with the local blocks, and the archive reports its problem.
                        Err(error) if is_archive_failure(&error) => {
                            *coverage =
                                Coverage::without_archive(history.log.get_first_index() - 1);
                            derivation.discard_keys();
                            return Ok(Some(0));
                        }
                        result => result?,
                    };
                }
                let Some(block) = blocks.pop_front() else { return Ok(None) };
                // The second attempt reads the files again.
                let result = verify_next_block(history, chain, (derivation, coverage), &block);
                result.map(Some).inspect_err(|_| blocks.clear())
            }
            Stage::Keys(scan) => scan.verify_next(history, coverage),
            Stage::Activity(verifier) => {
                verifier.verify_next(history, TreeKind::Balances, coverage)
            }
            Stage::Search(verifier) => verifier.verify_next(history, TreeKind::Search, coverage),
            Stage::Flows(verifier) => verifier.verify_next(history, coverage),
            Stage::Items { item_index, end_index } if *item_index < *end_index => {
                let indexes = *item_index..(*item_index + BATCH_ITEM_COUNT).min(*end_index);
                let byte_count = verify_items(context, indexes.clone())?;
                *item_index = indexes.end;
                Ok(Some(byte_count))
            }
            Stage::Items { .. } => Ok(None),
            Stage::Index(cursor) => history.index.verify_next(cursor),
            Stage::Snapshot(_) if self.snapshot_height == 0 => Ok(None),
            Stage::Snapshot(readers) => {
                match verify_next_chunk(readers, self.snapshot_height, disk) {
                    // The state in memory is intact, so a new snapshot replaces a whole rebuild.
                    Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                        self.snapshot_height = 0;
                        context.health.needs_snapshot.store(true, Ordering::Relaxed);
                        context.health.count_corruption(error.to_string()).map(|()| None)
                    }
                    result => result,
                }
            }
            // The mirror reports, discards and rebuilds a damaged layer by itself.
            Stage::Mirror(cursor) => Ok(context.mirror.verify_next(cursor).unwrap_or(None)),
            Stage::Headers => {
                context.health.repair_identity()?;
                history.files.names.iter().try_for_each(|name| verify_header(&**disk, name))?;
                Ok(None)
            }
        }
    }
}

/// Returns the first blocks of `heights`, with about `STEP_BYTES` of payload, in a few reads.
fn read_stored_blocks(
    context: &Context,
    heights: Range<u64>,
    coverage: &Coverage,
) -> io::Result<VecDeque<StoredBlock>> {
    let (records, tree) =
        (&context.history.files.blocks.records, &context.history.files.blocks.tree);
    let (log, Range { start, end }) = (&context.history.log, heights);
    let entries = match coverage.count_omitted_heights(start).min(end.saturating_sub(start)) {
        0 => log.read_entries(start, end, STEP_BYTES)?.into_iter().map(Some).collect(),
        count => vec![None; count as usize],
    };
    if entries.is_empty() {
        return Ok(VecDeque::new());
    }
    let indexes = start - 1..start - 1 + entries.len() as u64;
    let mut nodes = tree.read_nodes(indexes.clone())?.into_iter();
    let items = (start..).zip(entries).zip(records.read_range(indexes)?);
    let blocks = items.map(|((height, entry), record)| {
        let omitted_count = tree.count_omitted_levels(height - 1);
        let node_count = (height.trailing_zeros() as usize + 1).saturating_sub(omitted_count);
        StoredBlock { entry, record, nodes: nodes.by_ref().take(node_count).collect() }
    });
    Ok(blocks.collect())
}

fn verify_next_block(
    history: &History,
    chain: &mut Chain,
    (derivation, coverage): (&mut Derivation, &Coverage),
    stored_block: &StoredBlock,
) -> io::Result<u64> {
    let index = chain.headers.size();
    let decode = |entry| ExecutedBlock::decode(entry, &stored_block.record);
    let stored = stored_block.entry.as_ref().map(decode).transpose()?;
    let header = match &stored {
        Some(stored) => {
            stored.get_tree()?;
            require_open_details(&stored.block, index + 1, &history.get_view().administration)?;
            stored.report_invalid_roots();
            stored.verify_time_and_seal(chain.time_ms)?;
            stored.record.header
        }
        None => BlockRecord::decode(&stored_block.record)?.header,
    };
    if header.previous != chain.last_hash {
        return Err(create_rewritten_block_error(
            index + 1,
            "its header does not continue the chain",
        ));
    }
    let (last_hash, mut headers, mut nodes) =
        (header.compute_hash(), chain.headers.clone(), Vec::new());
    headers.push_with(last_hash, |node| nodes.push(node));
    if !nodes.ends_with(&stored_block.nodes) {
        return Err(create_rewritten_block_error(
            index + 1,
            "its header is not in the header tree",
        ));
    }
    match stored.as_ref().filter(|_| coverage.has_height(index + 1)) {
        Some(stored) => *derivation = derivation.add_block(history, stored)?,
        None => derivation.skip_block(),
    }
    *chain = Chain { headers, last_hash, time_ms: header.time_ms };
    Ok(BLOCK_COST_BYTES + EVENT_COST_BYTES * stored.map_or(0, |it| it.get_weight() as u64))
}

fn verify_items(context: &Context, indexes: Range<u64>) -> io::Result<u64> {
    let (files, mut byte_count) = (&context.history.files, 0);
    let limit_indexes = |length: u64| indexes.start.min(length)..indexes.end.min(length);
    for file in files.list_channel_batch_and_checkpoint_files() {
        let Range { start, end } = limit_indexes(file.records.len());
        // Resolved hold parcels are discarded, by the thread that runs the scrub.
        byte_count += ITEM_COST_BYTES * (end - start) + file.verify_items(start..end)?;
    }
    for peer in &files.peers {
        peer.resolutions.verify_items(limit_indexes(peer.resolutions.len()))?;
    }
    for index in indexes.clone() {
        byte_count += files.activity.verify_items(index)?;
    }
    Ok(byte_count.max(ITEM_COST_BYTES * (indexes.end - indexes.start)))
}

fn verify_next_chunk(
    readers: &mut Option<Vec<SnapshotReader>>,
    snapshot_height: u64,
    disk: &Arc<dyn Disk>,
) -> io::Result<Option<u64>> {
    let readers = match readers {
        Some(readers) => readers,
        None => readers.insert(open_snapshots(snapshot_height, disk)?),
    };
    while let Some(reader) = readers.last_mut() {
        if let Some(chunk) = reader.read_chunk()? {
            return Ok(Some(chunk.len() as u64));
        }
        readers.pop();
    }
    Ok(None)
}

/// Opens the latest snapshot, which must have `height`, and its base.
fn open_snapshots(height: u64, disk: &Arc<dyn Disk>) -> io::Result<Vec<SnapshotReader>> {
    let latest =
        SnapshotReader::open_latest(disk.clone())?.filter(|reader| reader.height() == height);
    let latest = latest.ok_or_else(|| {
        let message = format!("the snapshot at height {height} is missing");
        io::Error::new(io::ErrorKind::InvalidData, message)
    })?;
    Ok(latest.open_base(&**disk)?.into_iter().chain([latest]).collect())
}
