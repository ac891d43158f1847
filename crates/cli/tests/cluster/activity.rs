//! Feeds and statements are complete, repeatable on any replica, and private to their bank.

use std::process::Stdio;

use jiff::Timestamp;
use tokio::io::{AsyncBufReadExt, BufReader};
use zledger_client::api::EntryKind::{
    Credit, Debit, Freeze, Hold, Issuance, Refund, Rejection, Release,
};
use zledger_client::api::{
    AccountAction, Direction, FeedEvent, MAX_BATCH_ITEMS, OutcomeStatus, ProblemCode, Reason,
    ReceiptMode, StatementLine, StatementPage, TransferRequest,
};
use zledger_client::{Client, Error, FeedQuery, Method, StatementQuery};
use zledger_testbed::ReplicaName;

use crate::support::{TIMEOUT, TestCluster, build_transfer, wait_for_value, wait_until};

async fn read_feed(client: &Client, region: &str, mut query: FeedQuery) -> Vec<FeedEvent> {
    let mut events = Vec::new();
    loop {
        let page = client.get_events(region, &query).await.unwrap();
        events.extend(page.events);
        if !page.has_more {
            return events;
        }
        query.cursor = Some(page.next_cursor);
    }
}

/// Joins all pages into one.
pub async fn read_statement(
    client: &Client,
    account: &str,
    mut query: StatementQuery,
) -> StatementPage {
    let account = account.into();
    let mut statement = client.get_account_statement(&account, &query).await.unwrap();
    while statement.next_cursor.is_some() {
        query.cursor = statement.next_cursor;
        let page = client.get_account_statement(&account, &query).await.unwrap();
        assert_eq!(page.summary, statement.summary);
        statement.entries.extend(page.entries);
        statement.open_holds.extend(page.open_holds);
        (statement.totals, statement.next_cursor) = (page.totals, page.next_cursor);
    }
    statement
}

async fn read_closed_statement(
    client: &Client,
    account: &str,
    query: StatementQuery,
) -> StatementPage {
    wait_for_value("the statement is closed", async || {
        Some(read_statement(client, account, query.clone()).await)
            .filter(|page| page.summary.is_closed)
    })
    .await
}

async fn read_text(client: &Client, region: &str, path: &str) -> Result<String, Error> {
    let body = client.send_raw_request(region, Method::GET, path, "").await?;
    Ok(String::from_utf8(body.into()).unwrap())
}

