//! `account import` and `transfer import`, on files as spreadsheets save them.

mod completeness;
mod concurrency;
mod earlier_releases;
mod labels;
mod readmission;

use std::process::{Command, Output, Stdio};

use serde_json::{Value, json};
use tempfile::NamedTempFile;
use zledger_client::api::Uuid;

use crate::support::{BINARY, TestCluster, assert_failure, wait_until};

const HEADER: &str = "debit_account,credit_account,amount,currency,reference\n";
const LABEL: &str = "--label=test";

fn create_file(contents: impl AsRef<[u8]>) -> NamedTempFile {
    let file = NamedTempFile::new().unwrap();
    std::fs::write(&file, contents).unwrap();
    file
}

fn run_import(
    cluster: &TestCluster,
    noun: &str,
    csv: impl AsRef<[u8]>,
    options: &[&str],
) -> Output {
    let file = create_file(csv);
    cluster.run_command(&[&[noun, "import", file.path().to_str().unwrap()], options].concat())
}

/// Returns one member of each row of a `--json` report.
fn list_members(output: &Output, name: &str) -> Value {
    let report: Value =
        serde_json::from_slice(&output.stdout).unwrap_or_else(|_| panic!("{output:?}"));
    report["results"].as_array().unwrap().iter().map(|row| row[name].clone()).collect()
}

async fn start_funded_cluster() -> TestCluster {
    let cluster = TestCluster::start(&["sg"], 1).await;
    cluster.open_account("sg:1:1", 1_000_000).await;
    cluster.open_account("sg:2:1", 0).await;
    cluster
}

#[tokio::test]
async fn spreadsheet_file_is_the_same_import_as_a_clean_one() {
    let cluster = TestCluster::start(&["sg", "fra"], 1).await;
    let accounts =
        "Accounts\r\nAccount;Currency;Owner\r\nsg:1:1;eur;A\r\nsg:2:1;EUR;B\r\nfra:3:1;EUR;C";
    assert_failure(&run_import(&cluster, "account", accounts, &[]), "--ignore-column \"Owner\"");
    for _ in 0..2 {
        let output =
            run_import(&cluster, "account", accounts, &["--ignore-column=owner", "--json"]);
        assert_eq!(list_members(&output, "status"), json!(["settled", "settled", "settled"]));
    }
    assert!(cluster.run_command(&["account", "issue", "sg:1:1", "5000", "EUR"]).status.success());
    cluster.controller.cut(None, false).await.unwrap();

    let clean = format!(
        "{HEADER}sg:1:1,sg:2:1,1234.50,EUR,=1+1\nsg:1:1,fra:3:1,1000,EUR,M\u{fc}ller\n\
         sg:1:1,sg:2:1,9999,EUR,\n"
    );
    let receipts = create_file("");
    let receipt_path = receipts.path().to_str().unwrap();
    let first =
        run_import(&cluster, "transfer", clean, &[LABEL, "--json", "--receipts", receipt_path]);
    assert_eq!(list_members(&first, "status"), json!(["settled", "held", "rejected"]));
    assert_failure(&first, "the first is on line 4");
    let trust_root = cluster.get_directory().join("trust-root.json");
    let mut verifier = Command::new(BINARY);
    verifier.args(["audit", "verify-receipt", receipt_path, "--trust-root"]).arg(trust_root);
    let verdict = String::from_utf8(verifier.output().unwrap().stdout).unwrap();
    assert!(verdict.contains("verified results: 3"), "{verdict}");

    let saved = "sep=;\r\nPayments, March;;;;\r\n;;;;\r\n\
        Debit Account;Credit Account;AMOUNT;Currency;Reference\r\n\
        sg:1:1;sg:2:1;1.234,5;EUR;\"=1+1\"\r\n;;;;\r\nsg:1:1;fra:3:1;1.000;EUR;M\u{fc}ller\r\n\r\n\
        sg:1:1; sg:2:1 ;9\u{a0}999,00;eur;\r\n";
    let again = run_import(&cluster, "transfer", format!("\u{feff}{saved}"), &["--json", LABEL]);
    assert_eq!(list_members(&again, "line"), json!([5, 7, 9]));
    assert_eq!(list_members(&again, "position"), list_members(&first, "position"));

    let latin1: Vec<u8> = saved.chars().map(|character| character as u8).collect();
    assert_failure(&run_import(&cluster, "transfer", &latin1, &[LABEL]), "it is not UTF-8 text");
    let output = run_import(&cluster, "transfer", &latin1, &[LABEL, "--encoding=windows-1252"]);
    let results = String::from_utf8(output.stdout).unwrap();
    assert!(results.contains("1234.50,EUR,'=1+1,") && results.contains("M\u{fc}ller"), "{results}");
    let payer = cluster.get_owner("sg:1:1").get_account(&"sg:1:1".into()).await.unwrap();
    assert_eq!((payer.available.as_str(), payer.held.as_str()), ("2765.50", "1000.00"));
}

