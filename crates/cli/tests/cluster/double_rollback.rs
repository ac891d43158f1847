//! A region reboots with several restored disks.

use std::time::Duration;

use futures_util::future::join_all;
use zledger_client::Error;
use zledger_client::api::OutcomeStatus::Settled;
use zledger_client::api::TransferRequest;
use zledger_testbed::{ReplicaName, get_default_link_conditions};

use crate::backup::{format_recovery, recover_with_loss};
use crate::support::{TIMEOUT, TestCluster, build_transfer, wait_for_value, wait_until};

const PAYER: &str = "sg:1:1";
const BALANCE: u64 = 500;
/// Longer than an election and than the wait for the other regions.
const REFUSAL_DURATION: Duration = Duration::from_secs(16);

/// What a rollback includes.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Rollback {
    DataDirectory,
    /// Also the commit index beside the key, so nothing on the host shows the rollback.
    Machine,
}

async fn restore_disk(cluster: &TestCluster, replica: &ReplicaName, rollback: Rollback) {
    if rollback == Rollback::Machine {
        cluster.remove_commit_record(replica);
    }
    cluster.controller.restore_disk(replica).await.unwrap();
}

/// Spends the payer's balance on replicas 0 to 3, and reboots the region. It returns the replicas
/// and the transfers while 2 to 6 run, which have none of the transfers.
async fn reboot_with_two_old_disks(
    cluster: &TestCluster,
    rollback: Rollback,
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
        restore_disk(cluster, replica, rollback).await;
    }
    for replica in &replicas[4..] {
        controller.restart(replica).await.unwrap();
    }
    (replicas, transfers)
}

/// Asserts that `replica` answers no read, and names the missing `voters` and the way on.
async fn assert_waits_for_voters(cluster: &TestCluster, replica: &ReplicaName, voters: &str) {
    let client = cluster.pin_client("bank-1", replica).with_retries(true);
    let read = client.with_timeout(REFUSAL_DURATION).get_account(&PAYER.into()).await;
    assert!(matches!(read, Err(Error::Unavailable(_))), "{read:?}");
    wait_until("the replica names the missing voters", async || {
        let reason = cluster.get_replica_status(replica).await.and_then(|it| it.waiting_for);
        reason.is_some_and(|it| {
            it.contains(&format!("voters {voters}")) && it.contains("region recover")
        })
    })
    .await;
}

