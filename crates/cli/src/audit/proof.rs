//! `zledger audit verify-proof`.

use std::io::{self, Write};
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use clap::Args;
use serde::Serialize;
use zledger_audit::{ProvenTransfer, parse_document, verify_proof_document};
use zledger_client::api::Uuid;
use zledger_types::Hash;

use super::{open_input, read_document};

#[derive(Args)]
pub struct Arguments {
    /// The reply of GET /v1/transfers/{id}/proof, or - for standard input
    file: PathBuf,
    /// The root of the proof's checkpoint, from a source that you trust
    #[arg(long, value_name = "HEX", value_parser = parse_root)]
    root: Hash,
    /// The id of the transfer that you asked for. A valid proof of another one fails
    #[arg(long, value_name = "ID")]
    transfer: Option<Uuid>,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

#[derive(Serialize)]
struct Report<'a> {
    #[serde(flatten)]
    proven: &'a ProvenTransfer,
    /// What the command takes on trust, because it has no keys.
    unchecked: [&'static str; 1],
}

fn parse_root(text: &str) -> Result<Hash, &'static str> {
    text.parse().map_err(|_| "expected 64 hexadecimal digits, as in a checkpoint's `root`")
}

pub fn run(arguments: &Arguments, output: &mut impl Write) -> Result<()> {
    let name = arguments.file.display();
    let document = parse_document(&read_document(open_input(&arguments.file)?)?)
        .with_context(|| format!("{name} is not a proof document"))?;
    let proven = verify_proof_document(&document, arguments.root)
        .with_context(|| format!("the proof in {name} is invalid"))?;
    let (actual, expected) = (proven.transfer.id, arguments.transfer.unwrap_or(proven.transfer.id));
    ensure!(actual == expected, "the proof in {name} is of transfer {actual}; expected {expected}");
    let report = Report { proven: &proven, unchecked: ["signatures"] };
    match arguments.json {
        true => writeln!(output, "{}", serde_json::to_string_pretty(&report)?)?,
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
        write_row(&step.kind.to_string(), step.format_location())?;
    }
    for region in &proven.unavailable_regions {
        write_row("omitted", format!("the decision in {region}, which was unreachable"))?;
    }
    if proven.may_omit_ending {
        write_row("unproven", "that no release or refund followed on the stopped channel".into())?;
    }
    write_row("checkpoint", format!("{} at {}", proven.checkpoint, proven.checkpoint_time))?;
    write_row("root", proven.root.to_string())?;
    write_row("unchecked", "signatures: all of this holds only if you trust that root".into())?;
    write_row("ledger", proven.ledger.to_string())
}
