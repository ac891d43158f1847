//! A hold that never left its region can be cancelled or expire. Any other is decided by its destination.

use std::time::Duration;

use jiff::Timestamp;
use serde_json::json;
use zledger_client::api::OutcomeStatus::{Held, Refunded, Settled};
use zledger_client::api::{
    EntryKind, LinkMode, Outcome, ProblemCode, Reason, ReceiptMode, StepKind, TransferRequest, Uuid,
};
use zledger_client::{Error, FeedQuery, StatementQuery};
use zledger_testbed::ReplicaName;

use crate::support::{TestCluster, assert_outcome, build_transfer, wait_for_value, wait_until};

const REGIONS: [&str; 2] = ["sg", "fra"];
const PAYER: &str = "sg:1:1";
const PAYEE: &str = "fra:2:1";

/// Known issue 382.
#[tokio::test]
#[should_panic(expected = "the age is that of the cancelled hold")]
async fn age_of_the_oldest_hold_omits_a_cancelled_one() {
    let cluster = start_cluster(1, 1000).await;
    cut_link(&cluster).await;
    let [cancelled, kept] = [1, 2].map(|amount| build_transfer(PAYER, PAYEE, amount));
    cluster.send_transfer(&cancelled).await;
    tokio::time::sleep(Duration::from_secs(3)).await;
    cluster.send_transfer(&kept).await;
    let read_age_ms = async |counts| {
        wait_for_value("the status has both holds", async || {
            let link = cluster.get_link("sg", "fra").await;
            link.oldest_held_age_ms
                .filter(|_| (link.buffered_count, link.cancelled_count) == counts)
        })
        .await
    };
    let earlier_age_ms = read_age_ms((2, 0)).await;
    cancel(&cluster, cancelled.id).await.unwrap();
    assert!(read_age_ms((1, 1)).await < earlier_age_ms, "the age is that of the cancelled hold");
}

#[tokio::test]
async fn cancelled_and_expired_holds_are_refunded_once_and_never_credited() {
    let cluster = start_cluster(3, 1000).await;
    let settled = build_transfer(PAYER, PAYEE, 1);
    cluster.send_transfer(&settled).await;
    cluster.wait_until_final(&settled).await;
    cut_link(&cluster).await;
    let deadline = Some(Timestamp::from_second(Timestamp::now().as_second() + 2).unwrap());
    let [kept, cancelled, expired] =
        [(9, None), (90, None), (900, deadline)].map(|(amount, deadline)| TransferRequest {
            deadline,
            ..build_transfer(PAYER, PAYEE, amount)
        });
    for request in [&cancelled, &expired, &kept] {
        assert_outcome(&cluster.send_transfer(request).await, Held, None);
    }

    let other_bank = cluster.get_client("bank-2").cancel_transfer("sg", cancelled.id).await;
    assert!(other_bank.unwrap_err().has_code(ProblemCode::NotFound));
    let operator = cluster.get_client("operator").cancel_transfer("sg", cancelled.id).await;
    assert!(operator.unwrap_err().has_code(ProblemCode::Forbidden));
    assert!(cancel(&cluster, settled.id).await.unwrap_err().has_code(ProblemCode::TooLate));
    let cancellation = cancel(&cluster, cancelled.id).await.unwrap();
    assert_outcome(&cancellation, Refunded, Some(Reason::Cancelled));
    assert!(cluster.get_balances(PAYER).await.0 >= 90, "the money is available at once");
    assert_eq!(cluster.wait_until_final(&expired).await, (Refunded, Some(Reason::DeadlineExpired)));

    // The masks and the channel batches outside the tree come back from a snapshot.
    let expiry = cancel(&cluster, expired.id).await.unwrap();
    assert_outcome(&expiry, Refunded, Some(Reason::DeadlineExpired));
    wait_until("sg has snapshots", async || {
        cluster.open_account("sg:1:2", 0).await;
        cluster.has_snapshots("sg", expiry.position.height)
    })
    .await;
    let replicas =
        cluster.topology.list_replicas().into_iter().filter(|replica| replica.region == "sg");
    cluster.restart_replicas(&Vec::from_iter(replicas)).await;
    assert_eq!(cluster.get_balances(PAYER).await, (990, 9));
    assert_eq!(list_open_holds(&cluster, None).await, [kept.id]);
    let link = cluster.get_link("sg", "fra").await;
    assert_eq!((link.buffered_count, link.cancelled_count, link.refunded_count), (1, 2, 2));
    let report =
        cluster.run_json("reconcile --region sg --credential bank-1 --allow-provisional").await;
    assert!(report.to_string().contains(&kept.id.to_string()), "the oldest hold: {report}");
    assert_eq!(replay_export(&cluster, "outage").await, json!([4, 1, 2, 1]));

    let outage_end = Timestamp::now();
    cluster.controller.heal(None, false).await.unwrap();
    assert_eq!(cluster.wait_until_final(&kept).await, (Settled, None));
    assert!(cancel(&cluster, kept.id).await.unwrap_err().has_code(ProblemCode::TooLate));
    assert_eq!(cancel(&cluster, cancelled.id).await.unwrap().position, cancellation.position);
    assert_outcome(&cluster.send_transfer(&cancelled).await, Refunded, Some(Reason::Cancelled));
    assert_eq!(cluster.get_balances(PAYER).await, (990, 0));
    assert_eq!(cluster.get_balances(PAYEE).await, (10, 0));
    assert_eq!(list_open_holds(&cluster, Some(outage_end)).await, [kept.id]);

    let bank = cluster.get_owner(PAYER);
    let feed = bank.get_events("sg", &FeedQuery::default()).await.unwrap().events;
    for (request, reason) in [(&cancelled, Reason::Cancelled), (&expired, Reason::DeadlineExpired)]
    {
        let events = feed.iter().filter(|event| event.id == request.id);
        let actual: Vec<_> = events.map(|event| (event.kind, event.reason)).collect();
        assert_eq!(actual, [(EntryKind::Hold, None), (EntryKind::Refund, Some(reason))]);
        let proof = wait_for_value("a checkpoint covers the cancellation", async || {
            bank.get_proof("sg", request.id, None, None)
                .await
                .ok()
                .filter(|proof| proof.steps.len() > 1)
        })
        .await;
        let root = serde_json::from_value(json!(proof.root)).unwrap();
        let proven = zledger_audit::verify_proof_document(&proof, root).unwrap();
        assert_eq!((proven.status, proven.reason), (Refunded, Some(reason)));
        assert_eq!(proven.steps[1].kind, StepKind::Cancellation);
    }
    assert_eq!(replay_export(&cluster, "healed").await, json!([4, 2, 2, 0]));
    cluster.check_invariants().await;
}

