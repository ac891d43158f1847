//! Regions joined by the relay, for the tests and the benchmark.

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
    region_count: u8,
    /// The address of each replica in `credentials`.
    addresses: Vec<SocketAddr>,
    credentials: Vec<(ReplicaId, CertificateDer<'static>, PrivateKeyDer<'static>)>,
}

impl Network {
    pub fn new(replica_count: u8, conditions: LinkConditions) -> Self {
        Self::with_regions(2, replica_count, conditions)
    }

    pub fn with_regions(region_count: u8, replica_count: u8, conditions: LinkConditions) -> Self {
        let mut parameters = CertificateParams::default();
        parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        let authority = CertifiedIssuer::self_signed(parameters, KeyPair::generate().unwrap());
        let authority = authority.unwrap();
        // A private loopback address gives each network its own ports.
        let ip = Ipv4Addr::new(127, rand::random_range(1..255), rand::random(), rand::random());
        let (mut routes, mut addresses, mut credentials) = (Vec::new(), Vec::new(), Vec::new());
        let mut unused_addresses = (20_000..).map(|port| SocketAddr::from((ip, port)));
        for id in (0..region_count)
            .flat_map(|region| (0..replica_count).map(move |index| (region, index)))
        {
            let target = unused_addresses.next().unwrap();
            addresses.push(target);
            routes.extend((0..region_count).filter(|&source| source != id.0).map(
                |source_region| Route {
                    source_region,
                    destination_region: id.0,
                    listen: unused_addresses.next().unwrap(),
                    target,
                },
            ));
            let key = KeyPair::generate().unwrap();
            let parameters = CertificateParams::new([format_server_name(id)]).unwrap();
            let certificate = parameters.signed_by(&key, &authority).unwrap();
            credentials.push((id, certificate.into(), key.into()));
        }
        let relay = Relay::start(routes, rand::random()).unwrap();
        for (low, high) in (0..region_count).flat_map(|high| (0..high).map(move |low| (low, high)))
        {
            relay.set_conditions(low, high, conditions).unwrap();
        }
        Self { relay, authority, region_count, addresses, credentials }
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
        let index = self.credentials.iter().position(|(other, ..)| *other == id).unwrap();
        let (_, certificate, key) = &self.credentials[index];
        let peers = (0..self.region_count).filter(|&region| region != id.0).map(|region| {
            let routes = self.relay.get_routes().iter();
            let routes = routes
                .filter(|route| (route.source_region, route.destination_region) == (id.0, region));
            let replicas = (0..).zip(routes).map(|(index, route)| PeerReplica {
                address: route.listen,
                server_name: format_server_name((region, index)),
            });
            PeerRegion { region, bandwidth_mbit: 100, replicas: replicas.collect() }
        });
        let identities: Vec<_> = self
            .credentials
            .iter()
            .map(|(id, certificate, _)| (*id, certificate.clone()))
            .collect();
        WanConfig {
            listen: self.addresses[index],
            region: id.0,
            replica: id.1,
            min_version: 1,
            max_version: 4,
            authenticator: None,
            peers: peers.collect(),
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

    /// Cuts or heals the link between regions 0 and 1.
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
    /// The lowest other region. The methods ignore the rest.
    pub remote_region: u8,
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
        self.wan.send(self.remote_region, priority_class, 1, payload.into());
    }

    /// Returns the next event that is not a probe reply.
    pub async fn receive_event(&mut self) -> WanEvent {
        let receive = async {
            loop {
                match self.events.recv().await.unwrap().1 {
                    WanEvent::ProbeReply { .. } | WanEvent::DetourReply { .. } => {}
                    WanEvent::Connected { region } | WanEvent::Disconnected { region }
                        if region != self.remote_region => {}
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
