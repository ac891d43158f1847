//! `status` and `reconcile` report success only for what they have checked.

use serde_json::{Value, json};
use zledger_client::api::{LinkBlocker, LinkMode};
use zledger_testbed::{Isolation, ReplicaName};

use crate::support::{TIMEOUT, TestCluster, wait_for_value, wait_until};

const SUCCESS: &str = "All equations hold.";

/// Starts a cluster in which a transfer from `sg` to `fra` has settled and is in a checkpoint.
async fn start_reconciled(regions: &[&str], replica_count: u8) -> TestCluster {
    let cluster = TestCluster::start(regions, replica_count).await;
    for account in ["sg:1:1", "fra:2:1"] {
        cluster.open_account(account, 1000).await;
    }
    cluster.settle_transfer("sg:1:1", "fra:2:1", 10).await;
    for region in regions {
        cluster.wait_for_checkpoint(region, |_| true).await;
    }
    let text = cluster.run_text("reconcile --require-final --timeout 60").await;
    assert!(text.contains(SUCCESS), "{text}");
    cluster
}

async fn assert_reconcile_fails(cluster: &TestCluster, arguments: &str, expected: &str) {
    let text = cluster.run_failing(format!("reconcile {arguments}").trim()).await;
    assert!(text.contains(expected) && !text.contains(SUCCESS), "{arguments}: {text}");
}

/// Writes a copy of the cluster file, after `edit` of its regions, to `edited.json`.
fn write_cluster_file(cluster: &TestCluster, edit: impl FnOnce(&mut Value)) {
    let directory = cluster.get_directory();
    let mut file: Value = zledger_config::read_json(&directory.join("cluster.json")).unwrap();
    edit(&mut file["regions"]);
    std::fs::write(directory.join("edited.json"), file.to_string()).unwrap();
}

#[tokio::test]
async fn an_alarm_fails_reconcile_and_blocks_the_links() {
    let cluster = start_reconciled(&["sg", "fra", "va"], 1).await;
    cluster.run_text("dev tamper --dir . sg --rehash").await;
    wait_until("fra has stopped its channel with sg", async || {
        cluster.get_link("fra", "sg").await.blocked_by == Some(LinkBlocker::ChannelStopped)
    })
    .await;
    assert_eq!(cluster.get_link("fra", "sg").await.mode, LinkMode::Autonomous);
    assert_eq!(cluster.get_link("fra", "va").await.blocked_by, None);
    let report = cluster.get_client("bank-2").get_reconciliation("fra").await.unwrap();
    assert_eq!(report.stopped_regions, ["sg".into()].into());

    tokio::join!(
        assert_reconcile_fails(&cluster, "", "fork of sg"),
        assert_reconcile_fails(&cluster, "--region fra", "fork of sg"),
        assert_reconcile_fails(&cluster, "--credential bank-2", "fork of sg"),
    );
    let text = cluster.run_text("status").await;
    assert!(text.contains("from fra to sg: sg is stopped by a fork alarm"), "{text}");
    assert!(cluster.run_failing("status --check").await.contains(" ZledgerTamperAlarm"));
}

/// No alarm can be raised, because the regions have no contact.
#[tokio::test]
async fn a_rollback_behind_a_cut_link_fails_reconcile() {
    let cluster = start_reconciled(&["sg", "fra"], 1).await;
    let replica = ReplicaName::new("sg", 0);
    cluster.controller.save_disk(&replica).await.unwrap();
    // An idle region needs minutes to reach this height again.
    let client = cluster.get_client("bank-1");
    let mut height = 0;
    for _ in 0..1000 {
        let transfer = crate::support::build_transfer("sg:1:1", "sg:1:404", 1);
        height = client.send_transfer(&transfer).await.unwrap().position.height;
    }
    cluster.wait_for_checkpoint("fra", |checkpoint| checkpoint.heads["sg"].height >= height).await;
    cluster.controller.cut(None, false).await.unwrap();
    cluster.run_text("dev restore-region --dir . sg").await;
    cluster.controller.wait_until_ready(&replica, TIMEOUT).await.unwrap();
    assert_reconcile_fails(&cluster, "", "rollback: sg is at height").await;
}

#[tokio::test]
async fn a_region_without_a_quorum_is_unchecked_and_blocks_its_links() {
    let cluster = start_reconciled(&["sg", "fra"], 3).await;
    let replicas = cluster.topology.list_region_replicas("sg");
    cluster.kill_replicas(&replicas[1..]).await;
    let client = cluster.pin_client("bank-1", &replicas[0]);
    wait_until("the last replica of sg knows no leader", async || {
        let link = &client.get_status("sg").await.unwrap().links["fra"];
        (link.mode, link.blocked_by) == (LinkMode::Autonomous, Some(LinkBlocker::NoLeader))
    })
    .await;
    let text = cluster.run_text("status").await;
    for direction in ["from sg to fra", "from fra to sg"] {
        assert!(text.contains(&format!("{direction}: sg has no quorum")), "{text}");
    }
    assert!(!text.contains("connected"), "{text}");
    assert_reconcile_fails(&cluster, "--credential bank-1 --timeout 3", "sg was not checked").await;
}

