//! Recomputes an exported history: a second implementation of the ledger's rules.
//!
//! Regions are replayed in parallel and independently, each by one thread that applies the events
//! and several that decode and hash them. Only the accounts stay in memory. Open holds, keys and
//! whatever concerns another region go to [`spill`] files, which [`cross_checks`] then compares.
//!
//! It shares with the ledger only the types, their encoding, Merkle hashing, and the verification of
//! signatures and cuts.
//!
//! | Case | Result |
//! |---|---|
//! | A region's blocks fail by themselves | The remaining regions are compared |
//! | Its heads fail, its member sets have forked, or it has an alarm | The other regions' heads, their channels and the checkpoints are checked |
//! | An omission has no evidence about its own region | A finding that accuses nobody, because the manifest is not signed |
//! | Blocks are under a statement whose key is retired | They accuse nobody, and are compared with no other region |
//!
//! A `rule_violation` is reported only in blocks that the region's statement covers. A `rollback`
//! names a region only if `start-statements.json` proves that its statement is the later one. A fork
//! has no evidence file if only a head's totals or counters differ, and a rollback only if a peer
//! recorded an alarm.
//!
//! A replay resumes only if neither its saved state nor the replayed blocks have changed. The key that
//! authenticates them is `zledger/replay.key` in `$XDG_STATE_HOME`, by default `~/.local/state`.

mod accounts;
mod authenticator;
mod channel;
mod cross_checks;
mod forks;
mod global_log;
mod incidents;
mod keys;
mod links;
mod machine;
mod pages;
mod region;
mod spill;
mod tables;

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroUsize;
use std::ops::ControlFlow;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;
use std::{fs, io};

use anyhow::{Result, anyhow, bail, ensure};
use serde::Serialize;
use zledger_types::{Genesis, Hash, RegionId, SignedTreeHead};

pub use self::cross_checks::ChannelReport;
use self::cross_checks::CrossChecks;
pub use self::incidents::IncidentReport;
pub use self::links::ExcessReturn;
use self::region::RegionReplay;
pub use self::tables::{TableOptions, TableReport};
use self::tables::{Tables, VerifiedExport};
use crate::export::{StartStatements, get_blocks_path, get_state_path};
use crate::finding::merge_finding;
use crate::members::find_fork;
use crate::readable::get_region_name;
use crate::record_file::{RecordFile, add_path, lock_directory};
use crate::{Failure, Finding, FindingKind, Manifest};

/// The resources of a replay.
#[derive(Clone, Debug)]
pub struct ReplayOptions {
    /// Gets a subdirectory `zledger-replay`, which is removed once there is a result.
    pub work_directory: PathBuf,
    /// The number of threads that decode and hash, for each region.
    pub hash_thread_count: NonZeroUsize,
    /// The time between two saves of the state, from which a killed replay resumes.
    pub save_interval: Duration,
    /// Authenticates the saved state. It must be unknown to whoever supplies the export.
    pub state_key: [u8; 16],
    /// The CSV files to write if there is no finding.
    pub tables: TableOptions,
}

/// The result of a replay. After a finding, it covers only what `unchecked` does not list.
#[derive(Debug, Default, Serialize)]
pub struct ReplayReport {
    /// The ledger id.
    pub ledger: Hash,
    /// The number of events in `regions`.
    pub event_count: u64,
    /// The number of those that an earlier, interrupted replay had verified.
    pub resumed_event_count: u64,
    /// Whether the directory also has the blocks of an unfinished extension, which are not verified.
    pub has_unfinished_extension: bool,
    /// The number of checkpoints.
    pub checkpoint: u64,
    /// The root of the global tree at the last of them.
    pub root: Hash,
    /// Each region whose blocks have passed by themselves, by name.
    pub regions: BTreeMap<String, RegionSummary>,
    /// One row for each direction between two regions.
    pub channels: Vec<ChannelReport>,
    /// The readmissions, which are no findings.
    pub incidents: Vec<IncidentReport>,
    /// The sum of the shortfalls that are not cleared, by currency.
    pub shortfalls: BTreeMap<String, String>,
    /// The faults.
    pub findings: Vec<Finding>,
    /// The checks that were not made. It is empty unless there is a finding.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub unchecked: Vec<String>,
    /// Present if CSV files were written.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub tables: Option<TableReport>,
}