#[tokio::test]
async fn hold_that_may_have_been_sent_is_too_late_and_outlasts_its_deadline() {
    let cluster = start_cluster(1, 100).await;
    // The link stays connected, and so counts the hold as sent, although nothing arrives.
    cluster.run_text("admin set-link --silence-timeout-ms 600000").await;
    cluster.controller.cut(None, false).await.unwrap();
    let deadline = Timestamp::from_second(Timestamp::now().as_second()).unwrap();
    let sent = TransferRequest { deadline: Some(deadline), ..build_transfer(PAYER, PAYEE, 10) };
    cluster.send_transfer(&sent).await;
    cluster.run_text("admin set-link --silence-timeout-ms 1000").await;
    cut_link(&cluster).await;
    let expired = TransferRequest { deadline: Some(deadline), ..build_transfer(PAYER, PAYEE, 20) };
    let cancelled = build_transfer(PAYER, PAYEE, 30);
    cluster.send_transfer(&expired).await;
    cluster.send_transfer(&cancelled).await;
    assert_eq!(cluster.wait_until_final(&expired).await, (Refunded, Some(Reason::DeadlineExpired)));

    let error = cluster.run_failing(&format!("transfer cancel {} --bank 1", sent.id)).await;
    assert!(error.contains("Too late") && error.contains("may have been sent"), "{error}");
    let reply = cluster.run_json(&format!("transfer cancel {} --bank 1", cancelled.id)).await;
    assert_eq!([&reply["status"], &reply["reason"]], ["refunded", "cancelled"]);
    std::fs::write(cluster.get_directory().join("reply"), reply.to_string()).unwrap();
    let text = cluster.run_text("audit verify-receipt reply --trust-root trust-root.json").await;
    assert!(text.contains("refunded (cancelled)"), "{text}");
    assert_eq!(cluster.get_balances(PAYER).await, (90, 10));

    cluster.controller.heal(None, false).await.unwrap();
    assert_eq!(cluster.wait_until_final(&sent).await, (Refunded, Some(Reason::DeadlineExpired)));
    cluster.check_invariants().await;
}

