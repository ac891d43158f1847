//! The actors that write the log.

use std::convert::Infallible;
use std::io;

use zledger_consensus::WriteBatch;
use zledger_storage::{LogWriter, Preallocator};

use crate::{Actor, NodeInput, Ports};

const PREALLOCATION_INTERVAL_US: u64 = 50_000;

/// Makes write batches durable. All batches that queue up during one sync share the next.
pub struct LogHost {
    writer: LogWriter,
    unsynced_number: Option<u64>,
}

impl LogHost {
    pub(crate) fn new(writer: LogWriter) -> Self {
        Self { writer, unsynced_number: None }
    }
}

impl Actor for LogHost {
    type Input = WriteBatch;

    fn handle(&mut self, batch: WriteBatch, _ports: &impl Ports) -> io::Result<()> {
        self.unsynced_number = Some(batch.number);
        self.writer.append(&batch.hard_state, &batch.entries)
    }

    fn poll(&mut self, ports: &impl Ports) -> io::Result<Option<u64>> {
        if let Some(number) = self.unsynced_number.take() {
            self.writer.sync()?;
            ports.send(NodeInput::Persisted(number));
        }
        Ok(None)
    }
}

/// Prepares the next log segment ahead of [`LogHost`].
pub struct Preallocation(pub(crate) Preallocator);

impl Actor for Preallocation {
    type Input = Infallible;

    fn handle(&mut self, input: Infallible, _ports: &impl Ports) -> io::Result<()> {
        match input {}
    }

    fn poll(&mut self, ports: &impl Ports) -> io::Result<Option<u64>> {
        let delay_us = if self.0.run_step()? { 5_000 } else { PREALLOCATION_INTERVAL_US };
        Ok(Some(ports.now().monotonic_us + delay_us))
    }
}
