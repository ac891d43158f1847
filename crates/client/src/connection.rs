//! One HTTP/2 connection to one replica, established on demand.
//!
//! A replica that is slow still answers HTTP/2 pings and one that hangs does not, so pings decide
//! when to fail over, and a large batch needs no timeout of its own. On a slow link, a ping waits
//! behind the batch, so a connection for such links has no pings and times each step of a reply.

use std::{io, pin::pin, sync::Arc, time::Duration};

use bytes::Bytes;
use http::{Request, Response, Uri, uri::Authority};
use http_body_util::{BodyExt, Full, Limited};
use hyper::body::{Body, Incoming};
use hyper::client::conn::http2::{Builder, SendRequest};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use parking_lot::Mutex;
use rustls::pki_types::ServerName;
use tokio::{
    net::TcpStream,
    sync::watch,
    time::{Instant, timeout_at},
};
use tokio_rustls::TlsConnector;

use crate::Error;
use crate::tls_alerts::{AlertRecorder, CERTIFICATE_REFUSAL, CertificateAlert};

/// Exceeds the largest lookup, whose details alone can take 64 MiB after JSON escaping.
const MAX_REPLY_BYTES: usize = 96 << 20;
const STREAM_WINDOW_BYTES: u32 = 8 << 20;
const CONNECTION_WINDOW_BYTES: u32 = 32 << 20;
const MAX_FRAME_BYTES: u32 = 256 << 10;
/// A frame is seen only once it is whole, so a slow link gets the smallest that HTTP/2 allows.
const MAX_SLOW_FRAME_BYTES: u32 = 16 << 10;
/// On a slow link, the longest time for the replica's work, or for one frame of any reply.
const SLOW_STEP_TIMEOUT: Duration = Duration::from_secs(10);
/// The lowest rate at which a slow link must carry a request: half of 256 kbit/s, because buffers
/// can still be delivering the transmission that the request repeats.
const MIN_UPLOAD_BYTES_PER_SECOND: f64 = 16_000.0;
/// The limit of a handshake, in liveness timeouts. On a slow link it waits behind other data.
const CONNECT_TIMEOUT_FACTOR: u32 = 16;

/// A handle of an open connection.
#[derive(Clone)]
pub(crate) struct Sender {
    requests: SendRequest<Full<Bytes>>,
    alert: CertificateAlert,
}

type ConnectResult = Result<Sender, Arc<io::Error>>;

/// Why an attempt has no reply.
pub(crate) enum TransportError {
    /// The request was not sent.
    NotSent(String),
    /// The replica may have received the request.
    NoReply(String),
}

/// Opens connections to one replica.
#[derive(Clone)]
pub(crate) struct Dialer {
    pub authority: Authority,
    server_name: ServerName<'static>,
    tls: TlsConnector,
    /// `None` disables pings and the connect timeout.
    liveness_timeout: Option<Duration>,
    is_for_slow_link: bool,
}

impl Dialer {
    pub fn new(
        url: &str,
        tls: TlsConnector,
        liveness_timeout: Option<Duration>,
    ) -> Result<Self, Error> {
        let invalid_url =
            || Error::InvalidArgument(format!("replica URL {url:?} is not https://HOST[:PORT]"));
        let uri: Uri = url.parse().map_err(|_| invalid_url())?;
        let authority = uri.authority().filter(|_| uri.scheme_str() == Some("https"));
        let authority = authority.ok_or_else(invalid_url)?.clone();
        let host = authority.host().trim_matches(['[', ']']).to_owned();
        let server_name = ServerName::try_from(host).map_err(|_| invalid_url())?;
        Ok(Self { authority, server_name, tls, liveness_timeout, is_for_slow_link: false })
    }

    /// Returns a dialer whose connections tolerate a link that is slow.
    pub fn adapt_to_slow_link(&self) -> Self {
        Self { is_for_slow_link: true, ..self.clone() }
    }

