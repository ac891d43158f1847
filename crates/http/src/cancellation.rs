//! Stops the handler of a request whose client has gone.
//!
//! The handler is not dropped at once: the replica's queues still hold the step that it waits for,
//! and releasing its permit early would let a retry storm grow them. It is dropped when that step
//! ends. Work that blocks a thread polls [`is_request_cancelled`] instead.

use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::Poll;

use axum::response::Response;

tokio::task_local! {
    static IS_CANCELLED: Arc<AtomicBool>;
}

/// Returns whether the calling task handles a large request whose client has gone.
pub fn is_request_cancelled() -> bool {
    IS_CANCELLED.try_with(|flag| flag.load(Ordering::Relaxed)).unwrap_or(false)
}

/// Runs `handler` in the caller's task.
pub(crate) async fn run_inline(
    handler: impl Future<Output = Response> + Send + 'static,
) -> Response {
    let mut guard = InlineGuard(Some(Box::pin(handler)));
    let response = guard.0.as_mut().expect("just stored").await;
    guard.0 = None;
    response
}

/// Runs `handler` in a task of its own, so that the caller's task notices a closed connection or a
/// reset stream even while the handler blocks its thread.
pub(crate) async fn run_spawned(
    handler: impl Future<Output = Response> + Send + 'static,
) -> Response {
    let guard = SpawnedGuard(Arc::default());
    let task = tokio::spawn(IS_CANCELLED.scope(guard.0.clone(), async {
        let mut handler = pin!(handler);
        poll_fn(|context| match is_request_cancelled() {
            true => Poll::Ready(None),
            false => handler.as_mut().poll(context).map(Some),
        })
        .await
    }));
    match task.await.map_err(tokio::task::JoinError::try_into_panic) {
        Ok(response) => response.expect("only dropping this future cancels the handler"),
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        // The runtime is shutting down, and drops this task too.
        Err(Err(_)) => std::future::pending().await,
    }
}

struct InlineGuard(Option<Pin<Box<dyn Future<Output = Response> + Send>>>);

impl Drop for InlineGuard {
    fn drop(&mut self) {
        if let (Some(mut handler), Ok(runtime)) =
            (self.0.take(), tokio::runtime::Handle::try_current())
            && !std::thread::panicking()
        {
            // The first poll registers the new task's waker, and the second follows its wake-up.
            let mut is_registered = false;
            runtime.spawn(poll_fn(move |context| {
                match std::mem::replace(&mut is_registered, true) {
                    true => Poll::Ready(()),
                    false => handler.as_mut().poll(context).map(drop),
                }
            }));
        }
    }
}

struct SpawnedGuard(Arc<AtomicBool>);

impl Drop for SpawnedGuard {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use futures_util::future::BoxFuture;
    use tokio::sync::oneshot;

    use super::*;

    #[tokio::test]
    async fn cancelled_handler_keeps_its_permit_until_its_step_ends_and_starts_no_other() {
        let runners: [fn(BoxFuture<'static, Response>) -> BoxFuture<'static, Response>; 2] =
            [|handler| run_inline(handler).boxed(), |handler| run_spawned(handler).boxed()];
        for run_handler in runners {
            let (step_end, step) = oneshot::channel::<()>();
            let (permit, mut next_step) = oneshot::channel();
            let mut request = run_handler(Box::pin(async {
                step.await.unwrap();
                permit.send(()).unwrap();
                Response::default()
            }));
            assert!((&mut request).now_or_never().is_none());
            tokio::task::yield_now().await;
            drop(request);
            tokio::task::yield_now().await;
            assert_eq!(next_step.try_recv(), Err(oneshot::error::TryRecvError::Empty));
            step_end.send(()).unwrap();
            assert!(next_step.await.is_err(), "the handler ran after its cancellation");
        }
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn handler_that_blocks_its_thread_sees_the_cancellation() {
        let ((start, started), (end, ended)) = (oneshot::channel(), oneshot::channel());
        let request = tokio::spawn(run_spawned(async {
            tokio::task::block_in_place(|| {
                start.send(is_request_cancelled()).unwrap();
                while !is_request_cancelled() {
                    std::thread::yield_now();
                }
            });
            end.send(()).unwrap();
            Response::default()
        }));
        assert!(!started.await.unwrap());
        request.abort();
        ended.await.unwrap();
    }
}
