//! The reconciliation report before, during and after an outage.

use serde_json::{Value, json};

use crate::support::{TestCluster, build_transfer, run_command, wait_until};

const REGIONS: [&str; 2] = ["sg", "fra"];

fn run_reconcile(cluster: &TestCluster, arguments: &[&str]) -> Value {
    let provisional = (!arguments.contains(&"--require-final")).then_some("--allow-provisional");
    let output = cluster
        .run_command(&[&["reconcile", "--json"], provisional.as_slice(), arguments].concat());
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

    assert_eq!(report["verdict"]["is_final"], false);
    let output =
        run_command(cluster.get_directory(), "reconcile --require-final --timeout 3").await;
    let stderr = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && stderr.contains("open holds is 4"), "{output:?}");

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

/// Returns each row of `side` with its banks, and its amounts credited and not credited.
fn summarize_flows(report: &Value, side: &str) -> Value {
    let channels = report["flows"][side].as_array().unwrap().iter();
    let mut rows = Vec::from_iter(
        channels.flat_map(|channel| channel["rows"].as_array().unwrap()).map(|row| {
            let returned = &row[if side == "outgoing" { "refunded" } else { "refused" }];
            json!([
                row["sending_bank"],
                row["receiving_bank"],
                row["credited"]["amount"],
                returned["amount"]
            ])
        }),
    );
    rows.sort_by_key(Value::to_string);
    rows.into()
}

#[tokio::test]
async fn both_banks_prove_an_outage_final_under_traffic() {
    let cluster = TestCluster::start(&REGIONS, 1).await;
    for account in ["sg:1:1", "sg:3:1", "fra:2:1", "fra:4:1"] {
        cluster.open_account(account, 1_000_000).await;
    }
    cluster.settle_transfer("sg:1:1", "fra:2:1", 1).await;
    let start = run_reconcile(&cluster, &["--require-final"])["flows"]["to"].clone();
    cluster.controller.cut(Some(REGIONS), false).await.unwrap();
    for (payer, payee, amount) in [
        ("sg:1:1", "fra:2:1", 10),
        ("sg:1:1", "fra:2:404", 20),
        ("sg:3:1", "fra:4:1", 40),
        ("fra:2:1", "sg:1:1", 80),
    ] {
        cluster.send_transfer(&build_transfer(payer, payee, amount)).await;
    }
    let end = run_reconcile(&cluster, &[])["flows"]["to"].clone();
    let (start, end) = (start.as_str().unwrap(), end.as_str().unwrap());
    cluster.controller.heal(Some(REGIONS), false).await.unwrap();

    let check_period = async |credential| {
        let period = format!("--from {start} --held-before {end} --credential {credential}");
        cluster.run_json(&format!("reconcile --require-final --timeout 60 {period}")).await
    };
    let run_commands = async {
        // Without a period, any open hold fails the command.
        let now =
            cluster.run_json("reconcile --require-final --timeout 60 --from 1970-01-01T00:00:00Z");
        tokio::join!(now, check_period("auditor"), check_period("bank-1"), check_period("bank-2"))
    };
    let send_transfers = async {
        loop {
            cluster.send_transfer(&build_transfer("sg:1:1", "fra:2:1", 1)).await;
        }
    };
    let (now, all, first, second) = tokio::select! {
        reports = run_commands => reports,
        () = send_transfers => unreachable!(),
    };
    let sent_counts = [&now["flows"]["outgoing"][1]["rows"][0], &now["banks"][1]]
        .map(|row| row["sent"]["count"].as_u64().unwrap());
    assert!(sent_counts[0] < sent_counts[1], "traffic continued after the period: {now}");
    for (report, expected) in [
        (&all, json!([[1, 2, "10", "20"], [2, 1, "80", "0"], [3, 4, "40", "0"]])),
        (&first, json!([[1, 2, "10", "20"], [2, 1, "80", null]])),
        (&second, json!([[1, 2, "10", null], [2, 1, "80", "0"]])),
    ] {
        assert_eq!(summarize_flows(report, "outgoing"), expected);
        assert_eq!(summarize_flows(report, "incoming"), expected);
        assert_eq!(report["verdict"]["is_final"], true);
    }
    cluster.check_invariants().await;
}

#[tokio::test]
async fn require_final_waits_through_a_pause_of_the_checkpoints() {
    let cluster = TestCluster::start(&REGIONS, 1).await;
    cluster.open_account("sg:1:1", 10).await;
    let end = run_reconcile(&cluster, &["--require-final"])["flows"]["to"].clone();
    cluster.controller.cut(Some(REGIONS), false).await.unwrap();
    cluster.open_account("sg:1:2", 10).await;
    let command = format!("reconcile --require-final --timeout 90 --to {}", end.as_str().unwrap());
    let heal_later = async {
        // Longer than a report without --require-final waits for a checkpoint.
        tokio::time::sleep(std::time::Duration::from_secs(12)).await;
        cluster.controller.heal(Some(REGIONS), false).await.unwrap();
    };
    let (report, ()) = tokio::join!(cluster.run_json(&command), heal_later);
    assert_eq!(report["verdict"]["is_final"], true);
}
