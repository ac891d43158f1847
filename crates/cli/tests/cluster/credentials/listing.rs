//! What the holder of `ca.key` alone signs works on no port.

use std::fs;
use std::sync::Arc;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;
use zledger_client::api::{SupplyRequest, Uuid};
use zledger_client::{Client, ClientConfig};
use zledger_config::{
    CertificateAuthority, ClusterFile, ServerConfig, generate_signing_key, get_replica_server_name,
    layout, load_certificates, save_signing_key,
};
use zledger_testbed::ReplicaName;
use zledger_types::encoding::Format;
use zledger_types::{Principal, ProtocolVersion, ReplicaProof};

use super::{assert_forbidden, create_credential};
use crate::backup::restore_and_recover;
use crate::compatibility::start_set;
use crate::support::{CURRENCY, TIMEOUT, TestCluster, wait_until};

fn load_authority(cluster: &TestCluster) -> CertificateAuthority {
    CertificateAuthority::load(&layout::get_authority(cluster.get_directory()), 1).unwrap()
}

/// Returns a treasury's client whose new certificate claims to be an initial one.
fn forge_initial_treasury(cluster: &TestCluster) -> Client {
    let credential = layout::get_client_credential(cluster.get_directory(), "forged");
    load_authority(cluster).issue_client(Principal::Treasury, &credential).unwrap();
    let mut file =
        ClusterFile::load(&cluster.get_directory().join(ClusterFile::FILE_NAME)).unwrap();
    file.credentials.insert("forged".into(), credential);
    let config = ClientConfig::from_cluster_file(&file, "forged").unwrap();
    Client::new(&ClientConfig { timeout: TIMEOUT, liveness_timeout: TIMEOUT, ..config }).unwrap()
}

async fn assert_treasury_is_refused(cluster: &TestCluster, treasury: &Client) {
    let balances = cluster.get_balances("sg:1:1").await;
    let (account, amount, currency) = ("sg:1:1".into(), "7".into(), CURRENCY.into());
    let request = SupplyRequest { reference: None, id: Uuid::new_v4(), account, amount, currency };
    assert_forbidden(treasury.issue_money(&request).await, "is not recorded");
    assert_forbidden(treasury.get_status("sg").await, "is not recorded");
    assert_eq!(cluster.get_balances("sg:1:1").await, balances);
}

/// Returns `config` with a new certificate for replica `index`, and new keys.
pub fn forge_replica(cluster: &TestCluster, config: &ServerConfig, index: u8) -> ServerConfig {
    let directory = cluster.get_directory().join(format!("forged-{}-{index}", config.region));
    let layout::ReplicaFiles { credential, signing_key, .. } =
        layout::ReplicaFiles::new(&directory);
    let authority = load_authority(cluster);
    authority.issue_replica(&config.region, index, &["127.0.0.1"], &credential).unwrap();
    save_signing_key(&signing_key, &generate_signing_key()).unwrap();
    let (certificate, key) = (credential.certificate, credential.key);
    ServerConfig { replica: index, certificate, key, signing_key, ..config.clone() }
}

/// Replaces the certificate and the keys of `replica` with new ones, and restarts it.
async fn start_impostor(cluster: &TestCluster, replica: &ReplicaName) {
    let config = cluster.load_config(replica);
    let forged = forge_replica(cluster, &config, replica.index);
    fs::rename(forged.certificate, config.certificate).unwrap();
    fs::rename(forged.key, config.key).unwrap();
    fs::rename(forged.signing_key, config.signing_key).unwrap();
    cluster.controller.restart(replica).await.unwrap();
}

pub fn create_proof(config: &ServerConfig) -> Vec<u8> {
    let (_, signer) = zledger_server::load_identity(config).unwrap();
    let certificate = load_certificates(&config.certificate).unwrap().remove(0);
    ReplicaProof::new(&[Arc::unwrap_or_clone(signer)], &certificate, Vec::new()).encode()
}

/// Completes a TLS handshake of `version` with the peer port of `replica`, as the replica of `config`.
pub async fn dial_peer_port(
    config: &ServerConfig,
    (replica, address): (u8, std::net::SocketAddr),
    version: ProtocolVersion,
) -> std::io::Result<TlsStream<TcpStream>> {
    let mut tls = config.load_client_tls().unwrap();
    tls.alpn_protocols = vec![format!("zledger-peer/{}", version.0 + 1).into()];
    let stream = TcpStream::connect(address).await?;
    let server_name = get_replica_server_name(&config.region, replica).try_into().unwrap();
    TlsConnector::from(Arc::new(tls)).connect(server_name, stream).await
}

