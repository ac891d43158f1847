//! `zledger backup follow` and `status`.

use std::cell::RefCell;
use std::fs;
use std::time::Duration;

use futures_util::future::join_all;
use jiff::Timestamp;
use tokio::process::{Child, Command};
use zledger_client::api::OutcomeStatus::Settled;
use zledger_config::ClusterFile;

use super::{VERIFY, restore_and_recover};
use crate::support::{BINARY, TestCluster, build_transfer, wait_for_value, wait_until};

const FOLLOW: &str = "backup follow backup --region sg --metrics-file backup.prom";

pub(super) fn start_follower(cluster: &TestCluster) -> Child {
    build_follower(cluster, FOLLOW).spawn().unwrap()
}

pub fn build_follower(cluster: &TestCluster, arguments: &str) -> Command {
    let mut command = Command::new(BINARY);
    command.current_dir(cluster.get_directory()).args(arguments.split(' ')).kill_on_drop(true);
    command
}

fn read_complete_until(cluster: &TestCluster) -> Option<Timestamp> {
    zledger_backup::Manifest::load(&cluster.get_directory().join("backup")).ok()?.complete_until
}

/// Waits until the backup claims everything that is committed now, and verifies that claim.
pub(super) async fn wait_until_complete(cluster: &TestCluster) {
    let height = cluster.get_newest_status("sg").await.height;
    let now = Timestamp::now();
    wait_until("the backup is complete", async || read_complete_until(cluster) > Some(now)).await;
    assert!(cluster.run_json(VERIFY).await["height"].as_u64() >= Some(height));
}

async fn start_cluster(replica_count: u8) -> TestCluster {
    let cluster = TestCluster::start(&["sg"], replica_count).await;
    cluster.open_account("sg:1:1", 1_000_000_000).await;
    cluster.open_account("sg:2:1", 0).await;
    cluster
}

#[tokio::test]
async fn follower_continues_after_its_own_kill_and_the_restart_or_pause_of_each_replica() {
    let cluster = start_cluster(3).await;
    let mut follower = start_follower(&cluster);
    wait_until_complete(&cluster).await;
    let refusal = cluster.run_failing("backup create backup --region sg").await;
    assert!(refusal.contains("another command is using"), "{refusal}");
    for replica in cluster.list_leader_first("sg").await.chunks(1) {
        cluster.kill_replicas(replica).await;
        cluster.settle_transfer("sg:1:1", "sg:2:1", 1).await;
        wait_until_complete(&cluster).await;
        cluster.restart_replicas(replica).await;
    }
    for replica in &cluster.list_leader_first("sg").await {
        cluster.controller.pause(replica).await.unwrap();
        let now = Timestamp::now();
        wait_until("another replica serves", async || read_complete_until(&cluster) > Some(now))
            .await;
        cluster.controller.resume(replica).await.unwrap();
    }
    for _ in 0..3 {
        follower.kill().await.unwrap();
        cluster.run_json(VERIFY).await;
        cluster.settle_transfer("sg:1:1", "sg:2:1", 1).await;
        follower = start_follower(&cluster);
        wait_until_complete(&cluster).await;
    }
    let height = cluster.run_json("backup status backup --max-lag 90").await["height"].as_u64();
    wait_until("the metrics have that height", async || {
        let metrics = fs::read_to_string(cluster.get_directory().join("backup.prom")).unwrap();
        let prefix = "zledger_backup_height{region=\"sg\"} ";
        metrics.lines().find_map(|line| line.strip_prefix(prefix)?.parse().ok()) >= height
    })
    .await;

    follower.kill().await.unwrap();
    let refusal = cluster.run_failing("backup status backup --max-lag 0").await;
    assert!(refusal.contains("beyond --max-lag 0"), "{refusal}");
    let refusal = cluster.run_failing(&format!("{FOLLOW} --credential bank-1")).await;
    assert!(refusal.contains("HTTP 403"), "{refusal}");
    cluster.run_json("backup create backup --region sg").await;
    cluster.run_json(VERIFY).await;
}

