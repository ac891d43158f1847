//! The second approval through the CLI, during an outage and across a restart.

use zledger_client::api::{
    ApprovalRequest, ApprovalSubject, BulkIssuanceItem, OutcomeStatus, Uuid,
};
use zledger_client::api::{BulkIssuanceRequest, Checkpoint, Reason};
use zledger_types::MAX_BATCH_SIZE;

use crate::credentials::create_credential;
use crate::support::{CURRENCY, TestCluster, assert_outcome};

#[tokio::test]
async fn supply_above_the_threshold_needs_a_second_credential() {
    let cluster = TestCluster::start(&["sg", "fra"], 1).await;
    cluster.open_account("sg:1:1", 0).await;
    let approver = create_credential(&cluster, "approver", "treasury").await;
    let run = async |command: &str| cluster.run_text(&format!("{command} --timeout 60")).await;
    let assert_unapproved = async |command: &str| {
        let output = cluster.run_failing(&format!("{command} --timeout 60")).await;
        assert!(output.contains("approval_required"), "{command}: {output}");
    };
    run("admin credential issue approver/treasury.pem --holder approver").await;
    assert_unapproved(&format!("admin threshold set 100 {CURRENCY}")).await;
    run(&format!("admin approve threshold 100 {CURRENCY} --credential approver")).await;
    run(&format!("admin threshold set 100 {CURRENCY}")).await;

    cluster.controller.cut(None, false).await.unwrap();
    run(&format!("account issue sg:1:1 60 {CURRENCY}")).await;
    let issuance = format!("account issue sg:1:1 500 {CURRENCY}");
    assert_unapproved(&issuance).await;
    run(&format!("admin approve issuance sg:1:1 500 {CURRENCY} --credential approver")).await;
    cluster.restart_replicas(&cluster.topology.list_replicas()).await;
    assert!(run("admin threshold show").await.contains(&format!("issuance sg:1:1 500 {CURRENCY}")));
    assert_unapproved(&format!("{issuance} --credential approver")).await;
    let with_id = format!("{issuance} --id {}", Uuid::new_v4());
    run(&with_id).await;
    assert_eq!(approver.get_approvals("sg").await.unwrap().open, []);
    // A resend gets the recorded outcome, although the approval is used.
    run(&with_id).await;
    assert_unapproved(&issuance).await;

    let redemption = format!("account redeem sg:1:1 200 {CURRENCY} --credential approver");
    assert_unapproved(&redemption).await;
    run(&format!("admin approve redemption sg:1:1 200 {CURRENCY}")).await;
    run(&redemption).await;
    let trail = run("audit-trail --region sg --account sg:1:1 --credential auditor").await;
    let approval = trail.lines().find(|line| line.contains("approve_redemption")).unwrap();
    assert!(["treasury", "sg:1:1", "200"].iter().all(|it| approval.contains(it)), "{trail}");

    let routing = "bank set 1 --bic AAAASGSG --region sg";
    assert_unapproved(&format!("admin {routing}")).await;
    run(&format!("admin approve {routing} --credential approver")).await;
    assert!(run("admin threshold show").await.contains("AAAASGSG"));
    run(&format!("admin {routing}")).await;
    let trail = run("audit-trail --region sg --kind directory --credential auditor").await;
    assert!(trail.contains("approve_directory"), "{trail}");

    let item = BulkIssuanceItem { account: "sg:1:1".into(), amount: "1".into() };
    let (currency, items) = (CURRENCY.into(), vec![item; MAX_BATCH_SIZE]);
    let bulk = BulkIssuanceRequest { id: Uuid::new_v4(), currency, items, reference: None };
    let treasury = cluster.get_client("treasury");
    let outcome = treasury.issue_bulk(&bulk).await.unwrap();
    assert_outcome(&outcome, OutcomeStatus::Rejected, Some(Reason::ApprovalRequired));
    let subject =
        ApprovalSubject::Issuance { currency: CURRENCY.into(), items: bulk.items.clone() };
    approver.send_approval("sg", &ApprovalRequest { id: Uuid::new_v4(), subject }).await.unwrap();
    let outcome = treasury.issue_bulk(&BulkIssuanceRequest { id: Uuid::new_v4(), ..bulk }).await;
    assert_outcome(&outcome.unwrap(), OutcomeStatus::Settled, None);
    let balance = 60 + 500 - 200 + MAX_BATCH_SIZE as u64;
    assert_eq!(cluster.get_balances("sg:1:1").await, (balance, 0));

    cluster.controller.heal(None, false).await.unwrap();
    let is_complete = |checkpoint: &Checkpoint| {
        checkpoint.totals.get(CURRENCY).is_some_and(|it| *it.available == balance.to_string())
    };
    for region in ["sg", "fra"] {
        cluster.wait_for_checkpoint(region, is_complete).await;
    }
    run("audit export --cluster cluster.json --output export").await;
    cluster.run_text("audit replay export --trust-root trust-root.json").await;
}