#[tokio::test]
async fn ambiguous_file_is_named_and_sends_nothing() {
    let cluster = start_funded_cluster().await;
    for (row, expected) in [
        ("sg:1:1,sg:2:1,\"1,000\",JPY,", "line 3: amount = \"1,000\": the separator can mean"),
        ("sg:1:1,sg:2:1,1.2E+05,JPY,", "scientific notation"),
        ("sg:1:1,sg:2:1,5,JPY,1.23457E+15", "reference = \"1.23457E+15\""),
        ("sg:1:1,sg:2:1,5.5,JPY,", "JPY has at most 0 decimals"),
        ("sg:1:1,xx:2:1,5,JPY,", "credit_account = \"xx:2:1\""),
        ("sg:1:1,sg:9:1,5,JPY,", "line 3: credit_account = \"sg:9:1\": the ledger has no such"),
        ("sg:1:1,sg:2:1,1.00,JPY,", "identical to line 2"),
        ("sg:1:1,sg:2:1,\"12\"50,JPY,", "line 3: text follows the closing quotation mark"),
        ("sg:1:1,sg:2:1,12,JPY,\"Invoi", "line 3: a quotation mark is unclosed"),
        ("Total,,1,,", "debit_account = \"Total\""),
    ] {
        let csv = format!("{HEADER}sg:1:1,sg:2:1,1,JPY,\n{row}\n");
        assert_failure(&run_import(&cluster, "transfer", csv, &[LABEL]), expected);
    }
    let csv = format!("id,{HEADER}1.23457E+31,sg:1:1,sg:2:1,1,JPY,\n");
    assert_failure(&run_import(&cluster, "transfer", csv, &[]), "id = \"1.23457E+31\": this is");
    let csv = format!("{HEADER}sg:1:1,sg:2:1,\"1,000\",JPY,\n");
    let options = [LABEL, "--dry-run", "--json", "--decimal-separator=point"];
    let output = run_import(&cluster, "transfer", csv, &options);
    assert_eq!(list_members(&output, "amount"), json!(["1000"]));
    assert_eq!(cluster.get_balances("sg:2:1").await, (0, 0));
}

