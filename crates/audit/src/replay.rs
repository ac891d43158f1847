//! Recomputes an exported history: a second implementation of the ledger's rules.
//!
//! Regions are replayed in parallel and independently, each by one thread that applies the events
//! and several that decode and hash them. Only the accounts stay in memory. Open holds, keys and
//! whatever concerns another region go to [`spill`] files, which [`cross_checks`] then compares.

mod accounts;
mod authenticator;
mod channel;
mod cross_checks;
mod forks;
mod global_log;
mod keys;
mod machine;
mod pages;
mod region;
mod spill;

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::ops::ControlFlow;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;
use std::{fs, io};

use anyhow::{Context, Result, anyhow, ensure};
use serde::Serialize;
use zledger_types::{Genesis, Hash, RegionId, SignedStatement};

pub use self::cross_checks::ChannelReport;
use self::cross_checks::CrossChecks;
use self::region::RegionReplay;
use crate::export::get_blocks_path;
use crate::finding::merge_finding;
use crate::readable::get_region_name;
use crate::record_file::{RecordFile, lock_directory};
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
}

/// The result of a replay. Only `ledger`, `findings` and `unchecked` are meaningful if there is a finding.
#[derive(Debug, Default, Serialize)]
pub struct ReplayReport {
    /// The ledger id.
    pub ledger: Hash,
    /// The number of events in all regions.
    pub event_count: u64,
    /// The number of those that an earlier, interrupted replay had verified.
    pub resumed_event_count: u64,
    /// Whether the directory also has the blocks of an unfinished extension, which are not verified.
    pub has_unfinished_extension: bool,
    /// The number of checkpoints.
    pub checkpoint: u64,
    /// The root of the global tree at the last of them.
    pub root: Hash,
    /// Each region by name.
    pub regions: BTreeMap<String, RegionSummary>,
    /// One row for each direction between two regions.
    pub channels: Vec<ChannelReport>,
    /// The faults.
    pub findings: Vec<Finding>,
    /// The checks that a finding prevented.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub unchecked: Vec<String>,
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
    let (manifest, statements) = Manifest::load(&Manifest::get_path(directory), genesis)?;
    let has_unfinished_extension = Manifest::get_extension_path(directory).try_exists()?;
    for (export, signed) in manifest.regions.iter().zip(&statements) {
        let (name, actual, expected) =
            (&export.region, export.height, signed.statement.blocks.size);
        ensure!(
            actual == expected,
            "the export has {actual} of {name}'s {expected} blocks; run it again"
        );
        let path = get_blocks_path(directory, genesis, signed.statement.region);
        let (actual, expected) = (fs::metadata(&path).map_or(0, |it| it.len()), export.byte_count);
        ensure!(
            actual <= expected || has_unfinished_extension,
            "{} has {actual} bytes, of which the manifest covers only {expected}",
            path.display()
        );
    }
    let work_directory = options.work_directory.join("zledger-replay");
    ensure!(
        !work_directory.is_symlink(),
        "{} is a symbolic link; remove it",
        work_directory.display()
    );
    let _lock = lock_directory(&work_directory)?;
    let (replayed_bytes, resumed_event_count) = (AtomicU64::new(0), AtomicU64::new(0));
    let total_bytes = manifest.regions.iter().map(|export| export.byte_count).sum();
    let report_bytes = |count| {
        report_progress(replayed_bytes.fetch_add(count, Ordering::Relaxed) + count, total_bytes)
    };
    let replay_region = |signed: SignedStatement| {
        let region = signed.statement.region;
        let export = &manifest.regions[region.index()];
        let file = RecordFile::open_for_read(
            &get_blocks_path(directory, genesis, region),
            export.byte_count,
        )?;
        let (directory, key) = (work_directory.join(&export.region), options.state_key);
        let mut replay = RegionReplay::open(genesis, export, signed, &file, directory, key)?;
        replayed_bytes.fetch_add(replay.state.offset, Ordering::Relaxed);
        resumed_event_count.fetch_add(replay.state.machine.event_count, Ordering::Relaxed);
        let result = replay.run(genesis, &file, options, report_bytes);
        result.map(|()| replay).map_err(|fault| convert_fault(genesis, region, fault))
    };
    let mut report =
        ReplayReport { ledger: genesis.id(), has_unfinished_extension, ..Default::default() };
    let regions = run_checks(statements, replay_region, &mut report.findings)?;
    if report.findings.is_empty() {
        check_current_keys(genesis, &regions)?;
        compare_regions(CrossChecks { genesis, regions: &regions }, &mut report)?;
    } else {
        report.unchecked.push("the heads, channels and checkpoints of all regions".into());
    }
    for RegionReplay { state, .. } in regions {
        let (height, event_count) = (state.machine.headers.size(), state.machine.event_count);
        report.event_count += event_count;
        let summary = RegionSummary { height, event_count, account_count: state.account_count };
        report.regions.insert(state.export.region, summary);
    }
    report.resumed_event_count = resumed_event_count.into_inner();
    fs::remove_dir_all(&work_directory)?;
    Ok(report)
}

