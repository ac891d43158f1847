//! The actors that write the log.

mod preallocation;

use std::io;
use std::sync::Arc;

use zledger_consensus::WriteBatch;
use zledger_flow_control::trace::{self, EventKind};
use zledger_storage::LogWriter;
use zledger_types::ProtocolVersion;

pub use self::preallocation::Preallocation;
use crate::context::Context;
use crate::message::find_entry_version;
use crate::{Actor, ConsensusInput, Ports};

/// A sync costs a shared device as much time as a write of this size. See `journal/log-store.md`.
const MIN_COPY_LIMIT_BYTES: u64 = 24 << 10;
/// The write bandwidth that is assumed of a device with slow syncs: 128 MB/s.
const COPIED_BYTES_PER_US: u64 = 128;

/// Makes write batches durable. All batches that queue up during one sync share the next.
pub struct LogActor {
    writer: LogWriter,
    unsynced_number: Option<u64>,
    has_unsynced_entries: bool,
    /// For the trace: the last appended index, and the payload bytes since the last sync.
    last_index: u64,
    unsynced_bytes: u64,
    copy_limit: CopyLimit,
    context: Arc<Context>,
    /// The version that the directory's identity records.
    stored_version: ProtocolVersion,
}

impl LogActor {
    pub(crate) fn new(writer: LogWriter, context: Arc<Context>) -> Self {
        let stored_version = context.health.get_identity().version;
        Self {
            writer,
            unsynced_number: None,
            has_unsynced_entries: false,
            last_index: 0,
            unsynced_bytes: 0,
            copy_limit: CopyLimit::default(),
            context,
            stored_version,
        }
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
        self.has_unsynced_entries |= !batch.entries.is_empty();
        for entry in &batch.entries {
            self.last_index = entry.index;
            self.unsynced_bytes += entry.payload.len() as u64;
        }
        self.writer.append(&batch.hard_state, &batch.entries)
    }

    fn poll(&mut self, ports: &impl Ports) -> io::Result<Option<u64>> {
        if let Some(number) = self.unsynced_number.take() {
            let start_us = ports.now().monotonic_us;
            let trace_start_us = trace::read_time_us();
            self.writer.sync()?;
            if self.has_unsynced_entries {
                let values = [
                    self.last_index,
                    std::mem::take(&mut self.unsynced_bytes),
                    self.context.region().index() as u64,
                    0,
                ];
                trace::record_event(EventKind::LogSync, trace_start_us, values);
            }
            let end_us = ports.now().monotonic_us;
            self.context.log_syncs.record_completion(number, end_us);
            ports.send(ConsensusInput::Persisted(number));
            // A batch without entries may have needed no I/O.
            if std::mem::take(&mut self.has_unsynced_entries) {
                self.writer.set_max_copy_bytes(self.copy_limit.record_sync(end_us - start_us));
            }
        }
        Ok(None)
    }
}

/// The batch size above which a second sync is faster than a copy of the batch.
///
/// It follows the shortest sync, which depends on the device and not on its load. An average would
/// rise during a drain, and the copies would then load the device further.
#[derive(Default)]
struct CopyLimit {
    min_sync_us: Option<u64>,
}

impl CopyLimit {
    /// Returns the new limit in bytes.
    fn record_sync(&mut self, duration_us: u64) -> u64 {
        let min_sync_us = self.min_sync_us.unwrap_or(duration_us).min(duration_us);
        self.min_sync_us = Some(min_sync_us);
        (min_sync_us * COPIED_BYTES_PER_US).max(MIN_COPY_LIMIT_BYTES)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn copy_limit_follows_the_shortest_sync() {
        let mut limit = CopyLimit::default();
        let limits = [5000, 1000, 9000, 100, 9000].map(|time_us| limit.record_sync(time_us));
        assert_eq!(limits, [640_000, 128_000, 128_000, 24_576, 24_576]);
    }
}
