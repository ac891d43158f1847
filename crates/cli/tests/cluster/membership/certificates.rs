//! Replicas whose clocks are outside the certificates' validity.

use std::time::{Duration, SystemTime};

use tempfile::TempDir;
use zledger_config::read_certificate_expiry;
use zledger_testbed::ReplicaName;

use super::start_cluster;
use crate::support::{TestCluster, compile_shim, wait_until};

async fn start_with_clock_shim(replica_count: u8) -> (TestCluster, TempDir) {
    let (directory, library) = compile_shim("clocks");
    let cluster = start_cluster(&["sg", "fra"], replica_count, |options| {
        options.environment.push(("LD_PRELOAD".into(), library.into()));
    });
    (cluster.await, directory)
}

fn step_clock(cluster: &TestCluster, replica: &ReplicaName, offset_seconds: i64) {
    let path = cluster.get_replica_files(replica).config.with_file_name("clock-offset");
    std::os::unix::fs::symlink(offset_seconds.to_string(), path).unwrap();
}

fn has_log_line(cluster: &TestCluster, parts: [&str; 2]) -> bool {
    cluster.topology.list_replicas().iter().any(|replica| {
        cluster.read_log(replica).lines().any(|line| parts.iter().all(|part| line.contains(part)))
    })
}

#[tokio::test]
async fn leader_hands_over_only_if_a_follower_completes_the_handshakes_that_it_cannot() {
    let (cluster, _shim_directory) = start_with_clock_shim(3).await;
    cluster.settle_transfer("sg:1:1", "fra:1:2", 1).await;
    cluster.controller.cut(None, false).await.unwrap();
    // Longer than a session's timeout and a leadership transfer's delay together.
    tokio::time::sleep(Duration::from_secs(16)).await;
    assert!(!has_log_line(&cluster, ["handed over", "UnreachableRegion"]));
    step_clock(&cluster, &cluster.wait_for_leader("sg", None).await, -30 * 86_400);
    cluster.controller.heal(None, false).await.unwrap();
    cluster.settle_transfer("fra:1:1", "sg:1:2", 1).await;
}

#[tokio::test]
async fn connections_between_replicas_end_when_their_certificates_expire() {
    let (cluster, _shim_directory) = start_with_clock_shim(2).await;
    let replicas = cluster.topology.list_replicas();
    cluster.kill_replicas(&replicas).await;
    let expiries_ms = (replicas.iter())
        .map(|replica| read_certificate_expiry(&cluster.load_config(replica).certificate).unwrap());
    let now_seconds = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs();
    let offset_seconds = expiries_ms.min().unwrap() / 1000 - now_seconds - 45;
    for replica in &replicas {
        step_clock(&cluster, replica, offset_seconds as i64);
        cluster.controller.restart(replica).await.unwrap();
    }
    for event in ["the connection to a replica ended", "WAN session failed"] {
        wait_until(event, async || has_log_line(&cluster, [event, "certificate has expired"]))
            .await;
    }
}