#[tokio::test]
async fn repeated_content_is_paid_again_only_on_request() {
    let cluster = start_funded_cluster().await;
    let import = |row_count: usize, options: &[&str]| {
        let csv = format!("{HEADER}{}", "sg:1:1,sg:2:1,1,JPY,rent\n".repeat(row_count));
        run_import(&cluster, "transfer", csv, &[options, &["--allow-identical-rows"]].concat())
    };
    assert!(import(2, &["--label=march"]).status.success());
    assert_failure(&import(3, &["--label=march"]), "1 of 3 rows, from line 4 on");
    assert_failure(&import(2, &["--label=april"]), "imported before, under the label \"march\"");
    assert_eq!(cluster.get_balances("sg:2:1").await, (2, 0));
    assert!(import(3, &["--label=march", "--allow-new-rows"]).status.success());
    assert_eq!(cluster.get_balances("sg:2:1").await, (3, 0));
    for options in
        [&["--label=april", "--repeat"][..], &["--label=april", "--repeat"], &["--label=april"]]
    {
        assert!(import(2, options).status.success());
    }
    assert_eq!(cluster.get_balances("sg:2:1").await, (5, 0));

    for (amount, status) in [(10, "settled"), (10, "settled"), (11, "id_conflict")] {
        let csv =
            format!("id,{HEADER}0c9f6d1e-5a53-4b0a-9d55-1f2e3d4c5b6a,sg:1:1,sg:2:1,{amount},JPY,");
        let output = run_import(&cluster, "transfer", csv, &["--json"]);
        assert_eq!(list_members(&output, "status"), json!([status]));
    }
    assert_eq!(cluster.get_balances("sg:2:1").await, (15, 0));
}

#[tokio::test]
async fn unquoted_separator_in_a_row_that_omits_a_cell_is_refused() {
    let cluster = start_funded_cluster().await;
    let import = |columns: &str, cells: &str, options: &[&str]| {
        let csv =
            format!("debit_account,credit_account,currency,{columns}\nsg:1:1,sg:2:1,EUR,{cells}\n");
        let options = [options, &[LABEL, "--dry-run", "--json", "--ignore-column=note"]].concat();
        run_import(&cluster, "transfer", csv, &options)
    };
    for (columns, cells) in [
        ("amount,reference", "3,400.75"),
        ("amount,reference", "3,400"),
        ("amount,reference", "34,75"),
        ("amount,reference", "3.400,75"),
        ("amount,reference", "3,400.75 eur"),
        ("amount,reference", "34,75 \u{20ac}"),
        ("amount,reference", "3400,000.75"),
        ("amount,note", "3, 400.75"),
        ("amount,reference,note", "3,400,000.75"),
        ("reference,amount", "3,400.75"),
        ("amount,reference", "3,400.75 S$"),
        ("amount,reference", "34,75 kr"),
        ("amount,reference", "1,250.50 S$ (9% GST)"),
        ("amount,reference", "1,250 incl. VAT"),
        ("amount,reference", "1,250 19% VAT"),
        ("amount,reference", "1,250(9%)"),
        ("amount,reference", "12,50 inkl. MwSt"),
        ("reference,amount", "\u{20ac}3,400.75"),
    ] {
        assert_failure(&import(columns, cells, &[]), "line 2: the amount is ambiguous");
    }
    for (cells, options, expected) in [
        ("\"3,400.75\",", &[][..], "3400.75"),
        ("\"3\",400", &[], "3.00"),
        ("3,4711", &[], "3.00"),
        ("3,12/2027", &[], "3.00"),
        ("3,12 High Street", &["--no-omitted-cells"], "3.00"),
        ("3.50,400", &[], "3.50"),
        ("3,400", &["--no-omitted-cells"], "3.00"),
    ] {
        let output = import("amount,reference", cells, options);
        assert_eq!(list_members(&output, "amount"), json!([expected]), "{cells}");
    }
}

/// `rows` have a reference and a deadline.
fn import_rows(cluster: &TestCluster, rows: &str, options: &[&str]) -> Output {
    run_import(cluster, "transfer", format!("{},deadline\n{rows}", HEADER.trim_end()), options)
}

#[track_caller]
fn assert_imported(cluster: &TestCluster, rows: &str, options: &[&str]) {
    let output = import_rows(cluster, rows, options);
    assert!(output.status.success(), "{output:?}");
}

