//! Executes uncommitted blocks on a copy of the state, so that a recovery can compare them.

use std::collections::BTreeMap;
use std::io;

use bytes::Bytes;
use futures_channel::oneshot;
use zledger_consensus::LogSource;
use zledger_state::{Ledger, MemoryOutbox, Outbox};
use zledger_types::service::ServiceError;
use zledger_types::view::RegionView;
use zledger_types::{RegionId, Stream, TreeHead};

use super::Service;
use crate::epoch::{UnsentHoldPage, UnsentHoldQuery};
use crate::history::{History, decode_block};
use crate::{ExecutorInput, Ports};

const READ_BYTES: u64 = 4 << 20;

/// What the blocks above the executed height lead to.
pub(super) struct LogTail {
    /// The tree of the headers after each of them, by its size.
    pub trees: BTreeMap<u64, TreeHead>,
    /// The state after all of them.
    pub view: RegionView,
}

/// Reads the stored channel batches, and keeps new ones in memory.
struct OverlayOutbox<'a> {
    history: &'a History,
    /// The number of stored channel batches of each stream, when the state was copied.
    stored_counts: BTreeMap<(RegionId, Stream), u64>,
    appended: MemoryOutbox,
}

impl Outbox for OverlayOutbox<'_> {
    fn append_channel_batch(
        &mut self,
        peer: RegionId,
        stream: Stream,
        bytes: &[u8],
    ) -> io::Result<()> {
        self.appended.append_channel_batch(peer, stream, bytes)
    }

    fn read_channel_batch(&self, peer: RegionId, stream: Stream, index: u64) -> io::Result<Bytes> {
        match index.checked_sub(self.stored_counts[&(peer, stream)]) {
            Some(offset) => self.appended.read_channel_batch(peer, stream, offset),
            None => self.history.files.read_channel_batch(peer, stream, index),
        }
    }
}

impl<P: Ports> Service<P> {
    /// Executes the stored log up to `last_height`, and changes nothing.
    pub(super) async fn execute_log_tail(&self, last_height: u64) -> Result<LogTail, ServiceError> {
        self.read_log_tail(last_height, |ledger, _, trees| {
            Ok(LogTail { trees, view: ledger.get_view() })
        })
        .await
    }

    /// Answers `query` from the state at its height, which may be uncommitted.
    pub async fn list_unsent_holds(
        &self,
        query: UnsentHoldQuery,
    ) -> Result<UnsentHoldPage, ServiceError> {
        let UnsentHoldQuery { height, peer, .. } = query;
        if !self.context.genesis.region_ids().any(|region| region == peer) {
            return Err(ServiceError::Unsupported(format!("the ledger has no region {peer}")));
        }
        let last_height = height.min(self.context.history.log.get_last_index());
        let page = self.read_log_tail(last_height, |ledger, outbox, _| {
            (ledger.height() == height).then(|| query.read_page(ledger, outbox)).transpose()
        });
        page.await?.ok_or_else(|| {
            ServiceError::Unsupported(format!(
                "height {height} is below the executed height, or above the stored log"
            ))
        })
    }

    /// Executes the stored log up to `last_height` on a copy of the state. Passes that copy, its
    /// outbox and [`LogTail::trees`] to `read`.
    async fn read_log_tail<T: Send>(
        &self,
        last_height: u64,
        read: impl FnOnce(&Ledger, &dyn Outbox, BTreeMap<u64, TreeHead>) -> io::Result<T> + Send,
    ) -> Result<T, ServiceError> {
        let ((sender, receiver), context) = (oneshot::channel(), self.context.clone());
        self.ports.send(ExecutorInput::LargeQuery(Box::new(move |ledger: &Ledger| {
            let streams = (context.genesis.region_ids())
                .flat_map(|peer| [(peer, Stream::Holds), (peer, Stream::Outcomes)]);
            let count_stored = |(peer, stream)| {
                ((peer, stream), context.history.files.get_stream(peer, stream).records.len())
            };
            _ = sender.send((ledger.clone(), streams.map(count_stored).collect()));
        })));
        let (mut ledger, stored_counts) =
            receiver.await.map_err(|_| self.describe_unavailability())?;
        let history = &self.context.history;
        let mut outbox = OverlayOutbox { history, stored_counts, appended: Default::default() };
        let execute = || {
            let mut trees = BTreeMap::new();
            while ledger.height() < last_height {
                for entry in
                    history.log.read_entries(ledger.height() + 1, last_height + 1, READ_BYTES)?
                {
                    ledger.execute(&decode_block(&entry)?, &mut outbox)?;
                    trees.insert(entry.index, ledger.get_block_tree());
                }
            }
            read(&ledger, &outbox, trees)
        };
        self.ports.run_blocking(execute).map_err(|error| self.create_storage_error(error))
    }
}
