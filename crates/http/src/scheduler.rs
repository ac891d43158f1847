//! Chooses the runtime of each connection.
//!
//! Workers that steal from each other wake each other for nearly every request, which doubles the
//! CPU time of a moderate load. So connections with small messages share the one worker of the
//! *light* runtime for as long as it keeps up, and all others use the *pool*. A connection moves
//! between two polls, and takes its socket along. See `journal/leader-cost.md`.

mod load;

use std::cell::Cell;
use std::future::poll_fn;
use std::io;
use std::os::fd::AsFd;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::runtime::{Builder, Handle, Id, Runtime};
use tokio::task::JoinSet;
use tokio_rustls::server::TlsStream;

use self::load::{Load, Sample};
use crate::cpu_budget::read_thread_cpu_time;

/// Reading a thread's CPU time is a system call.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(10);
/// A read or write of this size keeps its connection on the pool, where it delays no other.
const LARGE_TRANSFER_BYTES: usize = 4096;
const LARGE_TRANSFER_PERIOD_MS: u64 = 5000;
/// As many as the pool of a replica has, so that blocking handlers stall neither runtime sooner.
const MAX_LIGHT_BLOCKING_THREADS: usize = 64;

/// The two runtimes, and whether the light one is in use.
pub(crate) struct Scheduler {
    pool: Handle,
    light: Option<Runtime>,
    start_time: Instant,
    is_overloaded: AtomicBool,
    load: Mutex<Load>,
}

impl Scheduler {
    /// The pool is the current runtime. It runs every connection if it has one worker, or if
    /// `on_light_thread_start` is `None`.
    pub fn start(on_light_thread_start: Option<fn()>) -> Arc<Self> {
        let pool = Handle::current();
        let light = on_light_thread_start
            .filter(|_| pool.metrics().num_workers() > 1)
            .map(create_light_runtime)
            .and_then(|result| {
                result
                    .inspect_err(|error| tracing::warn!(%error, "cannot start the light runtime"))
                    .ok()
            });
        Arc::new(Self {
            pool,
            light,
            start_time: Instant::now(),
            is_overloaded: AtomicBool::new(false),
            load: Mutex::default(),
        })
    }

    /// Returns the placement of a new connection, which stays on the pool for its handshake.
    pub fn place_connection(self: &Arc<Self>) -> Arc<Placement> {
        Arc::new(Placement { scheduler: self.clone(), pooled_until_ms: u64::MAX.into() })
    }

    fn get_time_ms(&self) -> u64 {
        self.start_time.elapsed().as_millis() as u64
    }

    /// Adds the calling thread's CPU time since its last sample to that of its runtime.
    fn sample_cpu_time(&self, now: Instant, is_light: bool) {
        thread_local! {
            static LAST_SAMPLE: Cell<Option<(Instant, Duration)>> = const { Cell::new(None) };
        }
        let Some(light) = &self.light else { return };
        let last_sample = LAST_SAMPLE.get();
        if last_sample.is_some_and(|(time, _)| now < time + SAMPLE_INTERVAL) {
            return;
        }
        let cpu_time = read_thread_cpu_time();
        LAST_SAMPLE.set(Some((now, cpu_time)));
        let Some((_, last_cpu_time)) = last_sample else { return };
        let (mut load, cpu_time) = (self.load.lock(), cpu_time - last_cpu_time);
        let busy_time = light.metrics().worker_total_busy_duration(0);
        load.record_sample(Sample { time: now - self.start_time, is_light, cpu_time, busy_time });
        let is_overloaded = load.is_overloaded();
        if self.is_overloaded.swap(is_overloaded, Relaxed) != is_overloaded {
            tracing::debug!(is_overloaded, "the load of the light runtime changed");
        }
    }
}

impl Drop for Scheduler {
    fn drop(&mut self) {
        if let Some(light) = self.light.take() {
            light.shutdown_background();
        }
    }
}

/// Unlike a current-thread runtime, it lets a handler call `block_in_place`.
fn create_light_runtime(on_thread_start: fn()) -> io::Result<Runtime> {
    Builder::new_multi_thread()
        .worker_threads(1)
        .max_blocking_threads(MAX_LIGHT_BLOCKING_THREADS)
        .thread_name("network-light")
        .on_thread_start(on_thread_start)
        .enable_all()
        .build()
}

/// Where one connection and its streams run.
pub(crate) struct Placement {
    scheduler: Arc<Scheduler>,
    pooled_until_ms: AtomicU64,
}

impl Placement {
    /// Returns the runtime that the connection should use now.
    pub fn select_runtime(&self) -> &Handle {
        let scheduler = &*self.scheduler;
        let Some(light) = scheduler.light.as_ref().map(Runtime::handle) else {
            return &scheduler.pool;
        };
        let is_pooled = scheduler.is_overloaded.load(Relaxed)
            || scheduler.get_time_ms() < self.pooled_until_ms.load(Relaxed);
        if is_pooled { &scheduler.pool } else { light }
    }

