//! Answers stay right while a region changes leader or loses its majority.

use std::time::Duration;

use futures_util::future::join_all;
use zledger_client::api::OutcomeStatus::Settled;
use zledger_client::api::{ProblemCode, ReceiptMode, TransferRequest};
use zledger_client::{Client, ClientConfig, Error};
use zledger_config::ClusterFile;
use zledger_testbed::{Isolation, ReplicaName, Throttle};

use crate::support::{
    TIMEOUT, TestCluster, assert_outcome, build_transfer, wait_for_value, wait_until,
};

/// Long enough for a leader that hears nothing to replicate a write before it steps down.
const ELECTION_TIMEOUT_MS: u64 = 1500;
const REPLICATION_DELAY: Duration = Duration::from_millis(500);
const MAX_ATTEMPT_COUNT: u64 = 5;

#[tokio::test]
async fn region_without_a_majority_answers_503_and_resumes_with_one() {
    let cluster = TestCluster::start(&["sg"], 7).await;
    let replicas = cluster.topology.list_replicas();
    cluster.open_account("sg:1:1", 100).await;
    cluster.open_account("sg:1:2", 0).await;
    cluster.kill_replicas(&replicas[..3]).await;
    cluster.settle_transfer("sg:1:1", "sg:1:2", 10).await;

    cluster.kill_replicas(&replicas[3..4]).await;
    let (request, account) = (build_transfer("sg:1:1", "sg:1:2", 20), "sg:1:1".into());
    let check_survivor = async |replica| {
        let client = cluster.pin_client("bank-1", replica);
        let (write, read) =
            tokio::join!(client.send_transfer(&request), client.get_account(&account));
        for error in [write.unwrap_err(), read.unwrap_err()] {
            assert!(error.to_string().contains("HTTP 503"), "replica {replica}: {error}");
        }
    };
    join_all(replicas[4..].iter().map(check_survivor)).await;

    // The client gives up at its own timeout, and does not mistake that for a rejection.
    let client = cluster.get_client("bank-1").with_timeout(Duration::from_millis(200));
    let error =
        tokio::time::timeout(TIMEOUT, client.send_transfer(&request)).await.unwrap().unwrap_err();
    assert!(matches!(error, Error::Unavailable(_) | Error::OutcomeUnknown(_)), "{error}");

    // The survivors have long had no leader, so the command's refusal is definite.
    let text = cluster.run_failing("transfer send sg:1:1 sg:1:2 5 JPY").await;
    assert!(text.contains("region unavailable"), "{text}");

    // Replica 0 missed the first transfer.
    cluster.restart_replicas(&replicas[..1]).await;
    assert_outcome(&cluster.send_transfer(&request).await, Settled, None);
    assert_eq!(cluster.get_balances("sg:1:1").await, (70, 0));
    cluster.check_invariants().await;
}

#[tokio::test]
async fn region_elects_a_leader_while_syncs_outlast_the_election_timeout() {
    let cluster = TestCluster::start_with_options(&["sg"], 3, |options| {
        (options.sync_delays, options.election_timeout_ms) = (true, Some(300));
    })
    .await;
    cluster.open_account("sg:1:1", 100).await;
    cluster.open_account("sg:1:2", 0).await;
    let set_throttles = async |throttle| {
        for replica in cluster.topology.list_replicas() {
            cluster.controller.set_throttle(&replica, throttle).await.unwrap();
        }
    };
    set_throttles(Throttle { sync_delay_ms: 1000, ..Throttle::NONE }).await;
    let leader = cluster.wait_for_leader("sg", None).await;
    cluster.controller.kill(&leader).await.unwrap();
    cluster.wait_for_leader("sg", Some(&leader)).await;
    cluster.settle_transfer("sg:1:1", "sg:1:2", 10).await;
    set_throttles(Throttle::NONE).await;
    cluster.restart_replicas(&[leader]).await;
    cluster.check_invariants().await;
}

