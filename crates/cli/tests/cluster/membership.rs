//! Replicas, keys and leaders change under load. No request fails, and all evidence stays valid.

mod certificates;

use std::cell::{Cell, RefCell};
use std::fmt::Write;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use serde_json::{Value, json};
use tokio::io::AsyncReadExt;
use zledger_client::api::{
    AdminAction, AdminRequest, LinkMode, OutcomeStatus, ProblemCode, TransferRequest, Uuid,
};
use zledger_testbed::{ClusterOptions, Isolation, ReplicaName};
use zledger_types::ProtocolVersion;

use crate::credentials::create_credential;
use crate::credentials::listing::{create_proof, dial_peer_port, send_proof};
use crate::support::{TIMEOUT, TestCluster, build_transfer, wait_for_value, wait_until};

const SENDER_COUNT: usize = 6;
const SEND_INTERVAL: Duration = Duration::from_millis(10);
const BALANCE: u64 = 1_000_000;
const WATCH: &str = "audit watch --cluster cluster.json --state watch.json --once";

/// Every region has an account that pays, and one that is paid.
async fn start_cluster(
    regions: &[&str],
    replica_count: u8,
    customize: impl FnOnce(&mut ClusterOptions),
) -> TestCluster {
    let cluster = TestCluster::start_with_options(regions, replica_count, |options| {
        options.snapshot_interval = Some(500);
        customize(options);
    })
    .await;
    for region in regions {
        cluster.open_account(&format!("{region}:1:1"), BALANCE).await;
        cluster.open_account(&format!("{region}:1:2"), 0).await;
    }
    cluster
}

