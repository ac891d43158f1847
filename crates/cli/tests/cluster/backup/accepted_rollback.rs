//! The writes of a region that has an alarm about its own history.

use std::fs;

use zledger_client::api::OutcomeStatus::Rejected;
use zledger_testbed::ReplicaName;

use super::{assert_refusal, back_up, lose_region, restore_single_replica};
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
