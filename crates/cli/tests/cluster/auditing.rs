//! The auditor's commands find nothing in an honest cluster, whatever fails in it.

use std::path::Path;

use serde_json::{Value, json};
use zledger_audit::{decode_evidence, verify_proof_document};
use zledger_client::api::{
    OpenAccountRequest, OutcomeStatus, ReceiptMode, SupplyRequest, TransferRequest, TreeName, Uuid,
};
use zledger_types::encoding::Format;
use zledger_types::{BlockPage, Event, EventProof, RegionId, TransferProof};

use crate::proofs::wait_for_steps;
use crate::support::{BINARY, TestCluster, build_transfer, wait_for_value, wait_until};

const REGIONS: [&str; 3] = ["sg", "fra", "va"];
const WATCH: &str = "watch --cluster cluster.json --state watch.json --once --timeout 2";

/// Returns the last line of JSON, or `None` if the command could not complete its check.
async fn run_audit(directory: &Path, arguments: &str) -> Option<Value> {
    let mut zledger = tokio::process::Command::new(BINARY);
    zledger.current_dir(directory).arg("audit").args(arguments.split(' ')).arg("--json");
    let output = zledger.output().await.unwrap();
    let stderr = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success() || stderr.contains("answer"), "{arguments}: {stderr}");
    let stdout = String::from_utf8(output.stdout).unwrap();
    output.status.success().then(|| serde_json::from_str(stdout.lines().last().unwrap()).unwrap())
}

async fn wait_for_audit(
    cluster: &TestCluster,
    arguments: &str,
    is_done: impl Fn(&Value) -> bool,
) -> Value {
    let directory = cluster.controller.get_directory();
    wait_for_value(arguments, async || run_audit(directory, arguments).await.filter(&is_done)).await
}

/// Sends a local transfer, a credit and a refusal, and waits until the watcher has pinned them
/// under a certified head. Then it checks all receipts so far.
async fn send_and_audit(cluster: &TestCluster, replies: &mut String) {
    let mut height = 0;
    for payee in ["sg:1:2", "fra:2:1", "va:2:9"] {
        let outcome = cluster.send_transfer(&build_transfer("sg:1:1", payee, 1)).await;
        assert_ne!(outcome.status, OutcomeStatus::Rejected);
        height = outcome.position.height;
        *replies += &format!("{}\n", json!(outcome));
    }
    wait_for_audit(cluster, WATCH, |value| {
        value["regions"]["sg"]["certified_height"].as_u64() >= Some(height)
    })
    .await;
    std::fs::write(cluster.controller.get_directory().join("replies"), &replies).unwrap();
    let command = "verify-receipt replies --trust-root trust-root.json --cluster cluster.json";
    wait_for_audit(cluster, &format!("{command} --credential bank-1"), |_| true).await;
}

#[tokio::test]
async fn honest_cluster_has_no_finding_under_faults() {
    let cluster = TestCluster::start(&REGIONS, 3).await;
    let (controller, mut replies) = (&cluster.controller, String::new());
    for (account, balance) in [("sg:1:1", 1000), ("sg:1:2", 0), ("fra:2:1", 0)] {
        cluster.open_account(account, balance).await;
    }
    send_and_audit(&cluster, &mut replies).await;

    // A deposed leader is asked as soon as it wakes, while its state is stale.
    let leader = cluster.wait_for_leader("sg", None).await;
    controller.save_disk(&leader).await.unwrap();
    controller.pause(&leader).await.unwrap();
    send_and_audit(&cluster, &mut replies).await;
    controller.resume(&leader).await.unwrap();
    wait_for_audit(&cluster, WATCH, |value| value["regions"]["sg"]["replica_count"] == 3).await;

    controller.cut(None, false).await.unwrap();
    send_and_audit(&cluster, &mut replies).await;
    controller.restore_disk(&leader).await.unwrap();
    wait_for_audit(&cluster, WATCH, |value| value["regions"]["sg"]["replica_count"] == 3).await;

    let (export, replay) = (
        "export --cluster cluster.json --output export",
        "replay export --trust-root trust-root.json",
    );
    wait_for_audit(&cluster, export, |_| true).await;
    let report = wait_for_audit(&cluster, replay, |_| true).await;
    assert!(report["channels"][0]["open_count"].as_u64() > Some(0), "{report}");

    controller.heal(None, false).await.unwrap();
    cluster.replace_leader("fra").await;
    cluster.settle_transfer("sg:1:1", "fra:2:1", 1).await;
    let checkpoint = report["checkpoint"].as_u64();
    wait_for_audit(&cluster, WATCH, |value| value["checkpoint"].as_u64() > checkpoint).await;
    wait_for_audit(&cluster, export, |_| true).await;
    let report = wait_for_audit(&cluster, replay, |_| true).await;
    assert_eq!(report["channels"][0]["released_count"], 4, "{report}");
    cluster.check_invariants().await;
}

