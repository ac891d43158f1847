//! `zledger init`, and replicas that run from its output without the testbed.

use std::fs;
use std::net::{TcpListener, UdpSocket};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::Output;

use tokio::process::{Child, Command};
use zledger_config::{ClusterFile, ServerConfig};

use crate::support::{BINARY, Ledger, reserve_processes, run_command};

/// Returns the example in the documentation.
fn get_example() -> &'static str {
    let page = include_str!("../../../../docs/operators/deployment.md");
    page.split_once("```toml\n").unwrap().1.split_once("```").unwrap().0
}

async fn run_init(directory: &Path, deployment: &str) -> Output {
    fs::write(directory.join("deployment.toml"), deployment).unwrap();
    let arguments = ["init", "deployment.toml", "--output", "ledger"];
    Command::new(BINARY).args(arguments).current_dir(directory).output().await.unwrap()
}

/// Returns the first of `count` free loopback ports, and a listener on the preceding port that
/// claims them. They are below both the testbed's ports and the ephemeral ones.
fn claim_ports(count: u16) -> (u16, TcpListener) {
    let is_free = |port: u16| {
        TcpListener::bind(("127.0.0.1", port)).is_ok()
            && UdpSocket::bind(("127.0.0.1", port)).is_ok()
    };
    let try_claim = |port: u16| {
        let claim = TcpListener::bind(("127.0.0.1", port)).ok()?;
        (port + 1..=port + count).all(is_free).then_some((port + 1, claim))
    };
    (9100..10_000).step_by(usize::from(count) + 1).find_map(try_claim).unwrap()
}

/// Returns the example with loopback addresses and directories under `root`, and its ports' claim.
/// The claim includes the next four ports, for two added replicas.
/// The hosts of `sg` have an IP address, and those of `fra` a DNS name.
pub fn adapt_example(root: &Path) -> (String, TcpListener) {
    let mut deployment = get_example()
        .replace("/var/lib/zledger", root.join("data").to_str().unwrap())
        .replace("/run/zledger", root.join("run").to_str().unwrap());
    let (first_port, claim) = claim_ports(16);
    let hosts = get_example().split('"').filter(|text| text.ends_with(":7100"));
    for (host, port) in hosts.zip((first_port..).step_by(2)) {
        let name = if host.starts_with("10.1.") { "127.0.0.1" } else { "localhost" };
        deployment = deployment.replace(host, &format!("{name}:{port}"));
    }
    assert_eq!(["127.0.0.1:", "localhost:"].map(|host| deployment.matches(host).count()), [3, 3]);
    (format!("listen_address = '127.0.0.1'\n{deployment}"), claim)
}

async fn start_replica(directory: &Path) -> Child {
    let build_command = || {
        let mut command = Command::new(BINARY);
        command.arg("server").arg("--config").arg(directory.join("server.toml"));
        command.env("ZLEDGER_LOG", "error").kill_on_drop(true);
        command
    };
    assert!(build_command().args(["--format", "new"]).status().await.unwrap().success());
    build_command().spawn().unwrap()
}

#[tokio::test]
async fn documented_example_settles_a_cross_region_transfer() {
    let (_permit, directory) = (reserve_processes(6).await, tempfile::tempdir().unwrap());
    let root = directory.path();
    let (deployment, _claim) = adapt_example(root);
    assert!(run_init(root, &deployment).await.status.success());

    // Each replica's directory must work away from the rest of the output.
    let mut replicas = Vec::new();
    for name in ["sg-0", "sg-1", "sg-2", "fra-0", "fra-1", "fra-2"] {
        let host_directory = root.join(name);
        fs::rename(root.join("ledger/replicas").join(name), &host_directory).unwrap();
        for key_name in ["tls.key", "signing.key"] {
            let permissions = fs::metadata(host_directory.join(key_name)).unwrap().permissions();
            assert_eq!(permissions.mode() & 0o777, 0o600);
        }
        replicas.push(start_replica(&host_directory).await);
    }
    let ledger = Ledger::new(&ClusterFile::load(&root.join("ledger/cluster.json")).unwrap());
    ledger.open_account("sg:1:1", 100).await;
    ledger.open_account("fra:4:1", 0).await;
    ledger.settle_transfer("sg:1:1", "fra:4:1", 30).await;
    assert_eq!(ledger.get_balances("fra:4:1").await, (30, 0));
    ledger.check_conservation().await;
    for mut replica in replicas {
        replica.kill().await.unwrap();
    }
}

#[tokio::test]
async fn host_with_a_name_listens_on_all_addresses_and_any_other_on_its_own() {
    let directory = tempfile::tempdir().unwrap();
    let deployment = get_example().replace("10.1.0.1", "localhost");
    assert!(run_init(directory.path(), &deployment).await.status.success());
    for (replica, expected) in [("sg-0", "0.0.0.0:7100"), ("sg-1", "10.1.0.2:7100")] {
        let path = directory.path().join(format!("ledger/replicas/{replica}/server.toml"));
        let config = ServerConfig::load(&path).unwrap();
        assert_eq!(config.api_address.to_string(), expected);
        assert_eq!(config.peers[0].peer_address.to_string(), "localhost:7101");
    }
}

