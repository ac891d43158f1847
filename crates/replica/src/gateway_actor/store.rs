//! The gateway's reads of the history. Those that the disk would delay go to reader threads.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use zledger_geo::GatewayStore;
use zledger_merkle::prove_range;
use zledger_state::Outbox;
use zledger_types::encoding::Format;
use zledger_types::{
    Checkpoint, EventRangeProof, Hash, Now, PrefixProof, RegionId, RequestKey, Stream, Tree,
};

use super::backlog_cache::{BacklogCache, LoadLimits};
use crate::archive::{is_archive_error, run_with_deferred_loads};
use crate::context::Context;
use crate::history::HistoryReader;
use crate::history_loader::HistoryLoader;

#[derive(Clone)]
pub(super) struct HistoryStore {
    context: Arc<Context>,
    loader: HistoryLoader,
    backlog: BacklogCache,
}

impl HistoryStore {
    pub fn new(context: Arc<Context>, loader: HistoryLoader) -> Self {
        Self { context, loader, backlog: BacklogCache::default() }
    }

    /// Frees the resolved hold batches, and loads further ones of each large backlog whose link
    /// `is_silent`, at the rate of background work.
    pub fn update_backlog_cache(
        &self,
        now: Now,
        is_silent: impl Fn(RegionId) -> bool,
    ) -> io::Result<()> {
        let Context { history, settings, limiter, .. } = &*self.context;
        let (view, mut backlogs) = (history.get_view(), Vec::new());
        for (peer, channel) in (0..).map(RegionId).zip(&view.channels) {
            self.backlog.discard_before(peer, channel.resolving_index);
            if view.expects_release_plans(peer, settings.min_planned_backlog) && is_silent(peer) {
                backlogs.push((peer, history.files.get_stream(peer, Stream::Holds).records.len()));
            }
        }
        let limits = LoadLimits {
            now_us: now.monotonic_us,
            bytes_per_second: self.context.get_background_bytes_per_second(),
            memory: limiter.get_memory(),
        };
        self.backlog.load_batches(&backlogs, limits, |peer, index| {
            self.read_stored_batch(peer, Stream::Holds, index)
        })
    }

    /// Gives [`io::ErrorKind::WouldBlock`] if `lookup` needs the archive, so that it is repeated.
    fn try_lookup<T>(
        &self,
        lookup: impl FnOnce(&mut HistoryReader<'_>) -> io::Result<T>,
    ) -> io::Result<T> {
        let mut reader = HistoryReader::new(&self.context.history);
        match run_with_deferred_loads(|| lookup(&mut reader)) {
            Err(error) if is_archive_error(&error) => Err(io::ErrorKind::WouldBlock.into()),
            result => result,
        }
    }

    fn read_stored_batch(&self, peer: RegionId, stream: Stream, index: u64) -> io::Result<Bytes> {
        let file = self.context.history.files.get_stream(peer, stream);
        self.loader.try_read_record(Tree::Stream(peer, stream), file, index)
    }
}

impl GatewayStore for HistoryStore {
    fn read_channel_batch(&self, peer: RegionId, stream: Stream, index: u64) -> io::Result<Bytes> {
        let cached = (stream == Stream::Holds).then(|| self.backlog.get_batch(peer, index));
        cached.flatten().map_or_else(|| self.read_stored_batch(peer, stream, index), Ok)
    }

    fn read_channel_batch_blocking(
        &self,
        peer: RegionId,
        stream: Stream,
        index: u64,
    ) -> io::Result<Bytes> {
        self.context.history.files.read_channel_batch(peer, stream, index)
    }

    fn prove_channel_batches(
        &self,
        peer: RegionId,
        stream: Stream,
        range: Range<u64>,
        size: u64,
    ) -> io::Result<Vec<Hash>> {
        let file = &self.context.history.files.get_stream(peer, stream).tree;
        self.loader
            .try_prove(Tree::Stream(peer, stream), file, |nodes| prove_range(nodes, range, size))
    }

    fn prove_prefix(&self, tree: Tree, old_size: u64, new_size: u64) -> io::Result<PrefixProof> {
        let files = &self.context.history.files;
        let file = match tree {
            Tree::Blocks => &files.blocks.tree,
            Tree::Checkpoints => &files.checkpoints.tree,
            Tree::Stream(peer, stream) => &files.get_stream(peer, stream).tree,
        };
        self.loader.try_prove(tree, file, |nodes| PrefixProof::create(nodes, old_size, new_size))
    }

    fn read_checkpoint(&self, number: u64) -> io::Result<Checkpoint> {
        match self.loader.get_loaded_record(Tree::Checkpoints, number - 1) {
            Some(record) => Ok(Checkpoint::decode(&record)?),
            None => self.context.history.read_checkpoint(number),
        }
    }

    fn prove_decisions(
        &self,
        source: RegionId,
        key: RequestKey,
        next_keys: &[RequestKey],
        height: u64,
    ) -> io::Result<Option<EventRangeProof>> {
        self.try_lookup(|reader| reader.prove_decisions(source, key, next_keys, height))
    }

    fn is_ordered_after(&self, key: RequestKey, height: u64) -> io::Result<bool> {
        self.try_lookup(|reader| reader.is_ordered_after(key, height))
    }

    /// Any other error stops the replica. [`Self::read_checkpoint`] could miss it, because a load
    /// also has the later checkpoints.
    fn prepare_checkpoint(&self, number: u64) -> bool {
        let file = &self.context.history.files.checkpoints;
        let result = self.loader.try_read_record(Tree::Checkpoints, file, number - 1);
        if let Err(error) = &result
            && error.kind() != io::ErrorKind::WouldBlock
        {
            self.context.health.record_failure(error);
        }
        result.is_ok()
    }
}
