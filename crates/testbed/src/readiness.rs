//! Probes of a replica's `/readyz`.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use tokio::io::{self, AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;

const PROBE_TIMEOUT: Duration = Duration::from_secs(5);
const READY_STATUS_LINE: &[u8] = b"HTTP/1.1 200";

/// Sends each probe on a new connection, so that it reaches the current process.
pub(crate) struct ReadinessProbe {
    connector: TlsConnector,
}

impl ReadinessProbe {
    pub(crate) fn new(tls: rustls::ClientConfig) -> Self {
        Self { connector: TlsConnector::from(Arc::new(tls)) }
    }

    pub(crate) async fn is_ready(&self, api_address: SocketAddr) -> bool {
        matches!(
            tokio::time::timeout(PROBE_TIMEOUT, self.send_probe(api_address)).await,
            Ok(Ok(true))
        )
    }

    async fn send_probe(&self, address: SocketAddr) -> io::Result<bool> {
        let socket = TcpStream::connect(address).await?;
        socket.set_nodelay(true)?;
        let mut stream = self.connector.connect(address.ip().into(), socket).await?;
        let request =
            format!("GET /readyz HTTP/1.1\r\nHost: {address}\r\nConnection: close\r\n\r\n");
        stream.write_all(request.as_bytes()).await?;
        stream.flush().await?;
        let mut status_line = [0; READY_STATUS_LINE.len()];
        stream.read_exact(&mut status_line).await?;
        Ok(status_line == READY_STATUS_LINE)
    }
}
