//! The readmission of a region that the others have stopped for a rollback or a fork.

use zledger_client::api::{Checkpoint, OutcomeStatus, TransferRequest};

use super::back_up;
use super::drill::{
    APPROVE, REQUEST, WATCH, audit_epoch, readmit_region, reconcile, write_unchecked_request,
};
use crate::support::{TestCluster, build_transfer, wait_until};

const FROM_DISK: &str = "--from-disk replicas/sg-0/server.toml";
const REGIONS: [&str; 3] = ["sg", "fra", "va"];

/// Backs up `sg`, settles more transfers, and runs the `dev` command `fault`. Returns once `sg` is
/// stopped, with a transfer that `va` holds for it.
async fn raise_alarm(fault: &str) -> (TestCluster, TransferRequest) {
    let cluster = TestCluster::start_without_detours(&REGIONS, 1).await;
    for region in REGIONS {
        cluster.open_account(&format!("{region}:1:1"), 1000).await;
    }
    // A backup from a disk needs one of its heads in its checkpoints, also once it is shortened.
    for _ in 0..2 {
        let height = cluster.get_newest_status("sg").await.height;
        let is_covered = |checkpoint: &Checkpoint| {
            checkpoint.heads.get("sg").is_some_and(|head| head.height >= height)
        };
        cluster.wait_for_checkpoint("sg", is_covered).await;
    }
    back_up(&cluster).await;
    let replicas = cluster.topology.list_region_replicas("sg");
    cluster.controller.save_disk(&replicas[0]).await.unwrap();
    cluster.settle_transfer("sg:1:1", "fra:1:1", 300).await;
    cluster.settle_transfer("fra:1:1", "sg:1:1", 70).await;
    reconcile(&cluster).await;
    cluster.run_json(&format!("{WATCH} before.json")).await;
    cluster.controller.cut(Some(["sg", "va"]), false).await.unwrap();
    let held = build_transfer("va:1:1", "sg:1:1", 40);
    assert_eq!(cluster.send_transfer(&held).await.status, OutcomeStatus::Held);

    cluster.run_text(fault).await;
    for region in REGIONS {
        wait_until("the region has the alarm", async || {
            let status = cluster.get_client("operator").get_status(region).await;
            status.is_ok_and(|status| !status.alarms.is_empty())
        })
        .await;
    }
    cluster.controller.heal(None, false).await.unwrap();
    cluster.run_failing(&format!("{WATCH} before.json")).await;
    cluster.kill_replicas(&replicas).await;
    (cluster, held)
}

async fn assert_recovered(cluster: TestCluster, held: &TransferRequest, epoch: u32) {
    assert_eq!(cluster.wait_until_final(held).await, (OutcomeStatus::Settled, None));
    for peer in ["fra:1:1", "va:1:1"] {
        cluster.settle_transfer("sg:1:1", peer, 1).await;
        cluster.settle_transfer(peer, "sg:1:1", 1).await;
    }
    for (region, balance) in REGIONS.into_iter().zip([810, 1230, 960]) {
        assert_eq!(cluster.get_balances(&format!("{region}:1:1")).await, (balance, 0));
        assert_eq!(cluster.get_newest_status(region).await.alarms, []);
    }
    reconcile(&cluster).await;
    audit_epoch(&cluster, epoch).await;
    cluster.check_invariants().await;
}

#[tokio::test]
async fn rolled_back_region_is_readmitted_from_its_backup() {
    let (cluster, held) = raise_alarm("dev restore-region --dir . sg").await;
    readmit_region(&cluster, "deliver").await;
    assert_recovered(cluster, &held, 1).await;
}

/// The disk continues from the rollback, with blocks at heights that its peers know otherwise.
#[tokio::test]
async fn rolled_back_region_is_readmitted_from_the_common_prefix_of_its_disk() {
    let (cluster, held) = raise_alarm("dev restore-region --dir . sg").await;
    let replace_backup = async |arguments: &str| {
        std::fs::remove_dir_all(cluster.get_directory().join("backup")).unwrap();
        cluster.run_json(&format!("backup create backup {FROM_DISK}{arguments}")).await;
    };
    replace_backup("").await;
    let early_refusal = cluster.run_failing(REQUEST).await;
    assert!(early_refusal.contains("--last-height "), "{early_refusal}");
    assert!(!cluster.get_directory().join("backup/readmission-request.json").exists());
    write_unchecked_request(&cluster).await;
    cluster.run_json(APPROVE).await;
    let refusal = cluster.run_failing(super::drill::READMIT).await;
    let (_, height) = refusal.split_once("--last-height ").expect(&refusal);
    replace_backup(&format!(" --last-height {}", height.split_once('`').unwrap().0)).await;
    readmit_region(&cluster, "deliver").await;
    assert_recovered(cluster, &held, 2).await;
}

#[tokio::test]
async fn forked_region_is_readmitted_only_from_a_backup_that_precedes_the_fork() {
    let (cluster, held) = raise_alarm("dev tamper --dir . sg --alteration edit --rehash").await;
    cluster.run_json(&format!("backup create forked {FROM_DISK}")).await;
    let refusal = cluster.run_failing("backup request-readmission forked --attestation no").await;
    assert!(refusal.contains("not the ones that the region signed"), "{refusal}");
    readmit_region(&cluster, "deliver").await;
    assert_recovered(cluster, &held, 1).await;
}
