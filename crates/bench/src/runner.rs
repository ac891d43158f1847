//! The life cycle of a run: start, set up, perform the steps, recover, collect, check, report.

mod age;
mod analysis;
mod audit;
mod backlog_state;
mod counters;
mod credits;
mod detours;
mod drain;
mod drain_report;
mod hook;
mod links;
mod recovery;
mod replicas;
mod steps;
mod waiting;

use std::convert::Infallible;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use futures_util::future::try_join_all;
use indicatif::HumanCount;
use zledger_client::{Client, api};
use zledger_testbed::Controller;

use self::analysis::RunRecord;
use self::audit::Auditor;
use self::counters::CounterReadings;
use self::credits::CreditTask;
use self::detours::DetourChanges;
use self::drain::Drains;
use self::hook::Hook;
use self::links::Links;
use self::replicas::Replicas;
use crate::context::{Context, Traffic};
use crate::data_directories::{DataDirectories, IndexEviction};
use crate::deployment::{ClusterLocation, Deployment};
use crate::documents::convert_checkpoint;
use crate::limits::RaisedLimits;
use crate::load::LoadGenerator;
use crate::monitor::{DOWNTIME_WARNING_DELAY, Monitor};
use crate::progress::{Progress, Stage};
use crate::report::Report;
use crate::scenario::Scenario;
use crate::session::Session;
use crate::setup::create_accounts;
use crate::usage::UsageReader;

const EXIT_POLL_INTERVAL: Duration = Duration::from_millis(250);

/// How to run a scenario.
#[derive(Clone, Debug)]
pub struct RunOptions {
    /// The `zledger` binary that runs the replicas.
    pub binary: PathBuf,
    /// The cluster to start or to drive.
    pub location: ClusterLocation,
    /// The program that cuts and heals the links of a cluster without a supervisor, and evicts its
    /// backlog.
    pub hook: Option<PathBuf>,
    /// Where stages are reported.
    pub progress: Progress,
}

/// Runs `scenario` on a multi-threaded tokio runtime, and returns its report.
///
/// Once the cluster serves, every failure is part of the report instead of an error. Dropping the
/// future stops the processes that the run started, and deletes its temporary directory.
pub async fn run_scenario(scenario: Scenario, options: RunOptions) -> Result<Report> {
    scenario.validate()?;
    let (region_names, replica_count) = (scenario.regions.join(", "), scenario.replica_count);
    let stage = options.progress.start_stage(&format!(
        "Starting {replica_count} replica processes in each of {region_names}"
    ));
    let deployment = Deployment::open(&options.location, &options.binary, &scenario).await?;
    drop(stage);
    ensure!(
        options.hook.is_none() || deployment.controller.is_none(),
        "a hook is for replicas on other hosts, but `zledger dev up` supervises this cluster"
    );
    let context =
        Arc::new(Context::new(scenario, deployment.cluster_file.clone(), deployment.is_new)?);

    let mut runner = Runner::new(
        &context,
        deployment.controller.clone(),
        options.hook.map(Hook),
        options.progress,
    )?;
    let result = tokio::select! {
        result = runner.run(deployment.is_new) => result,
        Err(error) = watch_for_exits(&deployment) => Err(error),
    };
    // The keys of an existing cluster may have changed, before or during the run.
    let cluster = runner.audit.cluster.clone();
    zledger_audit::ChainCheck::start(&cluster, &Default::default()).await;
    let genesis = cluster.genesis().clone();
    let record = runner.build_record(result).await;
    drop(deployment);

    let _stage = options.progress.start_stage("Checking what the clients recorded");
    Ok(tokio::task::spawn_blocking(move || record.build_report(&context, &genesis)).await?)
}

/// Fails with the log of the first replica that exits by itself.
async fn watch_for_exits(deployment: &Deployment) -> Result<Infallible> {
    let Some(controller) = &deployment.controller else { return std::future::pending().await };
    loop {
        let status = controller.get_status().await?;
        if let Some(exit) =
            status.list_exits().find(|exit| !deployment.earlier_exits.contains(exit))
        {
            bail!("{exit}");
        }
        tokio::time::sleep(EXIT_POLL_INTERVAL).await;
    }
}

