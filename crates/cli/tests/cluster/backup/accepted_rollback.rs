//! The writes of a region that has an alarm about its own history.

use std::fs;

use zledger_client::api::OutcomeStatus::{Held, Refunded, Rejected, Settled};
use zledger_client::api::{Reason, TransferRequest};
use zledger_testbed::ReplicaName;

use super::{
    assert_refusal, back_up, format_recovery, lose_region, restore_replicas, restore_single_replica,
};
use crate::activity::read_statement;
use crate::membership::save_proof;
use crate::support::{TestCluster, build_transfer, wait_until};

pub(super) const RESUME: &str = "region recover sg --statement test --resume-local-writes";
const OPENING: &str = "account open sg:2:1 JPY";

async fn roll_back_region() -> (TestCluster, Vec<ReplicaName>) {
    let (cluster, replicas) = lose_region(1).await;
    restore_single_replica(&cluster).await;
    wait_for_own_alarm(&cluster).await;
    (cluster, replicas)
}

pub(super) async fn wait_for_own_alarm(cluster: &TestCluster) {
    wait_until("sg has an alarm about itself", async || {
        !cluster.get_newest_status("sg").await.alarms.is_empty()
    })
    .await;
}

async fn assert_stopped(cluster: &TestCluster, command: &str) {
    assert_refusal(cluster, command, "alarm about its own history").await;
}

#[tokio::test]
async fn operator_freezes_an_account_before_local_writes_resume() {
    let (cluster, _) = roll_back_region().await;
    assert_stopped(&cluster, "account freeze sg:1:1").await;
    cluster.run_text("account freeze sg:1:1 --credential operator").await;
    cluster.run_text(RESUME).await;
    cluster.run_text(OPENING).await;
    let outcome = cluster.send_transfer(&build_transfer("sg:1:1", "sg:2:1", 90)).await;
    assert_eq!(outcome.status, Rejected);
}

#[tokio::test]
async fn resumed_writes_stop_after_each_possible_loss() {
    let (cluster, replicas) = roll_back_region().await;
    cluster.run_text(RESUME).await;
    fs::remove_dir_all(cluster.get_directory().join("backup")).unwrap();
    back_up(&cluster).await;
    cluster.restart_replicas(&replicas).await;
    cluster.run_text(OPENING).await;

    cluster.kill_replicas(&replicas).await;
    restore_single_replica(&cluster).await;
    assert_stopped(&cluster, OPENING).await;
    cluster.run_text(RESUME).await;
    cluster.run_text(OPENING).await;

    // After a reboot, nothing shows that the disk is not an old copy.
    cluster.kill_replicas(&replicas).await;
    cluster.remove_watermark(&replicas[0]);
    cluster.restart_replicas(&replicas).await;
    assert_stopped(&cluster, OPENING).await;
}

#[tokio::test]
async fn holds_of_the_stopped_channels_end_once_local_writes_resume() {
    let cluster = TestCluster::start(&["sg", "fra", "va"], 1).await;
    cluster.open_account("sg:1:1", 100).await;
    cluster.open_account("fra:1:1", 100).await;
    cluster.controller.cut(Some(["sg", "fra"]), false).await.unwrap();
    let outgoing = build_transfer("sg:1:1", "fra:1:1", 10);
    cluster.send_transfer(&outgoing).await;
    back_up(&cluster).await;
    cluster.controller.heal(None, false).await.unwrap();
    cluster.wait_until_final(&outgoing).await;
    wait_for_checkpoint_of(&cluster, "fra", "sg").await;
    cluster.kill_replicas(&[ReplicaName::new("sg", 0)]).await;
    let incoming = build_transfer("fra:1:1", "sg:1:1", 40);
    cluster.send_transfer(&incoming).await;
    restore_single_replica(&cluster).await;

    assert_eq!(cluster.wait_until_final(&outgoing).await, (Settled, None));
    let expected = format!("from fra to sg: count 1, 40 JPY, oldest {}", incoming.id);
    assert_refusal(&cluster, "reconcile --region fra", &expected).await;
    cluster.run_text(RESUME).await;
    assert_eq!(cluster.wait_until_final(&incoming).await, (Refunded, Some(Reason::ChannelStopped)));
    assert_eq!(cluster.get_balances("sg:1:1").await, (90, 0));
    assert_eq!(cluster.get_balances("fra:1:1").await, (110, 0));

    wait_for_checkpoint_of(&cluster, "fra", "fra").await;
    let report = verify_proof(&cluster, &incoming).await;
    assert!(report.contains("refunded"), "{report}");
    let report = cluster.run_failing("reconcile --region fra").await;
    let (_, failures) = report.split_once("does not reconcile:\n").unwrap();
    assert!(failures.lines().all(|line| line.contains("ALARM")), "{failures}");
    assert_replay_finds_only_the_alarm(&cluster).await;
}

