//! Connections on which a test controls every byte, to act as a slow or faulty client.

use std::{io, sync::Arc, time::Duration};

use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};
use tokio_rustls::{TlsConnector, client::TlsStream};

use super::Cluster;

const READ_TIMEOUT: Duration = Duration::from_secs(120);
const DATA_FRAME: u8 = 0;
const HEADERS_FRAME: u8 = 1;
const SETTINGS_FRAME: u8 = 4;
const WINDOW_UPDATE_FRAME: u8 = 8;
const END_STREAM_FLAG: u8 = 1;
const END_HEADERS_FLAG: u8 = 4;
/// `:status: 200` in the static table of HPACK.
const INDEXED_STATUS_200: u8 = 0x88;

impl Cluster {
    /// Opens a TLS connection to replica 1 of `sg`.
    pub async fn open_tls_stream(&self, credential: &str) -> TlsStream<TcpStream> {
        let file = &self.file;
        let tls =
            zledger_config::load_client_tls(&file.ca_certificate, &file.credentials[credential]);
        let address = file.regions["sg"].replicas[1].url.strip_prefix("https://").unwrap();
        let stream = TcpStream::connect(address).await.unwrap();
        stream.set_nodelay(true).unwrap();
        let connector = TlsConnector::from(Arc::new(tls.unwrap()));
        connector.connect("127.0.0.1".try_into().unwrap(), stream).await.unwrap()
    }
}

/// An HTTP/2 connection whose receive window is 0, so that it gets the headers of replies only.
pub struct StalledConnection {
    stream: TlsStream<TcpStream>,
    next_stream_id: u32,
}

impl StalledConnection {
    pub async fn open(cluster: &Cluster, credential: &str) -> Self {
        let mut stream = cluster.open_tls_stream(credential).await;
        let mut preface = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".to_vec();
        append_frame(&mut preface, SETTINGS_FRAME, 0, 0, &[0, 4, 0, 0, 0, 0]);
        stream.write_all(&preface).await.unwrap();
        Self { stream, next_stream_id: 1 }
    }

    /// Sends `count` equal requests. If `body` is `None`, the server still waits for theirs.
    pub async fn send_requests(
        &mut self,
        (method, path): (&str, &str),
        body: Option<&[u8]>,
        count: usize,
    ) -> io::Result<()> {
        // Literal fields with the static names `:method`, `:scheme`, `:authority` and `:path`.
        let fields = [(2, method), (6, "https"), (1, "localhost"), (4, path)];
        let block =
            fields.map(|(name, value)| [&[name, value.len() as u8], value.as_bytes()].concat());
        let (block, mut output) = (block.concat(), Vec::new());
        for _ in 0..count {
            let id = self.next_stream_id;
            self.next_stream_id += 2;
            let end_flag = if body == Some(b"") { END_STREAM_FLAG } else { 0 };
            append_frame(&mut output, HEADERS_FRAME, END_HEADERS_FLAG | end_flag, id, &block);
            let mut chunks = body.unwrap_or_default().chunks(16 << 10).peekable();
            while let Some(chunk) = chunks.next() {
                let flags = if chunks.peek().is_none() { END_STREAM_FLAG } else { 0 };
                append_frame(&mut output, DATA_FRAME, flags, id, chunk);
            }
        }
        self.stream.write_all(&output).await?;
        self.stream.flush().await
    }

    /// Lets the server send one byte of the first reply.
    pub async fn grant_one_byte(&mut self) {
        let mut output = Vec::new();
        append_frame(&mut output, WINDOW_UPDATE_FRAME, 0, 1, &1_u32.to_be_bytes());
        self.stream.write_all(&output).await.unwrap();
        self.stream.flush().await.unwrap();
    }

    /// Waits for the headers of `count` replies, and returns how many of them have status 200.
    pub async fn count_successes(&mut self, count: usize) -> io::Result<usize> {
        let read_headers = async {
            let (mut reply_count, mut success_count) = (0, 0);
            while reply_count < count {
                let mut header = [0; 9];
                self.stream.read_exact(&mut header).await?;
                let length = u32::from_be_bytes([0, header[0], header[1], header[2]]);
                let mut payload = vec![0; length as usize];
                self.stream.read_exact(&mut payload).await?;
                if header[3] == HEADERS_FRAME {
                    reply_count += 1;
                    success_count += usize::from(payload[0] == INDEXED_STATUS_200);
                }
            }
            Ok(success_count)
        };
        tokio::time::timeout(READ_TIMEOUT, read_headers).await.expect("the server replies")
    }
}

fn append_frame(output: &mut Vec<u8>, frame_type: u8, flags: u8, stream_id: u32, payload: &[u8]) {
    output.extend(&(payload.len() as u32).to_be_bytes()[1..]);
    output.extend([frame_type, flags]);
    output.extend(stream_id.to_be_bytes());
    output.extend(payload);
}
