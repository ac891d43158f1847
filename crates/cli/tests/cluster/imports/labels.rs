//! A file without ids needs a label, and the label and the rows are bound to each other.

use super::{
    HEADER, LABEL, assert_imported, create_file, import_rows, run_import, start_funded_cluster,
};
use crate::support::{TestCluster, assert_failure};

/// A reference, and what a spreadsheet, another encoding or an editor makes of it.
const CHANGED_REFERENCES: [(&str, &str); 24] = [
    ("Rent", "Lease"),
    ("Invoice 4711", "Inv 4711"),
    ("2027 3/12", "2027 1/4"),
    ("1 1/2", "1.5"),
    ("-Rent", "#NAME?"),
    ("=1+1", "2"),
    ("1234567890123456", "1234567890123450"),
    ("202703010000000001", "202703010000000000"),
    ("2027-03-01 10:30", "3/1/2027 10:30"),
    ("2027-03-01", "1/3/2570"),
    ("2027-03-01", "Monday, March 1, 2027"),
    ("13/3/2027", "3/13/2027"),
    ("MAR2027", "Mar-27"),
    ("2027-03", "Thg3-27"),
    ("January 2027", "ene-27"),
    ("007 Zo\u{eb}", "007 Zoe\u{308}"),
    ("007 Zo\u{eb}", "7\u{a0}ZO\u{cb}"),
    ("Wałęsa", "Wa??sa"),
    ("Straße 5", "STRASSE 5"),
    ("Μισθοδοσία 1", "??s??d?s?a 1"),
    ("３月給与", "3???"),
    ("十一月工资 Li", "_____ Li"),
    ("Аренда март", "Arenda mart"),
    ("¤T¤ë¤u¸ê", "三月工資"),
];

fn format_row(amount: u64, reference: &str) -> String {
    format!("sg:1:1,sg:2:1,{amount},JPY,\"{reference}\",\n")
}

#[tokio::test]
async fn file_without_ids_or_a_label_is_refused() {
    let cluster = start_funded_cluster().await;
    let rows = format_row(1, "Rent");
    for options in [&[][..], &["--dry-run"], &["--allow-identical-rows"]] {
        assert_failure(&import_rows(&cluster, &rows, options), "needs a --label");
    }
    for option in ["--repeat", "--allow-new-rows", "--label="] {
        assert_failure(&import_rows(&cluster, &rows, &[option]), "--label <LABEL>");
    }
    assert_eq!(cluster.get_balances("sg:2:1").await, (0, 0));

    let csv = format!("id,{HEADER}0c9f6d1e-5a53-4b0a-9d55-1f2e3d4c5b6a,sg:1:1,sg:2:1,1,JPY,Rent\n");
    assert!(run_import(&cluster, "transfer", csv, &[]).status.success());
    assert_failure(&import_rows(&cluster, &rows, &[]), "needs a --label");
    assert_eq!(cluster.get_balances("sg:2:1").await, (1, 0));
}

#[tokio::test]
async fn row_is_not_paid_again_whatever_its_reference_became() {
    let cluster = start_funded_cluster().await;
    let (fee, mut expected) = (format_row(1, "Fee"), 0);
    for (amount, (original, changed)) in (2..).zip(CHANGED_REFERENCES) {
        let label = format!("--label={amount}");
        assert_imported(&cluster, &(format_row(amount, original) + &fee), &[&label]);
        expected += amount + 1;
        for rows in [format_row(amount, changed), format_row(amount, changed) + &fee] {
            assert_failure(&import_rows(&cluster, &rows, &[&label]), "was used before");
            let output = import_rows(&cluster, &rows, &[&label, "--allow-new-rows", "--repeat"]);
            assert_failure(&output, "only adds rows");
        }
    }
    assert_eq!(cluster.get_balances("sg:2:1").await, (expected, 0));
}

#[tokio::test]
async fn file_of_the_next_period_is_paid_whatever_its_references_resemble() {
    let cluster = start_funded_cluster().await;
    let references = [
        "2027.1",
        "2027.10",
        "15 Jan - 15 Feb 2027",
        "15 Feb - 15 Mar 2027",
        "2027000000000049",
        "2027000000000050",
        "March 2027",
        "May-27",
    ];
    for reference in references {
        let rows = format_row(1, reference) + &format_row(10, "Fee");
        assert_imported(&cluster, &rows, &["--label", reference]);
    }
    assert_eq!(cluster.get_balances("sg:2:1").await, (11 * references.len() as u64, 0));
}

