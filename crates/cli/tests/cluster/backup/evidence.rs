//! What a readmission concludes from returns, ISO 20022 payments and the banks' receipts.

use serde_json::{Value, json};
use zledger_client::api::{AccountAction, OutcomeStatus, Reason, Uuid};

use super::back_up;
use super::drill::{
    APPROVE, READMIT, REQUEST, WATCH, audit_ledger, lose_disks, readmit_region, reconcile,
    restore_region,
};
use crate::iso20022::payment::{Payment, format_message};
use crate::iso20022::returns::send_return;
use crate::iso20022::{BICS, start_cluster};
use crate::support::{TestCluster, build_transfer, wait_until};

/// Pays 100 from `fra:1:1` to `sg:2:1`, and returns the transfer's id once it is released.
async fn settle_original(cluster: &TestCluster) -> Uuid {
    let original = build_transfer("fra:1:1", "sg:2:1", 100);
    cluster.send_transfer(&original).await;
    assert_eq!(cluster.wait_until_final(&original).await, (OutcomeStatus::Settled, None));
    original.id
}

/// Returns the final status of a return of the transfer `id` by bank 2.
async fn settle_return(
    cluster: &TestCluster,
    id: Uuid,
    return_id: &str,
    amount: u64,
) -> Option<Reason> {
    let send = async || {
        send_return(cluster.get_client("bank-2"), ("sg", id), return_id, amount).await.unwrap()
    };
    wait_until("the return is final", async || send().await.status != OutcomeStatus::Held).await;
    send().await.reason
}

#[tokio::test]
async fn rebuilt_returns_and_payments_are_not_paid_again() {
    let cluster = start_cluster(1).await;
    cluster.open_account("fra:1:1", 1000).await;
    let kept_id = settle_original(&cluster).await;
    back_up(&cluster).await;

    // The rebuild does not repeat the rejection.
    let lost_id = settle_original(&cluster).await;
    assert_eq!(settle_return(&cluster, lost_id, "A", 101).await, Some(Reason::ExceedsOriginal));
    assert_eq!(settle_return(&cluster, lost_id, "B", 60).await, None);
    let (bank, payment) = (cluster.get_client("bank-1"), Payment::new(BICS[0], BICS[2], 1000));
    wait_until("the payment settles", async || {
        cluster.send_payments(&[&payment]).await == ["ACSC"]
    })
    .await;
    cluster.settle_transfer("fra:3:1", "sg:1:1", 1000).await;

    // The rebuild holds both of these returns before it refunds the first.
    let change_status = async |action| {
        let account = "fra:1:1".into();
        bank.change_account_status(&account, action).await.unwrap();
    };
    change_status(AccountAction::Freeze).await;
    assert_eq!(settle_return(&cluster, kept_id, "A", 100).await, Some(Reason::AccountFrozen));
    change_status(AccountAction::Unfreeze).await;
    assert_eq!(settle_return(&cluster, kept_id, "B", 100).await, None);
    cluster.run_json(&format!("{WATCH} before.json")).await;

    lose_disks(&cluster).await;
    readmit_region(&cluster, "refund").await;
    assert_eq!(settle_return(&cluster, lost_id, "B", 60).await, None);
    assert_eq!(settle_return(&cluster, lost_id, "C", 41).await, Some(Reason::ExceedsOriginal));
    assert_eq!(settle_return(&cluster, lost_id, "D", 40).await, None);
    assert_eq!(settle_return(&cluster, kept_id, "C", 1).await, Some(Reason::ExceedsOriginal));
    assert_eq!(cluster.send_payments(&[&payment]).await, ["ACSC"]);
    for account in ["sg:1:1", "sg:2:1", "fra:1:1", "fra:3:1"] {
        assert_eq!(cluster.get_balances(account).await, (1000, 0), "{account}");
    }
    audit_ledger(&cluster).await;
    cluster.check_invariants().await;
}

fn save_replies(cluster: &TestCluster, replies: &[Value]) {
    let lines = String::from_iter(replies.iter().map(|reply| format!("{reply}\n")));
    std::fs::write(cluster.get_directory().join("replies.jsonl"), lines).unwrap();
}

#[tokio::test]
async fn receipts_of_a_credit_or_of_its_return_override_the_verdict() {
    let cluster = TestCluster::start(&["sg", "fra"], 1).await;
    cluster.open_account("sg:2:1", 0).await;
    cluster.open_account("fra:1:1", 1000).await;
    cluster.run_json("admin drain pause --region sg").await;
    back_up(&cluster).await;
    cluster.run_json(&format!("{WATCH} before.json")).await;

    // sg receives the holds while its drain is paused, and credits them after the link is cut.
    let holds = [100, 20, 3].map(|amount| build_transfer("fra:1:1", "sg:2:1", amount));
    let mut replies = Vec::new();
    for hold in &holds {
        replies.push(json!(cluster.send_transfer(hold).await));
    }
    let checkpoint = cluster
        .wait_for_checkpoint("sg", |checkpoint| {
            checkpoint.totals.get("JPY").is_some_and(|total| &*total.in_flight == "123")
        })
        .await;
    cluster.wait_for_checkpoint("sg", |later| later.number > checkpoint.number + 1).await;
    cluster.controller.cut(None, false).await.unwrap();
    cluster.run_json("admin drain resume --region sg").await;
    wait_until("sg credits the holds", async || cluster.get_balances("sg:2:1").await.0 == 123)
        .await;
    let payee = cluster.get_client("bank-2");
    replies.push(json!(send_return(payee, ("sg", holds[0].id), "A", 100).await.unwrap()));
    replies.push(json!(payee.get_transfer("sg", holds[1].id, Some(1)).await.unwrap()));
    save_replies(&cluster, &replies);
    lose_disks(&cluster).await;
    cluster.controller.heal(None, false).await.unwrap();

    cluster.run_json(REQUEST).await;
    cluster.run_json(APPROVE).await;
    let readmit = &*format!("{READMIT} --receipts replies.jsonl");
    let refusal = cluster.run_failing(readmit).await;
    assert!(refusal.contains("lists 3 holds"), "{refusal}");
    let report =
        cluster.run_json(&format!("{readmit} --indeterminate refund --justification test")).await;
    assert_eq!(report["unused_receipt_count"], 3);
    restore_region(&cluster).await;
    for (hold, reason) in holds.iter().zip([None, None, Some(Reason::Cancelled)]) {
        assert_eq!(cluster.wait_until_final(hold).await.1, reason);
    }
    assert_eq!(settle_return(&cluster, holds[0].id, "A", 100).await, None);
    assert_eq!(cluster.get_balances("fra:1:1").await, (980, 0));
    audit_ledger(&cluster).await;
    cluster.check_invariants().await;
}