/// Sends a dialler's first frames: an empty address, and `proof`.
pub async fn send_proof(stream: &mut TlsStream<TcpStream>, proof: Vec<u8>) {
    for frame in [Vec::new(), proof] {
        stream.write_u32_le(frame.len() as u32).await.unwrap();
        stream.write_all(&frame).await.unwrap();
    }
    stream.flush().await.unwrap();
}

/// Returns whether the peer port of replica 0 answers a dialler with the certificate of `config`.
async fn is_dialler_accepted(config: &ServerConfig, proof: Vec<u8>) -> bool {
    let mut stream = dial_peer_port(
        config,
        (0, config.peers[0].peer_address.get_socket_address().unwrap()),
        ProtocolVersion::LATEST,
    )
    .await
    .unwrap();
    send_proof(&mut stream, proof).await;
    tokio::time::timeout(TIMEOUT, stream.read_u8()).await.expect("the connection is kept").is_ok()
}

async fn wait_for_log(cluster: &TestCluster, replica: &ReplicaName, expected: &str) {
    let description = format!("{replica} logs {expected:?}");
    wait_until(&description, async || cluster.read_log(replica).contains(expected)).await;
}

#[tokio::test]
async fn new_ledger_refuses_a_forged_initial_credential_and_a_second_self_recorded_operator() {
    let cluster = TestCluster::start(&["sg"], 1).await;
    cluster.open_account("sg:1:1", 100).await;
    assert_treasury_is_refused(&cluster, &forge_initial_treasury(&cluster)).await;

    let successor = create_credential(&cluster, "new", "operator").await;
    let record = "admin credential issue new/operator.pem --holder Tan --credential new";
    let recovery_path = cluster.get_directory().join("replicas/sg-0/recovery-operator.pem");
    assert!(cluster.run_failing(record).await.contains("cannot record itself"));
    fs::copy(cluster.get_directory().join("credentials/operator.pem"), &recovery_path).unwrap();
    assert!(cluster.run_failing(record).await.contains("cannot record itself"));
    fs::copy(cluster.get_directory().join("new/operator.pem"), &recovery_path).unwrap();
    cluster.run_text(record).await;
    successor.list_credentials("sg").await.unwrap();
    cluster.check_invariants().await;
}

#[tokio::test]
async fn peer_port_refuses_a_certificate_without_a_listed_signing_key() {
    let cluster = TestCluster::start(&["sg"], 3).await;
    let replica = ReplicaName::new("sg", 1);
    cluster.controller.kill(&replica).await.unwrap();
    let config = cluster.load_config(&replica);
    let [impostor, never_added] = [1, 3].map(|index| forge_replica(&cluster, &config, index));
    for forged in [&impostor, &never_added] {
        for proof in [create_proof(forged), create_proof(&config), Vec::new()] {
            assert!(!is_dialler_accepted(forged, proof).await, "replica {}", forged.replica);
        }
    }
    assert!(is_dialler_accepted(&config, create_proof(&config)).await);

    // A leader does not send its log to an impostor that listens at a member's address either.
    start_impostor(&cluster, &replica).await;
    for other in [0, 2].map(|index| ReplicaName::new("sg", index)) {
        wait_for_log(&cluster, &other, "no signing key that the region lists for replica 1").await;
    }
    cluster.open_account("sg:1:1", 100).await;
    assert!(!cluster.get_replica_status(&replica).await.is_some_and(|status| status.ready));
    cluster.check_invariants().await;
}

#[tokio::test]
async fn region_sends_nothing_to_an_impostor_at_a_remote_leaders_address() {
    // Only the region with the lower index sees a proof before it has adopted the session.
    for (region, impostor) in [("sg", "fra"), ("fra", "sg")] {
        let cluster = TestCluster::start(&["sg", "fra"], 1).await;
        start_impostor(&cluster, &ReplicaName::new(impostor, 0)).await;
        let expected = "no signing key that its region lists for replica 0";
        wait_for_log(&cluster, &ReplicaName::new(region, 0), expected).await;
    }
}

