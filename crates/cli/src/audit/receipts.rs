//! `zledger audit verify-receipt`.

use std::fs;
use std::io::{self, BufRead, Read, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow};
use clap::Args;
use tokio::runtime::Runtime;
use zledger_audit::{AuditError, Cluster, Failure, Finding, ReplyVerifier, SavedReply};
use zledger_iso20022::ReportSummary;
use zledger_types::{Genesis, ReceiptError};

use super::{
    ConnectionOptions, MAX_DOCUMENT_BYTES, TrustOptions, create_runtime, get_evidence_path,
    open_input, report_failure, save_evidence,
};

/// The chain is checked, and the lines are printed, after this many results.
const BATCH_RESULT_COUNT: u64 = 16_384;
/// Offline, a valid signature with a new key cannot be told from a forged one.
const MEMBER_SETS_HINT: &str = "If the region's replicas or keys have changed, pass the output of \
    `zledger admin members REGION --json` with --member-sets, or pass --cluster";

#[derive(Args)]
pub struct Arguments {
    /// One or more saved replies, single or batch, or a pacs.002, or - for standard input
    file: PathBuf,
    #[command(flatten)]
    trust: TrustOptions,
    /// Also check that this cluster's present chains contain the receipts
    #[arg(long, value_name = "FILE")]
    cluster: Option<PathBuf>,
    /// Where to write the evidence of a finding [default: FILE.evidence.json]
    #[arg(long, value_name = "OUT", requires = "cluster")]
    evidence: Option<PathBuf>,
    #[command(flatten)]
    connection: ConnectionOptions,
    /// Print one JSON line for each verified result, and one for a finding
    #[arg(long)]
    json: bool,
}

pub fn run(arguments: &Arguments, output: &mut impl Write) -> Result<Vec<Finding>> {
    let genesis = arguments.trust.load_genesis(&list_saved_member_sets(&arguments.file)?)?;
    let open_cluster = |path: &PathBuf| -> Result<_> {
        let cluster = arguments.connection.open_cluster(path, Some(genesis.clone()))?;
        Ok((cluster, create_runtime()?))
    };
    let chain = arguments.cluster.as_ref().map(open_cluster).transpose()?;
    let scope = match chain {
        Some(_) => "; all are in the present chain".to_owned(),
        None => format!("; {}", describe_known_keys(&genesis)),
    };
    let update = chain
        .as_ref()
        .map_or(Ok(()), |(cluster, runtime)| runtime.block_on(cluster.update_member_sets()));
    let genesis = chain.as_ref().map_or(genesis, |(cluster, _)| cluster.genesis().clone());
    let batch = Batch { verifier: ReplyVerifier::new(&genesis), chain, lines: Vec::new() };
    match update.and_then(|()| verify_file(arguments, batch, output)) {
        Ok(_) if arguments.json => {}
        Ok(count) => writeln!(output, "verified results: {count}; ledger {}{scope}", genesis.id())?,
        Err(failure) => {
            let findings = report_failure(failure, arguments.json, output)?;
            save_evidence(&findings, &get_evidence_path(&arguments.evidence, &arguments.file));
            return Ok(findings);
        }
    }
    Ok(Vec::new())
}

/// Returns the files `REPLIES.member-sets-*.json`, which the SDK saves next to `replies_path`.
fn list_saved_member_sets(replies_path: &Path) -> Result<Vec<PathBuf>> {
    let Some(name) = replies_path.file_name().filter(|_| replies_path.is_file()) else {
        return Ok(Vec::new());
    };
    let prefix = format!("{}.member-sets-", name.to_string_lossy());
    let directory = replies_path.with_file_name(".");
    let entries = fs::read_dir(&directory).and_then(Iterator::collect::<io::Result<Vec<_>>>);
    let mut entries = entries.with_context(|| format!("cannot list {}", directory.display()))?;
    entries.retain(|entry| {
        entry
            .file_name()
            .to_str()
            .is_some_and(|name| name.starts_with(&prefix) && name.ends_with(".json"))
    });
    Ok(entries.iter().map(fs::DirEntry::path).collect())
}

