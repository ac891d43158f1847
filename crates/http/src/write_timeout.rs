//! Ends a reply that its client has stopped reading.
//!
//! hyper has no write timeout, and does not poll a body while the client's window is closed. So the
//! task that writes the reply is dropped instead. That closes an HTTP/1.1 connection, and resets
//! only the one stream of an HTTP/2 connection.
//!
//! That task ends when it has passed the last chunk to the connection's buffer, which needs only
//! one byte of window. The stream can then no longer be reset, so [`BufferedReplies`] times such
//! chunks, and their timeout closes the connection.

use std::cell::Cell;
use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use axum::body::{Body, HttpBody};
use axum::http::{HeaderValue, Response, header};
use bytes::Bytes;
use hyper::body::{Frame, SizeHint};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

/// The time in which a client must read the next [`MAX_FRAME_BYTES`] of a reply.
pub const WRITE_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_FRAME_BYTES: usize = 256 << 10;

tokio::task_local! {
    /// Present while the task's reply waits for its client.
    static WRITE_DEADLINE: Cell<Option<Instant>>;
}

/// Runs `task`, which writes [`TimedBody`]s, until it ends or one of them times out.
pub(crate) async fn run_with_write_timeout<T>(task: impl Future<Output = T>) -> Option<T> {
    let (mut task, mut timer) = (pin!(task), pin!(None));
    let poll_task = poll_fn(|context| {
        if let Poll::Ready(output) = task.as_mut().poll(context) {
            return Poll::Ready(Some(output));
        }
        timer.set(WRITE_DEADLINE.with(Cell::get).map(sleep_until));
        let Some(timer) = timer.as_mut().as_pin_mut() else { return Poll::Pending };
        ready!(timer.poll(context));
        tracing::debug!(?WRITE_TIMEOUT, "a client stopped reading its reply");
        Poll::Ready(None)
    });
    WRITE_DEADLINE.scope(Cell::new(None), poll_task).await
}

/// Runs each HTTP/2 stream's task with [`run_with_write_timeout`].
#[derive(Clone)]
pub(crate) struct StreamExecutor;

impl<F: Future<Output: Send> + Send + 'static> hyper::rt::Executor<F> for StreamExecutor {
    fn execute(&self, task: F) {
        tokio::spawn(run_with_write_timeout(task));
    }
}

/// Returns `bytes`, which keep `owner` until they are dropped.
pub(crate) fn attach_owner(
    bytes: impl AsRef<[u8]> + Send + 'static,
    owner: impl Send + 'static,
) -> Bytes {
    struct OwnedBytes<Data, Owner>(Data, Owner);

    impl<Data: AsRef<[u8]>, Owner> AsRef<[u8]> for OwnedBytes<Data, Owner> {
        fn as_ref(&self) -> &[u8] {
            self.0.as_ref()
        }
    }

    Bytes::from_owner(OwnedBytes(bytes, owner))
}

/// When the last chunk of a reply was written. Each unwritten chunk has a strong reference.
type WriteTime = Mutex<Instant>;

/// Dropped when its chunk is written.
struct ChunkGuard(Arc<WriteTime>);

impl Drop for ChunkGuard {
    fn drop(&mut self) {
        *self.0.lock() = Instant::now();
    }
}

/// The replies of one connection whose bodies have ended, but whose last chunks are unwritten.
#[derive(Clone, Default)]
pub(crate) struct BufferedReplies(Arc<Mutex<Vec<Weak<WriteTime>>>>);

impl BufferedReplies {
    /// Applies the write timeout to `response`, and keeps `permit` until all of it is written.
    pub fn time_reply<Permit: Send + Sync + 'static>(
        &self,
        mut response: Response<Body>,
        permit: Arc<Permit>,
    ) -> Response<TimedBody<Permit>> {
        // The reply to a HEAD request has only headers to keep the permit.
        if response.body().is_end_stream()
            && let Some(value) = response.headers_mut().get_mut(header::CONTENT_TYPE)
        {
            *value = HeaderValue::from_maybe_shared(attach_owner(value.clone(), permit.clone()))
                .expect("the bytes are those of a header value");
            // HPACK's table would otherwise retain the value.
            value.set_sensitive(true);
        }
        set_waiting_for_client(true);
        let (write_time, replies) = (Arc::new(Mutex::new(Instant::now())), self.clone());
        response.map(|body| TimedBody {
            body,
            remainder: Bytes::new(),
            write_time,
            replies,
            permit,
        })
    }

    /// Forgets the written replies, and returns whether another has exceeded [`WRITE_TIMEOUT`].
    pub fn check_timeout(&self) -> bool {
        let mut replies = self.0.lock();
        replies.retain(|write_time| write_time.strong_count() > 0);
        let mut write_times = replies.iter().filter_map(Weak::upgrade);
        write_times.any(|write_time| write_time.lock().elapsed() >= WRITE_TIMEOUT)
    }
}

/// A body whose write deadline runs whenever it is not waiting for its own data.
pub(crate) struct TimedBody<Permit> {
    body: Body,
    /// The rest of a frame that exceeded [`MAX_FRAME_BYTES`].
    remainder: Bytes,
    write_time: Arc<WriteTime>,
    replies: BufferedReplies,
    permit: Arc<Permit>,
}