/// The size of one region's history.
#[derive(Debug, Serialize)]
pub struct RegionSummary {
    /// The number of blocks.
    pub height: u64,
    /// The number of events.
    pub event_count: u64,
    /// The number of accounts.
    pub account_count: u64,
    /// The block at whose certified state root the replay started. It checked nothing before it.
    pub start_root_height: Option<u64>,
    /// The number of later state roots that are recorded, each of which was recomputed.
    pub root_count: u64,
    /// The block of the last of them.
    pub last_root_height: Option<u64>,
    /// The height of its highest head that another region has recorded and that is above `height`.
    /// The region has either committed those blocks after its export or lost them.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub unverified_head_height: Option<u64>,
    /// The originals whose returns release 0.4 let exceed them.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub excess_returns: Vec<ExcessReturn>,
}

/// The reason why the replay of one region stopped.
enum Fault {
    Hash(String),
    Rule(String),
    Io(io::Error),
    Interrupted,
}

impl From<io::Error> for Fault {
    fn from(error: io::Error) -> Self {
        Self::Io(error)
    }
}

fn require_rule(condition: bool, describe: impl FnOnce() -> String) -> Result<(), Fault> {
    condition.then_some(()).ok_or_else(|| Fault::Rule(describe()))
}

/// Verifies the export in `directory`. `report_progress` gets the number of replayed bytes and the
/// total. If it breaks, the state is saved and the call fails; the next call resumes.
pub fn replay_export(
    directory: &Path,
    genesis: &Genesis,
    options: &ReplayOptions,
    report_progress: impl Fn(u64, u64) -> ControlFlow<()> + Sync,
) -> Result<ReplayReport> {
    let (mut manifest, statements) = Manifest::load(&Manifest::get_path(directory), genesis)?;
    let has_unfinished_extension = Manifest::get_extension_path(directory).try_exists()?;
    let statements = list_complete_statements(directory, genesis, &manifest, statements)?;
    let starts = StartStatements::load(directory, &statements);
    starts.raise_start_heights(&mut manifest, &statements);
    let tables = Tables::create(&options.tables)?;
    let mut omissions = Vec::new();
    for (name, omission) in &manifest.omissions {
        omissions.extend(omission.verify(genesis, name)?.into_iter().map(|it| (name, it)));
    }
    let work_directory = options.work_directory.join("zledger-replay");
    ensure!(
        !work_directory.is_symlink(),
        "{} is a symbolic link; remove it",
        work_directory.display()
    );
    let _lock = lock_directory(&work_directory)?;
    let (replayed_bytes, resumed_event_count) = (AtomicU64::new(0), AtomicU64::new(0));
    let total_bytes =
        statements.iter().map(|it| manifest.regions[it.statement.region.index()].byte_count).sum();
    let report_bytes = |count| {
        report_progress(replayed_bytes.fetch_add(count, Ordering::Relaxed) + count, total_bytes)
    };
    let replay_region = |signed: SignedTreeHead| {
        let region = signed.statement.region;
        let export = &manifest.regions[region.index()];
        let file = RecordFile::open_for_read(
            &get_blocks_path(directory, genesis, region),
            export.byte_count,
        )?;
        let (work_directory, key) = (work_directory.join(&export.region), options.state_key);
        let open_state = |root| {
            let path = get_state_path(directory, genesis, region);
            let length = fs::metadata(&path).map_err(|error| add_path(&path, error))?.len();
            io::Result::Ok((root, RecordFile::open_for_read(&path, length)?))
        };
        let start = manifest.get_start_root(genesis, region)?.map(open_state).transpose()?;
        let mut replay =
            RegionReplay::open(genesis, export, signed, (start, &file), work_directory, key)?;
        replay.load_start_state(genesis).map_err(|fault| convert_fault(genesis, region, fault))?;
        replayed_bytes.fetch_add(replay.state.offset, Ordering::Relaxed);
        resumed_event_count.fetch_add(replay.state.machine.event_count, Ordering::Relaxed);
        let result = replay.run(genesis, &file, options, report_bytes);
        result.map(|()| replay).map_err(|fault| convert_fault(genesis, region, fault))
    };
    let mut report =
        ReplayReport { ledger: genesis.id(), has_unfinished_extension, ..Default::default() };
    let (mut regions, error) = run_checks(statements.clone(), replay_region, &mut report.findings);
    let is_resumable = error.is_some();
    record_error(error, "some blocks", &mut report)?;
    let forked_regions = merge_member_sets(genesis, &regions, &mut report.findings)?;
    for signed in
        statements.iter().filter(|it| !check_current_key(genesis, it, &mut report.unchecked))
    {
        let region = signed.statement.region;
        regions.retain(|it| it.state.machine.region != region);
        report.findings.retain(|it| {
            it.kind != FindingKind::RuleViolation || !it.accuses_region(genesis, region)
        });
    }
    let unverified_head_heights = Vec::from_iter(genesis.region_ids().map(|_| AtomicU64::new(0)));
    let checks = CrossChecks {
        genesis,
        manifest: &manifest,
        starts,
        regions: &regions,
        forked_regions,
        incidents: &[],
        unverified_head_heights: &unverified_head_heights,
    };
    // Evidence comes first, because it explains what the other regions have recorded.
    let (proven, unverified): (Vec<_>, Vec<_>) =
        omissions.into_iter().partition(|(_, it)| it.evidence.is_some());
    proven.into_iter().for_each(|(_, it)| merge_finding(&mut report.findings, it));
    compare_regions(checks, &mut report)?;
    for (name, finding) in unverified {
        if report.findings.iter().all(|it| it.region.as_ref() != Some(name)) {
            report.findings.push(finding);
        }
    }
    for machine in regions.iter().map(|it| &it.state.machine) {
        let faults = machine.faults.iter();
        (report.findings).extend(
            faults.map(|(kind, detail)| Finding::new(genesis, machine.region, *kind, detail)),
        );
    }
    if let Some(tables) = tables
        && report.findings.is_empty()
        && report.unchecked.is_empty()
    {
        let (regions, work_directory, poll) = (&regions, &work_directory, &|| report_bytes(0));
        let export = VerifiedExport { genesis, directory, regions, options, work_directory, poll };
        report.tables = Some(tables.write_rows(&export)?);
    }
    for RegionReplay { state, .. } in regions {
        let (height, event_count) = (state.machine.headers.size(), state.machine.event_count);
        report.event_count += event_count;
        let roots = &state.machine.roots;
        let unverified_height =
            unverified_head_heights[state.machine.region.index()].load(Ordering::Relaxed);
        let summary = RegionSummary {
            height,
            event_count,
            account_count: state.account_count,
            start_root_height: Some(roots.start_height).filter(|&height| height > 0),
            root_count: roots.verified_count,
            last_root_height: roots.verified_height,
            unverified_head_height: Some(unverified_height).filter(|&height| height > 0),
            excess_returns: state.excess_returns,
        };
        report.regions.insert(state.export.region, summary);
    }
    report.resumed_event_count = resumed_event_count.into_inner();
    if !is_resumable {
        fs::remove_dir_all(&work_directory)?;
    }
    if report.findings.is_empty() && !report.unchecked.is_empty() {
        bail!("all else has passed, but these were not checked: {}", report.unchecked.join("; "));
    }
    Ok(report)
}

