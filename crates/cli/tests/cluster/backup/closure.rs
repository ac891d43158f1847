//! The holds that an alarm leaves open or ends, and the verdict or readmission that follows.

use serde_json::json;
use zledger_client::api::OutcomeStatus::{Held, Refunded, Settled};
use zledger_client::api::{OutcomeStatus, Reason, TransferRequest};
use zledger_testbed::ReplicaName;

use super::accepted_rollback::{
    RESUME, assert_replay_finds_only_the_alarm, verify_proof, wait_for_checkpoint_of,
    wait_for_own_alarm,
};
use super::drill::{
    APPROVE, READMIT, REQUEST, WATCH, audit_ledger, lose_disks, read_refunds, readmit_region,
    reconcile, restore_region, write_unchecked_request,
};
use super::{assert_refusal, back_up, restore_single_replica};
use crate::activity::read_statement;
use crate::support::{TestCluster, build_transfer, wait_until};

const REGIONS: [&str; 3] = ["sg", "fra", "va"];
const STOPPED: (OutcomeStatus, Option<Reason>) = (Refunded, Some(Reason::ChannelStopped));

struct Closure {
    cluster: TestCluster,
    /// From `fra`, with the amounts 2 and 4. `sg` has lost their certified credits.
    skipped: [TransferRequest; 2],
    /// From `fra` with the amount 8, and from `sg` with 16. Their sources have refunded them.
    refunded: [TransferRequest; 2],
}

/// Rolls `sg` back, and waits until the closure has ended all holds that it can.
async fn close_channels(cluster: TestCluster) -> Closure {
    for account in ["sg:1:1", "fra:1:1", "va:1:1"] {
        cluster.open_account(account, 100).await;
    }
    cluster.settle_transfer("fra:1:1", "sg:1:1", 1).await;
    // The backup has a hold in its tree, which `va` never decides.
    cluster.run_text("admin drain pause --region va").await;
    let outgoing = build_transfer("sg:1:1", "va:1:1", 16);
    cluster.send_transfer(&outgoing).await;
    wait_for_checkpoint_of(&cluster, "sg", "sg").await;
    back_up(&cluster).await;
    cluster.run_json(&format!("{WATCH} before.json")).await;

    // The holds reach `sg`, which credits them only once no outcome can return.
    let [first, second, incoming] =
        [2, 4, 8].map(|amount| build_transfer("fra:1:1", "sg:1:1", amount));
    cluster.run_text("admin drain pause --region sg").await;
    for request in [&first, &second] {
        cluster.send_transfer(request).await;
    }
    wait_for_checkpoint_of(&cluster, "sg", "fra").await;
    cluster.controller.cut(Some(["sg", "fra"]), false).await.unwrap();
    cluster.run_text("admin drain resume --region sg").await;
    wait_until("sg credits", async || cluster.get_balances("sg:1:1").await.0 == 91).await;
    wait_for_checkpoint_of(&cluster, "fra", "sg").await;
    cluster.kill_replicas(&[ReplicaName::new("sg", 0)]).await;
    cluster.send_transfer(&incoming).await;
    cluster.controller.heal(None, false).await.unwrap();
    restore_single_replica(&cluster).await;
    wait_for_own_alarm(&cluster).await;
    cluster.run_text(RESUME).await;
    for request in [&incoming, &outgoing] {
        assert_eq!(cluster.wait_until_final(request).await, STOPPED);
    }
    assert_eq!(cluster.get_transfer(&first).await.status, Held);
    cluster.run_text("admin drain resume --region va").await;
    Closure { cluster, skipped: [first, second], refunded: [incoming, outgoing] }
}

/// Checks the derived files of `fra`, also after a restart, and the proofs of `transfers`.
async fn check_endings(cluster: &TestCluster, transfers: [(&TransferRequest, &str); 3]) {
    wait_for_checkpoint_of(cluster, "fra", "fra").await;
    let source = [ReplicaName::new("fra", 0)];
    cluster.kill_replicas(&source).await;
    cluster.restart_replicas(&source).await;
    for (request, status) in transfers {
        assert_eq!(cluster.get_transfer(request).await.status.to_string(), status);
        let report = verify_proof(cluster, request).await;
        assert!(report.contains(status), "{report}");
    }
    let statement = read_statement(cluster.get_client("bank-1"), "fra:1:1", Default::default());
    assert_eq!(statement.await.open_holds, []);
}

#[tokio::test]
async fn readmission_after_a_closure_ends_every_hold_once() {
    let cluster = TestCluster::start_without_detours(&REGIONS, 1).await;
    readmit_after_closure(cluster).await.check_invariants().await;
}

