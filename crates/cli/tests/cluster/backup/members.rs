//! A region's recovery when its members have changed.

use std::time::Duration;

use zledger_config::{CertificateAuthority, ClusterFile, ListingRecord, layout};
use zledger_testbed::ReplicaName;

use super::{
    assert_refusal, back_up, erase_disk, format_recovery, format_restore, recover_with_loss,
    restore_replicas, start_replicas,
};
use crate::storage_faults::run_server_command;
use crate::support::{TIMEOUT, TestCluster, run_command, wait_until};

/// Writes `edited.json`, a cluster file whose only replica of `sg` has `url`.
fn save_cluster_file(cluster: &TestCluster, url: &str) {
    let mut file = ClusterFile::load(&ClusterFile::resolve_path(cluster.get_directory())).unwrap();
    let replicas = &mut file.regions.get_mut("sg").unwrap().replicas;
    replicas.truncate(1);
    replicas[0].url = url.to_owned();
    file.save(&cluster.get_directory().join("edited.json")).unwrap();
}

#[tokio::test]
async fn replica_that_does_not_answer_is_not_taken_to_be_stopped() {
    let cluster = TestCluster::start(&["sg"], 3).await;
    let replicas = cluster.topology.list_replicas();
    cluster.kill_replicas(&replicas).await;
    replicas.iter().for_each(|replica| cluster.remove_watermark(replica));
    start_replicas(&cluster, &replicas[..2]).await;
    assert_refusal(&cluster, &format_recovery("sg", "--timeout 5"), "pass --without 2").await;
    // The refusal has sealed no replica.
    cluster.restart_replicas(&replicas).await;
    assert_eq!(cluster.get_newest_status("sg").await.epoch, 0);
}

/// Backs up `sg`, replaces its only replica with one that `edited.json` lacks, and erases the first.
async fn replace_replica_after_backup() -> (TestCluster, [ReplicaName; 2]) {
    let cluster =
        TestCluster::start_with_options(&["sg"], 1, |options| options.topology.spare_count = 1)
            .await;
    let replicas = [0, 1].map(|index| ReplicaName::new("sg", index));
    let [first_url, added_url] =
        replicas.each_ref().map(|it| format!("https://{}", cluster.load_config(it).api_address));
    save_cluster_file(&cluster, &first_url);
    back_up(&cluster).await;
    cluster.run_json(&format!("admin replace-replica sg 0 {added_url}")).await;
    cluster.run_json("backup create current --region sg").await;
    let config = cluster.load_config(&replicas[0]);
    wait_until("the first host has recorded the addition", async || {
        let record = ListingRecord::load(&config, &config.load_trust_root().unwrap()).unwrap();
        !record.member_sets.is_empty()
    })
    .await;
    cluster.kill_replicas(&replicas[..1]).await;
    erase_disk(&cluster, &replicas[0]);
    (cluster, replicas)
}

#[tokio::test]
async fn running_replica_that_the_cluster_file_lacks_prevents_a_second_copy_of_its_region() {
    let (cluster, replicas) = replace_replica_after_backup().await;
    restore_replicas(&cluster, "backup", &replicas[..1]).await;
    let recovery = format_recovery("sg", "--cluster edited.json --timeout 5");
    assert_refusal(&cluster, &recovery, "needs no recovery").await;

    // For any other client, only the host knows of the added replica.
    std::fs::remove_file(cluster.get_directory().join("added-replicas-sg.json")).unwrap();
    assert_refusal(&cluster, &recovery, "needs no recovery").await;
    cluster.kill_replicas(&replicas[1..]).await;
    assert_refusal(&cluster, &recovery, "pass --without 1").await;
    assert_refusal(&cluster, &format!("{recovery} --without 1"), "replica 0 has member set").await;
    recover_with_loss(&cluster, "sg", "--cluster edited.json --without 1").await;
    cluster.open_account("sg:1:1", 1).await;
}