/// Returns those of `statements` whose blocks `directory` has. Only an omitted region may lack some.
fn list_complete_statements(
    directory: &Path,
    genesis: &Genesis,
    manifest: &Manifest,
    statements: Vec<Option<SignedTreeHead>>,
) -> Result<Vec<SignedTreeHead>> {
    let has_unfinished_extension = Manifest::get_extension_path(directory).try_exists()?;
    let mut complete = Vec::new();
    for signed in statements.into_iter().flatten() {
        let region = signed.statement.region;
        let export = &manifest.regions[region.index()];
        let (name, actual, expected) =
            (&export.region, export.height, signed.statement.blocks.size);
        if actual != expected && manifest.is_omitted(region) {
            continue;
        }
        ensure!(
            actual == expected,
            "the export has {actual} of {name}'s {expected} blocks; run it again"
        );
        let path = get_blocks_path(directory, genesis, region);
        let (actual, expected) = (fs::metadata(&path).map_or(0, |it| it.len()), export.byte_count);
        ensure!(
            actual <= expected || has_unfinished_extension,
            "{} has {actual} bytes, of which the manifest covers only {expected}",
            path.display()
        );
        complete.push(signed);
    }
    Ok(complete)
}

/// Adds the member sets in the blocks of `regions` to `genesis`, and returns the regions whose sets
/// have forked. A fork is the fault of the region that endorsed both sets, whoever recorded them.
fn merge_member_sets(
    genesis: &Genesis,
    regions: &[RegionReplay],
    findings: &mut Vec<Finding>,
) -> Result<BTreeSet<RegionId>> {
    let mut forked_regions = BTreeSet::new();
    for set in regions.iter().flat_map(|it| it.state.machine.membership.history.list_endorsed()) {
        if !forked_regions.contains(&set.set.region)
            && let Err(error) = genesis.add_member_set(set)
        {
            let error = error.into();
            let fork = find_fork(&error).and_then(|it| Finding::from_evidence(genesis, &it));
            merge_finding(findings, fork.ok_or(error)?);
            forked_regions.insert(set.set.region);
        }
    }
    Ok(forked_regions)
}

