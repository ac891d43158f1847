//! Accepts connections, terminates TLS and identifies the client.

use std::{pin::pin, sync::Arc, time::Duration};

use axum::Router;
use futures_util::{TryFutureExt, future::OptionFuture};
use hyper::service::{Service as _, service_fn};
use hyper_util::{
    rt::{TokioIo, TokioTimer},
    server::conn::auto::Builder,
    service::TowerToHyperService,
};
use rustls::pki_types::CertificateDer;
use tokio::{net::TcpListener, sync::watch, task::JoinSet, time::sleep};
use zledger_types::{ClientIdentity, Genesis, Principal};

use crate::{
    Backend,
    admission::FairPool,
    credentials::CredentialCheck,
    handshakes::{HandshakeListener, PendingConnection},
    pools, routes,
    scheduler::{MovableStream, Placement, Scheduler},
    service::Service,
    write_timeout::{StreamExecutor, TimedBody, run_with_write_timeout},
};

const MAX_CONNECTIONS: usize = 8192;
const MAX_PENDING_HANDSHAKES: usize = 2048;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
const IDLE_TIMEOUT: Duration = Duration::from_secs(300);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Maps a client certificate that TLS has verified to its identity.
pub type Identify = Arc<dyn Fn(&CertificateDer) -> Option<ClientIdentity> + Send + Sync>;

/// The configuration of [`serve`].
pub struct ServeOptions {
    /// A configuration that verifies client certificates. Its ALPN protocols are replaced.
    pub tls: rustls::ServerConfig,
    /// A client for which this returns `None` gets 403 for every request.
    pub identify: Identify,
    /// The ledger's regions and banks.
    pub genesis: Arc<Genesis>,
    /// The URL of each replica of this region, by index.
    pub api_urls: Vec<String>,
    /// Runs at the start of each thread of the light runtime, which serves a moderate load of small
    /// requests with half the CPU time. `None` keeps every connection on the caller's runtime.
    pub on_light_thread_start: Option<fn()>,
}

/// Serves the API on `listener`. It never returns; dropping the future closes every connection.
pub async fn serve(listener: TcpListener, options: ServeOptions, backend: Arc<impl Backend>) {
    serve_until(listener, options, backend, std::future::pending()).await;
}

/// Like [`serve`]. After `stop`, it accepts no request, and returns when all are answered.
pub async fn serve_until(
    listener: TcpListener,
    options: ServeOptions,
    backend: Arc<impl Backend>,
    stop: impl Future<Output = ()>,
) {
    let ServeOptions { mut tls, identify, genesis, api_urls, on_light_thread_start } = options;
    tls.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
    let acceptor = Arc::new(Acceptor {
        tls: Arc::new(tls),
        identify,
        router: create_router(backend.clone(), genesis, api_urls),
        backend,
        is_stopping: watch::Sender::new(false),
        connections: FairPool::new(MAX_CONNECTIONS),
    });
    let (scheduler, mut tasks) = (Scheduler::start(on_light_thread_start), JoinSet::new());
    tokio::select! {
        () = accept_connections(listener, &acceptor, &scheduler, &mut tasks) => {}
        () = stop => {}
    }
    acceptor.is_stopping.send_replace(true);
    while tasks.join_next().await.is_some() {}
}

async fn accept_connections<B: Backend>(
    listener: TcpListener,
    acceptor: &Arc<Acceptor<B>>,
    scheduler: &Arc<Scheduler>,
    tasks: &mut JoinSet<()>,
) {
    let mut listener = HandshakeListener::new(listener, MAX_PENDING_HANDSHAKES, HANDSHAKE_TIMEOUT);
    loop {
        match listener.accept_connection().await {
            Ok(pending) => {
                let (acceptor, address) = (acceptor.clone(), pending.address);
                let placement = scheduler.place_connection();
                tasks.spawn(placement.clone().run_connection(async move {
                    let connection =
                        run_with_write_timeout(acceptor.serve_connection(pending, placement));
                    if let Some(Err(error)) = connection.await {
                        tracing::debug!(%address, %error, "API connection failed");
                    }
                }));
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept an API connection");
                sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
        while tasks.try_join_next().is_some() {}
    }
}

/// Returns the API without its transport. A request must have a [`ClientIdentity`] as an extension.
pub fn create_router(
    backend: Arc<impl Backend>,
    genesis: Arc<Genesis>,
    api_urls: Vec<String>,
) -> Router {
    routes::build_router(Arc::new(Service::new(backend, genesis, api_urls)))
}

struct Acceptor<B> {
    backend: Arc<B>,
    is_stopping: watch::Sender<bool>,
    tls: Arc<rustls::ServerConfig>,
    identify: Identify,
    router: Router,
    connections: Arc<FairPool<Option<Principal>>>,
}

impl<B: Backend> Acceptor<B> {
    async fn serve_connection(
        &self,
        pending: PendingConnection,
        placement: Arc<Placement>,
    ) -> Result<(), axum::BoxError> {
        pending.stream.set_nodelay(true)?;
        let stream = pending.complete_handshake(self.tls.clone()).await?;
        let certificate = stream.get_ref().1.peer_certificates().and_then(<[_]>::first);
        let identity = certificate.and_then(|certificate| (self.identify)(certificate));
        let check =
            identity.map(|identity| CredentialCheck { backend: self.backend.clone(), identity });
        if check.as_ref().is_some_and(CredentialCheck::has_expired) {
            return Err("the credential has expired by the region's time".into());
        }
        // An invalid credential may connect to learn the cause, but not from its role's share.
        let share =
            check.as_ref().filter(|check| check.is_active()).map(|check| check.identity.principal);
        let check = check.filter(|check| !check.is_revoked());
        let permit = self.connections.try_acquire(share, 1);
        let _permit = permit.ok_or("the credential has too many open connections")?;
        let router = TowerToHyperService::new(self.router.clone());
        let service = service_fn(|mut request| {
            if let Some(identity) = identity {
                request.extensions_mut().insert(identity);
            }
            router.call(request).map_ok(|response| response.map(TimedBody::new))
        });
        let stream = TokioIo::new(MovableStream::new(stream, placement.clone()));
        let http = configure_http(StreamExecutor(placement));
        let mut connection = pin!(http.serve_connection(stream, service));
        let mut is_stopping = self.is_stopping.subscribe();
        tokio::select! {
            result = &mut connection => return result,
            Some(()) = OptionFuture::from(check.map(CredentialCheck::wait_until_invalid)) => {
                return Err("the credential expired or was revoked".into());
            }
            _ = is_stopping.wait_for(|is_stopping| *is_stopping) => {}
        }
        connection.as_mut().graceful_shutdown();
        connection.await
    }
}

fn configure_http(executor: StreamExecutor) -> Builder<StreamExecutor> {
    let mut builder = Builder::new(executor);
    builder.http1().timer(TokioTimer::new()).header_read_timeout(IDLE_TIMEOUT);
    builder
        .http2()
        .timer(TokioTimer::new())
        .keep_alive_interval(IDLE_TIMEOUT)
        // Above one credential's share, so that overload gets 429 and does not queue in the client.
        .max_concurrent_streams(pools::SINGLE_CAPACITY_REQUESTS as u32)
        // A client that times out cancels all its requests at once.
        .max_pending_accept_reset_streams(pools::SINGLE_CAPACITY_REQUESTS)
        .initial_stream_window_size(2 << 20)
        .initial_connection_window_size(8 << 20)
        .max_frame_size(256 << 10);
    builder
}
