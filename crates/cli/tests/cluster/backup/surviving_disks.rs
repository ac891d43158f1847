//! A region's restore keeps the blocks of a surviving disk, in whatever order its steps are run.

use std::fs;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use rustix::fs::{CWD, Mode, mkfifoat};
use tokio::net::{TcpListener, TcpStream};
use zledger_backup::Manifest;
use zledger_config::{CertificateAuthority, layout};
use zledger_replica::{find_recorded_log_end, load_host_record};
use zledger_storage::FileSystemDisk;
use zledger_testbed::ReplicaName;

use super::{
    assert_refusal, back_up, erase_disk, format_check, format_disk_copy, format_region_restore,
    format_restore, restore_single_replica,
};
use crate::storage_faults::run_server_command;
use crate::support::{TestCluster, build_transfer, compile_shim, wait_until};

const CHECK: &str = "backup check backup --stopped-replica 0,1,2,3,4";
const LATER_BLOCKS: &str = "after the backup's height";

/// Returns a stopped region whose first replica has a transfer of 7 that the backup lacks.
async fn stop_region(replica_count: u8) -> (TestCluster, Vec<ReplicaName>) {
    stop_after_backup(TestCluster::start(&["sg"], replica_count).await).await
}

async fn stop_after_backup(cluster: TestCluster) -> (TestCluster, Vec<ReplicaName>) {
    cluster.open_account("sg:1:1", 100).await;
    cluster.open_account("sg:2:1", 0).await;
    back_up(&cluster).await;
    cluster.settle_transfer("sg:1:1", "sg:2:1", 7).await;
    let replicas = cluster.list_leader_first("sg").await;
    cluster.kill_replicas(&replicas).await;
    (cluster, replicas)
}

/// Leaves the host no evidence of the blocks that it had.
fn erase_host(cluster: &TestCluster, replica: &ReplicaName) {
    erase_disk(cluster, replica);
    cluster.remove_commit_record(replica);
}

/// Like [`stop_region`], with every host but the first erased.
async fn lose_other_disks(replica_count: u8) -> (TestCluster, Vec<ReplicaName>) {
    let (cluster, replicas) = stop_region(replica_count).await;
    replicas[1..].iter().for_each(|replica| erase_host(&cluster, replica));
    (cluster, replicas)
}

async fn assert_complete_restore(cluster: &TestCluster, replicas: &[ReplicaName]) {
    for replica in replicas.iter().rev() {
        cluster.run_json(&format_disk_copy(replica)).await;
    }
    cluster.run_json(CHECK).await;
    for replica in replicas {
        cluster.run_json(&format_region_restore(replica)).await;
    }
    cluster.restart_replicas(replicas).await;
    assert_eq!(cluster.get_balances("sg:2:1").await, (7, 0));
}

#[tokio::test]
async fn backup_is_extended_again_after_some_hosts_were_restored() {
    let (cluster, replicas) = lose_other_disks(2).await;
    cluster.run_json(CHECK).await;
    cluster.run_json(&format_region_restore(&replicas[1])).await;
    assert_refusal(&cluster, &format_region_restore(&replicas[0]), LATER_BLOCKS).await;
    assert_complete_restore(&cluster, &replicas).await;
}

#[tokio::test]
async fn host_that_the_restore_left_out_prevents_the_loss_of_its_blocks() {
    let (cluster, replicas) = lose_other_disks(3).await;
    cluster.run_json(CHECK).await;
    for replica in &replicas[1..] {
        cluster.run_json(&format_region_restore(replica)).await;
    }
    for replica in &replicas {
        cluster.controller.restart(replica).await.unwrap();
    }
    wait_until("a replica reports the conflict", async || {
        let statuses = join_all(replicas.iter().map(|it| cluster.get_replica_status(it))).await;
        assert!(statuses.iter().flatten().all(|it| it.leader.is_none()), "{statuses:?}");
        let mut waits = statuses.into_iter().filter_map(|status| status?.waiting_for);
        waits.any(|wait| wait.contains("were restored from a backup"))
    })
    .await;
    cluster.kill_replicas(&replicas).await;
    assert_complete_restore(&cluster, &replicas).await;
}

pub(super) async fn attest_disks(cluster: &TestCluster, replicas: &[ReplicaName]) {
    for replica in replicas {
        wait_until("the replica runs", async || {
            cluster.get_replica_status(replica).await.is_some()
        })
        .await;
        let output = run_server_command(cluster, replica, &["--attest-disk", "host is gone"]);
        assert!(output.status.success(), "{output:?}");
    }
}

