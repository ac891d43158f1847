//! A recovery keeps the blocks of a surviving disk, or names them before it loses them.

use std::fs;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use tokio::net::{TcpListener, TcpStream};
use zledger_backup::Manifest;
use zledger_replica::{find_recorded_log_end, load_host_record};
use zledger_storage::FileSystemDisk;
use zledger_testbed::ReplicaName;

use super::{
    assert_refusal, back_up, erase_disk, format_disk_copy, format_recovery, format_restore,
    recover_with_loss, restore_and_recover, restore_replicas, start_replicas,
};
use crate::support::{TestCluster, build_transfer, compile_shim, wait_for_value, wait_until};

/// Returns a stopped region whose first replica has a transfer of 7 that the backup lacks.
async fn stop_region(replica_count: u8) -> (TestCluster, Vec<ReplicaName>) {
    let cluster = TestCluster::start(&["sg"], replica_count).await;
    cluster.open_account("sg:1:1", 100).await;
    cluster.open_account("sg:2:1", 0).await;
    back_up(&cluster).await;
    cluster.settle_transfer("sg:1:1", "sg:2:1", 7).await;
    let replicas = cluster.list_leader_first("sg").await;
    wait_for_recorded_commit(&cluster, &replicas[0]).await;
    cluster.kill_replicas(&replicas).await;
    (cluster, replicas)
}

/// Waits until both commit indexes of `replica` cover all that is committed now.
pub async fn wait_for_recorded_commit(cluster: &TestCluster, replica: &ReplicaName) {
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

/// Like [`stop_region`]. Every host but the first has no evidence of the blocks that it had.
async fn lose_other_disks(replica_count: u8) -> (TestCluster, Vec<ReplicaName>) {
    let (cluster, replicas) = stop_region(replica_count).await;
    for replica in &replicas[1..] {
        erase_disk(&cluster, replica);
        cluster.remove_commit_record(replica);
    }
    (cluster, replicas)
}

async fn assert_complete_restore(cluster: &TestCluster, replicas: &[ReplicaName]) {
    for replica in replicas.iter().rev() {
        cluster.run_json(&format_disk_copy(replica)).await;
    }
    let report = restore_and_recover(cluster, "backup", replicas).await;
    assert_eq!(report["losses"].as_array().unwrap().len(), 0, "{report}");
    assert_eq!(cluster.get_balances("sg:2:1").await, (7, 0));
}

fn describe_lost_heights(cluster: &TestCluster) -> String {
    let height = Manifest::load(&cluster.get_directory().join("backup")).unwrap().height;
    format!("lacks at least heights {} to", height + 1)
}

#[tokio::test]
async fn surviving_disk_is_preferred_to_the_restored_ones() {
    let (cluster, replicas) = lose_other_disks(3).await;
    restore_replicas(&cluster, "backup", &replicas[1..]).await;
    let recovery = format_recovery("sg", "--timeout 5");
    assert_refusal(&cluster, &recovery, &format!("pass --without {}", replicas[0].index)).await;
    start_replicas(&cluster, &replicas[..1]).await;
    let recovery = format_recovery("sg", &format!("--without {}", replicas[0].index));
    assert_refusal(&cluster, &recovery, "is running").await;
    let report = recover_with_loss(&cluster, "sg", "").await;
    assert_eq!(report["source_replica"], replicas[0].index);
    assert_eq!(cluster.get_balances("sg:2:1").await, (7, 0));
    cluster.check_invariants().await;
}

/// A proxy that accepts connections for the absent host does not delay the recovery.
#[tokio::test]
async fn host_that_a_recovery_gave_up_keeps_its_blocks() {
    let (cluster, replicas) = lose_other_disks(3).await;
    let proxy = TcpListener::bind(cluster.load_config(&replicas[0]).peer_address).await.unwrap();
    restore_replicas(&cluster, "backup", &replicas[1..]).await;
    recover_with_loss(&cluster, "sg", &format!("--without {}", replicas[0].index)).await;
    assert_eq!(cluster.get_balances("sg:2:1").await, (0, 0));
    drop(proxy);
    start_replicas(&cluster, &replicas[..1]).await;
    let quarantine = wait_for_value("the host is quarantined", async || {
        cluster.get_replica_status(&replicas[0]).await?.storage.quarantine
    })
    .await;
    assert!(format!("{quarantine:?}").contains("their only copy"), "{quarantine:?}");
    cluster.settle_transfer("sg:1:1", "sg:2:1", 1).await;
    cluster.kill_replicas(&replicas[..1]).await;
    let report = cluster.run_json(&format_disk_copy(&replicas[0])).await;
    assert!(report["copied_block_count"].as_u64() > Some(0), "{report}");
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
async fn disk_with_a_flipped_bit_keeps_its_blocks() {
    let (cluster, replicas) = lose_other_disks(1).await;
    let path = cluster.load_config(&replicas[0]).data_directory.join("log-0000000000");
    let mut bytes = fs::read(&path).unwrap();
    bytes[520] ^= 1;
    fs::write(path, bytes).unwrap();
    assert_complete_restore(&cluster, &replicas).await;
}

#[tokio::test]
async fn directory_that_was_moved_aside_by_mistake_keeps_its_blocks() {
    let (cluster, replicas) = lose_other_disks(1).await;
    restore_replicas(&cluster, "backup", &replicas).await;
    assert_refusal(&cluster, &format_recovery("sg", ""), &describe_lost_heights(&cluster)).await;
    cluster.kill_replicas(&replicas).await;
    assert_complete_restore(&cluster, &replicas).await;
}

#[tokio::test]
async fn commit_index_beside_the_key_names_the_loss_of_each_recovery() {
    let (cluster, replicas) = stop_region(1).await;
    for epoch in 1..=2 {
        erase_disk(&cluster, &replicas[0]);
        restore_replicas(&cluster, "backup", &replicas).await;
        let lost_heights = describe_lost_heights(&cluster);
        // A refusal keeps the evidence.
        for options in ["", "--accept-loss-above 1"] {
            assert_refusal(&cluster, &format_recovery("sg", options), &lost_heights).await;
        }
        let report = recover_with_loss(&cluster, "sg", "").await;
        assert!(report["losses"].to_string().contains(&lost_heights), "{report}");
        assert_eq!(report["epoch"], epoch);
        assert_eq!(cluster.get_balances("sg:2:1").await, (0, 0));
        cluster.settle_transfer("sg:1:1", "sg:2:1", 7).await;
        wait_for_recorded_commit(&cluster, &replicas[0]).await;
        cluster.kill_replicas(&replicas).await;
    }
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
    start_replicas(&cluster, std::slice::from_ref(replica)).await;
    assert_refusal(&cluster, &format_recovery("sg", ""), "lacks at least heights").await;
}

/// Makes each write of `replica` to a file whose name starts with `prefix` fail with `ENOSPC`,
/// while the file system reports free space. Returns the file whose removal ends the fault.
fn fail_writes(cluster: &TestCluster, replica: &ReplicaName, prefix: &str) -> PathBuf {
    let path = cluster.load_config(replica).data_directory.with_file_name("write-error");
    fs::write(&path, prefix).unwrap();
    path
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
