//! One HTTP/2 connection to one replica, established on demand.
//!
//! A replica that is slow still answers HTTP/2 pings and one that hangs does not, so pings decide
//! when to fail over, and a large batch needs no timeout of its own.

use std::{io, sync::Arc, time::Duration};

use bytes::Bytes;
use http::{Request, Response, Uri, uri::Authority};
use http_body_util::{BodyExt, Full, Limited};
use hyper::client::conn::http2::{Builder, SendRequest};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use parking_lot::Mutex;
use rustls::pki_types::ServerName;
use tokio::{net::TcpStream, sync::watch};
use tokio_rustls::TlsConnector;

use crate::Error;

const MAX_REPLY_BYTES: usize = 64 << 20;
const STREAM_WINDOW_BYTES: u32 = 8 << 20;
const CONNECTION_WINDOW_BYTES: u32 = 32 << 20;
const MAX_FRAME_BYTES: u32 = 256 << 10;

type Sender = SendRequest<Full<Bytes>>;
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
        Ok(Self { authority, server_name, tls, liveness_timeout })
    }

    async fn connect_with_timeout(&self) -> io::Result<Sender> {
        // TCP and TLS 1.3 take one round trip each.
        let timeout = self.liveness_timeout.map_or(Duration::MAX, |timeout| 2 * timeout);
        tokio::time::timeout(timeout, self.connect()).await?
    }

    async fn connect(&self) -> io::Result<Sender> {
        let port = self.authority.port_u16().unwrap_or(443);
        let stream = TcpStream::connect((&*self.server_name.to_str(), port)).await?;
        stream.set_nodelay(true)?;
        let stream = self.tls.connect(self.server_name.clone(), stream).await?;
        let mut builder = Builder::new(TokioExecutor::new());
        builder
            .timer(TokioTimer::new())
            .initial_stream_window_size(STREAM_WINDOW_BYTES)
            .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
            .max_frame_size(MAX_FRAME_BYTES);
        if let Some(timeout) = self.liveness_timeout {
            builder.keep_alive_interval(timeout / 4).keep_alive_timeout(timeout);
        }
        let (sender, connection) =
            builder.handshake(TokioIo::new(stream)).await.map_err(io::Error::other)?;
        // The task ends with the connection, and reports its error through pending requests.
        tokio::spawn(connection);
        Ok(sender)
    }
}

/// A connection that is reopened by the first request after it closes.
pub(crate) struct Connection {
    pub dialer: Dialer,
    /// The latest connect attempt, which concurrent requests share. Its value is `None` while it
    /// is in progress.
    attempt: Mutex<Option<watch::Receiver<Option<ConnectResult>>>>,
}

impl Connection {
    pub fn new(dialer: Dialer) -> Self {
        Self { dialer, attempt: Mutex::new(None) }
    }

    /// Returns whether the connection is open, and starts opening it in the background if not.
    pub fn ensure_open(&self) -> bool {
        matches!(*self.get_or_start_attempt().borrow(), Some(Ok(_)))
    }

    /// Sends `request` and reads the whole reply.
    pub async fn send_request(
        &self,
        request: Request<Full<Bytes>>,
        on_send: impl FnOnce(),
    ) -> Result<Response<Bytes>, TransportError> {
        let mut sender = self.get_sender().await.map_err(TransportError::NotSent)?;
        on_send();
        let response = sender.try_send_request(request).await.map_err(|error| {
            let cause = format_error_chain(error.error());
            match error.message() {
                Some(_) => TransportError::NotSent(cause),
                None => TransportError::NoReply(cause),
            }
        })?;
        let (parts, body) = response.into_parts();
        match Limited::new(body, MAX_REPLY_BYTES).collect().await {
            Ok(body) => Ok(Response::from_parts(parts, body.to_bytes())),
            Err(error) => Err(TransportError::NoReply(format_error_chain(&*error))),
        }
    }

    async fn get_sender(&self) -> Result<Sender, String> {
        let mut attempt = self.get_or_start_attempt();
        match attempt.wait_for(Option::is_some).await.as_deref() {
            Ok(Some(Ok(sender))) => Ok(sender.clone()),
            Ok(Some(Err(error))) => Err(format!("cannot connect: {error}")),
            Ok(None) | Err(_) => Err("cannot connect: the runtime shut down".into()),
        }
    }

    fn get_or_start_attempt(&self) -> watch::Receiver<Option<ConnectResult>> {
        let mut latest = self.attempt.lock();
        let is_usable = |attempt: &&watch::Receiver<Option<ConnectResult>>| match &*attempt.borrow()
        {
            Some(Ok(sender)) => !sender.is_closed(),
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

fn format_error_chain(error: &(dyn std::error::Error + 'static)) -> String {
    let causes = std::iter::successors(Some(error), |error| error.source());
    causes.map(ToString::to_string).collect::<Vec<_>>().join(": ")
}
