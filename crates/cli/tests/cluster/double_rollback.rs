//! A region of seven reboots with two restored disks, and three that missed the last transfers.

use futures_util::future::join_all;
use zledger_client::api::OutcomeStatus::Settled;
use zledger_client::api::TransferRequest;
use zledger_testbed::{ReplicaName, get_default_link_conditions};

use crate::support::{TIMEOUT, TestCluster, build_transfer, wait_for_value, wait_until};

const PAYER: &str = "sg:1:1";
const BALANCE: u64 = 500;

/// Spends the payer's balance on replicas 0 to 3, and reboots the region. It returns the replicas
/// and the transfers while 2 to 6 run, which have none of the transfers.
async fn reboot_with_two_old_disks(
    cluster: &TestCluster,
) -> (Vec<ReplicaName>, [TransferRequest; 2]) {
    let (controller, replicas) = (&cluster.controller, cluster.topology.list_region_replicas("sg"));
    cluster.open_account(PAYER, BALANCE).await;
    cluster.open_account("sg:1:2", 0).await;
    cluster.open_account("fra:1:2", 0).await;
    for replica in &replicas[2..4] {
        controller.save_disk(replica).await.unwrap();
    }
    cluster.kill_replicas(&replicas[4..]).await;
    let transfers =
        [build_transfer(PAYER, "sg:1:2", 200), build_transfer(PAYER, "fra:1:2", BALANCE - 200)];
    for transfer in &transfers {
        cluster.send_transfer(transfer).await;
        assert_eq!(cluster.wait_until_final(transfer).await, (Settled, None));
    }
    cluster.kill_replicas(&replicas[..4]).await;
    replicas.iter().for_each(|replica| cluster.remove_watermark(replica));
    for replica in &replicas[2..4] {
        controller.restore_disk(replica).await.unwrap();
    }
    for replica in &replicas[4..] {
        controller.restart(replica).await.unwrap();
    }
    (replicas, transfers)
}

async fn start_cluster() -> TestCluster {
    TestCluster::start_two_regions(get_default_link_conditions("sg", "fra"), |_| {}).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn region_waits_for_the_current_disks_and_loses_nothing() {
    let cluster = start_cluster().await;
    let (replicas, transfers) = reboot_with_two_old_disks(&cluster).await;
    wait_until("the five wait for the other voters", async || {
        let status = cluster.get_replica_status(&replicas[4]).await;
        status
            .and_then(|status| status.waiting_for)
            .is_some_and(|cause| cause.contains("voters [0, 1]"))
    })
    .await;
    let restarts = replicas[..2].iter().map(|replica| cluster.controller.restart(replica));
    join_all(restarts).await.into_iter().for_each(Result::unwrap);
    for replica in &replicas {
        cluster.controller.wait_until_ready(replica, TIMEOUT).await.unwrap();
        let recorded = cluster.lookup_transfers(replica, &transfers).await;
        assert!(recorded.iter().all(|transfer| transfer.status == Settled), "{replica}");
    }
    assert_eq!(cluster.get_balances(PAYER).await, (0, 0));
    cluster.settle_transfer("fra:1:2", PAYER, 1).await;
    cluster.check_invariants().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn region_that_resumed_without_them_accepts_no_write_and_they_keep_their_logs() {
    let cluster = start_cluster().await;
    let (replicas, _) = reboot_with_two_old_disks(&cluster).await;
    // The client is already waiting when the five elect a leader.
    let client = cluster.get_client("bank-1").with_retries(false);
    let double_spend = build_transfer(PAYER, "sg:1:2", BALANCE);
    wait_until("the write is refused for good", async || {
        let error = client.send_transfer(&double_spend).await.expect_err("the money is spent");
        error.to_string().contains("alarm about its own history")
    })
    .await;

    for replica in &replicas[..2] {
        cluster.controller.restart(replica).await.unwrap();
        let reason = wait_for_value("the late replica is quarantined", async || {
            let reason = cluster.get_replica_status(replica).await?.waiting_for;
            reason.filter(|reason| reason.starts_with("an operator"))
        })
        .await;
        assert!(reason.contains("Keep its data directory"), "{reason}");
        assert!(!reason.contains("--format"), "{reason}");
    }
}
