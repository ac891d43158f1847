//! Two regions joined by the relay, for the tests and the benchmark.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, IsCa, KeyPair};
use rustls::RootCertStore;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::WebPkiClientVerifier;
use tokio::sync::mpsc;
use zledger_testbed::relay::{LinkConditions, Relay, Route};
use zledger_wan::{PeerRegion, PeerReplica, PriorityClass, Wan, WanConfig, WanEvent};

pub const TIMEOUT: Duration = Duration::from_secs(60);

/// A replica's (region, index).
pub type ReplicaId = (u8, u8);

pub struct Network {
    pub relay: Relay,
    authority: CertifiedIssuer<'static, KeyPair>,
    /// The certificate and key of each route's target.
    credentials: Vec<(ReplicaId, CertificateDer<'static>, PrivateKeyDer<'static>)>,
}

impl Network {
    pub fn new(replica_count: u8, conditions: LinkConditions) -> Self {
        let mut parameters = CertificateParams::default();
        parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        let authority = CertifiedIssuer::self_signed(parameters, KeyPair::generate().unwrap());
        let authority = authority.unwrap();
        // A private loopback address gives each network its own ports.
        let ip = Ipv4Addr::new(127, rand::random_range(1..255), rand::random(), rand::random());
        let (mut routes, mut credentials) = (Vec::new(), Vec::new());
        for id in (0..2).flat_map(|region| (0..replica_count).map(move |index| (region, index))) {
            let port = 20_000 + 2 * routes.len() as u16;
            routes.push(Route {
                source_region: 1 - id.0,
                destination_region: id.0,
                listen: SocketAddr::from((ip, port)),
                target: SocketAddr::from((ip, port + 1)),
            });
            let key = KeyPair::generate().unwrap();
            let parameters = CertificateParams::new([format_server_name(id)]).unwrap();
            let certificate = parameters.signed_by(&key, &authority).unwrap();
            credentials.push((id, certificate.into(), key.into()));
        }
        let relay = Relay::start(routes, rand::random()).unwrap();
        relay.set_conditions(0, 1, conditions).unwrap();
        Self { relay, authority, credentials }
    }

    pub fn create_config(&self, id: ReplicaId) -> WanConfig {
        let mut roots = RootCertStore::empty();
        roots.add(self.authority.der().clone()).unwrap();
        #[allow(deprecated, reason = "ring lacks post-quantum algorithms, but needs no cmake")]
        let provider = Arc::new(rustls::crypto::ring::default_provider());
        let verifier =
            WebPkiClientVerifier::builder_with_provider(roots.clone().into(), provider.clone())
                .build()
                .unwrap();
        let replicas = self.credentials.iter().zip(self.relay.get_routes());
        let ((_, certificate, key), route) =
            replicas.clone().find(|((other, ..), _)| *other == id).unwrap();
        let remote_replicas =
            replicas.filter(|((other, ..), _)| other.0 != id.0).map(|((other, ..), route)| {
                PeerReplica { address: route.listen, server_name: format_server_name(*other) }
            });
        let identities: Vec<_> = self
            .credentials
            .iter()
            .map(|(id, certificate, _)| (*id, certificate.clone()))
            .collect();
        WanConfig {
            listen: route.target,
            region: id.0,
            replica: id.1,
            min_version: 1,
            max_version: 2,
            authenticator: None,
            peers: vec![PeerRegion {
                region: 1 - id.0,
                bandwidth_mbit: 100,
                replicas: remote_replicas.collect(),
            }],
            client_tls: rustls::ClientConfig::builder_with_provider(provider.clone())
                .with_safe_default_protocol_versions()
                .unwrap()
                .with_root_certificates(roots)
                .with_client_auth_cert(vec![certificate.clone()], key.clone_key())
                .unwrap(),
            server_tls: rustls::ServerConfig::builder_with_provider(provider.clone())
                .with_safe_default_protocol_versions()
                .unwrap()
                .with_client_cert_verifier(verifier)
                .with_single_cert(vec![certificate.clone()], key.clone_key())
                .unwrap(),
            identify: Arc::new(move |presented| {
                identities.iter().find(|(_, known)| known == presented).map(|(id, _)| *id)
            }),
        }
    }

    pub fn set_cut(&self, is_cut: bool) {
        self.relay.set_cut(0, 1, is_cut);
        self.relay.set_cut(1, 0, is_cut);
    }
}

fn format_server_name((region, replica): ReplicaId) -> String {
    format!("replica-{replica}.region-{region}.test")
}

/// An active endpoint and its events.
pub struct Leader {
    pub wan: Wan,
    pub events: mpsc::UnboundedReceiver<(Instant, WanEvent)>,
    remote_region: u8,
}

impl Leader {
    pub fn start(config: WanConfig, term: u64) -> Self {
        let remote_region = config.peers[0].region;
        let (sender, events) = mpsc::unbounded_channel();
        let wan = Wan::start(config, move |event| drop(sender.send((Instant::now(), event))));
        let wan = wan.unwrap();
        wan.activate(term);
        Self { wan, events, remote_region }
    }

    pub fn send(&self, priority_class: PriorityClass, payload: impl Into<Bytes>) {
        self.wan.send(self.remote_region, priority_class, payload.into());
    }

    /// Returns the next event that is not a probe reply.
    pub async fn receive_event(&mut self) -> WanEvent {
        let receive = async {
            loop {
                match self.events.recv().await.unwrap().1 {
                    WanEvent::ProbeReply { .. } => {}
                    event => return event,
                }
            }
        };
        tokio::time::timeout(TIMEOUT, receive).await.expect("no event before the timeout")
    }

    pub async fn expect_connected(&mut self) {
        assert_eq!(self.receive_event().await, WanEvent::Connected { region: self.remote_region });
    }
}