/// Verifies the statements again, with the member sets in the blocks. The manifest is not signed,
/// so it can omit the set that retires a statement's key.
fn check_current_keys(genesis: &Genesis, regions: &[RegionReplay]) -> Result<()> {
    // A resumed replay has not executed the blocks with the earlier sets in this process.
    for set in regions.iter().flat_map(|it| it.state.machine.membership.history.list_endorsed()) {
        genesis.add_member_set(set)?;
    }
    regions.iter().try_for_each(|RegionReplay { statement, state, .. }| {
        statement.verify(genesis).with_context(|| {
            format!("the statement of {} is signed with a retired key", state.export.region)
        })
    })
}

/// A fault of one region stops no check of the others, because it stays in the history for good.
fn compare_regions(checks: CrossChecks, report: &mut ReplayReport) -> Result<()> {
    let genesis = checks.genesis;
    // The heads can show the cause of an alarm without evidence.
    let (unproven, others): (Vec<_>, Vec<_>) = (genesis.region_ids())
        .flat_map(|region| checks.check_alarms(region))
        .partition(|it| it.kind == FindingKind::Alarm);
    let findings = &mut report.findings;
    others.into_iter().for_each(|it| merge_finding(findings, it));
    let known = findings.clone();
    let check_records = |region| {
        let mut findings = known.clone();
        checks.check_records(region, &mut findings)?;
        Ok(findings)
    };
    let new_findings = run_checks(genesis.region_ids(), check_records, &mut Vec::new())?;
    new_findings.into_iter().flatten().for_each(|it| merge_finding(findings, it));

    let is_accused = |it| checks.is_accused(it, findings) || checks.is_accused(it, &unproven);
    let (accused, trusted): (Vec<_>, Vec<_>) = genesis.region_ids().partition(|it| is_accused(*it));
    let describe_channels =
        |it: &RegionId| format!("the channels of {}", get_region_name(genesis, *it));
    report.unchecked.extend(accused.iter().map(describe_channels));
    let pairs = trusted.iter().flat_map(|&from| trusted.iter().map(move |&to| (from, to)));
    let (pairs, mut channel_findings) = (pairs.filter(|(from, to)| from != to), Vec::new());
    report.channels =
        run_checks(pairs, |(from, to)| checks.check_channel(from, to), &mut channel_findings)?;
    match channel_findings.is_empty() {
        true => compare_checkpoints(&checks, &trusted, report)?,
        // The cuts do not balance either, and would accuse the regions that committed them.
        false => report.unchecked.push("the checkpoints".into()),
    }
    channel_findings
        .into_iter()
        .chain(unproven)
        .for_each(|it| merge_finding(&mut report.findings, it));
    Ok(())
}

/// Checks the common checkpoints of the `trusted` regions, and then those of each region whose
/// checkpoints may differ from them.
fn compare_checkpoints(
    checks: &CrossChecks,
    trusted: &[RegionId],
    report: &mut ReplayReport,
) -> Result<()> {
    let mut separate = Vec::from_iter(checks.genesis.region_ids());
    match checks.check_checkpoints(trusted, &mut report.findings) {
        Ok(tree) => {
            (report.checkpoint, report.root) = (tree.size, tree.root);
            separate.retain(|it| !trusted.contains(it));
        }
        Err(Failure::Finding(finding)) => {
            if finding.kind != FindingKind::DivergedCheckpoints {
                report.unchecked.push("the checkpoints after the invalid one".into());
                separate.clear();
            }
            merge_finding(&mut report.findings, *finding);
        }
        Err(Failure::Incomplete(error)) => return Err(error),
    }
    for region in separate {
        match checks.check_checkpoints(&[region], &mut report.findings) {
            Ok(_) => {}
            Err(Failure::Finding(finding)) => {
                let name = get_region_name(checks.genesis, region);
                report.unchecked.push(format!("the checkpoints of {name} after the invalid one"));
                merge_finding(&mut report.findings, *finding);
            }
            Err(Failure::Incomplete(error)) => return Err(error),
        }
    }
    Ok(())
}

/// Runs `check` on a thread for each input. Returns the outputs of those that pass, and adds the
/// first finding about each region to `findings`. A finding takes precedence over other failures.
fn run_checks<Input: Send, Output: Send>(
    inputs: impl IntoIterator<Item = Input>,
    check: impl Fn(Input) -> Result<Output, Failure> + Sync,
    findings: &mut Vec<Finding>,
) -> Result<Vec<Output>> {
    let (mut outputs, mut error, check) = (Vec::new(), None, &check);
    std::thread::scope(|scope| {
        let threads: Vec<_> = inputs.into_iter().map(|it| scope.spawn(move || check(it))).collect();
        for thread in threads {
            match thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)) {
                Ok(output) => outputs.push(output),
                Err(Failure::Finding(new)) => merge_finding(findings, *new),
                Err(Failure::Incomplete(cause)) => error = Some(cause),
            }
        }
    });
    error.filter(|_| findings.is_empty()).map_or(Ok(outputs), Err)
}

fn convert_fault(genesis: &Genesis, region: RegionId, fault: Fault) -> Failure {
    match fault {
        Fault::Hash(cause) => {
            Finding::new(genesis, region, FindingKind::HashMismatch, cause).into()
        }
        Fault::Rule(cause) => {
            Finding::new(genesis, region, FindingKind::RuleViolation, cause).into()
        }
        Fault::Io(error) => error.into(),
        Fault::Interrupted => anyhow!("the replay was interrupted; run it again to resume").into(),
    }
}
