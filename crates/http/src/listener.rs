//! Accepts connections, terminates TLS and identifies the client.

use std::{sync::Arc, time::Duration};

use axum::Router;
use hyper::service::{Service as _, service_fn};
use hyper_util::{
    rt::{TokioExecutor, TokioIo, TokioTimer},
    server::conn::auto::Builder,
    service::TowerToHyperService,
};
use rustls::pki_types::CertificateDer;
use tokio::{
    net::{TcpListener, TcpStream},
    sync::{OwnedSemaphorePermit, Semaphore},
    task::JoinSet,
    time::{sleep, timeout},
};
use tokio_rustls::TlsAcceptor;
use zledger_types::{CredentialId, Genesis, Principal};

use crate::{Backend, admission::FairPool, guard, routes, service::Service};

const MAX_CONNECTIONS: usize = 8192;
const MAX_PENDING_HANDSHAKES: usize = 1024;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
const IDLE_TIMEOUT: Duration = Duration::from_secs(300);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Maps a client certificate that TLS has verified to its principal.
pub type Identify = Arc<dyn Fn(&CertificateDer) -> Option<Principal> + Send + Sync>;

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
    let ServeOptions { mut tls, identify, genesis, api_urls } = options;
    tls.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
    let acceptor = Arc::new(Acceptor {
        tls: TlsAcceptor::from(Arc::new(tls)),
        identify,
        http: configure_http(),
        router: create_router(backend, genesis, api_urls),
        connections: FairPool::new(MAX_CONNECTIONS),
    });
    let handshakes = Arc::new(Semaphore::new(MAX_PENDING_HANDSHAKES));
    let mut tasks = JoinSet::new();
    loop {
        let handshake = handshakes.clone().acquire_owned().await.expect("never closed");
        match listener.accept().await {
            Ok((stream, address)) => {
                let acceptor = acceptor.clone();
                tasks.spawn(async move {
                    if let Err(error) = acceptor.serve_connection(stream, handshake).await {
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

/// Returns the API without its transport. A request must have a [`Principal`] and a
/// [`CredentialId`] as extensions.
pub fn create_router(
    backend: Arc<impl Backend>,
    genesis: Arc<Genesis>,
    api_urls: Vec<String>,
) -> Router {
    routes::build_router(Arc::new(Service::new(backend, genesis, api_urls)))
}

struct Acceptor {
    tls: TlsAcceptor,
    identify: Identify,
    http: Builder<TokioExecutor>,
    router: Router,
    connections: Arc<FairPool<Option<Principal>>>,
}

impl Acceptor {
    async fn serve_connection(
        &self,
        stream: TcpStream,
        handshake: OwnedSemaphorePermit,
    ) -> Result<(), axum::BoxError> {
        stream.set_nodelay(true)?;
        let stream = timeout(HANDSHAKE_TIMEOUT, self.tls.accept(stream)).await??;
        drop(handshake);
        let certificate = stream.get_ref().1.peer_certificates().and_then(<[_]>::first);
        let principal = certificate.and_then(|certificate| (self.identify)(certificate));
        let credential = certificate.and_then(read_credential_id);
        let permit = self.connections.try_acquire(principal, 1);
        let _permit = permit.ok_or("the credential has too many open connections")?;
        let router = TowerToHyperService::new(self.router.clone());
        let service = service_fn(|mut request| {
            if let Some((principal, credential)) = principal.zip(credential) {
                request.extensions_mut().insert(principal);
                request.extensions_mut().insert(credential);
            }
            router.call(request)
        });
        self.http.serve_connection(TokioIo::new(stream), service).await
    }
}

fn read_credential_id(certificate: &CertificateDer) -> Option<CredentialId> {
    let certificate = webpki::EndEntityCert::try_from(certificate).ok()?;
    Some(CredentialId::from_public_key(&certificate.subject_public_key_info()))
}

fn configure_http() -> Builder<TokioExecutor> {
    let mut builder = Builder::new(TokioExecutor::new());
    builder.http1().timer(TokioTimer::new()).header_read_timeout(IDLE_TIMEOUT);
    builder
        .http2()
        .timer(TokioTimer::new())
        .keep_alive_interval(IDLE_TIMEOUT)
        // Above one credential's share, so that overload gets 429 and does not queue in the client.
        .max_concurrent_streams(guard::SINGLE_CAPACITY_REQUESTS as u32)
        // A client that times out cancels all its requests at once.
        .max_pending_accept_reset_streams(guard::SINGLE_CAPACITY_REQUESTS)
        .initial_stream_window_size(2 << 20)
        .initial_connection_window_size(8 << 20)
        .max_frame_size(256 << 10);
    builder
}
