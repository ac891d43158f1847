//! The syncs of real processes, which `sync/shim.c` observes, delays and fails from outside.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::Read;
use std::path::PathBuf;
use std::sync::Mutex;

use futures_util::future::join_all;
use tempfile::TempDir;
use zledger_client::Method;
use zledger_client::api::{OutcomeStatus, ReceiptMode, TransferRequest};
use zledger_server::DISK_FAILURE_EXIT_CODE;
use zledger_testbed::{ProcessState, ReplicaExit, ReplicaName};

use crate::support::{
    TIMEOUT, TestCluster, assert_outcome, build_transfer, compile_shim, wait_for_value,
};

const MARKER_PREFIX: &str = "<sync ";
/// The length of [`MARKER_PREFIX`] and a transfer id.
const MARKER_LENGTH: usize = MARKER_PREFIX.len() + 36;

/// A region `sg` whose replicas run with the shim.
struct ShimmedRegion {
    cluster: TestCluster,
    replicas: Vec<ReplicaName>,
    synced_logs: Mutex<Vec<SyncedLog>>,
    _shim_directory: TempDir,
}

/// The markers in one replica's `synced-log`.
struct SyncedLog {
    file: File,
    unscanned_bytes: Vec<u8>,
    markers: BTreeSet<Vec<u8>>,
}

impl SyncedLog {
    fn contains_marker(&mut self, marker: &str) -> bool {
        self.file.read_to_end(&mut self.unscanned_bytes).unwrap();
        let windows = self.unscanned_bytes.windows(MARKER_LENGTH);
        let scanned_count = windows.len();
        let markers = windows.filter(|window| window.starts_with(MARKER_PREFIX.as_bytes()));
        self.markers.extend(markers.map(<[u8]>::to_vec));
        self.unscanned_bytes.drain(..scanned_count);
        self.markers.contains(marker.as_bytes())
    }
}

impl ShimmedRegion {
    async fn start(replica_count: u8) -> Self {
        let (shim_directory, library) = compile_shim("sync");
        let cluster = TestCluster::start_with_options(&["sg"], replica_count, |options| {
            options.environment.push(("LD_PRELOAD".into(), library.into()));
            // A vote takes two delayed syncs.
            options.election_timeout_ms = Some(1500);
        })
        .await;
        cluster.open_accounts(&["sg:1:1".into(), "sg:1:2".into()], 1_000_000).await;
        let replicas = cluster.topology.list_replicas();
        let synced_logs = replicas.iter().map(|replica| {
            let path = get_control_path(&cluster, replica, "synced-log");
            let file = File::options().read(true).append(true).create(true).open(path).unwrap();
            SyncedLog { file, unscanned_bytes: Vec::new(), markers: BTreeSet::new() }
        });
        let synced_logs = Mutex::new(synced_logs.collect());
        Self { cluster, replicas, synced_logs, _shim_directory: shim_directory }
    }

    /// Delays the log's syncs on exactly the replicas for which `is_delayed` holds.
    fn delay_syncs(&self, is_delayed: impl Fn(&ReplicaName) -> bool) {
        for replica in &self.replicas {
            let path = get_control_path(&self.cluster, replica, "sync-delay");
            match is_delayed(replica) {
                true => fs::write(path, "").unwrap(),
                false => _ = fs::remove_file(path),
            }
        }
    }

    /// Sends a batch, and asserts at its acknowledgement that a majority has synced each transfer.
    async fn send_and_check_batch(&self, transfer_count: usize) {
        let requests: Vec<_> = (0..transfer_count).map(|_| build_marked_transfer()).collect();
        let client = self.cluster.get_client("bank-1");
        let reply = client.send_transfers(&requests, ReceiptMode::Shared).await.unwrap();
        let mut synced_logs = self.synced_logs.lock().unwrap();
        for request in &requests {
            let marker = format_marker(request);
            let is_synced: Vec<_> =
                synced_logs.iter_mut().map(|log| log.contains_marker(&marker)).collect();
            assert!(
                is_synced.iter().filter(|&&is_synced| is_synced).count() > self.replicas.len() / 2,
                "transfer {} was acknowledged before a majority synced it: {is_synced:?}",
                request.id
            );
        }
        for result in reply.results {
            assert_outcome(&result.into_result().unwrap(), OutcomeStatus::Settled, None);
        }
    }

