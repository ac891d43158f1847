//! `zledger backup request-readmission` and `zledger backup readmit`.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use clap::{Args, ValueEnum};
use serde_json::{Value, json};
use zledger_backup::{
    Archive, Progress, ReadmissionOptions, RequestOptions, prepare_readmission, request_readmission,
};
use zledger_config::{ListingRecord, read_json};
use zledger_iso20022::SavedReport;
use zledger_types::{EndorsedMemberSet, HoldVerdict, LostWrite};

use super::{OperatorBackup, Options, Report, format_clearance, run_to_completion, warn_of_loss};

/// The arguments of `zledger backup request-readmission`.
#[derive(Args)]
pub struct RequestArguments {
    /// The backup's directory, which receives the request
    directory: PathBuf,
    /// Your statement that every old replica has stopped for good, which every chain records
    #[arg(long, value_name = "TEXT")]
    attestation: String,
    /// Go on without this region, which is lost too, and which the remaining ones have stopped
    #[arg(long = "skip-region", value_name = "NAME")]
    skipped_regions: Vec<String>,
    /// The backup of a skipped region. The command fails if that region must be readmitted first
    #[arg(long = "other-backup", value_name = "DIRECTORY", requires = "skipped_regions")]
    other_backups: Vec<PathBuf>,
    /// A host's listing-REGION-INDEX.json, whose changes of members and keys the rebuild repeats too
    #[arg(long, value_name = "FILE")]
    listing: Option<PathBuf>,
}

/// The arguments of `zledger backup readmit`.
#[derive(Args)]
pub struct Arguments {
    /// The backup's directory, which has the approved request
    directory: PathBuf,
    /// Go on without this region, as in the request
    #[arg(long = "skip-region", value_name = "NAME")]
    skipped_regions: Vec<String>,
    /// How to end the incoming holds that the lost blocks may have decided. Without it, the command
    /// lists them and fails
    #[arg(long, value_name = "VERDICT", requires = "justification")]
    indeterminate: Option<Verdict>,
    /// The reason for that verdict, which the chain records
    #[arg(long, value_name = "TEXT", requires = "indeterminate")]
    justification: Option<String>,
    /// Saved JSON replies, a pacs.002 or a camt.029, or a directory of such files. A receipt of an
    /// indeterminate hold's outcome or return overrides the verdict, one of a revocation is
    /// repeated, and the other writes are listed as lost
    #[arg(long, value_name = "PATH")]
    receipts: Vec<PathBuf>,
    /// A host's listing-REGION-INDEX.json, whose changes of members and keys the rebuild repeats too
    #[arg(long, value_name = "FILE")]
    listing: Option<PathBuf>,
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
    RequestArguments { directory, attestation, skipped_regions, other_backups, listing }: RequestArguments,
    progress: Progress<'_>,
) -> Result<Report> {
    let OperatorBackup { session, genesis, archive, replicas, operator } =
        OperatorBackup::open(options, &directory)?;
    let other_backups = other_backups.iter().map(|directory| Archive::open(directory, &genesis));
    let other_backups = other_backups.collect::<Result<_>>()?;
    let height = archive.manifest().height;
    let (request, path) = run_to_completion(request_readmission(
        archive,
        &genesis,
        &session.client,
        &replicas,
        RequestOptions {
            operator,
            attestation,
            skipped_regions,
            host_sets: load_host_sets(listing)?,
            other_backups,
        },
        progress,
    ))?;
    if request.base_height < height {
        eprintln!(
            "warning: the request leaves out the backup's blocks {} to {height}. They are not known \
             to be committed, and another region has seen later ones",
            request.base_height + 1
        );
    }
    let text = format!(
        "requested epoch {} of {} after height {}. Operators of a majority of the other regions must run\n  \
         zledger admin approve-readmission {}",
        request.epoch,
        request.region,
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
        skipped_regions: arguments.skipped_regions,
        decision: verdict.zip(arguments.justification),
        host_sets: load_host_sets(arguments.listing)?,
        receipts,
    };
    let report = run_to_completion(prepare_readmission(
        archive,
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
    if let count @ 1.. = report.refunded_count {
        details += &(super::format_refunds(count, &report.refunded_file) + "\n");
    }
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

/// Returns the member sets in the listing record at `path`. The plan verifies them.
fn load_host_sets(path: Option<PathBuf>) -> Result<Vec<Arc<EndorsedMemberSet>>> {
    let record: Option<ListingRecord> = path.map(|path| read_json(&path)).transpose()?;
    Ok(record.map_or(Vec::new(), |record| record.get_surviving_sets().to_vec()))
}

/// Returns the receipts in the file at `path`, or in all files below that directory. The plan
/// verifies them.
fn load_receipts(path: &Path) -> Result<Vec<String>> {
    let load = || {
        if path.is_dir() {
            let receipts = fs::read_dir(path)?.map(|entry| load_receipts(&entry?.path()));
            return Ok(receipts.collect::<Result<Vec<_>>>()?.concat());
        }
        let (bytes, mut receipts) = (fs::read(path)?, Vec::new());
        let content = bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&bytes);
        if content.trim_ascii_start().starts_with(b"<") {
            let report = SavedReport::parse(&bytes).context("expected a pacs.002 or camt.029")?;
            collect_receipts("", &json!(report.summary.to_batch_reply()?), &mut receipts)?;
        } else {
            for reply in serde_json::Deserializer::from_slice(content).into_iter() {
                collect_receipts("", &reply?, &mut receipts)?;
            }
        }
        ensure!(!receipts.is_empty(), "the file has no field `receipt`, `receipts` or `Receipt`");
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
