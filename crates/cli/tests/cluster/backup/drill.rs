//! The runbook's procedure for a region that loses every disk, and what auditors see afterwards.

use std::cell::{Cell, RefCell};
use std::fs;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use serde_json::{Value, json};
use zledger_client::api::{OutcomeStatus, Reason, ReceiptMode, TransferRequest};
use zledger_testbed::LinkOptions;
use zledger_testbed::relay::LinkConditions;

use super::follow::{start_follower, wait_until_complete};
use super::{VERIFY, back_up, format_restore};
use crate::support::{TestCluster, build_transfer, wait_for_value, wait_until};

const REGIONS: [&str; 3] = ["sg", "fra", "va"];
const BALANCE: u64 = 1_000_000_000;
const BATCH_INTERVAL: Duration = Duration::from_millis(20);
pub(super) const REQUEST: &str =
    "backup request-readmission backup --attestation destroyed --timeout 90";
pub(super) const APPROVE: &str =
    "admin approve-readmission backup/readmission-request.json --timeout 90";
pub(super) const READMIT: &str =
    "backup readmit backup --stopped-replica 0,1,2,3,4,5,6 --timeout 90";
pub(super) const WATCH: &str = "audit watch --once --timeout 90 --state";

pub(super) async fn lose_disks(cluster: &TestCluster) {
    let replicas = cluster.topology.list_region_replicas("sg");
    join_all(replicas.chunks(1).map(|replica| cluster.kill_replicas(replica))).await;
    for replica in &replicas {
        fs::remove_dir_all(cluster.load_config(replica).data_directory).unwrap();
    }
}

/// Writes the request for epoch 1 without the checks of [`REQUEST`], which `readmit` must repeat.
pub(super) async fn write_unchecked_request(cluster: &TestCluster) {
    let backup = cluster.run_json(VERIFY).await;
    let request = json!({
        "region": "sg",
        "epoch": 1,
        "base_height": backup["height"],
        "base_root": backup["tree_root"],
        "attestation": "destroyed",
    });
    let path = cluster.get_directory().join("backup/readmission-request.json");
    fs::write(path, request.to_string()).unwrap();
}

pub(super) async fn readmit_region(cluster: &TestCluster, verdict: &str) {
    let start_time = Instant::now();
    for command in
        [REQUEST, APPROVE, &format!("{READMIT} --indeterminate {verdict} --justification drill")]
    {
        println!("{}{command}: at {:.1?}", cluster.run_text(command).await, start_time.elapsed());
    }
    restore_region(cluster).await;
    println!("ready at {:.1?}", start_time.elapsed());
}

pub(super) async fn restore_region(cluster: &TestCluster) {
    let replicas = cluster.topology.list_region_replicas("sg");
    let restore = async |replica| {
        cluster.run_json(&format!("{} --whole-region", format_restore(replica))).await
    };
    join_all(replicas.iter().map(restore)).await;
    cluster.restart_replicas(&replicas).await;
}

/// Requires a final reconciliation, and returns its totals.
pub(super) async fn reconcile(cluster: &TestCluster) -> Value {
    let mut report = cluster.run_json("reconcile --require-final --timeout 80").await;
    assert_eq!(report["verdict"]["is_final"], true);
    assert_eq!(report["totals"]["JPY"]["held"], "0");
    report["totals"]["JPY"].take()
}

pub(super) async fn audit_ledger(cluster: &TestCluster) -> Value {
    audit_epoch(cluster, 1).await
}

/// Requires the incident that started `epoch`, and no finding, from the watcher of `before.json`,
/// from a new one, and from a replay, whose report it returns.
pub(super) async fn audit_epoch(cluster: &TestCluster, epoch: u32) -> Value {
    cluster.run_json("audit export --output history --timeout 90").await;
    let mut report = Value::Null;
    // A watcher also lists the approved epochs that never started.
    for (command, first_epoch) in [
        (&*format!("{WATCH} after.json --compare before.json"), 1),
        (&format!("{WATCH} before.json"), 1),
        ("audit replay history --trust-root trust-root.json", epoch),
    ] {
        let expected = Value::from_iter((first_epoch..=epoch).map(|epoch| json!(["sg", epoch])));
        report = cluster.run_json(command).await;
        let incidents = report["incidents"].as_array().unwrap().iter();
        let incidents =
            Value::from_iter(incidents.map(|value| json!([value["region"], value["epoch"]])));
        assert_eq!((incidents, &report["findings"]), (expected, &json!([])), "{command}");
    }
    for channel in report["channels"].as_array().unwrap() {
        assert_eq!([&channel["open_count"], &channel["unmatched_count"]], [0, 0], "{channel}");
    }
    report
}

