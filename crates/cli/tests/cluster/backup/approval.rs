//! Who must approve a readmission, and what the approving regions and the plan refuse.

use std::fs;

use serde_json::{Value, json};
use zledger_client::api::{AdminAction, AdminRequest, ReadmissionRequest, Uuid};
use zledger_testbed::ReplicaName;
use zledger_types::ProtocolVersion;

use super::drill::{
    APPROVE, READMIT, REQUEST, WATCH, audit_ledger, lose_disks, restore_region,
    write_unchecked_request,
};
use super::{
    assert_refusal, back_up, format_recovery, format_restore, recover_with_loss, start_replicas,
};
use crate::credentials::create_credential;
use crate::support::{CURRENCY, TestCluster, build_transfer, wait_until};

#[tokio::test]
async fn majority_readmits_a_region_with_the_evidence_of_one_that_never_approved() {
    let regions = ["sg", "fra", "va", "syd"];
    let cluster = TestCluster::start(&regions, 1).await;
    for region in regions {
        cluster.open_account(&format!("{region}:1:1"), 1000).await;
    }
    back_up(&cluster).await;
    cluster.settle_transfer("sg:1:1", "syd:1:1", 300).await;
    cluster.settle_transfer("syd:1:1", "sg:1:1", 70).await;
    cluster.run_json(&format!("{WATCH} before.json")).await;
    lose_disks(&cluster).await;

    cluster.run_json(REQUEST).await;
    cluster.run_json(&format!("{APPROVE} --region fra")).await;
    assert_refusal(&cluster, READMIT, r#"["fra"] have, and ["va", "syd"] have not"#).await;
    let absent = [ReplicaName::new("syd", 0)];
    cluster.kill_replicas(&absent).await;
    cluster.run_json(&format!("{APPROVE} --region va")).await;
    assert_refusal(&cluster, "backup readmit backup --timeout 3", "region syd must answer").await;
    cluster.restart_replicas(&absent).await;
    let report = cluster.run_json(READMIT).await;
    assert_eq!([&report["rebuilt_hold_count"], &report["rebuilt_decision_count"]], [1, 1]);
    restore_region(&cluster).await;

    cluster.settle_transfer("sg:1:1", "syd:1:1", 5).await;
    assert_eq!(cluster.get_balances("sg:1:1").await, (765, 0));
    let read_record =
        async || cluster.run_json("admin readmissions").await["syd"]["records"].take();
    assert_eq!(read_record().await[0]["operator"], Value::Null);
    let incident = audit_ledger(&cluster).await["incidents"][0].take();
    assert_eq!(
        [&incident["approved_by"], &incident["adopted_by"]],
        [&json!(["fra", "va"]), &json!(["syd"])]
    );

    // A late approval is recorded, and does not close the channel again.
    let request =
        zledger_config::read_json(&cluster.get_directory().join("backup/readmission-request.json"));
    let action = AdminAction::ApproveReadmission(request.unwrap());
    let command = AdminRequest { id: Uuid::new_v4(), action };
    let outcome = cluster.get_client("operator").send_admin_command("syd", &command).await.unwrap();
    assert_eq!(outcome.reason, None);
    cluster.settle_transfer("syd:1:1", "sg:1:1", 5).await;
    assert_eq!(read_record().await[0]["request"]["attestation"], "destroyed");
    assert_eq!(audit_ledger(&cluster).await["incidents"][0]["adopted_by"], json!([]));
    cluster.check_invariants().await;
}

#[tokio::test]
async fn every_replica_refuses_an_approval_while_the_lost_region_answers() {
    let cluster = TestCluster::start(&["sg", "fra", "va"], 3).await;
    cluster.open_account("sg:1:1", 100).await;
    cluster.open_account("fra:1:1", 0).await;
    let request = ReadmissionRequest {
        region: "sg".into(),
        epoch: 1,
        base_height: 1,
        base_root: "00".repeat(32),
        attestation: "false".into(),
    };
    let command =
        AdminRequest { id: Uuid::new_v4(), action: AdminAction::ApproveReadmission(request) };
    let assert_refused = async || {
        cluster.settle_transfer("sg:1:1", "fra:1:1", 1).await;
        for replica in cluster.topology.list_region_replicas("fra") {
            let client = cluster.pin_client("operator", &replica);
            wait_until("the replica names the running region", async || {
                let error = client.send_admin_command("fra", &command).await.unwrap_err();
                error.to_string().contains("sg has answered")
            })
            .await;
        }
    };
    assert_refused().await;
    cluster.controller.cut(Some(["sg", "fra"]), false).await.unwrap();
    wait_until("the link takes a detour", async || {
        cluster.get_link("fra", "sg").await.via.is_some()
    })
    .await;
    assert_refused().await;
    assert_eq!(cluster.run_json("admin readmissions").await["fra"]["records"], json!([]));
}

#[tokio::test]
async fn plan_refuses_each_missing_or_outdated_input() {
    let cluster = TestCluster::start(&["sg", "fra"], 1).await;
    cluster.open_account("sg:1:1", 100).await;
    cluster.open_account("fra:1:1", 100).await;
    back_up(&cluster).await;
    assert_refusal(&cluster, REQUEST, "sg-0 is running").await;
    cluster.settle_transfer("sg:1:1", "fra:1:1", 10).await;
    let replicas = [ReplicaName::new("sg", 0)];
    cluster.kill_replicas(&replicas).await;

    assert_refusal(&cluster, READMIT, "the backup has no request").await;
    write_unchecked_request(&cluster).await;
    assert_refusal(&cluster, READMIT, "a majority of the other regions must approve").await;
    cluster.run_json(APPROVE).await;
    let readmit = format!("{READMIT} --indeterminate deliver --justification test");
    fs::write(cluster.get_directory().join("bad.json"), r#"{"receipt": "AAAA"}"#).unwrap();
    assert_refusal(&cluster, &format!("{readmit} --receipts bad.json"), "is malformed").await;

    let path = cluster.get_directory().join("backup/readmission-request.json");
    let first_request = fs::read(&path).unwrap();
    cluster.run_json("backup create backup --from-disk replicas/sg-0/server.toml").await;
    assert_refusal(&cluster, &readmit, "the backup changed after its request").await;
    assert_eq!(cluster.run_json(REQUEST).await["epoch"], 2);
    cluster.run_json(APPROVE).await;
    let second_request = fs::read(&path).unwrap();
    fs::write(&path, first_request).unwrap();
    assert_refusal(&cluster, &readmit, "fra has recorded another request, for epoch 2").await;
    fs::write(&path, second_request).unwrap();
    cluster.run_json(&readmit).await;
    restore_region(&cluster).await;
    cluster.check_invariants().await;
}

#[tokio::test]
async fn backup_without_the_last_member_set_is_refused_before_the_approval_at_version_4() {
    let cluster = TestCluster::start_with_options(&["sg", "fra"], 1, |options| {
        options.protocol_version = ProtocolVersion::V4
    })
    .await;
    cluster.open_account("sg:1:1", 100).await;
    cluster.open_account("fra:1:1", 100).await;
    back_up(&cluster).await;
    cluster.run_json("admin rotate-key sg").await;
    cluster.settle_transfer("sg:1:1", "fra:1:1", 10).await;
    cluster.kill_replicas(&[ReplicaName::new("sg", 0)]).await;

    assert_refusal(&cluster, REQUEST, "the backup lacks member set 1").await;
    assert!(!cluster.get_directory().join("backup/readmission-request.json").exists());
    let readmissions = cluster.run_json("admin readmissions --region fra").await;
    assert_eq!(readmissions["fra"]["records"], json!([]));

    write_unchecked_request(&cluster).await;
    cluster.run_json(APPROVE).await;
    let readmit = format!("{READMIT} --indeterminate deliver --justification test");
    assert_refusal(&cluster, &readmit, "the backup lacks member set 1").await;
}

/// Loses `sg` with one transfer of 10, whose reply is in `reply.json`, and approves its request.
async fn approve_lost_region(replica_count: u8) -> TestCluster {
    let cluster = TestCluster::start(&["sg", "fra"], replica_count).await;
    cluster.open_account("sg:1:1", 100).await;
    cluster.open_account("fra:1:1", 100).await;
    back_up(&cluster).await;
    let transfer = build_transfer("sg:1:1", "fra:1:1", 10);
    let reply = json!(cluster.send_transfer(&transfer).await);
    fs::write(cluster.get_directory().join("reply.json"), reply.to_string()).unwrap();
    cluster.wait_until_final(&transfer).await;
    lose_disks(&cluster).await;
    cluster.run_json(REQUEST).await;
    cluster.run_json(APPROVE).await;
    cluster
}

#[tokio::test]
async fn readmit_refuses_other_inputs_until_its_plan_is_deleted() {
    let cluster = approve_lost_region(1).await;
    cluster.run_json(READMIT).await;
    let readmit = format!("{READMIT} --receipts reply.json");
    assert_refusal(&cluster, &readmit, "restore every host again").await;
    fs::remove_file(cluster.get_directory().join("backup/rebuild-plan.json")).unwrap();
    cluster.run_json(&readmit).await;
    restore_region(&cluster).await;
    assert_eq!(cluster.get_balances("sg:1:1").await, (90, 0));
}

#[tokio::test]
async fn region_starts_if_readmit_is_repeated_between_the_restores() {
    let cluster = approve_lost_region(3).await;
    let replicas = cluster.topology.list_region_replicas("sg");
    for (replica, options) in replicas.iter().zip(["", "", " --receipts reply.json"]) {
        // The last host gets different rebuild blocks.
        if !options.is_empty() {
            fs::remove_file(cluster.get_directory().join("backup/rebuild-plan.json")).unwrap();
        }
        let report = cluster.run_json(&format!("{READMIT}{options}")).await;
        assert_eq!(report["rebuilt_hold_count"], 1);
        cluster.run_json(&format_restore(replica)).await;
    }
    start_replicas(&cluster, &replicas).await;
    let recover = format_recovery("sg", "");
    assert_refusal(&cluster, &recover, "different rebuilds of a readmission").await;
    for replica in &replicas {
        assert_eq!(cluster.get_replica_status(replica).await.unwrap().epoch, 0);
    }
    assert_eq!(cluster.get_balances("fra:1:1").await, (110, 0));

    // These hosts get equal rebuild blocks from two runs.
    cluster.kill_replicas(&replicas).await;
    cluster.run_json(&format!("{READMIT} --receipts reply.json")).await;
    for replica in &replicas[..2] {
        cluster.run_json(&format_restore(replica)).await;
    }
    start_replicas(&cluster, &replicas).await;
    recover_with_loss(&cluster, "sg", "").await;
    cluster.settle_transfer("sg:1:1", "fra:1:1", 5).await;
    assert_eq!(cluster.get_balances("sg:1:1").await, (85, 0));
    cluster.check_invariants().await;
}

#[tokio::test]
async fn only_region_cannot_request_a_readmission() {
    let cluster = TestCluster::start(&["sg"], 1).await;
    back_up(&cluster).await;
    lose_disks(&cluster).await;
    assert_refusal(&cluster, REQUEST, "has no other region to approve").await;
}

#[tokio::test]
async fn readmission_names_a_lost_threshold() {
    let cluster = TestCluster::start(&["sg", "fra"], 1).await;
    create_credential(&cluster, "approver", "treasury").await;
    cluster.run_text("admin credential issue approver/treasury.pem --holder approver").await;
    back_up(&cluster).await;
    cluster.run_text(&format!("admin approve threshold 0 {CURRENCY} --credential approver")).await;
    cluster.run_text(&format!("admin threshold set 0 {CURRENCY}")).await;
    lose_disks(&cluster).await;
    cluster.run_json(REQUEST).await;
    cluster.run_json(APPROVE).await;
    let lost_writes = cluster.run_json(READMIT).await["lost_writes"].to_string();
    assert!(lost_writes.contains("threshold is 0 in fra, and none"), "{lost_writes}");
}

#[tokio::test]
async fn approvals_of_one_credential_count_once() {
    let cluster = TestCluster::start(&["sg", "fra", "va"], 1).await;
    back_up(&cluster).await;
    lose_disks(&cluster).await;
    let request = cluster.run_json(REQUEST).await;
    assert_refusal(&cluster, &format!("{APPROVE} --credential operator"), "nothing was sent").await;
    let readmissions = cluster.run_json("admin readmissions --region fra").await;
    assert_eq!(readmissions["fra"]["records"], json!([]));

    let path = cluster.get_directory().join("backup/readmission-request.json");
    let action = AdminAction::ApproveReadmission(zledger_config::read_json(&path).unwrap());
    let command = AdminRequest { id: Uuid::new_v4(), action };
    for region in ["fra", "va"] {
        let operator = cluster.get_client("operator");
        assert_eq!(operator.send_admin_command(region, &command).await.unwrap().reason, None);
    }
    assert_refusal(&cluster, READMIT, "counts in only one region").await;

    assert_eq!([&request["epoch"], &cluster.run_json(REQUEST).await["epoch"]], [1, 2]);
    cluster.run_json(APPROVE).await;
    cluster.run_json(READMIT).await;
    restore_region(&cluster).await;
    let incidents = cluster.run_json(&format!("{WATCH} state.json")).await["incidents"].take();
    let epochs = Vec::from_iter(incidents.as_array().unwrap().iter().map(|it| &it["epoch"]));
    assert_eq!(epochs, [2]);
    cluster.run_json("audit export --output history --timeout 90").await;
    let report = cluster.run_json("audit replay history --trust-root trust-root.json").await;
    assert_eq!(report["incidents"][0]["approver_count"], 2);
}
