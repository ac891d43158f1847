//! Regions that operators declare lost: for good, after an approval, or together with another.

use serde_json::{Value, json};
use zledger_client::api::OutcomeStatus::{Held, Refunded, Settled};
use zledger_client::api::{AdminAction, AdminRequest, Reason, TransferRequest, Uuid};
use zledger_testbed::ReplicaName;

use super::accepted_rollback::{wait_for_checkpoint_of, wait_for_own_alarm};
use super::drill::{
    APPROVE, READMIT, REQUEST, WATCH, audit_epoch, lose_disks, readmit_region, reconcile,
};
use super::{
    assert_refusal, back_up, back_up_region, erase_disk, format_recovery, format_restore,
    recover_with_loss, restore_and_recover, restore_replicas, start_replicas,
};
use crate::support::{TestCluster, build_transfer, run_command};

const REGIONS: [&str; 3] = ["sg", "fra", "va"];
const DECLARE: &str = "admin declare-loss sg --justification case-9 --timeout 90";
const REFUND: &str = "admin decide-holds sg --region fra --verdict refund --justification case-9";
const DELIVER: &str = "--indeterminate deliver --justification case-9";

async fn start_cluster() -> TestCluster {
    let cluster = TestCluster::start(&REGIONS, 1).await;
    for region in REGIONS {
        cluster.open_account(&format!("{region}:1:1"), 1000).await;
    }
    cluster
}

async fn send_hold(
    cluster: &TestCluster,
    source: &str,
    destination: &str,
    amount: u64,
) -> TransferRequest {
    let request = build_transfer(&format!("{source}:1:1"), &format!("{destination}:1:1"), amount);
    assert_eq!(cluster.send_transfer(&request).await.status, Held);
    request
}

async fn assert_refunded(cluster: &TestCluster, request: &TransferRequest) {
    assert_eq!(cluster.wait_until_final(request).await, (Refunded, Some(Reason::ChannelStopped)));
}

/// Requires each direction to settle, and then `balances` with no hold.
async fn assert_recovered(cluster: &TestCluster, balances: [u64; 3]) {
    for source in REGIONS {
        for destination in REGIONS.into_iter().filter(|&destination| destination != source) {
            cluster
                .settle_transfer(&format!("{source}:1:1"), &format!("{destination}:1:1"), 1)
                .await;
        }
    }
    for (region, balance) in REGIONS.into_iter().zip(balances) {
        assert_eq!(cluster.get_balances(&format!("{region}:1:1")).await, (balance, 0), "{region}");
        assert_eq!(cluster.get_newest_status(region).await.alarms, []);
    }
}

#[tokio::test]
async fn declared_loss_retires_an_approved_epoch_and_lets_a_verdict_end_its_holds() {
    let cluster = start_cluster().await;
    cluster.run_text("admin drain pause --region sg").await;
    back_up(&cluster).await;
    cluster.run_json(&format!("{WATCH} before.json")).await;
    let sent = send_hold(&cluster, "fra", "sg", 10).await;
    wait_for_checkpoint_of(&cluster, "sg", "fra").await;
    lose_disks(&cluster).await;
    cluster.run_json(REQUEST).await;
    cluster.run_json(APPROVE).await;
    let unsent = send_hold(&cluster, "fra", "sg", 20).await;
    let readmit = format!("{READMIT} {DELIVER}");
    assert_eq!(cluster.run_json(&readmit).await["indeterminate_count"], 1);
    assert_refusal(&cluster, REFUND, "invalid_command").await;

    cluster.run_text(DECLARE).await;
    let refused = "transfer send fra:1:1 sg:1:1 1 JPY";
    assert_refusal(&cluster, refused, "stopped by an alarm about sg").await;
    cluster.run_text(REFUND).await;
    for request in [&sent, &unsent] {
        assert_refunded(&cluster, request).await;
    }
    cluster.settle_transfer("fra:1:1", "va:1:1", 3).await;
    wait_for_checkpoint_of(&cluster, "va", "fra").await;

    // The retired epoch credits the refunded hold, so it must not let its payee spend that.
    let replicas = [ReplicaName::new("sg", 0)];
    let height = cluster.run_json(&format_restore(&replicas[0])).await["last_height"].take();
    start_replicas(&cluster, &replicas).await;
    // The command fails if the alarm precedes its end.
    let recover = format_recovery("sg", &format!("--accept-loss-above {height}"));
    run_command(cluster.get_directory(), &recover).await;
    wait_for_own_alarm(&cluster).await;
    assert_refusal(&cluster, "account open sg:2:1 JPY", "a lost alarm about its own history").await;
    let findings = cluster.run_failing(&format!("{WATCH} during.json")).await;
    assert!(findings.contains("declared it lost"), "{findings}");
    lose_disks(&cluster).await;
    assert_refusal(&cluster, &readmit, "has declared sg lost since its approval").await;

    readmit_region(&cluster, "deliver").await;
    cluster.run_text("admin drain resume --region sg").await;
    assert_recovered(&cluster, [1000, 997, 1003]).await;
    assert_refunded(&cluster, &sent).await;
    assert_eq!(reconcile(&cluster).await["available"], "3000");
    audit_epoch(&cluster, 2).await;
    cluster.check_invariants().await;
}

