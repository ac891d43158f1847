//! An audit that starts at a state root during a readmission.

use zledger_client::api::OutcomeStatus::Refunded;
use zledger_testbed::ReplicaName;

use super::accepted_rollback::{RESUME, wait_for_checkpoint_of, wait_for_own_alarm};
use super::drill::{APPROVE, READMIT, REQUEST, lose_disks, restore_region};
use super::{back_up, restore_single_replica};
use crate::support::{TestCluster, build_transfer};

/// `fra` keeps the final head by which it ended a hold until it records a head of the new epoch.
#[tokio::test]
async fn state_before_the_first_head_of_a_readmitted_region_has_no_finding() {
    let cluster = TestCluster::start(&["sg", "fra", "va"], 1).await;
    cluster.open_account("sg:1:1", 100).await;
    cluster.open_account("fra:1:1", 100).await;
    back_up(&cluster).await;
    cluster.settle_transfer("sg:1:1", "fra:1:1", 10).await;
    wait_for_checkpoint_of(&cluster, "fra", "sg").await;
    cluster.kill_replicas(&[ReplicaName::new("sg", 0)]).await;
    let incoming = build_transfer("fra:1:1", "sg:1:1", 40);
    cluster.send_transfer(&incoming).await;
    restore_single_replica(&cluster).await;
    wait_for_own_alarm(&cluster).await;
    cluster.run_text(RESUME).await;
    assert_eq!(cluster.wait_until_final(&incoming).await.0, Refunded);

    lose_disks(&cluster).await;
    for command in [REQUEST, APPROVE, READMIT] {
        cluster.run_text(command).await;
    }
    cluster.controller.cut(None, false).await.unwrap();
    restore_region(&cluster).await;
    cluster.run_text("audit export --output history --from-state --timeout 90").await;
    let report = cluster.run_json("audit replay history --trust-root trust-root.json").await;
    assert_eq!(report["incidents"][0]["region"], "sg", "{report}");
}
