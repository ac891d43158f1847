//! Concurrent transfers share a request, and each call keeps its own result.

use std::time::Duration;

use futures_util::{FutureExt, future::join_all};
use zledger_client::{
    Client, Error,
    api::{Outcome, ProblemCode, ReceiptMode, TransferRequest, Uuid},
};
use zledger_types::{BankId, service::ServiceError};

use crate::support::{Cluster, build_transfer};

fn build_transfers(count: usize) -> Vec<TransferRequest> {
    (0..count).map(|_| build_transfer("sg:1:1", "sg:2:1")).collect()
}

/// The client verifies each outcome's id and receipt against its request.
async fn send_concurrently(
    client: &Client,
    requests: &[TransferRequest],
) -> Vec<Result<Outcome<Uuid>, Error>> {
    join_all(requests.iter().map(|request| client.send_transfer(request))).await
}

#[tokio::test]
async fn concurrent_calls_share_requests_unless_coalescing_or_retries_are_disabled() {
    let cluster = Cluster::start();
    let client = cluster.create_client("bank-1");
    let variants =
        [(client.with_coalescing(false), 70), (client.with_retries(false), 70), (client, 3)];
    for (client, expected_request_count) in variants {
        cluster.lock_state("sg").submissions.clear();
        let requests = build_transfers(70);
        for (result, request) in send_concurrently(&client, &requests).await.iter().zip(&requests) {
            assert_eq!(
                result.as_ref().unwrap(),
                &client.with_coalescing(false).send_transfer(request).await.unwrap()
            );
        }
        assert_eq!(cluster.lock_state("sg").submissions.len(), expected_request_count + 70);
    }
}

#[tokio::test]
async fn each_call_gets_the_error_of_its_single_request() {
    let changes: [fn(&mut TransferRequest); 4] = [
        |request| request.amount = "2.00".into(),
        |request| request.amount = "1.001".into(),
        |request| request.debit_account = "sg:2:2".into(),
        |request| request.reference = Some("x".repeat(20_000)),
    ];
    let cluster = Cluster::start();
    for change in changes {
        let (client, mut requests) = (cluster.create_client("bank-1"), build_transfers(3));
        client.send_transfer(&requests[1]).await.unwrap();
        change(&mut requests[1]);
        let results = send_concurrently(&client, &requests).await;
        assert!(results[0].is_ok() && results[2].is_ok(), "{results:?}");
        let expected = client.send_transfer(&requests[1]).await.unwrap_err();
        assert_eq!(
            results[1].as_ref().unwrap_err().get_problem(),
            Some(expected.get_problem().unwrap())
        );
    }
}

#[tokio::test]
async fn throttled_batch_delays_only_the_call_that_is_throttled_alone() {
    let cluster = Cluster::start();
    let client = cluster.create_client("bank-1");
    cluster.lock_state("sg").failures.extend(vec![ServiceError::Overloaded("cause".into()); 2]);
    assert!(send_concurrently(&client, &build_transfers(3)).await.iter().all(Result::is_ok));
    // The batch, three single requests, and one resend.
    assert_eq!(cluster.lock_state("sg").submissions, [0; 5]);
}

