//! The runbook's procedure for a region that loses every disk, and what auditors see afterwards.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use serde_json::{Value, json};
use zledger_backup::Archive;
use zledger_client::api::{LinkMode, OutcomeStatus, Reason, ReceiptMode, TransferRequest, Uuid};
use zledger_config::load_trust_root;
use zledger_replica::decode_block;
use zledger_state::{Ledger, MemoryOutbox};
use zledger_testbed::LinkOptions;
use zledger_testbed::relay::LinkConditions;
use zledger_types::RegionId;
use zledger_types::view::RegionView;

use super::follow::{start_follower, wait_until_complete};
use super::{VERIFY, back_up, restore_and_recover};
use crate::support::{TestCluster, build_transfer, wait_for_value, wait_until};

const REGIONS: [&str; 3] = ["sg", "fra", "va"];
const BALANCE: u64 = 1_000_000_000;
const BATCH_INTERVAL: Duration = Duration::from_millis(20);
pub(super) const REQUEST: &str =
    "backup request-readmission backup --attestation destroyed --timeout 90";
pub(super) const APPROVE: &str =
    "admin approve-readmission backup/readmission-request.json --timeout 90";
pub(super) const READMIT: &str = "backup readmit backup --timeout 90";
pub(super) const WATCH: &str = "audit watch --once --timeout 90 --state";

