//! `zledger audit`: the auditor's commands, and what they share.

mod evidence;
mod export;
mod proof;
mod receipts;
mod replay;
mod watch;

use std::fs::File;
use std::io::{self, BufRead, BufReader, BufWriter, Read, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use clap::{Args, Subcommand};
use indicatif::{ProgressBar, ProgressStyle};
use serde_json::json;
use tokio::runtime::Runtime;
use zledger_audit::{AuditError, Cluster, Finding};
use zledger_client::ClientConfig;
use zledger_client::api::MemberSets;
use zledger_config::{ClusterFile, load_trust_root, write_json};
use zledger_types::Genesis;

use crate::credential::select_credential;
use crate::escape::{EscapingWriter, Notation, escape_value};

/// Several times the size of the reply to the largest batch.
const MAX_DOCUMENT_BYTES: u64 = 64 << 20;
const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();
/// The exit status after a finding. Any other failure has status 1, and a usage error status 2.
const FINDING_EXIT_STATUS: i32 = 3;
/// An auditor may be far from every region, and gains nothing from a quick failover.
const LIVENESS_TIMEOUT: Duration = Duration::from_secs(3);

/// The arguments of `zledger audit`.
#[derive(Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Verify a transfer's inclusion proof against a checkpoint root, offline
    VerifyProof(proof::Arguments),
    /// Verify the receipts in saved API replies offline, and optionally against the present chain
    VerifyReceipt(receipts::Arguments),
    /// Verify an evidence file offline. Exits with 3 if it proves a fault, and 1 if it is invalid
    VerifyEvidence(evidence::Arguments),
    /// Follow all regions, and detect forks and rollbacks
    Watch(watch::Arguments),
    /// Copy every region's history to a directory
    Export(export::Arguments),
    /// Recompute every hash, result and balance of an export, offline
    Replay(replay::Arguments),
}

/// How a command calls the cluster.
#[derive(Args)]
struct ConnectionOptions {
    /// A credential of the cluster file [default: the only one with a key file, auditor, or the
    /// file's first]
    #[arg(long, env = "ZLEDGER_CREDENTIAL", value_name = "NAME")]
    credential: Option<String>,
    /// Stop waiting for a reply after this many seconds
    #[arg(long, default_value_t = 10, value_name = "SECONDS")]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    timeout: u32,
}

impl ConnectionOptions {
    /// Uses the trust root that the cluster file names unless `genesis` is given.
    fn open_cluster(&self, path: &Path, genesis: Option<Genesis>) -> Result<Cluster> {
        let file = ClusterFile::load(&ClusterFile::resolve_path(path))?;
        let first_credential = file.credentials.keys().next().map(String::as_str);
        let default_credential = first_credential
            .filter(|_| !file.credentials.contains_key("auditor"))
            .unwrap_or("auditor");
        let credential = select_credential(&file, self.credential.as_deref(), default_credential)?;
        let config = ClientConfig {
            timeout: Duration::from_secs(self.timeout.into()),
            liveness_timeout: LIVENESS_TIMEOUT,
            // The auditor verifies everything itself, against a trust root of its own choice.
            verifies_receipts: false,
            state_directory: None,
            ..ClientConfig::from_cluster_file(&file, &credential)?
        };
        Cluster::new(&config, genesis.map_or_else(|| load_trust_root(&file.trust_root), Ok)?)
    }
}

/// The cluster that an online command reads, and what it verifies signatures with.
#[derive(Args)]
struct ClusterOptions {
    /// The cluster file, or the directory that contains cluster.json
    #[arg(long, env = "ZLEDGER_CLUSTER", default_value = ClusterFile::FILE_NAME)]
    cluster: PathBuf,
    /// The ledger's trust-root.json [default: the one that the cluster file names]
    #[arg(long, value_name = "FILE")]
    trust_root: Option<PathBuf>,
    #[command(flatten)]
    connection: ConnectionOptions,
}

impl ClusterOptions {
    fn open_cluster(&self) -> Result<Cluster> {
        let genesis = self.trust_root.as_deref().map(load_trust_root).transpose()?;
        self.connection.open_cluster(&self.cluster, genesis)
    }
}

/// What an offline command verifies signatures with.
#[derive(Args)]
struct TrustOptions {
    /// The ledger's trust-root.json
    #[arg(long, value_name = "FILE")]
    trust_root: PathBuf,
    /// A saved reply of GET /v1/member-sets, needed once replicas or keys have changed
    #[arg(long, value_name = "FILE")]
    member_sets: Vec<PathBuf>,
}

