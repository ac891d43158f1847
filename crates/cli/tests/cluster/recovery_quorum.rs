//! A power cut with one dead host, in a region that has recorded a recovery quorum.

use std::fs;
use std::path::Path;

use zledger_client::api::OutcomeStatus::Settled;
use zledger_testbed::{ReplicaName, get_default_link_conditions};

use crate::backup::wait_for_recorded_commit;
use crate::support::{TIMEOUT, TestCluster, build_transfer, run_command};

/// Moves the signing key of the stopped `replica` to `directory`.
fn move_signing_key(cluster: &TestCluster, replica: &ReplicaName, directory: &Path) {
    let mut config = cluster.load_config(replica);
    let path = directory.join(format!("{}.key", config.replica));
    fs::copy(std::mem::replace(&mut config.signing_key, path.clone()), path).unwrap();
    config.save(&cluster.get_replica_files(replica).config).unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn six_replicas_resume_without_an_operator() {
    let key_directory = tempfile::tempdir_in("/dev/shm").unwrap();
    let cluster =
        TestCluster::start_two_regions(get_default_link_conditions("sg", "fra"), |_| {}).await;
    let replicas = cluster.topology.list_region_replicas("sg");
    cluster.kill_replicas(&replicas).await;
    replicas.iter().for_each(|it| move_signing_key(&cluster, it, key_directory.path()));
    cluster.restart_replicas(&replicas).await;
    cluster.run_json("admin recovery-quorum set sg 6").await;
    cluster.open_account("sg:1:1", 500).await;
    cluster.open_account("fra:1:2", 0).await;
    let transfer = build_transfer("sg:1:1", "fra:1:2", 200);
    cluster.send_transfer(&transfer).await;
    assert_eq!(cluster.wait_until_final(&transfer).await, (Settled, None));
    // The setting applies once a replica has stored a commit index above it.
    for replica in &replicas {
        wait_for_recorded_commit(&cluster, replica).await;
    }

    cluster.kill_replicas(&replicas).await;
    replicas.iter().for_each(|replica| cluster.remove_watermark(replica));
    cluster.restart_replicas(&replicas[1..]).await;
    for replica in &replicas[1..] {
        cluster.controller.wait_until_ready(replica, TIMEOUT).await.unwrap();
    }
    assert_eq!(cluster.get_balances("sg:1:1").await, (300, 0));
    cluster.settle_transfer("fra:1:2", "sg:1:1", 1).await;
    cluster.restart_replicas(&replicas[..1]).await;
    cluster.check_invariants().await;
}

#[tokio::test]
async fn operator_sets_and_clears_the_recovery_quorum_of_one_region() {
    let cluster = TestCluster::start_without_detours(&["sg", "fra"], 1).await;
    for (arguments, expected) in [
        ("set ny 6", "unknown region \"ny\""),
        ("set sg 5", "expected 6 to 9"),
        ("set sg 10", "expected 6 to 9"),
        ("set sg 6 --region fra", "--region must name sg"),
    ] {
        let error = cluster.run_failing(&format!("admin recovery-quorum {arguments}")).await;
        assert!(error.contains(expected), "{error}");
    }
    let output = run_command(cluster.get_directory(), "admin recovery-quorum set sg 6").await;
    let warnings = String::from_utf8(output.stderr).unwrap();
    assert!(output.status.success(), "{warnings}");
    for expected in ["still needs every voter", "replicas [0] count toward no recovery quorum"] {
        assert!(warnings.contains(expected), "{warnings}");
    }
    let settings = cluster.run_json("admin show").await;
    assert_eq!(settings["sg"]["recovery_quorum"], 6);
    assert!(settings["fra"]["recovery_quorum"].is_null());
    cluster.run_json("admin recovery-quorum clear sg").await;
    assert!(cluster.run_json("admin show").await["sg"]["recovery_quorum"].is_null());
}