#[tokio::test]
async fn holds_for_a_region_without_a_backup_end_once_all_others_declare_its_loss() {
    let cluster = start_cluster().await;
    cluster.settle_transfer("fra:1:1", "sg:1:1", 1).await;
    assert_refusal(&cluster, DECLARE, "of sg is running").await;
    let action = AdminAction::DeclareLoss { region: "sg".into(), justification: "false".into() };
    let (client, id) = (cluster.get_client("operator").with_retries(false), Uuid::new_v4());
    let error = client.send_admin_command("fra", &AdminRequest { id, action }).await.unwrap_err();
    assert!(error.to_string().contains("sg has answered"), "{error}");

    lose_disks(&cluster).await;
    let held = send_hold(&cluster, "fra", "sg", 10).await;
    cluster.run_text(&format!("{DECLARE} --region fra")).await;
    cluster.run_text(REFUND).await;
    // This exceeds the time after which a verdict no longer waits for the destination.
    tokio::time::sleep(std::time::Duration::from_secs(12)).await;
    assert_eq!(cluster.get_transfer(&held).await.status, Held);
    cluster.run_text(DECLARE).await;
    assert_refunded(&cluster, &held).await;
    assert_eq!(cluster.get_balances("fra:1:1").await, (999, 0));
    wait_for_checkpoint_of(&cluster, "va", "fra").await;
}

