//! The auditor's commands find nothing in an honest cluster, whatever fails in it.

use std::path::Path;

use serde_json::{Value, json};
use zledger_client::api::OutcomeStatus;

use crate::support::{BINARY, TestCluster, build_transfer, wait_for_value};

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
