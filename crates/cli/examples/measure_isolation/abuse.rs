//! The abusing bank. It sends as fast as it can, and ignores `Retry-After`.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result};
use clap::ValueEnum;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::runtime::Runtime;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsConnector;
use zledger_client::api::{MAX_BATCH_ITEMS, Uuid};
use zledger_client::{Client, ClientConfig, Method};
use zledger_config::{ClusterFile, load_client_tls};

use crate::CURRENCY;

const WORKER_COUNT: usize = 8;
const IDLE_CONNECTION_COUNT: usize = 1100;
const STREAM_COUNT: usize = 64;
/// Twice the block cache.
const HISTORY_SIZE: u64 = 50 * MAX_BATCH_ITEMS as u64;
const RESEND_TIMEOUT: Duration = Duration::from_millis(200);
const TRANSFER_PATH: &str = "/v1/transfers/batch?receipts=shared";

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Abuse {
    /// Batches of transfers from an account without money
    Rejections,
    /// Batches of new accounts
    Accounts,
    /// 3 MB of XML whose elements alternate between two namespaces of 4,000 bytes
    Namespaces,
    /// 1,100 TCP connections to each replica that send nothing
    IdleConnections,
    /// 64 camt.053 streams that are never read, and abandoned resends of scattered old ids
    AbandonedWork,
    /// Batches of cross-region transfers
    CrossRegion,
    /// Batches of local transfers with the longest reference
    LocalTransfers,
}

pub struct Abuser {
    abuse: Abuse,
    /// A client and the address of each replica of `sg`, the leader first.
    replicas: Vec<(Client, String)>,
    connector: TlsConnector,
    result_counts: Mutex<BTreeMap<String, u64>>,
}

impl Abuser {
    pub async fn prepare(abuse: Abuse, file: &ClusterFile) -> Result<Self> {
        let client = Client::new(&ClientConfig::from_cluster_file(file, "bank-1")?)?;
        let mut replicas = Vec::new();
        for (index, replica) in file.regions["sg"].replicas.iter().enumerate() {
            replicas.push((client.pin_replica("sg", index)?, replica.url.replace("https://", "")));
        }
        replicas.rotate_left(client.get_status("sg").await?.leader.context("no leader")?.into());
        if abuse == Abuse::AbandonedWork {
            for first in (0..HISTORY_SIZE).step_by(MAX_BATCH_ITEMS) {
                let body = build_batch(|index| format_old_transfer(first + index));
                client.send_raw_request("sg", Method::POST, TRANSFER_PATH, body).await?;
            }
        }
        let tls = load_client_tls(&file.ca_certificate, &file.credentials["bank-1"])?;
        let (connector, result_counts) = (Arc::new(tls).into(), Mutex::default());
        Ok(Self { abuse, replicas, connector, result_counts })
    }

    /// Runs the abuse on threads of its own, so that it does not delay the normal bank's client.
    pub fn start(self: &Arc<Self>) -> Result<Runtime> {
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        let runtime = builder.worker_threads(4).enable_all().build()?;
        let task_count = match self.abuse {
            Abuse::IdleConnections => IDLE_CONNECTION_COUNT * self.replicas.len(),
            Abuse::AbandonedWork => WORKER_COUNT + STREAM_COUNT,
            _ => WORKER_COUNT,
        };
        for index in 0..task_count {
            let abuser = self.clone();
            runtime.spawn(async move {
                loop {
                    let result =
                        abuser.run_attempt(index).await.unwrap_or_else(|error| error.to_string());
                    *abuser.result_counts.lock().unwrap().entry(result).or_default() += 1;
                }
            });
        }
        Ok(runtime)
    }

    /// Returns how many attempts had each result.
    pub fn get_result_counts(&self) -> BTreeMap<String, u64> {
        self.result_counts.lock().unwrap().clone()
    }

    /// Waits until a limit other than a rate has refused an attempt.
    pub async fn wait_for_quota(&self) {
        let names = ["429 max_accounts", "429 memory", "429 disk_space"];
        while !names.iter().any(|&name| self.get_result_counts().contains_key(name)) {
            sleep(Duration::from_secs(1)).await;
        }
    }