/// Has batches refused at the same moment. Each uses a fixed CPU time, which incurs the maximum
/// penalty of 1 s, so the debt is at least `BATCH_COUNT` seconds at any CPU speed.
async fn incur_cpu_debt(cluster: &Cluster) {
    const BATCH_COUNT: usize = 20;
    let (client, batch) = (cluster.create_client("bank-1"), build_transfers(2));
    let client = client.pin_replica("sg", 0).unwrap();
    cluster.lock_state("sg").submission_cpu_time = Duration::from_millis(50);
    cluster.lock_state("sg").blocked_bank.send_replace(Some(BankId(1)));
    let refuse_batches = async {
        while cluster.lock_state("sg").submissions.len() < BATCH_COUNT {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        let mut state = cluster.lock_state("sg");
        state.submissions.clear();
        state.submission_cpu_time = Duration::ZERO;
        state.failures.extend(vec![ServiceError::Overloaded("cause".into()); BATCH_COUNT]);
        state.blocked_bank.send_replace(None);
    };
    let batches = (0..BATCH_COUNT).map(|_| client.send_transfers(&batch, ReceiptMode::Shared));
    let refusals = async { tokio::join!(join_all(batches), refuse_batches) };
    tokio::time::timeout(Duration::from_secs(120), refusals).await.unwrap();
}

#[tokio::test]
async fn calls_are_sent_alone_while_the_bank_has_a_cpu_debt() {
    // The debt is paid off in real time, so a stalled test can miss it.
    for _ in 0..5 {
        let cluster = Cluster::start();
        let client = cluster.create_client("bank-1");
        client.get_status("sg").await.unwrap();
        incur_cpu_debt(&cluster).await;
        assert!(send_concurrently(&client, &build_transfers(3)).await.iter().all(Result::is_ok));
        if cluster.lock_state("sg").submissions == [0; 3] {
            return;
        }
    }
    panic!("the replica accepted every batch of a bank with a CPU debt");
}

#[tokio::test]
async fn refusal_after_a_batch_is_definite_only_if_the_batch_had_no_effect() {
    for first_failure in [ServiceError::Unavailable, ServiceError::UnknownOutcome] {
        let cluster = Cluster::start();
        let first_failure = first_failure("cause".into());
        let is_unknown = matches!(first_failure, ServiceError::UnknownOutcome(_));
        cluster.lock_state("sg").failures.push_back(first_failure);
        cluster.lock_state("sg").failures.extend(vec![ServiceError::Stopped("cause".into()); 2]);
        for result in send_concurrently(&cluster.create_client("bank-1"), &build_transfers(2)).await
        {
            let error = result.unwrap_err();
            assert_eq!(error.is_outcome_unknown(), is_unknown, "{error}");
            assert_eq!(error.has_code(ProblemCode::ChannelStopped), !is_unknown, "{error}");
        }
        assert_eq!(cluster.lock_state("sg").submissions.len(), 3);
    }
}

/// Such a reply can be about one transfer, such as one whose deadline the region cannot decide.
#[tokio::test]
async fn batch_is_not_resent_after_a_server_error() {
    for create_failure in [ServiceError::Unavailable, ServiceError::UnknownOutcome] {
        let cluster = Cluster::start();
        cluster.lock_state("sg").failures.push_back(create_failure("cause".into()));
        let results =
            send_concurrently(&cluster.create_client("bank-1"), &build_transfers(3)).await;
        assert!(results.iter().all(Result::is_ok), "{results:?}");
        // The batch, and three single requests.
        assert_eq!(cluster.lock_state("sg").submissions.len(), 4);
    }
}

#[tokio::test]
async fn batch_fails_over_from_a_paused_leader() {
    let cluster = Cluster::start();
    let client = cluster.create_client("bank-1");
    client.get_status("sg").await.unwrap();
    let _pause = cluster.pause_replica("sg", 0);
    cluster.lock_state("sg").leader = Some(2);
    assert!(send_concurrently(&client, &build_transfers(5)).await.iter().all(Result::is_ok));
    assert_eq!(cluster.lock_state("sg").submissions, [2]);
}

#[tokio::test]
async fn each_call_keeps_its_timeout_and_waits_for_no_earlier_request() {
    let cluster = Cluster::start();
    let client = cluster.create_client("bank-1");
    client.get_status("sg").await.unwrap();
    cluster.lock_state("sg").blocked_bank.send_replace(Some(BankId(1)));
    let (short_client, requests) =
        (client.with_timeout(Duration::from_secs(5)), build_transfers(4));
    let time_out = async {
        for result in send_concurrently(&short_client, &requests[..2]).await {
            assert!(result.unwrap_err().is_outcome_unknown());
        }
        cluster.lock_state("sg").blocked_bank.send_replace(None);
    };
    let (results, ()) = tokio::join!(send_concurrently(&client, &requests[2..]), time_out);
    assert!(results.iter().all(Result::is_ok), "{results:?}");
}

#[tokio::test]
async fn call_that_is_dropped_before_its_batch_is_not_sent_and_stops_no_other() {
    let cluster = Cluster::start();
    let (client, requests) = (cluster.create_client("bank-1"), build_transfers(3));
    assert!(client.send_transfer(&requests[0]).now_or_never().is_none());
    assert!(send_concurrently(&client, &requests[1..]).await.iter().all(Result::is_ok));
    let state = cluster.lock_state("sg");
    assert_eq!((state.log.len(), state.submissions.len()), (2, 1));
}