/// The loss is printed, and is bounded by the backup's own claim instead of by a duration.
#[tokio::test]
async fn region_that_loses_every_disk_under_load_keeps_all_that_the_backup_claims() {
    let cluster = start_cluster(3).await;
    let _follower = start_follower(&cluster);
    let replicas = cluster.list_leader_first("sg").await;
    let acknowledged = RefCell::new(Vec::new());
    let send_transfers = async || loop {
        let request = build_transfer("sg:1:1", "sg:2:1", 1);
        if let Ok(outcome) = cluster.get_client("bank-1").send_transfer(&request).await {
            assert_eq!(outcome.status, Settled);
            acknowledged.borrow_mut().push((Timestamp::now(), request));
        }
    };
    let lose_region = async {
        let time = wait_for_value("1,000 transfers are acknowledged", async || {
            acknowledged.borrow().get(1000).map(|(time, _)| *time)
        })
        .await;
        wait_until("the backup has them", async || read_complete_until(&cluster) > Some(time))
            .await;
        cluster.run_json(VERIFY).await;
        // The loss occurs at any point of the follower's step.
        tokio::time::sleep(Duration::from_millis(rand::random_range(0..400))).await;
        join_all(replicas.chunks(1).map(|replica| cluster.kill_replicas(replica))).await;
    };
    tokio::select! {
        _ = join_all((0..16).map(|_| send_transfers())) => unreachable!(),
        () = lose_region => {}
    }
    for replica in &replicas {
        fs::remove_dir_all(cluster.load_config(replica).data_directory).unwrap();
    }
    let complete_until = read_complete_until(&cluster).unwrap();
    restore_and_recover(&cluster, "backup", &replicas).await;

    // A resend of a surviving transfer moves no money, so the balance counts the lost ones.
    let acknowledged = acknowledged.into_inner();
    let claimed_count = acknowledged.partition_point(|(time, _)| *time < complete_until);
    let (claimed, unclaimed) = acknowledged.split_at(claimed_count);
    let count_lost = async |transfers: &[(Timestamp, _)]| {
        let balance = cluster.get_balances("sg:2:1").await.0;
        for chunk in transfers.chunks(64) {
            join_all(chunk.iter().map(|(_, request)| cluster.send_transfer(request))).await;
        }
        cluster.get_balances("sg:2:1").await.0 - balance
    };
    assert_eq!(count_lost(claimed).await, 0);
    let (lost_count, total_count) = (count_lost(unclaimed).await, acknowledged.len());
    let [first_time, last_time] = [0, total_count - 1].map(|index| acknowledged[index].0);
    println!(
        "lost {lost_count} of {total_count} transfers from {:#}; the lag was {:#}",
        last_time.duration_since(first_time),
        last_time.duration_since(complete_until)
    );
    // The same process follows the restored region.
    wait_until_complete(&cluster).await;
    cluster.check_invariants().await;
}

#[tokio::test]
async fn follower_refuses_a_rewritten_history_and_keeps_its_copy() {
    let cluster = start_cluster(1).await;
    let mut follower = start_follower(&cluster);
    wait_until_complete(&cluster).await;
    // `create` stops at the last certified head, which can precede the accounts.
    wait_until("the older backup has the accounts", async || {
        cluster.run_json("backup create older --region sg").await;
        cluster.run_json("backup verify older --trust-root trust-root.json").await["account_count"]
            == 2
    })
    .await;
    for _ in 0..50 {
        cluster.settle_transfer("sg:1:1", "sg:2:1", 1).await;
    }
    wait_until_complete(&cluster).await;
    let replicas = cluster.list_leader_first("sg").await;
    cluster.kill_replicas(&replicas).await;
    fs::remove_dir_all(cluster.load_config(&replicas[0]).data_directory).unwrap();
    restore_and_recover(&cluster, "older", &replicas).await;
    let status = wait_for_value("the follower exits", async || follower.try_wait().unwrap()).await;
    assert_eq!(status.code(), Some(1));

    let copy = cluster.run_json(VERIFY).await;
    assert_eq!(copy["account_count"], 2);
    while Some(cluster.get_newest_status("sg").await.height) <= copy["height"].as_u64() {
        cluster.fund_accounts(&["sg:1:1".into()], 1).await;
    }
    let refusal = cluster.run_failing(FOLLOW).await;
    assert!(refusal.contains("has another block at height"), "{refusal}");
    assert_eq!(cluster.run_json(VERIFY).await, copy);
}

#[tokio::test]
async fn follower_copies_nothing_from_a_url_of_another_region() {
    let cluster = TestCluster::start(&["sg", "fra"], 1).await;
    cluster.open_account("sg:1:1", 100).await;
    cluster.open_account("fra:2:1", 0).await;
    cluster.settle_transfer("sg:1:1", "fra:2:1", 10).await;
    let directory = cluster.get_directory();
    let mut file = ClusterFile::load(&directory.join("cluster.json")).unwrap();
    // The follower starts with the last replica.
    let foreign_replica = file.regions["fra"].replicas[0].clone();
    file.regions.get_mut("sg").unwrap().replicas.push(foreign_replica);
    file.save(&directory.join("misdirected.json")).unwrap();
    let log_path = directory.join("follower.log");
    let mut command = build_follower(&cluster, &format!("{FOLLOW} --cluster misdirected.json"));
    let _follower = command.stderr(fs::File::create(&log_path).unwrap()).spawn().unwrap();
    wait_until_complete(&cluster).await;
    let log = fs::read_to_string(log_path).unwrap();
    assert!(log.contains("cannot read from sg-1"), "{log}");
}

#[tokio::test]
async fn follower_fails_for_an_earlier_file_that_is_damaged() {
    let cluster = start_cluster(1).await;
    super::back_up(&cluster).await;
    let mut follower = start_follower(&cluster);
    wait_until_complete(&cluster).await;
    fs::write(cluster.get_directory().join(format!("backup/blocks-{:020}", 1)), "damaged").unwrap();
    let status = wait_for_value("the follower exits", async || follower.try_wait().unwrap()).await;
    assert_eq!(status.code(), Some(1));
    let refusal = cluster.run_failing(FOLLOW).await;
    assert!(refusal.contains("the backup is damaged"), "{refusal}");
}
