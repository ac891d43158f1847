//! Files that have lost their end, and control totals.

use super::{HEADER, LABEL, assert_imported, run_import, start_funded_cluster};
use crate::support::assert_failure;

#[tokio::test]
async fn missing_line_end_is_refused_only_if_a_cut_could_change_the_payment() {
    let cluster = start_funded_cluster().await;
    let defaults = [
        ("debit_account", "sg:1:1"),
        ("credit_account", "sg:2:1"),
        ("amount", "12.50"),
        ("currency", "EUR"),
        ("reference", "a"),
        ("deadline", "2999-01-01T00:00Z"),
        ("note", "a"),
    ];
    for (column, cell, option, is_refused) in [
        ("amount", "125", None, true),
        ("amount", "1250.5", None, true),
        ("amount", "125 ", None, true),
        ("amount", "125", Some("--row-count=2"), true),
        ("amount", "125", Some("--total=EUR=137.50"), false),
        ("amount", "125\r\n", None, false),
        ("amount", "125\n;;", None, false),
        ("amount", "\"125\"", None, false),
        ("amount", "1.25", None, false),
        ("credit_account", "sg:2:200", None, true),
        ("credit_account", "sg:2:200", Some("--total=EUR=25"), true),
        ("debit_account", "sg:1:100", None, true),
        ("deadline", "", None, true),
        ("deadline", "2999-01-01T00:00+05", None, true),
        ("deadline", "2999-01-01T00:00+05:30", None, false),
        ("deadline", "2999-01-01T00:00Z", None, false),
        ("currency", "EUR", None, false),
        ("reference", "Invoice 47", None, false),
        ("note", "b", None, false),
    ] {
        let (last, others): (Vec<_>, Vec<_>) = defaults.into_iter().partition(|it| it.0 == column);
        let (names, cells): (Vec<_>, Vec<_>) = others.into_iter().unzip();
        let (names, cells, first_cell) = (names.join(";"), cells.join(";"), last[0].1);
        let csv = format!("{names};{column}\n{cells};{first_cell}\n{cells};{cell}");
        let mut options = vec![LABEL, "--ignore-column=note", "--allow-identical-rows"];
        options.extend((!is_refused).then_some("--dry-run"));
        options.extend(option);
        let output = run_import(&cluster, "transfer", csv, &options);
        let message = String::from_utf8_lossy(&output.stderr);
        assert_eq!(output.status.success(), !is_refused, "{column} {cell:?}: {message}");
        assert_eq!(message.contains("line 3: the file may be truncated"), is_refused, "{message}");
        assert_eq!(message.contains("warning"), column == "reference", "{message}");
    }
    // Any import that is sent records its label.
    assert_imported(&cluster, "sg:1:1,sg:2:1,1,JPY,,\n", &[LABEL]);
    assert_eq!(cluster.get_balances("sg:2:1").await, (1, 0));
    let output = run_import(&cluster, "account", "currency,id\nEUR,sg:2:200", &[]);
    assert_failure(&output, "line 2: the file may be truncated");
}

#[tokio::test]
async fn file_that_is_cut_inside_an_unquoted_amount_is_refused() {
    let cluster = start_funded_cluster().await;
    for row in ["JPY;125", "EUR;125", "EUR;1,25"] {
        let csv = format!("debit_account;credit_account;currency;amount\nsg:1:1;sg:2:1;{row}");
        assert_failure(&run_import(&cluster, "transfer", csv, &[LABEL]), "may be truncated");
    }
    assert_eq!(cluster.get_balances("sg:2:1").await, (0, 0));
}

#[tokio::test]
async fn quoted_file_that_is_cut_around_its_last_delimiter_is_refused() {
    let cluster = start_funded_cluster().await;
    for delimiter in [",", ";", "\t", "|"] {
        for end in ["", ",", ", ", ",\"", ",\"2020-01-01"] {
            let csv = format!(
                "debit_account,credit_account,amount,currency,deadline\n\
                 \"sg:1:1\",\"sg:2:1\",\"1\",\"JPY\"{end}"
            );
            let output = run_import(&cluster, "transfer", csv.replace(',', delimiter), &[LABEL]);
            assert_failure(&output, "line 2");
        }
    }
    assert_eq!(cluster.get_balances("sg:2:1").await, (0, 0));
}

#[tokio::test]
async fn control_totals_must_match() {
    let cluster = start_funded_cluster().await;
    let csv = format!("{HEADER}sg:1:1,sg:2:1,5,JPY,\n\nsg:1:1,sg:2:1,7,JPY,\n");
    let import = |csv: &str, options: &[&str]| {
        run_import(&cluster, "transfer", csv, &[options, &[LABEL]].concat())
    };
    for (options, expected) in [
        (&["--row-count=3"][..], "it has 2 rows, and --row-count is 3"),
        (&["--total=JPY=13"], "in JPY add up to 12, and --total is 13"),
        (&["--total=JPY=12", "--total=EUR=1"], "in EUR add up to 0.00"),
        (&["--total=12"], "expected a form like EUR=1234.50"),
    ] {
        assert_failure(&import(&csv, options), expected);
    }
    let mixed = format!("{csv}sg:1:1,sg:2:1,1,EUR,\n");
    assert_failure(&import(&mixed, &["--total=JPY=12"]), "amounts in EUR, and no --total");
    let split =
        "debit_account,credit_account,currency,reference,amount\nsg:1:1,sg:2:1,JPY,net 1,250\n";
    assert_failure(&import(split, &["--total=JPY=1250"]), "add up to 250");
    assert_eq!(cluster.get_balances("sg:2:1").await, (0, 0));
    assert!(import(&csv, &["--row-count=2", "--total=jpy=12"]).status.success());
    assert_eq!(cluster.get_balances("sg:2:1").await, (12, 0));
}