fn parse_lines<Line: serde::de::DeserializeOwned>(text: &str) -> Vec<Line> {
    text.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

fn pin_clients(cluster: &TestCluster, region: &str) -> [Client; 3] {
    [0, 1, 2].map(|index| {
        cluster.pin_client("bank-1", &ReplicaName::new(region, index)).with_retries(true)
    })
}

#[tokio::test]
async fn pages_within_one_block_keep_their_filter_across_replicas_and_new_entries() {
    let cluster = TestCluster::start(&["sg"], 3).await;
    let (account, other) = ("sg:1:1", "sg:1:2");
    cluster.open_account(account, 100).await;
    cluster.open_account(other, 1000).await;
    let clients = pin_clients(&cluster, "sg");
    let from = Some(Timestamp::now());
    read_closed_statement(&clients[0], account, StatementQuery { to: from, ..Default::default() })
        .await;
    let requests: Vec<_> = (0..25)
        .map(|index| match index % 2 {
            0 => build_transfer(other, account, 10),
            _ => build_transfer(account, other, 1),
        })
        .collect();
    clients[0].send_transfers(&requests, ReceiptMode::Shared).await.unwrap();
    let query = StatementQuery { from, limit: Some(5), ..Default::default() };
    let full = read_statement(&clients[0], account, query.clone()).await;
    let summary = &full.summary;
    assert_eq!([&*summary.opening_balance, &*summary.closing_balance], ["100", "218"]);
    assert!(
        full.entries.iter().map(|entry| entry.id).eq(requests.iter().map(|request| request.id))
    );
    assert!(
        full.entries.iter().all(|entry| entry.position.height == full.entries[0].position.height)
    );
    assert_eq!(full.entries[24].balance, "218");

    let (mut query, mut pages) =
        (StatementQuery { direction: Some(Direction::Credit), ..query }, Vec::new());
    for client in &clients {
        let page = client.get_account_statement(&account.into(), &query).await.unwrap();
        // Later requests give only the cursor, which must keep the filter.
        query = StatementQuery {
            cursor: page.next_cursor.clone(),
            limit: Some(5),
            ..Default::default()
        };
        pages.push(page);
        cluster.settle_transfer(other, account, 7).await;
    }
    assert_eq!(pages.iter().map(|page| page.entries.len()).collect::<Vec<_>>(), [5, 5, 3]);
    assert!(pages.iter().flat_map(|page| &page.entries).eq(full.entries.iter().step_by(2)));
    assert_eq!((&pages[2].totals, &pages[2].next_cursor), (&full.totals, &None));
    let cursor = pages[0].next_cursor.clone();
    let conflicting =
        StatementQuery { cursor, direction: Some(Direction::Debit), ..Default::default() };
    let error = clients[0].get_account_statement(&account.into(), &conflicting).await.unwrap_err();
    assert!(error.has_code(ProblemCode::InvalidRequest), "{error}");

    let events = read_feed(&clients[0], "sg", FeedQuery::default()).await;
    assert!(events.iter().map(|event| event.sequence).eq(1..=2 + 2 * (25 + 3)));
    for (index, event) in events.iter().enumerate() {
        let query = FeedQuery { cursor: Some(event.cursor.clone()), limit: Some(20), bank: None };
        assert_eq!(read_feed(&clients[index % 3], "sg", query).await, events[index + 1..]);
    }
    let after_end = format!("{}0", events.last().unwrap().cursor);
    for (cursor, code) in
        [(&*after_end, ProblemCode::NotFound), ("00000000-1", ProblemCode::InvalidRequest)]
    {
        let query = FeedQuery { cursor: Some(cursor.into()), ..Default::default() };
        assert!(clients[0].get_events("sg", &query).await.unwrap_err().has_code(code));
    }
    cluster.check_invariants().await;
}

#[tokio::test]
async fn truncated_feed_cursor_is_refused_and_one_of_an_earlier_release_is_valid() {
    let cluster = TestCluster::start(&["sg"], 1).await;
    cluster.open_account("sg:1:1", 1000).await;
    cluster.open_account("sg:2:1", 0).await;
    // All events are in one block, so only the sequence number distinguishes their cursors.
    let requests: Vec<_> = (0..64).map(|_| build_transfer("sg:1:1", "sg:2:1", 1)).collect();
    cluster.get_client("bank-1").send_transfers(&requests, ReceiptMode::Shared).await.unwrap();
    cluster.settle_transfer("sg:1:1", "sg:2:1", 1).await;
    let client = cluster.get_client("bank-2");
    let count_events = async |cursor: &str| {
        let query = FeedQuery { cursor: Some(cursor.into()), ..FeedQuery::default() };
        client.get_events("sg", &query).await.map(|page| page.events.len())
    };
    let events = read_feed(client, "sg", FeedQuery::default()).await;
    let query = FeedQuery { cursor: Some(events[64].cursor.clone()), ..FeedQuery::default() };
    let empty_page = client.get_events("sg", &query).await.unwrap();
    for cursor in [&events[63].cursor, &events[64].cursor, &empty_page.next_cursor] {
        for length in 2..cursor.len() {
            let error = count_events(&cursor[..length]).await.unwrap_err();
            assert!(error.has_code(ProblemCode::InvalidRequest), "{length} of {cursor}: {error}");
        }
    }
    let (block, _) = events[64].cursor.rsplit_once('-').unwrap();
    assert_eq!(count_events(&format!("{block}-65")).await.unwrap(), 0);
    assert!(count_events(&format!("{block}-6")).await.unwrap_err().has_code(ProblemCode::NotFound));
}

/// An old record: the result is the valid cursor of another event, as earlier releases issued it.
#[tokio::test]
#[should_panic(expected = "the truncated cursor repeats events")]
async fn earlier_release_cursor_that_is_truncated_within_its_block_is_refused() {
    let cluster = TestCluster::start(&["sg"], 1).await;
    cluster.open_account("sg:1:1", 1000).await;
    cluster.open_account("sg:2:1", 0).await;
    let requests: Vec<_> = (0..12).map(|_| build_transfer("sg:1:1", "sg:2:1", 1)).collect();
    cluster.get_client("bank-1").send_transfers(&requests, ReceiptMode::Shared).await.unwrap();
    let client = cluster.get_client("bank-2");
    let events = read_feed(client, "sg", FeedQuery::default()).await;
    let mut cursor = format!("{}-12", events[11].cursor.rsplit_once('-').unwrap().0);
    cursor.pop();
    let query = FeedQuery { cursor: Some(cursor), ..FeedQuery::default() };
    assert!(client.get_events("sg", &query).await.is_err(), "the truncated cursor repeats events");
}

#[tokio::test]
async fn day_closes_during_an_outage_and_its_statement_never_changes() {
    let cluster = TestCluster::start(&["sg", "fra"], 1).await;
    let (payer, payee) = ("sg:1:1", "fra:3:1");
    cluster.open_account(payer, 100).await;
    cluster.open_account(payee, 0).await;
    let (sender, receiver) = (cluster.get_owner(payer), cluster.get_owner(payee));
    cluster.controller.cut(None, false).await.unwrap();
    let credited =
        TransferRequest { reference: Some("=1+1".into()), ..build_transfer(payer, payee, 30) };
    let (refunded, rejected) =
        (build_transfer(payer, "fra:3:2", 20), build_transfer(payer, payee, 90));
    for request in [&credited, &refunded, &rejected] {
        cluster.send_transfer(request).await;
    }
    let end = Timestamp::now();
    let day = StatementQuery { to: Some(end), limit: Some(2), ..Default::default() };
    let next_day = StatementQuery { from: Some(end), ..Default::default() };
    let closed = read_closed_statement(sender, payer, day.clone()).await;
    assert_eq!(
        closed.entries.iter().map(|entry| entry.kind).collect::<Vec<_>>(),
        [Issuance, Hold, Hold]
    );
    assert_eq!(
        closed.open_holds.iter().map(|hold| hold.id).collect::<Vec<_>>(),
        [credited.id, refunded.id]
    );
    let held = &closed.totals.as_ref().unwrap().open_holds;
    assert_eq!((&*closed.summary.closing_balance, held.count, &*held.amount), ("50", 2, "50"));
    assert_eq!(read_statement(sender, payer, next_day.clone()).await.open_holds, closed.open_holds);
    read_closed_statement(receiver, payee, day.clone()).await;

    cluster.controller.heal(None, false).await.unwrap();
    cluster.wait_until_final(&refunded).await;
    cluster
        .get_client("operator")
        .change_account_status(&payer.into(), AccountAction::Freeze)
        .await
        .unwrap();
    assert_eq!(read_statement(sender, payer, day).await, closed);
    let next = read_statement(sender, payer, next_day.clone()).await;
    assert_eq!([&*next.summary.opening_balance, &*next.summary.closing_balance], ["50", "70"]);
    let [refund] = &next.entries[..] else { panic!("{next:?}") };
    assert_eq!(
        (refund.kind, refund.id, refund.reason),
        (Refund, refunded.id, Some(Reason::AccountNotFound))
    );
    assert_eq!(next.open_holds, []);
    let late = read_statement(receiver, payee, next_day).await.entries.remove(0);
    assert_eq!((late.id, late.original_time), (credited.id, Some(closed.entries[1].time)));
    assert!(late.time >= end);

    let events = read_feed(sender, "sg", FeedQuery::default()).await;
    let kinds: Vec<_> = events.iter().map(|event| event.kind).collect();
    assert_eq!(kinds, [Issuance, Hold, Hold, Rejection, Release, Refund, Freeze]);
    assert_eq!((events[4].id, events[4].counterparty.as_deref()), (credited.id, Some(payee)));
    let incoming = read_feed(receiver, "fra", FeedQuery::default()).await;
    assert_eq!(
        incoming.iter().map(|event| (event.kind, event.id)).collect::<Vec<_>>(),
        [(Credit, credited.id)]
    );
    let transfer = receiver.get_transfer("fra", credited.id, Some(1)).await.unwrap();
    assert_eq!((transfer.status, transfer.position), (OutcomeStatus::Settled, late.position));
    let error = cluster.get_client("bank-4").get_transfer("fra", credited.id, Some(1)).await;
    assert!(error.unwrap_err().has_code(ProblemCode::NotFound));

    let csv =
        read_text(sender, "sg", &format!("/v1/accounts/{payer}/statement?format=csv&to={end}"))
            .await
            .unwrap();
    let rows: Vec<Vec<_>> = csv.lines().map(|row| row.split(',').collect()).collect();
    let column_count = rows[0].len();
    assert!(rows.iter().all(|row| row.len() == column_count), "{csv}");
    assert_eq!(rows[3][9..], [payee, "30", "70", "", "\"'=1+1\""]);
    assert_eq!((rows.len(), rows[10][0], rows[10][11]), (11, "closing_balance", "50"));
    let command = format!("account statement {payer} --to {end}");
    assert_eq!(cluster.run_text(&format!("{command} --format csv")).await, csv);
    assert_eq!(cluster.run_json(&command).await, serde_json::to_value(&closed).unwrap());
    assert!(cluster.run_text(&command).await.ends_with("closing balance  50 JPY\n"));
    assert_eq!(parse_lines::<FeedEvent>(&cluster.run_text("events 1 --json").await), events);
    let rest = cluster.run_text(&format!("events 1 --cursor {}", events[5].cursor)).await;
    assert!(rest.starts_with(&events[6].cursor) && rest.lines().count() == 1, "{rest}");
    cluster.check_invariants().await;
}

#[tokio::test]
async fn no_bank_reads_the_feed_or_statements_of_another() {
    let cluster = TestCluster::start(&["sg"], 1).await;
    for account in ["sg:1:1", "sg:1:2", "sg:2:1"] {
        cluster.open_account(account, 100).await;
    }
    cluster.settle_transfer("sg:1:1", "sg:1:2", 1).await;
    cluster.settle_transfer("sg:1:1", "sg:2:1", 2).await;
    cluster.send_transfer(&build_transfer("sg:1:1", "sg:2:1", 999)).await;
    let (owner, other) = (cluster.get_client("bank-1"), cluster.get_client("bank-2"));
    let events = read_feed(other, "sg", FeedQuery::default()).await;
    let seen: Vec<_> = events.iter().map(|event| (event.kind, &*event.account)).collect();
    assert_eq!(seen, [(Issuance, "sg:2:1"), (Credit, "sg:2:1")]);
    let query = FeedQuery { bank: Some(2), ..Default::default() };
    assert_eq!(read_feed(cluster.get_client("auditor"), "sg", query).await, events);

    let feed_cursor = owner.get_events("sg", &FeedQuery::default()).await.unwrap().next_cursor;
    let query = StatementQuery { limit: Some(1), ..Default::default() };
    let page = owner.get_account_statement(&"sg:1:1".into(), &query).await.unwrap();
    let cursor = page.next_cursor.unwrap();
    for (credential, path, expected_status) in [
        ("bank-2", "/v1/events?bank=1".to_owned(), 403),
        ("bank-2", "/v1/events?bank=1&format=ndjson".to_owned(), 403),
        ("bank-2", format!("/v1/events?cursor={feed_cursor}"), 400),
        ("bank-2", "/v1/accounts/sg:1:1/statement".to_owned(), 403),
        ("bank-2", "/v1/accounts/sg:1:999/statement".to_owned(), 403),
        ("bank-2", "/v1/accounts/sg:1:1/statement?format=csv".to_owned(), 403),
        ("bank-2", format!("/v1/accounts/sg:1:1/statement?cursor={cursor}"), 403),
        ("bank-2", format!("/v1/accounts/sg:2:1/statement?cursor={cursor}"), 400),
        ("treasury", "/v1/events?bank=1".to_owned(), 403),
        ("treasury", "/v1/accounts/sg:1:1/statement".to_owned(), 403),
        ("auditor", "/v1/events".to_owned(), 400),
        ("bank-1", "/v1/accounts/sg:1:999/statement".to_owned(), 404),
        ("bank-1", format!("/v1/accounts/sg:1:1/statement?cursor=AAAA{cursor}"), 400),
        ("bank-1", "/v1/accounts/sg:1:1/statement?from=yesterday".to_owned(), 400),
        ("bank-1", "/v1/events?limit=0".to_owned(), 400),
    ] {
        let error = read_text(cluster.get_client(credential), "sg", &path).await.unwrap_err();
        assert_eq!(error.get_problem().unwrap().status, expected_status, "{credential}: {path}");
    }
    cluster.check_invariants().await;
}

#[tokio::test]
async fn long_history_is_identical_on_every_replica_after_restarts_and_corruption() {
    const TRANSFER_COUNT: usize = 5 * MAX_BATCH_ITEMS;
    let cluster = TestCluster::start(&["sg"], 3).await;
    let (payer, payee) = ("sg:1:1", "sg:2:1");
    cluster.open_account(payer, 1_000_000).await;
    cluster.open_account(payee, 0).await;
    let client = cluster.get_owner(payer);
    let requests: Vec<_> = (0..TRANSFER_COUNT).map(|_| build_transfer(payer, payee, 1)).collect();
    for batch in requests.chunks(1024) {
        client.send_transfers(batch, ReceiptMode::Shared).await.unwrap();
    }
    let statement = read_statement(client, payer, StatementQuery::default()).await;
    assert!(
        statement.entries[1..]
            .iter()
            .map(|entry| entry.id)
            .eq(requests.iter().map(|request| request.id))
    );
    let events = read_feed(client, "sg", FeedQuery::default()).await;
    assert!(events.iter().map(|event| event.sequence).eq(1..=1 + TRANSFER_COUNT as u64));
    // This read makes the replica index everything, so that its next snapshot includes a leaf.
    let [_, corrupted_client, _] = pin_clients(&cluster, "sg");
    assert!(read_feed(&corrupted_client, "sg", FeedQuery::default()).await == events);
    let height = corrupted_client.get_status("sg").await.unwrap().height + 1;
    wait_until("snapshots cover the index", async || cluster.has_snapshots("sg", height)).await;
    let replicas = cluster.topology.list_replicas();
    cluster.kill_replicas(&replicas).await;
    let path =
        cluster.controller.get_directory().join("replicas/sg-1/data/derived-activity-level-0");
    let mut bytes = std::fs::read(&path).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    std::fs::write(path, bytes).unwrap();
    cluster.restart_replicas(&replicas).await;

    let lines: Vec<_> = statement.into_lines(true).collect();
    for client in pin_clients(&cluster, "sg") {
        let path = format!("/v1/accounts/{payer}/statement?format=ndjson");
        assert!(
            parse_lines::<StatementLine>(&read_text(&client, "sg", &path).await.unwrap()) == lines
        );
        let text = read_text(&client, "sg", "/v1/events?format=ndjson").await.unwrap();
        assert!(parse_lines::<FeedEvent>(&text) == events);
    }
    assert!(corrupted_client.get_status("sg").await.unwrap().storage.damage_count > 0);

    // Nothing reads this stream's 10 MB until a transfer and another reader have finished.
    let mut curl = spawn_curl(&cluster, "/v1/events?format=ndjson&follow=true");
    let mut lines = BufReader::new(curl.stdout.take().unwrap()).lines();
    let mut read_event = async || {
        let line = tokio::time::timeout(TIMEOUT, lines.next_line()).await.unwrap().unwrap();
        serde_json::from_str::<FeedEvent>(&line.unwrap()).unwrap()
    };
    assert_eq!(read_event().await, events[0]);
    cluster.settle_transfer(payer, payee, 2).await;
    let query =
        FeedQuery { cursor: Some(events[TRANSFER_COUNT].cursor.clone()), ..Default::default() };
    for expected in events[1..].iter().chain(&read_feed(client, "sg", query).await) {
        assert_eq!(read_event().await, *expected);
    }
    cluster.settle_transfer(payer, payee, 3).await;
    let live = read_event().await;
    assert_eq!((live.kind, live.amount.as_deref()), (Debit, Some("3")));
    cluster.check_invariants().await;
}

#[tokio::test]
async fn reading_ahead_and_parallel_encoding_change_no_reply() {
    let cluster = TestCluster::start(&["sg"], 1).await;
    let (payer, payee) = ("sg:1:1", "sg:2:1");
    cluster.open_account(payer, 1_000_000).await;
    cluster.open_account(payee, 0).await;
    let client = cluster.get_owner(payer);
    for _ in 0..3 {
        let requests: Vec<_> = (0..6100).map(|_| build_transfer(payer, payee, 1)).collect();
        client.send_transfers(&requests, ReceiptMode::Shared).await.unwrap();
    }
    let end = Timestamp::now();
    let query = StatementQuery { to: Some(end), ..Default::default() };
    assert_eq!(read_closed_statement(client, payer, query).await.entries.len(), 18_301);

    // The replica encodes three pages separately, and the command line all with one encoder.
    for format in ["csv", "camt053"] {
        let path = format!("/v1/accounts/{payer}/statement?format={format}&to={end}");
        let command = format!("account statement {payer} --to {end} --format {format}");
        let is_equal =
            read_text(client, "sg", &path).await.unwrap() == cluster.run_text(&command).await;
        assert!(is_equal, "{format}");
    }

    // The replica prepares the last page before the last transfer, and must not use it.
    let mut query = FeedQuery::default();
    for _ in 0..18 {
        query.cursor = Some(client.get_events("sg", &query).await.unwrap().next_cursor);
        // Prepared pages must not serve another limit.
        let short_query = FeedQuery { limit: Some(1), ..query.clone() };
        assert_eq!(client.get_events("sg", &short_query).await.unwrap().events.len(), 1);
    }
    cluster.settle_transfer(payer, payee, 2).await;
    let page = client.get_events("sg", &query).await.unwrap();
    assert!(page.events.iter().map(|event| event.sequence).eq(18_001..=18_302));
    assert!(!page.has_more);

    // The command line reads through a `Pager`.
    let events = read_feed(client, "sg", FeedQuery::default()).await;
    assert!(parse_lines::<FeedEvent>(&cluster.run_text("events 1 --json").await) == events);
    cluster.check_invariants().await;
}

/// Requests `path` as bank 1 from the first replica of `sg`.
fn spawn_curl(cluster: &TestCluster, path: &str) -> tokio::process::Child {
    let file_path = cluster.controller.get_directory().join(zledger_config::ClusterFile::FILE_NAME);
    let file = zledger_config::ClusterFile::load(&file_path).unwrap();
    let credential = &file.credentials["bank-1"];
    let mut command = tokio::process::Command::new("curl");
    command
        .args(["--silent", "--no-buffer", "--noproxy", "*", "--cacert"])
        .arg(&file.ca_certificate);
    command.arg("--cert").arg(&credential.certificate).arg("--key").arg(&credential.key);
    command.arg(format!("{}{path}", file.regions["sg"].replicas[0].url));
    command.stdout(Stdio::piped()).kill_on_drop(true).spawn().unwrap()
}
