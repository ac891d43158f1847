//! Issuing, rotating and revoking credentials, through signing requests and `zledger admin`.

pub mod listing;
mod selection;

use std::process::Stdio;
use std::time::Duration;

use futures_util::future::join_all;
use serde_json::json;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::Command;
use zledger_client::api::{OutcomeStatus, ProblemCode, ReceiptMode, TreeName, Uuid};
use zledger_client::{Client, ClientConfig, Error, Method};
use zledger_config::{ClusterFile, Credential};
use zledger_testbed::Isolation;

use crate::support::{
    TIMEOUT, TestCluster, build_transfer, run_command, wait_for_value, wait_until,
};

/// Has a new key in the directory `name` signed for `role`, and lists it in the cluster file.
pub async fn create_credential(cluster: &TestCluster, name: &str, role: &str) -> Client {
    cluster.run_text(&format!("certificate request --client {role} --directory {name}")).await;
    cluster
        .run_text(&format!("certificate sign {name}/{role}.csr --client {role} --authority ."))
        .await;
    let path = cluster.controller.get_directory().join(ClusterFile::FILE_NAME);
    let mut file = ClusterFile::load(&path).unwrap();
    let [certificate, key] =
        ["pem", "key"].map(|extension| path.with_file_name(format!("{name}/{role}.{extension}")));
    file.credentials.insert(name.to_owned(), Credential { certificate, key });
    file.save(&path).unwrap();
    create_client(&file, name)
}

/// Has a new key in the directory `credentials` signed for `role`, without changing the cluster file.
async fn create_unlisted_credential(cluster: &TestCluster, role: &str) -> Client {
    cluster.run_text(&format!("certificate request --client {role} --directory credentials")).await;
    cluster
        .run_text(&format!("certificate sign credentials/{role}.csr --client {role} --authority ."))
        .await;
    let path = cluster.controller.get_directory().join(ClusterFile::FILE_NAME);
    create_client(&ClusterFile::load(&path).unwrap(), role)
}

fn create_client(file: &ClusterFile, name: &str) -> Client {
    let config = ClientConfig::from_cluster_file(file, name).unwrap();
    Client::new(&ClientConfig { timeout: TIMEOUT, liveness_timeout: TIMEOUT, ..config }).unwrap()
}

#[track_caller]
fn assert_forbidden<T: std::fmt::Debug>(result: Result<T, Error>, expected_cause: &str) {
    let error = result.unwrap_err();
    // A client that saw its connection close cannot know that the write changed nothing.
    assert!(error.has_code(ProblemCode::Forbidden) || error.is_outcome_unknown(), "{error}");
    assert!(error.to_string().contains(expected_cause), "{error}");
}

#[tokio::test]
async fn reader_and_monitor_read_only_their_scope_and_cannot_pay() {
    let cluster = TestCluster::start(&["sg", "fra"], 1).await;
    cluster.open_account("sg:1:1", 100).await;
    cluster.open_account("sg:2:1", 0).await;
    let reader = create_unlisted_credential(&cluster, "bank-1-reader").await;
    let monitor = create_unlisted_credential(&cluster, "monitor").await;
    let read = async |client: &Client, path: &str| {
        client.send_raw_request("sg", Method::GET, path, "").await
    };
    assert_forbidden(read(&reader, "/v1/accounts/sg:1:1").await, "is not recorded");
    for certificate in ["credentials/bank-1-reader.pem", "credentials/monitor.pem"] {
        cluster.run_json(&format!("admin credential issue {certificate} --holder job")).await;
    }

    let request = build_transfer("sg:1:1", "sg:2:1", 10);
    assert_forbidden(reader.send_transfer(&request).await, "only GET requests and lookups");
    assert_forbidden(monitor.send_transfer(&request).await, "only the status and the metrics");
    assert_forbidden(read(&reader, "/v1/accounts/sg:2:1").await, "bank 2");
    assert_forbidden(read(&monitor, "/v1/accounts/sg:1:1").await, "only the status");
    let account = cluster.run_json("account show sg:1:1 --credential bank-1-reader").await;
    assert_eq!(account["available"], "100", "{account}");
    // The listing takes its bank and region from the credential's name.
    let accounts = cluster.run_text("account list --credential bank-1-reader").await;
    assert!(accounts.contains("sg:1:1") && !accounts.contains("sg:2:1"), "{accounts}");
    read(&monitor, "/metrics").await.unwrap();
    monitor.get_status("fra").await.unwrap();
}