/// The added replica refuses the restored one's connections, and is unknown to its log.
#[tokio::test]
async fn lost_member_set_that_has_removed_the_restored_replica_accepts_no_write() {
    let (cluster, replicas) = replace_replica_after_backup().await;
    let height = cluster.get_newest_status("sg").await.height;
    wait_until("the added replica has blocks after the backup", async || {
        cluster.get_newest_status("sg").await.height > height
    })
    .await;
    cluster.kill_replicas(&replicas[1..]).await;
    restore_replicas(&cluster, "backup", &replicas[..1]).await;
    recover_with_loss(&cluster, "sg", "--cluster edited.json --without 1").await;
    cluster.controller.restart(&replicas[1]).await.unwrap();
    wait_until("the added replica is quarantined", async || {
        let status = cluster.get_replica_status(&replicas[1]).await;
        assert!(status.as_ref().is_none_or(|it| it.leader.is_none()), "a lost member leads");
        status.is_some_and(|it| it.storage.quarantine.is_some())
    })
    .await;
}

/// A stated limit: no input then differs from that of a region whose members never changed.
#[tokio::test]
#[should_panic(expected = "a running region was recovered")]
async fn running_replica_of_which_no_record_is_left_prevents_a_second_copy_of_its_region() {
    let (cluster, replicas) = replace_replica_after_backup().await;
    // It would otherwise tell the first host of its removal, before or after the recovery.
    cluster.controller.pause(&replicas[1]).await.unwrap();
    for record in ["added-replicas-sg.json", "replicas/sg-0/listing-sg-0.json"] {
        std::fs::remove_file(cluster.get_directory().join(record)).unwrap();
    }
    cluster.remove_commit_record(&replicas[0]);
    let height = cluster.run_json(&format_restore(&replicas[0])).await["last_height"].take();
    start_replicas(&cluster, &replicas[..1]).await;
    let options = format!("--cluster edited.json --accept-loss-above {height} --timeout 60");
    let output = run_command(cluster.get_directory(), &format_recovery("sg", &options)).await;
    cluster.controller.resume(&replicas[1]).await.unwrap();
    assert!(!output.status.success(), "a running region was recovered");
}

#[tokio::test]
async fn restored_region_needs_no_replica_that_it_removed_during_an_outage() {
    let cluster = TestCluster::start(&["sg", "fra"], 2).await;
    back_up(&cluster).await;
    cluster.controller.cut(None, false).await.unwrap();
    let replicas = cluster.list_leader_first("sg").await;
    cluster.run_json(&format!("admin remove-replica sg {}", replicas[1].index)).await;
    cluster.open_account("sg:1:1", 7).await;
    back_up(&cluster).await;
    cluster.kill_replicas(&replicas).await;
    restore_replicas(&cluster, "backup", &replicas[..1]).await;
    recover_with_loss(&cluster, "sg", "--timeout 10").await;
    assert_eq!(cluster.get_balances("sg:1:1").await, (7, 0));
}

/// No checkpoint in the log signs the removal, so only the disk shows that it is committed.
#[tokio::test]
async fn region_that_is_restored_from_a_disk_needs_no_replica_that_it_removed_during_an_outage() {
    let cluster = TestCluster::start(&["sg", "fra"], 2).await;
    back_up(&cluster).await;
    cluster.controller.cut(None, false).await.unwrap();
    let replicas = cluster.list_leader_first("sg").await;
    cluster.run_json(&format!("admin remove-replica sg {}", replicas[1].index)).await;
    cluster.open_account("sg:1:1", 7).await;
    cluster.kill_replicas(&replicas).await;
    cluster.run_json(&super::format_disk_copy(&replicas[0])).await;
    restore_replicas(&cluster, "backup", &replicas[..1]).await;
    recover_with_loss(&cluster, "sg", "--timeout 10").await;
    assert_eq!(cluster.get_balances("sg:1:1").await, (7, 0));
}

