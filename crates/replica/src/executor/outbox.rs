//! The executor's outbox, whose oldest unresolved channel batches are loaded before their outcomes
//! arrive.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use zledger_state::Outbox;
use zledger_types::view::RegionView;
use zledger_types::{Hash, HoldBatch, RegionId, Stream, Tree};

use super::ending_reserve::EndingReserve;
use crate::Ports;
use crate::context::Context;
use crate::history::Files;
use crate::history_loader::HistoryLoader;
use crate::limiter::Limiter;
use crate::read_queue::ReadQueues;

pub(super) struct ReadAheadOutbox {
    files: Files,
    loader: HistoryLoader,
    min_planned_backlog: u64,
    /// By region.
    reserves: Vec<EndingReserve>,
    limiter: Arc<Limiter>,
}

impl ReadAheadOutbox {
    /// `view` is the executed state, at which the files end.
    pub fn new(context: &Context, view: &RegionView) -> Self {
        let files = context.history.files.clone();
        let reserves = (0..).map(RegionId).zip(&view.channels).map(|(peer, channel)| {
            let records = &files.get_stream(peer, Stream::Holds).records;
            // The read that needs an unreadable batch reports it.
            EndingReserve::new(channel.resolving_index..records.len(), |index| {
                records.read(index).map_or(0, |stored| HoldBatch::measure_stored_form(&stored))
            })
        });
        let outbox = Self {
            reserves: reserves.collect(),
            files,
            loader: HistoryLoader::default(),
            min_planned_backlog: context.settings.min_planned_backlog,
            limiter: context.limiter.clone(),
        };
        outbox.publish_reserve();
        outbox
    }

    /// Releases the disk space that was reserved for the holds which `view` has resolved.
    pub fn release_resolved(&mut self, view: &RegionView) {
        for (reserve, channel) in self.reserves.iter_mut().zip(&view.channels) {
            reserve.release_resolved(channel.resolving_index);
        }
        self.publish_reserve();
    }

    fn publish_reserve(&self) {
        self.limiter
            .record_ending_bytes(self.reserves.iter().map(EndingReserve::get_byte_count).sum());
    }

    /// Starts to load the channel batches that the outcomes after `view` resolve, unless those
    /// will have release plans.
    pub fn read_ahead(&self, view: &RegionView, queues: &ReadQueues, ports: &impl Ports) {
        for (peer, channel) in (0..).map(RegionId).zip(&view.channels) {
            if view.expects_release_plans(peer, self.min_planned_backlog) {
                continue;
            }
            let file = self.files.get_stream(peer, Stream::Holds);
            self.loader.read_ahead(
                Tree::Stream(peer, Stream::Holds),
                file,
                channel.resolving_index,
            );
        }
        self.loader.start_loads(queues, ports, || None);
    }
}

impl Outbox for ReadAheadOutbox {
    fn append_channel_batch(
        &mut self,
        peer: RegionId,
        stream: Stream,
        channel_batch: &[u8],
    ) -> io::Result<()> {
        if stream == Stream::Holds {
            self.reserves[peer.index()].push_batch(HoldBatch::measure_stored_form(channel_batch));
            self.publish_reserve();
        }
        self.files.append_channel_batch(peer, stream, channel_batch)
    }

    fn append_leaf(&mut self, peer: RegionId, stream: Stream, leaf: Hash) -> io::Result<()> {
        self.files.append_leaf(peer, stream, leaf)
    }

    /// If the load is late, a read on this thread delays nothing more than waiting for it would:
    /// every later block and query follows this one.
    fn read_channel_batch(&self, peer: RegionId, stream: Stream, index: u64) -> io::Result<Bytes> {
        let loaded = self.loader.get_loaded_record(Tree::Stream(peer, stream), index);
        loaded.map_or_else(|| self.files.read_channel_batch(peer, stream, index), Ok)
    }
}
