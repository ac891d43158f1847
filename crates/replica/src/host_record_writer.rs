//! Writes the commit index beside the signing key. That volume may stall while the data volume is
//! healthy, so the actor has no other work.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;

use zledger_consensus::LogSource;

use crate::context::Context;
use crate::host_record::CommittedEntry;
use crate::{Actor, Ports};

const WRITE_INTERVAL_US: u64 = 50_000;
const SYNC_INTERVAL_US: u64 = 2_000_000;

/// The actor that writes to the directory of the signing key.
pub struct HostRecordWriter {
    context: Arc<Context>,
    next_sync_us: u64,
}

impl HostRecordWriter {
    pub(crate) fn new(context: Arc<Context>) -> Self {
        Self { context, next_sync_us: 0 }
    }
}

impl Actor for HostRecordWriter {
    type Input = Infallible;

    fn handle(&mut self, input: Infallible, _ports: &impl Ports) -> io::Result<()> {
        match input {}
    }

    fn poll(&mut self, ports: &impl Ports) -> io::Result<Option<u64>> {
        let Context { health, history, cluster_id, .. } = &*self.context;
        let now_us = ports.now().monotonic_us;
        let must_sync = now_us >= self.next_sync_us;
        if must_sync {
            self.next_sync_us = now_us + SYNC_INTERVAL_US;
        }
        // A region whose clocks disagree commits blocks without a time, from its first one on.
        let searched_height = cluster_id.get_searched_height();
        let (creation_time_ms, index) = match cluster_id.get_creation_time_ms() {
            Some(time_ms) => (time_ms, self.context.get_durable_commit_index()),
            None => (0, searched_height),
        };
        // Until the replica has rejoined, the record decides whether its retained log is superseded.
        if !health.get_identity().origin.is_outdated() && index > 0 {
            let term = history.log.get_term(index)?;
            let entry = CommittedEntry { creation_time_ms, term, index };
            health.host_record.advance(entry, must_sync, now_us);
        }
        Ok(Some(now_us + WRITE_INTERVAL_US))
    }
}
