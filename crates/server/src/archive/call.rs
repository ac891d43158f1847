//! A call of a store, which runs on another thread and fails once it has been silent for a timeout.

use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

use bytes::Bytes;
use tokio::sync::oneshot;
use zledger_replica::StoreError;

/// A client's request waits for a read, and times out after 3 s.
pub(super) const READ_TIMEOUT: Duration = Duration::from_secs(2);
/// A store syncs an object before it answers.
pub(super) const WRITE_TIMEOUT: Duration = Duration::from_secs(30);
/// An upload, or a read of a directory, counts as silent if it transfers less within a timeout.
pub(super) const CHUNK_BYTES: usize = 64 << 10;

pub(super) const NO_DEADLINE: Duration = Duration::MAX;

enum Event<T> {
    Progress,
    ChunkRequest(oneshot::Sender<Bytes>),
    End(Result<T, StoreError>),
}

/// The side of a call that waits for it.
pub(super) struct Caller<T>(mpsc::Receiver<Event<T>>);

/// The side of a call that does its work.
pub(super) struct Worker<T>(mpsc::Sender<Event<T>>);

pub(super) fn create_call<T>() -> (Caller<T>, Worker<T>) {
    let (sender, receiver) = mpsc::channel();
    (Caller(receiver), Worker(sender))
}

impl<T> Caller<T> {
    /// Supplies `chunks` as the worker asks for them, and returns its result. Returns `None` once it
    /// has been silent for `timeout`, and `Ok(None)` if it still makes progress after `deadline`.
    pub fn wait_for_result(
        self,
        (timeout, deadline): (Duration, Duration),
        chunks: &mut dyn Iterator<Item = Bytes>,
    ) -> Option<Result<Option<T>, StoreError>> {
        let (start, mut remainder) = (Instant::now(), Bytes::new());
        loop {
            match self.0.recv_timeout(timeout) {
                Ok(Event::Progress) if start.elapsed() > deadline => return Some(Ok(None)),
                Ok(Event::Progress) => {}
                Ok(Event::ChunkRequest(reply)) => {
                    if remainder.is_empty() {
                        let Some(chunk) = chunks.next() else { continue };
                        remainder = chunk;
                    }
                    _ = reply.send(remainder.split_to(remainder.len().min(CHUNK_BYTES)));
                }
                Ok(Event::End(result)) => return Some(result.map(Some)),
                Err(RecvTimeoutError::Timeout) => return None,
                Err(RecvTimeoutError::Disconnected) => {
                    return Some(Err(StoreError::Unavailable("the call was aborted".to_owned())));
                }
            }
        }
    }
}

impl<T> Clone for Worker<T> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<T> Worker<T> {
    /// Restarts the timeout.
    pub fn report_progress(&self) {
        _ = self.0.send(Event::Progress);
    }

    /// The receiver fails after the last chunk, or if the caller has timed out.
    pub fn request_chunk(&self) -> oneshot::Receiver<Bytes> {
        let (sender, receiver) = oneshot::channel();
        _ = self.0.send(Event::ChunkRequest(sender));
        receiver
    }

    pub fn send_result(&self, result: Result<T, StoreError>) {
        _ = self.0.send(Event::End(result));
    }
}

/// Returns the value of a call whose deadline is [`NO_DEADLINE`].
pub(super) fn require_completion<T>(value: Option<T>) -> T {
    value.expect("no call outlasts NO_DEADLINE")
}

pub(super) fn create_timeout_error(timeout: Duration) -> StoreError {
    StoreError::Unavailable(format!("no answer within {timeout:?}"))
}