/// The auditor recomputes the state that the closure and the readmission have left.
#[tokio::test]
async fn state_roots_after_a_closure_and_a_readmission_verify() {
    let cluster = TestCluster::start_with_options(&REGIONS, 1, |options| {
        options.allows_detours = false;
        crate::support::enable_state_roots(options);
    });
    let cluster = readmit_after_closure(cluster.await).await;
    cluster.run_json("audit export --output recent --from-state --timeout 90").await;
    cluster.run_json("audit replay recent --trust-root trust-root.json").await;
    assert_ne!(audit_ledger(&cluster).await["regions"]["fra"]["root_count"], 0);
}

async fn readmit_after_closure(cluster: TestCluster) -> TestCluster {
    let Closure { cluster, skipped, refunded } = close_channels(cluster).await;
    lose_disks(&cluster).await;
    cluster.run_json(REQUEST).await;
    cluster.run_json(APPROVE).await;
    // The alarm is resolved, and the head of `fra` has endings that no head of `sg` decides.
    cluster.settle_transfer("fra:1:1", "va:1:1", 3).await;
    cluster.settle_transfer("va:1:1", "fra:1:1", 3).await;
    wait_for_checkpoint_of(&cluster, "va", "fra").await;
    cluster.run_json(&format!("{READMIT} --indeterminate refund --justification case-7")).await;
    assert_eq!(read_refunds(&cluster), [(refunded[1].id, Reason::ChannelStopped)].into());
    restore_region(&cluster).await;
    // The lost head proves these credits, so the verdict does not apply.
    for request in &skipped {
        assert_eq!(cluster.wait_until_final(request).await, (Settled, None));
    }
    for request in &refunded {
        assert_eq!(cluster.wait_until_final(request).await, STOPPED);
    }
    for peer in ["fra:1:1", "va:1:1"] {
        cluster.settle_transfer("sg:1:1", peer, 1).await;
        cluster.settle_transfer(peer, "sg:1:1", 1).await;
    }
    assert_eq!(reconcile(&cluster).await["available"], "300");
    for (account, balance) in [("sg:1:1", 107), ("fra:1:1", 93), ("va:1:1", 100)] {
        assert_eq!(cluster.get_balances(account).await, (balance, 0), "{account}");
    }
    let endings = [(&skipped[0], "settled"), (&skipped[1], "settled"), (&refunded[0], "refunded")];
    check_endings(&cluster, endings).await;
    assert!(verify_proof(&cluster, &refunded[1]).await.contains("refunded"));
    audit_ledger(&cluster).await;
    crate::auditing::tables::check_table_sums(&cluster, "history").await;
    cluster
}

#[tokio::test]
async fn verdict_ends_the_skipped_holds_and_binds_a_later_readmission() {
    let cluster = TestCluster::start_without_detours(&REGIONS, 1).await;
    let Closure { cluster, skipped, refunded } = close_channels(cluster).await;
    let decide = "admin decide-holds sg --verdict refund --justification case-7 --region";
    assert_refusal(&cluster, &format!("{decide} va"), "invalid_command").await;
    let with_exception =
        |request: &TransferRequest| format!("{decide} fra --except 1/{}", request.id);
    assert_refusal(&cluster, &with_exception(&refunded[0]), "is no open hold").await;
    cluster.run_text(&with_exception(&skipped[1])).await;
    assert_refusal(&cluster, &format!("{decide} fra"), "cannot be changed").await;
    assert_eq!(cluster.wait_until_final(&skipped[0]).await, STOPPED);
    assert_eq!(cluster.wait_until_final(&skipped[1]).await, (Settled, None));
    assert_eq!(cluster.get_balances("fra:1:1").await, (95, 0));
    let listing = cluster.run_json("admin readmissions --region fra").await;
    let exceptions = json!([{"bank": 1, "id": skipped[1].id}]);
    assert_eq!(listing["fra"]["verdicts"][0]["verdict"]["exceptions"], exceptions);
    let endings = [(&skipped[0], "refunded"), (&skipped[1], "settled"), (&refunded[0], "refunded")];
    check_endings(&cluster, endings).await;
    let report = cluster.run_failing("reconcile --region fra").await;
    let (_, failures) = report.split_once("does not reconcile:\n").unwrap();
    assert!(failures.lines().all(|line| line.contains("ALARM")), "{failures}");
    assert_replay_finds_only_the_alarm(&cluster).await;

    lose_disks(&cluster).await;
    readmit_region(&cluster, "deliver").await;
    cluster.settle_transfer("fra:1:1", "sg:1:1", 1).await;
    assert_eq!(reconcile(&cluster).await["available"], "300");
    for (account, balance) in [("sg:1:1", 106), ("fra:1:1", 94), ("va:1:1", 100)] {
        assert_eq!(cluster.get_balances(account).await, (balance, 0), "{account}");
    }
    check_endings(&cluster, endings).await;
    audit_ledger(&cluster).await;
}

