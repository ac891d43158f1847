//! Measures feeds and statements through the API of a running cluster.
//!
//! Pages are read and decoded by the Rust client, one at a time. Streams are read by `curl`.
//! `docs/api.md` has the commands and the results.

use std::io::{BufRead, BufReader};
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use zledger_client::api::{AccountId, MAX_PAGE_ITEMS};
use zledger_client::{Client, ClientConfig, FeedQuery, StatementQuery};
use zledger_config::ClusterFile;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const QUIET_ACCOUNT_COUNT: usize = 200;

#[derive(Parser)]
struct Arguments {
    /// The cluster file
    cluster: PathBuf,
    /// The account whose statement is read. The feed is that of its bank and region
    busy_account: AccountId,
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let Arguments { cluster, busy_account } = Arguments::parse();
    let cluster = ClusterFile::load(&cluster)?;
    let bank = busy_account.split(':').nth(1).context("expected REGION:BANK:NUMBER")?;
    let (credential, region) = (format!("bank-{bank}"), busy_account.get_region());
    let client = Client::new(&ClientConfig::from_cluster_file(&cluster, &credential)?)?;
    let client = client.pin_replica(region, 0)?.with_retries(true);

    let accounts = measure_feed_pages(&client, region).await?;
    measure_statement_pages(&client, &busy_account).await?;
    measure_first_pages(&client, &accounts).await?;
    let statement = format!("/v1/accounts/{busy_account}/statement?format=");
    for path in ["/v1/events?format=ndjson".into(), statement.clone() + "ndjson", statement + "csv"]
    {
        measure_stream(&cluster, &credential, region, &path)?;
    }
    Ok(())
}

/// Returns one account of each page.
async fn measure_feed_pages(client: &Client, region: &str) -> Result<Vec<AccountId>> {
    let mut query = FeedQuery { limit: Some(MAX_PAGE_ITEMS), ..FeedQuery::default() };
    let (start_time, mut count, mut accounts) = (Instant::now(), 0, Vec::new());
    loop {
        let page = client.get_events(region, &query).await?;
        let sequences = page.events.iter().map(|event| event.sequence as usize);
        ensure!(sequences.eq(count + 1..=count + page.events.len()), "a gap follows event {count}");
        count += page.events.len();
        accounts.extend(page.events.last().map(|event| event.account.clone()));
        if !page.has_more {
            print_rate("feed pages", count, start_time);
            return Ok(accounts);
        }
        query.cursor = Some(page.next_cursor);
    }
}

async fn measure_statement_pages(client: &Client, account: &AccountId) -> Result<()> {
    let mut query = StatementQuery { limit: Some(MAX_PAGE_ITEMS), ..StatementQuery::default() };
    let (start_time, mut count) = (Instant::now(), 0);
    loop {
        let page = client.get_account_statement(account, &query).await?;
        count += page.entries.len() + page.open_holds.len();
        if page.next_cursor.is_none() {
            print_rate("statement pages", count, start_time);
            return Ok(());
        }
        query.cursor = page.next_cursor;
    }
}

/// Times the whole-history statements of those `accounts` that have at most 20 entries.
async fn measure_first_pages(client: &Client, accounts: &[AccountId]) -> Result<()> {
    let query = StatementQuery { limit: Some(20), ..StatementQuery::default() };
    let mut durations: Vec<Duration> = Vec::new();
    for account in accounts.iter().step_by(accounts.len().div_ceil(QUIET_ACCOUNT_COUNT).max(1)) {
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

fn measure_stream(cluster: &ClusterFile, credential: &str, region: &str, path: &str) -> Result<()> {
    let (credential, start_time) = (&cluster.credentials[credential], Instant::now());
    let mut command = Command::new("curl");
    command.args(["--silent", "--fail", "--noproxy", "*", "--cacert"]).arg(&cluster.ca_certificate);
    command.arg("--cert").arg(&credential.certificate).arg("--key").arg(&credential.key);
    command.arg(format!("{}{path}", cluster.regions[region].replicas[0].url));
    let mut curl = command.stdout(Stdio::piped()).spawn().context("cannot run curl")?;
    let mut output = BufReader::with_capacity(1 << 20, curl.stdout.take().expect("it is piped"));
    let mut line_count = 0;
    while output.skip_until(b'\n')? > 0 {
        line_count += 1;
    }
    ensure!(curl.wait()?.success(), "curl failed for {path}");
    print_rate(path, line_count, start_time);
    Ok(())
}

fn print_rate(name: &str, count: usize, start_time: Instant) {
    let seconds = start_time.elapsed().as_secs_f64();
    println!("{name}: {count} in {seconds:.2} s, {:.0}/s", count as f64 / seconds);
}