    /// Concurrent clients make entries arrive while a sync is in progress.
    async fn send_and_check_concurrent_transfers(&self) {
        let run_client = async |client_index: u64| {
            tokio::time::sleep(std::time::Duration::from_millis(30 * client_index)).await;
            for _ in 0..4 {
                self.send_and_check_batch(1).await;
            }
        };
        join_all((0..4).map(run_client)).await;
    }

    fn has_sealed_segment(&self, replica: &ReplicaName) -> bool {
        let mut entries = fs::read_dir(self.cluster.load_config(replica).data_directory).unwrap();
        entries.any(|entry| {
            entry.unwrap().file_name().to_string_lossy().starts_with("log-0000000000-")
        })
    }

    /// Writes until `replica` has exited `exit_count` times, and returns the last exit.
    async fn wait_for_exit(&self, replica: &ReplicaName, exit_count: usize) -> ReplicaExit {
        wait_for_value(&format!("{replica} has exited {exit_count} time(s)"), async || {
            self.send_and_check_batch(10).await;
            let statuses = self.cluster.controller.get_status().await.unwrap().replicas;
            let status = statuses.into_iter().find(|status| status.name == *replica).unwrap();
            let is_exited = status.state == ProcessState::Exited;
            status.exits.into_iter().nth(exit_count - 1).filter(|_| is_exited)
        })
        .await
    }
}

fn get_control_path(cluster: &TestCluster, replica: &ReplicaName, name: &str) -> PathBuf {
    cluster.load_config(replica).data_directory.with_file_name(name)
}

fn format_marker(request: &TransferRequest) -> String {
    format!("{MARKER_PREFIX}{}", request.id)
}

/// The reference has the marker twice, because a sector's header can interrupt one copy.
fn build_marked_transfer() -> TransferRequest {
    let request = build_transfer("sg:1:1", "sg:1:2", 1);
    TransferRequest { reference: Some(format_marker(&request).repeat(2)), ..request }
}

/// With two of three replicas delayed, every majority includes a delayed sync. An acknowledgement
/// that overtook it, in the leader or in a follower, would reach the client first.
#[tokio::test]
async fn majority_has_synced_each_transfer_before_its_acknowledgement() {
    let region = ShimmedRegion::start(3).await;
    for undelayed in &region.replicas {
        region.delay_syncs(|replica| replica != undelayed);
        region.send_and_check_concurrent_transfers().await;
    }
    region.cluster.check_invariants().await;
}

#[tokio::test]
async fn single_replica_has_synced_each_transfer_including_the_batch_that_seals_a_segment() {
    let region = ShimmedRegion::start(1).await;
    region.delay_syncs(|_| true);
    region.send_and_check_concurrent_transfers().await;
    while !region.has_sealed_segment(&region.replicas[0]) {
        region.send_and_check_batch(4000).await;
    }
    region.send_and_check_batch(1).await;
    region.cluster.check_invariants().await;
}

