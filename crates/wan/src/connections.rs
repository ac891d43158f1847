//! Dials or accepts the three connections of a session in parallel, and checks the peer's identity.

use std::sync::Arc;
use std::time::Duration;

use quinn::crypto::rustls::HandshakeData;
use quinn::{Connecting, Connection, ConnectionId, Incoming};
use rustls::pki_types::CertificateDer;

use crate::PeerReplica;
use crate::endpoint::{ALPN_PREFIX, Peer, SILENCE_TIMEOUT};
use crate::error::SessionError;
use crate::tunnel::{FrameClass, TunnelAddress};

/// The control connection, the dialler's bulk connection and the acceptor's, in this order.
pub(crate) const CONNECTION_COUNT: usize = 3;
/// The index of a connection that belongs to no session, but [tests the path](crate::reachability).
pub(crate) const REACHABILITY_INDEX: usize = CONNECTION_COUNT;

/// Starts the nonce of a [`AttemptKind::Long`] attempt.
const LONG_ATTEMPT_PREFIX: [u8; 8] = [0; 8];

/// How long both ends wait for an attempt.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(crate) enum AttemptKind {
    /// Frequent, so that a session begins soon after an outage.
    Short,
    /// Rare, for a link whose round trip exceeds the idle timeout of a short one.
    Long,
}

impl AttemptKind {
    pub const ALL: [Self; 2] = [Self::Short, Self::Long];

    /// Returns how long a connection may receive nothing. It bounds the round trip.
    pub fn get_idle_timeout(self) -> Duration {
        match self {
            Self::Short => SILENCE_TIMEOUT,
            Self::Long => Duration::from_secs(30),
        }
    }

    /// Leaves time for the 2.5 round trips of an attempt.
    pub fn get_timeout(self) -> Duration {
        self.get_idle_timeout() * 10 / 3
    }
}

/// Identifies one attempt to establish a session.
#[derive(Clone, Copy, Debug, Eq, Hash, PartialEq)]
pub(crate) struct AttemptId {
    /// The dialler's region: only a claim, until it is compared with the certificate.
    pub region: u8,
    nonce: [u8; 16],
}

impl AttemptId {
    pub fn generate(peer: &Peer, kind: AttemptKind) -> Self {
        let mut nonce: [u8; 16] = rand::random();
        if kind == AttemptKind::Long {
            nonce[..LONG_ATTEMPT_PREFIX.len()].copy_from_slice(&LONG_ATTEMPT_PREFIX);
        }
        Self { region: peer.local_region, nonce }
    }

    pub fn get_kind(self) -> AttemptKind {
        match self.nonce.starts_with(&LONG_ATTEMPT_PREFIX) {
            true => AttemptKind::Long,
            false => AttemptKind::Short,
        }
    }

    pub fn start_connection(
        self,
        peer: &Peer,
        via: Option<u8>,
        index: usize,
        target: &PeerReplica,
    ) -> Result<Connecting, quinn::ConnectError> {
        let class = if index == 0 { FrameClass::Control } else { FrameClass::Bulk };
        let address = via.map_or(target.address, |via| {
            TunnelAddress { region: peer.region, via, class }.encode()
        });
        let transport = peer.get_transport(via);
        let mut config = transport.client_configs[self.get_kind() as usize].clone();
        config.initial_dst_cid_provider(Arc::new(move || self.encode(index)));
        transport.endpoint.connect_with(config, address, &target.server_name)
    }

    /// Returns the initial QUIC connection id of the attempt's connection number `index`.
    ///
    /// The acceptor reads it before the handshake, when it must choose a congestion controller.
    fn encode(&self, index: usize) -> ConnectionId {
        ConnectionId::new(&[&[self.region, index as u8], &self.nonce[..]].concat())
    }

    pub fn decode(connection_id: &[u8]) -> Option<(Self, usize)> {
        let (&[region, index], nonce) = connection_id.split_first_chunk()?;
        let id = Self { region, nonce: nonce.try_into().ok()? };
        (usize::from(index) <= REACHABILITY_INDEX).then_some((id, index.into()))
    }
}

