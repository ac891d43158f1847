//! `zledger transfer`.

mod returns;

use std::io::Write;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use clap::{Args, Subcommand};
use jiff::Timestamp;
use zledger_client::api::{AccountId, Amount, Currency, ProblemCode, Proof, TransferRequest, Uuid};
use zledger_client::{Client, Origin};

use super::{
    Options, import,
    output::{
        format_fields, format_position, format_status, print_any_outcome, print_document,
        print_outcome, resolve_request_id,
    },
    run_to_completion,
};

/// Checkpoints are about a second apart.
pub(super) const PROOF_POLL_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    options: Options,
}

#[derive(Subcommand)]
enum Command {
    /// Send a transfer
    Send(SendArguments),
    /// Send the transfers in a CSV file
    ///
    /// The columns are debit_account, credit_account, amount and currency, and optionally id,
    /// reference and deadline. A file without ids needs a --label. Running the same command again
    /// pays no row twice.
    Import(import::transfers::Arguments),
    /// Cancel a held transfer that has not left its region, and refund it at once
    ///
    /// It fails with "Too late" if the transfer may have been sent. The payee's region then decides it.
    Cancel(CancelArguments),
    /// Pay back part or all of a transfer that the bank has received
    Return(returns::ReturnArguments),
    /// List the returns of a transfer, and the amount that can still be returned
    Returns(returns::OriginalKey),
    /// List or search transfers, by bank, account, time or reference
    List(super::listings::Search),
    /// List the open holds from or to a bank, in every region that answers
    Holds(super::listings::HoldArguments),
    /// Show a transfer and its current status
    Show(TransferKey),
    /// Fetch a transfer's proof, for `audit verify-proof`
    Proof(ProofArguments),
}

#[derive(Args)]
struct SendArguments {
    /// The payer, as REGION:BANK:NUMBER
    debit_account: AccountId,
    /// The payee, as REGION:BANK:NUMBER
    credit_account: AccountId,
    /// A decimal amount, such as 125.50
    #[arg(allow_negative_numbers = true)]
    amount: Amount,
    /// The currency of both accounts
    currency: Currency,
    /// The idempotency key in the payer's region. Pass the same one to resend: without it, each
    /// run is a new payment [default: random]
    #[arg(long)]
    id: Option<Uuid>,
    /// Free text for the receiving bank
    #[arg(long)]
    reference: Option<String>,
    /// Party and remittance data for the receiving bank, of at most 4,096 bytes
    #[arg(long, value_name = "TEXT", allow_hyphen_values = true)]
    details: Option<String>,
    /// Reject the transfer if less than this would remain available in the payer's account
    #[arg(long, value_name = "AMOUNT")]
    min_available: Option<Amount>,
    /// The RFC 3339 time after which the payee's region refuses the credit, and a hold that has not
    /// left the payer's region is refunded
    #[arg(long, value_name = "TIME", value_parser = super::parse_time)]
    deadline: Option<Timestamp>,
}

#[derive(Args)]
struct CancelArguments {
    /// The transfer's id
    id: Uuid,
    /// The sending bank [default: the credential's]
    #[arg(long)]
    bank: Option<u16>,
    /// The debit account's region [default: the sending bank's home region]
    #[arg(long)]
    region: Option<String>,
}

#[derive(Args)]
struct TransferKey {
    /// The transfer's id
    id: Uuid,
    /// The sending bank [default: the credential's]
    #[arg(long)]
    bank: Option<u16>,
    /// The region to ask [default: --source-region, or else the sending bank's home region]
    #[arg(long)]
    region: Option<String>,
    /// The debit account's region. Required if the bank has used the id in several regions
    #[arg(long)]
    source_region: Option<String>,
}

impl TransferKey {
    fn get_origin(&self) -> Origin<'_> {
        Origin { bank: self.bank, source_region: self.source_region.as_deref() }
    }

    async fn open_route(&self, options: &Options) -> Result<(Client, String)> {
        let region = self.region.as_ref().or(self.source_region.as_ref());
        options.open_sender_route(self.bank, region.cloned()).await
    }
}

#[derive(Args)]
struct ProofArguments {
    #[command(flatten)]
    key: TransferKey,
    /// The checkpoint to prove against [default: the latest, once one covers the transfer]
    #[arg(long)]
    checkpoint: Option<u64>,
    /// Write the proof to this file and print a summary [default: print the proof]
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
}

