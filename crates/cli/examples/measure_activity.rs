//! Measures feeds, statements and listings through the API of a running cluster.
//!
//! Pages are read and decoded by the Rust client. Streams are read and discarded by `curl`, whose
//! output through a pipe would be the limit.
//! `journal/interface-figures.md` has the commands and the results.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use tokio::process::Command;
use tokio::task::JoinSet;
use zledger_client::api::{
    AccountId, AuditKind, EntryKind, FeedPage, MAX_PAGE_ITEMS, OutcomeStatus, StatementPage,
    TransferRequest, Uuid,
};
use zledger_client::{Client, ClientConfig, Error, FeedQuery, ListQuery, Pager, StatementQuery};
use zledger_config::ClusterFile;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const SAMPLE_EVENT_COUNT: usize = 10;
const SAMPLE_ACCOUNT_COUNT: usize = 1000;
const LISTING_SAMPLE_COUNT: usize = 200;
const TRANSFER_INTERVAL: Duration = Duration::from_millis(2);
const TRANSFER_COUNT: usize = 4000;
const STREAM_TIMEOUT: Duration = Duration::from_secs(3600);
const CURL_TIMEOUT_EXIT_CODE: i32 = 28;

#[derive(Parser)]
struct Arguments {
    /// The cluster file
    cluster: PathBuf,
    /// The account whose statement is read. The feed is that of its bank and region
    busy_account: AccountId,
    /// Measure local transfers beside each of these numbers of streams instead. It adds transfers
    /// to the history
    #[arg(long, value_delimiter = ',')]
    stream_counts: Vec<usize>,
    /// Measure listings and searches instead
    #[arg(long, conflicts_with = "stream_counts")]
    listings: bool,
}

/// Reads streams from one replica.
#[derive(Clone)]
struct StreamReader {
    cluster: Arc<ClusterFile>,
    credential: String,
    region: String,
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let Arguments { cluster, busy_account, stream_counts, listings } = Arguments::parse();
    let cluster = ClusterFile::load(&cluster)?;
    let bank = busy_account.split(':').nth(1).context("expected REGION:BANK:NUMBER")?;
    let (credential, region) = (format!("bank-{bank}"), busy_account.get_region());
    let client = Client::new(&ClientConfig::from_cluster_file(&cluster, &credential)?)?;
    let client = client.pin_replica(region, 0)?.with_retries(true);
    if listings {
        let auditor = Client::new(&ClientConfig::from_cluster_file(&cluster, "auditor")?)?;
        return measure_listings(&client, &auditor, &busy_account).await;
    }

    let reader = StreamReader { cluster: cluster.into(), credential, region: region.to_owned() };
    let format_path = |format| format!("/v1/accounts/{busy_account}/statement?format={format}");
    let paths = ["/v1/events?format=ndjson".to_owned()].into_iter();
    let paths: Vec<_> = paths.chain(["ndjson", "csv", "camt053"].map(format_path)).collect();

    if !stream_counts.is_empty() {
        let transfer = build_local_transfer(&client, &busy_account).await?;
        for stream_count in stream_counts {
            measure_latency(&client, &transfer, &reader, paths.iter().cycle().take(stream_count))
                .await?;
        }
        return Ok(());
    }
    measure_feed_pages("Client", async |query| client.get_events(region, query).await).await?;
    let mut pager = Pager::new(&client, region);
    let (event_count, accounts) =
        measure_feed_pages("Pager", async |query| pager.get_events(query).await).await?;
    let (account, mut pager) = (&busy_account, Pager::new(&client, region));
    measure_statement_pages("Client", async |query| {
        client.get_account_statement(account, query).await
    })
    .await?;
    let entry_count = measure_statement_pages("Pager", async |query| {
        pager.get_account_statement(account, query).await
    })
    .await?;
    measure_first_pages(&client, &accounts).await?;
    for (path, count) in paths.iter().zip([event_count, entry_count, entry_count, entry_count]) {
        let start_time = Instant::now();
        ensure!(reader.read_stream(path, STREAM_TIMEOUT).await?, "{path} timed out");
        print_rate(path, count, start_time);
    }
    Ok(())
}