/// Verifies `signed` again, with the member sets in the blocks. The manifest is not
/// signed, so it can omit the set that retires the key. Whoever kept that key can sign any blocks,
/// so they neither accuse the region nor count as its history.
fn check_current_key(
    genesis: &Genesis,
    signed: &SignedTreeHead,
    unchecked: &mut Vec<String>,
) -> bool {
    let (is_current, name) =
        (signed.verify(genesis).is_ok(), get_region_name(genesis, signed.statement.region));
    if !is_current {
        unchecked.push(format!(
            "whether the blocks are authentic: the statement of {name} is signed with a retired key"
        ));
    }
    is_current
}

/// A fault of one region stops no check of the others, because it stays in the history for good.
fn compare_regions(checks: CrossChecks, report: &mut ReplayReport) -> Result<()> {
    let incidents = checks.list_incidents(&mut report.findings);
    (report.incidents, report.shortfalls) = (incidents.clone(), checks.sum_shortfalls());
    let (genesis, checks) = (checks.genesis, CrossChecks { incidents: &incidents, ..checks });
    // The heads can show the cause of an alarm without evidence.
    let (unverified, others): (Vec<_>, Vec<_>) = (checks.list_replayed())
        .flat_map(|region| checks.check_alarms(region))
        .partition(|it| it.kind == FindingKind::Alarm);
    others.into_iter().for_each(|it| merge_finding(&mut report.findings, it));
    let check_records = |region| {
        let mut findings = report.findings.clone();
        checks.check_records(region, &mut findings)?;
        Ok(findings)
    };
    let (new_findings, error) = run_checks(checks.list_replayed(), check_records, &mut Vec::new());
    new_findings.into_iter().flatten().for_each(|it| merge_finding(&mut report.findings, it));
    record_error(error, "some heads", report)?;

    let is_trusted = |it| {
        checks.is_current(it)
            && !checks.is_accused(it, &report.findings)
            && !checks.is_accused(it, &unverified)
    };
    let (trusted, others): (Vec<_>, Vec<_>) = genesis.region_ids().partition(|it| is_trusted(*it));
    report.unchecked.extend(others.into_iter().map(|it| checks.describe_unchecked(it)));
    let pairs = trusted.iter().flat_map(|&from| trusted.iter().map(move |&to| (from, to)));
    let (pairs, mut channel_findings) = (pairs.filter(|(from, to)| from != to), Vec::new());
    let (channels, error) =
        run_checks(pairs, |(from, to)| checks.check_channel(from, to), &mut channel_findings);
    report.channels = channels;
    compare_checkpoints(&checks, &trusted, channel_findings.is_empty(), report)?;
    report.unchecked.extend(checks.list_unordered_heads());
    for finding in &mut report.findings {
        checks.withdraw_unproven_rollback(finding)?;
    }
    channel_findings
        .into_iter()
        .chain(unverified)
        .for_each(|it| merge_finding(&mut report.findings, it));
    record_error(error, "some channels", report)
}