/// Waits until `waiting_for` of each of `replicas` contains `expected`.
pub(super) async fn wait_until_reported(
    cluster: &TestCluster,
    replicas: &[ReplicaName],
    expected: &str,
) {
    for replica in replicas {
        wait_until(&format!("the restored replica reports {expected:?}"), async || {
            let wait = cluster.get_replica_status(replica).await.and_then(|it| it.waiting_for);
            wait.is_some_and(|wait| wait.contains(expected))
        })
        .await;
    }
}

pub(super) async fn assert_leaderless(cluster: &TestCluster, replicas: &[ReplicaName]) {
    // This is about ten election timeouts.
    for _ in 0..30 {
        tokio::time::sleep(Duration::from_millis(100)).await;
        let statuses = join_all(replicas.iter().map(|it| cluster.get_replica_status(it))).await;
        assert!(statuses.iter().flatten().all(|it| it.leader.is_none()), "{statuses:?}");
    }
}

#[tokio::test]
async fn attested_majority_does_not_override_a_host_that_the_restore_left_out() {
    let (cluster, replicas) = lose_other_disks(3).await;
    cluster.run_json(CHECK).await;
    for replica in &replicas[1..] {
        cluster.run_json(&format_region_restore(replica)).await;
    }
    for replica in &replicas {
        cluster.controller.restart(replica).await.unwrap();
    }
    wait_until_reported(&cluster, &replicas[1..], "were restored from a backup").await;
    attest_disks(&cluster, &replicas[1..]).await;
    assert_leaderless(&cluster, &replicas).await;
    cluster.kill_replicas(&replicas).await;
    assert_complete_restore(&cluster, &replicas).await;
}

/// Zeroes the slots of the active segment `log`. Returns the offset of its stream's last byte.
fn erase_copies_of_log_end(log: &mut [u8]) -> usize {
    let end_offset = zledger_storage::find_stream_end(log);
    log[end_offset..].fill(0);
    end_offset - 1
}

#[tokio::test]
async fn damaged_directory_is_no_obstacle_once_its_replica_has_rejoined() {
    let (cluster, replicas) = stop_region(3).await;
    let replica = &replicas[0];
    let path = cluster.load_config(replica).data_directory.join("log-0000000000");
    let mut log = fs::read(&path).unwrap();
    let last_offset = erase_copies_of_log_end(&mut log);
    assert!(last_offset > 1024, "the log has an intact sector");
    log[last_offset] ^= 5;
    fs::write(path, log).unwrap();
    cluster.run_json(&format_restore(replica)).await;
    assert_refusal(&cluster, &format_disk_copy(replica), "may have had later blocks").await;

    cluster.restart_replicas(&replicas).await;
    cluster.kill_replicas(&replicas).await;
    assert_complete_restore(&cluster, &replicas).await;
}

#[tokio::test]
async fn restored_minority_catches_up_with_a_majority_that_was_not_restored() {
    let (cluster, replicas) = stop_region(5).await;
    erase_host(&cluster, &replicas[4]);
    cluster.run_json(CHECK).await;
    cluster.run_json(&format_region_restore(&replicas[4])).await;
    replicas[..4].iter().for_each(|replica| cluster.remove_watermark(replica));
    cluster.restart_replicas(&replicas).await;
    assert_eq!(cluster.get_balances("sg:2:1").await, (7, 0));
}

#[tokio::test]
async fn disk_with_a_flipped_bit_keeps_its_blocks() {
    let (cluster, replicas) = lose_other_disks(1).await;
    let path = cluster.load_config(&replicas[0]).data_directory.join("log-0000000000");
    let mut bytes = fs::read(&path).unwrap();
    bytes[520] ^= 1;
    fs::write(path, bytes).unwrap();
    cluster.run_json(CHECK).await;
    assert_refusal(&cluster, &format_region_restore(&replicas[0]), LATER_BLOCKS).await;
    assert_complete_restore(&cluster, &replicas).await;
}

#[tokio::test]
async fn directory_that_was_moved_aside_by_mistake_keeps_its_blocks() {
    let (cluster, replicas) = lose_other_disks(1).await;
    cluster.run_json(CHECK).await;
    cluster.run_json(&format_restore(&replicas[0])).await;
    assert_refusal(&cluster, &format_region_restore(&replicas[0]), LATER_BLOCKS).await;
    assert_complete_restore(&cluster, &replicas).await;
}

