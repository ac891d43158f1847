//! A suspended bank opens no account and takes part in no new transfer, and its open holds end.

use zledger_client::api::OutcomeStatus::{Held, Refunded, Rejected, Settled};
use zledger_client::api::{LinkMode, OpenAccountRequest, Reason};

use crate::support::{CURRENCY, TestCluster, assert_outcome, build_transfer, wait_until};

const SUSPENDED: Option<Reason> = Some(Reason::BankSuspended);

#[tokio::test]
async fn suspension_stops_new_transfers_and_lets_open_holds_end() {
    let cluster = TestCluster::start(&["sg", "fra"], 1).await;
    for account in ["sg:1:1", "sg:2:1", "fra:2:1"] {
        cluster.open_account(account, 1000).await;
    }
    cluster.controller.cut(None, false).await.unwrap();
    wait_until("the link is autonomous", async || {
        cluster.get_link("sg", "fra").await.mode == LinkMode::Autonomous
    })
    .await;
    let released = build_transfer("sg:1:1", "fra:2:1", 1);
    let refused = build_transfer("sg:1:1", "fra:2:9", 2);
    let cancelled = build_transfer("sg:1:1", "fra:2:1", 4);
    let incoming = build_transfer("fra:2:1", "sg:1:1", 8);
    for request in [&released, &refused, &cancelled, &incoming] {
        assert_outcome(&cluster.send_transfer(request).await, Held, None);
    }

    let refusal = cluster.run_failing("admin bank suspend 1 --credential treasury").await;
    assert!(refusal.contains("only the operator"), "{refusal}");
    assert!(cluster.run_failing("admin bank suspend 99").await.contains("bank_not_found"));
    cluster.run_text("admin bank suspend 1").await;
    let height = cluster.get_client("operator").get_settings("sg").await.unwrap().changed_height;
    wait_until("a snapshot has the suspension", async || {
        cluster.open_account("sg:1:1", 0).await;
        cluster.has_snapshots("sg", height)
    })
    .await;
    cluster.restart_replicas(&cluster.topology.list_replicas()).await;
    let bank = cluster.get_client("bank-1");
    let banks = cluster.get_client("bank-2").get_directory("fra").await.unwrap().banks;
    assert!(banks.iter().filter(|bank| bank.is_suspended).map(|bank| bank.bank).eq([1]));

    let opening = OpenAccountRequest { id: "sg:1:2".into(), currency: CURRENCY.into() };
    assert_outcome(&bank.open_account(&opening).await.unwrap(), Rejected, SUSPENDED);
    for (payer, payee) in [("sg:1:1", "sg:2:1"), ("sg:1:1", "fra:2:1"), ("sg:2:1", "sg:1:1")] {
        let outcome = cluster.send_transfer(&build_transfer(payer, payee, 16)).await;
        assert_outcome(&outcome, Rejected, SUSPENDED);
    }
    assert_outcome(&cluster.send_transfer(&released).await, Held, None);
    let cancellation = bank.cancel_transfer("sg", cancelled.id).await.unwrap();
    assert_outcome(&cancellation, Refunded, Some(Reason::Cancelled));

    cluster.controller.heal(None, false).await.unwrap();
    assert_eq!(cluster.wait_until_final(&released).await, (Settled, None));
    assert_eq!(cluster.wait_until_final(&refused).await, (Refunded, Some(Reason::AccountNotFound)));
    assert_eq!(cluster.wait_until_final(&incoming).await, (Refunded, SUSPENDED));
    assert_eq!(cluster.get_balances("sg:1:1").await, (999, 0));
    cluster.settle_transfer("sg:2:1", "fra:2:1", 1).await;

    cluster.run_text("admin bank resume 1").await;
    cluster.open_account("sg:1:2", 0).await;
    cluster.settle_transfer("sg:1:1", "sg:2:1", 1).await;
    cluster.settle_transfer("fra:2:1", "sg:1:2", 1).await;
    cluster.check_conservation().await;
    cluster.run_text("audit export --cluster cluster.json --output export").await;
    cluster.run_text("audit replay export --trust-root trust-root.json").await;
    cluster.check_invariants().await;
}