    async fn run_attempt(&self, task_index: usize) -> Result<String> {
        let (leader, any) = (&self.replicas[0], &self.replicas[task_index % self.replicas.len()]);
        let send_transfers = |payer, payee, reference: &str| {
            let body = build_batch(|_| format_transfer(rand::random(), payer, payee, reference));
            send_request(&any.0, TRANSFER_PATH, body)
        };
        Ok(match self.abuse {
            Abuse::Rejections => send_transfers("sg:1:2", "sg:1:1", "").await,
            Abuse::CrossRegion => send_transfers("sg:1:1", "fra:1:2", "").await,
            Abuse::LocalTransfers => send_transfers("sg:1:1", "sg:1:2", &"x".repeat(140)).await,
            Abuse::Accounts => {
                let first = rand::random_range(1..1 << 45_u64);
                let body = build_batch(|index| {
                    format!(r#"{{"id":"sg:1:{}","currency":"{CURRENCY}"}}"#, first + index)
                });
                send_request(&any.0, "/v1/accounts/batch?receipts=shared", body).await
            }
            Abuse::Namespaces => send_request(&leader.0, "/v1/iso20022", build_xml()).await,
            Abuse::IdleConnections => {
                let mut stream = TcpStream::connect(&any.1).await?;
                self.count_opening();
                _ = stream.read_u8().await;
                "closed by the replica".to_owned()
            }
            Abuse::AbandonedWork if task_index < WORKER_COUNT => {
                // The stride is coprime to the history's size, so that no id is drawn twice.
                let first = rand::random_range(0..HISTORY_SIZE);
                let body =
                    build_batch(|index| format_old_transfer((first + index * 8209) % HISTORY_SIZE));
                let resend = timeout(RESEND_TIMEOUT, send_request(&leader.0, TRANSFER_PATH, body));
                resend.await.unwrap_or_else(|_| "abandoned".to_owned())
            }
            Abuse::AbandonedWork => {
                let stream = TcpStream::connect(&leader.1).await?;
                let mut stream = self.connector.connect("127.0.0.1".try_into()?, stream).await?;
                let path = "/v1/accounts/sg:1:1/statement?format=camt053";
                stream
                    .write_all(format!("GET {path} HTTP/1.1\r\nhost: sg\r\n\r\n").as_bytes())
                    .await?;
                stream.flush().await?;
                self.count_opening();
                std::future::pending().await
            }
        })
    }

    fn count_opening(&self) {
        *self.result_counts.lock().unwrap().entry("opened".to_owned()).or_default() += 1;
    }
}

/// Returns the reply's status code, with the limit or the problem's code.
async fn send_request(client: &Client, path: &str, body: String) -> String {
    match client.send_raw_request("sg", Method::POST, path, body).await {
        Ok(_) => "200".to_owned(),
        Err(error) => error.get_problem().map_or("no reply".to_owned(), |problem| {
            let cause = problem.limit.clone().unwrap_or_else(|| problem.code.to_string());
            format!("{} {cause}", problem.status)
        }),
    }
}

fn build_batch(format_item: impl Fn(u64) -> String) -> String {
    let items: Vec<_> = (0..MAX_BATCH_ITEMS as u64).map(format_item).collect();
    format!(r#"{{"items":[{}]}}"#, items.join(","))
}

fn format_transfer(id: u128, payer: &str, payee: &str, reference: &str) -> String {
    let id = Uuid::from_u128(id);
    let reference =
        if reference.is_empty() { String::new() } else { format!(r#","reference":"{reference}""#) };
    format!(
        r#"{{"id":"{id}","debit_account":"{payer}","credit_account":"{payee}","amount":"1","currency":"{CURRENCY}"{reference}}}"#
    )
}

fn format_old_transfer(number: u64) -> String {
    format_transfer(u128::from(number) + 1, "sg:1:1", "sg:1:2", "")
}

fn build_xml() -> String {
    let ([first, second], elements) =
        (["a", "b"].map(|letter| letter.repeat(3996)), "<a:x/><b:x/>".repeat(249_000));
    let root = "urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08";
    format!(
        r#"<Document xmlns="{root}" xmlns:a="urn:{first}" xmlns:b="urn:{second}">{elements}</Document>"#
    )
}
