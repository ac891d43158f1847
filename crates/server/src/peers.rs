//! The connections between the replicas of one region: TCP with mutual TLS, one connection for
//! each direction, carrying frames of a 32-bit length and a [`PeerMessage`]. The first frame is
//! instead the dialler's advertised address or empty, so that a replica that does not know the
//! dialler yet can answer it. A message above the protocol version of the handshake is not sent.
//!
//! The dialler's second frame is its [`ReplicaProof`], and the acceptor answers with its own once
//! it has accepted that. A removed replica gets that answer too before the connection is closed,
//! and so learns of its removal.
//!
//! An empty frame precedes one with the addresses that other replicas have announced to the dialler.
//!
//! [`ReplicaProof`]: zledger_types::ReplicaProof

mod frame_reader;

use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use rustix::net::sockopt;
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::{AlertDescription, CertificateError};
use tokio::io::{AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader, BufWriter};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{mpsc, watch};
use tokio::time::error::Elapsed;
use tokio::time::{Instant, sleep, timeout};
use tokio_rustls::{TlsConnector, client};
use zledger_config::{ServerConfig, get_replica_server_name, identify_replica};
use zledger_http::{HandshakeListener, PendingConnection};
use zledger_replica::{ConsensusInput, Effect, PeerMessage, Ports, Service};
use zledger_types::encoding::Format;
use zledger_types::{Genesis, Listing, ProtocolVersion, RegionId};

pub use self::frame_reader::read_frame;
use self::frame_reader::read_frame_with_progress;
use crate::authenticator::Authenticator;
use crate::epoch_probe::{EpochProber, PROBE_ALPN_NAME, answer_probe};
use crate::members::PeerDirectory;
use crate::ports::ServerPorts;
use crate::queue::{Budget, Queued};

/// Messages for a peer that is this far behind are dropped.
const MAX_QUEUED_BYTES: usize = 64 << 20;
/// A connection is not read while this much from its peer waits for the consensus actor.
const MAX_UNHANDLED_BYTES: usize = 16 << 20;
const MAX_PENDING_HANDSHAKES: usize = 256;
const BUFFER_BYTES: usize = 64 << 10;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
const RECONNECT_DELAY: Duration = Duration::from_millis(50);
/// A replica that is not yet added is refused for as long as it waits.
const REFUSAL_DELAY: Duration = Duration::from_millis(250);
/// A replica that was seen running counts as running for this long, because a restart closes its
/// port. One whose disk is full restarts repeatedly.
const RESTART_TIMEOUT: Duration = Duration::from_secs(10);
/// A proxy whose replica is down closes a connection within this time.
pub(crate) const PROXY_CLOSE_TIMEOUT: Duration = Duration::from_secs(1);
/// Ends a connection whose peer vanished, instead of backing off for minutes.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(5);
/// On an idle connection, Linux checks [`SILENCE_TIMEOUT`] only when the next keep-alive probe is
/// due, which is after 75 s by default.
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(1);

/// An encoded message.
type Frame = Queued<Vec<u8>>;
/// A dialled connection after its handshake.
type Connection = (client::TlsStream<TcpStream>, ProtocolVersion, PeerIdentity);

pub(crate) async fn write_frame(
    stream: &mut (impl AsyncWrite + Unpin),
    frame: &[u8],
) -> io::Result<()> {
    stream.write_u32_le(frame.len() as u32).await?;
    stream.write_all(frame).await
}

/// What the other end of a connection has presented.
struct PeerIdentity {
    region: RegionId,
    replica: u8,
    certificate: CertificateDer<'static>,
    proof: Vec<u8>,
}

impl PeerIdentity {
    fn find_listing(&self, authenticator: &Authenticator) -> Listing {
        authenticator.find_listing((self.region, self.replica), &self.certificate, &self.proof)
    }

    fn check_listing(&self, authenticator: &Authenticator) -> io::Result<()> {
        let replica = self.replica;
        match self.find_listing(authenticator) {
            Listing::Current => Ok(()),
            Listing::Retired | Listing::Unlisted => Err(io::Error::new(
                io::ErrorKind::PermissionDenied,
                format!("the peer has no signing key that the region lists for replica {replica}"),
            )),
        }
    }

