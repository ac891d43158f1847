//! Concurrent credits, replayed credits and debits on one account.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use zledger_client::api::OutcomeStatus::{Held, Settled};
use zledger_client::api::{AccountId, Outcome, ReceiptMode, TransferRequest, Uuid};

use crate::support::{TestCluster, assert_outcome, build_transfer, wait_until};

const HOT_ACCOUNT: &str = "sg:2:1";
const REMOTE_PAYER: &str = "fra:1:1";
const PAYER_COUNT: u64 = 10_000;
const BUFFERED_COUNT: u64 = 5000;
const PAYOUT_COUNT: u64 = 100;
const CONCURRENT_REQUEST_COUNT: usize = 64;
const REQUEST_INTERVAL: Duration = Duration::from_millis(1);

#[tokio::test]
async fn hot_account_loses_no_update_during_a_drain() {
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
    cluster.controller.heal(None, false).await.unwrap();
    let outcomes = send_during_drain(&cluster, &requests).await;

    outcomes.iter().for_each(|outcome| assert_outcome(outcome, Settled, None));
    let positions: BTreeSet<_> =
        outcomes.iter().map(|outcome| (outcome.position.height, outcome.position.index)).collect();
    assert_eq!(positions.len(), requests.len());
    assert_eq!(cluster.get_balances(HOT_ACCOUNT).await, (15_550, 0));
    cluster.check_invariants().await;
}

/// Sends `requests` concurrently, and waits until the backlog is final. The drain itself is brief,
/// so until it has ended the requests are spaced out, and it lands among them.
async fn send_during_drain(
    cluster: &TestCluster,
    requests: &[TransferRequest],
) -> Vec<Outcome<Uuid>> {
    let is_backlog_final = Cell::new(false);
    let wait_for_backlog = async {
        wait_until("the backlog is final", async || {
            cluster.get_balances(REMOTE_PAYER).await == (0, 0)
        })
        .await;
        is_backlog_final.set(true);
    };
    let delay_request = async |request| {
        if !is_backlog_final.get() {
            tokio::time::sleep(REQUEST_INTERVAL).await;
        }
        request
    };
    let calls =
        stream::iter(requests).then(delay_request).map(|request| cluster.send_transfer(request));
    tokio::join!(calls.buffer_unordered(CONCURRENT_REQUEST_COUNT).collect(), wait_for_backlog).0
}
