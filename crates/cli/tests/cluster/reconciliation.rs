//! The reconciliation report before, during and after an outage.

use serde_json::{Value, json};

use crate::support::{TestCluster, build_transfer, wait_until};

const REGIONS: [&str; 2] = ["sg", "fra"];

fn run_reconcile(cluster: &TestCluster, arguments: &[&str]) -> Value {
    let output =
        cluster.run_command(&[&["reconcile", "--json", "--allow-provisional"], arguments].concat());
    assert!(output.status.success(), "{output:?}");
    serde_json::from_slice(&output.stdout).unwrap()
}

/// Returns each bank row's source, bank, and the amounts sent, credited, refunded and open.
fn summarize_banks(report: &Value) -> Value {
    let summarize_row = |row: &Value| {
        let amounts = ["sent", "credited", "refunded", "open"].map(|name| &row[name]["amount"]);
        json!([row["source"], row["bank"], amounts])
    };
    report["banks"].as_array().unwrap().iter().map(summarize_row).collect()
}

#[tokio::test]
async fn report_accounts_for_every_transfer_across_an_outage() {
    let cluster = TestCluster::start(&REGIONS, 3).await;
    for account in ["sg:1:1", "sg:2:1", "fra:2:1"] {
        cluster.open_account(account, 1000).await;
    }
    cluster.settle_transfer("sg:1:1", "fra:2:1", 1).await;
    cluster.wait_for_checkpoint("fra", |_| true).await;
    cluster.wait_for_checkpoint("sg", |_| true).await;
    cluster.controller.cut(Some(REGIONS), false).await.unwrap();
    let requests = [
        build_transfer("sg:2:1", "fra:2:1", 10),
        build_transfer("sg:1:1", "fra:2:404", 20),
        build_transfer("sg:1:1", "fra:2:1", 40),
        build_transfer("fra:2:1", "sg:1:1", 80),
    ];
    for request in &requests {
        cluster.send_transfer(request).await;
    }
    cluster.restart_replicas(&cluster.topology.list_replicas()).await;

    let report = run_reconcile(&cluster, &[]);
    let expected = json!([
        ["fra", 2, ["80", "0", "0", "80"]],
        ["sg", 1, ["61", "1", "0", "60"]],
        ["sg", 2, ["10", "0", "0", "10"]],
    ]);
    assert_eq!(summarize_banks(&report), expected);
    assert_eq!(report["banks"][1]["oldest_open"]["id"], json!(requests[1].id));
    assert_eq!(report["sources"]["sg"]["is_covered"], false);
    assert_eq!(report["verdict"]["unwitnessed_regions"], json!(["fra", "sg"]));
    let text = cluster.run_failing("reconcile").await;
    assert!(text.contains("the result is provisional"), "{text}");
    assert!(text.contains("Provisional: the figures balance"), "{text}");

    cluster.controller.heal(Some(REGIONS), false).await.unwrap();
    for request in &requests {
        cluster.wait_until_final(request).await;
    }
    wait_until("a checkpoint covers the report", async || {
        let sources = &run_reconcile(&cluster, &[])["sources"];
        REGIONS.iter().all(|region| sources[region]["is_covered"] == true)
    })
    .await;
    let report = run_reconcile(&cluster, &["--credential", "bank-1"]);
    assert_eq!(summarize_banks(&report), json!([["sg", 1, ["61", "41", "20", "0"]]]));
    let refunds = json!([{"reason": "account_not_found", "count": 1, "amount": "20"}]);
    assert_eq!(report["banks"][0]["refunds"], refunds);
    assert_eq!((&report["channels"], &report["totals"]), (&json!([]), &json!({})));
    assert_eq!(run_reconcile(&cluster, &["--bank", "1"])["banks"], report["banks"]);

    let output = cluster.run_command(&["reconcile", "--credential", "bank-1", "--bank", "2"]);
    let stderr = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && stderr.contains("only its own report"), "{output:?}");
    cluster.check_invariants().await;
}
