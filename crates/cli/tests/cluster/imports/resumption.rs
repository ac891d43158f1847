//! `--resume` with a file whose references have changed since its import.

use std::{
    io::{BufRead, BufReader},
    process::{Output, Stdio},
};

use super::{
    HEADER, concurrency::import_after_wait, create_file, run_import_on_new_machine,
    start_funded_cluster,
};
use crate::support::{TestCluster, assert_failure, wait_until};

const BATCH_SIZE: u64 = zledger_client::api::MAX_BATCH_ITEMS as u64;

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
        (400, "1 1/2", "1.5"),
        (500, "-Rent", "#NAME?"),
        (600, "=1+1", "2"),
        (700, "2027-03-01", "1/3/2570"),
    ] {
        let fee = (1, &*format!("Fee {amount}"));
        assert_imported(&cluster, &[(amount, original), fee], &[]);
        // The second file has no unchanged row. No save changes plain text, so `Lease` alone is new.
        let files = [&[(amount, saved), fee, (2, "Added")][..], &[(amount, saved)]];
        for rows in &files[..if saved == "Lease" { 1 } else { 2 }] {
            let output = import_rows(&cluster, rows, &["--resume"]);
            assert_failure(&output, "line 2 equals transfer");
            assert_failure(&output, "--allow-new-rows");
        }
    }
    assert_eq!(cluster.get_balances("sg:2:1").await, (2807, 0));
    assert_imported(&cluster, &[(300, "Lease"), (1, "Fee 300")], &["--resume", "--allow-new-rows"]);
    assert_eq!(cluster.get_balances("sg:2:1").await, (3107, 0));
}

#[tokio::test]
async fn resumed_file_gains_a_payment_of_the_previous_month_only_on_request() {
    let cluster = start_funded_cluster().await;
    assert_imported(&cluster, &[(1, "Fee March"), (10, "Rent March")], &[]);
    assert_imported(&cluster, &[(1, "Fee April")], &[]);
    let extended = [(1, "Fee April"), (2, "Postage April"), (10, "Rent April")];
    assert_imported(&cluster, &extended[..2], &["--resume"]);
    assert_failure(&import_rows(&cluster, &extended, &["--resume"]), "line 4 equals transfer");
    assert_imported(&cluster, &extended, &["--resume", "--allow-new-rows"]);
    assert_imported(&cluster, &[(1, "Fee May"), (10, "Rent May")], &[]);
    assert_eq!(cluster.get_balances("sg:2:1").await, (35, 0));
}

#[tokio::test]
async fn new_files_with_recurring_amounts_are_paid_with_resume() {
    let cluster = start_funded_cluster().await;
    for references in [
        ["R12", "Rent March", "39999", "2027-03-01", "March 2027", "2027/3", "- Fee March"],
        ["R838", "Rent April", "40000", "2027-04-01", "April 2027", "2027/4", "- Fee April"],
        ["5f3a-R", "Rent May", "40001", "2027-01-03", "May 2027", "2027/100", "- Fee May"],
    ] {
        assert_imported(&cluster, &Vec::from_iter((1..).zip(references)), &["--resume"]);
    }
    assert_eq!(cluster.get_balances("sg:2:1").await, (84, 0));
}

#[tokio::test]
async fn resumed_file_is_refused_unless_its_references_prove_other_payments() {
    let cluster = start_funded_cluster().await;
    let pairs = [
        ("MAR2027", "Mar-27"),
        ("13/3/2027", "3/13/2027"),
        ("2027-03-01 10:30:45.678", "3/1/2027 10:30:46"),
        ("2027-03", "Thg3-27"),
        ("-Rent", "Err:509"),
        ("2027-03-01", "5/1/2027"),
        ("March 2027", "May-27"),
    ];
    for (amount, (original, saved)) in (1..).zip(pairs) {
        assert_imported(&cluster, &[(amount, original)], &[]);
        let output = import_rows(&cluster, &[(amount, saved)], &["--resume"]);
        assert!(!output.status.success(), "{original} is paid again as {saved}");
        assert_failure(&output, "line 2 equals transfer");
    }
    assert_eq!(cluster.get_balances("sg:2:1").await, (28, 0));
    // The last two pairs are different dates, which need no option.
    assert_imported(&cluster, &[(6, "5/1/2027"), (7, "May-27")], &[]);
    assert_eq!(cluster.get_balances("sg:2:1").await, (41, 0));
}

