//! `zledger admin bank add`: a new bank works in every region, while other banks keep settling.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use zledger_client::api::{OpenAccountRequest, ProblemCode};
use zledger_client::{Client, FeedQuery, StatementQuery};
use zledger_testbed::ReplicaName;

use super::payment::{Payment, format_message};
use super::{BICS, REGIONS, start_cluster};
use crate::credentials::create_credential;
use crate::support::{CURRENCY, TestCluster, build_transfer, run_command, wait_until};

const ACCOUNTS: [&str; 2] = ["sg:900:1", "fra:900:1"];

/// Adds bank 900, first in only one region, and opens its accounts through every replica.
async fn add_bank(cluster: &TestCluster) -> Client {
    let client = create_credential(cluster, "bank-900", "bank-900").await;
    cluster.run_text("admin credential issue bank-900/bank-900.pem --holder hub").await;
    let add = "admin bank add 900 --home fra --bic NEWBDEFF --settlement-account JPY=fra:900:1";
    cluster.run_text(&format!("{add} --region fra")).await;
    let opening = |id: &str| OpenAccountRequest { id: id.into(), currency: CURRENCY.into() };
    let error = client.open_account(&opening(ACCOUNTS[0])).await.unwrap_err();
    assert!(error.has_code(ProblemCode::InvalidRequest), "{error}");
    let output = cluster.run_failing("admin bank add 900 --home sg --region sg").await;
    assert!(output.contains("already has the home region fra"), "{output}");

    cluster.run_text(add).await;
    for (region, account) in REGIONS.into_iter().zip(ACCOUNTS) {
        for index in 0..cluster.topology.replica_count {
            let replica = client.pin_replica(region, index.into()).unwrap().with_retries(true);
            replica.open_account(&opening(account)).await.unwrap();
        }
    }
    client
}

async fn wait_for_balance(client: &Client, account: &str, expected: &str) {
    wait_until(&format!("{account} has {expected}"), async || {
        let account = client.get_account(&account.into()).await.unwrap();
        account.available == expected && account.held == "0"
    })
    .await;
}

/// Pays the new bank by both routes, and lets it pay everything back.
async fn exchange_money(cluster: &TestCluster, client: &Client) {
    cluster.settle_transfer("sg:1:1", ACCOUNTS[0], 10).await;
    cluster.send_payments(&[&Payment::new(BICS[0], "NEWBDEFF", 20)]).await;
    wait_for_balance(client, ACCOUNTS[1], "20").await;
    client.send_transfer(&build_transfer(ACCOUNTS[0], "fra:3:1", 10)).await.unwrap();
    let message = format_message(&[&Payment::new("NEWBDEFF", BICS[0], 20)]);
    std::fs::write(cluster.controller.get_directory().join("message.xml"), message).unwrap();
    cluster.run_text("iso20022 submit message.xml --bank 900").await;
    for account in ACCOUNTS {
        wait_for_balance(client, account, "0").await;
    }
}

#[tokio::test]
async fn added_bank_works_in_every_region_under_load() {
    let cluster = start_cluster(3).await;
    let is_done = AtomicBool::new(false);
    let run_load = async |payer, payee| {
        while !is_done.load(Relaxed) {
            cluster.settle_transfer(payer, payee, 1).await;
            cluster.settle_transfer(payee, payer, 1).await;
        }
    };
    let run_script = async {
        let client = add_bank(&cluster).await;
        exchange_money(&cluster, &client).await;
        is_done.store(true, Relaxed);
        client
    };
    let (client, ..) =
        tokio::join!(run_script, run_load("sg:1:1", "sg:2:1"), run_load("sg:2:1", "fra:3:1"));

    cluster.restart_replicas(&[0, 1, 2].map(|index| ReplicaName::new("fra", index))).await;
    for (region, account) in REGIONS.into_iter().zip(ACCOUNTS) {
        let statement =
            client.get_account_statement(&account.into(), &StatementQuery::default()).await;
        assert_eq!(statement.unwrap().entries.len(), 2);
        let query = FeedQuery { bank: Some(900), ..FeedQuery::default() };
        let events = cluster.get_client("auditor").get_events(region, &query).await.unwrap().events;
        assert_eq!(events.len(), 3, "expected a credit, a hold and its release: {events:?}");
    }
    assert_eq!(cluster.run_text("events 900").await.matches(ACCOUNTS[1]).count(), 3);
    // A region has no report before it learns of the first checkpoint, which a restart can delay.
    for region in REGIONS {
        cluster.wait_for_checkpoint(region, |_| true).await;
    }
    let report = cluster.run_text("reconcile --bank 900 --credential auditor --allow-provisional");
    assert!(report.await.contains("900"));
    assert!(cluster.run_text("admin bank list").await.contains("NEWBDEFFXXX"));
    for (command, reason) in [
        ("admin bank set 1 --bic NEWBDEFF", "identifier_in_use"),
        ("admin bank set 901 --bic ZZZZDEFF", "bank_not_found"),
        ("admin bank set 900 --settlement-account JPY=sg:900:1", "home_region_mismatch"),
    ] {
        assert!(cluster.run_failing(command).await.contains(reason), "{command}");
    }
    cluster.run_json("audit export --cluster cluster.json --output export").await;
    cluster.run_json("audit replay export --trust-root trust-root.json").await;
    cluster.check_invariants().await;
}

