//! Replicates the streams of a [`StagingStore`], on bulk threads and TLS connections of their own.
//!
//! A replica long-polls the leader with a term and its durable length of that term's stream, so
//! each request also acknowledges the previous chunk. The reply is a 32-bit length and the data.
//! A replica whose executor lacks a stream of an earlier term asks the other replicas in turn.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

use rustls::pki_types::ServerName;
use rustls::{ClientConfig, ClientConnection, ServerConnection, StreamOwned};
use tokio::sync::watch;
use zledger_config::{ServerConfig, get_replica_server_name};
use zledger_replica::{MAX_STAGED_CHUNK_BYTES, NodeInput, Ports, Service, StagingStore};

use crate::members::PeerBook;
use crate::ports::ServerPorts;
use crate::scheduling::ThreadClass;

/// Distinguishes these connections from consensus connections on the peer port.
pub(crate) const PROTOCOL: &[u8] = b"zledger-staging/1";
const POLL_TIMEOUT: Duration = Duration::from_millis(200);
const SOCKET_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_DELAY: Duration = Duration::from_millis(20);
/// Followers get a chunk one after another at this rate, 3 ms apart for 1 MiB. Simultaneous writes
/// to a shared disk would delay the log's syncs.
const STAGGER_BYTES_PER_US: u64 = 350;

type ClientStream = StreamOwned<ClientConnection, TcpStream>;

/// Returns whether the environment selects [`zledger_replica::Settings::stage_replay`].
pub(crate) fn is_staging_enabled() -> bool {
    std::env::var_os("ZLEDGER_STAGED_REPLAY").is_some_and(|value| value == "1")
}

pub(crate) struct StagingNetwork {
    service: Service<ServerPorts>,
    ports: ServerPorts,
    book: watch::Receiver<PeerBook>,
    tls: Arc<ClientConfig>,
    region_name: String,
    own_replica: u8,
    /// The term and the durable length that each replica reported last.
    acknowledgements: Mutex<BTreeMap<u8, (u64, u64)>>,
}

impl StagingNetwork {
    pub fn new(
        config: &ServerConfig,
        service: Service<ServerPorts>,
        ports: ServerPorts,
        book: watch::Receiver<PeerBook>,
    ) -> anyhow::Result<Self> {
        let mut tls = config.load_client_tls()?;
        tls.alpn_protocols = vec![PROTOCOL.to_vec()];
        Ok(Self {
            service,
            ports,
            book,
            tls: Arc::new(tls),
            region_name: config.region.clone(),
            own_replica: config.replica,
            acknowledgements: Mutex::default(),
        })
    }

    fn get_store(&self) -> &StagingStore {
        self.service.get_staging_store()
    }

    /// Writes the chunks that this replica forms as a leader.
    pub fn run_writer(&self) -> io::Result<Infallible> {
        loop {
            let term = self.get_store().append_queued_chunk()?;
            self.record_acknowledgement(self.own_replica, term, self.get_store().get_length(term));
        }
    }

    /// Copies the other replicas' chunks. Only a storage error ends it.
    pub fn run_fetcher(&self) -> io::Result<Infallible> {
        let (mut connection, mut failure_count) = (None, 0);
        loop {
            let Some((term, source)) = self.select_source(failure_count) else {
                thread::sleep(RETRY_DELAY);
                continue;
            };
            let offset = self.get_store().get_length(term);
            match self.fetch_chunk(&mut connection, source, term, offset) {
                Ok(data) if data.is_empty() => failure_count += 1,
                Ok(data) => self.get_store().append_chunk(term, offset, data.into())?,
                Err(error) => {
                    tracing::debug!(source, term, offset, %error, "cannot fetch a staged chunk");
                    (connection, failure_count) = (None, failure_count + 1);
                    thread::sleep(RETRY_DELAY);
                }
            }
        }
    }

    /// Returns the term of the stream to fetch, and the replica to ask.
    fn select_source(&self, failure_count: usize) -> Option<(u64, u8)> {
        let (current_term, leader) = self.service.get_term_and_leader();
        let term = self.get_store().get_missing_term().unwrap_or(current_term);
        if term == current_term {
            return leader.filter(|&leader| leader != self.own_replica).map(|it| (term, it));
        }
        let membership = self.service.get_membership();
        let members = membership.get_current().members.keys();
        let others: Vec<_> = members.filter(|&&replica| replica != self.own_replica).collect();
        Some((term, *others[failure_count.checked_rem(others.len())?]))
    }

