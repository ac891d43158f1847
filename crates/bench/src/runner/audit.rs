//! Runs the auditor, as a step and at the end of every run.
//!
//! A finding counts as an alarm, so a run without a rewrite fails if the auditor reports anything.

use std::collections::BTreeSet;
use std::num::NonZeroUsize;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context as _, Result, ensure};
use zledger_audit::{
    ChainCheck, Cluster, Finding, MemberBranches, ReplayOptions, WatchState, export_history,
    replay_export, watch_once,
};

use super::Runner;
use super::waiting::wait_until;
use crate::check::ViolationKind;
use crate::context::{Context, LIVE_TIMEOUT, Traffic};
use crate::progress::Stage;

/// Long enough for a rewritten region to execute its log again and elect a leader.
const DETECTION_TIMEOUT: Duration = Duration::from_secs(60);
/// The last audit also replays a history of up to this many accounts and transfers.
const MAX_REPLAY_SIZE: usize = 2_000_000;

pub struct Auditor {
    pub cluster: Arc<Cluster>,
    state: WatchState,
    /// The indexes of the regions whose history a step has rewritten or rolled back.
    pub rewritten_regions: BTreeSet<usize>,
}

impl Auditor {
    pub fn new(context: &Context) -> Result<Self> {
        let genesis = zledger_config::load_trust_root(&context.cluster_file.trust_root)?;
        let mut config = context.create_client_config("auditor", Traffic::Bulk)?;
        // A region may be down during an `audit` step.
        config.timeout = LIVE_TIMEOUT;
        Ok(Self {
            state: WatchState::new(&genesis),
            cluster: Arc::new(Cluster::new(&config, genesis)?),
            rewritten_regions: BTreeSet::new(),
        })
    }
}

impl Runner {
    /// Audits once, or until an alarm names each rewritten region. Returns the reasons why regions
    /// were not checked completely, apart from rewritten ones.
    pub(super) async fn run_audit(&mut self, stage: &Stage) -> Result<Vec<String>> {
        let (mut omissions, known_count) = (Ok(Vec::new()), self.record.report.findings.len());
        let detection = wait_until(DETECTION_TIMEOUT, async || {
            omissions = self.audit_regions().await;
            ensure!(omissions.is_err() || self.list_undetected().is_empty(), "no alarm");
            Ok(())
        });
        // The last audit reports an undetected rewrite.
        let _ = detection.await;
        for finding in &self.record.report.findings[known_count..] {
            stage.print_result(&finding.to_string());
        }
        omissions
    }

    pub(super) async fn run_final_audit(&mut self) -> Result<()> {
        let stage = self.progress.start_stage("Auditing every region with the saved receipts");
        let omissions = self.run_audit(&stage).await?;
        for region in self.list_undetected() {
            let name = self.context.get_region_name(region);
            let description = format_args!("no alarm names {name}, whose history was rewritten");
            self.record.recordings[region]
                .violations
                .add(ViolationKind::UndetectedRewrite, description);
        }
        ensure!(omissions.is_empty(), "the audit is incomplete: {}", omissions.join("; "));
        if self.is_replay_cheap() {
            self.replay_history().await.context("cannot replay the history")?;
        }
        Ok(())
    }

    /// The size of an earlier history is unknown.
    fn is_replay_cheap(&self) -> bool {
        let recordings = &self.record.recordings;
        let transfer_count: usize =
            recordings.iter().map(|recording| recording.history.iter_transfers().count()).sum();
        let account_count = self.context.scenario.account_count as usize * recordings.len();
        self.record.is_complete
            && self.record.initial_sample.is_none()
            && transfer_count + account_count <= MAX_REPLAY_SIZE
    }

    async fn replay_history(&mut self) -> Result<()> {
        let (cluster, directory) = (self.audit.cluster.clone(), tempfile::tempdir()?);
        let export =
            export_history(&cluster, directory.path(), Default::default(), |_, _| {}).await;
        export.findings.into_iter().for_each(|finding| self.record_finding(finding));
        export.manifest?;
        let replay = move || {
            let options = ReplayOptions {
                work_directory: directory.path().to_owned(),
                hash_thread_count: NonZeroUsize::MIN,
                save_interval: Duration::from_hours(1),
                state_key: rand::random(),
                tables: zledger_audit::TableOptions::default(),
            };
            replay_export(directory.path(), cluster.genesis(), &options, |_, _| {
                ControlFlow::Continue(())
            })
        };
        let report = tokio::task::spawn_blocking(replay).await??;
        self.record.replayed_event_count = report.event_count;
        report.findings.into_iter().for_each(|finding| self.record_finding(finding));
        Ok(())
    }

    fn list_undetected(&self) -> Vec<usize> {
        let alarms = self.monitor.list_alarms();
        let is_undetected = |&region: &usize| {
            alarms.iter().all(|alarm| alarm.region != self.context.get_region_name(region))
        };
        self.audit.rewritten_regions.iter().copied().filter(is_undetected).collect()
    }

    async fn audit_regions(&mut self) -> Result<Vec<String>> {
        let (context, cluster) = (self.context.clone(), self.audit.cluster.clone());
        let mut watched = watch_once(&cluster, &mut self.audit.state, &[]).await;
        watched.findings.into_iter().for_each(|finding| self.record_finding(finding));
        let (mut omissions, mut receipt_count) = (Vec::new(), 0);
        for (region, saved) in context.saved_receipts.iter().enumerate() {
            let name = context.get_region_name(region);
            let mut omission = watched.regions.remove(name).and_then(|report| report.unavailable);
            let receipts = (saved.verify_receipts(cluster.genesis()))
                .with_context(|| format!("a receipt of {name} is invalid"))?;
            let saved_count = receipts.len();
            let branches = MemberBranches::default();
            let mut check = ChainCheck::new(&cluster, &branches);
            check.check_receipts(receipts).await;
            match (check.list_findings().pop_first(), check.require_completion()) {
                (Some((_, finding)), _) => self.record_finding(finding),
                (None, Ok(())) => receipt_count += saved_count,
                (None, Err(error)) => omission = Some(format!("{error:#}")),
            }
            omissions.extend(omission.filter(|_| !self.audit.rewritten_regions.contains(&region)));
        }
        self.record.audited_receipt_count = receipt_count;
        Ok(omissions)
    }

    /// Keeps the first finding of each kind about each region.
    fn record_finding(&mut self, finding: Finding) {
        let region = finding.region.as_deref().unwrap_or("unknown");
        self.monitor.add_alarm(region, &finding.kind.to_string());
        let findings = &mut self.record.report.findings;
        if findings
            .iter()
            .all(|other| (&other.region, other.kind) != (&finding.region, finding.kind))
        {
            findings.push(finding);
        }
    }
}
