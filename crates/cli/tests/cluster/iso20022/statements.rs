//! Statements as camt.053, and their agreement with every route and format.

use std::{collections::HashSet, time::Duration};

use jiff::Timestamp;
use zledger_client::Method;
use zledger_client::api::{
    BulkIssuanceItem, BulkIssuanceRequest, MAX_PAGE_ITEMS, ReceiptMode, Uuid,
};
use zledger_testbed::ReplicaName;

use super::payment::Payment;
use super::{BICS, start_cluster};
use crate::support::{CURRENCY, TestCluster, build_transfer, wait_for_value, wait_until};

/// Returns a time after everything so far, and before everything that follows.
async fn end_period() -> Timestamp {
    const MARGIN: Duration = Duration::from_millis(5);
    tokio::time::sleep(MARGIN).await;
    let time = Timestamp::now();
    tokio::time::sleep(MARGIN).await;
    time
}

/// Sends a transfer from `sg:1:1` by each route, and waits until all have settled.
async fn send_by_each_route(cluster: &TestCluster, payee: &str, payee_bic: &str) -> [Uuid; 3] {
    let [single, batched] = [1, 2].map(|amount| build_transfer("sg:1:1", payee, amount));
    let payment = Payment::new(BICS[0], payee_bic, 3);
    let batch = std::slice::from_ref(&batched);
    cluster.send_transfer(&single).await;
    cluster.get_client("bank-1").send_transfers(batch, ReceiptMode::Shared).await.unwrap();
    wait_until("the resent payment has settled", async || {
        cluster.send_payments(&[&payment]).await == ["ACSC"]
    })
    .await;
    [single.id, batched.id, payment.uetr]
}

/// Reads a closed statement from every replica, and checks that they agree.
async fn read_statement(cluster: &TestCluster, account: &str, query: &str) -> String {
    let (region, path) =
        (account.split(':').next().unwrap(), format!("/v1/accounts/{account}/statement?{query}"));
    let mut statements = Vec::new();
    for index in 0..cluster.topology.replica_count {
        let client = cluster.pin_client("auditor", &ReplicaName::new(region, index));
        let read = async || client.send_raw_request(region, Method::GET, &path, "").await.ok();
        statements.push(wait_for_value(&format!("{path} is served"), read).await);
    }
    statements.dedup();
    assert_eq!(statements.len(), 1, "{statements:?}");
    String::from_utf8(statements[0].to_vec()).unwrap()
}

#[tokio::test]
async fn transfer_of_each_route_is_on_exactly_one_statement() {
    let cluster = start_cluster(3).await;
    let mut periods = Vec::new();
    let mut start = end_period().await;
    for _ in 0..2 {
        let local_ids = send_by_each_route(&cluster, "sg:2:1", BICS[1]).await;
        let remote_ids = send_by_each_route(&cluster, "fra:3:1", BICS[2]).await;
        let end = end_period().await;
        periods.push((std::mem::replace(&mut start, end), end, local_ids, remote_ids));
    }
    for (from, to, local_ids, remote_ids) in periods {
        let all_ids = [local_ids, remote_ids].concat();
        for (account, ids) in
            [("sg:1:1", &all_ids[..]), ("sg:2:1", &local_ids), ("fra:3:1", &remote_ids)]
        {
            let read = async |format| {
                read_statement(&cluster, account, &format!("from={from}&to={to}&format={format}"))
                    .await
            };
            let (json, csv, camt) = (read("json").await, read("csv").await, read("camt053").await);
            assert_eq!(camt.matches("<Ntry>").count(), ids.len(), "{camt}");
            assert_eq!(json.matches("\"direction\"").count(), ids.len(), "{json}");
            for id in ids {
                assert_eq!(
                    camt.matches(&format!("<ClrSysRef>{}<", id.simple())).count(),
                    1,
                    "{camt}"
                );
                assert_eq!(json.matches(&format!("\"id\":\"{id}\"")).count(), 1, "{json}");
                assert_eq!(csv.matches(&format!(",{id},")).count(), 1, "{csv}");
            }
            let command =
                format!("account statement {account} --from {from} --to {to} --format camt053");
            assert_eq!(cluster.run_text(&command).await, camt);
            assert!(camt.contains("<Cd>CLBD</Cd>"), "{camt}");
        }
    }
    let interim = cluster.run_text("account statement sg:1:1 --format camt053").await;
    assert!(interim.contains("<Cd>ITBD</Cd>") && !interim.contains("CLBD"), "{interim}");
    cluster.check_invariants().await;
}