/// Sends `transfers`, each of which must be settled or held.
async fn send_batch(cluster: &TestCluster, transfers: &[TransferRequest]) {
    let reply = cluster.get_client("bank-1").send_transfers(transfers, ReceiptMode::Shared).await;
    for result in reply.unwrap().results {
        let outcome = result.into_result().unwrap();
        assert_eq!(outcome.reason, None, "{outcome:?}");
    }
}

/// Each region sends `batch_size` transfers of 1 per [`BATCH_INTERVAL`], a third to each region.
/// With `stops_backup`, the backup misses several batches on a machine of any speed.
async fn run_drill(replica_count: u8, batch_size: usize, stops_backup: bool) {
    let cluster = TestCluster::start_with_options(&REGIONS, replica_count, |options| {
        let conditions = LinkConditions { rtt_ms: 200.0, ..Default::default() };
        let pairs = [["sg", "fra"], ["sg", "va"], ["fra", "va"]];
        options.links =
            pairs.map(|pair| LinkOptions { between: pair.map(Into::into), conditions }).into();
        options.snapshot_interval = None;
    })
    .await;
    for region in REGIONS {
        cluster.open_account(&format!("{region}:1:1"), BALANCE).await;
        cluster.open_account(&format!("{region}:2:1"), 0).await;
    }
    let mut follower = start_follower(&cluster);
    wait_until_complete(&cluster).await;
    let (sent, is_done) = (REGIONS.map(|_| RefCell::new(Vec::new())), Cell::new(false));
    let send_load = async |index: usize| {
        let (payer, mut ticks) =
            (format!("{}:1:1", REGIONS[index]), tokio::time::interval(BATCH_INTERVAL));
        while !is_done.get() {
            let payees =
                REGIONS.iter().cycle().take(batch_size).map(|region| format!("{region}:2:1"));
            let batch: Vec<_> = payees.map(|payee| build_transfer(&payer, &payee, 1)).collect();
            sent[index].borrow_mut().extend_from_slice(&batch);
            send_batch(&cluster, &batch).await;
            ticks.tick().await;
        }
    };
    let wait_for_batches = async |batch_count: usize| {
        let count = sent[0].borrow().len() + batch_count * batch_size;
        wait_until("sg accepts transfers", async || sent[0].borrow().len() >= count).await;
    };
    let lose_region = async {
        wait_for_batches(if stops_backup { 25 } else { 1500 }).await;
        if stops_backup {
            follower.kill().await.unwrap();
            wait_for_batches(50).await;
        }
        cluster.run_json(&format!("{WATCH} before.json")).await;
        lose_disks(&cluster).await;
    };
    let recover_region = async {
        let load_time = Instant::now();
        tokio::select! {
            () = send_load(0) => unreachable!(),
            () = lose_region => {}
        }
        let loss_time = Instant::now();
        readmit_region(&cluster, "deliver").await;
        // The last batch may have had no reply.
        let transfers = sent[0].borrow().clone();
        let (acknowledged, mut lost_count) = (&transfers[..transfers.len() - batch_size], 0);
        let client = cluster.get_client("bank-1");
        for chunk in acknowledged.rchunks(4096) {
            let ids = Vec::from_iter(chunk.iter().map(|transfer| transfer.id));
            let found = client.lookup_transfers("sg", &ids, None).await.unwrap();
            lost_count += found.iter().filter(|transfer| transfer.is_none()).count();
        }
        let (total_count, duration) = (acknowledged.len(), loss_time - load_time);
        println!("lost {lost_count} of the {total_count} that sg acknowledged in {duration:.1?}");
        assert!(lost_count > 0 || !stops_backup);
        for chunk in transfers.chunks(4096) {
            send_batch(&cluster, chunk).await;
        }
        is_done.set(true);
        loss_time
    };
    let (loss_time, ..) = tokio::join!(recover_region, send_load(1), send_load(2));
    let pairs = REGIONS.iter().flat_map(|source| REGIONS.map(|destination| (source, destination)));
    join_all(pairs.map(async |(source, destination)| {
        cluster.settle_transfer(&format!("{source}:1:1"), &format!("{destination}:2:1"), 1).await
    }))
    .await;
    println!("settled in every direction at {:.1?}", loss_time.elapsed());
    assert_eq!(reconcile(&cluster).await["shortfall"], Value::Null);
    println!("reconciled at {:.1?}", loss_time.elapsed());

    let counts = sent.map(|transfers| transfers.into_inner().len() as u64 + 3);
    for (region, count) in REGIONS.iter().zip(counts) {
        assert_eq!(cluster.get_balances(&format!("{region}:1:1")).await, (BALANCE - count, 0));
        let credit_count = counts.iter().sum::<u64>() / 3;
        assert_eq!(cluster.get_balances(&format!("{region}:2:1")).await, (credit_count, 0));
    }
    audit_ledger(&cluster).await;
    cluster.check_invariants().await;
}

