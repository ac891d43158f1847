//! The CSV files of `audit replay`.

use std::collections::BTreeMap;
use std::path::Path;

use zledger_client::api::TransferRequest;

use super::wait_for_audit;
use crate::support::{BINARY, TestCluster, build_transfer};

const REPLAY: &str = "replay export --trust-root trust-root.json";

/// Returns the cells of `columns` in each row, joined by `|`.
fn read_rows(path: &Path, columns: &str) -> Vec<String> {
    let mut reader = csv::Reader::from_path(path).unwrap();
    let header = reader.headers().unwrap().clone();
    let find_index = |name| header.iter().position(|it| it == name).unwrap();
    let indexes = Vec::from_iter(columns.split(' ').map(find_index));
    let format_row =
        |row: csv::StringRecord| Vec::from_iter(indexes.iter().map(|&it| &row[it])).join("|");
    reader.records().map(Result::unwrap).map(format_row).collect()
}

/// Requires the rows of transfers to add up to the balances, for the whole history in `export`.
/// Returns the number of the checkpoint. The currency must have no decimals.
pub async fn check_table_sums(cluster: &TestCluster, export: &str) -> u64 {
    let options = "--trust-root trust-root.json --transfers transfers.csv --balances balances.csv";
    let report = cluster.run_json(&format!("audit replay {export} {options}")).await;
    let (directory, mut sums) = (cluster.get_directory(), BTreeMap::<String, [i64; 2]>::new());
    let columns = "debit_account credit_account amount status decision";
    for row in read_rows(&directory.join("transfers.csv"), columns) {
        let [payer, payee, amount, status, decision] = Vec::from_iter(row.split('|'))[..] else {
            panic!("the row {row} does not have 5 cells")
        };
        let amount: i64 = amount.parse().unwrap();
        let mut add_if = |condition: bool, account: &str, index: usize, change: i64| {
            sums.entry(account.to_owned()).or_default()[index] += i64::from(condition) * change;
        };
        add_if(matches!(status, "settled" | "held"), payer, 0, -amount);
        add_if(status == "held", payer, 1, amount);
        add_if(status == "settled" || decision == "credited", payee, 0, amount);
    }
    let rows = read_rows(&directory.join("balances.csv"), "account available held");
    assert!(!rows.is_empty());
    for row in rows {
        let (account, _) = row.split_once('|').unwrap();
        let [available, held] = sums.get(account).copied().unwrap_or_default();
        assert_eq!(row, format!("{account}|{available}|{held}"));
    }
    report["tables"]["checkpoint"].as_u64().unwrap()
}

/// Returns the number and the root of a checkpoint that covers what sg has recorded so far.
async fn wait_for_next_checkpoint(cluster: &TestCluster) -> (u64, String) {
    let height = cluster.get_client("auditor").get_status("sg").await.unwrap().height;
    let checkpoint = cluster
        .wait_for_checkpoint("sg", |it| it.heads.get("sg").is_some_and(|it| it.height >= height))
        .await;
    (checkpoint.number, checkpoint.root)
}

#[tokio::test]
async fn tables_have_the_transfers_and_balances_at_their_checkpoint() {
    let cluster = TestCluster::start(&super::REGIONS, 1).await;
    let directory = cluster.controller.get_directory();
    for (account, balance) in [("sg:1:1", 100), ("sg:2:1", 0), ("fra:2:1", 0), ("va:2:1", 0)] {
        cluster.open_account(account, balance).await;
    }
    let with_text = TransferRequest {
        reference: Some("=1+1".into()),
        details: Some("Müller, \"A\"\n@SUM(A1)".into()),
        ..build_transfer("sg:1:1", "sg:2:1", 1)
    };
    let others = [("sg:2:1", 999), ("fra:2:1", 2), ("fra:2:9", 4)];
    let others = others.map(|(payee, amount)| build_transfer("sg:1:1", payee, amount));
    for request in [&with_text].into_iter().chain(&others) {
        cluster.send_transfer(request).await;
        cluster.wait_until_final(request).await;
    }
    cluster.controller.cut(Some(["sg", "va"]), false).await.unwrap();
    cluster.controller.cut(Some(["fra", "va"]), false).await.unwrap();
    let held = build_transfer("sg:1:1", "va:2:1", 8);
    cluster.send_transfer(&held).await;
    let (number, root) = wait_for_next_checkpoint(&cluster).await;
    cluster.controller.heal(None, false).await.unwrap();
    cluster.wait_until_final(&held).await;
    cluster.settle_transfer("sg:1:1", "sg:2:1", 16).await;
    wait_for_next_checkpoint(&cluster).await;
    wait_for_audit(&cluster, "export --cluster cluster.json --output export", |_| true).await;

    let command = format!("{REPLAY} --transfers t.csv --balances b.csv --checkpoint {number}");
    let report = wait_for_audit(&cluster, &command, |_| true).await;
    assert_eq!(report["tables"]["root"], root);
    let columns = "kind credit_account amount status reason decision reference details";
    let mut expected = vec![
        "issuance|sg:1:1|100|settled||||",
        "transfer|sg:2:1|1|settled|||'=1+1|Müller, \"A\"\n'@SUM(A1)",
        "transfer|sg:2:1|999|rejected|insufficient_funds|||",
        "transfer|fra:2:1|2|settled||credited||",
        "transfer|fra:2:9|4|refunded|account_not_found|refused||",
        "transfer|va:2:1|8|held||||",
    ];
    assert_eq!(read_rows(&directory.join("t.csv"), columns), expected);
    assert_eq!(read_rows(&directory.join("t.csv"), "id")[5], held.id.to_string());
    let read_balances = |name| read_rows(&directory.join(name), "account available held");
    assert_eq!(read_balances("b.csv")[..3], ["sg:1:1|89|8", "sg:2:1|1|0", "fra:2:1|2|0"]);

    let command = format!("{REPLAY} --transfers t2.csv --balances b2.csv");
    wait_for_audit(&cluster, &command, |_| true).await;
    expected[5] = "transfer|va:2:1|8|settled||credited||";
    expected.push("transfer|sg:2:1|16|settled||||");
    assert_eq!(read_rows(&directory.join("t2.csv"), columns), expected);
    let expected = ["sg:1:1|73|0", "sg:2:1|17|0", "fra:2:1|2|0", "va:2:1|8|0"];
    assert_eq!(read_balances("b2.csv"), expected);

    let assert_failure = |options: &str, expected: &str| {
        let mut zledger = std::process::Command::new(BINARY);
        zledger.current_dir(directory).args(format!("audit {REPLAY} {options}").split(' '));
        let output = zledger.output().unwrap();
        let stderr = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && stderr.contains(expected), "{options}: {stderr}");
        assert!(!directory.join("new.csv").exists(), "{options}");
    };
    assert_failure("--transfers new.csv --balances b.csv", "b.csv already exists");
    assert_failure("--transfers new.csv --balances new.csv", "both tables");
    assert_failure("--balances new.csv --checkpoint 99999", "does not cover checkpoint 99999");
    assert_failure("--checkpoint 1", "--transfers");
    let path = directory.join("export/sg.blocks");
    let mut bytes = std::fs::read(&path).unwrap();
    let offset = bytes.windows(4).position(|it| it == b"=1+1").unwrap();
    bytes[offset] = b'2';
    std::fs::write(&path, bytes).unwrap();
    assert_failure("--transfers new.csv", "no CSV file was written");
}