/// Checks the common checkpoints of the `trusted` regions, and then those of each region whose
/// checkpoints may differ from them. Unless the regions `have_valid_channels`, the cuts do not
/// balance either, which does not accuse the regions that committed them.
fn compare_checkpoints(
    checks: &CrossChecks,
    trusted: &[RegionId],
    have_valid_channels: bool,
    report: &mut ReplayReport,
) -> Result<()> {
    let record_finding = |findings: &mut Vec<Finding>, finding: Box<Finding>| {
        if have_valid_channels || finding.kind != FindingKind::InvalidCheckpoint {
            merge_finding(findings, *finding);
        }
    };
    let mut separate = Vec::from_iter(checks.list_replayed());
    match checks.check_checkpoints(trusted, &mut report.findings) {
        Ok(tree) => {
            (report.checkpoint, report.root) = (tree.size, tree.root);
            separate.retain(|it| !trusted.contains(it));
        }
        Err(Failure::Finding(finding)) => {
            if finding.kind != FindingKind::DivergedCheckpoints {
                report.unchecked.push("the checkpoints from the invalid one on".into());
                separate.clear();
            }
            record_finding(&mut report.findings, finding);
        }
        Err(Failure::Incomplete(error)) => return Err(error),
    }
    for region in separate {
        match checks.check_checkpoints(&[region], &mut report.findings) {
            Ok(_) => {}
            Err(Failure::Finding(finding)) => {
                let name = get_region_name(checks.genesis, region);
                report.unchecked.push(format!("the checkpoints of {name} from the invalid one on"));
                record_finding(&mut report.findings, finding);
            }
            Err(Failure::Incomplete(error)) => return Err(error),
        }
    }
    Ok(())
}

/// Runs `check` on a thread for each input, and adds the first finding about each region to
/// `findings`. Returns the outputs of those that pass, and the cause if any did not complete.
fn run_checks<Input: Send, Output: Send>(
    inputs: impl IntoIterator<Item = Input>,
    check: impl Fn(Input) -> Result<Output, Failure> + Sync,
    findings: &mut Vec<Finding>,
) -> (Vec<Output>, Option<anyhow::Error>) {
    let (mut outputs, mut error, check) = (Vec::new(), None, &check);
    std::thread::scope(|scope| {
        let threads: Vec<_> =
            inputs.into_iter().map(|input| scope.spawn(move || check(input))).collect();
        for thread in threads {
            match thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)) {
                Ok(output) => outputs.push(output),
                Err(Failure::Finding(new)) => merge_finding(findings, *new),
                Err(Failure::Incomplete(cause)) => error = Some(cause),
            }
        }
    });
    (outputs, error)
}

/// Fails with `error`, unless a finding takes precedence. The report then lists `subject` as unchecked.
fn record_error(
    error: Option<anyhow::Error>,
    subject: &str,
    report: &mut ReplayReport,
) -> Result<()> {
    match error {
        Some(error) if report.findings.is_empty() => return Err(error),
        Some(error) => report.unchecked.push(format!("{subject}: {error:#}")),
        None => {}
    }
    Ok(())
}

fn convert_fault(genesis: &Genesis, region: RegionId, fault: Fault) -> Failure {
    match fault {
        Fault::Hash(cause) => {
            let name = get_region_name(genesis, region);
            let cause = format!(
                "{cause}; this copy of {name}.blocks or {name}.state may be damaged, so export again \
                 to a new directory"
            );
            Finding::new(genesis, region, FindingKind::HashMismatch, cause).into()
        }
        Fault::Rule(cause) => {
            Finding::new(genesis, region, FindingKind::RuleViolation, cause).into()
        }
        Fault::Io(error) => error.into(),
        Fault::Interrupted => anyhow!("the replay was interrupted; run it again to resume").into(),
    }
}
