//! New, wiped and restored replicas install a snapshot under load, through kills and corruption.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use zledger_client::api::OutcomeStatus;
use zledger_testbed::ReplicaName;

use crate::support::{TIMEOUT, TestCluster, build_transfer, enable_state_roots, wait_until};

/// Returns the number of blocks that the last start of `replica` did not have to execute.
pub fn read_loaded_height(cluster: &TestCluster, replica: &ReplicaName) -> u64 {
    let log = cluster.read_log(replica);
    let (_, rest) = log.rsplit_once("recovered.applied_index=").unwrap();
    rest.split(' ').next().unwrap().parse().unwrap()
}

pub fn flip_bits(path: &Path) {
    let mut bytes = fs::read(path).unwrap();
    let offset = bytes.len() / 2;
    bytes[offset] ^= 5;
    fs::write(path, bytes).unwrap();
}

/// Wipes a replica, and kills it between the state and the end of its installation. Returns the path
/// of its snapshot.
pub async fn kill_during_installation(cluster: &TestCluster, wiped: &ReplicaName) -> PathBuf {
    let directory = cluster.load_config(wiped).data_directory;
    let find_snapshot = || {
        let names = fs::read_dir(&directory).unwrap().map(|entry| entry.unwrap().path());
        names.into_iter().find(|path| path.to_string_lossy().contains("/snapshot-"))
    };
    cluster.controller.wipe(wiped).await.unwrap();
    wait_until("it is paused with a snapshot, before the end of the installation", async || {
        let deadline = Instant::now() + Duration::from_secs(1);
        while find_snapshot().is_none() && Instant::now() < deadline {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        if find_snapshot().is_none() {
            return false;
        }
        cluster.controller.pause(wiped).await.unwrap();
        let is_unfinished = directory.join("installation").exists();
        if !is_unfinished {
            cluster.controller.wipe(wiped).await.unwrap();
        }
        is_unfinished
    })
    .await;
    cluster.controller.kill(wiped).await.unwrap();
    find_snapshot().unwrap()
}

#[tokio::test]
async fn wiped_and_added_replicas_install_a_snapshot_during_an_outage() {
    let cluster = TestCluster::start_with_options(&["sg", "fra"], 3, |options| {
        options.topology.spare_count = 1;
        enable_state_roots(options);
    })
    .await;
    cluster.open_account("sg:1:1", 10_000).await;
    cluster.open_account("fra:1:1", 0).await;
    cluster.open_account("sg:1:2", 0).await;
    let mut transfers = Vec::new();
    let mut send_transfers = async |payee: &str| {
        for _ in 0..40 {
            let request = build_transfer("sg:1:1", payee, 1);
            let position = cluster.send_transfer(&request).await.position;
            transfers.push((request, position));
        }
    };
    // A refund, a release and a local transfer each, and then holds that stay open.
    for payee in ["fra:1:9", "fra:1:1", "sg:1:2"] {
        send_transfers(payee).await;
    }
    cluster.check_conservation().await;
    cluster.controller.cut(None, false).await.unwrap();
    send_transfers("fra:1:1").await;
    let last_height = transfers.last().unwrap().1.height;
    let operator = cluster.get_client("operator");
    wait_until("sg has a state root", async || {
        operator
            .get_status("sg")
            .await
            .is_ok_and(|status| status.storage.state_root_height.is_some())
    })
    .await;

    // The installation is killed in the middle, and its snapshot corrupted.
    let wiped = cluster.list_leader_first("sg").await.remove(1);
    flip_bits(&kill_during_installation(&cluster, &wiped).await);
    cluster.controller.restart(&wiped).await.unwrap();
    cluster.controller.wait_until_ready(&wiped, TIMEOUT).await.unwrap();

    let added = ReplicaName::new("sg", 3);
    let replicas = cluster.controller.get_status().await.unwrap().replicas;
    let url = &replicas.iter().find(|replica| replica.name == added).unwrap().url;
    cluster.run_text(&format!("admin add-replica sg {url}")).await;
    cluster.controller.heal(None, false).await.unwrap();
    cluster.check_conservation().await;
    for replica in [&wiped, &added] {
        assert!(
            read_loaded_height(&cluster, replica) > last_height,
            "{}",
            cluster.read_log(replica)
        );
        let bank = cluster.pin_client("bank-1", replica);
        for (request, position) in &transfers {
            let outcome = bank.send_transfer(request).await.unwrap();
            let is_refund = request.credit_account.as_str() == "fra:1:9";
            let status = if is_refund { OutcomeStatus::Refunded } else { OutcomeStatus::Settled };
            assert_eq!((outcome.status, &outcome.position), (status, position), "{replica}");
        }
    }
    assert_eq!(cluster.get_balances("sg:1:1").await, (10_000 - 120, 0));
    cluster.check_invariants().await;
}