#[tokio::test]
async fn cancellations_that_race_with_a_heal_and_a_leader_kill_decide_each_hold_once() {
    const HOLD_COUNT: u64 = 6000;
    let cluster = start_cluster(3, HOLD_COUNT).await;
    cut_link(&cluster).await;
    let requests: Vec<_> = (0..HOLD_COUNT).map(|_| build_transfer(PAYER, PAYEE, 1)).collect();
    let (bank, ids) =
        (cluster.get_owner(PAYER), Vec::from_iter(requests.iter().map(|request| request.id)));
    bank.send_transfers(&requests, ReceiptMode::Shared).await.unwrap();

    // Each batch has holds from all over the backlog. The last one follows the heal.
    let (batch_count, mut results) = (300, Vec::new());
    let cancel_batch = async |number| {
        let batch: Vec<_> = ids.iter().copied().skip(number).step_by(batch_count).collect();
        bank.cancel_transfers("sg", &batch, ReceiptMode::Shared).await.unwrap().results
    };
    results.extend(cancel_batch(0).await);
    let cancel_others = async {
        for number in 1..batch_count - 1 {
            results.extend(cancel_batch(number).await);
            tokio::time::sleep(Duration::from_millis(15)).await;
        }
    };
    let heal = async {
        cluster.controller.heal(None, false).await.unwrap();
        cluster.replace_leader("sg").await;
        wait_until("the backlog has drained", async || cluster.get_balances(PAYER).await.1 == 0)
            .await;
    };
    tokio::join!(cancel_others, heal);
    results.extend(cancel_batch(batch_count - 1).await);

    let transfers = bank.lookup_transfers("sg", &ids, None).await.unwrap().into_iter().flatten();
    let refunded: Vec<_> = transfers
        .filter(|transfer| transfer.status == Refunded)
        .map(|transfer| transfer.id)
        .collect();
    let mut cancelled_count = 0;
    for result in results {
        match result.into_result() {
            Ok(outcome) => {
                assert!(refunded.contains(&outcome.id), "{outcome:?}");
                cancelled_count += 1;
            }
            Err(problem) => assert_eq!(problem.code, ProblemCode::TooLate),
        }
    }
    assert_eq!(refunded.len() as u64, cancelled_count);
    assert!((1..HOLD_COUNT).contains(&cancelled_count));
    assert_eq!(cluster.get_balances(PAYER).await, (cancelled_count, 0));
    assert_eq!(cluster.get_balances(PAYEE).await, (HOLD_COUNT - cancelled_count, 0));
    let expected = json!([HOLD_COUNT, HOLD_COUNT - cancelled_count, cancelled_count, 0]);
    assert_eq!(replay_export(&cluster, "export").await, expected);
    cluster.check_invariants().await;
}

#[tokio::test]
async fn backlog_with_one_deadline_expires_once_across_a_leader_kill() {
    const HOLD_COUNT: u64 = 50_000;
    let cluster = start_cluster(3, HOLD_COUNT).await;
    cut_link(&cluster).await;
    let deadline = Some(Timestamp::from_second(Timestamp::now().as_second() + 5).unwrap());
    let build_request = |_| TransferRequest { deadline, ..build_transfer(PAYER, PAYEE, 1) };
    for _ in 0..HOLD_COUNT / 5000 {
        let requests = Vec::from_iter((0..5000).map(build_request));
        cluster.get_owner(PAYER).send_transfers(&requests, ReceiptMode::Shared).await.unwrap();
    }
    wait_until("the expiry has begun", async || cluster.get_balances(PAYER).await.0 > 0).await;
    cluster.replace_leader("sg").await;
    let is_refunded = async || cluster.get_balances(PAYER).await == (HOLD_COUNT, 0);
    wait_until("every hold has expired", is_refunded).await;

    cluster.controller.heal(None, false).await.unwrap();
    wait_for_mode(&cluster, LinkMode::Connected).await;
    assert_eq!(cluster.get_balances(PAYEE).await, (0, 0));
    assert_eq!(replay_export(&cluster, "export").await, json!([HOLD_COUNT, 0, HOLD_COUNT, 0]));
    cluster.check_invariants().await;
}

