//! The actors that write the log.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;

use zledger_consensus::WriteBatch;
use zledger_storage::{LogWriter, Preallocator};
use zledger_types::{LinkMode, ProtocolVersion};

use crate::context::Context;
use crate::message::find_entry_version;
use crate::{Actor, ConsensusInput, Ports};

const PREALLOCATION_INTERVAL_US: u64 = 50_000;
/// A delivered hold without a reference, with its share of the outcomes and the framing.
const LOG_BYTES_PER_HOLD: u64 = 36;
/// A start reads the unused segments, so this bounds its time.
const MAX_RESERVE_BYTES: u64 = 256 << 20;

/// Makes write batches durable. All batches that queue up during one sync share the next.
pub struct LogActor {
    writer: LogWriter,
    unsynced_number: Option<u64>,
    context: Arc<Context>,
    /// The version that the directory's identity records.
    stored_version: ProtocolVersion,
}

impl LogActor {
    pub(crate) fn new(writer: LogWriter, context: Arc<Context>) -> Self {
        let stored_version = context.health.get_identity().version;
        Self { writer, unsynced_number: None, context, stored_version }
    }
}

impl Actor for LogActor {
    type Input = WriteBatch;

    fn handle(&mut self, batch: WriteBatch, _ports: &impl Ports) -> io::Result<()> {
        let version = find_entry_version(&batch.entries);
        if version > self.stored_version {
            self.context.health.update_identity(|identity| identity.version = version)?;
            self.stored_version = version;
        }
        self.unsynced_number = Some(batch.number);
        self.writer.append(&batch.hard_state, &batch.entries)
    }

    fn poll(&mut self, ports: &impl Ports) -> io::Result<Option<u64>> {
        if let Some(number) = self.unsynced_number.take() {
            self.writer.sync()?;
            self.context.log_syncs.record_completion(number, ports.now().monotonic_us);
            ports.send(ConsensusInput::Persisted(number));
        }
        Ok(None)
    }
}

/// Prepares log segments ahead of [`LogActor`].
pub struct Preallocation {
    context: Arc<Context>,
    preallocator: Preallocator,
}

impl Preallocation {
    pub(crate) fn new(context: Arc<Context>) -> Self {
        Self { preallocator: context.history.log.get_preallocator(), context }
    }

    /// Returns the log space for the drain that follows an outage, assuming that each peer buffers
    /// as many holds as this region does. The drain uses that space without replacing it.
    fn get_reserve_bytes(&self) -> u64 {
        let view = self.context.history.get_view();
        if !self.context.settings.reserves_log_space
            || view.is_reconciling()
            || self.context.health.is_low_on_space()
        {
            return 0;
        }
        let autonomous = view.peers.iter().filter(|peer| peer.link.mode == LinkMode::Autonomous);
        let hold_count: u64 = autonomous.map(|peer| peer.sent_count - peer.resolved_count).sum();
        (hold_count * LOG_BYTES_PER_HOLD).min(MAX_RESERVE_BYTES)
    }
}

impl Actor for Preallocation {
    type Input = Infallible;

    fn handle(&mut self, input: Infallible, _ports: &impl Ports) -> io::Result<()> {
        match input {}
    }

    fn poll(&mut self, ports: &impl Ports) -> io::Result<Option<u64>> {
        let floor_bytes =
            zledger_storage::floor::RESERVE_BYTES.load(std::sync::atomic::Ordering::Relaxed);
        let is_more_due = self.preallocator.run_step(self.get_reserve_bytes() + floor_bytes)?;
        let delay_us = if is_more_due {
            5_000 * u64::from(floor_bytes == 0)
        } else {
            PREALLOCATION_INTERVAL_US
        };
        Ok(Some(ports.now().monotonic_us + delay_us))
    }
}
