//! The client spreads frequent reads over the followers.

use std::time::{Duration, Instant};

use futures_util::future::join_all;
use zledger_client::{
    Client,
    api::{ProblemCode, Uuid},
};

use crate::support::{Cluster, build_transfer};

/// Above the burst of 50 that the preferred replica gets. A third are lookups, of which a credential
/// may have 64 in flight.
const READ_COUNT: usize = 150;

/// Reads the transfer `id` and a missing one concurrently, and returns each replica's read count.
async fn read_concurrently(cluster: &Cluster, client: &Client, id: Uuid) -> [usize; 3] {
    cluster.lock_state("sg").transfer_reads.clear();
    let read = async |index| match index % 3 {
        0 => assert_eq!(client.get_transfer("sg", id, None).await.unwrap().id, id),
        1 => assert!(client.lookup_transfers("sg", &[id], None).await.unwrap()[0].is_some()),
        _ => {
            let error = client.get_transfer("sg", Uuid::new_v4(), None).await.unwrap_err();
            assert!(error.has_code(ProblemCode::NotFound), "{error}");
        }
    };
    join_all((0..READ_COUNT).map(read)).await;
    let reads = &cluster.lock_state("sg").transfer_reads;
    [0, 1, 2].map(|replica| reads.iter().filter(|&&reader| reader == replica).count())
}

async fn read_until(cluster: &Cluster, client: &Client, id: Uuid, is_done: fn([usize; 3]) -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    loop {
        let read_counts = read_concurrently(cluster, client, id).await;
        if is_done(read_counts) {
            return;
        }
        assert!(Instant::now() < deadline, "the replicas' read counts are {read_counts:?}");
    }
}

async fn send_transfer(client: &Client) -> Uuid {
    client.send_transfer(&build_transfer("sg:1:1", "sg:2:1")).await.unwrap().id
}

#[tokio::test]
async fn followers_get_frequent_reads_and_no_writes_and_their_faults_fail_no_read() {
    let mut cluster = Cluster::start();
    let client = cluster.create_client("bank-1");
    let id = send_transfer(&client).await;
    let is_spread = |counts: [usize; 3]| counts[1].min(counts[2]) >= READ_COUNT / 3;
    read_until(&cluster, &client, id, is_spread).await;

    cluster.lock_state("sg").isolated_replica = Some(1);
    read_until(&cluster, &client, id, |counts| counts[1] == 0 && counts[2] > 0).await;
    cluster.lock_state("sg").isolated_replica = None;
    read_until(&cluster, &client, id, is_spread).await;

    let _pause = cluster.pause_replica("sg", 1);
    cluster.kill_replica("sg", 2);
    // The losing attempt of an earlier hedged read can still arrive.
    read_until(&cluster, &client, id, |counts| counts == [READ_COUNT, 0, 0]).await;
    send_transfer(&client).await;
    assert_eq!(cluster.lock_state("sg").submissions, [0, 0]);
}

#[tokio::test]
async fn reads_stay_on_the_leader_without_spreading_or_without_retries() {
    let cluster = Cluster::start();
    let client = cluster.create_client("bank-1");
    for client in [client.with_spreading(false), client.with_retries(false)] {
        let id = send_transfer(&client).await;
        for _ in 0..3 {
            assert_eq!(read_concurrently(&cluster, &client, id).await, [READ_COUNT, 0, 0]);
        }
    }
}
