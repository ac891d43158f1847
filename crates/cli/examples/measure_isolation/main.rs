//! Measures one bank's normal traffic before and during each kind of abuse by another bank, each
//! time on a new local cluster. `checks/isolation/run` adds a small disk and a memory cap.
//!
//! It fails if the normal bank saw an error, or if a median p99 is twice its normal value or more.

mod abuse;
mod traffic;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::{Parser, ValueEnum};
use tokio::time::sleep;
use zledger_client::api::{OpenAccountRequest, SupplyRequest, Uuid};
use zledger_client::{Client, ClientConfig, Method};
use zledger_config::ClusterFile;
use zledger_testbed::{Cluster, ClusterOptions, Topology};

use self::abuse::{Abuse, Abuser};
use self::traffic::{Operation, measure_traffic};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const CURRENCY: &str = "JPY";
const WARM_UP_DURATION: Duration = Duration::from_secs(3);
/// Account openings continue until a limit refuses them, for at most this long.
const MAX_OPENING_DURATION: Duration = Duration::from_secs(300);
const MAX_P99_RATIO: f64 = 2.0;

#[derive(Parser)]
struct Arguments {
    /// The zledger binary
    #[arg(long)]
    binary: PathBuf,
    /// Where the clusters are created
    #[arg(long)]
    directory: PathBuf,
    /// The kinds of abuse [default: all]
    #[arg(long, value_delimiter = ',')]
    abuses: Vec<Abuse>,
    /// The runs of each kind
    #[arg(long, default_value_t = 3)]
    runs: usize,
    /// The duration of the baseline, and of the abuse
    #[arg(long, default_value_t = 15)]
    seconds: u64,
    /// The replicas in each of the two regions
    #[arg(long, default_value_t = 3)]
    replicas: u8,
}

/// The ratio of each operation's p99 to its normal value, and the number of errors.
type RunResult = (Vec<f64>, usize);

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let abuses = match &arguments.abuses[..] {
        [] => Abuse::value_variants(),
        abuses => abuses,
    };
    let mut results = vec![Vec::new(); abuses.len()];
    for _ in 0..arguments.runs {
        for (&abuse, results) in abuses.iter().zip(&mut results) {
            results.push(measure_abuse(&arguments, abuse).await?);
        }
    }
    println!("\nMedian p99 over normal for {:?}, and all errors", Operation::ALL);
    let mut has_passed = true;
    for (abuse, results) in abuses.iter().zip(results) {
        let get_median = |index: usize| {
            let mut ratios: Vec<f64> = results.iter().map(|(ratios, _)| ratios[index]).collect();
            ratios.sort_by(f64::total_cmp);
            ratios[ratios.len() / 2]
        };
        let medians: Vec<_> = (0..Operation::ALL.len()).map(get_median).collect();
        let error_count: usize = results.iter().map(|(_, error_count)| error_count).sum();
        let is_isolated = error_count == 0 && medians.iter().all(|&ratio| ratio < MAX_P99_RATIO);
        let (name, verdict) = (format!("{abuse:?}"), if is_isolated { "ok" } else { "FAILED" });
        println!("{name:<16} {medians:5.2?} {error_count} {verdict}");
        has_passed &= is_isolated;
    }
    ensure!(has_passed, "the normal bank saw an error or a p99 ratio of at least {MAX_P99_RATIO}");
    Ok(())
}

