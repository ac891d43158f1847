//! Files that releases 0.1.0 to 0.3.0 imported.

use std::collections::BTreeMap;

use serde_json::json;
use sha2::{Digest, Sha256};
use zledger_client::api::{AccountId, TransferRequest, Uuid};

use super::{HEADER, assert_imported, import_rows, list_members, run_import, start_funded_cluster};
use crate::compatibility::start_set;
use crate::support::{TestCluster, assert_failure, build_transfer};

/// What each released binary sent for the five files below, in their order. Never regenerate it.
const RELEASED_REQUESTS: &str = include_str!("released_requests.json");
/// The label and the rows of each file.
const LABELED_FILES: [(&str, &str); 2] = [
    ("Payroll March", "sg:1:71,sg:2:71,1,JPY,Salary\nsg:1:71,sg:2:71,2,JPY,\n"),
    ("spaced", "sg:1:71, sg:2:71, 10, JPY, Invoice 17\nsg:1:71, sg:2:71, 20, JPY, \"Rent\"\n"),
];
const UNLABELED_FILES: [&str; 2] = [
    "sg:1:71,sg:2:71,100,JPY,Fee\nsg:1:71,sg:2:71,200,JPY,\n",
    "sg:1:71, sg:2:71, 1000, JPY, \"Lease\"\n",
];
const ROW_WITH_ID: &str =
    "0c9f6d1e-5a53-4b0a-9d55-1f2e3d4c5b6a, sg:1:71, sg:2:71, 10000, JPY, Bonus\n";
const PAID_AMOUNT: u64 = 11_333;

const ROW: &str = "sg:1:71,sg:2:71,1,JPY,,\n";
const EDITED_ROW: &str = "sg:1:71,sg:2:71,1,JPY,edited,\n";

/// Pays [`ROW`] with the id that every release derives from `label`, and sends no marker.
async fn pay_row_without_marker(cluster: &TestCluster, label: &str) {
    cluster.open_account("sg:1:71", 100).await;
    cluster.open_account("sg:2:71", 0).await;
    let output = import_rows(cluster, ROW, &["--label", label, "--dry-run", "--json"]);
    let id = list_members(&output, "id")[0].as_str().unwrap().parse().unwrap();
    cluster.send_transfer(&TransferRequest { id, ..build_transfer("sg:1:71", "sg:2:71", 1) }).await;
}

/// Sends the marker of release 0.2.0 for a file whose only row has `row_id`.
async fn send_marker_without_spelling(cluster: &TestCluster, normalized_label: &str, row_id: Uuid) {
    send_file_marker(cluster, (normalized_label, 0), vec![row_id], "").await;
}

/// Sends the marker of a label's file with `number` and `row_ids`. Its note ends with `suffix`.
async fn send_file_marker(
    cluster: &TestCluster,
    (normalized_label, number): (&str, u64),
    mut row_ids: Vec<Uuid>,
    suffix: &str,
) {
    let hasher = Sha256::new_with_prefix("zledger import label 1");
    let digest =
        hasher.chain_update(number.to_le_bytes()).chain_update(normalized_label).finalize();
    row_ids.sort();
    let file_digest =
        Sha256::digest(Vec::from_iter(row_ids.into_iter().flat_map(Uuid::into_bytes)));
    let file_digest = hex::encode(&file_digest[..16]);
    let marker = TransferRequest {
        id: Uuid::new_v8(*digest.first_chunk().unwrap()),
        reference: Some(format!(
            "zledger import marker, not a payment; file {file_digest}{suffix}"
        )),
        ..build_transfer("sg:1:99999999999998", "sg:1:99999999999999", 1)
    };
    cluster.send_transfer(&marker).await;
}

/// Opens the fixture of `release`, and repeats those of its imports' requests that `is_sent` accepts.
async fn start_after_imports(release: &str, is_sent: fn(&TransferRequest) -> bool) -> TestCluster {
    let cluster = start_set(release, |_| ()).await;
    cluster.open_account("sg:1:71", 100_000).await;
    cluster.open_account("sg:2:71", 0).await;
    send_released_requests(&cluster, release, is_sent).await;
    cluster
}