    /// Fails with `PermissionDenied` if only the key is refused. After a rotation, the replica then
    /// connects again with its new key.
    async fn wait_until_refused(
        &self,
        mut directory: watch::Receiver<PeerDirectory>,
        authenticator: &Authenticator,
    ) -> io::Result<Infallible> {
        // The timer is monotonic, so that a jump of the clock closes no connection.
        let validity = zledger_config::compute_remaining_validity(&self.certificate);
        let mut expiry = std::pin::pin!(sleep(validity));
        loop {
            directory.borrow_and_update().check_not_retired(self.replica)?;
            self.check_listing(authenticator)?;
            tokio::select! {
                result = directory.changed() => result.map_err(io::Error::other)?,
                () = &mut expiry => return Err(io::Error::other("the peer's certificate has expired")),
            }
        }
    }
}

/// It is set when the peer's [`Dialer`] starts. Earlier messages are dropped.
type FrameSender = Arc<OnceLock<mpsc::UnboundedSender<Frame>>>;

/// The messages for one peer.
pub(crate) struct PeerQueue {
    frames: FrameSender,
    budget: Budget,
}

impl PeerQueue {
    pub fn send(&self, message: &PeerMessage) {
        let Some(frames) = self.frames.get() else { return };
        let frame = message.encode();
        if let Some(charge) = self.budget.try_charge(frame.capacity()) {
            _ = frames.send(Queued::new(frame, Some(charge)));
        }
    }
}

struct Dialer {
    region: RegionId,
    authenticator: Arc<Authenticator>,
    replica: u8,
    directory: watch::Receiver<PeerDirectory>,
    own_replica: u8,
    announcement: Arc<str>,
    server_name: ServerName<'static>,
    connector: TlsConnector,
    frames: mpsc::UnboundedReceiver<Frame>,
    /// The last value of [`ConsensusInput::PeerListening`].
    is_listening: bool,
    /// The last value of [`ConsensusInput::PeerOutdated`].
    is_outdated: bool,
    /// When a connection last showed that the replica runs.
    last_seen_time: Option<Instant>,
}

/// The dialler of an index that has had no address, with the two ends that its start connects.
struct IdleDialer {
    dialer: Dialer,
    sender: mpsc::UnboundedSender<Frame>,
    queue: FrameSender,
}

#[derive(Clone)]
struct Acceptor {
    tls: Arc<rustls::ServerConfig>,
    authenticator: Arc<Authenticator>,
    genesis: Arc<Genesis>,
    region: RegionId,
    directory: watch::Sender<PeerDirectory>,
    /// By replica index.
    budgets: Arc<[Budget]>,
}

/// The connections before they start.
pub(crate) struct PeerNetwork {
    dialers: Vec<IdleDialer>,
    acceptor: Acceptor,
    prober: EpochProber,
}

impl PeerNetwork {
    /// Also returns each replica's queue.
    pub fn new(
        config: &ServerConfig,
        genesis: Arc<Genesis>,
        region: RegionId,
        directory: watch::Sender<PeerDirectory>,
        authenticator: Arc<Authenticator>,
    ) -> anyhow::Result<(Self, Vec<PeerQueue>)> {
        let (mut client_tls, mut server_tls) =
            (config.load_client_tls()?, config.load_server_tls()?);
        // rustls selects the server's first name that the client offers.
        server_tls.alpn_protocols = list_peer_versions().map(format_alpn_name).collect();
        client_tls.alpn_protocols = server_tls.alpn_protocols.clone();
        server_tls.alpn_protocols.push(PROBE_ALPN_NAME.to_vec());
        let prober =
            EpochProber::new(config, region, directory.subscribe(), authenticator.clone())?;
        let connector = TlsConnector::from(Arc::new(client_tls));
        let (mut dialers, mut queues) = (Vec::new(), Vec::new());
        let announcement: Arc<str> =
            config.advertise.as_ref().map_or("", |endpoints| &endpoints.peer_address).into();
        for replica in 0..=u8::MAX {
            let (sender, frames) = mpsc::unbounded_channel();
            let queue = FrameSender::default();
            queues.push(PeerQueue { frames: queue.clone(), budget: Budget::new(MAX_QUEUED_BYTES) });
            if replica != config.replica {
                let server_name = get_replica_server_name(&config.region, replica).try_into()?;
                let dialer = Dialer {
                    region,
                    authenticator: authenticator.clone(),
                    replica,
                    directory: directory.subscribe(),
                    own_replica: config.replica,
                    announcement: announcement.clone(),
                    server_name,
                    connector: connector.clone(),
                    frames,
                    is_listening: false,
                    is_outdated: false,
                    last_seen_time: None,
                };
                dialers.push(IdleDialer { dialer, sender, queue });
            }
        }
        let budgets = queues.iter().map(|_| Budget::new(MAX_UNHANDLED_BYTES)).collect();
        let acceptor = Acceptor {
            tls: Arc::new(server_tls),
            authenticator,
            genesis,
            region,
            directory,
            budgets,
        };
        Ok((Self { dialers, acceptor, prober }, queues))
    }

