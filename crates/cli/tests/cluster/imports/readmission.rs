//! Imports whose markers a recovery has lost.

use serde_json::json;
use zledger_client::ListQuery;

use super::{assert_imported, import_rows, list_members};
use crate::backup::drill::{lose_disks, readmit_region};
use crate::backup::{back_up, restore_and_recover};
use crate::support::{TestCluster, assert_failure};

const LABEL: &str = "--label=Invoices March";
/// The last row is local, so no rebuild repeats it.
const ROWS: &str = "sg:1:1,fra:2:1,1,JPY,Invoice 1,\nsg:1:1,fra:2:1,10,JPY,Invoice 2,\n\
    sg:1:1,sg:2:1,100,JPY,Invoice 3,\n";

async fn start_cluster() -> TestCluster {
    let cluster = TestCluster::start(&["sg", "fra", "va"], 1).await;
    for (account, balance) in [("sg:1:1", 100_000), ("fra:1:1", 100), ("sg:2:1", 0), ("fra:2:1", 0)]
    {
        cluster.open_account(account, balance).await;
    }
    cluster
}

async fn settle_and_readmit(cluster: &TestCluster) {
    cluster.run_json("reconcile --require-final --timeout 80").await;
    lose_disks(cluster).await;
    readmit_region(cluster, "deliver").await;
}

#[tokio::test]
async fn rebuilt_rows_bind_their_label_and_are_not_paid_again() {
    let cluster = start_cluster().await;
    cluster.settle_transfer("sg:1:1", "fra:1:1", 5).await;
    back_up(&cluster).await;
    assert_imported(&cluster, ROWS, &[LABEL]);
    settle_and_readmit(&cluster).await;
    cluster.settle_transfer("sg:1:1", "fra:1:1", 7).await;

    let mut query = ListQuery { is_rebuilt: true, limit: Some(1), ..ListQuery::default() };
    let mut amounts = Vec::new();
    while amounts.is_empty() || query.cursor.is_some() {
        let page = cluster.get_client("bank-1").list_transfers("sg", &query).await.unwrap();
        amounts.extend(page.items.iter().map(|transfer| transfer.amount.to_string()));
        assert!(!amounts.is_empty());
        query.cursor = page.next_cursor;
    }
    assert_eq!(amounts, ["1", "10"]);

    let (one_changed, all_changed) = (ROWS.replace("oice 2", " 2"), ROWS.replace("oice", ""));
    for (rows, options, expected) in [
        (&*one_changed, &[LABEL][..], "was used before"),
        (&one_changed, &[LABEL, "--allow-new-rows"], "was used before"),
        (&all_changed, &[LABEL], "was used before"),
        (&all_changed, &["--label=invoices march"], "another spelling"),
        ("fra:1:1,fra:2:1,10,JPY,Invoice 2,\n", &[LABEL], "was used before"),
        (ROWS, &["--label=new"], "a readmission has rebuilt"),
    ] {
        assert_failure(&import_rows(&cluster, rows, options), expected);
    }
    assert_imported(&cluster, ROWS, &[LABEL]);
    assert_imported(&cluster, "sg:1:1,fra:2:1,1000,JPY,Invoice 4,\n", &["--label=April"]);
    cluster.run_json("reconcile --require-final --timeout 80").await;
    assert_eq!(cluster.get_balances("fra:2:1").await, (1011, 0));
    assert_eq!(cluster.get_balances("sg:2:1").await, (100, 0));
}

#[tokio::test]
async fn added_rows_are_finished_after_a_readmission_has_lost_their_marker() {
    let cluster = start_cluster().await;
    let (first_row, options) = ("sg:1:1,fra:2:1,1000,JPY,First,\n", [LABEL, "--allow-new-rows"]);
    assert_imported(&cluster, first_row, &[LABEL]);
    back_up(&cluster).await;
    let rows = format!("{first_row}{ROWS}");
    assert_imported(&cluster, &rows, &options);
    settle_and_readmit(&cluster).await;
    let changed = format!("{first_row}{}", ROWS.replace("oice", ""));
    assert_failure(&import_rows(&cluster, &changed, &options), "was used before");
    assert_imported(&cluster, &rows, &options);
    assert_eq!(cluster.get_balances("fra:2:1").await, (1011, 0));
    assert_eq!(cluster.get_balances("sg:2:1").await, (100, 0));
}

/// A restore keeps a prefix of the log, in which each row follows its markers.
#[tokio::test]
async fn file_is_paid_once_across_a_restore() {
    let cluster = super::start_funded_cluster().await;
    let (kept, lost) = ("sg:1:1,sg:2:1,1,JPY,Kept,\n", "sg:1:1,sg:2:1,10,JPY,Lost,\n");
    assert_imported(&cluster, kept, &["--label=kept"]);
    back_up(&cluster).await;
    assert_imported(&cluster, lost, &["--label=lost"]);
    lose_disks(&cluster).await;
    restore_and_recover(&cluster, "backup", &cluster.topology.list_region_replicas("sg")).await;
    let output = import_rows(&cluster, lost, &["--label=lost", "--dry-run", "--json"]);
    assert_eq!(list_members(&output, "status"), json!(["valid"]));
    for (rows, label) in [(kept, "--label=kept"), (lost, "--label=lost")] {
        assert_imported(&cluster, rows, &[label]);
        assert_failure(&import_rows(&cluster, rows, &["--label=new"]), "imported before");
        let changed = rows.replace("JPY,", "JPY,a");
        assert_failure(&import_rows(&cluster, &changed, &[label]), "was used before");
    }
    assert_eq!(cluster.get_balances("sg:2:1").await, (11, 0));
}