#[tokio::test]
async fn backup_whose_keys_are_erased_is_refused() {
    let cluster = TestCluster::start(&["sg"], 1).await;
    let replicas = [ReplicaName::new("sg", 0)];
    back_up(&cluster).await;
    cluster.run_json("admin rotate-key sg").await;
    let key_path = cluster.load_config(&replicas[0]).signing_key;
    wait_until("the retired key is erased", async || {
        zledger_config::load_signing_keys(&key_path).unwrap().len() == 1
    })
    .await;
    cluster.kill_replicas(&replicas).await;
    erase_disk(&cluster, &replicas[0]);
    restore_replicas(&cluster, "backup", &replicas).await;
    assert_refusal(&cluster, &format_recovery("sg", ""), "lack the keys that the log lists").await;
}

fn count_recorded_sets(cluster: &TestCluster, replica: &ReplicaName) -> usize {
    let config = cluster.load_config(replica);
    let record = ListingRecord::load(&config, &config.load_trust_root().unwrap()).unwrap();
    record.get_surviving_sets().len()
}

#[tokio::test]
async fn member_sets_that_a_second_restore_recovers_are_recorded_again() {
    let (cluster, replicas) = replace_replica_after_backup().await;
    cluster.kill_replicas(&replicas).await;
    restore_replicas(&cluster, "backup", &replicas[..1]).await;
    recover_with_loss(&cluster, "sg", "--without 1").await;
    cluster.kill_replicas(&replicas).await;
    // The added host gets the record of a host that took part in that restore.
    let [first, added] = replicas.each_ref().map(|it| cluster.load_config(it));
    let genesis = first.load_trust_root().unwrap();
    let mut record = ListingRecord::load(&added, &genesis).unwrap();
    record.discarded_sets = ListingRecord::load(&first, &genesis).unwrap().discarded_sets;
    record.save(&added).unwrap();
    assert_eq!(count_recorded_sets(&cluster, &replicas[1]), 0);
    restore_replicas(&cluster, "current", &replicas[1..]).await;
    recover_with_loss(&cluster, "sg", "--without 0").await;
    let set_count = cluster.run_json("admin members sg").await["number"].as_u64().unwrap();
    wait_until("the host has recorded the recovered sets", async || {
        count_recorded_sets(&cluster, &replicas[1]) as u64 == set_count
    })
    .await;
}

/// Runs `commands`, each with a spare host for `URL`, and loses their sets in a restore of replicas
/// 1 and 2. Replica 0 has recorded them all, and is stopped. Unless `are_records_kept`, the others
/// have recorded none, as if they had been down.
async fn lose_member_sets(
    commands: &[&str],
    are_records_kept: bool,
) -> (TestCluster, Vec<ReplicaName>) {
    let cluster =
        TestCluster::start_with_options(&["sg"], 3, |options| options.topology.spare_count = 2)
            .await;
    lose_later_member_sets(cluster, commands, are_records_kept).await
}

async fn lose_later_member_sets(
    cluster: TestCluster,
    commands: &[&str],
    are_records_kept: bool,
) -> (TestCluster, Vec<ReplicaName>) {
    let mut replicas: Vec<_> = (0..5).map(|index| ReplicaName::new("sg", index)).collect();
    back_up(&cluster).await;
    for (command, spare) in commands.iter().zip(&replicas[3..]) {
        let address = cluster.load_config(spare).api_address;
        let command = command.replace("URL", &format!("https://{address}"));
        cluster.run_json(&format!("admin {command}")).await;
    }
    let set_count = cluster.run_json("admin members sg").await["number"].as_u64().unwrap();
    wait_until("the hosts have recorded the changes", async || {
        count_recorded_sets(&cluster, &replicas[0]) as u64 == set_count
            && replicas[1..3].iter().all(|it| count_recorded_sets(&cluster, it) > 0)
    })
    .await;
    cluster.kill_replicas(&replicas).await;
    replicas.truncate(3);
    replicas.iter().for_each(|replica| erase_disk(&cluster, replica));
    for replica in &replicas[1..] {
        if !are_records_kept {
            let record = format!("replicas/sg-{0}/listing-sg-{0}.json", replica.index);
            std::fs::remove_file(cluster.get_directory().join(record)).unwrap();
        }
    }
    restore_replicas(&cluster, "backup", &replicas[1..]).await;
    recover_with_loss(&cluster, "sg", "--without 0,3,4").await;
    cluster.open_account("sg:1:1", 7).await;
    cluster.run_json(&format_restore(&replicas[0])).await;
    (cluster, replicas)
}

