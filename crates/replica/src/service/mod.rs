//! The operations behind the API.
//!
//! These futures need no particular runtime: they wait only for replies from actors, and the
//! actors enforce every timeout.

mod activity;
mod admin;
mod admission;
mod audit;
mod backup;
mod cancellations;
mod epoch;
pub(crate) mod evidence;
mod limits;
mod log_tail;
mod members;
mod proofs;
mod reads;
mod reconciliation;
mod status;
mod versions;
mod write_monitor;
mod writes;

use std::io;
use std::ops::ControlFlow;
use std::sync::Arc;

use futures_channel::oneshot;
use zledger_state::Ledger;
use zledger_storage::run_without_waiting;
use zledger_types::service::ServiceError;
use zledger_types::{BankId, Position};

pub(crate) use self::evidence::find_lost_region;
use self::write_monitor::WriteMonitor;
use crate::archive::{is_archive_error, needs_archive, run_without_archive};
use crate::calls::{Address, Call, CallResult};
use crate::context::Context;
use crate::history::{History, HistoryReader, LoadedBlock};
use crate::read_queue::{ReadClass, Requester};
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

    /// Runs `work`, which reads about `item_count` items of the history. It blocks the calling task
    /// if it is long or not cached, but no other.
    fn read_history<T>(
        &self,
        item_count: usize,
        work: impl Fn(&mut HistoryReader<'_>) -> io::Result<T>,
    ) -> Result<T, ServiceError> {
        self.try_read_history(item_count, work).map_err(|error| self.create_storage_error(error))
    }

    fn try_read_history<T>(
        &self,
        item_count: usize,
        work: impl Fn(&mut HistoryReader<'_>) -> io::Result<T>,
    ) -> io::Result<T> {
        let history = &self.context.history;
        let run = || work(&mut HistoryReader::with_cancellation(history, P::is_request_cancelled));
        let inline_result = (item_count <= MAX_INLINE_ITEM_COUNT).then(|| run_without_waiting(run));
        (inline_result.filter(|result| !would_block(result)))
            .unwrap_or_else(|| self.ports.run_blocking(run))
    }

    /// Runs `work`, which reads the blocks of about `item_count` of `bank`'s requests. Small work
    /// stays on the caller's thread while all that it reads is in memory. It restarts on another
    /// thread for a page or an old event that is not, and after each large block that a third loads.
    /// `loaded_blocks` keeps those blocks for the request's next step.
    async fn read_blocks<T: Send + 'static>(
        &self,
        bank: BankId,
        item_count: usize,
        loaded_blocks: &mut Vec<LoadedBlock>,
        work: impl Fn(&mut HistoryReader<'_>) -> io::Result<T> + Clone + Send + 'static,
    ) -> Result<T, ServiceError> {
        // A write looks its keys up without a read barrier, and must not trust a rewritten log.
        if !self.context.is_execution_confirmed() {
            self.wait_until_current().await?;
        }
        if item_count > MAX_INLINE_ITEM_COUNT {
            let result =
                self.try_read_history(item_count, |reader| run_without_archive(|| work(reader)));
            if !needs_archive(&result) {
                return result.map_err(|error| self.create_storage_error(error));
            }
            let job = move |context: &Context| work(&mut HistoryReader::new(&context.history));
            return self.run_read((ReadClass::Archive, self.get_requester(bank)), job).await;
        }
        loop {
            let (result, needs_stored_block) = run_without_waiting(|| {
                let mut reader =
                    HistoryReader::without_loading(&self.context.history, loaded_blocks);
                (try_work(&work, &mut reader), reader.needs_stored_block())
            });
            let progress = if would_block(&result) {
                let class = if needs_stored_block { ReadClass::Lookup } else { ReadClass::Device };
                let (work, loaded) = (work.clone(), loaded_blocks.clone());
                let job = move |context: &Context| {
                    try_work(&work, &mut HistoryReader::without_loading(&context.history, &loaded))
                };
                self.run_read((class, self.get_requester(bank)), job).await?
            } else {
                result.map_err(|error| self.create_storage_error(error))?
            };
            let position = match progress {
                ControlFlow::Break(value) => return Ok(value),
                ControlFlow::Continue(position) => position,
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
        work: impl Fn(&History) -> io::Result<T> + Send + 'static,
    ) -> Result<T, ServiceError> {
        let queue = (ReadClass::Processor, self.get_requester(bank));
        self.run_read(queue, move |context| work(&context.history)).await
    }

    fn get_requester(&self, bank: BankId) -> Requester {
        Requester::Bank(self.context.region(), bank)
    }

    /// Runs `work` in `queue`. If it needs the archive, it starts again on the threads for that.
    async fn run_read<T: Send + 'static>(
        &self,
        (mut class, requester): (ReadClass, Requester),
        mut work: impl Fn(&Context) -> io::Result<T> + Send + 'static,
    ) -> Result<T, ServiceError> {
        loop {
            let ((sender, receiver), context) = (oneshot::channel(), self.context.clone());
            self.context.reads.try_start((class, requester), &self.ports, move || {
                if !sender.is_canceled() {
                    let result = match class {
                        ReadClass::Archive => work(&context),
                        _ => run_without_archive(|| work(&context)),
                    };
                    // Corruption must be recorded even if the client has disconnected meanwhile.
                    if let Err((Err(error), _)) = sender.send((result, work))
                        && !is_archive_error(&error)
                    {
                        context.health.record_read_error(&error);
                    }
                }
                None
            });
            let result;
            (result, work) = receiver.await.map_err(|_| {
                ServiceError::Overloaded("too many reads of the history are waiting".to_owned())
            })?;
            if !needs_archive(&result) {
                return result.map_err(|error| self.create_storage_error(error));
            }
            class = ReadClass::Archive;
        }
    }

    /// Answers `call` at `to`, which may be this replica or any replica of its region.
    async fn send_call(
        &self,
        to: Address,
        call: Call,
        timeout_us: u64,
    ) -> Result<CallResult, ServiceError> {
        let is_own_replica = to.replica.is_none_or(|replica| replica == self.context.replica());
        if to.region == self.context.region() && is_own_replica {
            let result = run_without_waiting(|| call.response(&self.context));
            if would_block(&result) {
                let queue = (ReadClass::Device, Requester::Mirror);
                return self.run_read(queue, move |context| call.response(context)).await;
            }
            return result.map_err(|error| self.create_storage_error(error));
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
        if is_archive_error(&error) {
            let cause = "the request needs old blocks, which the archive cannot supply now";
            return ServiceError::Unavailable(cause.to_owned());
        }
        self.context.health.record_read_error(&error);
        tracing::error!(%error, "cannot read the history");
        ServiceError::Unavailable("the replica cannot read its storage; use another".to_owned())
    }
}

/// Returns the result of `work`, or else the event whose block must be loaded first.
fn try_work<T>(
    work: impl Fn(&mut HistoryReader<'_>) -> io::Result<T>,
    reader: &mut HistoryReader<'_>,
) -> io::Result<ControlFlow<T, Position>> {
    match (work(reader), reader.create_missing_position_error()) {
        (Err(_), Some(position)) => Ok(ControlFlow::Continue(position)),
        (result, _) => result.map(ControlFlow::Break),
    }
}

fn would_block<T>(result: &io::Result<T>) -> bool {
    matches!(result, Err(error) if error.kind() == io::ErrorKind::WouldBlock)
}
