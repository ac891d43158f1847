//! ISO 20022 messages settle through the directory, once, and only on the sender's accounts.

pub mod cancellation;
mod new_bank;
pub mod payment;
pub mod queries;
pub mod resends;
pub mod returns;
mod saved_reports;
mod semantics;
mod statements;

use std::time::Duration;

use zledger_client::api::{MAX_BATCH_BODY_BYTES, MAX_BATCH_ITEMS, ProblemCode};
use zledger_client::{Error, Method};
use zledger_testbed::ReplicaName;

use self::payment::{CUSTOMER_NAME, Payment, format_message, send_message};
use crate::support::{TestCluster, wait_until};

const REGIONS: [&str; 2] = ["sg", "fra"];
pub const BICS: [&str; 3] = ["AAAASGSG", "BBBBSGSG", "CCCCDEFF"];

/// Gives banks 1 and 2 of `sg`, and bank 3 of `fra`, a BIC and a default account with 1000 yen.
pub async fn start_cluster(replica_count: u8) -> TestCluster {
    start_cluster_in_regions(&REGIONS, replica_count).await
}

async fn start_cluster_in_regions(regions: &[&str], replica_count: u8) -> TestCluster {
    let cluster = TestCluster::start(regions, replica_count).await;
    for ((bank, bic), account) in (1..).zip(BICS).zip(["sg:1:1", "sg:2:1", "fra:3:1"]) {
        cluster.open_account(account, 1000).await;
        let command =
            format!("admin bank set {bank} --bic {bic} --settlement-account JPY={account}");
        cluster.run_text(&command).await;
    }
    cluster
}

#[track_caller]
fn assert_refused(result: Result<Vec<String>, Error>, expected: ProblemCode) {
    assert!(
        matches!(&result, Err(Error::Refused(problem)) if problem.code == expected),
        "{result:?}"
    );
}

#[tokio::test]
async fn resend_gets_the_original_status_after_an_outage_and_a_directory_change() {
    let cluster = start_cluster(3).await;
    cluster.controller.cut(Some(REGIONS), false).await.unwrap();
    let payments = [
        Payment::new(BICS[0], BICS[1], 100),
        Payment::new(BICS[0], BICS[2], 200),
        Payment::new(BICS[0], "fra:3:404", 300),
        Payment::new(BICS[0], BICS[1], 5000),
        Payment::new(BICS[0], "DDDDDEFF", 1),
        Payment::new("sg:1:2", BICS[1], 1),
        Payment::new(BICS[0], "sg:2:404", 1),
    ];
    let payments = payments.each_ref();
    let mut expected = ["ACSC", "PDNG", "PDNG", "RJCT AM04", "RJCT RC04", "RJCT AC02", "RJCT AC03"];
    assert_eq!(cluster.send_payments(&payments).await, expected);

    // Every payment would now get other accounts, or would no longer be rejected.
    cluster.open_account("sg:1:2", 10_000).await;
    cluster.run_text("admin bank set 1 --settlement-account JPY=sg:1:2").await;
    cluster.run_text("admin bank set 3 --remove-bic CCCCDEFF --bic DDDDDEFF").await;
    cluster.restart_replicas(&cluster.topology.list_replicas()).await;
    assert_eq!(cluster.send_payments(&payments).await, expected);

    cluster.controller.heal(Some(REGIONS), false).await.unwrap();
    (expected[1], expected[2]) = ("ACSC", "RJCT AC03");
    wait_until("the holds end", async || cluster.send_payments(&payments).await == expected).await;
    let changed = Payment { amount: 101, ..payments[0].clone() };
    let new = Payment::new(BICS[0], "DDDDDEFF", 7);
    let statuses =
        cluster.send_payments(&[&changed, &new, &Payment { amount: 8, ..new.clone() }]).await;
    assert_eq!([&statuses[0], &statuses[2]], ["RJCT AM05"; 2]);
    for (payment, expected) in payments.into_iter().zip(expected) {
        assert_eq!(cluster.query_status("bank-1", payment).await, expected);
    }
    wait_until("the new default pays", async || cluster.get_balances("sg:1:2").await == (9993, 0))
        .await;
    assert_eq!(cluster.get_balances("sg:1:1").await, (700, 0));
    assert_eq!(cluster.get_balances("fra:3:1").await, (1207, 0));
    cluster.check_invariants().await;
}