    fn fetch_chunk(
        &self,
        connection: &mut Option<(u8, ClientStream)>,
        source: u8,
        term: u64,
        offset: u64,
    ) -> io::Result<Vec<u8>> {
        let (_, stream) = match connection {
            Some(open) if open.0 == source => open,
            _ => connection.insert((source, self.connect(source)?)),
        };
        stream.write_all([term, offset].map(u64::to_le_bytes).as_flattened())?;
        stream.flush()?;
        let mut length = [0; 4];
        stream.read_exact(&mut length)?;
        let length = u32::from_le_bytes(length) as usize;
        if length > MAX_STAGED_CHUNK_BYTES {
            return Err(io::Error::other(format!("a chunk of {length} bytes is too large")));
        }
        let mut data = vec![0; length];
        stream.read_exact(&mut data).map(|()| data)
    }

    fn connect(&self, replica: u8) -> io::Result<ClientStream> {
        let address = self.book.borrow().get_address(replica);
        let address = address.ok_or(io::ErrorKind::AddrNotAvailable)?;
        let socket = TcpStream::connect_timeout(&address, SOCKET_TIMEOUT)?;
        configure_socket(&socket)?;
        let name = ServerName::try_from(get_replica_server_name(&self.region_name, replica));
        let tls = ClientConnection::new(self.tls.clone(), name.map_err(io::Error::other)?);
        Ok(StreamOwned::new(tls.map_err(io::Error::other)?, socket))
    }

    /// Moves an authenticated connection from `replica` to a thread of its own.
    pub fn spawn_sender(
        self: Arc<Self>,
        replica: u8,
        tls: ServerConnection,
        socket: TcpStream,
    ) -> io::Result<()> {
        configure_socket(&socket)?;
        let thread = thread::Builder::new().name("staging-send".to_owned()).spawn(move || {
            ThreadClass::Bulk.enter();
            let Err(error) = self.serve_requests(replica, StreamOwned::new(tls, socket));
            tracing::debug!(replica, %error, "a staging connection ended");
        });
        thread.map(drop)
    }

    fn serve_requests(&self, replica: u8, mut stream: impl Read + Write) -> io::Result<Infallible> {
        let rank = u64::from(replica - u8::from(replica > self.own_replica));
        loop {
            let mut request = [[0; 8]; 2];
            stream.read_exact(request.as_flattened_mut())?;
            let [term, offset] = request.map(u64::from_le_bytes);
            self.record_acknowledgement(replica, term, offset);
            let is_caught_up = offset >= self.get_store().get_length(term);
            let data = self.get_store().read_chunk(term, offset, POLL_TIMEOUT)?;
            if is_caught_up {
                let delay_us = rank * data.len() as u64 / STAGGER_BYTES_PER_US;
                thread::sleep(Duration::from_micros(delay_us));
            }
            stream.write_all(&(data.len() as u32).to_le_bytes())?;
            stream.write_all(&data)?;
            stream.flush()?;
        }
    }

    /// Tells the node when the length that a majority of the voters has synced grows.
    fn record_acknowledgement(&self, replica: u8, term: u64, length: u64) {
        let membership = self.service.get_membership();
        let compute_quorum_length = |acknowledgements: &BTreeMap<u8, (u64, u64)>| {
            let voters = membership.get_current().members.iter().filter(|(_, it)| it.is_voter);
            let get_length = |replica| acknowledgements.get(replica).filter(|it| it.0 == term);
            let mut lengths: Vec<_> =
                voters.map(|(replica, _)| get_length(replica).map_or(0, |it| it.1)).collect();
            lengths.sort_unstable();
            lengths[(lengths.len() - 1) / 2]
        };
        let mut acknowledgements = self.acknowledgements.lock().expect("no holder panics");
        let previous_length = compute_quorum_length(&acknowledgements);
        acknowledgements.insert(replica, (term, length));
        let length = compute_quorum_length(&acknowledgements);
        if length > previous_length {
            self.ports.send(NodeInput::Staged { term, length });
        }
    }
}

fn configure_socket(socket: &TcpStream) -> io::Result<()> {
    socket.set_nonblocking(false)?;
    socket.set_nodelay(true)?;
    socket.set_read_timeout(Some(SOCKET_TIMEOUT))?;
    socket.set_write_timeout(Some(SOCKET_TIMEOUT))
}