/// Authenticated connections to one replica. They close when the last clone is dropped.
#[derive(Clone, Debug)]
pub(crate) struct Connections {
    /// The relay, if they take a detour.
    pub via: Option<u8>,
    pub remote_replica: u8,
    pub certificate: CertificateDer<'static>,
    pub control: Connection,
    pub outbound_bulk: Connection,
    pub inbound_bulk: Connection,
}

impl Connections {
    pub async fn dial_region(
        peer: &Peer,
        via: Option<u8>,
        replica: u8,
        target: &PeerReplica,
        kind: AttemptKind,
    ) -> Result<Self, SessionError> {
        let id = AttemptId::generate(peer, kind);
        let [first, second, third] =
            std::array::from_fn(|index| id.start_connection(peer, via, index, target));
        let connections = complete_handshakes([first?, second?, third?]).await?;
        let (remote_replica, certificate) = verify_identity(peer, &connections, Some(replica))?;
        let [control, outbound_bulk, inbound_bulk] = connections;
        Ok(Self { via, remote_replica, certificate, control, outbound_bulk, inbound_bulk })
    }

    pub async fn accept(
        peer: &Peer,
        via: Option<u8>,
        incoming: [Incoming; CONNECTION_COUNT],
        kind: AttemptKind,
    ) -> Result<Self, SessionError> {
        let config = &peer.get_transport(via).server_configs[kind as usize];
        let [first, second, third] = incoming.map(|incoming| incoming.accept_with(config.clone()));
        let connections = complete_handshakes([first?, second?, third?]).await?;
        let (remote_replica, certificate) = verify_identity(peer, &connections, None)?;
        let [control, inbound_bulk, outbound_bulk] = connections;
        Ok(Self { via, remote_replica, certificate, control, outbound_bulk, inbound_bulk })
    }

    /// Returns the version that the handshake selected.
    pub fn get_version(&self) -> Option<u8> {
        let name = self.control.handshake_data()?.downcast::<HandshakeData>().ok()?.protocol?;
        str::from_utf8(&name).ok()?.strip_prefix(ALPN_PREFIX)?.parse().ok()
    }

    pub fn iter(&self) -> impl Iterator<Item = &Connection> {
        [&self.control, &self.outbound_bulk, &self.inbound_bulk].into_iter()
    }
}

async fn complete_handshakes(
    [first, second, third]: [Connecting; CONNECTION_COUNT],
) -> Result<[Connection; CONNECTION_COUNT], SessionError> {
    Ok(tokio::try_join!(first, second, third)?.into())
}

/// Returns the replica of the peer region that `connections` lead to, and its certificate. All must
/// have the same one, because only the control connection carries the proof for it.
pub(crate) fn verify_identity(
    peer: &Peer,
    connections: &[Connection],
    expected_replica: Option<u8>,
) -> Result<(u8, CertificateDer<'static>), SessionError> {
    let mut certificates = connections.iter().map(get_certificate);
    let first = certificates.next().flatten();
    let certificate = first.filter(|first| certificates.all(|it| it.as_ref() == Some(first)));
    match (certificate.as_ref().and_then(|it| (peer.identify)(it)), certificate) {
        (Some((region, replica)), Some(certificate))
            if region == peer.region
                && expected_replica.is_none_or(|expected_replica| expected_replica == replica) =>
        {
            Ok((replica, certificate))
        }
        (actual, _) => {
            let expected = match expected_replica {
                Some(replica) => format!("replica {replica} of region {}", peer.region),
                None => format!("a replica of region {}", peer.region),
            };
            Err(SessionError::Identity { actual, expected })
        }
    }
}

fn get_certificate(connection: &Connection) -> Option<CertificateDer<'static>> {
    connection.peer_identity()?.downcast::<Vec<CertificateDer>>().ok()?.into_iter().next()
}