/// Each recorded head has a row for every currency, and yet counts as one item of a page.
#[tokio::test]
async fn page_of_blocks_is_bounded_in_bytes() {
    let cluster = TestCluster::start(&REGIONS[..2], 1).await;
    let [bank, treasury, auditor] =
        ["bank-1", "treasury", "auditor"].map(|it| cluster.get_client(it));
    let rows = include_str!("../../../../docs/currencies.csv").lines().skip(1);
    for (number, row) in (100..).zip(rows) {
        let (account, currency, amount) = (format!("fra:1:{number}"), &row[..3], 1_000_000_000);
        let opening = OpenAccountRequest { id: (&*account).into(), currency: currency.into() };
        bank.open_account(&opening).await.unwrap();
        let issuance = SupplyRequest {
            id: Uuid::new_v4(),
            account: opening.id,
            amount: amount.to_string().into(),
            currency: currency.into(),
            reference: None,
        };
        treasury.issue_money(&issuance).await.unwrap();
        let transfer = build_transfer(&account, "sg:1:404", amount);
        cluster.send_transfer(&TransferRequest { currency: currency.into(), ..transfer }).await;
    }
    cluster.open_account("fra:1:1", 1_000_000).await;
    wait_until("the history of sg exceeds one page", async || {
        for _ in 0..100 {
            cluster.send_transfer(&build_transfer("fra:1:1", "sg:1:404", 1)).await;
        }
        let height = auditor.get_status("sg").await.unwrap().height;
        let page = auditor.get_page("sg", TreeName::Blocks, 1, height).await.unwrap();
        assert!(page.len() < 3 << 19, "the page has {} bytes", page.len());
        (BlockPage::decode(&page).unwrap().0.len() as u64) < height
    })
    .await;
}

/// A proof has every region's head, whose sums a bank gets only as a commitment.
#[tokio::test]
async fn proof_hides_the_amount_of_a_transfer_of_another_bank() {
    const AMOUNT: u64 = 4711;
    let cluster = TestCluster::start(&REGIONS[..2], 1).await;
    for (account, balance) in [("sg:1:1", 1), ("sg:1:2", 0), ("fra:2:1", AMOUNT), ("sg:2:1", 0)] {
        cluster.open_account(account, balance).await;
    }
    let own_transfer = build_transfer("sg:1:1", "sg:1:2", 1);
    cluster.send_transfer(&own_transfer).await;
    let read_sent_sum = async |credential: &str| {
        let document = wait_for_value("the transfer has a proof", async || {
            cluster
                .get_client(credential)
                .get_proof("sg", own_transfer.id, Some(1), None)
                .await
                .ok()
        });
        let document = document.await;
        let proven = verify_proof_document(&document, document.root.parse().unwrap()).unwrap();
        assert_eq!(proven.are_sums_concealed, credential == "bank-1");
        let proof: TransferProof = decode_evidence(&document.proof).unwrap();
        let channel = proof.checkpoint.cut.get_channel(RegionId(1), RegionId(0));
        channel.iter().flat_map(|it| it.flows.values()).map(|it| it.sent.amount).sum::<u128>()
    };
    let earlier_sum = read_sent_sum("bank-1").await;
    let outcome = cluster.send_transfer(&build_transfer("fra:2:1", "sg:2:1", AMOUNT)).await;
    let height = outcome.position.height;
    cluster
        .wait_for_checkpoint("sg", |it| {
            it.heads.get("fra").is_some_and(|head| head.height >= height)
        })
        .await;
    assert_ne!(
        read_sent_sum("bank-1").await - earlier_sum,
        u128::from(AMOUNT),
        "the proofs reveal the amount"
    );
    assert_eq!(read_sent_sum("auditor").await, u128::from(AMOUNT));
}

#[tokio::test]
async fn drained_decisions_share_a_leaf_and_have_valid_evidence_before_and_after_a_restart() {
    let cluster = TestCluster::start(&REGIONS, 1).await;
    cluster.open_account("sg:1:1", 1000).await;
    cluster.open_account("fra:2:1", 0).await;
    cluster.controller.cut(None, false).await.unwrap();
    let payees = (0..300).map(|index| if index % 7 == 0 { "fra:2:9" } else { "fra:2:1" });
    let requests = Vec::from_iter(payees.map(|payee| build_transfer("sg:1:1", payee, 1)));
    let client = cluster.get_client("bank-1");
    client.send_transfers(&requests, ReceiptMode::Shared).await.unwrap();
    cluster.controller.heal(None, false).await.unwrap();
    wait_for_steps(&cluster, "sg", &requests[299], 3).await;

    for _ in 0..2 {
        let mut replies = String::new();
        for request in [&requests[70], &requests[71]] {
            let number = wait_for_steps(&cluster, "fra", request, 3).await.checkpoint;
            let document = client.get_proof("fra", request.id, None, Some(number)).await.unwrap();
            let proof: TransferProof = decode_evidence(&document.proof).unwrap();
            let has_batch_proof = |step: &EventProof| {
                matches!(step.event, Event::Decision { batch_proof: Some(_), .. })
            };
            assert!(proof.steps.iter().any(has_batch_proof));
            let reply = client.get_transfer("fra", request.id, None).await.unwrap();
            replies += &format!("{}\n", json!(reply));
        }
        std::fs::write(cluster.controller.get_directory().join("replies"), replies).unwrap();
        for command in [
            "verify-receipt replies --trust-root trust-root.json",
            "export --cluster cluster.json --output export",
            "replay export --trust-root trust-root.json",
        ] {
            wait_for_audit(&cluster, command, |_| true).await;
        }
        cluster.restart_replicas(&cluster.topology.list_region_replicas("fra")).await;
    }
    cluster.check_invariants().await;
}