#[tokio::test]
async fn space_after_each_delimiter_changes_no_row() {
    let cluster = start_funded_cluster().await;
    let clean = format!("{HEADER}sg:1:1,sg:2:1,1,JPY,Invoice 17\nsg:1:1,sg:2:1,2,JPY,\"Rent\"\n");
    let [spaced, clean] = [clean.replace(',', ", "), clean]
        .map(|csv| run_import(&cluster, "transfer", csv, &[LABEL, "--json"]));
    assert_eq!(list_members(&spaced, "reference"), json!(["Invoice 17", "Rent"]));
    assert_eq!(spaced.stdout, clean.stdout);
    assert_eq!(cluster.get_balances("sg:2:1").await, (3, 0));
}

#[tokio::test]
async fn changed_row_under_a_used_label_is_paid_only_on_request() {
    let cluster = TestCluster::start(&["sg", "fra"], 1).await;
    // The last two are the accounts of the label's marker.
    for account in ["sg:1:1", "fra:1:1", "sg:1:99999999999998", "sg:1:99999999999999"] {
        cluster.open_account(account, 1000).await;
    }
    cluster.open_account("sg:2:1", 0).await;
    let (kept, original) = ("sg:1:1,sg:2:1,1,JPY,a,\n", "sg:1:1,sg:2:1,10,JPY,Zo\u{eb} B,\n");
    let import = |rows: &str, options: &[&str]| import_rows(&cluster, rows, options);
    assert!(import(kept, &["--label=wages", "--dry-run"]).status.success());
    for rows in [format!("{kept}{original}"), format!("{original}{kept}"), kept.into()] {
        assert!(import(&rows, &["--label=wages"]).status.success());
    }
    for changed in [
        "sg:1:1,sg:2:1,10,JPY,Zoe\u{308} B,\n",
        "sg:1:1,sg:2:1,10,JPY,Zo\u{eb}\u{a0}B,\n",
        "sg:1:1,sg:2:1,10,JPY,Zo\u{eb} B,2999-01-01T00:00Z\n",
        "fra:1:1,sg:2:1,10,JPY,Zo\u{eb} B,\n",
    ] {
        assert_failure(&import(changed, &["--label=wages"]), "1 of 1 rows, from line 2 on");
        let rows = format!("{kept}{changed}");
        assert_failure(&import(&rows, &["--label=wages", "--dry-run"]), "1 of 2 rows, from line 3");
    }
    for label in ["--label=Wages ", "--label=\u{feff}wa\u{200b}ges", "--label=\u{ff57}ages"] {
        assert_failure(&import(original, &[label]), "was used before");
    }
    assert_eq!(cluster.get_balances("sg:2:1").await, (11, 0));

    let extended = format!("{kept}{original}sg:1:1,sg:2:1,100,JPY,c,\n");
    assert_failure(&import(&extended, &["--label=Wages", "--allow-new-rows"]), "another spelling");
    assert!(import(&extended, &["--label=wages", "--allow-new-rows"]).status.success());
    assert!(import(&extended, &["--label=wages"]).status.success());
    assert_eq!(cluster.get_balances("sg:2:1").await, (111, 0));
    cluster.check_invariants().await;
}

#[tokio::test]
async fn label_needs_an_answer_from_every_region_that_is_not_skipped() {
    let cluster = TestCluster::start(&["sg", "fra"], 1).await;
    for (account, balance) in [("sg:1:1", 100), ("fra:1:1", 100), ("sg:2:1", 0), ("fra:2:1", 0)] {
        cluster.open_account(account, balance).await;
    }
    let import = |rows: &str, options: &[&str]| import_rows(&cluster, rows, options);
    assert!(import("fra:1:1,fra:2:1,1,JPY,,\n", &["--label=a"]).status.success());
    let row = "sg:1:1,sg:2:1,1,JPY,,\n";
    // A cut link leaves both regions answering.
    cluster.controller.cut(None, false).await.unwrap();
    assert!(import("sg:1:1,sg:2:1,1,JPY,b,\n", &["--label=b"]).status.success());

    cluster.kill_replicas(&[cluster.wait_for_leader("fra", None).await]).await;
    assert_failure(&import(row, &["--label=a"]), "pass --skip-region fra");
    assert_failure(&import(row, &["--label=c", "--skip-region=fr"]), "no region \"fr\"");
    assert_eq!(cluster.get_balances("sg:2:1").await, (1, 0));
    assert!(import(row, &["--label=c", "--skip-region=fra"]).status.success());
    // The same file continues without the option.
    assert!(import(row, &["--label=c"]).status.success());
    assert_eq!(cluster.get_balances("sg:2:1").await, (2, 0));
}