pub async fn lose_disks(cluster: &TestCluster) {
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

pub async fn readmit_region(cluster: &TestCluster, verdict: &str) {
    plan_rebuild(cluster, verdict).await;
    restore_region(cluster).await;
}

async fn plan_rebuild(cluster: &TestCluster, verdict: &str) {
    let start_time = Instant::now();
    for command in
        [REQUEST, APPROVE, &format!("{READMIT} --indeterminate {verdict} --justification drill")]
    {
        println!("{}{command}: at {:.1?}", cluster.run_text(command).await, start_time.elapsed());
    }
}

pub(super) async fn restore_region(cluster: &TestCluster) {
    let replicas = cluster.topology.list_region_replicas("sg");
    let report = restore_and_recover(cluster, "backup", &replicas).await;
    assert!(!report["losses"].to_string().contains("has seen"), "{report}");
}

/// Returns the reason of each hold that `readmit` has listed as refunded, by its id.
pub(super) fn read_refunds(cluster: &TestCluster) -> BTreeMap<Uuid, Reason> {
    let path = cluster.get_directory().join("backup/refunded-holds.json");
    let holds: Vec<Value> = zledger_config::read_json(&path).unwrap();
    let parse_hold = |hold: &Value| serde_json::from_value(json!([hold["id"], hold["reason"]]));
    holds.iter().map(parse_hold).collect::<Result<Vec<_>, _>>().unwrap().into_iter().collect()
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

/// Sends `transfers`. Those in `cancelled_ids` must be refunded, and the others settled or held.
async fn send_batch(
    cluster: &TestCluster,
    transfers: &[TransferRequest],
    cancelled_ids: &BTreeSet<Uuid>,
) {
    let reply = cluster.get_client("bank-1").send_transfers(transfers, ReceiptMode::Shared).await;
    for result in reply.unwrap().results {
        let outcome = result.into_result().unwrap();
        let expected = cancelled_ids.contains(&outcome.id).then_some(Reason::Cancelled);
        assert_eq!(outcome.reason, expected, "{outcome:?}");
    }
}

/// Returns the ids of those `transfers` that `region` has no record of.
async fn list_unknown_ids(
    cluster: &TestCluster,
    region: &str,
    transfers: &[TransferRequest],
) -> Vec<Uuid> {
    let (client, mut unknown_ids) = (cluster.get_client("bank-1"), Vec::new());
    for chunk in transfers.chunks(4096) {
        let ids = Vec::from_iter(chunk.iter().map(|transfer| transfer.id));
        let found = client.lookup_transfers(region, &ids, None).await.unwrap();
        unknown_ids.extend(ids.iter().zip(found).filter(|it| it.1.is_none()).map(|it| *it.0));
    }
    unknown_ids
}

/// Returns the state of `sg` after the last signing point, and after the last block, of the backup
/// in `cluster_directory`.
fn execute_backup(cluster_directory: &Path) -> [RegionView; 2] {
    let genesis = Arc::new(load_trust_root(&cluster_directory.join("trust-root.json")).unwrap());
    let archive = Archive::open(&cluster_directory.join("backup"), &genesis).unwrap();
    let (mut ledger, mut outbox) = (Ledger::new(genesis, RegionId(0)), MemoryOutbox::default());
    let mut signed_view = ledger.get_view();
    for entry in archive.read_files().flat_map(Result::unwrap) {
        let block = decode_block(&entry).unwrap();
        ledger.execute(&block, &mut outbox).unwrap();
        if block.is_signing_point {
            signed_view = ledger.get_view();
        }
    }
    [signed_view, ledger.get_view()]
}

/// Returns the ids of the holds that the rebuild must cancel: those that are outside their
/// channel's tree in the backup, and that their destination has not decided. `transfers` has all
/// that `sg` was sent, in order. The destinations must have approved, and `sg` must not run yet.
async fn list_expected_cancellations(
    cluster: &TestCluster,
    transfers: &[TransferRequest],
) -> BTreeSet<Uuid> {
    let directory = cluster.get_directory().to_owned();
    let [signed, backup] =
        tokio::task::spawn_blocking(move || execute_backup(&directory)).await.unwrap();
    let mut cancelled_ids = BTreeSet::new();
    for (index, region) in REGIONS.into_iter().enumerate().skip(1) {
        let holds = transfers.iter().filter(|it| it.credit_account.get_region() == region);
        let holds = holds.take(backup.peers[index].sent_count as usize);
        let sendable_count = backup.channels[index].cancellations.sendable_count as usize;
        // On a connected link, only the holds of the last signing interval of 25 ms can be refunded.
        if signed.peers[index].link.mode == zledger_types::LinkMode::Connected {
            assert_eq!(sendable_count as u64, signed.peers[index].sent_count, "{region}");
        }
        let unsent_holds = Vec::from_iter(holds.skip(sendable_count).cloned());
        let undecided_ids = list_unknown_ids(cluster, region, &unsent_holds).await;
        println!(
            "{region}: {} unsent holds, {} undecided",
            unsent_holds.len(),
            undecided_ids.len()
        );
        cancelled_ids.extend(undecided_ids);
    }
    cancelled_ids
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
            send_batch(&cluster, &batch, &BTreeSet::new()).await;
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
        // Otherwise its last step can extend the backup after the request.
        follower.kill().await.unwrap();
    };
    let recover_region = async {
        let load_time = Instant::now();
        tokio::select! {
            () = send_load(0) => unreachable!(),
            () = lose_region => {}
        }
        let loss_time = Instant::now();
        plan_rebuild(&cluster, "deliver").await;
        let transfers = sent[0].borrow().clone();
        let cancelled_ids = list_expected_cancellations(&cluster, &transfers).await;
        assert_eq!(BTreeSet::from_iter(read_refunds(&cluster).into_keys()), cancelled_ids);
        restore_region(&cluster).await;
        println!("ready at {:.1?}", loss_time.elapsed());
        // The last batch may have had no reply.
        let acknowledged = &transfers[..transfers.len() - batch_size];
        let lost_count = list_unknown_ids(&cluster, "sg", acknowledged).await.len();
        let (total_count, duration) = (acknowledged.len(), loss_time - load_time);
        println!("lost {lost_count} of the {total_count} that sg acknowledged in {duration:.1?}");
        assert!(lost_count > 0 || !stops_backup);
        for chunk in transfers.chunks(4096) {
            send_batch(&cluster, chunk, &cancelled_ids).await;
        }
        is_done.set(true);
        (loss_time, cancelled_ids)
    };
    let ((loss_time, cancelled_ids), ..) = tokio::join!(recover_region, send_load(1), send_load(2));
    let pairs = REGIONS.iter().flat_map(|source| REGIONS.map(|destination| (source, destination)));
    join_all(pairs.map(async |(source, destination)| {
        cluster.settle_transfer(&format!("{source}:1:1"), &format!("{destination}:2:1"), 1).await
    }))
    .await;
    println!("settled in every direction at {:.1?}", loss_time.elapsed());
    assert_eq!(reconcile(&cluster).await["shortfall"], Value::Null);
    println!("reconciled at {:.1?}", loss_time.elapsed());

    let mut paid = sent.map(RefCell::into_inner).concat();
    paid.retain(|transfer| !cancelled_ids.contains(&transfer.id));
    for region in REGIONS {
        // Each account also has 3 transfers that tested the directions.
        let count_transfers = |account: &str| {
            let accounts = paid.iter().flat_map(|it| [&it.debit_account, &it.credit_account]);
            accounts.filter(|id| id.as_str() == account).count() as u64 + 3
        };
        let (payer, payee) = (format!("{region}:1:1"), format!("{region}:2:1"));
        assert_eq!(cluster.get_balances(&payer).await, (BALANCE - count_transfers(&payer), 0));
        assert_eq!(cluster.get_balances(&payee).await, (count_transfers(&payee), 0));
    }
    audit_ledger(&cluster).await;
    cluster.check_invariants().await;
}

#[tokio::test]
async fn region_that_is_lost_under_load_settles_each_transfer_once() {
    run_drill(3, 6, true).await;
}

#[tokio::test]
#[ignore = "loads 21 replicas, so .ci/run runs it apart from the other cluster tests"]
async fn reference_cluster_recovers_from_a_lost_region() {
    run_drill(7, 60, false).await;
}

#[tokio::test]
async fn region_that_is_lost_in_an_outage_lists_the_backlog_that_it_refunds() {
    let cluster = TestCluster::start(&REGIONS, 1).await;
    for (account, balance) in [("sg:1:1", BALANCE), ("fra:2:1", 0), ("va:2:1", 0)] {
        cluster.open_account(account, balance).await;
    }
    cluster.settle_transfer("sg:1:1", "fra:2:1", 1).await;
    cluster.run_json(&format!("{WATCH} before.json")).await;
    cluster.controller.cut(None, false).await.unwrap();
    let mut backlog = Vec::new();
    for region in ["fra", "va"] {
        wait_until_autonomous(&cluster, region).await;
        // More than one channel batch.
        backlog.extend((0..300).map(|_| build_transfer("sg:1:1", &format!("{region}:2:1"), 1)));
    }
    send_batch(&cluster, &backlog, &BTreeSet::new()).await;
    // The bank has asked for this refund, and must not be told to pay it again.
    let cancelled = backlog.remove(7);
    cluster.get_client("bank-1").cancel_transfer("sg", cancelled.id).await.unwrap();
    back_up(&cluster).await;
    lose_disks(&cluster).await;
    cluster.controller.heal(None, false).await.unwrap();
    plan_rebuild(&cluster, "deliver").await;
    let expected = BTreeMap::from_iter(backlog.iter().map(|it| (it.id, Reason::Cancelled)));
    assert_eq!(read_refunds(&cluster), expected);
    // A repetition executes the stored plan.
    let report =
        cluster.run_text(&format!("{READMIT} --indeterminate deliver --justification drill")).await;
    assert!(report.contains("it refunds 599 outgoing holds"), "{report}");
    assert_eq!(read_refunds(&cluster), expected);

    restore_region(&cluster).await;
    send_batch(&cluster, &backlog, &expected.into_keys().collect()).await;
    backlog.iter_mut().for_each(|transfer| transfer.id = Uuid::new_v4());
    send_batch(&cluster, &backlog, &BTreeSet::new()).await;
    for transfer in [&backlog[298], &backlog[598]] {
        assert_eq!(cluster.wait_until_final(transfer).await, (OutcomeStatus::Settled, None));
    }
    reconcile(&cluster).await;
    for (account, balance) in [("sg:1:1", BALANCE - 600), ("fra:2:1", 300), ("va:2:1", 300)] {
        assert_eq!(cluster.get_balances(account).await, (balance, 0), "{account}");
    }
    audit_ledger(&cluster).await;
}

/// A known issue: only the operator's list tells such a refund from the bank's own cancellation.
#[tokio::test]
#[should_panic(expected = "the refund has the reason of a bank's cancellation")]
async fn refund_of_a_readmission_has_its_own_reason() {
    let cluster = TestCluster::start(&["sg", "fra"], 1).await;
    cluster.open_account("sg:1:1", BALANCE).await;
    cluster.open_account("fra:2:1", 0).await;
    cluster.settle_transfer("sg:1:1", "fra:2:1", 1).await;
    cluster.controller.cut(None, false).await.unwrap();
    wait_until_autonomous(&cluster, "fra").await;
    let hold = build_transfer("sg:1:1", "fra:2:1", 1);
    cluster.send_transfer(&hold).await;
    back_up(&cluster).await;
    lose_disks(&cluster).await;
    cluster.controller.heal(None, false).await.unwrap();
    readmit_region(&cluster, "deliver").await;
    let (_, reason) = cluster.wait_until_final(&hold).await;
    assert_ne!(
        reason,
        Some(Reason::Cancelled),
        "the refund has the reason of a bank's cancellation"
    );
}

async fn wait_until_autonomous(cluster: &TestCluster, peer: &str) {
    let is_autonomous = async || cluster.get_link("sg", peer).await.mode == LinkMode::Autonomous;
    wait_until("the link is autonomous", is_autonomous).await;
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
