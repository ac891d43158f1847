//! Stores snapshots: a base with every account, and one delta with those that changed since.
//!
//! A captured state is [encoded ahead](crate::chunk_queue), and written at the pace of the background
//! budget.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use zledger_state::{ChunkEncoder, Ledger, Snapshot};
use zledger_storage::{Disk, SnapshotReader, SnapshotWriter};
use zledger_types::{Genesis, Hash};

use crate::chunk_queue::ChunkQueue;
use crate::context::Context;
use crate::history::{Files, History, SnapshotLayout};
use crate::snapshot_schedule::is_delta_too_large;

/// One step writes chunks until it has this much.
const STEP_BYTES: u64 = 128 << 10;

/// A captured state that is not yet stored.
pub struct SnapshotJob {
    position: Position,
    state: Box<Snapshot>,
    /// Whether the stored base is corrupted.
    needs_base: bool,
}

/// Where a snapshot is in the log and the derived files.
struct Position {
    height: u64,
    layout: SnapshotLayout,
    /// For each region, the first hold batch that a restart from this snapshot reads.
    first_unresolved_channel_batches: Vec<u64>,
    /// At most the number of leaves of the activity index in `layout`.
    activity_leaf_count: u64,
}

impl SnapshotJob {
    /// `term` is that of the last executed entry.
    pub(crate) fn capture(
        ledger: &mut Ledger,
        history: &History,
        term: u64,
        needs_base: bool,
    ) -> Self {
        history.index.request_flush(ledger.height());
        let position = Position {
            height: ledger.height(),
            // The index grows meanwhile, so this precedes `get_lengths`.
            activity_leaf_count: history.files.activity.get_node_counts()[0],
            layout: SnapshotLayout {
                term,
                lengths: history.files.get_lengths(),
                state_root: history.get_state_root(),
            },
            first_unresolved_channel_batches: ledger.get_first_unresolved_channel_batches(),
        };
        Self { position, state: Box::new(ledger.create_snapshot()), needs_base }
    }
}

/// A snapshot that is being written.
pub(crate) struct PendingSnapshot {
    position: Position,
    /// The height of the base that this snapshot is, or is a delta from.
    base_height: u64,
    chunks: ChunkQueue<ChunkEncoder>,
    writer: SnapshotWriter,
}

impl PendingSnapshot {
    /// Starts to encode `job`. `stored_base_height` is 0 if there is no base.
    pub fn start(
        job: SnapshotJob,
        stored_base_height: u64,
        context: &Context,
        disk: Arc<dyn Disk>,
    ) -> io::Result<Self> {
        let SnapshotJob { position, state, needs_base } = job;
        let is_idle = context.executor.get().is_idle;
        let changed_count = state.estimate_changed_count(stored_base_height);
        let is_base = needs_base
            || stored_base_height == 0
            || is_delta_too_large(changed_count, state.account_count(), is_idle);
        let height = position.height;
        let (since_height, base_height, delta_row_count) = match is_base {
            true => (0, height, 0),
            false => (stored_base_height, stored_base_height, changed_count),
        };
        context.background_work.delta_row_count.store(delta_row_count, Ordering::Relaxed);
        let (account_count, change_count) = (
            state.account_count(),
            context.background_work.account_change_count.load(Ordering::Relaxed),
        );
        let chunks = ChunkQueue::new(state.into_encoder(since_height), account_count, change_count);
        let mut writer = SnapshotWriter::create_delta(disk, height, since_height)?;
        writer.write_chunk(&position.layout.encode_chunk())?;
        tracing::info!(height, base_height, delta_row_count, "encoded a snapshot");
        Ok(Self { position, base_height, chunks, writer })
    }

    /// The height of the captured state.
    pub fn height(&self) -> u64 {
        self.position.height
    }

    /// For each region, the first hold batch that a restart from this snapshot reads.
    pub fn first_unresolved_channel_batches(&self) -> &[u64] {
        &self.position.first_unresolved_channel_batches
    }

    /// Returns the number of leaves after which a restart from this snapshot indexes activity again.
    pub fn get_activity_leaf_count(&self) -> u64 {
        self.position.activity_leaf_count
    }

    /// Returns the number of bytes written, which is 0 once all chunks are.
    pub fn write_chunks(&mut self, context: &Context) -> io::Result<u64> {
        let mut byte_count = 0;
        while byte_count < STEP_BYTES
            && let Some(chunk) = self
                .chunks
                .pop_chunk(context.background_work.account_change_count.load(Ordering::Relaxed))
        {
            self.writer.write_chunk(&chunk)?;
            byte_count += chunk.len() as u64;
        }
        Ok(byte_count)
    }

    /// A restart resumes from the snapshot, so everything that it refers to must be durable.
    pub fn can_publish(&self, history: &History) -> io::Result<bool> {
        let Position { height, ref layout, .. } = self.position;
        Ok(self.chunks.is_empty()
            && history.index.get_durable_height() >= height
            && history.is_durable(height, layout.term)?)
    }