#[tokio::test]
async fn a_partial_cluster_file_gives_no_claim_about_the_rest() {
    let cluster = start_reconciled(&["sg", "fra"], 3).await;
    // A load balancer's one URL leads to any replica.
    write_cluster_file(&cluster, |regions| {
        regions["sg"]["replicas"] = json!([regions["sg"]["replicas"][2]]);
    });
    let text = cluster.run_text("status --cluster edited.json").await;
    assert!(text.contains("replicas [0, 1] of sg") && !text.contains("quorum"), "{text}");

    let text = cluster.run_failing("reconcile --cluster edited.json --timeout 60").await;
    assert!(text.contains("replicas [0, 1] of sg") && !text.contains(SUCCESS), "{text}");
    let arguments = "--cluster edited.json --require-final --timeout 60";
    assert_reconcile_fails(&cluster, arguments, "replicas [0, 1] of sg").await;

    write_cluster_file(&cluster, |regions| regions["sg"] = regions["fra"].clone());
    let text = cluster.run_failing("status --check --cluster edited.json").await;
    assert!(text.contains("leads to region fra; expected sg"), "{text}");

    write_cluster_file(&cluster, |regions| _ = regions.as_object_mut().unwrap().remove("sg"));
    assert_reconcile_fails(&cluster, "--cluster edited.json", "sg was not checked").await;
}

#[tokio::test]
async fn an_isolated_replica_of_the_witness_does_not_hide_a_rollback() {
    let regions = ["sg", "fra"];
    let cluster = TestCluster::start_with_options(&regions, 3, |it| it.peer_proxies = true).await;
    cluster.open_account("sg:1:1", 1000).await;
    cluster.wait_for_checkpoint("sg", |_| true).await;
    for replica in cluster.topology.list_region_replicas("sg") {
        cluster.controller.save_disk(&replica).await.unwrap();
    }
    // An idle region needs minutes to reach this height again.
    let mut height = 0;
    for _ in 0..1000 {
        let transfer = crate::support::build_transfer("sg:1:1", "sg:1:404", 1);
        height = cluster.send_transfer(&transfer).await.position.height;
    }
    cluster
        .wait_for_checkpoint("fra", |it| {
            it.heads.get("sg").is_some_and(|head| head.height >= height)
        })
        .await;
    cluster.controller.cut(None, false).await.unwrap();
    cluster.run_text("dev restore-region --dir . sg").await;
    cluster.controller.isolate(&ReplicaName::new("fra", 0), Isolation::Full).await.unwrap();
    tokio::join!(
        assert_reconcile_fails(&cluster, "--timeout 40", "rollback: sg is at height"),
        assert_reconcile_fails(&cluster, "--timeout 40 --region sg", "rollback: sg is at height"),
    );

    cluster.kill_replicas(&cluster.topology.list_region_replicas("fra")).await;
    let text = cluster.run_failing("reconcile --region sg").await;
    assert!(text.contains("the result is provisional"), "{text}");
    assert!(text.contains("not checked: fra gave no checkpoint"), "{text}");
}

#[tokio::test]
async fn ledger_without_holds_is_final_in_whichever_part_of_a_second_the_report_ends() {
    let cluster = start_reconciled(&["sg", "fra", "va"], 1).await;
    cluster.open_account("sg:2:1", 0).await;
    for _ in 0..6 {
        cluster.settle_transfer("sg:1:1", "sg:2:1", 1).await;
        let text = wait_for_value("the result is not provisional", async || {
            let text = cluster.run_text("reconcile --allow-provisional").await;
            text.contains(SUCCESS).then_some(text)
        })
        .await;
        assert!(!text.contains("may be open"), "{text}");
    }
}

#[tokio::test]
async fn a_region_is_not_final_until_the_other_side_of_its_channel_is() {
    let cluster = TestCluster::start_without_detours(&["sg", "fra", "va"], 1).await;
    cluster.open_account("sg:1:1", 1000).await;
    cluster.run_text("reconcile --require-final --timeout 60").await;
    cluster.controller.cut(Some(["sg", "fra"]), false).await.unwrap();
    wait_until("the link is autonomous", async || {
        cluster.get_link("sg", "fra").await.mode == LinkMode::Autonomous
    })
    .await;
    let transfer = crate::support::build_transfer("sg:1:1", "fra:2:1", 500);
    cluster.send_transfer(&transfer).await;
    // The cancellation ends the hold in sg, and fra has yet to refuse it.
    cluster.run_text(&format!("transfer cancel {} --bank 1 --region sg", transfer.id)).await;
    let end = cluster.run_json("reconcile --allow-provisional").await["flows"]["to"].clone();
    let command = format!("reconcile --region sg --to {}", end.as_str().unwrap());
    let text = cluster.run_failing(&format!("{command} --require-final --timeout 10")).await;
    assert!(text.contains("may be open in sg to fra") && !text.contains("Proof"), "{text}");
    let report = cluster.run_json(&format!("{command} --allow-provisional")).await;
    assert_eq!(report["verdict"]["is_final"], false);

    cluster.controller.heal(None, false).await.unwrap();
    let text = cluster.run_text(&format!("{command} --require-final --timeout 60")).await;
    assert!(text.contains("is final. Proof: checkpoint"), "{text}");
}

#[tokio::test]
async fn a_region_with_an_incoming_hold_is_not_final() {
    let cluster = start_reconciled(&["sg", "fra"], 1).await;
    cluster.run_text("admin drain pause --region sg").await;
    let transfer = crate::support::build_transfer("fra:2:1", "sg:1:1", 500);
    cluster.send_transfer(&transfer).await;
    let arguments = "--region sg --require-final --timeout 60";
    for credential in ["auditor", "bank-2"] {
        let arguments = format!("{arguments} --credential {credential}");
        let text = cluster.run_failing(&format!("reconcile {arguments}")).await;
        assert!(text.contains("the count of open holds is 1"), "{text}");
    }
    cluster.run_text("admin drain resume --region sg").await;
    cluster.wait_until_final(&transfer).await;
    cluster.run_text(&format!("reconcile {arguments}")).await;
}