#[tokio::test]
async fn paid_rows_are_not_paid_again_under_a_mistyped_label() {
    let cluster = TestCluster::start(&["sg", "fra"], 1).await;
    for (account, balance) in [("sg:1:1", 1000), ("sg:2:1", 0), ("fra:1:1", 1000), ("fra:2:1", 0)] {
        cluster.open_account(account, balance).await;
    }
    let (first, second, added) = (format_row(1, "a"), format_row(10, "b"), format_row(100, "c"));
    let remote = "fra:1:1,fra:2:1,1,JPY,,\n";
    let (label, mistyped) = ("--label=payroll-2027-03", "--label=payroll-2027-3");
    assert_imported(&cluster, &format!("{first}{second}{remote}"), &[label]);
    let extended = format!("{first}{second}{remote}{added}");
    let output = import_rows(&cluster, &extended, &[mistyped, "--allow-new-rows"]);
    assert_failure(&output, "the 0 rows of this file that are recorded");
    assert_imported(&cluster, &extended, &[label, "--allow-new-rows"]);
    for rows in
        [&*extended, &format!("{second}{first}").replace(',', " ,").replace("\" ", "\""), remote]
    {
        for options in [&[mistyped][..], &[mistyped, "--dry-run"]] {
            let output = import_rows(&cluster, rows, options);
            assert_failure(&output, "under the label \"payroll-2027-03\"");
        }
    }
    assert_eq!(cluster.get_balances("sg:2:1").await, (111, 0));
    assert_eq!(cluster.get_balances("fra:2:1").await, (1, 0));
    // A refusal leaves the label unused.
    assert_imported(&cluster, &format_row(500, "d"), &[mistyped]);
}

#[tokio::test]
async fn added_rows_need_every_row_of_the_last_file() {
    let cluster = start_funded_cluster().await;
    let [first, second, third] = [1, 10, 100].map(|amount| format_row(amount, ""));
    let options = [LABEL, "--allow-new-rows"];
    assert_imported(&cluster, &first, &[LABEL]);
    assert_imported(&cluster, &format!("{second}{first}"), &options);
    for rows in [third.clone(), format!("{first}{third}"), format!("{second}{third}")] {
        assert_failure(&import_rows(&cluster, &rows, &options), "only adds rows");
    }
    assert_eq!(cluster.get_balances("sg:2:1").await, (11, 0));
    for _ in 0..2 {
        assert_imported(&cluster, &format!("{first}{third}{second}"), &options);
    }
    assert_eq!(cluster.get_balances("sg:2:1").await, (111, 0));
}

#[tokio::test]
async fn label_that_exceeds_a_reference_is_recorded() {
    let cluster = start_funded_cluster().await;
    let label = format!("--label=\n{}", "給与".repeat(100));
    assert_imported(&cluster, &format_row(1, ""), &[&label]);
    let output = import_rows(&cluster, &format_row(1, ""), &[&format!("{label}1")]);
    assert_failure(&output, "imported before");
    assert_eq!(cluster.get_balances("sg:2:1").await, (1, 0));
}

#[tokio::test]
async fn import_that_cannot_write_its_results_continues_after_many_others() {
    let cluster = start_funded_cluster().await;
    cluster.open_account("sg:2:2", 0).await;
    let rows = (0..3000).map(|number| format!("sg:1:1,sg:2:1,1,JPY,Invoice {number}\n"));
    let csv = format!("{HEADER}{}", String::from_iter(rows));
    let file = create_file(&csv);
    let mut command =
        cluster.build_command(&["transfer", "import", file.path().to_str().unwrap(), LABEL]);
    let full_device = std::fs::File::options().write(true).open("/dev/full").unwrap();
    assert_failure(&command.stdout(full_device).output().unwrap(), "cannot write the results");
    assert_eq!(cluster.get_balances("sg:2:1").await, (3000, 0));
    for number in 0..35 {
        let row = format!("sg:1:1,sg:2:2,1,JPY,{number},\n");
        assert_imported(&cluster, &row, &[&format!("--label={number}")]);
    }
    let output = run_import(&cluster, "transfer", &csv, &[LABEL]);
    assert!(output.status.success(), "{output:?}");
    assert_eq!(cluster.get_balances("sg:2:1").await, (3000, 0));
}

#[tokio::test]
async fn row_that_lost_its_id_is_refused_without_a_label_and_is_new_under_one() {
    let cluster = start_funded_cluster().await;
    let row = "sg:1:1,sg:2:1,1,JPY,fee\n";
    let csv = format!("id,{HEADER}0c9f6d1e-5a53-4b0a-9d55-1f2e3d4c5b6a,{row}");
    assert!(run_import(&cluster, "transfer", csv, &[]).status.success());
    let csv = format!("{HEADER}{row}");
    assert_failure(&run_import(&cluster, "transfer", &csv, &[]), "needs a --label");
    assert_eq!(cluster.get_balances("sg:2:1").await, (1, 0));
    for _ in 0..2 {
        assert!(run_import(&cluster, "transfer", &csv, &[LABEL]).status.success());
        assert_eq!(cluster.get_balances("sg:2:1").await, (2, 0));
    }
}

#[tokio::test]
async fn paid_file_is_refused_under_a_new_label_in_any_form_of_its_references() {
    let cluster = start_funded_cluster().await;
    let references = [
        "Salary M\u{fc}ller",
        "Salary Mu\u{308}ller",
        "Salary\u{a0}M\u{fc}ller",
        "Salary  M\u{fc}l\u{ad}ler\u{200b}",
    ];
    for (amount, original) in (1..).zip(references) {
        let format_rows = |reference| format_row(amount, reference) + &format_row(100, "Fee");
        assert_imported(&cluster, &format_rows(original), &[&format!("--label={amount}")]);
        for reference in references {
            let output = import_rows(&cluster, &format_rows(reference), &["--label=new"]);
            assert_failure(&output, &format!("imported before, under the label \"{amount}\""));
        }
    }
    assert_eq!(cluster.get_balances("sg:2:1").await, (410, 0));
}