#[tokio::test]
async fn accepted_rollback_covers_no_block_from_after_its_check() {
    let (cluster, replicas) = lose_other_disks(1).await;
    cluster.run_json(&format!("{CHECK} --accept-rollback")).await;
    restore_single_replica(&cluster).await;
    cluster.settle_transfer("sg:1:1", "sg:2:1", 7).await;
    cluster.kill_replicas(&replicas).await;
    assert_refusal(&cluster, &format_region_restore(&replicas[0]), LATER_BLOCKS).await;
    // The blocks whose loss was accepted are no obstacle to the next restore.
    assert_complete_restore(&cluster, &replicas).await;
}

#[tokio::test]
async fn accepted_rollback_covers_the_blocks_after_an_earlier_restore() {
    let (cluster, replicas) = lose_other_disks(1).await;
    for _ in 0..2 {
        cluster.run_json(&format!("{CHECK} --accept-rollback")).await;
        restore_single_replica(&cluster).await;
        assert_eq!(cluster.get_balances("sg:2:1").await, (0, 0));
        cluster.settle_transfer("sg:1:1", "sg:2:1", 7).await;
        cluster.kill_replicas(&replicas).await;
    }
}

#[tokio::test]
async fn rollback_is_accepted_for_one_host() {
    let (cluster, replicas) = lose_other_disks(1).await;
    cluster.run_json(CHECK).await;
    cluster.run_json(&format_restore(&replicas[0])).await;
    let restore = format!("{} --accept-rollback", format_region_restore(&replicas[0]));
    let report = cluster.run_json(&restore).await;
    let discarded = report["discarded_directories"][0].as_str().unwrap();
    assert!(fs::exists(format!("{discarded}/identity")).unwrap());
    restore_single_replica(&cluster).await;
    assert_eq!(cluster.get_balances("sg:2:1").await, (0, 0));
}

/// Returns a stopped region of one replica, whose two commit indexes cover a transfer of 7 that the
/// backup lacks, and the text that names the first missing height.
async fn stop_after_recorded_commit() -> (TestCluster, ReplicaName, String) {
    let (cluster, replicas) = stop_region(1).await;
    let height = Manifest::load(&cluster.get_directory().join("backup")).unwrap().height;
    cluster.restart_replicas(&replicas).await;
    wait_for_recorded_commit(&cluster, &replicas[0]).await;
    cluster.kill_replicas(&replicas).await;
    (cluster, replicas[0].clone(), format!("lacks at least heights {} to", height + 1))
}

/// Waits until both commit indexes of `replica` cover all that is committed now.
async fn wait_for_recorded_commit(cluster: &TestCluster, replica: &ReplicaName) {
    let (config, height) =
        (cluster.load_config(replica), cluster.get_newest_status("sg").await.height);
    let (_, signer) = zledger_server::load_identity(&config).unwrap();
    let [data_disk, key_disk] = [config.data_directory, config.signing_key.with_file_name(".")]
        .map(|directory| FileSystemDisk::open_shared(directory).unwrap());
    wait_until("the commit indexes are current", async || {
        load_host_record(&key_disk, &signer).is_some_and(|entry| entry.index >= height)
            && find_recorded_log_end(&data_disk).is_ok_and(|end| end >= height)
    })
    .await;
}

#[tokio::test]
async fn commit_index_beside_the_key_prevents_an_unaccepted_loss() {
    let (cluster, replica, lost_heights) = stop_after_recorded_commit().await;
    erase_disk(&cluster, &replica);
    cluster.run_json(CHECK).await;
    let restore = format_region_restore(&replica);
    // A refusal keeps the evidence.
    for _ in 0..2 {
        assert_refusal(&cluster, &restore, &lost_heights).await;
    }
    let report = cluster.run_text(&format!("{restore} --accept-rollback")).await;
    assert!(report.contains("accepted loss") && report.contains(&lost_heights), "{report}");
    assert!(report.contains("not checked: this host has no readable log"), "{report}");
    cluster.restart_replicas(&[replica]).await;
    assert_eq!(cluster.get_balances("sg:2:1").await, (0, 0));
}