    /// Spawns the connection tasks on the current runtime.
    pub fn start(
        self,
        listener: std::net::TcpListener,
        ports: &ServerPorts,
        service: Service<ServerPorts>,
    ) -> io::Result<()> {
        listener.set_nonblocking(true)?;
        let (mut idle, mut directory) = (self.dialers, self.acceptor.directory.subscribe());
        tokio::spawn(self.acceptor.run(TcpListener::from_std(listener)?, ports.clone(), service));
        tokio::spawn(self.prober.run(ports.clone()));
        start_dialers(&mut idle, &directory.borrow_and_update(), ports);
        let ports = ports.clone();
        tokio::spawn(async move {
            while directory.changed().await.is_ok() {
                start_dialers(&mut idle, &directory.borrow_and_update(), &ports);
            }
        });
        Ok(())
    }
}

/// Spawns each of `idle` whose replica has an address in `directory`.
fn start_dialers(idle: &mut Vec<IdleDialer>, directory: &PeerDirectory, ports: &ServerPorts) {
    let has_address = |idle: &mut IdleDialer| directory.get_address(idle.dialer.replica).is_some();
    for IdleDialer { dialer, sender, queue } in idle.extract_if(.., has_address) {
        queue.set(sender).expect("a dialler starts once");
        tokio::spawn(dialer.run(ports.clone()));
    }
}

impl Dialer {
    async fn run(mut self, ports: ServerPorts) {
        let mut has_logged_refusal = false;
        loop {
            let address = self.wait_for_address(&ports).await;
            let mut delay = RECONNECT_DELAY;
            let result = self.dial_replica(address, &ports).await;
            self.report_outdated(matches!(&result, Ok(Err(it)) if is_outdated_peer(it)), &ports);
            match result {
                Ok(Err(_)) if self.is_outdated => delay = REFUSAL_DELAY,
                Ok(Ok((stream, version, peer))) => {
                    has_logged_refusal = false;
                    self.serve_connection(stream, version, &peer, &ports).await;
                    self.last_seen_time = Some(Instant::now());
                }
                Ok(Err(error)) if error.kind() == io::ErrorKind::PermissionDenied => {
                    if !std::mem::replace(&mut has_logged_refusal, true) {
                        tracing::warn!(self.replica, %error, "cannot connect to a replica");
                    }
                    delay = REFUSAL_DELAY;
                }
                Ok(Err(_)) => {
                    if self.last_seen_time.is_none_or(|time| time.elapsed() >= RESTART_TIMEOUT) {
                        self.report_listening(false, &ports);
                    }
                }
                // The replica is starting or paused.
                Err(_) => {}
            }
            while self.frames.try_recv().is_ok() {}
            let is_removed = self.directory.borrow().is_removed(self.own_replica)
                || self
                    .authenticator
                    .get_announced_sets()
                    .is_retired(self.region, self.own_replica);
            sleep(if is_removed { HANDSHAKE_TIMEOUT } else { delay }).await;
        }
    }

    fn report_listening(&mut self, is_listening: bool, ports: &ServerPorts) {
        if std::mem::replace(&mut self.is_listening, is_listening) != is_listening {
            ports.send(ConsensusInput::PeerListening(self.replica, is_listening));
        }
    }

    fn report_outdated(&mut self, is_outdated: bool, ports: &ServerPorts) {
        if std::mem::replace(&mut self.is_outdated, is_outdated) != is_outdated {
            ports.send(ConsensusInput::PeerOutdated(self.replica, is_outdated));
            if is_outdated {
                let step = ProtocolVersion::OUTDATED_PEER_STEP;
                tracing::warn!(self.replica, "the replica runs a release before 0.3: {step}");
            }
        }
    }