#[tokio::test]
async fn closing_balance_of_a_day_has_the_date_of_that_day() {
    let cluster = start_cluster(1).await;
    for (to, expected) in [
        ("2020-02-01T00:00:00Z", "2020-01-31T23:59:59.999Z"),
        ("2020-01-31T16:00:00Z", "2020-01-31T16:00:00Z"),
    ] {
        let query = format!("from=2020-01-31T00:00:00Z&to={to}&format=camt053");
        let camt = read_statement(&cluster, "sg:1:1", &query).await;
        assert_eq!(list_texts(&camt, "<Dt><DtTm>"), ["2020-01-31T00:00:00Z", expected], "{camt}");
        assert_eq!(list_texts(&camt, "<ToDtTm>"), [to]);
    }
}

fn list_texts<'a>(document: &'a str, start_tag: &str) -> Vec<&'a str> {
    document.split(start_tag).skip(1).map(|rest| rest.split('<').next().unwrap()).collect()
}

#[tokio::test]
async fn interim_statement_has_exactly_the_entries_before_its_end() {
    let (cluster, is_done) = (start_cluster(1).await, std::cell::Cell::new(false));
    let run_load = async || {
        while !is_done.get() {
            cluster.settle_transfer("sg:1:1", "sg:2:1", 1).await;
            cluster.settle_transfer("sg:2:1", "sg:1:1", 1).await;
        }
    };
    let pull_statements = async {
        let mut from = Timestamp::UNIX_EPOCH.to_string();
        for index in 0..20 {
            // In an idle region, a period stays open for long after its end.
            is_done.set(index >= 16);
            let transfer = build_transfer("sg:1:1", "sg:2:1", 1);
            cluster.send_transfer(&transfer).await;
            let query = format!("from={from}&format=camt053");
            let command = format!("account statement sg:2:1 --from {from} --format camt053");
            let interim = match index % 2 {
                0 => read_statement(&cluster, "sg:2:1", &query).await,
                _ => cluster.run_text(&command).await,
            };
            from = list_texts(&interim, "<ToDtTm>").concat();
            let closed = read_statement(&cluster, "sg:2:1", &format!("{query}&to={from}")).await;
            assert!(closed.contains("CLBD"), "entries can still be booked before {from}");
            assert_ne!(list_texts(&interim, "<MsgId>"), list_texts(&closed, "<MsgId>"));
            assert_eq!(list_texts(&interim, "<ClrSysRef>"), list_texts(&closed, "<ClrSysRef>"));
            assert!(
                interim.contains("ITBD") && interim.contains(&transfer.id.simple().to_string())
            );
        }
    };
    tokio::join!(pull_statements, run_load(), run_load(), run_load());
}

#[tokio::test]
async fn statement_of_a_future_period_is_not_created_in_the_future() {
    let cluster = start_cluster(1).await;
    let path = "/v1/accounts/sg:1:1/statement?from=2200-01-01T00:00:00Z&format=camt053";
    let reply = cluster.get_client("bank-1").send_raw_request("sg", Method::GET, path, "").await;
    assert!(reply.is_err_and(|error| error.to_string().contains("no opening balance yet")));
    let command = "account statement sg:1:1 --format camt053 --date 2200-01-01";
    let output = cluster.run_failing(command).await;
    assert!(output.contains("no opening balance yet") && !output.contains("<Bal>"), "{output}");
}

#[tokio::test]
async fn items_of_a_bulk_issuance_have_distinct_references_across_pages() {
    let cluster = start_cluster(1).await;
    // The account's first issuance moves the last item to the second page.
    let item = BulkIssuanceItem { account: "sg:1:1".into(), amount: "1".into() };
    let (id, items) = (Uuid::new_v4(), vec![item; MAX_PAGE_ITEMS]);
    let request = BulkIssuanceRequest { id, currency: CURRENCY.into(), items, reference: None };
    let position = cluster.get_client("treasury").issue_bulk(&request).await.unwrap().position;
    let statement = read_statement(&cluster, "sg:1:1", "format=camt053").await;
    let parts = statement.split("<AcctSvcrRef>").skip(1);
    let references = Vec::from_iter(parts.map(|rest| rest.split('<').next().unwrap()));
    assert_eq!(references[1], format!("{}-{}", position.height, position.index));
    assert_eq!(HashSet::<&str>::from_iter(references).len(), MAX_PAGE_ITEMS + 1);
}
