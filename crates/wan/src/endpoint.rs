//! The UDP socket and the QUIC parameters.

use std::collections::BTreeMap;
use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::sync::Arc;
use std::time::Duration;

use quinn::congestion::{BbrConfig, ControllerFactory};
use quinn::crypto::rustls::{QuicClientConfig, QuicServerConfig};
use quinn::udp::UdpSocketState;
use quinn::{
    AckFrequencyConfig, ClientConfig, Endpoint, EndpointConfig, MtuDiscoveryConfig, ServerConfig,
    TransportConfig,
};
use tokio::sync::{Semaphore, watch};

use crate::congestion::RateControllerFactory;
use crate::connections::AttemptKind;
use crate::proof::PeerIdentity;
use crate::tunnel::{self, Tunnel, TunnelSocket};
use crate::{Authenticate, Identify, MemberStatus, RegionDirectory, StartError, WanConfig};

/// An ALPN name is this prefix and a version. Peers without a common one fail the TLS handshake.
pub(crate) const ALPN_PREFIX: &str = "zledger-wan/";
/// The largest UDP payload. A connection starts at QUIC's minimum of 1,200 bytes and probes up to
/// this, because a tunnel such as WireGuard carries less.
pub(crate) const MAX_DATAGRAM_BYTES: u16 = 1400;
/// The resolution of that search, which then takes three round trips.
const DATAGRAM_STEP_BYTES: u16 = 50;
/// Loss can resemble a lowered MTU. The search then repeats after this delay.
const BLACK_HOLE_COOLDOWN: Duration = Duration::from_secs(1);
/// A session or a short attempt ends after receiving nothing for this long.
pub(crate) const SILENCE_TIMEOUT: Duration = Duration::from_secs(3);
/// Every connection sends at least this often, so it notices the end of an outage promptly.
pub(crate) const KEEP_ALIVE_INTERVAL: Duration = Duration::from_millis(100);
/// A receiver acknowledges once it has more packets than this, or after the delay below. QUIC's
/// default of 1 fills the opposite direction, which has its own backlog, with acknowledgements.
const MAX_UNACKNOWLEDGED_PACKETS: u32 = 15;
const MAX_ACKNOWLEDGEMENT_DELAY: Duration = Duration::from_millis(5);
/// Absorbs scheduling delays at 1000 Mbit/s. Linux limits it to `net.core.rmem_max`.
const SOCKET_BUFFER_BYTES: usize = 4 << 20;
/// Small because quinn allocates for each permitted stream, also in attempts that never connect.
const INITIAL_STREAM_LIMIT: u32 = 256;

/// The datagrams that may wait in a connection. A burst of frames at 1000 Mbit/s fits.
const DATAGRAM_SEND_BUFFER_BYTES: usize = 1 << 20;

/// The means to connect over one path.
pub(crate) struct Transport {
    pub endpoint: Endpoint,
    pub bandwidth_mbit: u32,
    /// Both are indexed by [`AttemptKind`].
    pub client_configs: [ClientConfig; 2],
    pub server_configs: [Arc<ServerConfig>; 2],
}

/// Everything needed to connect to one remote region.
pub(crate) struct Peer {
    pub local_region: u8,
    pub local_replica: u8,
    pub region: u8,
    pub directory: watch::Sender<RegionDirectory>,
    pub identify: Identify,
    pub authenticator: Option<Arc<dyn Authenticate>>,
    direct: Transport,
    /// By relay.
    detours: Arc<BTreeMap<u8, Transport>>,
    pub tunnel: Arc<Tunnel>,
    /// What remains of [`MAX_UNCONSUMED_BYTES`](crate::MAX_UNCONSUMED_BYTES), across sessions.
    pub delivery_budget: Arc<Semaphore>,
}

impl Peer {
    /// `via` must be a remote region.
    pub fn get_transport(&self, via: Option<u8>) -> &Transport {
        via.map_or(&self.direct, |via| &self.detours[&via])
    }

    /// Returns what follows this end's hello.
    pub fn create_proof(&self) -> Vec<u8> {
        self.authenticator.as_ref().map_or_else(Vec::new, |it| it.create_proof())
    }

    pub fn find_member_status(&self, identity: &PeerIdentity) -> MemberStatus {
        let PeerIdentity { replica, certificate, proof } = identity;
        let check = |authenticator: &Arc<dyn Authenticate>| {
            authenticator.check_proof((self.region, *replica), certificate, proof)
        };
        match self.authenticator.as_ref().map_or(MemberStatus::Current, check) {
            MemberStatus::Current if self.directory.borrow().retired.contains(replica) => {
                MemberStatus::Retired
            }
            member_status => member_status,
        }
    }
}