/// Returns the number of events, and the accounts of the first events of each page.
async fn measure_feed_pages(
    name: &str,
    mut read_page: impl AsyncFnMut(&FeedQuery) -> Result<FeedPage, Error>,
) -> Result<(usize, Vec<AccountId>)> {
    let mut query = FeedQuery { limit: Some(MAX_PAGE_ITEMS), ..FeedQuery::default() };
    let (start_time, mut count, mut accounts) = (Instant::now(), 0, Vec::new());
    loop {
        let page = read_page(&query).await?;
        let sequences = page.events.iter().map(|event| event.sequence as usize);
        ensure!(sequences.eq(count + 1..=count + page.events.len()), "a gap follows event {count}");
        count += page.events.len();
        accounts
            .extend(page.events.iter().take(SAMPLE_EVENT_COUNT).map(|event| event.account.clone()));
        if !page.has_more {
            print_rate(&format!("feed pages, {name}"), count, start_time);
            return Ok((count, accounts));
        }
        query.cursor = Some(page.next_cursor);
    }
}

/// Returns the number of entries.
async fn measure_statement_pages(
    name: &str,
    mut read_page: impl AsyncFnMut(&StatementQuery) -> Result<StatementPage, Error>,
) -> Result<usize> {
    let mut query = StatementQuery { limit: Some(MAX_PAGE_ITEMS), ..StatementQuery::default() };
    let (start_time, mut count) = (Instant::now(), 0);
    loop {
        let page = read_page(&query).await?;
        let numbers = page.entries.iter().map(|entry| entry.number as usize);
        ensure!(numbers.eq(count + 1..=count + page.entries.len()), "a gap follows entry {count}");
        count += page.entries.len();
        if page.next_cursor.is_none() {
            print_rate(&format!("statement pages, {name}"), count, start_time);
            return Ok(count);
        }
        query.cursor = page.next_cursor;
    }
}

/// Times the whole-history statements of those `accounts` that have at most 20 entries.
async fn measure_first_pages(client: &Client, accounts: &[AccountId]) -> Result<()> {
    let query = StatementQuery { limit: Some(20), ..StatementQuery::default() };
    let mut durations: Vec<Duration> = Vec::new();
    for account in accounts.iter().step_by(accounts.len().div_ceil(SAMPLE_ACCOUNT_COUNT).max(1)) {
        let start_time = Instant::now();
        if client.get_account_statement(account, &query).await?.next_cursor.is_none() {
            durations.push(start_time.elapsed());
        }
    }
    durations.sort_unstable();
    if let Some(maximum) = durations.last() {
        let (count, median) = (durations.len(), durations[durations.len() / 2]);
        println!(
            "first page of {count} quiet accounts: median {median:.1?}, maximum {maximum:.1?}"
        );
    }
    Ok(())
}

/// Times the first page of each type of listing. `client` has the credential of `account`'s bank.
async fn measure_listings(client: &Client, auditor: &Client, account: &AccountId) -> Result<()> {
    let region = account.get_region();
    let create_query = |limit| ListQuery { limit: Some(limit), ..ListQuery::default() };
    let count_transfers =
        async |query| Ok(client.list_transfers(region, &query).await?.items.len());
    let accounts = client.list_accounts(region, &create_query(MAX_PAGE_ITEMS)).await?.items;
    time_listing("transfers of an account, up to 20", async |index| {
        let account = Some(accounts[accounts.len() - 1 - index].id.clone());
        count_transfers(ListQuery { account, ..create_query(20) }).await
    })
    .await?;
    time_listing("search for an unused reference", async |index| {
        count_transfers(ListQuery { reference: Some(index.to_string()), ..create_query(20) }).await
    })
    .await?;
    let start = client.list_transfers(region, &create_query(1)).await?.items[0].time;
    let start = start.context("a transfer has no time")?;
    for limit in [20, 1000, MAX_PAGE_ITEMS] {
        time_listing(
            &format!("transfers of the bank from a time on, up to {limit}"),
            async |index| {
                let from = Some(start + Duration::from_millis(50) * index as u32);
                count_transfers(ListQuery { from, ..create_query(limit) }).await
            },
        )
        .await?;
    }
    time_listing("accounts of the bank, up to 1000", async |_| {
        Ok(client.list_accounts(region, &create_query(1000)).await?.items.len())
    })
    .await?;
    time_listing("commands in the audit trail", async |_| {
        let query = ListQuery { kind: Some(AuditKind::Administration), ..create_query(1000) };
        Ok(auditor.list_audit_trail(region, &query).await?.items.len())
    })
    .await
}