    /// The outer error is the timeout of the handshake, after the port has accepted the connection.
    async fn dial_replica(
        &mut self,
        address: SocketAddr,
        ports: &ServerPorts,
    ) -> Result<io::Result<Connection>, Elapsed> {
        let stream = timeout(HANDSHAKE_TIMEOUT, TcpStream::connect(address)).await;
        match stream.unwrap_or_else(|elapsed| Err(elapsed.into())) {
            Ok(stream) => {
                self.report_listening(true, ports);
                let start_time = Instant::now();
                let result = timeout(HANDSHAKE_TIMEOUT, self.complete_handshake(stream)).await;
                if let Ok(Err(error)) = &result
                    && !is_from_running_replica(error, start_time.elapsed())
                {
                    return result;
                }
                self.last_seen_time = Some(Instant::now());
                result
            }
            // The caller must not take it for a refused key.
            Err(error) => Ok(Err(io::Error::other(error))),
        }
    }

    async fn serve_connection(
        &mut self,
        stream: client::TlsStream<TcpStream>,
        version: ProtocolVersion,
        peer: &PeerIdentity,
        ports: &ServerPorts,
    ) {
        ports.send(ConsensusInput::PeerVersion(self.replica, Some(version)));
        let (directory, authenticator) = (self.directory.clone(), self.authenticator.clone());
        let Err(error) = tokio::select! {
            biased;
            result = self.send_frames(stream, version) => result,
            result = peer.wait_until_refused(directory, &authenticator) => result,
        };
        tracing::info!(self.replica, %error, "the connection to a replica ended");
        ports.send(ConsensusInput::PeerVersion(self.replica, None));
        report_disconnection(self.replica, &error, ports);
    }

    /// Drops the messages for the replica while it has no address.
    async fn wait_for_address(&mut self, ports: &ServerPorts) -> SocketAddr {
        loop {
            if let Some(address) = self.directory.borrow_and_update().get_address(self.replica) {
                return address;
            }
            self.report_listening(false, ports);
            tokio::select! {
                Ok(()) = self.directory.changed() => {}
                Some(_) = self.frames.recv() => {}
                else => std::future::pending().await,
            }
        }
    }

    async fn complete_handshake(&self, stream: TcpStream) -> io::Result<Connection> {
        configure_socket(&stream)?;
        let mut stream = self.connector.connect(self.server_name.clone(), stream).await?;
        let (version, certificate) = read_handshake(stream.get_ref().1)?;
        let Self { region, replica, .. } = *self;
        let mut peer = PeerIdentity { region, replica, certificate, proof: Vec::new() };
        write_frame(&mut stream, self.announcement.as_bytes()).await?;
        write_frame(&mut stream, &self.authenticator.create_proof(None)).await?;
        stream.flush().await?;
        read_frame(&mut stream, &mut peer.proof).await.map_err(|error| {
            let cause = "the peer closed the connection, as it does unless its region lists \
                             this replica's signing key";
            io::Error::new(io::ErrorKind::PermissionDenied, format!("{cause}: {error}"))
        })?;
        self.authenticator.add_announced_sets(&peer.proof);
        peer.check_listing(&self.authenticator)?;
        stream.flush().await.map(|()| (stream, version, peer))
    }

    async fn send_frames(
        &mut self,
        stream: client::TlsStream<TcpStream>,
        version: ProtocolVersion,
    ) -> io::Result<Infallible> {
        let (mut stream, mut frames) = (BufWriter::with_capacity(BUFFER_BYTES, stream), Vec::new());
        let mut relayed = String::new();
        self.directory.mark_changed();
        loop {
            tokio::select! {
                biased;
                Ok(()) = self.directory.changed() => {
                    let announcements = self.directory.borrow().format_announcements();
                    if announcements != relayed {
                        write_frame(&mut stream, &[]).await?;
                        write_frame(&mut stream, announcements.as_bytes()).await?;
                        relayed = announcements;
                    }
                }
                _ = self.frames.recv_many(&mut frames, 256) => {}
                // The peer sends nothing, so a read ends only with the connection.
                read = stream.read_u8() => return read.and(Err(io::ErrorKind::InvalidData.into())),
            }
            let is_supported = |frame: &Vec<u8>| ProtocolVersion::of_encoding(frame) <= version;
            for frame in frames.drain(..).map(Queued::into_input).filter(is_supported) {
                write_frame(&mut stream, &frame).await?;
            }
            stream.flush().await?;
        }
    }
}