#[tokio::test]
async fn replica_whose_sync_failed_stays_stopped_until_an_operator_clears_the_failure() {
    let region = ShimmedRegion::start(3).await;
    let ShimmedRegion { cluster, .. } = &region;
    let replica = &cluster.wait_for_leader("sg", None).await;
    let (config, files) = (cluster.load_config(replica), cluster.get_replica_files(replica));
    let error_path = get_control_path(cluster, replica, "sync-error");
    let expected_status = format!("exit status: {DISK_FAILURE_EXIT_CODE}");
    let mut exit_count = 0;
    for file_prefix in ["log-", "snapshot"] {
        fs::write(&error_path, file_prefix).unwrap();
        exit_count += 1;
        let exit = region.wait_for_exit(replica, exit_count).await;
        assert_eq!(exit.exit_status, expected_status, "{exit}");

        // After a reboot, the disk works again, and has lost the record that was written to it.
        fs::remove_file(&error_path).unwrap();
        fs::remove_dir_all(&config.runtime_directory).unwrap();
        fs::remove_file(config.data_directory.join(format!("disk-failure-{replica}"))).unwrap();
        cluster.controller.restart(replica).await.unwrap();
        exit_count += 1;
        let exit = region.wait_for_exit(replica, exit_count).await;
        assert_eq!(exit.exit_status, expected_status, "{exit}");
        let message = exit.log_tail.lines().last().unwrap();
        assert!(
            message.contains(file_prefix) && message.contains("--clear-disk-failure"),
            "{exit}"
        );

        let server_command = format!("server --config {}", files.config.display());
        let check_output = cluster.run_failing(&format!("{server_command} --check")).await;
        assert!(check_output.contains("Input/output error"), "{check_output}");
        cluster.run_text(&format!("{server_command} --clear-disk-failure")).await;
        cluster.restart_replicas(std::slice::from_ref(replica)).await;
    }
    cluster.check_conservation().await;
}

#[test]
fn systemd_unit_does_not_restart_after_a_disk_failure() {
    let unit = include_str!("../../../../deploy/zledger.service");
    let expected_line = format!("RestartPreventExitStatus={DISK_FAILURE_EXIT_CODE}");
    assert!(unit.lines().any(|line| line == expected_line));
}

/// By default, systemd stops restarting a unit that has started 5 times in 10 s.
#[test]
fn systemd_unit_has_no_start_limit() {
    let unit = include_str!("../../../../deploy/zledger.service");
    let (unit_section, _) = unit.split_once("[Service]").unwrap();
    assert!(unit_section.lines().any(|line| line == "StartLimitIntervalSec=0"));
}

/// It keeps executing the blocks that the others commit.
#[tokio::test]
async fn follower_whose_syncs_hang_is_not_ready_in_an_idle_region() {
    let ShimmedRegion { cluster, replicas, _shim_directory, .. } = ShimmedRegion::start(3).await;
    let leader = cluster.wait_for_leader("sg", None).await;
    let follower = replicas.iter().find(|it| **it != leader).unwrap();
    let path = get_control_path(&cluster, follower, "sync-hang");
    fs::write(&path, "").unwrap();
    let client = cluster.pin_client("operator", follower);
    wait_for_value("the follower waits for its disk", async || {
        let error = client.send_raw_request("sg", Method::GET, "/readyz", "").await.err()?;
        error.to_string().contains("waiting for its disk").then_some(())
    })
    .await;
    let text = cluster.run_failing("status --check").await;
    assert!(text.contains("ZledgerSyncSlow") && text.contains("ZledgerReplicaDown"), "{text}");
    fs::remove_file(path).unwrap();
    cluster.controller.wait_until_ready(follower, TIMEOUT).await.unwrap();
    cluster.check_invariants().await;
}

/// Heartbeats need no disk, so each replica keeps its leader.
#[tokio::test]
async fn region_whose_syncs_hang_is_not_ready() {
    let region = ShimmedRegion::start(3).await;
    let ShimmedRegion { cluster, replicas, .. } = &region;
    let paths = Vec::from_iter(
        replicas.iter().map(|replica| get_control_path(cluster, replica, "sync-hang")),
    );
    paths.iter().for_each(|path| fs::write(path, "").unwrap());
    for replica in replicas {
        let client = cluster.pin_client("operator", replica);
        wait_for_value(&format!("{replica} is not ready"), async || {
            let error = client.send_raw_request("sg", Method::GET, "/readyz", "").await.err()?;
            error.to_string().contains("waiting for a new block").then_some(())
        })
        .await;
    }
    assert!(cluster.run_text("status").await.contains("sg has no quorum"));
    paths.iter().for_each(|path| fs::remove_file(path).unwrap());
    for replica in replicas {
        cluster.controller.wait_until_ready(replica, TIMEOUT).await.unwrap();
    }
    region.cluster.check_invariants().await;
}