#[tokio::test]
async fn bank_cannot_debit_or_learn_about_another_bank() {
    let cluster = start_cluster(1).await;
    let foreign =
        [BICS[1], "sg:2:1", "sg:2:404", "fra:3:1"].map(|payer| Payment::new(payer, "sg:1:1", 1));
    assert_eq!(cluster.send_payments(&foreign.each_ref()).await, ["RJCT AG01"; 4]);

    let payment = Payment::new(BICS[0], BICS[1], 10);
    assert_eq!(cluster.query_status("bank-1", &payment).await, "PDNG AG09");
    assert_eq!(cluster.send_payments(&[&payment]).await, ["ACSC"]);
    assert_eq!(cluster.query_status("bank-3", &payment).await, "PDNG AG09");
    let copy = send_message(cluster.get_client("bank-2"), format_message(&[&payment])).await;
    assert_eq!(copy.unwrap(), ["RJCT AG01"]);
    assert_eq!(cluster.query_status("bank-1", &payment).await, "ACSC");
    assert_eq!(cluster.get_balances("sg:2:1").await, (1010, 0));
    for role in ["treasury", "operator", "auditor"] {
        let result = send_message(cluster.get_client(role), payment.format_status_request()).await;
        assert_refused(result, ProblemCode::Forbidden);
    }
    let banks = cluster.get_client("bank-1").get_directory("sg").await.unwrap().banks;
    let counts = banks.iter().map(|bank| (bank.identifiers.len(), bank.settlement_accounts.len()));
    assert_eq!(counts.collect::<Vec<_>>(), [(1, 1), (1, 0), (1, 0), (0, 0)]);

    let transfer =
        cluster.get_client("bank-1").get_transfer("sg", payment.uetr, None).await.unwrap();
    let path = format!("/v1/audit/blocks?first={0}&last={0}", transfer.position.height);
    let auditor = cluster.get_client("auditor");
    let block = auditor.send_raw_request("sg", Method::GET, &path, "").await.unwrap();
    let block = String::from_utf8_lossy(&block);
    assert!(block.contains(&transfer.reference.unwrap()) && block.contains(CUSTOMER_NAME));
    let result = cluster.get_client("bank-3").send_raw_request("sg", Method::GET, &path, "").await;
    assert_refused(result.map(|_| Vec::new()), ProblemCode::Forbidden);
    cluster.check_invariants().await;
}

#[tokio::test]
async fn only_the_treasury_decides_where_a_payment_goes() {
    let cluster = start_cluster(1).await;
    cluster.open_account("sg:2:2", 0).await;
    let get_directory = async || cluster.get_client("auditor").get_directory("sg").await.unwrap();
    cluster.run_text("admin bank add 900 --home sg").await;
    let directory = get_directory().await;
    for change in [
        "set 2 --remove-bic BBBBSGSG",
        "set 3 --bic BBBBSGSG001",
        "set 2 --settlement-account JPY=sg:2:2",
        "set 2 --remove-settlement-account JPY",
        "add 901 --home sg --bic BBBBSGSG001",
    ] {
        for credential in ["operator", "auditor", "bank-2", "bank-3"] {
            let command = format!("admin bank {change} --credential {credential}");
            let output = cluster.run_failing(&command).await;
            assert!(output.contains("HTTP 403"), "{command}: {output}");
        }
    }
    assert_eq!(get_directory().await, directory);
    let payment = Payment::new(BICS[0], "BBBBSGSG001", 10);
    assert_eq!(cluster.send_payments(&[&payment]).await, ["ACSC"]);
    assert_eq!(cluster.get_balances("sg:2:1").await, (1010, 0));
    let output = cluster.run_failing("admin drain pause --credential treasury").await;
    assert!(output.contains("only the operator may administer"), "{output}");
}

