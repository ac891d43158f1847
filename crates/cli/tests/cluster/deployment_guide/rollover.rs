//! Follows `docs/operators/certificate-authority.md` while a bank sends cross-region transfers.

use std::cell::{Cell, RefCell};
use std::fs;
use std::time::Duration;

use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, KeyPair, date_time_ymd};
use tokio::process::{Child, Command};
use zledger_client::api::{OutcomeStatus, TransferRequest};
use zledger_client::{Client, ClientConfig};
use zledger_config::ClusterFile;

use super::{Machine, REPLICAS, ROLES, stop_service, wait_until_ready};
use crate::support::{TIMEOUT, TestCluster, build_transfer, wait_until};

const GUIDE: &str = include_str!("../../../../../docs/operators/certificate-authority.md");

/// Bank 1, which pays 0.01 at a time from `sg` to `fra`.
struct Payer {
    client: RefCell<Client>,
    transfer_count: Cell<u64>,
}

impl Payer {
    fn load_client(machine: &Machine) -> Client {
        let file = ClusterFile::load(&machine.0.join("cluster.json")).unwrap();
        let config = ClientConfig::from_cluster_file(&file, "bank-1").unwrap();
        Client::new(&ClientConfig { timeout: TIMEOUT, ..config }).unwrap()
    }

    async fn send_transfer(&self) -> TransferRequest {
        let mut request = build_transfer("sg:1:1001", "fra:3:2002", 1);
        (request.amount, request.currency) = ("0.01".into(), "EUR".into());
        let client = self.client.borrow().clone();
        let status = client.send_transfer(&request).await.unwrap().status;
        assert!(matches!(status, OutcomeStatus::Held | OutcomeStatus::Settled), "{status}");
        self.transfer_count.update(|count| count + 1);
        request
    }

    async fn settle_transfer(&self) {
        let (request, client) = (self.send_transfer().await, self.client.borrow().clone());
        wait_until("the other region has credited the transfer", async || {
            client.send_transfer(&request).await.unwrap().status == OutcomeStatus::Settled
        })
        .await;
    }
}

/// Returns whether curl, which uses OpenSSL, completes a request as bank 1 with these files.
async fn can_connect(machine: &Machine, authority: &str, certificate: &str) -> bool {
    let file = ClusterFile::load(&machine.0.join("cluster.json")).unwrap();
    let replicas = file.regions.values().flat_map(|region| &region.replicas);
    let mut curl = Command::new("curl");
    curl.args(["--fail", "--fail-early", "--noproxy", "*", "--key", "credentials/bank-1.key"]);
    curl.args(["--cacert", authority, "--cert", certificate]);
    curl.args(replicas.map(|replica| format!("{}/healthz", replica.url)));
    curl.current_dir(&machine.0).output().await.unwrap().status.success()
}