#[tokio::test]
async fn region_of_any_size_gets_the_warning_about_power_cuts() {
    let directory = tempfile::tempdir().unwrap();
    let last_host = get_example().split('"').rfind(|text| text.ends_with(":7100")).unwrap();
    let more_hosts = format!("{last_host}\", \"10.9.0.1:7100\", \"10.9.0.2:7100");
    let output = run_init(directory.path(), &get_example().replace(last_host, &more_hosts)).await;
    let warnings = String::from_utf8(output.stderr).unwrap();
    assert!(output.status.success(), "{warnings}");
    assert!(
        warnings.contains("region sg tolerates no dead replica after a power cut"),
        "{warnings}"
    );
    assert!(warnings.contains("region fra"), "{warnings}");
    assert!(!warnings.contains("has one replica"), "{warnings}");
}

#[tokio::test]
async fn region_of_one_replica_gets_the_warning_about_its_disk() {
    let directory = tempfile::tempdir().unwrap();
    let region = "[[region]]\nname = \"solo\"\nbanks = [99]\nhosts = [\"10.9.0.1:7100\"]\n";
    let output = run_init(directory.path(), &format!("{}\n{region}", get_example())).await;
    let warnings = String::from_utf8(output.stderr).unwrap();
    assert!(output.status.success(), "{warnings}");
    assert!(warnings.contains("region solo has one replica"), "{warnings}");
}

#[tokio::test]
async fn invalid_deployment_names_the_cause_and_writes_nothing() {
    let directory = tempfile::tempdir().unwrap();
    for (original, replacement, expected_message) in [
        ("bandwidth_mbit", "bandwidth", "unknown field `bandwidth`"),
        ("= 1000", "= 0", "nonzero"),
        ("/var/lib/zledger", "data", "data_directory is \"data\", expected an absolute path"),
        ("/run/zledger", "/var/lib/zledger/run", "is inside data_directory"),
        ("10.1.0.2:7100", "10.1.0.2", "invalid socket address"),
        ("10.1.0.2:7100", "localhost", "expected IP:PORT or NAME:PORT"),
        ("10.1.0.2:7100", "localhost:0", "a port from 1 to 65534"),
        ("10.1.0.2:7100", "localhost:7100\", \"LOCALHOST:7101", "two replicas use localhost:7101"),
        ("10.1.0.2:7100", "10.1.0.256:7100", "neither an IP address nor a DNS name"),
        ("10.1.0.2:7100", "https://localhost:7100", "neither an IP address nor a DNS name"),
        ("10.1.0.2:7100", "replica-0.sg.zledger:7100", "reserved for identities"),
        ("10.1.0.2:7100", "10.1.0.2:65535", "a port from 1 to 65534"),
        ("10.1.0.2:7100", "10.1.0.1:7101", "two replicas use 10.1.0.1:7101"),
        (
            "10.1.0.2:7100",
            "[fd00::2]:7100",
            "listens on fd00::2, and so cannot use the address 10.2.0.1",
        ),
        ("= 1000", "= 1000\nlisten_address = '::1'", "listens on ::1, and so cannot use"),
        ("10.1.0.2:7100", "[::ffff:10.1.0.2]:7100", "expected a routable address"),
        ("10.1.0.2:7100", "224.0.0.2:7100", "expected a routable address"),
        ("10.1.0.2:7100", "[fe80::2]:7100", "expected a routable address"),
        ("\"fra\"", "\"sg\"", "region name \"sg\" must be unique"),
        ("\"fra\"", "\"../fra\"", "region name \"../fra\""),
        ("[3, 4]", "[2, 4]", "bank 2 must be unique"),
    ] {
        let output =
            run_init(directory.path(), &get_example().replace(original, replacement)).await;
        let message = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && message.contains(expected_message), "{message}");
        assert!(!directory.path().join("ledger").exists());
    }
}

#[tokio::test]
async fn missing_repeated_or_client_request_is_refused_and_writes_nothing() {
    let directory = tempfile::tempdir().unwrap();
    let root = directory.path();
    fs::write(root.join("deployment.toml"), get_example()).unwrap();
    for identity in ["--replica sg-0", "--client auditor"] {
        assert!(
            run_command(root, &format!("certificate request {identity}")).await.status.success()
        );
    }
    for (substitute, expected_message) in [
        (None, "sg-1.csr: No such file"),
        (Some("sg-0.csr"), "has the same signing key"),
        (Some("auditor.csr"), "has no signing key"),
        (Some("deployment.toml"), "no valid certificate signing request"),
    ] {
        if let Some(name) = substitute {
            fs::copy(root.join(name), root.join("sg-1.csr")).unwrap();
        }
        let output = run_command(root, "init deployment.toml --requests . --output ledger").await;
        let message = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && message.contains(expected_message), "{message}");
        assert!(!root.join("ledger").exists());
    }
}

#[tokio::test]
async fn existing_ledger_is_not_overwritten() {
    let directory = tempfile::tempdir().unwrap();
    assert!(run_init(directory.path(), get_example()).await.status.success());
    let read_key = || fs::read(directory.path().join("ledger/ca.key")).unwrap();
    let original_key = read_key();
    let output = run_init(directory.path(), get_example()).await;
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && message.contains("is not empty"), "{message}");
    assert_eq!(read_key(), original_key);
}
