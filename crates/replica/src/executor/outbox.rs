//! The executor's outbox, whose oldest unresolved channel batches are loaded before their outcomes
//! arrive.

use std::io;

use bytes::Bytes;
use zledger_state::Outbox;
use zledger_types::view::RegionView;
use zledger_types::{Hash, RegionId, Stream, Tree};

use crate::Ports;
use crate::history::Files;
use crate::history_loader::HistoryLoader;
use crate::read_queue::ReadQueues;

pub(super) struct ReadAheadOutbox {
    files: Files,
    loader: HistoryLoader,
    min_planned_backlog: u64,
}

impl ReadAheadOutbox {
    pub fn new(files: Files, min_planned_backlog: u64) -> Self {
        Self { files, loader: HistoryLoader::default(), min_planned_backlog }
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