struct Runner {
    context: Arc<Context>,
    progress: Progress,
    controller: Option<Controller>,
    hook: Option<Hook>,
    auditor: Client,
    /// By region, for bulk traffic.
    sessions: Vec<Arc<Session>>,
    monitor: Monitor,
    usage: UsageReader,
    load: Option<LoadGenerator>,
    links: Links,
    replicas: Replicas,
    drains: Drains,
    counters: CounterReadings,
    credit_task: CreditTask,
    audit: Auditor,
    limits: RaisedLimits,
    index_eviction: Option<IndexEviction>,
    detours: DetourChanges,
    record: RunRecord,
}

impl Runner {
    fn new(
        context: &Arc<Context>,
        controller: Option<Controller>,
        hook: Option<Hook>,
        progress: Progress,
    ) -> Result<Self> {
        let regions = 0..context.layout.get_region_count();
        Ok(Self {
            context: context.clone(),
            progress,
            monitor: Monitor::start(context, progress, controller.is_some())?,
            controller,
            hook,
            auditor: context.create_client("auditor", Traffic::Bulk)?,
            sessions: regions
                .map(|region| Session::new(context, region, Traffic::Bulk))
                .collect::<Result<_>>()?,
            usage: UsageReader::new(context)?,
            load: None,
            links: Links::new(&context.scenario),
            replicas: Replicas::default(),
            drains: Drains::default(),
            counters: CounterReadings::default(),
            credit_task: CreditTask::new(),
            audit: Auditor::new(context)?,
            limits: RaisedLimits::default(),
            index_eviction: None,
            detours: DetourChanges::default(),
            record: RunRecord::new(&context.layout),
        })
    }

    async fn run(&mut self, is_new: bool) -> Result<()> {
        if !is_new {
            self.read_initial_state().await?;
        }
        self.set_up().await?;
        if let Some(age) = self.context.scenario.age.clone() {
            self.age_ledger(&age).await?;
        }
        let Scenario { regions, replica_count, .. } = &self.context.scenario;
        let is_host_shared = self.controller.is_some() && (regions.len() > 1 || *replica_count > 1);
        self.load = Some(LoadGenerator::start(&self.context, is_host_shared)?);
        // The record of a run whose steps failed is still worth checking.
        if let Err(error) = self.perform_steps().await {
            self.record.errors.push(format!("{error:#}"));
        }
        self.finish_credit_reads().await?;
        self.index_eviction.take().map_or(Ok(()), IndexEviction::finish)?;
        self.measure_resources().await?;
        if self.audit.rewritten_regions.is_empty() {
            self.resolve_all_transfers().await?;
            self.collect_final_state().await?;
        } else {
            // The channels of a rewritten region stop, so its transfers never become final.
            self.end_faults().await?;
            self.finish_load().await?;
        }
        self.run_final_audit().await
    }

    /// Notes what earlier clients of the ledger left, which the checks subtract.
    async fn read_initial_state(&mut self) -> Result<()> {
        let stage = self
            .progress
            .start_stage("Waiting for earlier transfers of this ledger to become final");
        self.wait_until_healthy(Some(DOWNTIME_WARNING_DELAY), &stage).await?;
        self.wait_until_drained(&stage).await?;
        match self.wait_for_new_checkpoint().await? {
            Some(reply) => {
                let checkpoint = convert_checkpoint(&self.context.layout, &reply)?;
                self.record.first_checkpoint = checkpoint.number;
                self.record.initial_totals = checkpoint.totals;
            }
            None => stage.print_result("the ledger has no checkpoint yet"),
        }
        self.record.initial_sample = Some(self.monitor.fetch_sample(&self.auditor).await);
        Ok(())
    }