async fn measure_abuse(arguments: &Arguments, abuse: Abuse) -> Result<RunResult> {
    let directory = tempfile::tempdir_in(&arguments.directory)?;
    let topology = Topology::new(&["sg", "fra"], arguments.replicas, 2);
    let options = ClusterOptions::new(directory.path(), &arguments.binary, topology);
    let cluster = Cluster::start(options).await?;
    let file = cluster.get_cluster_file();
    let load_config = |name| ClientConfig::from_cluster_file(file, name);
    let (normal_bank, treasury) = (load_config("bank-2")?, Client::new(&load_config("treasury")?)?);
    for (bank, config) in [(1, &load_config("bank-1")?), (2, &normal_bank)] {
        create_accounts(bank, &Client::new(config)?, &treasury).await?;
    }
    let abuser = Arc::new(Abuser::prepare(abuse, file).await?);

    let duration = Duration::from_secs(arguments.seconds);
    let client = Client::new(&normal_bank)?;
    measure_traffic(&client, &normal_bank, sleep(WARM_UP_DURATION)).await;
    let start_usage = read_cpu_usage(file).await?;
    let baseline = measure_traffic(&client, &normal_bank, sleep(duration)).await;
    let middle_usage = read_cpu_usage(file).await?;
    let abuse_runtime = abuser.start()?;
    let wait_for_end = async {
        sleep(duration).await;
        if abuse == Abuse::Accounts {
            _ = tokio::time::timeout(MAX_OPENING_DURATION, abuser.wait_for_quota()).await;
        }
    };
    let abused = measure_traffic(&client, &normal_bank, wait_for_end).await;
    let usages = [start_usage, middle_usage, read_cpu_usage(file).await?];
    abuse_runtime.shutdown_background();
    let [normal_cores, abused_cores] = [0, 1].map(|index| {
        let [(start_time, start_seconds), (end_time, end_seconds)] =
            [usages[index], usages[index + 1]];
        (end_seconds - start_seconds) / (end_time - start_time).as_secs_f64()
    });

    let status = cluster.get_controller().get_status().await?;
    let mut errors = [baseline.errors, abused.errors].concat();
    errors.extend(status.list_exits().map(ToString::to_string));
    let p99s = baseline.p99s_ms.iter().zip(&abused.p99s_ms);
    let texts: Vec<_> = p99s.clone().map(|(old, new)| format!("{old:.1} -> {new:.1}")).collect();
    let free_bytes = treasury.get_status("sg").await?.storage.available_bytes;
    println!(
        "{abuse:?}: p99 in ms {}; cores {normal_cores:.2} -> {abused_cores:.2}; peak RSS {} MiB; \
         free disk {} MiB; {} errors {:?}\n  abuser: {:?}\n  slowest transfers by second: {:?}",
        texts.join(", "),
        status.get_peak_rss_bytes() >> 20,
        free_bytes >> 20,
        errors.len(),
        &errors[..errors.len().min(1)],
        abuser.get_result_counts(),
        abused.slow_transfer_counts
    );
    Ok((p99s.map(|(old, new)| new / old).collect(), errors.len()))
}

/// Returns the time, and the CPU seconds of the replicas of `sg` that answer.
async fn read_cpu_usage(file: &ClusterFile) -> Result<(Instant, f64)> {
    let client = Client::new(&ClientConfig::from_cluster_file(file, "operator")?)?;
    let mut cpu_seconds = 0.0;
    for index in 0..file.regions["sg"].replicas.len() {
        let replica = client.pin_replica("sg", index)?;
        let reply = replica.send_raw_request("sg", Method::GET, "/metrics", "").await;
        for line in str::from_utf8(&reply.unwrap_or_default())?.lines() {
            if let Some((_, value)) =
                line.strip_prefix("zledger_process_cpu_").and_then(|suffix| suffix.rsplit_once(' '))
            {
                cpu_seconds += value.parse::<f64>()?;
            }
        }
    }
    Ok((Instant::now(), cpu_seconds))
}

/// Opens the accounts 1, which is funded, and 2 of `bank` in both regions.
async fn create_accounts(bank: u16, client: &Client, treasury: &Client) -> Result<()> {
    for id in
        ["sg", "fra"].into_iter().flat_map(|region| [1, 2].map(|n| format!("{region}:{bank}:{n}")))
    {
        client
            .open_account(&OpenAccountRequest { id: id.into(), currency: CURRENCY.into() })
            .await?;
    }
    let (id, account) = (Uuid::new_v4(), format!("sg:{bank}:1").into());
    let (amount, currency) = ("1000000000".into(), CURRENCY.into());
    treasury.issue_money(&SupplyRequest { reference: None, id, account, amount, currency }).await?;
    Ok(())
}