#[tokio::test]
async fn two_regions_that_are_lost_together_are_readmitted_in_the_order_of_their_backups() {
    let cluster = start_cluster().await;
    cluster.settle_transfer("sg:1:1", "fra:1:1", 1).await;
    back_up_region(&cluster, "fra", "earlier").await;
    // Only the backup of sg has these.
    cluster.settle_transfer("fra:1:1", "sg:1:1", 2).await;
    cluster.settle_transfer("sg:1:1", "fra:1:1", 4).await;
    cluster.run_text("admin drain pause --region fra").await;
    let indeterminate = send_hold(&cluster, "sg", "fra", 8).await;
    wait_for_checkpoint_of(&cluster, "fra", "sg").await;
    back_up(&cluster).await;
    cluster.run_text("admin drain resume --region fra").await;
    // Only va has these. The last needs money that no survivor knows fra to have received.
    let lost = send_hold(&cluster, "sg", "fra", 500).await;
    assert_eq!(cluster.wait_until_final(&lost).await, (Settled, None));
    cluster.settle_transfer("sg:1:1", "va:1:1", 16).await;
    cluster.settle_transfer("va:1:1", "sg:1:1", 32).await;
    cluster.settle_transfer("va:1:1", "fra:1:1", 64).await;
    cluster.settle_transfer("fra:1:1", "va:1:1", 1175).await;
    reconcile(&cluster).await;
    cluster.run_json(&format!("{WATCH} before.json")).await;
    let [sg, fra] = ["sg", "fra"].map(|region| [ReplicaName::new(region, 0)]);
    tokio::join!(lose_disks(&cluster), cluster.kill_replicas(&fra));
    erase_disk(&cluster, &fra[0]);
    let held =
        [send_hold(&cluster, "va", "sg", 3).await, send_hold(&cluster, "va", "fra", 5).await];

    let request = |arguments| format!("backup request-readmission {arguments} --attestation lost");
    assert_refusal(&cluster, &request("backup --timeout 5"), "--skip-region fra").await;
    let in_wrong_order = request("earlier --skip-region sg --other-backup backup");
    assert_refusal(&cluster, &in_wrong_order, "readmit sg first").await;
    let first = request("backup --skip-region fra --other-backup earlier");
    assert_refusal(&cluster, &first, "declare-loss fra").await;
    cluster.run_text("admin declare-loss fra --region va --justification lost --timeout 90").await;
    cluster.run_json(&first).await;
    cluster.run_json(&format!("{APPROVE} --region va")).await;
    cluster.run_json(&format!("{READMIT} --skip-region fra {DELIVER}")).await;
    restore_replicas(&cluster, "backup", &sg).await;
    recover_with_loss(&cluster, "sg", "--skip-region fra").await;
    assert_eq!(cluster.wait_until_final(&held[0]).await, (Settled, None));
    assert_eq!(cluster.get_transfer(&indeterminate).await.status, Held);
    wait_for_checkpoint_of(&cluster, "va", "sg").await;
    // One survivor is no majority, so the loss is not excused yet.
    let findings = cluster.run_failing("audit watch --once --timeout 10 --state before.json").await;
    assert!(findings.contains("fork in region sg"), "{findings}");

    cluster.run_json(&request("earlier --timeout 90")).await;
    cluster
        .run_json("admin approve-readmission earlier/readmission-request.json --timeout 90")
        .await;
    let report = cluster
        .run_json(&format!("{} {DELIVER}", READMIT.replace("readmit backup", "readmit earlier")))
        .await;
    assert_eq!([&report["rebuilt_hold_count"], &report["rebuilt_decision_count"]], [2, 2]);
    restore_and_recover(&cluster, "earlier", &fra).await;
    for request in [&indeterminate, &held[1]] {
        assert_eq!(cluster.wait_until_final(request).await, (Settled, None));
    }
    let shortfall: u64 = reconcile(&cluster).await["shortfall"].as_str().unwrap().parse().unwrap();
    // The hold of 5 is in the rebuild only if it was sent before the link became autonomous.
    assert!([95, 100].contains(&shortfall), "{shortfall}");
    cluster.send_transfer(&lost).await;
    assert_eq!(cluster.wait_until_final(&lost).await, (Settled, None));
    assert_recovered(&cluster, [508, 405 + shortfall, 2087]).await;
    cluster.run_json(&format!("account redeem fra:1:1 {shortfall} JPY")).await;
    assert_eq!(reconcile(&cluster).await["available"], "3000");

    cluster.run_json("audit export --output history --timeout 90").await;
    for command in
        [&format!("{WATCH} before.json"), "audit replay history --trust-root trust-root.json"]
    {
        let report = cluster.run_json(command).await;
        let incidents = report["incidents"].as_array().unwrap().iter();
        let mut regions = Vec::from_iter(incidents.map(|incident| incident["region"].clone()));
        regions.sort_by_key(Value::to_string);
        assert_eq!((json!(regions), &report["findings"]), (json!(["fra", "sg"]), &json!([])));
    }
}

#[tokio::test]
async fn checkpoint_numbers_that_a_declared_loss_gives_up_are_never_served_again() {
    let cluster = start_cluster().await;
    for peer in ["sg", "fra"] {
        cluster.controller.cut(Some([peer, "va"]), false).await.unwrap();
    }
    back_up_region(&cluster, "fra", "earlier").await;
    let first_number = cluster.get_newest_status("fra").await.checkpoint + 4;
    let published = cluster.wait_for_checkpoint("sg", |it| it.number >= first_number).await;
    back_up_region(&cluster, "sg", "later").await;
    let fra = [ReplicaName::new("fra", 0)];
    tokio::join!(lose_disks(&cluster), cluster.kill_replicas(&fra));
    cluster.controller.heal(None, false).await.unwrap();
    restore_replicas(&cluster, "earlier", &fra).await;
    recover_with_loss(&cluster, "fra", "--skip-region sg").await;
    cluster.run_text(DECLARE).await;

    cluster.wait_for_checkpoint("va", |it| it.number > published.number).await;
    let client = cluster.get_client("auditor");
    let error = client.get_checkpoint("va", Some(published.number)).await.unwrap_err();
    assert!(error.to_string().contains("was skipped"), "{error}");
    let request = "backup request-readmission later --attestation lost";
    assert_refusal(&cluster, request, "checkpoint").await;
}
