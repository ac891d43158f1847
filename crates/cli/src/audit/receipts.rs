//! `zledger audit verify-receipt`.
//!
//! Replies are streamed, and each block's signature is verified once. With `--cluster`, every 16,384
//! results are checked against the chain before they are printed.
//!
//! | Case | Result |
//! |---|---|
//! | A finding | Ends the check of its region only. Further evidence files get `.1`, `.2` and so on |
//! | A line with a power cut's zeros | It is `not verified`, and the later lines are checked; exit 1 |
//! | A batch whose items have all failed | It is `not verified`; exit 1 only if the file has no other reply |
//! | An invalid reply | Ends the command, which names its number |
//! | A region serves no member sets or chain within `--timeout` | The others are checked; exit 1 |
//! | A region's member sets have forked, or it signs with a key that a lost set retired | A finding. None of its results is printed, but the first receipt that its chain lacks is named |
//! | No known key has signed a reply | It is `not verified`; exit 1 unless there is a finding |
//! | No `--cluster` | Only signatures are checked. The last line names each region's latest known set |

use std::collections::BTreeSet;
use std::fs;
use std::io::{self, BufRead, Read, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, bail, ensure};
use clap::Args;
use serde::Deserialize;
use serde_json::json;
use serde_json::value::RawValue;
use zledger_audit::{
    AuditError, ChainCheck, Cluster, Finding, MemberBranches, ProvenEvent, ReplyVerifier,
    SavedReply, parse_document,
};
use zledger_iso20022::SavedReport;
use zledger_types::{Genesis, ReceiptError, SignatureError};

use super::{
    ConnectionOptions, MAX_DOCUMENT_BYTES, TrustOptions, create_runtime, get_evidence_path,
    load_member_sets, open_input, read_document, save_evidence,
};
use crate::escape::escape_value;

/// The chain is checked, and the lines are printed, after this many results.
const BATCH_RESULT_COUNT: usize = 16_384;
/// Offline, a valid signature with a new key cannot be told from a forged one.
const MEMBER_SETS_HINT: &str = "If the region's replicas or keys have changed, pass the output of \
    `zledger admin members REGION --json` with --member-sets, or pass --cluster";
/// The same holds online for a key whose member set a restore has lost.
const LOST_KEY_HINT: &str = "Either such a reply is forged, or a restore has lost the member set of \
    its key. If that set was saved, pass it with --member-sets";
const RETIRED_KEY_HINT: &str = "If the region has issued it, then it has lost the receipt's block; \
    pass --cluster for the evidence";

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
    let (genesis, branches) =
        (zledger_config::load_trust_root(&arguments.trust.trust_root)?, MemberBranches::default());
    let paths = [arguments.trust.member_sets.clone(), list_saved_member_sets(&arguments.file)?];
    load_member_sets(&paths.concat(), |sets| branches.add_member_sets(&genesis, sets))?;
    let open_cluster = |path| arguments.connection.open_cluster(path, Some(genesis.clone()));
    let cluster = arguments.cluster.as_deref().map(open_cluster).transpose()?;
    let genesis = cluster.as_ref().map_or(&genesis, Cluster::genesis);
    let scope = match cluster {
        Some(_) => "all are in the present chain".to_owned(),
        None => describe_known_keys(genesis),
    };
    let (runtime, input) = (create_runtime()?, open_input(&arguments.file)?);
    let mut chain = cluster.as_ref().map(|it| runtime.block_on(ChainCheck::start(it, &branches)));
    let batch = Batch {
        verifier: ReplyVerifier::new(genesis).with_branches(&branches),
        genesis,
        branches: &branches,
        chain: &mut chain,
        events: Vec::new(),
        summary: Summary::default(),
    };
    let result = runtime.block_on(verify_file(arguments, input, batch, output));
    let result = match (result, chain.iter().try_for_each(ChainCheck::require_completion)) {
        (Err(error), Err(unchecked)) => Err(anyhow!("{error:#}; {unchecked:#}")),
        (result, completion) => completion.and(result),
    };
    let findings = chain.iter().flat_map(ChainCheck::list_findings).chain(branches.list_findings());
    let (regions, findings): (BTreeSet<_>, Vec<_>) = findings.unzip();
    for region in regions {
        eprintln!("not verified: the receipts of {}", genesis.get_region_name(region));
    }
    match result {
        Ok(_) if !findings.is_empty() => {}
        Ok(Summary { result_count, unrecorded_count, is_status_report }) => {
            if unrecorded_count > 0 {
                eprintln!(
                    "not verified: {unrecorded_count} results that have no record or receipt"
                );
            }
            if is_status_report {
                eprintln!("not verified: the report's message ids, time and explanations");
            }
            if !arguments.json {
                writeln!(
                    output,
                    "verified results: {result_count}; ledger {}; {scope}",
                    genesis.id()
                )?;
            }
        }
        Err(error) if findings.is_empty() => return Err(error),
        Err(error) => eprintln!("error: {}", escape_value(&format!("{error:#}"))),
    }
    if arguments.json && !findings.is_empty() {
        writeln!(output, "{}", json!({"findings": findings}))?;
    }
    save_evidence(&findings, &get_evidence_path(&arguments.evidence, &arguments.file));
    Ok(findings)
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