async fn send_released_requests(
    cluster: &TestCluster,
    release: &str,
    is_sent: fn(&TransferRequest) -> bool,
) {
    let requests: BTreeMap<&str, Vec<TransferRequest>> =
        serde_json::from_str(RELEASED_REQUESTS).unwrap();
    for request in requests[release].iter().filter(|request| is_sent(request)) {
        cluster.send_transfer(request).await;
    }
}

#[tokio::test]
async fn imports_of_release_0_1_0_are_not_paid_again() {
    check_resent_imports("0.1.0").await;
}

#[tokio::test]
async fn imports_of_release_0_2_0_are_not_paid_again() {
    check_resent_imports("0.2.0").await;
}

#[tokio::test]
async fn imports_of_release_0_3_0_are_not_paid_again() {
    check_resent_imports("0.3.0").await;
}

async fn check_resent_imports(release: &str) {
    let cluster = start_after_imports(release, |_| true).await;
    let import = |rows: &str, options: &[&str]| {
        run_import(&cluster, "transfer", format!("{HEADER}{rows}"), options)
    };
    let remove_spaces = |rows: &str| rows.replace(", ", ",");
    // The search of the history ends at the first import of this release.
    assert_imported(&cluster, "sg:1:71,sg:2:71,5,JPY,New,\n", &["--label=first"]);
    for (label, rows) in LABELED_FILES {
        let output = import(rows, &["--label", label, "--json"]);
        assert_eq!(list_members(&output, "status"), json!(["settled", "settled"]));
        for rows in [rows, &remove_spaces(rows)] {
            assert_failure(&import(rows, &["--label=new"]), "a release before 0.4.0 may have");
            assert_failure(&import(rows, &["--label", &label.to_uppercase()]), "spell");
        }
        let changed = rows.replace("JPY,", "JPY,a").replace('"', "");
        assert_failure(&import(&changed, &["--label", label]), "was used before");
        let changed = rows.replacen("JPY,", "JPY,a", 1);
        assert_failure(&import(&changed, &["--label", label, "--allow-new-rows"]), "only adds");
    }
    for rows in UNLABELED_FILES {
        assert_failure(&import(rows, &[]), "needs a --label");
        let options = ["--label=new", "--search-days=0"];
        assert_failure(&import(rows, &options), "were paid by an import without a label");
        assert_failure(&import(&remove_spaces(rows), &["--label=new"]), "pass --repeat");
    }
    let output = run_import(&cluster, "transfer", format!("id,{HEADER}{ROW_WITH_ID}"), &["--json"]);
    assert_eq!(list_members(&output, "status"), json!(["settled"]));
    assert_eq!(cluster.get_balances("sg:2:71").await, (PAID_AMOUNT + 5, 0));

    for (label, rows) in LABELED_FILES {
        let extended = format!("{rows}sg:1:71,sg:2:71,7,JPY,{label}\n");
        assert!(import(&extended, &["--label", label, "--allow-new-rows"]).status.success());
    }
    assert!(import(UNLABELED_FILES[0], &["--label=new", "--repeat"]).status.success());
    // A row of this release is no reason to refuse another file.
    let rows = "sg:1:71,sg:2:71,5,JPY,New,\nsg:1:71,sg:2:71,6,JPY,New,\n";
    assert_imported(&cluster, rows, &["--label=second"]);
    assert_eq!(cluster.get_balances("sg:2:71").await, (PAID_AMOUNT + 5 + 14 + 300 + 11, 0));
}