#[tokio::test]
async fn files_with_consecutive_references_of_16_digits_are_paid() {
    let cluster = start_funded_cluster().await;
    let import_range = |range: std::ops::Range<u64>, options| {
        let references = Vec::from_iter(range.map(|it| (2027 * 10_u64.pow(12) + it).to_string()));
        import_rows(&cluster, &Vec::from_iter(references.iter().map(|it| (1, &**it))), options)
    };
    for (range, options) in
        [(1..18, &[][..]), (18..32, &[]), (32..41, &["--resume"]), (41..50, &[])]
    {
        let output = import_range(range, options);
        assert!(output.status.success(), "{output:?}");
    }
    // Without an unrounded row in its file, 50 can be a rounded 49, and 60 a truncated 61.
    assert_failure(&import_range(50..51, &[]), "line 2 equals transfer");
    assert!(import_range(60..61, &[]).status.success());
    assert_failure(&import_range(61..64, &[]), "line 2 equals transfer");
    assert_eq!(cluster.get_balances("sg:2:1").await, (50, 0));
}

#[tokio::test]
async fn unchanged_file_does_not_pay_a_row_that_a_labeled_import_has_paid_in_another_notation() {
    let cluster = start_funded_cluster().await;
    let rows = format_two_batches("Fee", "1 1/2");
    let file = create_file(format!("{},deadline\n{rows}", HEADER.trim_end()));
    let path = file.path().to_str().unwrap();
    interrupt_import(&cluster, path).await;
    assert_imported(&cluster, &[(100, "1.5")], &["--label", "rest"]);
    let output = cluster.run_command(&["transfer", "import", path, "--resume"]);
    let balances = cluster.get_balances("sg:2:1").await;
    assert_eq!(balances, (BATCH_SIZE + 100, 0), "the row is paid twice");
    assert_failure(&output, "line 8194 equals transfer");
}

/// Runs an import of the file at `path` until it has paid its first batch and waits at a rate limit.
async fn interrupt_import(cluster: &TestCluster, path: &str) {
    cluster.run_text("admin limits set --bank 1 --writes-per-second 1 --write-burst 1000").await;
    let mut command = cluster.build_command(&["transfer", "import", path]);
    let mut child = command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(child.stderr.take().unwrap()).lines();
    assert!(lines.any(|line| line.unwrap().contains("waiting for")));
    child.kill().unwrap();
    child.wait().unwrap();
    cluster
        .run_text("admin limits set --bank 1 --writes-per-second 1000000 --write-burst 10000000")
        .await;
}

/// Returns a full batch of rows of 1 JPY with `prefix` in their references, and a row of 100 JPY.
fn format_two_batches(prefix: &str, last_reference: &str) -> String {
    let format_row = |number| format!("sg:1:1,sg:2:1,1,JPY,{prefix} {number},\n");
    String::from_iter((0..BATCH_SIZE).map(format_row))
        + &format!("sg:1:1,sg:2:1,100,JPY,{last_reference},\n")
}

#[tokio::test]
async fn unchanged_file_does_not_pay_a_row_that_its_edited_copy_has_paid() {
    let cluster = start_funded_cluster().await;
    let rows = format_two_batches("Fee", "Rent");
    let file = create_file(format!("{},deadline\n{rows}", HEADER.trim_end()));
    let path = file.path().to_str().unwrap();
    interrupt_import(&cluster, path).await;
    assert_eq!(cluster.get_balances("sg:2:1").await, (BATCH_SIZE, 0));
    let copy = format_two_batches("Fee", "Lease");
    import_after_wait(&cluster, &copy, "--resume --abandon-unfinished").await;
    // The first run continues by itself.
    for options in [&[][..], &["--resume"]] {
        let output = cluster.run_command(&[&["transfer", "import", path], options].concat());
        let balances = cluster.get_balances("sg:2:1").await;
        assert_eq!(balances, (BATCH_SIZE + 100, 0), "the row is paid twice");
        assert_failure(&output, "line 8194 equals transfer");
    }
}