    /// Makes the snapshot the latest one, and returns the height of its base.
    pub fn publish(self, history: &History) -> io::Result<u64> {
        history.files.sync_all()?;
        let Position { layout, first_unresolved_channel_batches, .. } = &self.position;
        let (files, height) = (&history.files, self.position.height);
        finish_snapshot(self.writer, height, files, layout, first_unresolved_channel_batches)?;
        tracing::info!(height = self.position.height, "wrote a snapshot");
        Ok(self.base_height)
    }
}

/// Publishes the snapshot at `height` with its trailer.
fn finish_snapshot(
    writer: SnapshotWriter,
    height: u64,
    files: &Files,
    layout: &SnapshotLayout,
    first_unresolved_channel_batches: &[u64],
) -> io::Result<()> {
    let trailer = [
        files.read_header_hash(height)?.0,
        files.compute_fingerprint(&layout.lengths, first_unresolved_channel_batches)?.0,
    ];
    writer.finish_with_trailer(Some(trailer.as_flattened()))
}

/// Replaces an installed base, which was written before `files`, with a copy that has a trailer.
pub(crate) fn add_snapshot_trailer(
    disk: &Arc<dyn Disk>,
    files: &Files,
    first_unresolved_channel_batches: &[u64],
) -> io::Result<()> {
    let mut reader = SnapshotReader::open_latest(disk.clone())?.ok_or_else(|| {
        io::Error::new(io::ErrorKind::InvalidData, "the installed snapshot is missing")
    })?;
    let (height, layout) = (reader.height(), read_layout(&mut reader)?);
    let mut writer = SnapshotWriter::create(disk.clone(), height)?;
    writer.write_chunk(&layout.encode_chunk())?;
    list_chunks(&mut reader).try_for_each(|chunk| writer.write_chunk(&chunk?))?;
    finish_snapshot(writer, height, files, &layout, first_unresolved_channel_batches)
}

/// The state in the latest snapshot.
pub(crate) struct LoadedSnapshot {
    pub ledger: Ledger,
    pub layout: SnapshotLayout,
    pub base_height: u64,
    /// The trailers of the base and of any delta. A trailer is the hash of the last header, and the
    /// fingerprint of the derived files. A snapshot of release 0.1 or 0.2 has none.
    trailers: Vec<Option<Vec<u8>>>,
}

impl LoadedSnapshot {
    /// Returns the substitute for a missing snapshot. `ledger` has height 0.
    pub fn from_empty_ledger(ledger: Ledger) -> Self {
        Self { ledger, layout: SnapshotLayout::default(), base_height: 0, trailers: Vec::new() }
    }

    /// Returns whether [`Self::matches_files`] has a fingerprint of the derived files to compare.
    pub fn has_fingerprint(&self) -> bool {
        matches!(self.trailers.last(), Some(Some(_)))
    }

    /// Returns whether the base, the delta and `files` are all of one history.
    pub fn matches_files(&self, files: &Files) -> io::Result<bool> {
        for (trailer, height) in self.trailers.iter().zip([self.base_height, self.ledger.height()])
        {
            if let Some(trailer) = trailer
                && !trailer.starts_with(&files.read_header_hash(height)?.0)
            {
                return Ok(false);
            }
        }
        let Some(Some(trailer)) = self.trailers.last() else { return Ok(true) };
        let first_unresolved_channel_batches = self.ledger.get_first_unresolved_channel_batches();
        let Hash(fingerprint) =
            files.compute_fingerprint(&self.layout.lengths, &first_unresolved_channel_batches)?;
        Ok(trailer.ends_with(&fingerprint))
    }
}

/// Returns `None` if there is no snapshot.
pub(crate) fn load_latest_snapshot(
    genesis: &Arc<Genesis>,
    disk: &Arc<dyn Disk>,
) -> io::Result<Option<LoadedSnapshot>> {
    let Some(mut latest) = SnapshotReader::open_latest(disk.clone())? else { return Ok(None) };
    let layout = read_layout(&mut latest)?;
    let (mut base, mut delta) = match latest.open_base(&**disk)? {
        Some(mut base) => read_layout(&mut base).map(|_| (base, Some(latest)))?,
        None => (latest, None),
    };
    let base_height = base.height();
    let (base_chunks, delta_chunks) = (list_chunks(&mut base), delta.as_mut().map(list_chunks));
    let ledger = Ledger::load_snapshot(genesis.clone(), base_chunks, delta_chunks)?;
    let trailers = [base].into_iter().chain(delta).map(|mut reader| reader.read_trailer());
    let trailers = trailers.collect::<io::Result<_>>()?;
    Ok(Some(LoadedSnapshot { ledger, layout, base_height, trailers }))
}

fn list_chunks(reader: &mut SnapshotReader) -> impl Iterator<Item = io::Result<Vec<u8>>> {
    std::iter::from_fn(|| reader.read_chunk().transpose())
}

fn read_layout(reader: &mut SnapshotReader) -> io::Result<SnapshotLayout> {
    Ok(SnapshotLayout::decode_chunk(&reader.read_chunk()?.ok_or(io::ErrorKind::UnexpectedEof)?)?)
}