#[tokio::test]
async fn restored_region_cancels_nothing_until_the_destination_accepts_its_head() {
    let cluster = start_cluster(1, 100).await;
    cluster.wait_for_checkpoint("sg", |checkpoint| checkpoint.heads.contains_key("sg")).await;
    cut_link(&cluster).await;
    let old = build_transfer(PAYER, PAYEE, 10);
    cluster.send_transfer(&old).await;
    let replicas = [ReplicaName::new("sg", 0)];
    cluster.kill_replicas(&replicas).await;
    let config = "replicas/sg-0/server.toml";
    cluster.run_json(&format!("backup create backup --from-disk {config}")).await;
    crate::backup::restore_replicas(&cluster, "backup", &replicas).await;
    crate::backup::recover_with_loss(&cluster, "sg", "--skip-region fra").await;
    let error = cancel(&cluster, old.id).await.unwrap_err();
    assert!(error.has_code(ProblemCode::TooLate), "{error}");
    assert!(error.to_string().contains("has accepted its head"), "{error}");
    assert!(cluster.get_link("sg", "fra").await.needs_head_confirmation);
    let expected_line = "No hold from sg to fra is cancelled or expires";
    assert!(cluster.run_text("status").await.contains(expected_line));
    let message = format!(
        "<Document xmlns='urn:iso:std:iso:20022:tech:xsd:camt.056.001.08'><FIToFIPmtCxlReq>\
         <Assgnmt><Id>C</Id></Assgnmt><Undrlyg><TxInf><OrgnlClrSysRef>{}</OrgnlClrSysRef></TxInf>\
         </Undrlyg></FIToFIPmtCxlReq></Document>",
        old.id.simple()
    );
    let report = cluster.get_owner(PAYER).send_iso20022("sg", message).await.unwrap();
    let report = String::from_utf8_lossy(&report);
    assert!(report.contains("PTNA") && report.contains("after a restore"), "{report}");

    cluster.controller.heal(None, false).await.unwrap();
    // The lost blocks may have cancelled it, and its bank may have paid again.
    assert_eq!(cluster.wait_until_final(&old).await, (Refunded, Some(Reason::Cancelled)));
    assert_eq!(cluster.get_balances(PAYEE).await, (0, 0));
    wait_for_mode(&cluster, LinkMode::Connected).await;
    cut_link(&cluster).await;
    assert!(!cluster.run_text("status").await.contains(expected_line));
    let new = build_transfer(PAYER, PAYEE, 20);
    cluster.send_transfer(&new).await;
    assert_outcome(&cancel(&cluster, new.id).await.unwrap(), Refunded, Some(Reason::Cancelled));
    cluster.controller.heal(None, false).await.unwrap();
    cluster.check_invariants().await;
}

/// A second recovery, which loses nothing, replaces the first one's record before the link returns.
#[tokio::test]
async fn hold_whose_cancellation_a_restore_has_lost_is_not_credited_beside_its_replacement() {
    let cluster = start_cluster(3, 100).await;
    cluster.wait_for_checkpoint("sg", |checkpoint| checkpoint.heads.contains_key("sg")).await;
    cut_link(&cluster).await;
    let [cancelled, replacement] = [10, 10].map(|amount| build_transfer(PAYER, PAYEE, amount));
    cluster.send_transfer(&cancelled).await;
    crate::backup::back_up(&cluster).await;
    assert_outcome(
        &cancel(&cluster, cancelled.id).await.unwrap(),
        Refunded,
        Some(Reason::Cancelled),
    );
    let replicas = cluster.list_leader_first("sg").await;
    cluster.kill_replicas(&replicas).await;
    crate::backup::restore_and_recover(&cluster, "backup", &replicas).await;
    cluster.send_transfer(&replacement).await;

    cluster.kill_replicas(&replicas).await;
    replicas.iter().for_each(|replica| cluster.remove_watermark(replica));
    crate::backup::start_replicas(&cluster, &replicas[..2]).await;
    let options = format!("--without {}", replicas[2].index);
    let report = cluster.run_json(&crate::backup::format_recovery("sg", &options)).await;
    assert_eq!(report["may_have_lost_blocks"], false);
    cluster.controller.heal(None, false).await.unwrap();
    assert_eq!(cluster.wait_until_final(&cancelled).await, (Refunded, Some(Reason::Cancelled)));
    assert_eq!(cluster.wait_until_final(&replacement).await, (Settled, None));
    assert_eq!(cluster.get_balances(PAYEE).await, (10, 0));
}