    async fn connect_with_timeout(&self) -> io::Result<Sender> {
        let timeout = self
            .liveness_timeout
            .map_or(Duration::MAX, |it| it.saturating_mul(CONNECT_TIMEOUT_FACTOR));
        tokio::time::timeout(timeout, self.connect()).await?
    }

    async fn connect(&self) -> io::Result<Sender> {
        let start_time = Instant::now();
        let port = self.authority.port_u16().unwrap_or(443);
        let stream = TcpStream::connect((&*self.server_name.to_str(), port)).await?;
        stream.set_nodelay(true)?;
        let stream = self.tls.connect(self.server_name.clone(), stream).await?;
        let alert = CertificateAlert::default();
        let stream = AlertRecorder { stream, alert: alert.clone() };
        let mut builder = Builder::new(TokioExecutor::new());
        builder
            .timer(TokioTimer::new())
            .initial_stream_window_size(STREAM_WINDOW_BYTES)
            .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
            .max_frame_size(if self.is_for_slow_link {
                MAX_SLOW_FRAME_BYTES
            } else {
                MAX_FRAME_BYTES
            });
        if let Some(timeout) = self.liveness_timeout.filter(|_| !self.is_for_slow_link) {
            // The handshakes took at least one round trip, which a ping needs too.
            builder
                .keep_alive_interval(timeout / 4)
                .keep_alive_timeout(timeout + 2 * start_time.elapsed());
        }
        let (requests, connection) =
            builder.handshake(TokioIo::new(stream)).await.map_err(|error| {
                describe_refusal(&alert).map_or_else(|| io::Error::other(error), io::Error::other)
            })?;
        // The task ends with the connection, and reports its error through pending requests.
        tokio::spawn(connection);
        Ok(Sender { requests, alert })
    }
}

/// A connection that is reopened by the first request after it closes.
pub(crate) struct Connection {
    pub dialer: Dialer,
    /// The latest connect attempt, which concurrent requests share. Its value is `None` while it
    /// is in progress.
    attempt: Mutex<Option<watch::Receiver<Option<ConnectResult>>>>,
    /// When a frame of any reply last arrived over a slow link. Concurrent replies share the link.
    last_frame_time: Mutex<Instant>,
}

impl Connection {
    pub fn new(dialer: Dialer) -> Self {
        Self { dialer, attempt: Mutex::new(None), last_frame_time: Mutex::new(Instant::now()) }
    }

    /// Returns whether the connection is open, and starts opening it in the background if not.
    pub fn ensure_open(&self) -> bool {
        matches!(*self.get_or_start_attempt().borrow(), Some(Ok(_)))
    }

    /// Sends `request` through `sender`, and returns once the reply's headers have arrived.
    pub async fn send_request(
        &self,
        Sender { mut requests, alert }: Sender,
        request: Request<Full<Bytes>>,
    ) -> Result<Response<Incoming>, TransportError> {
        let timeout =
            SLOW_STEP_TIMEOUT + compute_slow_upload_duration(request.body().size_hint().lower());
        self.run_step(timeout, requests.try_send_request(request)).await?.map_err(|error| {
            // A replica reads no request before it has accepted the certificate.
            if let Some(cause) = describe_refusal(&alert) {
                return TransportError::NotSent(cause);
            }
            let cause = format_error_chain(error.error());
            match error.message() {
                Some(_) => TransportError::NotSent(cause),
                None => TransportError::NoReply(cause),
            }
        })
    }

    /// Reads the body of a `response` from [`Self::send_request`].
    pub async fn read_reply(
        &self,
        response: Result<Response<Incoming>, TransportError>,
    ) -> Result<Response<Bytes>, TransportError> {
        let (parts, body) = response?.into_parts();
        let (mut body, mut chunks) = (Limited::new(body, MAX_REPLY_BYTES), Vec::new());
        while let Some(frame) = self.run_step(SLOW_STEP_TIMEOUT, body.frame()).await? {
            let frame =
                frame.map_err(|error| TransportError::NoReply(format_error_chain(&*error)))?;
            chunks.extend(frame.into_data());
        }
        let body = if chunks.len() == 1 { chunks.remove(0) } else { chunks.concat().into() };
        Ok(Response::from_parts(parts, body))
    }

