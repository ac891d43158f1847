//! The operations behind the API.
//!
//! These futures need no particular runtime: they wait only for replies from actors, and the
//! actors enforce every timeout.

mod activity;
mod admin;
mod attestation;
mod audit;
mod backup;
mod limits;
mod members;
mod proofs;
mod reads;
mod reconciliation;
mod status;
mod versions;
mod write_monitor;
mod writes;

use std::io;
use std::sync::Arc;

use futures_channel::oneshot;
use zledger_state::Ledger;
use zledger_types::{BankId, ServiceError};

use self::write_monitor::WriteMonitor;
use crate::calls::{Address, Call, CallResult};
use crate::context::Context;
use crate::history::{History, HistoryReader, LoadedBlock};
use crate::{CallInput, ConsensusInput, Ports};

/// Work on up to this many items is too short to be worth leaving the caller's thread.
const MAX_INLINE_ITEM_COUNT: usize = 16;

/// Answers one replica's clients. Callers validate and authorize every argument first.
#[derive(Clone)]
pub struct Service<P> {
    context: Arc<Context>,
    ports: P,
    write_monitor: Arc<WriteMonitor>,
}

impl<P: Ports> Service<P> {
    pub(crate) fn new(context: Arc<Context>, ports: P) -> Self {
        Self { context, ports, write_monitor: Arc::default() }
    }

    fn get_deadline_us(&self) -> u64 {
        self.ports.now().monotonic_us + self.context.settings.get_request_timeout_us()
    }

    /// Runs `query` on a state that includes every block that was committed before this call.
    async fn read_state<T: Send + 'static>(
        &self,
        deadline_us: u64,
        query: impl FnOnce(&Ledger) -> T + Send + 'static,
    ) -> Result<T, ServiceError> {
        // No leader would answer.
        if !self.is_member() {
            return Err(self.describe_unavailability());
        }
        let (sender, receiver) = oneshot::channel();
        let query = Box::new(move |ledger: &Ledger| _ = sender.send(query(ledger)));
        self.ports.send(ConsensusInput::Read { query, deadline_us });
        receiver.await.map_err(|_| self.describe_unavailability())
    }

    /// Waits until the history includes every block that was committed before this call.
    async fn wait_until_current(&self) -> Result<(), ServiceError> {
        self.read_state(self.get_deadline_us(), |_| ()).await
    }

    /// Runs `work`, which reads about `item_count` items of the history.
    fn read_history<T>(
        &self,
        item_count: usize,
        work: impl FnOnce(&mut HistoryReader<'_>) -> io::Result<T>,
    ) -> Result<T, ServiceError> {
        let history = &self.context.history;
        let run = || work(&mut HistoryReader::with_cancellation(history, P::is_request_cancelled));
        let result =
            if item_count > MAX_INLINE_ITEM_COUNT { self.ports.run_blocking(run) } else { run() };
        result.map_err(|error| self.create_storage_error(error))
    }

    /// Runs `work`, which reads the blocks of about `item_count` of `bank`'s requests. Small work
    /// stays on the caller's thread, and restarts after each old block that another thread loads.
    /// `loaded_blocks` keeps those blocks for the request's next step.
    async fn read_blocks<T>(
        &self,
        bank: BankId,
        item_count: usize,
        loaded_blocks: &mut Vec<LoadedBlock>,
        work: impl Fn(&mut HistoryReader<'_>) -> io::Result<T>,
    ) -> Result<T, ServiceError> {
        // A write looks its keys up without a read barrier, and must not trust a rewritten log.
        if !self.context.is_execution_confirmed() {
            self.wait_until_current().await?;
        }
        if item_count > MAX_INLINE_ITEM_COUNT {
            return self.read_history(item_count, work);
        }
        loop {
            let mut reader = HistoryReader::without_loading(&self.context.history, loaded_blocks);
            let position = match (work(&mut reader), reader.missing_position()) {
                (Err(_), Some(position)) => position,
                (result, _) => return result.map_err(|error| self.create_storage_error(error)),
            };
            let earlier = loaded_blocks.clone();
            let load = move |history: &History| LoadedBlock::load(history, position, &earlier);
            loaded_blocks.push(self.run_history_job(bank, load).await?);
        }
    }

    /// Runs `work`, which may load a few old blocks, on the thread for that and in `bank`'s turn.
    async fn run_history_job<T: Send + 'static>(
        &self,
        bank: BankId,
        work: impl FnOnce(&History) -> io::Result<T> + Send + 'static,
    ) -> Result<T, ServiceError> {
        let ((sender, receiver), context) = (oneshot::channel(), self.context.clone());
        let job = move || _ = sender.send(work(&context.history));
        self.ports.send(CallInput::Run(bank, Box::new(job)));
        let result = receiver.await.map_err(|_| {
            ServiceError::Overloaded("too many reads of old blocks are waiting".to_owned())
        })?;
        result.map_err(|error| self.create_storage_error(error))
    }

    /// Answers `call` at `to`, which may be this replica or any replica of its region.
    async fn call(
        &self,
        to: Address,
        call: Call,
        timeout_us: u64,
    ) -> Result<CallResult, ServiceError> {
        let is_own_replica = to.replica.is_none_or(|replica| replica == self.context.replica());
        if to.region == self.context.region() && is_own_replica {
            return call.response(&self.context).map_err(|error| self.create_storage_error(error));
        }
        let (reply, receiver) = oneshot::channel();
        self.ports.send(CallInput::Start { to, call, timeout_us, reply });
        Ok(receiver.await.unwrap_or(CallResult::Unavailable))
    }

    fn describe_unavailability(&self) -> ServiceError {
        let cause = self.get_wait_reason().unwrap_or_else(|| "a majority of the region".to_owned());
        ServiceError::Unavailable(format!("the replica timed out waiting for {cause}"))
    }

    fn create_storage_error(&self, error: io::Error) -> ServiceError {
        if error.kind() == io::ErrorKind::ConnectionAborted {
            return ServiceError::Unavailable("the client cancelled the request".to_owned());
        }
        self.context.health.record_read_error(&error);
        tracing::error!(%error, "cannot read the history");
        ServiceError::Unavailable("the replica cannot read its storage; use another".to_owned())
    }
}