#[tokio::test]
async fn imports_of_earlier_releases_are_found_after_the_first_import_of_this_one() {
    for release in ["0.1.0", "0.2.0", "0.3.0"] {
        let cluster = start_after_imports(release, |_| false).await;
        let (rent, options) = ("sg:1:71,sg:2:71,5,JPY,Rent,\n".repeat(2), "--allow-identical-rows");
        assert_imported(&cluster, &rent, &["--label=January", options]);
        assert_imported(&cluster, &rent, &["--label=February", "--repeat", options]);
        send_released_requests(&cluster, release, |_| true).await;
        for (_, rows) in LABELED_FILES {
            let output =
                run_import(&cluster, "transfer", format!("{HEADER}{rows}"), &["--label=new"]);
            assert_failure(&output, "a release before 0.4.0 may have");
        }
        // The search now reads the rows of this release too, which are no reason to refuse.
        let rows = format!("{rent}sg:1:71,sg:2:71,6,JPY,Fee,\n");
        assert_imported(&cluster, &rows, &["--label=March", options]);
        assert_eq!(cluster.get_balances("sg:2:71").await, (PAID_AMOUNT + 36, 0), "{release}");
    }
}

/// Imports [`ROW`], adds a row to its label as `release` does, and imports both under another label.
async fn check_rows_added_by_release(release: &str) {
    let cluster = start_after_imports(release, |_| false).await;
    assert_imported(&cluster, ROW, &["--label=march"]);
    let rows = format!("{ROW}sg:1:71,sg:2:71,10,JPY,,\n");
    let options = ["--label=march", "--allow-new-rows", "--dry-run", "--json"];
    let ids = list_members(&import_rows(&cluster, &rows, &options), "id");
    let ids: Vec<Uuid> = serde_json::from_value(ids).unwrap();
    let spelling = format!("; label {}", hex::encode(&Sha256::digest("march")[..16]));
    match release {
        "0.1.0" => {}
        "0.2.0" => send_file_marker(&cluster, ("march", 1), ids.clone(), "").await,
        _ => send_file_marker(&cluster, ("march", 1), ids.clone(), &spelling).await,
    }
    let added_row = TransferRequest { id: ids[1], ..build_transfer("sg:1:71", "sg:2:71", 10) };
    cluster.send_transfer(&added_row).await;

    let output = import_rows(&cluster, &rows, &["--label=new"]);
    assert_eq!(cluster.get_balances("sg:2:71").await, (11, 0), "the file is paid again");
    assert_failure(&output, "line 3 has the accounts");
    // The row that this release has paid is no reason to refuse another file.
    assert_imported(&cluster, &format!("{ROW}sg:1:71,sg:2:71,100,JPY,,\n"), &["--label=april"]);
}

#[tokio::test]
async fn rows_that_an_earlier_release_added_to_a_label_are_not_paid_again() {
    for release in ["0.2.0", "0.3.0"] {
        check_rows_added_by_release(release).await;
    }
}

/// A known issue: release 0.1.0 sends no marker, so its rows seem to be of the label's marked file.
#[tokio::test]
#[should_panic(expected = "the file is paid again")]
async fn rows_that_release_0_1_0_added_to_a_label_are_not_paid_again() {
    check_rows_added_by_release("0.1.0").await;
}

#[tokio::test]
async fn interrupted_imports_of_release_0_3_0_are_finished() {
    let cluster =
        start_after_imports("0.3.0", |it| !["2", "20", "200"].contains(&&*it.amount)).await;
    let import = |rows: &str, options: &[&str]| {
        run_import(&cluster, "transfer", format!("{HEADER}{rows}"), options)
    };
    for (label, rows) in LABELED_FILES {
        assert!(import(rows, &["--label", label]).status.success());
    }
    let output = import(UNLABELED_FILES[0], &["--label=rest", "--json"]);
    assert_failure(&output, "1 of 2 rows, from line 2 on");
    assert_eq!(list_members(&output, "status"), json!(["already_imported", "not_sent"]));
    let (_, rest) = UNLABELED_FILES[0].split_once('\n').unwrap();
    assert!(import(rest, &["--label=rest"]).status.success());
    assert_eq!(cluster.get_balances("sg:2:71").await, (PAID_AMOUNT, 0));
}

#[tokio::test]
async fn import_of_release_0_3_0_is_finished_although_no_untrimmed_row_was_sent() {
    let cluster = start_after_imports("0.3.0", |it| !["10", "20"].contains(&&*it.amount)).await;
    let (label, rows) = LABELED_FILES[1];
    for _ in 0..2 {
        let output =
            run_import(&cluster, "transfer", format!("{HEADER}{rows}"), &["--label", label]);
        assert!(output.status.success(), "{output:?}");
        assert_eq!(cluster.get_balances("sg:2:71").await, (PAID_AMOUNT, 0));
    }
}

