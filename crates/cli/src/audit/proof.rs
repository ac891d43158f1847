//! `zledger audit verify-proof`.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use clap::Args;
use serde::Serialize;
use serde::de::IgnoredAny;
use zledger_audit::{ProvenTransfer, parse_document, verify_proof_document, verify_supply_proof};
use zledger_client::api::{SupplyProof, Uuid};
use zledger_types::Hash;

use super::{open_input, read_document};
use crate::escape::escape_value;

#[derive(Args)]
pub struct Arguments {
    /// The proof of a transfer, issuance or redemption, or - for standard input
    file: PathBuf,
    /// The root of the proof's checkpoint, from a source that you trust
    #[arg(long, value_name = "HEX", value_parser = parse_root)]
    root: Hash,
    /// The id of the transfer that you asked for. A valid proof of another one fails
    #[arg(long, value_name = "ID")]
    transfer: Option<Uuid>,
    /// The id of the issuance or redemption that you asked for
    #[arg(long, value_name = "ID", conflicts_with = "transfer")]
    record: Option<Uuid>,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

#[derive(Serialize)]
struct Report<'a> {
    #[serde(flatten)]
    proven: &'a ProvenTransfer,
    /// What the command takes on trust, because it has no keys, or the proof no sums.
    unchecked: Vec<&'static str>,
}

fn parse_root(text: &str) -> Result<Hash, &'static str> {
    text.parse().map_err(|_| "expected 64 hexadecimal digits, as in a checkpoint's `root`")
}

pub fn run(arguments: &Arguments, output: &mut impl Write) -> Result<()> {
    let name = arguments.file.display();
    let bytes = read_document(open_input(&arguments.file)?)?;
    // A transfer beside a valid `record` must not pass as verified.
    let fields: BTreeMap<String, IgnoredAny> = serde_json::from_slice(&bytes).unwrap_or_default();
    let has_record = fields.contains_key("record") && !fields.contains_key("transfer");
    if arguments.record.is_some() || has_record && arguments.transfer.is_none() {
        return check_supply_proof(arguments, &bytes, output);
    }
    ensure!(!has_record, "{name} is about an issuance or redemption; use --record, not --transfer");
    let document =
        parse_document(&bytes).with_context(|| format!("{name} is not a proof document"))?;
    let proven = verify_proof_document(&document, arguments.root)
        .with_context(|| format!("the proof in {name} is invalid"))?;
    let (actual, expected) = (proven.transfer.id, arguments.transfer.unwrap_or(proven.transfer.id));
    ensure!(actual == expected, "the proof in {name} is of transfer {actual}; expected {expected}");
    let mut unchecked = vec!["signatures"];
    unchecked.extend(proven.are_sums_concealed.then_some("conservation"));
    unchecked.extend(proven.are_details_concealed.then_some("details"));
    let report = Report { proven: &proven, unchecked };
    match arguments.json {
        true => writeln!(output, "{}", serde_json::to_string_pretty(&report)?)?,
        false => write_proven_transfer(output, &proven)?,
    }
    Ok(())
}

fn check_supply_proof(arguments: &Arguments, bytes: &[u8], output: &mut impl Write) -> Result<()> {
    let name = arguments.file.display();
    let document =
        parse_document(bytes).with_context(|| format!("{name} is not a proof document"))?;
    verify_supply_proof(&document, arguments.root)
        .with_context(|| format!("the proof in {name} is invalid"))?;
    let SupplyProof { checkpoint, root, record, .. } = document;
    let (operation, id, expected) =
        (&record.operation, record.id, arguments.record.unwrap_or(record.id));
    ensure!(id == expected, "the proof in {name} is of {operation} {id}; expected {expected}");
    if arguments.json {
        let proven = serde_json::json!({"checkpoint": checkpoint, "root": root, "record": record, "unchecked": ["signatures"]});
        return Ok(writeln!(output, "{proven:#}")?);
    }
    let rows = [
        ("verified", Some(format!("{operation} {id}"))),
        (
            "amount",
            record.amount.zip(record.currency).map(|(amount, code)| format!("{amount} {code}")),
        ),
        ("account", record.account.map(|account| account.to_string())),
        ("reference", record.reference.map(|reference| format!("{reference:?}"))),
        ("credential", record.credential),
        ("status", Some(record.status.to_string())),
        ("reason", record.reason.map(|reason| reason.to_string())),
        ("time", Some(record.time.to_string())),
        ("checkpoint", Some(checkpoint.to_string())),
        ("root", Some(root)),
        ("unchecked", Some("signatures: all of this holds only if you trust that root".into())),
    ];
    let mut rows = rows.into_iter().filter_map(|(label, value)| Some((label, value?)));
    Ok(rows.try_for_each(|(label, value)| write_labelled_value(output, label, &value))?)
}

fn write_labelled_value(output: &mut impl Write, label: &str, value: &str) -> io::Result<()> {
    writeln!(output, "{label:<12}{}", escape_value(value))
}

fn write_proven_transfer(output: &mut impl Write, proven: &ProvenTransfer) -> io::Result<()> {
    let mut write_row = |label: &str, value: String| write_labelled_value(output, label, &value);
    let transfer = &proven.transfer;
    write_row("verified", format!("transfer {}", transfer.id))?;
    write_row("amount", format!("{} {}", transfer.amount, transfer.currency))?;
    write_row("accounts", format!("{} -> {}", transfer.debit_account, transfer.credit_account))?;
    if let Some(details) = &transfer.details {
        write_row("details", format!("{details:?}"))?;
    }
    if let Some(reference) = &transfer.reference {
        write_row("reference", format!("{reference:?}"))?;
    }
    if let Some(deadline) = transfer.deadline {
        write_row("deadline", deadline.to_string())?;
    }
    let reason = proven.reason.map(|reason| format!(" ({reason})")).unwrap_or_default();
    let alternative = proven.may_be_cancelled.then_some(", or already cancelled or expired");
    write_row("status", format!("{}{reason}{}", proven.status, alternative.unwrap_or_default()))?;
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
    if proven.are_sums_concealed {
        write_row("unchecked", "conservation: only operators and auditors get the sums".into())?;
    }
    if proven.are_details_concealed {
        write_row("unchecked", "details: the transfer has some, but only as a digest".into())?;
    }
    write_row("ledger", proven.ledger.to_string())
}
