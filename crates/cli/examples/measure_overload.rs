//! Measures one region's goodput, and the latency of accepted transfers, at rates beyond its capacity.
//!
//! Four banks send single transfers on a fixed schedule, in the ratio 1 : 2 : 3 : 4. A fifth sends 100
//! a second. Latency runs from the scheduled time.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::Result;
use clap::Parser;
use tokio::task::JoinSet;
use zledger_client::api::{OpenAccountRequest, ProblemCode, SupplyRequest, TransferRequest, Uuid};
use zledger_client::{Client, ClientConfig};
use zledger_testbed::{Cluster, ClusterOptions, Topology};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const BANK_COUNT: u16 = 5;
const LIGHT_RATE: f64 = 100.0;
/// Transfers that are scheduled in this first part of a rate are not counted.
const WARM_UP: Duration = Duration::from_secs(3);

#[derive(Parser)]
struct Arguments {
    /// The zledger binary
    #[arg(long)]
    binary: PathBuf,
    /// Where the cluster is created
    #[arg(long)]
    directory: PathBuf,
    /// The offered transfers per second of the first four banks together
    #[arg(long, value_delimiter = ',', required = true)]
    rates: Vec<f64>,
    /// The measured duration of each rate
    #[arg(long, default_value_t = 8)]
    seconds: u64,
    /// The region's replicas
    #[arg(long, default_value_t = 3)]
    replicas: u8,
    /// Each replica's HTTP threads. With few, a small load generator exceeds the capacity
    #[arg(long, default_value_t = 1)]
    worker_threads: usize,
    /// Retry as the client does by default, instead of making one attempt at the leader
    #[arg(long)]
    retries: bool,
}

#[derive(Default)]
struct Results {
    /// Of the accepted transfers, in ascending order.
    latencies: Vec<Duration>,
    /// The acknowledgements that arrived within the measured time.
    timely_count: u64,
    refused_count: u64,
    failed_count: u64,
}

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let directory = tempfile::tempdir_in(&arguments.directory)?;
    let topology = Topology::new(&["sg"], arguments.replicas, BANK_COUNT);
    let mut options = ClusterOptions::new(directory.path(), &arguments.binary, topology);
    options.worker_threads = Some(arguments.worker_threads);
    let cluster = Cluster::start(options).await?;
    let load_config = |name: &str| -> Result<ClientConfig> {
        let config = ClientConfig::from_cluster_file(cluster.get_cluster_file(), name)?;
        let timeout = Duration::from_secs(10);
        Ok(ClientConfig { verifies_receipts: false, state_directory: None, timeout, ..config })
    };
    let treasury = Client::new(&load_config("treasury")?)?;
    for bank in 1..=BANK_COUNT {
        create_accounts(bank, &Client::new(&load_config(&format!("bank-{bank}"))?)?, &treasury)
            .await?;
    }
    println!("offered/s bank goodput/s refused failed p50_ms p99_ms");
    let duration = Duration::from_secs(arguments.seconds);
    for &total_rate in &arguments.rates {
        let leader = treasury.get_status("sg").await?.leader.unwrap_or(0);
        let mut tasks = Vec::new();
        for bank in 1..=BANK_COUNT {
            let mut client = Client::new(&load_config(&format!("bank-{bank}"))?)?;
            if !arguments.retries {
                client = client.pin_replica("sg", leader.into())?;
            }
            let rate =
                if bank == BANK_COUNT { LIGHT_RATE } else { total_rate * f64::from(bank) / 10.0 };
            tasks.push(tokio::task::spawn_blocking(move || {
                let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
                anyhow::Ok(runtime.block_on(send_transfers(client, bank, rate, duration)))
            }));
        }
        for (bank, task) in (1..).zip(tasks) {
            let Results { latencies, timely_count, refused_count, failed_count } = task.await??;
            let [p50_ms, p99_ms] = [50, 99].map(|percent| {
                let latency = latencies.get(latencies.len() * percent / 100);
                latency.map_or(f64::NAN, |latency| latency.as_secs_f64() * 1000.0)
            });
            let goodput = timely_count / arguments.seconds;
            println!(
                "{total_rate} {bank} {goodput} {refused_count} {failed_count} {p50_ms:.1} {p99_ms:.1}"
            );
        }
    }
    Ok(())
}

/// Opens the accounts 1, which is funded, and 2 of `bank`.
async fn create_accounts(bank: u16, client: &Client, treasury: &Client) -> Result<()> {
    let [account, payee] = [1, 2].map(|number| format!("sg:{bank}:{number}"));
    for id in [account.clone(), payee] {
        client.open_account(&OpenAccountRequest { id: id.into(), currency: "JPY".into() }).await?;
    }
    let (id, account, amount) = (Uuid::new_v4(), account.into(), "1000000000".into());
    let request = SupplyRequest { reference: None, id, account, amount, currency: "JPY".into() };
    treasury.issue_money(&request).await?;
    Ok(())
}

async fn send_transfers(client: Client, bank: u16, rate: f64, duration: Duration) -> Results {
    let (start_time, mut requests) = (Instant::now(), JoinSet::new());
    let measured = start_time + WARM_UP..start_time + WARM_UP + duration;
    let schedule = (0..).map(|index| start_time + Duration::from_secs_f64(f64::from(index) / rate));
    for scheduled_time in schedule.take_while(|time| *time < measured.end) {
        if scheduled_time > Instant::now() {
            tokio::time::sleep_until(scheduled_time.into()).await;
        }
        tokio::task::coop::consume_budget().await;
        let (client, [debit_account, credit_account]) =
            (client.clone(), [1, 2].map(|number| format!("sg:{bank}:{number}").into()));
        requests.spawn(async move {
            let request = TransferRequest {
                id: Uuid::new_v4(),
                debit_account,
                credit_account,
                amount: "1".into(),
                currency: "JPY".into(),
                reference: None,
                deadline: None,
            };
            let result = client.send_transfer(&request).await.map(drop);
            (
                scheduled_time,
                Instant::now(),
                result.map_err(|it| it.has_code(ProblemCode::Overloaded)),
            )
        });
    }
    let mut results = Results::default();
    for (scheduled_time, end_time, result) in requests.join_all().await {
        results.timely_count += u64::from(result.is_ok() && measured.contains(&end_time));
        match result {
            _ if !measured.contains(&scheduled_time) => {}
            Ok(()) => results.latencies.push(end_time - scheduled_time),
            Err(true) => results.refused_count += 1,
            Err(false) => results.failed_count += 1,
        }
    }
    results.latencies.sort_unstable();
    results
}