#[tokio::test]
async fn one_of_several_concurrent_files_under_a_label_is_paid() {
    let cluster = start_funded_cluster().await;
    let files = ["a", "b", "c", "d"]
        .map(|reference| create_file(format!("{HEADER}sg:1:1,sg:2:1,1,JPY,{reference}")));
    let children = files.each_ref().map(|file| {
        let arguments = ["transfer", "import", file.path().to_str().unwrap(), "--label=rent"];
        cluster.build_command(&arguments).stdout(Stdio::null()).spawn().unwrap()
    });
    let statuses = children.map(|mut child| child.wait().unwrap());
    assert_eq!(statuses.iter().filter(|status| status.success()).count(), 1);
    assert_eq!(cluster.get_balances("sg:2:1").await, (1, 0));
}

#[tokio::test]
async fn killed_import_finishes_when_it_is_run_again() {
    const ROW_COUNT: u64 = 60_000;
    let cluster = start_funded_cluster().await;
    let rows = (0..ROW_COUNT).map(|number| format!("sg:1:1,sg:2:1,1,JPY,invoice {number}\n"));
    let file = create_file(HEADER.to_owned() + &rows.collect::<String>());
    let arguments = ["transfer", "import", file.path().to_str().unwrap(), LABEL];
    // Nothing reads the results, so the command cannot end before it is killed.
    let mut command = cluster.build_command(&arguments);
    let mut child = command.stdout(Stdio::piped()).spawn().unwrap();
    wait_until("a batch has settled", async || cluster.get_balances("sg:2:1").await.0 > 0).await;
    child.kill().unwrap();
    child.wait().unwrap();

    let output = cluster.run_command(&arguments);
    assert_eq!(String::from_utf8_lossy(&output.stderr), format!("Rows: {ROW_COUNT} settled\n"));
    assert_eq!(cluster.get_balances("sg:2:1").await, (ROW_COUNT, 0));
    cluster.check_invariants().await;
}

#[tokio::test]
async fn import_finishes_although_nothing_reads_its_output() {
    let cluster = start_funded_cluster().await;
    let file = create_file(format!("{HEADER}sg:1:1,sg:2:1,1,JPY,"));
    let arguments = ["transfer", "import", file.path().to_str().unwrap()];
    // The second import is refused.
    for (label, expected_code) in [("--label=a", 0), ("--label=b", 1)] {
        let (_, pipe) = std::io::pipe().unwrap();
        let mut command = cluster.build_command(&arguments);
        command.arg(label);
        let status = command.stdout(pipe.try_clone().unwrap()).stderr(pipe).status().unwrap();
        assert_eq!(status.code(), Some(expected_code));
    }
}

#[tokio::test]
async fn results_replace_neither_the_receipts_nor_the_input() {
    let cluster = start_funded_cluster().await;
    let directory = cluster.get_directory();
    let rows = format!("{HEADER}sg:1:1,sg:2:1,1,JPY,");
    for (name, contents) in [("rows.csv", &*rows), ("receipts.jsonl", "[1]\n")] {
        let (path, link_name) = (directory.join(name), format!("link-{name}"));
        std::fs::write(&path, contents).unwrap();
        std::fs::hard_link(&path, directory.join(&link_name)).unwrap();
        for results in [name, &link_name] {
            let outputs = format!("--receipts receipts.jsonl --results {results}");
            let error =
                cluster.run_failing(&format!("transfer import rows.csv {LABEL} {outputs}")).await;
            assert!(error.contains("are the same file"), "{error}");
            assert_eq!(std::fs::read_to_string(&path).unwrap(), contents);
        }
    }
    assert_eq!(cluster.get_balances("sg:2:1").await, (0, 0));
}

