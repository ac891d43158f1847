//! Dials or accepts the three connections of a session in parallel, and checks the peer's identity.

use std::sync::Arc;

use quinn::crypto::rustls::HandshakeData;
use quinn::{Connecting, Connection, ConnectionId, Incoming};
use rustls::pki_types::CertificateDer;

use crate::PeerReplica;
use crate::endpoint::{ALPN_PREFIX, Peer};
use crate::error::SessionError;
use crate::tunnel::{FrameClass, TunnelAddress};

/// The control connection, the dialler's bulk connection and the acceptor's, in this order.
pub(crate) const CONNECTION_COUNT: usize = 3;

/// Identifies one attempt to establish a session.
#[derive(Clone, Copy, Debug, Eq, Hash, PartialEq)]
pub(crate) struct AttemptId {
    /// The dialler's region: only a claim, until it is compared with the certificate.
    pub region: u8,
    nonce: [u8; 16],
}

impl AttemptId {
    /// Returns the initial QUIC connection id of the attempt's connection number `index`.
    ///
    /// The acceptor reads it before the handshake, when it must choose a congestion controller.
    fn encode(&self, index: usize) -> ConnectionId {
        ConnectionId::new(&[&[self.region, index as u8], &self.nonce[..]].concat())
    }

    pub fn decode(connection_id: &[u8]) -> Option<(Self, usize)> {
        let (&[region, index], nonce) = connection_id.split_first_chunk()?;
        let id = Self { region, nonce: nonce.try_into().ok()? };
        (usize::from(index) < CONNECTION_COUNT).then_some((id, index.into()))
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
    ) -> Result<Self, SessionError> {
        let id = AttemptId { region: peer.local_region, nonce: rand::random() };
        let transport = peer.get_transport(via);
        let [first, second, third] = std::array::from_fn(|index| {
            let class = if index == 0 { FrameClass::Control } else { FrameClass::Bulk };
            let address = via.map_or(target.address, |via| {
                TunnelAddress { region: peer.region, via, class }.encode()
            });
            let mut config = transport.client_config.clone();
            config.initial_dst_cid_provider(Arc::new(move || id.encode(index)));
            transport.endpoint.connect_with(config, address, &target.server_name)
        });
        let connections = complete_handshakes([first?, second?, third?]).await?;
        let (remote_replica, certificate) = verify_identity(peer, &connections, Some(replica))?;
        let [control, outbound_bulk, inbound_bulk] = connections;
        Ok(Self { via, remote_replica, certificate, control, outbound_bulk, inbound_bulk })
    }

    pub async fn accept(
        peer: &Peer,
        via: Option<u8>,
        incoming: [Incoming; CONNECTION_COUNT],
    ) -> Result<Self, SessionError> {
        let [first, second, third] = incoming
            .map(|incoming| incoming.accept_with(peer.get_transport(via).server_config.clone()));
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
fn verify_identity(
    peer: &Peer,
    connections: &[Connection; CONNECTION_COUNT],
    expected_replica: Option<u8>,
) -> Result<(u8, CertificateDer<'static>), SessionError> {
    let [first, others @ ..] = connections.each_ref().map(get_certificate);
    let certificate =
        first.filter(|first| others.iter().all(|other| other.as_ref() == Some(first)));
    match (certificate.as_ref().and_then(|der| (peer.identify)(der)), certificate) {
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
