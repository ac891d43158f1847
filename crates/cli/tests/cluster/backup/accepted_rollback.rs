//! The writes of a region that has an alarm about its own history.

use std::fs;

use zledger_client::api::OutcomeStatus::{Refunded, Rejected, Settled};
use zledger_client::api::Reason;
use zledger_testbed::ReplicaName;

use super::{assert_refusal, back_up, lose_region, restore_single_replica};
use crate::membership::save_proof;
use crate::support::{TestCluster, build_transfer, wait_until};

const RESUME: &str = "admin resume-local-writes --region sg";
const OPENING: &str = "account open sg:2:1 JPY";

async fn roll_back_region() -> (TestCluster, Vec<ReplicaName>) {
    let (cluster, replicas) = lose_region(1).await;
    cluster.run_json("backup check backup --accept-rollback").await;
    restore_single_replica(&cluster).await;
    wait_until("sg has an alarm about itself", async || {
        !cluster.get_newest_status("sg").await.alarms.is_empty()
    })
    .await;
    (cluster, replicas)
}

async fn assert_stopped(cluster: &TestCluster, command: &str) {
    assert_refusal(cluster, command, "alarm about its own history").await;
}

#[tokio::test]
async fn operator_freezes_an_account_before_local_writes_resume() {
    let (cluster, _) = roll_back_region().await;
    assert_stopped(&cluster, "account freeze sg:1:1").await;
    cluster.run_text("account freeze sg:1:1 --credential operator").await;
    cluster.run_text(RESUME).await;
    cluster.run_text(OPENING).await;
    let outcome = cluster.send_transfer(&build_transfer("sg:1:1", "sg:2:1", 90)).await;
    assert_eq!(outcome.status, Rejected);
}

#[tokio::test]
async fn resumed_writes_stop_after_each_possible_loss() {
    let (cluster, replicas) = roll_back_region().await;
    cluster.run_text(RESUME).await;
    fs::remove_dir_all(cluster.get_directory().join("backup")).unwrap();
    back_up(&cluster).await;
    cluster.restart_replicas(&replicas).await;
    cluster.run_text(OPENING).await;

    cluster.kill_replicas(&replicas).await;
    cluster.run_json("backup check backup --accept-rollback").await;
    restore_single_replica(&cluster).await;
    assert_stopped(&cluster, OPENING).await;
    cluster.run_text(RESUME).await;
    cluster.run_text(OPENING).await;

    // After a reboot, nothing shows that the disk is not an old copy.
    cluster.kill_replicas(&replicas).await;
    cluster.remove_marker(&replicas[0]);
    cluster.restart_replicas(&replicas).await;
    assert_stopped(&cluster, OPENING).await;
}

#[tokio::test]
async fn holds_of_the_stopped_channels_end_once_local_writes_resume() {
    let cluster = TestCluster::start(&["sg", "fra", "va"], 1).await;
    cluster.open_account("sg:1:1", 100).await;
    cluster.open_account("fra:1:1", 100).await;
    cluster.controller.cut(Some(["sg", "fra"]), false).await.unwrap();
    let outgoing = build_transfer("sg:1:1", "fra:1:1", 10);
    cluster.send_transfer(&outgoing).await;
    back_up(&cluster).await;
    cluster.controller.heal(None, false).await.unwrap();
    cluster.wait_until_final(&outgoing).await;
    let height = cluster.get_newest_status("sg").await.height;
    cluster
        .wait_for_checkpoint("fra", |it| it.heads.get("sg").is_some_and(|it| it.height > height))
        .await;
    cluster.kill_replicas(&[ReplicaName::new("sg", 0)]).await;
    let incoming = build_transfer("fra:1:1", "sg:1:1", 40);
    cluster.send_transfer(&incoming).await;
    cluster.run_json("backup check backup --accept-rollback").await;
    restore_single_replica(&cluster).await;

    assert_eq!(cluster.wait_until_final(&outgoing).await, (Settled, None));
    let expected = format!("from fra to sg: count 1, 40 JPY, oldest {}", incoming.id);
    assert_refusal(&cluster, "reconcile --region fra", &expected).await;
    cluster.run_text(RESUME).await;
    assert_eq!(cluster.wait_until_final(&incoming).await, (Refunded, Some(Reason::ChannelStopped)));
    assert_eq!(cluster.get_balances("sg:1:1").await, (90, 0));
    assert_eq!(cluster.get_balances("fra:1:1").await, (110, 0));

    let height = cluster.get_newest_status("fra").await.height;
    cluster
        .wait_for_checkpoint("fra", |it| it.heads.get("fra").is_some_and(|it| it.height > height))
        .await;
    let root = save_proof(&cluster, &incoming).await;
    let report = cluster.run_text(&format!("audit verify-proof proof.json --root {root}")).await;
    assert!(report.contains("refunded"), "{report}");
    let report = cluster.run_failing("reconcile --region fra").await;
    let (_, failures) = report.split_once("does not reconcile:\n").unwrap();
    assert!(failures.lines().all(|line| line.contains("ALARM")), "{failures}");
    // The auditor reports an alarm only after each region's blocks have passed by themselves.
    cluster.run_json("audit export --output export").await;
    let finding = cluster.run_failing("audit replay export --trust-root trust-root.json").await;
    assert!(finding.contains("cannot be on one chain") || finding.contains("alarm"), "{finding}");
}

#[tokio::test]
async fn restarted_region_awaits_no_clock_sample_over_stopped_channels() {
    let (cluster, replicas) = roll_back_region().await;
    cluster.restart_replicas(&replicas).await;
    cluster.run_text(RESUME).await;
    assert!(!cluster.get_newest_status("sg").await.clock.unwrap().is_unconfirmed);
}
