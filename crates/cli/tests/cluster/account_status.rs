//! Freezing, unfreezing and closing.

use zledger_client::api::AccountAction::{Close, Freeze, Unfreeze};
use zledger_client::api::OutcomeStatus::{Rejected, Settled};
use zledger_client::api::{AccountId, AccountStatus, ProblemCode, Reason, Uuid};

use crate::support::{TestCluster, assert_outcome, build_transfer, wait_until};

async fn get_status(cluster: &TestCluster, account: &AccountId) -> AccountStatus {
    cluster.get_owner(account).get_account(account).await.unwrap().status
}

#[tokio::test]
async fn delayed_duplicate_cannot_undo_a_later_change() {
    let (cluster, account) = (TestCluster::start(&["sg"], 3).await, "sg:1:1".into());
    cluster.open_account("sg:1:1", 100).await;
    let (bank, id) = (cluster.get_client("bank-1"), Uuid::new_v4());
    let first = bank.send_status_change(&account, Unfreeze, id).await.unwrap();
    assert_outcome(&bank.change_account_status(&account, Freeze).await.unwrap(), Settled, None);

    cluster.replace_leader("sg").await;
    let duplicate = bank.send_status_change(&account, Unfreeze, id).await.unwrap();
    assert_eq!((duplicate.status, duplicate.position), (Settled, first.position));
    assert_eq!(get_status(&cluster, &account).await, AccountStatus::Frozen);
    let conflict = bank.send_status_change(&account, Close, id).await.unwrap_err();
    assert!(conflict.has_code(ProblemCode::IdConflict), "{conflict}");
    cluster.check_invariants().await;
}

#[tokio::test]
async fn bank_cannot_undo_the_operators_freeze() {
    let (cluster, account) = (TestCluster::start(&["sg"], 1).await, "sg:1:1".into());
    cluster.open_account("sg:1:1", 0).await;
    cluster.open_account("sg:1:2", 100).await;
    let [bank, operator] = ["bank-1", "operator"].map(|name| cluster.get_client(name));
    // The bank's use of an id does not consume the operator's.
    let id = Uuid::new_v4();
    bank.send_status_change(&account, Freeze, id).await.unwrap();
    let height = operator.send_status_change(&account, Freeze, id).await.unwrap().position.height;
    wait_until("a snapshot has the freeze", async || cluster.has_snapshots("sg", height)).await;
    cluster.restart_replicas(&cluster.topology.list_replicas()).await;

    assert_outcome(&bank.change_account_status(&account, Freeze).await.unwrap(), Settled, None);
    for action in [Unfreeze, Close] {
        let outcome = bank.change_account_status(&account, action).await.unwrap();
        assert_outcome(&outcome, Rejected, Some(Reason::AccountFrozen));
    }
    assert_eq!(get_status(&cluster, &account).await, AccountStatus::Frozen);
    let outcome = cluster.send_transfer(&build_transfer("sg:1:2", "sg:1:1", 1)).await;
    assert_outcome(&outcome, Rejected, Some(Reason::AccountFrozen));

    for (client, action) in [(operator, Unfreeze), (bank, Freeze), (bank, Unfreeze)] {
        assert_outcome(
            &client.change_account_status(&account, action).await.unwrap(),
            Settled,
            None,
        );
    }
    cluster.settle_transfer("sg:1:2", "sg:1:1", 1).await;
    cluster.check_invariants().await;
}