/// The backlog fills a closed channel batch, and continues in the open one.
#[tokio::test]
async fn recovery_lists_exactly_the_holds_that_it_refunds() {
    let cluster = start_cluster(1, 1000).await;
    cluster.wait_for_checkpoint("sg", |checkpoint| checkpoint.heads.contains_key("sg")).await;
    let settled = build_transfer(PAYER, PAYEE, 7);
    cluster.send_transfer(&settled).await;
    assert_eq!(cluster.wait_until_final(&settled).await, (Settled, None));
    cut_link(&cluster).await;
    let mut backlog = Vec::from_iter((0..300).map(|_| build_transfer(PAYER, PAYEE, 1)));
    for transfer in &backlog {
        cluster.send_transfer(transfer).await;
    }
    let cancelled = backlog.remove(5);
    cancel(&cluster, cancelled.id).await.unwrap();
    crate::backup::back_up(&cluster).await;
    let replicas = cluster.list_leader_first("sg").await;
    cluster.kill_replicas(&replicas).await;
    let report = crate::backup::restore_and_recover(&cluster, "backup", &replicas).await;
    assert_eq!(report["refunded_count"], backlog.len(), "{report}");
    let path = report["refunded_file"].as_str().unwrap();
    assert!(path.ends_with("/refunded-holds-sg-1.json"), "{path}");
    let items: Vec<serde_json::Value> = zledger_config::read_json(path.as_ref()).unwrap();
    let select_fields =
        |item: &serde_json::Value| json!([item["id"], item["debit_account"], item["reason"]]);
    let expected = backlog.iter().map(|transfer| json!([transfer.id, PAYER, "cancelled"]));
    assert_eq!(Vec::from_iter(items.iter().map(select_fields)), Vec::from_iter(expected));

    cluster.controller.heal(None, false).await.unwrap();
    for transfer in &backlog {
        assert_eq!(cluster.wait_until_final(transfer).await, (Refunded, Some(Reason::Cancelled)));
    }
    assert_eq!(cluster.wait_until_final(&cancelled).await, (Refunded, Some(Reason::Cancelled)));
    assert_eq!(cluster.get_balances(PAYER).await, (993, 0));
    cluster.check_invariants().await;
}

async fn start_cluster(replica_count: u8, balance: u64) -> TestCluster {
    let cluster = TestCluster::start_with_options(&REGIONS, replica_count, |options| {
        options.link_settings.silence_timeout_ms = 1500;
    })
    .await;
    cluster.open_account(PAYER, balance).await;
    cluster.open_account(PAYEE, 0).await;
    wait_for_mode(&cluster, LinkMode::Connected).await;
    cluster.wait_for_checkpoint("sg", |_| true).await;
    cluster
}

async fn cut_link(cluster: &TestCluster) {
    cluster.controller.cut(None, false).await.unwrap();
    wait_for_mode(cluster, LinkMode::Autonomous).await;
}

async fn wait_for_mode(cluster: &TestCluster, mode: LinkMode) {
    let has_mode = async || cluster.get_link("sg", "fra").await.mode == mode;
    wait_until(&format!("the link is {mode}"), has_mode).await;
}

async fn cancel(cluster: &TestCluster, id: Uuid) -> Result<Outcome<Uuid>, Error> {
    cluster.get_owner(PAYER).cancel_transfer("sg", id).await
}

async fn list_open_holds(cluster: &TestCluster, to: Option<Timestamp>) -> Vec<Uuid> {
    let query = StatementQuery { to, ..StatementQuery::default() };
    let page = cluster.get_owner(PAYER).get_account_statement(&PAYER.into(), &query).await.unwrap();
    page.open_holds.iter().map(|hold| hold.id).collect()
}

/// Returns the auditor's counts of the sent, released, refunded and open holds from sg.
async fn replay_export(cluster: &TestCluster, directory: &str) -> serde_json::Value {
    cluster.run_text(&format!("audit export --cluster cluster.json --output {directory}")).await;
    let report =
        cluster.run_json(&format!("audit replay {directory} --trust-root trust-root.json")).await;
    let names = ["sent_count", "released_count", "refunded_count", "open_count"];
    json!(names.map(|name| &report["channels"][0][name]))
}
