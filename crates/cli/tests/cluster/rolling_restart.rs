//! A graceful shutdown transfers the leadership and answers what it has accepted.

use std::cell::Cell;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use zledger_client::api::{OutcomeStatus, TransferRequest};
use zledger_testbed::{Isolation, ReplicaAction};

use crate::support::{TIMEOUT, TestCluster, build_transfer, wait_until};

const REGIONS: [&str; 3] = ["sg", "fra", "va"];
/// The Rust client's default.
const CALL_TIMEOUT: Duration = Duration::from_secs(10);
/// A replica that still hears its leader holds a request until the deadline. One that hears no
/// majority refuses it earlier.
const ISOLATIONS: [Isolation; 2] = [Isolation::Outbound, Isolation::Full];

/// Sends transfers from `region` until `is_done`, every sixth to another region. Returns them, and
/// the longest call.
async fn send_transfers(
    cluster: &TestCluster,
    region_index: usize,
    is_done: &Cell<bool>,
) -> (Vec<TransferRequest>, Duration) {
    let client = cluster.get_client("bank-1").with_timeout(CALL_TIMEOUT);
    let (mut requests, mut max_latency) = (Vec::new(), Duration::ZERO);
    while !is_done.get() {
        let destination = REGIONS[(region_index + usize::from(requests.len() % 6 == 0)) % 3];
        let payer = format!("{}:1:1", REGIONS[region_index]);
        let (request, start) =
            (build_transfer(&payer, &format!("{destination}:2:1"), 1), Instant::now());
        let outcome = client.send_transfer(&request).await.unwrap();
        max_latency = max_latency.max(start.elapsed());
        assert!(
            matches!(outcome.status, OutcomeStatus::Settled | OutcomeStatus::Held),
            "{outcome:?}"
        );
        requests.push(request);
    }
    (requests, max_latency)
}

/// Restarts every replica of `region`, and the leader of the moment whenever it has not been yet.
async fn restart_region(cluster: &TestCluster, region: &str) {
    let mut remaining = cluster.topology.list_region_replicas(region);
    while !remaining.is_empty() {
        let leader = cluster.wait_for_leader(region, None).await;
        let replica =
            remaining.remove(remaining.iter().position(|replica| *replica == leader).unwrap_or(0));
        cluster.controller.apply_action(&replica, ReplicaAction::Stop).await.unwrap();
        cluster.restart_replicas(&[replica]).await;
    }
}

#[tokio::test]
async fn restart_of_all_21_replicas_under_load_fails_no_request_and_loses_nothing() {
    let cluster = TestCluster::start_with_options(&REGIONS, 7, |options| {
        options.snapshot_interval = Some(20_000)
    })
    .await;
    for region in REGIONS {
        cluster.open_account(&format!("{region}:1:1"), 1_000_000_000).await;
        cluster.open_account(&format!("{region}:2:1"), 0).await;
    }
    let (is_done, start) = (Cell::new(false), Instant::now());
    let sender_count = REGIONS.len() * std::thread::available_parallelism().unwrap().get();
    let senders =
        join_all((0..sender_count).map(|index| send_transfers(&cluster, index % 3, &is_done)));
    let restarts = async {
        for region in REGIONS {
            restart_region(&cluster, region).await;
        }
        is_done.set(true);
    };
    let (requests, latencies): (Vec<_>, Vec<_>) =
        tokio::join!(senders, restarts).0.into_iter().unzip();
    let (requests, max_latency) = (requests.concat(), latencies.into_iter().max());
    println!("{} transfers in {:?}; longest call {max_latency:?}", requests.len(), start.elapsed());

    cluster.check_conservation().await;
    for region in REGIONS {
        let payee = format!("{region}:2:1");
        let expected = requests.iter().filter(|request| *request.credit_account == *payee).count();
        assert_eq!(cluster.get_balances(&payee).await, (expected as u64, 0));
        let replicas = cluster.topology.list_region_replicas(region);
        assert!(
            replicas
                .iter()
                .any(|replica| cluster.read_log(replica).contains("handed over the leadership"))
        );
    }
    cluster.check_invariants().await;
}

#[tokio::test]
async fn stopping_leader_of_a_region_that_has_grown_hands_over() {
    let cluster =
        TestCluster::start_with_options(&["sg"], 1, |options| options.topology.spare_count = 1)
            .await;
    let replicas = cluster.controller.get_status().await.unwrap().replicas;
    cluster.run_text(&format!("admin add-replica sg {}", replicas[1].url)).await;
    cluster.run_text("admin transfer-leadership sg 0").await;
    cluster.controller.apply_action(&replicas[0].name, ReplicaAction::Stop).await.unwrap();
    assert!(cluster.read_log(&replicas[0].name).contains("handed over the leadership"));
}

#[tokio::test]
async fn stopping_replica_answers_a_request_that_is_in_flight() {
    for isolation in ISOLATIONS {
        check_reply_during_shutdown(None, isolation).await;
    }
}

/// The request then waits for 6.5 s, which is longer than a default shutdown.
#[tokio::test]
async fn stopping_replica_with_a_long_election_timeout_answers_a_request_that_is_in_flight() {
    for isolation in ISOLATIONS {
        check_reply_during_shutdown(Some(1000), isolation).await;
    }
}

async fn check_reply_during_shutdown(election_timeout_ms: Option<u64>, isolation: Isolation) {
    let cluster = TestCluster::start_with_options(&["sg"], 3, |options| {
        options.peer_proxies = true;
        options.election_timeout_ms = election_timeout_ms;
    })
    .await;
    cluster.open_account("sg:1:1", 100).await;
    cluster.open_account("sg:2:1", 0).await;
    let follower = cluster.list_leader_first("sg").await.pop().unwrap();
    let client = cluster.pin_client("bank-1", &follower).with_timeout(TIMEOUT);
    client.get_status("sg").await.unwrap();

    // The isolation holds the request in the replica, which ends it with a problem document.
    cluster.controller.isolate(&follower, isolation).await.unwrap();
    let request = build_transfer("sg:1:1", "sg:2:1", 1);
    let stop = async {
        // Requests on one connection arrive in order.
        wait_until("a later request is answered", async || client.get_status("sg").await.is_ok())
            .await;
        cluster.controller.apply_action(&follower, ReplicaAction::Stop).await.unwrap();
    };
    let error = tokio::join!(biased; client.send_transfer(&request), stop).0.unwrap_err();
    assert!(error.to_string().contains("HTTP 503"), "{error}");
    assert!(cluster.read_log(&follower).contains("finished all requests"));
}
