//! One bank's transfer id has one outcome forever.

use std::time::Duration;

use futures_util::future::join_all;
use zledger_client::api::OutcomeStatus::{Rejected, Settled};
use zledger_client::api::{Outcome, ProblemCode, Reason, TransferRequest, Uuid};
use zledger_client::{Client, Error};

use crate::support::{TestCluster, assert_outcome, build_transfer, wait_for_value, wait_until};

const CALLER_COUNT: usize = 50;

#[tokio::test]
async fn racing_requests_with_one_id_have_one_winner_across_a_leader_crash() {
    let cluster = TestCluster::start(&["sg"], 5).await;
    let mut winners = Vec::new();
    // The delays put the crash before, around and after the first commit.
    for (round, kill_delay_ms) in [0, 3, 20].into_iter().enumerate() {
        let (payer, payee) = (format!("sg:1:{round}"), format!("sg:2:{round}"));
        cluster.open_account(&payer, 1000).await;
        cluster.open_account(&payee, 0).await;
        let small = build_transfer(&payer, &payee, 100);
        let large = TransferRequest { amount: "200".into(), ..small.clone() };
        let (winner, outcome) =
            run_race(&cluster, [small, large], Duration::from_millis(kill_delay_ms)).await;
        let amount: u64 = winner.amount.parse().unwrap();
        assert_eq!(cluster.get_balances(&payer).await, (1000 - amount, 0));
        assert_eq!(cluster.get_balances(&payee).await, (amount, 0));
        winners.push((winner, outcome));
    }

    cluster.restart_replicas(&cluster.topology.list_replicas()).await;
    for (winner, outcome) in &winners {
        let resent = cluster.send_transfer(winner).await;
        assert_eq!((resent.status, &resent.position), (Settled, &outcome.position));
        let conflicting = TransferRequest { amount: "300".into(), ..winner.clone() };
        let error = cluster.get_client("bank-1").send_transfer(&conflicting).await.unwrap_err();
        assert!(error.has_code(ProblemCode::IdConflict), "{error}");
    }

    let (winner, outcome) = &winners[0];
    let other_bank_request =
        TransferRequest { id: winner.id, ..build_transfer("sg:2:0", "sg:1:0", 7) };
    let other_bank_outcome = cluster.send_transfer(&other_bank_request).await;
    assert_outcome(&other_bank_outcome, Settled, None);
    assert_ne!(other_bank_outcome.position, outcome.position);
    assert_eq!(
        cluster.get_balances("sg:2:0").await,
        (winner.amount.parse::<u64>().unwrap() - 7, 0)
    );
    cluster.check_invariants().await;
}

/// Sends each of two bodies with one id from half of the callers, through all replicas, and kills
/// the leader after `kill_delay`. Checks that exactly one body wins, and returns it.
async fn run_race(
    cluster: &TestCluster,
    bodies: [TransferRequest; 2],
    kill_delay: Duration,
) -> (TransferRequest, Outcome<Uuid>) {
    let leader = cluster.wait_for_leader("sg", None).await;
    let clients: Vec<_> = cluster
        .topology
        .list_replicas()
        .iter()
        .map(|replica| cluster.pin_client("bank-1", replica))
        .collect();
    for client in &clients {
        // Opens the connection, so that the requests arrive together.
        client.get_status("sg").await.unwrap();
    }
    let calls = (0..CALLER_COUNT)
        .map(|caller| send_until_answered(&clients, caller / 2, &bodies[caller % 2]));
    let kill_leader = async {
        tokio::time::sleep(kill_delay).await;
        cluster.controller.kill(&leader).await.unwrap();
    };
    let (responses, ()) = tokio::join!(join_all(calls), kill_leader);
    cluster.restart_replicas(&[leader]).await;

    let winner_index = usize::from(responses[0].is_err());
    let outcome = responses[winner_index].clone().expect("one of the two bodies wins");
    for (caller, response) in responses.into_iter().enumerate() {
        if caller % 2 == winner_index {
            let response = response.unwrap();
            assert_eq!((response.status, &response.position), (Settled, &outcome.position));
        } else {
            let error = response.unwrap_err();
            assert!(error.has_code(ProblemCode::IdConflict), "{error}");
        }
    }
    (bodies[winner_index].clone(), outcome)
}

/// Tries the clients in turn, from `first_index`, until one returns a definite answer.
async fn send_until_answered(
    clients: &[Client],
    first_index: usize,
    request: &TransferRequest,
) -> Result<Outcome<Uuid>, Error> {
    let mut clients = clients.iter().cycle().skip(first_index);
    wait_for_value("the transfer is answered", async || {
        match clients.next()?.send_transfer(request).await {
            Err(Error::Unavailable(_) | Error::OutcomeUnknown(_)) => None,
            response => Some(response),
        }
    })
    .await
}

#[tokio::test]
async fn rejection_is_permanent_after_its_cause_is_gone() {
    let cluster = TestCluster::start(&["sg"], 3).await;
    cluster.open_account("sg:1:1", 50).await;
    cluster.open_account("sg:2:1", 0).await;
    let cases = [
        (build_transfer("sg:1:1", "sg:2:1", 100), Reason::InsufficientFunds),
        (build_transfer("sg:1:1", "sg:2:2", 10), Reason::AccountNotFound),
    ];
    let mut positions = Vec::new();
    for (request, reason) in &cases {
        let outcome = cluster.send_transfer(request).await;
        assert_outcome(&outcome, Rejected, Some(*reason));
        positions.push(outcome.position);
    }
    let check_resends = async || {
        for ((request, reason), position) in cases.iter().zip(&positions) {
            let outcome = cluster.send_transfer(request).await;
            assert_outcome(&outcome, Rejected, Some(*reason));
            assert_eq!(outcome.position, *position);
        }
        assert_eq!(cluster.get_balances("sg:1:1").await, (150, 0));
    };

    cluster.fund_accounts(&["sg:1:1".into()], 100).await;
    cluster.open_account("sg:2:2", 0).await;
    check_resends().await;
    wait_until("snapshots cover the rejections", async || {
        cluster.fund_accounts(&["sg:2:2".into()], 1).await;
        cluster.has_snapshots("sg", positions[1].height)
    })
    .await;
    cluster.restart_replicas(&cluster.topology.list_replicas()).await;
    check_resends().await;

    cluster.settle_transfer("sg:1:1", "sg:2:1", 100).await;
    assert_eq!(cluster.get_balances("sg:1:1").await, (50, 0));
    cluster.check_invariants().await;
}