#[tokio::test]
async fn host_that_missed_a_restore_drops_the_member_sets_that_it_gave_up() {
    let (cluster, replicas) = lose_member_sets(&["add-replica sg URL"], true).await;
    cluster.restart_replicas(&replicas[..1]).await;
    wait_until("the host has dropped the lost sets", async || {
        count_recorded_sets(&cluster, &replicas[0]) == 0
    })
    .await;
    cluster.kill_replicas(&replicas).await;
    replicas.iter().for_each(|replica| cluster.remove_watermark(replica));
    cluster.restart_replicas(&replicas).await;
    assert_eq!(cluster.get_balances("sg:1:1").await, (7, 0));
}

/// The region lists no key of `replica`, so it is not ready even then.
async fn rejoin_without_lost_set(cluster: &TestCluster, replica: &ReplicaName) {
    cluster.controller.restart(replica).await.unwrap();
    wait_until("the host has discarded the lost set, and has rejoined", async || {
        count_recorded_sets(cluster, replica) == 0 && has_rejoined(cluster, replica).await
    })
    .await;
}

async fn has_rejoined(cluster: &TestCluster, replica: &ReplicaName) -> bool {
    let status = cluster.get_replica_status(replica).await.filter(|it| it.leader.is_some());
    status.is_some_and(|it| it.waiting_for.is_none_or(|reason| !reason.contains("rejoin")))
}

#[tokio::test]
async fn host_whose_key_rotation_a_restore_gave_up_votes_after_a_power_cut() {
    let (cluster, replicas) = lose_member_sets(&["rotate-key sg 0"], true).await;
    rejoin_without_lost_set(&cluster, &replicas[0]).await;
    // Its log is then not the longest.
    cluster.kill_replicas(&replicas[..1]).await;
    cluster.open_account("sg:1:2", 8).await;
    cluster.kill_replicas(&replicas).await;
    replicas.iter().for_each(|replica| cluster.remove_watermark(replica));
    cluster.controller.restart(&replicas[0]).await.unwrap();
    cluster.restart_replicas(&replicas[1..]).await;
    assert_eq!(cluster.get_balances("sg:1:2").await, (8, 0));
}

/// Only the lost set lists the host's key, and the region then has another of that number.
#[tokio::test]
async fn host_whose_key_rotation_a_restore_gave_up_votes_after_another_member_change() {
    let (cluster, replicas) = lose_member_sets(&["rotate-key sg 0"], true).await;
    rejoin_without_lost_set(&cluster, &replicas[0]).await;
    cluster.run_json("admin rotate-key sg 1").await;
    wait_until("the other hosts have recorded the change", async || {
        replicas[1..].iter().all(|it| count_recorded_sets(&cluster, it) == 1)
    })
    .await;
    cluster.open_account("sg:1:2", 8).await;
    cluster.kill_replicas(&replicas).await;
    for replica in &replicas {
        cluster.remove_watermark(replica);
        cluster.controller.restart(replica).await.unwrap();
    }
    assert_eq!(cluster.get_balances("sg:1:2").await, (8, 0));
    cluster.run_json("admin rotate-key sg 0").await;
    cluster.controller.wait_until_ready(&replicas[0], TIMEOUT).await.unwrap();
}

/// Loses the second rotation of replica 0, and commits another set of that number while it is down.
async fn lose_second_rotation() -> (TestCluster, Vec<ReplicaName>) {
    let cluster =
        TestCluster::start_with_options(&["sg"], 3, |options| options.topology.spare_count = 2)
            .await;
    cluster.run_json("admin rotate-key sg 0").await;
    let (cluster, replicas) = lose_later_member_sets(cluster, &["rotate-key sg 0"], true).await;
    cluster.run_json("admin rotate-key sg 1").await;
    wait_until("the other hosts have recorded the change", async || {
        replicas[1..].iter().all(|it| count_recorded_sets(&cluster, it) == 2)
    })
    .await;
    cluster.open_account("sg:1:2", 8).await;
    (cluster, replicas)
}

