//! Accepts connections, terminates TLS and identifies the client.

use std::{pin::pin, sync::Arc, time::Duration};

use axum::Router;
use axum::http::{HeaderMap, HeaderName, HeaderValue, Request, header};
use futures_util::{TryFutureExt, future::OptionFuture};
use hyper::service::{Service as _, service_fn};
use hyper_util::{
    rt::{TokioIo, TokioTimer},
    server::conn::auto::Builder,
    service::TowerToHyperService,
};
use rustls::pki_types::CertificateDer;
use tokio::{
    net::TcpListener,
    sync::{mpsc, watch},
    task::JoinSet,
    time::sleep,
};
use zledger_api::{NO_WAIT_PREFERENCE, PREFER_HEADER};
use zledger_types::{ClientIdentity, Genesis};

use crate::guard::prefers_no_wait;
use crate::{
    Backend,
    admission::Share,
    connections::{ConnectionLimits, MAX_CONNECTION_STREAMS, get_share},
    credentials::CredentialCheck,
    handshakes::{HandshakeListener, PendingConnection},
    routes,
    service::Service,
    write_timeout::{BufferedReplies, StreamExecutor, run_with_write_timeout},
};

/// Bounds a request's headers, and what any connection buffers of an incomplete request or frame.
const MAX_READ_BUFFER_BYTES: usize = 32 << 10;
const SUPERVISION_INTERVAL: Duration = Duration::from_secs(1);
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
    let ServeOptions { mut tls, identify, genesis, api_urls } = options;
    tls.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
    let acceptor = Arc::new(Acceptor {
        tls: Arc::new(tls),
        identify,
        http: configure_http(),
        router: create_router(backend.clone(), genesis, api_urls),
        backend,
        is_stopping: watch::Sender::new(false),
        limits: ConnectionLimits::new(),
    });
    let mut tasks = JoinSet::new();
    tokio::select! {
        () = accept_connections(listener, &acceptor, &mut tasks) => {}
        () = stop => {}
    }
    acceptor.is_stopping.send_replace(true);
    while tasks.join_next().await.is_some() {}
}

async fn accept_connections<B: Backend>(
    listener: TcpListener,
    acceptor: &Arc<Acceptor<B>>,
    tasks: &mut JoinSet<()>,
) {
    let mut listener = HandshakeListener::new(listener, MAX_PENDING_HANDSHAKES, HANDSHAKE_TIMEOUT);
    loop {
        match listener.accept_connection().await {
            Ok(pending) => {
                let (acceptor, address) = (acceptor.clone(), pending.address);
                tasks.spawn(async move {
                    let connection = run_with_write_timeout(acceptor.serve_connection(pending));
                    if let Some(Err(error)) = connection.await {
                        tracing::debug!(%address, %error, "API connection failed");
                    }
                });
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
    http: Builder<StreamExecutor>,
    router: Router,
    limits: ConnectionLimits,
}

impl<B: Backend> Acceptor<B> {
    async fn serve_connection(&self, pending: PendingConnection) -> Result<(), axum::BoxError> {
        pending.stream.set_nodelay(true)?;
        let stream = pending.complete_handshake(self.tls.clone()).await?;
        let certificate = stream.get_ref().1.peer_certificates().and_then(<[_]>::first);
        let identity = certificate.and_then(|certificate| (self.identify)(certificate));
        let create_check =
            || identity.map(|identity| CredentialCheck { backend: self.backend.clone(), identity });
        let check = create_check();
        if check.as_ref().is_some_and(CredentialCheck::has_expired) {
            return Err("the credential has expired by the region's time".into());
        }
        let mut share = get_share(check.as_ref());
        let mut _permit = self.limits.admit_connection(share)?;
        let (router, replies) =
            (TowerToHyperService::new(self.router.clone()), BufferedReplies::default());
        let (refusal_sender, mut refusals) = mpsc::channel(1);
        let service = service_fn(|mut request| {
            // An error of the service would reset only its stream.
            let reply = (self.limits.admit_request(get_share(check.as_ref())).map(Arc::new))
                .inspect_err(|&cause| _ = refusal_sender.try_send(cause))
                .map(|permit| {
                    detach_from_read_buffer(&mut request);
                    request.extensions_mut().insert(permit.clone());
                    if let Some(identity) = identity {
                        request.extensions_mut().insert(identity);
                    }
                    let replies = replies.clone();
                    router.call(request).map_ok(move |reply| replies.time_reply(reply, permit))
                });
            let reply = reply.map_err(std::io::Error::other);
            async { reply?.await.map_err(std::io::Error::other) }
        });
        let supervise_connection = async {
            while !replies.check_timeout() {
                // A replica that was behind at the handshake has learned of the credential.
                if let role @ Share::Role(_) = get_share(check.as_ref())
                    && role != share
                {
                    (share, _permit) = (role, self.limits.admit_connection(role)?);
                }
                sleep(SUPERVISION_INTERVAL).await;
            }
            Err("the client stopped reading a reply".into())
        };
        // A revoked credential may connect to learn the cause.
        let invalidation =
            create_check().filter(|it| !it.is_revoked()).map(CredentialCheck::wait_until_invalid);
        let mut connection = pin!(self.http.serve_connection(TokioIo::new(stream), service));
        let mut is_stopping = self.is_stopping.subscribe();
        tokio::select! {
            result = &mut connection => return result,
            result = supervise_connection => return result,
            Some(cause) = refusals.recv() => return Err(cause.into()),
            Some(()) = OptionFuture::from(invalidation) => {
                return Err("the credential expired or was revoked".into());
            }
            _ = is_stopping.wait_for(|is_stopping| *is_stopping) => {}
        }
        connection.as_mut().graceful_shutdown();
        connection.await
    }
}

/// Copies the target, and drops all headers but `Expect` and `Prefer: wait=0`, the only ones in use.
/// Both can retain a whole read buffer, and one byte of HPACK can stand for a header.
fn detach_from_read_buffer<Body>(request: &mut Request<Body>) {
    let expectation = request.headers().contains_key(header::EXPECT);
    let expectation =
        expectation.then_some((header::EXPECT, HeaderValue::from_static("100-continue")));
    let preference = prefers_no_wait(request.headers()).then_some((
        HeaderName::from_static(PREFER_HEADER),
        HeaderValue::from_static(NO_WAIT_PREFERENCE),
    ));
    *request.headers_mut() = HeaderMap::from_iter(expectation.into_iter().chain(preference));
    if let Some(Ok(target)) = request.uri().path_and_query().map(|it| it.as_str().parse()) {
        *request.uri_mut() = target;
    }
}

fn configure_http() -> Builder<StreamExecutor> {
    let mut builder = Builder::new(StreamExecutor);
    builder
        .http1()
        .timer(TokioTimer::new())
        .header_read_timeout(IDLE_TIMEOUT)
        .max_buf_size(MAX_READ_BUFFER_BYTES);
    builder
        .http2()
        .timer(TokioTimer::new())
        .keep_alive_interval(IDLE_TIMEOUT)
        .max_concurrent_streams(MAX_CONNECTION_STREAMS as u32)
        // A client that times out cancels all its requests at once.
        .max_pending_accept_reset_streams(MAX_CONNECTION_STREAMS)
        .initial_stream_window_size(2 << 20)
        .initial_connection_window_size(8 << 20)
        .max_frame_size(MAX_READ_BUFFER_BYTES as u32);
    builder
}
