//! Listings stay complete after an installed snapshot and corruption of their index.

use zledger_client::ListQuery;
use zledger_client::api::{ReceiptMode, TransferRequest, Uuid};
use zledger_testbed::ReplicaName;

use super::list_transfers;
use crate::installation::{flip_bits, read_loaded_height};
use crate::support::{TIMEOUT, TestCluster, build_transfer, enable_state_roots, wait_until};

/// Each batch is a segment of the index, and 32 segments are a stored leaf.
const BATCH_COUNT: usize = 70;
const BATCH_SIZE: usize = 1024;
const INDEX_NAME: &str = "derived-activity-search-0";

/// Searches `replica` for the transfers with the reference `rare`, and for those to their payee.
async fn check_searches(cluster: &TestCluster, replica: &ReplicaName, expected: &[Uuid]) {
    let clients = [cluster.pin_client("bank-2", replica).with_retries(true)];
    for query in [
        ListQuery { reference: Some("rare".into()), ..ListQuery::default() },
        ListQuery { account: Some("sg:2:2".into()), limit: Some(3), ..ListQuery::default() },
    ] {
        let transfers = list_transfers(&clients, query).await;
        assert_eq!(
            Vec::from_iter(transfers.iter().map(|transfer| transfer.id)),
            expected,
            "{replica}"
        );
    }
}

#[tokio::test]
async fn searches_are_complete_after_an_installation_and_corruption_to_the_index() {
    let cluster = TestCluster::start_with_options(&["sg"], 3, enable_state_roots).await;
    cluster.open_account("sg:1:1", 1 << 30).await;
    cluster.open_accounts(&["sg:2:1".into(), "sg:2:2".into()], 0).await;
    let mut expected = Vec::new();
    for batch in 0..BATCH_COUNT {
        let build_item = |index| {
            let (payee, reference) = match (batch % 10, index) {
                (0, 7) => ("sg:2:2", "rare".to_owned()),
                _ => ("sg:2:1", format!("{batch}/{index}")),
            };
            TransferRequest { reference: Some(reference), ..build_transfer("sg:1:1", payee, 1) }
        };
        let items = Vec::from_iter((0..BATCH_SIZE).map(build_item));
        expected.extend((batch % 10 == 0).then_some(items[7].id));
        cluster.get_client("bank-1").send_transfers(&items, ReceiptMode::Shared).await.unwrap();
    }
    wait_until("a state root covers a stored leaf", async || {
        let storage = cluster.get_newest_status("sg").await.storage;
        storage.state_root_height.is_some_and(|height| height > BATCH_COUNT as u64)
    })
    .await;
    let replicas = cluster.topology.list_replicas();
    cluster.controller.wipe(&replicas[0]).await.unwrap();
    cluster.controller.wait_until_ready(&replicas[0], TIMEOUT).await.unwrap();
    assert!(read_loaded_height(&cluster, &replicas[0]) > 0);
    check_searches(&cluster, &replicas[0], &expected).await;

    for (replica, suffix) in replicas.iter().zip([".keys", "", ".length"]) {
        let path = cluster.load_config(replica).data_directory.join(INDEX_NAME);
        wait_until("a leaf is stored", async || path.with_added_extension("length").exists()).await;
        flip_bits(&path.with_file_name(format!("{INDEX_NAME}{suffix}")));
        check_searches(&cluster, replica, &expected).await;
        let operator = cluster.pin_client("operator", replica);
        wait_until(&format!("{replica} has repaired {INDEX_NAME}{suffix}"), async || {
            operator.get_status("sg").await.is_ok_and(|status| {
                status.ready
                    && status
                        .storage
                        .last_damage
                        .is_some_and(|last_damage| last_damage.contains(INDEX_NAME))
            })
        })
        .await;
        check_searches(&cluster, replica, &expected).await;
    }
    cluster.check_invariants().await;
}