/// Starts `replica`, and waits until it has executed what the region has committed.
async fn start_and_catch_up(cluster: &TestCluster, replica: &ReplicaName) {
    let height = cluster.get_newest_status("sg").await.height;
    cluster.controller.restart(replica).await.unwrap();
    wait_until("the host has caught up", async || {
        cluster.get_replica_status(replica).await.is_some_and(|it| it.height >= height)
    })
    .await;
}

#[tokio::test]
async fn host_with_an_empty_disk_votes_after_a_restore_lost_its_second_rotation() {
    let (cluster, replicas) = lose_second_rotation().await;
    erase_disk(&cluster, &replicas[0]);
    let output = run_server_command(&cluster, &replicas[0], &["--format", "replacement"]);
    assert!(output.status.success(), "{output:?}");
    start_and_catch_up(&cluster, &replicas[0]).await;
    // A replica executes blocks before it has rejoined, and counts toward no quorum until then.
    wait_until("the host has rejoined", async || has_rejoined(&cluster, &replicas[0]).await).await;
    cluster.kill_replicas(&replicas).await;
    for replica in &replicas {
        cluster.remove_watermark(replica);
        cluster.controller.restart(replica).await.unwrap();
    }
    assert_eq!(cluster.get_balances("sg:1:2").await, (8, 0));
}

#[tokio::test]
async fn host_with_two_keys_catches_up_after_a_restore_lost_its_rotation() {
    let (cluster, replicas) = lose_second_rotation().await;
    // An interrupted rotation leaves such a file.
    let config = cluster.load_config(&replicas[0]);
    let keys = [config.load_signing_key().unwrap(), zledger_config::generate_signing_key()];
    zledger_config::save_signing_keys(&config.signing_key, &keys).unwrap();
    start_and_catch_up(&cluster, &replicas[0]).await;
}

/// A known issue. The key that the region lists is erased, and has not signed the new certificate.
#[tokio::test]
#[should_panic(expected = "the host has caught up")]
async fn host_with_a_renewed_certificate_catches_up_after_a_restore_lost_its_rotation() {
    let (cluster, replicas) = lose_second_rotation().await;
    let credential = cluster.get_replica_files(&replicas[0]).credential;
    for path in [&credential.certificate, &credential.key] {
        std::fs::remove_file(path).unwrap();
    }
    let authority = CertificateAuthority::load(&layout::get_authority(cluster.get_directory()), 30);
    authority.unwrap().issue_replica("sg", 0, &["127.0.0.1"], &credential).unwrap();
    start_and_catch_up(&cluster, &replicas[0]).await;
}

async fn assert_service_beside_lost_removals(are_records_kept: bool) {
    let commands = ["replace-replica sg 1 URL", "replace-replica sg 2 URL"];
    let (cluster, replicas) = lose_member_sets(&commands, are_records_kept).await;
    cluster.controller.restart(&replicas[0]).await.unwrap();
    wait_until("the host runs", async || cluster.get_replica_status(&replicas[0]).await.is_some())
        .await;
    // The others dial it at least four times a second.
    for _ in 0..50 {
        tokio::time::sleep(Duration::from_millis(200)).await;
        let wait = cluster.get_replica_status(&replicas[1]).await.and_then(|it| it.waiting_for);
        assert!(!wait.is_some_and(|it| it.contains("removed")), "a lost removal stopped a replica");
    }
    assert_eq!(cluster.get_balances("sg:1:1").await, (7, 0));
}

#[tokio::test]
async fn removals_that_a_restore_gave_up_do_not_stop_the_restored_replicas() {
    assert_service_beside_lost_removals(true).await;
}

/// A known issue. The replicas cannot be told from removed ones that started from old disks.
#[tokio::test]
#[should_panic(expected = "a lost removal stopped a replica")]
async fn lost_removals_that_the_restored_hosts_never_recorded_do_not_stop_them() {
    assert_service_beside_lost_removals(false).await;
}