#[tokio::test]
async fn edited_rows_of_the_first_run_of_a_continued_import_are_not_paid_again() {
    let cluster = start_funded_cluster().await;
    cluster.open_account("sg:1:2", 1000).await;
    let import_other_file = |number: u64| {
        let row = format!("sg:1:2,sg:1:1,{number},JPY,,\n");
        assert!(run_import_on_new_machine(&cluster, &row, &[]).status.success());
    };
    let rows = format_two_batches("Rent", "Fee");
    let file = create_file(format!("{},deadline\n{rows}", HEADER.trim_end()));
    let path = file.path().to_str().unwrap();
    interrupt_import(&cluster, path).await;
    // The latest 16 reservations then have only the second run.
    (1..=14).for_each(import_other_file);
    assert!(cluster.run_command(&["transfer", "import", path]).status.success());
    import_other_file(15);
    let output =
        run_import_on_new_machine(&cluster, &format_two_batches("Lease", "Fee"), &["--resume"]);
    let balances = cluster.get_balances("sg:2:1").await;
    assert_eq!(balances, (BATCH_SIZE + 100, 0), "the row is paid twice");
    assert_failure(&output, "line 2 equals transfer");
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
    let mut child = command.stdout(Stdio::piped()).spawn().unwrap();
    wait_until("a batch has settled", async || cluster.get_balances("sg:2:1").await.0 > 1).await;
    child.kill().unwrap();
    child.wait().unwrap();
    cluster.run_text("transfer send sg:1:1 sg:2:1 1 JPY").await;

    let output = run_import_on_new_machine(&cluster, &rows, &["--resume"]);
    assert_eq!(String::from_utf8_lossy(&output.stderr), format!("Rows: {ROW_COUNT} settled\n"));
    assert_eq!(cluster.get_balances("sg:2:1").await, (ROW_COUNT + 2, 0));
}

#[tokio::test]
async fn file_whose_references_all_changed_is_not_paid_again_without_resume() {
    let cluster = start_funded_cluster().await;
    for (amount, original, saved, next) in [
        (1, "1234567890123456", "1234567890123450", "1234567890123457"),
        (10, "2027-03-01 10:30", "3/1/2027 10:30", "4/1/2027 10:30"),
        (100, "2027-03-01", "Monday, March 1, 2027", "Thursday, April 1, 2027"),
        (1000, "January 2027", "ene-27", "feb-27"),
        (2, "Mar 2027", "maalis.27", "Nov 2027"),
    ] {
        assert_imported(&cluster, &[(amount, original)], &[]);
        assert_failure(&import_rows(&cluster, &[(amount, saved)], &[]), "line 2 equals transfer");
        assert_imported(&cluster, &[(amount, next)], &[]);
    }
    assert_eq!(cluster.get_balances("sg:2:1").await, (2226, 0));
}

/// A known issue: the file equals one of further payments.
#[tokio::test]
#[should_panic(expected = "the row is paid twice")]
async fn file_whose_references_were_all_rewritten_is_not_paid_again_without_resume() {
    let cluster = start_funded_cluster().await;
    assert_imported(&cluster, &[(100, "Rent")], &[]);
    import_rows(&cluster, &[(100, "Lease")], &[]);
    assert_eq!(cluster.get_balances("sg:2:1").await, (100, 0), "the row is paid twice");
}

/// A known issue: `--resume` also accepts a file of further payments, which this one equals.
#[tokio::test]
#[should_panic(expected = "the row is paid twice")]
async fn file_whose_references_were_all_rewritten_is_not_paid_again_with_resume() {
    let cluster = start_funded_cluster().await;
    assert_imported(&cluster, &[(100, "Rent")], &[]);
    import_rows(&cluster, &[(100, "Lease")], &["--resume"]);
    assert_eq!(cluster.get_balances("sg:2:1").await, (100, 0), "the row is paid twice");
}