/// What a file contained.
#[derive(Default)]
struct Summary {
    result_count: usize,
    /// The number of batch items and transactions that failed without a record.
    unrecorded_count: usize,
    is_status_report: bool,
}

struct Batch<'a, 'c> {
    verifier: ReplyVerifier<'a>,
    genesis: &'a Genesis,
    branches: &'a MemberBranches,
    chain: &'a mut Option<ChainCheck<'c>>,
    /// Results that are valid offline, and are printed once the chain is known to contain them.
    events: Vec<ProvenEvent>,
    summary: Summary,
}

impl Batch<'_, '_> {
    /// Returns `None` if the keys of the reply's region did not arrive, or a finding explains them.
    async fn verify_reply(&mut self, json: &[u8]) -> Result<Option<Vec<ProvenEvent>>> {
        let reply: SavedReply = parse_document(json).context("expected a JSON reply")?;
        if let Some(chain) = &mut self.chain
            && !chain.fetch_member_sets(&reply).await
        {
            return Ok(None);
        }
        let result = self.verifier.verify_reply(&reply);
        // A region that has lost a block can have retired the key of its receipt since.
        if let (Err(error), Some(chain)) = (&result, &mut self.chain)
            && let AuditError::RetiredKey(_) = get_root_cause(error)
        {
            chain.check_receipts(self.verifier.take_new_receipts()).await;
            if chain.has_finding_for(&reply) {
                return Ok(None);
            }
        }
        if let Err(AuditError::NoResult) = result {
            self.summary.unrecorded_count += reply.count_results();
        }
        let events = result.map_err(|error| {
            match find_offline_hint(&error).filter(|_| self.chain.is_none()) {
                Some(hint) => anyhow!("{error}. {hint}"),
                None => error.into(),
            }
        })?;
        self.summary.unrecorded_count += reply.count_results() - events.len();
        Ok(Some(events))
    }

    /// Adds the next reply, and returns `false` at the end of `input`.
    async fn add_reply(&mut self, input: &mut impl BufRead) -> Result<bool> {
        if skip_white_space(input)?.is_none() {
            return Ok(false);
        }
        let mut deserializer =
            serde_json::Deserializer::from_reader(input.take(MAX_DOCUMENT_BYTES));
        let json = Box::<RawValue>::deserialize(&mut deserializer)
            .context("expected a JSON reply of up to 64 MiB")?;
        let events = self.verify_reply(json.get().as_bytes()).await?;
        self.events.extend(events.into_iter().flatten());
        Ok(true)
    }

    /// Adds all of `input`, which is a pacs.002 or camt.029.
    async fn add_status_report(&mut self, input: impl Read) -> Result<()> {
        let report = SavedReport::parse(&read_document(input)?)
            .context("expected a pacs.002 or camt.029")?;
        let reply = report.summary.to_batch_reply()?;
        let Some(mut events) = self.verify_reply(json!(reply).to_string().as_bytes()).await? else {
            return Ok(());
        };
        // A hold's receipt leaves a later status open, but an `ACCR` has the receipt of its refund.
        if report.summary.is_resolution
            && let Some(event) = events.iter().find(|event| event.unverified_status.is_some())
        {
            bail!("transfer {} is ACCR, but its receipt is not of a cancellation", event.id);
        }
        let transfers = events.iter().map(|event| Some((event.transfer.as_ref()?, event.time)));
        let ids = report.check_transfers(transfers, self.genesis)?;
        events.iter_mut().zip(ids).for_each(|(event, ids)| event.unverified_ids = ids);
        self.summary.unrecorded_count += report.summary.transactions.len() - events.len();
        self.events.extend(events);
        Ok(())
    }

