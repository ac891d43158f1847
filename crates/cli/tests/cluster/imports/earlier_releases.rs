//! Labels that releases 0.1.0 and 0.2.0 used.

use sha2::{Digest, Sha256};
use zledger_client::api::{TransferRequest, Uuid};

use super::{list_members, run_import_on_new_machine, start_funded_cluster};
use crate::compatibility::start_set;
use crate::support::{TestCluster, assert_failure, build_transfer};

const ROW: &str = "sg:1:71,sg:2:71,1,JPY,,\n";

/// Pays [`ROW`] with the id that every release derives from `label`, and sends no marker.
async fn pay_row_without_marker(cluster: &TestCluster, label: &str) {
    cluster.open_account("sg:1:71", 100).await;
    cluster.open_account("sg:2:71", 0).await;
    let output =
        run_import_on_new_machine(cluster, ROW, &["--label", label, "--dry-run", "--json"]);
    let id = list_members(&output, "id")[0].as_str().unwrap().parse().unwrap();
    cluster.send_transfer(&TransferRequest { id, ..build_transfer("sg:1:71", "sg:2:71", 1) }).await;
}

/// Sends the marker of release 0.2.0 for a file whose only row has `row_id`.
async fn send_marker_without_spelling(cluster: &TestCluster, normalized_label: &str, row_id: Uuid) {
    let digest =
        Sha256::digest(format!("zledger import label 1\0\0\0\0\0\0\0\0{normalized_label}"));
    let file_digest = hex::encode(&Sha256::digest(row_id)[..16]);
    let marker = TransferRequest {
        id: Uuid::new_v8(*digest.first_chunk().unwrap()),
        reference: Some(format!("zledger import marker, not a payment; file {file_digest}")),
        ..build_transfer("sg:1:99999999999998", "sg:1:99999999999999", 1)
    };
    cluster.send_transfer(&marker).await;
}

#[tokio::test]
async fn label_that_was_used_without_a_marker_is_found() {
    let cluster = start_set("0.1.0", |_| ()).await;
    for (account, balance) in [("sg:1:71", 100), ("sg:1:72", 100), ("sg:2:71", 0)] {
        cluster.open_account(account, balance).await;
    }
    let rows = "sg:1:71,sg:2:71,1,JPY,a,2999-01-01T00:00Z\nsg:1:71,sg:2:71,10,JPY,b,\n";
    // Release 0.1.0 sent the same ids, and nothing else. Here it stops after the first row.
    let output = run_import_on_new_machine(&cluster, rows, &["--label=old", "--dry-run", "--json"]);
    let id = list_members(&output, "id")[0].as_str().unwrap().to_owned();
    let send = "transfer send sg:1:71 sg:2:71 1 JPY --reference a --deadline 2999-01-01T00:00Z";
    cluster.run_text(&format!("{send} --id {id}")).await;

    for rows in [rows, &rows.replace("2999", "2998"), &rows.replace("sg:1:71", "sg:1:72")] {
        assert_failure(
            &run_import_on_new_machine(&cluster, rows, &["--label=old"]),
            "was used before",
        );
    }
    let output = run_import_on_new_machine(&cluster, rows, &["--label=old", "--allow-new-rows"]);
    assert!(output.status.success(), "{output:?}");
    assert_eq!(cluster.get_balances("sg:2:71").await, (11, 0));
}

#[tokio::test]
async fn label_without_a_marker_is_found_in_another_spelling_and_region() {
    let cluster = start_set("0.1.0", |_| ()).await;
    pay_row_without_marker(&cluster, "Payroll March").await;
    let import = |rows: &str, options: &[&str]| run_import_on_new_machine(&cluster, rows, options);
    for options in [&["--label=payroll march"][..], &["--label=PAYROLL MARCH ", "--allow-new-rows"]]
    {
        assert_failure(&import(ROW, options), "another spelling");
    }
    let moved = ROW.replace("sg:1:", "fra:1:");
    assert_failure(&import(&moved, &["--label=Payroll March"]), "was used before");
    assert_eq!(cluster.get_balances("sg:2:71").await, (1, 0));
    assert!(import(ROW, &["--label=Payroll April"]).status.success());
    assert_eq!(cluster.get_balances("sg:2:71").await, (2, 0));
}

/// Release 0.1.0 recorded only hashes of the exact label, and its spellings cannot all be tried.
#[tokio::test]
#[should_panic(expected = "the row was paid again")]
async fn label_without_a_marker_is_found_in_any_spelling() {
    let cluster = start_set("0.1.0", |_| ()).await;
    pay_row_without_marker(&cluster, "p a y r o l l").await;
    run_import_on_new_machine(&cluster, ROW, &["--label=payroll"]);
    assert_ne!(cluster.get_balances("sg:2:71").await, (2, 0), "the row was paid again");
}

#[tokio::test]
async fn spelling_is_checked_although_the_marker_lacks_it() {
    let cluster = start_funded_cluster().await;
    cluster.open_account("sg:1:71", 100).await;
    cluster.open_account("sg:2:71", 0).await;
    let import = |rows: &str, options: &[&str]| run_import_on_new_machine(&cluster, rows, options);
    let output = import(ROW, &["--label=w A g E s", "--dry-run", "--json"]);
    let id: Uuid = list_members(&output, "id")[0].as_str().unwrap().parse().unwrap();
    // Release 0.2.0 sent this marker, and then the row.
    send_marker_without_spelling(&cluster, "wages", id).await;
    cluster.send_transfer(&TransferRequest { id, ..build_transfer("sg:1:71", "sg:2:71", 1) }).await;

    let extended = format!("{ROW}sg:1:71,sg:2:71,10,JPY,,\n");
    assert_failure(&import(&extended, &["--label=wages", "--allow-new-rows"]), "another spelling");
    assert!(import(&extended, &["--label=w A g E s", "--allow-new-rows"]).status.success());
    assert_eq!(cluster.get_balances("sg:2:71").await, (11, 0));
}

#[tokio::test]
async fn marker_of_an_unfolded_label_is_found() {
    let cluster = start_funded_cluster().await;
    for (normalized, label) in
        [("außen", "AUSSEN"), ("μισθος", "ΜΙΣΘΟΣ"), ("wages\u{fe0f}", "Wages")]
    {
        send_marker_without_spelling(&cluster, normalized, Uuid::nil()).await;
        let output = run_import_on_new_machine(&cluster, ROW, &["--label", label, "--dry-run"]);
        assert_failure(&output, "another spelling");
    }
}

/// Release 0.2.0 hashed most invisible characters into a marker's id, and they cannot all be tried.
#[tokio::test]
#[should_panic(expected = "the label counts as new")]
async fn marker_of_an_unfolded_label_is_found_with_any_invisible_character() {
    let cluster = start_funded_cluster().await;
    send_marker_without_spelling(&cluster, "wa\u{e0101}ges", Uuid::nil()).await;
    let output = run_import_on_new_machine(&cluster, ROW, &["--label=wages", "--dry-run"]);
    assert!(!output.status.success(), "the label counts as new");
}
