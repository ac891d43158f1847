//! A cross-region transfer holds its amount until the destination decides, and ends exactly once.

use std::time::Duration;

use jiff::Timestamp;
use zledger_client::FeedQuery;
use zledger_client::api::OutcomeStatus::{Held, Refunded, Rejected, Settled};
use zledger_client::api::{AccountAction, AccountStatus, LinkMode, Reason, TransferRequest};

use crate::support::{TestCluster, assert_outcome, build_transfer, wait_until};

const REGIONS: [&str; 2] = ["sg", "fra"];

#[tokio::test]
async fn held_money_cannot_be_spent_again() {
    let cluster = TestCluster::start(&REGIONS, 1).await;
    cluster.open_account("sg:1:1", 5000).await;
    cluster.open_account("sg:1:2", 0).await;
    cluster.open_account("fra:2:1", 0).await;
    cluster.controller.cut(Some(REGIONS), false).await.unwrap();

    let held_requests = [(); 5].map(|()| build_transfer("sg:1:1", "fra:2:1", 1000));
    for request in &held_requests {
        assert_outcome(&cluster.send_transfer(request).await, Held, None);
    }
    for request in
        [build_transfer("sg:1:1", "fra:2:1", 1000), build_transfer("sg:1:1", "sg:1:2", 1)]
    {
        assert_outcome(
            &cluster.send_transfer(&request).await,
            Rejected,
            Some(Reason::InsufficientFunds),
        );
    }
    wait_until_autonomous(&cluster).await;
    assert_eq!(cluster.get_balances("sg:1:1").await, (0, 5000));
    assert_eq!(cluster.get_balances("fra:2:1").await, (0, 0));

    cluster.controller.heal(Some(REGIONS), false).await.unwrap();
    for request in &held_requests {
        assert_eq!(cluster.wait_until_final(request).await, (Settled, None));
    }
    assert_eq!(cluster.get_balances("sg:1:1").await, (0, 0));
    assert_eq!(cluster.get_balances("fra:2:1").await, (5000, 0));
    cluster.check_invariants().await;
}

#[tokio::test]
async fn refusal_is_refunded_once_across_leader_changes_and_resends() {
    let cluster = TestCluster::start(&REGIONS, 3).await;
    let (payer, closed_payee, unknown_payee) = ("sg:1:1", "fra:2:1", "fra:2:2");
    cluster.open_account(payer, 500).await;
    cluster.open_account(closed_payee, 0).await;
    change_status(&cluster, closed_payee, AccountAction::Close).await;
    cluster.open_account("sg:1:9", 100).await;
    cluster.open_account("fra:2:9", 0).await;
    let cases = [
        (build_transfer(payer, closed_payee, 100), Reason::AccountClosed),
        (build_transfer(payer, unknown_payee, 100), Reason::AccountNotFound),
    ];

    // The destination refuses both, but the source never hears it, so its next leader still has
    // both in its outbox. By then a second decision on the unknown account would be a credit.
    deliver_without_outcomes(&cluster, &cases.clone().map(|(request, _)| request)).await;
    cluster.open_account(unknown_payee, 0).await;
    cluster.replace_leader("sg").await;
    assert_eq!(cluster.get_balances(payer).await, (300, 200));
    cluster.controller.heal(None, false).await.unwrap();

    for region in ["sg", "fra", "sg"] {
        // Each leader change starts a new session. The channel is ordered, so once a later
        // transfer settles, anything that the session repeated has been processed.
        cluster.replace_leader(region).await;
        cluster.settle_transfer("sg:1:9", "fra:2:9", 1).await;
        for (request, reason) in &cases {
            assert_outcome(&cluster.send_transfer(request).await, Refunded, Some(*reason));
            assert_eq!(cluster.get_balances(&request.credit_account).await, (0, 0));
        }
        assert_eq!(cluster.get_balances(payer).await, (500, 0));
        assert_eq!(cluster.get_link("sg", "fra").await.refunded_count, 2);
    }
    cluster.check_invariants().await;
}

#[tokio::test]
async fn refund_reaches_a_frozen_account_that_cannot_be_closed_meanwhile() {
    let cluster = TestCluster::start(&REGIONS, 1).await;
    let payer = "sg:1:1";
    cluster.open_account(payer, 100).await;
    cluster.controller.cut(None, false).await.unwrap();
    let request = build_transfer(payer, "fra:2:404", 100);
    assert_outcome(&cluster.send_transfer(&request).await, Held, None);

    change_status(&cluster, payer, AccountAction::Freeze).await;
    let closing =
        cluster.get_owner(payer).change_account_status(&payer.into(), AccountAction::Close).await;
    assert_outcome(&closing.unwrap(), Rejected, Some(Reason::AccountNotEmpty));

    cluster.controller.heal(None, false).await.unwrap();
    assert_eq!(cluster.wait_until_final(&request).await, (Refunded, Some(Reason::AccountNotFound)));
    assert_eq!(cluster.get_balances(payer).await, (100, 0));
    assert_eq!(
        cluster.get_owner(payer).get_account(&payer.into()).await.unwrap().status,
        AccountStatus::Frozen
    );
    cluster.check_invariants().await;
}