impl Acceptor {
    async fn run(self, listener: TcpListener, ports: ServerPorts, service: Service<ServerPorts>) {
        let mut listener =
            HandshakeListener::new(listener, MAX_PENDING_HANDSHAKES, HANDSHAKE_TIMEOUT);
        loop {
            match listener.accept_connection().await {
                Ok(pending) => {
                    let (acceptor, ports, address) = (self.clone(), ports.clone(), pending.address);
                    let service = service.clone();
                    tokio::spawn(async move {
                        let Err(error) = acceptor.serve(pending, &ports, &service).await;
                        tracing::debug!(%address, %error, "a connection from a replica ended");
                    });
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a replica's connection");
                    sleep(RECONNECT_DELAY).await;
                }
            }
        }
    }

    async fn serve(
        &self,
        pending: PendingConnection,
        ports: &ServerPorts,
        service: &Service<ServerPorts>,
    ) -> io::Result<Infallible> {
        configure_socket(&pending.stream)?;
        let mut stream = pending.complete_handshake(self.tls.clone()).await?;
        let certificate = read_certificate(stream.get_ref().1)?;
        let (region, replica) = match identify_replica(&self.genesis, &certificate) {
            Some((region, replica)) if region == self.region.0 => (self.region, replica),
            _ => return Err(io::Error::other("the certificate names no replica of this region")),
        };
        if stream.get_ref().1.alpn_protocol() == Some(PROBE_ALPN_NAME) {
            let answer = answer_probe(&mut stream, &self.authenticator, service.get_epoch_notice());
            timeout(HANDSHAKE_TIMEOUT, answer).await??;
            return Err(io::Error::other("the probe is answered"));
        }
        read_handshake(stream.get_ref().1)?;
        let check_not_retired = || self.directory.borrow().check_not_retired(replica);
        let mut peer = PeerIdentity { region, replica, certificate, proof: Vec::new() };
        let (mut stream, mut frame) = (BufReader::with_capacity(BUFFER_BYTES, stream), Vec::new());
        let exchange_proofs = async {
            read_frame(&mut stream, &mut frame).await?;
            read_frame(&mut stream, &mut peer.proof).await?;
            if check_not_retired().is_ok()
                || peer.find_listing(&self.authenticator) != Listing::Retired
            {
                peer.check_listing(&self.authenticator)?;
            }
            write_frame(&mut stream, &self.authenticator.create_proof(None)).await?;
            stream.flush().await.and_then(|()| check_not_retired())
        };
        timeout(HANDSHAKE_TIMEOUT, exchange_proofs).await??;
        let receive_frames = async {
            let address = str::from_utf8(&frame).ok().and_then(|text| text.parse().ok());
            self.directory
                .send_if_modified(|directory| directory.record_announcement(replica, address));
            // Heartbeats wait behind a large frame, whose bytes show as well that the peer runs.
            let report_progress = |start: &[u8]| {
                if PeerMessage::is_for_consensus_actor(start) {
                    ports.send(ConsensusInput::PartialMessage(replica));
                }
            };
            loop {
                read_frame_with_progress(&mut stream, &mut frame, report_progress).await?;
                if frame.is_empty() {
                    read_frame(&mut stream, &mut frame).await?;
                    let text = str::from_utf8(&frame).map_err(io::Error::other)?;
                    self.directory.send_if_modified(|it| it.record_relayed_announcements(text));
                    continue;
                }
                match PeerMessage::decode(&frame)?.into_input(replica) {
                    input @ Effect::ConsensusActor(_) => {
                        let charge = self.budgets[usize::from(replica)].charge(frame.len()).await;
                        ports.send_charged(input, Some(charge));
                    }
                    // Waiting for another actor would delay the consensus messages behind this one.
                    input => ports.send(input),
                }
            }
        };
        let Err(error) = tokio::select! {
            biased;
            result = peer.wait_until_refused(self.directory.subscribe(), &self.authenticator) => result,
            result = receive_frames => result,
        };
        report_disconnection(replica, &error, ports);
        Err(error)
    }
}