    /// Returns the region's name if `error` is about a signature that no key in the cluster's member
    /// sets verifies.
    fn find_region_of_unknown_key(&self, error: &anyhow::Error) -> Option<&str> {
        use SignatureError::{Invalid, UnknownReplica};

        self.chain.as_ref()?;
        let AuditError::Receipt(ReceiptError::Signature(
            Invalid { region, .. } | UnknownReplica { region, .. },
        )) = get_root_cause(error.downcast_ref()?)
        else {
            return None;
        };
        Some(self.genesis.regions().get(region.index())?.name.as_str())
    }

    async fn flush(&mut self, json: bool, output: &mut impl Write) -> Result<()> {
        let receipts = self.verifier.take_new_receipts();
        if let Some(chain) = &mut self.chain {
            chain.check_receipts(receipts).await;
            self.events.retain(|event| chain.is_checked(&event.position.region));
        }
        for region in self.branches.list_findings().into_keys() {
            let name = self.genesis.get_region_name(region);
            self.events.retain(|event| event.position.region != name);
        }
        self.summary.result_count += self.events.len();
        for event in self.events.drain(..) {
            match json {
                true => writeln!(output, "{}", serde_json::to_string(&event)?)?,
                false => writeln!(output, "{event}")?,
            }
        }
        Ok(())
    }
}

fn get_root_cause(error: &AuditError) -> &AuditError {
    match error {
        AuditError::BatchResult { cause, .. } => get_root_cause(cause),
        _ => error,
    }
}

fn find_offline_hint(error: &AuditError) -> Option<&'static str> {
    match get_root_cause(error) {
        AuditError::Receipt(ReceiptError::Signature(_)) => Some(MEMBER_SETS_HINT),
        AuditError::RetiredKey(_) => Some(RETIRED_KEY_HINT),
        _ => None,
    }
}

/// Returns the next other byte without consuming it, or `None` at the end of `input`.
fn skip_white_space(input: &mut impl BufRead) -> io::Result<Option<u8>> {
    loop {
        let buffer = input.fill_buf()?;
        match buffer.len() - buffer.trim_ascii_start().len() {
            0 => return Ok(buffer.first().copied()),
            byte_count => input.consume(byte_count),
        }
    }
}

async fn verify_file(
    arguments: &Arguments,
    mut input: impl BufRead,
    mut batch: Batch<'_, '_>,
    output: &mut impl Write,
) -> Result<Summary> {
    let name = arguments.file.display();
    let first_byte =
        skip_white_space(&mut input)?.with_context(|| format!("{name} contains no reply"))?;
    batch.summary.is_status_report = first_byte == b'<';
    let (mut unknown_key_count, mut damaged_count, mut unrecorded_reply_count) = (0_u64, 0_u64, 0);
    for number in 1_u64.. {
        let mut has_more = match batch.summary.is_status_report {
            true => batch.add_status_report(&mut input).await.map(|()| false),
            false => batch.add_reply(&mut input).await,
        };
        if let Err(error) = &has_more
            && let Some(region) = batch.find_region_of_unknown_key(error)
        {
            eprintln!("not verified: reply {number}: no known key of {region} has signed it");
            unknown_key_count += 1;
            has_more = Ok(!batch.summary.is_status_report);
        }
        if !batch.summary.is_status_report
            && let Err(error) = &has_more
            && let Some(AuditError::NoResult) = error.downcast_ref()
        {
            eprintln!("not verified: reply {number}: it has no recorded result");
            unrecorded_reply_count += 1;
            has_more = Ok(true);
        }
        // The parser has consumed the first of the zeros.
        if has_more.as_ref().is_err_and(|error| error.is::<serde_json::Error>())
            && input.fill_buf()?.first() == Some(&0)
        {
            eprintln!("not verified: reply {number}: its line has zero bytes");
            input.skip_until(b'\n')?;
            damaged_count += 1;
            has_more = Ok(true);
        }
        // The receipts before an invalid reply can have a finding.
        if !matches!(has_more, Ok(true)) || batch.events.len() >= BATCH_RESULT_COUNT {
            batch.flush(arguments.json, output).await?;
        }
        if !has_more.with_context(|| format!("stopped at reply {number} in {name}"))? {
            ensure!(
                unrecorded_reply_count == 0 || unrecorded_reply_count < number - 1,
                "{name} has no recorded result"
            );
            break;
        }
    }
    ensure!(
        unknown_key_count == 0,
        "replies in {name} whose signature no known key verifies: {unknown_key_count}. \
        {LOST_KEY_HINT}"
    );
    ensure!(
        damaged_count == 0,
        "lines in {name} that have zero bytes, as after a power cut: {damaged_count}. The other \
        replies were checked. Remove those lines, and resend their requests to get the receipts"
    );
    Ok(batch.summary)
}
