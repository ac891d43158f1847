//! An operator who passes the wrong log to a readmission or a recovery.

use std::fs;

use serde_json::{Value, json};
use zledger_client::api::OutcomeStatus::{Held, Settled};
use zledger_testbed::ReplicaName;

use super::drill::{
    APPROVE, READMIT, REQUEST, lose_disks, readmit_region, reconcile, restore_region,
};
use super::{
    VERIFY, assert_refusal, back_up, back_up_region, erase_disk, format_recovery, format_restore,
    restore_and_recover, restore_replicas,
};
use crate::support::{TestCluster, build_transfer, wait_for_value};

const DELIVER: &str = "--indeterminate deliver --justification test";

async fn start_cluster(regions: &[&str]) -> TestCluster {
    let cluster = TestCluster::start(regions, 1).await;
    for account in ["sg:1:1", "sg:1:2", "fra:1:1", "fra:1:2"] {
        cluster.open_account(account, 100).await;
    }
    cluster
}

async fn assert_balances(cluster: &TestCluster, expected: [u64; 4]) {
    reconcile(cluster).await;
    for (account, balance) in ["sg:1:1", "sg:1:2", "fra:1:1", "fra:1:2"].into_iter().zip(expected) {
        assert_eq!(cluster.get_balances(account).await, (balance, 0), "{account}");
    }
}

/// Returns `command` with `directory` in place of the directory `backup`.
fn select_directory(command: &str, directory: &str) -> String {
    command.replace(" backup", &format!(" {directory}"))
}

/// Restores `sg` from `directory`, and requires that no option recovers it. Stops it again.
async fn assert_recovery_refused(cluster: &TestCluster, directory: &str, expected_cause: &str) {
    let replicas = [ReplicaName::new("sg", 0)];
    let restore = select_directory(&format_restore(&replicas[0]), directory);
    let height = cluster.run_json(&restore).await["last_height"].take();
    restore_replicas(cluster, directory, &replicas).await;
    let recover = format_recovery("sg", &format!("--accept-loss-above {height} --accept-alarm"));
    assert_refusal(cluster, &recover, expected_cause).await;
    assert_eq!(cluster.get_replica_status(&replicas[0]).await.unwrap().epoch, 0);
    lose_disks(cluster).await;
}

#[tokio::test]
async fn log_of_a_retired_epoch_or_a_superseded_request_is_refused() {
    let cluster = start_cluster(&["sg", "fra"]).await;
    back_up(&cluster).await;
    cluster.controller.cut(None, false).await.unwrap();
    let lost = build_transfer("sg:1:1", "fra:1:1", 10);
    assert_eq!(cluster.send_transfer(&lost).await.status, Held);
    back_up_region(&cluster, "sg", "later").await;
    lose_disks(&cluster).await;
    cluster.controller.heal(None, false).await.unwrap();

    for command in [REQUEST, APPROVE] {
        cluster.run_json(&select_directory(command, "later")).await;
    }
    assert_recovery_refused(&cluster, "later", "readmission of epoch 1").await;
    cluster.run_json(&select_directory(READMIT, "later")).await;
    readmit_region(&cluster, "deliver").await;
    // It has the amount of the lost hold, so only its content tells the two apart.
    cluster.settle_transfer("sg:1:2", "fra:1:2", 10).await;
    lose_disks(&cluster).await;

    assert_recovery_refused(&cluster, "later", "readmission of epoch 2").await;
    assert_refusal(&cluster, &select_directory(REQUEST, "later"), "gave up those above").await;
    cluster.run_json(REQUEST).await;
    let restore = format_restore(&ReplicaName::new("sg", 0));
    assert_refusal(&cluster, &restore, "readmission of epoch 3").await;
    readmit_region(&cluster, "deliver").await;
    assert_balances(&cluster, [100, 90, 100, 110]).await;
}