    /// Runs `connection` on whichever runtime is selected at each poll. Dropping the future drops
    /// it.
    pub async fn run_connection(
        self: Arc<Self>,
        connection: impl Future<Output = ()> + Send + 'static,
    ) {
        let (mut connection, mut tasks) = (Box::pin(connection), JoinSet::new());
        loop {
            let (placement, runtime) = (self.clone(), self.select_runtime());
            let runtime_id = runtime.id();
            let task = async move {
                let output = poll_fn(|context| match placement.select_runtime().id() {
                    id if id == runtime_id => {
                        let scheduler = &placement.scheduler;
                        scheduler.sample_cpu_time(Instant::now(), id != scheduler.pool.id());
                        connection.as_mut().poll(context).map(Some)
                    }
                    _ => Poll::Ready(None),
                });
                output.await.is_none().then_some(connection)
            };
            tasks.spawn_on(task, runtime);
            let Some(Ok(Some(unfinished))) = tasks.join_next().await else { return };
            connection = unfinished;
        }
    }

    fn record_transfer(&self, byte_count: usize) {
        if byte_count >= LARGE_TRANSFER_BYTES {
            let end_ms = self.scheduler.get_time_ms() + LARGE_TRANSFER_PERIOD_MS;
            self.pooled_until_ms.store(end_ms, Relaxed);
        }
    }
}

/// A stream that registers its socket with the runtime that polls it, and reports the size of its
/// reads and writes to its [`Placement`].
pub(crate) struct MovableStream {
    stream: TlsStream<TcpStream>,
    runtime_id: Id,
    placement: Arc<Placement>,
}

impl MovableStream {
    /// `stream` must belong to the current runtime. Its connection may leave the pool from now on.
    pub fn new(stream: TlsStream<TcpStream>, placement: Arc<Placement>) -> Self {
        placement.pooled_until_ms.store(0, Relaxed);
        Self { stream, runtime_id: Handle::current().id(), placement }
    }

    /// A move drops the socket's wakers, so it happens only in a task's first call.
    fn get_stream(&mut self) -> Pin<&mut TlsStream<TcpStream>> {
        let runtime_id = Handle::current().id();
        if std::mem::replace(&mut self.runtime_id, runtime_id) != runtime_id {
            let socket = self.stream.get_mut().0;
            match socket.as_fd().try_clone_to_owned().and_then(|fd| TcpStream::from_std(fd.into()))
            {
                Ok(moved) => *socket = moved,
                // The other runtime keeps reporting its readiness.
                Err(error) => tracing::debug!(%error, "cannot move a socket to another runtime"),
            }
        }
        Pin::new(&mut self.stream)
    }
}

impl AsyncRead for MovableStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let filled_count = buffer.filled().len();
        let result = self.get_stream().poll_read(context, buffer);
        self.placement.record_transfer(buffer.filled().len() - filled_count);
        result
    }
}

impl AsyncWrite for MovableStream {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[io::IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.placement.record_transfer(slices.iter().map(|slice| slice.len()).sum());
        self.get_stream().poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.get_stream().poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.get_stream().poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::{mpsc, oneshot};

    use super::*;

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn connection_follows_its_placement_and_ends_with_its_owner() {
        let placement = Scheduler::start(Some(|| ())).place_connection();
        let (requests, mut queue) = mpsc::unbounded_channel::<oneshot::Sender<Id>>();
        let owner = tokio::spawn(placement.clone().run_connection(async move {
            while let Some(reply) = queue.recv().await {
                // A connection moves between polls, and this one may have begun before the request.
                tokio::task::yield_now().await;
                reply.send(Handle::current().id()).unwrap();
            }
        }));
        let is_on_pool = async || {
            let (reply, runtime_id) = oneshot::channel();
            requests.send(reply).unwrap();
            runtime_id.await.unwrap() == Handle::current().id()
        };
        assert!(is_on_pool().await, "a handshake must not delay other connections");
        placement.pooled_until_ms.store(0, Relaxed);
        placement.record_transfer(LARGE_TRANSFER_BYTES - 1);
        assert_eq!(placement.pooled_until_ms.load(Relaxed), 0);
        // A stall of the machine can count as an overload.
        let wait = async {
            while is_on_pool().await {
                tokio::time::sleep(SAMPLE_INTERVAL).await;
            }
        };
        tokio::time::timeout(Duration::from_secs(60), wait).await.unwrap();
        placement.record_transfer(LARGE_TRANSFER_BYTES);
        assert!(is_on_pool().await);
        owner.abort();
        requests.closed().await;
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn saturated_light_runtime_is_left_until_the_load_ends() {
        let (placement, pool_id) =
            (Scheduler::start(Some(|| ())).place_connection(), Handle::current().id());
        placement.pooled_until_ms.store(0, Relaxed);
        let connection = placement.run_connection(async move {
            while Handle::current().id() != pool_id {
                std::thread::sleep(SAMPLE_INTERVAL);
                tokio::task::yield_now().await;
            }
            while Handle::current().id() == pool_id {
                tokio::time::sleep(SAMPLE_INTERVAL).await;
            }
        });
        tokio::time::timeout(Duration::from_secs(60), connection).await.unwrap();
    }
}
