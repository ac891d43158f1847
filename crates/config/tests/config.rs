//! Certificates, handshakes and configuration files, through the public API.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, UnixTime};
use rustls::time_provider::TimeProvider;
use rustls::{ClientConnection, Connection, ServerConnection};
use zledger_config::*;
use zledger_types::{BankId, Genesis, Principal, Region};

const SERVER_TOML: &str = r#"
region = "sg"
replica = 0
data_directory = "data"
runtime_directory = "/run/zledger"
trust_root = "trust-root.json"
ca_certificate = "ca.pem"
certificate = "replica.pem"
key = "replica.key"
signing_key = "signing.key"
api_address = "127.0.0.1:7100"
peer_address = "127.0.0.1:7110"
wan_address = "127.0.0.1:7110"
peers = [{ peer_address = "127.0.0.1:7110", api_url = "https://127.0.0.1:7100" }]
"#;

fn get_credential(directory: &Path, name: &str) -> Credential {
    Credential {
        certificate: directory.join(format!("{name}.pem")),
        key: directory.join(format!("{name}.key")),
    }
}

fn build_genesis(replica_count: usize) -> Genesis {
    let build_region = |name: &str, bank| Region {
        name: name.to_owned(),
        banks: vec![BankId(bank)],
        replica_keys: (0..replica_count).map(|_| (&generate_signing_key()).into()).collect(),
    };
    Genesis::new(vec![build_region("sg", 1), build_region("fra", 2)]).unwrap()
}

fn build_certificate(names: &[&str]) -> CertificateDer<'static> {
    let names: Vec<_> = names.iter().map(|&name| name.to_owned()).collect();
    rcgen::generate_simple_self_signed(names).unwrap().cert.der().clone()
}

/// Creates an authority in `directory` with the credentials `replica` (fra 2) and `bank` (17).
fn create_credentials(directory: &Path) {
    let authority = CertificateAuthority::create(&get_credential(directory, "ca")).unwrap();
    authority
        .issue_replica("fra", 2, &["127.0.0.1"], &get_credential(directory, "replica"))
        .unwrap();
    authority
        .issue_client(Principal::Bank(BankId(17)), &get_credential(directory, "bank"))
        .unwrap();
}

/// Runs a handshake in memory, and returns the certificate that the server received.
fn run_handshake(
    directory: &Path,
    client: &Credential,
    server_name: &str,
) -> Result<CertificateDer<'static>, rustls::Error> {
    let ca_certificate = directory.join("ca.pem");
    let client_tls = Arc::new(load_client_tls(&ca_certificate, client).unwrap());
    let server_tls =
        Arc::new(load_server_tls(&ca_certificate, &get_credential(directory, "replica")).unwrap());
    connect(client_tls, server_tls, server_name)
}

/// Like [`run_handshake`]. The client also receives any session tickets.
fn connect(
    client_tls: Arc<rustls::ClientConfig>,
    server_tls: Arc<rustls::ServerConfig>,
    server_name: &str,
) -> Result<CertificateDer<'static>, rustls::Error> {
    let mut client = Connection::from(ClientConnection::new(
        client_tls,
        server_name.to_owned().try_into().unwrap(),
    )?);
    let mut server = Connection::from(ServerConnection::new(server_tls)?);
    while server.is_handshaking() {
        deliver_records(&mut client, &mut server)?;
        deliver_records(&mut server, &mut client)?;
    }
    Ok(server.peer_certificates().unwrap()[0].clone())
}

fn deliver_records(
    sender: &mut Connection,
    receiver: &mut Connection,
) -> Result<(), rustls::Error> {
    let mut buffer = Vec::new();
    while sender.wants_write() {
        sender.write_tls(&mut buffer).unwrap();
    }
    let mut remaining = buffer.as_slice();
    while !remaining.is_empty() {
        receiver.read_tls(&mut remaining).unwrap();
        receiver.process_new_packets()?;
    }
    Ok(())
}

fn write_server_config(directory: &Path, text: &str) -> PathBuf {
    let path = directory.join("server.toml");
    fs::write(&path, text).unwrap();
    path
}

#[test]
fn handshake_identifies_clients_and_replicas() {
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    create_credentials(directory);
    let genesis = build_genesis(3);

    let bank = run_handshake(directory, &get_credential(directory, "bank"), "127.0.0.1").unwrap();
    assert_eq!(
        identify_client(&bank).map(|identity| identity.principal),
        Some(Principal::Bank(BankId(17)))
    );
    assert_eq!(identify_replica(&genesis, &bank), None);

    let server_name = get_replica_server_name("fra", 2);
    let replica =
        run_handshake(directory, &get_credential(directory, "replica"), &server_name).unwrap();
    assert_eq!(identify_replica(&genesis, &replica), Some((1, 2)));
    // A replica that was added later has an index beyond the trust root.
    assert_eq!(identify_replica(&build_genesis(2), &replica), Some((1, 2)));
    assert_eq!(identify_client(&replica), None);
}