#[tokio::test]
async fn commit_index_of_a_directory_without_a_log_prevents_an_unaccepted_loss() {
    let (cluster, replica, lost_heights) = stop_after_recorded_commit().await;
    cluster.remove_commit_record(&replica);
    for entry in fs::read_dir(cluster.load_config(&replica).data_directory).unwrap() {
        let entry = entry.unwrap();
        if entry.file_name().to_string_lossy().starts_with("log") {
            fs::remove_file(entry.path()).unwrap();
        }
    }
    cluster.run_json(CHECK).await;
    let restore = format_region_restore(&replica);
    assert_refusal(&cluster, &restore, &lost_heights).await;
    let report = cluster.run_text(&format!("{restore} --accept-rollback")).await;
    assert!(report.contains("not checked: this host has no readable commit index"), "{report}");
}

#[tokio::test]
async fn accepted_rollback_covers_no_commit_index_from_after_its_check() {
    let (cluster, replica, lost_heights) = stop_after_recorded_commit().await;
    erase_disk(&cluster, &replica);
    cluster.run_json(&format!("{CHECK} --accept-rollback")).await;
    restore_single_replica(&cluster).await;
    cluster.settle_transfer("sg:1:1", "sg:2:1", 7).await;
    wait_for_recorded_commit(&cluster, &replica).await;
    cluster.controller.kill(&replica).await.unwrap();
    erase_disk(&cluster, &replica);
    assert_refusal(&cluster, &format_region_restore(&replica), &lost_heights).await;
}

#[tokio::test]
async fn zeroed_end_of_a_surviving_log_is_reported() {
    const SECTOR_BYTES: usize = 512;
    let cluster = TestCluster::start(&["sg"], 1).await;
    cluster.open_account("sg:1:1", 100).await;
    cluster.open_account("sg:2:1", 0).await;
    // These fill more than the first sector, so that some blocks stay readable.
    for _ in 0..10 {
        cluster.settle_transfer("sg:1:1", "sg:2:1", 1).await;
    }
    back_up(&cluster).await;
    let request = build_transfer("sg:1:1", "sg:2:1", 7);
    cluster.send_transfer(&request).await;
    let height = cluster.get_newest_status("sg").await.height;
    wait_until("a snapshot has the transfer", async || cluster.has_snapshots("sg", height + 1))
        .await;
    let replica = &ReplicaName::new("sg", 0);
    cluster.controller.kill(replica).await.unwrap();
    let directory = cluster.load_config(replica).data_directory;
    let path = directory.join("log-0000000000");
    let mut log = fs::read(&path).unwrap();
    // A sector boundary can split the id, but only one of its halves.
    let is_half_of_id = |bytes: &[u8]| request.id.as_bytes().chunks(8).any(|half| half == bytes);
    let offset = log.windows(8).position(is_half_of_id).unwrap();
    log[offset / SECTOR_BYTES * SECTOR_BYTES..].fill(0);
    fs::write(path, log).unwrap();
    let expected = "may have had later blocks";

    // A directory of an earlier release has only its snapshot as evidence.
    let [record, moved] = [&directory, cluster.get_directory()].map(|it| it.join("commit-index"));
    fs::rename(&record, &moved).unwrap();
    assert_refusal(&cluster, &format_disk_copy(replica), expected).await;
    fs::rename(&moved, &record).unwrap();

    // A start discards that snapshot, and must keep the commit index.
    cluster.controller.restart(replica).await.unwrap();
    wait_until("the replica has scrubbed its short log", async || {
        cluster.get_replica_status(replica).await.is_some_and(|it| it.storage.scrub_pass_count > 0)
    })
    .await;
    cluster.controller.kill(replica).await.unwrap();
    assert_refusal(&cluster, &format_disk_copy(replica), expected).await;
    cluster.run_json(&format_check("backup")).await;
    assert_refusal(&cluster, &format_region_restore(replica), expected).await;
    cluster.run_json(&format!("{} --accept-rollback", format_region_restore(replica))).await;
}

#[tokio::test]
async fn attested_majority_does_not_override_a_host_whose_log_is_under_repair() {
    let cluster = TestCluster::start(&["sg"], 3).await;
    cluster.open_account("sg:1:1", 100).await;
    cluster.open_account("sg:2:1", 0).await;
    back_up(&cluster).await;
    for _ in 0..40 {
        cluster.settle_transfer("sg:1:1", "sg:2:1", 1).await;
    }
    let replicas = cluster.list_leader_first("sg").await;
    cluster.kill_replicas(&replicas).await;
    let path = cluster.load_config(&replicas[0]).data_directory.join("log-0000000000");
    let mut log = fs::read(&path).unwrap();
    let end_offset = erase_copies_of_log_end(&mut log);
    // No peer has the entries of this sector, so the repair cannot end.
    log[end_offset - 2048] ^= 5;
    fs::write(path, log).unwrap();
    cluster.run_json(CHECK).await;
    for replica in &replicas[1..] {
        erase_host(&cluster, replica);
        cluster.run_json(&format_region_restore(replica)).await;
    }
    for replica in &replicas {
        cluster.controller.restart(replica).await.unwrap();
    }
    let expected = format!("running replicas [{}] to report", replicas[0].index);
    wait_until_reported(&cluster, &replicas[1..], &expected).await;
    attest_disks(&cluster, &replicas[1..]).await;
    assert_leaderless(&cluster, &replicas).await;
}