#[tokio::test]
async fn backup_that_ends_inside_a_rebuild_is_refused_before_the_approval() {
    let cluster = start_cluster(&["sg", "fra"]).await;
    cluster.wait_for_checkpoint("sg", |checkpoint| checkpoint.heads.contains_key("sg")).await;
    let base_height = back_up(&cluster).await["height"].as_u64().unwrap();
    lose_disks(&cluster).await;
    readmit_region(&cluster, "deliver").await;
    cluster.kill_replicas(&[ReplicaName::new("sg", 0)]).await;
    let source = "--from-disk replicas/sg-0/server.toml";
    cluster
        .run_json(&format!("backup create cut {source} --last-height {}", base_height + 500))
        .await;
    assert_refusal(&cluster, &select_directory(REQUEST, "cut"), "ends within the rebuild").await;
}

#[tokio::test]
async fn readmission_omits_uncommitted_blocks_if_the_chain_has_gone_on() {
    let cluster = start_cluster(&["sg", "fra"]).await;
    cluster.wait_for_checkpoint("sg", |checkpoint| checkpoint.heads.contains_key("sg")).await;
    let committed_height = back_up(&cluster).await["height"].take();
    let path = cluster.get_directory().join("backup/backup.json");
    let read_manifest = || zledger_config::read_json::<Value>(&path).unwrap();
    let head = read_manifest()["head"].take();
    cluster.settle_transfer("sg:1:1", "sg:1:2", 100).await;
    back_up(&cluster).await;
    // This is what `create --from-disk` leaves of a leader that was deposed with the transfer.
    let mut manifest = read_manifest();
    (manifest["head"], manifest["committed_height"]) = (head, committed_height.clone());
    fs::write(&path, manifest.to_string()).unwrap();
    cluster.settle_transfer("sg:1:2", "fra:1:1", 5).await;
    lose_disks(&cluster).await;

    assert_eq!(cluster.run_json(REQUEST).await["base_height"], committed_height);
    cluster.run_json(APPROVE).await;
    cluster.run_json(READMIT).await;
    restore_region(&cluster).await;
    assert_balances(&cluster, [100, 95, 105, 100]).await;
}

#[tokio::test]
async fn region_is_readmitted_from_a_backup_that_precedes_the_readmission_of_another() {
    let cluster = start_cluster(&["sg", "fra", "va"]).await;
    back_up_region(&cluster, "fra", "earlier").await;
    back_up(&cluster).await;
    // These become three channel batches, which the rebuild of sg delivers as one.
    cluster.run_text("admin drain pause --region sg").await;
    let holds = [1, 2, 4].map(|amount| build_transfer("fra:1:1", "sg:1:1", amount));
    for hold in &holds {
        cluster.send_transfer(hold).await;
        super::accepted_rollback::wait_for_checkpoint_of(&cluster, "fra", "fra").await;
    }
    lose_disks(&cluster).await;
    readmit_region(&cluster, "deliver").await;
    assert_balances(&cluster, [107, 100, 93, 100]).await;

    let fra = [ReplicaName::new("fra", 0)];
    cluster.kill_replicas(&fra).await;
    erase_disk(&cluster, &fra[0]);
    for command in [REQUEST, APPROVE, &format!("{READMIT} {DELIVER}")] {
        cluster.run_json(&select_directory(command, "earlier")).await;
    }
    restore_and_recover(&cluster, "earlier", &fra).await;
    for hold in &holds {
        assert_eq!(cluster.wait_until_final(hold).await, (Settled, None));
    }
    cluster.settle_transfer("fra:1:1", "sg:1:1", 8).await;
    assert_balances(&cluster, [115, 100, 85, 100]).await;
    assert_audit_passes(&cluster).await;
}