#[tokio::test]
async fn search_reads_each_page_of_each_payer_or_refuses() {
    let cluster = start_set("0.3.0", |_| ()).await;
    let payers: Vec<_> = (5000..5300).map(|number| AccountId::new("sg", 1_u16, number)).collect();
    cluster.open_accounts(&payers, 100).await;
    cluster.open_account("sg:1:71", 20_000).await;
    cluster.open_account("sg:2:72", 0).await;
    // More than a page of the payer's statement precedes the row.
    let earlier = (0..20_000)
        .map(|it| format!("{},sg:1:71,sg:2:72,1,JPY,\n", Uuid::from_u128(it + 1_000_000)));
    let csv = format!("id,{HEADER}{}", String::from_iter(earlier));
    assert!(run_import(&cluster, "transfer", csv, &[]).status.success());
    pay_row_without_marker(&cluster, "old").await;
    // The search reads the statements of few payers, and the feed for many.
    for payer_count in [20, payers.len()] {
        let rows = payers[..payer_count].iter().map(|it| format!("{it},sg:2:71,1,JPY,,\n"));
        let rows = String::from_iter(rows) + ROW;
        let expected = format!("line {} has the accounts", payer_count + 2);
        assert_failure(&import_rows(&cluster, &rows, &["--label=new"]), &expected);
    }
    let limited = ["--label=new", "--max-search-entries=10000"];
    assert_failure(&import_rows(&cluster, ROW, &limited), "bank 1 has more than 10000 entries");
    let output = import_rows(&cluster, ROW, &["--label=new", "--search-days=1"]);
    assert_failure(&output, "line 2 has the accounts");
    assert_eq!(cluster.get_balances("sg:2:71").await, (1, 0));
    assert_imported(&cluster, ROW, &[&limited[..], &["--search-days=0"]].concat());
    assert_eq!(cluster.get_balances("sg:2:71").await, (2, 0));
}

#[tokio::test]
async fn label_that_was_used_without_a_marker_is_found() {
    let cluster = start_set("0.1.0", |_| ()).await;
    for (account, balance) in [("sg:1:71", 100), ("sg:1:72", 100), ("sg:2:71", 0)] {
        cluster.open_account(account, balance).await;
    }
    let rows = "sg:1:71,sg:2:71,1,JPY,a,2999-01-01T00:00Z\nsg:1:71,sg:2:71,10,JPY,b,\n";
    // Release 0.1.0 sent the same ids, and nothing else. Here it stops after the first row.
    let output = import_rows(&cluster, rows, &["--label=old", "--dry-run", "--json"]);
    let id = list_members(&output, "id")[0].as_str().unwrap().to_owned();
    let send = "transfer send sg:1:71 sg:2:71 1 JPY --reference a --deadline 2999-01-01T00:00Z";
    cluster.run_text(&format!("{send} --id {id}")).await;

    for rows in [rows, &rows.replace("2999", "2998"), &rows.replace("sg:1:71", "sg:1:72")] {
        assert_failure(&import_rows(&cluster, rows, &["--label=old"]), "was used before");
    }
    let output = import_rows(&cluster, rows, &["--label=old", "--allow-new-rows"]);
    assert!(output.status.success(), "{output:?}");
    assert_eq!(cluster.get_balances("sg:2:71").await, (11, 0));
}

