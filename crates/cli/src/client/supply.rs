//! `zledger issuance` and `zledger redemption`.

use std::time::Instant;

use anyhow::Result;
use clap::{Args, Subcommand};
pub use zledger_client::SupplyKind;
use zledger_client::api::{AuditRecord, ProblemCode, Uuid};

use super::output::{format_fields, format_position, format_status, print_document};
use super::transfer::PROOF_POLL_INTERVAL;
use super::{Options, run_to_completion};

#[derive(Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    options: Options,
}

#[derive(Subcommand)]
enum Command {
    /// Show the request, its outcome and its sender
    Show(RecordKey),
    /// Print its proof, for `audit verify-proof`
    Proof {
        #[command(flatten)]
        key: RecordKey,
        /// The checkpoint to prove against [default: the latest, once one covers the request]
        #[arg(long)]
        checkpoint: Option<u64>,
    },
}

#[derive(Args)]
struct RecordKey {
    /// The request's id
    id: Uuid,
    /// The region of its accounts
    #[arg(long)]
    region: String,
}

pub fn run(kind: SupplyKind, Arguments { command, options }: Arguments) -> Result<()> {
    run_to_completion(async {
        let client = options.open_session("treasury")?.client;
        let (Command::Show(key) | Command::Proof { key, .. }) = &command;
        let record = client.get_supply_record(&key.region, kind, key.id).await?;
        let Command::Proof { checkpoint, .. } = command else {
            return print_document(options.json, &record, &format_record(record.clone()));
        };
        let deadline = Instant::now() + client.get_timeout();
        let can_wait = || checkpoint.is_none() && Instant::now() < deadline;
        loop {
            match client.get_supply_proof(&key.region, kind, key.id, checkpoint).await {
                Err(error) if error.has_code(ProblemCode::NotFound) && can_wait() => {
                    tokio::time::sleep(PROOF_POLL_INTERVAL).await;
                }
                result => return print_document(true, &result?, ""),
            }
        }
    })
}

fn format_record(record: AuditRecord) -> String {
    format_fields([
        ("id", Some(record.id.to_string())),
        ("operation", Some(record.operation)),
        (
            "amount",
            record.amount.zip(record.currency).map(|(amount, code)| format!("{amount} {code}")),
        ),
        ("account", record.account.map(|account| account.to_string())),
        ("items", (!record.items.is_empty()).then(|| record.items.len().to_string())),
        ("reference", record.reference),
        ("status", Some(format_status(record.status, record.reason))),
        ("credential", record.credential),
        ("time", Some(record.time.to_string())),
        ("position", Some(format_position(&record.position))),
    ])
}