#[tokio::test]
async fn dry_run_refuses_an_expired_deadline() {
    let cluster = start_funded_cluster().await;
    let rows = "sg:1:1,sg:2:1,1,JPY,,2999-01-01T00:00Z\nsg:1:1,sg:2:1,2,JPY,,2001-01-01T00:00Z";
    let output = import_rows(&cluster, rows, &[LABEL, "--dry-run", "--json"]);
    assert_eq!(list_members(&output, "status"), json!(["valid", "expired"]));
    assert_failure(&output, "the deadline on line 3 has expired");
}

#[tokio::test]
async fn dry_run_reports_the_recorded_outcomes() {
    let cluster = start_funded_cluster().await;
    let rows = "sg:1:1,sg:2:1,1,JPY,a,2999-01-01T00:00:00.0005Z\nsg:1:1,sg:2:1,9999999,JPY,b,\n";
    let paid = import_rows(&cluster, rows, &[LABEL, "--json"]);
    let output = import_rows(&cluster, rows, &[LABEL, "--json", "--dry-run"]);
    assert_eq!(list_members(&output, "status"), json!(["settled", "rejected"]));
    assert_eq!(output.stdout, paid.stdout);
    assert_failure(&output, "2 of 2 rows are already recorded");

    let format_file = |amounts: &[u64]| {
        let rows = amounts
            .iter()
            .zip(1..)
            .map(|(amount, id)| format!("{},sg:1:1,sg:2:1,{amount},JPY,\n", Uuid::from_u128(id)));
        format!("id,{HEADER}{}", String::from_iter(rows))
    };
    assert!(run_import(&cluster, "transfer", format_file(&[10, 20]), &[]).status.success());
    let output =
        run_import(&cluster, "transfer", format_file(&[10, 21, 30]), &["--json", "--dry-run"]);
    assert_eq!(list_members(&output, "status"), json!(["settled", "id_conflict", "valid"]));
    assert_failure(&output, "the first is on line 3");
    assert_eq!(cluster.get_balances("sg:2:1").await, (31, 0));
}

#[tokio::test]
async fn zeros_in_the_receipts_hide_no_later_receipt() {
    let (cluster, receipts) = (start_funded_cluster().await, create_file(""));
    let path = receipts.path().to_str().unwrap();
    let import =
        || assert_imported(&cluster, "sg:1:1,sg:2:1,1,JPY,,\n", &[LABEL, "--receipts", path]);
    let verify = || {
        let mut verifier = Command::new(BINARY);
        verifier.args(["audit", "verify-receipt", "--json", path, "--trust-root"]);
        let output =
            verifier.arg(cluster.get_directory().join("trust-root.json")).output().unwrap();
        (String::from_utf8_lossy(&output.stdout).lines().count(), output)
    };
    import();
    let line = std::fs::read(path).unwrap();
    let mut damaged = line.clone();
    damaged[line.len() / 2..].fill(0);
    std::fs::write(path, &damaged).unwrap();
    import();
    let (result_count, output) = verify();
    assert_eq!((result_count, output.status.code()), (1, Some(0)), "{output:?}");

    // Release 0.4.0 appended after such a line.
    std::fs::write(path, [&damaged[..], b"\n", &line, &line].concat()).unwrap();
    let (result_count, output) = verify();
    assert_eq!((result_count, output.status.code()), (2, Some(1)), "{output:?}");
    assert_failure(&output, "reply 1: its line has zero bytes");
}