async fn start_cluster() -> TestCluster {
    TestCluster::start_two_regions(get_default_link_conditions("sg", "fra"), |_| {}).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn region_waits_for_the_current_disks_and_loses_nothing() {
    check_wait_for_current_disks(Rollback::DataDirectory).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn region_with_undetected_rollbacks_waits_for_the_current_disks_and_loses_nothing() {
    check_wait_for_current_disks(Rollback::Machine).await;
}

async fn check_wait_for_current_disks(rollback: Rollback) {
    let cluster = start_cluster().await;
    let (replicas, transfers) = reboot_with_two_old_disks(&cluster, rollback).await;
    assert_waits_for_voters(&cluster, &replicas[4], "[0, 1]").await;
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
async fn region_that_is_recovered_from_old_disks_accepts_no_write_and_late_disks_keep_their_logs() {
    check_recovery_from_old_disks(Rollback::DataDirectory).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn region_that_is_recovered_from_undetected_rollbacks_accepts_no_write() {
    check_recovery_from_old_disks(Rollback::Machine).await;
}

async fn check_recovery_from_old_disks(rollback: Rollback) {
    let cluster = start_cluster().await;
    let (replicas, _) = reboot_with_two_old_disks(&cluster, rollback).await;
    cluster.kill_replicas(&replicas[6..]).await;
    let recovery = format_recovery("sg", "--without 0,1,6");
    let refusal = cluster.run_failing(&recovery).await;
    assert!(refusal.contains("fra has seen height"), "{refusal}");
    // Only the other region knows of the loss, or else the commit indexes beside the keys.
    let is_detected = refusal.contains("has recorded height");
    assert_eq!(is_detected, matches!(rollback, Rollback::DataDirectory), "{refusal}");
    recover_with_loss(&cluster, "sg", "--without 0,1,6").await;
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

#[tokio::test]
async fn disk_from_before_the_growth_of_its_region_waits_for_the_added_voters() {
    check_grown_region(Some(Rollback::DataDirectory)).await;
}

#[tokio::test]
async fn undetected_disk_from_before_the_growth_of_its_region_waits_for_the_added_voters() {
    check_grown_region(Some(Rollback::Machine)).await;
}

#[tokio::test]
async fn initial_voter_that_is_formatted_as_new_waits_for_the_added_voters() {
    check_grown_region(None).await;
}

/// Without a `rollback`, the initial voter is formatted as new.
async fn check_grown_region(rollback: Option<Rollback>) {
    let cluster =
        TestCluster::start_with_options(&["sg"], 1, |it| it.topology.spare_count = 2).await;
    let (controller, replicas) =
        (&cluster.controller, [0, 1, 2].map(|it| ReplicaName::new("sg", it)));
    cluster.open_account(PAYER, BALANCE).await;
    cluster.open_account("sg:1:2", 0).await;
    controller.save_disk(&replicas[0]).await.unwrap();
    for spare in &controller.get_status().await.unwrap().replicas[1..] {
        cluster.run_text(&format!("admin add-replica sg {}", spare.url)).await;
    }
    cluster.settle_transfer(PAYER, "sg:1:2", BALANCE).await;
    let config = cluster.load_config(&replicas[0]);
    let genesis = zledger_config::load_trust_root(&config.trust_root).unwrap();
    wait_until("the first host has recorded all voters", async || {
        let sets = zledger_config::ListingRecord::load(&config, &genesis).unwrap().member_sets;
        sets.last().is_some_and(|it| it.set.list_voters().count() == replicas.len())
    })
    .await;
    cluster.kill_replicas(&replicas).await;
    if let Some(rollback) = rollback {
        cluster.remove_watermark(&replicas[0]);
        restore_disk(&cluster, &replicas[0], rollback).await;
    } else {
        std::fs::remove_dir_all(&config.data_directory).unwrap();
        cluster.run_text("server --config replicas/sg-0/server.toml --format new").await;
        controller.restart(&replicas[0]).await.unwrap();
    }
    assert_waits_for_voters(&cluster, &replicas[0], "[1, 2]").await;

    cluster.restart_replicas(&replicas[1..]).await;
    controller.wait_until_ready(&replicas[0], TIMEOUT).await.unwrap();
    assert_eq!(cluster.get_balances(PAYER).await, (0, 0));
}

/// Settles a transfer after every data directory of a lone region was saved.
async fn settle_after_saving_disks() -> TestCluster {
    let cluster = TestCluster::start(&["sg"], 3).await;
    cluster.open_account(PAYER, BALANCE).await;
    cluster.open_account("sg:1:2", 0).await;
    for replica in cluster.topology.list_replicas() {
        cluster.controller.save_disk(&replica).await.unwrap();
    }
    cluster.settle_transfer(PAYER, "sg:1:2", BALANCE).await;
    cluster
}

#[tokio::test]
async fn rollback_of_every_disk_loses_no_transfer() {
    let cluster = settle_after_saving_disks().await;
    let replicas = cluster.topology.list_region_replicas("sg");
    let height = cluster.get_newest_status("sg").await.height;
    wait_until("every host has recorded the transfer's commit", async || {
        replicas.iter().all(|replica| cluster.read_recorded_index(replica) >= height)
    })
    .await;
    cluster.kill_replicas(&replicas).await;
    let directories =
        Vec::from_iter(replicas.iter().map(|it| cluster.load_config(it).data_directory));
    for (replica, directory) in replicas.iter().zip(&directories) {
        std::fs::rename(directory, directory.with_extension("current")).unwrap();
        cluster.remove_watermark(replica);
        cluster.controller.restore_disk(replica).await.unwrap();
    }
    for replica in &replicas {
        let status = wait_for_value("the replica refuses all three logs", async || {
            let status = cluster.get_replica_status(replica).await?;
            status
                .waiting_for
                .as_ref()?
                .contains("a candidate with the committed index")
                .then_some(status)
        })
        .await;
        assert!(status.storage.last_damage.unwrap().contains("older copy"));
        assert_eq!(status.storage.is_key_on_data_volume, Some(true));
    }
    let client = cluster.get_client("bank-1").with_timeout(REFUSAL_DURATION);
    let read = client.get_account(&PAYER.into()).await;
    assert!(matches!(read, Err(Error::Unavailable(_))), "{read:?}");

    cluster.kill_replicas(&replicas).await;
    for (replica, directory) in replicas.iter().zip(&directories) {
        std::fs::remove_dir_all(directory).unwrap();
        std::fs::rename(directory.with_extension("current"), directory).unwrap();
        cluster.remove_watermark(replica);
    }
    cluster.restart_replicas(&replicas).await;
    assert_eq!(cluster.get_balances(PAYER).await, (0, 0), "the settled transfer is lost");
}

/// Outside the fault model: no other disk or region has seen the lost blocks.
#[tokio::test]
#[should_panic(expected = "the settled transfer is lost")]
async fn rollback_of_every_whole_machine_loses_no_transfer() {
    let cluster = settle_after_saving_disks().await;
    cluster.controller.restore_region("sg").await.unwrap();
    assert_eq!(cluster.get_balances(PAYER).await, (0, 0), "the settled transfer is lost");
}