#[tokio::test]
async fn changed_row_is_not_paid_again_if_only_later_rows_are_unchanged() {
    for (original, saved) in [("1234567890123456", "1234567890123450"), ("Rent", "Lease")] {
        let cluster = start_funded_cluster().await;
        let (original, saved) = ((100, original), (100, saved));
        assert_imported(&cluster, &[(10, "Rent March")], &[]);
        assert_imported(&cluster, &[original], &[]);
        assert_imported(&cluster, &[original, (1, "Fee")], &["--resume", "--allow-new-rows"]);
        let output = import_rows(&cluster, &[saved, (1, "Fee")], &["--resume"]);
        assert_eq!(cluster.get_balances("sg:2:1").await, (111, 0), "the row is paid twice");
        assert_failure(&output, "line 2 equals transfer");
    }
}

#[tokio::test]
async fn changed_row_of_an_older_file_is_not_paid_again() {
    let cluster = start_funded_cluster().await;
    let pairs = [(100, "1234567890123456", "1234567890123450"), (200, "Rent", "Lease")];
    assert_imported(&cluster, &pairs.map(|(amount, original, _)| (amount, original)), &[]);
    assert_imported(&cluster, &[(1, "Fee")], &[]);
    for (amount, _, changed) in pairs {
        for options in [&[][..], &["--resume"]] {
            let output = import_rows(&cluster, &[(amount, changed), (1, "Fee")], options);
            assert_eq!(cluster.get_balances("sg:2:1").await, (301, 0), "the row is paid twice");
            assert_failure(&output, "nothing was sent");
        }
    }
}

#[tokio::test]
async fn rounded_copy_with_an_unrounded_row_is_not_paid_again() {
    let (first, second, third) = ("202703010000000001", "202703010000000002", "202703010000000003");
    let rounded = "202703010000000000";
    let exact_rows = [(100, first), (200, second)];
    let rounded_rows = [(100, rounded), (200, rounded), (1, third)];
    let orders = [(&exact_rows[..], &rounded_rows[..], 300), (&rounded_rows, &exact_rows, 301)];
    for (paid_rows, copied_rows, expected) in orders {
        let cluster = start_funded_cluster().await;
        assert_imported(&cluster, paid_rows, &[]);
        import_rows(&cluster, copied_rows, &[]);
        assert_eq!(cluster.get_balances("sg:2:1").await, (expected, 0), "the rows are paid twice");
    }
}

/// A known issue: a number counts as exact if it is unique and has an unrounded neighbor.
#[tokio::test]
#[should_panic(expected = "the row is paid twice")]
async fn only_rounded_row_beside_an_unrounded_one_is_not_paid_again() {
    let cluster = start_funded_cluster().await;
    assert_imported(&cluster, &[(100, "202703010000000001")], &[]);
    import_rows(&cluster, &[(100, "202703010000000000"), (1, "202703010000000003")], &[]);
    assert_eq!(cluster.get_balances("sg:2:1").await, (100, 0), "the row is paid twice");
}

/// A known issue: both references count as different values of one notation.
#[tokio::test]
#[should_panic(expected = "the row is paid twice")]
async fn reduced_fraction_is_not_paid_again_with_resume() {
    let cluster = start_funded_cluster().await;
    assert_imported(&cluster, &[(100, "2027 3/12")], &[]);
    import_rows(&cluster, &[(100, "2027 1/4")], &["--resume"]);
    assert_eq!(cluster.get_balances("sg:2:1").await, (100, 0), "the row is paid twice");
}

/// A known issue: the references do not count as values of one notation.
#[tokio::test]
#[should_panic(expected = "the next period is refused")]
async fn next_date_range_is_paid_with_resume() {
    let cluster = start_funded_cluster().await;
    assert_imported(&cluster, &[(100, "15 Jan - 15 Feb 2027")], &[]);
    let output = import_rows(&cluster, &[(100, "15 Feb - 15 Mar 2027")], &["--resume"]);
    assert!(output.status.success(), "the next period is refused: {output:?}");
}
