//! Refusals while a replica's run queue stays long.

use std::sync::Arc;
use std::thread;
use std::time::Duration;

use tokio::runtime::Handle;
use tokio::task::JoinSet;
use zledger_client::{Client, Error};
use zledger_types::BankId;

use crate::support::{Cluster, build_transfer};

/// Above one bank's share of one thread during an overload.
const PENDING_COUNT: usize = 200;
const TIMEOUT: Duration = Duration::from_secs(120);

/// Keeps the run queue of `runtime` long, until the result is dropped.
fn saturate_runtime(runtime: Handle) -> Arc<()> {
    let guard = Arc::new(());
    let weak_guard = Arc::downgrade(&guard);
    thread::spawn(move || {
        while weak_guard.strong_count() > 0 {
            for _ in runtime.metrics().global_queue_depth()..2000 {
                runtime.spawn(async { thread::sleep(Duration::from_micros(20)) });
            }
            thread::sleep(Duration::from_millis(5));
        }
    });
    guard
}

/// Reads the status until the replica's answer to `client` is a refusal for load, or is not.
async fn wait_for_shedding(client: &Client, other: &Client, is_expected: bool) {
    let poll_status = async {
        loop {
            other.get_status("sg").await.unwrap();
            let result = client.get_status("sg").await;
            if matches!(result, Err(Error::Refused(it)) if it.is_replica_load()) == is_expected {
                return;
            }
        }
    };
    tokio::time::timeout(TIMEOUT, poll_status).await.unwrap();
}

#[tokio::test]
async fn saturated_replica_refuses_only_the_bank_with_many_requests_whose_client_uses_another() {
    let cluster = Cluster::start();
    let [busy, other] = ["bank-1", "bank-2"].map(|name| cluster.create_client(name));
    let [pinned, other] = [&busy, &other].map(|client| client.pin_replica("sg", 0).unwrap());
    let [pinned, other] = [pinned, other].map(|client| client.with_timeout(3 * TIMEOUT));
    cluster.lock_state("sg").blocked_bank.send_replace(Some(BankId(1)));
    let mut pending = JoinSet::new();
    for client in std::iter::repeat_n(pinned.clone(), PENDING_COUNT) {
        pending
            .spawn(async move { client.send_transfer(&build_transfer("sg:1:1", "sg:2:1")).await });
    }
    pinned.get_status("sg").await.unwrap();

    let saturation = saturate_runtime(cluster.get_runtime("sg", 0));
    wait_for_shedding(&pinned, &other, true).await;
    let ask_until_another_answers =
        async { while busy.get_status("sg").await.unwrap().replica == 0 {} };
    tokio::time::timeout(TIMEOUT, ask_until_another_answers).await.unwrap();

    drop(saturation);
    wait_for_shedding(&pinned, &other, false).await;
    cluster.lock_state("sg").blocked_bank.send_replace(None);
    pending.join_all().await.into_iter().for_each(|result| drop(result.unwrap()));
}
