//! Only the right replica's certificate is accepted on the ports between replicas and regions.
//!
//! Each test takes the place of a killed replica, and ends with that replica's own certificate, which
//! shows that nothing but the certificate was wrong.

use std::sync::Arc;
use std::time::Duration;

use tokio::io::AsyncReadExt;
use tokio::sync::mpsc;
use tokio::time::timeout;
use zledger_config::{Credential, ServerConfig, get_replica_server_name, identify_replica, layout};
use zledger_testbed::ReplicaName;
use zledger_types::ProtocolVersion;
use zledger_wan::{Authenticate, MemberStatus, PeerRegion, PeerReplica, Wan, WanConfig, WanEvent};

use crate::credentials::listing::{create_proof, dial_peer_port, forge_replica};
use crate::support::{TIMEOUT, TestCluster};

/// How long a refusal is observed. An accepted session starts within a few round trips.
const OBSERVATION_PERIOD: Duration = Duration::from_secs(3);

/// Returns `config` with the certificate of a bank, of the operator, and of a replica of `va`.
fn substitute_certificates(cluster: &TestCluster, config: &ServerConfig) -> [ServerConfig; 3] {
    let root = cluster.controller.get_directory();
    let [bank, operator] =
        ["bank-1", "operator"].map(|principal| layout::get_client_credential(root, principal));
    let replica = cluster.get_replica_files(&ReplicaName::new("va", 0)).credential;
    [bank, operator, replica].map(|Credential { certificate, key }| ServerConfig {
        certificate,
        key,
        ..config.clone()
    })
}

/// Returns whether replica 0 of `sg` leaves a connection from `config` open for `period`.
async fn is_connection_kept(config: &ServerConfig, period: Duration) -> bool {
    let mut stream = dial_peer_port(
        config,
        (0, config.peers[0].peer_address.get_socket_address().unwrap()),
        ProtocolVersion::LATEST,
    )
    .await
    .unwrap();
    timeout(period, stream.read_u8()).await.is_err()
}

/// Presents one proof, and accepts every peer.
struct FixedProof(Vec<u8>);

impl Authenticate for FixedProof {
    fn create_proof(&self) -> Vec<u8> {
        self.0.clone()
    }

    fn check_proof(&self, _: (u8, u8), _: &[u8], _: &[u8]) -> MemberStatus {
        MemberStatus::Current
    }
}

/// Returns whether an endpoint with `config` gets a session with `sg` within `period`.
async fn is_session_opened(config: &ServerConfig, max_version: u8, period: Duration) -> bool {
    let genesis = config.load_trust_root().unwrap();
    let remote = config.remote_regions.iter().find(|remote| remote.name == "sg").unwrap();
    let replica = PeerReplica {
        address: remote.wan_addresses[0].get_socket_address().unwrap(),
        server_name: get_replica_server_name("sg", 0),
    };
    let peer =
        PeerRegion { region: 0, bandwidth_mbit: remote.bandwidth_mbit, replicas: vec![replica] };
    let wan_config = WanConfig {
        listen: "127.0.0.1:0".parse().unwrap(),
        region: genesis.find_region(&config.region).unwrap().0,
        replica: config.replica,
        min_version: 1,
        max_version,
        authenticator: Some(Arc::new(FixedProof(create_proof(config)))),
        peers: vec![peer],
        client_tls: config.load_client_tls().unwrap(),
        server_tls: config.load_server_tls().unwrap(),
        identify: Arc::new(move |certificate| identify_replica(&genesis, certificate)),
    };
    let (sender, mut events) = mpsc::unbounded_channel();
    let wan = Wan::start(wan_config, move |event| _ = sender.send(event)).unwrap();
    wan.activate(u64::from(u32::MAX));
    timeout(period, events.recv()).await == Ok(Some(WanEvent::Connected { region: 0 }))
}

#[tokio::test]
async fn replica_port_refuses_clients_other_regions_and_old_versions() {
    let cluster = TestCluster::start(&["sg", "va"], 2).await;
    cluster.kill_replicas(&[ReplicaName::new("sg", 1)]).await;
    let config = cluster.load_config(&ReplicaName::new("sg", 1));
    for substitute in substitute_certificates(&cluster, &config) {
        assert!(!is_connection_kept(&substitute, TIMEOUT).await, "{:?}", substitute.certificate);
    }
    for version in [ProtocolVersion::V1, ProtocolVersion::V2] {
        let error = dial_peer_port(
            &config,
            (0, config.peers[0].peer_address.get_socket_address().unwrap()),
            version,
        )
        .await
        .unwrap_err();
        assert!(error.to_string().contains("NoApplicationProtocol"), "{error}");
    }
    assert!(is_connection_kept(&config, OBSERVATION_PERIOD).await);
}

#[tokio::test]
async fn region_port_refuses_clients_unlisted_keys_old_versions_and_a_region_that_names_another() {
    let cluster = TestCluster::start(&["sg", "fra", "va"], 1).await;
    cluster.kill_replicas(&[ReplicaName::new("fra", 0)]).await;
    let config = cluster.load_config(&ReplicaName::new("fra", 0));
    let substitutes = substitute_certificates(&cluster, &config);
    let forgeries = [0, 1].map(|index| forge_replica(&cluster, &config, index));
    let candidates = substitutes.iter().chain(&forgeries);
    let attempts = (candidates.flat_map(|config| [(config, 3), (config, 4)]))
        .chain([(&config, 1), (&config, 2)])
        .map(|(config, version)| is_session_opened(config, version, OBSERVATION_PERIOD));
    assert_eq!(futures_util::future::join_all(attempts).await, [false; 12]);
    assert!(is_session_opened(&config, 3, TIMEOUT).await);
}