#[tokio::test]
async fn region_that_is_lost_under_load_settles_each_transfer_once() {
    run_drill(3, 6, true).await;
}

#[tokio::test]
#[ignore = "a measurement on 21 replicas, which docs/performance.md reports"]
async fn reference_cluster_recovers_from_a_lost_region() {
    run_drill(7, 60, false).await;
}

#[tokio::test]
async fn lost_funding_is_a_listed_shortfall_and_old_evidence_stays_verifiable() {
    readmit_with_shortfall(&TestCluster::start_without_detours(&REGIONS, 1).await).await;
}

#[tokio::test]
async fn state_root_of_a_new_epoch_has_the_readmission() {
    let cluster = TestCluster::start_with_options(&REGIONS, 1, |options| {
        options.allows_detours = false;
        crate::support::enable_state_roots(options);
    })
    .await;
    readmit_with_shortfall(&cluster).await;
    cluster.run_json("audit export --output recent --from-state --timeout 90").await;
    let replay = cluster.run_json("audit replay recent --trust-root trust-root.json").await;
    assert_eq!((&replay["incidents"][0]["epoch"], &replay["shortfalls"]), (&json!(1), &json!({})));
    audit_ledger(&cluster).await;
}

async fn readmit_with_shortfall(cluster: &TestCluster) {
    for (account, balance) in
        [("sg:1:1", 1000), ("sg:1:2", 100), ("fra:1:1", 1000), ("va:1:1", 1000)]
    {
        cluster.open_account(account, balance).await;
    }
    back_up(cluster).await;
    let save_json = |name: &str, value: Value| {
        fs::write(cluster.get_directory().join(name), value.to_string()).unwrap();
    };
    let funding = build_transfer("sg:1:1", "sg:1:2", 200);
    save_json("funding.json", json!(cluster.send_transfer(&funding).await));
    let payment = build_transfer("sg:1:2", "fra:1:1", 300);
    cluster.send_transfer(&payment).await;
    cluster.settle_transfer("va:1:1", "sg:1:1", 70).await;
    reconcile(cluster).await;
    let proof = cluster.get_client("bank-1").get_proof("sg", payment.id, None, None).await.unwrap();
    save_json("proof.json", json!(proof));
    cluster.run_json(&format!("{WATCH} before.json")).await;
    // A paused drain keeps a hold that has left fra undecided.
    cluster.run_json("admin drain pause --region sg").await;
    let undecided = build_transfer("fra:1:1", "sg:1:1", 40);
    cluster.send_transfer(&undecided).await;
    cluster
        .wait_for_checkpoint("fra", |checkpoint| &*checkpoint.totals["JPY"].in_flight == "40")
        .await;
    let request = json!({
        "region": "sg", "epoch": 1, "base_height": 1, "base_root": proof.root, "attestation": "no",
    });
    save_json("premature.json", request);
    let refusal = cluster.run_failing("admin approve-readmission premature.json").await;
    assert!(refusal.contains("is running"), "{refusal}");

    lose_disks(cluster).await;
    readmit_region(cluster, "refund").await;
    let refund = (OutcomeStatus::Refunded, Some(Reason::Cancelled));
    assert_eq!(cluster.wait_until_final(&undecided).await, refund);
    assert_eq!(cluster.send_transfer(&payment).await.reason, None);
    let totals = reconcile(cluster).await;
    assert_eq!([&totals["available"], &totals["shortfall"]], ["3300", "200"]);
    for (account, balance) in [("sg:1:1", 1070), ("sg:1:2", 0), ("fra:1:1", 1300), ("va:1:1", 930)]
    {
        assert_eq!(cluster.get_balances(account).await, (balance, 0), "{account}");
    }
    let listing = cluster.run_json("admin readmissions").await;
    let [shortfall] = &listing["sg"]["shortfalls"].as_array().unwrap()[..] else {
        panic!("{listing}")
    };
    assert_eq!(
        [&shortfall["transfer"]["id"], &shortfall["amount"]],
        [&json!(payment.id), &json!("200")]
    );
    let decision = json!({"source": "fra", "first_sequence": 0, "count": 1, "verdict": "refund", "justification": "drill"});
    assert_eq!(listing["sg"]["records"][0]["decisions"], json!([decision]));
    assert_eq!(listing["va"]["records"][0]["request"], listing["sg"]["records"][0]["request"]);
    let trail = cluster.run_text("audit-trail --region sg --kind supply").await;
    let list_lines = |role| Vec::from_iter(trail.lines().filter(move |line| line.contains(role)));
    assert!(
        matches!(list_lines("readmission")[..], [line] if line.contains(" 200 JPY")),
        "{trail}"
    );
    assert!(!list_lines("treasury").is_empty(), "{trail}");
    assert_eq!(audit_ledger(cluster).await["shortfalls"], json!({"JPY": "200"}));

    cluster.run_json(&format!("audit verify-proof proof.json --root {}", proof.root)).await;
    let verify_receipt = "audit verify-receipt funding.json --trust-root trust-root.json";
    cluster.run_json(verify_receipt).await;
    let finding = cluster.run_failing(&format!("{verify_receipt} --cluster .")).await;
    assert!(finding.contains("approved its epoch 1"), "{finding}");
    let verify_evidence =
        "audit verify-evidence funding.json.evidence.json --trust-root trust-root.json";
    assert!(cluster.run_failing(verify_evidence).await.contains("in region sg"));
    let proof = cluster.get_client("bank-1").get_proof("sg", payment.id, None, None).await.unwrap();
    save_json("proof.json", json!(proof));
    let proven =
        cluster.run_json(&format!("audit verify-proof proof.json --root {}", proof.root)).await;
    assert_eq!(proven["status"], "settled");

    // The bank resends the lost funding, from which the treasury repays the shortfall.
    assert_eq!(cluster.get_newest_status("sg").await.shortfall_count, 1);
    cluster.send_transfer(&funding).await;
    let redemption =
        json!({"id": payment.id, "account": "sg:1:2", "amount": "200", "currency": "JPY"});
    let redemption = serde_json::from_value(redemption).unwrap();
    assert_eq!(
        cluster.get_client("treasury").redeem_money(&redemption).await.unwrap().reason,
        None
    );
    let clear =
        format!("admin clear-shortfalls 1/{} --justification repaid --region sg", payment.id);
    cluster.run_json(&clear).await;
    assert!(cluster.run_failing(&clear).await.contains("invalid_command"));
    wait_for_value("no shortfall is left", async || {
        reconcile(cluster).await["shortfall"].as_null()
    })
    .await;
    assert_eq!(audit_ledger(cluster).await["shortfalls"], json!({}));
    let balances =
        join_all(["sg:1:1", "sg:1:2"].map(|account| cluster.get_balances(account))).await;
    assert_eq!(balances, [(870, 0), (0, 0)]);
}