#[tokio::test]
async fn rotation_keeps_outcomes_and_stops_the_old_credential_in_every_region() {
    let cluster = TestCluster::start(&["sg", "fra"], 1).await;
    cluster.open_account("sg:1:1", 100).await;
    cluster.open_account("sg:2:1", 0).await;
    let (old, request) = (cluster.get_client("bank-1"), build_transfer("sg:1:1", "sg:2:1", 10));
    let outcome = old.send_transfer(&request).await.unwrap();
    old.get_status("fra").await.unwrap();

    let new = create_credential(&cluster, "new", "bank-1").await;
    assert_forbidden(new.send_transfer(&request).await, "is not recorded");
    let rotate = "admin credential rotate new/bank-1.pem --holder hub";
    cluster.run_json(&format!("{rotate} --replaces credentials/bank-1.pem")).await;
    assert_eq!(new.send_transfer(&request).await.unwrap(), outcome);
    assert_forbidden(old.send_transfer(&build_transfer("sg:1:1", "sg:2:1", 1)).await, "is revoked");
    assert_forbidden(old.get_status("fra").await, "is revoked");
    assert_eq!(new.get_account(&"sg:1:1".into()).await.unwrap().available.as_str(), "90");

    cluster.restart_replicas(&cluster.topology.list_replicas()).await;
    assert_forbidden(old.get_account(&"sg:1:1".into()).await, "is revoked");
    let reissue = "admin credential issue credentials/bank-1.pem --holder hub";
    assert!(cluster.run_failing(reissue).await.contains("credential_revoked"));
    let mistyped = format!("admin credential revoke {}", "0".repeat(64));
    assert!(cluster.run_failing(&mistyped).await.contains("no region lists"));

    let list = cluster.run_json("admin credential list").await["fra"].take();
    let issued = list.as_array().unwrap().iter().find(|value| value["holder"] == "hub").unwrap();
    cluster.run_json(&format!("admin credential revoke {}", issued["id"].as_str().unwrap())).await;
    assert_forbidden(new.get_status("sg").await, "is revoked");
    cluster.run_json("audit export --cluster cluster.json --output export").await;
    cluster.run_json("audit replay export --trust-root trust-root.json").await;
    cluster.check_invariants().await;
}