#[tokio::test]
async fn new_client_gets_past_an_isolated_or_paused_minority() {
    let cluster =
        TestCluster::start_with_options(&["sg"], 7, |options| options.peer_proxies = true).await;
    cluster.open_account("sg:1:1", 2000).await;
    cluster.open_account("sg:1:2", 0).await;
    let file = ClusterFile::load(&cluster.get_directory().join(ClusterFile::FILE_NAME)).unwrap();
    let config = ClientConfig::from_cluster_file(&file, "bank-1").unwrap();
    // A new client starts at replica 0. Its timeout is too short for three failures in sequence,
    // so no repetition passes by chance.
    let create_client = || Client::new(&config).unwrap().with_timeout(Duration::from_secs(6));
    let batch: Vec<_> = (0..2000).map(|_| build_transfer("sg:1:1", "sg:1:2", 1)).collect();
    let is_served = async || {
        create_client().send_transfers(&batch, ReceiptMode::Shared).await.is_ok()
            && create_client().get_account(&"sg:1:1".into()).await.is_ok()
    };
    let minority = &cluster.topology.list_replicas()[..3];
    for replica in minority {
        cluster.controller.isolate(replica, Isolation::Full).await.unwrap();
    }
    wait_until("the isolated replicas are passed", &is_served).await;
    for replica in minority {
        cluster.controller.pause(replica).await.unwrap();
    }
    wait_until("the paused replicas are passed", &is_served).await;
    for replica in minority {
        cluster.controller.resume(replica).await.unwrap();
        cluster.controller.rejoin(replica).await.unwrap();
    }
    assert_eq!(cluster.get_balances("sg:1:2").await, (2000, 0));
}

#[tokio::test]
async fn write_that_outlives_its_leader_is_never_reported_rejected_or_read_as_missing() {
    let cluster = TestCluster::start_with_options(&["sg"], 7, |options| {
        options.peer_proxies = true;
        options.election_timeout_ms = Some(ELECTION_TIMEOUT_MS);
    })
    .await;

    // Every attempt checks the answers. It is repeated only if the write was not replicated in time.
    let mut committed_request = None;
    for attempt in 0..MAX_ATTEMPT_COUNT {
        let (payer, payee) = (format!("sg:1:{attempt}"), format!("sg:2:{attempt}"));
        cluster.open_account(&payer, 100).await;
        cluster.open_account(&payee, 0).await;
        let request = build_transfer(&payer, &payee, 40);
        if send_through_isolated_leader(&cluster, &request).await {
            committed_request = Some(request);
            break;
        }
    }
    let request = committed_request.expect("an isolated leader replicates a write in some attempt");

    let replicas = cluster.topology.list_replicas();
    cluster.kill_replicas(&replicas).await;
    let restart_and_read = async |replica: &ReplicaName| {
        cluster.controller.restart(replica).await.unwrap();
        assert_first_read(&cluster.pin_client("bank-1", replica), &request.debit_account, "60")
            .await;
    };
    join_all(replicas.iter().map(restart_and_read)).await;
    cluster.check_invariants().await;
}

/// Sends `request` to a leader that can replicate it but hears no acknowledgement, and resends it
/// to the next leader. Returns whether the first attempt had been committed.
async fn send_through_isolated_leader(cluster: &TestCluster, request: &TransferRequest) -> bool {
    let old_leader = cluster.wait_for_leader("sg", None).await;
    let old_client = cluster.pin_client("bank-1", &old_leader);
    old_client.get_status("sg").await.unwrap();
    cluster.controller.isolate(&old_leader, Isolation::Inbound).await.unwrap();
    let complete_isolation = async {
        tokio::time::sleep(REPLICATION_DELAY).await;
        cluster.controller.isolate(&old_leader, Isolation::Full).await.unwrap();
        // It still believes that it leads.
        old_client.get_account(&request.debit_account).await
    };
    let (first_response, early_read) =
        tokio::join!(old_client.send_transfer(request), complete_isolation);
    assert!(matches!(early_read, Err(Error::Unavailable(_))), "{early_read:?}");

    let new_leader = cluster.wait_for_leader("sg", Some(&old_leader)).await;
    let was_committed =
        match cluster.get_client("bank-1").get_transfer("sg", request.id, None).await {
            Ok(_) => true,
            Err(error) if error.has_code(ProblemCode::NotFound) => false,
            Err(error) => panic!("{error}"),
        };
    match first_response {
        Err(Error::OutcomeUnknown(_)) => {}
        Err(Error::Unavailable(_)) if !was_committed => {}
        response => {
            panic!(
                "was_committed is {was_committed}, but the isolated leader answered {response:?}"
            )
        }
    }
    let new_client = cluster.pin_client("bank-1", &new_leader);
    assert_first_read(
        &new_client,
        &request.debit_account,
        if was_committed { "60" } else { "100" },
    )
    .await;

    assert_outcome(&cluster.send_transfer(request).await, Settled, None);
    assert_first_read(&new_client, &request.debit_account, "60").await;
    let late_read = old_client.get_account(&request.debit_account).await;
    assert!(matches!(late_read, Err(Error::Unavailable(_))), "{late_read:?}");
    cluster.controller.rejoin(&old_leader).await.unwrap();
    assert_first_read(&old_client, &request.debit_account, "60").await;
    was_committed
}