/// The auditor reports an alarm only after each region's blocks have passed by themselves.
pub(super) async fn assert_replay_finds_only_the_alarm(cluster: &TestCluster) {
    cluster.run_json("audit export --output export").await;
    let finding = cluster.run_failing("audit replay export --trust-root trust-root.json").await;
    assert!(finding.contains("cannot be on one chain") || finding.contains("alarm"), "{finding}");
    assert_eq!(finding.matches("finding: ").count(), 1, "{finding}");
    let finding = cluster.run_failing("audit watch --once --state after-alarm.json").await;
    assert_eq!(finding.matches("finding: ").count(), 1, "{finding}");
    assert!(finding.contains("in region sg"), "{finding}");
}

pub(super) async fn wait_for_checkpoint_of(cluster: &TestCluster, observer: &str, region: &str) {
    let height = cluster.get_newest_status(region).await.height;
    cluster
        .wait_for_checkpoint(observer, |it| {
            it.heads.get(region).is_some_and(|it| it.height > height)
        })
        .await;
}

async fn wait_for_refund_at_destination(cluster: &TestCluster, request: &TransferRequest) {
    let (client, region) = (cluster.get_client("bank-1"), request.credit_account.get_region());
    wait_until("the destination reports the refund", async || {
        client.get_transfer(region, request.id, None).await.unwrap().status == Refunded
    })
    .await;
}

pub(super) async fn verify_proof(cluster: &TestCluster, request: &TransferRequest) -> String {
    let root = save_proof(cluster, request).await;
    cluster.run_text(&format!("audit verify-proof proof.json --root {root}")).await
}

#[tokio::test]
async fn holds_behind_lost_credits_are_refunded() {
    let cluster = TestCluster::start(&["sg", "fra", "va"], 1).await;
    cluster.open_account("sg:1:1", 0).await;
    cluster.open_account("fra:1:1", 100).await;
    let [refused, lost, second_lost, undelivered] =
        [("sg:1:9", 1), ("sg:1:1", 2), ("sg:1:1", 4), ("sg:1:1", 8)]
            .map(|(payee, amount)| build_transfer("fra:1:1", payee, amount));
    cluster.send_transfer(&refused).await;
    cluster.wait_until_final(&refused).await;
    back_up(&cluster).await;
    // The holds reach `sg`, which credits them only once no outcome can return.
    cluster.run_text("admin drain pause --region sg").await;
    for request in [&lost, &second_lost] {
        cluster.send_transfer(request).await;
    }
    wait_for_checkpoint_of(&cluster, "sg", "fra").await;
    cluster.controller.cut(Some(["sg", "fra"]), false).await.unwrap();
    cluster.run_text("admin drain resume --region sg").await;
    wait_until("sg credits", async || cluster.get_balances("sg:1:1").await.0 == 6).await;
    wait_for_checkpoint_of(&cluster, "fra", "sg").await;
    cluster.kill_replicas(&[ReplicaName::new("sg", 0)]).await;
    cluster.send_transfer(&undelivered).await;
    cluster.controller.heal(None, false).await.unwrap();
    restore_single_replica(&cluster).await;
    wait_for_own_alarm(&cluster).await;
    cluster.run_text(RESUME).await;

    let ending = (Refunded, Some(Reason::ChannelStopped));
    assert_eq!(cluster.wait_until_final(&undelivered).await, ending);
    wait_for_refund_at_destination(&cluster, &refused).await;
    wait_for_checkpoint_of(&cluster, "fra", "fra").await;
    assert!(verify_proof(&cluster, &undelivered).await.contains("refunded"));
    assert!(!verify_proof(&cluster, &lost).await.contains("unproven"));
    assert!(verify_proof(&cluster, &second_lost).await.contains("unproven"));
    let source = [ReplicaName::new("fra", 0)];
    cluster.kill_replicas(&source).await;
    cluster.restart_replicas(&source).await;
    assert_eq!(cluster.get_transfer(&second_lost).await.status, Held);
    assert_eq!(cluster.get_transfer(&undelivered).await.status, Refunded);
    assert_eq!(cluster.get_balances("fra:1:1").await, (94, 6));
    assert_eq!(cluster.get_link("fra", "sg").await.buffered_count, 2);
    let statement = read_statement(cluster.get_client("bank-1"), "fra:1:1", Default::default());
    let open_ids = Vec::from_iter(statement.await.open_holds.iter().map(|it| it.id));
    assert_eq!(open_ids, [lost.id, second_lost.id]);
    let report = cluster.run_failing("reconcile --region fra").await;
    let (_, failures) = report.split_once("does not reconcile:\n").unwrap();
    let failures = Vec::from_iter(failures.lines().filter(|line| !line.contains("ALARM")));
    let expected = format!("from fra to sg: count 2, 6 JPY, oldest {}", lost.id);
    assert!(matches!(failures[..], [line] if line.contains(&expected)), "{report}");
    assert_replay_finds_only_the_alarm(&cluster).await;
}