/// Runs `script` while transfers of 1 flow between all regions, and a watcher follows the chains.
/// Then it checks the balances, every receipt, and the whole history.
async fn run_under_load(cluster: &TestCluster, script: impl AsyncFnOnce()) {
    let regions = &cluster.topology.regions;
    let (is_done, max_latency) = (Cell::new(false), Cell::new(Duration::ZERO));
    let (requests, replies) = (RefCell::new(Vec::new()), RefCell::new(String::new()));
    let send_transfers = async |sender: usize| {
        for round in (0..).take_while(|&round| round == 0 || !is_done.get()) {
            let [source, destination] =
                [sender, round].map(|index| &regions[index % regions.len()]);
            let request =
                build_transfer(&format!("{source}:1:1"), &format!("{destination}:1:2"), 1);
            let start_time = Instant::now();
            let outcome = cluster.send_transfer(&request).await;
            max_latency.update(|latency| latency.max(start_time.elapsed()));
            assert_ne!(outcome.status, OutcomeStatus::Rejected);
            writeln!(replies.borrow_mut(), "{}", json!(outcome)).unwrap();
            requests.borrow_mut().push(request);
            tokio::time::sleep(SEND_INTERVAL).await;
        }
    };
    let watch_chains = async {
        while !is_done.get() {
            cluster.run_text(WATCH).await;
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
    };
    let run_script = async {
        wait_until("the load runs", async || requests.borrow().len() >= 50).await;
        let first = requests.borrow()[0].clone();
        let root = save_proof(cluster, &first).await;
        script().await;
        let expected_count = requests.borrow().len() + 50;
        wait_until("the load goes on", async || requests.borrow().len() >= expected_count).await;
        is_done.set(true);
        cluster.run_text(&format!("audit verify-proof proof.json --root {root}")).await;
    };
    tokio::join!(join_all((0..SENDER_COUNT).map(send_transfers)), watch_chains, run_script);
    let (requests, replies) = (requests.into_inner(), replies.into_inner());
    println!("{} transfers; the slowest took {:?}", requests.len(), max_latency.get());
    check_balances(cluster, &requests).await;
    check_evidence(cluster, &requests[0], replies).await;
}

/// Writes `proof.json`, and returns the root that it leads to.
pub async fn save_proof(cluster: &TestCluster, request: &TransferRequest) -> String {
    let (client, region) = (cluster.get_client("bank-1"), request.debit_account.get_region());
    let path = format!("/v1/transfers/{}/proof", request.id);
    let read_proof =
        async || client.send_raw_request(region, Default::default(), &path, "").await.ok();
    let document = wait_for_value("a checkpoint covers the transfer", read_proof).await;
    std::fs::write(cluster.controller.get_directory().join("proof.json"), &document).unwrap();
    serde_json::from_slice::<Value>(&document).unwrap()["root"].as_str().unwrap().to_owned()
}

async fn check_balances(cluster: &TestCluster, requests: &[TransferRequest]) {
    cluster.check_conservation().await;
    for region in &cluster.topology.regions {
        let paid = requests.iter().filter(|request| request.credit_account.get_region() == region);
        assert_eq!(cluster.get_balances(&format!("{region}:1:2")).await, (paid.count() as u64, 0));
    }
}

/// The verifiers have only the trust root that the ledger started with.
async fn check_evidence(cluster: &TestCluster, first: &TransferRequest, mut replies: String) {
    // A resend has a present member sign for an old block.
    writeln!(replies, "{}", json!(cluster.send_transfer(first).await)).unwrap();
    let directory = cluster.controller.get_directory();
    std::fs::write(directory.join("replies"), replies).unwrap();
    let mut offline = "audit verify-receipt replies --trust-root trust-root.json".to_owned();
    cluster.run_text(&format!("{offline} --cluster cluster.json --credential bank-1")).await;
    assert!(cluster.run_failing(&offline).await.contains("with --member-sets"));
    for region in &cluster.topology.regions {
        let sets = cluster.get_client("bank-1").get_member_sets(region).await.unwrap();
        std::fs::write(directory.join(format!("{region}.json")), json!(sets).to_string()).unwrap();
        write!(offline, " --member-sets {region}.json").unwrap();
    }
    cluster.run_text(&offline).await;
    let report = cluster.run_json(WATCH).await;
    assert!(
        report["regions"].as_object().unwrap().values().all(|value| value["unavailable"].is_null()),
        "{report}"
    );
    cluster.run_text("audit export --cluster cluster.json --output export").await;
    cluster.run_text("audit replay export --trust-root trust-root.json").await;
}

async fn get_url(cluster: &TestCluster, region: &str, index: u8) -> String {
    let replicas = cluster.controller.get_status().await.unwrap().replicas;
    replicas
        .into_iter()
        .find(|replica| replica.name == ReplicaName::new(region, index))
        .unwrap()
        .url
}

fn list_field(report: &Value, field: &str) -> Vec<Value> {
    report["members"].as_array().unwrap().iter().map(|member| member[field].clone()).collect()
}

/// Returns whether the replica port of `target` keeps a connection with `dialler`'s certificate.
async fn is_accepted(cluster: &TestCluster, dialler: &ReplicaName, target: &ReplicaName) -> bool {
    let (config, address) =
        (cluster.load_config(dialler), cluster.load_config(target).peer_address);
    let mut stream =
        dial_peer_port(&config, (target.index, address), ProtocolVersion::LATEST).await.unwrap();
    send_proof(&mut stream, create_proof(&config)).await;
    tokio::time::timeout(Duration::from_secs(1), stream.read_to_end(&mut Vec::new())).await.is_err()
}

#[tokio::test]
async fn every_replica_of_a_region_is_replaced() {
    let cluster =
        start_cluster(&["sg", "fra"], 3, |options| options.topology.spare_count = 3).await;
    let [first, second, fourth, fifth] = [0, 1, 3, 4].map(|index| ReplicaName::new("sg", index));
    run_under_load(&cluster, async || {
        // The first is dead, the second leads, and the third is replaced during an outage.
        cluster.controller.kill(&first).await.unwrap();
        for index in 0..3 {
            match index {
                1 => _ = cluster.run_text("admin transfer-leadership sg 1").await,
                2 => cluster.controller.cut(None, false).await.unwrap(),
                _ => {}
            }
            let url = get_url(&cluster, "sg", index + 3).await;
            cluster.run_text(&format!("admin replace-replica sg {index} {url}")).await;
        }
        cluster.controller.heal(None, false).await.unwrap();
        // It restarts with the members of the trust root, none of which is left.
        cluster.controller.wipe(&fifth).await.unwrap();
        cluster.controller.wait_until_ready(&fifth, TIMEOUT).await.unwrap();
    })
    .await;
    let report = cluster.run_json("admin members sg").await;
    assert_eq!(
        (list_field(&report, "replica"), &report["number"]),
        (vec![json!(3), json!(4), json!(5)], &json!(9))
    );
    assert!(is_accepted(&cluster, &fifth, &fourth).await);
    assert!(!is_accepted(&cluster, &second, &fourth).await);
    let status = cluster.get_replica_status(&second).await.unwrap();
    assert!(!status.ready, "{status:?}");
    let url = get_url(&cluster, "sg", 1).await;
    let error = cluster.run_failing(&format!("admin add-replica sg {url}")).await;
    assert!(error.contains("the replica index is 1; expected 6"), "{error}");
    wait_until("the new replicas serve remote reads", async || {
        cluster.pin_client("bank-1", &fourth).get_account(&"fra:1:2".into()).await.is_ok()
    })
    .await;
    cluster.check_invariants().await;
}

#[tokio::test]
async fn another_operator_completes_a_replacement_that_failed_after_its_promotion() {
    let cluster = start_cluster(&["sg"], 1, |options| options.topology.spare_count = 1).await;
    create_credential(&cluster, "second", "operator").await;
    cluster.run_text("admin credential issue second/operator.pem --holder second").await;
    let url = get_url(&cluster, "sg", 1).await;
    let operator = cluster.get_client("operator");
    let spare = operator.pin_url(&url).unwrap().with_retries(true);
    let enrollment = spare.enroll_key("sg").await.unwrap().enrollment;
    // The steps of `replace-replica sg 0` up to the promotion, whose id depends on both indexes.
    let promotion_id = "1c5111e6-4584-8eb0-a8a1-31fb4cbb7b45".parse().unwrap();
    for (id, action) in [
        (Uuid::new_v4(), AdminAction::AddLearner { enrollment }),
        (promotion_id, AdminAction::PromoteLearner { replica: 1 }),
    ] {
        let outcome = operator.send_admin_command("sg", &AdminRequest { id, action }).await;
        assert_eq!(outcome.unwrap().status, OutcomeStatus::Settled);
    }
    cluster.controller.wait_until_ready(&ReplicaName::new("sg", 1), TIMEOUT).await.unwrap();
    let command = format!("admin replace-replica sg 0 {url} --credential second");
    assert_eq!(list_field(&cluster.run_json(&command).await, "replica"), [json!(1)]);
}

#[tokio::test]
async fn replacements_of_all_initial_replicas_repair_each_others_logs() {
    let cluster = start_cluster(&["sg"], 3, |options| options.topology.spare_count = 3).await;
    for index in 0..3 {
        let url = get_url(&cluster, "sg", index + 3).await;
        cluster.run_text(&format!("admin replace-replica sg {index} {url}")).await;
        cluster.controller.kill(&ReplicaName::new("sg", index)).await.unwrap();
    }
    for number in 0..80 {
        let reference = Some(format!("payment {number:02} ").repeat(12));
        let request = TransferRequest { reference, ..build_transfer("sg:1:1", "sg:1:2", 1) };
        assert_eq!(cluster.send_transfer(&request).await.status, OutcomeStatus::Settled);
    }
    let replicas = [3, 4, 5].map(|index| ReplicaName::new("sg", index));
    let get_path = |replica| cluster.load_config(replica).data_directory.join("log-0000000000");
    let find_payment = |segment: &[u8], number: u8| {
        let text = format!("payment {number:02} ");
        segment.windows(text.len()).position(|window| window == text.as_bytes())
    };
    for replica in &replicas {
        wait_until(&format!("{replica} has stored every payment"), async || {
            find_payment(&std::fs::read(get_path(replica)).unwrap(), 79).is_some()
        })
        .await;
    }
    for (replica, number) in replicas.iter().zip([10, 30, 50]) {
        cluster.controller.kill(replica).await.unwrap();
        let mut segment = std::fs::read(get_path(replica)).unwrap();
        let offset = find_payment(&segment, number).unwrap();
        segment[offset] ^= 3;
        std::fs::write(get_path(replica), segment).unwrap();
    }
    for replica in &replicas {
        cluster.controller.restart(replica).await.unwrap();
    }
    for replica in &replicas {
        cluster.controller.wait_until_ready(replica, TIMEOUT).await.unwrap();
    }
    assert_eq!(cluster.get_balances("sg:1:2").await, (80, 0));
}

#[tokio::test]
async fn keys_rotate_while_the_changes_reach_a_region_through_a_relay() {
    check_key_rotation_with_a_cut_link(false).await;
}

#[tokio::test]
async fn keys_rotate_while_a_link_takes_a_detour() {
    check_key_rotation_with_a_cut_link(true).await;
}

async fn check_key_rotation_with_a_cut_link(allows_detours: bool) {
    let cluster =
        start_cluster(&["sg", "fra", "va"], 3, |options| options.allows_detours = allows_detours)
            .await;
    let before = cluster.run_json("admin members sg").await;
    let key_file = cluster.load_config(&ReplicaName::new("sg", 0)).signing_key;
    let old_key = std::fs::read(&key_file).unwrap();
    run_under_load(&cluster, async || {
        cluster.controller.cut(Some(["sg", "va"]), false).await.unwrap();
        let after = cluster.run_json("admin rotate-key sg").await;
        assert!(
            list_field(&after, "key").iter().all(|key| !list_field(&before, "key").contains(key))
        );
        let height = cluster.get_newest_status("sg").await.height;
        cluster
            .wait_for_checkpoint("va", |checkpoint| {
                json!(checkpoint)["heads"]["sg"]["height"].as_u64() > Some(height)
            })
            .await;
        cluster.controller.heal(None, false).await.unwrap();
        cluster.replace_leader("sg").await;
    })
    .await;
    let new_key = std::fs::read(&key_file).unwrap();
    assert!(new_key.len() == old_key.len() && new_key != old_key);
    let error =
        cluster.run_failing("audit verify-receipt replies --trust-root trust-root.json").await;
    assert!(error.contains("signature of replica"), "{error}");
    cluster.check_invariants().await;
}

#[tokio::test]
async fn region_grows_from_one_replica_moves_its_leadership_and_shrinks() {
    let cluster = start_cluster(&["sg"], 1, |options| options.topology.spare_count = 3).await;
    run_under_load(&cluster, async || {
        for index in [1, 2] {
            cluster
                .run_text(&format!("admin add-replica sg {}", get_url(&cluster, "sg", index).await))
                .await;
        }
        for index in [2, 1, 1, 0] {
            let report = cluster.run_json(&format!("admin transfer-leadership sg {index}")).await;
            assert_eq!(report["leader"], index);
        }
        assert_ne!(cluster.run_json("admin transfer-leadership sg").await["leader"], 0);
        let error = cluster.run_failing("admin remove-replica sg 0").await;
        assert!(error.contains("would leave 2 voters"), "{error}");
        cluster
            .run_text(&format!("admin add-replica sg {}", get_url(&cluster, "sg", 3).await))
            .await;
        let report = cluster.run_json("admin remove-replica sg 0").await;
        assert_eq!(list_field(&report, "replica"), [1, 2, 3]);
    })
    .await;
    for (command, expected) in [
        ("rotate-key sg 0", "sg has no replica 0; its members are [1, 2, 3]"),
        ("members nowhere", "unknown region"),
        ("rotate-key sg 2 --credential auditor", "403"),
    ] {
        let error = cluster.run_failing(&format!("admin {command}")).await;
        assert!(error.contains(expected), "{command}: {error}");
    }
    cluster.check_invariants().await;
}

#[tokio::test]
async fn region_of_two_voters_shrinks_to_one_but_starts_no_replacement() {
    let cluster = start_cluster(&["sg"], 2, |options| options.topology.spare_count = 1).await;
    let replacement = format!("admin replace-replica sg 0 {}", get_url(&cluster, "sg", 2).await);
    assert!(cluster.run_failing(&replacement).await.contains("would leave 2 voters"));
    run_under_load(&cluster, async || {
        let report = cluster.run_json("admin remove-replica sg 0").await;
        assert_eq!(list_field(&report, "replica"), [1]);
        // The check of the receipts needs a key that the trust root lacks.
        cluster.run_text("admin rotate-key sg 1").await;
    })
    .await;
    cluster.settle_transfer("sg:1:1", "sg:1:2", 1).await;
    let error = cluster.run_failing("admin remove-replica sg 1").await;
    assert!(error.contains("replica 1 is the only voter of sg"), "{error}");
    cluster.check_invariants().await;
}

#[tokio::test]
async fn change_needs_a_majority_before_and_after_it() {
    let cluster = start_cluster(&["sg"], 5, |options| options.peer_proxies = true).await;
    let replicas = cluster.list_leader_first("sg").await;
    let remove_replica = async |replica: u8| {
        let request =
            AdminRequest { id: Uuid::new_v4(), action: AdminAction::RemoveReplica { replica } };
        let client = cluster.pin_client("operator", &replicas[0]);
        client.send_admin_command("sg", &request).await.unwrap_err().to_string()
    };
    cluster.kill_replicas(&replicas[1..3]).await;
    cluster.wait_for_checkpoint("sg", |_| true).await;
    tokio::time::sleep(Duration::from_secs(1)).await;
    let error = remove_replica(replicas[3].index).await;
    assert!(error.contains("would have no majority"), "{error}");
    cluster.restart_replicas(&replicas[1..3]).await;

    cluster.controller.isolate(&replicas[0], Isolation::Full).await.unwrap();
    let error = remove_replica(replicas[1].index).await;
    assert!(error.contains("503"), "{error}");
    cluster.settle_transfer("sg:1:1", "sg:1:2", 1).await;
    cluster.controller.rejoin(&replicas[0]).await.unwrap();
    cluster.controller.wait_until_ready(&replicas[0], TIMEOUT).await.unwrap();
    let client = cluster.pin_client("operator", &replicas[0]).with_retries(true);
    assert_eq!(client.get_member_sets("sg").await.unwrap().number, 0);
    cluster.check_invariants().await;
}

#[tokio::test]
async fn removed_replica_with_an_old_disk_learns_of_its_removal_from_another_region() {
    check_removed_replica_with_old_disk(false, "it was removed").await;
}

#[tokio::test]
async fn removed_replica_with_a_detected_old_disk_does_not_lead() {
    check_removed_replica_with_old_disk(true, "a candidate with the committed index").await;
}

/// Its old disk lacks its removal, and it is a majority of the set there.
async fn check_removed_replica_with_old_disk(has_commit_record: bool, expected_status: &str) {
    let cluster =
        start_cluster(&["sg", "fra"], 1, |options| options.topology.spare_count = 1).await;
    let removed = ReplicaName::new("sg", 0);
    cluster.controller.save_disk(&removed).await.unwrap();
    cluster.settle_transfer("sg:1:1", "sg:1:2", 1).await;
    let height = cluster.get_newest_status("sg").await.height;
    wait_until("the host has recorded a later commit", async || {
        cluster.read_recorded_index(&removed) >= height
    })
    .await;
    let url = get_url(&cluster, "sg", 1).await;
    cluster.run_text(&format!("admin replace-replica sg 0 {url}")).await;
    cluster.settle_transfer("sg:1:1", "fra:1:2", 1).await;
    cluster.controller.kill(&removed).await.unwrap();
    let config = cluster.load_config(&removed);
    std::fs::remove_file(config.signing_key.with_file_name("listing-sg-0.json")).unwrap();
    for entry in std::fs::read_dir(config.runtime_directory).unwrap() {
        std::fs::remove_file(entry.unwrap().path()).unwrap();
    }
    if !has_commit_record {
        cluster.remove_commit_record(&removed);
    }
    cluster.controller.restore_disk(&removed).await.unwrap();
    wait_until("the replica reports why it does not serve", async || {
        json!(cluster.get_replica_status(&removed).await).to_string().contains(expected_status)
    })
    .await;
    let client = cluster.pin_client("bank-1", &removed);
    client.send_transfer(&build_transfer("sg:1:1", "sg:1:2", 1)).await.unwrap_err();
    client.get_account(&"sg:1:1".into()).await.unwrap_err();
    cluster.settle_transfer("fra:1:1", "sg:1:2", 1).await;
}

/// After `init --requests`, or a rotation, only the chain lists the operator's credential.
#[tokio::test]
async fn operator_that_the_trust_root_does_not_list_adds_a_replica() {
    let cluster = start_cluster(&["sg"], 1, |options| options.topology.spare_count = 1).await;
    let url = get_url(&cluster, "sg", 1).await;
    create_credential(&cluster, "issued", "operator").await;
    cluster.run_text("admin credential issue issued/operator.pem --holder second").await;
    let unrecorded_operator = create_credential(&cluster, "unrecorded", "operator").await;
    let unrecorded_operator = unrecorded_operator.pin_url(&url).unwrap();
    let unrecorded_bank = create_credential(&cluster, "bank", "bank-1").await;

    let key_file = cluster.load_config(&ReplicaName::new("sg", 1)).signing_key;
    let key = std::fs::read(&key_file).unwrap();
    unrecorded_operator.clone().with_retries(true).enroll_key("sg").await.unwrap();
    // Any other role must be recorded, which this replica cannot know yet.
    let error = unrecorded_bank.pin_url(&url).unwrap().enroll_key("sg").await.unwrap_err();
    assert!(error.to_string().contains("waiting for its addition"), "{error}");

    let report = cluster.run_json(&format!("admin add-replica sg {url} --credential issued")).await;
    assert_eq!(list_field(&report, "is_voter"), [true, true]);
    cluster.controller.wait_until_ready(&ReplicaName::new("sg", 1), TIMEOUT).await.unwrap();
    let error = unrecorded_operator.enroll_key("sg").await.unwrap_err();
    assert!(error.has_code(ProblemCode::Forbidden), "{error}");
    assert_eq!(std::fs::read(&key_file).unwrap(), key);
}

/// The operator's next command may remove the last replica that has those accounts.
#[tokio::test]
async fn replica_that_is_added_in_an_outage_has_copied_the_remote_accounts() {
    let cluster =
        start_cluster(&["sg", "fra"], 1, |options| options.topology.spare_count = 1).await;
    wait_until("sg reads the accounts of fra", async || {
        cluster.get_owner("fra:1:1").get_account_via("sg", &"fra:1:1".into()).await.is_ok()
    })
    .await;
    cluster.controller.cut(None, false).await.unwrap();
    wait_until("the link is autonomous", async || {
        cluster.get_link("sg", "fra").await.mode == LinkMode::Autonomous
    })
    .await;
    let url = get_url(&cluster, "sg", 1).await;
    cluster.run_text(&format!("admin add-replica sg {url}")).await;
    let client = cluster.pin_client("operator", &ReplicaName::new("sg", 1));
    let reason = client.get_status("sg").await.unwrap().waiting_for.unwrap_or_default();
    assert!(!reason.contains("a copy of the accounts"), "the replica is waiting for {reason}");
}
