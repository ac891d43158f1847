//! The normal bank's traffic: open loop, with latencies from the scheduled arrival.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures_util::FutureExt;
use futures_util::future::join_all;
use tokio::task::JoinSet;
use tokio::time::{Instant, interval, sleep, timeout};
use zledger_client::api::{OutcomeStatus, ReceiptMode, TransferRequest, Uuid};
use zledger_client::{Client, ClientConfig};

use crate::CURRENCY;

const BATCH_SIZE: usize = 100;
const POLL_INTERVAL: Duration = Duration::from_millis(20);
const TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug)]
pub enum Operation {
    Transfer,
    Batch,
    /// A cross-region transfer, until it is final.
    Finality,
    /// A request on a new connection.
    Connection,
}

impl Operation {
    pub const ALL: [Self; 4] = [Self::Transfer, Self::Batch, Self::Finality, Self::Connection];

    fn get_interval(self) -> Duration {
        Duration::from_millis(if matches!(self, Self::Transfer) { 2 } else { 25 })
    }

    /// `client` does not retry, so that every refusal is an error.
    async fn perform(self, client: Client, config: ClientConfig) -> Result<()> {
        let build_transfer = |payee: &str| TransferRequest {
            id: Uuid::new_v4(),
            debit_account: "sg:2:1".into(),
            credit_account: payee.into(),
            amount: "1".into(),
            currency: CURRENCY.into(),
            reference: None,
            details: None,
            min_available: None,
            deadline: None,
        };
        let status = match self {
            Self::Transfer => client.send_transfer(&build_transfer("sg:2:2")).await?.status,
            Self::Batch => {
                let items: Vec<_> = (0..BATCH_SIZE).map(|_| build_transfer("sg:2:2")).collect();
                let mut reply = client.send_transfers(&items, ReceiptMode::Shared).await?;
                reply.results.swap_remove(BATCH_SIZE - 1).into_result()?.status
            }
            Self::Finality => {
                let transfer = build_transfer("fra:2:2");
                let mut status = client.send_transfer(&transfer).await?.status;
                while status == OutcomeStatus::Held {
                    sleep(POLL_INTERVAL).await;
                    status = client.get_transfer("sg", transfer.id, None).await?.status;
                }
                status
            }
            Self::Connection => {
                Client::new(&config)?.with_retries(false).get_status("sg").await?;
                return Ok(());
            }
        };
        ensure!(status == OutcomeStatus::Settled, "a transfer is {status:?}");
        Ok(())
    }
}

#[derive(Default)]
pub struct Measurement {
    /// In the order of [`Operation::ALL`].
    pub p99s_ms: Vec<f64>,
    /// The transfers at or above the p99, by the second in which they started.
    pub slow_transfer_counts: BTreeMap<u64, usize>,
    pub errors: Vec<String>,
}

/// Starts operations until `end`, and waits for all of them.
pub async fn measure_traffic(
    client: &Client,
    config: &ClientConfig,
    end: impl Future<Output = ()>,
) -> Measurement {
    let (end, origin) = (end.shared(), Instant::now());
    let run_operation = async |operation: Operation| {
        let (mut tasks, mut ticks) = (JoinSet::new(), interval(operation.get_interval()));
        loop {
            let start_time = tokio::select! {
                time = ticks.tick() => time,
                () = end.clone() => return tasks.join_all().await,
            };
            let result =
                timeout(TIMEOUT, operation.perform(client.with_retries(false), config.clone()));
            tasks.spawn(async move {
                let result = result.await.unwrap_or_else(|error| Err(error.into()));
                let result = result.map_err(|error| format!("{operation:?}: {error}"));
                (start_time.elapsed(), (start_time - origin).as_secs(), result)
            });
        }
    };
    let mut measurement = Measurement::default();
    let all_results = join_all(Operation::ALL.map(run_operation)).await;
    for (operation, mut results) in Operation::ALL.into_iter().zip(all_results) {
        results.sort();
        let slowest = &results[results.len() * 99 / 100..];
        measurement.p99s_ms.push(slowest[0].0.as_secs_f64() * 1000.0);
        if matches!(operation, Operation::Transfer) {
            for &(_, second, _) in slowest {
                *measurement.slow_transfer_counts.entry(second).or_default() += 1;
            }
        }
        measurement.errors.extend(results.into_iter().filter_map(|(_, _, result)| result.err()));
    }
    measurement
}