/// Replaces the record of `replica` with a pipe, which blocks its start like a slow disk. Returns
/// the record's path and its new one.
pub(super) fn block_start(cluster: &TestCluster, replica: &ReplicaName) -> (PathBuf, PathBuf) {
    let key_path = cluster.load_config(replica).signing_key;
    let path = key_path.with_file_name(format!("listing-sg-{}.json", replica.index));
    let moved_path = cluster.get_directory().join("listing.json");
    fs::rename(&path, &moved_path).unwrap();
    mkfifoat(CWD, &path, Mode::RUSR | Mode::WUSR).unwrap();
    (path, moved_path)
}

#[tokio::test]
async fn attested_majority_does_not_override_a_host_that_is_starting() {
    let (cluster, replicas) = lose_other_disks(3).await;
    cluster.run_json(CHECK).await;
    for replica in &replicas[1..] {
        cluster.run_json(&format_region_restore(replica)).await;
    }
    let (path, moved_path) = block_start(&cluster, &replicas[0]);
    for replica in &replicas {
        cluster.controller.restart(replica).await.unwrap();
    }
    let expected = format!("running replicas [{}] to report", replicas[0].index);
    wait_until_reported(&cluster, &replicas[1..], &expected).await;
    attest_disks(&cluster, &replicas[1..]).await;
    // Together these outlast the timeout of a handshake.
    for _ in 0..2 {
        assert_leaderless(&cluster, &replicas[1..]).await;
    }
    cluster.kill_replicas(&replicas).await;
    fs::rename(&moved_path, &path).unwrap();
    assert_complete_restore(&cluster, &replicas).await;
}

/// Restores and starts all but the first of `replicas`, and attests them while that one runs.
async fn attest_beside_running_host(cluster: &TestCluster, replicas: &[ReplicaName]) {
    for replica in &replicas[1..] {
        erase_host(cluster, replica);
        cluster.run_json(&format_region_restore(replica)).await;
        cluster.controller.restart(replica).await.unwrap();
    }
    let expected = format!("running replicas [{}] to report", replicas[0].index);
    wait_until_reported(cluster, &replicas[1..], &expected).await;
    attest_disks(cluster, &replicas[1..]).await;
}

/// A replica whose disk is full restarts every 10 s.
#[tokio::test]
async fn attested_majority_overrides_a_host_that_has_stopped_but_not_one_that_restarts() {
    let (cluster, replicas) = stop_region(3).await;
    cluster.run_json(CHECK).await;
    block_start(&cluster, &replicas[0]);
    cluster.controller.restart(&replicas[0]).await.unwrap();
    attest_beside_running_host(&cluster, &replicas).await;
    assert_leaderless(&cluster, &replicas[1..]).await;
    for _ in 0..2 {
        cluster.kill_replicas(&replicas[..1]).await;
        // The service manager's delay.
        tokio::time::sleep(Duration::from_secs(1)).await;
        cluster.controller.restart(&replicas[0]).await.unwrap();
        assert_leaderless(&cluster, &replicas[1..]).await;
    }
    cluster.kill_replicas(&replicas[..1]).await;
    assert_eq!(cluster.get_balances("sg:2:1").await, (0, 0));
}

/// Makes each write of `replica` to a file whose name starts with `prefix` fail with `ENOSPC`,
/// while the file system reports free space. Returns the file whose removal ends the fault.
fn fail_writes(cluster: &TestCluster, replica: &ReplicaName, prefix: &str) -> PathBuf {
    let path = cluster.load_config(replica).data_directory.with_file_name("write-error");
    fs::write(&path, prefix).unwrap();
    path
}