    async fn set_up(&mut self) -> Result<()> {
        let account_count =
            u64::from(self.context.scenario.account_count) * self.sessions.len() as u64;
        let stage = self
            .progress
            .start_stage(&format!("Opening and funding {} accounts", HumanCount(account_count)));
        if let Some(path) = DataDirectories::find_local(&self.context.cluster_file).find_in_memory()
        {
            let reason = format!("{} is in memory, where fsync does nothing", path.display());
            stage.print_result(&format!("warning: {reason}"));
            self.record.report.invalid_reasons.push(reason);
        }
        // This opens the connections, so that no phase starts with a handshake.
        self.usage.start_reading();
        for description in self.limits.raise(&self.context, &self.auditor).await? {
            stage.print_result(&description);
        }
        for link in &self.context.scenario.links {
            self.detours.apply_link(&self.context, &self.auditor, link).await?;
        }
        stage.set_length(account_count);
        let heights =
            try_join_all(self.sessions.iter().map(|session| create_accounts(session, &stage)))
                .await?;
        drop(stage);
        let stage = self.progress.start_stage("Waiting for snapshots and mirrors to catch up");
        self.wait_until_idle(&heights, &stage).await
    }

    /// Raises the recorded peaks of memory and disk space to their current values.
    async fn measure_resources(&mut self) -> Result<()> {
        let report = &mut self.record.report;
        let peak_rss_bytes = if let Some(controller) = &self.controller {
            report.disk_bytes = report.disk_bytes.max(Some(controller.get_disk_bytes().await?));
            Some(controller.get_status().await?.get_peak_rss_bytes()).filter(|&bytes| bytes > 0)
        } else {
            let (reading, task) = self.usage.start_reading();
            task.await?;
            reading.get_peak_rss_bytes()
        };
        report.peak_replica_rss_bytes = report.peak_replica_rss_bytes.max(peak_rss_bytes);
        Ok(())
    }

    /// Prints `warning` and adds it to the report, unless it is there already.
    fn add_warning(&mut self, warning: String, stage: &Stage) {
        if !self.record.report.warnings.contains(&warning) {
            stage.print_result(&format!("warning: {warning}"));
            self.record.report.warnings.push(warning);
        }
    }

    /// Gathers what the run has recorded, whether or not it reached its end.
    async fn build_record(mut self, result: Result<()>) -> RunRecord {
        let results = [result, self.finish_load().await, self.measure_resources().await];
        // A scenario may end with a region that takes no command, which is no failure of the run.
        if let Err(error) = std::mem::take(&mut self.limits).restore(&self.context).await {
            self.progress.start_stage("Restoring the limits").print_result(&format!("{error:#}"));
        }
        if let Err(error) = std::mem::take(&mut self.detours).restore(&self.context).await {
            self.progress.start_stage("Restoring the detours").print_result(&format!("{error:#}"));
        }
        let errors = results.into_iter().filter_map(Result::err);
        self.record.errors.extend(errors.map(|error| format!("{error:#}")));
        let is_new = self.record.initial_sample.is_none();
        if is_new && !self.context.scenario.steps.iter().any(|step| step.action.can_damage_disk()) {
            self.record.errors.extend(self.monitor.list_damages());
        }
        self.record.report.alarms = self.monitor.list_alarms();
        self.record.report.warnings.extend(self.monitor.take_warnings());
        let get_name = |&region: &usize| self.context.get_region_name(region).to_owned();
        self.record.report.rewritten_regions =
            self.audit.rewritten_regions.iter().map(get_name).collect();
        self.record.samples = self.monitor.take_samples();
        self.record.drains = self.drains.complete;
        self.record
    }

    /// Stops the load, and moves what every session has recorded into the run's record.
    async fn finish_load(&mut self) -> Result<()> {
        for (session, recording) in self.sessions.iter().zip(&mut self.record.recordings) {
            recording.merge(session.take_recording());
        }
        match &mut self.load {
            Some(load) => load.finish(&mut self.record.recordings).await,
            None => Ok(()),
        }
    }

    fn get_controller(&self) -> &Controller {
        self.controller.as_ref().expect("a deployment without a controller refuses fault steps")
    }

    fn get_load_generator(&self) -> &LoadGenerator {
        self.load.as_ref().expect("the load starts before the first step")
    }

    async fn read_latest_checkpoint(&self, region: usize) -> Result<Option<api::Checkpoint>> {
        match self.auditor.get_checkpoint(self.context.get_region_name(region), None).await {
            Ok(checkpoint) => Ok(Some(checkpoint)),
            Err(error) if error.has_code(api::ProblemCode::NotFound) => Ok(None),
            Err(error) => Err(error.into()),
        }
    }
}