#[tokio::test]
async fn holds_with_reused_sequence_numbers_end_by_their_ids() {
    let cluster = TestCluster::start(&["sg", "fra", "va"], 1).await;
    cluster.open_account("sg:1:1", 100).await;
    cluster.open_account("fra:1:1", 0).await;
    let [credited, refused, undelivered] = [("fra:1:1", 1), ("fra:1:9", 2), ("fra:1:1", 4)]
        .map(|(payee, amount)| build_transfer("sg:1:1", payee, amount));
    back_up(&cluster).await;
    cluster.run_text("admin drain pause --region fra").await;
    for request in [&credited, &refused] {
        cluster.send_transfer(request).await;
    }
    wait_for_checkpoint_of(&cluster, "fra", "sg").await;
    cluster.kill_replicas(&[ReplicaName::new("sg", 0)]).await;
    cluster.run_text("admin drain resume --region fra").await;
    wait_until("fra decides", async || cluster.get_link("fra", "sg").await.received_count == 2)
        .await;
    for peer in ["fra", "va"] {
        cluster.controller.cut(Some(["sg", peer]), false).await.unwrap();
    }
    restore_single_replica(&cluster).await;
    for request in [&undelivered, &refused, &credited] {
        assert_eq!(cluster.send_transfer(request).await.status, Held);
    }
    cluster.controller.heal(None, false).await.unwrap();

    assert_eq!(cluster.wait_until_final(&credited).await, (Settled, None));
    assert_eq!(cluster.wait_until_final(&refused).await, (Refunded, Some(Reason::AccountNotFound)));
    let ending = (Refunded, Some(Reason::ChannelStopped));
    assert_eq!(cluster.wait_until_final(&undelivered).await, ending);
    assert_eq!(cluster.get_balances("sg:1:1").await, (99, 0));
    assert_eq!(cluster.get_balances("fra:1:1").await, (1, 0));
    wait_for_refund_at_destination(&cluster, &refused).await;
    assert_replay_finds_only_the_alarm(&cluster).await;
}

#[tokio::test]
async fn restarted_region_awaits_no_clock_sample_over_stopped_channels() {
    let (cluster, replicas) = roll_back_region().await;
    cluster.restart_replicas(&replicas).await;
    cluster.run_text(RESUME).await;
    assert!(!cluster.get_newest_status("sg").await.clock.unwrap().is_unconfirmed);
}

#[tokio::test]
async fn backup_must_contain_the_final_head_by_which_a_peer_released_a_hold() {
    let cluster = TestCluster::start(&["sg", "fra"], 1).await;
    cluster.open_account("sg:1:1", 100).await;
    cluster.open_account("fra:1:1", 0).await;
    wait_for_checkpoint_of(&cluster, "fra", "fra").await;
    cluster.controller.cut(None, false).await.unwrap();
    let transfer = build_transfer("sg:1:1", "fra:1:1", 70);
    cluster.send_transfer(&transfer).await;
    back_up(&cluster).await;
    create_current_backup(&cluster, "fra", "backup-fra").await;
    cluster.controller.heal(None, false).await.unwrap();
    cluster.settle_transfer("sg:1:1", "fra:1:1", 1).await;
    cluster.kill_replicas(&[ReplicaName::new("sg", 0)]).await;
    restore_single_replica(&cluster).await;
    assert_eq!(cluster.wait_until_final(&transfer).await, (Settled, None));
    cluster.kill_replicas(&[ReplicaName::new("fra", 0)]).await;
    restore_replicas(&cluster, "backup-fra", &[ReplicaName::new("fra", 0)]).await;
    assert_refusal(&cluster, &format_recovery("fra", ""), "sg has seen height").await;
}

async fn create_current_backup(cluster: &TestCluster, region: &str, directory: &str) {
    let height = cluster.get_newest_status(region).await.height;
    wait_until("the backup is current", async || {
        let report =
            cluster.run_json(&format!("backup create {directory} --region {region}")).await;
        report["height"].as_u64() >= Some(height)
    })
    .await;
}

/// `fra` records a final head of the rolled-back chain, which no operator has selected.
#[tokio::test]
async fn answer_about_refunds_does_not_select_a_chain_for_a_recovery() {
    let cluster = TestCluster::start(&["sg", "fra"], 1).await;
    let replicas = [ReplicaName::new("sg", 0)];
    cluster.open_account("sg:1:1", 100).await;
    back_up(&cluster).await;
    cluster.run_text("admin drain pause --region sg").await;
    let refused = build_transfer("sg:1:1", "fra:1:9", 1);
    cluster.send_transfer(&refused).await;
    wait_until("fra decides", async || cluster.get_link("fra", "sg").await.received_count == 1)
        .await;
    // A log has no signed head of its own before the first checkpoint.
    create_current_backup(&cluster, "sg", "complete").await;
    cluster.kill_replicas(&replicas).await;
    cluster.run_json("backup create complete --from-disk replicas/sg-0/server.toml").await;
    restore_single_replica(&cluster).await;
    wait_for_refund_at_destination(&cluster, &refused).await;
    create_current_backup(&cluster, "sg", "rolled-back").await;
    cluster.kill_replicas(&replicas).await;
    for (directory, expected) in [("rolled-back", true), ("complete", false)] {
        restore_replicas(&cluster, directory, &replicas).await;
        let refusal = cluster.run_failing(&format_recovery("sg", "")).await;
        assert_eq!(refusal.contains("fra has seen"), expected, "{refusal}");
        cluster.kill_replicas(&replicas).await;
    }
}
