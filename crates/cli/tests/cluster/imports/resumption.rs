//! `--resume` with a file whose references have changed since its import.

use std::process::Output;

use super::{HEADER, create_file, run_import_on_new_machine, start_funded_cluster};
use crate::support::{TestCluster, assert_failure, wait_until};

/// Imports one row for each amount and reference.
fn import_rows(cluster: &TestCluster, rows: &[(u64, &str)], options: &[&str]) -> Output {
    let format_row = |(amount, reference): &(u64, &str)| {
        format!("sg:1:1,sg:2:1,{amount},JPY,\"{reference}\",\n")
    };
    run_import_on_new_machine(cluster, &rows.iter().map(format_row).collect::<String>(), options)
}

fn assert_imported(cluster: &TestCluster, rows: &[(u64, &str)], options: &[&str]) {
    let output = import_rows(cluster, rows, options);
    assert!(output.status.success(), "{output:?}");
}

#[tokio::test]
async fn resumed_row_is_not_paid_again_whatever_its_reference_became() {
    let cluster = start_funded_cluster().await;
    for (amount, original, saved) in [
        (100, "2027-03-01 10:30", "3/1/2027 10:30"),
        (200, "1234567890123456", "1234567890123450"),
        (300, "Rent", "Lease"),
    ] {
        let fee = (1, &*format!("Fee {amount}"));
        assert_imported(&cluster, &[(amount, original), fee], &[]);
        // The second file has no unchanged row that identifies its import.
        for rows in [&[(amount, saved), fee, (2, "Added")][..], &[(amount, saved)]] {
            let output = import_rows(&cluster, rows, &["--resume"]);
            assert_failure(&output, "line 2 equals transfer");
            assert_failure(&output, "--allow-new-rows");
        }
    }
    assert_eq!(cluster.get_balances("sg:2:1").await, (603, 0));
    assert_imported(&cluster, &[(300, "Lease"), (1, "Fee 300")], &["--resume", "--allow-new-rows"]);
    assert_eq!(cluster.get_balances("sg:2:1").await, (903, 0));
}

#[tokio::test]
async fn resumed_file_can_gain_a_payment_of_the_previous_month() {
    let cluster = start_funded_cluster().await;
    assert_imported(&cluster, &[(1, "Fee March"), (10, "Rent March")], &[]);
    assert_imported(&cluster, &[(1, "Fee April")], &[]);
    let extended = [(1, "Fee April"), (10, "Rent April"), (1, "Postage April")];
    assert_imported(&cluster, &extended, &["--resume"]);
    assert_imported(&cluster, &[(1, "Fee May"), (10, "Rent May")], &[]);
    assert_eq!(cluster.get_balances("sg:2:1").await, (34, 0));
}

#[tokio::test]
async fn killed_monthly_import_is_resumed_on_another_machine() {
    const ROW_COUNT: u64 = 30_000;
    let cluster = start_funded_cluster().await;
    assert_imported(&cluster, &[(1, "March")], &[]);
    let format_row = |number| format!("sg:1:1,sg:2:1,1,JPY,April {number},\n");
    let rows: String = (0..ROW_COUNT).map(format_row).collect();
    let file = create_file(format!("{},deadline\n{rows}", HEADER.trim_end()));
    let mut command = cluster.build_command(&["transfer", "import", file.path().to_str().unwrap()]);
    let mut child = command.stdout(std::process::Stdio::piped()).spawn().unwrap();
    wait_until("a batch has settled", async || cluster.get_balances("sg:2:1").await.0 > 1).await;
    child.kill().unwrap();
    child.wait().unwrap();
    cluster.run_text("transfer send sg:1:1 sg:2:1 1 JPY").await;

    let output = run_import_on_new_machine(&cluster, &rows, &["--resume"]);
    assert_eq!(String::from_utf8_lossy(&output.stderr), format!("Rows: {ROW_COUNT} settled\n"));
    assert_eq!(cluster.get_balances("sg:2:1").await, (ROW_COUNT + 2, 0));
}

/// A known issue: the file equals one of further payments.
#[tokio::test]
#[should_panic(expected = "the row is paid twice")]
async fn file_whose_references_all_changed_is_not_paid_again_without_resume() {
    let cluster = start_funded_cluster().await;
    assert_imported(&cluster, &[(100, "1234567890123456")], &[]);
    import_rows(&cluster, &[(100, "1234567890123450")], &[]);
    assert_eq!(cluster.get_balances("sg:2:1").await, (100, 0), "the row is paid twice");
}

#[tokio::test]
async fn changed_row_is_not_paid_again_if_only_later_rows_are_unchanged() {
    let cluster = start_funded_cluster().await;
    let (original, saved) = ((100, "1234567890123456"), (100, "1234567890123450"));
    assert_imported(&cluster, &[(10, "Rent March")], &[]);
    assert_imported(&cluster, &[original], &[]);
    assert_imported(&cluster, &[original, (1, "Fee")], &["--resume", "--allow-new-rows"]);
    import_rows(&cluster, &[saved, (1, "Fee")], &["--resume"]);
    assert_eq!(cluster.get_balances("sg:2:1").await, (111, 0), "the row is paid twice");
    assert_imported(&cluster, &[(1, "Fee"), (10, "Rent April")], &["--resume"]);
}

/// A known issue: the changed row equals a further payment that was added to the second file.
#[tokio::test]
#[should_panic(expected = "the row is paid twice")]
async fn changed_row_of_an_older_file_is_not_paid_again() {
    let cluster = start_funded_cluster().await;
    assert_imported(&cluster, &[(100, "1234567890123456")], &[]);
    assert_imported(&cluster, &[(1, "Fee")], &[]);
    import_rows(&cluster, &[(100, "1234567890123450"), (1, "Fee")], &["--resume"]);
    assert_eq!(cluster.get_balances("sg:2:1").await, (101, 0), "the row is paid twice");
}