/// None of the keys in the trust root is left, and the wiped replica remembers no member set.
#[tokio::test]
async fn wiped_replica_with_a_rotated_key_catches_up_from_added_replicas() {
    let cluster =
        TestCluster::start_with_options(&["sg"], 1, |options| options.topology.spare_count = 2)
            .await;
    cluster.open_account("sg:1:1", 100).await;
    for standby in &cluster.controller.get_status().await.unwrap().replicas[1..] {
        cluster.run_text(&format!("admin add-replica sg {}", standby.url)).await;
    }
    cluster.run_text("admin rotate-key sg").await;
    let replicas = cluster.topology.list_replicas();
    cluster.controller.kill(&replicas[0]).await.unwrap();
    let key_path = cluster.load_config(&replicas[0]).signing_key;
    fs::remove_file(key_path.with_file_name("listing-sg-0.json")).unwrap();
    cluster.controller.wipe(&replicas[0]).await.unwrap();
    cluster.controller.wait_until_ready(&replicas[0], TIMEOUT).await.unwrap();
    cluster.restart_replicas(&replicas).await;
    cluster.check_invariants().await;
}

#[tokio::test]
async fn released_ledger_starts_the_enforcement_with_one_command() {
    let cluster = start_set("0.1.0", |_| {}).await;
    cluster.controller.set_link(["sg", "fra"], Default::default()).await.unwrap();
    let forged = forge_initial_treasury(&cluster);
    forged.get_account(&"sg:1:1".into()).await.unwrap();
    let record = "admin credential record-initial";
    let has_warning =
        || String::from_utf8(cluster.run_command(&["status"]).stdout).unwrap().contains(record);
    assert!(has_warning());
    assert!(cluster.run_failing(record).await.contains("version"));
    wait_until("version 2 is active", async || {
        cluster.run_command(&["admin", "activate-version", "2"]).status.success()
    })
    .await;

    let without_sender = cluster.run_failing(&format!("{record} credentials/bank-1.pem")).await;
    assert!(without_sender.contains("self_revocation"), "{without_sender}");
    let [path, moved_path] =
        ["credentials/bank-2.pem", "moved.pem"].map(|name| cluster.get_directory().join(name));
    fs::rename(&path, &moved_path).unwrap();
    assert!(cluster.run_failing(record).await.contains("bank-2 would stop working"));
    fs::rename(&moved_path, &path).unwrap();
    assert!(has_warning());
    cluster.run_text(record).await;
    assert!(!has_warning());

    for is_restarted in [false, true] {
        if is_restarted {
            cluster.restart_replicas(&cluster.topology.list_replicas()).await;
        }
        cluster.settle_transfer("sg:1:1", "fra:3:3", 1).await;
        assert_treasury_is_refused(&cluster, &forge_initial_treasury(&cluster)).await;
        assert!(forged.get_account(&"sg:1:1".into()).await.is_err());
    }
    let never_added = forge_replica(&cluster, &cluster.load_config(&ReplicaName::new("sg", 0)), 1);
    assert!(!is_dialler_accepted(&never_added, create_proof(&never_added)).await);
    cluster.run_json("audit export --cluster cluster.json --output export").await;
    cluster.run_json("audit replay export --trust-root trust-root.json").await;
}

#[tokio::test]
async fn restore_repeats_a_lost_record_of_the_initial_credentials() {
    let cluster = start_set("0.1.0", |_| {}).await;
    cluster.run_json("backup create earlier --region sg").await;
    cluster.controller.set_link(["sg", "fra"], Default::default()).await.unwrap();
    wait_until("version 2 is active", async || {
        cluster.run_command(&["admin", "activate-version", "2"]).status.success()
    })
    .await;
    cluster.run_text("admin credential record-initial").await;
    let replicas = [ReplicaName::new("sg", 0)];
    cluster.kill_replicas(&replicas).await;
    cluster.controller.cut(None, false).await.unwrap();
    restore_and_recover(&cluster, "earlier", &replicas).await;
    assert_treasury_is_refused(&cluster, &forge_initial_treasury(&cluster)).await;
    cluster.get_client("treasury").get_account(&"sg:1:1".into()).await.unwrap();
}