/// Checks that the first answer of `client` other than "unavailable" is `expected_available`.
async fn assert_first_read(client: &Client, account: &str, expected_available: &str) {
    let response = wait_for_value("the read is answered", async || {
        match client.get_account(&account.into()).await {
            Err(Error::Unavailable(_)) => None,
            response => Some(response),
        }
    })
    .await;
    assert_eq!(response.unwrap().available, expected_available);
}

#[tokio::test]
async fn limit_usage_is_not_read_from_an_isolated_replica() {
    let cluster = TestCluster::start_with_options(&["sg"], 3, |it| it.peer_proxies = true).await;
    cluster.open_account("sg:1:1", 0).await;
    cluster
        .controller
        .isolate(&cluster.topology.list_replicas()[0], Isolation::Full)
        .await
        .unwrap();
    cluster.open_account("sg:1:2", 0).await;
    let usage = cluster.run_json("admin limits usage --timeout 60").await;
    assert_eq!(usage["sg"]["banks"]["1"]["max_accounts"]["used"], 2, "{usage}");
}

#[tokio::test]
async fn replica_that_restarts_without_a_quorum_reports_the_value_of_its_backlog() {
    let cluster = TestCluster::start(&["sg", "fra"], 3).await;
    let replicas = cluster.topology.list_region_replicas("sg");
    cluster.open_account("sg:1:1", 70).await;
    cluster.controller.cut(None, false).await.unwrap();
    let hold =
        cluster.send_transfer(&crate::support::build_transfer("sg:1:1", "fra:1:1", 70)).await;
    // A snapshot at the commit index leaves no seal to execute after the start.
    let is_at_snapshot = async || {
        let height = cluster.get_newest_status("sg").await.height;
        height > hold.position.height && cluster.has_snapshots("sg", height)
    };
    crate::support::wait_until("a snapshot has the last block", is_at_snapshot).await;
    cluster.kill_replicas(&replicas).await;
    cluster.controller.restart(&replicas[0]).await.unwrap();
    let read_status = async || cluster.get_replica_status(&replicas[0]).await;
    let status = crate::support::wait_for_value("the replica runs", read_status).await;
    assert_eq!(serde_json::json!(status.links["fra"].buffered_amounts)["JPY"], "70");
}

#[tokio::test]
async fn isolated_replica_refuses_requests_without_waiting_for_their_deadline() {
    let cluster =
        TestCluster::start_with_options(&["sg"], 3, |options| options.peer_proxies = true).await;
    cluster.open_account("sg:1:1", 100).await;
    cluster.open_account("sg:1:2", 0).await;
    for role_index in [0, 2] {
        let replica = cluster.list_leader_first("sg").await.swap_remove(role_index);
        let client = cluster.pin_client("bank-1", &replica).with_timeout(TIMEOUT);
        cluster.controller.isolate(&replica, Isolation::Full).await.unwrap();
        let account = "sg:1:1".into();
        client.get_account(&account).await.unwrap_err();
        // Each of these would otherwise wait for at least 3 s.
        let send_requests = async {
            for _ in 0..20 {
                let write = client.send_transfer(&build_transfer("sg:1:1", "sg:1:2", 1)).await;
                assert!(matches!(write, Err(Error::Unavailable(_))), "{write:?}");
                let read = client.get_account(&account).await;
                assert!(matches!(read, Err(Error::Unavailable(_))), "{read:?}");
            }
        };
        tokio::time::timeout(Duration::from_secs(30), send_requests).await.unwrap();
        assert!(!client.get_status("sg").await.unwrap().ready);
        cluster.controller.rejoin(&replica).await.unwrap();
        assert_first_read(&client, "sg:1:1", "100").await;
    }
}
