//! Connections that move between the server's runtimes.

use futures_util::future::join_all;
use tokio::runtime::Builder;
use zledger_client::api::ReceiptMode;

use crate::support::{Cluster, build_transfer};

/// A connection leaves the pool after its handshake, and returns with its first large batch.
#[tokio::test]
async fn requests_in_flight_survive_the_moves_of_their_connection() {
    const BATCH_SIZES: [usize; 6] = [1, 2, 1, 1000, 1, 200];
    const CONNECTION_COUNT: usize = 4;
    let cluster = Cluster::start_with_runtime(|| {
        let mut builder = Builder::new_multi_thread();
        builder.worker_threads(2);
        builder
    });
    for _ in 0..CONNECTION_COUNT {
        let client = cluster.create_client("bank-1");
        let send_batch = async |size| {
            let items: Vec<_> = (0..size).map(|_| build_transfer("sg:1:1", "sg:2:1")).collect();
            let reply = client.send_transfers(&items, ReceiptMode::Individual).await.unwrap();
            assert_eq!(reply.results.len(), size);
        };
        send_batch(1).await;
        join_all(BATCH_SIZES.map(send_batch)).await;
    }
    let request_count = CONNECTION_COUNT * (1 + BATCH_SIZES.len());
    assert_eq!(cluster.lock_state("sg").submissions, vec![0; request_count], "none was resent");
}