/// `count_items` reads a page for the index of a sample.
async fn time_listing(name: &str, count_items: impl AsyncFn(usize) -> Result<usize>) -> Result<()> {
    let (mut durations, mut item_count) = (Vec::new(), 0);
    for index in 0..LISTING_SAMPLE_COUNT {
        let start_time = Instant::now();
        item_count += count_items(index).await?;
        durations.push(start_time.elapsed());
    }
    durations.sort_unstable();
    let [p50, p99] = [50, 99].map(|percent| durations[LISTING_SAMPLE_COUNT * percent / 100]);
    let mean_count = item_count as f64 / LISTING_SAMPLE_COUNT as f64;
    println!("{name}: {mean_count:.1} items, p50 {p50:.2?}, p99 {p99:.2?}");
    Ok(())
}

/// Returns a transfer of one unit from `account` to one of its payees in the same region.
async fn build_local_transfer(client: &Client, account: &AccountId) -> Result<TransferRequest> {
    let page = client.get_account_statement(account, &StatementQuery::default()).await?;
    let debit = page.entries.into_iter().find(|entry| entry.kind == EntryKind::Debit);
    Ok(TransferRequest {
        id: Uuid::nil(),
        debit_account: account.clone(),
        credit_account: debit
            .and_then(|debit| debit.counterparty)
            .context("the first page has no debit")?,
        amount: "1".into(),
        currency: page.summary.currency,
        reference: None,
        details: None,
        min_available: None,
        deadline: None,
    })
}

/// Times copies of `transfer` in an open loop, while each of `paths` is streamed repeatedly.
async fn measure_latency(
    client: &Client,
    transfer: &TransferRequest,
    reader: &StreamReader,
    paths: impl Iterator<Item = &String>,
) -> Result<()> {
    let end_time = Instant::now() + TRANSFER_INTERVAL * TRANSFER_COUNT as u32;
    let mut streams = JoinSet::new();
    for path in paths {
        let (reader, path) = (reader.clone(), path.clone());
        streams.spawn(async move {
            while reader.read_stream(&path, end_time - Instant::now()).await? {}
            anyhow::Ok(())
        });
    }
    let (mut interval, mut transfers) = (tokio::time::interval(TRANSFER_INTERVAL), JoinSet::new());
    for _ in 0..TRANSFER_COUNT {
        interval.tick().await;
        let request = TransferRequest { id: Uuid::new_v4(), ..transfer.clone() };
        transfers.spawn(time_transfer(client.clone(), request));
    }
    let mut durations = transfers.join_all().await.into_iter().collect::<Result<Vec<_>>>()?;
    durations.sort_unstable();
    let [p50, p99] = [50, 99].map(|percent| durations[TRANSFER_COUNT * percent / 100]);
    println!("transfers beside {} streams: p50 {p50:.2?}, p99 {p99:.2?}", streams.len());
    streams.join_all().await.into_iter().collect()
}

async fn time_transfer(client: Client, request: TransferRequest) -> Result<Duration> {
    let start_time = Instant::now();
    let status = client.send_transfer(&request).await?.status;
    ensure!(status == OutcomeStatus::Settled, "transfer {} is {status}", request.id);
    Ok(start_time.elapsed())
}

impl StreamReader {
    /// Returns whether the stream at `path` ended before `timeout`.
    async fn read_stream(&self, path: &str, timeout: Duration) -> Result<bool> {
        let (cluster, credential) = (&self.cluster, &self.cluster.credentials[&self.credential]);
        let mut command = Command::new("curl");
        command
            .args(["--silent", "--fail", "--noproxy", "*", "--cacert"])
            .arg(&cluster.ca_certificate);
        command.arg("--cert").arg(&credential.certificate).arg("--key").arg(&credential.key);
        command.arg(format!("{}{path}", cluster.regions[&self.region].replicas[0].url));
        // For `curl`, 0 means no timeout.
        let seconds = format!("{:.3}", timeout.as_secs_f64().max(0.001));
        command.args(["--output", "/dev/null", "--max-time", &seconds]);
        let status = command.status().await.context("cannot run curl")?;
        ensure!(
            status.success() || status.code() == Some(CURL_TIMEOUT_EXIT_CODE),
            "curl failed for {path}: {status}"
        );
        Ok(status.success())
    }
}

fn print_rate(name: &str, count: usize, start_time: Instant) {
    let seconds = start_time.elapsed().as_secs_f64();
    println!("{name}: {count} in {seconds:.2} s, {:.0}/s", count as f64 / seconds);
}