#[tokio::test]
async fn refused_documents_change_nothing_and_the_largest_message_settles() {
    let cluster = start_cluster(1).await;
    let (client, payment) = (cluster.get_client("bank-1"), Payment::new(BICS[0], BICS[1], 1));
    let message = format_message(&[&payment]);
    for (document, code) in [
        (format!("<!DOCTYPE a [<!ENTITY b 'c'>]>{message}"), ProblemCode::InvalidRequest),
        ("<a>".repeat(1_000_000), ProblemCode::InvalidRequest),
        (format!("{message}{}", " ".repeat(MAX_BATCH_BODY_BYTES)), ProblemCode::TooLarge),
        (
            format_message(&[&payment, &Payment::new("fra:1:1", BICS[1], 1)]),
            ProblemCode::WrongRegion,
        ),
    ] {
        assert_refused(send_message(client, document).await, code);
    }
    assert_refused(
        send_message(cluster.get_client("bank-3"), message).await,
        ProblemCode::WrongRegion,
    );
    assert_eq!(cluster.query_status("bank-1", &payment).await, "PDNG AG09");

    cluster.fund_accounts(&["sg:1:1".into()], MAX_BATCH_ITEMS as u64).await;
    let payments: Vec<_> =
        (0..MAX_BATCH_ITEMS).map(|_| Payment::new(BICS[0], BICS[1], 1)).collect();
    let path = cluster.controller.get_directory().join("message.xml");
    std::fs::write(&path, format_message(&Vec::from_iter(&payments))).unwrap();
    for _ in 0..2 {
        let report = cluster.run_json("iso20022 submit message.xml --bank 1").await;
        assert_eq!(report["message"]["status"], "ACSC");
        assert_eq!(report["payments"].as_array().unwrap().len(), MAX_BATCH_ITEMS);
        assert_eq!(cluster.get_balances("sg:1:1").await, (1000, 0));
    }
    std::fs::write(&path, format_message(&[&Payment::new(BICS[0], "ZZZZDEFF", 1)])).unwrap();
    let output = cluster.run_failing("iso20022 submit message.xml --bank 1").await;
    assert!(output.contains("RC04") && output.contains("ZZZZDEFF"), "{output}");
    cluster.check_invariants().await;
}

#[tokio::test]
async fn report_does_not_replace_its_message() {
    let cluster = start_cluster(1).await;
    let message = format_message(&[&Payment::new(BICS[0], BICS[1], 1)]);
    let path = cluster.get_directory().join("message.xml");
    std::fs::write(&path, &message).unwrap();
    std::fs::hard_link(&path, path.with_file_name("link.xml")).unwrap();
    for name in ["message.xml", "link.xml"] {
        let command = format!("iso20022 submit message.xml --bank 1 --output {name}");
        assert!(cluster.run_failing(&command).await.contains("are the same file"));
        assert_eq!(std::fs::read_to_string(&path).unwrap(), message);
    }
    assert_eq!(cluster.get_balances("sg:1:1").await, (1000, 0));
}

#[tokio::test]
async fn region_without_a_majority_sends_no_report() {
    let cluster = start_cluster(3).await;
    let stopped = [1, 2].map(|index| ReplicaName::new("sg", index));
    cluster.kill_replicas(&stopped).await;
    let client = cluster.pin_client("bank-1", &ReplicaName::new("sg", 0));
    let client = client.with_timeout(Duration::from_secs(20));
    let payment = Payment::new(BICS[0], "ZZZZDEFF", 1);
    let (report, status) = tokio::join!(
        send_message(&client, format_message(&[&payment])),
        send_message(&client, payment.format_status_request()),
    );
    for result in [report, status] {
        assert!(
            matches!(result, Err(Error::Unavailable(_) | Error::OutcomeUnknown(_))),
            "{result:?}"
        );
    }
    cluster.restart_replicas(&stopped).await;
    cluster.check_invariants().await;
}

#[tokio::test]
async fn unusable_default_account_is_refused() {
    let cluster = start_cluster(1).await;
    cluster.open_account("sg:2:2", 0).await;
    cluster.run_text("account close sg:2:2").await;
    let get_directory = async || cluster.get_client("auditor").get_directory("fra").await.unwrap();
    let directory = get_directory().await;
    for (entry, expected) in [
        ("JPY=sg:2:404", "does not exist"),
        ("EUR=sg:2:1", "is in JPY, not EUR"),
        ("JPY=sg:2:2", "is closed"),
    ] {
        let output =
            cluster.run_failing(&format!("admin bank set 2 --settlement-account {entry}")).await;
        assert!(output.contains(expected), "{output}");
    }
    assert_eq!(get_directory().await, directory);
}
