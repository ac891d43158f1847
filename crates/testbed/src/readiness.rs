//! Probes of a replica's `/readyz`, and of its region's voters.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use serde_json::Value;
use tokio::io::{self, AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;

const PROBE_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_REPLY_BYTES: u64 = 16 << 20;

/// Sends each probe on a new connection, so that it reaches the current process.
pub(crate) struct ReadinessProbe {
    connector: TlsConnector,
}

impl ReadinessProbe {
    pub(crate) fn new(tls: rustls::ClientConfig) -> Self {
        Self { connector: TlsConnector::from(Arc::new(tls)) }
    }

    pub(crate) async fn is_ready(&self, api_address: SocketAddr) -> bool {
        self.read_body(api_address, "/readyz").await.is_some()
    }

    pub(crate) async fn list_voters(&self, api_address: SocketAddr) -> Option<Vec<u8>> {
        let body = self.read_body(api_address, "/v1/member-sets").await?;
        let document: Value = serde_json::from_str(&body).ok()?;
        let voters =
            document["members"].as_array()?.iter().filter(|value| value["is_voter"] == true);
        voters.map(|voter| voter["replica"].as_u64()?.try_into().ok()).collect()
    }

    /// Returns `None` unless the status is 200.
    async fn read_body(&self, address: SocketAddr, path: &str) -> Option<String> {
        let reply = tokio::time::timeout(PROBE_TIMEOUT, self.send_probe(address, path)).await;
        Some(reply.ok()?.ok()?.strip_prefix("HTTP/1.1 200")?.split_once("\r\n\r\n")?.1.to_owned())
    }

    async fn send_probe(&self, address: SocketAddr, path: &str) -> io::Result<String> {
        let socket = TcpStream::connect(address).await?;
        socket.set_nodelay(true)?;
        let mut stream = self.connector.connect(address.ip().into(), socket).await?;
        let request =
            format!("GET {path} HTTP/1.1\r\nHost: {address}\r\nConnection: close\r\n\r\n");
        stream.write_all(request.as_bytes()).await?;
        stream.flush().await?;
        let mut reply = String::new();
        stream.take(MAX_REPLY_BYTES).read_to_string(&mut reply).await?;
        Ok(reply)
    }
}
