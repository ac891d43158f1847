//! Concurrent credits, replayed credits and debits on one account.

use std::collections::BTreeSet;

use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use zledger_client::api::OutcomeStatus::{Held, Settled};
use zledger_client::api::{AccountId, ReceiptMode};

use crate::support::{TestCluster, assert_outcome, build_transfer, wait_until};

const HOT_ACCOUNT: &str = "sg:2:1";
const REMOTE_PAYER: &str = "fra:1:1";
const PAYER_COUNT: u64 = 10_000;
const BUFFERED_COUNT: u64 = 5000;
const PAYOUT_COUNT: u64 = 100;
const CONCURRENT_REQUEST_COUNT: usize = 64;

#[tokio::test]
async fn hot_account_loses_no_update_during_a_replay() {
    let cluster = TestCluster::start(&["sg", "fra"], 3).await;
    cluster.open_account(HOT_ACCOUNT, 500).await;
    cluster.open_account("sg:2:2", 100).await;
    cluster.open_account("sg:2:3", 50).await;
    join_all(
        [("sg:2:2", 100), ("sg:2:3", 50)]
            .map(|(payer, amount)| cluster.settle_transfer(payer, HOT_ACCOUNT, amount)),
    )
    .await;
    assert_eq!(cluster.get_balances(HOT_ACCOUNT).await, (650, 0));

    let payers: Vec<_> =
        (0..PAYER_COUNT).map(|number| AccountId::new("sg", 1_u16, number)).collect();
    cluster.open_accounts(&payers, 1).await;
    cluster.open_account(REMOTE_PAYER, BUFFERED_COUNT).await;
    cluster.controller.cut(None, false).await.unwrap();
    let backlog: Vec<_> =
        (0..BUFFERED_COUNT).map(|_| build_transfer(REMOTE_PAYER, HOT_ACCOUNT, 1)).collect();
    for result in cluster
        .get_owner(REMOTE_PAYER)
        .send_transfers(&backlog, ReceiptMode::Shared)
        .await
        .unwrap()
        .results
    {
        assert_outcome(&result.into_result().unwrap(), Held, None);
    }

    let mut requests = Vec::new();
    for group in payers.chunks((PAYER_COUNT / PAYOUT_COUNT) as usize) {
        requests.extend(group.iter().map(|payer| build_transfer(payer, HOT_ACCOUNT, 1)));
        requests.push(build_transfer(HOT_ACCOUNT, "sg:2:2", 1));
    }
    // The local traffic starts with the replay, so that the two overlap.
    cluster.controller.heal(None, false).await.unwrap();
    wait_until("the replay has started", async || {
        cluster.get_link("sg", "fra").await.received_count > 0
    })
    .await;
    let calls = stream::iter(&requests).map(|request| cluster.send_transfer(request));
    let outcomes: Vec<_> = calls.buffer_unordered(CONCURRENT_REQUEST_COUNT).collect().await;

    outcomes.iter().for_each(|outcome| assert_outcome(outcome, Settled, None));
    let positions: BTreeSet<_> =
        outcomes.iter().map(|outcome| (outcome.position.height, outcome.position.index)).collect();
    assert_eq!(positions.len(), requests.len());
    wait_until("the backlog is final", async || cluster.get_balances(REMOTE_PAYER).await == (0, 0))
        .await;
    assert_eq!(cluster.get_balances(HOT_ACCOUNT).await, (15_550, 0));
    cluster.check_invariants().await;
}