#[tokio::test]
async fn attested_majority_does_not_override_a_host_whose_start_lacks_space() {
    let (_shim_directory, library) = compile_shim("sync");
    let cluster = TestCluster::start_with_options(&["sg"], 3, |options| {
        options.environment.push(("LD_PRELOAD".into(), library.into()));
    });
    let (cluster, replicas) = stop_after_backup(cluster.await).await;
    cluster.run_json(CHECK).await;
    let fault_path = fail_writes(&cluster, &replicas[0], "identity");
    cluster.controller.restart(&replicas[0]).await.unwrap();
    attest_beside_running_host(&cluster, &replicas).await;
    // Together these outlast the 10 s for which a stopped replica counts as running.
    for _ in 0..4 {
        assert_leaderless(&cluster, &replicas[1..]).await;
    }
    assert!(cluster.read_log(&replicas[0]).contains("WaitForSpace"));
    cluster.kill_replicas(&replicas).await;
    fs::remove_file(fault_path).unwrap();
    assert_complete_restore(&cluster, &replicas).await;
}

#[tokio::test]
async fn peer_address_stays_open_while_a_replica_waits_for_space() {
    let (_shim_directory, library) = compile_shim("sync");
    let cluster = TestCluster::start_with_options(&["sg"], 3, |options| {
        options.environment.push(("LD_PRELOAD".into(), library.into()));
    });
    let cluster = cluster.await;
    let replica = &cluster.list_leader_first("sg").await[1];
    let earliest_restart_time = Instant::now() + Duration::from_secs(2);
    fail_writes(&cluster, replica, "log-");
    cluster.open_account("sg:1:1", 100).await;
    wait_until("a write has failed", async || cluster.read_log(replica).contains("WaitForSpace"))
        .await;
    // The node's thread ends at its next tick.
    tokio::time::sleep(Duration::from_millis(300)).await;
    let address = cluster.load_config(replica).peer_address;
    let result = TcpStream::connect(address).await;
    // The restart itself closes the port.
    assert!(result.is_ok() || Instant::now() >= earliest_restart_time, "{result:?}");
}

#[tokio::test]
async fn attested_majority_does_not_override_a_host_whose_certificate_has_expired() {
    let (_shim_directory, library) = compile_shim("clocks");
    let cluster = TestCluster::start_with_options(&["sg"], 3, |options| {
        options.environment.push(("LD_PRELOAD".into(), library.into()));
    });
    let (cluster, replicas) = stop_after_backup(cluster.await).await;
    cluster.run_json(CHECK).await;
    let credential = cluster.get_replica_files(&replicas[0]).credential;
    [&credential.certificate, &credential.key].iter().for_each(|it| fs::remove_file(it).unwrap());
    let authority = CertificateAuthority::load(&layout::get_authority(cluster.get_directory()), 1);
    authority.unwrap().issue_replica("sg", replicas[0].index, &["127.0.0.1"], &credential).unwrap();
    cluster.controller.restart(&replicas[0]).await.unwrap();
    wait_until("the host runs", async || cluster.get_replica_status(&replicas[0]).await.is_some())
        .await;
    for replica in &replicas {
        let path = cluster.get_replica_files(replica).config.with_file_name("clock-offset");
        std::os::unix::fs::symlink((2 * 86_400).to_string(), path).unwrap();
    }
    attest_beside_running_host(&cluster, &replicas).await;
    assert_leaderless(&cluster, &replicas[1..]).await;
}

/// A known issue. A paused replica behind this proxy would look the same.
#[tokio::test]
#[should_panic(expected = "the restore waited until the proxy stopped")]
async fn attested_majority_overrides_a_host_that_is_down_behind_a_slow_proxy() {
    let (cluster, replicas) = stop_region(3).await;
    cluster.run_json(CHECK).await;
    let listener = TcpListener::bind(cluster.load_config(&replicas[0]).peer_address).await.unwrap();
    let proxy = tokio::spawn(async move {
        loop {
            let connection = listener.accept().await.unwrap();
            tokio::spawn(async move {
                tokio::time::sleep(Duration::from_secs(3)).await;
                drop(connection);
            });
        }
    });
    attest_beside_running_host(&cluster, &replicas).await;
    // This exceeds the 10 s for which a stopped replica counts as running.
    tokio::time::sleep(Duration::from_secs(15)).await;
    let status = cluster.get_replica_status(&replicas[1]).await.unwrap();
    proxy.abort();
    assert_eq!(cluster.get_balances("sg:2:1").await, (0, 0));
    assert!(status.leader.is_some(), "the restore waited until the proxy stopped");
}