#[tokio::test]
async fn incident_lists_the_lost_writes_and_a_lost_revocation_is_repeated() {
    let cluster = TestCluster::start(&["sg", "fra"], 1).await;
    for account in ["sg:1:1", "sg:1:2", "sg:1:3", "fra:1:1"] {
        cluster.open_account(account, 1000).await;
    }
    back_up(&cluster).await;
    let [rebuilt, local] = ["fra:1:1", "sg:1:2"].map(|payee| build_transfer("sg:1:1", payee, 5));
    let mut replies = Vec::new();
    for transfer in [&rebuilt, &local, &build_transfer("sg:1:1", "sg:1:2", 5000)] {
        replies.push(json!(cluster.send_transfer(transfer).await));
    }
    for command in [
        "account redeem sg:1:1 400 JPY",
        "account freeze sg:1:2",
        "admin credential revoke credentials/bank-2.pem --region sg",
    ] {
        replies.push(cluster.run_json(command).await);
    }
    save_replies(&cluster, &replies);
    // Only the other region's chain shows these.
    for command in ["account freeze sg:1:3", "admin bank suspend 3", "admin time reset --region sg"]
    {
        cluster.run_json(command).await;
    }
    cluster.fund_accounts(&["sg:1:1".into()], 7).await;
    let refused = build_transfer("fra:1:1", "sg:1:3", 1);
    cluster.send_transfer(&refused).await;
    assert_eq!(cluster.wait_until_final(&refused).await.1, Some(Reason::AccountFrozen));
    cluster.run_json(&format!("{WATCH} before.json")).await;
    lose_disks(&cluster).await;

    cluster.run_json(REQUEST).await;
    cluster.run_json(APPROVE).await;
    let report = cluster.run_json(&format!("{READMIT} --receipts replies.jsonl")).await;
    let expected = [
        ("issuance", "has 7 JPY more in total"),
        ("redemption", "has 400 JPY more in total"),
        ("reset_time", "follows 1 more time resets"),
        ("freeze", "a credit of sg:1:3 was refused"),
        ("transfer", &format!("5 JPY of sg:1:1 to sg:1:2, with id {}", local.id)),
        ("redemption", "400 JPY of sg:1:1"),
        ("freeze", "sg:1:2, by its bank"),
        ("revoke_credential", "has credential"),
        ("suspend_bank", "bank 3 is suspended in fra"),
    ];
    let writes = report["lost_writes"].as_array().unwrap();
    let is_listed = |(write, (kind, detail)): (&Value, (&str, &str))| {
        write["kind"] == kind && write["detail"].as_str().unwrap().contains(detail)
    };
    assert!(
        writes.len() == expected.len() && writes.iter().zip(expected).all(is_listed),
        "{writes:#?}"
    );
    restore_region(&cluster).await;

    let error = cluster.get_client("bank-2").get_directory("sg").await.unwrap_err();
    assert!(error.to_string().contains("is revoked"), "{error}");
    cluster.run_json("admin time reset --region sg").await;
    assert_eq!(reconcile(&cluster).await["available"], "4000");
    assert_eq!(audit_ledger(&cluster).await["incidents"][0]["lost_writes"], report["lost_writes"]);
}

#[tokio::test]
async fn receipts_in_a_directory_of_status_reports_reveal_a_lost_payment() {
    let cluster = start_cluster(1).await;
    back_up(&cluster).await;
    let directory = cluster.get_directory();
    let payment = Payment::new(BICS[0], BICS[1], 7);
    std::fs::write(directory.join("message.xml"), format_message(&[&payment])).unwrap();
    std::fs::create_dir_all(directory.join("replies/bank-1")).unwrap();
    cluster.run_json("iso20022 submit message.xml --bank 1 --output replies/bank-1/1.xml").await;
    lose_disks(&cluster).await;

    cluster.run_json(REQUEST).await;
    cluster.run_json(APPROVE).await;
    let refusal = cluster.run_failing(&format!("{READMIT} --receipts message.xml")).await;
    assert!(refusal.contains("expected a pacs.002 or camt.029"), "{refusal}");
    let report = cluster.run_json(&format!("{READMIT} --receipts replies")).await;
    let [write] = &report["lost_writes"].as_array().unwrap()[..] else { panic!("{report}") };
    assert!(write["detail"].as_str().unwrap().contains("7 JPY of sg:1:1 to sg:2:1"), "{write}");
}
