//! Recomputes an exported history: a second implementation of the ledger's rules.
//!
//! Regions are replayed in parallel and independently, each by one thread that applies the events
//! and several that decode and hash them. Only the accounts stay in memory. Open holds, keys and
//! whatever concerns another region go to [`spill`] files, which [`cross_checks`] then compares.

mod accounts;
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

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::ops::ControlFlow;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;
use std::{fs, io};

use anyhow::{Context, Result, anyhow, ensure};
use serde::Serialize;
use zledger_types::{Genesis, Hash, RegionId, SignedTreeHead};

pub use self::cross_checks::ChannelReport;
use self::cross_checks::CrossChecks;
pub use self::incidents::IncidentReport;
use self::region::RegionReplay;
use crate::export::{get_blocks_path, get_state_path};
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
}

/// The result of a replay. Only `ledger` and `findings` are meaningful if there is a finding.
#[derive(Debug, Default, Serialize)]
pub struct ReplayReport {
    /// The ledger id.
    pub ledger: Hash,
    /// The number of events in all regions.
    pub event_count: u64,
    /// The number of those that an earlier, interrupted replay had verified.
    pub resumed_event_count: u64,
    /// The number of checkpoints.
    pub checkpoint: u64,
    /// The root of the global tree at the last of them.
    pub root: Hash,
    /// Each region by name.
    pub regions: BTreeMap<String, RegionSummary>,
    /// One row for each direction between two regions.
    pub channels: Vec<ChannelReport>,
    /// The readmissions, which are no findings.
    pub incidents: Vec<IncidentReport>,
    /// The sum of the shortfalls that are not cleared, by currency.
    pub shortfalls: BTreeMap<String, String>,
    /// The faults.
    pub findings: Vec<Finding>,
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
    let (manifest, statements) = Manifest::load(directory, genesis)?;
    for (export, signed) in manifest.regions.iter().zip(&statements) {
        let (name, actual, expected) =
            (&export.region, export.height, signed.statement.blocks.size);
        ensure!(
            actual == expected,
            "the export has {actual} of {name}'s {expected} blocks; run it again"
        );
    }
    let work_directory = options.work_directory.join("zledger-replay");
    let _lock = lock_directory(&work_directory)?;
    let (replayed_bytes, resumed_event_count) = (AtomicU64::new(0), AtomicU64::new(0));
    let total_bytes = manifest.regions.iter().map(|export| export.byte_count).sum();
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
        let mut replay =
            RegionReplay::open(genesis, export, signed, work_directory.join(&export.region))?;
        if let Some(root) = manifest.get_start_root(genesis, region)? {
            let path = get_state_path(directory, genesis, region);
            let length = fs::metadata(&path).map_err(|error| add_path(&path, error))?.len();
            let pages = RecordFile::open_for_read(&path, length)?;
            replay
                .start_at_root(genesis, &root, &pages)
                .map_err(|fault| convert_fault(genesis, region, fault))?;
        }
        replayed_bytes.fetch_add(replay.state.offset, Ordering::Relaxed);
        resumed_event_count.fetch_add(replay.state.machine.event_count, Ordering::Relaxed);
        let result = replay.run(genesis, &file, options, report_bytes);
        result.map(|()| replay).map_err(|fault| convert_fault(genesis, region, fault))
    };
    let mut report = ReplayReport { ledger: genesis.id(), ..Default::default() };
    let regions = run_checks(statements, replay_region, &mut report.findings)?;
    if report.findings.is_empty() {
        check_current_keys(genesis, &regions)?;
        compare_regions(CrossChecks { genesis, regions: &regions, incidents: &[] }, &mut report)?;
    }
    for RegionReplay { state, .. } in regions {
        let (height, event_count) = (state.machine.headers.size(), state.machine.event_count);
        report.event_count += event_count;
        let roots = &state.machine.roots;
        let summary = RegionSummary {
            height,
            event_count,
            account_count: state.account_count,
            start_root_height: Some(roots.start_height).filter(|&height| height > 0),
            root_count: roots.verified_count,
            last_root_height: roots.verified_height,
        };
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
    for set in
        regions.iter().flat_map(|region| region.state.machine.membership.history.list_endorsed())
    {
        genesis.add_member_set(set)?;
    }
    regions.iter().try_for_each(|RegionReplay { statement, state, .. }| {
        statement.verify(genesis).with_context(|| {
            format!("the statement of {} is signed with a retired key", state.export.region)
        })
    })
}

fn compare_regions(checks: CrossChecks, report: &mut ReplayReport) -> Result<()> {
    let (findings, genesis) = (&mut report.findings, checks.genesis);
    let incidents =
        run_checks([()], |()| checks.list_incidents().map_err(Failure::Finding), findings)?;
    (report.incidents, report.shortfalls) = (incidents.concat(), checks.sum_shortfalls());
    let checks = CrossChecks { incidents: &report.incidents, ..checks };
    run_checks(genesis.region_ids(), |region| checks.check_records(region), findings)?;
    if findings.is_empty() {
        let list_pairs = |from| genesis.region_ids().map(move |to| (from, to));
        let pairs = genesis.region_ids().flat_map(list_pairs).filter(|(from, to)| from != to);
        report.channels = run_checks(pairs, |(from, to)| checks.check_channel(from, to), findings)?;
    }
    if findings.is_empty()
        && let Some(tree) = run_checks([()], |()| checks.check_checkpoints(), findings)?.pop()
    {
        (report.checkpoint, report.root) = (tree.size, tree.root);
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
        let threads: Vec<_> =
            inputs.into_iter().map(|input| scope.spawn(move || check(input))).collect();
        for thread in threads {
            match thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)) {
                Ok(output) => outputs.push(output),
                Err(Failure::Finding(new))
                    if findings.iter().any(|finding| finding.region == new.region) => {}
                Err(Failure::Finding(new)) => findings.push(*new),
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