#[tokio::test]
async fn bank_gets_no_second_home_region_while_the_first_does_not_answer() {
    let cluster = TestCluster::start(&REGIONS, 1).await;
    cluster.run_text("admin bank add 900 --home fra --region fra").await;
    cluster.controller.pause(&ReplicaName::new("fra", 0)).await.unwrap();
    let output = cluster.run_failing("admin bank add 900 --home sg --region sg --timeout 2").await;
    assert!(output.contains("cannot check whether fra has another home region"), "{output}");
    let directory = cluster.get_client("operator").get_directory("sg").await.unwrap();
    assert!(directory.banks.iter().all(|entry| entry.bank != 900));
}

#[tokio::test]
async fn concurrent_commands_give_a_bank_one_home_region() {
    let cluster = TestCluster::start(&REGIONS, 1).await;
    for bank in 900..920 {
        let [first, second] = REGIONS.map(async |home| {
            let selection = if bank % 2 == 0 { format!(" --region {home}") } else { String::new() };
            let command = format!("admin bank add {bank} --home {home}{selection}");
            run_command(cluster.get_directory(), &command).await.status.success()
        });
        let (is_first_applied, is_second_applied) = tokio::join!(first, second);
        let mut homes = Vec::new();
        for region in REGIONS {
            let banks = cluster.get_client("operator").get_directory(region).await.unwrap().banks;
            homes.extend(banks.into_iter().filter(|it| it.bank == bank).map(|it| it.home_region));
        }
        homes.dedup();
        assert_eq!(homes.len(), 1, "bank {bank} has the home regions {homes:?}");
        assert_ne!(is_first_applied, is_second_applied);
    }
}

#[tokio::test]
async fn unusable_default_account_is_refused_and_a_missing_one_is_reported() {
    let cluster = TestCluster::start(&["sg"], 1).await;
    cluster.open_account("sg:2:1", 0).await;
    cluster.open_account("sg:2:2", 0).await;
    cluster.run_text("account close sg:2:2").await;
    let get_directory = async || cluster.get_client("auditor").get_directory("sg").await.unwrap();
    let (directory, command) = (get_directory().await, "admin bank set 2 --settlement-account");
    for (entry, expected) in [("EUR=sg:2:1", "is in JPY, not EUR"), ("JPY=sg:2:2", "is closed")] {
        let output = cluster.run_failing(&format!("{command} {entry}")).await;
        assert!(output.contains(expected), "{output}");
    }
    assert_eq!(get_directory().await, directory);
    let output = run_command(cluster.get_directory(), &format!("{command} JPY=sg:2:404")).await;
    assert!(String::from_utf8_lossy(&output.stderr).contains("sg:2:404 does not exist yet"));
    assert!(output.status.success() && get_directory().await != directory);
    cluster.run_text(&format!("{command} JPY=sg:2:1")).await;
    let directory = get_directory().await;
    let output = cluster.run_failing(&format!("{command} JPY=sg:2:404")).await;
    assert!(output.contains("open it before it replaces sg:2:1"), "{output}");
    assert_eq!(get_directory().await, directory);
}