#[test]
fn handshake_refuses_another_authority_and_another_replica_name() {
    let [directory, other_directory] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    create_credentials(directory.path());
    create_credentials(other_directory.path());
    assert!(
        run_handshake(
            directory.path(),
            &get_credential(other_directory.path(), "bank"),
            "127.0.0.1"
        )
        .is_err()
    );
    let other_name = get_replica_server_name("fra", 1);
    assert!(
        run_handshake(directory.path(), &get_credential(directory.path(), "bank"), &other_name)
            .is_err()
    );
}

/// The system's time plus an offset in seconds.
#[derive(Debug, Default)]
struct OffsetClock(AtomicU64);

impl TimeProvider for OffsetClock {
    fn current_time(&self) -> Option<UnixTime> {
        let seconds = UnixTime::now().as_secs() + self.0.load(Ordering::Relaxed);
        Some(UnixTime::since_unix_epoch(Duration::from_secs(seconds)))
    }
}

#[test]
fn client_that_resumes_sessions_is_refused_once_its_certificate_expires() {
    let directory = tempfile::tempdir().unwrap();
    create_credentials(directory.path());
    let [authority, replica, bank] =
        ["ca", "replica", "bank"].map(|name| get_credential(directory.path(), name));
    let mut client_tls = load_client_tls(&authority.certificate, &bank).unwrap();
    client_tls.resumption = rustls::client::Resumption::default();
    let mut server_tls = load_server_tls(&authority.certificate, &replica).unwrap();
    let clock = Arc::new(OffsetClock::default());
    server_tls.time_provider = clock.clone();
    let (client_tls, server_tls) = (Arc::new(client_tls), Arc::new(server_tls));

    let validity_seconds = u64::from(MAX_VALIDITY_DAYS) * 86_400;
    clock.0.store(validity_seconds - 3600, Ordering::Relaxed);
    connect(client_tls.clone(), server_tls.clone(), "127.0.0.1").unwrap();
    clock.0.store(validity_seconds + 3600, Ordering::Relaxed);
    let error = connect(client_tls, server_tls, "127.0.0.1").map(drop).unwrap_err();
    assert!(error.to_string().contains("expired"), "{error}");
}

#[test]
fn every_principal_survives_its_certificate() {
    let directory = tempfile::tempdir().unwrap();
    let authority = CertificateAuthority::create(&get_credential(directory.path(), "ca")).unwrap();
    for principal in [
        Principal::Bank(BankId::MAX),
        Principal::Reader(BankId::MAX),
        Principal::Monitor,
        Principal::Treasury,
        Principal::Operator,
        Principal::Auditor,
    ] {
        let credential = get_credential(directory.path(), &get_credential_name(principal));
        authority.issue_client(principal, &credential).unwrap();
        assert_eq!(
            identify_client(&CertificateDer::from_pem_file(credential.certificate).unwrap())
                .map(|identity| identity.principal),
            Some(principal)
        );
    }
}

#[test]
fn malformed_and_ambiguous_names_have_no_identity() {
    let genesis = build_genesis(3);
    let cases: [&[&str]; 10] = [
        &["bank-0-reader.client.zledger"],
        &["treasury-reader.client.zledger"],
        &["bank-0.client.zledger"],
        &["bank-017.client.zledger"],
        &["bank-65535.client.zledger"],
        &["treasury.client.zledger.example"],
        &["bank-1.client.zledger", "treasury.client.zledger"],
        &["replica-01.sg.zledger"],
        &["replica-0.va.zledger"],
        &["replica-0.sg.zledger", "replica-1.sg.zledger"],
    ];
    for names in cases {
        let certificate = build_certificate(names);
        assert_eq!(
            (identify_client(&certificate), identify_replica(&genesis, &certificate)),
            (None, None),
            "{names:?}"
        );
    }
}

#[test]
fn only_the_owner_can_read_private_keys() {
    let directory = tempfile::tempdir().unwrap();
    create_credentials(directory.path());
    let (path, key) = (directory.path().join("signing.key"), generate_signing_key());
    save_signing_key(&path, &key).unwrap();
    assert_eq!(load_signing_key(&path).unwrap(), key);
    for name in ["ca.key", "replica.key", "bank.key", "signing.key"] {
        assert_eq!(
            fs::metadata(directory.path().join(name)).unwrap().permissions().mode() & 0o777,
            0o600,
            "{name}"
        );
    }
}

