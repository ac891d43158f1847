//! Commands keep payments from other users, and another bank's text from the terminal.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use zledger_client::api::TransferRequest;

use crate::support::{TestCluster, build_transfer};

const REFERENCE: &str = "invoice \u{202e}fdp.exe\u{2066}";

fn assert_private(path: &Path) {
    let mode = fs::metadata(path).unwrap().permissions().mode() & 0o777;
    assert_eq!(mode, if path.is_dir() { 0o700 } else { 0o600 }, "{path:?} has mode {mode:o}");
    for entry in fs::read_dir(path).into_iter().flatten() {
        assert_private(&entry.unwrap().path());
    }
}

#[tokio::test]
async fn files_with_payments_are_private_and_references_are_escaped() {
    let cluster = TestCluster::start(&["sg"], 1).await;
    cluster.open_accounts(&["sg:1:1".into(), "sg:1:2".into()], 100).await;
    let request = TransferRequest {
        reference: Some(REFERENCE.into()),
        ..build_transfer("sg:1:1", "sg:1:2", 1)
    };
    cluster.send_transfer(&request).await;
    let (directory, id) = (cluster.get_directory(), request.id);
    let rows = format!(
        "debit_account,credit_account,amount,currency,reference\nsg:1:1,sg:1:2,1,JPY,{REFERENCE}\n"
    );
    fs::write(directory.join("rows.csv"), rows).unwrap();
    let message = include_str!("../../../../examples/pacs.008.xml");
    fs::write(directory.join("message.xml"), message).unwrap();

    let names = ["proof.json", "results.csv", "receipts.jsonl", "reply.xml"];
    // The second round writes to files that other users can read.
    for _ in 0..2 {
        cluster.run_text(&format!("transfer proof {id} --bank 1 --output proof.json")).await;
        let outputs = "--results results.csv --receipts receipts.jsonl";
        cluster.run_text(&format!("transfer import rows.csv --label test {outputs}")).await;
        // The directory has none of the message's BICs.
        cluster.run_failing("iso20022 submit message.xml --bank 1 --output reply.xml").await;
        for path in names.map(|name| directory.join(name)) {
            assert_private(&path);
            fs::set_permissions(path, Permissions::from_mode(0o644)).unwrap();
        }
    }
    cluster.run_text("audit export --cluster cluster.json --output export").await;
    cluster.run_text("backup create backup --region sg").await;
    for name in ["export", "backup"] {
        assert_private(&directory.join(name));
    }

    let proof: serde_json::Value =
        zledger_config::read_json(&directory.join("proof.json")).unwrap();
    let verify =
        format!("audit verify-proof proof.json --root {}", proof["root"].as_str().unwrap());
    let show = format!("transfer show {id} --bank 1");
    for command in [&show, &verify, "events 1", "account statement sg:1:2"] {
        for option in ["", " --json"] {
            let output = cluster.run_text(&format!("{command}{option}")).await;
            assert!(output.contains("202e") && output.is_ascii(), "{command}{option}: {output}");
        }
    }
    assert_eq!(cluster.run_json(&show).await["reference"], REFERENCE);
    let statement = cluster.run_text("account statement sg:1:2 --format camt053").await;
    assert!(statement.contains("invoice &#x202e;fdp.exe&#x2066;"), "{statement}");
    let error = cluster.run_failing("transfer import \u{1b}[2J.csv --label test").await;
    assert!(error.contains("\\u001b[2J.csv"), "{error:?}");
}