    /// Applies `timeout` only to a connection for a slow link, and replaces one that exceeds it.
    async fn run_step<T>(
        &self,
        timeout: Duration,
        step: impl Future<Output = T>,
    ) -> Result<T, TransportError> {
        if !self.dialer.is_for_slow_link {
            return Ok(step.await);
        }
        let (mut step, mut deadline) = (pin!(step), Instant::now() + timeout);
        loop {
            if let Ok(output) = timeout_at(deadline, &mut step).await {
                *self.last_frame_time.lock() = Instant::now();
                return Ok(output);
            }
            deadline = *self.last_frame_time.lock() + SLOW_STEP_TIMEOUT;
            if deadline <= Instant::now() {
                *self.attempt.lock() = None;
                return Err(TransportError::NoReply(format!(
                    "the replica was silent for {timeout:.0?}"
                )));
            }
        }
    }

    /// Waits until the connection is open.
    pub async fn get_sender(&self) -> Result<Sender, TransportError> {
        let mut attempt = self.get_or_start_attempt();
        let cause = match attempt.wait_for(Option::is_some).await.as_deref() {
            Ok(Some(Ok(sender))) => return Ok(sender.clone()),
            Ok(Some(Err(error))) => error.to_string(),
            Ok(None) | Err(_) => "the runtime shut down".into(),
        };
        Err(TransportError::NotSent(format!("cannot connect: {cause}")))
    }

    fn get_or_start_attempt(&self) -> watch::Receiver<Option<ConnectResult>> {
        let mut latest = self.attempt.lock();
        let is_usable = |attempt: &&watch::Receiver<Option<ConnectResult>>| match &*attempt.borrow()
        {
            Some(Ok(sender)) => !sender.requests.is_closed(),
            Some(Err(_)) => false,
            None => attempt.has_changed().is_ok(),
        };
        if let Some(attempt) = latest.as_ref().filter(is_usable) {
            return attempt.clone();
        }
        let (result, attempt) = watch::channel(None);
        let dialer = self.dialer.clone();
        tokio::spawn(async move {
            result.send_replace(Some(dialer.connect_with_timeout().await.map_err(Arc::new)));
        });
        latest.insert(attempt).clone()
    }
}

/// Returns the time that the slowest supported link needs for `byte_count` bytes.
pub(crate) fn compute_slow_upload_duration(byte_count: u64) -> Duration {
    Duration::from_secs_f64(byte_count as f64 / MIN_UPLOAD_BYTES_PER_SECOND)
}

fn describe_refusal(alert: &CertificateAlert) -> Option<String> {
    alert.get().map(|alert| format!("{CERTIFICATE_REFUSAL} (TLS alert {alert:?})"))
}

fn format_error_chain(error: &(dyn std::error::Error + 'static)) -> String {
    let causes = std::iter::successors(Some(error), |error| error.source());
    causes.map(ToString::to_string).collect::<Vec<_>>().join(": ")
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    #[allow(deprecated, reason = "the test makes no handshake, so any provider suits it")]
    async fn slow_step_times_out_only_if_no_reply_advances() {
        let tls =
            rustls::ClientConfig::builder().with_root_certificates(rustls::RootCertStore::empty());
        let tls = Arc::new(tls.with_no_client_auth()).into();
        let dialer = Dialer::new("https://127.0.0.1", tls, None).unwrap();
        let connection = Connection::new(dialer.adapt_to_slow_link());
        let is_received = async |seconds| {
            connection
                .run_step(SLOW_STEP_TIMEOUT, sleep(Duration::from_secs(seconds)))
                .await
                .is_ok()
        };
        let results = futures_util::future::join_all([8, 16, 24, 35].map(&is_received)).await;
        assert_eq!(results, [true, true, true, false]);
    }
}