#[test]
fn saving_keys_through_a_symbolic_link_erases_the_retired_key() {
    let directory = tempfile::tempdir().unwrap();
    let [link, target] = ["signing.key", "target.key"].map(|name| directory.path().join(name));
    save_signing_key(&target, &generate_signing_key()).unwrap();
    std::os::unix::fs::symlink(&target, &link).unwrap();
    let key = generate_signing_key();
    save_signing_key(&link, &key).unwrap();
    assert_eq!(load_signing_keys(&target).unwrap(), [key]);
    assert!(link.is_symlink());
}

#[test]
fn saving_keys_erases_the_temporary_file_of_an_interrupted_save() {
    let directory = tempfile::tempdir().unwrap();
    let [path, leftover, unrelated] =
        ["signing.key", ".signing.key.tmp-a1B2c3", ".other.key.tmp-a1B2c3"]
            .map(|name| directory.path().join(name));
    for path in [&leftover, &unrelated] {
        fs::write(path, generate_signing_key().to_bytes()).unwrap();
    }
    save_signing_key(&path, &generate_signing_key()).unwrap();
    assert!(!leftover.exists() && unrelated.exists());
}

#[test]
fn create_directory_applies_the_access_to_missing_parents() {
    let directory = tempfile::tempdir().unwrap();
    let (parent, child) = (directory.path().join("a"), directory.path().join("a/b"));
    for _ in 0..2 {
        create_directory(&child, Access::OwnerOnly).unwrap();
    }
    for path in [&parent, &child] {
        assert_eq!(fs::metadata(path).unwrap().permissions().mode() & 0o777, 0o700, "{path:?}");
    }
    fs::write(child.join("file"), "").unwrap();
    create_directory(&child.join("file"), Access::Public).unwrap_err();
}

#[test]
fn server_config_resolves_paths_and_survives_a_round_trip() {
    let directory = tempfile::tempdir().unwrap();
    let path = write_server_config(directory.path(), SERVER_TOML);
    let config = ServerConfig::load(&path).unwrap();
    assert_eq!(config.data_directory, directory.path().join("data"));
    assert_eq!(config.runtime_directory, Path::new("/run/zledger"));
    assert_eq!(config.election_timeout_ms, DEFAULT_ELECTION_TIMEOUT_MS);
    config.save(&path).unwrap();
    assert_eq!(ServerConfig::load(&path).unwrap(), config);
}

#[test]
fn invalid_server_config_names_the_file_and_the_cause() {
    let directory = tempfile::tempdir().unwrap();
    let cases = [
        ("replica = 0", "replica = 1", "replica is 1, but peers has 1 entries"),
        ("replica = 0", "replica = 0\nworker_threads = 0", "worker_threads is 0"),
        ("replica = 0", "replica = 0\nbackground_bytes_per_second = 0", "per_second is 0"),
        ("replica = 0", "replica = 0\nelection_timeout_ms = 1", "election_timeout_ms is 1"),
        ("replica = 0", "replica = 0\nelection_timeout_ms = 86400001", "_ms is 86400001"),
        ("replica = 0", "replica = 0\nreplicas = 3", "unknown field `replicas`"),
        ("/run/zledger", "data/run", "is inside data_directory"),
        (
            "replica = 0",
            "replica = 0\nremote_regions = [{ name = 'fra', bandwidth_mbit = 1, wan_addresses = ['[::1]:1'] }]",
            "cannot use the address [::1]:1",
        ),
    ];
    for (old, new, expected) in cases {
        let path = write_server_config(directory.path(), &SERVER_TOML.replace(old, new));
        let message = ServerConfig::load(&path).unwrap_err().to_string();
        assert!(message.contains("server.toml") && message.contains(expected), "{message}");
    }
}

#[test]
fn server_config_must_match_the_trust_root() {
    let directory = tempfile::tempdir().unwrap();
    let genesis = build_genesis(1);
    write_json(&directory.path().join("trust-root.json"), &genesis).unwrap();
    let mut config =
        ServerConfig::load(&write_server_config(directory.path(), SERVER_TOML)).unwrap();
    assert!(config.load_trust_root().unwrap_err().to_string().contains("\"fra\""));

    let wan_addresses = vec![config.wan_address.into()];
    config.remote_regions.push(RemoteRegionConfig {
        name: "fra".to_owned(),
        bandwidth_mbit: 1000,
        detour: true,
        wan_addresses,
    });
    assert_eq!(config.load_trust_root().unwrap(), genesis);
}