#[tokio::test]
async fn label_without_a_marker_is_found_in_another_spelling_and_region() {
    let cluster = start_set("0.1.0", |_| ()).await;
    pay_row_without_marker(&cluster, "Payroll March").await;
    let import = |rows: &str, options: &[&str]| import_rows(&cluster, rows, options);
    for options in [&["--label=payroll march"][..], &["--label=PAYROLL MARCH ", "--allow-new-rows"]]
    {
        assert_failure(&import(ROW, options), "another spelling");
    }
    let moved = ROW.replace("sg:1:", "fra:1:");
    assert_failure(&import(&moved, &["--label=Payroll March"]), "was used before");
    assert_failure(&import(ROW, &["--label=Payroll April"]), "pass --repeat");
    assert_eq!(cluster.get_balances("sg:2:71").await, (1, 0));
    assert!(import(ROW, &["--label=Payroll April", "--repeat"]).status.success());
    assert_eq!(cluster.get_balances("sg:2:71").await, (2, 0));
}

#[tokio::test]
async fn label_without_a_marker_is_found_in_any_spelling() {
    let cluster = start_set("0.1.0", |_| ()).await;
    pay_row_without_marker(&cluster, "p a y r o l l").await;
    assert_failure(&import_rows(&cluster, ROW, &["--label=payroll"]), "another spelling");
    assert_eq!(cluster.get_balances("sg:2:71").await, (1, 0));
}

#[tokio::test]
async fn edited_file_is_refused_under_another_spelling_of_a_label_without_a_marker() {
    let cluster = start_set("0.1.0", |_| ()).await;
    pay_row_without_marker(&cluster, "Payroll March").await;
    for row in [EDITED_ROW, &EDITED_ROW.replace(",1,", ",2,")] {
        for label in ["payroll march", "PAYROLL  MARCH ", "Payroll\u{a0}March"] {
            assert_failure(&import_rows(&cluster, row, &["--label", label]), "another spelling");
        }
    }
    assert_eq!(cluster.get_balances("sg:2:71").await, (1, 0));
    assert_imported(&cluster, EDITED_ROW, &["--label=Payroll April"]);
}

/// An old record: release 0.1.0 recorded only hashes of a label, and no list has all its spellings.
#[tokio::test]
#[should_panic(expected = "the edited row is paid again")]
async fn edited_file_is_refused_under_any_spelling_of_a_label_without_a_marker() {
    let cluster = start_set("0.1.0", |_| ()).await;
    pay_row_without_marker(&cluster, "p a y r o l l").await;
    import_rows(&cluster, EDITED_ROW, &["--label=payroll"]);
    assert_eq!(cluster.get_balances("sg:2:71").await, (1, 0), "the edited row is paid again");
}

/// An old record: release 0.2.0 hashed most invisible characters into a marker's id.
#[tokio::test]
#[should_panic(expected = "the edited row is paid again")]
async fn edited_file_is_refused_under_an_unfolded_label_with_any_invisible_character() {
    let cluster = start_set("0.2.0", |_| ()).await;
    pay_row_without_marker(&cluster, "wa\u{e0101}ges").await;
    send_marker_without_spelling(&cluster, "wa\u{e0101}ges", Uuid::nil()).await;
    import_rows(&cluster, EDITED_ROW, &["--label=wages"]);
    assert_eq!(cluster.get_balances("sg:2:71").await, (1, 0), "the edited row is paid again");
}

#[tokio::test]
async fn spelling_is_checked_although_the_marker_lacks_it() {
    let cluster = start_funded_cluster().await;
    cluster.open_account("sg:1:71", 100).await;
    cluster.open_account("sg:2:71", 0).await;
    let import = |rows: &str, options: &[&str]| import_rows(&cluster, rows, options);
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
        let output = import_rows(&cluster, ROW, &["--label", label, "--dry-run"]);
        assert_failure(&output, "another spelling");
    }
}

/// Release 0.2.0 hashed most invisible characters into a marker's id, so only the rows show the label.
#[tokio::test]
async fn rows_of_an_unfolded_label_are_found_with_any_invisible_character() {
    let cluster = start_set("0.2.0", |_| ()).await;
    pay_row_without_marker(&cluster, "wa\u{e0101}ges").await;
    send_marker_without_spelling(&cluster, "wa\u{e0101}ges", Uuid::nil()).await;
    assert_failure(&import_rows(&cluster, ROW, &["--label=wages"]), "another spelling");
    assert_eq!(cluster.get_balances("sg:2:71").await, (1, 0));
}