/// Reads `trust_root`, and adds the saved replies of `GET /v1/member-sets` in `member_set_paths`.
pub fn load_genesis(trust_root: &Path, member_set_paths: &[PathBuf]) -> Result<Genesis> {
    let genesis = load_trust_root(trust_root)?;
    load_member_sets(member_set_paths, |sets| zledger_audit::add_member_sets(&genesis, sets))?;
    Ok(genesis)
}

fn load_member_sets(
    paths: &[PathBuf],
    add_sets: impl Fn(&[String]) -> Result<(), AuditError>,
) -> Result<()> {
    paths.iter().try_for_each(|path| {
        let document: MemberSets = zledger_config::read_json(path)?;
        add_sets(&document.sets)
            .with_context(|| format!("the member sets in {} are invalid", path.display()))
    })
}

/// Runs `zledger audit`.
pub fn run(arguments: Arguments) -> Result<()> {
    let mut output = EscapingWriter::new(BufWriter::new(io::stdout().lock()), Notation::Backslash);
    let findings = match arguments.command {
        Command::VerifyProof(arguments) => proof::run(&arguments, &mut output).map(|()| Vec::new()),
        Command::VerifyReceipt(arguments) => receipts::run(&arguments, &mut output),
        Command::VerifyEvidence(arguments) => evidence::run(&arguments, &mut output),
        Command::Watch(arguments) => watch::run(&arguments, &mut output),
        Command::Export(arguments) => export::run(&arguments, &mut output),
        Command::Replay(arguments) => replay::run(&arguments, &mut output),
    };
    output.flush()?;
    // An error can quote a document or a reply, whose line ends must not start a line of output.
    let findings = findings.map_err(|error| anyhow!("{}", escape_value(&format!("{error:#}"))))?;
    findings
        .iter()
        .for_each(|finding| eprintln!("finding: {}", escape_value(&finding.to_string())));
    if !findings.is_empty() {
        std::process::exit(FINDING_EXIT_STATUS);
    }
    Ok(())
}

/// Writes the first evidence of `findings` to `path`, and each further one to `path.N`.
fn save_evidence(findings: &[Finding], path: &Path) {
    for (index, document) in
        findings.iter().filter_map(|finding| finding.evidence.as_ref()).enumerate()
    {
        let path = if index == 0 { path } else { &path.with_added_extension(index.to_string()) };
        match write_json(path, document) {
            Ok(()) => eprintln!("evidence: {}", path.display()),
            // The region may never sign the same again, so the evidence must not be lost.
            Err(error) => eprintln!("error: {error}\nevidence: {}", json!(document)),
        }
    }
}

fn get_evidence_path(chosen: &Option<PathBuf>, input: &Path) -> PathBuf {
    let input = if input == Path::new("-") { Path::new("stdin") } else { input };
    chosen.clone().unwrap_or_else(|| input.with_added_extension("evidence.json"))
}

/// The bar is drawn only on a terminal.
fn create_progress_bar(template: &str) -> ProgressBar {
    ProgressBar::new(0).with_style(ProgressStyle::with_template(template).expect("a constant"))
}

fn create_runtime() -> io::Result<Runtime> {
    tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()
}

/// Opens `path`, or standard input for `-`, after a UTF-8 byte order mark.
fn open_input(path: &Path) -> Result<Box<dyn BufRead>> {
    let mut input: Box<dyn BufRead> = if path == Path::new("-") {
        Box::new(io::stdin().lock())
    } else {
        let file = File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
        Box::new(BufReader::new(file))
    };
    let start = input.fill_buf().with_context(|| format!("cannot read {}", path.display()))?;
    if start.starts_with(BYTE_ORDER_MARK) {
        input.consume(BYTE_ORDER_MARK.len());
    }
    Ok(input)
}

/// Reads all of `input`, which is one document.
fn read_document(input: impl Read) -> Result<Vec<u8>> {
    let mut document = Vec::new();
    let byte_count = input.take(MAX_DOCUMENT_BYTES + 1).read_to_end(&mut document)? as u64;
    ensure!(byte_count <= MAX_DOCUMENT_BYTES, "the input exceeds {} MiB", MAX_DOCUMENT_BYTES >> 20);
    Ok(document)
}