#[tokio::test]
async fn status_and_metrics_have_the_expiry_of_initial_and_recorded_credentials() {
    let cluster = TestCluster::start(&["sg"], 1).await;
    let client = cluster.get_client("bank-1");
    let get_expiries = async || client.get_status("sg").await.unwrap().certificate_expiries;
    let expiries = get_expiries().await;
    assert!(expiries.contains_key("bank") && expiries.contains_key("treasury"), "{expiries:?}");
    cluster.run_json("admin credential revoke credentials/treasury.pem").await;
    assert!(!get_expiries().await.contains_key("treasury"));

    create_credential(&cluster, "new", "treasury").await;
    cluster.run_json("admin credential issue new/treasury.pem --holder desk").await;
    let list = cluster.run_json("admin credential list").await;
    let expiry = get_expiries().await["treasury"];
    let record =
        list["sg"].as_array().unwrap().iter().find(|value| value["holder"] == "desk").unwrap();
    assert_eq!(record["expires_at"], expiry.to_string());
    let metrics = client.send_raw_request("sg", Method::GET, "/metrics", "").await.unwrap();
    let expected = format!(r#"="treasury",region="sg",replica="0"}} {}"#, expiry.as_second());
    assert!(String::from_utf8_lossy(&metrics).contains(&expected), "{metrics:?}");

    cluster.run_json("admin credential revoke new/treasury.pem").await;
    assert!(!get_expiries().await.contains_key("treasury"));
}

#[tokio::test]
async fn operator_can_neither_lock_out_the_last_operator_nor_gain_another_role() {
    let cluster = TestCluster::start(&["sg"], 1).await;
    cluster.open_account("sg:1:1", 100).await;
    let revoke_first = "admin credential revoke credentials/operator.pem";
    assert!(cluster.run_failing(revoke_first).await.contains("self_revocation"));

    // With a host's consent, an unrecorded operator can record itself, and do nothing else.
    let second = create_credential(&cluster, "second", "operator").await;
    let recovery_path = cluster.get_directory().join("replicas/sg-0/recovery-operator.pem");
    std::fs::copy(cluster.get_directory().join("second/operator.pem"), recovery_path).unwrap();
    let refusal = cluster.run_failing(&format!("{revoke_first} --credential second")).await;
    assert!(refusal.contains("is not recorded"), "{refusal}");
    let pause = format!("admin drain pause --id {}", Uuid::new_v4());
    let first_report = cluster.run_json(&pause).await;
    let rotate = "admin credential rotate second/operator.pem --holder Tan --replaces";
    cluster.run_json("admin credential issue credentials/bank-2.pem --holder hub").await;
    assert!(
        cluster
            .run_failing(&format!("{rotate} credentials/bank-2.pem"))
            .await
            .contains("role_mismatch")
    );
    cluster.run_json(&format!("{rotate} credentials/operator.pem --credential second")).await;
    assert_eq!(cluster.run_json(&format!("{pause} --credential second")).await, first_report);
    assert!(
        cluster
            .run_failing("admin credential revoke second/operator.pem")
            .await
            .contains("is revoked")
    );

    // A record does not change the role that the authority signed.
    let list = second.list_credentials("sg").await.unwrap();
    let own_id =
        &list.iter().find(|credential| credential.holder.as_deref() == Some("Tan")).unwrap().id;
    let action = json!({"issue_credential": {
        "credential": own_id, "principal": "bank-1", "holder": "Tan", "expires_at": "2040-01-01T00:00:00Z",
    }});
    let body = json!({"id": Uuid::new_v4(), "action": action}).to_string();
    let reply =
        second.send_raw_request("sg", Method::POST, "/v1/admin/commands", body).await.unwrap();
    assert!(String::from_utf8_lossy(&reply).contains("role_mismatch"));
    assert_forbidden(
        second.send_transfer(&build_transfer("sg:1:1", "sg:2:1", 1)).await,
        "only a bank",
    );
    cluster.check_invariants().await;
}

#[tokio::test]
async fn replica_that_missed_a_revocation_moves_no_money_for_the_credential() {
    let cluster =
        TestCluster::start_with_options(&["sg"], 3, |options| options.peer_proxies = true).await;
    cluster.open_account("sg:1:1", 100).await;
    cluster.open_account("sg:2:1", 0).await;
    let follower = cluster.list_leader_first("sg").await.pop().unwrap();
    let bank = cluster.pin_client("bank-1", &follower);
    let (account, request) = ("sg:1:1".into(), build_transfer("sg:1:1", "sg:2:1", 10));
    wait_until("the follower answers", async || bank.get_account(&account).await.is_ok()).await;

    cluster.controller.isolate(&follower, Isolation::Full).await.unwrap();
    cluster.run_json("admin credential revoke credentials/bank-1.pem").await;
    let rejoin = async {
        tokio::time::sleep(Duration::from_millis(200)).await;
        cluster.controller.rejoin(&follower).await.unwrap();
    };
    let (write, read, ()) =
        tokio::join!(bank.send_transfer(&request), bank.get_account(&account), rejoin);
    assert!(write.is_err() && read.is_err(), "{write:?} {read:?}");
    wait_until("the follower refuses the credential", async || {
        bank.get_status("sg").await.is_err_and(|error| error.has_code(ProblemCode::Forbidden))
    })
    .await;
    let auditor = cluster.get_client("auditor");
    assert_eq!(auditor.lookup_transfers("sg", &[request.id], Some(1)).await.unwrap(), [None]);
    cluster.check_invariants().await;
}

#[tokio::test]
async fn replica_that_missed_a_revocation_reveals_no_transfer_that_it_has() {
    let cluster =
        TestCluster::start_with_options(&["sg"], 3, |options| options.peer_proxies = true).await;
    cluster.open_account("sg:1:1", 100).await;
    cluster.open_account("sg:2:1", 0).await;
    let request = build_transfer("sg:1:1", "sg:2:1", 10);
    let height = cluster.send_transfer(&request).await.position.height;
    let follower = cluster.list_leader_first("sg").await.pop().unwrap();
    let [bank, auditor, operator] =
        ["bank-1", "auditor", "operator"].map(|name| cluster.pin_client(name, &follower));
    let read_proof = async |checkpoint| bank.get_proof("sg", request.id, None, checkpoint).await;
    let proof = wait_for_value("the follower has a proof", async || read_proof(None).await.ok());
    let checkpoint = proof.await.checkpoint;

    // From now on, it cannot know whether any of the three credentials is revoked.
    cluster.controller.isolate(&follower, Isolation::Full).await.unwrap();
    let (proof, blocks, log) = tokio::join!(
        read_proof(Some(checkpoint)),
        auditor.get_page("sg", TreeName::Blocks, height, height),
        operator.get_log_page("sg", height, height),
    );
    assert_eq!([proof.is_ok(), blocks.is_ok(), log.is_ok()], [false; 3]);
}

#[tokio::test]
async fn replica_that_may_have_missed_a_revocation_serves_no_page_that_it_read_ahead() {
    let cluster = TestCluster::start_with_options(&["sg"], 3, |it| it.peer_proxies = true).await;
    cluster.open_account("sg:1:1", 10_000).await;
    cluster.open_account("sg:1:2", 0).await;
    let requests: Vec<_> = (0..4000).map(|_| build_transfer("sg:1:1", "sg:1:2", 1)).collect();
    cluster.get_client("bank-1").send_transfers(&requests, ReceiptMode::Shared).await.unwrap();
    let follower = cluster.list_leader_first("sg").await.pop().unwrap();
    let bank = cluster.pin_client("bank-1", &follower);
    let read_two_pages = async |path| {
        let (bank, mut cursor) = (bank.with_retries(true), String::new());
        for _ in 0..2 {
            let target = format!("{path}?cursor={cursor}");
            let body = bank.send_raw_request("sg", Method::GET, &target, "").await.unwrap();
            let page: serde_json::Value = serde_json::from_slice(&body).unwrap();
            cursor = page["next_cursor"].as_str().unwrap().to_owned();
        }
        format!("{path}?cursor={cursor}")
    };
    let targets =
        join_all(["/v1/events", "/v1/accounts/sg:1:1/statement"].map(read_two_pages)).await;
    // The replica prepares the third pages meanwhile. If it is slower, they are refused anyway.
    tokio::time::sleep(Duration::from_millis(300)).await;

    cluster.controller.isolate(&follower, Isolation::Full).await.unwrap();
    let reads = targets.iter().map(|target| bank.send_raw_request("sg", Method::GET, target, ""));
    for result in join_all(reads).await {
        let error = result.map(|body| body.len()).unwrap_err();
        assert!(error.to_string().contains("HTTP 503"), "{error}");
    }
}

#[tokio::test]
async fn revocation_ends_an_open_feed_before_its_next_event() {
    let cluster = TestCluster::start(&["sg"], 1).await;
    cluster.open_account("sg:1:1", 0).await;
    cluster.open_account("sg:2:1", 100).await;
    let directory = cluster.controller.get_directory();
    let file = ClusterFile::load(&directory.join(ClusterFile::FILE_NAME)).unwrap();
    let url = format!("{}/v1/events?format=ndjson&follow=true", file.regions["sg"].replicas[0].url);
    let mut curl = Command::new("curl");
    curl.args(["--silent", "--no-buffer", "--noproxy", "*", "--cacert", "ca.pem", &url]);
    curl.args(["--cert", "credentials/bank-1.pem", "--key", "credentials/bank-1.key"]);
    let mut curl =
        curl.current_dir(directory).stdout(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
    let mut lines = BufReader::new(curl.stdout.take().unwrap()).lines();

    let [before, after] = [(); 2].map(|()| build_transfer("sg:2:1", "sg:1:1", 1));
    cluster.send_transfer(&before).await;
    while !lines.next_line().await.unwrap().unwrap().contains(&before.id.to_string()) {}
    cluster.run_json("admin credential revoke credentials/bank-1.pem").await;
    assert_eq!(cluster.send_transfer(&after).await.status, OutcomeStatus::Settled);
    while let Some(line) = lines.next_line().await.unwrap() {
        assert!(!line.contains(&after.id.to_string()), "{line}");
    }
    assert!(!curl.wait().await.unwrap().success(), "the stream ended as if it were complete");
    cluster.check_invariants().await;
}

#[tokio::test]
async fn status_with_a_revoked_credential_names_that_and_no_failure_of_the_region() {
    let cluster = TestCluster::start(&["sg"], 1).await;
    cluster.run_json("admin credential revoke credentials/bank-1.pem").await;
    let output = run_command(cluster.get_directory(), "status --credential bank-1").await;
    let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert!(!output.status.success() && text.contains("is revoked"), "{text}");
    assert!(!text.contains("answer") && !text.contains("unreachable or not ready"), "{text}");
    assert!(text.contains("not checked: Replicas of sg refuse this credential"), "{text}");
}

#[tokio::test]
async fn expired_authority_fails_the_check_but_its_replica_starts() {
    let cluster = TestCluster::start(&["sg"], 1).await;
    let check = "server --config replicas/sg-0/server.toml --check";
    cluster.run_text(check).await;
    let mut openssl = Command::new("openssl");
    openssl.args(["x509", "-in", "ca.pem", "-signkey", "ca.key", "-days", "0"]);
    let expired = openssl.current_dir(cluster.get_directory()).output().await.unwrap();
    assert!(expired.status.success(), "{expired:?}");
    std::fs::write(cluster.get_directory().join("ca.pem"), expired.stdout).unwrap();

    let message = cluster.run_failing(check).await;
    assert!(message.contains("ca.pem expired at"), "{message}");
    cluster.restart_replicas(&cluster.topology.list_replicas()).await;
    cluster.open_account("sg:1:1", 100).await;
}

#[tokio::test]
async fn operator_cannot_use_up_the_epoch_numbers() {
    use zledger_replica::epoch::RecoveryStep;
    use zledger_types::encoding::Format;

    let cluster = TestCluster::start(&["sg"], 1).await;
    let seal = async |number: u64| {
        let (operator, step) = (cluster.get_client("operator"), RecoveryStep::Seal(number << 44));
        let method = "POST".parse().unwrap();
        operator.send_raw_request("sg", method, "/v1/admin/recovery", step.encode()).await
    };
    let error = seal(zledger_consensus::MAX_EPOCH_NUMBER).await.unwrap_err();
    assert!(error.to_string().contains("recovery-operator.pem"), "{error}");
    seal(65_535).await.unwrap();
    let (recovery, directory) =
        ("region recover sg --statement test --timeout 60", cluster.get_directory());
    assert!(cluster.run_failing(recovery).await.contains("recovery-operator.pem"));
    let consent = directory.join("replicas/sg-0/recovery-operator.pem");
    std::fs::copy(directory.join("credentials/operator.pem"), consent).unwrap();
    assert_eq!(cluster.run_json(recovery).await["epoch"], 65_536);
}