/// Offline, nothing shows whether a later set has retired a key.
fn describe_known_keys(genesis: &Genesis) -> String {
    let history = genesis.get_member_history();
    let describe_set = |region| {
        format!("{} of {}", history.get_latest(region).number, genesis.get_region_name(region))
    };
    let sets: Vec<_> = genesis.region_ids().map(describe_set).collect();
    format!(
        "not checked: the present chain, and whether a key was retired after member set {}",
        sets.join(", ")
    )
}

/// Results that are valid offline, and are printed once the chain is known to contain them.
struct Batch<'a> {
    verifier: ReplyVerifier<'a>,
    chain: Option<(Cluster, Runtime)>,
    lines: Vec<u8>,
}

impl Batch<'_> {
    /// Returns the number of results in the next reply, which is 0 at the end of `input`.
    fn add_reply(&mut self, input: impl Read, json: bool) -> Result<u64> {
        let deserializer = serde_json::Deserializer::from_reader(input.take(MAX_DOCUMENT_BYTES));
        let Some(reply) = deserializer.into_iter::<SavedReply>().next() else { return Ok(0) };
        let reply = reply.context("expected a JSON reply of up to 64 MiB")?;
        let events = self.verifier.verify_reply(&reply).map_err(|error| {
            match self.chain.is_none() && is_signature_error(&error) {
                true => anyhow!("{error}. {MEMBER_SETS_HINT}"),
                false => error.into(),
            }
        })?;
        for event in &events {
            match json {
                true => serde_json::to_writer(&mut self.lines, event)?,
                false => write!(self.lines, "{event}")?,
            }
            self.lines.push(b'\n');
        }
        Ok(events.len() as u64)
    }

    fn flush(&mut self, output: &mut impl Write) -> Result<(), Failure> {
        let receipts = self.verifier.take_new_receipts();
        if let Some((cluster, runtime)) = &self.chain {
            runtime.block_on(cluster.check_receipts(receipts))?;
        }
        Ok(output.write_all(&std::mem::take(&mut self.lines))?)
    }
}

fn is_signature_error(error: &AuditError) -> bool {
    match error {
        AuditError::BatchResult { cause, .. } => is_signature_error(cause),
        _ => matches!(error, AuditError::Receipt(ReceiptError::Signature(_))),
    }
}

/// Returns the JSON replies in the file at `path`. An XML report becomes the reply to a batch.
fn open_replies(path: &Path) -> Result<Box<dyn BufRead>> {
    let mut input = open_input(path)?;
    if !input.fill_buf()?.starts_with(b"<") {
        return Ok(input);
    }
    let mut report = Vec::new();
    input.take(MAX_DOCUMENT_BYTES).read_to_end(&mut report)?;
    let summary = ReportSummary::parse(&report).context("expected a pacs.002 or camt.029")?;
    Ok(Box::new(io::Cursor::new(serde_json::to_vec(&summary.to_batch_reply()?)?)))
}

/// Returns the number of results.
fn verify_file(
    arguments: &Arguments,
    mut batch: Batch,
    output: &mut impl Write,
) -> Result<u64, Failure> {
    let (name, mut input) = (arguments.file.display(), open_replies(&arguments.file)?);
    let (mut result_count, mut flushed_count) = (0, 0);
    for number in 1_u64.. {
        let added = batch.add_reply(&mut input, arguments.json);
        result_count += added.as_ref().unwrap_or(&0);
        if !matches!(added, Ok(1..)) || result_count - flushed_count >= BATCH_RESULT_COUNT {
            batch.flush(output)?;
            flushed_count = result_count;
        }
        if added.with_context(|| format!("reply {number} in {name}"))? == 0 {
            break;
        }
    }
    if result_count == 0 {
        Err(anyhow!("{name} contains no reply").into())
    } else {
        Ok(result_count)
    }
}
