//! A payment that lacked funds settles at most once, by an explicit attempt under its UETR.

use futures_util::future::join_all;
use zledger_client::api::{LinkMode, ProblemCode};
use zledger_client::{Client, Error};
use zledger_iso20022::ReportSummary;
use zledger_testbed::ReplicaName;

use super::cancellation::format_cancellation;
use super::payment::{Payment, format_message, list_statuses, send_message};
use super::returns::{format_return, format_returns};
use super::{BICS, assert_refused, start_cluster};
use crate::support::wait_until;

pub async fn send_attempt(
    client: &Client,
    payments: &[&Payment],
    number: u8,
) -> Result<Vec<String>, Error> {
    Ok(list_statuses(&client.send_iso20022_attempt("sg", format_message(payments), number).await?))
}

#[tokio::test]
async fn unfunded_payment_settles_once_and_only_by_an_attempt() {
    let cluster = start_cluster(3).await;
    let bank = cluster.get_client("bank-1");
    let unfunded = Payment::new(BICS[0], BICS[2], 5000);
    let payments =
        [&Payment::new(BICS[0], BICS[1], 1), &unfunded, &Payment::new(BICS[0], "DDDDDEFF", 1)];
    assert_refused(send_attempt(bank, &payments, 2).await, ProblemCode::InvalidRequest);
    let first_statuses = ["ACSC", "RJCT AM04", "RJCT RC04"];
    for number in [1, 2] {
        assert_eq!(send_attempt(bank, &payments, number).await.unwrap(), first_statuses);
    }
    cluster.fund_accounts(&["sg:1:1".into()], 50_000).await;
    assert_eq!(send_attempt(bank, &payments, 2).await.unwrap(), first_statuses);
    for number in [0, 4, 11] {
        assert_refused(send_attempt(bank, &payments, number).await, ProblemCode::InvalidRequest);
    }
    let changed = Payment { creditor: BICS[1].into(), ..unfunded.clone() };
    assert_eq!(send_attempt(bank, &[&changed], 3).await.unwrap(), ["RJCT AM05"]);

    let race = async |index: u8| {
        let client = cluster.pin_client("bank-1", &ReplicaName::new("sg", index % 3));
        for number in 3..=10 {
            let statuses = send_attempt(&client, &payments, number).await.unwrap();
            assert!(["PDNG", "ACSC"].contains(&&*statuses[1]), "{statuses:?}");
        }
    };
    join_all((0..6).map(race)).await;
    wait_until("the query finds the last attempt", async || {
        cluster.query_status("bank-1", &unfunded).await == "ACSC"
    })
    .await;
    cluster.restart_replicas(&cluster.topology.list_replicas()).await;
    assert_eq!(cluster.send_payments(&payments).await, first_statuses);
    std::fs::write(cluster.get_directory().join("one.xml"), format_message(&[&unfunded])).unwrap();
    let text = cluster.run_text("iso20022 submit one.xml --bank 1 --attempt 4").await;
    assert!(text.contains("ACSC"), "{text}");
    assert_eq!(cluster.get_balances("sg:1:1").await, (45_999, 0));
    assert_eq!(cluster.get_balances("fra:3:1").await, (6000, 0));

    // The receiver's region has no record of the rejected attempts.
    let receiver = cluster.get_client("bank-3");
    let report = receiver.send_iso20022("fra", unfunded.format_status_request()).await.unwrap();
    let id = ReportSummary::parse(&report).unwrap().transactions[0].transfer_id.unwrap();
    let ids = receiver.get_transfer("fra", id, Some(1)).await.unwrap().iso20022.unwrap();
    assert_eq!((ids.uetr, ids.attempt), (Some(unfunded.uetr), Some(3)));
    let message = format_returns(&[format_return("R", &unfunded, 5000)]);
    wait_until("the attempt is returned by its UETR", async || {
        list_statuses(&receiver.send_iso20022("fra", message.clone()).await.unwrap()) == ["ACSC"]
    })
    .await;
    cluster.replay_history().await;
    cluster.check_invariants().await;
}

#[tokio::test]
async fn cancelled_attempt_is_the_last() {
    let cluster = start_cluster(1).await;
    let (bank, payment) = (cluster.get_client("bank-1"), Payment::new(BICS[0], BICS[2], 1500));
    let has_mode = async |mode| cluster.get_link("sg", "fra").await.mode == mode;
    wait_until("the link is connected", async || has_mode(LinkMode::Connected).await).await;
    cluster.controller.cut(None, false).await.unwrap();
    wait_until("the link is autonomous", async || has_mode(LinkMode::Autonomous).await).await;
    assert_eq!(cluster.send_payments(&[&payment]).await, ["RJCT AM04"]);
    cluster.fund_accounts(&["sg:1:1".into()], 1000).await;
    assert_eq!(send_attempt(bank, &[&payment], 2).await.unwrap(), ["PDNG"]);
    assert_eq!(send_message(bank, format_cancellation(&[&payment])).await.unwrap(), ["ACCR"]);
    assert_eq!(send_attempt(bank, &[&payment], 3).await.unwrap(), ["RJCT DS02"]);
    assert_eq!(cluster.get_balances("sg:1:1").await, (2000, 0));
    cluster.controller.heal(None, false).await.unwrap();
    cluster.check_invariants().await;
}