#[tokio::test]
async fn verdict_that_refunds_a_refused_hold_agrees_with_the_backup() {
    let cluster = TestCluster::start_without_detours(&REGIONS, 1).await;
    for region in REGIONS {
        cluster.open_account(&format!("{region}:1:1"), 100).await;
    }
    cluster.run_json(&format!("{WATCH} before.json")).await;
    // The hold reaches `sg`, which refuses it only once no outcome can return.
    cluster.run_text("admin drain pause --region sg").await;
    let refused = build_transfer("fra:1:1", "sg:1:999", 5);
    cluster.send_transfer(&refused).await;
    wait_for_checkpoint_of(&cluster, "sg", "fra").await;
    cluster.controller.cut(Some(["sg", "fra"]), false).await.unwrap();
    cluster.run_text("admin drain resume --region sg").await;
    let client = cluster.get_client("bank-1");
    wait_until("sg refuses", async || client.get_transfer("sg", refused.id, None).await.is_ok())
        .await;
    back_up(&cluster).await;
    lose_disks(&cluster).await;
    cluster.controller.heal(None, false).await.unwrap();
    cluster.run_text("admin declare-loss sg --justification case-7 --timeout 90").await;
    cluster
        .run_text("admin decide-holds sg --region fra --verdict refund --justification case-7")
        .await;
    assert_eq!(cluster.wait_until_final(&refused).await, STOPPED);

    readmit_region(&cluster, "deliver").await;
    cluster.settle_transfer("fra:1:1", "sg:1:1", 1).await;
    assert_eq!(reconcile(&cluster).await["available"], "300");
    assert_eq!(cluster.get_balances("fra:1:1").await, (99, 0));
    wait_for_checkpoint_of(&cluster, "fra", "sg").await;
    assert!(verify_proof(&cluster, &refused).await.contains("refunded"));
    audit_ledger(&cluster).await;
}

/// Neither region gives evidence for the other's readmission, and no answer between them decides an undelivered hold.
#[tokio::test]
async fn verdict_refunds_a_hold_between_two_rolled_back_regions() {
    let cluster = TestCluster::start_without_detours(&REGIONS, 1).await;
    for region in REGIONS {
        cluster.open_account(&format!("{region}:1:1"), 100).await;
    }
    cluster.controller.cut(Some(["sg", "fra"]), false).await.unwrap();
    let held = build_transfer("sg:1:1", "fra:1:1", 10);
    cluster.send_transfer(&held).await;
    back_up(&cluster).await;
    for region in ["sg", "fra"] {
        cluster.controller.save_disk(&ReplicaName::new(region, 0)).await.unwrap();
        cluster.settle_transfer(&format!("{region}:1:1"), "va:1:1", 1).await;
    }
    for region in ["sg", "fra"] {
        cluster.run_text(&format!("dev restore-region --dir . {region}")).await;
        wait_until("the region has an alarm about itself", async || {
            let status = cluster.get_client("operator").get_status(region).await;
            status.is_ok_and(|status| status.alarms.iter().any(|alarm| alarm.region == region))
        })
        .await;
    }
    cluster.controller.heal(None, false).await.unwrap();
    assert_eq!(cluster.get_transfer(&held).await.status, Held);
    cluster
        .run_text("admin decide-holds fra --region sg --verdict refund --justification case-7")
        .await;
    assert_eq!(cluster.wait_until_final(&held).await, STOPPED);
    assert_eq!(cluster.get_balances("sg:1:1").await, (100, 0));

    cluster.kill_replicas(&[ReplicaName::new("sg", 0)]).await;
    assert_refusal(&cluster, REQUEST, "an alarm has stopped fra too").await;
    write_unchecked_request(&cluster).await;
    assert_refusal(&cluster, &format!("{APPROVE} --region fra"), "an alarm has stopped fra too")
        .await;
    cluster.run_json(&format!("{APPROVE} --region va")).await;
    assert_refusal(&cluster, READMIT, r#"["va"] have, and ["fra"] have not"#).await;
}
