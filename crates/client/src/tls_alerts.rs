//! Detects that a replica has refused the client's certificate.
//!
//! In TLS 1.3 the client's handshake ends before the server checks its certificate. The server's
//! alert therefore races with the first request, whose error is often only a closed connection.

use std::io;
use std::pin::Pin;
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll};

use rustls::AlertDescription;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio_rustls::client::TlsStream;

/// Starts the cause of an attempt whose certificate was refused.
pub(crate) const CERTIFICATE_REFUSAL: &str = "the replica refused this client's certificate";

/// The alert with which the server refused the certificate of one connection.
pub(crate) type CertificateAlert = Arc<OnceLock<AlertDescription>>;

/// A stream that records a [`CertificateAlert`] before it reports any error.
pub(crate) struct AlertRecorder {
    pub stream: TlsStream<TcpStream>,
    pub alert: CertificateAlert,
}

impl AlertRecorder {
    fn record_alert(&self, error: &io::Error) {
        use AlertDescription::*;
        if let Some(&rustls::Error::AlertReceived(
            alert @ (BadCertificate
            | CertificateExpired
            | CertificateRequired
            | CertificateRevoked
            | CertificateUnknown
            | DecryptError
            | UnknownCA
            | UnsupportedCertificate),
        )) = error.get_ref().and_then(|source| source.downcast_ref())
        {
            _ = self.alert.set(alert);
        }
    }

    /// After a failed write, the alert may be unread. The runtime may not know yet that the socket
    /// is readable, so this reads it directly.
    fn check_write<T>(&mut self, result: Poll<io::Result<T>>) -> Poll<io::Result<T>> {
        if let Poll::Ready(Err(_)) = result {
            let (socket, session) = self.stream.get_mut();
            _ = session.read_tls(&mut &*socket2::SockRef::from(&*socket));
            if let Err(error) = session.process_new_packets() {
                self.record_alert(&io::Error::other(error));
            }
        }
        result
    }
}

impl AsyncRead for AlertRecorder {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let result = Pin::new(&mut self.stream).poll_read(context, buffer);
        if let Poll::Ready(Err(error)) = &result {
            self.record_alert(error);
        }
        result
    }
}

impl AsyncWrite for AlertRecorder {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let result = Pin::new(&mut self.stream).poll_write(context, bytes);
        self.check_write(result)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let result = Pin::new(&mut self.stream).poll_write_vectored(context, slices);
        self.check_write(result)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let result = Pin::new(&mut self.stream).poll_flush(context);
        self.check_write(result)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