#[tokio::test]
async fn credited_transfer_stays_held_past_its_deadline_while_its_outcome_is_lost() {
    const DEADLINE_DELAY: Duration = Duration::from_secs(10);
    /// Time for any timer at the source to fire, if it had one.
    const GRACE_PERIOD: Duration = Duration::from_secs(2);
    let cluster = TestCluster::start(&REGIONS, 1).await;
    cluster.open_account("sg:1:1", 100).await;
    cluster.open_account("sg:1:9", 100).await;
    cluster.open_account("fra:2:1", 0).await;
    cluster.open_account("fra:2:9", 0).await;
    cluster.settle_transfer("sg:1:9", "fra:2:9", 1).await;
    let deadline = Timestamp::from_second((Timestamp::now() + DEADLINE_DELAY).as_second()).unwrap();
    let request =
        TransferRequest { deadline: Some(deadline), ..build_transfer("sg:1:1", "fra:2:1", 100) };

    deliver_without_outcomes(&cluster, std::slice::from_ref(&request)).await;
    assert_eq!(cluster.get_balances("fra:2:1").await, (100, 0));
    wait_until("the deadline has passed", async || Timestamp::now() > deadline + GRACE_PERIOD)
        .await;
    // A new block advances the source's ledger time beyond the deadline.
    cluster.open_account("sg:1:2", 0).await;
    assert_outcome(&cluster.send_transfer(&request).await, Held, None);
    assert_eq!(cluster.get_balances("sg:1:1").await, (0, 100));

    cluster.controller.heal(None, false).await.unwrap();
    assert_eq!(cluster.wait_until_final(&request).await, (Settled, None));
    assert_eq!(cluster.get_balances("sg:1:1").await, (0, 0));
    assert_eq!(cluster.get_balances("fra:2:1").await, (100, 0));
    cluster.check_invariants().await;
}

/// Drops only the traffic from fra to sg, sends `requests` from sg over what remains of the
/// session, and waits until fra has decided them. It needs the accounts `sg:1:9` and `fra:2:9`.
async fn deliver_without_outcomes(cluster: &TestCluster, requests: &[TransferRequest]) {
    cluster.settle_transfer("sg:1:9", "fra:2:9", 1).await;
    wait_until("the link is connected", async || {
        cluster.get_link("sg", "fra").await.mode == LinkMode::Connected
    })
    .await;
    let expected_count = cluster.get_link("sg", "fra").await.sent_count + requests.len() as u64;
    cluster.controller.cut(Some(["fra", "sg"]), true).await.unwrap();
    for request in requests {
        assert_outcome(&cluster.send_transfer(request).await, Held, None);
    }
    wait_until("fra has decided", async || {
        cluster.get_link("fra", "sg").await.received_count == expected_count
    })
    .await;
}

async fn wait_until_autonomous(cluster: &TestCluster) {
    wait_until("the link is autonomous", async || {
        cluster.get_link("sg", "fra").await.mode == LinkMode::Autonomous
    })
    .await;
}

async fn change_status(cluster: &TestCluster, account: &str, action: AccountAction) {
    let outcome = cluster.get_owner(account).change_account_status(&account.into(), action).await;
    assert_outcome(&outcome.unwrap(), Settled, None);
}

#[tokio::test]
async fn hold_of_an_outage_is_reported_with_its_own_time() {
    let cluster = TestCluster::start(&REGIONS, 1).await;
    for (account, balance) in [("sg:1:1", 100), ("sg:2:1", 100), ("fra:3:1", 0)] {
        cluster.open_account(account, balance).await;
    }
    cluster.wait_for_checkpoint("sg", |_| true).await;
    cluster.controller.cut(Some(REGIONS), false).await.unwrap();
    wait_until_autonomous(&cluster).await;
    cluster.send_transfer(&build_transfer("sg:1:1", "fra:3:1", 1)).await;
    tokio::time::sleep(Duration::from_millis(300)).await;
    let request = build_transfer("sg:2:1", "fra:3:1", 1);
    cluster.send_transfer(&request).await;
    let report = cluster.get_owner("sg:2:1").wait_for_reconciliation("sg", None).await.unwrap();
    let held_since = report.banks[0].oldest_open.as_ref().unwrap().held_since;

    cluster.controller.heal(Some(REGIONS), false).await.unwrap();
    cluster.wait_until_final(&request).await;
    let find_event = async |account, region| {
        let page = cluster.get_owner(account).get_events(region, &FeedQuery::default()).await;
        page.unwrap().events.into_iter().find(|event| event.id == request.id).unwrap()
    };
    let hold_time = find_event("sg:2:1", "sg").await.time;
    assert_eq!(held_since, hold_time);
    assert_eq!(find_event("fra:3:1", "fra").await.original_time, Some(hold_time));
}
