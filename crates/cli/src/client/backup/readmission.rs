//! `zledger backup request-readmission` and `zledger backup readmit`.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::{Args, ValueEnum};
use serde_json::{Value, json};
use zledger_backup::{Progress, ReadmissionOptions, prepare_readmission, request_readmission};
use zledger_types::{HoldVerdict, LostWrite};

use super::{OperatorBackup, Options, Report, format_clearance, run_to_completion, warn_of_loss};

/// The arguments of `zledger backup readmit`.
#[derive(Args)]
pub struct Arguments {
    /// The backup's directory, which has the approved request
    directory: PathBuf,
    /// State that these replicas are stopped and stay so, as for `check`
    #[arg(long = "stopped-replica", value_name = "INDEX", value_delimiter = ',')]
    stopped_replicas: Vec<u8>,
    /// How to end the incoming holds that the lost blocks may have decided. Without it, the command
    /// lists them and fails
    #[arg(long, value_name = "VERDICT", requires = "justification")]
    indeterminate: Option<Verdict>,
    /// The reason for that verdict, which the chain records
    #[arg(long, value_name = "TEXT", requires = "indeterminate")]
    justification: Option<String>,
    /// A file of saved JSON replies with receipts of lost blocks. A receipt of an indeterminate
    /// hold's outcome or return overrides the verdict, one of a revocation is repeated, and the
    /// other writes are listed as lost
    #[arg(long, value_name = "FILE")]
    receipts: Vec<PathBuf>,
}

#[derive(Clone, Copy, ValueEnum)]
enum Verdict {
    /// Return each to its payer
    Refund,
    /// Credit or refuse each by the ordinary rules
    Deliver,
}

pub fn write_request(
    options: &Options,
    directory: &Path,
    attestation: String,
    progress: Progress<'_>,
) -> Result<Report> {
    let OperatorBackup { session, genesis, archive, replicas, .. } =
        OperatorBackup::open(options, directory)?;
    let (request, path) = run_to_completion(request_readmission(
        &archive,
        &genesis,
        &session.client,
        &replicas,
        attestation,
        progress,
    ))?;
    let text = format!(
        "requested epoch {} of {} after height {}. Operators of a majority of the other regions must run\n  \
         zledger admin approve-readmission {}",
        request.epoch,
        archive.manifest().region,
        request.base_height,
        path.display()
    );
    Ok((json!(request), text))
}

pub fn write_rebuild(
    options: &Options,
    arguments: Arguments,
    progress: Progress<'_>,
) -> Result<Report> {
    let OperatorBackup { session, genesis, archive, replicas, operator } =
        OperatorBackup::open(options, &arguments.directory)?;
    let verdict = arguments.indeterminate.map(|verdict| match verdict {
        Verdict::Refund => HoldVerdict::Refund,
        Verdict::Deliver => HoldVerdict::Deliver,
    });
    let receipts = arguments.receipts.iter().map(|path| load_receipts(path));
    let receipts = receipts.collect::<Result<Vec<_>>>()?.concat();
    let options = ReadmissionOptions {
        operator,
        stopped_replicas: arguments.stopped_replicas,
        decision: verdict.zip(arguments.justification),
        receipts,
    };
    let report = run_to_completion(prepare_readmission(
        &archive,
        &genesis,
        &session.client,
        &replicas,
        options,
        progress,
    ))?;
    let lines = LostWrite::format_summary(&report.lost_writes);
    let mut details = String::from_iter(lines.iter().map(|line| format!("{line}\n")));
    details +=
        &format!("{} has the lost writes that evidence shows\n", report.lost_writes_file.display());
    if let count @ 1.. = report.unused_receipt_count {
        details += &format!("{count} receipts are of no lost block, and were not used\n");
    }
    let text = format!(
        "epoch {} repeats {} holds and {} decisions, with {} shortfalls\nit ends the {} \
         indeterminate holds in {}\n{details}{}",
        report.epoch,
        report.rebuilt_hold_count,
        report.rebuilt_decision_count,
        report.shortfall_count,
        report.indeterminate_count,
        report.indeterminate_file.display(),
        format_clearance(&report.clearance)
    );
    warn_of_loss(report.clearance.height);
    Ok((json!(report), text))
}

/// Returns the receipts in the JSON replies at `path`. The plan verifies them.
fn load_receipts(path: &Path) -> Result<Vec<String>> {
    let load = || {
        let (bytes, mut receipts) = (std::fs::read(path)?, Vec::new());
        for reply in serde_json::Deserializer::from_slice(&bytes).into_iter() {
            collect_receipts("", &reply?, &mut receipts)?;
        }
        ensure!(!receipts.is_empty(), "the file has no field `receipt` or `receipts`");
        Ok(receipts)
    };
    load().with_context(|| format!("cannot read the receipts in {}", path.display()))
}

/// `value` is the field `name`, or one of its items.
fn collect_receipts(name: &str, value: &Value, receipts: &mut Vec<String>) -> Result<()> {
    match value {
        Value::String(text) if matches!(name, "receipt" | "receipts") => {
            receipts.push(text.clone());
            Ok(())
        }
        Value::Array(items) => {
            items.iter().try_for_each(|item| collect_receipts(name, item, receipts))
        }
        Value::Object(fields) => {
            fields.iter().try_for_each(|(name, field)| collect_receipts(name, field, receipts))
        }
        _ => Ok(()),
    }
}