impl<Permit: Send + Sync + 'static> HttpBody for TimedBody<Permit> {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        if self.remainder.is_empty() {
            set_waiting_for_client(false);
            match ready!(Pin::new(&mut self.body).poll_frame(context)?).map(Frame::into_data) {
                Some(Ok(data)) => self.remainder = data,
                Some(Err(trailers)) => return Poll::Ready(Some(Ok(trailers))),
                None => return Poll::Ready(None),
            }
        }
        set_waiting_for_client(true);
        let length = self.remainder.len().min(MAX_FRAME_BYTES);
        let owner = (ChunkGuard(self.write_time.clone()), self.permit.clone());
        Poll::Ready(Some(Ok(Frame::data(attach_owner(self.remainder.split_to(length), owner)))))
    }

    fn is_end_stream(&self) -> bool {
        self.remainder.is_empty() && self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        let length = self.body.size_hint().exact().map(|it| it + self.remainder.len() as u64);
        length.map_or_else(SizeHint::new, SizeHint::with_exact)
    }
}

impl<Permit> Drop for TimedBody<Permit> {
    fn drop(&mut self) {
        set_waiting_for_client(false);
        if Arc::strong_count(&self.write_time) > 1 {
            *self.write_time.lock() = Instant::now();
            self.replies.0.lock().push(Arc::downgrade(&self.write_time));
        }
    }
}

fn set_waiting_for_client(is_waiting: bool) {
    _ = WRITE_DEADLINE.try_with(|it| it.set(is_waiting.then(|| Instant::now() + WRITE_TIMEOUT)));
}

#[cfg(test)]
mod tests {
    use std::convert::Infallible;

    use axum::http::{Request, Response};
    use futures_util::{StreamExt, stream};
    use http_body_util::BodyExt;
    use hyper::body::Incoming;
    use hyper::client::conn::{http1, http2};
    use hyper::service::service_fn;
    use hyper_util::rt::{TokioExecutor, TokioIo};
    use hyper_util::server::conn::auto::Builder;
    use tokio::io::DuplexStream;
    use tokio::sync::mpsc;
    use tokio::time::sleep;

    use super::*;

    const CHUNK_BYTES: usize = 8 << 20;
    const CHUNK_COUNT: usize = 3;

    /// Serves replies whose source pauses between its chunks. The receiver gets a message whenever
    /// the server drops a reply.
    fn start_server() -> (TokioIo<DuplexStream>, mpsc::UnboundedReceiver<()>) {
        struct DropNotifier(mpsc::UnboundedSender<()>);

        impl Drop for DropNotifier {
            fn drop(&mut self) {
                _ = self.0.send(());
            }
        }

        let ((client, server), (sender, drops)) =
            (tokio::io::duplex(4096), mpsc::unbounded_channel());
        let service = service_fn(move |_| {
            let notifier = DropNotifier(sender.clone());
            let chunks = stream::iter(0..CHUNK_COUNT).then(move |index| {
                let _notifier = &notifier;
                async move {
                    sleep(if index == 0 { Duration::ZERO } else { 2 * WRITE_TIMEOUT }).await;
                    Ok::<_, Infallible>(vec![0; CHUNK_BYTES])
                }
            });
            let response = Response::new(Body::from_stream(chunks));
            async {
                Ok::<_, Infallible>(BufferedReplies::default().time_reply(response, Arc::new(())))
            }
        });
        tokio::spawn(run_with_write_timeout(async {
            Builder::new(StreamExecutor).serve_connection(TokioIo::new(server), service).await
        }));
        (TokioIo::new(client), drops)
    }

    fn build_request() -> Request<Body> {
        Request::get("https://localhost/").body(Body::empty()).unwrap()
    }

    async fn assert_timeout(reply: Response<Incoming>, drops: &mut mpsc::UnboundedReceiver<()>) {
        let start_time = Instant::now();
        tokio::time::timeout(2 * WRITE_TIMEOUT, drops.recv()).await.unwrap();
        assert!(start_time.elapsed() >= WRITE_TIMEOUT);
        assert!(reply.into_body().collect().await.is_err(), "a cut reply must not look complete");
    }

    /// Takes far longer than [`WRITE_TIMEOUT`] for each chunk.
    async fn assert_slow_read_completes(mut reply: Response<Incoming>) {
        let mut byte_count = 0;
        while let Some(frame) = reply.frame().await {
            let length = frame.unwrap().into_data().unwrap().len();
            sleep(Duration::from_micros(10 * length as u64)).await;
            byte_count += length;
        }
        assert_eq!(byte_count, CHUNK_COUNT * CHUNK_BYTES);
    }

    #[tokio::test(start_paused = true)]
    async fn http1_reply_times_out_only_if_it_is_not_read() {
        let (stream, mut drops) = start_server();
        let (mut client, connection) = http1::handshake(stream).await.unwrap();
        tokio::spawn(connection);
        assert_slow_read_completes(client.send_request(build_request()).await.unwrap()).await;
        drops.recv().await;
        sleep(2 * WRITE_TIMEOUT).await;
        assert_timeout(client.send_request(build_request()).await.unwrap(), &mut drops).await;
    }

    #[tokio::test(start_paused = true)]
    async fn unread_http2_stream_times_out_and_its_connection_stays_usable() {
        let (stream, mut drops) = start_server();
        let (mut client, connection) =
            http2::handshake(TokioExecutor::new(), stream).await.unwrap();
        tokio::spawn(connection);
        assert_timeout(client.send_request(build_request()).await.unwrap(), &mut drops).await;
        assert_slow_read_completes(client.send_request(build_request()).await.unwrap()).await;
    }
}