#[tokio::test]
async fn marker_waits_at_a_rate_limit_for_longer_than_the_timeout() {
    let cluster = start_funded_cluster().await;
    cluster.run_text("admin limits set --bank 1 --writes-per-second 100 --write-burst 100").await;
    let rows: String = (0..1300).map(|it| format!("sg:1:1,sg:2:1,1,JPY,{it},\n")).collect();
    assert!(import_rows(&cluster, &rows, &[LABEL]).status.success());
    let file = create_file(format!("{HEADER}sg:1:1,sg:2:1,1,JPY,"));
    let path = file.path().display();
    cluster.run_text(&format!("transfer import {path} --label a --timeout 10")).await;
}

#[tokio::test]
async fn markers_do_not_use_the_rejection_limit() {
    let cluster = start_funded_cluster().await;
    cluster
        .run_text("admin limits set --bank 1 --rejections-per-second 0 --rejection-burst 2")
        .await;
    assert!(import_rows(&cluster, "sg:1:1,sg:2:1,1,JPY,,\n", &[LABEL]).status.success());
    cluster.run_text("transfer send sg:1:1 sg:2:1 1 JPY --timeout 50").await;
}

#[tokio::test]
async fn special_casing_or_an_ignorable_character_makes_no_new_label() {
    let cluster = start_funded_cluster().await;
    let pairs = [
        ("Außen", "AUSSEN"),
        ("μισθος", "ΜΙΣΘΟΣ"),
        ("kasım", "KASIM"),
        ("ekim", "EKİM"),
        ("a", "a\u{fe0f}"),
        ("b\u{e0101}c", "bc\u{61c}"),
    ];
    for (left, right) in pairs {
        for (number, first, second) in [(1, left, right), (2, right, left)] {
            // Even `--repeat` pays no row under another spelling.
            let import = |label| {
                let options = ["--repeat", "--label", &format!("{label}-{number}")];
                import_rows(&cluster, "sg:1:1,sg:2:1,1,JPY,,\n", &options)
            };
            assert!(import(first).status.success());
            assert_failure(&import(second), "another spelling");
            assert!(import(first).status.success());
        }
    }
    assert_eq!(cluster.get_balances("sg:2:1").await, (2 * pairs.len() as u64, 0));
}

#[tokio::test]
async fn label_check_and_status_wait_longer_for_a_region_with_a_longer_timeout() {
    let cluster = TestCluster::start(&["sg", "fra"], 1).await;
    let replica = cluster.wait_for_leader("fra", None).await;
    cluster.controller.pause(&replica).await.unwrap();
    let file = create_file(format!("{HEADER}sg:1:1,sg:2:1,1,JPY,"));
    let import = ["transfer", "import", file.path().to_str().unwrap(), "--label=a", "--dry-run"];
    let children = [&import[..], &["status", "--json"]]
        .map(|arguments| cluster.build_command(arguments).stdout(Stdio::piped()).spawn().unwrap());
    tokio::time::sleep(std::time::Duration::from_secs(5)).await;
    cluster.controller.resume(&replica).await.unwrap();
    for output in children.map(|child| child.wait_with_output().unwrap()) {
        let has_timeout = String::from_utf8_lossy(&output.stdout).contains("timed out after");
        assert!(output.status.success() && !has_timeout, "{output:?}");
    }
}

/// A known issue: the row omits its reference, and equals one that has the reference `net 1`.
#[tokio::test]
#[should_panic(expected = "another amount is accepted")]
async fn split_amount_that_reads_as_a_reference_is_refused() {
    let cluster = start_funded_cluster().await;
    let csv =
        "debit_account,credit_account,currency,reference,amount\nsg:1:1,sg:2:1,EUR,net 1,250.50\n";
    let output = run_import(&cluster, "transfer", csv, &[LABEL, "--dry-run"]);
    assert!(!output.status.success(), "another amount is accepted");
}