/// Returns the endpoints of the direct sessions and of the detours, and each remote region.
pub(crate) fn bind_endpoints(
    mut config: WanConfig,
    tunnel: &Arc<Tunnel>,
    socket: TunnelSocket,
) -> Result<([Endpoint; 2], Vec<Peer>), StartError> {
    // rustls selects the server's first name that the client offers.
    let versions = config.min_version..=config.max_version;
    let names = versions.rev().map(|version| format!("{ALPN_PREFIX}{version}"));
    config.server_tls.alpn_protocols = names.map(String::into_bytes).collect();
    config.client_tls.alpn_protocols = config.server_tls.alpn_protocols.clone();
    let client_config = ClientConfig::new(Arc::new(QuicClientConfig::try_from(config.client_tls)?));
    let mut server_config =
        ServerConfig::with_crypto(Arc::new(QuicServerConfig::try_from(config.server_tls)?));
    server_config.max_incoming(4096).incoming_buffer_size(64 << 10);
    let create_error = |source| StartError::Bind { address: config.listen, source };
    let endpoint = create_endpoint(config.listen, server_config.clone()).map_err(create_error)?;
    // A third region that repeats a detour's packets must not become its relay.
    let mut detour_server_config = server_config.clone();
    detour_server_config.migration(false);
    let detour_endpoint = Endpoint::new_with_abstract_socket(
        EndpointConfig::default(),
        Some(detour_server_config.clone()),
        Arc::new(socket),
        Arc::new(quinn::TokioRuntime),
    )
    .map_err(create_error)?;

    let create_transport = |endpoint: &Endpoint, server_config: &ServerConfig, bandwidth_mbit| {
        let transports =
            AttemptKind::ALL.map(|kind| Arc::new(create_transport_config(bandwidth_mbit, kind)));
        Transport {
            endpoint: endpoint.clone(),
            bandwidth_mbit,
            client_configs: (transports.clone())
                .map(|transport| client_config.clone().transport_config(transport).clone()),
            server_configs: transports
                .map(|transport| server_config.clone().transport_config(transport).clone().into()),
        }
    };
    let detours = config.peers.iter().map(|relay| {
        let bandwidth_mbit = tunnel::get_detour_bandwidth_mbit(relay.bandwidth_mbit);
        (relay.region, create_transport(&detour_endpoint, &detour_server_config, bandwidth_mbit))
    });
    let detours = Arc::new(detours.collect::<BTreeMap<_, _>>());
    let peers = config.peers.into_iter().map(|peer| Peer {
        local_region: config.region,
        local_replica: config.replica,
        region: peer.region,
        directory: watch::Sender::new(RegionDirectory {
            replicas: (0..=u8::MAX).zip(peer.replicas).collect(),
            ..Default::default()
        }),
        identify: config.identify.clone(),
        authenticator: config.authenticator.clone(),
        direct: create_transport(&endpoint, &server_config, peer.bandwidth_mbit),
        detours: detours.clone(),
        tunnel: tunnel.clone(),
        delivery_budget: Arc::new(Semaphore::new(crate::MAX_UNCONSUMED_BYTES)),
    });
    let peers = peers.collect();
    Ok(([endpoint, detour_endpoint], peers))
}

fn create_endpoint(address: SocketAddr, server_config: ServerConfig) -> io::Result<Endpoint> {
    let socket = UdpSocket::bind(address)?;
    let state = UdpSocketState::new((&socket).into())?;
    state.set_recv_buffer_size((&socket).into(), SOCKET_BUFFER_BYTES)?;
    state.set_send_buffer_size((&socket).into(), SOCKET_BUFFER_BYTES)?;
    let runtime = Arc::new(quinn::TokioRuntime);
    Endpoint::new(EndpointConfig::default(), Some(server_config), socket, runtime)
}

fn create_transport_config(bandwidth_mbit: u32, kind: AttemptKind) -> TransportConfig {
    let controller_factory: Arc<dyn ControllerFactory + Send + Sync> = match bandwidth_mbit {
        0 => Arc::new(BbrConfig::default()),
        _ => Arc::new(RateControllerFactory { bandwidth_mbit }),
    };
    let mut acknowledgements = AckFrequencyConfig::default();
    acknowledgements
        .ack_eliciting_threshold(MAX_UNACKNOWLEDGED_PACKETS.into())
        .max_ack_delay(Some(MAX_ACKNOWLEDGEMENT_DELAY));
    let mut mtu_discovery = MtuDiscoveryConfig::default();
    mtu_discovery
        .upper_bound(MAX_DATAGRAM_BYTES)
        .minimum_change(DATAGRAM_STEP_BYTES)
        .black_hole_cooldown(BLACK_HOLE_COOLDOWN);
    let mut transport = TransportConfig::default();
    transport
        .ack_frequency_config(Some(acknowledgements))
        .congestion_controller_factory(controller_factory)
        .mtu_discovery_config(Some(mtu_discovery))
        .max_idle_timeout(Some(kind.get_idle_timeout().try_into().expect("it is below 2^62 ms")))
        .keep_alive_interval(Some(KEEP_ALIVE_INTERVAL))
        .max_concurrent_bidi_streams(1u32.into())
        .max_concurrent_uni_streams(INITIAL_STREAM_LIMIT.into())
        .initial_mtu(tunnel::MAX_PACKET_BYTES)
        .datagram_receive_buffer_size(Some(SOCKET_BUFFER_BYTES))
        .datagram_send_buffer_size(DATAGRAM_SEND_BUFFER_BYTES)
        .send_fairness(false)
        // Each priority class bounds its own bytes. A shared window would let one priority class
        // block another.
        .send_window(u64::MAX);
    transport
}