/// Returns whether a handshake that failed with `error` after `duration` shows that the dialled
/// replica runs. A proxy also accepts connections, and another replica may have taken over the address.
fn is_from_running_replica(error: &io::Error, duration: Duration) -> bool {
    match error.get_ref().and_then(|cause| cause.downcast_ref::<rustls::Error>()) {
        Some(rustls::Error::InvalidCertificate(cause)) => !matches!(
            cause,
            CertificateError::NotValidForName | CertificateError::NotValidForNameContext { .. }
        ),
        _ if is_outdated_peer(error) => true,
        _ => error.kind() == io::ErrorKind::PermissionDenied || duration >= PROXY_CLOSE_TIMEOUT,
    }
}

/// Returns whether a handshake failed with `error` because the peer has none of the ALPN names.
fn is_outdated_peer(error: &io::Error) -> bool {
    let expected = rustls::Error::AlertReceived(AlertDescription::NoApplicationProtocol);
    error.get_ref().and_then(|cause| cause.downcast_ref()) == Some(&expected)
}

/// The rotation of the leader's key must not look like its failure.
fn report_disconnection(replica: u8, cause: &io::Error, ports: &ServerPorts) {
    if cause.kind() != io::ErrorKind::PermissionDenied {
        ports.send(ConsensusInput::Disconnected(replica));
    }
}

/// Returns the version that a TLS handshake selected, and the other end's certificate.
fn read_handshake(
    state: &rustls::CommonState,
) -> io::Result<(ProtocolVersion, CertificateDer<'static>)> {
    let version = list_peer_versions()
        .find(|&version| state.alpn_protocol() == Some(&format_alpn_name(version)))
        .ok_or_else(|| io::Error::other("the peer selected no protocol version"))?;
    Ok((version, read_certificate(state)?))
}

pub(crate) fn read_certificate(state: &rustls::CommonState) -> io::Result<CertificateDer<'static>> {
    let certificate = state.peer_certificates().and_then(<[_]>::first).cloned();
    certificate.ok_or_else(|| io::Error::other("the peer has no certificate"))
}

/// Iterates over the versions that a handshake can select, from the highest.
fn list_peer_versions() -> impl Iterator<Item = ProtocolVersion> {
    ProtocolVersion::list_supported().filter(|&version| version >= ProtocolVersion::MIN_PEER)
}

/// Protocol version 1 was released under the name `zledger-peer/2`.
fn format_alpn_name(ProtocolVersion(version): ProtocolVersion) -> Vec<u8> {
    format!("zledger-peer/{}", version + 1).into_bytes()
}

fn configure_socket(stream: &TcpStream) -> io::Result<()> {
    stream.set_nodelay(true)?;
    sockopt::set_socket_keepalive(stream, true)?;
    sockopt::set_tcp_keepidle(stream, KEEP_ALIVE_INTERVAL)?;
    sockopt::set_tcp_keepintvl(stream, KEEP_ALIVE_INTERVAL)?;
    #[cfg(target_os = "linux")]
    sockopt::set_tcp_user_timeout(stream, SILENCE_TIMEOUT.as_millis() as u32)?;
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_proxy_or_another_server_does_not_count_as_the_running_replica() {
        let create_error = |cause| {
            io::Error::new(io::ErrorKind::InvalidData, rustls::Error::InvalidCertificate(cause))
        };
        let version_alert = rustls::Error::AlertReceived(AlertDescription::NoApplicationProtocol);
        for (error, duration, expected) in [
            (create_error(CertificateError::Expired), Duration::ZERO, true),
            (create_error(CertificateError::UnknownIssuer), Duration::ZERO, true),
            (create_error(CertificateError::NotValidForName), PROXY_CLOSE_TIMEOUT, false),
            (io::ErrorKind::PermissionDenied.into(), Duration::ZERO, true),
            (io::Error::other(version_alert), Duration::ZERO, true),
            (io::ErrorKind::UnexpectedEof.into(), Duration::ZERO, false),
            (io::ErrorKind::ConnectionReset.into(), Duration::ZERO, false),
            (io::ErrorKind::ConnectionReset.into(), PROXY_CLOSE_TIMEOUT, true),
        ] {
            assert_eq!(is_from_running_replica(&error, duration), expected, "{error} {duration:?}");
        }
    }

    #[tokio::test]
    async fn idle_connection_is_probed_repeatedly_within_the_silence_timeout() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let stream = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        configure_socket(&stream).unwrap();
        let second_probe_delay =
            sockopt::tcp_keepidle(&stream).unwrap() + sockopt::tcp_keepintvl(&stream).unwrap();
        assert!(second_probe_delay < SILENCE_TIMEOUT, "{second_probe_delay:?}");
    }
}
