//! Writes the HTTP/2 replies that become ready together with one system call.
//!
//! A block completes several requests at once. Each stream's task wakes its connection, which tokio
//! runs next, so every reply would be a write and a packet of its own. The connection therefore lets
//! the streams that are already runnable go first. It never waits for a stream that is not.
//! See `journal/leader-cost.md`.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicU8, AtomicU64};
use std::task::{Context, Poll, Wake, Waker};

use futures_util::task::AtomicWaker;
use hyper::rt::Executor;

use crate::write_timeout::StreamExecutor;

/// The states of a stream. A wake-up counts only in `WAITING`: a running stream may block its thread
/// for long, and one that has ended never starts again.
const RUNNING_OR_ENDED: u8 = 0;
const WAITING: u8 = 1;
const RUNNABLE: u8 = 2;

/// Spawns the streams of one connection.
#[derive(Clone, Default)]
pub(super) struct GroupExecutor(pub Arc<StreamGroup>);

impl<F: Future<Output: Send> + Send + 'static> Executor<F> for GroupExecutor {
    fn execute(&self, stream: F) {
        StreamExecutor.execute(self.0.clone().run_stream(stream));
    }
}

/// The streams of one connection.
#[derive(Default)]
pub(super) struct StreamGroup {
    /// How often a stream has become runnable, and how often such a stream has started to run.
    woken_count: AtomicU64,
    started_count: AtomicU64,
    connection_waker: AtomicWaker,
}

impl StreamGroup {
    /// Runs `connection`, each time after the streams that were runnable when it was woken.
    pub async fn run_connection<T>(&self, connection: impl Future<Output = T>) -> T {
        let (mut connection, mut expected_count) = (pin!(connection), None);
        poll_fn(|context| {
            let count = *expected_count.get_or_insert_with(|| self.woken_count.load(SeqCst));
            if self.started_count.load(SeqCst) < count {
                self.connection_waker.register(context.waker());
                if self.started_count.load(SeqCst) < count {
                    return Poll::Pending;
                }
            }
            expected_count = None;
            connection.as_mut().poll(context)
        })
        .await
    }

    /// Runs `stream`, which must be all of its task.
    async fn run_stream<T>(self: Arc<Self>, stream: impl Future<Output = T>) -> T {
        let (state, task_waker) = (AtomicU8::new(RUNNING_OR_ENDED), AtomicWaker::new());
        let guard = StreamGuard(Arc::new(StreamWaker { group: self, state, task_waker }));
        let (mut stream, waker) = (pin!(stream), Waker::from(guard.0.clone()));
        poll_fn(|context| {
            guard.0.task_waker.register(context.waker());
            guard.0.record_start();
            let result = stream.as_mut().poll(&mut Context::from_waker(&waker));
            guard.0.state.store(WAITING, SeqCst);
            result
        })
        .await
    }
}

struct StreamWaker {
    group: Arc<StreamGroup>,
    state: AtomicU8,
    task_waker: AtomicWaker,
}

impl StreamWaker {
    fn record_start(&self) {
        if self.state.swap(RUNNING_OR_ENDED, SeqCst) == RUNNABLE {
            self.group.started_count.fetch_add(1, SeqCst);
            self.group.connection_waker.wake();
        }
    }
}

impl Wake for StreamWaker {
    fn wake(self: Arc<Self>) {
        if self.state.compare_exchange(WAITING, RUNNABLE, SeqCst, SeqCst).is_ok() {
            self.group.woken_count.fetch_add(1, SeqCst);
        }
        self.task_waker.wake();
    }
}

/// Keeps the wake-ups of a stream that has ended from being counted.
struct StreamGuard(Arc<StreamWaker>);

impl Drop for StreamGuard {
    fn drop(&mut self) {
        self.0.record_start();
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Mutex;
    use std::sync::atomic::AtomicBool;

    use futures_util::FutureExt;
    use futures_util::future::BoxFuture;

    use super::*;

    /// Returns a stream that has been polled once and never ends, and the waker that it was given.
    fn start_stream(group: &Arc<StreamGroup>) -> (BoxFuture<'static, ()>, Waker) {
        let slot = Arc::new(Mutex::new(None));
        let stream_slot = slot.clone();
        let stream = poll_fn(move |context| {
            *stream_slot.lock().unwrap() = Some(context.waker().clone());
            Poll::Pending
        });
        let mut stream = group.clone().run_stream(stream).boxed();
        assert_eq!(stream.as_mut().now_or_never(), None);
        let waker = slot.lock().unwrap().take().unwrap();
        (stream, waker)
    }

    #[derive(Default)]
    struct WakeFlag(AtomicBool);

    impl Wake for WakeFlag {
        fn wake(self: Arc<Self>) {
            self.0.store(true, SeqCst);
        }
    }

    #[test]
    fn connection_runs_after_the_streams_that_were_runnable_but_not_after_later_ones() {
        let group = Arc::default();
        let [(mut first, first_waker), (_second, second_waker)] =
            [(); 2].map(|()| start_stream(&group));
        assert_eq!(group.run_connection(async {}).now_or_never(), Some(()));
        first_waker.wake_by_ref();
        first_waker.wake();
        let (mut connection, flag) =
            (pin!(group.run_connection(async {})), Arc::new(WakeFlag::default()));
        let waker = Waker::from(flag.clone());
        assert!(connection.as_mut().poll(&mut Context::from_waker(&waker)).is_pending());
        second_waker.wake();
        assert_eq!(first.as_mut().now_or_never(), None);
        assert!(flag.0.load(SeqCst));
        assert_eq!(connection.now_or_never(), Some(()));
    }

    #[test]
    fn stream_that_is_woken_while_it_runs_does_not_delay_its_connection() {
        let group = Arc::<StreamGroup>::default();
        let stream = poll_fn(|context| {
            context.waker().wake_by_ref();
            Poll::Ready(group.run_connection(async {}).now_or_never())
        });
        assert_eq!(group.clone().run_stream(stream).now_or_never(), Some(Some(())));
    }

    #[test]
    fn stream_that_has_ended_does_not_delay_its_connection() {
        let group = Arc::default();
        let [(first, first_waker), (second, second_waker)] = [(); 2].map(|()| start_stream(&group));
        first_waker.wake();
        drop((first, second));
        second_waker.wake();
        assert_eq!(group.run_connection(async {}).now_or_never(), Some(()));
    }
}
