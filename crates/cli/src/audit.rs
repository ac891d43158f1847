//! `zledger audit`: verifies proofs and receipts offline.

use std::fs::File;
use std::io::{self, BufRead, BufReader, BufWriter, Read, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::{Args, Subcommand};
use serde::de::DeserializeOwned;
use zledger_audit::{ProvenTransfer, SavedReply, verify_proof_document, verify_reply};
use zledger_types::Hash;

/// Several times the size of the reply to the largest batch.
const MAX_DOCUMENT_BYTES: u64 = 64 << 20;

/// The arguments of `zledger audit`.
#[derive(Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Verify a transfer's inclusion proof against a checkpoint root, offline
    VerifyProof(ProofArguments),
    /// Verify the receipts in saved API replies against the trust root, offline
    VerifyReceipt(ReceiptArguments),
}

#[derive(Args)]
struct ProofArguments {
    /// The reply of GET /v1/transfers/{id}/proof, or - for standard input
    file: PathBuf,
    /// The root of the proof's checkpoint, from a source that you trust
    #[arg(long, value_name = "HEX")]
    root: Hash,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

#[derive(Args)]
struct ReceiptArguments {
    /// One or more saved replies, single or batch, or - for standard input
    file: PathBuf,
    /// The ledger's trust-root.json
    #[arg(long, value_name = "FILE")]
    trust_root: PathBuf,
    /// Print one JSON line for each verified result
    #[arg(long)]
    json: bool,
}

/// Runs `zledger audit`.
pub fn run(arguments: Arguments) -> Result<()> {
    let mut output = BufWriter::new(io::stdout().lock());
    match arguments.command {
        Command::VerifyProof(arguments) => verify_proof(&arguments, &mut output)?,
        Command::VerifyReceipt(arguments) => verify_receipts(&arguments, &mut output)?,
    }
    Ok(output.flush()?)
}

fn verify_proof(arguments: &ProofArguments, output: &mut impl Write) -> Result<()> {
    let name = arguments.file.display();
    let document = serde_json::from_reader(open_input(&arguments.file)?.take(MAX_DOCUMENT_BYTES))
        .with_context(|| format!("{name} is not a proof document"))?;
    let proven = verify_proof_document(&document, arguments.root)
        .with_context(|| format!("the proof in {name} is invalid"))?;
    match arguments.json {
        true => writeln!(output, "{}", serde_json::to_string_pretty(&proven)?)?,
        false => write_proven_transfer(output, &proven)?,
    }
    Ok(())
}

fn write_proven_transfer(output: &mut impl Write, proven: &ProvenTransfer) -> io::Result<()> {
    let mut write_row = |label: &str, value: String| writeln!(output, "{label:<12}{value}");
    let transfer = &proven.transfer;
    write_row("verified", format!("transfer {}", transfer.id))?;
    write_row("amount", format!("{} {}", transfer.amount, transfer.currency))?;
    write_row("accounts", format!("{} -> {}", transfer.debit_account, transfer.credit_account))?;
    if let Some(reference) = &transfer.reference {
        write_row("reference", format!("{reference:?}"))?;
    }
    if let Some(deadline) = transfer.deadline {
        write_row("deadline", deadline.to_string())?;
    }
    let reason = proven.reason.map(|reason| format!(" ({reason})")).unwrap_or_default();
    write_row("status", format!("{}{reason}", proven.status))?;
    for step in &proven.steps {
        let position = format!("{} at height {}, index {}", step.region, step.height, step.index);
        write_row(&step.kind.to_string(), position)?;
    }
    for region in &proven.unavailable_regions {
        write_row("omitted", format!("the decision in {region}, which was unreachable"))?;
    }
    write_row("checkpoint", format!("{} at {}", proven.checkpoint, proven.checkpoint_time))?;
    write_row("root", proven.root.to_string())?;
    write_row("ledger", proven.ledger.to_string())
}

fn verify_receipts(arguments: &ReceiptArguments, output: &mut impl Write) -> Result<()> {
    let genesis = zledger_config::load_trust_root(&arguments.trust_root)?;
    let mut input = open_input(&arguments.file)?;
    let mut result_count = 0;
    for number in 1_u64.. {
        let locate_reply = || format!("reply {number} in {}", arguments.file.display());
        let reply = read_next_document::<SavedReply>(&mut input).with_context(locate_reply)?;
        let Some(reply) = reply else { break };
        for event in verify_reply(&reply, &genesis).with_context(locate_reply)? {
            match arguments.json {
                true => writeln!(output, "{}", serde_json::to_string(&event)?)?,
                false => writeln!(output, "{event}")?,
            }
            result_count += 1;
        }
    }
    ensure!(result_count > 0, "{} contains no reply", arguments.file.display());
    if !arguments.json {
        writeln!(output, "verified results: {result_count}; ledger {}", genesis.id())?;
    }
    Ok(())
}

fn open_input(path: &Path) -> Result<Box<dyn BufRead>> {
    if path == Path::new("-") {
        return Ok(Box::new(io::stdin().lock()));
    }
    let file = File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
    Ok(Box::new(BufReader::new(file)))
}

/// Reads one JSON object from a sequence of them, or returns `None` at the end of `input`.
fn read_next_document<T: DeserializeOwned>(input: impl Read) -> Result<Option<T>> {
    let deserializer = serde_json::Deserializer::from_reader(input.take(MAX_DOCUMENT_BYTES));
    deserializer.into_iter().next().transpose().context("expected a JSON reply of up to 64 MiB")
}