pub fn run(Arguments { command, options }: Arguments) -> Result<()> {
    run_to_completion(async {
        match command {
            Command::Send(arguments) => send_transfer(&options, arguments).await,
            Command::Import(arguments) => import::transfers::run(&options, arguments).await,
            Command::Cancel(arguments) => cancel_transfer(&options, arguments).await,
            Command::Return(arguments) => returns::return_transfer(&options, arguments).await,
            Command::Returns(original) => returns::list_returns(&options, original).await,
            Command::List(search) => super::listings::print_transfers(&options, search).await,
            Command::Holds(arguments) => super::listings::print_holds(&options, arguments).await,
            Command::Show(key) => show_transfer(&options, key).await,
            Command::Proof(arguments) => fetch_proof(&options, arguments).await,
        }
    })
}

async fn send_transfer(options: &Options, arguments: SendArguments) -> Result<()> {
    let SendArguments {
        debit_account,
        credit_account,
        amount,
        currency,
        id,
        reference,
        details,
        min_available,
        deadline,
    } = arguments;
    let client = options.open_owner_session(&debit_account)?.client;
    let id = resolve_request_id(id);
    let request = TransferRequest {
        id,
        debit_account,
        credit_account,
        amount,
        currency,
        reference,
        details,
        min_available,
        deadline,
    };
    let outcome = client.send_transfer(&request).await.context(format!("transfer {id}"))?;
    print_outcome(options.json, &outcome)
}

async fn cancel_transfer(options: &Options, arguments: CancelArguments) -> Result<()> {
    let CancelArguments { id, bank, region } = arguments;
    options.check_acting_bank(bank)?;
    let (client, region) = options.open_sender_route(bank, region).await?;
    let outcome = client.cancel_transfer(&region, id).await.context(format!("transfer {id}"))?;
    print_any_outcome(options.json, &outcome)
}

async fn show_transfer(options: &Options, key: TransferKey) -> Result<()> {
    let (client, region) = key.open_route(options).await?;
    let transfer = client.get_transfer(&region, key.id, key.get_origin()).await?;
    let fields = [
        ("id", Some(transfer.id.to_string())),
        ("status", Some(format_status(transfer.status, transfer.reason))),
        ("debit_account", Some(transfer.debit_account.to_string())),
        ("credit_account", Some(transfer.credit_account.to_string())),
        ("amount", Some(format!("{} {}", transfer.amount, transfer.currency))),
        ("reference", transfer.reference.clone()),
        ("details", transfer.details.as_ref().map(|details| format!("{details:?}"))),
        ("return_of", transfer.return_of.as_ref().map(|link| link.original_id.to_string())),
        ("min_available", transfer.min_available.as_ref().map(ToString::to_string)),
        ("deadline", transfer.deadline.map(|time| time.to_string())),
        ("time", transfer.time.map(|time| time.to_string())),
        ("position", Some(format_position(&transfer.position))),
    ];
    print_document(options.json, &transfer, &format_fields(fields))
}

/// Waits until a checkpoint covers a recorded transfer, for at most the client's timeout.
async fn wait_for_proof(
    client: &Client,
    region: &str,
    id: Uuid,
    origin: Origin<'_>,
) -> Result<Proof> {
    let deadline = Instant::now() + client.get_timeout();
    loop {
        let error = match client.get_proof(region, id, origin, None).await {
            Err(error) if error.has_code(ProblemCode::NotFound) => error,
            result => return Ok(result?),
        };
        client.get_transfer(region, id, origin).await?;
        if Instant::now() >= deadline {
            return Err(error).context("the transfer is recorded, but has no proof yet");
        }
        tokio::time::sleep(PROOF_POLL_INTERVAL).await;
    }
}

async fn fetch_proof(options: &Options, arguments: ProofArguments) -> Result<()> {
    let ProofArguments { key, checkpoint, output } = arguments;
    let (client, region) = key.open_route(options).await?;
    let proof = match checkpoint {
        Some(_) => client.get_proof(&region, key.id, key.get_origin(), checkpoint).await?,
        None => wait_for_proof(&client, &region, key.id, key.get_origin()).await?,
    };
    for region in &proof.unavailable_regions {
        eprintln!("warning: region {region} is unreachable, so the proof lacks its step");
    }
    if let Some(path) = &output {
        let text = serde_json::to_string_pretty(&proof)? + "\n";
        zledger_config::create_private_file(path)
            .and_then(|mut file| file.write_all(text.as_bytes()))
            .with_context(|| format!("cannot write {}", path.display()))?;
    }
    let steps: Vec<_> =
        proof.steps.iter().map(|step| format!("{} in {}", step.kind, step.region)).collect();
    let fields = [
        ("checkpoint", Some(proof.checkpoint.to_string())),
        ("root", Some(proof.root.clone())),
        ("steps", Some(steps.join(", "))),
    ];
    print_document(options.json || output.is_none(), &proof, &format_fields(fields))
}
