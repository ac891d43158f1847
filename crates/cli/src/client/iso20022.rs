//! `zledger iso20022`.

use std::collections::BTreeSet;
use std::io::{Read, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::{Args, Subcommand};
use serde_json::{Value, json};
use sha2::{Digest, Sha256};
use zledger_client::api::MAX_BATCH_BODY_BYTES;
use zledger_config::{Access, write_file};
use zledger_iso20022::{ReportSummary, TransactionSummary};
use zledger_types::{BankId, Hash, Principal};

use super::output::{format_table, print_document};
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
    /// Send a pacs.004, pacs.008, pacs.009, pacs.028 or camt.056, and show the reply. Repeating it
    /// is safe
    Submit(SubmitArguments),
}

#[derive(Args)]
struct SubmitArguments {
    /// The XML file
    file: PathBuf,
    /// The sending bank [default: the credential's]
    #[arg(long)]
    bank: Option<u16>,
    /// The debit account's region [default: the sending bank's home region]
    #[arg(long)]
    region: Option<String>,
    /// Also write the pacs.002 or camt.029 to this file. An earlier report in it that has other
    /// receipts is kept beside it, as FILE.DIGEST.xml
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
}

pub fn run(Arguments { command: Command::Submit(arguments), options }: Arguments) -> Result<()> {
    run_to_completion(submit_message(&options, arguments))
}

async fn submit_message(options: &Options, arguments: SubmitArguments) -> Result<()> {
    let SubmitArguments { file, bank, region, output } = arguments;
    let message = read_message(&file).with_context(|| format!("cannot read {}", file.display()))?;
    // A resend needs the message. Links give one file several paths.
    let input_inode = find_inode(&file);
    ensure!(
        input_inode.is_none() || input_inode != output.as_deref().and_then(find_inode),
        "the input and --output are the same file; nothing was sent"
    );
    let (session, region) = options.open_sender_session(bank, region).await?;
    // The ledger debits the bank of the certificate.
    if let Some(bank) = bank {
        let holder = zledger_config::read_client_identity(&session.config.certificate)?.principal;
        let name = &session.credential_name;
        ensure!(
            holder == Principal::Bank(BankId(bank)),
            "--bank is {bank}, but the credential {name:?} belongs to {holder}; nothing was sent"
        );
    }
    let reply = session.client.send_iso20022(&region, message).await?;
    let summary =
        ReportSummary::parse(&reply).context("the reply is not a pacs.002 or camt.029")?;
    print_summary(options.json, &summary)?;
    if let Some(path) = output {
        preserve_report(&path, &summary.receipts)
            .with_context(|| format!("cannot keep the earlier report in {}", path.display()))?;
        zledger_config::create_private_file(&path)
            .and_then(|mut file| file.write_all(&reply))
            .with_context(|| format!("cannot write {}", path.display()))?;
    }
    let ReportSummary { group, transactions, is_resolution, answers_returns, .. } = summary;
    let (count, id) = (transactions.len(), group.original_id);
    ensure!(count > 0, "message {id} was rejected: {}", group.detail.unwrap_or_default());
    let (code, state) = match (is_resolution, answers_returns) {
        (true, _) => ("RJCR", "not cancelled"),
        (_, true) => ("RJCT", "not returned"),
        _ => ("RJCT", "rejected"),
    };
    let rejected_count = transactions.iter().filter(|summary| summary.status == code).count();
    ensure!(rejected_count == 0, "{rejected_count} of {count} payments are {state}");
    // Only a status with an outcome has a receipt, which the client has verified.
    let undecided_count = transactions.iter().filter(|it| it.outcome.is_none()).count();
    ensure!(undecided_count == 0, "{undecided_count} of {count} payments may be unpaid");
    Ok(())
}

/// Copies the report at `path` unless `new_receipts` has all of its receipts, of which it may be the
/// only copy. Even the reply to a resend can lack them, after a region has lost blocks.
fn preserve_report(path: &Path, new_receipts: &[String]) -> Result<()> {
    if !path.is_file() {
        return Ok(());
    }
    let (report, new_receipts) = (std::fs::read(path)?, BTreeSet::from_iter(new_receipts));
    let receipts = ReportSummary::parse(&report).map(|it| it.receipts).unwrap_or_default();
    if receipts.iter().all(|receipt| new_receipts.contains(receipt)) {
        return Ok(());
    }
    let digest = Hash(Sha256::digest(&report).into()).to_string();
    // `/dev/stdout` is a link to the file that the shell has opened.
    let copy = path.canonicalize()?.with_added_extension(format!("{digest:.16}.xml"));
    write_file(&copy, &report, Access::OwnerOnly)?;
    eprintln!("The earlier report in {} is kept as {}", path.display(), copy.display());
    Ok(())
}

/// Returns the device and the inode of `path`, if it is a regular file.
fn find_inode(path: &Path) -> Option<(u64, u64)> {
    let metadata = std::fs::metadata(path).ok().filter(|metadata| metadata.is_file())?;
    Some((metadata.dev(), metadata.ino()))
}

fn read_message(path: &Path) -> Result<Vec<u8>> {
    let mut message = Vec::new();
    std::fs::File::open(path)?.take(MAX_BATCH_BODY_BYTES as u64 + 1).read_to_end(&mut message)?;
    ensure!(message.len() <= MAX_BATCH_BODY_BYTES, "it exceeds {MAX_BATCH_BODY_BYTES} bytes");
    Ok(message)
}

fn print_summary(
    json: bool,
    ReportSummary { group, transactions, .. }: &ReportSummary,
) -> Result<()> {
    let format_row = |label: &str, summary: &TransactionSummary| {
        let TransactionSummary { original_id, status, reason, detail, transfer_id, .. } =
            summary.clone();
        let transfer_id = transfer_id.map(String::from).unwrap_or_default();
        let (reason, detail) = (reason.unwrap_or_default(), detail.unwrap_or_default());
        [format!("{label} {original_id}"), status, reason, transfer_id, detail]
    };
    let rows = transactions.iter().map(|transaction| format_row("payment", transaction));
    let rows = std::iter::once(format_row("message", group)).chain(rows);
    let text = format_table(["ITEM", "STATUS", "REASON", "TRANSFER", "DETAIL"], rows);
    let transactions: Vec<_> = transactions.iter().map(convert_summary).collect();
    let document = json!({ "message": convert_summary(group), "payments": transactions });
    print_document(json, &document, &text)
}

fn convert_summary(summary: &TransactionSummary) -> Value {
    let TransactionSummary { original_id, status, reason, detail, transfer_id, .. } = summary;
    json!({
        "id": original_id, "status": status, "reason": reason, "detail": detail,
        "transfer_id": transfer_id, "settlement_time": summary.settlement_time,
    })
}