#[tokio::test]
async fn backup_is_not_extended_after_a_rewrite_of_an_earlier_block() {
    let cluster = start_cluster(&["sg", "fra"]).await;
    let mut follower = super::follow::start_follower(&cluster);
    cluster.settle_transfer("sg:1:1", "sg:1:2", 10).await;
    back_up_region(&cluster, "sg", "periodic").await;
    super::follow::wait_until_complete(&cluster).await;
    cluster.run_text("dev tamper --dir . sg --alteration edit --rehash").await;

    let status = wait_for_value("the follower exits", async || follower.try_wait().unwrap()).await;
    assert_eq!(status.code(), Some(1));
    for directory in ["backup", "periodic"] {
        let create = format!("backup create {directory} --region sg --timeout 90");
        assert_refusal(&cluster, &create, "keep this backup").await;
        cluster.run_json(&select_directory(VERIFY, directory)).await;
    }
}

async fn assert_audit_passes(cluster: &TestCluster) {
    cluster.run_json("audit export --output history --timeout 90").await;
    for command in [
        "replay history --trust-root trust-root.json",
        "watch --once --timeout 90 --state watch.json",
    ] {
        assert_eq!(cluster.run_json(&format!("audit {command}")).await["findings"], json!([]));
    }
}

#[tokio::test]
async fn rebuild_repeats_the_key_rotations_that_a_peer_or_a_host_has_recorded() {
    let cluster = start_cluster(&["sg", "fra"]).await;
    back_up(&cluster).await;
    cluster.run_json("admin rotate-key sg").await;
    cluster.settle_transfer("sg:1:1", "fra:1:1", 10).await;
    cluster.controller.cut(None, false).await.unwrap();
    cluster.run_json("admin rotate-key sg").await;
    let replica = ReplicaName::new("sg", 0);
    let listing = cluster.load_config(&replica).signing_key.with_file_name("listing-sg-0.json");
    wait_for_value("the host has recorded both sets", async || {
        let record: Value = zledger_config::read_json(&listing).ok()?;
        record["member_sets"].get(1).map(drop)
    })
    .await;
    lose_disks(&cluster).await;
    cluster.controller.heal(None, false).await.unwrap();

    let option = format!("--listing {}", listing.display());
    for command in [&format!("{REQUEST} {option}"), APPROVE, &format!("{READMIT} {option}")] {
        cluster.run_json(command).await;
    }
    restore_region(&cluster).await;
    cluster.settle_transfer("sg:1:1", "fra:1:1", 5).await;
    cluster.run_json("admin rotate-key sg").await;
    cluster.settle_transfer("fra:1:2", "sg:1:2", 1).await;
    assert_balances(&cluster, [85, 101, 115, 99]).await;
    assert_audit_passes(&cluster).await;
    back_up(&cluster).await;
    cluster.run_json(VERIFY).await;
}

#[tokio::test]
async fn old_hosts_that_start_after_an_approval_refuse_writes() {
    let cluster = start_cluster(&["sg", "fra", "va"]).await;
    back_up(&cluster).await;
    let replicas = [ReplicaName::new("sg", 0)];
    cluster.kill_replicas(&replicas).await;
    cluster.run_json(REQUEST).await;
    cluster.run_json(APPROVE).await;
    super::start_replicas(&cluster, &replicas).await;
    super::accepted_rollback::wait_for_own_alarm(&cluster).await;
    let transfer = "transfer send sg:1:1 sg:1:2 1 JPY";
    assert_refusal(&cluster, transfer, "a lost alarm about its own history").await;

    lose_disks(&cluster).await;
    cluster.run_json(READMIT).await;
    restore_region(&cluster).await;
    cluster.settle_transfer("sg:1:1", "fra:1:1", 5).await;
    assert_balances(&cluster, [95, 100, 105, 100]).await;
    assert_audit_passes(&cluster).await;
}

#[tokio::test]
async fn backup_has_every_block_that_was_acknowledged_before_it_started() {
    let cluster = start_cluster(&["sg", "fra"]).await;
    for number in 3..13 {
        cluster.open_account(&format!("sg:1:{number}"), 0).await;
        cluster.run_json("backup create backup --region sg --timeout 90").await;
        assert_eq!(cluster.run_json(VERIFY).await["account_count"], number);
    }
}