pub(super) async fn replace_authority(
    authority: &Machine,
    (hosts, services): (&[Machine], &mut [Child]),
    clients: &[Machine; 4],
    request_host: &str,
) {
    let blocks = GUIDE.split("```bash\n").skip(1).map(|rest| rest.split_once("```").unwrap().0);
    let [create, trust_both, sign_role, record, switch_role, sign_host, switch_host, trust_new] =
        blocks.collect::<Vec<_>>().try_into().unwrap();
    let [operator, bank, payee, _] = clients;
    let payer = Payer { client: Payer::load_client(bank).into(), transfer_count: 0.into() };
    bank.run_script("cp ca.pem old-ca.pem; cp credentials/bank-1.pem old.pem", "").await;
    let mut restart_hosts = async |script: &str| {
        for ((host, name), service) in hosts.iter().zip(REPLICAS).zip(&mut *services) {
            host.run_script(script, name).await;
            stop_service(service).await;
            *service = host.start_service();
            wait_until_ready(operator).await;
            payer.settle_transfer().await;
            assert!(can_connect(bank, "ca.pem", "credentials/bank-1.pem").await, "{script}");
        }
    };
    let is_done = Cell::new(false);
    let follow_guide = async {
        authority.run_script(&format!("rm ledger/ca.key\n{create}"), "").await;
        for machine in hosts.iter().chain(clients) {
            authority.send_file("ledger-2/ca-bundle.pem", machine, "");
        }
        restart_hosts(trust_both).await;
        for (client, role) in clients.iter().zip(ROLES) {
            authority.run_script(sign_role, role).await;
            authority.send_file(&format!("{role}.pem"), operator, "");
            operator.run_script(record, role).await;
            authority.send_file(&format!("{role}.pem"), client, "");
            client.run_script(switch_role, role).await;
        }
        payer.client.replace(Payer::load_client(bank));
        for (host, name) in hosts.iter().zip(REPLICAS) {
            host.run_script(request_host, name).await;
            host.send_file(&format!("{name}.csr"), authority, "");
            authority.run_script(sign_host, name).await;
            authority.send_file(&format!("{name}.pem"), host, "");
        }
        restart_hosts(switch_host).await;
        for machine in hosts.iter().chain(clients) {
            authority.send_file("ledger-2/ca.pem", machine, "");
        }
        restart_hosts(trust_new).await;
        is_done.set(true);
    };
    let send_load = async {
        while !is_done.get() {
            payer.send_transfer().await;
            // At this rate the payer's balance lasts for 10 minutes.
            tokio::time::sleep(Duration::from_millis(16)).await;
        }
    };
    tokio::join!(follow_guide, send_load);

    payer.settle_transfer().await;
    let cents = 12_550 + payer.transfer_count.get();
    let account = payee.run_script("zledger account show fra:3:2002", "").await;
    assert!(account.contains(&format!("{}.{:02}", cents / 100, cents % 100)), "{cents}: {account}");
    assert!(!can_connect(bank, "ca.pem", "old.pem").await);
    assert!(!can_connect(bank, "old-ca.pem", "credentials/bank-1.pem").await);
    let script = r#"grep -c 'first connection.*"bank-1".*authority [0-9a-f]\{8\}' log"#;
    assert_ne!(hosts[0].run_script(script, "").await, "0\n");
}

#[tokio::test]
async fn invalid_authority_fails_the_check_and_signs_nothing_but_its_replica_starts() {
    let cluster = TestCluster::start(&["sg"], 1).await;
    let (directory, replicas) = (cluster.get_directory(), cluster.topology.list_replicas());
    let check = "server --config replicas/sg-0/server.toml --check";
    let sign = "certificate sign auditor.csr --client auditor --authority .";
    for command in ["certificate request --client auditor", check, sign] {
        cluster.run_text(command).await;
    }
    let key = KeyPair::from_pem(&fs::read_to_string(directory.join("ca.key")).unwrap()).unwrap();
    for (year, expected) in [(2200, "is not valid before Jan  1"), (2000, "expired at Jan  1")] {
        let mut parameters = CertificateParams::default();
        parameters.distinguished_name.push(DnType::CommonName, "zledger certificate authority");
        parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        parameters.not_before = date_time_ymd(year, 1, 1);
        parameters.not_after = date_time_ymd(year + 10, 1, 1);
        fs::write(directory.join("ca.pem"), parameters.self_signed(&key).unwrap().pem()).unwrap();
        for command in [check, sign] {
            let message = cluster.run_failing(command).await;
            assert!(message.contains(expected), "{message}");
        }
    }
    cluster.restart_replicas(&replicas).await;
    assert!(cluster.read_log(&replicas[0]).contains("expired at Jan  1"));
    cluster.open_account("sg:1:1", 100).await;

    let create = "certificate new-authority --authority . --output next";
    cluster.run_text(create).await;
    assert!(cluster.run_failing(create).await.contains("is not empty"));
    cluster.check_invariants().await;
}
